//! What snapshots alone retain counts towards the quotas of their sources.

use stripefold_protocol::metadata::{RenameMode, SchedulePolicy, Snapshot, SnapshotKey};
use stripefold_protocol::timing::MAX_USAGE_DELAY;
use stripefold_protocol::usage::Usage;
use stripefold_protocol::{Result, UserCredentials};
use stripefold_sim::checks::{check_namespace, check_usage};
use stripefold_sim::generate_content;

use crate::images::{RETENTION, attach_clone, run_image_scenario};
use crate::quotas::{EXCEEDED, make_limited_directory};
use crate::*;

const USER: &UserCredentials = &UserCredentials::ROOT;
/// Above `inline_limit`, and far above the length of a snapshot's own records.
const FILE_LENGTH: u64 = 200_000;

fn build_key(name: &str) -> SnapshotKey {
    let [limited, job, name] = ["limited", "job", name].map(|text| create_location(ROOT, text).1);
    SnapshotKey { source: vec![limited, job], name }
}

/// Has room for `file_count` files and the records of the snapshots.
fn build_limit(file_count: u64) -> Usage {
    Usage { bytes: file_count * FILE_LENGTH + FILE_LENGTH / 2, ..Usage::UNLIMITED }
}

async fn create_snapshot(mount: &SimulatedMount, name: &str) -> Result<Snapshot> {
    let prepared =
        mount.client.get_trees().prepare_snapshot(build_key(name), None, USER, &drop).await?;
    mount.client.get_trees().publish_snapshot(prepared).await
}

/// Overwrites the file in place, if it exists.
async fn write_output(mount: &SimulatedMount, directory: InodeId) -> Result<()> {
    let location = create_location(directory, "output");
    let file = match mount.lookup(&location).await? {
        Some(inode) => mount.open_for_writing(inode).await?,
        None => mount.create_file(&location).await?,
    };
    mount.client.write(file.handle, 0, &generate_content(1, FILE_LENGTH as usize)).await?;
    file.close().await
}

#[test]
fn snapshots_retain_at_most_the_quota_and_one_more_tree() {
    for should_remove_source in [false, true] {
        run_default_scenario(async |Scenario { a, .. }| {
            let limited = make_limited_directory(a, ROOT, build_limit(3)).await;
            let (mut job, mut snapshot_count) =
                (a.make_directory(limited, "job").await.unwrap(), 0);
            let error = loop {
                let attempt = async {
                    write_output(a, job).await?;
                    create_snapshot(a, &snapshot_count.to_string()).await
                };
                match attempt.await {
                    Ok(_) => snapshot_count += 1,
                    Err(error) => break error,
                }
                assert!(snapshot_count <= 4);
                if should_remove_source {
                    a.remove_tree(&create_location(limited, "job"), USER).await.unwrap();
                    job = a.make_directory(limited, "job").await.unwrap();
                }
                a.world.sleep(MAX_USAGE_DELAY).await;
            };
            assert!(
                error == EXCEEDED && snapshot_count >= 3,
                "{error} after {snapshot_count} snapshots"
            );
        });
    }
}

