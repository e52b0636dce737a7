//! Detection of a machine suspend, during which the kernel's cache timeouts do not advance.

use std::io;
use std::sync::Weak;
use std::time::Duration;

use rustix::io::Errno;
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};

use crate::adapter::Adapter;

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
    loop {
        match rustix::io::read(&timer, &mut [0; 8]) {
            Ok(_) | Err(Errno::CANCELED | Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        let Some(adapter) = adapter.upgrade() else { return Ok(()) };
        adapter.client.check_for_suspend();
    }
}
