//! A model of the dentry cache, the attribute cache and the directory locks of Linux, after
//! fs/fuse/dir.c, fs/fuse/inode.c and fs/dcache.c.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_coherence::*;
use stripefold_platform::{BoxFuture, Instant};
use stripefold_protocol::{Errno, FileKind, Name, Result};
use stripefold_sim_platform::World;
use tokio::sync::RwLock;

/// What `/proc` shows of the threads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Visibility {
    Full,
    /// As under Yama.
    NoSystemCalls,
    /// The threads were visible at their first request only.
    Lost,
    /// As with `hidepid`.
    Hidden,
    /// Every request has the thread id 0.
    OtherNamespace,
}

/// A deliberate bug below the module under test.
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
    /// The longest time for which a thread gets no CPU.
    pub max_starvation: Duration,
    pub defect: Option<Defect>,
}

#[derive(Default)]
pub struct InodeState {
    pub mode: u16,
    pub valid_until: Instant,
    pub attribute_version: u64,
    lookup_count: u64,
    /// The one dentry of a directory.
    alias: Weak<Dentry>,
}

pub struct KernelInode {
    pub id: KernelId,
    pub kind: FileKind,
    pub lock: Arc<RwLock<()>>,
    pub state: Mutex<InodeState>,
}

pub struct DentryState {
    pub location: Location,
    pub inode: Option<Arc<KernelInode>>,
    pub valid_until: Instant,
}

pub struct Dentry(pub Mutex<DentryState>);

impl Dentry {
    pub fn get_inode(&self) -> Option<Arc<KernelInode>> {
        self.0.lock().inode.clone()
    }
}

#[derive(Default)]
pub struct Caches {
    pub attribute_version: u64,
    /// The attribute version at the last eviction of an inode, which stands for `evict_ctr`.
    eviction_version: u64,
    pub inodes: BTreeMap<KernelId, Arc<KernelInode>>,
    /// The hashed dentries.
    pub dentries: BTreeMap<Location, Arc<Dentry>>,
    /// One LOOKUP per name is in flight for a dentry that is not hashed yet.
    pub lookups: BTreeMap<Location, Arc<tokio::sync::Mutex<()>>>,
    /// The threads that are in a system call, and whether they wait for a reply.
    pub calls: BTreeMap<ThreadId, (SystemCall, bool)>,
}

#[derive(Clone)]
pub struct Kernel {
    pub world: World,
    pub options: KernelOptions,
    pub caches: Arc<Mutex<Caches>>,
    pub rename_mutex: Arc<tokio::sync::Mutex<()>>,
}

impl Kernel {
    pub fn new(world: &World, options: KernelOptions) -> Self {
        Self { world: world.clone(), options, caches: Arc::default(), rename_mutex: Arc::default() }
    }

    /// The calling thread loses its CPU.
    pub async fn preempt(&self) {
        let max_duration = match self.world.generate_in_range(0..400) {
            0 => self.options.max_starvation,
            1..12 => self.options.max_starvation / 12,
            _ => Duration::from_micros(100),
        };
        self.world.sleep(self.world.generate_duration(Duration::ZERO..=max_duration)).await;
    }

    pub fn compute_deadline(&self, timeout: Duration) -> Instant {
        if timeout.is_zero() { Instant::default() } else { self.read_clock() + timeout }
    }

    fn bump_version(&self) -> u64 {
        let mut caches = self.caches.lock();
        caches.attribute_version += 1;
        caches.attribute_version
    }

    /// `fuse_change_attributes`. `version` was read before the request, and is `None` for a change.
    pub fn set_attributes(
        &self,
        inode: &KernelInode,
        mode: u16,
        timeout: Duration,
        version: Option<u64>,
    ) {
        let (new_version, mut state) = (self.bump_version(), inode.state.lock());
        let min_version = match state.attribute_version {
            0 => self.caches.lock().eviction_version,
            version => version,
        };
        if version.is_none_or(|version| min_version <= version) {
            (state.mode, state.attribute_version) = (mode, new_version);
            state.valid_until = self.compute_deadline(timeout);
        }
    }

    /// `fuse_iget`, without the attributes.
    pub fn get_inode(&self, id: KernelId, kind: FileKind) -> Arc<KernelInode> {
        let create =
            || Arc::new(KernelInode { id, kind, lock: Arc::default(), state: Mutex::default() });
        let inode = self.caches.lock().inodes.entry(id).or_insert_with(create).clone();
        inode.state.lock().lookup_count += 1;
        inode
    }

    pub fn unhash(&self, dentry: &Arc<Dentry>) {
        self.caches.lock().dentries.retain(|_, hashed| !Arc::ptr_eq(hashed, dentry));
    }

    /// `d_move`, which keeps the timeout.
    pub fn move_dentry(&self, dentry: &Arc<Dentry>, location: &Location) {
        self.unhash(dentry);
        dentry.0.lock().location = location.clone();
        self.caches.lock().dentries.insert(location.clone(), dentry.clone());
    }

