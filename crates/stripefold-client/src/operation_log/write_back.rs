//! The calls that return before their commit. Each returns `None` if the caller has to commit it.

use std::sync::Arc;

use stripefold_protocol::metadata::{AttributeChanges, LeaseKey, NewInode, Owners, RenameMode};
use stripefold_protocol::{
    FileKind, Inode, InodeId, Name, Permission, Scope, SecurityXattr, ShardId, Timestamp,
};

use super::OperationLog;
use crate::cache::{Partition, ShardCache};

/// Cached parents can form a cycle.
const MAX_PATH_LENGTH: usize = 256;

impl OperationLog {
    fn is_write_back_enabled(&self) -> bool {
        self.context.cluster.get_settings().exclusive_leases
    }

    fn get_scope(&self) -> Scope {
        self.context.cluster.get_rpc().get_scope()
    }

    pub fn can_use_write_lease(&self, directory: InodeId) -> bool {
        self.is_write_back_enabled()
            && self.cache.access_shard(directory.get_shard(), |cache| cache.seems_owned(directory))
    }

    /// A change of any ancestor can end a restricted client's access, and recalls no lease below it. The
    /// shard would refuse the log, so the leases of the whole path have to show the access.
    fn is_path_permitted(&self, mut directory: InodeId) -> bool {
        let scope = self.get_scope();
        if !scope.needs_capabilities() {
            return true;
        }
        for _ in 0..MAX_PATH_LENGTH {
            let Some(inode) = self.cache.find_inode(directory) else { break };
            if scope.check_permission(&inode, Permission::Search).is_err() {
                break;
            }
            if [scope.root, InodeId::ROOT].contains(&directory) {
                return directory == scope.root;
            }
            directory = inode.parent;
        }
        false
    }

    /// The shard checks a request before it applies any of its operations, so a squashed client logs no
    /// change of an inode whose permissions depend on them.
    fn is_inode_permitted(&self, inode: &Inode) -> bool {
        let is_privileged =
            inode.uid == 0 || inode.gid == 0 || inode.security.has_value(SecurityXattr::Capability);
        let directory = if inode.kind == FileKind::Directory { inode.id } else { inode.parent };
        !(self.get_scope().is_root_squashed && is_privileged) && self.is_path_permitted(directory)
    }

    /// A new name can announce that the preceding changes are done, so it must not outlive them.
    fn can_log_new_name(&self, Partition { directory, shard, .. }: Partition) -> bool {
        self.cache.access_shard(shard, |cache| cache.has_lease(LeaseKey::Exclusive(directory)))
            && self.list_preceding_marks(shard).is_empty()
            && self.sessions.find_fence().is_none()
            && self.is_path_permitted(directory)
    }

    /// `is_excluding` if the caller relies on being the only creator.
    pub fn log_create(
        &self,
        directory: InodeId,
        name: &Name,
        inode: &NewInode,
        is_excluding: bool,
    ) -> Option<Arc<Inode>> {
        let partition = self.cache.locate_name(directory, name);
        let claim_guard = is_excluding.then(|| self.claim_lock.lock());
        // The root of a nested tree goes to the shard that its creator selects.
        let can_log = (inode.kind != FileKind::Directory || inode.device == 0)
            && inode.validate().is_ok()
            && self.can_log_new_name(partition)
            && self.sessions.try_reserve_create(partition.shard);
        let log = |cache: &mut ShardCache| {
            cache.log_create(
                (partition, name),
                inode,
                is_excluding,
                self.context.clock.choose_time(),
            )
        };
        let create = can_log.then(|| self.cache.access_shard(partition.shard, log))??;
        drop(claim_guard);
        self.cache.refresh_directory_times(directory);
        metrics::counter!("stripefold_client_deferred_creates_total").increment(1);
        Some(create)
    }

    pub fn log_link(&self, inode: &Inode, directory: InodeId, name: &Name) -> Option<Arc<Inode>> {
        let partition = self.cache.locate_name(directory, name);
        let log = |cache: &mut ShardCache| {
            cache.log_link(inode.id, (partition, name), self.context.clock.choose_time())
        };
        let claim_guard = self.claim_lock.lock();
        let can_log = partition.shard == inode.id.get_shard()
            && self.can_log_new_name(partition)
            && self.is_inode_permitted(inode)
            && self.sessions.try_reserve_create(partition.shard);
        let linked = can_log.then(|| self.cache.access_shard(partition.shard, log)).flatten();
        drop(claim_guard);
        if linked.is_none() {
            self.request_write_lease(partition.shard, directory);
            return None;
        }
        self.cache.refresh_directory_times(directory);
        metrics::counter!("stripefold_client_logged_changes_total").increment(1);
        linked
    }

