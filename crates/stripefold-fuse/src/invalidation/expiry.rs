//! The expiry of cached names.
//!
//! The kernel takes the directory lock once per name, and each lookup holds that lock for a round
//! trip. A steady flow of lookups would therefore limit an expiry to one name per round trip, so a
//! slow expiry holds path walks at their GETATTR of the directory.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use fuser::INodeNo;
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use stripefold_platform::Instant;
use stripefold_protocol::{InodeId, Name};

use super::Invalidator;

/// An expiry that takes longer than this holds path walks.
const SLOW_EXPIRY_DURATION: Duration = Duration::from_millis(3);
/// Path walks are held for this long after the expiry of a name. A GETATTR can also come from a
/// thread that holds the lock, which shows only in the lack of progress.
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(20);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

struct Expiry {
    names: Vec<Name>,
    /// When the last name was expired.
    progress_time: Mutex<Option<Instant>>,
}

/// The slow expiries of each directory.
#[derive(Default)]
pub(super) struct SlowExpiries(RwLock<FxHashMap<InodeId, Vec<Weak<Expiry>>>>);

impl Invalidator {
    /// Waits for the directory lock, which the kernel holds during a request that changes the
    /// directory. Expiry, unlike removal, keeps working directories and submounts attached.
    pub async fn expire_entries(&self, directory: InodeId, names: Vec<Name>) -> io::Result<()> {
        let expiry = Arc::new(Expiry { names, progress_time: Mutex::default() });
        // The job ends early if this future is dropped.
        let (state, weak_expiry) = (self.0.clone(), Arc::downgrade(&expiry));
        let job = move || {
            let get_name = |index| weak_expiry.upgrade()?.names.get(index).cloned();
            (0..).map_while(get_name).try_for_each(|name| {
                let name = OsStr::from_bytes(name.as_bytes());
                state.notifier.wait().expire_entry(INodeNo(directory.0), name)?;
                if let Some(expiry) = weak_expiry.upgrade() {
                    *expiry.progress_time.lock() = Some(state.runtime.now());
                }
                Ok(())
            })
        };
        let runtime = &self.0.runtime;
        let mut job = pin!(runtime.run_blocking(job));
        if let Ok(result) = runtime.run_with_timeout(SLOW_EXPIRY_DURATION, job.as_mut()).await {
            return result;
        }
        {
            let mut directories = self.0.slow_expiries.0.write();
            directories.retain(|_, expiries| {
                expiries.retain(|expiry| expiry.strong_count() > 0);
                !expiries.is_empty()
            });
            directories.entry(directory).or_default().push(Arc::downgrade(&expiry));
        }
        // Without this, the expiry is only slower.
        drop(self.drop_attributes(directory));
        job.await
    }

    /// True if `is_selected` accepts a slow expiry of `directory` that is running.
    fn has_expiry(&self, directory: InodeId, is_selected: impl Fn(Arc<Expiry>) -> bool) -> bool {
        let directories = self.0.slow_expiries.0.read();
        directories.get(&directory).into_iter().flatten().filter_map(Weak::upgrade).any(is_selected)
    }

    pub(super) fn has_slow_expiry(&self, directory: InodeId) -> bool {
        self.has_expiry(directory, |_| true)
    }

    /// Returns when no slow expiry of `directory` is making progress.
    pub(super) async fn wait_for_slow_expiries(&self, directory: InodeId) {
        let runtime = &self.0.runtime;
        while self.has_expiry(directory, |expiry| {
            expiry.progress_time.lock().is_some_and(|time| runtime.now() < time + PROGRESS_TIMEOUT)
        }) {
            runtime.sleep(POLL_INTERVAL).await;
        }
    }
}
