//! Interleaves the rounds of concurrent transactions at random.

use std::collections::BTreeMap;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stripefold_protocol::metadata::{Mutate, Operation, Rename, RenameMode};
use stripefold_protocol::{Entry, Errno, Error, FileKind, InodeId, Name, ShardId};

use crate::Command;
use crate::tests::cluster::{TestCluster, build_create};

pub(crate) fn generate_request(
    cluster: &mut TestCluster,
    random: &mut ChaCha8Rng,
    known_entries: &[Entry],
) -> Mutate {
    let directories: Vec<_> =
        known_entries.iter().filter(|entry| entry.kind == FileKind::Directory).collect();
    let [(shard, directory, name), (target_shard, target_directory, target_name)] =
        [(); 2].map(|()| {
            let directory = directories.choose(random).unwrap().inode;
            let name = Name::new(&[random.random_range(b'a'..=b'd')]).unwrap();
            (cluster.find_entry_shard(directory, &name), directory, name)
        });
    let operation = match random.random_range(0..10) {
        0 | 1 => build_create(directory, name, FileKind::Regular),
        2 => build_create(directory, name, FileKind::Directory),
        3 => Operation::Link { directory, name, target: *known_entries.choose(random).unwrap() },
        4 => Operation::Unlink { directory, name },
        5 => Operation::RemoveDirectory { directory, name },
        _ => Operation::Rename(Rename {
            source_directory: directory,
            source_name: name,
            target_directory,
            target_name,
            target_shard,
            mode: *[
                RenameMode::Replace,
                RenameMode::NoReplace,
                RenameMode::Exchange,
                RenameMode::Whiteout { can_replace: true, uid: 0, gid: 0 },
            ]
            .choose(random)
            .unwrap(),
        }),
    };
    cluster.build_request(shard, random.random_range(0..2), operation)
}

/// Checks reachability, parents and link counts. Returns every entry.
fn check_tree(cluster: &mut TestCluster) -> BTreeMap<(InodeId, Name), Entry> {
    cluster.collect_garbage();
    for shard in cluster.list_shards() {
        for row in cluster.get_reader(shard).state.list_dirty_partitions().collect::<Vec<_>>() {
            cluster.apply(row.0.get_shard(), Command::MergeSummaries(vec![row]));
        }
    }
    let mut entries = BTreeMap::new();
    let mut expected_link_counts = BTreeMap::from([(InodeId::ROOT, 2)]);
    let mut directories = vec![InodeId::ROOT];
    while let Some(directory) = directories.pop() {
        for (name, entry) in cluster.list_entries(directory) {
            if entry.kind == FileKind::Directory {
                assert_eq!(expected_link_counts.insert(entry.inode, 2), None);
                assert_eq!(cluster.get_inode(entry.inode).unwrap().parent, directory);
                directories.push(entry.inode);
            }
            let linked_inode =
                if entry.kind == FileKind::Directory { directory } else { entry.inode };
            *expected_link_counts.entry(linked_inode).or_default() += 1;
            entries.insert((directory, name), entry);
        }
    }
    let inodes = cluster
        .list_shards()
        .into_iter()
        .flat_map(|shard| cluster.get_reader(shard).scan_inodes(None).unwrap());
    assert_eq!(
        inodes.map(|inode| (inode.id, inode.link_count)).collect::<BTreeMap<_, _>>(),
        expected_link_counts
    );
    entries
}

