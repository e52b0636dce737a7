//! Write leases and owners that release 0.2.0 has stored.

use stripefold_protocol::metadata::*;
use stripefold_protocol::*;

use crate::tests::cluster::*;
use crate::*;

const SHARD: ShardId = ShardId(0);

fn store_row(cluster: &mut TestCluster, prefix: Prefix, key: impl Serialize, row: impl Serialize) {
    cluster.get_store(SHARD).put([vec![prefix as u8], encode(&key)].concat(), encode(&row));
    cluster.restart();
}

fn create_file(cluster: &mut TestCluster, client: usize, name: &Name) -> Result<InodeId> {
    let inode = NewInode::new(FileKind::Regular, 0o644, 0, 0);
    let operation = Operation::Create { directory: InodeId::ROOT, name: name.clone(), inode };
    let request = cluster.build_request(SHARD, client, operation);
    Ok(cluster.submit(&request).unwrap()?.inodes[0].id)
}

#[test]
fn stored_removal_lease_blocks_nothing_and_ends_with_its_session() {
    let (cluster, name) = (&mut TestCluster::new(1, 100), Name::new(b"file").unwrap());
    let key = LeaseKey::Removal(InodeId::ROOT, decode(&[0]).unwrap());
    store_row(cluster, Prefix::Leases, (key, SESSIONS[0]), (CacheId(1), 1u64, 1u64));
    create_file(cluster, 1, &name).unwrap();
    assert_eq!(cluster.get_reader(SHARD).get_statistics().lease_count, 1);
    cluster
        .apply(SHARD, Command::ExpireSession { session: SESSIONS[0], should_defer_splits: true });
    assert_eq!(cluster.get_reader(SHARD).get_statistics().lease_count, 0);
}

#[test]
fn stored_owner_without_a_session_is_found_and_removed() {
    let (cluster, name) = (&mut TestCluster::new(1, 100), Name::new(b"file").unwrap());
    store_row(cluster, Prefix::OwnedTrees, InodeId::ROOT, (SessionId(1), CacheId(9)));
    store_row(cluster, Prefix::OwnedLeases, InodeId::ROOT, InodeId::ROOT);
    assert_eq!(create_file(cluster, 0, &name), Err(Errno::Busy.into()));
    let session = cluster.get_reader(SHARD).state.find_expired_owner().unwrap();
    cluster.apply(SHARD, Command::CloseSession { session });
    create_file(cluster, 0, &name).unwrap();
    assert!(!cluster.get_reader(SHARD).state.ownership.is_lease_owned(InodeId::ROOT));
}
