//! FUSE adapter for the client library.
#![allow(unused_variables)]

use std::io;
use std::path::Path;

use stripefold_client::Client;

#[derive(Clone, Debug)]
pub struct MountOptions {
    /// The source column of the mount table.
    pub source: String,
    /// Lets other users access the mount. The default is true for root.
    pub allow_other: bool,
    pub is_read_only: bool,
    /// Honors setuid and setgid bits on exec.
    pub allow_suid: bool,
    /// Lets device nodes be opened.
    pub allow_devices: bool,
    pub use_epoch_invalidation: bool,
    /// Threads that read requests from the kernel.
    pub thread_count: usize,
}

impl Default for MountOptions {
    fn default() -> Self {
        todo!()
    }
}

/// A mounted file system. Dropping it unmounts.
pub struct Mount;

impl Mount {
    /// Detaches the mount. Files that are open keep working until they are closed.
    pub fn unmount(&mut self) -> io::Result<()> {
        todo!()
    }

    /// Completes when the kernel has closed the connection. Cancel-safe.
    pub async fn wait_until_unmounted(&mut self) -> io::Result<()> {
        todo!()
    }
}

/// Checks that this process can mount. The error says what to do.
pub fn check_fuse_available() -> io::Result<()> {
    todo!()
}

/// Returns once the mount serves requests. Call `Client::shut_down` after it has ended.
pub fn mount(client: Client, mountpoint: &Path, options: &MountOptions) -> io::Result<Mount> {
    todo!()
}
