//! The responses to `GET` and `HEAD`, for S3 and plain HTTP.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use futures::{Stream, StreamExt, TryStreamExt};
use http_body_util::StreamBody;
use hyper::body::Frame;
use hyper::header::{
    ACCEPT_RANGES, CONTENT_LENGTH, CONTENT_RANGE, CONTENT_TYPE, ETAG, HeaderValue, IF_RANGE,
    LAST_MODIFIED, RANGE,
};
use hyper::{HeaderMap, Method, StatusCode};
use s3s::{Body, S3Error, S3ErrorCode};
use stripefold_protocol::{Errno, Inode, READ_ACCESS};
use tokio::sync::watch;

use crate::conditions::{Conditions, Evaluation, build_precondition_error};
use crate::error::{Error, Result, allow_absent};
use crate::files::OpenFile;
use crate::object_key::ObjectPath;
use crate::record::{Record, parse_headers, to_system_time};
use crate::tree::Tree;

/// A file up to this length is read while its record is, which saves the time of a round trip.
const MAX_PREFETCH_LENGTH: u64 = 64 << 10;
const FOLLOW_INTERVAL: Duration = Duration::from_millis(250);
/// An inode does not count truncations, so `follow_file` compares this many bytes before its offset.
const FOLLOW_OVERLAP_LENGTH: usize = 64 << 10;
pub const BINARY_TYPE: HeaderValue = HeaderValue::from_static("application/octet-stream");

pub struct Object {
    pub inode: Arc<Inode>,
    pub record: Record,
    /// `None` for a directory.
    pub file: Option<OpenFile>,
    /// The whole file, if it was read beside its record.
    data: Option<Bytes>,
}

pub struct Download {
    pub status: StatusCode,
    pub headers: HeaderMap,
    /// It is read before the status is sent, so that most failures are reported as such.
    pub first_chunk: Bytes,
    rest: Option<(OpenFile, Range<u64>)>,
}

impl Object {
    pub async fn open(tree: &Tree, path: &ObjectPath) -> Result<Self> {
        Self::open_for_method(tree, path, &Method::HEAD).await
    }

    pub async fn open_for_method(tree: &Tree, path: &ObjectPath, method: &Method) -> Result<Self> {
        let open_path = async || {
            if path.is_directory {
                let inode = tree.resolve_directory(&path.names).await?.inode;
                return Ok(Self { inode, record: Record::for_directory(), file: None, data: None });
            }
            let file = tree.open_file(&tree.resolve_path(&path.names).await?.inode).await?;
            let mut range = 0..file.inode.size;
            let should_read = method == Method::GET && range.end <= MAX_PREFETCH_LENGTH;
            let read =
                OptionFuture::from(should_read.then(|| file.read_unchanged_chunk(&mut range)));
            let (record, data) = futures::join!(Record::load(tree, &file.inode), read);
            let (mut record, data) = (record?, data.transpose()?);
            record.verify_headers(&file).await?;
            Ok(Self { inode: file.inode.clone(), record, file: Some(file), data })
        };
        let result: Result<Self> = match open_path().await {
            // The file has been overwritten, or replaced and purged, since the lookup.
            Err(error) if Error::has_errno(&error, &[Errno::Stale]) => open_path().await,
            result => result,
        };
        match result {
            Err(error) if error.has_errno(&[Errno::NotDirectory]) => Err(Errno::NotFound.into()),
            result => result,
        }
    }

    pub fn get_size(&self) -> u64 {
        self.file.as_ref().map_or(0, |file| file.inode.size)
    }

    pub fn evaluate_conditions(&self, conditions: &Conditions) -> Evaluation {
        conditions.evaluate(self.record.get_etag(), to_system_time(self.inode.mtime))
    }

    /// RFC 9110 lets a server ignore a range that it cannot parse, such as a list.
    fn select_range(
        &self,
        request: &HeaderMap,
        response: &HeaderMap,
    ) -> Result<Option<Range<u64>>> {
        // Two versions can have the same `Last-Modified`, so a date is not a strong validator.
        let is_current = |validator| response.get(ETAG) == Some(validator);
        let range = request.get(RANGE).filter(|_| request.get(IF_RANGE).is_none_or(is_current));
        let Some(range) = range.and_then(|value| s3s::dto::Range::parse(value.to_str().ok()?).ok())
        else {
            return Ok(None);
        };
        let size = self.get_size();
        range.check(size).ok().filter(|range| !range.is_empty()).map(Some).ok_or_else(|| {
            let mut error = S3Error::with_message(
                S3ErrorCode::InvalidRange,
                format!("the object has {size} bytes"),
            );
            error.set_headers(parse_headers(&[(
                CONTENT_RANGE.to_string(),
                format!("bytes */{size}"),
            )]));
            error.into()
        })
    }

