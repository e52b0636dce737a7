//! A quota that several mounts use refuses exactly the writes that exceed it.

use std::pin::pin;

use futures::future::{Either, select};
use stripefold_client::AllocateMode;
use stripefold_protocol::Scope;
use stripefold_protocol::timing::MAX_USAGE_DELAY;
use stripefold_protocol::usage::Usage;

use crate::quotas::{EXCEEDED, make_limited_directory};
use crate::*;

#[test]
#[should_panic(expected = "the restricted mount has exceeded the quota")]
fn known_issue_quota_of_an_outer_link_applies_to_a_restricted_mount() {
    run_default_scenario(async |scenario @ Scenario { cluster, a, b }| {
        let limit = Usage { bytes: 100_000, ..Usage::UNLIMITED };
        let limited = make_limited_directory(a, ROOT, limit).await;
        let root = a.make_directory(ROOT, "tenant").await.unwrap();
        let (machine, scope) =
            (cluster.add_machine("tenant"), Scope { root, ..Scope::UNRESTRICTED });
        let tenant = cluster.start_restricted_mount(&machine, scope).await.unwrap();
        let inode = tenant.write_file(&create_location(root, "log"), b"").await.unwrap();
        a.link(inode, &create_location(limited, "log")).await.unwrap();
        scenario.sleep(2 * MAX_USAGE_DELAY).await;
        let exceed_limit = async |mount: &SimulatedMount| {
            let file = mount.open_for_writing(inode).await.unwrap();
            mount.client.write(file.handle, 0, &vec![1; 2 * limit.bytes as usize]).await?;
            file.close().await
        };
        assert_eq!(exceed_limit(b).await, Err(EXCEEDED));
        let result = exceed_limit(&tenant).await;
        assert!(result.is_err(), "the restricted mount has exceeded the quota");
        assert_eq!(result, Err(EXCEEDED));
    });
}

#[test]
fn idle_credits_leave_room_for_a_large_allocation() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let limit = Usage { bytes: 100 << 20, ..Usage::UNLIMITED };
        let directory = make_limited_directory(a, ROOT, limit).await;
        let log = b.write_file(&create_location(directory, "log"), b"").await.unwrap();
        let append_lines = async {
            loop {
                let file = b.open_for_writing(log).await.unwrap();
                b.client.append(file.handle, b"running\n").await.unwrap();
                file.close().await.unwrap();
                scenario.sleep(Duration::from_millis(500)).await;
            }
        };
        let allocate_file = async {
            scenario.sleep(MAX_USAGE_DELAY).await;
            let file = a.create_file(&create_location(directory, "large")).await.unwrap();
            a.client.allocate(file.handle, 0, 95 << 20, AllocateMode::Extend).await
        };
        let (allocate_file, append_lines) = (pin!(allocate_file), pin!(append_lines));
        let Either::Left((result, _)) = select(allocate_file, append_lines).await;
        assert_ne!(result, Err(EXCEEDED), "an allocation that fits has got EDQUOT");
        result.unwrap();
    });
}
