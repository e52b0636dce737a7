//! Workloads. Each one checks every answer against its history and panics on a wrong one, with the
//! broken promise in brackets. Errors go to the caller, which knows whether a fault permits them.

mod clones;
mod contention;
mod exclusive;
mod files;
mod kernel;
mod namespace;
mod owned_trees;
mod packs;
mod publication;
mod records;
mod regions;
mod replacement;
mod snapshots;
mod subdirectories;
mod tree_removal;
mod trees;
mod write_back;

use std::sync::Arc;

use parking_lot::Mutex;
use rand::{RngCore, SeedableRng};
use stripefold_client::Client;
use stripefold_platform::BoxFuture;
use stripefold_protocol::{InodeId, Result, UserCredentials};
use stripefold_sim_platform::World;

use self::kernel::KernelWorkload;
pub use self::kernel::{KernelJobs, KernelNames};
pub use self::snapshots::read_snapshot;
use crate::{SimulatedMount, create_location};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum WorkloadKind {
    /// Overwrites, appends, truncates and holes, read on other mounts.
    Files,
    /// Concurrent overwrites of disjoint regions of one file.
    Regions,
    /// A temporary file is renamed over a name that other mounts read.
    Replacement,
    /// All mounts append to one file.
    Appends,
    /// All mounts read and extend one file under a lock.
    Locks,
    /// Namespace operations with predicted results, and cached lookups and listings.
    Namespace,
    /// Concurrent renames, exchanges, exclusive creates and removals in shared directories.
    Contention,
    /// System calls on a few names, through the FUSE adapter.
    KernelNames,
    /// Mapped stores beside every other access to a file, through the FUSE adapter.
    KernelFiles,
    /// Scripts that change their directories and publish a result, through the FUSE adapter.
    KernelJobs,
    /// Files that are created under a write lease, while other mounts use their names.
    Exclusive,
    /// Walks that read listings and files ahead, while other mounts change the tree.
    Trees,
    /// Whole trees are imported, and removed while other mounts change them.
    TreeRemoval,
    /// Snapshots of a tree that spans shards, while all mounts change it.
    Snapshots,
    /// Trees that are imported, snapshotted, cloned, changed and removed in any order.
    Clones,
    /// Small files that share packs, and are overwritten or deleted while those are written.
    Packs,
    /// Removals and attribute changes under write leases, while other mounts read the tree.
    WriteBack,
    /// Exclusive creates and renames in an owned tree, while other mounts compete and take it over.
    OwnedTrees,
    /// Subdirectories of a busy directory are replaced, while other mounts walk through them.
    Subdirectories,
    /// Renames with reservations, while other mounts read and take their sources. A seed runs it only on
    /// request, and then with the settings that reservations need.
    Publication,
}

impl WorkloadKind {
    pub(crate) fn needs_kernel(&self) -> bool {
        matches!(self, Self::KernelNames | Self::KernelFiles | Self::KernelJobs)
    }
}

pub(crate) trait Workload: Send + Sync {
    /// Runs concurrently on all mounts. Can be dropped at any point, when its mount dies.
    fn run_step<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>>;
    /// Reads and checks everything, after the last step has ended.
    fn verify_state<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>>;
}

/// Makes each new name durable before its call returns, as the histories of most workloads assume.
struct SyncedWorkload(Arc<dyn Workload>);

impl Workload for SyncedWorkload {
    fn run_step<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move { self.0.run_step(&mount.with_synced_names()).await })
    }

    fn verify_state<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        self.0.verify_state(mount)
    }
}

/// If `is_owned`, the workload's directory is an automatic tree, or else each job in it. Before an upgrade,
/// neither is until [`set_ownership_policy`].
pub(crate) async fn create_workload(
    kind: WorkloadKind,
    mount: &SimulatedMount,
    is_owned: bool,
) -> Result<Arc<dyn Workload>> {
    use WorkloadKind::*;
    let name = format!("{kind:?}");
    if !is_owned || matches!(kind, OwnedTrees | Publication) {
        let root = mount.make_directory(InodeId::ROOT, name).await?;
        return start_workload(kind, root, mount, false).await;
    }
    let root;
    if matches!(kind, Exclusive | WriteBack | KernelJobs) {
        root = mount.make_directory(InodeId::ROOT, name).await?;
        mount.own_children(root).await?;
    } else {
        mount.own_children(InodeId::ROOT).await?;
        root = mount.make_directory(InodeId::ROOT, name).await?;
        mount.client.get_trees().change_policy(InodeId::ROOT, &UserCredentials::ROOT, &[]).await?;
    }
    let workload = start_workload(kind, root, mount, true).await?;
    Ok(if kind == Exclusive { workload } else { Arc::new(SyncedWorkload(workload)) })
}

/// Makes each new subdirectory of a running workload an automatic tree, as an operator does after an upgrade.
pub(crate) async fn set_ownership_policy(kind: WorkloadKind, mount: &SimulatedMount) -> Result<()> {
    if matches!(kind, WorkloadKind::OwnedTrees | WorkloadKind::Publication) {
        return Ok(());
    }
    let root = mount.lookup(&create_location(InodeId::ROOT, format!("{kind:?}"))).await?;
    mount.own_children(root.expect("[close-to-open] the workload has a directory")).await
}

