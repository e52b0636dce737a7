//! Creates and removes objects. A file gets its name only after its bytes and its record are durable.

use std::sync::Arc;

use hyper::HeaderMap;
use s3s::S3ErrorCode;
use stripefold_protocol::{Errno, FileKind, Inode, Name};

use crate::conditions::{Conditions, Evaluation, build_precondition_error};
use crate::content::Content;
use crate::error::{Error, Result};
use crate::files::OpenFile;
use crate::object_key::ObjectPath;
use crate::publication::{Parent, Publication};
use crate::record::{RECORD_XATTR, Record, to_system_time};
use crate::staging::Staging;
use crate::tree::Tree;

/// A new object up to this length is received into memory and created by one mutation.
pub const MAX_WHOLE_FILE_LENGTH: u64 = 256 << 10;
const MAX_RESOLVE_ATTEMPTS: usize = 32;
pub const FILE_MODE: u16 = 0o666;

/// Makes the bytes of `file` and its record durable. Returns the complete record.
pub async fn seal_file(tree: &Tree, file: &mut OpenFile, record: Record) -> Result<Record> {
    file.sync_data().await?;
    record.save(tree, &file.inode).await?;
    Ok(record.attach_to(&file.inode))
}

/// Returns what `name` refers to, if `conditions` permit replacing or removing that.
pub async fn check_target(
    tree: &Tree,
    directory: &Inode,
    name: &Name,
    conditions: &Conditions,
) -> Result<Option<Arc<Inode>>> {
    let Some(mut inode) = tree.find_child(directory, name).await? else {
        return check_absent_target(conditions).map(|()| None);
    };
    if inode.kind == FileKind::Directory {
        return Err(Errno::IsDirectory.into());
    }
    if conditions.restricts_writes() {
        inode = tree.store_inode(inode).await?;
        check_present_target(conditions, &Record::load(tree, &inode).await?, &inode)?;
    }
    Ok(Some(inode))
}

fn check_present_target(conditions: &Conditions, record: &Record, inode: &Inode) -> Result<()> {
    let evaluation = conditions.evaluate(record.get_etag(), to_system_time(inode.mtime));
    let is_permitted = evaluation == Evaluation::Passed || !conditions.restricts_writes();
    if is_permitted { Ok(()) } else { Err(build_precondition_error()) }
}

fn check_absent_target(conditions: &Conditions) -> Result<()> {
    if conditions.if_match.is_some() { Err(build_precondition_error()) } else { Ok(()) }
}

/// A replacement must not disclose a private file.
pub fn restrict_mode(mode: u16, previous: &Inode) -> u16 {
    mode & (previous.mode | 0o700)
}

/// Repeats `attempt`, which resolves a path, if a directory of that path is removed while it runs.
async fn retry_if_stale<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> Result<T> {
    for _ in 1..MAX_RESOLVE_ATTEMPTS {
        match attempt().await {
            Err(error) if error.has_errno(&[Errno::Stale]) => {}
            result => return result,
        }
    }
    attempt().await
}

/// An object that has no name yet.
pub struct Upload<'a> {
    tree: &'a Tree,
    parent_names: &'a [Name],
    name: &'a Name,
    conditions: Conditions,
    pub file: OpenFile,
    /// See [`Publication::source`].
    pub source: Option<Staging>,
}

/// What a path refers to before an upload.
pub struct Destination {
    /// The last directory of the path that exists. The others will inherit its group and default ACL.
    directory: Arc<Inode>,
    has_parent: bool,
    previous: Option<Arc<Inode>>,
}

/// Fails if the upload would be refused, so that its client need not send the body.
pub async fn check_upload(
    tree: &Tree,
    path: &ObjectPath,
    conditions: &Conditions,
) -> Result<Destination> {
    let (name, parent_names) = split_file_path(path)?;
    retry_if_stale(|| async {
        let (location, absent_names) = tree.resolve_prefix(parent_names).await?;
        let previous = match absent_names {
            [] => check_target(tree, &location.inode, name, conditions).await?,
            _ => check_absent_target(conditions).map(|()| None)?,
        };
        tree.check_writable(&location.inode)?;
        Ok(Destination { directory: location.inode, has_parent: absent_names.is_empty(), previous })
    })
    .await
}

fn split_file_path(path: &ObjectPath) -> Result<(&Name, &[Name])> {
    path.names.split_last().filter(|_| !path.is_directory).ok_or(Errno::IsDirectory.into())
}

impl<'a> Upload<'a> {
    pub async fn begin(tree: &'a Tree, path: &'a ObjectPath, headers: &HeaderMap) -> Result<Self> {
        let conditions = Conditions::from_headers(headers, "");
        let destination = check_upload(tree, path, &conditions).await?;
        Self::begin_at(tree, path, conditions, destination).await
    }

    async fn begin_at(
        tree: &'a Tree,
        path: &'a ObjectPath,
        conditions: Conditions,
        destination: Destination,
    ) -> Result<Self> {
        let (name, parent_names) = split_file_path(path)?;
        // This saves `publish_file` a commit, unless the mode changes during the upload.
        let mode = destination.previous.map_or(FILE_MODE, |inode| restrict_mode(FILE_MODE, &inode));
        let create_file = || async {
            let directory = tree.resolve_prefix(parent_names).await?.0.inode;
            tree.create_file(&directory, mode).await.map_err(Error::map_absent_to_stale)
        };
        let file = retry_if_stale(create_file).await?;
        Ok(Self { tree, parent_names, name, conditions, file, source: None })
    }

