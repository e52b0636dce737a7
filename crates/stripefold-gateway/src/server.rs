//! Connections, and the choice between S3 and plain HTTP for each request.

use std::convert::Infallible;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use futures::{StreamExt, TryStreamExt};
use http_body_util::StreamBody;
use hyper::body::{Frame, Incoming};
use hyper::header::{
    CONNECTION, CONTENT_SECURITY_POLICY, EXPECT, HeaderValue, REFERRER_POLICY,
    X_CONTENT_TYPE_OPTIONS,
};
use hyper::server::conn::http1;
use hyper::{Request, Response};
use hyper_util::rt::{TokioIo, TokioTimer};
use s3s::service::S3Service;
use s3s::{Body, S3Error, S3Result, s3_error};
use stripefold_client::Client;
use stripefold_protocol::Name;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, watch};
use tokio_rustls::TlsAcceptor;

use crate::aws_chunks::ChunkSplitter;
use crate::keys::Keys;
use crate::listing::Lister;
use crate::request_body::observe_body;
use crate::s3_access::is_signed_request;
use crate::s3_operations::parse_header_parameters;
use crate::staging::remove_abandoned_uploads;
use crate::tree::Tree;
use crate::{http, s3};

/// Limits the TLS handshake, and the wait for the headers of the next request.
const HEADER_TIMEOUT: Duration = Duration::from_secs(75);
const BODY_IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Limits how long the rest of an unread body is discarded before the connection is closed.
const LINGER_TIMEOUT: Duration = Duration::from_secs(10);
/// Limits how long a client can stop reading a response, or be unreachable.
const SEND_TIMEOUT: Duration = Duration::from_secs(300);
const KEEPALIVE_TIME: Duration = Duration::from_secs(60);
const STOP_TIMEOUT: Duration = Duration::from_secs(30);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// No response can run a script, load a resource or share the gateway's origin.
const SECURITY_POLICY: &str = "sandbox allow-downloads; default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'";

pub struct GatewayOptions {
    /// From the root of the file system or of the certificate's subtree.
    pub root: PathBuf,
    pub keys: Keys,
    /// The key whose user reads for plain HTTP requests without credentials.
    pub anonymous_key_id: Option<String>,
    pub tls: Option<Arc<rustls::ServerConfig>>,
    pub upload_timeout: Duration,
    pub max_connection_count: u32,
}

pub(crate) struct SharedState {
    /// Acts as the gateway itself.
    pub tree: Tree,
    pub anonymous_tree: Option<Tree>,
    pub keys: Keys,
    pub lister: Lister,
    pub is_stopping: watch::Sender<bool>,
}

pub struct Gateway {
    options: GatewayOptions,
    state: Arc<SharedState>,
    s3: S3Service,
}

impl Gateway {
    pub async fn new(client: Client, options: GatewayOptions) -> Result<Self> {
        let mut names = Vec::new();
        for component in options.root.components() {
            match component {
                Component::Normal(name) => names.push(Name::new(name.as_bytes())?),
                Component::ParentDir => bail!("root {:?} contains `..`", options.root),
                _ => {}
            }
        }
        let tree = Tree::open_root(client, &names).await.map_err(|error| {
            let error = S3Error::from(error);
            anyhow!(
                "cannot open root {:?} in the cluster: {}",
                options.root,
                error.message().unwrap_or_default()
            )
        })?;
        let find_key = |id: &String| {
            options.keys.find_key(id).with_context(|| format!("the key file lacks key {id:?}"))
        };
        let anonymous_key = options.anonymous_key_id.as_ref().map(find_key).transpose()?;
        let state = Arc::new(SharedState {
            anonymous_tree: anonymous_key.map(|key| tree.to_key_user(key).into_read_only()),
            tree,
            keys: options.keys.clone(),
            lister: Lister::new(),
            is_stopping: watch::Sender::new(false),
        });
        Ok(Self { options, s3: s3::build_service(state.clone()), state })
    }

    /// After `stop` has completed, it closes `listener` and lets the running requests finish.
    pub async fn serve_until<T>(self, listener: TcpListener, stop: impl Future<Output = T>) -> T {
        let (permit_count, gateway) = (self.options.max_connection_count, Arc::new(self));
        let permits = Arc::new(Semaphore::new(permit_count as usize));
        let sweep = tokio::spawn(remove_abandoned_uploads(
            gateway.state.tree.clone(),
            gateway.options.upload_timeout,
        ));
        let acceptor = tokio::spawn(gateway.clone().accept_connections(listener, permits.clone()));
        let result = stop.await;
        sweep.abort();
        acceptor.abort();
        gateway.state.is_stopping.send_replace(true);
        if tokio::time::timeout(STOP_TIMEOUT, permits.acquire_many(permit_count)).await.is_err() {
            tracing::warn!("aborting the requests that are still running after {STOP_TIMEOUT:?}");
        }
        result
    }

