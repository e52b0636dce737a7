//! Plain HTTP with basic authentication. A URL's path is a path from the root.

use std::borrow::Cow;

use hyper::header::{
    ACCEPT, ALLOW, AUTHORIZATION, CACHE_CONTROL, CONTENT_RANGE, CONTENT_TYPE, HeaderName,
    HeaderValue, LOCATION, RANGE, WWW_AUTHENTICATE,
};
use hyper::{Method, Request, Response, StatusCode, Uri};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};
use s3s::{Body, S3Error, S3ErrorCode};
use stripefold_protocol::Errno;

use crate::content::Content;
use crate::download::{BINARY_TYPE, Object, follow_file};
use crate::error::{Error, Result, allow_absent};
use crate::index_page::format_index;
use crate::listing::{ListRequest, MAX_PAGE_LENGTH};
use crate::object_key::ObjectPath;
use crate::record::{Record, parse_headers};
use crate::s3_operations::check_plain_change;
use crate::server::SharedState;
use crate::tree::Tree;
use crate::upload::{delete_object, put_object};

pub const PATH_ESCAPES: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'.').remove(b'_').remove(b'~');
const TEXT_TYPE: &str = "text/plain; charset=utf-8";
const ALLOWED_METHODS: &str = "GET, HEAD, PUT, DELETE, OPTIONS";

pub fn parse_query(uri: &Uri) -> impl Iterator<Item = (Cow<'_, str>, Cow<'_, str>)> {
    form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes())
}

fn find_parameter<'a>(uri: &'a Uri, name: &str) -> Option<Cow<'a, str>> {
    parse_query(uri).find(|(candidate, _)| candidate == name).map(|(_, value)| value)
}

