//! One mount removes and changes the files of its own tree, and then announces that with a new name,
//! while other mounts read the tree. A change that has returned is visible to every later call, unless
//! its lease has ended. What is lost is a suffix, and its mount announces no job afterwards.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_platform::BoxFuture;
use stripefold_protocol::metadata::AttributeChanges;
use stripefold_protocol::{Errno, Error, FileKind, InodeId, Result};

use super::{Author, Workload};
use crate::{Location, SimulatedMount, create_location};

const CHANGED_UID: u32 = 7;
/// Longer than the pauses between the changes of a job.
const STALL_DURATION: Duration = Duration::from_millis(300);

pub(super) struct WriteBack {
    root: InodeId,
    jobs: Mutex<Vec<Arc<Mutex<Job>>>>,
}

struct Job {
    author: Author,
    /// In call order.
    changes: Vec<Change>,
    done_location: Location,
    /// When the call started that announces the job.
    announcement_start: Option<Duration>,
    /// When a call first made or found the name at `done_location`.
    announcement_time: Option<Duration>,
    /// Readers leave it alone unless it stalls, so that it has unconfirmed changes when a fault starts.
    is_private: bool,
    /// When its last change returned, unless a reader has found it stalled since.
    change_time: Option<Duration>,
}

#[derive(Clone)]
struct Change {
    location: Location,
    inode: InodeId,
    kind: FileKind,
    /// Otherwise the owner changes.
    is_removal: bool,
    /// When the call started and returned.
    times: Option<(Duration, Duration)>,
    /// When the first call ended that started after the return and did not see the change.
    denial_time: Option<Duration>,
}

impl WriteBack {
    pub fn new(root: InodeId) -> Self {
        Self { root, jobs: Mutex::default() }
    }

    /// Fills `directory`, and adds a change of each new item to `changes`, children first.
    async fn build_tree(
        mount: &SimulatedMount,
        directory: InodeId,
        depth: usize,
        changes: &mut Vec<Change>,
    ) -> Result<()> {
        let world = &mount.world;
        for index in 0..world.generate_in_range(1..=3) {
            let location = create_location(directory, format!("item-{index}"));
            let is_directory = depth > 0 && world.generate_bool(0.5);
            let kind = if is_directory { FileKind::Directory } else { FileKind::Regular };
            let (inode, first_child) = (mount.make_node(&location, kind).await?, changes.len());
            if is_directory {
                Box::pin(Self::build_tree(mount, inode, depth - 1, changes)).await?;
            }
            let is_removal = changes[first_child..].iter().all(|child| child.is_removal)
                && world.generate_bool(0.7);
            changes.push(Change {
                location,
                inode,
                kind,
                is_removal,
                times: None,
                denial_time: None,
            });
        }
        Ok(())
    }

    async fn run_job(&self, mount: &SimulatedMount) -> Result<()> {
        let (world, client) = (&mount.world, &mount.client);
        let name = format!("{:x}", world.generate_in_range(0..u64::MAX));
        let directory = mount.make_directory(self.root, name).await?;
        let directory = mount.make_directory(directory, "private").await?;
        let mut changes = Vec::new();
        Self::build_tree(mount, directory, 2, &mut changes).await?;
        let (done_location, is_private) =
            (create_location(directory, "done"), world.generate_bool(0.5));
        let job = Job {
            changes: changes.clone(),
            done_location: done_location.clone(),
            author: Author::new(mount),
            announcement_start: None,
            announcement_time: None,
            is_private,
            change_time: None,
        };
        let job = Arc::new(Mutex::new(job));
        self.jobs.lock().push(job.clone());
        if world.generate_bool(0.4) {
            // The leases are released, so the changes have to take them from the readers.
            world.sleep(Duration::from_millis(300)).await;
            for change in changes.iter().filter(|change| change.kind == FileKind::Directory) {
                mount.list_directory(change.inode).await?;
            }
        }
        for (index, Change { location, inode, kind, is_removal, .. }) in changes.iter().enumerate()
        {
            if world.generate_bool(if is_private { 0.8 } else { 0.4 }) {
                world
                    .sleep(world.generate_duration(Duration::ZERO..=Duration::from_millis(150)))
                    .await;
            }
            let start = world.now();
            if *is_removal {
                match mount.remove_without_sync(location, *kind).await {
                    // The removal of a child was lost. `fsync` has to report that.
                    Err(Error::Posix(Errno::NotEmpty)) => {
                        client.sync_directory(*inode).await?;
                        panic!("[close-to-open] {location:x?} is not empty after its fsync");
                    }
                    result => result?,
                }
            } else {
                let _change = mount.begin_attribute_change(*inode);
                let owner =
                    AttributeChanges { uid: Some(CHANGED_UID), ..AttributeChanges::default() };
                client.set_attributes(*inode, None, owner).await?;
            }
            let mut job = job.lock();
            (job.changes[index].times, job.change_time) =
                (Some((start, world.now())), Some(world.now()));
        }
        job.lock().announcement_start = Some(world.now());
        match world.generate_in_range(0..3) {
            0 => drop(mount.write_file(&done_location, b"done").await?),
            1 => drop(mount.make_node(&done_location, FileKind::Directory).await?),
            _ => client.sync_directory(directory).await?,
        }
        job.lock().announcement_time = Some(world.now());
        Ok(())
    }

