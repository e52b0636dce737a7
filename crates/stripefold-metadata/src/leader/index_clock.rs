//! Measures the age of log entries on the leader's monotonic clock.

use std::collections::VecDeque;
use std::time::Duration;

use stripefold_platform::Instant;

const MAX_SAMPLE_COUNT: u32 = 256;

/// Starts empty in each term, so a failover restarts every retention period.
pub struct IndexClock {
    age: Duration,
    samples: VecDeque<(Instant, u64)>,
    old_index: u64,
}

impl IndexClock {
    pub fn new(age: Duration) -> Self {
        Self { age, samples: VecDeque::new(), old_index: 0 }
    }

    pub fn set_age(&mut self, age: Duration) {
        self.age = age;
    }

    /// Takes a sample. Returns an index up to which all entries were applied at least `age` ago.
    pub fn advance(&mut self, now: Instant, applied_index: u64) -> u64 {
        if self.samples.back().is_none_or(|(time, _)| now - *time >= self.age / MAX_SAMPLE_COUNT) {
            self.samples.push_back((now, applied_index));
        }
        while let Some((_, index)) = self.samples.pop_front_if(|(time, _)| now - *time >= self.age)
        {
            self.old_index = index;
        }
        self.old_index
    }
}
