//! The one path on which a request of a restricted client reaches its handler.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use metrics::counter;
use stripefold_protocol::access::{Access, disclose_response, list_accesses};
use stripefold_protocol::log_accesses::{Requirement, find_log, list_requirements, redact_report};
use stripefold_protocol::{Errno, Error, InodeId, Peer, Request, Result, decode};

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
            check_accesses(authorizer.as_deref(), peer, &request, accesses, capabilities).await;
        if let Err(error) = &result
            && !error.is_transient()
        {
            counter!("stripefold_rpc_server_refused_requests_total").increment(1);
            tracing::debug!(method = R::NAME, ?peer, %error, "refused a request outside its scope");
        }
        let hidden_inodes = result?;
        let (mut response, payload) = handler(request).await?;
        redact_report(&mut response, &hidden_inodes);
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

/// Returns the inodes that the report of a log has to omit.
async fn check_accesses<R: Request>(
    authorizer: Option<&Authorizer>,
    peer: Peer,
    request: &R,
    accesses: Option<Vec<Access>>,
    mut capabilities: Vec<Option<Capability>>,
) -> Result<Vec<InodeId>> {
    let method_name = R::NAME;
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
        return Ok(Vec::new());
    }
    let authorizer = authorizer.ok_or(Errno::AccessDenied)?;
    capabilities.resize(accesses.len(), None);
    let accesses = Vec::from_iter(accesses.into_iter().zip(capabilities));
    let Some(log) = find_log(request) else {
        return check_requirements(authorizer, peer, &accesses, &[], true).await;
    };
    let (mut applied_end, mut can_wait) = (authorizer.get_applied_end(log).await?, false);
    loop {
        let requirements = list_requirements(request, applied_end);
        let result = check_requirements(authorizer, peer, &accesses, &requirements, can_wait).await;
        if !matches!(result, Err(Error::Posix(_))) {
            return result;
        }
        // Another request can have applied the refused operation meanwhile.
        let log_end = log.start.saturating_add(log.operations.len() as u64);
        let new_end = authorizer.get_applied_end(log).await?.min(log_end);
        if new_end > applied_end {
            applied_end = new_end;
        } else if std::mem::replace(&mut can_wait, true) {
            return result;
        }
    }
}

async fn check_requirements(
    authorizer: &Authorizer,
    peer: Peer,
    accesses: &[(Access, Option<Capability>)],
    requirements: &[Requirement],
    can_wait: bool,
) -> Result<Vec<InodeId>> {
    let check_requirement = |index: usize| async move {
        let (access, capability) = accesses[index].clone();
        match requirements.get(index).copied().unwrap_or(Requirement::Unchanged) {
            Requirement::Unchanged => {
                authorizer.check_access(peer, access, capability, can_wait).await.map(|()| None)
            }
            Requirement::Dropped => Ok(None),
            Requirement::Report(id, permission) => {
                let access = Access::Inode(id, permission);
                match authorizer.check_access(peer, access, capability, false).await {
                    Err(Error::Posix(_)) => Ok(Some(id)),
                    result => result.map(|()| None),
                }
            }
        }
    };
    let checks = stream::iter(0..accesses.len()).map(check_requirement);
    let ids: Vec<_> = checks.buffered(MAX_CONCURRENT_CHECK_COUNT).try_collect().await?;
    Ok(ids.into_iter().flatten().collect())
}
