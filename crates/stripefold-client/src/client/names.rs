//! Lookups and the operations that change names.

use std::sync::Arc;

use stripefold_protocol::metadata::{Effects, NewInode, Operation, RenameSource};
use stripefold_protocol::usage::Usage;
use stripefold_protocol::{
    DirectoryFlag, Entry, Errno, Error, FileKind, Inode, InodeId, Name, Result,
};

use super::Client;
use super::attributes::take_changed_inode;
use crate::cache::Partition;
use crate::quota::MovedName;
use crate::{EntryReply, LookupReply, OpenOptions, OpenReply, Validity};

/// How often a lookup repeats when the inode vanishes between the reads of entry and inode.
const MAX_LOOKUP_ATTEMPTS: usize = 3;

impl Client {
    pub async fn lookup(&self, directory: InodeId, name: &Name) -> Result<LookupReply> {
        let reply = match self.find_cached_name(directory, name) {
            Some(reply) => reply,
            None => {
                let attempt = || self.fetch_name(directory, name, true);
                Box::pin(self.0.metadata.context.follow_splits(attempt)).await?
            }
        };
        self.0.metadata.sessions.verify_locks_after_barrier().await?;
        if let LookupReply::Found(EntryReply { attributes, .. }) = &reply
            && attributes.inode.kind == FileKind::Directory
        {
            self.0.metadata.end_directory_lookup(attributes.inode.id);
        }
        Ok(reply)
    }

    /// Asks the shard even if a lease covers `name`.
    pub async fn lookup_uncached(&self, directory: InodeId, name: &Name) -> Result<LookupReply> {
        self.0.metadata.context.follow_splits(|| self.fetch_name(directory, name, false)).await
    }

    /// The result of `lookup`, if the name is present and no message is needed.
    pub fn lookup_cached(&self, directory: InodeId, name: &Name) -> Option<EntryReply> {
        match self.find_cached_name(directory, name)? {
            LookupReply::Found(reply) => Some(reply),
            LookupReply::Absent(_) => None,
        }
    }

    /// How long the kernel may cache that `name` refers to `entry`. Sends no message.
    pub fn find_name_validity(&self, directory: InodeId, name: &Name, entry: Entry) -> Validity {
        self.allow_kernel_name(
            self.0.metadata.cache.locate_name(directory, name),
            name,
            Some(entry),
        )
    }

    fn find_cached_name(&self, directory: InodeId, name: &Name) -> Option<LookupReply> {
        let metadata = &self.0.metadata;
        let partition = metadata.cache.locate_name(directory, name);
        let inode = match metadata
            .cache
            .access_shard(partition.shard, |cache| cache.find_name(partition, name))?
        {
            Some(entry) => Some(metadata.cache.find_inode(entry.inode)?),
            None => None,
        };
        Some(self.create_lookup_reply(partition, name, inode))
    }

    async fn fetch_name(
        &self,
        directory: InodeId,
        name: &Name,
        should_use_cache: bool,
    ) -> Result<LookupReply> {
        let metadata = &self.0.metadata;
        let partition = metadata.cache.locate_name(directory, name);
        let mut cached = metadata
            .cache
            .access_shard(partition.shard, |cache| cache.find_name(partition, name))
            .filter(|_| should_use_cache);
        if cached.is_none() && should_use_cache && partition.is_split {
            cached = metadata.mutations.find_reserved_name(directory, name).await.map(Some);
        }
        if let Some(Some(Entry { inode, kind: FileKind::Directory })) = cached {
            metadata.begin_directory_lookup(directory, inode).await;
        }
        for _ in 0..MAX_LOOKUP_ATTEMPTS {
            let found = match cached.take() {
                Some(entry) => entry.map(|entry| (entry, None)),
                None => metadata.fetch_name(partition, name).await?,
            };
            let inode = match found {
                None => None,
                Some((_, Some(inode))) => Some(inode),
                Some((entry, None)) => match metadata.get_named_inode(directory, entry).await {
                    Err(Error::Posix(Errno::Stale)) => continue,
                    result => Some(result?),
                },
            };
            return Ok(self.create_lookup_reply(partition, name, inode));
        }
        Err(Errno::Stale.into())
    }

