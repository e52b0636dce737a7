//! The requests that resolve, add or remove a name.

use std::os::unix::ffi::OsStrExt;
use std::time::Duration;

use stripefold_client::RootAccess;
use stripefold_coherence::Change;
use stripefold_protocol::metadata::{NewInode, RenameMode};
use stripefold_protocol::{EXECUTE_ACCESS, InodeId, Name, READ_ACCESS, WRITE_ACCESS};

use super::{HandlerResult, RequestHandler, get_caller_ids};
use crate::dispatch::Call;
use crate::helper_directory;
use crate::inode_lock::LockSharing;
use crate::root_binding::BOUND_ROOT_NODE;
use crate::slow_operations::Opcode;
use crate::wire::{EntryOut, FileAttr, ForgetOne, INodeNo, InHeader, OpenFlags, encode_struct};

impl RequestHandler {
    /// Returns the call and its directory.
    fn begin_change(&self, opcode: Opcode, header: &InHeader, name: &Name) -> (Call, InodeId) {
        let mut call = Call { name: Some(name.clone()), ..self.begin_call(opcode, header) };
        call.change =
            Some(Change { location: (call.kernel_id, name.clone()), rename_target: None });
        call.track_request();
        let directory = call.inode;
        (call.with_access(RootAccess::Entry(name.clone())), directory)
    }

    pub(super) fn look_up_name(&self, header: &InHeader, name: &[u8]) -> HandlerResult {
        let send_directory = |attributes: FileAttr, timeout| {
            self.send_reply(
                header,
                encode_struct(EntryOut::new(attributes.ino, attributes, [timeout; 2])),
            )
        };
        if header.nodeid == INodeNo::ROOT && self.0.invalidator.is_root_bound() {
            return send_directory(FileAttr::for_directory(BOUND_ROOT_NODE, 0), Duration::ZERO);
        }
        if name == helper_directory::get_name().as_bytes() {
            return send_directory(helper_directory::build_attributes(), helper_directory::TIMEOUT);
        }
        let mut header = *header;
        if header.nodeid == helper_directory::NODE && self.0.coherence.is_helper(header.pid) {
            header.nodeid = INodeNo::ROOT;
        }
        let mut call = self.begin_call(Opcode::Lookup, &header);
        let Call { caller, inode, kernel_id, .. } = call;
        match name {
            b"." => respond!(call, |adapter| adapter.lookup_node(kernel_id).await),
            b".." => respond!(call, |adapter| adapter.lookup_parent(inode).await),
            name => {
                let location = (kernel_id, call.name.insert(Name::new(name)?).clone());
                let tracking = call.track_request();
                respond!(call, |adapter| adapter.lookup(caller, &tracking, location).await)
            }
        }
    }

    pub(super) fn forget_inodes(
        &self,
        inodes: impl IntoIterator<Item = ForgetOne>,
    ) -> HandlerResult {
        for ForgetOne { nodeid, nlookup } in inodes {
            if nodeid == helper_directory::NODE {
                self.0.cache_helper_directory(|| ());
            }
            let id = self.0.invalidator.to_kernel_id(nodeid);
            if self.0.coherence.confirm_listing(id) {
                continue;
            }
            self.0.kernel_permissions.forget_inode(id, nlookup);
            self.0.coherence.forget_inode(id, nlookup);
        }
        Ok(None)
    }

    pub(super) fn make_node(
        &self,
        opcode: Opcode,
        header: &InHeader,
        name: Name,
        inode: NewInode,
    ) -> HandlerResult {
        let (call, parent) = self.begin_change(opcode, header, &name);
        respond!(call, |adapter| {
            let entry = adapter.client.make_node(parent, &name, inode).await;
            entry.inspect(|entry| adapter.acls.record_inode(&entry.attributes.inode, true))
        })
    }

