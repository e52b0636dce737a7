//! Authenticated requests to one bucket, on reused connections.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::{Error, ErrorKind, Result};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use http_body_util::BodyExt;
use http_body_util::combinators::BoxBody;
use hyper::body::Incoming;
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::header::{AUTHORIZATION, CONTENT_LENGTH, HOST};
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::net::TcpStream;

use super::signature::sign_request;

pub type RequestBody = BoxBody<Bytes, Infallible>;

pub struct Endpoint {
    pub authority: String,
    pub bucket: String,
    pub key_id: String,
    pub secret: String,
    /// Requests for single files use basic authentication.
    pub is_plain: bool,
    pub idle_connections: Mutex<Vec<SendRequest<RequestBody>>>,
}

/// A response, and the connection that is busy until its body has been read.
pub struct Exchange {
    pub response: Response<Incoming>,
    connection: SendRequest<RequestBody>,
}

impl Endpoint {
    async fn take_connection(&self) -> Result<SendRequest<RequestBody>> {
        while let Some(mut connection) = { self.idle_connections.lock().pop() } {
            if connection.ready().await.is_ok() {
                return Ok(connection);
            }
        }
        let stream = TcpStream::connect(&self.authority).await?;
        stream.set_nodelay(true)?;
        let (connection, task) = handshake(TokioIo::new(stream)).await.map_err(Error::other)?;
        tokio::spawn(task);
        Ok(connection)
    }

    /// `key` needs no percent-encoding, and `query` is encoded and sorted. Fails unless the status is 2xx.
    pub async fn send_request(
        &self,
        method: Method,
        key: &str,
        query: &str,
        content: Option<(RequestBody, u64)>,
    ) -> Result<Exchange> {
        let path = format!("/{}/{key}", self.bucket);
        let uri = if query.is_empty() { path.clone() } else { format!("{path}?{query}") };
        let mut headers = BTreeMap::from([(HOST.to_string(), self.authority.clone())]);
        if self.is_plain && !path.ends_with('/') {
            let token = BASE64_STANDARD.encode(format!("{}:{}", self.key_id, self.secret));
            headers.insert(AUTHORIZATION.to_string(), format!("Basic {token}"));
        } else {
            sign_request((&self.key_id, &self.secret), method.as_str(), &uri, &mut headers);
        }
        let request = Request::builder().method(&method).uri(uri);
        let mut request =
            headers.into_iter().fold(request, |request, (name, value)| request.header(name, value));
        let (body, length) = content.unwrap_or_default();
        if method == Method::PUT {
            request = request.header(CONTENT_LENGTH, length);
        }
        let (request, mut connection) =
            (request.body(body).map_err(Error::other)?, self.take_connection().await?);
        let response = connection.send_request(request).await.map_err(Error::other)?;
        let (status, exchange) = (response.status(), Exchange { response, connection });
        if status.is_success() {
            return Ok(exchange);
        }
        let kind =
            if status == StatusCode::NOT_FOUND { ErrorKind::NotFound } else { ErrorKind::Other };
        Err(Error::new(
            kind,
            format!("{method} {path}: {status} {}", self.finish_exchange(exchange).await?.trim()),
        ))
    }

    /// Returns the rest of the body.
    pub async fn finish_exchange(&self, exchange: Exchange) -> Result<String> {
        let body = exchange.response.into_body().collect().await.map_err(Error::other)?.to_bytes();
        self.idle_connections.lock().push(exchange.connection);
        Ok(String::from_utf8_lossy(&body).into())
    }
}
