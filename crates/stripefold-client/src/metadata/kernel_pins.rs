//! The inodes that programs can use without an open file: FIFOs, directories and `O_PATH` descriptors.
//! They are pinned like open files.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefold_platform::Instant;
use stripefold_protocol::image::is_image_id;
use stripefold_protocol::{FileKind, Inode, InodeId};

use crate::KernelFiles;
use crate::context::ClientContext;

/// Each inode has the time since which it is used.
pub(crate) struct KernelPins {
    context: Arc<ClientContext>,
    kernel: OnceLock<Arc<dyn KernelFiles>>,
    /// Each stays until the kernel forgets it.
    inodes: Mutex<FxHashMap<InodeId, Instant>>,
    /// By handle.
    directories: Mutex<FxHashMap<u64, (InodeId, Instant)>>,
}

impl KernelPins {
    pub fn new(context: Arc<ClientContext>) -> Self {
        Self {
            context,
            kernel: OnceLock::new(),
            inodes: Mutex::default(),
            directories: Mutex::default(),
        }
    }

    /// Only the first call has an effect.
    pub fn set_kernel(&self, kernel: Arc<dyn KernelFiles>) {
        self.kernel.get_or_init(|| kernel);
    }

    pub fn list_inodes(&self) -> Vec<InodeId> {
        self.inodes.lock().keys().copied().collect()
    }

    /// Lists the inodes that are still in use.
    pub fn update_pins(&self) -> Vec<(InodeId, Instant)> {
        let Some(kernel) = self.kernel.get() else { return Vec::new() };
        let mut pins = Vec::from_iter(self.directories.lock().values().copied());
        let mut inodes = self.inodes.lock();
        inodes.retain(|id, _| kernel.has_inode(*id));
        pins.extend(inodes.iter().map(|(id, time)| (*id, *time)));
        pins
    }

    pub fn remove_directory(&self, handle: u64) {
        self.directories.lock().remove(&handle);
    }
    /// A node refuses a restricted client's whole batch of pins if one directory has lost its path.
    fn can_pin_directories(&self) -> bool {
        !self.context.cluster.get_rpc().get_scope().needs_capabilities()
    }

    pub fn add_kernel_pin(&self, id: InodeId) {
        if self.kernel.get().is_some() {
            self.inodes.lock().entry(id).or_insert(self.context.get_runtime().now());
        }
    }

    /// The kernel opens a FIFO without a request. A pin would materialize an inode of an image.
    pub fn pin_named_inode(&self, inode: &Inode) {
        if inode.kind == FileKind::Fifo && !is_image_id(inode.id) {
            self.add_kernel_pin(inode.id);
        }
    }

    /// The kernel forgets a removed inode at its last use, unless it still caches an earlier name.
    pub fn pin_removed_inode(&self, inode: &Inode) {
        if inode.link_count == 0
            && !inode.is_relinked
            && (inode.kind != FileKind::Directory || self.can_pin_directories())
        {
            self.add_kernel_pin(inode.id);
        }
    }

    pub fn pin_open_directory(&self, handle: u64, id: InodeId) {
        if id != InodeId::ROOT && !is_image_id(id) && self.can_pin_directories() {
            self.directories.lock().insert(handle, (id, self.context.get_runtime().now()));
        }
    }
}
