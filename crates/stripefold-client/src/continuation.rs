//! Work that must finish even if its caller is cancelled.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use stripefold_platform::{BoxFuture, Runtime};

type AbandonHandler<T> = Box<dyn FnOnce(T) + Send>;

/// Runs a future on the caller's task, and moves it to a task of its own only if the caller drops
/// it early. A spawn in advance would cost every call two thread wake-ups.
pub(crate) struct Continuation<T: Send + 'static> {
    runtime: Runtime,
    work: Option<(BoxFuture<'static, T>, AbandonHandler<T>)>,
}

impl<T: Send + 'static> Continuation<T> {
    /// `handle_abandoned` receives the result if the caller is gone.
    pub fn new(
        runtime: &Runtime,
        future: impl Future<Output = T> + Send + 'static,
        handle_abandoned: impl FnOnce(T) + Send + 'static,
    ) -> Self {
        Self { runtime: runtime.clone(), work: Some((future.boxed(), Box::new(handle_abandoned))) }
    }
}

impl<T: Send + 'static> Future for Continuation<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        let (future, _) = self.work.as_mut().expect("a completed future is not polled");
        let result = ready!(future.poll_unpin(context));
        self.work = None;
        Poll::Ready(result)
    }
}

impl<T: Send + 'static> Drop for Continuation<T> {
    fn drop(&mut self) {
        if let Some((future, handle_abandoned)) = self.work.take() {
            self.runtime.spawn(future.map(handle_abandoned));
        }
    }
}
