//! The path resolution and permission checks that the kernel does for a mount.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustix::process::{getegid, geteuid, getgroups};
use stripefold_client::{Client, LookupReply};
use stripefold_protocol::{
    EXECUTE_ACCESS, Error, FileKind, Inode, InodeId, Name, READ_ACCESS, UserCredentials,
};

/// Linux's limit.
const MAX_SYMLINK_COUNT: usize = 40;
const PAGE_ENTRY_COUNT: usize = 1024;

#[derive(Clone)]
pub struct RemoteFiles {
    pub client: Client,
    pub user: UserCredentials,
}

pub fn split_path(path: &Path) -> Result<(&Path, Name)> {
    let (parent, name) = (path.parent().zip(path.file_name()))
        .with_context(|| format!("{path:?} does not end in a name"))?;
    Ok((parent, Name::new(name.as_bytes())?))
}

impl RemoteFiles {
    /// Acts as the user of this process.
    pub fn new(client: Client) -> Result<Self> {
        let user = UserCredentials {
            uid: geteuid().as_raw(),
            gid: getegid().as_raw(),
            groups: Some(getgroups()?.into_iter().map(|gid| gid.as_raw()).collect()),
            capabilities: if geteuid().is_root() { UserCredentials::ROOT.capabilities } else { 0 },
        };
        Ok(Self { user: client.get_scope().map_credentials(user), client })
    }

    pub fn check_access(&self, inode: &Inode, access: u16) -> Result<()> {
        Ok(self.user.check_access(&inode.get_access_rules(), access)?)
    }

    async fn look_up_name(&self, directory: InodeId, name: &Name) -> Result<Option<Arc<Inode>>> {
        Ok(match self.client.lookup(directory, name).await? {
            LookupReply::Found(entry) => Some(entry.attributes.inode),
            LookupReply::Absent(_) => None,
        })
    }

    /// The inode that has replaced `listed` under `name`, if both or neither are directories.
    /// Otherwise `listed`, so that the removal of `directory` cannot silently shorten an archive.
    pub async fn refresh_entry(
        &self,
        directory: InodeId,
        name: &Name,
        listed: Arc<Inode>,
    ) -> Result<Arc<Inode>> {
        let is_directory = |inode: &Inode| inode.kind == FileKind::Directory;
        match self.look_up_name(directory, name).await {
            Ok(Some(inode)) if is_directory(&inode) == is_directory(&listed) => Ok(inode),
            Ok(_) => Ok(listed),
            Err(error) => match error.downcast_ref() {
                // A removed `directory` is stale, or outside the certificate's subtree.
                Some(Error::Posix(_) | Error::Unauthorized { .. }) => Ok(listed),
                _ => Err(error),
            },
        }
    }

    /// Follows relative symlinks. The target of an absolute one is a path of some other machine.
    pub async fn resolve_path(&self, path: &Path) -> Result<Arc<Inode>> {
        let mut inode = self.client.get_attributes(self.client.get_scope().root).await?.inode;
        let (mut remaining_path, mut ancestors, mut symlink_count) = (path.to_owned(), vec![], 0);
        loop {
            let mut components = remaining_path.components();
            match components.next() {
                None => return Ok(inode),
                Some(Component::ParentDir) => {
                    inode = ancestors.pop().context("`..` leads above the root")?
                }
                Some(Component::Normal(name)) => {
                    ensure!(inode.kind == FileKind::Directory, "{name:?} is not in a directory");
                    (self.check_access(&inode, EXECUTE_ACCESS))
                        .with_context(|| format!("cannot look up {name:?}"))?;
                    let child = self.look_up_name(inode.id, &Name::new(name.as_bytes())?).await?;
                    let child = child.with_context(|| format!("{name:?} does not exist"))?;
                    if child.kind == FileKind::Symlink {
                        let target = Path::new(OsStr::from_bytes(&child.symlink_target));
                        symlink_count += 1;
                        ensure!(
                            target.is_relative() && symlink_count <= MAX_SYMLINK_COUNT,
                            "symlink {name:?} to {target:?} is absolute or part of a loop"
                        );
                        remaining_path = target.join(components);
                        continue;
                    }
                    ancestors.push(std::mem::replace(&mut inode, child));
                }
                Some(_) => {}
            }
            remaining_path = components.as_path().into();
        }
    }

    /// In order of name.
    pub async fn list_entries(&self, directory: &Inode) -> Result<Vec<(Name, Arc<Inode>)>> {
        self.check_access(directory, READ_ACCESS | EXECUTE_ACCESS)?;
        let (handle, mut entries, mut cookie) =
            (self.client.open_directory(directory.id), vec![], 0);
        loop {
            let page = self.client.read_directory(handle, cookie, PAGE_ENTRY_COUNT).await?;
            let Some(last_entry) = page.last() else { break };
            cookie = last_entry.cookie;
            for entry in page {
                let inode = self.look_up_name(directory.id, &entry.name).await?;
                entries.extend(inode.map(|inode| (entry.name, inode)));
            }
        }
        self.client.release_directory(handle);
        entries.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        Ok(entries)
    }
}
