//! The name of a subdirectory is never outdated, although its directory is too busy for a lease.

use std::time::Duration;

use parking_lot::Mutex;
use stripefold_protocol::metadata::RenameMode;
use stripefold_protocol::{InodeId, Result};

use super::{ObjectPool, PooledWorkload};
use crate::register::Register;
use crate::{Location, SimulatedMount, create_location};

/// Enough for the lease of a name to be requested and used.
const LOOKUP_COUNT: usize = 6;

pub(super) struct Subdirectories {
    root: InodeId,
    names: ObjectPool<Register<Option<InodeId>>>,
}

impl Subdirectories {
    pub fn new(root: InodeId) -> Self {
        Self { root, names: ObjectPool::new() }
    }

    fn get_location(&self, index: usize) -> Location {
        create_location(self.root, format!("job-{index}"))
    }
}

impl PooledWorkload for Subdirectories {
    type History = Register<Option<InodeId>>;
    const WRITE_PROBABILITY: f64 = 0.4;

    fn get_pool(&self) -> &ObjectPool<Self::History> {
        &self.names
    }

    async fn modify_object(&self, mount: &SimulatedMount) -> Result<()> {
        let world = &mount.world;
        let (index, history) = self.names.acquire_object(world);
        let other_name = format!("other-{}", world.generate_in_range(0..u64::MAX));
        let (mut source, mut target) =
            (create_location(self.root, &other_name), self.get_location(index));
        let is_present = history.lock().get_latest().is_some();
        let directory = if is_present && world.generate_bool(0.3) {
            std::mem::swap(&mut source, &mut target);
            None
        } else {
            Some(mount.make_directory(self.root, &other_name).await?)
        };
        history.lock().begin_write(directory);
        mount.rename(&source, &target, RenameMode::Replace).await?;
        history.lock().acknowledge_write(world.now());
        self.names.release_object(index);
        Ok(())
    }

    async fn verify_object(
        &self,
        mount: &SimulatedMount,
        index: usize,
        history: &Mutex<Self::History>,
    ) -> Result<()> {
        let location = self.get_location(index);
        for _ in 0..LOOKUP_COUNT {
            let start = mount.world.now();
            let inode = mount.lookup(&location).await?;
            let permitted =
                Vec::from_iter(history.lock().list_permitted_values(start).into_iter().copied());
            assert!(
                permitted.contains(&inode),
                "[close-to-open] {location:?} is {inode:x?}, expected {permitted:x?}"
            );
            mount.world.sleep(Duration::from_millis(2)).await;
        }
        Ok(())
    }
}
