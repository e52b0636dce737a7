//! The names below the root, with the path resolution and permission checks that the kernel does for a
//! mount. Only this module and [`crate::files`] call the client library.

use std::collections::VecDeque;
use std::sync::Arc;

use s3s::S3ErrorCode;
use stripefold_client::{Client, DirectoryEntry, LookupReply, Remover};
use stripefold_protocol::metadata::{ExpectedState, NewInode, RenameMode, XattrCondition};
use stripefold_protocol::{
    Capability, EXECUTE_ACCESS, Errno, Feature, FileKind, Inode, InodeId, Name, READ_ACCESS,
    STICKY_BIT, UserCredentials, WRITE_ACCESS,
};

use crate::error::{Error, Result, allow_absent};
use crate::keys::Key;

/// Linux's limit.
const MAX_SYMLINK_COUNT: usize = 40;
/// Linux's `PATH_MAX`.
pub const MAX_PATH_LENGTH: usize = 4096;
const MAX_DEPTH: usize = MAX_PATH_LENGTH / 2;
const PAGE_ENTRY_COUNT: usize = 1024;
const UMASK: u16 = 0o022;
const KEY_XATTR: &str = "user.stripefold.key";

/// The root, as one user accesses it.
#[derive(Clone)]
pub struct Tree {
    pub(crate) client: Client,
    /// From the root of the certificate's subtree. The directory of that path can be replaced.
    root_names: Arc<[Name]>,
    pub user: UserCredentials,
    is_read_only: bool,
}

/// An inode, and the directories from the root to it.
#[derive(Clone)]
pub struct Location {
    pub inode: Arc<Inode>,
    ancestors: Vec<Arc<Inode>>,
}

impl Location {
    pub fn enter_child(&mut self, child: Arc<Inode>) {
        self.ancestors.push(std::mem::replace(&mut self.inode, child));
    }
}

fn refuse_path(message: &str) -> Error {
    Error::new(S3ErrorCode::AccessDenied, message)
}

impl Tree {
    /// Acts as the gateway itself. `names` start at the root of the certificate's subtree.
    pub async fn open_root(client: Client, names: &[Name]) -> Result<Self> {
        let (root_names, user) = (Arc::default(), UserCredentials::ROOT);
        let tree = Self { client, root_names, user, is_read_only: false };
        tree.resolve_directory(names).await?;
        Ok(Self { root_names: names.into(), ..tree }.to_gateway_user())
    }

    pub fn to_key_user(&self, key: &Key) -> Self {
        let user = self.client.get_scope().map_credentials(key.to_credentials());
        Self { user, is_read_only: key.is_read_only, ..self.clone() }
    }

    /// For the staging directory. The cluster still enforces the restrictions of the certificate.
    pub fn to_gateway_user(&self) -> Self {
        let id = self.client.get_scope().map_id(0);
        Self { user: UserCredentials { uid: id, gid: id, ..UserCredentials::ROOT }, ..self.clone() }
    }

    pub fn into_read_only(self) -> Self {
        Self { is_read_only: true, ..self }
    }

    pub fn check_access(&self, inode: &Inode, access: u16) -> Result<()> {
        if access & WRITE_ACCESS != 0 && self.is_read_only {
            return Err(Errno::ReadOnly.into());
        }
        Ok(self.user.check_access(&inode.get_access_rules(), access)?)
    }

    pub fn check_writable(&self, directory: &Inode) -> Result<()> {
        self.check_access(directory, WRITE_ACCESS | EXECUTE_ACCESS)
    }

    /// Unlike a lookup, it returns the current times of a directory.
    pub async fn get_inode(&self, id: InodeId) -> Result<Arc<Inode>> {
        Ok(self.client.get_attributes(id).await?.inode)
    }

    /// Fails unless the root's shard answers.
    pub async fn probe_root(&self) -> Result<()> {
        Ok(self.client.probe_inode(self.get_root().await?.inode.id).await.map(drop)?)
    }

