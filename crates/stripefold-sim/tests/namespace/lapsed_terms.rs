//! Sessions whose lease term has ended without a renewal.

use std::sync::Arc;
use std::task::{Context, Wake, Waker};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use stripefold_protocol::metadata::PollLeaders;
use stripefold_rpc::ClusterClient;
use stripefold_sim::counters::CounterTotals;

use crate::*;

#[test]
fn mutations_do_not_examine_each_dead_holder_again() {
    const HOLDER_COUNT: u64 = 30;
    const MUTATION_COUNT: u64 = 50;
    let counters = CounterTotals::default();
    let _guard = metrics::set_default_local_recorder(&counters);
    run_default_scenario(async |scenario| {
        let mut holders = Vec::new();
        for index in 0..HOLDER_COUNT {
            let holder = scenario.cluster.add_mount(&format!("holder-{index}")).await;
            scenario.warm_name(&holder.client, &create_location(ROOT, "absent")).await;
            holders.push(holder);
        }
        holders.iter().for_each(|holder| holder.machine.cut_power());
        let get_count = || counters.get_total("stripefold_metadata_examined_revocations_total");
        let create_fifo = async |index: u64| {
            let location = create_location(ROOT, index.to_string());
            scenario.a.make_node(&location, FileKind::Fifo).await.unwrap();
        };
        create_fifo(0).await;
        let initial_count = get_count();
        assert!(initial_count >= HOLDER_COUNT);
        for index in 1..=MUTATION_COUNT {
            create_fifo(index).await;
        }
        let examined_count = get_count() - initial_count;
        assert!(examined_count <= 4 * MUTATION_COUNT, "{examined_count}");
    });
}

#[test]
fn returning_leader_does_not_restart_the_wait_for_a_dead_holder() {
    run_default_scenario(async |scenario| {
        let Scenario { cluster, a, b } = scenario;
        let location = create_location(ROOT, "file");
        scenario.warm_name(&b.client, &location).await;
        scenario.get_shard_statistics().await;
        let leader = cluster.find_leader(ROOT.get_shard()).unwrap();
        b.machine.cut_power();
        leader.machine.kill();
        let restart = async {
            scenario.sleep(Duration::from_secs(1)).await;
            leader.start();
        };
        let create = scenario.measure_duration(a.write_file(&location, b""));
        let ((result, delay), ()) = futures::join!(create, restart);
        result.unwrap();
        assert!((LEASE_TERM..LEASE_TERM + Duration::from_secs(1)).contains(&delay), "{delay:?}");
    });
}

type Call = BoxFuture<'static, ()>;

/// Acts like other threads whose calls fail, and so clear the leader hint right after it is set.
struct HintClearer {
    cluster: ClusterClient,
    /// A call that each change of the hint wakes, and calls with an unreported failure.
    calls: Mutex<(Call, Vec<Call>)>,
}

impl Wake for HintClearer {
    fn wake(self: Arc<Self>) {
        if self.cluster.get_leader_hint(ROOT.get_shard().into()).is_some()
            && let Some(mut calls) = self.calls.try_lock()
        {
            calls.1.pop().map(FutureExt::now_or_never);
            let _ = calls.0.poll_unpin(&mut Context::from_waker(&self.clone().into()));
        }
    }
}

#[test]
fn mutation_succeeds_although_other_calls_clear_the_leader_hint() {
    run_default_scenario(async |scenario| {
        let Scenario { cluster, a, .. } = scenario;
        a.make_node(&create_location(ROOT, "before"), FileKind::Fifo).await.unwrap();
        let start_long_poll = || {
            let cluster = a.client.get_cluster().clone();
            let deadline = cluster.get_runtime().now() + 100 * LEASE_TERM;
            let mut call = Box::pin(async move {
                let request = PollLeaders { leaders: Vec::new() };
                drop(cluster.call_leader(ROOT.get_shard(), &request, deadline).await);
                std::future::pending().await
            });
            let _ = call.poll_unpin(&mut Context::from_waker(Waker::noop()));
            call as Call
        };
        let failed_calls = (0..1000).map(|_| start_long_poll()).collect();
        let network = cluster.get_world().get_network();
        network.isolate_machine(&a.machine);
        network.reset_connections(&a.machine);
        scenario.sleep(2 * LEASE_TERM).await;
        network.reconnect_machine(&a.machine);

        let calls = Mutex::new((start_long_poll(), failed_calls));
        let clearer = Arc::new(HintClearer { cluster: a.client.get_cluster().clone(), calls });
        let _ =
            clearer.calls.lock().0.poll_unpin(&mut Context::from_waker(&clearer.clone().into()));
        a.make_node(&create_location(ROOT, "after"), FileKind::Fifo).await.unwrap();
        assert!((1..1000).contains(&std::mem::take(&mut clearer.calls.lock().1).len()));
    });
}