    fn create_lookup_reply(
        &self,
        partition: Partition,
        name: &Name,
        inode: Option<Arc<Inode>>,
    ) -> LookupReply {
        match inode {
            Some(inode) => LookupReply::Found(self.create_entry_reply(partition, name, inode)),
            None => LookupReply::Absent(self.allow_kernel_name(partition, name, None)),
        }
    }

    pub(super) fn create_entry_reply(
        &self,
        partition: Partition,
        name: &Name,
        inode: Arc<Inode>,
    ) -> EntryReply {
        self.0.metadata.kernel_pins.pin_named_inode(&inode);
        if inode.is_relinked && inode.id.get_shard() == partition.shard {
            self.0.metadata.cache.access_shard(partition.shard, |cache| {
                cache.record_name_hint(&inode, (partition.directory, name))
            });
        }
        let entry = Entry { inode: inode.id, kind: inode.kind };
        let validity = self.allow_kernel_name(partition, name, Some(entry));
        EntryReply { attributes: self.create_attribute_reply(inode), validity }
    }

    fn allow_kernel_name(
        &self,
        partition: Partition,
        name: &Name,
        entry: Option<Entry>,
    ) -> Validity {
        let metadata = &self.0.metadata;
        let allow = |_| {
            metadata.cache.access_shard(partition.shard, |cache| {
                cache.allow_kernel_name(partition, name, entry)
            })
        };
        metadata.cache.get_kernel_cache().map(allow).unwrap_or_default()
    }

    /// Sends an operation to the shard that holds `name`.
    pub(super) async fn mutate_name(
        &self,
        directory: InodeId,
        name: &Name,
        create_operation: impl Fn() -> Operation,
    ) -> Result<Effects> {
        let metadata = &self.0.metadata;
        let attempt = || {
            metadata
                .mutations
                .mutate(metadata.cache.locate_name(directory, name).shard, create_operation())
        };
        metadata.context.follow_splits(attempt).await
    }

    /// mkdir, symlink and mknod. Applies [`NewInode::inherit_from`].
    pub async fn make_node(
        &self,
        directory: InodeId,
        name: &Name,
        inode: NewInode,
    ) -> Result<EntryReply> {
        let inode = self.apply_inheritance(directory, inode).await?;
        let inode = self.create_inode(directory, name, inode, true).await?;
        // A logged directory has version 0, and its leases and listing.
        if inode.kind == FileKind::Directory && inode.version > 0 {
            let (id, shard) = (inode.id, inode.id.get_shard());
            self.0.metadata.cache.access_shard(shard, |cache| {
                cache.insert_listing(
                    Partition { directory: id, shard, is_split: false },
                    &[],
                    inode.version,
                );
                cache.request_inode_leases(&inode);
            });
            if inode.has_flag(DirectoryFlag::AutomaticTree) {
                Box::pin(self.0.metadata.log.acquire_root_lease(id)).await;
            }
        }
        Ok(self.create_entry_reply(self.0.metadata.cache.locate_name(directory, name), name, inode))
    }

    /// Creates and opens a regular file. Fails with `Exists` if the name is present. The
    /// caller then looks the name up again, checks permissions and opens it.
    ///
    /// Under a write lease the file is durable only after `flush` or `fsync`, which report a
    /// failure of the create.
    pub async fn create(
        &self,
        directory: InodeId,
        name: &Name,
        inode: NewInode,
    ) -> Result<(EntryReply, OpenReply)> {
        self.create_and_open(directory, name, inode, false).await
    }

    /// Like [`Self::create`], but no other client can create the name too, as `O_EXCL` requires.
    /// Outside an owned tree it is therefore durable on return.
    pub async fn create_exclusively(
        &self,
        directory: InodeId,
        name: &Name,
        inode: NewInode,
    ) -> Result<(EntryReply, OpenReply)> {
        self.create_and_open(directory, name, inode, true).await
    }

