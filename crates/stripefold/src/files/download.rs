//! `files get`: writes the content of a file, or a tree as a pax archive.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::fs::{File, Permissions};
use std::io::{BufWriter, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, stream};
use stripefold_client::{FileHandle, OpenOptions};
use stripefold_protocol::metadata::{is_private_mode, is_staging_name};
use stripefold_protocol::{FileKind, Inode, InodeId, Name, PERMISSION_BITS, READ_ACCESS};
use tar_core::builder::EntryBuilder;
use tar_core::{EntryType, HEADER_SIZE};

use super::remote::RemoteFiles;
use crate::tree::create_transfer_progress;

const READ_LENGTH: u64 = 1 << 20;
const MAX_PREFETCHED_FILE_COUNT: usize = 64;

/// A regular file `output` appears whole or not at all.
pub async fn download_path(files: &RemoteFiles, path: &Path, output: &Path) -> Result<()> {
    let inode = files.resolve_path(path).await?;
    if output.as_os_str() == "-" {
        let output = std::io::stdout().as_fd().try_clone_to_owned()?;
        return write_output(files, inode, &output.into()).await;
    }
    if output.symlink_metadata().is_ok_and(|metadata| !metadata.is_file()) {
        return write_output(files, inode, &File::create(output)?).await;
    }
    let mode = if inode.kind == FileKind::Regular { inode.mode & PERMISSION_BITS } else { 0o666 };
    let file = (tempfile::Builder::new().permissions(Permissions::from_mode(mode.into())))
        .tempfile_in(output.with_file_name("."))?;
    write_output(files, inode, file.as_file()).await?;
    file.as_file().sync_all()?;
    Ok(file.persist(output).map(drop)?)
}

async fn write_output(files: &RemoteFiles, inode: Arc<Inode>, output: &File) -> Result<()> {
    let is_file = inode.kind == FileKind::Regular;
    ensure!(is_file || inode.kind == FileKind::Directory, "it is a special file");
    let progress = create_transfer_progress(is_file.then_some(inode.size));
    let mut output = BufWriter::with_capacity(READ_LENGTH as usize, progress.wrap_write(output));
    match is_file {
        true => {
            Member::open_inode(files.clone(), inode).await?.copy_content(files, &mut output).await?
        }
        false => {
            Archive { files, output: &mut output, linked_paths: HashMap::new() }
                .write_tree(inode)
                .await?
        }
    }
    Ok(output.flush()?)
}

struct Member {
    inode: Arc<Inode>,
    xattrs: Vec<(Bytes, Bytes)>,
    /// The handle of a regular file, and its first bytes.
    content: Option<(FileHandle, Bytes)>,
}

impl Member {
    /// `location` is the directory and the name under which `inode` was listed.
    async fn open_entry(
        files: RemoteFiles,
        location: Option<(InodeId, Name)>,
        mut inode: Arc<Inode>,
    ) -> Result<Self> {
        if let Some((directory, name)) = location {
            inode = files.refresh_entry(directory, &name, inode).await?;
        }
        Self::open_inode(files, inode).await
    }

    async fn open_inode(files: RemoteFiles, mut inode: Arc<Inode>) -> Result<Self> {
        let (client, mut xattrs, mut content) = (&files.client, Vec::new(), None);
        if inode.kind == FileKind::Regular {
            files.check_access(&inode, READ_ACCESS)?;
            let handle = client.open(inode.id, OpenOptions::default()).await?.handle;
            client.record_access(handle)?;
            inode = client.get_open_attributes(inode.id).map_or(inode, |reply| reply.inode);
            let length = inode.size.min(READ_LENGTH) as usize;
            content = Some((handle, client.read(handle, 0, length).await?));
        }
        if inode.has_xattrs || inode.security.count_bytes() > 0 {
            for name in client.list_xattrs(inode.id).await? {
                if files.user.uid == 0 || !name.starts_with(b"trusted.") {
                    xattrs.push((name.clone(), client.get_xattr(inode.id, &name).await?));
                }
            }
        }
        Ok(Self { inode, xattrs, content })
    }

    async fn copy_content(self, files: &RemoteFiles, output: &mut dyn Write) -> Result<()> {
        let Some((handle, bytes)) = self.content else { return Ok(()) };
        output.write_all(&bytes)?;
        let (mut offset, size) = (bytes.len() as u64, self.inode.size);
        while offset < size {
            let length = (size - offset).min(READ_LENGTH) as usize;
            let bytes = files.client.read(handle, offset, length).await?;
            ensure!(
                bytes.len() == length,
                "it was truncated from {size} bytes during the transfer"
            );
            output.write_all(&bytes)?;
            offset += length as u64;
        }
        Ok(files.client.release(handle).await?)
    }

