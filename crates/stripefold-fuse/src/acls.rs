//! The ACLs that belong to the attributes that the kernel has.
//!
//! The kernel caches each ACL without a timeout, and `getxattr` uses it without a refresh, so it may keep
//! only those that a lease covers.

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefold_coherence::{KernelId, Notifications};
use stripefold_protocol::metadata::AttributeChanges;
use stripefold_protocol::{
    Acl, Inode, InodeId, Result, SETGID_BIT, SecurityXattr, SecurityXattrs, Timestamp,
};

use crate::adapter::Adapter;
use crate::inode_filter::InodeFilter;

const MAX_RECORD_COUNT: usize = 1 << 17;

struct AclRecord {
    /// Orders concurrent replies. An uncommitted change has only a later ctime.
    version: (u64, Timestamp),
    mode: u16,
    security: SecurityXattrs,
    /// The kernel can still cache an earlier ACL.
    is_kernel_outdated: bool,
}

#[derive(Default)]
pub struct ReportedAcls {
    /// The inodes that have had an ACL. For those without a record, the client answers.
    pub filter: InodeFilter,
    records: Mutex<FxHashMap<InodeId, AclRecord>>,
}

impl ReportedAcls {
    /// `is_new` if the kernel cannot have `inode` yet.
    pub fn record_inode(&self, inode: &Inode, is_new: bool) {
        if inode.security.has_acl() {
            self.filter.insert(inode.id);
        }
        self.access_records(inode.id, |records| {
            let (version, mode) = ((inode.version, inode.ctime), inode.mode);
            if let Some(record) = records.get_mut(&inode.id) {
                record.version = record.version.max(version);
                let is_unchanged = (record.mode, &record.security) == (mode, &inode.security);
                if is_unchanged {
                    return;
                }
                if record.version > version {
                    records.remove(&inode.id);
                    return;
                }
            }
            if records.len() >= MAX_RECORD_COUNT {
                records.clear();
            }
            let (security, is_kernel_outdated) = (inode.security.clone(), !is_new);
            records.insert(inode.id, AclRecord { version, mode, security, is_kernel_outdated });
        });
    }

    /// If true, the attributes of `inode` get no timeout. The kernel keeps its ACL when a LOOKUP of a
    /// new name refreshes the attributes, and drops it before a GETATTR.
    pub fn is_kernel_outdated(&self, inode: InodeId) -> bool {
        self.access_records(inode, |records| {
            records.get(&inode).is_none_or(|record| record.is_kernel_outdated)
        }) == Some(true)
    }

    pub fn record_getattr(&self, inode: InodeId) {
        self.access_records(inode, |records| {
            records.entry(inode).and_modify(|record| record.is_kernel_outdated = false);
        });
    }

    pub fn remove_record(&self, inode: InodeId) {
        self.access_records(inode, |records| records.remove(&inode));
    }

    /// Returns `None`, and takes no lock, if `inode` has never had an ACL.
    fn access_records<T>(
        &self,
        inode: InodeId,
        access: impl FnOnce(&mut FxHashMap<InodeId, AclRecord>) -> T,
    ) -> Option<T> {
        self.filter.may_contain(inode).then(|| access(&mut self.records.lock()))
    }
}

pub fn parse_acl_name(name: &[u8]) -> Option<SecurityXattr> {
    SecurityXattr::from_name(name).filter(|xattr| *xattr != SecurityXattr::Capability)
}

impl Adapter {
    pub async fn get_xattr(&self, id: KernelId, name: &[u8]) -> Result<Bytes> {
        let inode = self.coherence.get_inode_id(id);
        self.detect_overlay_directory(inode, name);
        let Some(xattr) = parse_acl_name(name) else {
            return self.client.get_xattr(inode, name).await;
        };
        if let Some((value, validity)) = self.client.find_leased_acl(inode, xattr)
            && self.coherence.grant_acl(id, &validity)
        {
            return value;
        }
        let value = self.client.get_xattr(inode, name).await;
        // The kernel does not cache a reply that an invalidation has overtaken.
        self.invalidator.invalidate_attributes(id);
        value
    }

    pub async fn clear_setgid_bit(&self, inode: InodeId) -> Result<()> {
        let mode =
            self.client.get_needed_attributes(inode, std::future::ready(false)).await?.inode.mode;
        if mode & SETGID_BIT != 0 {
            let changes = AttributeChanges { mode: Some(mode & !SETGID_BIT), ..Default::default() };
            self.client.set_attributes(inode, None, changes).await?;
        }
        Ok(())
    }

    /// Call it after each attempt to set or remove the attribute `name`.
    pub fn record_xattr_change(&self, inode: InodeId, name: &[u8], value: Option<&[u8]>) {
        self.detect_overlay_directory(inode, name);
        if let Some(xattr) = parse_acl_name(name) {
            let is_stored = |acl: Acl| xattr == SecurityXattr::DefaultAcl || !acl.is_minimal();
            if value.is_some_and(|value| Acl::parse(value).is_ok_and(is_stored)) {
                self.acls.filter.insert(inode);
            }
            self.acls.remove_record(inode);
        }
    }
}
