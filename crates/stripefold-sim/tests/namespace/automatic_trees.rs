//! The subdirectories of a directory with `PolicyRule::OwnChildren`.

use std::pin::pin;

use stripefold_protocol::metadata::{OwnershipChange, PolicyRule, RenameMode};
use stripefold_protocol::{Errno, UserCredentials};

use crate::owned_trees::{assert_pending, create_while_cut_off, heal_network};
use crate::replays::{AFTER_SESSION_TIMEOUT, assert_fenced};
use crate::*;

/// Longer than a mount keeps an unused write lease.
pub const IDLE_DURATION: Duration = Duration::from_secs(7);

/// Returns a directory with the policy, and a subdirectory of it that `a` has made.
pub async fn start_job(Scenario { a, b, .. }: &Scenario) -> (InodeId, InodeId) {
    let jobs = b.make_directory(ROOT, "jobs").await.unwrap();
    a.get_attributes(jobs).await.unwrap();
    b.own_children(jobs).await.unwrap();
    (jobs, a.make_directory(jobs, "job").await.unwrap())
}

/// Changes `directory` until `mount` would have its write lease, and tries a create without a message.
pub async fn has_write_back(
    scenario: &Scenario,
    mount: &SimulatedMount,
    directory: InodeId,
) -> bool {
    let mut is_written_back = false;
    for _ in 0..3 {
        scenario.sleep(PROPAGATION_DELAY / 3).await;
        mount.list_directory(directory).await.unwrap();
        let location = create_location(directory, format!("{:?}", scenario.now()));
        let mut create = pin!(mount.create_exclusively(&location));
        let file = create.as_mut().now_or_never();
        is_written_back = file.is_some();
        match file {
            Some(file) => file.unwrap().close().await.unwrap(),
            None => create.await.unwrap().close().await.unwrap(),
        }
    }
    is_written_back
}

#[test]
fn only_the_subdirectories_that_are_made_under_the_policy_have_write_back() {
    for split_entry_count in [8192, 4] {
        let configure =
            |settings: &mut Settings| settings.directory_split_entries = split_entry_count;
        run_scenario(1, configure, async |scenario @ Scenario { a, b, .. }| {
            let jobs = b.make_directory(ROOT, "jobs").await.unwrap();
            let mut plain_directories = vec![a.make_directory(jobs, "before").await.unwrap()];
            b.own_children(jobs).await.unwrap();
            for index in 0..8 {
                let job = a.make_directory(jobs, index.to_string()).await.unwrap();
                let inner = a.make_directory(job, "inner").await.unwrap();
                assert!(has_write_back(scenario, a, inner).await, "job {index}");
            }
            let is_split = !b.get_attributes(jobs).await.unwrap().partitions.is_empty();
            assert_eq!(is_split, split_entry_count == 4);
            plain_directories.push(jobs);
            b.client.get_trees().change_policy(jobs, &UserCredentials::ROOT, &[]).await.unwrap();
            plain_directories.push(a.make_directory(jobs, "after").await.unwrap());
            for directory in plain_directories {
                assert!(!has_write_back(scenario, a, directory).await, "directory {directory}");
            }
        });
    }
}

#[test]
fn large_directory_keeps_its_write_back_until_it_leaves_its_tree() {
    let configure = |settings: &mut Settings| settings.directory_split_entries = 16;
    run_scenario(1, configure, async |scenario @ Scenario { a, b, .. }| {
        let (_, job) = start_job(scenario).await;
        let large = a.make_directory(job, "large").await.unwrap();
        let is_split = async || !b.get_attributes(large).await.unwrap().partitions.is_empty();
        create_files(a, large, "file", 40).await;
        scenario.sleep(IDLE_DURATION).await;
        assert!(has_write_back(scenario, a, large).await);
        assert!(!is_split().await);
        let [source, target] = [job, ROOT].map(|parent| create_location(parent, "large"));
        a.rename(&source, &target, RenameMode::Replace).await.unwrap();
        scenario.sleep(IDLE_DURATION).await;
        create_files(a, large, "later", 2).await;
        scenario.sleep(PROPAGATION_DELAY).await;
        assert!(is_split().await);
    });
}

#[test]
fn write_back_follows_a_job_to_another_mount() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let (_, job) = start_job(scenario).await;
        for mount in [a, b, a] {
            assert!(has_write_back(scenario, mount, job).await);
            scenario.sleep(IDLE_DURATION).await;
        }
    });
}