#[test]
fn interleaved_transactions_leave_a_consistent_tree() {
    let (mut success_count, mut split_count) = (0, 0);
    for seed in 0..200 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut cluster = TestCluster::new(3, 3);
        let mut known_entries = vec![Entry { inode: InodeId::ROOT, kind: FileKind::Directory }];
        let (mut requests, mut changes) = (Vec::new(), Vec::new());
        for step in 0.. {
            let transactions = cluster.list_transactions();
            if let Some(&(shard, number)) =
                transactions.choose(&mut random).filter(|_| random.random_bool(0.5))
            {
                cluster.advance_transaction(shard, number);
            } else if step < 500 {
                requests.push(generate_request(&mut cluster, &mut random, &known_entries));
            } else if transactions.is_empty() && requests.is_empty() {
                break;
            }
            if step % 97 == 0 {
                cluster.restart();
            }
            // Repeats each unanswered request, as a client does.
            requests.retain(|request| {
                let Some(result) = cluster.submit(request) else { return true };
                for change in result.map(|effects| effects.entries).unwrap_or_default() {
                    known_entries
                        .extend(change.entry.filter(|entry| !known_entries.contains(entry)));
                    changes.push(change);
                }
                false
            });
        }
        success_count += changes.len();
        // The effects that the clients received explain exactly the entries that exist. A change in
        // the home shard of a directory precedes those in a partition that was split off later.
        changes.sort_by_key(|change| (change.shard != change.directory.get_shard(), change.index));
        let latest: BTreeMap<_, _> = changes
            .into_iter()
            .map(|change| ((change.directory, change.name), change.entry))
            .collect();
        let expected: BTreeMap<_, _> =
            latest.into_iter().filter_map(|(key, entry)| Some((key, entry?))).collect();
        assert_eq!(check_tree(&mut cluster), expected, "seed {seed}");
        let inodes = known_entries.iter().filter_map(|entry| cluster.get_inode(entry.inode));
        split_count += inodes.filter(|inode| !inode.partitions.is_empty()).count();
    }
    assert!(
        success_count > 10_000 && split_count > 200,
        "{success_count} changes, {split_count} splits"
    );
}

#[test]
fn directory_cannot_move_into_its_descendant_or_over_its_parent() {
    let mut cluster = TestCluster::new(4, 100);
    let outer = cluster.create(InodeId::ROOT, "outer", FileKind::Directory);
    let inner = cluster.create(outer, "inner", FileKind::Directory);
    let mut rename =
        |source_directory: InodeId, source: &str, target_directory: InodeId, target: &str| {
            let [source_name, target_name] =
                [source, target].map(|name| Name::new(name.as_bytes()).unwrap());
            let (target_shard, mode) = (target_directory.get_shard(), RenameMode::Replace);
            let rename = Rename {
                source_directory,
                source_name,
                target_directory,
                target_name,
                target_shard,
                mode,
            };
            cluster.mutate(source_directory.get_shard(), 0, Operation::Rename(rename)).map(drop)
        };
    assert_eq!(rename(InodeId::ROOT, "outer", inner, "x"), Err(Errno::InvalidArgument.into()));
    assert_eq!(rename(outer, "inner", InodeId::ROOT, "outer"), Err(Errno::NotEmpty.into()));
    assert_eq!(rename(outer, "inner", InodeId::ROOT, "inner"), Ok(()));
    assert_eq!(check_tree(&mut cluster).len(), 2);
}

#[test]
fn session_refuses_other_certificates_and_completed_sequences() {
    let mut cluster = TestCluster::new(2, 100);
    let operation = build_create(InodeId::ROOT, Name::new(b"file").unwrap(), FileKind::Regular);
    let request = cluster.build_request(ShardId(0), 0, operation);
    let foreign = Command::Mutate { owner: 99, is_disk_full: false, request: request.clone() };
    assert!(matches!(
        cluster.apply(ShardId(0), foreign).reply,
        crate::Reply::Refused(Error::Unauthorized(_))
    ));
    let later = Mutate {
        completed_below: 1,
        ..cluster.build_request(ShardId(0), 0, Operation::AdvanceWatermarks)
    };
    cluster.submit(&later).unwrap().unwrap();
    assert!(matches!(cluster.submit(&request), Some(Err(Error::Invalid(_)))));
    assert!(cluster.list_entries(InodeId::ROOT).is_empty());
}
