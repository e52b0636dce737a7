//! A directory that exists only in the kernel, in which helpers without file handles find regular files.
//!
//! A LOOKUP of a new name needs the lock of its directory. A `rename` or `link` can hold that of the root
//! while it waits for the request that the helper serves. This directory stays cached, and nobody changes it.

use std::ffi::OsStr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use stripefold_coherence::{HelperAction, HelperCall, Notifications};

use crate::adapter::Adapter;
use crate::wire::{FileAttr, INodeNo};

/// No inode has number 0.
pub const NODE: INodeNo = INodeNo(2 << 48);
pub const TIMEOUT: Duration = Duration::from_secs(u32::MAX as u64);

/// Its name in the root, which no user can guess.
pub fn get_name() -> &'static OsStr {
    static NAME: LazyLock<String> =
        LazyLock::new(|| format!("\x01stripefold helpers {:x}", rand::random::<u128>()));
    OsStr::new(&*NAME)
}

pub fn build_attributes() -> FileAttr {
    let (uid, gid) = (rustix::process::geteuid().as_raw(), rustix::process::getegid().as_raw());
    FileAttr { uid, gid, ..FileAttr::for_directory(NODE, 0o100) }
}

impl Adapter {
    /// Makes the kernel look the directory up if helpers need it, so that none has to during a request.
    pub fn cache_helper_directory(&self, on_end: impl FnOnce() + Send + 'static) {
        let call = HelperCall {
            path: Some(Vec::new()),
            is_temporary: true,
            action: HelperAction::ReadSize(Arc::default()),
            register_thread: Box::new(|_| Box::new(())),
        };
        let helper = self.invalidator.run_helper(self.invalidator.get_root(), call);
        self.client.get_runtime().poll_then_spawn(async move {
            drop(helper.await);
            on_end();
        });
    }
}
