//! The threads of `fsck`. Each runs one future at a time, which can borrow from the caller.

use std::sync::Arc;

use anyhow::{Error, Result};
use parking_lot::Mutex;
use rayon::prelude::*;
use rayon::{Scope, ThreadPool, ThreadPoolBuilder};
use stripefold_protocol::ShardId;
use tokio::runtime::Handle;
use tokio::task::block_in_place;

/// The threads mostly wait for shards, so their number follows the shards and not the cores.
const THREAD_COUNT_PER_SHARD: usize = 4;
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

    pub fn visit_shards<E: Send>(
        &self,
        shard_count: u16,
        visit: impl AsyncFn(ShardId) -> Result<(), E> + Sync,
    ) -> Result<(), E> {
        let shards = (0..shard_count).into_par_iter().with_max_len(1).map(ShardId);
        let visit_shard = |shard| self.runtime.block_on(visit(shard));
        block_in_place(|| self.threads.install(|| shards.try_for_each(visit_shard)))
    }

    /// Runs `body`, and then waits for the tasks that it has spawned, directly or not. After an error, no
    /// further task starts.
    pub fn run_in_scope<'a>(
        &'a self,
        body: impl FnOnce(Spawner<'a, '_>) -> Result<()>,
    ) -> Result<()> {
        let (runtime, error) = (&self.runtime, Arc::new(Mutex::new(None)));
        block_in_place(|| {
            self.threads.in_place_scope(|scope| body(Spawner { scope, runtime, error: &error }))
        })?;
        error.lock().take().map_or(Ok(()), Err)
    }
}

pub struct Spawner<'a, 'scope> {
    scope: &'scope Scope<'a>,
    runtime: &'a Handle,
    error: &'scope Arc<Mutex<Option<Error>>>,
}

impl<'a> Spawner<'a, '_> {
    /// A thread runs its newest task first, and takes that of another thread only if it has none.
    pub fn spawn_task(&self, task: impl AsyncFnOnce(Spawner<'a, '_>) -> Result<()> + Send + 'a) {
        let (runtime, error) = (self.runtime, self.error.clone());
        self.scope.spawn(move |scope| {
            if error.lock().is_none()
                && let Err(cause) =
                    runtime.block_on(task(Spawner { scope, runtime, error: &error }))
            {
                error.lock().get_or_insert(cause);
            }
        });
    }
}