    /// `request` has the headers of the request. `HEAD` has no body.
    pub async fn start_download(self, request: &HeaderMap, has_body: bool) -> Result<Download> {
        let mut headers = self.record.build_etag_header();
        let mtime = httpdate::fmt_http_date(to_system_time(self.inode.mtime));
        headers.extend(parse_headers(&[(LAST_MODIFIED.to_string(), mtime)]));
        let mut download =
            Download { status: StatusCode::OK, headers, first_chunk: Bytes::new(), rest: None };
        match self.evaluate_conditions(&Conditions::from_headers(request, "")) {
            Evaluation::Failed => return Err(build_precondition_error()),
            Evaluation::NotModified => {
                return Ok(Download { status: StatusCode::NOT_MODIFIED, ..download });
            }
            Evaluation::Passed => {}
        }
        let mut range = 0..self.get_size();
        if let Some(selected) = self.select_range(request, &download.headers)? {
            let value = format!("bytes {}-{}/{}", selected.start, selected.end - 1, range.end);
            download.headers.extend(parse_headers(&[(CONTENT_RANGE.to_string(), value)]));
            (download.status, range) = (StatusCode::PARTIAL_CONTENT, selected);
        } else if request.get("x-amz-checksum-mode").is_some_and(|mode| mode == "ENABLED") {
            download.headers.extend(self.record.build_checksum_headers());
        }
        download.headers.insert(CONTENT_TYPE, BINARY_TYPE);
        download.headers.extend(parse_headers(&self.record.headers));
        download.headers.insert(ACCEPT_RANGES, HeaderValue::from_static("bytes"));
        download.headers.insert(CONTENT_LENGTH, (range.end - range.start).into());
        if let Some(file) = self.file {
            // Clients of a cache use `HEAD` to find out that they need not upload an entry.
            file.record_access()?;
            if let Some(data) = self.data.filter(|_| has_body) {
                download.first_chunk = data.slice(range.start as usize..range.end as usize);
            } else if has_body {
                download.first_chunk = file.read_unchanged_chunk(&mut range).await?;
                download.rest = (!range.is_empty()).then_some((file, range));
            }
        }
        Ok(download)
    }
}

impl Download {
    pub fn take_body(&mut self) -> Body {
        let first_chunk = std::mem::take(&mut self.first_chunk);
        match self.rest.take() {
            Some((file, range)) => {
                build_body(futures::stream::iter([Ok(first_chunk)]).chain(file.into_stream(range)))
            }
            None => count_sent_bytes(first_chunk).into(),
        }
    }
}

fn count_sent_bytes(data: Bytes) -> Bytes {
    metrics::counter!("stripefold_gateway_sent_bytes_total").increment(data.len() as u64);
    data
}

/// An error closes the connection before the end of the body.
fn build_body(chunks: impl Stream<Item = Result<Bytes>> + Send + 'static) -> Body {
    let frames = chunks.map_ok(count_sent_bytes).map_ok(Frame::data).map_err(S3Error::from);
    Body::http_body_unsync(StreamBody::new(frames))
}

struct Follower {
    tree: Tree,
    file: OpenFile,
    offset: u64,
    /// The file's `data_version` at the start of the response.
    first_version: u64,
    first_size: u64,
    /// The bytes that preceded `offset` when they were read.
    overlap: Bytes,
    is_stopping: watch::Receiver<bool>,
}

impl Follower {
    /// Returns `None` if the file has been removed or truncated, or no longer has `overlap` before `offset`.
    async fn read_appended_bytes(&mut self) -> Result<Option<Bytes>> {
        loop {
            let version = self.file.inode.data_version;
            while self.file.inode.size == self.offset && self.file.inode.data_version == version {
                if self.file.inode.link_count == 0 {
                    return Ok(None);
                }
                tokio::time::sleep(FOLLOW_INTERVAL).await;
                if *self.is_stopping.borrow() {
                    return Err(S3Error::new(S3ErrorCode::ServiceUnavailable).into());
                }
                self.file.revalidate_inode().await?;
                self.tree.check_access(&self.file.inode, READ_ACCESS)?;
            }
            if self.file.inode.size < self.offset {
                return Ok(None);
            }
            let (mut end, appended_start) =
                (self.file.inode.size, self.offset.max(self.first_size));
            // A new hole can be filled later, so the response ends there.
            if appended_start < end && self.file.inode.allocated_bytes < end {
                end = end.min(self.file.find_hole(appended_start).await?);
                if end == self.offset {
                    return Ok(None);
                }
            }
            let mut range = self.offset - self.overlap.len() as u64..end;
            let data = self.file.read_chunk(&mut range).await?;
            let Some(appended) = data.strip_prefix(&*self.overlap) else { return Ok(None) };
            if self.file.inode.data_version != self.first_version
                && self.tree.client.has_erased_bytes(self.file.inode.id, self.first_version).await?
            {
                return Ok(None);
            }
            self.offset = range.start;
            self.overlap = data.slice(data.len().saturating_sub(FOLLOW_OVERLAP_LENGTH)..);
            if !appended.is_empty() {
                return Ok(Some(data.slice_ref(appended)));
            }
        }
    }
}

/// The bytes of `file` from `offset`, as they are written. Ends when the file has been removed,
/// truncated or rewritten, and fails when the gateway stops.
pub async fn follow_file(
    tree: Tree,
    file: OpenFile,
    offset: u64,
    is_stopping: watch::Receiver<bool>,
) -> Result<Body> {
    let mut range = offset.saturating_sub(FOLLOW_OVERLAP_LENGTH as u64)..offset;
    let overlap = file.read_chunk(&mut range).await?;
    let follower = Follower {
        first_version: file.inode.data_version,
        first_size: file.inode.size,
        tree,
        file,
        offset,
        overlap,
        is_stopping,
    };
    Ok(build_body(futures::stream::try_unfold(follower, async |mut follower| {
        let data = allow_absent(follower.read_appended_bytes().await)?.flatten();
        Ok(data.map(|data| (data, follower)))
    })))
}
