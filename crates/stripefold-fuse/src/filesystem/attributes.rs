//! The requests for attributes and symlink targets.

use stripefold_client::{FileHandle, RootAccess};
use stripefold_protocol::metadata::AttributeChanges;
use stripefold_protocol::{READ_ACCESS, SETGID_BIT, WRITE_ACCESS};

use super::{HandlerResult, RequestHandler, get_caller_ids, get_file_id};
use crate::dispatch::Call;
use crate::helper_directory;
use crate::inode_lock::LockSharing;
use crate::owner_checks::OwnerChange;
use crate::response::{ChangedAttributes, encode_statistics};
use crate::slow_operations::Opcode;
use crate::wire::{AttrOut, InHeader, SetattrIn, encode_struct};

impl RequestHandler {
    pub(super) fn get_attributes(
        &self,
        header: &InHeader,
        handle: Option<FileHandle>,
    ) -> HandlerResult {
        if header.nodeid == helper_directory::NODE {
            let reply =
                AttrOut::new(helper_directory::build_attributes(), helper_directory::TIMEOUT);
            return self.send_reply(header, encode_struct(reply));
        }
        let mut call = self.begin_call(Opcode::Getattr, header).with_gate(None);
        let tracking = call.track_request();
        let Call { caller, inode, kernel_id, .. } = call;
        respond!(call, |adapter| {
            adapter.coherence.verify_cached_names(&tracking, kernel_id).await?;
            adapter.wait_for_link_count(caller, inode).await;
            adapter.confirm_own_reply(inode, caller.thread_id);
            let attributes = match handle {
                Some(handle) => adapter.prepare_read(caller, inode, handle).await?,
                None => {
                    let attributes = adapter.get_checked_attributes(caller, kernel_id).await?;
                    adapter.prepare_status_reply(caller, inode).await?;
                    attributes
                }
            };
            adapter.prepare_attribute_reply(caller, &attributes.inode);
            Ok(attributes)
        })
    }

    pub(super) fn set_attributes(&self, header: &InHeader, fields: SetattrIn) -> HandlerResult {
        let (changes, size, has_handle) =
            (fields.to_changes(), fields.find_size(), fields.has_handle());
        let (caller, request_id, is_truncation) =
            (get_caller_ids(header), header.unique, size.is_some());
        let call = Call { is_truncation, ..self.begin_call(Opcode::Setattr, header) };
        let Call { inode: id, kernel_id, .. } = call;
        let sharing = if is_truncation { LockSharing::None } else { LockSharing::AnyResize };
        let call = call.with_inode_lock(get_file_id(header), sharing);
        if self.0.coherence.is_helper(header.pid) {
            return respond!(call, |adapter| {
                let attributes = adapter.client.get_attributes(id).await?;
                adapter
                    .prepare_exact_reply(request_id, attributes, false)
                    .await
                    .map(ChangedAttributes)
            });
        }
        let size_access =
            (is_truncation && !has_handle).then_some((id, RootAccess::Mode(WRITE_ACCESS)));
        let is_ftruncate = is_truncation && has_handle;
        let handle = is_ftruncate.then_some(FileHandle(fields.fh));
        let call = call
            .with_accesses(|_| (!is_ftruncate).then_some((id, RootAccess::Attributes(changes))));
        let has_owner_check = !is_truncation && changes != AttributeChanges::default();
        let changes =
            AttributeChanges { should_clear_setid: fields.should_clear_setid(), ..changes };
        respond!(call.with_accesses(|_| size_access), |adapter| {
            if let Some(handle) = handle {
                adapter.record_holder_handle(id, request_id, handle);
            }
            if let Some((handle, size)) = handle.zip(size)
                && adapter.is_undoing_refused_write(caller.0, (id, handle), size).await
            {
                return adapter.keep_kernel_size(request_id, id, size).await.map(ChangedAttributes);
            }
            let apply = |owners, is_outside_group| {
                let mode = changes
                    .mode
                    .map(|mode| if is_outside_group { mode & !SETGID_BIT } else { mode });
                let changes = AttributeChanges { mode, ..changes };
                adapter.set_attributes(caller, id, size, changes, has_handle, owners)
            };
            let attributes = match has_owner_check {
                true => {
                    let apply_as_owner =
                        |owners, is_outside_group| apply(Some(owners), is_outside_group);
                    let change = OwnerChange::Attributes(changes);
                    adapter.change_as_owner(caller, kernel_id, change, apply_as_owner).await?
                }
                false => apply(None, false).await?,
            };
            if changes.mode.is_some() || changes.uid.or(changes.gid).is_some() {
                adapter.kernel_permissions.record_own_change(kernel_id, &attributes.inode);
            }
            adapter
                .prepare_exact_reply(request_id, attributes, is_truncation)
                .await
                .map(ChangedAttributes)
        })
    }

    pub(super) fn read_link(&self, header: &InHeader) -> HandlerResult {
        let call = self.begin_call(Opcode::Readlink, header);
        let id = call.inode;
        respond!(call.with_access(RootAccess::Mode(READ_ACCESS)), |adapter| adapter
            .client
            .read_link(id)
            .await)
    }

    pub(super) fn get_statistics(&self, header: &InHeader) -> HandlerResult {
        let call = self.begin_call(Opcode::Statfs, header);
        let id = call.inode;
        respond!(call, |adapter| adapter
            .client
            .get_quota_statistics(id)
            .await
            .map(encode_statistics))
    }
}
