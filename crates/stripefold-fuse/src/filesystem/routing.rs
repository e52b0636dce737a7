//! Decodes each request of the kernel, and passes it to its handler.

use std::time::Duration;

use stripefold_client::{FileHandle, SeekTarget};
use stripefold_platform::BoxFuture;
use stripefold_protocol::metadata::{FileLock, LockClass, NewInode};
use stripefold_protocol::{Errno, FileKind};

use super::{HandlerResult, RequestHandler};
use crate::convert::*;
use crate::slow_operations::Opcode;
use crate::wire::opcodes::*;
use crate::wire::*;

/// The kernel repeats a refused INTERRUPT at once, and before the requests that its handler can be waiting for.
const INTERRUPT_RETRY_DELAY: Duration = Duration::from_millis(10);

impl RequestHandler {
    /// Returns the task that sends the reply, unless that is sent already.
    pub fn handle_request(&self, request: Request) -> Option<BoxFuture<'static, ()>> {
        self.route_request(request).unwrap_or_else(|error| {
            self.0.invalidator.get_device().send_reply(request.header.unique, Err(error));
            None
        })
    }

    fn route_request(&self, mut request: Request) -> HandlerResult {
        let header = &{ request.header };
        match header.opcode {
            LOOKUP => self.look_up_name(header, request.take_string()?),
            FORGET => {
                let nlookup = request.take_arguments()?;
                self.forget_inodes([ForgetOne { nodeid: header.nodeid, nlookup }])
            }
            BATCH_FORGET => {
                let [count, _] = request.take_arguments::<[u32; 2]>()?;
                self.forget_inodes((0..count).map_while(|_| request.take_arguments().ok()))
            }
            INTERRUPT => self.interrupt_request(header, request.take_arguments()?),
            GETATTR => {
                let GetattrIn { getattr_flags, fh, .. } = request.take_arguments()?;
                self.get_attributes(
                    header,
                    (getattr_flags & FUSE_GETATTR_FH != 0).then_some(FileHandle(fh)),
                )
            }
            SETATTR => self.set_attributes(header, request.take_arguments()?),
            READLINK => self.read_link(header),
            SYMLINK => {
                let (name, target) = (request.take_name()?, request.take_string()?);
                let inode = to_new_inode(header, FileKind::Symlink, 0o777, 0);
                let inode = NewInode { symlink_target: target.to_vec().into(), ..inode };
                self.make_node(Opcode::Symlink, header, name, inode)
            }
            MKNOD => {
                let MknodIn { mode, rdev, umask, .. } = request.take_arguments()?;
                let inode = to_new_inode(header, to_file_kind(mode)?, mode, umask);
                self.make_node(
                    Opcode::Mknod,
                    header,
                    request.take_name()?,
                    NewInode { device: rdev, ..inode },
                )
            }
            MKDIR => {
                let MkdirIn { mode, umask } = request.take_arguments()?;
                let inode = to_new_inode(header, FileKind::Directory, mode, umask);
                self.make_node(Opcode::Mkdir, header, request.take_name()?, inode)
            }
            LINK => self.link_inode(header, request.take_arguments()?, request.take_name()?),
            UNLINK => self.remove_name(Opcode::Unlink, header, request.take_name()?),
            RMDIR => self.remove_name(Opcode::Rmdir, header, request.take_name()?),
            RENAME | RENAME2 => {
                let new_parent = request.take_arguments()?;
                let [flags, _] =
                    if header.opcode == RENAME2 { request.take_arguments()? } else { [0; 2] };
                let names = [request.take_name()?, request.take_name()?];
                self.rename_entry(header, new_parent, names, to_rename_mode(header, flags)?)
            }
            CREATE | TMPFILE => {
                let CreateIn { flags, mode, umask, .. } = request.take_arguments()?;
                let inode = to_new_inode(header, FileKind::Regular, mode, umask);
                match header.opcode {
                    CREATE => self.create_file(header, request.take_name()?, inode, flags),
                    _ => self.create_unlinked_file(header, inode, flags),
                }
            }
            OPEN => self.open_file(header, request.take_arguments()?),
            READ => self.read_file(header, request.take_arguments()?),
            WRITE => self.write_file(header, request.take_arguments()?, request.payload),
            FLUSH => self.flush_file(header, request.take_arguments()?),
            FSYNC => self.sync_file(header, FileHandle(request.take_arguments()?)),
            RELEASE => self.release_file(header, FileHandle(request.take_arguments()?)),
            FALLOCATE => self.allocate_range(header, request.take_arguments()?),
            LSEEK => {
                let LseekIn { fh, offset, whence, .. } = request.take_arguments()?;
                let offset = u64::try_from(offset).map_err(|_| Errno::NoSuchOffset)?;
                let target =
                    if whence == libc::SEEK_DATA { SeekTarget::Data } else { SeekTarget::Hole };
                self.seek_file(header, FileHandle(fh), offset, target)
            }
            COPY_FILE_RANGE | COPY_FILE_RANGE_64 => {
                self.copy_range(header, request.take_arguments()?)
            }
            OPENDIR => self.open_directory(header),
            READDIR | READDIRPLUS => self.read_directory(header, request.take_arguments()?),
            RELEASEDIR => self.release_directory(header, request.take_arguments()?),
            FSYNCDIR => self.sync_directory(header),
            SYNCFS => self.sync_file_system(header),
            STATFS => self.get_statistics(header),
            SETXATTR => {
                let XattrIn { flags, .. } = request.take_arguments()?;
                let is_extended =
                    self.0.kernel_offer.wait().flags.contains(InitFlags::FUSE_SETXATTR_EXT);
                let [kernel_flags, _]: [u32; 2] =
                    if is_extended { request.take_arguments()? } else { [0; 2] };
                // An unknown flag can ask to drop privileges.
                if kernel_flags & !FUSE_SETXATTR_ACL_KILL_SGID != 0 {
                    return Err(Errno::NotSupported.into());
                }
                self.set_xattr(
                    header,
                    request.take_string()?,
                    request.payload,
                    flags,
                    kernel_flags != 0,
                )
            }
            REMOVEXATTR => self.remove_xattr(header, request.take_string()?),
            GETXATTR => {
                let XattrIn { size, .. } = request.take_arguments()?;
                self.get_xattr(header, request.take_string()?, size)
            }
            LISTXATTR => self.list_xattrs(header, request.take_arguments::<XattrIn>()?.size),
            GETLK | SETLK | SETLKW => {
                let LockIn { fh, owner, lk, lk_flags, .. } = request.take_arguments()?;
                let FuseFileLock { start, end, lock_type, pid } = lk;
                // The kernel gives a `flock` the range of the whole file.
                let class =
                    if lk_flags & FUSE_LK_FLOCK != 0 { LockClass::Flock } else { LockClass::Range };
                let lock =
                    FileLock { class, mode: to_lock_mode(lock_type)?, owner, pid, start, end };
                match header.opcode {
                    GETLK => self.test_lock(header, FileHandle(fh), FileLock { pid: 0, ..lock }),
                    opcode => self.change_lock(header, FileHandle(fh), lock, opcode == SETLKW),
                }
            }
            IOCTL => self.run_command(header, request.take_arguments()?, request.payload),
            // For STATX, the kernel then uses GETATTR, which lacks only the birth time.
            _ => Err(ErrorNumber(libc::ENOSYS)),
        }
    }

    /// A request is registered only once it has to wait. After `EAGAIN`, the kernel repeats the INTERRUPT
    /// unless that request has been answered.
    fn interrupt_request(&self, header: &InHeader, request_id: u64) -> HandlerResult {
        if self.0.pending_requests.interrupt(request_id) {
            return Ok(None);
        }
        let (adapter, interrupt_id) = (self.0.clone(), header.unique);
        Ok(Some(Box::pin(async move {
            adapter.client.get_runtime().sleep(INTERRUPT_RETRY_DELAY).await;
            adapter
                .invalidator
                .get_device()
                .send_reply(interrupt_id, Err(ErrorNumber(libc::EAGAIN)));
        })))
    }
}
