//! The one path on which a request of a restricted client reaches its handler.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use metrics::counter;
use stripefold_protocol::access::{Access, disclose_response, list_accesses};
use stripefold_protocol::{Errno, Error, Peer, Request, Result, decode};

use crate::authorizer::check_scope;
use crate::frame::OutgoingFrame;
use crate::relay::Relay;
use crate::{Authorizer, Capability};

/// Exceeds the accesses of the longest valid request.
const MAX_ACCESS_COUNT: usize = 8192;
const MAX_CONCURRENT_CHECK_COUNT: usize = 16;

pub(crate) struct RestrictedRequest<R> {
    authorizer: Option<Arc<Authorizer>>,
    peer: Peer,
    request: R,
    /// For the disclosure, since the handler consumes `request`. Present if the scope needs capabilities.
    request_copy: Option<R>,
    capabilities: Vec<Option<Capability>>,
}

impl<R: Request> RestrictedRequest<R> {
    pub fn decode(authorizer: Option<Arc<Authorizer>>, peer: Peer, message: &[u8]) -> Result<Self> {
        let decode_pair = || decode::<(R, Vec<Option<Capability>>)>(message);
        let ((request, capabilities), request_copy) = match peer.scope.needs_capabilities() {
            true => (decode_pair()?, Some(decode_pair()?.0)),
            false => ((decode(message)?, Vec::new()), None),
        };
        Ok(Self { authorizer, peer, request, request_copy, capabilities })
    }

    pub async fn serve<F>(self, handler: impl FnOnce(R) -> F) -> Result<OutgoingFrame>
    where
        F: Future<Output = Result<(R::Response, Vec<Bytes>)>>,
    {
        let Self { authorizer, peer, request, request_copy, capabilities } = self;
        // The target of a relay authorizes the request within.
        let accesses =
            if R::METHOD == Relay::METHOD { Some(Vec::new()) } else { list_accesses(&request) };
        let result =
            check_accesses(authorizer.as_deref(), peer, R::NAME, accesses, capabilities).await;
        if let Err(error) = &result
            && !error.is_transient()
        {
            counter!("stripefold_rpc_server_refused_requests_total").increment(1);
            tracing::debug!(method = R::NAME, ?peer, %error, "refused a request outside its scope");
        }
        result?;
        let (mut response, payload) = handler(request).await?;
        let Some(request) = request_copy else {
            return OutgoingFrame::encode(&Ok::<_, Error>(response), payload);
        };
        let resources = disclose_response(peer.scope, &request, &mut response);
        let capabilities = match authorizer {
            Some(authorizer) => authorizer.issue_capabilities(peer, resources).await?,
            None => Vec::new(),
        };
        OutgoingFrame::encode(&Ok::<_, Error>((response, capabilities)), payload)
    }
}

async fn check_accesses(
    authorizer: Option<&Authorizer>,
    peer: Peer,
    method_name: &str,
    accesses: Option<Vec<Access>>,
    mut capabilities: Vec<Option<Capability>>,
) -> Result<()> {
    let accesses = accesses.ok_or_else(|| {
        Error::Unauthorized(format!(
            "a restricted certificate does not permit this {method_name} request"
        ))
    })?;
    if accesses.len() > MAX_ACCESS_COUNT {
        return Err(Error::Invalid(format!(
            "{method_name} has {} accesses, but the limit is {MAX_ACCESS_COUNT}",
            accesses.len()
        )));
    }
    accesses.iter().try_for_each(|access| check_scope(peer.scope, access))?;
    if accesses.is_empty() || !peer.scope.needs_capabilities() {
        return Ok(());
    }
    let authorizer = authorizer.ok_or(Errno::AccessDenied)?;
    capabilities.resize(accesses.len(), None);
    let checks = stream::iter(accesses.into_iter().zip(capabilities))
        .map(|(access, capability)| authorizer.check_access(peer, access, capability));
    checks.buffered(MAX_CONCURRENT_CHECK_COUNT).try_collect().await
}
