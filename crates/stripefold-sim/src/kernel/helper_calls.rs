//! The system calls of the mount's helper threads.

use std::io;
use std::sync::Arc;

use stripefold_coherence::{HelperAction, HelperCall, HelperThread};
use stripefold_fuse::INodeNo;
use stripefold_protocol::{Errno, Name, Result};

use super::messages::{Message, Opcode};
use super::pages::ALL_BYTES;
use super::{Kernel, KernelInode, Path, Thread, Visibility};

impl Kernel {
    pub(super) async fn run_helper(
        self: Arc<Self>,
        node: INodeNo,
        call: HelperCall,
    ) -> io::Result<()> {
        self.preempt_thread().await;
        let thread = Thread::create_helper(&self);
        let (id, proc_path) = (thread.id, format!("1/task/{}", thread.id));
        let _registration = (call.register_thread)(HelperThread { id, proc_path });
        let inode = thread.open_node(node, call.path).await.map_err(io::Error::other)?;
        match thread.run_action(inode, call.action).await.map_err(io::Error::other)? {
            true => Ok(()),
            false => Err(io::ErrorKind::WouldBlock.into()),
        }
    }
}

impl Thread {
    /// Only a mount that sees its callers has the capability to open handles.
    async fn open_node(&self, node: INodeNo, path: Option<Vec<Name>>) -> Result<Arc<KernelInode>> {
        if self.kernel.options.visibility == Visibility::Full {
            let open_root = self.check_permission(&self.kernel.root);
            self.run_system_call((libc::SYS_openat, 0), open_root).await?;
            return Ok(self.kernel.find_inode(node).ok_or(Errno::Stale)?);
        }
        let mut inode = self.kernel.root.clone();
        for name in path.ok_or(Errno::NotFound)? {
            inode = self.open_name(&Path(inode, name)).await?;
        }
        Ok(inode)
    }

    async fn open_name(&self, path: &Path) -> Result<Arc<KernelInode>> {
        self.run_repeatable_call((libc::SYS_openat2, 0), |is_forced| async move {
            self.walk_path(path, is_forced).await?.get_inode().cloned()
        })
        .await
    }

    /// Returns false if the kernel has kept other permissions than those in the reply.
    async fn run_action(&self, inode: Arc<KernelInode>, action: HelperAction) -> Result<bool> {
        match action {
            HelperAction::OpenName(name) => drop(self.open_name(&Path(inode, name)).await?),
            // The model has no link counts.
            HelperAction::RefreshPermissions | HelperAction::RefreshLinkCount => {
                let getattr = self.fetch_attributes(&inode, None);
                let replied = self.run_system_call((libc::SYS_statx, 0), getattr).await?;
                return Ok(replied.mode == inode.get_attributes().mode);
            }
            HelperAction::ReadSize(size) => {
                _ = size.set((inode.get_size() as u64, inode.get_attributes().ctime))
            }
            HelperAction::WriteBack(call) => {
                let open = self.open_inode(&inode, libc::O_RDONLY);
                let _file = self.run_system_call((libc::SYS_openat, 0), open).await?;
                let _ = call.is_open.set(());
                self.kernel.write_back_pages(&inode, ALL_BYTES).await?;
            }
            HelperAction::LockInode => {
                let remove_xattr = async {
                    let _lock = self.wait_in_function("vfs_removexattr", inode.lock.write()).await;
                    let message = Message::new(Opcode::Removexattr, inode.id, &[]);
                    self.send_request(message.add_bytes(b"system.stripefold.unsupported\0")).await
                };
                self.run_system_call((libc::SYS_removexattr, 0), remove_xattr).await?;
            }
            HelperAction::SetTimes => {
                let setattr = self.set_attributes(&inode, None, None);
                self.run_system_call((libc::SYS_utimensat, 0), setattr).await?;
            }
        }
        Ok(true)
    }
}
