//! The table of a server's request handlers.

use std::sync::Arc;

use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::{BoxFuture, ready};
use rustc_hash::FxHashMap;
use stripefold_platform::Runtime;
use stripefold_protocol::{Error, Feature, Peer, Request, Result, decode};

use crate::frame::OutgoingFrame;
use crate::method_metrics::MethodMetrics;
use crate::restricted_request::RestrictedRequest;
use crate::{Authorizer, ClusterClient};

type PendingResponse = BoxFuture<'static, OutgoingFrame>;
type Handler =
    Arc<dyn Fn(&Router, &Runtime, Peer, &[u8], Bytes) -> Result<PendingResponse> + Send + Sync>;
/// Returns the protocol version that the sender of a message needs.
type VersionRule = Arc<dyn Fn(&[u8]) -> u16 + Send + Sync>;

/// Handlers run on their connection's task and start in arrival order, so one that blocks or
/// computes for long delays that connection. A started handler runs to completion even if the
/// caller leaves.
#[derive(Clone, Default)]
pub struct Router {
    handlers: FxHashMap<u16, Handler>,
    version_rules: FxHashMap<u16, VersionRule>,
    authorizer: Option<Arc<Authorizer>>,
}

fn refuse_request(error: Error) -> PendingResponse {
    Box::pin(ready(OutgoingFrame::encode_error(error)))
}

impl Router {
    pub fn new() -> Self {
        Self::default()
    }

    /// Without one, every access that needs a capability is refused.
    pub fn set_authorizer(&mut self, authorizer: Authorizer) {
        self.authorizer = Some(Arc::new(authorizer));
    }

    /// Call as `router.route(move |peer, request: Lookup| async move { .. })`.
    pub fn route<R: Request, F>(&mut self, handler: impl Fn(Peer, R) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Result<R::Response>> + Send + 'static,
    {
        self.route_with_payload(move |peer, request: R, _| {
            handler(peer, request).map_ok(|response| (response, Vec::new()))
        });
    }

    /// Panics if the method number already has a handler.
    pub fn route_with_payload<R: Request, F>(
        &mut self,
        handler: impl Fn(Peer, R, Bytes) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<(R::Response, Vec<Bytes>)>> + Send + 'static,
    {
        let metrics = Arc::new(MethodMetrics::register("server", R::NAME));
        let handler = Arc::new(handler);
        let handler: Handler = Arc::new(move |router, runtime, peer, message, payload| {
            if !R::ROLES.contains(&peer.role) {
                tracing::warn!(method = R::NAME, ?peer, "refused a request of another role");
                let reason = format!("role {:?} cannot call {}", peer.role, R::NAME);
                return Ok(refuse_request(Error::Unauthorized(reason)));
            }
            let (runtime, metrics, start) = (runtime.clone(), metrics.clone(), runtime.now());
            metrics.record_start();
            if peer.scope.is_restricted() {
                let request =
                    RestrictedRequest::<R>::decode(router.authorizer.clone(), peer, message)?;
                let handler = handler.clone();
                return Ok(Box::pin(async move {
                    let result = request.serve(|request| handler(peer, request, payload)).await;
                    metrics.record_end(&result, runtime.now() - start);
                    result.unwrap_or_else(OutgoingFrame::encode_error)
                }));
            }
            let response = handler(peer, decode(message)?, payload);
            Ok(Box::pin(async move {
                let result = response.await;
                metrics.record_end(&result, runtime.now() - start);
                result
                    .and_then(|(value, payload)| {
                        OutgoingFrame::encode(&Ok::<_, Error>(value), payload)
                    })
                    .unwrap_or_else(OutgoingFrame::encode_error)
            }))
        });
        let previous = self.handlers.insert(R::METHOD, handler);
        assert!(previous.is_none(), "method {} ({}) has two handlers", R::METHOD, R::NAME);
    }

    /// Refuses a request of a program whose newest protocol version is below `get_min_version`.
    pub fn require_version<R: Request>(
        &mut self,
        get_min_version: impl Fn(R) -> u16 + Send + Sync + 'static,
    ) {
        // The handler refuses a malformed message.
        let rule = move |message: &[u8]| decode(message).map_or(0, &get_min_version);
        self.version_rules.insert(R::METHOD, Arc::new(rule));
    }

    /// For the requests of commands that interpret the stored records themselves. An earlier release
    /// would misread those of the active version.
    pub fn require_active_version<R: Request>(
        &mut self,
        cluster: &ClusterClient,
        is_affected: fn(R) -> bool,
    ) {
        let cluster = cluster.clone();
        self.require_version(move |request| {
            is_affected(request)
                .then(|| cluster.get_map().policy.active_version)
                .flatten()
                .unwrap_or(0)
        });
    }

    pub(crate) fn get_min_version(&self, method: u16, message: &[u8]) -> u16 {
        self.version_rules.get(&method).map_or(0, |rule| rule(message))
    }

    /// Fails if `message` is malformed.
    pub(crate) fn start_request(
        &self,
        runtime: &Runtime,
        peer: Peer,
        peer_version: u16,
        method: u16,
        message: &[u8],
        payload: Bytes,
    ) -> Result<PendingResponse> {
        if peer_version < Feature::VERSION
            && let min_version = self.get_min_version(method, message)
            && peer_version < min_version
        {
            return Ok(refuse_request(Error::Invalid(format!(
                "the cluster has activated protocol version {min_version}, but this program has \
                 only {peer_version}; upgrade it to run this command"
            ))));
        }
        match self.handlers.get(&method) {
            Some(handler) => handler(self, runtime, peer, message, payload),
            None => Ok(refuse_request(Error::Invalid(format!("node has no method {method}")))),
        }
    }
}
