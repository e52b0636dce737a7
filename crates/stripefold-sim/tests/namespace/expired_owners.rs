//! An owner that is silent beyond `session_timeout`. Other mounts see its tree as after a crash. If it
//! returns, it saves all of its changes or fails every call.

use std::collections::BTreeSet;

use stripefold_protocol::Name;
use stripefold_protocol::metadata::{OwnershipChange, RenameMode};

use crate::replays::{AFTER_SESSION_TIMEOUT, assert_fenced};
use crate::write_back::unlink_locally;
use crate::*;

const SPLIT_ENTRY_COUNT: usize = 64;

struct Job {
    tree: InodeId,
    directory: InodeId,
    /// The names in `directory` after each change of the job, starting with the last saved one.
    states: Vec<BTreeSet<Name>>,
}

fn run_owner_scenario(test: impl AsyncFnOnce(&Scenario)) {
    let configure = |settings: &mut Settings| {
        settings.directory_split_entries = SPLIT_ENTRY_COUNT as u64;
    };
    run_scenario(1, configure, test);
}

async fn list_names(mount: &SimulatedMount, directory: InodeId) -> BTreeSet<Name> {
    mount.list_directory(directory).await.unwrap().into_iter().map(|entry| entry.name).collect()
}

async fn run_job_until_expiry(scenario: &Scenario, file_count: usize, has_claims: bool) -> Job {
    let job = run_isolated_job(scenario, file_count, has_claims).await;
    scenario.sleep(AFTER_SESSION_TIMEOUT).await;
    job
}

/// Lets `a` save `file_count` files and then make changes that reach no shard.
async fn run_isolated_job(scenario: &Scenario, file_count: usize, has_claims: bool) -> Job {
    let Scenario { cluster, a, .. } = scenario;
    let tree = a.make_directory(ROOT, "tree").await.unwrap();
    a.client.change_ownership(tree, OwnershipChange::Own).await.unwrap();
    let directory = a.make_directory(tree, "directory").await.unwrap();
    let files = create_files(a, directory, "saved", file_count).await;
    a.client.sync_all().await.unwrap();
    let mut names = BTreeSet::from_iter(files.iter().map(|file| file.1.clone()));
    let mut states = vec![names.clone()];
    cluster.get_world().get_network().isolate_machine(&a.machine);
    for (index, file) in files[..8].iter().enumerate() {
        for suffix in ["first", "second"] {
            let location = create_location(directory, format!("{index}-{suffix}"));
            a.create_file(&location).now_or_never().expect("a logged create").unwrap();
            names.insert(location.1);
            states.push(names.clone());
        }
        if has_claims {
            let target = create_location(directory, format!("{index}-renamed"));
            a.rename(file, &target, RenameMode::NoReplace).now_or_never().unwrap().unwrap();
            names.insert(target.1);
        } else {
            unlink_locally(a, file);
        }
        names.remove(&file.1);
        states.push(names.clone());
    }
    Job { tree, directory, states }
}

async fn finish_job(scenario: &Scenario, job: &Job) -> stripefold_protocol::Result<()> {
    scenario.cluster.get_world().get_network().heal_partitions();
    scenario.sleep(LEASE_TERM).await;
    scenario.a.client.change_ownership(job.tree, OwnershipChange::Release).await
}

#[test]
fn other_mounts_see_the_saved_state_until_the_owner_replays_all_changes() {
    // With the larger count, the replay itself takes the directory past the size of a split.
    for (file_count, has_claims) in
        [(8, false), (8, true), (SPLIT_ENTRY_COUNT - 4, false), (SPLIT_ENTRY_COUNT - 4, true)]
    {
        run_owner_scenario(async |scenario @ Scenario { b, .. }| {
            let job = run_job_until_expiry(scenario, file_count, has_claims).await;
            assert_eq!(list_names(b, job.directory).await, job.states[0]);
            b.write_file(&create_location(job.tree, "other"), b"b").await.unwrap();
            finish_job(scenario, &job).await.unwrap();
            assert_eq!(Some(&list_names(b, job.directory).await), job.states.last());

            // The split is only postponed.
            create_files(b, job.directory, "later", 2).await;
            scenario.sleep(LEASE_TERM).await;
            let is_split = !b.get_attributes(job.directory).await.unwrap().partitions.is_empty();
            assert_eq!(is_split, file_count > 8);
        });
    }
}