    async fn accept_connections(self: Arc<Self>, listener: TcpListener, permits: Arc<Semaphore>) {
        while let Ok(permit) = permits.clone().acquire_owned().await {
            let (stream, peer) = match listener.accept().await {
                Ok(connection) => connection,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let gateway = self.clone();
            tokio::spawn(async move {
                let gauge = metrics::gauge!("stripefold_gateway_connections");
                gauge.increment(1);
                if let Err(error) = gateway.serve_socket(stream).await {
                    tracing::debug!(%peer, error = format!("{error:#}"), "connection failed");
                }
                gauge.decrement(1);
                drop(permit);
            });
        }
    }

    async fn serve_socket(&self, stream: TcpStream) -> Result<()> {
        stream.set_nodelay(true)?;
        let socket = socket2::SockRef::from(&stream);
        socket.set_tcp_user_timeout(Some(SEND_TIMEOUT))?;
        socket.set_tcp_keepalive(&socket2::TcpKeepalive::new().with_time(KEEPALIVE_TIME))?;
        let Some(config) = self.options.tls.clone() else { return self.serve_stream(stream).await };
        self.serve_stream(
            tokio::time::timeout(HEADER_TIMEOUT, TlsAcceptor::from(config).accept(stream))
                .await??,
        )
        .await
    }

    async fn serve_stream(&self, mut stream: impl AsyncRead + AsyncWrite + Unpin) -> Result<()> {
        let should_linger = AtomicBool::new(false);
        self.serve_requests(&mut stream, &should_linger).await?;
        // A close with unread data resets the connection, and the client would miss the response.
        if should_linger.into_inner() {
            let mut sink = tokio::io::sink();
            tokio::time::timeout(LINGER_TIMEOUT, tokio::io::copy(&mut stream, &mut sink)).await??;
        }
        Ok(())
    }

    async fn serve_requests(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        should_linger: &AtomicBool,
    ) -> Result<()> {
        let service = hyper::service::service_fn(|request| {
            Box::pin(self.handle_request(request, should_linger))
        });
        let mut builder = http1::Builder::new();
        builder.timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT);
        let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
        let mut is_stopping = self.state.is_stopping.subscribe();
        tokio::select! {
            result = &mut connection => return Ok(result?),
            _ = is_stopping.wait_for(|is_stopping| *is_stopping) => {}
        }
        connection.as_mut().graceful_shutdown();
        Ok(connection.await?)
    }

    async fn call_s3(&self, mut request: Request<Body>) -> S3Result<Response<Body>> {
        let headers = parse_header_parameters(request.uri())?;
        request.headers_mut().extend(headers);
        s3::call_service(&self.s3, split_aws_chunks(request)).await
    }

    async fn handle_request(
        &self,
        request: Request<Incoming>,
        should_linger: &AtomicBool,
    ) -> Result<Response<Body>, Infallible> {
        let (start, (mut parts, body)) = (Instant::now(), request.into_parts());
        let (body, body_state) = observe_body(body.into(), BODY_IDLE_TIMEOUT);
        // hyper sends no `100 Continue` for an empty body. botocore before 1.44 then misreads the next response.
        let skips_continue = body_state.is_complete() && parts.headers.contains_key(EXPECT);
        parts.extensions.insert(body_state.clone());
        let request = Request::from_parts(parts, body);
        let is_s3 = is_signed_request(request.uri(), request.headers());
        let methods = ["GET", "HEAD", "PUT", "POST", "DELETE", "OPTIONS"];
        let method = methods.into_iter().find(|name| request.method() == name).unwrap_or("other");
        let uri = request.uri().clone();
        let mut result = match is_s3 {
            true => self.call_s3(request).await,
            false => http::handle_request(&self.state, request).await.map_err(S3Error::from),
        };
        if body_state.has_timed_out() {
            result =
                Err(s3_error!(RequestTimeout, "no data has arrived for {BODY_IDLE_TIMEOUT:?}"));
        }
        if is_s3 {
            result = result.or_else(S3Error::to_http_response);
        }
        let mut response = result.unwrap_or_else(http::build_error_response);
        // hyper would take the next request for the body that a client omits after an early response.
        if !body_state.is_complete() || skips_continue {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        should_linger.store(!body_state.is_complete() && !body_state.has_timed_out(), Relaxed);
        let policies = [
            (CONTENT_SECURITY_POLICY, SECURITY_POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (REFERRER_POLICY, "no-referrer"),
        ];
        for (name, value) in policies {
            response.headers_mut().insert(name, HeaderValue::from_static(value));
        }
        let (protocol, status) = (if is_s3 { "s3" } else { "http" }, response.status().as_u16());
        // The query is omitted, because it can hold a signature.
        tracing::debug!(protocol, method, path = uri.path(), status, "request");
        metrics::counter!("stripefold_gateway_requests_total", "protocol" => protocol, "method" => method, "status" => status.to_string()).increment(1);
        metrics::histogram!("stripefold_gateway_request_seconds", "protocol" => protocol, "method" => method).record(start.elapsed());
        Ok(response)
    }
}

fn split_aws_chunks(request: Request<Body>) -> Request<Body> {
    let hash = request.headers().get("x-amz-content-sha256");
    if !hash.is_some_and(|hash| hash.as_bytes().starts_with(b"STREAMING-")) {
        return request;
    }
    let mut splitter = ChunkSplitter::new();
    request.map(|body| {
        let outputs =
            body.map(move |input| splitter.split_input(input.map_err(std::io::Error::other)?));
        let chunks = outputs
            .map_ok(|output| futures::stream::iter(output).map(std::io::Result::Ok))
            .try_flatten();
        Body::http_body_unsync(StreamBody::new(chunks.map_ok(Frame::data)))
    })
}
