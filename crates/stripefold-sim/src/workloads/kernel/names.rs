//! Threads on all mounts read and change a few names in a few directories. No `stat` or `access` may use
//! a name's previous inode or an inode's previous mode once the change has returned (I7), and no mount
//! may see half of another mount's rename.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use stripefold_protocol::metadata::RenameMode;
use stripefold_protocol::{ClientId, FileKind, InodeId, Result};
use stripefold_sim_platform::World;

use super::KernelWorkload;
use crate::SimulatedMount;
use crate::history::History;
use crate::kernel::{KernelInode, Path, Thread};

const DIRECTORY_COUNT: usize = 2;
const SLOT_COUNT: usize = 4 * DIRECTORY_COUNT;
/// How long some dentries stay in use, as working directories do.
const DENTRY_HOLD_DURATION: Duration = Duration::from_millis(4600);

type Target = Option<(InodeId, FileKind)>;

struct Slot {
    /// Replaced after a change whose outcome is unknown.
    name: AtomicUsize,
    /// The lock lets one thread at a time change the name or its inode.
    target: tokio::sync::Mutex<Target>,
    /// The rename in progress, and what the name refers to after it.
    rename: Mutex<Option<(Arc<PendingRename>, Option<InodeId>)>>,
}

struct PendingRename {
    client: ClientId,
    /// The mounts that have seen the new state of either name.
    observers: Mutex<BTreeSet<ClientId>>,
}

pub struct KernelNames {
    world: World,
    slots: Vec<Slot>,
    /// Set if a fault can lose the changes that a mount has not saved.
    should_sync: bool,
    names: Mutex<History<usize, Option<InodeId>>>,
    modes: Mutex<History<InodeId, u16>>,
    made_directories: Mutex<BTreeSet<InodeId>>,
    mode_change_count: AtomicU16,
}

fn create_path(directories: &[Arc<KernelInode>], name: usize) -> Path {
    Path::new(&directories[name % DIRECTORY_COUNT], name)
}

impl KernelNames {
    /// The path of the workload's root.
    pub const PATH: &str = "KernelNames";

    pub async fn new(root: InodeId, mount: &SimulatedMount, should_sync: bool) -> Result<Self> {
        for index in 0..DIRECTORY_COUNT {
            mount.make_directory(root, index.to_string()).await?;
        }
        let create_slot =
            |name: usize| Slot { name: name.into(), target: None.into(), rename: None.into() };
        Ok(Self {
            world: mount.world.clone(),
            slots: (0..SLOT_COUNT).map(create_slot).collect(),
            should_sync,
            names: History::new(None).into(),
            modes: History::new(Thread::INITIAL_MODE).into(),
            made_directories: Mutex::default(),
            mode_change_count: 0.into(),
        })
    }

    pub async fn open_directories(thread: &Thread) -> Result<Vec<Arc<KernelInode>>> {
        let mut directories = Vec::new();
        for index in 0..DIRECTORY_COUNT {
            directories.push(thread.resolve_directory(&format!("{}/{index}", Self::PATH)).await?);
        }
        Ok(directories)
    }

    /// Makes one random system call. For a `stat`, returns whether the kernel sent no request.
    pub async fn run_operation(
        &self,
        thread: &Thread,
        directories: &[Arc<KernelInode>],
        may_change: bool,
    ) -> Result<Option<bool>> {
        let (slot, directory) =
            (self.world.choose_item(&self.slots), self.world.choose_item(directories));
        match self.world.generate_in_range(0..12) {
            0 => thread.list_directory(directory).await.map(|_| None),
            1 => thread.stat_inode(directory).await.map(|_| None),
            2..6 if may_change => self.change_slot(thread, directories, slot).await.map(|()| None),
            _ => {
                let is_access = self.world.generate_bool(1.0 / 3.0);
                let is_cached = self.read_slot(thread, directories, slot, is_access).await?;
                for slot in self.slots.iter().filter(|slot| slot.rename.lock().is_some()) {
                    self.read_slot(thread, directories, slot, false).await?;
                }
                Ok(Some(is_cached))
            }
        }
    }

    async fn read_slot(
        &self,
        thread: &Thread,
        directories: &[Arc<KernelInode>],
        slot: &Slot,
        is_access: bool,
    ) -> Result<bool> {
        let (start, request_count) = (self.world.now(), thread.get_request_count());
        let name = slot.name.load(Relaxed);
        let (path, client) = (&create_path(directories, name), thread.kernel.client.get_id());
        let rename = slot.rename.lock().clone().filter(|(rename, _)| rename.client != client);
        let has_seen_rename =
            rename.as_ref().is_some_and(|(rename, _)| rename.observers.lock().contains(&client));
        let (dentry, found) = match is_access {
            true => thread.access_path(path).await?,
            false => thread.stat_path(path).await?,
        };
        let (span, target) = (start..self.world.now(), found.map(|found| found.inode));
        if let Some((rename, new_target)) = rename
            && slot.rename.lock().as_ref().is_some_and(|(other, _)| Arc::ptr_eq(other, &rename))
        {
            if target == new_target {
                rename.observers.lock().insert(client);
            }
            assert!(
                target == new_target || !has_seen_rename,
                "[stale answer] {client} saw half of a rename: name {name} was {target:?} in {span:?}"
            );
        }
        self.names.lock().record_read(client, name, span.clone(), target);
        if let Some(found) = found {
            self.modes.lock().record_read(client, found.inode, span, found.mode);
        }
        if self.world.generate_bool(0.05) {
            let sleep = self.world.sleep(DENTRY_HOLD_DURATION);
            self.world.get_runtime().spawn(async move { drop((sleep.await, dentry)) });
        }
        Ok(thread.get_request_count() == request_count)
    }

