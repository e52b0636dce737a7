//! When the operations of a worker start, and their measurement.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;

use crate::content::ContentKey;
use crate::measurements::{CompletedOperation, Measurements};

/// What the workers of one client share during one stage.
pub struct Schedule {
    client_id: u64,
    start: Instant,
    duration: Duration,
    stall_threshold: Duration,
    /// `None` in a closed loop.
    arrivals: Option<Mutex<Arrivals>>,
}

/// A Poisson process that ignores how long operations take. Any free worker takes the next arrival,
/// so an operation waits only while all workers of its client are busy.
struct Arrivals {
    mean_interval: Duration,
    last_time: Instant,
    random: ChaCha8Rng,
}

impl Schedule {
    /// `rate` is in operations per second of this client.
    pub fn new(
        duration: Duration,
        stall_threshold: Duration,
        client_id: u64,
        rate: Option<f64>,
        key: ContentKey,
        start: Instant,
    ) -> Self {
        let create_arrivals = |rate: f64| Arrivals {
            mean_interval: Duration::from_secs_f64(1.0 / rate),
            last_time: start,
            random: ChaCha8Rng::seed_from_u64(key.0),
        };
        Self {
            client_id,
            start,
            duration,
            stall_threshold,
            arrivals: rate.map(create_arrivals).map(Mutex::new),
        }
    }

    fn take_start_time(&self) -> Instant {
        let Some(arrivals) = &self.arrivals else { return Instant::now() };
        let Arrivals { mean_interval, last_time, random } = &mut *arrivals.lock();
        *last_time += mean_interval.mul_f64(random.sample(Exp1));
        *last_time
    }
}

pub struct Pacer {
    pub measurements: Measurements,
    schedule: Arc<Schedule>,
    is_blocking: bool,
    scheduled_time: Instant,
    send_time: Instant,
}

impl Pacer {
    pub fn new(schedule: Arc<Schedule>, is_blocking: bool) -> Self {
        let start = schedule.start;
        let measurements = Measurements::default();
        Self { measurements, schedule, is_blocking, scheduled_time: start, send_time: start }
    }

    pub async fn sleep_until(&self, deadline: Instant) {
        let duration = deadline.saturating_duration_since(Instant::now());
        match self.is_blocking {
            _ if duration.is_zero() => {}
            true => std::thread::sleep(duration),
            false => tokio::time::sleep(duration).await,
        }
    }

    async fn wait_for_schedule(&mut self) {
        self.send_time = self.scheduled_time;
        if self.schedule.arrivals.is_some() {
            self.sleep_until(self.scheduled_time).await;
            self.send_time = Instant::now();
        }
        if !self.is_blocking {
            // Cached operations never suspend, and would starve the clients' own tasks.
            tokio::task::coop::consume_budget().await;
        }
    }

    /// For a phase with a fixed amount of work.
    pub async fn start_operation(&mut self) {
        self.scheduled_time = self.schedule.take_start_time();
        self.wait_for_schedule().await;
    }

    /// Returns false at the end of the phase's duration. An overloaded open loop gets the same
    /// time again for its backlog; what remains counts with the delay that it has by then.
    pub async fn start_timed_operation(&mut self) -> bool {
        let end = self.schedule.start + self.schedule.duration;
        loop {
            self.scheduled_time = self.schedule.take_start_time();
            if self.scheduled_time >= end {
                self.sleep_until(end).await;
                return false;
            }
            self.wait_for_schedule().await;
            if self.send_time < end + self.schedule.duration {
                return true;
            }
            self.measurements.record_unsent(self.send_time - self.scheduled_time);
        }
    }

    pub fn finish_operation(&mut self, byte_count: u64) {
        let (now, schedule) = (Instant::now(), &self.schedule);
        let stall = now - self.send_time;
        self.measurements.record_operation(CompletedOperation {
            elapsed: now - schedule.start,
            latency: now - self.scheduled_time,
            stall,
            stalled_client_id: (stall >= schedule.stall_threshold).then_some(schedule.client_id),
            byte_count,
        });
    }
}
