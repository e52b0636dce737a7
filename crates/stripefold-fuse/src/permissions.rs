//! Makes a permission check use the mode and owner that another mount has set.
//!
//! The kernel ignores a GETATTR reply that a write, a notification or an older reply has overtaken, and
//! checks against its old attributes. So a GETATTR with new permissions is answered only after a helper
//! has seen them in the kernel's inode.

mod table;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stripefold_client::{AttributeReply, Permissions, get_permissions};
use stripefold_coherence::KernelId;
use stripefold_protocol::{Inode, Result, Timestamp};

pub use self::table::PermissionRecords;
use crate::adapter::Adapter;
use crate::dispatch::Caller;
use crate::kernel_size::KernelSize;
use crate::link_counts::KernelLinkCount;

#[derive(Clone, Serialize, Deserialize)]
pub struct PermissionRecord {
    /// Those in the last reply.
    sent: Permissions,
    /// The number of changes of `sent`.
    version: u64,
    /// The last version that the kernel is known to have applied.
    applied_version: u64,
    /// An owner check under the inode lock can have used other owners than those in `sent`.
    #[serde(default)]
    has_remote_chown: bool,
    /// The latest version and ctime in any reply, with its user and group.
    #[serde(skip)]
    latest_owners: Option<((u64, Timestamp), (u32, u32))>,
    /// The replies that the kernel has not forgotten.
    lookup_count: u64,
    #[serde(default)]
    pub size: KernelSize,
    #[serde(skip)]
    pub link_count: KernelLinkCount,
}

/// The permissions, size and link count of each inode that the kernel holds.
#[derive(Default)]
pub struct KernelPermissions(pub Mutex<PermissionRecords>);

impl KernelPermissions {
    /// Call it for each reply with `inode`. The kernel always applies the first.
    pub fn record_reply(&self, id: KernelId, inode: &Inode, lookup_count: u64) {
        let (mut records, sent) = (self.0.lock(), get_permissions(inode));
        let record = records.ensure_record(id, || {
            // Only a lookup creates an inode. Any other reply is for one from before a restart.
            let size =
                if lookup_count > 0 { KernelSize::new(inode.size) } else { KernelSize::default() };
            let link_count =
                KernelLinkCount::new(if lookup_count > 0 { inode.link_count } else { 0 });
            Box::new(PermissionRecord {
                sent,
                version: 0,
                applied_version: 0,
                has_remote_chown: false,
                latest_owners: None,
                lookup_count: 0,
                size,
                link_count,
            })
        });
        let (_, uid, gid) = record.sent;
        let latest = record.latest_owners.get_or_insert((Default::default(), (uid, gid)));
        let current = ((inode.version, inode.ctime), (inode.uid, inode.gid));
        // The kernel discards a reply that an own `chown` or a helper's refresh has overtaken.
        if current.0 >= latest.0 {
            record.has_remote_chown |= std::mem::replace(latest, current).1 != current.1;
        }
        record.version += u64::from(std::mem::replace(&mut record.sent, sent) != sent);
        record.lookup_count += lookup_count;
    }

    /// The kernel applies the reply to a `chmod` or `chown` before that call returns.
    pub fn record_own_change(&self, id: KernelId, inode: &Inode) {
        if let Some(version) = self.find_unapplied_version(id, inode) {
            self.confirm_version(id, version);
        }
        self.access_record(id, |record| record.has_remote_chown = false);
    }

    /// The version of `inode`, if a check under the inode lock can have used other owners.
    pub fn find_unconfirmed_owners(&self, id: KernelId, inode: &Inode) -> Option<u64> {
        self.record_reply(id, inode, 0);
        self.access_record(id, |record| record.has_remote_chown.then_some(record.version))
    }

    /// The kernel has applied `version`, and each check that precedes that has released the inode lock.
    pub fn confirm_owners(&self, id: KernelId, version: u64) {
        self.confirm_version(id, version);
        self.access_record(id, |record| record.has_remote_chown &= record.version != version);
    }

    /// If true, an entry with `id` gets no attribute timeout, so that a GETATTR confirms the owners.
    pub fn has_unapplied_owners(&self, id: KernelId) -> bool {
        self.access_record(id, |record| {
            record.has_remote_chown && record.applied_version < record.version
        })
    }

    pub fn forget_inode(&self, id: KernelId, lookup_count: u64) {
        let mut records = self.0.lock();
        match records.find_record(id) {
            Some(record) if record.lookup_count > lookup_count => {
                record.lookup_count -= lookup_count
            }
            _ => records.remove_record(id),
        }
    }

    /// Returns the default if the kernel does not hold `id`.
    pub fn access_record<T: Default>(
        &self,
        id: KernelId,
        access: impl FnOnce(&mut PermissionRecord) -> T,
    ) -> T {
        self.0.lock().find_record(id).map(access).unwrap_or_default()
    }

    fn find_unapplied_version(&self, id: KernelId, inode: &Inode) -> Option<u64> {
        self.record_reply(id, inode, 0);
        self.access_record(id, |record| {
            (record.applied_version < record.version).then_some(record.version)
        })
    }

    fn confirm_version(&self, id: KernelId, version: u64) {
        self.access_record(id, |record| {
            record.applied_version = record.applied_version.max(version)
        });
    }
}

impl Adapter {
    /// A GETATTR without a handle, which is a `stat` or a permission check.
    pub async fn get_checked_attributes(
        &self,
        caller: Caller,
        id: KernelId,
    ) -> Result<AttributeReply> {
        let reply = self.get_attributes(caller, self.coherence.get_inode_id(id)).await?;
        // Including the stores makes the kernel ignore the reply.
        if self.coherence.is_helper(caller.thread_id) {
            return Ok(reply);
        }
        if let Some(version) = self.kernel_permissions.find_unapplied_version(id, &reply.inode) {
            let refresh = self.coherence.apply_permissions(caller.thread_id, id, reply.inode.kind);
            if Box::pin(refresh).await? {
                self.kernel_permissions.confirm_version(id, version);
                // Otherwise a hidden caller's `futimens` after this `open` would get `ESTALE`.
                if self.kernel_permissions.find_unconfirmed_owners(id, &reply.inode).is_some()
                    && Box::pin(self.coherence.confirm_free_lock(id, reply.inode.kind)).await
                {
                    self.kernel_permissions.confirm_owners(id, version);
                }
            } else {
                // Without a helper, only this reply can give the kernel the new permissions.
                self.clear_pending_decrement(reply.inode.id);
            }
        }
        self.include_mapped_stores(reply).await
    }
}
