//! Creates and removes objects. A file gets its name only after its bytes and its record are durable.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::Either;
use futures::{Stream, TryStreamExt};
use hyper::HeaderMap;
use hyper::header::CONTENT_LENGTH;
use s3s::{S3Error, S3ErrorCode, StdError, TrailingHeaders};
use stripefold_protocol::{Errno, FileKind, Inode, Name};

use crate::checksums::Hasher;
use crate::conditions::{Conditions, Evaluation, build_precondition_error};
use crate::error::{Error, Result, allow_absent};
use crate::files::OpenFile;
use crate::object_key::ObjectPath;
use crate::record::{Digests, Record, format_content_version, to_system_time};
use crate::staging::{Staging, generate_staged_name};
use crate::tree::Tree;

const BODY_IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Data is hashed in batches of this length on another thread, while the next batch arrives.
const HASH_BATCH_LENGTH: usize = 512 << 10;
/// Each short chunk can keep a much larger buffer allocated.
const HASH_BATCH_CHUNK_COUNT: usize = 16;
const MAX_PUBLISH_ATTEMPTS: usize = 16;
pub const FILE_MODE: u16 = 0o666;

/// The body of a request, with what is needed to verify it.
pub struct Content<'a, S> {
    pub body: S,
    pub headers: &'a HeaderMap,
    pub trailers: Option<&'a TrailingHeaders>,
    pub needs_md5: bool,
}

impl<S: Stream<Item = Result<Bytes, StdError>> + Unpin> Content<'_, S> {
    async fn receive_chunk(&mut self) -> Result<Option<Bytes>> {
        let Ok(result) = tokio::time::timeout(BODY_IDLE_TIMEOUT, self.body.try_next()).await else {
            let message = format!("no data has arrived for {BODY_IDLE_TIMEOUT:?}");
            return Err(Error::new(S3ErrorCode::RequestTimeout, message));
        };
        result.map_err(|error| {
            Error::new(S3ErrorCode::IncompleteBody, format!("invalid body: {error}"))
        })
    }

    /// Writes the body to the empty `file`, and verifies its length and checksums.
    pub async fn write_to(mut self, file: &OpenFile) -> Result<Option<Digests>> {
        let hash_batch = |mut hasher: Hasher, batch: Vec<Bytes>| {
            batch.iter().for_each(|data| hasher.add_data(data));
            hasher
        };
        let mut hasher =
            Either::Left(std::future::ready(Ok(Hasher::new(self.headers, self.needs_md5))));
        let (mut length, mut batch, mut batch_length) = (0, Vec::new(), 0);
        while let Some(data) = self.receive_chunk().await? {
            file.write_data(length, &data).await?;
            (length, batch_length) = (length + data.len() as u64, batch_length + data.len());
            batch.push(data);
            if batch_length >= HASH_BATCH_LENGTH || batch.len() == HASH_BATCH_CHUNK_COUNT {
                let previous = hasher.await.map_err(S3Error::internal_error)?;
                let batch = std::mem::take(&mut batch);
                hasher =
                    Either::Right(tokio::task::spawn_blocking(move || hash_batch(previous, batch)));
                batch_length = 0;
            }
        }
        metrics::counter!("stripefold_gateway_received_bytes_total").increment(length);
        let mut headers = self.headers.clone();
        headers.extend(self.trailers.and_then(TrailingHeaders::take).unwrap_or_default());
        // `s3s` accepts an `aws-chunked` body that ends after any chunk.
        let expected_length = ["x-amz-decoded-content-length", CONTENT_LENGTH.as_str()]
            .into_iter()
            .find_map(|name| self.headers.get(name)?.to_str().ok()?.parse::<u64>().ok());
        if let Some(expected) = expected_length.filter(|expected| *expected != length) {
            let message = format!("the body has {length} bytes instead of {expected}");
            return Err(Error::new(S3ErrorCode::IncompleteBody, message));
        }
        let hasher = hash_batch(hasher.await.map_err(S3Error::internal_error)?, batch);
        let (md5, checksums) = hasher.verify_checksums(&headers)?;
        Ok(md5.map(|etag| Digests { etag, checksums }))
    }
}

/// Makes the bytes of `file` and its record durable. Returns the complete record.
pub async fn seal_file(tree: &Tree, file: &mut OpenFile, record: Record) -> Result<Record> {
    file.sync_data().await?;
    let record = Record { content_version: format_content_version(&file.inode), ..record };
    record.save(tree, file.inode.id).await?;
    Ok(record)
}

/// Returns what `name` refers to, if `conditions` permit replacing or removing that.
async fn check_target(
    tree: &Tree,
    directory: &Inode,
    name: &Name,
    conditions: &Conditions,
) -> Result<Option<Arc<Inode>>> {
    let Some(inode) = tree.find_child(directory, name).await? else {
        return check_absent_target(conditions).map(|()| None);
    };
    if inode.kind == FileKind::Directory {
        return Err(Errno::IsDirectory.into());
    }
    if conditions.restricts_writes() {
        let record = Record::load(tree, &inode).await?;
        if conditions.evaluate(record.get_etag(), to_system_time(inode.mtime)) != Evaluation::Passed
        {
            return Err(build_precondition_error());
        }
    }
    Ok(Some(inode))
}

fn check_absent_target(conditions: &Conditions) -> Result<()> {
    if conditions.if_match.is_some() { Err(build_precondition_error()) } else { Ok(()) }
}