    /// `d_splice_alias`.
    pub fn splice_dentry(
        &self,
        location: &Location,
        inode: Option<Arc<KernelInode>>,
    ) -> Result<Arc<Dentry>> {
        let directory = inode.clone().filter(|inode| inode.kind == FileKind::Directory);
        let alias = directory.as_ref().and_then(|inode| inode.state.lock().alias.upgrade());
        let old_parent = alias.as_ref().map(|alias| alias.0.lock().location.0);
        if let Some(parent) = old_parent.filter(|parent| *parent != location.0)
            && (self.rename_mutex.try_lock().is_err()
                || self.caches.lock().inodes[&parent].lock.try_read().is_err())
        {
            return Err(Errno::Stale.into());
        }
        let state =
            DentryState { location: location.clone(), inode, valid_until: Instant::default() };
        let dentry = alias.unwrap_or_else(|| Arc::new(Dentry(Mutex::new(state))));
        directory.iter().for_each(|inode| inode.state.lock().alias = Arc::downgrade(&dentry));
        self.move_dentry(&dentry, location);
        Ok(dentry)
    }

    /// Frees some unused dentries and all unused inodes. Returns the FORGET requests.
    pub fn reclaim_memory(&self, probability: f64) -> Vec<(KernelId, u64)> {
        let mut caches = self.caches.lock();
        (caches.dentries).retain(|_, dentry| {
            Arc::strong_count(dentry) > 1 || !self.world.generate_bool(probability)
        });
        let unused = caches.inodes.extract_if(.., |_, inode| Arc::strong_count(inode) == 1);
        let requests: Vec<_> =
            unused.map(|(id, inode)| (id, inode.state.lock().lookup_count)).collect();
        if !requests.is_empty() {
            caches.attribute_version += 1;
            caches.eviction_version = caches.attribute_version;
        }
        requests
    }

    /// `fuse_reverse_inval_entry`.
    async fn invalidate_name(
        &self,
        location: Location,
        invalidation: NameInvalidation,
    ) -> io::Result<()> {
        let is_expiry = invalidation == NameInvalidation::Expire;
        if is_expiry && !self.options.can_expire {
            return Err(io::ErrorKind::Unsupported.into());
        }
        let Some(parent) = self.caches.lock().inodes.get(&location.0).cloned() else {
            return Ok(());
        };
        let _lock = match self.options.defect {
            Some(Defect::InvalidationTakesNoLock) => None,
            _ => Some(parent.lock.write().await),
        };
        let Some(dentry) = self.caches.lock().dentries.get(&location).cloned() else {
            return Ok(());
        };
        parent.state.lock().valid_until = Instant::default();
        dentry.0.lock().valid_until = Instant::default();
        if !is_expiry && self.options.defect != Some(Defect::RemovalOnlyExpires) {
            self.unhash(&dentry);
        }
        Ok(())
    }
}

impl Notifications for Kernel {
    fn invalidate_attributes(&self, id: KernelId) {
        let version = self.bump_version();
        if let Some(inode) = self.caches.lock().inodes.get(&id) {
            let mut state = inode.state.lock();
            (state.attribute_version, state.valid_until) = (version, Instant::default());
        }
    }

    fn invalidate_names(
        &self,
        directory: KernelId,
        names: Vec<(Name, NameInvalidation)>,
    ) -> BoxFuture<'static, io::Result<()>> {
        let kernel = self.clone();
        Box::pin(async move {
            for (name, invalidation) in names {
                kernel.world.sleep(Duration::from_micros(20)).await;
                kernel.invalidate_name((directory, name), invalidation).await?;
            }
            Ok(())
        })
    }

    fn read_clock(&self) -> Instant {
        Instant(self.world.now())
    }

    fn get_max_name_timeout(&self) -> Duration {
        let is_limited =
            !self.options.can_expire || self.options.visibility == Visibility::NoSystemCalls;
        if is_limited { Duration::from_millis(500) } else { Duration::MAX }
    }
}

impl Threads for Kernel {
    fn is_observable(&self, _: ThreadId) -> bool {
        self.options.visibility != Visibility::Hidden
    }

    fn is_idle(&self, thread: ThreadId) -> bool {
        match self.options.visibility {
            Visibility::Full | Visibility::NoSystemCalls => {
                self.caches.lock().calls.get(&thread).is_none_or(|(_, is_waiting)| *is_waiting)
            }
            _ => self.options.defect == Some(Defect::UnreadableThreadIsIdle),
        }
    }

    fn read_system_call(&self, thread: ThreadId) -> Option<SystemCall> {
        let (system_call, _) = *self.caches.lock().calls.get(&thread)?;
        (self.options.visibility == Visibility::Full).then_some(system_call)
    }
}
