//! The threads of `fsck`. Each runs one future at a time, which can borrow from the caller.

use anyhow::Result;
use rayon::prelude::*;
use rayon::{Scope, ThreadPool, ThreadPoolBuilder};
use stripefold_protocol::ShardId;
use tokio::runtime::Handle;
use tokio::task::block_in_place;

/// The threads mostly wait for shards, so their number follows the shards and not the cores.
const THREAD_COUNT_PER_SHARD: usize = 2;
const MIN_THREAD_COUNT: usize = 16;
const MAX_THREAD_COUNT: usize = 256;

/// Its calls block, so it needs a multi-threaded runtime.
pub struct RequestPool {
    threads: ThreadPool,
    runtime: Handle,
}

impl RequestPool {
    pub fn new(shard_count: u16) -> Result<Self> {
        let thread_count = (THREAD_COUNT_PER_SHARD * usize::from(shard_count))
            .clamp(MIN_THREAD_COUNT, MAX_THREAD_COUNT);
        let threads = ThreadPoolBuilder::new().num_threads(thread_count).build()?;
        Ok(Self { threads, runtime: Handle::current() })
    }

    pub fn count_threads(&self) -> usize {
        self.threads.current_num_threads()
    }

    pub fn visit_shards(
        &self,
        shard_count: u16,
        visit: impl AsyncFn(ShardId) -> Result<()> + Sync,
    ) -> Result<()> {
        let shards = (0..shard_count).into_par_iter().with_max_len(1).map(ShardId);
        self.threads.install(|| shards.try_for_each(|shard| self.runtime.block_on(visit(shard))))
    }

    /// Runs `body` on the calling thread, and then waits for the tasks that it has spawned.
    pub fn run_in_scope<'a, T>(&'a self, body: impl AsyncFnOnce(Spawner<'a, '_>) -> T) -> T {
        let runtime = &self.runtime;
        block_in_place(|| {
            self.threads.in_place_scope(|scope| runtime.block_on(body(Spawner { scope, runtime })))
        })
    }
}

pub struct Spawner<'a, 'scope> {
    scope: &'scope Scope<'a>,
    runtime: &'a Handle,
}

impl<'a> Spawner<'a, '_> {
    pub fn spawn_task<T: Send + 'a, F: AsyncFnOnce() -> Result<T> + Send + 'a>(
        &self,
        task: F,
    ) -> impl Future<Output = Result<T>> + use<T, F> {
        let ((sender, receiver), runtime) = (tokio::sync::oneshot::channel(), self.runtime);
        self.scope.spawn(move |_| drop(sender.send(runtime.block_on(task()))));
        async { receiver.await? }
    }
}