async fn start_workload(
    kind: WorkloadKind,
    root: InodeId,
    mount: &SimulatedMount,
    is_owned: bool,
) -> Result<Arc<dyn Workload>> {
    Ok(match kind {
        WorkloadKind::Files => Arc::new(files::Files::new(root)),
        WorkloadKind::Replacement => Arc::new(replacement::Replacement::new(root, mount).await?),
        WorkloadKind::Regions => Arc::new(regions::Regions::new(root, mount).await?),
        WorkloadKind::Appends => Arc::new(records::Records::new(root, mount, false).await?),
        WorkloadKind::Locks => Arc::new(records::Records::new(root, mount, true).await?),
        WorkloadKind::Namespace => Arc::new(namespace::Namespace::new(root)),
        WorkloadKind::Contention => Arc::new(contention::Contention::new(root, mount).await?),
        WorkloadKind::KernelNames => KernelNames::new(root, mount, is_owned).await?.into_workload(),
        WorkloadKind::KernelFiles => kernel::KernelFiles::new().into_workload(),
        WorkloadKind::KernelJobs => KernelJobs::default().into_workload(),
        WorkloadKind::Exclusive => Arc::new(exclusive::Exclusive::new(root)),
        WorkloadKind::Trees => Arc::new(trees::Trees::new(root, mount).await?),
        WorkloadKind::TreeRemoval => Arc::new(tree_removal::TreeRemoval::new(root)),
        WorkloadKind::Clones => Arc::new(clones::Clones::new(root)),
        WorkloadKind::Snapshots => Arc::new(snapshots::Snapshots::new(root, mount).await?),
        WorkloadKind::Packs => Arc::new(packs::Packs::new(root)),
        WorkloadKind::OwnedTrees => Arc::new(owned_trees::OwnedTrees::new(root)),
        WorkloadKind::Subdirectories => Arc::new(subdirectories::Subdirectories::new(root)),
        WorkloadKind::Publication => Arc::new(publication::Publication::new(root)),
        WorkloadKind::WriteBack => Arc::new(write_back::WriteBack::new(root)),
    })
}

/// Pseudo-random bytes that depend only on `seed`.
pub fn generate_content(seed: u64, length: usize) -> Vec<u8> {
    let mut content = generate_random_bytes(seed, length);
    // Two of three seeds compress. No byte becomes zero, which would hide a hole.
    if !seed.is_multiple_of(3) {
        content.iter_mut().for_each(|byte| *byte = *byte & 0x0f | 0x40);
    }
    content
}

/// Bytes that do not compress.
pub fn generate_random_bytes(seed: u64, length: usize) -> Vec<u8> {
    let mut content = vec![0; length];
    rand::rngs::SmallRng::seed_from_u64(seed).fill_bytes(&mut content);
    content
}

/// A length from 1 to `2^max_exponent` whose logarithm is about uniform.
fn generate_length(world: &World, max_exponent: u32) -> usize {
    let exponent = world.generate_in_range(4..=max_exponent);
    world.generate_in_range(1..=1 << exponent)
}

/// The state of a mount before a change that it can write back.
#[derive(Clone)]
struct Author {
    client: Client,
    replay_count: u64,
}

impl Author {
    fn new(mount: &SimulatedMount) -> Self {
        Self { client: mount.client.clone(), replay_count: mount.client.count_replays() }
    }

    /// True if a write lease has ended since with unconfirmed changes, which others can then miss.
    fn has_lost_lease(&self) -> bool {
        self.client.count_replays() > self.replay_count
    }
}

/// Objects that pass from writer to writer.
///
/// A writer that fails or dies never returns its object, so no later write races with a write
/// whose outcome is unknown. Reads of that object continue.
struct ObjectPool<T> {
    objects: Mutex<Vec<Arc<Mutex<T>>>>,
    idle_indexes: Mutex<Vec<usize>>,
}

impl<T: Default> ObjectPool<T> {
    fn new() -> Self {
        Self { objects: Mutex::default(), idle_indexes: Mutex::default() }
    }

    /// Takes an idle object, or a new one if none is idle.
    fn acquire_object(&self, world: &World) -> (usize, Arc<Mutex<T>>) {
        let (mut objects, mut idle_indexes) = (self.objects.lock(), self.idle_indexes.lock());
        if idle_indexes.is_empty() {
            idle_indexes.push(objects.len());
            objects.push(Arc::default());
        }
        let position = world.generate_in_range(0..idle_indexes.len());
        let index = idle_indexes.swap_remove(position);
        (index, objects[index].clone())
    }

    fn release_object(&self, index: usize) {
        self.idle_indexes.lock().push(index);
    }

    fn list_objects(&self) -> Vec<(usize, Arc<Mutex<T>>)> {
        self.objects.lock().iter().cloned().enumerate().collect()
    }

    /// Chooses an object to read, or `None` with `write_probability` or if there is none.
    fn choose_object(
        &self,
        world: &World,
        write_probability: f64,
    ) -> Option<(usize, Arc<Mutex<T>>)> {
        let objects = self.list_objects();
        let should_read = !objects.is_empty() && !world.generate_bool(write_probability);
        should_read.then(|| world.choose_item(&objects).clone())
    }
}

/// A workload whose steps modify or verify one object of a pool.
trait PooledWorkload: Send + Sync {
    type History: Default + Send;
    const WRITE_PROBABILITY: f64;

    fn get_pool(&self) -> &ObjectPool<Self::History>;
    fn modify_object(&self, mount: &SimulatedMount) -> impl Future<Output = Result<()>> + Send;
    fn verify_object(
        &self,
        mount: &SimulatedMount,
        index: usize,
        history: &Mutex<Self::History>,
    ) -> impl Future<Output = Result<()>> + Send;
}

impl<W: PooledWorkload> Workload for W {
    fn run_step<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            match self.get_pool().choose_object(&mount.world, W::WRITE_PROBABILITY) {
                Some((index, history)) => self.verify_object(mount, index, &history).await,
                None => self.modify_object(mount).await,
            }
        })
    }

    fn verify_state<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            for (index, history) in self.get_pool().list_objects() {
                self.verify_object(mount, index, &history).await?;
            }
            Ok(())
        })
    }
}