/// Gives the sealed `file` its name. Returns true if it has replaced another file.
pub async fn publish_file(
    tree: &Tree,
    file: &OpenFile,
    (directory, name): (&Inode, &Name),
    conditions: &Conditions,
) -> Result<bool> {
    for _ in 0..MAX_PUBLISH_ATTEMPTS {
        let Some(previous) = check_target(tree, directory, name, conditions).await? else {
            match tree.link_file(file.inode.id, directory, name).await {
                Err(error) if error.has_errno(&[Errno::Exists]) => continue,
                result => return result.map(|()| false),
            }
        };
        let staging = Staging::find_or_create(tree).await?;
        let staged_name = Name::new(generate_staged_name().as_bytes())?;
        staging.tree.link_file(file.inode.id, &staging.directory, &staged_name).await?;
        let expected = conditions.restricts_writes().then_some(previous.id);
        let source = (staging.directory.id, &staged_name);
        let Err(error) = tree.replace_file(source, (directory, name), expected).await else {
            return Ok(true);
        };
        // The file cannot be linked again after that, so the client has to repeat the request.
        staging.remove_entry(&staged_name).await?;
        return Err(match error {
            error if error.has_errno(&[Errno::Stale]) && expected.is_some() => {
                build_precondition_error()
            }
            error if error.is_absent() => break,
            error => error,
        });
    }
    Err(Error::new(
        S3ErrorCode::SlowDown,
        "the name is being changed concurrently; repeat the request",
    ))
}

/// An object that has no name yet.
pub struct Upload<'a> {
    tree: &'a Tree,
    parent_names: &'a [Name],
    name: &'a Name,
    conditions: Conditions,
    pub file: OpenFile,
}

/// Returns the last directory of `path` that exists, and the mode of a new file. Fails if the upload
/// would be refused, so that its client need not send the body.
pub async fn check_upload(
    tree: &Tree,
    path: &ObjectPath,
    conditions: &Conditions,
) -> Result<(Arc<Inode>, u16)> {
    let (name, parent_names) = split_file_path(path)?;
    let (location, absent_names) = tree.resolve_prefix(parent_names).await?;
    let previous = match absent_names {
        [] => check_target(tree, &location.inode, name, conditions).await?,
        _ => check_absent_target(conditions).map(|()| None)?,
    };
    tree.check_writable(&location.inode)?;
    // A replacement must not disclose a private file.
    Ok((location.inode, previous.map_or(FILE_MODE, |inode| FILE_MODE & (inode.mode | 0o600))))
}

fn split_file_path(path: &ObjectPath) -> Result<(&Name, &[Name])> {
    path.names.split_last().filter(|_| !path.is_directory).ok_or(Errno::IsDirectory.into())
}

impl<'a> Upload<'a> {
    pub async fn begin(tree: &'a Tree, path: &'a ObjectPath, headers: &HeaderMap) -> Result<Self> {
        let conditions = Conditions::from_headers(headers, "");
        let (name, parent_names) = split_file_path(path)?;
        // The directories that are still absent will inherit the same group and default ACL.
        let (directory, mode) = check_upload(tree, path, &conditions).await?;
        Ok(Self {
            tree,
            parent_names,
            name,
            conditions,
            file: tree.create_file(&directory, mode).await?,
        })
    }

    pub async fn publish(mut self, record: Record) -> Result<Published> {
        let record = seal_file(self.tree, &mut self.file, record).await?;
        let directory = self.tree.create_directories(self.parent_names).await?;
        let has_replaced =
            publish_file(self.tree, &self.file, (&directory, self.name), &self.conditions).await?;
        Ok(Published { record, inode: self.file.inode.clone(), has_replaced })
    }
}

pub struct Published {
    pub record: Record,
    pub inode: Arc<Inode>,
    pub has_replaced: bool,
}

/// A path that ends with `/` creates a directory.
pub async fn put_object<S>(
    tree: &Tree,
    path: &ObjectPath,
    mut content: Content<'_, S>,
    record: Record,
) -> Result<Published>
where
    S: Stream<Item = Result<Bytes, StdError>> + Unpin,
{
    if path.is_directory {
        if content.receive_chunk().await?.is_some_and(|data| !data.is_empty()) {
            let message = "a path that ends with `/` is a directory, which cannot have a body";
            return Err(Error::new(S3ErrorCode::InvalidArgument, message));
        }
        let inode = tree.create_directories(&path.names).await?;
        return Ok(Published { record: Record::for_directory(), inode, has_replaced: false });
    }
    let upload = Upload::begin(tree, path, content.headers).await?;
    let digests = content.write_to(&upload.file).await?;
    upload.publish(Record { digests, ..record }).await
}

/// Removes a file or a symlink. A path that ends with `/` removes a directory without files.
pub async fn delete_object(tree: &Tree, path: &ObjectPath, headers: &HeaderMap) -> Result<()> {
    if Conditions::from_headers(headers, "").restricts_writes() {
        return Err(build_conditional_delete_error());
    }
    let (name, parent_names) = path.names.split_last().ok_or(Errno::AccessDenied)?;
    let parent =
        allow_absent(tree.resolve_directory(parent_names).await)?.ok_or(Errno::NotFound)?.inode;
    let inode = tree.find_child(&parent, name).await?.ok_or(Errno::NotFound)?;
    match (path.is_directory, inode.kind == FileKind::Directory) {
        (true, true) => tree.remove_empty_tree(&parent, name).await,
        (false, false) => tree.remove_name(&parent, name, false).await,
        (true, false) => Err(Errno::NotFound.into()),
        (false, true) => Err(Errno::IsDirectory.into()),
    }
}

pub fn build_conditional_delete_error() -> Error {
    Error::new(S3ErrorCode::NotImplemented, "conditional deletes are not supported")
}
