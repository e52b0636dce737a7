//! One mount owns a tree and claims names there, while other mounts claim the same names and take
//! the tree over when they are refused. Without a takeover a name never has two winners, and even
//! with one it never has two whose claims are saved.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_platform::BoxFuture;
use stripefold_protocol::metadata::{OwnershipChange, RenameMode};
use stripefold_protocol::{Errno, Error, FileKind, InodeId, Result};

use super::Workload;
use crate::{Location, SimulatedMount, create_location};

pub(super) struct OwnedTrees {
    root: InodeId,
    jobs: Mutex<Vec<Arc<Mutex<Job>>>>,
}

#[derive(Default)]
struct Job {
    tree: InodeId,
    /// The name that the owner has claimed last. No claimed name is ever removed.
    latest: Option<Location>,
    /// The inode of each successful claim, and whether an `fsync` has confirmed it.
    winners: BTreeMap<Location, BTreeMap<InodeId, bool>>,
    /// The winners that a later lookup has not found.
    denied_inodes: BTreeSet<InodeId>,
    /// A takeover has started.
    is_taken_over: bool,
}

impl Job {
    fn record_winner(&mut self, location: &Location, inode: InodeId, is_saved: bool) {
        let winners = self.winners.entry(location.clone()).or_default();
        winners.insert(inode, is_saved);
        let saved_count = winners.values().filter(|is_saved| **is_saved).count();
        assert!(
            saved_count <= 1 && (winners.len() == 1 || self.is_taken_over),
            "[exactly once] {location:x?} has the winners {winners:x?}"
        );
        self.check_denials();
    }

    fn check_denials(&self) {
        for (location, winners) in &self.winners {
            for (inode, is_saved) in winners {
                assert!(
                    !self.denied_inodes.contains(inode) || self.is_taken_over && !is_saved,
                    "[close-to-open] {location:x?} was not {inode} after its claim had returned"
                );
            }
        }
    }
}

async fn verify_name(mount: &SimulatedMount, job: &Mutex<Job>, location: &Location) -> Result<()> {
    let winners = job.lock().winners.get(location).cloned().unwrap_or_default();
    let inode = mount.lookup(location).await?;
    let mut job = job.lock();
    job.denied_inodes.extend(winners.into_keys().filter(|winner| Some(*winner) != inode));
    job.check_denials();
    Ok(())
}

fn generate_name(mount: &SimulatedMount) -> String {
    format!("{:x}", mount.world.generate_in_range(0..u64::MAX))
}

/// Creates `location` with one of the calls that exclude others, and then saves it.
async fn claim_name(mount: &SimulatedMount, job: &Mutex<Job>, location: &Location) -> Result<()> {
    let world = &mount.world;
    let claim = async {
        match world.generate_in_range(0..3) {
            0 => mount.create_exclusively(location).await.map(|file| (file.inode, Some(file))),
            1 => Ok((mount.make_node(location, FileKind::Symlink).await?, None)),
            _ => {
                let source = create_location(location.0, generate_name(mount));
                let inode = mount.write_file(&source, b"claim").await?;
                mount.rename(&source, location, RenameMode::NoReplace).await.map(|()| (inode, None))
            }
        }
    };
    let (inode, _file) = match claim.await {
        Err(Error::Posix(Errno::Exists)) => return Ok(()),
        result => result?,
    };
    job.lock().record_winner(location, inode, false);
    let max_delay = Duration::from_millis(*world.choose_item(&[0, 30, 150]));
    world.sleep(world.generate_duration(Duration::ZERO..=max_delay)).await;
    mount.client.sync_directory(inode).await?;
    job.lock().record_winner(location, inode, true);
    Ok(())
}

async fn take_over(mount: &SimulatedMount, job: &Mutex<Job>) -> Result<()> {
    let tree = {
        let mut job = job.lock();
        job.is_taken_over = true;
        job.tree
    };
    mount.client.change_ownership(tree, OwnershipChange::TakeOver).await?;
    mount.client.change_ownership(tree, OwnershipChange::Release).await
}

impl OwnedTrees {
    pub fn new(root: InodeId) -> Self {
        Self { root, jobs: Mutex::default() }
    }

    async fn run_job(&self, mount: &SimulatedMount) -> Result<()> {
        let tree = mount.make_directory(self.root, generate_name(mount)).await?;
        let job = Arc::new(Mutex::new(Job { tree, ..Job::default() }));
        self.jobs.lock().push(job.clone());
        mount.client.change_ownership(tree, OwnershipChange::Own).await?;
        let directories = [tree, mount.make_directory(tree, "subdirectory").await?];
        for index in 0..mount.world.generate_in_range(1..=6) {
            let location =
                create_location(*mount.world.choose_item(&directories), index.to_string());
            mount.lookup(&location).await?;
            job.lock().latest = Some(location.clone());
            claim_name(mount, &job, &location).await?;
        }
        mount.client.change_ownership(tree, OwnershipChange::Release).await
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
        let result = use_name().await;
        if world.generate_bool(if result == Err(Errno::Busy.into()) { 0.3 } else { 0.02 }) {
            take_over(mount, job).await?;
            return use_name().await;
        }
        result
    }
}

impl Workload for OwnedTrees {
    fn run_step<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let result = match mount.world.generate_bool(0.4) {
                true => self.run_job(mount).await,
                false => self.contend_for_name(mount).await,
            };
            // Another mount is silent or has taken the tree over.
            if result == Err(Errno::Busy.into()) { Ok(()) } else { result }
        })
    }

    fn verify_state<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let jobs = self.jobs.lock().clone();
            for job in jobs {
                match take_over(mount, &job).await {
                    Err(Error::Posix(Errno::Busy)) => {}
                    result => result?,
                }
                let locations: Vec<_> = job.lock().winners.keys().cloned().collect();
                for location in locations {
                    verify_name(mount, &job, &location).await?;
                }
            }
            Ok(())
        })
    }
}
