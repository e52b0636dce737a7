//! Files get their final name in a split directory, while other mounts read and take the temporary one.

use std::time::Duration;

use parking_lot::Mutex;
use stripefold_platform::BoxFuture;
use stripefold_protocol::metadata::RenameMode;
use stripefold_protocol::{Errno, Error, InodeId, Result};

use super::{Workload, generate_content, generate_length};
use crate::{Location, SimulatedMount, create_location};

/// Races concern only the last files.
const RECENT_FILE_COUNT: usize = 4;

pub(super) struct Publication {
    root: InodeId,
    /// The files that have been closed.
    files: Mutex<Vec<File>>,
}

#[derive(Clone)]
struct File {
    inode: InodeId,
    length: usize,
    /// The temporary name, its author's target, and the target of any other rename.
    names: [Location; 3],
    /// The index of a target that a call has set or found.
    known_target: Option<usize>,
}

impl Publication {
    pub fn new(root: InodeId) -> Self {
        Self { root, files: Mutex::default() }
    }

    async fn publish_file(&self, mount: &SimulatedMount) -> Result<()> {
        let (world, number) = (&mount.world, mount.world.generate_in_range(0..u64::MAX));
        let names = ["tmp", "published", "taken"]
            .map(|prefix| create_location(self.root, format!("{prefix}-{number:x}")));
        let handle = mount.create_exclusively(&names[0]).await?;
        let (inode, length) = (handle.inode, generate_length(world, 16));
        mount.client.write(handle.handle, 0, &generate_content(inode.0, length)).await?;
        handle.close().await?;
        let index = {
            let mut files = self.files.lock();
            files.push(File { inode, length, names, known_target: None });
            files.len() - 1
        };
        if world.generate_bool(0.03) {
            world.sleep(world.generate_duration(Duration::ZERO..=Duration::from_secs(1))).await;
        }
        self.find_name(mount, index, 0).await?;
        self.rename_file(mount, index, 1).await
    }

    async fn rename_file(&self, mount: &SimulatedMount, index: usize, target: usize) -> Result<()> {
        let File { names, known_target, .. } = self.files.lock()[index].clone();
        let mode = *mount.world.choose_item(&[RenameMode::Replace, RenameMode::NoReplace]);
        match mount.rename(&names[0], &names[target], mode).await {
            Ok(()) => {
                assert!(known_target.is_none(), "[exactly once] {names:?} was renamed twice");
                self.record_target(index, target);
                Ok(())
            }
            Err(Error::Posix(Errno::NotFound)) => self.verify_target(mount, index).await,
            Err(error) => Err(error),
        }
    }

    fn record_target(&self, index: usize, target: usize) {
        let file = &mut self.files.lock()[index];
        let previous = file.known_target.replace(target).unwrap_or(target);
        assert!(previous == target, "[namespace] both targets of {:?} exist", file.names);
    }

    /// Returns true if the file `index` has the name `name_index`.
    async fn find_name(
        &self,
        mount: &SimulatedMount,
        index: usize,
        name_index: usize,
    ) -> Result<bool> {
        let File { inode, names, known_target, .. } = self.files.lock()[index].clone();
        let found = mount.lookup(&names[name_index]).await?;
        let is_present = known_target.map_or(found.is_some(), |target| target == name_index);
        let (expected, name) = (is_present.then_some(inode), &names[name_index]);
        assert!(found == expected, "[close-to-open] {name:?} is {found:?}, expected {expected:?}");
        if is_present && name_index > 0 {
            self.record_target(index, name_index);
        }
        Ok(is_present)
    }

    /// Call it once the temporary name has been found absent.
    async fn verify_target(&self, mount: &SimulatedMount, index: usize) -> Result<()> {
        let has_target =
            self.find_name(mount, index, 1).await? | self.find_name(mount, index, 2).await?;
        assert!(has_target, "[namespace] {:?} are all absent", self.files.lock()[index].names);
        Ok(())
    }

    async fn verify_file(&self, mount: &SimulatedMount, index: usize) -> Result<()> {
        self.find_name(mount, index, 1).await?;
        if !self.find_name(mount, index, 0).await? {
            self.verify_target(mount, index).await?;
        }
        let File { inode, length, .. } = self.files.lock()[index];
        let is_intact = mount.read_file(inode).await? == generate_content(inode.0, length);
        assert!(is_intact, "[wrong bytes] inode {inode} differs from the {length} bytes written");
        Ok(())
    }
}

impl Workload for Publication {
    fn run_step<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let (world, file_count) = (&mount.world, self.files.lock().len());
            let age = world.generate_in_range(1..=RECENT_FILE_COUNT);
            match (file_count.checked_sub(age), world.generate_in_range(0..8)) {
                (Some(index), 0) => self.rename_file(mount, index, 2).await,
                (Some(index), 1..=3) => self.verify_file(mount, index).await,
                _ => self.publish_file(mount).await,
            }
        })
    }

    fn verify_state<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let file_count = self.files.lock().len();
            for index in 0..file_count {
                self.verify_file(mount, index).await?;
            }
            Ok(())
        })
    }
}
