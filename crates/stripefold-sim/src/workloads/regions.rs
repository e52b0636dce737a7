//! Mounts overwrite disjoint regions of one file at the same time. No commit or compaction of one
//! mount may undo the bytes of another.

use parking_lot::Mutex;
use stripefold_client::OpenOptions;
use stripefold_protocol::{FileKind, InodeId, Result};

use super::files::{FileHistory, check_content};
use super::{ObjectPool, PooledWorkload, generate_content, generate_length};
use crate::{SimulatedMount, create_location};

const REGION_LENGTH: usize = 10_000;

pub(super) struct Regions {
    inode: InodeId,
    regions: ObjectPool<FileHistory>,
}

impl Regions {
    pub async fn new(root: InodeId, mount: &SimulatedMount) -> Result<Self> {
        let inode = mount.make_node(&create_location(root, "regions"), FileKind::Regular).await?;
        Ok(Self { inode, regions: ObjectPool::new() })
    }
}

impl PooledWorkload for Regions {
    type History = FileHistory;
    const WRITE_PROBABILITY: f64 = 0.6;

    fn get_pool(&self) -> &ObjectPool<FileHistory> {
        &self.regions
    }

    async fn modify_object(&self, mount: &SimulatedMount) -> Result<()> {
        let world = &mount.world;
        let (index, history) = self.regions.acquire_object(world);
        let file = mount.open_for_writing(self.inode).await?;
        for _ in 0..world.generate_in_range(1..8) {
            let data =
                generate_content(world.generate_in_range(0..u64::MAX), generate_length(world, 10));
            let offset = world.generate_in_range(0..=REGION_LENGTH - data.len());
            let mut content = history.lock().get_latest().clone().unwrap_or(vec![0; REGION_LENGTH]);
            content[offset..offset + data.len()].copy_from_slice(&data);
            history.lock().begin_write(Some(content));
            mount.client.write(file.handle, (index * REGION_LENGTH + offset) as u64, &data).await?;
        }
        file.close().await?;
        history.lock().acknowledge_write(world.now());
        self.regions.release_object(index);
        Ok(())
    }

    async fn verify_object(
        &self,
        mount: &SimulatedMount,
        index: usize,
        history: &Mutex<FileHistory>,
    ) -> Result<()> {
        let (start, offset) = (mount.world.now(), (index * REGION_LENGTH) as u64);
        let file = mount.open_file(self.inode, OpenOptions::default()).await?;
        let mut content = mount.client.read(file.handle, offset, REGION_LENGTH).await?.to_vec();
        content.resize(REGION_LENGTH, 0);
        let (history, zeros) = (history.lock(), Some(vec![0; REGION_LENGTH]));
        let mut versions = history.list_permitted_values(start);
        versions
            .iter_mut()
            .filter(|version| version.is_none())
            .for_each(|version| *version = &zeros);
        check_content(self.inode, &content, &versions);
        Ok(())
    }
}
