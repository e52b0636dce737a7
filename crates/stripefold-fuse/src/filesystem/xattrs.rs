//! The requests for extended attributes.

use bytes::Bytes;
use stripefold_client::{RootAccess, SuspensionCause};
use stripefold_protocol::metadata::XattrCondition;
use stripefold_protocol::{Errno, READ_ACCESS, SecurityXattr, WRITE_ACCESS};

use super::{HandlerResult, RequestHandler, get_caller_ids, get_file_id};
use crate::acls::parse_acl_name;
use crate::adapter::CallerIds;
use crate::commands::CommandServer;
use crate::convert::{encode_xattr_names, to_xattr_condition};
use crate::dispatch::Call;
use crate::inode_lock::LockSharing;
use crate::owner_checks::OwnerChange;
use crate::slow_operations::Opcode;
use crate::suspend::{MAX_SUSPEND_DELAY, SUSPEND_XATTR_NAME};
use crate::wire::{InHeader, encode_xattr};

fn is_xattr_supported(name: &[u8]) -> bool {
    !name.starts_with(b"system.") || SecurityXattr::from_name(name).is_some()
}

/// The kernel protects no other namespace. Earlier releases have stored such attributes, which can
/// still be read and removed.
fn has_known_namespace(name: &[u8]) -> bool {
    ["user.", "trusted.", "security.", "system."]
        .iter()
        .any(|prefix| name.starts_with(prefix.as_bytes()))
}

fn is_user_xattr(name: &[u8]) -> bool {
    name.starts_with(b"user.")
}

fn change_xattr(
    call: Call,
    caller: CallerIds,
    name: &[u8],
    value: Option<Vec<u8>>,
    condition: XattrCondition,
    should_clear_setgid: bool,
) -> HandlerResult {
    if !is_xattr_supported(name) || value.is_some() && !has_known_namespace(name) {
        return Err(Errno::NotSupported.into());
    }
    let (inode, id, name) = (call.inode, call.kernel_id, name.to_owned());
    let call = call.with_access(match is_user_xattr(&name) {
        true => RootAccess::Mode(WRITE_ACCESS),
        false => RootAccess::Owner,
    });
    respond!(call, |adapter| {
        let (name, value) = (&name[..], value.as_deref());
        let acl = parse_acl_name(name);
        let change = OwnerChange::Acl {
            sets_mode: acl == Some(SecurityXattr::AccessAcl) && value.is_some(),
        };
        let set_xattr = async |condition, is_outside_group| {
            if (should_clear_setgid || is_outside_group) && acl == Some(SecurityXattr::AccessAcl) {
                adapter.clear_setgid_bit(inode).await?;
            }
            adapter.client.set_xattr(inode, name, value, condition).await
        };
        let set_acl =
            |owners, is_outside_group| set_xattr(XattrCondition::OwnedBy(owners), is_outside_group);
        let result = match acl {
            Some(_) => adapter.change_as_owner(caller, id, change, set_acl).await,
            None => set_xattr(condition, false).await,
        };
        adapter.record_xattr_change(inode, name, value);
        result
    })
}

impl RequestHandler {
    pub(super) fn set_xattr(
        &self,
        header: &InHeader,
        name: &[u8],
        value: &[u8],
        flags: i32,
        should_clear_setgid: bool,
    ) -> HandlerResult {
        if name == CommandServer::WRITE_PROOF_XATTR_NAME.as_bytes() {
            return self.run_immediate_change(header, || {
                self.0.commands.record_write_proof(self.get_inode_id(header.nodeid), value)?;
                Ok(Bytes::new())
            });
        }
        let (condition, call) =
            (to_xattr_condition(flags)?, self.begin_call(Opcode::Setxattr, header));
        change_xattr(
            call,
            get_caller_ids(header),
            name,
            Some(value.into()),
            condition,
            should_clear_setgid,
        )
    }

    pub(super) fn remove_xattr(&self, header: &InHeader, name: &[u8]) -> HandlerResult {
        let (call, file) = (self.begin_call(Opcode::Removexattr, header), get_file_id(header));
        if self.0.coherence.is_helper(header.pid) {
            // The reply waits for the resize.
            let call = call.with_gate(None).with_inode_lock(file, LockSharing::AnyResize);
            return respond!(Call { is_refused: false, ..call }, |adapter| Ok(
                _ = adapter.start_resize(file, false)
            ));
        }
        change_xattr(call, get_caller_ids(header), name, None, XattrCondition::MustExist, false)
    }

    pub(super) fn get_xattr(
        &self,
        header: &InHeader,
        name: &[u8],
        buffer_length: u32,
    ) -> HandlerResult {
        if name == SUSPEND_XATTR_NAME.as_bytes() && header.uid == 0 {
            return respond!(self.begin_call(Opcode::Getxattr, header), |adapter| {
                // `getfattr` passes no buffer for an empty value.
                adapter.client.suspend_leases(MAX_SUSPEND_DELAY, SuspensionCause::MachinePause);
                encode_xattr(Bytes::new(), buffer_length)
            });
        }
        if !is_xattr_supported(name) || self.0.commands.record_admin_proof(name) {
            return Err(Errno::NoData.into());
        }
        let list_accesses =
            |inode| is_user_xattr(name).then_some((inode, RootAccess::Mode(READ_ACCESS)));
        let call = self.begin_call(Opcode::Getxattr, header).with_accesses(list_accesses);
        let (id, name) = (call.kernel_id, name.to_owned());
        respond!(call, |adapter| encode_xattr(adapter.get_xattr(id, &name).await?, buffer_length))
    }

    pub(super) fn list_xattrs(&self, header: &InHeader, buffer_length: u32) -> HandlerResult {
        let call = self.begin_call(Opcode::Listxattr, header).with_access(RootAccess::Mode(0));
        let (id, is_root) = (call.inode, header.uid == 0);
        respond!(call, |adapter| {
            let names = encode_xattr_names(adapter.client.list_xattrs(id).await?, is_root);
            encode_xattr(names, buffer_length)
        })
    }
}
