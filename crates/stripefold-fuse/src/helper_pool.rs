//! Reuses the helper threads of a series of write-backs, since starting one takes longer than a clean file does.
//! Other helpers cannot share a thread, because the mount detects their end by their thread id.

use std::collections::VecDeque;
use std::io;
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use crate::helper_threads::start_without_descriptors;
use crate::kernel::NotificationCallback;

const IDLE_TIMEOUT: Duration = Duration::from_millis(100);

pub struct HelperJob {
    /// Runs in a thread without descriptors.
    pub call: Box<dyn FnOnce() -> io::Result<()> + Send>,
    pub callback: NotificationCallback,
}

#[derive(Default)]
struct PoolState {
    /// No more than `idle_count`, so that no job waits for a blocked one.
    jobs: VecDeque<HelperJob>,
    idle_count: usize,
}

#[derive(Default)]
pub struct HelperPool {
    state: Mutex<PoolState>,
    has_jobs: Condvar,
}

impl HelperPool {
    /// Returns `job` if no thread is idle. Pass it to [`Self::serve_jobs`] in a new thread then.
    pub fn offer_job(&self, job: HelperJob) -> Option<HelperJob> {
        let mut state = self.state.lock();
        if state.jobs.len() == state.idle_count {
            return Some(job);
        }
        state.jobs.push_back(job);
        self.has_jobs.notify_one();
        None
    }

    /// Runs `first_job` and later ones in a new helper thread, and their callbacks in this one.
    pub fn serve_jobs(&self, first_job: HelperJob) {
        let ((call_sender, calls), (result_sender, results)) = (channel(), channel());
        let run_call = move |call: Box<dyn FnOnce() -> _ + Send>| drop(result_sender.send(call()));
        let thread = start_without_descriptors(|| {
            calls.into_iter().for_each(run_call);
            Ok(())
        });
        if let Err(error) = thread {
            return (first_job.callback)(Err(error));
        }
        for job in std::iter::once(first_job).chain(std::iter::from_fn(|| self.wait_for_job())) {
            // If the helper has failed, dropping the callback reports an error.
            drop(call_sender.send(job.call));
            let Ok(result) = results.recv() else { return };
            (job.callback)(result);
        }
    }

    fn wait_for_job(&self) -> Option<HelperJob> {
        let (mut state, deadline) = (self.state.lock(), Instant::now() + IDLE_TIMEOUT);
        state.idle_count += 1;
        self.has_jobs.wait_while_until(&mut state, |state| state.jobs.is_empty(), deadline);
        state.idle_count -= 1;
        state.jobs.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::Sender;

    use super::*;

    /// The job sends the id of its helper, and then its result.
    fn create_job(sender: &Sender<i32>) -> HelperJob {
        let (id_sender, result_sender) = (sender.clone(), sender.clone());
        let send_id = move || id_sender.send(rustix::thread::gettid().as_raw_pid());
        HelperJob {
            call: Box::new(move || send_id().map_err(io::Error::other)),
            callback: Box::new(move |result| result_sender.send(result.is_ok().into()).unwrap()),
        }
    }

    #[test]
    fn idle_helper_takes_the_next_job_and_a_busy_pool_refuses_it() {
        let (pool, (sender, receiver)) = (HelperPool::default(), channel());
        let first_job = pool.offer_job(create_job(&sender)).expect("no thread is idle");
        // This stands for a thread that has become idle.
        pool.state.lock().idle_count = 1;
        assert!(pool.offer_job(create_job(&sender)).is_none());
        assert!(pool.offer_job(create_job(&sender)).is_some());
        pool.state.lock().idle_count = 0;
        pool.serve_jobs(first_job);
        let messages = Vec::from_iter(receiver.try_iter());
        assert_eq!(messages, [messages[0], 1, messages[0], 1]);
        assert_ne!(messages[0], rustix::thread::gettid().as_raw_pid());
    }
}
