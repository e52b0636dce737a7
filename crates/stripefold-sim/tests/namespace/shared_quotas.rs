//! A quota that several mounts use refuses exactly the writes that exceed it.

use std::pin::pin;

use futures::future::{Either, select};
use stripefold_capture::CaptureContext;
use stripefold_client::AllocateMode;
use stripefold_protocol::timing::MAX_USAGE_DELAY;
use stripefold_protocol::usage::{
    ListOuterQuotas, OuterLink, RequestOuterCredit, RequestQuotaCredit, Usage,
};
use stripefold_protocol::{Errno, Error, Scope};

use crate::quotas::{EXCEEDED, make_limited_directory};
use crate::*;

#[test]
fn quota_of_an_outer_link_applies_to_a_restricted_mount() {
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

        // The quota admits exactly its limit, and ends with the link.
        let file = tenant.open_for_writing(inode).await.unwrap();
        for _ in 0..10 {
            tenant.client.append(file.handle, &[1; 10_000]).await.unwrap();
        }
        assert_eq!(tenant.client.append(file.handle, b"1").await.map(drop), Err(EXCEEDED));
        tenant.client.get_quota_statistics(inode).await.unwrap();
        a.unlink(&create_location(limited, "log")).await.unwrap();
        scenario.sleep(2 * MAX_USAGE_DELAY).await;
        tenant.client.append(file.handle, &[1; 200_000]).await.unwrap();
        file.close().await.unwrap();
    });
}

#[test]
fn restricted_mount_reaches_only_the_quotas_above_the_links_of_its_files() {
    run_default_scenario(async |scenario @ Scenario { cluster, a, .. }| {
        let limit = Usage { bytes: 100_000, ..Usage::UNLIMITED };
        let limited = make_limited_directory(a, ROOT, limit).await;
        let inner = a.make_directory(limited, "inner").await.unwrap();
        let foreign = a.write_file(&create_location(inner, "foreign"), b"").await.unwrap();
        let root = a.make_directory(ROOT, "tenant").await.unwrap();
        let (machine, scope) =
            (cluster.add_machine("tenant"), Scope { root, ..Scope::UNRESTRICTED });
        let tenant = cluster.start_restricted_mount(&machine, scope).await.unwrap();
        let inode = tenant.write_file(&create_location(root, "log"), b"").await.unwrap();
        // Returns the listed quotas and the room in `limited`.
        let query_quotas = async |inode: InodeId| {
            let (client, link) = (&tenant.client, OuterLink { inode, directory: inner });
            let quotas = client.query_shard(inode.get_shard(), ListOuterQuotas(link)).await;
            let request = RequestQuotaCredit {
                directory: limited,
                holder: 1,
                sequence: 1,
                held: Usage::ZERO,
                total_spent: Usage::ZERO,
                required: Usage::ZERO,
                desired: Usage::ZERO,
            };
            let credit = client.query_shard(limited.get_shard(), RequestOuterCredit(link, request));
            (quotas, credit.await.map(|credit| credit.available.bytes))
        };
        let refusal = Error::from(Errno::AccessDenied);
        assert_eq!(query_quotas(foreign).await, (Err(refusal.clone()), Err(refusal)));
        assert_eq!(query_quotas(inode).await, (Ok(vec![]), Ok(u64::MAX)));
        a.link(inode, &create_location(inner, "log")).await.unwrap();
        scenario.sleep(2 * MAX_USAGE_DELAY).await;
        assert_eq!(query_quotas(inode).await, (Ok(vec![(limited, limit)]), Ok(limit.bytes)));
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
