//! Write leases and owners that release 0.2.0 has stored.

use stripefold_protocol::metadata::*;
use stripefold_protocol::*;

use super::test_cluster::*;
use super::*;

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
fn stored_removal_lease_stays_in_force_and_no_new_one_is_granted() {
    let (cluster, name) = (&mut TestCluster::new(1, 100), Name::new(b"file").unwrap());
    let (session, cache, inode) =
        (SESSIONS[0], CacheId(1), create_file(cluster, 0, &name).unwrap());
    let key = LeaseKey::for_removal(InodeId::ROOT, inode);
    let output = cluster.apply(SHARD, Command::GrantLeases { session, cache, keys: vec![key] });
    assert!(matches!(output.reply, Reply::Grants(grants) if grants[0].is_none()));

    store_row(cluster, Prefix::Leases, (key, session), (cache, output.index, output.index));
    assert_eq!(create_file(cluster, 1, &name), Err(Error::Conflict));
    let (change, time) = (LoggedChange::Remove { directory: InodeId::ROOT, name }, Timestamp(0));
    let request = ApplyLog {
        session: SessionHandle { shard: SHARD, id: session },
        epoch: 1,
        start: 0,
        operations: vec![LoggedOperation { grant_index: output.index, time, inode, change }],
        report_start: 0,
        observed_time: time,
        mutation: None,
        ticket: None,
    };
    cluster.apply(SHARD, Command::ApplyLog { owner: OWNER, is_disk_full: false, request });
    assert_eq!(cluster.get_inode(inode).unwrap().link_count, 0);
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
    assert!(cluster.get_reader(SHARD).state.owned_leases.is_empty());
}