    pub async fn get_root(&self) -> Result<Location> {
        let inode = self.client.get_walk_attributes(self.client.get_scope().root).await?;
        let tree = Self { root_names: Arc::default(), user: UserCredentials::ROOT, ..self.clone() };
        let mut location = Location { inode, ancestors: Vec::new() };
        for name in &*self.root_names {
            if allow_absent(tree.follow_name(&mut location, name).await)? != Some(true)
                || location.inode.kind != FileKind::Directory
            {
                let message = "the gateway's root is absent from the cluster";
                return Err(Error::new(S3ErrorCode::ServiceUnavailable, message));
            }
        }
        Ok(Location { inode: location.inode, ancestors: Vec::new() })
    }

    /// An inode of an image gets its `data_version`, and with it its ETag, when its shard stores it.
    pub async fn store_inode(&self, inode: Arc<Inode>) -> Result<Arc<Inode>> {
        if !inode.is_unstored() {
            return Ok(inode);
        }
        match self.client.probe_inode(inode.id).await {
            // Reads continue on full metadata disks.
            Err(error) if error.to_errno() == Errno::NoSpace => Ok(inode),
            result => Ok(result?),
        }
    }

    /// The staging directory of a gateway with any root.
    pub fn is_reserved(name: &Name) -> bool {
        stripefold_protocol::metadata::is_upload_directory_name(name)
    }

    /// Does not follow a symlink.
    pub async fn find_child(&self, directory: &Inode, name: &Name) -> Result<Option<Arc<Inode>>> {
        if Self::is_reserved(name) {
            let name = name.as_bytes().escape_ascii();
            return Err(refuse_path(&format!("the name {name} is reserved")));
        }
        self.find_any_child(directory, name).await
    }