#[test]
fn each_stripe_that_only_snapshots_use_counts_once_for_each_ancestor() {
    run_image_scenario(async |scenario @ Scenario { cluster, a, b }| {
        a.client.set_quota(ROOT, build_limit(3)).await.unwrap();
        let limited = make_limited_directory(a, ROOT, build_limit(2)).await;
        let (job, sibling) = (
            b.make_directory(limited, "job").await.unwrap(),
            b.make_directory(ROOT, "sibling").await.unwrap(),
        );
        let assert_retained_files = async |expected: u64| {
            scenario.sleep(8 * RETENTION).await;
            for (directory, expected) in [(ROOT, expected), (limited, expected), (sibling, 0)] {
                let usage = b.client.get_quota_usage(directory).await.unwrap();
                assert_eq!(usage.retained_bytes / FILE_LENGTH, expected, "{directory}: {usage:?}");
            }
            check_namespace(cluster, b).await.unwrap();
            check_usage(cluster, b).await.unwrap();
        };
        write_output(a, job).await.unwrap();
        let mut snapshots = Vec::new();
        // `check_namespace` materializes them, and some are in the shard of the stripe.
        for index in 0..16 {
            snapshots.push(create_snapshot(a, &index.to_string()).await.unwrap());
        }
        assert_retained_files(0).await;

        write_output(a, job).await.unwrap();
        cluster.find_leader(ROOT.get_shard()).unwrap().machine.kill();
        assert_retained_files(1).await;
        assert_eq!(write_output(a, limited).await, Err(EXCEEDED));

        let root =
            a.lookup(&(snapshots[0].directory, snapshots[0].get_entry_name().unwrap())).await;
        let tree =
            a.client.get_trees().find_image_tree(root.unwrap().unwrap()).await.unwrap().unwrap();
        attach_clone(a, "clone", &tree).await;
        assert_retained_files(0).await;
        a.remove_tree(&create_location(ROOT, "clone"), USER).await.unwrap();
        assert_retained_files(1).await;

        for snapshot in snapshots {
            assert_eq!(write_output(b, limited).await, Err(EXCEEDED));
            a.client.get_trees().delete_snapshot(snapshot.key, USER).await.unwrap();
        }
        write_output(b, limited).await.unwrap();
        assert_retained_files(0).await;
    });
}

#[test]
fn schedule_reports_an_exceeded_quota_until_it_succeeds_again() {
    run_default_scenario(async |scenario @ Scenario { cluster, a, b }| {
        let limited = make_limited_directory(a, ROOT, build_limit(1)).await;
        let job = a.make_directory(limited, "job").await.unwrap();
        let policy = SchedulePolicy { interval: MAX_USAGE_DELAY, keep_count: 100 };
        a.client
            .get_trees()
            .set_snapshot_schedule(build_key("often"), USER, Some(policy))
            .await
            .unwrap();
        let list_errors = async || {
            scenario.sleep(3 * policy.interval).await;
            let failures = b.client.get_trees().list_schedule_failures().await.unwrap();
            Vec::from_iter(failures.into_iter().map(|failure| (failure.key, failure.error)))
        };
        write_output(a, job).await.unwrap();
        assert_eq!(list_errors().await, []);
        write_output(a, job).await.unwrap();
        assert_eq!(list_errors().await, [(build_key("often"), EXCEEDED)]);
        cluster.find_leader(ROOT.get_shard()).unwrap().machine.kill();
        assert_eq!(list_errors().await, [(build_key("often"), EXCEEDED)]);
        a.client.set_quota(limited, build_limit(2)).await.unwrap();
        assert_eq!(list_errors().await, []);
    });
}

#[test]
fn clone_that_is_attached_after_the_deletion_of_its_snapshot_ends_the_charge() {
    run_image_scenario(async |scenario @ Scenario { a, .. }| {
        let limited = make_limited_directory(a, ROOT, build_limit(3)).await;
        let job = a.make_directory(limited, "job").await.unwrap();
        write_output(a, job).await.unwrap();
        create_snapshot(a, "kept").await.unwrap();
        let snapshot = create_snapshot(a, "deleted").await.unwrap();
        write_output(a, job).await.unwrap();
        scenario.sleep(MAX_USAGE_DELAY).await;
        let root = a.lookup(&(snapshot.directory, snapshot.get_entry_name().unwrap())).await;
        let tree =
            a.client.get_trees().find_image_tree(root.unwrap().unwrap()).await.unwrap().unwrap();
        a.client.get_trees().delete_snapshot(snapshot.key, USER).await.unwrap();
        scenario.sleep(2 * PROPAGATION_DELAY).await;
        attach_clone(a, "clone", &tree).await;
        scenario.sleep(8 * RETENTION).await;
        assert!(a.client.get_quota_usage(limited).await.unwrap().retained_bytes < FILE_LENGTH);
    });
}

