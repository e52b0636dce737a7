//! Stops a kind of polling while it finds nothing.

/// A poll that finds its event earns one credit, and one that times out costs one.
const MAX_CREDIT: u32 = 8;
/// Without credit, one of this many polls is still permitted.
const PROBE_INTERVAL: u32 = 32;

#[derive(Default)]
pub struct PollCredit {
    credit: u32,
    attempt_count: u32,
}

impl PollCredit {
    pub fn admit_poll(&mut self) -> bool {
        self.attempt_count = (self.attempt_count + 1) % PROBE_INTERVAL;
        self.credit > 0 || self.attempt_count == 1
    }

    pub fn record_outcome(&mut self, is_found: bool) {
        self.credit =
            if is_found { MAX_CREDIT.min(self.credit + 1) } else { self.credit.saturating_sub(1) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_polls(credit: &mut PollCredit, attempt_count: u32, is_found: bool) -> u32 {
        let attempt_poll = |_: &u32| {
            credit.admit_poll() && {
                credit.record_outcome(is_found);
                true
            }
        };
        (0..attempt_count).filter(attempt_poll).count() as u32
    }

    #[test]
    fn polls_that_time_out_leave_only_probes_until_one_succeeds() {
        let credit = &mut PollCredit::default();
        assert_eq!(count_polls(credit, 2 * PROBE_INTERVAL, true), 2 * PROBE_INTERVAL);
        assert_eq!(count_polls(credit, PROBE_INTERVAL, false), MAX_CREDIT);
        assert_eq!(count_polls(credit, 3 * PROBE_INTERVAL, false), 3);
        assert_eq!(count_polls(credit, PROBE_INTERVAL, true), PROBE_INTERVAL);
    }
}