#[test]
#[should_panic(expected = "changes that have returned are lost")]
fn known_issue_changes_of_a_dead_owner_are_visible_or_its_directory_fails() {
    run_owner_scenario(async |scenario @ Scenario { a, b, .. }| {
        let job = run_isolated_job(scenario, 8, false).await;
        a.machine.kill();
        scenario.sleep(AFTER_SESSION_TIMEOUT).await;
        if b.list_directory(job.directory).await.is_ok() {
            let names = list_names(b, job.directory).await;
            assert!(Some(&names) == job.states.last(), "changes that have returned are lost");
        }
    });
}

#[test]
fn job_fails_and_leaves_a_prefix_if_other_mounts_have_changed_a_directory_with_its_claims() {
    run_owner_scenario(async |scenario @ Scenario { a, b, .. }| {
        let job = run_job_until_expiry(scenario, 8, true).await;
        let other_files = create_files(b, job.directory, "other", 2 * SPLIT_ENTRY_COUNT).await;
        assert_fenced(finish_job(scenario, &job).await);
        assert_fenced(a.write_file(&create_location(ROOT, "done"), b"").await);
        let mut names = list_names(b, job.directory).await;
        assert!(other_files.iter().all(|file| names.remove(&file.1)), "a saved file is lost");
        assert!(job.states.contains(&names), "the job has left no prefix: {names:?}");
        assert_split_resumes(scenario, &job).await;
    });
}

async fn assert_split_resumes(scenario @ Scenario { b, .. }: &Scenario, job: &Job) {
    create_files(b, job.directory, "later", 2).await;
    scenario.sleep(LEASE_TERM).await;
    assert!(!b.get_attributes(job.directory).await.unwrap().partitions.is_empty());
}

#[test]
fn log_is_replayed_after_other_mounts_have_filled_its_directory_beyond_a_split() {
    run_owner_scenario(async |scenario @ Scenario { a, b, .. }| {
        let job = run_job_until_expiry(scenario, 8, false).await;
        let other_files = create_files(b, job.directory, "other", 2 * SPLIT_ENTRY_COUNT).await;
        let result = finish_job(scenario, &job).await;
        assert_eq!(a.client.find_fence(), None, "the split has fenced the mount");
        result.unwrap();
        let mut names = list_names(b, job.directory).await;
        assert!(other_files.iter().all(|file| names.remove(&file.1)), "a saved file is lost");
        assert_eq!(Some(&names), job.states.last());
        assert_split_resumes(scenario, &job).await;
    });
}

#[test]
fn log_is_replayed_after_a_takeover_and_creates_beyond_a_split() {
    for delay in [Duration::ZERO, AFTER_SESSION_TIMEOUT] {
        run_owner_scenario(async |scenario @ Scenario { a, b, .. }| {
            let job = run_isolated_job(scenario, 8, false).await;
            b.client.change_ownership(job.tree, OwnershipChange::TakeOver).await.unwrap();
            b.client.change_ownership(job.tree, OwnershipChange::Release).await.unwrap();
            let other_files = create_files(b, job.directory, "other", 2 * SPLIT_ENTRY_COUNT).await;
            scenario.sleep(delay).await;
            let result = finish_job(scenario, &job).await;
            assert_eq!(a.client.find_fence(), None, "the split has fenced the mount");
            result.unwrap();
            let mut names = list_names(b, job.directory).await;
            assert!(other_files.iter().all(|file| names.remove(&file.1)), "a saved file is lost");
            assert_eq!(Some(&names), job.states.last());
            assert_split_resumes(scenario, &job).await;
        });
    }
}

