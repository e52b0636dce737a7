//! The request with which the pages of a write-back are claimed as shared memory.

use std::fmt;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::Shared;
use stripefold_platform::BoxFuture;
use stripefold_protocol::Result;

use super::delayed_stores::is_temporary;

type Attempt = BoxFuture<'static, Result<()>>;

#[derive(Clone)]
pub(crate) struct Claim {
    first_attempt: Shared<Attempt>,
    start_attempt: Arc<dyn Fn() -> Attempt + Send + Sync>,
}

impl Claim {
    pub fn new(start_attempt: impl Fn() -> Attempt + Send + Sync + 'static) -> Self {
        Self { first_attempt: start_attempt().shared(), start_attempt: Arc::new(start_attempt) }
    }

    pub fn get_first_attempt(&self) -> Shared<Attempt> {
        self.first_attempt.clone()
    }

    pub fn is_refused(&self) -> bool {
        matches!(self.first_attempt.peek(), Some(Err(error)) if !is_temporary(error))
    }

    /// Repeats the request if an outage has failed it, so that delayed stores can still be saved.
    pub async fn wait_for_grant(self) -> Result<()> {
        match self.first_attempt.peek() {
            Some(Err(error)) if is_temporary(error) => (self.start_attempt)().await,
            _ => self.first_attempt.await,
        }
    }
}

impl fmt::Debug for Claim {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Claim").field(&self.first_attempt.peek()).finish()
    }
}
