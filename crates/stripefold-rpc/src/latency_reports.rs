//! Samples the latencies of a client's requests and reports them to the controller.

use std::time::Duration;

use parking_lot::Mutex;
use stripefold_protocol::latency::{
    LatencyClass, MAX_REPORTED_LATENCY_COUNT, NodeLatency, ReportLatencies,
};
use stripefold_protocol::{RaftGroupId, Result, ShardId};
use tokio::sync::Notify;

use crate::ClusterClient;

const COLLECTION_DURATION: Duration = Duration::from_millis(200);
/// The duration while no sample could show a slow node. It is within the controller's window.
const QUIET_COLLECTION_DURATION: Duration = Duration::from_secs(1);
/// The controller counts no shorter request as late.
const MIN_URGENT_LATENCY: Duration = Duration::from_millis(10);
/// An older report would describe the past.
const REPORT_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct LatencyReports {
    /// `None` during a long pause, and in a process that does not report.
    collection: Mutex<Option<Collection>>,
    first_sample: Notify,
    first_urgent_sample: Notify,
}

#[derive(Default)]
struct Collection {
    samples: Vec<NodeLatency>,
    request_count: usize,
    is_urgent: bool,
}

impl ClusterClient {
    /// Keeps a uniform sample of the requests.
    pub fn record_latency(&self, sample: NodeLatency) {
        let reports = &self.state.latency_reports;
        let mut collection = reports.collection.lock();
        let Some(Collection { samples, request_count, is_urgent }) = &mut *collection else {
            return;
        };
        *request_count += 1;
        if sample.latency >= MIN_URGENT_LATENCY && !std::mem::replace(is_urgent, true) {
            reports.first_urgent_sample.notify_waiters();
        }
        if samples.len() < MAX_REPORTED_LATENCY_COUNT {
            samples.push(sample);
        } else if let Some(old) = samples.get_mut(self.get_runtime().generate_index(*request_count))
        {
            *old = sample;
        }
        if *request_count == 1 {
            drop(collection);
            reports.first_sample.notify_one();
        }
    }

    /// Records the latency of `call`, unless it fails or spans a change of the leader.
    pub async fn measure_leader_call<T>(
        &self,
        shard: ShardId,
        class: LatencyClass,
        call: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (leader, start) = (self.get_leader_hint(shard.into()), self.get_runtime().now());
        let response = call.await?;
        if let Some(node) = leader.filter(|_| self.get_leader_hint(shard.into()) == leader) {
            let latency = self.get_runtime().now() - start;
            let is_congested = self.is_node_congested(node);
            self.record_latency(NodeLatency { node, class, latency, is_congested });
        }
        Ok(response)
    }

    /// An idle client sends nothing. Returns if the reports are refused, as those of a restricted
    /// certificate are.
    pub async fn report_latencies(self) {
        let (runtime, reports) = (self.get_runtime(), &self.state.latency_reports);
        let mut pause = Duration::ZERO;
        loop {
            reports.collection.lock().get_or_insert_default();
            reports.first_sample.notified().await;
            let (start, urgent_sample) = (runtime.now(), reports.first_urgent_sample.notified());
            if reports.collection.lock().as_ref().is_some_and(|collection| !collection.is_urgent) {
                drop(runtime.run_with_timeout(QUIET_COLLECTION_DURATION, urgent_sample).await);
            }
            runtime.sleep_until(start + COLLECTION_DURATION).await;
            // If the controller's leader is the slow node, its late responses arrive during the call.
            let collection = reports.collection.lock().replace(Collection::default());
            let request = ReportLatencies(collection.unwrap_or_default().samples);
            let deadline = runtime.now() + REPORT_TIMEOUT;
            match self.call_leader(RaftGroupId::CONTROLLER, &request, deadline).await {
                Ok(next_pause) => pause = next_pause,
                Err(error) if error.is_transient() => {}
                Err(_) => return,
            }
            reports.collection.lock().take_if(|_| pause > COLLECTION_DURATION);
            runtime.sleep(pause).await;
        }
    }
}
