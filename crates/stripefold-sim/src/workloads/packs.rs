//! Groups of small files, which are overwritten or deleted while their packs are written or compacted.

use std::time::Duration;

use parking_lot::Mutex;
use stripefold_protocol::{Errno, Error, InodeId, Result};

use super::files::{FileHistory, check_content};
use super::{ObjectPool, PooledWorkload, generate_content, generate_length};
use crate::{Location, SimulatedMount, create_location};

const GROUP_FILE_COUNT: usize = 6;
/// Spreads the changes of a step over the time between two packs.
const MAX_PAUSE: Duration = Duration::from_millis(40);

pub(super) struct Packs {
    root: InodeId,
    files: ObjectPool<FileHistory>,
}

impl Packs {
    pub fn new(root: InodeId) -> Self {
        Self { root, files: ObjectPool::new() }
    }

    fn get_location(&self, index: usize) -> Location {
        create_location(self.root, format!("small-{index}"))
    }

    async fn change_file(
        &self,
        mount: &SimulatedMount,
        location: &Location,
        history: &Mutex<FileHistory>,
    ) -> Result<()> {
        let world = &mount.world;
        let content = history.lock().get_latest().clone();
        let file = match content {
            None => {
                history.lock().begin_write(Some(Vec::new()));
                mount.create_file(location).await?
            }
            Some(_) if world.generate_bool(0.3) => {
                history.lock().begin_write(None);
                return mount.unlink(location).await;
            }
            Some(_) => {
                let inode = mount.lookup(location).await?;
                let inode =
                    inode.unwrap_or_else(|| panic!("[close-to-open] {location:?} is absent"));
                mount.open_for_writing(inode).await?
            }
        };
        let mut content = content.unwrap_or_default();
        for _ in 0..world.generate_in_range(1..=3) {
            let offset = world.generate_in_range(0..=content.len());
            let seed = world.generate_in_range(0..u64::MAX);
            let data = generate_content(seed, 1000 + generate_length(world, 14));
            content.splice(offset..content.len().min(offset + data.len()), data.iter().copied());
            history.lock().begin_write(Some(content.clone()));
            mount.client.write(file.handle, offset as u64, &data).await?;
            mount.client.fsync(file.handle).await?;
            world.sleep(world.generate_duration(Duration::ZERO..=MAX_PAUSE)).await;
        }
        file.close().await
    }
}

impl PooledWorkload for Packs {
    type History = FileHistory;
    const WRITE_PROBABILITY: f64 = 0.3;

    fn get_pool(&self) -> &ObjectPool<FileHistory> {
        &self.files
    }

    async fn modify_object(&self, mount: &SimulatedMount) -> Result<()> {
        let world = &mount.world;
        let group: Vec<_> =
            (0..GROUP_FILE_COUNT).map(|_| self.files.acquire_object(world)).collect();
        for (index, history) in group {
            self.change_file(mount, &self.get_location(index), &history).await?;
            history.lock().acknowledge_write(world.now());
            // A retired file keeps a part of its pack, so that the pack needs a compaction.
            if world.generate_bool(0.9) {
                self.files.release_object(index);
            }
        }
        Ok(())
    }

    async fn verify_object(
        &self,
        mount: &SimulatedMount,
        index: usize,
        history: &Mutex<FileHistory>,
    ) -> Result<()> {
        let start = mount.world.now();
        if let Some(inode) = mount.lookup(&self.get_location(index)).await? {
            match mount.read_file(inode).await {
                // The file was deleted and reclaimed between a slow lookup and the open.
                Err(Error::Posix(Errno::Stale | Errno::NotFound)) => {}
                result => {
                    check_content(inode, &result?, &history.lock().list_permitted_values(start));
                    return Ok(());
                }
            }
        }
        let may_be_absent = history.lock().list_permitted_values(start).contains(&&None);
        assert!(may_be_absent, "[close-to-open] small-{index} is absent");
        Ok(())
    }
}
