//! [`FileSystem`] directly on the client library, without a kernel mount. It makes the lookups and
//! permission checks that the kernel would, so that the cluster gets the requests of a mount.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use anyhow::Context;
use futures::{StreamExt, TryStreamExt};
use stripefold_client::{Client, FileHandle, LookupReply, OpenOptions};
use stripefold_platform::{Network, Runtime};
use stripefold_protocol::metadata::{NewInode, RenameMode};
use stripefold_protocol::{ClusterConfig, Errno, Error, FileKind, Inode, InodeId, Name, Result};

use crate::{FileSystem, OpenMode};

const CONCURRENT_CONNECT_COUNT: usize = 32;
const LISTING_PAGE_LENGTH: usize = 1024;

pub struct LibraryClient {
    client: Client,
}

/// Starts `count` clients, each with its own cache, sessions and connections.
pub async fn connect_clients(
    config: ClusterConfig,
    network: Arc<dyn Network>,
    count: usize,
) -> anyhow::Result<Vec<impl FileSystem>> {
    let runtime = Runtime::from_tokio(tokio::runtime::Handle::current());
    futures::stream::iter(0..count)
        .map(|_| Client::connect(runtime.clone(), network.clone(), config.clone()))
        .buffered(CONCURRENT_CONNECT_COUNT)
        .inspect_ok(Client::keep_sessions_open)
        .map_ok(|client| LibraryClient { client })
        .try_collect()
        .await
        .context("cannot connect to the cluster")
}

async fn convert_error<T>(operation: impl Future<Output = Result<T>>) -> io::Result<T> {
    operation.await.map_err(|error| match error {
        Error::Posix(errno) => io::Error::from_raw_os_error(errno as i32),
        error => io::Error::other(error),
    })
}

fn describe_inode(kind: FileKind, mode: u16) -> NewInode {
    let (uid, gid) = (rustix::process::getuid().as_raw(), rustix::process::getgid().as_raw());
    NewInode::new(kind, mode, uid, gid)
}

impl LibraryClient {
    async fn find_entry(&self, directory: InodeId, name: &Name) -> Result<Option<Arc<Inode>>> {
        self.client.get_needed_attributes(directory, std::future::ready(false)).await?;
        Ok(match self.client.lookup(directory, name).await? {
            LookupReply::Found(entry) => Some(entry.attributes.inode),
            LookupReply::Absent(_) => None,
        })
    }

    async fn resolve_directory(&self, path: &str) -> Result<InodeId> {
        let mut id = InodeId::ROOT;
        for name in path.split_terminator('/') {
            id =
                self.find_entry(id, &Name::new(name.as_bytes())?).await?.ok_or(Errno::NotFound)?.id;
        }
        Ok(id)
    }

    /// Returns the parent, the last name and its inode.
    async fn resolve_path(&self, path: &str) -> Result<(InodeId, Name, Option<Arc<Inode>>)> {
        let (parent, name) = path.rsplit_once('/').unwrap_or(("", path));
        let (parent, name) = (self.resolve_directory(parent).await?, Name::new(name.as_bytes())?);
        let inode = self.find_entry(parent, &name).await?;
        Ok((parent, name, inode))
    }
}

impl FileSystem for LibraryClient {
    type File = (FileHandle, OpenMode);

    const IS_BLOCKING: bool = false;

    async fn create_directory(&self, path: &str) -> io::Result<()> {
        let (parent, name, _) = convert_error(self.resolve_path(path)).await?;
        let inode = describe_inode(FileKind::Directory, 0o755);
        match convert_error(self.client.make_node(parent, &name, inode)).await {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            result => result.map(drop),
        }
    }

    async fn remove_directory(&self, path: &str) -> io::Result<()> {
        let (parent, name, _) = convert_error(self.resolve_path(path)).await?;
        convert_error(self.client.remove_directory(parent, &name)).await
    }

    async fn list_directory(&self, path: &str) -> io::Result<Vec<(String, bool)>> {
        let handle = self.client.open_directory(convert_error(self.resolve_directory(path)).await?);
        let listing = convert_error(async {
            let (mut names, mut cookie) = (Vec::new(), 0);
            loop {
                let page = self.client.read_directory(handle, cookie, LISTING_PAGE_LENGTH).await?;
                let Some(last) = page.last() else { return Ok(names) };
                cookie = last.cookie;
                names.extend(page.iter().map(|item| {
                    let name = String::from_utf8_lossy(item.name.as_bytes()).into_owned();
                    (name, item.entry.kind == FileKind::Directory)
                }));
            }
        });
        let result = listing.await;
        self.client.release_directory(handle);
        result
    }

    async fn get_size(&self, path: &str) -> io::Result<Option<u64>> {
        Ok(convert_error(self.resolve_path(path)).await?.2.map(|inode| inode.size))
    }

    async fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        let (source_parent, source, _) = convert_error(self.resolve_path(source)).await?;
        let (target_parent, target, _) = convert_error(self.resolve_path(target)).await?;
        let mode = RenameMode::Replace;
        convert_error(self.client.rename(source_parent, &source, target_parent, &target, mode))
            .await
    }

    async fn remove_file(&self, path: &str) -> io::Result<()> {
        let (parent, name, _) = convert_error(self.resolve_path(path)).await?;
        convert_error(self.client.unlink(parent, &name)).await
    }

    async fn open_file(&self, path: &str, mode: OpenMode) -> io::Result<Self::File> {
        let (parent, name, inode) = convert_error(self.resolve_path(path)).await?;
        let reply = convert_error(async {
            if matches!(mode, OpenMode::Create | OpenMode::CreateForAppend) {
                let inode = describe_inode(FileKind::Regular, 0o644);
                return Ok(self.client.create(parent, &name, inode).await?.1);
            }
            let inode = inode.ok_or(Errno::NotFound)?;
            let options =
                OpenOptions { is_writable: mode == OpenMode::Update, ..Default::default() };
            self.client.open(inode.id, options).await
        });
        Ok((reply.await?.handle, mode))
    }

    async fn read_at(
        &self,
        file: &Self::File,
        offset: u64,
        buffer: &mut [u8],
    ) -> io::Result<usize> {
        let data = convert_error(self.client.read(file.0, offset, buffer.len())).await?;
        buffer[..data.len()].copy_from_slice(&data);
        Ok(data.len())
    }

    async fn write_at(&self, file: &Self::File, offset: u64, data: &[u8]) -> io::Result<()> {
        match file.1 {
            OpenMode::CreateForAppend => convert_error(self.client.append(file.0, data)).await,
            _ => convert_error(self.client.write(file.0, offset, data)).await,
        }
    }

    async fn sync_file(&self, file: &Self::File) -> io::Result<()> {
        convert_error(self.client.fsync(file.0)).await
    }

    async fn close_file(&self, file: Self::File) -> io::Result<()> {
        let flushed = convert_error(self.client.flush(file.0, 0)).await;
        flushed.and(convert_error(self.client.release(file.0)).await)
    }

    async fn shut_down(&self) -> io::Result<()> {
        convert_error(self.client.shut_down()).await
    }
}
