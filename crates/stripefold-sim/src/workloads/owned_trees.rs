//! One mount owns a tree and claims names there, while other mounts claim the same names and take
//! the tree over when they have to wait. While the ownership lasts a name never has two winners, and it
//! never has two that go on to publish. No tree stays busy after its owner's session.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use parking_lot::Mutex;
use stripefold_client::Inspector;
use stripefold_platform::BoxFuture;
use stripefold_protocol::clients::BlockerKind;
use stripefold_protocol::metadata::{OwnershipChange, RenameMode};
use stripefold_protocol::{ClientId, Errno, Error, FileKind, InodeId, Result};

use super::Workload;
use crate::{Location, SimulatedMount, create_location};

pub(super) struct OwnedTrees {
    root: InodeId,
    jobs: Mutex<Vec<Arc<Mutex<Job>>>>,
}

#[derive(Default)]
struct Job {
    tree: InodeId,
    first_owner: ClientId,
    /// The name that the owner has claimed last. No claimed name is ever removed.
    latest: Option<Location>,
    /// The directory in which winners publish.
    output_directory: InodeId,
    winners: BTreeMap<Location, BTreeMap<InodeId, Winner>>,
    /// The clients that have started a takeover.
    successors: BTreeSet<ClientId>,
}

#[derive(Clone, Copy, Debug)]
struct Winner {
    client: ClientId,
    /// An `fsync` or a `mkdir` has succeeded after the claim.
    has_published: bool,
}

async fn find_owner(mount: &SimulatedMount, tree: InodeId) -> Result<Option<ClientId>> {
    let cluster = mount.client.get_cluster();
    let inspector = Inspector::new(cluster, cluster.get_settings().request_timeout);
    let blockers = inspector.list_blockers(&inspector.peek_inode(tree).await?).await?;
    let owner = blockers.into_iter().find(|blocker| blocker.kind == BlockerKind::OwnedTree);
    Ok(owner.map(|owner| owner.session.expect("[availability] an owner has a session").client.id))
}

/// Checks a call that has found or created `inode` at `location`, and that started after the claims
/// of `winners` had returned.
async fn check_winners(
    mount: &SimulatedMount,
    job: &Mutex<Job>,
    location: &Location,
    inode: Option<InodeId>,
    winners: BTreeMap<InodeId, Winner>,
) -> Result<()> {
    for (denied_inode, winner) in winners.into_iter().filter(|(id, _)| Some(*id) != inode) {
        let tree = job.lock().tree;
        let (owner, job) = (find_owner(mount, tree).await?, job.lock());
        let is_former_owner = winner.client == job.first_owner && owner != Some(winner.client);
        assert!(
            !winner.has_published && (is_former_owner || !job.successors.is_empty()),
            "[exactly once] {location:x?} was {inode:x?} after the claim of {denied_inode} had returned"
        );
    }
    Ok(())
}

async fn verify_name(mount: &SimulatedMount, job: &Mutex<Job>, location: &Location) -> Result<()> {
    let winners = job.lock().list_winners(location);
    check_winners(mount, job, location, mount.lookup(location).await?, winners).await
}

impl Job {
    fn list_winners(&self, location: &Location) -> BTreeMap<InodeId, Winner> {
        self.winners.get(location).cloned().unwrap_or_default()
    }

    fn record_winner(&mut self, location: &Location, inode: InodeId, winner: Winner) {
        let winners = self.winners.entry(location.clone()).or_default();
        winners.insert(inode, winner);
        let publisher_count = winners.values().filter(|winner| winner.has_published).count();
        assert!(publisher_count <= 1, "[exactly once] {location:x?} has the winners {winners:x?}");
    }
}

fn generate_name(mount: &SimulatedMount) -> String {
    format!("{:x}", mount.world.generate_in_range(0..u64::MAX))
}

/// Creates `location` with one of the calls that exclude others, and then publishes.
async fn claim_name(mount: &SimulatedMount, job: &Mutex<Job>, location: &Location) -> Result<()> {
    let world = &mount.world;
    let winners = job.lock().list_winners(location);
    let claim = async {
        match world.generate_in_range(0..6) {
            0 => mount.create_exclusively(location).await.map(|file| (file.inode, Some(file))),
            1 => Ok((mount.make_node(location, FileKind::Symlink).await?, None)),
            2 => Ok((mount.make_node(location, FileKind::Directory).await?, None)),
            3 => {
                let source = create_location(location.0, generate_name(mount));
                let inode = mount.write_file(&source, b"claim").await?;
                mount.link(inode, location).await.map(|()| (inode, None))
            }
            choice => {
                let source = create_location(location.0, generate_name(mount));
                let kind = if choice == 4 { FileKind::Regular } else { FileKind::Directory };
                let inode = mount.make_node(&source, kind).await?;
                mount.rename(&source, location, RenameMode::NoReplace).await.map(|()| (inode, None))
            }
        }
    };
    let (inode, _file) = match claim.await {
        Err(Error::Posix(Errno::Exists)) => return Ok(()),
        result => result?,
    };
    let client = mount.client.get_id();
    job.lock().record_winner(location, inode, Winner { client, has_published: false });
    check_winners(mount, job, location, Some(inode), winners).await?;
    let max_delay = Duration::from_millis(*world.choose_item(&[0, 30, 150]));
    world.sleep(world.generate_duration(Duration::ZERO..=max_delay)).await;
    let output_directory = job.lock().output_directory;
    match world.generate_bool(0.5) {
        true => mount.client.sync_directory(inode).await?,
        false => _ = mount.make_directory(output_directory, generate_name(mount)).await?,
    }
    job.lock().record_winner(location, inode, Winner { client, has_published: true });
    Ok(())
}