    pub(super) fn link_inode(&self, header: &InHeader, node: INodeNo, name: Name) -> HandlerResult {
        let (call, parent) = self.begin_change(Opcode::Link, header, &name);
        let (id, request_id, caller) =
            (self.get_inode_id(node), header.unique, get_caller_ids(header));
        let call = call.with_accesses(|_| [(id, RootAccess::Mode(READ_ACCESS))]);
        respond!(call.with_inode_lock(InodeId(node.0), LockSharing::AnyResize), |adapter| {
            Box::pin(adapter.check_link_source(caller, id)).await?;
            let mut entry = adapter.client.link(id, parent, &name).await?;
            entry.attributes =
                adapter.prepare_exact_reply(request_id, entry.attributes, false).await?;
            Ok(entry)
        })
    }

    /// UNLINK or RMDIR.
    pub(super) fn remove_name(
        &self,
        opcode: Opcode,
        header: &InHeader,
        name: Name,
    ) -> HandlerResult {
        let ((call, parent), is_directory) =
            (self.begin_change(opcode, header, &name), opcode == Opcode::Rmdir);
        let (tracking, caller) =
            (call.tracking.clone().expect("a change is tracked"), get_caller_ids(header));
        let targets = is_directory.then(|| {
            self.0.coherence.list_removal_targets(header.pid, (call.kernel_id, name.clone()))
        });
        respond!(call, |adapter| {
            adapter.remove_name(&tracking, caller, (parent, &name), is_directory, targets).await
        })
    }

    pub(super) fn rename_entry(
        &self,
        header: &InHeader,
        new_parent: INodeNo,
        [name, new_name]: [Name; 2],
        mode: RenameMode,
    ) -> HandlerResult {
        let (mut call, parent) = self.begin_change(Opcode::Rename, header, &name);
        let location = (self.0.invalidator.to_kernel_id(new_parent), new_name.clone());
        let can_replace =
            matches!(mode, RenameMode::Replace | RenameMode::Whiteout { can_replace: true, .. });
        let targets = can_replace
            .then(|| self.0.coherence.list_removal_targets(header.pid, location.clone()));
        let rename_target = Some((location, mode));
        let change = Change { location: (call.kernel_id, name.clone()), rename_target };
        call.change = Some(change.clone());
        let new_parent = self.get_inode_id(new_parent);
        let call = call.with_accesses(|_| {
            let moved_count = if mode == RenameMode::Exchange { 2 } else { 1 };
            let moves = [(parent, &name), (new_parent, &new_name)].into_iter();
            let moves = moves.take(if parent == new_parent { 0 } else { moved_count });
            let moves = moves.map(|(id, name)| (id, RootAccess::Move(name.clone())));
            [(new_parent, RootAccess::Entry(new_name.clone()))].into_iter().chain(moves)
        });
        let (tracking, caller) =
            (call.tracking.clone().expect("a change is tracked"), get_caller_ids(header));
        respond!(call, |adapter| {
            adapter.coherence.prepare_rename(&tracking, &change).await;
            let names = [(parent, &name), (new_parent, &new_name)];
            adapter.rename(&tracking, caller, names, mode, targets).await
        })
    }

    pub(super) fn create_file(
        &self,
        header: &InHeader,
        name: Name,
        inode: NewInode,
        flags: OpenFlags,
    ) -> HandlerResult {
        let (call, parent) = self.begin_change(Opcode::Create, header, &name);
        let caller = call.caller;
        respond!(call, |adapter| adapter.create(caller, parent, &name, inode, flags).await)
    }

    pub(super) fn create_unlinked_file(
        &self,
        header: &InHeader,
        inode: NewInode,
        flags: OpenFlags,
    ) -> HandlerResult {
        let call = self.begin_call(Opcode::Tmpfile, header);
        let Call { caller, inode: directory, .. } = call;
        respond!(call.with_access(RootAccess::Mode(WRITE_ACCESS | EXECUTE_ACCESS)), |adapter| {
            let (inode, file) = adapter.client.create_unlinked(directory, inode).await?;
            let file = adapter.prepare_handle(caller, inode.id, file, flags).await?;
            Ok((inode, file))
        })
    }
}
