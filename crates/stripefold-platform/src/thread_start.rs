//! Starts threads while other processes can use up the limit that they share with this one.

use std::io;
use std::sync::Arc;
use std::thread::{Builder, JoinHandle};
use std::time::Duration;

use parking_lot::Mutex;

const RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// Runs `job` on a new thread. Calls `sleep` and tries again for as long as that fails with `EAGAIN`.
pub async fn start_thread_with_retries<T: Send + 'static, F: Future<Output = ()>>(
    name: &str,
    job: impl FnOnce() -> T + Send + 'static,
    sleep: impl Fn(Duration) -> F,
) -> io::Result<JoinHandle<T>> {
    let (job, mut has_warned) = (Arc::new(Mutex::new(Some(job))), false);
    loop {
        let job = job.clone();
        let run = move || {
            let job = job.lock().take();
            job.expect("only one attempt starts a thread")()
        };
        match Builder::new().name(name.to_owned()).spawn(run) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(name, %error, "a thread waits for the limit of processes");
                }
            }
            result => return result,
        }
        sleep(RETRY_INTERVAL).await;
    }
}
