//! Tells a disk that hangs from a busy one, which keeps completing work (I12).

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use stripefold_platform::Disk;
use stripefold_protocol::{Errno, Error, Result};

/// Time is counted in ticks, so that a pause of the process counts only once.
pub const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// Clients abandon a write after this time by default, so a slower disk serves none.
const MAX_TICKS_WITHOUT_SYNC: u64 = 10;
/// Cached reads complete even on a hung disk, so each read has a limit. It exceeds any queue.
const MAX_TICKS_PER_READ: u64 = 60;
const PROBE_FILE_NAME: &str = "disk-probe";
/// A whole page, which the kernel writes without reading it first.
static PROBE_CONTENT: [u8; 4096] = [0; 4096];

#[derive(Default)]
pub struct Watchdog(Mutex<State>);

#[derive(Default)]
struct State {
    tick: u64,
    sync_tick: u64,
    /// The number of running reads by the tick of their start.
    read_counts: BTreeMap<u64, usize>,
}

impl Watchdog {
    /// Returns true if the previous tick had no sync, so that a probe is due.
    pub fn advance_tick(&self) -> bool {
        let mut state = self.0.lock();
        state.tick += 1;
        state.tick - state.sync_tick > 1
    }

    pub fn is_disk_hung(&self) -> bool {
        let State { tick, sync_tick, read_counts } = &*self.0.lock();
        tick - sync_tick > MAX_TICKS_WITHOUT_SYNC
            || read_counts.keys().next().is_some_and(|start| tick - start > MAX_TICKS_PER_READ)
    }

    /// A full disk has answered too.
    pub(super) fn record_sync(&self, result: &Result<()>) {
        if matches!(result, Ok(()) | Err(Error::Posix(Errno::NoSpace))) {
            let mut state = self.0.lock();
            state.sync_tick = state.tick;
        }
    }

    pub(super) fn watch_read<T>(&self, read: impl FnOnce() -> T) -> T {
        let start = {
            let state = &mut *self.0.lock();
            *state.read_counts.entry(state.tick).or_default() += 1;
            state.tick
        };
        let result = read();
        let read_counts = &mut self.0.lock().read_counts;
        read_counts.entry(start).and_modify(|count| *count -= 1);
        read_counts.retain(|_, count| *count > 0);
        result
    }
}

/// Blocks on the disk.
pub(super) async fn write_probe(disk: &dyn Disk) -> Result<()> {
    let write_and_sync = async {
        let file = disk.open_file(PROBE_FILE_NAME)?;
        file.write_at(0, &[Bytes::from_static(&PROBE_CONTENT)])?;
        Ok(file.sync().await?)
    };
    stripefold_disk::remove_file_after_error(disk, PROBE_FILE_NAME, write_and_sync.await)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_hung_read_counts_although_other_work_completes() {
        let watchdog = Watchdog::default();
        watchdog.watch_read(|| {
            for tick in 1..=2 * MAX_TICKS_PER_READ {
                watchdog.advance_tick();
                watchdog.watch_read(|| watchdog.record_sync(&Ok(())));
                assert_eq!(watchdog.is_disk_hung(), tick > MAX_TICKS_PER_READ);
            }
        });
        assert!(!watchdog.is_disk_hung());
    }

    #[test]
    fn failed_syncs_are_no_completed_work() {
        let watchdog = Watchdog::default();
        for _ in 0..=MAX_TICKS_WITHOUT_SYNC {
            watchdog.advance_tick();
            watchdog.record_sync(&Err(Error::Disk("read-only file system".into())));
        }
        assert!(watchdog.is_disk_hung());
    }
}