async fn take_over(mount: &SimulatedMount, job: &Mutex<Job>) -> Result<()> {
    let tree = {
        let mut job = job.lock();
        job.successors.insert(mount.client.get_id());
        job.tree
    };
    mount.client.change_ownership(tree, OwnershipChange::TakeOver).await?;
    release_tree(mount, job).await
}

/// Accepts `Busy` only if another mount can have taken the tree over.
async fn release_tree(mount: &SimulatedMount, job: &Mutex<Job>) -> Result<()> {
    let tree = job.lock().tree;
    let result = mount.client.change_ownership(tree, OwnershipChange::Release).await;
    let has_successor = job.lock().successors.iter().any(|id| *id != mount.client.get_id());
    if has_successor && result == Err(Errno::Busy.into()) { Ok(()) } else { result }
}

/// # Panics
/// If `call` is refused with `Busy`, or still waits at `deadline` and after `session_timeout`.
async fn check_availability(
    mount: &SimulatedMount,
    deadline: Duration,
    call: impl Future<Output = Result<()>>,
) -> Result<()> {
    let session_timeout = mount.client.get_cluster().get_settings().session_timeout;
    let timeout = deadline.saturating_sub(mount.world.now()).max(session_timeout);
    let result = mount.world.get_runtime().run_with_timeout(timeout, call).await.ok();
    let result = result.filter(|result| *result != Err(Errno::Busy.into()));
    result.expect("[availability] a tree stays busy after its owner's session")
}

impl OwnedTrees {
    pub fn new(root: InodeId) -> Self {
        Self { root, jobs: Mutex::default() }
    }

    async fn run_job(&self, mount: &SimulatedMount) -> Result<()> {
        let tree = mount.make_directory(self.root, generate_name(mount)).await?;
        let job = Arc::new(Mutex::new(Job {
            tree,
            first_owner: mount.client.get_id(),
            output_directory: self.root,
            ..Job::default()
        }));
        self.jobs.lock().push(job.clone());
        mount.client.change_ownership(tree, OwnershipChange::Own).await?;
        let directories = [tree, mount.make_directory(tree, "subdirectory").await?];
        // Other mounts get the directory's number without a lookup, which would recall the lease.
        mount.client.sync_directory(tree).await?;
        for index in 0..mount.world.generate_in_range(1..=6) {
            let location =
                create_location(*mount.world.choose_item(&directories), index.to_string());
            mount.lookup(&location).await?;
            job.lock().latest = Some(location.clone());
            claim_name(mount, &job, &location).await?;
        }
        release_tree(mount, &job).await
    }

    async fn contend_for_name(&self, mount: &SimulatedMount) -> Result<()> {
        let world = &mount.world;
        world.sleep(world.generate_duration(Duration::ZERO..=Duration::from_millis(150))).await;
        let recent_jobs: Vec<_> = self.jobs.lock().iter().rev().take(4).cloned().collect();
        if recent_jobs.is_empty() {
            return Ok(());
        }
        let job = world.choose_item(&recent_jobs);
        let Some(location) = job.lock().latest.clone() else { return Ok(()) };
        let location = &location;
        let use_name = || async move {
            match world.generate_bool(0.5) {
                true => claim_name(mount, job, location).await,
                false => verify_name(mount, job, location).await,
            }
        };
        let lease_term = mount.client.get_cluster().get_settings().lease_term;
        let mut call = pin!(use_name());
        // A call that waits for longer has probably met a silent owner.
        let result = world.get_runtime().run_with_timeout(lease_term, &mut call).await;
        let should_take_over = world.generate_bool(if result.is_err() { 0.3 } else { 0.02 });
        let takeover = join_all(should_take_over.then(|| take_over(mount, job)));
        let first_use = async {
            match result {
                Ok(result) => result,
                Err(_) => call.await,
            }
        };
        let (result, mut takeovers) = join(first_use, takeover).await;
        match takeovers.pop().transpose()? {
            Some(()) => result.and(use_name().await),
            None => result,
        }
    }
}

impl Workload for OwnedTrees {
    fn run_step<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let result = match mount.world.generate_bool(0.4) {
                true => self.run_job(mount).await,
                false => self.contend_for_name(mount).await,
            };
            // The wait for a silent owner has timed out, which only an outage permits.
            if result == Err(Errno::Busy.into()) { Err(Error::Timeout) } else { result }
        })
    }

    fn verify_state<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let jobs = self.jobs.lock().clone();
            let session_timeout = mount.client.get_cluster().get_settings().session_timeout;
            let deadline = mount.world.now() + 2 * session_timeout;
            for job in jobs {
                let locations: Vec<_> = job.lock().winners.keys().cloned().collect();
                for location in locations {
                    check_availability(mount, deadline, verify_name(mount, &job, &location))
                        .await?;
                }
                check_availability(mount, deadline, take_over(mount, &job)).await?;
            }
            Ok(())
        })
    }
}