    /// Lacks the path, and what depends on the kind.
    fn build_header(&self) -> Result<EntryBuilder> {
        let (inode, mut header) = (&self.inode, EntryBuilder::new_ustar());
        header.mode(inode.mode.into())?.uid(inode.uid.into())?.gid(inode.gid.into())?;
        let (sign, time) = (if inode.mtime.0 < 0 { "-" } else { "" }, inode.mtime.0.unsigned_abs());
        let (seconds, nanoseconds) = (time / 1_000_000_000, time % 1_000_000_000);
        header.mtime(u32::try_from(seconds).unwrap_or_default().into())?;
        header.add_pax("mtime", format!("{sign}{seconds}.{nanoseconds:09}"));
        let device = inode.get_device_number().into();
        header.device(rustix::fs::major(device), rustix::fs::minor(device))?;
        for (name, value) in &self.xattrs {
            let name = str::from_utf8(name)
                .with_context(|| format!("the name of extended attribute {name:?} is not UTF-8"))?;
            let name = name.replace('%', "%25").replace('=', "%3D");
            header.add_pax(&format!("SCHILY.xattr.{name}"), value);
        }
        Ok(header)
    }
}

struct Archive<'a> {
    files: &'a RemoteFiles,
    output: &'a mut dyn Write,
    /// The first path of each file with several links.
    linked_paths: HashMap<InodeId, Vec<u8>>,
}

impl Archive<'_> {
    async fn write_tree(mut self, root: Arc<Inode>) -> Result<()> {
        let result = self.write_directories(root).await;
        // GNU tar accepts an archive without its end marker, but reports an invalid header.
        let trailer = [if result.is_ok() { 0 } else { u8::MAX }; 2 * HEADER_SIZE];
        result.and(self.output.write_all(&trailer).map_err(Into::into))
    }

    async fn write_directories(&mut self, root: Arc<Inode>) -> Result<()> {
        let (files, mut stack) = (self.files, vec![(b".".to_vec(), None, root)]);
        while let Some((path, location, mut directory)) = stack.pop() {
            let describe_failure = |path: &[u8]| format!("cannot add \"{}\"", path.escape_ascii());
            if let Some((parent, name)) = location {
                directory = (files.refresh_entry(parent, &name, directory).await)
                    .with_context(|| describe_failure(&path))?;
            }
            let entries =
                files.list_entries(&directory).await.with_context(|| describe_failure(&path))?;
            let (subdirectories, others): (Vec<_>, Vec<_>) = (entries.into_iter())
                .filter(|(name, inode)| {
                    let is_directory = inode.kind == FileKind::Directory;
                    !(is_directory && is_private_mode(inode.mode) && is_staging_name(name))
                })
                .map(|(name, inode)| {
                    ([&path[..], b"/", name.as_bytes()].concat(), Some((directory.id, name)), inode)
                })
                .partition(|(_, _, inode)| inode.kind == FileKind::Directory);
            stack.extend(subdirectories.into_iter().rev());
            // Tasks, because nothing polls the stream while `output` blocks.
            let open_member = |(path, location, inode)| {
                let open = Member::open_entry(files.clone(), location, inode);
                files.client.get_runtime().spawn_scoped(async { (path, open.await) })
            };
            let members = stream::iter([(path, None, directory)].into_iter().chain(others));
            let mut members = members.map(open_member).buffered(MAX_PREFETCHED_FILE_COUNT);
            while let Some((path, member)) = members.next().await {
                let result = async { self.write_member(&path, member?).await }.await;
                result.with_context(|| describe_failure(&path))?;
            }
        }
        Ok(())
    }

    async fn write_member(&mut self, path: &[u8], mut member: Member) -> Result<()> {
        let (inode, mut header) = (member.inode.clone(), member.build_header()?);
        let mut entry_type = match inode.kind {
            FileKind::Regular => EntryType::Regular,
            FileKind::Directory => EntryType::Directory,
            FileKind::Symlink => EntryType::Symlink,
            FileKind::Fifo => EntryType::Fifo,
            FileKind::CharacterDevice => EntryType::Char,
            FileKind::BlockDevice => EntryType::Block,
            // The format has no type for it.
            FileKind::Socket => return Ok(()),
        };
        let mut link_target = &inode.symlink_target[..];
        if inode.kind != FileKind::Directory && inode.link_count > 1 {
            match self.linked_paths.entry(inode.id) {
                Entry::Vacant(entry) => drop(entry.insert_entry(path.into())),
                Entry::Occupied(entry) => {
                    (entry_type, link_target) = (EntryType::Link, entry.into_mut())
                }
            }
        }
        if let Some((handle, _)) = member.content.take_if(|_| entry_type == EntryType::Link) {
            self.files.client.release(handle).await?;
        }
        let size = if entry_type == EntryType::Regular { inode.size } else { 0 };
        header.path(path).entry_type(entry_type).link_name(link_target).size(size)?;
        self.output.write_all(&header.finish_bytes())?;
        member.copy_content(self.files, self.output).await?;
        let padding_length = size.next_multiple_of(HEADER_SIZE as u64) - size;
        Ok(self.output.write_all(&[0; HEADER_SIZE][..padding_length as usize])?)
    }
}