    /// Returns whether the change at `index` is visible.
    async fn verify_change(mount: &SimulatedMount, job: &Mutex<Job>, index: usize) -> Result<bool> {
        let (world, start) = (&mount.world, mount.world.now());
        let Change { location, inode, is_removal, .. } = job.lock().changes[index].clone();
        let is_visible = if !is_removal {
            mount.get_attributes(inode).await?.uid == CHANGED_UID
        } else if world.generate_bool(0.5) {
            mount.lookup(&location).await?.is_none()
        } else {
            match mount.list_directory(location.0).await {
                Err(Error::Posix(Errno::Stale | Errno::NotFound)) => true,
                entries => entries?.iter().all(|entry| entry.name != location.1),
            }
        };
        let mut job = job.lock();
        let Job { author, changes, announcement_time, done_location, .. } = &mut *job;
        let change = &mut changes[index];
        let precedes_call = |time: Option<Duration>| time.is_some_and(|time| time < start);
        if is_visible {
            assert!(
                !precedes_call(change.denial_time) || author.has_lost_lease(),
                "[close-to-open] the change of {location:x?} was missing after its return, and appeared without a replay"
            );
        } else if precedes_call(change.times.map(|(_, end)| end)) {
            assert!(
                !precedes_call(*announcement_time),
                "[close-to-open] {done_location:x?} is saved without the change of {location:x?}"
            );
            change.denial_time.get_or_insert(world.now());
        }
        Ok(is_visible)
    }

    async fn verify_recent_job(&self, mount: &SimulatedMount) -> Result<()> {
        let world = &mount.world;
        let max_delay = Duration::from_millis(*world.choose_item(&[2, 30, 150]));
        world.sleep(world.generate_duration(Duration::ZERO..=max_delay)).await;
        let recent_jobs: Vec<_> = self.jobs.lock().iter().rev().take(16).cloned().collect();
        let stalled_job = recent_jobs.iter().find(|job| {
            let mut job = job.lock();
            job.announcement_time.is_none()
                && job.change_time.take_if(|time| world.now() - *time > STALL_DURATION).is_some()
        });
        let mut shared_jobs = recent_jobs.iter().filter(|job| !job.lock().is_private);
        let Some(job) = stalled_job.or_else(|| shared_jobs.nth(world.generate_in_range(0..2)))
        else {
            return Ok(());
        };
        let returned_count =
            job.lock().changes.iter().filter(|change| change.times.is_some()).count();
        let index = returned_count.saturating_sub(world.generate_in_range(1..=2));
        Self::verify_change(mount, job, index).await.map(drop)
    }
}

impl Workload for WriteBack {
    fn run_step<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            match mount.world.generate_bool(0.4) {
                true => self.run_job(mount).await,
                false => self.verify_recent_job(mount).await,
            }
        })
    }

    fn verify_state<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let jobs = self.jobs.lock().clone();
            // The start of each mount's last announcement that has taken effect.
            let mut announcement_starts = BTreeMap::new();
            for job in &jobs {
                let done_location = job.lock().done_location.clone();
                let done_time = mount.lookup(&done_location).await?.map(|_| mount.world.now());
                let mut job = job.lock();
                job.announcement_time = job.announcement_time.or(done_time);
                let start = announcement_starts.entry(job.author.client.get_id()).or_default();
                *start = job.announcement_time.and(job.announcement_start).max(*start);
            }
            for job in jobs {
                let changes = job.lock().changes.clone();
                let announcement_start = announcement_starts[&job.lock().author.client.get_id()];
                // A change that returned at the instant at which a lost one did is in the same log.
                let mut loss_time = None;
                for (index, Change { location, times, .. }) in changes.iter().enumerate() {
                    let Some((start, end)) = *times else { break };
                    let is_visible = Self::verify_change(mount, &job, index).await?;
                    assert!(
                        is_visible || announcement_start <= Some(end),
                        "[close-to-open] the change of {location:x?} is undone, and its mount has saved a later job"
                    );
                    assert!(
                        !is_visible || loss_time != Some(end),
                        "[close-to-open] the change of {location:x?} is saved without its predecessor"
                    );
                    loss_time = loss_time
                        .filter(|time| *time == end)
                        .or((!is_visible && start == end).then_some(end));
                }
            }
            Ok(())
        })
    }
}
