//! The body of a request, with an idle timeout for each of its readers.

use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use hyper::body::{Body as _, Frame, SizeHint};
use s3s::{Body, StdError};
use tokio::time::Sleep;

/// It outlasts the body, which the handler of the request consumes.
#[derive(Default)]
pub struct BodyState {
    is_complete: AtomicBool,
    has_timed_out: AtomicBool,
    copy: Mutex<Option<Vec<u8>>>,
}

impl BodyState {
    /// True if the body has been read to its end.
    pub fn is_complete(&self) -> bool {
        self.is_complete.load(Relaxed)
    }

    pub fn has_timed_out(&self) -> bool {
        self.has_timed_out.load(Relaxed)
    }

    /// Keeps the bytes that are read from now on. Their reader must limit their length.
    pub fn start_copy(&self) {
        *self.copy.lock().unwrap() = Some(Vec::new());
    }

    pub fn take_copy(&self) -> Option<Vec<u8>> {
        self.copy.lock().unwrap().take()
    }
}

struct ObservedBody {
    body: Body,
    state: Arc<BodyState>,
    idle_timeout: Duration,
    /// It runs only while a reader waits for data.
    timer: Option<Pin<Box<Sleep>>>,
}

pub fn observe_body(body: Body, idle_timeout: Duration) -> (Body, Arc<BodyState>) {
    let state = Arc::new(BodyState::default());
    if body.is_end_stream() {
        state.is_complete.store(true, Relaxed);
        return (body, state);
    }
    (Body::http_body(ObservedBody { body, state: state.clone(), idle_timeout, timer: None }), state)
}

impl hyper::body::Body for ObservedBody {
    type Data = Bytes;
    type Error = StdError;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, StdError>>> {
        let Self { body, state, idle_timeout, timer } = self.get_mut();
        let Poll::Ready(frame) = Pin::new(&mut *body).poll_frame(context) else {
            let timer = timer.get_or_insert_with(|| Box::pin(tokio::time::sleep(*idle_timeout)));
            ready!(timer.as_mut().poll(context));
            state.has_timed_out.store(true, Relaxed);
            return Poll::Ready(Some(Err("the body has stalled".into())));
        };
        *timer = None;
        state.is_complete.store(frame.is_none() || body.is_end_stream(), Relaxed);
        if let Some(data) = frame.iter().flatten().find_map(Frame::data_ref)
            && let Some(copy) = &mut *state.copy.lock().unwrap()
        {
            copy.extend_from_slice(data);
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, stream};
    use http_body_util::StreamBody;

    use super::*;

    #[tokio::test]
    async fn stalled_body_times_out_in_the_reader_of_xml() {
        let frames = stream::iter([Ok::<_, StdError>(Frame::data(Bytes::from("<Delete>")))]);
        let body = Body::http_body(StreamBody::new(frames.chain(stream::pending())));
        let (mut body, state) = observe_body(body, Duration::from_millis(1));
        assert!(body.store_all_limited(100).await.is_err());
        assert!(state.has_timed_out() && !state.is_complete());
    }
}
