//! Tasks that start on the calling thread.

use std::sync::Arc;
use std::task::{Context, Wake, Waker};

use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::Runtime;

impl Runtime {
    /// Polls `future` on this thread, and spawns it when it is first woken. A future that is ready
    /// wakes no other thread, and one that sends a request wakes none until the reply arrives.
    /// Returns true if the first poll completed it.
    pub fn poll_then_spawn(&self, future: impl Future<Output = ()> + Send + 'static) -> bool {
        let mut future = Box::pin(future);
        let task = Arc::new(DeferredTask { runtime: self.clone(), state: Mutex::default() });
        let waker = Waker::from(task.clone());
        let is_ready = future.as_mut().poll(&mut Context::from_waker(&waker)).is_ready();
        if !is_ready {
            task.update(|state| state.future = Some(future));
        }
        is_ready
    }
}

struct DeferredTask {
    runtime: Runtime,
    state: Mutex<TaskState>,
}

#[derive(Default)]
struct TaskState {
    future: Option<BoxFuture<'static, ()>>,
    is_woken: bool,
}

impl DeferredTask {
    fn update(&self, change: impl FnOnce(&mut TaskState)) {
        let mut state = self.state.lock();
        change(&mut state);
        if state.is_woken
            && let Some(future) = state.future.take()
        {
            drop(state);
            self.runtime.spawn_inline(future);
        }
    }
}

impl Wake for DeferredTask {
    fn wake(self: Arc<Self>) {
        self.update(|state| state.is_woken = true);
    }
}

#[cfg(test)]
mod tests {
    use futures::channel::oneshot;

    use super::*;

    #[tokio::test]
    async fn task_completes_whether_it_is_woken_during_or_after_the_first_poll() {
        let runtime = Runtime::from_tokio(tokio::runtime::Handle::current());
        for yields_first in [false, true] {
            let (input_sender, input) = oneshot::channel();
            let (output_sender, output) = oneshot::channel();
            let task = async move {
                if yields_first {
                    let waker = std::future::poll_fn(|context| context.waker().clone().into());
                    Waker::wake(waker.await);
                }
                output_sender.send(input.await).unwrap();
            };
            assert!(!runtime.poll_then_spawn(task));
            input_sender.send(7).unwrap();
            assert_eq!(output.await, Ok(Ok(7)));
        }
    }
}
