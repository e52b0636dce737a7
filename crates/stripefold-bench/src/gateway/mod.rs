//! [`FileSystem`] on an S3 gateway, for the workloads that write and read whole files in order.

mod endpoint;
mod signature;

use std::io::{Error, ErrorKind, Result};
use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use futures::channel::mpsc;
use futures::{SinkExt, StreamExt};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use hyper::header::CONTENT_LENGTH;
use hyper::{Method, Uri};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use tokio::sync::Mutex;
use tokio::task::JoinHandle;

use self::endpoint::{Endpoint, Exchange};
pub use self::signature::sign_request;
use crate::{FileSystem, OpenMode};

const QUERY_ESCAPES: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

#[derive(clap::Args)]
#[command(next_help_heading = "Gateways")]
pub struct GatewayArguments {
    /// Use S3 at http://HOST:PORT/BUCKET instead of mounts, once per gateway
    #[arg(long = "gateway", value_name = "URL", value_delimiter = ',')]
    #[arg(requires_all = ["key_id", "secret"])]
    gateway_urls: Vec<Uri>,
    /// Transfer the files with plain HTTP and basic authentication
    #[arg(long = "plain-http", requires = "gateway_urls")]
    is_plain: bool,
    /// The id of a key that can write the bucket
    #[arg(long, value_name = "ID", env = "AWS_ACCESS_KEY_ID")]
    key_id: Option<String>,
    /// The secret of that key
    #[arg(long, env = "AWS_SECRET_ACCESS_KEY", hide_env_values = true)]
    secret: Option<String>,
}

impl GatewayArguments {
    /// Returns `None` without `--gateway`.
    pub fn create_clients(&self) -> anyhow::Result<Option<Vec<impl FileSystem + use<>>>> {
        let create_client = |url: &Uri| {
            let bucket = url.path().trim_matches('/');
            let is_valid = url.scheme_str() == Some("http")
                && url.port().is_some()
                && !bucket.is_empty()
                && !bucket.contains('/');
            let authority = url.authority().filter(|_| is_valid);
            anyhow::Ok(GatewayClient(Arc::new(Endpoint {
                authority: authority
                    .with_context(|| format!("--gateway {url} must be http://HOST:PORT/BUCKET"))?
                    .to_string(),
                bucket: bucket.into(),
                key_id: self.key_id.clone().unwrap_or_default(),
                secret: self.secret.clone().unwrap_or_default(),
                is_plain: self.is_plain,
                idle_connections: Default::default(),
            })))
        };
        let clients =
            self.gateway_urls.iter().map(create_client).collect::<anyhow::Result<Vec<_>>>()?;
        Ok(Some(clients).filter(|clients| !clients.is_empty()))
    }
}

struct GatewayClient(Arc<Endpoint>);

enum Transfer {
    Upload { chunks: mpsc::Sender<Bytes>, request: JoinHandle<Result<Exchange>> },
    Download { exchange: Box<Exchange>, unread: Bytes },
}

fn refuse_operation<T>() -> Result<T> {
    Err(Error::new(
        ErrorKind::Unsupported,
        "a gateway only writes and reads whole files, and cannot rename",
    ))
}

/// The names of a benchmark and the tokens of listings need no XML escapes.
fn list_elements<'a>(xml: &'a str, start_tags: &'a str) -> impl Iterator<Item = &'a str> {
    xml.split(start_tags).skip(1).filter_map(|rest| rest.split('<').next())
}

impl GatewayClient {
    async fn call(&self, method: Method, key: &str, query: &str) -> Result<String> {
        self.0.finish_exchange(self.0.send_request(method, key, query, None).await?).await
    }
}

impl FileSystem for GatewayClient {
    type File = Mutex<Transfer>;

    const IS_BLOCKING: bool = false;

    async fn create_directory(&self, path: &str) -> Result<()> {
        self.call(Method::PUT, &format!("{path}/"), "").await.map(drop)
    }

    async fn remove_directory(&self, path: &str) -> Result<()> {
        self.call(Method::DELETE, &format!("{path}/"), "").await.map(drop)
    }

