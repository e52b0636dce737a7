//! The queue of a name delays no call without a limit.

use stripefold_protocol::metadata::{Mutate, OpenSession, Operation, Rename};
use stripefold_protocol::metadata::{NAME_QUEUE_TIMEOUT, NameWaiter, RenameMode, WaitForName};
use stripefold_protocol::{CacheId, Errno, Error, Scope, Timestamp};

use crate::*;

/// Makes a client that sends no mutation the first waiter for `location`.
async fn reserve_name(scenario: &Scenario, (directory, name): Location) {
    let (shard, ticket) = (directory.get_shard(), Some(Timestamp(0)));
    let waiter = NameWaiter { shard, directory, name, id: 0, ticket };
    let request = WaitForName { waiter, cache: CacheId(1) };
    assert!(scenario.cluster.call_leader(shard, &request).await.unwrap().is_first);
}

#[test]
fn dead_waiter_delays_a_restricted_mount_until_its_position_expires() {
    run_default_scenario(async |scenario @ Scenario { cluster, a, .. }| {
        let root = a.make_directory(ROOT, "tenant").await.unwrap();
        a.make_directory(root, "output").await.unwrap();
        let (machine, scope) =
            (cluster.add_machine("tenant"), Scope { root, ..Scope::UNRESTRICTED });
        let tenant = cluster.start_restricted_mount(&machine, scope).await.unwrap();
        let [source, target] = ["output", "entry"].map(|name| create_location(root, name));
        reserve_name(scenario, target.clone()).await;
        let rename = tenant.rename(&source, &target, RenameMode::Replace);
        let (result, duration) = scenario.measure_duration(rename).await;
        assert_eq!(result, Ok(()));
        assert!(duration.abs_diff(NAME_QUEUE_TIMEOUT) < PROPAGATION_DELAY, "{duration:?}");
    });
}

#[test]
fn waiters_of_a_queue_that_never_advances_fail_together() {
    run_default_scenario(async |scenario @ Scenario { cluster, a, .. }| {
        let location = create_location(ROOT, "entry");
        a.make_node(&location, FileKind::Directory).await.unwrap();
        let add_mount = async |index| cluster.add_mount(&format!("mount-{index}")).await;
        let mounts = join_all((0..4).map(add_mount)).await;
        reserve_name(scenario, location.clone()).await;
        let renew_position = async {
            loop {
                reserve_name(scenario, location.clone()).await;
                scenario.sleep(PROPAGATION_DELAY).await;
            }
        };
        let removals = join_all(mounts.iter().map(|mount| mount.remove_directory(&location)));
        let timeout = cluster.get_settings().request_timeout + NAME_QUEUE_TIMEOUT;
        let results = tokio::select! {
            biased;
            results = a.client.get_runtime().run_with_timeout(timeout, removals) => results.unwrap(),
            () = renew_position => unreachable!(),
        };
        assert!(results.into_iter().all(|result| result.unwrap_err().to_errno() == Errno::Io));
        a.remove_directory(&location).await.unwrap();
    });
}

/// As a mount of release 0.5.0 does, the client only repeats its mutation.
#[test]
fn client_that_cannot_queue_gets_its_turn_among_mounts_that_never_pause() {
    run_default_scenario(async |scenario @ Scenario { cluster, a, .. }| {
        let target = create_location(a.make_directory(ROOT, "cache").await.unwrap(), "entry");
        a.make_node(&target, FileKind::Directory).await.unwrap();
        let mut jobs = Vec::new();
        for index in 0..8 {
            let mount = cluster.add_mount(&format!("mount-{index}")).await;
            let job = mount.make_directory(ROOT, format!("job-{index}")).await.unwrap();
            mount.make_directory(job, "output").await.unwrap();
            jobs.push((mount, create_location(job, "output")));
        }
        let latency = Duration::from_millis(5);
        cluster.get_world().get_network().set_latency(latency..=latency);
        let exchanges = join_all(jobs[1..].iter().map(async |(mount, output)| {
            loop {
                mount.rename(output, &target, RenameMode::Exchange).await.unwrap();
            }
        }));
        let poll_exchanges = async {
            scenario.sleep(LEASE_TERM).await;
            let (source_directory, source_name) = jobs[0].1.clone();
            let (target_directory, target_name) = target.clone();
            let (shard, target_shard) =
                (source_directory.get_shard(), target_directory.get_shard());
            let mode = RenameMode::Exchange;
            let rename = Rename {
                source_directory,
                source_name,
                target_directory,
                target_name,
                target_shard,
                mode,
            };
            let open_session = OpenSession { shard, client: Default::default() };
            let session = cluster.call_leader(shard, &open_session).await.unwrap().session;
            for sequence in 0.. {
                let request = Mutate {
                    session,
                    cache: CacheId(1),
                    sequence,
                    completed_below: sequence,
                    stripe_watermark: 0,
                    observed_time: Timestamp(0),
                    operation: Operation::Rename(rename.clone()),
                    ticket: None,
                };
                match cluster.call_leader(shard, &request).await {
                    Err(Error::Conflict) => scenario.sleep(Duration::from_millis(200)).await,
                    result => return result.map(drop),
                }
            }
            unreachable!()
        };
        let timeout = LEASE_TERM + cluster.get_settings().request_timeout / 2;
        tokio::select! {
            biased;
            result = a.client.get_runtime().run_with_timeout(timeout, poll_exchanges) => assert_eq!(result, Ok(Ok(()))),
            _ = exchanges => unreachable!(),
        }
    });
}
