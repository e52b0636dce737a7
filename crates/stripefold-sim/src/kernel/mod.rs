//! A model of Linux above the production FUSE adapter: its dentry, attribute and page caches, its locks,
//! and the system calls that use them. Comments name the kernel function that an item follows.

mod connection;
mod dentries;
mod file_calls;
mod helper_calls;
mod inodes;
mod messages;
mod name_calls;
mod notifications;
mod pages;
mod threads;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU32;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_client::Client;
use stripefold_coherence::{KernelId, Location, ThreadId};
use stripefold_fuse::{InitFlags, KernelOffer, RequestHandler};
use stripefold_platform::{Instant, Runtime};
use stripefold_protocol::{FileKind, InodeId};
use stripefold_sim_platform::World;

use self::connection::Connection;
pub use self::dentries::{Dentry, Path};
pub use self::file_calls::KernelFile;
pub use self::inodes::KernelInode;
pub use self::messages::Attributes;
use self::messages::{Message, Opcode};
use self::notifications::ModelDevice;
pub use self::pages::PAGE_SIZE;
use self::threads::ThreadState;
pub use self::threads::{Thread, Visibility};

const ROOT_NODE: KernelId = KernelId(1);

/// A deliberate bug in the model, which shows that a test notices its consequences.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    UnreadableThreadIsIdle,
    RemovalOnlyExpires,
    InvalidationTakesNoLock,
}

#[derive(Clone, Copy, Debug)]
pub struct KernelOptions {
    pub visibility: Visibility,
    /// False for a kernel before 6.2.
    pub can_expire: bool,
    /// False before protocol 7.46, which keeps the pages that were loaded during a direct write.
    pub is_direct_io_coherent: bool,
    /// The longest time for which a thread gets no CPU.
    pub max_starvation: Duration,
    /// Harsher than Linux, where only an invalidation drops the dentry of a directory in use. Calls can
    /// then stall, but must give no stale answer.
    pub can_evict_used_directories: bool,
    pub defect: Option<Defect>,
}

impl KernelOptions {
    pub const HEALTHY: Self = Self {
        visibility: Visibility::Full,
        can_expire: true,
        is_direct_io_coherent: true,
        max_starvation: Duration::from_millis(1),
        can_evict_used_directories: false,
        defect: None,
    };
}

#[derive(Default)]
struct Caches {
    attribute_version: u64,
    /// The attribute version at the last eviction of an inode, which stands for `evict_ctr`.
    eviction_version: u64,
    inodes: BTreeMap<KernelId, Arc<KernelInode>>,
    /// The hashed dentries.
    dentries: BTreeMap<Location, Arc<Dentry>>,
    /// One LOOKUP per name is in flight for a dentry that is not hashed yet.
    lookups: BTreeMap<Location, Arc<tokio::sync::Mutex<()>>>,
}

/// Keeps running while the mount's process is paused. After that process has ended, calls fail.
pub struct Kernel {
    pub world: World,
    pub options: KernelOptions,
    pub client: Client,
    pub root: Arc<KernelInode>,
    /// That of the mount's process, which shares the kernel's clock.
    runtime: Runtime,
    connection: Arc<Connection>,
    /// Those in the reply to INIT.
    flags: OnceLock<InitFlags>,
    caches: Mutex<Caches>,
    rename_mutex: tokio::sync::Mutex<()>,
    threads: Mutex<BTreeMap<ThreadId, ThreadState>>,
    next_thread_id: AtomicU32,
}

impl Kernel {
    /// Mounts the production adapter, which runs in the process of `client`.
    pub fn mount_client(world: &World, client: &Client, options: KernelOptions) -> Arc<Self> {
        let root = KernelInode::new(ROOT_NODE, InodeId::ROOT, FileKind::Directory);
        let kernel = Arc::new(Self {
            world: world.clone(),
            options,
            client: client.clone(),
            root: root.clone(),
            runtime: client.get_runtime().clone(),
            connection: Connection::new(world, client.get_runtime()),
            flags: OnceLock::new(),
            caches: Caches { inodes: [(ROOT_NODE, root)].into(), ..Caches::default() }.into(),
            rename_mutex: tokio::sync::Mutex::default(),
            threads: Mutex::default(),
            next_thread_id: 1.into(),
        });
        let handler = RequestHandler::connect_kernel(
            client.clone(),
            kernel.clone(),
            Arc::new(ModelDevice(kernel.clone())),
        );
        let mut offered_flags = InitFlags::all();
        offered_flags.set(InitFlags::FUSE_HAS_EXPIRE_ONLY, options.can_expire);
        let minor_version = if options.is_direct_io_coherent { 46 } else { 45 };
        let flags =
            handler.accept_offer(KernelOffer { version: (7, minor_version), flags: offered_flags });
        kernel.connection.start_session(handler);
        let missing_flags = InitFlags::FUSE_WRITEBACK_CACHE | InitFlags::FUSE_ATOMIC_O_TRUNC;
        assert!(!flags.intersects(missing_flags), "the model lacks {missing_flags:?}");
        kernel.flags.get_or_init(|| flags);
        kernel
    }

    fn has_flag(&self, flag: InitFlags) -> bool {
        self.flags.wait().contains(flag)
    }

    /// The calling thread loses its CPU.
    pub async fn preempt_thread(&self) {
        let max_duration = match self.world.generate_in_range(0..400) {
            0 => self.options.max_starvation,
            1..12 => self.options.max_starvation / 12,
            _ => Duration::from_micros(100),
        };
        self.world.sleep(self.world.generate_duration(Duration::ZERO..=max_duration)).await;
    }

    fn compute_deadline(&self, timeout: Duration) -> Instant {
        if timeout.is_zero() { Instant::default() } else { self.runtime.now() + timeout }
    }

    fn send_forget(&self, id: KernelId, lookup_count: u64) {
        drop(self.connection.send_message(0, Message::new(Opcode::Forget, id, &[lookup_count])));
    }

    /// Frees each unused dentry and clean page with `probability`, and all unused inodes.
    pub fn reclaim_memory(&self, probability: f64) {
        let mut caches = self.caches.lock();
        let is_selected = || self.world.generate_bool(probability);
        // An open directory and each dentry in it hold its inode here, and its dentry in Linux.
        let is_held = |inode: &Arc<KernelInode>| {
            !self.options.can_evict_used_directories
                && inode.kind == FileKind::Directory
                && Arc::strong_count(inode) > 2
        };
        caches.dentries.retain(|_, dentry| {
            Arc::strong_count(dentry) > 1 || dentry.inode.iter().any(is_held) || !is_selected()
        });
        caches.inodes.values().for_each(|inode| inode.reclaim_pages(is_selected));
        let inode_count = caches.inodes.len();
        for (id, inode) in caches.inodes.extract_if(.., |_, inode| Arc::strong_count(inode) == 1) {
            self.send_forget(id, inode.state.lock().lookup_count);
        }
        if caches.inodes.len() < inode_count {
            caches.attribute_version += 1;
            caches.eviction_version = caches.attribute_version;
        }
    }
}
