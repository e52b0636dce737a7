//! The scheduler of real processes.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use rustix::time::{ClockId, clock_gettime};
use stripefold_protocol::Timestamp;
use tokio::runtime::Handle;

use crate::{Instant, Runtime, Scheduler};

struct SystemScheduler(Handle);

impl Runtime {
    pub fn from_tokio(handle: Handle) -> Self {
        Self::new(Arc::new(SystemScheduler(handle)))
    }
}

impl Scheduler for SystemScheduler {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.0.spawn(task);
    }

    fn spawn_thread(&self, name: &str, task: BoxFuture<'static, ()>) {
        let handle = self.0.clone();
        let builder = std::thread::Builder::new().name(name.to_owned());
        if let Err(error) = builder.spawn(move || handle.block_on(task)) {
            self.exit_process(&format!("cannot start thread {name}: {error}"));
        }
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        self.0.spawn_blocking(job);
    }

    fn now(&self) -> Instant {
        // CLOCK_BOOTTIME counts suspended time, so a lease expires while its machine is suspended.
        let time = clock_gettime(ClockId::Boottime);
        Instant(Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
    }

    fn read_wall_clock(&self) -> Timestamp {
        let time = clock_gettime(ClockId::Realtime);
        Timestamp(i128::from(time.tv_sec) * 1_000_000_000 + i128::from(time.tv_nsec))
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        let _context = self.0.enter();
        Box::pin(tokio::time::sleep(deadline - self.now()))
    }

    fn generate_u64(&self) -> u64 {
        rand::random()
    }

    fn exit_process(&self, reason: &str) {
        tracing::error!(reason, "exiting after a fatal error");
        std::process::exit(1);
    }
}