    async fn make_node(&self, thread: &Thread, path: &Path, kind: FileKind) -> Result<InodeId> {
        let flags = *self.world.choose_item(&[0, libc::O_CREAT, libc::O_CREAT | libc::O_EXCL]);
        if kind == FileKind::Directory || flags == 0 {
            return Ok(thread.make_node(path, kind).await?.get_attributes().inode);
        }
        let file = thread.open_file(path, libc::O_WRONLY | flags).await?;
        Ok(file.inode.get_attributes().inode)
    }

    async fn change_slot(
        &self,
        thread: &Thread,
        directories: &[Arc<KernelInode>],
        slot: &Slot,
    ) -> Result<()> {
        let Ok(mut target) = slot.target.try_lock() else { return Ok(()) };
        let other_slot = self.world.choose_item(&self.slots);
        let [name, other_name] = [slot, other_slot].map(|slot| slot.name.load(Relaxed));
        let (start, path) = (self.world.now(), &create_path(directories, name));
        let operation = self.world.generate_in_range(0..5);
        let mut other_target =
            other_slot.target.try_lock().ok().filter(|_| target.is_some() && operation >= 2);
        let (replay_count, mut mode_change) = (thread.kernel.client.count_replays(), None);
        let mut result = match (*target, &mut other_target) {
            (None, _) => {
                let kind = *self.world.choose_item(&[FileKind::Regular, FileKind::Directory]);
                self.make_node(thread, path, kind).await.map(|inode| {
                    *target = Some((inode, kind));
                    self.made_directories
                        .lock()
                        .extend((kind == FileKind::Directory).then_some(inode));
                })
            }
            (Some((inode, _)), _) if operation == 0 => {
                let mode = self.mode_change_count.fetch_add(1, Relaxed) % Thread::INITIAL_MODE;
                mode_change = Some((inode, mode));
                thread.change_mode(path, mode).await
            }
            (Some((_, kind)), Some(other)) => {
                let can_replace = other.is_none_or(|(_, other_kind)| {
                    other_kind == kind && self.world.generate_bool(0.5)
                });
                let mode = if can_replace { RenameMode::Replace } else { RenameMode::Exchange };
                *target = std::mem::replace(&mut **other, *target).filter(|_| !can_replace);
                let client = thread.kernel.client.get_id();
                let rename = Arc::new(PendingRename { client, observers: Mutex::default() });
                for (slot, target) in [(slot, *target), (other_slot, **other)] {
                    *slot.rename.lock() = Some((rename.clone(), target.map(|(inode, _)| inode)));
                }
                let result =
                    thread.rename_path(path, &create_path(directories, other_name), mode).await;
                [slot, other_slot].iter().for_each(|slot| *slot.rename.lock() = None);
                result
            }
            (Some((_, kind)), None) => {
                *target = None;
                thread.remove_name(path, kind).await
            }
        };
        let (own_span, client) = (start..self.world.now(), thread.kernel.client.get_id());
        let mut span = own_span.clone();
        if self.should_sync && result.is_ok() {
            result = thread.sync_directory(&path.0).await;
            // Other mounts miss the changes of a silent mount until it has replayed them.
            if thread.kernel.client.count_replays() > replay_count {
                span.end = self.world.now();
            }
        }
        if let Some((inode, mode)) = mode_change {
            self.modes.lock().record_own_write(client, inode, own_span.clone());
            self.modes.lock().record_write(inode, span.clone(), result.is_ok().then_some(mode));
        }
        for (slot, target) in [(slot, Some(target)), (other_slot, other_target)] {
            let (name, Some(mut target)) = (slot.name.load(Relaxed), target) else { continue };
            if result.is_err() {
                *target = None;
                slot.name.fetch_add(SLOT_COUNT, Relaxed);
                self.names.lock().record_write(name, span.clone(), None);
            } else if mode_change.is_none() {
                self.names.lock().record_own_write(client, name, own_span.clone());
                self.names.lock().record_write(
                    name,
                    span.clone(),
                    Some(target.map(|(inode, _)| inode)),
                );
            }
        }
        result
    }

    /// Call it while no operation is running.
    pub fn check_reads(&self) {
        // Whoever has found a directory can close a file below it, which every later open has to find.
        let (mut names, directories) = (self.names.lock(), self.made_directories.lock());
        names.end_writes_at_first_read(|inode| {
            inode.is_some_and(|inode| directories.contains(&inode))
        });
        names.check_reads();
        self.modes.lock().check_reads();
    }
}

impl KernelWorkload for KernelNames {
    async fn run_step(&self, thread: &Thread) -> Result<()> {
        let directories = &Self::open_directories(thread).await?;
        let threads = (0..3).map(|_| async move {
            let thread = Thread::new(&thread.kernel);
            for _ in 0..5 {
                // The leases return between the periods with changes.
                let may_change = self.world.now().as_millis() % 2000 < 300;
                self.run_operation(&thread, directories, may_change).await?;
            }
            Ok(())
        });
        join_all(threads).await.into_iter().collect()
    }

    async fn verify_state(&self, thread: &Thread) -> Result<()> {
        let directories = Self::open_directories(thread).await?;
        for slot in &self.slots {
            // The first call can refresh the caches for the second.
            let is_access_first = self.world.generate_bool(1.0 / 3.0);
            self.read_slot(thread, &directories, slot, is_access_first).await?;
            self.read_slot(thread, &directories, slot, !is_access_first).await?;
        }
        self.check_reads();
        Ok(())
    }
}