#[test]
fn dead_mount_blocks_only_the_directories_that_it_was_changing() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let (jobs, idle_job) = start_job(scenario).await;
        create_files(a, idle_job, "file", 2).await;
        scenario.sleep(IDLE_DURATION).await;
        let job = a.make_directory(jobs, "running").await.unwrap();
        assert!(has_write_back(scenario, a, job).await);
        a.machine.kill();
        let mut listing = pin!(b.list_directory(job));
        assert_pending(scenario, &mut listing).await;
        let other_calls = async {
            b.get_attributes(job).await.unwrap();
            b.make_directory(jobs, "next").await.unwrap();
            b.make_directory(idle_job, "next").await.unwrap();
        };
        let ((), duration) = scenario.measure_duration(other_calls).await;
        assert!(duration < PROPAGATION_DELAY, "the calls took {duration:?}");
        assert_eq!(listing.await.unwrap().len(), 3);
    });
}

#[test]
fn name_has_one_winner_while_its_mount_is_cut_off() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let (_, job) = start_job(scenario).await;
        assert!(has_write_back(scenario, a, job).await);
        let location = create_location(job, "lock");
        let file = create_while_cut_off(scenario, &location);
        let mut create = pin!(b.create_exclusively(&location));
        assert_pending(scenario, &mut create).await;
        heal_network(scenario).await;
        assert_eq!(create.await.err(), Some(Errno::Exists.into()));
        file.close().await.unwrap();
    });
}

#[test]
fn job_that_has_lost_a_name_by_a_takeover_or_a_timeout_fails() {
    for has_takeover in [true, false] {
        run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
            let (_, job) = start_job(scenario).await;
            let inner = a.make_directory(job, "inner").await.unwrap();
            assert!(has_write_back(scenario, a, inner).await);
            let location = create_location(inner, "lock");
            let file = create_while_cut_off(scenario, &location);
            match has_takeover {
                true => b.client.change_ownership(job, OwnershipChange::TakeOver).await.unwrap(),
                false => scenario.sleep(AFTER_SESSION_TIMEOUT).await,
            }
            let (inode, duration) = scenario.measure_duration(b.write_file(&location, b"b")).await;
            assert!(duration < 2 * LEASE_TERM, "the create took {duration:?}");
            heal_network(scenario).await;
            assert_fenced(file.close().await);
            assert_eq!(b.lookup(&location).await, inode.map(Some));
        });
    }
}

#[test]
fn tree_keeps_its_write_back_only_within_its_directory() {
    for is_own_move in [true, false] {
        run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
            let (jobs, job) = start_job(scenario).await;
            let inner = a.make_directory(job, "inner").await.unwrap();
            let mover = if is_own_move { a } else { b };
            let locations = [(jobs, "job"), (jobs, "renamed"), (ROOT, "published")]
                .map(|(directory, name)| create_location(directory, name));
            for (names, expected) in locations.windows(2).zip([true, false]) {
                mover.rename(&names[0], &names[1], RenameMode::NoReplace).await.unwrap();
                a.get_attributes(job).await.unwrap();
                assert_eq!(has_write_back(scenario, a, inner).await, expected);
            }
        });
    }
}

#[test]
fn imported_tree_has_write_back() {
    run_default_scenario(async |scenario @ Scenario { a, .. }| {
        let (jobs, _) = start_job(scenario).await;
        let tree = a.import_tree(&create_location(jobs, "imported"), Vec::new()).await.unwrap();
        assert!(has_write_back(scenario, a, tree).await);
    });
}

#[test]
fn policy_without_an_expiry_rule_walks_no_tree() {
    run_default_scenario(async |scenario @ Scenario { a, .. }| {
        let (jobs, job) = start_job(scenario).await;
        create_files(a, job, "file", 2).await;
        scenario.sleep(IDLE_DURATION).await;
        let status = a.client.get_trees().get_policy(jobs).await.unwrap().unwrap();
        assert_eq!((status.policy.rules, status.last_pass), (vec![PolicyRule::OwnChildren], None));
        assert_eq!(
            a.client.get_trees().run_policy(jobs, None, |_| {}).await,
            Ok(Default::default())
        );
    });
}
