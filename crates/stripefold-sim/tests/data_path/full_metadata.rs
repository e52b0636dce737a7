//! Refusals on full metadata disks while another mount removes files.

use std::time::Duration;

use futures::future::join;
use stripefold_protocol::{Errno, FileKind, InodeId, NodeKind, Result, Settings};
use stripefold_sim::create_location;

use crate::fixture::*;

/// The reserve of the Raft log exceeds it, so no deletion makes room for a create.
const FULL_CAPACITY: u64 = 256 << 20;
const DELETION_COUNT: usize = 90;

/// Returns the result and duration of a create. Another mount removes `deletion_count` empty files,
/// one per second.
async fn create_on_full_disks(
    fixture: &Fixture,
    deletion_count: usize,
) -> (Result<InodeId>, Duration) {
    let creator = fixture.cluster.add_mount("creator").await;
    let deleter = fixture.cluster.add_mount("deleter").await;
    let directory = deleter.make_directory(InodeId::ROOT, "other").await.unwrap();
    let locations = Vec::from_iter(
        (0..deletion_count).map(|index| create_location(directory, index.to_string())),
    );
    for location in &locations {
        deleter.make_node(location, FileKind::Regular).await.unwrap();
    }
    for node in fixture.cluster.get_nodes(NodeKind::Metadata) {
        node.machine.get_disk().set_capacity(FULL_CAPACITY);
    }
    fixture.sleep_milliseconds(15_000).await;
    let delete_files = async {
        for location in &locations {
            deleter.unlink(location).await.unwrap();
            fixture.sleep_milliseconds(1000).await;
        }
    };
    let create_file = async {
        fixture.sleep_milliseconds(2000).await;
        let location = create_location(InodeId::ROOT, "new");
        fixture.measure_duration(creator.make_node(&location, FileKind::Regular)).await
    };
    join(create_file, delete_files).await.0
}

fn check_refusal_time(deletion_count: usize) {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (result, duration) = create_on_full_disks(fixture, deletion_count).await;
            assert_eq!(result, Err(Errno::NoSpace.into()));
            let request_timeout = Settings::default().request_timeout;
            assert!(duration < request_timeout, "the refusal took {duration:?}");
        },
    );
}

#[test]
fn create_is_refused_in_time_without_deletions() {
    check_refusal_time(0);
}

#[test]
#[should_panic(expected = "the refusal took")]
fn known_issue_create_is_refused_in_time_beside_small_deletions() {
    check_refusal_time(DELETION_COUNT);
}

fn check_refusal_errno(request_timeout: Duration) {
    let configure = |settings: &mut Settings| {
        settings.request_timeout = request_timeout;
        // A mutation's timeout is at least twice `lease_term`.
        settings.lease_term = Duration::from_secs(2);
    };
    run_test(1, configure, async |fixture| {
        let errno = create_on_full_disks(fixture, DELETION_COUNT).await.0.unwrap_err().to_errno();
        assert!(errno == Errno::NoSpace, "the create failed with {errno:?}");
    });
}

#[test]
fn create_gets_enospc_with_a_request_timeout_of_15_seconds() {
    check_refusal_errno(Duration::from_secs(15));
}

#[test]
#[should_panic(expected = "the create failed with Io")]
fn known_issue_create_gets_enospc_with_a_short_request_timeout() {
    check_refusal_errno(Duration::from_secs(8));
}
