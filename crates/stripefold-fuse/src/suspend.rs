//! A machine suspend, during which the kernel's cache timeouts do not advance.

use std::io;
use std::sync::Weak;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use rustix::io::Errno;
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};

use stripefold_platform::Instant;

use crate::adapter::Adapter;

/// Root reads this extended attribute to call [`Adapter::prepare_suspend`].
pub const SUSPEND_XATTR_NAME: &str = "system.stripefold.suspend";
/// How long after that call the suspend may begin. systemd waits 90 s for other sleep hooks.
const MAX_SUSPEND_DELAY: Duration = Duration::from_secs(100);

impl Adapter {
    /// Returns when the kernel has no valid name or attribute, and gives it none for a while.
    pub async fn prepare_suspend(&self) {
        let runtime = self.client.get_runtime();
        let lease_term = self.client.get_cluster().get_settings().get_effective_lease_term();
        let end_time = runtime.now() + lease_term + MAX_SUSPEND_DELAY;
        self.uncached_until_seconds.store(end_time.0.as_secs(), SeqCst);
        runtime.sleep(lease_term).await;
    }

    pub fn is_suspend_imminent(&self, now: Instant) -> bool {
        now.0.as_secs() < self.uncached_until_seconds.load(SeqCst)
    }
}

/// The time for which the machine has been suspended since it booted.
pub fn read_suspended_duration() -> Duration {
    // In this order, a preemption between the two reads cannot look like a suspend.
    let [boot_time, running_time] = [ClockId::Boottime, ClockId::Monotonic]
        .map(|clock| Duration::try_from(clock_gettime(clock)).unwrap_or_default());
    boot_time.saturating_sub(running_time)
}

/// Blocks, and wakes the client at each resume. A resume steps the wall clock, which cancels a
/// timer that is set on it.
pub fn watch_for_resume(adapter: &Weak<Adapter>) -> io::Result<()> {
    let timer = timerfd_create(TimerfdClockId::Realtime, TimerfdFlags::CLOEXEC)?;
    let never = Itimerspec {
        it_interval: Timespec::default(),
        it_value: Timespec { tv_sec: i64::MAX, tv_nsec: 0 },
    };
    timerfd_settime(&timer, TimerfdTimerFlags::ABSTIME | TimerfdTimerFlags::CANCEL_ON_SET, &never)?;
    let mut duration = read_suspended_duration();
    loop {
        match rustix::io::read(&timer, &mut [0; 8]) {
            Ok(_) | Err(Errno::CANCELED | Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        let Some(adapter) = adapter.upgrade() else { return Ok(()) };
        adapter.client.check_for_suspend();
        let previous_duration = std::mem::replace(&mut duration, read_suspended_duration());
        if duration > previous_duration + Duration::from_millis(100) {
            adapter.uncached_until_seconds.store(0, SeqCst);
        }
    }
}