    /// `names` are the source and the target.
    pub fn log_rename(&self, names: [(InodeId, &Name); 2], mode: RenameMode) -> Option<()> {
        let [source, target] =
            names.map(|(directory, name)| (self.cache.locate_name(directory, name), name));
        let shard = source.0.shard;
        let log = |cache: &mut ShardCache| {
            let time = self.context.clock.choose_time();
            cache.log_rename([source, target], mode, time)
        };
        let claim_guard = self.claim_lock.lock();
        let can_log = target.0.shard == shard
            && self.can_log_new_name(target.0)
            && self.is_path_permitted(source.0.directory);
        let is_logged = can_log && self.cache.access_shard(shard, log).is_some();
        drop(claim_guard);
        if !is_logged {
            [source, target]
                .iter()
                .for_each(|(part, _)| self.request_write_lease(part.shard, part.directory));
            return None;
        }
        names.iter().for_each(|(directory, _)| self.cache.refresh_directory_times(*directory));
        metrics::counter!("stripefold_client_logged_changes_total").increment(1);
        Some(())
    }

    pub async fn log_removal(
        &self,
        directory: InodeId,
        name: &Name,
        is_directory: bool,
        expected_inode: Option<InodeId>,
    ) -> Option<Arc<Inode>> {
        self.is_path_permitted(directory).then_some(())?;
        let partition = self.cache.locate_name(directory, name);
        let log = |cache: &mut ShardCache, time| {
            if let Some(expected) = expected_inode {
                cache.find_name(partition, name)?.filter(|entry| entry.inode == expected)?;
            }
            cache.log_removal(partition, name, is_directory, time)
        };
        let inode = self.log_change(partition.shard, directory, log).await?;
        self.cache.refresh_directory_times(directory);
        Some(inode)
    }

    pub async fn log_attributes(
        &self,
        id: InodeId,
        changes: AttributeChanges,
        owners: Option<Owners>,
    ) -> Option<Arc<Inode>> {
        let inode = self.cache.find_inode(id).filter(|inode| self.is_inode_permitted(inode))?;
        let directory = inode.get_lease_key()?.get_directory();
        let log = |cache: &mut ShardCache, time| cache.log_attributes(id, changes, owners, time);
        self.log_change(id.get_shard(), directory, log).await
    }

    /// See [`ShardCache::log_data_lease`].
    pub fn log_data_lease(&self, id: InodeId) -> Option<(u64, Arc<Inode>)> {
        let can_log =
            self.cache.find_inode(id).is_some_and(|inode| self.is_inode_permitted(&inode));
        let log =
            |cache: &mut ShardCache| cache.log_data_lease(id, self.context.clock.choose_time());
        can_log.then(|| self.cache.access_shard(id.get_shard(), log))?
    }

    /// Runs `log`, and once more after waiting for room in the log or for the lease of `directory`.
    async fn log_change<T>(
        &self,
        shard: ShardId,
        directory: InodeId,
        log: impl Fn(&mut ShardCache, Timestamp) -> Option<T>,
    ) -> Option<T> {
        if !self.is_write_back_enabled() {
            return None;
        }
        let attempt = |cache: &mut ShardCache| {
            cache.record_removal(directory);
            log(cache, self.context.clock.choose_time())
        };
        let mut result = self.cache.access_shard(shard, attempt);
        if result.is_none() {
            self.drain_log(shard, ShardCache::find_room_mark).await.ok()?;
            self.cache.wait_for_lease(shard, LeaseKey::Exclusive(directory)).await;
            result = self
                .cache
                .access_shard(shard, |cache| log(cache, self.context.clock.choose_time()));
        }
        match result {
            Some(_) => metrics::counter!("stripefold_client_logged_changes_total").increment(1),
            None => self.request_write_lease(shard, directory),
        }
        result
    }

    /// Waits briefly for the write lease of `root`, so that the first change in its tree is logged.
    pub async fn acquire_root_lease(&self, root: InodeId) {
        self.request_write_lease(root.get_shard(), root);
        self.cache.wait_for_lease(root.get_shard(), LeaseKey::Exclusive(root)).await;
    }

    pub fn request_write_lease(&self, shard: ShardId, directory: InodeId) {
        if self.is_write_back_enabled() {
            self.cache.access_shard(shard, |cache| cache.request_write_lease(directory));
        }
    }
}
