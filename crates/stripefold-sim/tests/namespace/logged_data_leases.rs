//! The lease under which the kernel loads the pages of a new file in an owned tree.

use std::sync::{Arc, Mutex};

use stripefold_protocol::metadata::OwnershipChange;
use stripefold_sim::OpenHandle;

use crate::automatic_trees::{has_write_back, start_job};
use crate::owned_trees::heal_network;
use crate::*;

/// The ids in the revocations for which a mount has dropped pages.
type Invalidations = Arc<Mutex<Vec<InodeId>>>;

async fn start_kernel_job(scenario: &Scenario) -> (InodeId, Invalidations) {
    let invalidations = Invalidations::default();
    let ids = invalidations.clone();
    scenario.a.client.get_open_files().set_page_invalidation(move |id| {
        ids.lock().unwrap().push(id);
        Box::pin(async {})
    });
    let (_, job) = start_job(scenario).await;
    assert!(has_write_back(scenario, &scenario.a, job).await);
    (job, invalidations)
}

/// Makes the calls of an assembler on a new file. None of them may wait for a message.
fn load_new_page(mount: &SimulatedMount, directory: InodeId) -> OpenHandle {
    let open_files = mount.client.get_open_files();
    let calls = async {
        let file = mount.create_file(&create_location(directory, "output")).await.unwrap();
        open_files.allow_mapping(file.handle).unwrap();
        mount.client.write(file.handle, 2, b"a").await.unwrap();
        assert_eq!(open_files.load_pages(0, file.handle, 0, 4096).await.unwrap(), b"\0\0a"[..]);
        file
    };
    let file = calls.now_or_never().expect("calls without a message");
    assert!(!open_files.lacks_page_lease(file.inode));
    file
}

async fn write_first_byte(mount: &SimulatedMount, directory: InodeId) {
    let inode = mount.lookup(&create_location(directory, "output")).await.unwrap().unwrap();
    let file = mount.open_for_writing(inode).await.unwrap();
    mount.client.write(file.handle, 0, b"b").await.unwrap();
    file.close().await.unwrap();
}

#[test]
fn commit_of_another_mount_waits_for_the_pages_of_a_logged_lease() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let (job, invalidations) = start_kernel_job(scenario).await;
        let file = load_new_page(a, job);
        write_first_byte(b, job).await;
        let is_invalidated = invalidations.lock().unwrap().contains(&file.inode);
        assert!(
            is_invalidated,
            "[close-to-open] a commit has returned before the pages were dropped"
        );
        assert!(a.client.get_open_files().lacks_page_lease(file.inode));
    });
}

#[test]
fn logged_lease_is_released_after_the_last_close() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let (job, invalidations) = start_kernel_job(scenario).await;
        let file = load_new_page(a, job);
        let inode = file.inode;
        file.close().await.unwrap();
        scenario.sleep(Duration::from_secs(2)).await;
        write_first_byte(b, job).await;
        assert!(!invalidations.lock().unwrap().contains(&inode));
    });
}

#[test]
fn replay_saves_the_file_and_ends_its_logged_lease() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let (job, _) = start_kernel_job(scenario).await;
        scenario.cluster.get_world().get_network().isolate_machine(&a.machine);
        let file = load_new_page(a, job);
        b.client.change_ownership(job, OwnershipChange::TakeOver).await.unwrap();
        b.list_directory(job).await.unwrap();
        heal_network(scenario).await;
        a.client.fsync(file.handle).await.unwrap();
        assert_eq!(a.client.count_replays(), 1);
        assert!(a.client.get_open_files().lacks_page_lease(file.inode));
        assert_eq!(b.read_file(file.inode).await.unwrap(), b"\0\0a"[..]);
    });
}