#[test]
fn log_of_a_live_session_is_replayed_after_a_takeover_and_17_000_creates() {
    let configure = |settings: &mut Settings| settings.session_timeout = Duration::from_secs(600);
    run_scenario(1, configure, async |scenario @ Scenario { a, b, .. }| {
        let job = run_isolated_job(scenario, 8, false).await;
        b.client.change_ownership(job.tree, OwnershipChange::TakeOver).await.unwrap();
        b.client.change_ownership(job.tree, OwnershipChange::Release).await.unwrap();
        create_files(b, job.directory, "other", 17_000).await;
        let result = finish_job(scenario, &job).await;
        assert_eq!(a.client.find_fence(), None, "the split has fenced the mount");
        result.unwrap();
        assert_split_resumes(scenario, &job).await;
    });
}

#[test]
fn takeover_from_an_owner_that_answers_defers_no_split() {
    run_owner_scenario(async |scenario @ Scenario { cluster, b, .. }| {
        let job = run_isolated_job(scenario, SPLIT_ENTRY_COUNT - 12, false).await;
        cluster.get_world().get_network().heal_partitions();
        b.client.change_ownership(job.tree, OwnershipChange::TakeOver).await.unwrap();
        b.client.change_ownership(job.tree, OwnershipChange::Release).await.unwrap();
        create_files(b, job.directory, "other", SPLIT_ENTRY_COUNT).await;
        assert_split_resumes(scenario, &job).await;
    });
}

/// Takes a tree over from `a`, which returns without unsaved changes, and adds `file_count` files.
async fn check_split_after_return(scenario @ Scenario { a, b, .. }: &Scenario, file_count: usize) {
    let tree = a.make_directory(ROOT, "tree").await.unwrap();
    a.client.change_ownership(tree, OwnershipChange::Own).await.unwrap();
    let directory = a.make_directory(tree, "directory").await.unwrap();
    create_files(a, directory, "saved", 8).await;
    a.client.sync_all().await.unwrap();
    a.machine.pause();
    b.client.change_ownership(tree, OwnershipChange::TakeOver).await.unwrap();
    b.client.change_ownership(tree, OwnershipChange::Release).await.unwrap();
    create_files(b, directory, "first", 1).await;
    a.machine.resume();
    scenario.sleep(LEASE_TERM).await;
    create_files(b, directory, "other", file_count).await;
    scenario.sleep(LEASE_TERM).await;
    let partitions = &b.get_attributes(directory).await.unwrap().partitions;
    assert!(!partitions.is_empty(), "the directory has not split");
}

#[test]
fn directory_splits_once_its_former_owner_has_returned() {
    run_owner_scenario(async |scenario| {
        check_split_after_return(scenario, 2 * SPLIT_ENTRY_COUNT).await
    });
}

/// The owner learns of the recall, misses it, fails to release its lease, or loses its session.
#[test]
fn directory_splits_once_its_former_owner_has_returned_from_a_partition() {
    for seconds in [0, 8, 22, 40] {
        run_owner_scenario(async |scenario @ Scenario { cluster, a, b }| {
            let tree = a.make_directory(ROOT, "tree").await.unwrap();
            a.client.change_ownership(tree, OwnershipChange::Own).await.unwrap();
            let directory = a.make_directory(tree, "directory").await.unwrap();
            create_files(a, directory, "saved", 8).await;
            a.client.sync_all().await.unwrap();
            let network = cluster.get_world().get_network();
            network.isolate_machine(&a.machine);
            b.client.change_ownership(tree, OwnershipChange::TakeOver).await.unwrap();
            b.client.change_ownership(tree, OwnershipChange::Release).await.unwrap();
            create_files(b, directory, "other", 2 * SPLIT_ENTRY_COUNT).await;
            scenario.sleep(Duration::from_secs(seconds)).await;
            network.reset_connections(&a.machine);
            network.heal_partitions();
            scenario.sleep(2 * LEASE_TERM).await;
            assert_split_resumes(scenario, &Job { tree, directory, states: Vec::new() }).await;
        });
    }
}

#[test]
fn former_owner_that_has_returned_lets_a_large_directory_split() {
    run_owner_scenario(async |scenario| check_split_after_return(scenario, 17_000).await);
}
