//! `files put`. The content is durable before it gets its name.

use std::fs::File;
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Result, ensure};
use stripefold_client::Remover;
use stripefold_fuse::commands::RecordDecoder;
use stripefold_protocol::metadata::{
    NewInode, PUT_PREFIX, RenameMode, TemporaryTree, TreeContent, format_staging_name,
};
use stripefold_protocol::{
    Capability, EXECUTE_ACCESS, Errno, Error, FileKind, InodeId, Name, PERMISSION_BITS,
    WRITE_ACCESS,
};

use super::remote::{RemoteFiles, split_path};
use crate::import::{
    SourceReader, check_not_removed, duplicate_named_directory, open_source, take_umask,
};
use crate::tree::create_transfer_progress;

const WRITE_LENGTH: u64 = 1 << 20;

pub async fn upload_path(
    files: &RemoteFiles,
    source: &Path,
    path: &Path,
    is_archive: bool,
) -> Result<()> {
    let source_path = source;
    let (source, (parent_path, name)) = (open_source(source)?, split_path(path)?);
    let parent = files.resolve_path(parent_path).await?;
    ensure!(parent.kind == FileKind::Directory, "{parent_path:?} is not a directory");
    files.check_access(&parent, WRITE_ACCESS | EXECUTE_ACCESS)?;
    let is_tree = is_archive || source.metadata()?.is_dir();
    // `split_path` drops a trailing `/` or `/.`.
    let last_component = path.as_os_str().as_bytes().rsplit(|byte| *byte == b'/').next();
    ensure!(
        is_tree || last_component == Some(name.as_bytes()),
        "{path:?} names a directory; append the name of the file"
    );
    match is_tree {
        true => upload_tree(files, source, source_path, (parent.id, name)).await,
        false => upload_file(files, source, (parent.id, name)).await,
    }
}

async fn upload_tree(
    files: &RemoteFiles,
    source: File,
    source_path: &Path,
    location: (InodeId, Name),
) -> Result<()> {
    let directory = duplicate_named_directory(&source, source_path)?;
    let mut import =
        files.client.get_trees().begin_import(location, files.user.clone(), take_umask()).await?;
    let (reader, mut decoder) = (SourceReader::spawn_thread(source)?, RecordDecoder::default());
    for batch in &reader.batches {
        decoder.add_input(&batch, &mut import).await?;
    }
    reader.join_thread()?;
    directory.iter().try_for_each(|directory| check_not_removed(directory, source_path))?;
    let tree = import.seal_image().await?;
    Ok(import.attach_tree(tree).await.map(drop)?)
}

/// A link cannot replace a name, so the file gets a temporary one first.
async fn replace_file(
    RemoteFiles { client, user }: &RemoteFiles,
    file: InodeId,
    target @ (directory, _): (InodeId, &Name),
) -> Result<()> {
    let staged_name = format_staging_name(PUT_PREFIX, rand::random());
    let staged_name = Name::new(staged_name.as_bytes())?;
    let replace_from = async |parent| {
        client.link(file, parent, &staged_name).await?;
        let has_privilege = &|_: (_, &_), _: &_| user.has_capability(Capability::Fowner);
        let remover = Remover { uid: Some(user.uid), has_privilege, expected_directory: None };
        let result =
            client.rename_as([(parent, &staged_name), target], RenameMode::Replace, &remover).await;
        if result.is_err() {
            client.unlink(parent, &staged_name).await?;
        }
        result.map(drop)
    };
    // The cluster removes a temporary tree if this process dies.
    let replace_from_tree = async {
        let tree = TemporaryTree { directory, name: staged_name.clone(), creator: user.clone() };
        let root = NewInode::new(FileKind::Directory, 0o700, user.uid, user.gid);
        let trees = client.get_trees();
        let staging = trees.create_temporary_tree(tree, TreeContent::EmptyDirectory(root)).await?;
        let result = replace_from(staging.get_root()).await;
        result.and(trees.remove_temporary_tree(&staging).await.map(drop))
    };
    match replace_from_tree.await {
        // A quota or a squashed certificate can permit another name, but no directory.
        Err(Error::Posix(Errno::QuotaExceeded | Errno::NotPermitted)) => {
            Ok(replace_from(directory).await?)
        }
        result => Ok(result?),
    }
}

async fn upload_file(files: &RemoteFiles, source: File, location: (InodeId, Name)) -> Result<()> {
    let (RemoteFiles { client, user }, (directory, name)) = (files, location);
    let metadata = Some(source.metadata()?).filter(|metadata| metadata.is_file());
    let mode = metadata.as_ref().map_or(0o666, |metadata| metadata.mode() as u16 & PERMISSION_BITS);
    let inode = NewInode::new(FileKind::Regular, mode, user.uid, user.gid);
    let inode = NewInode { umask: take_umask(), ..inode };
    let (inode, file) = client.create_unlinked(directory, inode).await?;
    let progress = create_transfer_progress(metadata.map(|metadata| metadata.len()));
    let (mut source, mut buffer, mut offset) = (progress.wrap_read(source), Vec::new(), 0);
    while source.by_ref().take(WRITE_LENGTH).read_to_end(&mut buffer)? > 0 {
        client.write(file.handle, offset, &buffer).await?;
        offset += buffer.len() as u64;
        buffer.clear();
    }
    client.fsync(file.handle).await?;
    match client.link(inode.id, directory, &name).await {
        Err(Error::Posix(Errno::Exists)) => {
            replace_file(files, inode.id, (directory, &name)).await?
        }
        result => drop(result?),
    }
    client.release(file.handle).await?;
    Ok(client.sync_directory(directory).await?)
}