    async fn list_directory(&self, path: &str) -> Result<Vec<(String, bool)>> {
        let (prefix, mut names, mut token) = (format!("{path}/"), Vec::new(), Some(String::new()));
        while let Some(token_parameter) = token {
            let query = format!(
                "{token_parameter}delimiter=%2F&list-type=2&prefix={}",
                utf8_percent_encode(&prefix, QUERY_ESCAPES)
            );
            let xml = self.call(Method::GET, "", &query).await?;
            let keys =
                list_elements(&xml, "<Key>").chain(list_elements(&xml, "<CommonPrefixes><Prefix>"));
            let keys =
                keys.filter_map(|key| key.strip_prefix(&prefix)).filter(|name| !name.is_empty());
            names.extend(
                keys.map(|name| (name.trim_end_matches('/').to_owned(), name.ends_with('/'))),
            );
            token = list_elements(&xml, "<NextContinuationToken>")
                .find(|token| !token.is_empty())
                .map(|token| {
                    format!("continuation-token={}&", utf8_percent_encode(token, QUERY_ESCAPES))
                });
        }
        Ok(names)
    }

    async fn get_size(&self, path: &str) -> Result<Option<u64>> {
        let exchange = match self.0.send_request(Method::HEAD, path, "", None).await {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let size = exchange
            .response
            .headers()
            .get(CONTENT_LENGTH)
            .and_then(|value| value.to_str().ok()?.parse().ok());
        self.0.finish_exchange(exchange).await?;
        size.map(Some).ok_or_else(|| Error::other("the response lacks Content-Length"))
    }

    async fn rename_file(&self, _source: &str, _target: &str) -> Result<()> {
        refuse_operation()
    }

    async fn remove_file(&self, path: &str) -> Result<()> {
        self.call(Method::DELETE, path, "").await.map(drop)
    }

    async fn open_file(&self, path: &str, mode: OpenMode) -> Result<Self::File> {
        if mode != OpenMode::Read {
            return refuse_operation();
        }
        let exchange = Box::new(self.0.send_request(Method::GET, path, "", None).await?);
        Ok(Transfer::Download { exchange, unread: Bytes::new() }.into())
    }

    async fn create_file(&self, path: &str, size: u64) -> Result<Self::File> {
        let ((chunks, receiver), endpoint, path) =
            (mpsc::channel(1), self.0.clone(), path.to_owned());
        let body = BodyExt::boxed(StreamBody::new(receiver.map(|chunk| Ok(Frame::data(chunk)))));
        let request = tokio::spawn(async move {
            endpoint.send_request(Method::PUT, &path, "", Some((body, size))).await
        });
        Ok(Transfer::Upload { chunks, request }.into())
    }

    async fn read_at(&self, file: &Self::File, _offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let Transfer::Download { exchange, unread } = &mut *file.lock().await else {
            return refuse_operation();
        };
        while unread.is_empty()
            && let Some(frame) = exchange.response.body_mut().frame().await
        {
            *unread = frame.map_err(Error::other)?.into_data().unwrap_or_default();
        }
        let data = unread.split_to(unread.len().min(buffer.len()));
        buffer[..data.len()].copy_from_slice(&data);
        Ok(data.len())
    }

    async fn write_at(&self, file: &Self::File, _offset: u64, data: &[u8]) -> Result<()> {
        let Transfer::Upload { chunks, .. } = &mut *file.lock().await else {
            return refuse_operation();
        };
        // If the request has ended, `close_file` reports its result.
        drop(chunks.send(Bytes::copy_from_slice(data)).await);
        Ok(())
    }

    /// An upload is durable when it ends.
    async fn sync_file(&self, _file: &Self::File) -> Result<()> {
        Ok(())
    }

    async fn close_file(&self, file: Self::File) -> Result<()> {
        let exchange = match file.into_inner() {
            Transfer::Download { exchange, .. } => *exchange,
            Transfer::Upload { chunks, request } => {
                drop(chunks);
                request.await??
            }
        };
        self.0.finish_exchange(exchange).await.map(drop)
    }
}
