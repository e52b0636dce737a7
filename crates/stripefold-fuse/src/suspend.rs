//! A suspend or a pause of the machine, during which the kernel's cache timeouts do not advance.

use std::io;
use std::sync::Weak;
use std::time::Duration;

use rustix::io::Errno;
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};
use stripefold_client::SuspensionCause;
use stripefold_protocol::timing::compute_max_unnoticed_suspend;

use crate::adapter::Adapter;

/// Root reads this extended attribute to stop all caching until the next resume.
pub const SUSPEND_XATTR_NAME: &str = "system.stripefold.suspend";
/// How long after that read the suspend may begin. systemd waits 90 s for other sleep hooks.
pub const MAX_SUSPEND_DELAY: Duration = Duration::from_secs(100);

pub fn read_clock(clock: ClockId) -> Duration {
    Duration::try_from(clock_gettime(clock)).unwrap_or_default()
}

/// Grows by the length of each suspend, and of each pause of a virtual machine whose clocks stood
/// still, once its wall clock is corrected.
fn read_wall_clock_offset() -> Duration {
    read_clock(ClockId::Realtime).saturating_sub(read_clock(ClockId::Monotonic))
}

/// Blocks, and ends all leases when the wall clock steps forward. A step cancels a timer on that clock.
pub fn watch_for_resume(adapter: &Weak<Adapter>) -> io::Result<()> {
    let timer = timerfd_create(TimerfdClockId::Realtime, TimerfdFlags::CLOEXEC)?;
    let never = Itimerspec {
        it_interval: Timespec::default(),
        it_value: Timespec { tv_sec: i64::MAX, tv_nsec: 0 },
    };
    timerfd_settime(&timer, TimerfdTimerFlags::ABSTIME | TimerfdTimerFlags::CANCEL_ON_SET, &never)?;
    let mut offset = read_wall_clock_offset();
    loop {
        match rustix::io::read(&timer, &mut [0; 8]) {
            Ok(_) | Err(Errno::CANCELED | Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        let Some(adapter) = adapter.upgrade() else { return Ok(()) };
        let previous_offset = std::mem::replace(&mut offset, read_wall_clock_offset());
        let lease_term = adapter.client.get_cluster().get_settings().get_effective_lease_term();
        if offset > previous_offset + compute_max_unnoticed_suspend(lease_term) {
            adapter.client.suspend_leases(Duration::ZERO, SuspensionCause::MachinePause);
        }
    }
}
