//! Reads and writes the keys of a shard that executes no other command.

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use stripefold_controller::recovery::restart_group;
use stripefold_protocol::{Request, Result, ShardId};
use stripefold_rpc::ClusterClient;
use stripefold_shard::{KEY_RANGE, KeyPage, RewriteChange};

use super::requests::{ReadKeys, RecoveryChange, UpdateRecovery};
use super::run_for_shards;

const MAX_WRITE_BYTES: usize = 512 << 10;
/// A rewrite writes faster than a store compacts, so the store suspends its writes for longer than
/// `request_timeout`. A restore that fails then would have to start again.
const STALL_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Clone)]
pub struct Rewriter {
    cluster: ClusterClient,
    pub shard: ShardId,
    id: u64,
    sequence: u64,
    next_key: Option<Bytes>,
    /// At least the log index of the last change.
    pub index: u64,
}

impl Rewriter {
    /// Returns once no shard executes other commands.
    pub async fn begin_all(
        cluster: &ClusterClient,
        shards: &[ShardId],
        is_restore: bool,
    ) -> Result<Vec<Self>> {
        let id = cluster.get_runtime().generate_u64();
        let rewriters = shards.iter().map(|&shard| async move {
            let next_key = Some(KEY_RANGE.start.into());
            let mut rewriter =
                Self { cluster: cluster.clone(), shard, id, sequence: 0, next_key, index: 0 };
            rewriter.send_change(RewriteChange::Begin { is_restore }).await.map(|()| rewriter)
        });
        try_join_all(rewriters).await
    }

    /// No shard resumes before all leaders of the previous state have ended.
    pub async fn finish_all(
        rewriters: &mut [Self],
        min_timeline: u64,
        create_change: fn(u64) -> RewriteChange,
    ) -> Result<()> {
        try_join_all(rewriters.iter().map(|rewriter| {
            restart_group(&rewriter.cluster, rewriter.shard.into(), rewriter.index, min_timeline)
        }))
        .await?;
        let changes = rewriters
            .iter_mut()
            .map(|rewriter| rewriter.send_change(create_change(rewriter.sequence)));
        try_join_all(changes).await.map(drop)
    }

    /// Gives each shard a task of its own, so that a runtime can use all its threads. The task gets
    /// a copy of the rewriter, and returns it.
    pub async fn spawn_for_shards<T: Send + 'static, F>(
        rewriters: &mut [Self],
        create_task: impl Fn(Self) -> F,
    ) -> Result<Vec<T>>
    where
        F: Future<Output = Result<(Self, T)>> + Send + 'static,
    {
        let tasks = rewriters.iter_mut().map(async |rewriter| {
            let task = rewriter.cluster.get_runtime().spawn_scoped(create_task(rewriter.clone()));
            let (updated_rewriter, value) = task.await?;
            *rewriter = updated_rewriter;
            Ok(value)
        });
        run_for_shards(tasks).await
    }

    pub async fn read_next_page(&mut self) -> Result<Option<KeyPage>> {
        let Some(start) = self.next_key.take() else { return Ok(None) };
        let page = self.read_page(start).await?;
        self.next_key = page.next_key.clone();
        Ok(Some(page))
    }

    pub async fn read_page(&self, start: Bytes) -> Result<KeyPage> {
        self.call_leader(&ReadKeys { shard: self.shard, start }).await
    }

    /// A value of `None` deletes its key.
    pub async fn write_keys(
        &mut self,
        changes: impl Iterator<Item = Result<(Bytes, Option<Bytes>)>>,
    ) -> Result<()> {
        let mut remaining = changes.peekable();
        while remaining.peek().is_some() {
            let (mut changes, mut byte_count) = (Vec::new(), 0);
            while let Some(change) = remaining.next_if(|_| byte_count < MAX_WRITE_BYTES) {
                let (key, value) = change?;
                byte_count += key.len() + value.as_ref().map_or(0, |value| value.len());
                changes.push((key, value));
            }
            self.send_change(RewriteChange::Write { sequence: self.sequence, changes }).await?;
            self.sequence += 1;
        }
        Ok(())
    }

    async fn call_leader<R: Request>(&self, request: &R) -> Result<R::Response> {
        let deadline = self.cluster.get_runtime().now() + STALL_TIMEOUT;
        self.cluster.call_leader(self.shard, request, deadline).await
    }

    pub async fn send_change(&mut self, change: RewriteChange) -> Result<()> {
        let request = UpdateRecovery {
            shard: self.shard,
            change: Some(RecoveryChange::Rewrite(self.id, change)),
        };
        self.index = self.call_leader(&request).await?.index;
        Ok(())
    }
}