fn build_response(
    status: StatusCode,
    headers: &[(HeaderName, &'static str)],
    body: Body,
) -> Response<Body> {
    let mut response = Response::new(body);
    *response.status_mut() = status;
    response.headers_mut().extend(
        headers.iter().map(|(name, value)| (name.clone(), HeaderValue::from_static(value))),
    );
    response
}

pub fn build_error_response(error: S3Error) -> Response<Body> {
    let status = error.status_code().unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
    let text = format!("{}\n", error.message().unwrap_or(error.code().as_str()));
    let mut response = build_response(status, &[(CONTENT_TYPE, TEXT_TYPE)], text.into());
    response.headers_mut().extend(error.headers().cloned().unwrap_or_default());
    response
}

fn authenticate_request(state: &SharedState, request: &Request<Body>) -> Option<Tree> {
    let Some(authorization) = request.headers().get(AUTHORIZATION) else {
        // Other methods get the challenge, to which a client answers with its own key.
        return state.anonymous_tree.clone().filter(|_| request.method().is_safe());
    };
    Some(state.tree.to_key_user(state.keys.verify_basic_credentials(authorization.as_bytes())?))
}

pub async fn handle_request(state: &SharedState, request: Request<Body>) -> Result<Response<Body>> {
    if request.method() == Method::OPTIONS {
        state.tree.probe_root().await?;
        return Ok(build_response(StatusCode::OK, &[(ALLOW, ALLOWED_METHODS)], Body::empty()));
    }
    let Some(tree) = authenticate_request(state, &request) else {
        let headers = [
            (WWW_AUTHENTICATE, "Basic realm=\"Stripefold\", charset=\"UTF-8\""),
            (CONTENT_TYPE, TEXT_TYPE),
        ];
        let text = "log in with the id and the secret of a key\n".to_owned();
        return Ok(build_response(StatusCode::UNAUTHORIZED, &headers, text.into()));
    };
    if [Method::PUT, Method::DELETE].contains(request.method()) {
        check_plain_change(&request)?;
    }
    let (mut request, body) = request.into_parts();
    // Unlike S3, RFC 9110 defines ranges only for `GET`.
    if request.method == Method::HEAD {
        request.headers.remove(RANGE);
    }
    let path_bytes =
        Vec::from_iter(percent_decode_str(request.uri.path().strip_prefix('/').unwrap_or("/")));
    let path = ObjectPath::parse(&path_bytes)?;
    match request.method {
        Method::GET | Method::HEAD if path.is_directory => {
            let directory =
                allow_absent(tree.resolve_directory(&path.names).await)?.ok_or(Errno::NotFound)?;
            let marker = &find_parameter(&request.uri, "after").unwrap_or_default();
            let listing = ListRequest {
                directory,
                prefix: "",
                delimiter: Some("/"),
                marker,
                max_count: MAX_PAGE_LENGTH,
            };
            let html = format_index(&path_bytes, &state.lister.list_page(&tree, listing).await?);
            let headers = [(CONTENT_TYPE, "text/html; charset=utf-8"), (CACHE_CONTROL, "no-store")];
            Ok(build_response(StatusCode::OK, &headers, html.into()))
        }
        Method::GET | Method::HEAD => {
            match Object::open_for_method(&tree, &path, &request.method).await {
                Err(error) if error.has_errno(&[Errno::IsDirectory]) => {
                    let mut response = build_response(StatusCode::FOUND, &[], Body::empty());
                    // It is relative, so that it also works behind a proxy with a path prefix.
                    let name = path_bytes.rsplit(|byte| *byte == b'/').next().unwrap_or_default();
                    let url = format!("./{}/", percent_encode(name, PATH_ESCAPES));
                    response.headers_mut().extend(parse_headers(&[(LOCATION.to_string(), url)]));
                    Ok(response)
                }
                object => send_file(state, tree, object?, &request).await,
            }
        }
        Method::PUT if request.headers.contains_key(CONTENT_RANGE) => Err(Error::new(
            S3ErrorCode::InvalidArgument,
            "PUT replaces a whole file and takes no Content-Range",
        )),
        Method::PUT => {
            let content =
                Content { body, headers: &request.headers, trailers: None, needs_md5: false };
            let published = put_object(&tree, &path, content, Record::default()).await?;
            // The HTTP cache clients of Bazel and ccache accept both.
            let status = if published.has_replaced { StatusCode::OK } else { StatusCode::CREATED };
            let mut response = build_response(status, &[], Body::empty());
            response.headers_mut().extend(published.record.build_etag_header());
            Ok(response)
        }
        Method::DELETE => {
            delete_object(&tree, &path, &request.headers, false).await?;
            Ok(build_response(StatusCode::NO_CONTENT, &[], Body::empty()))
        }
        _ => Ok(build_response(
            StatusCode::METHOD_NOT_ALLOWED,
            &[(ALLOW, ALLOWED_METHODS)],
            Body::empty(),
        )),
    }
}

async fn send_file(
    state: &SharedState,
    tree: Tree,
    mut object: Object,
    request: &hyper::http::request::Parts,
) -> Result<Response<Body>> {
    let has_body = request.method == Method::GET;
    if let Some(tail_length) = find_parameter(&request.uri, "follow").filter(|_| has_body)
        && let Some(file) = object.file.take()
    {
        let tail_length = if tail_length.is_empty() { Ok(u64::MAX) } else { tail_length.parse() };
        let tail_length = tail_length.map_err(|_| {
            Error::new(S3ErrorCode::InvalidArgument, "`follow` takes a number of bytes")
        })?;
        let offset = file.inode.size.saturating_sub(tail_length);
        // The last header keeps nginx from buffering the response.
        let headers = [
            (CONTENT_TYPE, TEXT_TYPE),
            (CACHE_CONTROL, "no-store"),
            (HeaderName::from_static("x-accel-buffering"), "no"),
        ];
        return Ok(build_response(
            StatusCode::OK,
            &headers,
            follow_file(tree, file, offset, state.is_stopping.subscribe()).await?,
        ));
    }
    let mut download = object.start_download(&request.headers, has_body).await?;
    // A browser shows a file that starts like text, whatever its name is.
    let is_browser =
        request.headers.get(ACCEPT).is_some_and(|types| types.as_bytes().starts_with(b"text/html"));
    if is_browser
        && download.headers.get(CONTENT_TYPE) == Some(&BINARY_TYPE)
        && !download.first_chunk.contains(&0)
    {
        download.headers.insert(CONTENT_TYPE, HeaderValue::from_static(TEXT_TYPE));
    }
    // Otherwise a browser would guess how long an old file stays unchanged.
    download.headers.entry(CACHE_CONTROL).or_insert(HeaderValue::from_static("no-cache"));
    let mut response = build_response(download.status, &[], download.take_body());
    *response.headers_mut() = download.headers;
    Ok(response)
}
