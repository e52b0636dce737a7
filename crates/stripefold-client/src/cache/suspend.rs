//! Machine suspends. The lease term runs during a suspend, but the kernel's timeouts do not.

use std::time::Duration;

use super::ShardCache;

/// The slack of the recorded kernel deadlines covers a shorter suspend.
const MIN_SUSPEND_DURATION: Duration = Duration::from_millis(50);

impl ShardCache {
    /// Reads the clock. After a suspend it invalidates the kernel, before any other access can
    /// conclude from the new time that the kernel's timeouts have run out.
    pub(super) fn advance_clock(&mut self) {
        let previous_time = std::mem::replace(&mut self.now, self.context.runtime.now());
        if self.now - previous_time < MIN_SUSPEND_DURATION {
            return;
        }
        let Some(kernel) = self.context.kernel.get() else { return };
        let duration = kernel.read_suspended_duration().saturating_sub(self.suspended_duration);
        if duration >= MIN_SUSPEND_DURATION {
            self.suspended_duration += duration;
            self.units.values_mut().for_each(|unit| unit.kernel.postpone_deadlines(duration));
            self.abandon_all_leases();
        }
    }
}
