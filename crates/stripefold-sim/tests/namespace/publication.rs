//! Renames from temporary names into split directories.

mod reservations;

use stripefold_protocol::metadata::RenameMode;
use stripefold_protocol::timing::{MAX_DEFERRAL, MAX_USAGE_DELAY};
use stripefold_protocol::{NodeKind, get_entry_shard};
use stripefold_sim::checks::{check_namespace, check_usage};
use stripefold_sim::{SimulatedNode, describe_new_inode};

use crate::*;

fn use_small_directories(settings: &mut Settings) {
    settings.directory_split_entries = 16;
}

/// Runs `test` with a source and a target whose names are in different shards. The source is in the
/// target's directory, in a split sibling, and in a small sibling.
fn run_rename_scenarios(test: impl AsyncFn(&Scenario, &Location, &Location)) {
    for sibling_entry_count in [None, Some(32), Some(0)] {
        run_scenario(1, use_small_directories, async |scenario @ Scenario { cluster, a, b }| {
            let mut directories = Vec::new();
            for (name, count) in [("out", Some(32)), ("tmp", sibling_entry_count)] {
                let Some(count) = count else { continue };
                let directory = a.make_directory(ROOT, name).await.unwrap();
                create_files(a, directory, "initial", count).await;
                scenario.sleep(PROPAGATION_DELAY).await;
                directories.push(a.get_attributes(directory).await.unwrap());
            }
            let (output, temporary) = (&directories[0], directories.last().unwrap());
            let source = create_location(temporary.id, "tmpXq3z");
            let source_shard = get_entry_shard(temporary.id, &temporary.partitions, &source.1);
            let is_remote = |(_, name): &Location| {
                let shard = get_entry_shard(output.id, &output.partitions, name);
                shard != source_shard && shard != output.id.get_shard()
            };
            let mut targets =
                (0..100).map(|index| create_location(output.id, format!("{index}.o")));
            test(scenario, &source, &targets.find(is_remote).unwrap()).await;
            check_namespace(cluster, b).await.unwrap();
            scenario.sleep(MAX_USAGE_DELAY).await;
            check_usage(cluster, b).await.unwrap();
        });
    }
}

async fn count_transactions(scenario: &Scenario) -> u64 {
    scenario.get_shard_statistics().await.iter().map(|shard| shard.transaction_count).sum()
}

#[test]
fn last_entry_of_a_rename_waits_for_the_next_change_or_read_or_a_timeout() {
    run_rename_scenarios(async |scenario @ Scenario { a, b, .. }, source, target| {
        for trigger in ["change", "read", "timeout"] {
            a.write_file(source, b"data").await.unwrap();
            a.rename(source, target, RenameMode::Replace).await.unwrap();
            let rename_end = scenario.now();
            scenario.sleep(MAX_DEFERRAL / 5).await;
            assert_eq!(count_transactions(scenario).await, 1, "before the {trigger}");
            match trigger {
                "change" => _ = a.make_exclusive_file(source).await.unwrap(),
                "read" => assert_eq!(b.lookup(source).await, Ok(None)),
                _ => scenario.sleep(MAX_DEFERRAL).await,
            }
            assert_eq!(scenario.now() - rename_end < MAX_DEFERRAL, trigger != "timeout");
            assert_eq!(count_transactions(scenario).await, 0, "after the {trigger}");
            a.unlink(target).await.unwrap();
            if trigger == "change" {
                a.unlink(source).await.unwrap();
            }
            scenario.sleep(LEASE_TERM).await;
        }
    });
}

#[test]
fn early_reply_shows_all_times_of_a_move() {
    run_rename_scenarios(async |Scenario { a, b, .. }, source, target| {
        let file = a.write_file(source, b"data").await.unwrap();
        let read_ctimes = async |mount: &SimulatedMount| {
            let mut times = Vec::new();
            for inode in [file, source.0, target.0] {
                times.push(mount.get_attributes(inode).await.unwrap().ctime);
            }
            times
        };
        // It leases the file.
        b.lookup(source).await.unwrap();
        let previous_times = read_ctimes(b).await;
        a.rename(source, target, RenameMode::Replace).await.unwrap();
        let times = read_ctimes(b).await;
        assert_eq!(times[0] > previous_times[0], source.0 != target.0);
        assert!(times[1] > previous_times[1] && times[2] > previous_times[2]);
        assert_eq!(read_ctimes(a).await, times);
        assert_eq!(b.lookup(source).await, Ok(None));
        assert_eq!(read_ctimes(b).await, times, "the last entry has changed a time");
    });
}

#[test]
fn rename_outlasts_a_crash_before_its_last_entry() {
    run_rename_scenarios(async |scenario @ Scenario { cluster, a, b }, source, target| {
        let file = a.write_file(source, b"data").await.unwrap();
        a.rename(source, target, RenameMode::Replace).await.unwrap();
        let nodes = cluster.get_nodes(NodeKind::Metadata);
        nodes.iter().for_each(|node| node.machine.kill());
        nodes.iter().for_each(SimulatedNode::start);
        assert_eq!(b.lookup(source).await, Ok(None));
        assert_eq!(b.lookup(target).await, Ok(Some(file)));
        scenario.sleep(LEASE_TERM).await;
    });
}

#[test]
fn files_without_a_name_count_towards_a_split() {
    run_scenario(1, use_small_directories, async |scenario @ Scenario { a, b, .. }| {
        let directory = a.make_directory(ROOT, "out").await.unwrap();
        for mount in [a, b].repeat(8) {
            let inode = describe_new_inode(FileKind::Regular);
            mount.client.create_unlinked(directory, inode).await.unwrap();
        }
        scenario.sleep(PROPAGATION_DELAY).await;
        assert!(!a.get_attributes(directory).await.unwrap().partitions.is_empty());
    });
}

#[test]
fn few_lookups_lease_no_partition() {
    run_rename_scenarios(async |scenario @ Scenario { b, .. }, _, target| {
        let count_leases = async || -> u64 {
            scenario.sleep(PROPAGATION_DELAY).await;
            scenario.get_shard_statistics().await.iter().map(|shard| shard.lease_count).sum()
        };
        // This lookup finds out about the split.
        b.lookup(target).await.unwrap();
        let previous_count = count_leases().await;
        for _ in 0..4 {
            b.lookup(target).await.unwrap();
        }
        assert_eq!(count_leases().await, previous_count);
        assert_eq!(scenario.warm_name(&b.client, target).await, None);
    });
}
