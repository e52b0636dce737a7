//! The requests on open directories.

use bytes::Bytes;
use stripefold_client::{DirectoryHandle, RootAccess};
use stripefold_protocol::READ_ACCESS;

use super::{HandlerResult, RequestHandler, get_caller_ids};
use crate::commands::CommandServer;
use crate::slow_operations::Opcode;
use crate::wire::{
    ErrorNumber, FUSE_IOCTL_DIR, FopenFlags, InHeader, IoctlIn, ListingFormat, OpenOut, TransferIn,
    encode_ioctl, encode_struct, opcodes,
};

impl RequestHandler {
    pub(super) fn open_directory(&self, header: &InHeader) -> HandlerResult {
        self.run_immediate_change(header, || {
            self.0.coherence.end_path_walk(header.pid);
            let handle = self.0.client.open_directory(self.get_inode_id(header.nodeid));
            Ok(encode_struct(OpenOut::new(handle.0, FopenFlags::empty())))
        })
    }

    pub(super) fn read_directory(
        &self,
        header: &InHeader,
        TransferIn { fh, offset, size, .. }: TransferIn,
    ) -> HandlerResult {
        let has_attributes = header.opcode == opcodes::READDIRPLUS;
        let opcode = if has_attributes { Opcode::Readdirplus } else { Opcode::Readdir };
        let mut call = self.begin_call(opcode, header).with_access(RootAccess::Mode(READ_ACCESS));
        if has_attributes {
            call.track_request();
        }
        let (id, format) =
            (call.inode, ListingFormat { max_length: size as usize, has_attributes });
        respond!(call, |adapter| adapter
            .list_entries(id, DirectoryHandle(fh), offset, format)
            .await)
    }

    pub(super) fn release_directory(&self, header: &InHeader, handle: u64) -> HandlerResult {
        self.run_immediate_change(header, || {
            self.0.commands.close_channel(handle);
            self.0.client.release_directory(DirectoryHandle(handle));
            Ok(Bytes::new())
        })
    }

    pub(super) fn sync_directory(&self, header: &InHeader) -> HandlerResult {
        let call = self.begin_call(Opcode::Fsyncdir, header);
        let id = call.inode;
        respond!(call, |adapter| adapter.client.sync_directory(id).await)
    }

    pub(super) fn sync_file_system(&self, header: &InHeader) -> HandlerResult {
        let call = self.begin_call(Opcode::Syncfs, header);
        let caller = call.caller;
        respond!(call, |adapter| adapter.sync_file_system(caller).await)
    }

    pub(super) fn run_command(
        &self,
        header: &InHeader,
        IoctlIn { fh, flags, cmd, .. }: IoctlIn,
        frame: &[u8],
    ) -> HandlerResult {
        if cmd != CommandServer::OPCODE || flags & FUSE_IOCTL_DIR == 0 {
            return Err(ErrorNumber(libc::ENOTTY));
        }
        let call = self.begin_call(Opcode::Ioctl, header);
        let (id, caller, frame) = (call.kernel_id, get_caller_ids(header), frame.to_vec());
        respond!(call, |adapter| Ok(encode_ioctl(
            &adapter.handle_command_frame(id, fh, &frame, caller).await?
        )))
    }
}