#[test]
fn snapshot_is_charged_to_its_source_although_another_directory_takes_the_name() {
    run_image_scenario(async |scenario @ Scenario { a, .. }| {
        let limited = make_limited_directory(a, ROOT, build_limit(3)).await;
        let source = a.make_directory(limited, "job").await.unwrap();
        write_output(a, source).await.unwrap();
        let prepared =
            a.client.get_trees().prepare_snapshot(build_key("x"), None, USER, &drop).await.unwrap();
        let [old_name, new_name] = ["job", "previous"].map(|name| create_location(limited, name));
        a.rename(&old_name, &new_name, RenameMode::NoReplace).await.unwrap();
        let successor = a.make_directory(limited, "job").await.unwrap();
        a.client.get_trees().publish_snapshot(prepared).await.unwrap();
        write_output(a, source).await.unwrap();
        scenario.sleep(8 * RETENTION).await;
        for (directory, expected) in [(source, 1), (successor, 0)] {
            let usage = a.client.get_quota_usage(directory).await.unwrap();
            assert_eq!(usage.retained_bytes / FILE_LENGTH, expected, "{directory}: {usage:?}");
        }
    });
}

#[test]
fn removed_tree_is_cloned_back_within_its_quota() {
    run_image_scenario(async |scenario @ Scenario { a, .. }| {
        let limited = make_limited_directory(a, ROOT, build_limit(1)).await;
        write_output(a, a.make_directory(limited, "job").await.unwrap()).await.unwrap();
        let snapshot = create_snapshot(a, "x").await.expect("the snapshot fits");
        let location = create_location(limited, "job");
        a.remove_tree(&location, USER).await.unwrap();
        scenario.sleep(8 * RETENTION).await;
        let root = a.lookup(&(snapshot.directory, snapshot.get_entry_name().unwrap())).await;
        let tree =
            a.client.get_trees().find_image_tree(root.unwrap().unwrap()).await.unwrap().unwrap();
        let locations = [location, create_location(limited, "second")];
        let attach_clone = |location| a.attach_image(location, tree.clone(), Default::default());
        let results = join_all(locations.iter().map(attach_clone)).await;
        assert!(results.iter().any(Result::is_ok), "cannot clone it back: {results:?}");
        assert!(results.iter().any(|result| result.as_ref().err() == Some(&EXCEEDED)));
        scenario.sleep(MAX_USAGE_DELAY).await;
        let usage = a.client.get_quota_usage(limited).await.unwrap();
        assert!(usage.total.is_within(build_limit(1)), "{usage:?}");
    });
}

#[test]
fn clone_gets_no_room_that_another_snapshot_retains() {
    run_image_scenario(async |scenario @ Scenario { a, .. }| {
        let limited = make_limited_directory(a, ROOT, build_limit(2)).await;
        write_output(a, a.make_directory(limited, "job").await.unwrap()).await.unwrap();
        create_snapshot(a, "retained").await.unwrap();
        write_output(a, a.lookup(&create_location(limited, "job")).await.unwrap().unwrap())
            .await
            .unwrap();
        let snapshot = create_snapshot(a, "current").await.unwrap();
        scenario.sleep(8 * RETENTION).await;
        let root = a.lookup(&(snapshot.directory, snapshot.get_entry_name().unwrap())).await;
        let tree =
            a.client.get_trees().find_image_tree(root.unwrap().unwrap()).await.unwrap().unwrap();
        let location = create_location(limited, "clone");
        assert_eq!(a.attach_image(&location, tree, Default::default()).await.err(), Some(EXCEEDED));
    });
}

#[test]
fn content_of_another_directory_must_fit_the_quota_of_the_source() {
    run_default_scenario(async |Scenario { a, .. }| {
        let limited = make_limited_directory(a, ROOT, build_limit(1)).await;
        a.make_directory(limited, "job").await.unwrap();
        let content = a.make_directory(ROOT, "content").await.unwrap();
        for (name, expected) in [("first", None), ("second", Some(EXCEEDED))] {
            write_output(a, a.make_directory(content, name).await.unwrap()).await.unwrap();
            let result = a
                .client
                .get_trees()
                .prepare_snapshot(build_key(name), Some(content), USER, &drop)
                .await;
            assert_eq!(result.err(), expected);
        }
    });
}