    pub async fn find_any_child(
        &self,
        directory: &Inode,
        name: &Name,
    ) -> Result<Option<Arc<Inode>>> {
        if directory.kind != FileKind::Directory {
            return Err(Errno::NotDirectory.into());
        }
        self.check_access(directory, EXECUTE_ACCESS)?;
        match self.client.lookup(directory.id, name).await.map_err(Error::from) {
            Ok(LookupReply::Found(entry)) => Ok(Some(entry.attributes.inode)),
            Ok(LookupReply::Absent(_)) => Ok(None),
            // `directory` has been removed.
            Err(error) if error.has_errno(&[Errno::NotFound]) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Later lookups of `name` reflect each change that has been committed so far.
    pub async fn refresh_name(&self, directory: &Inode, name: &Name) -> Result<()> {
        allow_absent(self.client.lookup_uncached(directory.id, name).await.map_err(Error::from))
            .map(drop)
    }

    /// The directory from which a name is deleted. A client that deletes what it has listed would
    /// otherwise empty the target of a symlink.
    pub async fn resolve_without_symlinks(&self, names: &[Name]) -> Result<Arc<Inode>> {
        let mut inode = self.get_root().await?.inode;
        for name in names {
            inode = self.find_child(&inode, name).await?.ok_or(Errno::NotFound)?;
            match inode.kind {
                FileKind::Directory => {}
                FileKind::Symlink => return Err(refuse_path("a delete follows no symlink")),
                _ => return Err(Errno::NotFound.into()),
            }
        }
        Ok(inode)
    }

    /// Moves `location` to `name`, through symlinks that stay below the root. Returns false if `name`
    /// is absent, and fails with `NotFound` for a dangling symlink.
    pub async fn follow_name(&self, location: &mut Location, name: &Name) -> Result<bool> {
        // `None` stands for `..`.
        let (mut names, mut symlink_count) = (VecDeque::from([Some(name.clone())]), 0);
        while let Some(name) = names.pop_front() {
            let Some(name) = name else {
                self.check_access(&location.inode, EXECUTE_ACCESS)?;
                let parent = location.ancestors.pop();
                location.inode =
                    parent.ok_or_else(|| refuse_path("a symlink leads above the root"))?;
                continue;
            };
            let child = match self.find_child(&location.inode, &name).await? {
                Some(child) => child,
                None if symlink_count == 0 => return Ok(false),
                None => return Err(Errno::NotFound.into()),
            };
            if child.kind != FileKind::Symlink {
                location.enter_child(child);
                continue;
            }
            symlink_count += 1;
            if child.symlink_target.starts_with(b"/") || symlink_count > MAX_SYMLINK_COUNT {
                return Err(refuse_path("a symlink is absolute or part of a loop"));
            }
            for component in child.symlink_target.rsplit(|byte| *byte == b'/') {
                match component {
                    b"" | b"." => {}
                    b".." => names.push_front(None),
                    name => names.push_front(Some(Name::new(name)?)),
                }
            }
        }
        Ok(true)
    }

    /// Returns the longest prefix of `names` that exists, and the remaining names.
    pub async fn resolve_prefix<'a>(
        &self,
        mut names: &'a [Name],
    ) -> Result<(Location, &'a [Name])> {
        if names.len() > MAX_DEPTH {
            return Err(Errno::NameTooLong.into());
        }
        let mut location = self.get_root().await?;
        while let Some((name, rest)) = names.split_first()
            && self.follow_name(&mut location, name).await?
        {
            names = rest;
        }
        Ok((location, names))
    }

    pub async fn resolve_path(&self, names: &[Name]) -> Result<Location> {
        match self.resolve_prefix(names).await? {
            (location, []) => Ok(location),
            _ => Err(Errno::NotFound.into()),
        }
    }

    pub async fn resolve_directory(&self, names: &[Name]) -> Result<Location> {
        let location = self.resolve_path(names).await?;
        (location.inode.kind == FileKind::Directory)
            .then_some(location)
            .ok_or(Errno::NotDirectory.into())
    }

    pub fn describe_inode(&self, kind: FileKind, mode: u16) -> NewInode {
        NewInode { umask: UMASK, ..NewInode::new(kind, mode, self.user.uid, self.user.gid) }
    }

    pub async fn create_directory(
        &self,
        parent: &Inode,
        name: &Name,
        mode: u16,
    ) -> Result<Arc<Inode>> {
        self.check_writable(parent)?;
        let inode = self.describe_inode(FileKind::Directory, mode);
        Ok(self.client.make_node(parent.id, name, inode).await?.attributes.inode)
    }

    /// `mkdir -p`. Fails with `Stale` if a directory of the path is removed meanwhile.
    pub async fn create_directories(&self, names: &[Name]) -> Result<Arc<Inode>> {
        let (mut location, absent_names) = self.resolve_prefix(names).await?;
        for name in absent_names {
            while !self.follow_name(&mut location, name).await? {
                match self.create_directory(&location.inode, name, 0o777).await {
                    Err(error) if error.has_errno(&[Errno::Exists]) => {}
                    result => drop(result.map_err(Error::map_absent_to_stale)?),
                }
            }
        }
        (location.inode.kind == FileKind::Directory)
            .then_some(location.inode)
            .ok_or(Errno::NotDirectory.into())
    }

    /// Visits the entries in no particular order, without the reserved name.
    pub async fn scan_directory(
        &self,
        directory: &Inode,
        mut visit_entry: impl FnMut(DirectoryEntry),
    ) -> Result<()> {
        self.check_access(directory, READ_ACCESS | EXECUTE_ACCESS)?;
        let handle = self.client.open_directory(directory.id);
        scopeguard::defer!(self.client.release_directory(handle));
        let mut cookie = 0;
        loop {
            let page = self.client.read_directory(handle, cookie, PAGE_ENTRY_COUNT).await?;
            let Some(last_entry) = page.last() else { return Ok(()) };
            cookie = last_entry.cookie;
            page.into_iter()
                .filter(|entry| !Self::is_reserved(&entry.name))
                .for_each(&mut visit_entry);
        }
    }

    /// Fails with `Exists` if `name` is present.
    pub async fn link_file(&self, file: InodeId, directory: &Inode, name: &Name) -> Result<()> {
        self.check_writable(directory)?;
        self.client.link(file, directory.id, name).await?;
        self.sync_names().await
    }

    /// Fails with `WouldBlock` if the target has another mode, group or ACL than `previous`, or with
    /// `is_conditional` other bytes. It then also fails with `Stale` for another inode. Without
    /// `previous`, it fails with `Exists` if `name` is present.
    pub async fn replace_file(
        &self,
        source: (InodeId, &Name),
        (directory, name): (&Inode, &Name),
        previous: Option<&Inode>,
        is_conditional: bool,
    ) -> Result<()> {
        self.check_writable(directory)?;
        let mode = previous.map_or(RenameMode::NoReplace, |inode| {
            let data_version = is_conditional.then_some(inode.data_version);
            let state = ExpectedState { mode: inode.mode, data_version };
            match self.client.get_cluster().get_map().supports(Feature::AccessConditions) {
                true => RenameMode::ReplaceWithSameAccess(state, inode.compute_access_hash()),
                false => RenameMode::ReplaceUnchanged(state),
            }
        });
        let expected = previous.filter(|_| is_conditional).map(|inode| inode.id);
        let has_privilege = &|_: (_, &_), _: &_| self.user.has_capability(Capability::Fowner);
        let remover =
            Remover { uid: Some(self.user.uid), has_privilege, expected_directory: expected };
        self.client.rename_as([source, (directory.id, name)], mode, &remover).await?;
        self.sync_names().await
    }

    /// `unlink`, or `rmdir` if `is_directory` is set.
    pub async fn remove_name(
        &self,
        directory: &Inode,
        name: &Name,
        is_directory: bool,
    ) -> Result<()> {
        self.check_writable(directory)?;
        let has_privilege = &|_: (_, &_), _: &_| self.user.has_capability(Capability::Fowner);
        let remover = Remover { uid: Some(self.user.uid), has_privilege, expected_directory: None };
        self.client.remove_name_as((directory.id, name), is_directory, &remover).await?;
        self.sync_names().await
    }

    /// `rm -r`.
    pub async fn remove_tree(&self, directory: &Inode, name: &Name) -> Result<()> {
        self.check_writable(directory)?;
        let user = self.client.get_scope().map_credentials(self.user.clone());
        Ok(self.client.get_trees().remove_tree(directory.id, name, &user).await?)
    }

    /// True if an upload has named `directory` itself, which makes it an object of S3.
    pub async fn has_key(&self, directory: &Inode) -> Result<bool> {
        Ok(self.find_xattr(directory, KEY_XATTR).await?.is_some())
    }

    /// It changes nothing unless the user may set the extended attributes of `directory`.
    pub async fn set_key(&self, directory: &Inode, has_key: bool) -> Result<()> {
        let is_permitted = self.check_writable(directory).is_ok()
            && (directory.mode & STICKY_BIT == 0 || self.user.is_owner(directory.uid));
        if !is_permitted || self.has_key(directory).await? == has_key {
            return Ok(());
        }
        let (name, value) = (KEY_XATTR.as_bytes(), has_key.then_some(&[][..]));
        match self.client.set_xattr(directory.id, name, value, XattrCondition::None).await {
            Err(error) if error.to_errno() == Errno::NoData => Ok(()),
            result => Ok(result?),
        }
    }

    /// Removes a directory that holds only directories. Otherwise fails with `NotEmpty`, and removes
    /// nothing unless a file is created meanwhile. With `keeps_keys`, a subdirectory with a key counts as a file.
    pub async fn remove_empty_tree(
        &self,
        parent: &Arc<Inode>,
        name: &Name,
        keeps_keys: bool,
    ) -> Result<()> {
        self.check_writable(parent)?;
        let (mut directories, mut index) = (vec![(parent.clone(), name.clone())], 0);
        while let Some((parent, name)) = directories.get(index) {
            index += 1;
            let Some(directory) = self.find_child(parent, name).await? else { continue };
            if directory.kind != FileKind::Directory {
                return Err(Errno::NotDirectory.into());
            }
            let mut has_file = keeps_keys && index > 1 && self.has_key(&directory).await?;
            let add_entry = |entry: DirectoryEntry| {
                has_file |= entry.entry.kind != FileKind::Directory;
                directories.extend((!has_file).then(|| (directory.clone(), entry.name)));
            };
            self.scan_directory(&directory, add_entry).await?;
            if has_file {
                return Err(Errno::NotEmpty.into());
            }
        }
        for (parent, name) in directories.iter().rev() {
            allow_absent(self.remove_name(parent, name, true).await)?;
        }
        Ok(())
    }

    /// Makes the changes under write leases durable.
    async fn sync_names(&self) -> Result<()> {
        Ok(self.client.sync_directory(self.client.get_scope().root).await?)
    }
}