    /// `O_TMPFILE`: creates and opens a regular file that has no name until [`Self::link`].
    pub async fn create_unlinked(
        &self,
        directory: InodeId,
        inode: NewInode,
    ) -> Result<(Arc<Inode>, OpenReply)> {
        let inode = self.restrict_new_inode(self.apply_inheritance(directory, inode).await?)?;
        let shard = match self.0.metadata.cache.get_partitions(directory) {
            Some(shards) => shards[self.get_runtime().generate_index(shards.len())],
            None => directory.get_shard(),
        };
        let start_time = self.get_runtime().now();
        let mut effects = self
            .0
            .metadata
            .mutations
            .mutate(shard, Operation::CreateUnlinked { directory, inode })
            .await?;
        let inode = effects.inodes.pop().map(Arc::new).ok_or_else(|| {
            Error::Corrupt(format!("the result of creating a file in {directory} lacks its inode"))
        })?;
        let options = OpenOptions { is_writable: true, should_truncate: false };
        let reply = self.0.open_files.add_handle(self.0.files.open(inode.clone()), options);
        Ok((inode, self.0.open_files.verify_open(reply, Some(start_time)).await?))
    }

    async fn create_and_open(
        &self,
        directory: InodeId,
        name: &Name,
        inode: NewInode,
        is_excluding: bool,
    ) -> Result<(EntryReply, OpenReply)> {
        if inode.kind != FileKind::Regular {
            return Err(Errno::InvalidArgument.into());
        }
        let metadata = &self.0.metadata;
        let inode = self.apply_inheritance(directory, inode).await?;
        let start_time = self.get_runtime().now();
        let inode = self.create_inode(directory, name, inode, is_excluding).await?;
        let entry = self.create_entry_reply(
            metadata.cache.locate_name(directory, name),
            name,
            inode.clone(),
        );
        let file = self.0.files.open(inode);
        let options = OpenOptions { is_writable: true, should_truncate: false };
        Ok((
            entry,
            self.0
                .open_files
                .verify_open(self.0.open_files.add_handle(file, options), Some(start_time))
                .await?,
        ))
    }

    /// Returns `inode` with what it inherits from `directory`.
    pub(super) async fn apply_inheritance(
        &self,
        directory: InodeId,
        inode: NewInode,
    ) -> Result<NewInode> {
        match self.0.metadata.get_parent_inode(directory).await {
            Err(Error::Posix(Errno::Stale)) => Err(Errno::NotFound.into()),
            parent => Ok(inode.inherit_from(&*parent?)),
        }
    }

    async fn create_inode(
        &self,
        directory: InodeId,
        name: &Name,
        inode: NewInode,
        is_excluding: bool,
    ) -> Result<Arc<Inode>> {
        let metadata = &self.0.metadata;
        let inode = self.restrict_new_inode(inode)?;
        let _quota_charge = self.reserve_name_quota(directory, name, Usage::ONE_INODE).await?;
        if let Some(logged) = metadata.log.log_create(directory, name, &inode, is_excluding) {
            return Ok(logged);
        }
        let is_write_lease_requested =
            inode.kind == FileKind::Directory && metadata.log.can_use_write_lease(directory);
        let create_operation = || match (name.clone(), inode.clone()) {
            (name, inode) if inode.kind == FileKind::Directory => {
                Operation::MakeDirectory { directory, name, inode, is_write_lease_requested }
            }
            (name, inode) => Operation::Create { directory, name, inode },
        };
        let effects = self.mutate_name(directory, name, create_operation).await?;
        let Partition { shard, is_split, .. } = metadata.cache.locate_name(directory, name);
        metadata.log.request_write_lease(shard, directory);
        let inode = take_created_inode(effects, directory, name)?;
        if is_split && is_excluding && inode.kind == FileKind::Regular {
            let source = RenameSource { directory, name: name.clone(), inode: inode.id };
            metadata.mutations.record_temporary_file(source);
        }
        Ok(inode)
    }

    /// Starts with `directory` itself, and ends at the last one that the certificate can read.
    pub async fn list_directory_ancestors(&self, directory: InodeId) -> Result<Vec<InodeId>> {
        let mut ancestors = Vec::new();
        self.0.metadata.visit_ancestors(directory, |inode| ancestors.push(inode.id)).await?;
        Ok(ancestors)
    }

