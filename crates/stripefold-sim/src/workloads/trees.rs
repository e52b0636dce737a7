//! Walks of a tree, which read ahead, while other mounts replace its files and change its owners.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_platform::BoxFuture;
use stripefold_protocol::metadata::AttributeChanges;
use stripefold_protocol::{InodeId, Result};

use super::Workload;
use super::replacement::{TargetHistory, replace_target, verify_target};
use crate::register::Register;
use crate::{Location, SimulatedMount, create_location};

const DIRECTORY_COUNT: usize = 10;
const SUBDIRECTORY_COUNT: usize = 2;
const FILE_COUNT: usize = 5;
const MAX_LENGTH_EXPONENT: u32 = 14;
/// Longer than a logged change waits for its request, so that no sync hides a missing recall.
const SYNC_DELAY: Duration = Duration::from_millis(10);

/// The parent of directory `i` is directory `(i - 1) / SUBDIRECTORY_COUNT`.
pub(super) struct Trees(Vec<Directory>);

struct Directory {
    id: InodeId,
    /// Stays set after a failure, so that no change races with one whose outcome is unknown.
    is_busy: AtomicBool,
    /// The default is the initial owner.
    uid: Mutex<Register<u32>>,
    /// The start of the latest read that has returned each uid.
    uid_read_times: Mutex<BTreeMap<u32, Duration>>,
    files: Vec<(Location, Mutex<TargetHistory>)>,
}

impl Directory {
    async fn replace_file(&self, mount: &SimulatedMount, index: usize) -> Result<()> {
        let (target, history) = &self.files[index];
        let source = create_location(self.id, "temporary");
        replace_target(mount, &source, target, history, MAX_LENGTH_EXPONENT).await
    }

    async fn change_owner(&self, mount: &SimulatedMount) -> Result<()> {
        let uid = self.uid.lock().get_latest() + 1;
        let changes = AttributeChanges { uid: Some(uid), ..AttributeChanges::default() };
        let (change, replay_count) =
            (mount.begin_attribute_change(self.id), mount.client.count_replays());
        self.uid.lock().begin_write(uid);
        mount.client.set_attributes(self.id, None, changes).await?;
        drop(change);
        let mut visible_time = mount.world.now();
        // An owner can lose a logged change. One that it saves under its lease was visible on return.
        if mount.should_sync_names {
            mount.world.sleep(SYNC_DELAY).await;
            mount.client.sync_directory(self.id).await?;
            if mount.client.count_replays() != replay_count {
                visible_time = mount.world.now();
            }
        }
        self.uid.lock().acknowledge_write(visible_time);
        let is_current =
            self.uid_read_times.lock().range(..uid).all(|read| *read.1 <= visible_time);
        assert!(is_current, "[close-to-open] a read of directory {} has missed uid {uid}", self.id);
        Ok(())
    }

    async fn verify_entries(&self, mount: &SimulatedMount, should_read: bool) -> Result<()> {
        let start = mount.world.now();
        let entries = mount.list_directory(self.id).await?;
        let uid = mount.get_attributes(self.id).await?.uid;
        let is_permitted = self.uid.lock().list_permitted_values(start).contains(&&uid);
        assert!(is_permitted, "[close-to-open] directory {} has the outdated uid {uid}", self.id);
        (self.uid_read_times.lock().entry(uid))
            .and_modify(|time| *time = start.max(*time))
            .or_insert(start);
        for (location, history) in &self.files {
            let entry = entries.iter().find(|entry| entry.name == location.1);
            let inode = entry.map(|entry| entry.entry.inode);
            let is_permitted = (history.lock().list_permitted_values(start).iter())
                .any(|version| version.map(|(inode, _)| inode) == inode);
            assert!(is_permitted, "[close-to-open] {location:?} is listed as {inode:x?}");
            if should_read {
                verify_target(mount, location, history, 0.0).await?;
            }
        }
        Ok(())
    }
}

impl Trees {
    pub async fn new(root: InodeId, mount: &SimulatedMount) -> Result<Self> {
        let mut directories = Vec::<Directory>::new();
        for index in 0..DIRECTORY_COUNT {
            let parent = directories.get(index.saturating_sub(1) / SUBDIRECTORY_COUNT);
            let parent = parent.map_or(root, |parent| parent.id);
            let id = mount.make_directory(parent, format!("directory-{index}")).await?;
            let files = (0..FILE_COUNT)
                .map(|index| (create_location(id, format!("file-{index}")), Mutex::default()));
            let directory = Directory {
                id,
                is_busy: AtomicBool::new(false),
                uid: Mutex::default(),
                uid_read_times: Mutex::default(),
                files: files.collect(),
            };
            // The last file appears later.
            for index in 0..FILE_COUNT - 1 {
                directory.replace_file(mount, index).await?;
            }
            directories.push(directory);
        }
        Ok(Self(directories))
    }

    /// Visits each directory with `visit_probability`, so that some are read ahead and left unused.
    async fn walk_tree(&self, mount: &SimulatedMount, visit_probability: f64) -> Result<()> {
        let (world, mut stack) = (&mount.world, vec![0]);
        while let Some(index) = stack.pop() {
            self.0[index]
                .verify_entries(mount, world.generate_bool(visit_probability.powi(4)))
                .await?;
            let children = index * SUBDIRECTORY_COUNT + 1..=(index + 1) * SUBDIRECTORY_COUNT;
            stack.extend(children.filter(|index| {
                *index < DIRECTORY_COUNT && world.generate_bool(visit_probability)
            }));
        }
        Ok(())
    }
}

impl Workload for Trees {
    fn run_step<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let (world, directory) = (&mount.world, mount.world.choose_item(&self.0));
            if world.generate_bool(0.4) || directory.is_busy.swap(true, Relaxed) {
                return self.walk_tree(mount, 0.8).await;
            }
            match world.generate_bool(0.2) {
                true => directory.change_owner(mount).await?,
                false => {
                    directory.replace_file(mount, world.generate_in_range(0..FILE_COUNT)).await?
                }
            }
            directory.is_busy.store(false, Relaxed);
            Ok(())
        })
    }

    fn verify_state<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        Box::pin(self.walk_tree(mount, 1.0))
    }
}