    pub async fn publish(mut self, record: Record) -> Result<Published> {
        let record = seal_file(self.tree, &mut self.file, record).await?;
        let Self { tree, parent_names, name, conditions, file, source } = self;
        let (inode, parent) = (file.inode.clone(), Parent::Path(parent_names.into()));
        let publication = Publication {
            tree: tree.clone(),
            file,
            parent,
            name: name.clone(),
            conditions,
            source,
        };
        Ok(Published { record, inode, has_replaced: publication.publish_file().await? })
    }
}

pub struct Published {
    pub record: Record,
    pub inode: Arc<Inode>,
    pub has_replaced: bool,
}

/// Returns the directory `names`, which it creates if that is absent and `conditions` permit it.
async fn put_directory(tree: &Tree, names: &[Name], conditions: &Conditions) -> Result<Arc<Inode>> {
    let (location, absent_names) = tree.resolve_prefix(names).await?;
    let Some((name, parent_names)) = names.split_last().filter(|_| !absent_names.is_empty()) else {
        if location.inode.kind != FileKind::Directory {
            return Err(Errno::NotDirectory.into());
        }
        check_present_target(conditions, &Record::for_directory(), &location.inode)?;
        return Ok(location.inode);
    };
    check_absent_target(conditions)?;
    let parent = tree.create_directories(parent_names).await?;
    // This refuses the reserved name, which `resolve_prefix` does not reach below an absent parent.
    tree.find_child(&parent, name).await?;
    match tree.create_directory(&parent, name, 0o777).await {
        // The next attempt evaluates `conditions` for the inode that has the name now.
        Err(error) if error.has_errno(&[Errno::Exists]) => Err(Errno::Stale.into()),
        result => result.map_err(Error::map_absent_to_stale),
    }
}

/// A path that ends with `/` creates a directory.
pub async fn put_object(
    tree: &Tree,
    path: &ObjectPath,
    content: Content<'_>,
    record: Record,
) -> Result<Published> {
    let conditions = Conditions::from_headers(content.headers, "");
    if path.is_directory {
        content.verify_empty().await?;
        let inode = retry_if_stale(|| async {
            let inode = put_directory(tree, &path.names, &conditions).await?;
            tree.set_key(&inode, true).await.map(|()| inode).map_err(Error::map_absent_to_stale)
        })
        .await?;
        return Ok(Published { record: Record::for_directory(), inode, has_replaced: false });
    }
    let destination = check_upload(tree, path, &conditions).await?;
    let is_short = content.find_length().is_some_and(|length| length <= MAX_WHOLE_FILE_LENGTH);
    if !is_short || destination.previous.is_some() {
        let upload = Upload::begin_at(tree, path, conditions, destination).await?;
        let digests = content.write_to(&upload.file).await?;
        return upload.publish(Record { digests, ..record }).await;
    }
    let ((data, digests), (name, parent_names)) =
        (content.read_whole().await?, split_file_path(path)?);
    let record = Record { digests, size: Some(data.len() as u64), ..record };
    // The path and its permissions can have changed during the body.
    let destination = check_upload(tree, path, &conditions).await?;
    let directory = match destination.has_parent {
        true => destination.directory,
        false => retry_if_stale(|| tree.create_directories(parent_names)).await?,
    };
    let xattr = record.encode_json()?.map(|json| (RECORD_XATTR.into(), json.into()));
    match tree.create_whole_file((&directory, name), FILE_MODE, &data, xattr).await {
        Ok(Some(inode)) => {
            return Ok(Published { record: record.attach_to(&inode), inode, has_replaced: false });
        }
        Err(error) if !error.is_absent() && !error.has_errno(&[Errno::Exists]) => {
            return Err(error);
        }
        _ => {}
    }
    let destination = check_upload(tree, path, &conditions).await?;
    let upload = Upload::begin_at(tree, path, conditions, destination).await?;
    upload.file.write_data(0, &data).await?;
    upload.publish(record).await
}

/// Removes a file or a symlink. A path that ends with `/` removes a directory without files. With
/// `is_single_key`, other keys prevent that too, and a directory that stays loses its own key.
pub async fn delete_object(
    tree: &Tree,
    path: &ObjectPath,
    headers: &HeaderMap,
    is_single_key: bool,
) -> Result<()> {
    if Conditions::from_headers(headers, "").restricts_writes() {
        return Err(build_conditional_delete_error());
    }
    let (name, parent_names) = path.names.split_last().ok_or(Errno::AccessDenied)?;
    let parent = tree.resolve_without_symlinks(parent_names).await?;
    let inode = tree.find_child(&parent, name).await?.ok_or(Errno::NotFound)?;
    match (path.is_directory, inode.kind == FileKind::Directory) {
        (true, true) => match tree.remove_empty_tree(&parent, name, is_single_key).await {
            Err(error) if is_single_key && error.has_errno(&[Errno::NotEmpty]) => {
                tree.set_key(&inode, false).await
            }
            result => result,
        },
        (false, false) => tree.remove_name(&parent, name, false).await,
        (true, false) => Err(Errno::NotFound.into()),
        (false, true) => Err(Errno::IsDirectory.into()),
    }
}

pub fn build_conditional_delete_error() -> Error {
    Error::new(S3ErrorCode::NotImplemented, "conditional deletes are not supported")
}
