//! Specific interleavings of transactions.

use stripefold_protocol::metadata::{Mutate, Operation, Rename, RenameMode};
use stripefold_protocol::{
    Errno, Error, FileKind, InodeId, Name, Result, ShardId, UserCredentials,
};

use crate::tests::cluster::TestCluster;
use crate::{Command, Configuration};

const ROOT: InodeId = InodeId::ROOT;

#[derive(Clone)]
struct Directory {
    parent: InodeId,
    name: Name,
    id: InodeId,
}

/// Tries names until one selects `shard`.
fn create_directory(cluster: &mut TestCluster, parent: InodeId, shard: u16) -> Directory {
    loop {
        let name = cluster.list_entries(parent).len().to_string();
        let id = cluster.create(parent, &name, FileKind::Directory);
        if id.get_shard() == ShardId(shard) {
            return Directory { parent, name: Name::new(name.as_bytes()).unwrap(), id };
        }
    }
}

fn start_operation(cluster: &mut TestCluster, shard: ShardId, operation: Operation) -> Mutate {
    let request = cluster.build_request(shard, 0, operation);
    cluster.submit(&request);
    request
}

fn start_move(cluster: &mut TestCluster, source: &Directory, target: &Directory) -> Mutate {
    let rename = Rename {
        source_directory: source.parent,
        source_name: source.name.clone(),
        target_directory: target.id,
        target_name: Name::new(format!("moved-{}", source.id).as_bytes()).unwrap(),
        target_shard: target.id.get_shard(),
        mode: RenameMode::NoReplace,
    };
    start_operation(cluster, source.parent.get_shard(), Operation::Rename(rename))
}

/// Advances all transactions by one round at a time, so that they overlap.
fn finish_concurrently(cluster: &mut TestCluster, requests: &[Mutate]) -> Vec<Result<()>> {
    while !cluster.list_transactions().is_empty() {
        for (shard, number) in cluster.list_transactions() {
            cluster.advance_transaction(shard, number);
        }
    }
    requests.iter().map(|request| cluster.submit(request).unwrap().map(drop)).collect()
}

#[test]
fn moves_of_unrelated_directories_do_not_conflict() {
    let mut cluster = TestCluster::new(3, 1000);
    let target = create_directory(&mut cluster, ROOT, 2);
    let sources = [0, 1, 1, 2].map(|shard| create_directory(&mut cluster, ROOT, shard));
    let requests = sources.each_ref().map(|source| start_move(&mut cluster, source, &target));
    assert_eq!(finish_concurrently(&mut cluster, &requests), vec![Ok(()); 4]);
    for source in sources {
        assert_eq!(cluster.get_inode(source.id).unwrap().parent, target.id);
    }
}

#[test]
fn concurrent_moves_form_no_cycle_and_leave_no_lock() {
    let mut cluster = TestCluster::new(3, 1000);
    let [first, second] = [1, 2].map(|shard| create_directory(&mut cluster, ROOT, shard));
    let moves = [
        (first.clone(), create_directory(&mut cluster, second.id, 1)),
        (second, create_directory(&mut cluster, first.id, 2)),
    ];
    let requests =
        moves.each_ref().map(|(source, target)| start_move(&mut cluster, source, target));
    assert_eq!(finish_concurrently(&mut cluster, &requests), vec![Err(Error::Conflict); 2]);
    let results = moves.map(|(source, target)| {
        let request = start_move(&mut cluster, &source, &target);
        finish_concurrently(&mut cluster, &[request]).remove(0)
    });
    assert_eq!(results, [Ok(()), Err(Errno::InvalidArgument.into())]);
}

#[test]
fn new_shard_with_an_old_cluster_map_splits_a_directory() {
    let mut cluster = TestCluster::new(3, 1000);
    let directory = create_directory(&mut cluster, ROOT, 2).id;
    let configuration = Configuration { shard_count: 2, directory_split_entries: 2 };
    cluster.apply(ShardId(2), Command::Configure(configuration));
    for name in ["a", "b"] {
        cluster.create(directory, name, FileKind::Regular);
    }
    assert!(!cluster.get_reader(ShardId(2)).is_splitting(directory).unwrap());
    assert_eq!(cluster.get_inode(directory).unwrap().partitions, cluster.list_shards());
    assert_eq!(cluster.list_entries(directory).len(), 2);
}

#[test]
fn refused_removal_does_not_lift_the_fences_of_the_next() {
    let mut cluster = TestCluster::new(2, 1000);
    let Directory { name, id: root, .. } = create_directory(&mut cluster, ROOT, 1);
    let (shard, user) = (ROOT.get_shard(), UserCredentials::ROOT);
    let removal = Operation::RemoveTree { directory: ROOT, name, root, user };
    let refused_request = start_operation(&mut cluster, shard, removal.clone());
    let (_, number) = cluster.list_transactions()[0];
    let (round, _) = cluster.deliver_outbox(shard, number);
    let results = vec![Err(Errno::NotPermitted.into())];
    cluster.apply(shard, Command::ResumeTransaction { number, round, results });

    // This finishes the newer transaction first.
    let mut result = cluster.mutate(shard, 0, removal.clone());
    if matches!(result, Err(Error::Conflict)) {
        result = cluster.mutate(shard, 0, removal);
    }
    result.unwrap();
    let refusal = cluster.submit(&refused_request).unwrap().map(drop);
    assert_eq!(refusal, Err(Errno::NotPermitted.into()));
    let change_result = cluster.get_reader(root.get_shard()).check_no_fence(root);
    assert_eq!(change_result, Err(Errno::NotFound.into()), "the tree is not detached");
}
