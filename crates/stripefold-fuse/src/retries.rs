//! System calls that the kernel repeats after `ESTALE`.
//!
//! That reply is the only way to release a directory lock without ending the call. The kernel
//! repeats a call once, so the second reply to a thread must be final.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefold_client::ChangeGuard;
use stripefold_platform::{BoxFuture, Instant};
use stripefold_protocol::{Errno, Error, InodeId, Name};

use crate::adapter::Adapter;
use crate::dispatch::Caller;

/// After this time without a change, the repeated call is assumed to have ended.
const RETRY_LIFETIME: Duration = Duration::from_secs(120);
/// Bounds the wait of a repeated call for an invalidation that another request blocks.
const INVALIDATION_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Retry {
    time: Instant,
    /// The name of the repeated change, if known. The repetition can end without one, as when
    /// `mkdir` finds the name present, and the change of another name is then a new call.
    name: Option<Name>,
    /// What the thread's next request waits for. That request belongs to the new path walk, so the
    /// thread holds no directory lock.
    invalidation: Option<BoxFuture<'static, ()>>,
    /// Keeps names out of the kernel until the repeated change has returned.
    _guard: Option<ChangeGuard>,
}

impl Retry {
    fn new(time: Instant) -> Self {
        Self { time, name: None, invalidation: None, _guard: None }
    }
}

#[derive(Default)]
pub struct Retries {
    threads: Mutex<FxHashMap<u32, Retry>>,
    /// The length of `threads`, so that path walks need no lock.
    thread_count: AtomicUsize,
}

impl Retries {
    fn update_threads<T>(&self, update: impl FnOnce(&mut FxHashMap<u32, Retry>) -> T) -> T {
        let mut threads = self.threads.lock();
        let result = update(&mut threads);
        self.thread_count.store(threads.len(), SeqCst);
        result
    }

    /// Call before answering `ESTALE`.
    pub fn record_retry(&self, caller: Caller, now: Instant) {
        self.update_threads(|threads| {
            if threads.len() == threads.capacity() {
                threads.retain(|_, retry| now - retry.time < RETRY_LIFETIME);
            }
            threads.entry(caller.thread_id).or_insert(Retry::new(now)).time = now;
        });
    }

    /// True if the call of `caller` can be a repetition.
    pub fn has_retry(&self, caller: Caller) -> bool {
        self.threads.lock().contains_key(&caller.thread_id)
    }

    /// Returns a record if the kernel may not repeat the change of `entries` that `caller` requests.
    pub fn take_retry(
        &self,
        caller: Caller,
        entries: &[(InodeId, Name)],
        now: Instant,
    ) -> Option<Retry> {
        let is_match = |retry: &Retry| {
            now - retry.time < RETRY_LIFETIME
                && retry
                    .name
                    .as_ref()
                    .is_none_or(|name| entries.iter().any(|entry| entry.1 == *name))
        };
        if self.thread_count.load(SeqCst) == 0 {
            return None;
        }
        self.update_threads(|threads| match caller.is_visible() {
            true => threads.remove(&caller.thread_id).filter(is_match),
            // Invisible threads share one record.
            false => threads.get(&caller.thread_id).is_some_and(is_match).then(|| Retry::new(now)),
        })
    }
}

impl Adapter {
    /// Returns the error that makes the kernel release the locks of the directories of `entries`,
    /// and repeat their change once it has dropped its names there.
    pub fn release_locks(&self, caller: Caller, entries: &[(InodeId, Name)]) -> Error {
        let time = self.client.get_runtime().now();
        let (guard, invalidation) =
            self.client.surrender_names(entries, time + 2 * INVALIDATION_TIMEOUT);
        let name = entries.first().map(|(_, name)| name.clone());
        let retry = Retry { time, name, invalidation: Some(invalidation), _guard: Some(guard) };
        self.retries.update_threads(|threads| threads.insert(caller.thread_id, retry));
        // The new path walk then sends a request even if it starts in the directory itself.
        for (directory, _) in entries {
            self.invalidator.close_gate(*directory, time + INVALIDATION_TIMEOUT);
        }
        metrics::counter!("stripefold_fuse_repeated_changes_total").increment(1);
        Errno::Stale.into()
    }

    /// Delays a request of a path walk that [`Self::release_locks`] has caused.
    pub async fn wait_before_retry(&self, caller: Caller) {
        if self.retries.thread_count.load(SeqCst) == 0 {
            return;
        }
        let invalidation = (self.retries)
            .update_threads(|threads| threads.get_mut(&caller.thread_id)?.invalidation.take());
        if let Some(invalidation) = invalidation {
            let runtime = self.client.get_runtime();
            drop(runtime.run_with_timeout(INVALIDATION_TIMEOUT, invalidation).await);
        }
    }
}