    pub async fn link(
        &self,
        inode: InodeId,
        directory: InodeId,
        name: &Name,
    ) -> Result<EntryReply> {
        self.0.files.commit(inode).await?;
        let attributes = self.0.metadata.get_inode(inode).await?;
        let usage = self.compute_link_usage(&attributes, directory).await?;
        let quota_charge = self.reserve_name_quota(directory, name, usage).await?;
        scopeguard::defer!(self.0.files.record_move(Some(inode), None, directory));
        let target = Entry { inode, kind: attributes.kind };
        let create_operation = || Operation::Link { directory, name: name.clone(), target };
        let linked = match self.0.metadata.log.log_link(&attributes, directory, name) {
            Some(linked) => linked,
            None => {
                let effects = self.mutate_name(directory, name, create_operation).await?;
                take_changed_inode(effects, inode)?
            }
        };
        if !quota_charge.is_empty() {
            self.0.quotas.record_moved_names([MovedName {
                inode,
                source: None,
                target: directory,
            }]);
        }
        let partition = self.0.metadata.cache.locate_name(directory, name);
        Ok(self.create_entry_reply(partition, name, linked))
    }

    /// Under a write lease, this and [`Self::remove_directory`] return before their commit.
    pub async fn unlink(&self, directory: InodeId, name: &Name) -> Result<()> {
        self.remove_name((directory, name), false, None).await.map(drop)
    }

    pub async fn remove_directory(&self, directory: InodeId, name: &Name) -> Result<()> {
        self.remove_name((directory, name), true, None).await.map(drop)
    }

    /// Returns the changed inodes.
    pub(super) async fn remove_name(
        &self,
        (directory, name): (InodeId, &Name),
        is_directory: bool,
        expected_directory: Option<InodeId>,
    ) -> Result<Vec<Inode>> {
        let metadata = &self.0.metadata;
        self.commit_linked_file(directory, name).await;
        self.load_fallback_quotas((directory, name)).await;
        self.0.quotas.record_usage_release();
        let guess = self.guess_named_inode((directory, name));
        if let Some(inode) =
            metadata.log.log_removal(directory, name, is_directory, expected_directory).await
        {
            self.0.quotas.forget_moved_name(inode.id, directory);
            self.0.files.record_removed_name(
                directory,
                (inode.link_count == 0).then_some(inode.id).or(guess),
            );
            return Ok(vec![Arc::unwrap_or_clone(inode)]);
        }
        let create_operation = || match (name.clone(), expected_directory) {
            (name, Some(inode)) => {
                let entry = Entry { inode, kind: FileKind::Directory };
                Operation::RemoveExpected { directory, name, entry }
            }
            (name, _) if is_directory => Operation::RemoveDirectory { directory, name },
            (name, _) => Operation::Unlink { directory, name },
        };
        let inodes = self.mutate_name(directory, name, create_operation).await?.inodes;
        inodes.iter().for_each(|inode| self.0.quotas.forget_moved_name(inode.id, directory));
        let unnamed_ids = inodes.iter().filter(|inode| inode.link_count == 0).map(|inode| inode.id);
        self.0.files.record_removed_name(directory, unnamed_ids.chain(guess));
        Ok(inodes)
    }

    /// Call before `name` is removed. If its file keeps a name, a later commit of earlier writes would
    /// change the ctime again. The writer gets any error.
    pub(super) async fn commit_linked_file(&self, directory: InodeId, name: &Name) {
        let shard = self.0.metadata.cache.locate_name(directory, name).shard;
        let entry = self
            .0
            .metadata
            .cache
            .access_shard(shard, |cache| cache.get_last_known_entry(directory, name));
        if let Some(Entry { inode, .. }) = entry
            && self.0.files.is_dirty(inode)
            && self.get_open_attributes(inode).is_some_and(|reply| reply.inode.link_count > 1)
        {
            drop(Box::pin(self.0.files.commit(inode)).await);
        }
    }
}

pub(super) fn take_created_inode(
    effects: Effects,
    directory: InodeId,
    name: &Name,
) -> Result<Arc<Inode>> {
    let mut changes = effects.entries.iter();
    let change = changes.rfind(|change| change.directory == directory && change.name == *name);
    let entry = change.and_then(|change| change.entry).ok_or_else(|| {
        Error::Corrupt(format!("the result of creating {name:?} lacks its entry"))
    })?;
    take_changed_inode(effects, entry.inode)
}
