//! Interleaves transactions, backfills and repeated deliveries at random.

use bytes::Bytes;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stripefold_protocol::metadata::{AttributeChanges, FileChange, Mutate, Operation};
use stripefold_protocol::{Entry, ExtentData, Name};
use stripefold_raft::GroupStore;

use super::*;
use crate::Command;
use crate::records::keys::{build_inode_key, build_prefix_end};
use crate::tests::cluster::TestCluster;
use crate::tests::namespace::generate_request;

mod repair;

fn generate_commit(cluster: &mut TestCluster, random: &mut ChaCha8Rng, entry: Entry) -> Mutate {
    let data = ExtentData::Inline(Bytes::from(vec![0; random.random_range(1..50)]));
    let changes = match (entry.kind, random.random_range(0..4)) {
        (FileKind::Directory, _) => Vec::new(),
        (_, 0) => vec![FileChange::SetSize { size: random.random_range(0..100) }],
        _ => vec![FileChange::Append { data }],
    };
    let mode = [0o755, 0o750, 0o700].choose(random).copied();
    let attributes = AttributeChanges { mode, ..AttributeChanges::default() };
    let operation = Operation::Commit { inode: entry.inode, changes, attributes };
    cluster.build_request(entry.inode.get_shard(), 0, operation)
}

/// Delivers each batch twice. Without `is_confirmed` a later round delivers it again.
fn run_round(cluster: &mut TestCluster, shard: ShardId, is_confirmed: bool) {
    let batches = cluster.get_reader(shard).state.usage.outbox.clone();
    for (receiver, batch) in batches.iter().chain(batches.iter()) {
        cluster.apply(*receiver, Command::ReceiveUsage(shard, batch.clone()));
    }
    let indexes = batches.iter().map(|(receiver, batch)| (*receiver, batch.index));
    cluster.apply(shard, Command::PropagateUsage(indexes.filter(|_| is_confirmed).collect()));
}

fn list_keys(store: &GroupStore, first: Prefix, last: Prefix) -> Vec<Vec<u8>> {
    let mut keys = Vec::new();
    let result = store.scan(&[first as u8], &build_prefix_end(last), &mut |key, _| {
        keys.push(key.to_vec());
        std::ops::ControlFlow::Continue(())
    });
    result.map(|()| keys).unwrap()
}

/// Leaves the state that a conversion from format 1 produces.
fn erase_accounting(cluster: &mut TestCluster) {
    cluster.finish_transactions();
    for shard in cluster.list_shards() {
        for inode in cluster.get_reader(shard).scan_inodes(None).unwrap() {
            let record = cluster.get_reader(shard).get_inode(inode.id).unwrap();
            let record = InodeRecord { account: Account::default(), ..record };
            cluster.get_store(shard).put(build_inode_key(inode.id), encode(&record));
        }
        let store = cluster.get_store(shard);
        for key in list_keys(store, Prefix::NameCount, Prefix::UsageBackfillPosition) {
            store.delete(key);
        }
    }
    cluster.restart();
}

fn check_directory(cluster: &TestCluster, directory: InodeId, seed: u64) -> TreeUsage {
    let get_own_usage = |id| TreeUsage::from_inode(&cluster.get_inode(id).unwrap());
    let mut expected = get_own_usage(directory);
    for (_, entry) in cluster.list_entries(directory) {
        expected += match entry.kind {
            FileKind::Directory => check_directory(cluster, entry.inode, seed),
            _ => get_own_usage(entry.inode),
        };
    }
    let actual = cluster.get_reader(directory.get_shard()).read_usage(directory).unwrap();
    assert_eq!(actual, Some(expected), "seed {seed}, directory {directory}");
    expected
}

fn finish_propagation(cluster: &mut TestCluster) {
    cluster.finish_transactions();
    let shards = cluster.list_shards();
    while let Some(shard) =
        shards.iter().find(|shard| !cluster.get_reader(**shard).state.usage.is_idle())
    {
        run_round(cluster, *shard, true);
    }
}

/// Calls `before_step` with the index of each step.
fn run_random_steps(
    random: &mut ChaCha8Rng,
    mut before_step: impl FnMut(&mut TestCluster, u64),
) -> TestCluster {
    let mut cluster = TestCluster::new(3, 3);
    let mut known_entries = vec![Entry { inode: InodeId::ROOT, kind: FileKind::Directory }];
    let mut requests = Vec::new();
    for step in 0..600 {
        before_step(&mut cluster, step);
        let shard = *cluster.list_shards().choose(random).unwrap();
        let entry = *known_entries.choose(random).unwrap();
        let transaction = cluster.list_transactions().choose(random).copied();
        match (random.random_range(0..100), transaction) {
            (0..2, _) => cluster.collect_garbage(),
            (2..6, _) => run_round(&mut cluster, shard, random.random_bool(0.7)),
            (6..16, _) => requests.push(generate_commit(&mut cluster, random, entry)),
            (16..60, Some((shard, number))) => cluster.advance_transaction(shard, number),
            _ => requests.push(generate_request(&mut cluster, random, &known_entries)),
        }
        requests.retain(|request| {
            let Some(result) = cluster.submit(request) else { return true };
            for change in result.map(|effects| effects.entries).unwrap_or_default() {
                known_entries.extend(change.entry.filter(|entry| !known_entries.contains(entry)));
            }
            false
        });
    }
    cluster
}

#[test]
fn usage_converges_to_the_sum_over_all_names() {
    let mut total_bytes = 0;
    for seed in 0..200 {
        let mut cluster =
            run_random_steps(&mut ChaCha8Rng::seed_from_u64(seed), |cluster, step| {
                if seed % 2 == 0 && step == seed {
                    erase_accounting(cluster);
                }
            });
        finish_propagation(&mut cluster);
        total_bytes += check_directory(&cluster, InodeId::ROOT, seed).to_usage().bytes;
    }
    assert!(total_bytes > 10_000, "{total_bytes} bytes");
}

#[test]
fn purge_removes_the_name_counts_of_a_file() {
    let mut cluster = TestCluster::new(3, 100);
    let inode = cluster.create(InodeId::ROOT, "file", FileKind::Regular);
    let (name, target) = (Name::new(b"file").unwrap(), Entry { inode, kind: FileKind::Regular });
    let directories = ["a", "b", "c", "d", "e"]
        .map(|name| cluster.create(InodeId::ROOT, name, FileKind::Directory));
    for directory in directories {
        let link = Operation::Link { directory, name: name.clone(), target };
        cluster.mutate(directory.get_shard(), 0, link).unwrap();
    }
    finish_propagation(&mut cluster);
    let count_keys = |cluster: &mut TestCluster| {
        list_keys(cluster.get_store(inode.get_shard()), Prefix::NameCount, Prefix::NameCount).len()
    };
    assert_eq!(count_keys(&mut cluster), directories.len());
    for directory in directories.into_iter().chain([InodeId::ROOT]) {
        let unlink = Operation::Unlink { directory, name: name.clone() };
        cluster.mutate(directory.get_shard(), 0, unlink).unwrap();
    }
    cluster.collect_garbage();
    finish_propagation(&mut cluster);
    assert_eq!(count_keys(&mut cluster), 0);
    assert_eq!(check_directory(&cluster, InodeId::ROOT, 0), TreeUsage::from_inode_count(6));
}
