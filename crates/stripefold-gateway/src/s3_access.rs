//! The authentication of S3 requests, and the checks that `s3s` leaves to its user.

use std::sync::Arc;

use hyper::header::AUTHORIZATION;
use hyper::{HeaderMap, Uri};
use s3s::access::{S3Access, S3AccessContext};
use s3s::auth::{S3Auth, SecretKey};
use s3s::{S3Result, s3_error};

use crate::http::parse_query;
use crate::keys::Keys;
use crate::request_body::BodyState;
use crate::s3_operations::{check_operation, parse_header_parameters};

/// True for a request with an S3 signature.
pub fn is_signed_request(uri: &Uri, headers: &HeaderMap) -> bool {
    headers.get(AUTHORIZATION).is_some_and(|value| value.as_bytes().starts_with(b"AWS"))
        || parse_query(uri).any(|(name, _)| name == "X-Amz-Signature" || name == "Signature")
}

#[async_trait::async_trait]
impl S3Auth for Keys {
    async fn get_secret_key(&self, id: &str) -> S3Result<SecretKey> {
        let key = self
            .find_key(id)
            .ok_or_else(|| s3_error!(InvalidAccessKeyId, "the key file lacks this id"))?;
        Ok(key.secret.as_str().into())
    }
}

pub struct RequestFilter;

#[async_trait::async_trait]
impl S3Access for RequestFilter {
    async fn check(&self, context: &mut S3AccessContext<'_>) -> S3Result<()> {
        let authorization = context
            .headers()
            .get(AUTHORIZATION)
            .map(|value| String::from_utf8_lossy(value.as_bytes()));
        // `s3s` does not check the date of a version 2 header, which could then be replayed forever.
        let is_version_2 = authorization.as_ref().is_some_and(|value| !value.starts_with("AWS4-"));
        if context.credentials().is_none() || is_version_2 {
            return Err(s3_error!(AccessDenied, "sign the request with signature version 4"));
        }
        let mut signed_lists = Vec::new();
        for value in authorization.iter().flat_map(|value| value.split("SignedHeaders=").skip(1)) {
            signed_lists.extend(value.split([',', ' ']).next().map(str::to_owned));
        }
        for (name, value) in parse_query(context.uri()) {
            signed_lists.extend((name == "X-Amz-SignedHeaders").then(|| value.into_owned()));
        }
        // Version 4 signs these as parameters, and version 2 as headers.
        let query_headers = parse_header_parameters(context.uri())?;
        for name in context
            .headers()
            .keys()
            .map(|name| name.as_str())
            .filter(|name| name.starts_with("x-amz-"))
        {
            // Otherwise a link for an upload would copy any object, with `x-amz-copy-source`.
            let is_signed =
                signed_lists.iter().all(|list| list.split(';').any(|signed| signed == name));
            if !is_signed && !query_headers.contains_key(name) && name != "x-amz-content-sha256" {
                return Err(s3_error!(AccessDenied, "header {name} is not signed"));
            }
        }
        let operation = context.s3_op().name();
        check_operation(operation, context.uri(), context.headers())?;
        // `s3s` parses these bodies, and verifies no checksum.
        if ["CreateBucket", "DeleteObjects"].contains(&operation)
            && let Some(body) = context.extensions_mut().get::<Arc<BodyState>>()
        {
            body.start_copy();
        }
        Ok(())
    }
}
