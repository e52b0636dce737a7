//! What all components of a client share: the cluster, the clock, deadlines and background tasks.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Shared, select};
use parking_lot::Mutex;
use stripefold_platform::{Backoff, Instant, Runtime};
use stripefold_protocol::{Errno, Error, Request, Result, ShardId};
use stripefold_rpc::{ClusterClient, ClusterClock};

use crate::abandonment::is_call_abandoned;
use crate::clock::ChangeClock;

const OWNER_POLL_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct ClientContext {
    pub cluster: ClusterClient,
    pub clock: ChangeClock,
    stop_sender: Mutex<Option<oneshot::Sender<()>>>,
    stopped: Shared<oneshot::Receiver<()>>,
}

impl ClientContext {
    pub fn new(cluster: ClusterClient) -> Arc<Self> {
        let (stop_sender, stopped) = oneshot::channel();
        Arc::new(Self {
            clock: ChangeClock::new(ClusterClock::new(cluster.clone())),
            cluster,
            stop_sender: Mutex::new(Some(stop_sender)),
            stopped: stopped.shared(),
        })
    }

    pub fn get_runtime(&self) -> &Runtime {
        self.cluster.get_runtime()
    }

    /// Ends the background tasks. No session is opened or renewed afterwards.
    pub fn stop(&self) {
        self.stop_sender.lock().take();
    }

    pub fn is_stopped(&self) -> bool {
        self.stop_sender.lock().is_none()
    }

    /// Runs `task` until it ends or the client stops.
    pub fn spawn_background(&self, task: impl Future<Output = ()> + Send + 'static) {
        let stopped = self.stopped.clone();
        self.get_runtime().spawn(async move { drop(select(stopped, pin!(task)).await) });
    }

    /// The deadline of a call that starts now.
    pub fn create_deadline(&self) -> Instant {
        self.get_runtime().now() + self.cluster.get_settings().request_timeout
    }

    pub fn create_mutation_deadline(&self) -> Instant {
        self.get_runtime().now() + self.cluster.get_settings().get_mutation_timeout()
    }

    /// Calls the idempotent `attempt` with a new deadline, which does not count pauses of the process.
    pub async fn run_with_deadline<T, F: Future<Output = Result<T>>>(
        &self,
        attempt: impl FnMut(Instant) -> F,
    ) -> Result<T> {
        crate::pauses::retry_after_pauses(self.get_runtime(), &mut self.create_deadline(), attempt)
            .await
    }

    /// Lets one node combine `request` with those of other clients. After `None`, ask the shards.
    pub async fn call_any_node<R: Request>(
        &self,
        request: &R,
        timeout: Duration,
    ) -> Option<R::Response> {
        let map = Some(self.cluster.get_map()).filter(|map| map.version != 0)?;
        let shard =
            ShardId(self.get_runtime().generate_index(map.shard_count.max(1).into()) as u16);
        let node = self.cluster.get_leader_hint(shard.into())?;
        self.cluster.call_node(node, request, timeout).await.ok()
    }

    /// Repeats `attempt` while a silent owner makes it fail with `Busy`. That ends when the owner returns,
    /// with its session, or with a takeover.
    pub async fn wait_for_silent_owner<T, F: Future<Output = Result<T>>>(
        &self,
        mut attempt: impl FnMut() -> F,
    ) -> Result<T> {
        let mut total_delay = Duration::ZERO;
        loop {
            let result = attempt().await;
            if !matches!(result, Err(Error::Posix(Errno::Busy)))
                || total_delay >= 2 * self.cluster.get_settings().session_timeout
            {
                return result;
            }
            self.get_runtime().sleep(OWNER_POLL_INTERVAL).await;
            // A killed process must not change what the next owner has saved.
            if is_call_abandoned() {
                return result;
            }
            total_delay += OWNER_POLL_INTERVAL;
        }
    }

    /// Repeats `attempt` while it uses an outdated partition list. A rename can meet two splits.
    pub async fn follow_splits<T, F>(&self, mut attempt: impl FnMut() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let mut retries = None;
        loop {
            let result = attempt().await;
            if !matches!(result, Err(Error::DirectorySplit { .. })) {
                return result;
            }
            match &mut retries {
                None => retries = Some((self.create_deadline(), Backoff::FOREGROUND)),
                Some((deadline, _)) if self.get_runtime().now() >= *deadline => return result,
                Some((_, backoff)) => backoff.wait(self.get_runtime()).await,
            }
        }
    }
}
