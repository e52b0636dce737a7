//! Racing operations in shared directories. Results are not predictable, but inodes are conserved:
//! no race loses one, duplicates one or detaches a directory cycle.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_platform::BoxFuture;
use stripefold_protocol::metadata::RenameMode;
use stripefold_protocol::{Errno, Error, FileKind, InodeId, Result};

use super::Workload;
use crate::availability::is_unavailability;
use crate::checks::list_tree;
use crate::{Location, SimulatedMount, create_location};

const NAME_COUNT: usize = 4;

pub(super) struct Contention {
    root: InodeId,
    /// Directories that move into each other and are never removed.
    directories: Vec<InodeId>,
    /// Files and directories that move and are never removed.
    moving_inodes: Vec<InodeId>,
    /// Each mount races to create the name of the current 500 ms.
    claim_directory: InodeId,
    claims: Mutex<BTreeMap<Location, Claim>>,
    /// Holds directories that are created and removed while files are created in them.
    transient_parent: InodeId,
}

#[derive(Default)]
struct Claim {
    /// Attempts that were not refused.
    candidate_count: usize,
    winner: Option<InodeId>,
}

/// Converts a refusal, which a race can cause, to `None`.
fn ignore_refusal<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if !is_unavailability(&error) => Ok(None),
        result => result.map(Some),
    }
}

impl Contention {
    pub async fn new(root: InodeId, mount: &SimulatedMount) -> Result<Self> {
        let (mut directories, mut moving_inodes) = (vec![root], Vec::new());
        for index in 0..NAME_COUNT {
            let directory = mount.make_directory(root, format!("m{index}")).await?;
            let file =
                mount.make_node(&create_location(directory, "m0"), FileKind::Regular).await?;
            directories.push(directory);
            moving_inodes.extend([directory, file]);
        }
        let claim_directory = mount.make_directory(root, "claims").await?;
        let transient_parent = mount.make_directory(root, "transient").await?;
        let claims = Mutex::default();
        Ok(Self { root, directories, moving_inodes, claim_directory, claims, transient_parent })
    }

    async fn move_entry(&self, mount: &SimulatedMount) -> Result<()> {
        let world = &mount.world;
        let [source, target] = [(); 2].map(|()| {
            let name = format!("m{}", world.generate_in_range(0..NAME_COUNT));
            create_location(*world.choose_item(&self.directories), name)
        });
        let mode = *world.choose_item(&[RenameMode::NoReplace, RenameMode::Exchange]);
        let result = mount.rename(&source, &target, mode).await;
        tracing::debug!("renamed {source:x?} to {target:x?} with {mode:?}: {result:?}");
        ignore_refusal(result).map(drop)
    }

    async fn claim_name(&self, mount: &SimulatedMount) -> Result<()> {
        let name = format!("claim-{}", mount.world.now().as_millis() / 500);
        let location = create_location(self.claim_directory, name);
        self.claims.lock().entry(location.clone()).or_default().candidate_count += 1;
        let kind = *mount.world.choose_item(&[FileKind::Regular, FileKind::Directory]);
        let result = mount.make_node(&location, kind).await;
        let mut claims = self.claims.lock();
        let claim = claims.entry(location.clone()).or_default();
        if result == Err(Errno::Exists.into()) {
            claim.candidate_count -= 1;
            assert!(
                claim.candidate_count > 0,
                "[exactly once] all creates of {location:x?} failed"
            );
        } else {
            let previous = claim.winner.replace(result?);
            assert!(previous.is_none(), "[exactly once] two creates of {location:x?} succeeded");
        }
        Ok(())
    }

    async fn use_transient_directory(&self, mount: &SimulatedMount) -> Result<()> {
        let world = &mount.world;
        let [location, other] = [(); 2].map(|()| {
            create_location(self.transient_parent, format!("t{}", world.generate_in_range(0..2)))
        });
        let Some(directory) = mount.lookup(&location).await? else {
            return ignore_refusal(mount.make_node(&location, FileKind::Directory).await).map(drop);
        };
        let result = match world.generate_in_range(0..4) {
            0 => mount.remove_directory(&location).await,
            1 => mount.rename(&other, &location, RenameMode::Replace).await,
            _ => return self.create_and_remove_files(mount, directory).await,
        };
        ignore_refusal(result).map(drop)
    }

    /// A file that was created keeps its directory from being removed or replaced.
    async fn create_and_remove_files(
        &self,
        mount: &SimulatedMount,
        directory: InodeId,
    ) -> Result<()> {
        let (world, mut locations) = (&mount.world, Vec::new());
        for _ in 0..world.generate_in_range(1..4) {
            let name = format!("{:x}", world.generate_in_range(0..u64::MAX));
            let location = create_location(directory, name);
            match mount.make_node(&location, FileKind::Regular).await {
                Ok(_) => locations.push(location),
                Err(Error::Posix(Errno::NotFound | Errno::Stale)) if locations.is_empty() => break,
                Err(error) => return Err(error),
            }
        }
        world.sleep(world.generate_duration(Duration::ZERO..=Duration::from_millis(20))).await;
        for location in locations {
            mount.unlink(&location).await?;
        }
        Ok(())
    }
}

impl Workload for Contention {
    fn run_step<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            // All mounts choose the same kind of operation at the same time.
            match mount.world.now().as_millis() / 200 % 5 {
                0 => self.claim_name(mount).await,
                1 | 2 => self.use_transient_directory(mount).await,
                _ => {
                    for _ in 0..6 {
                        self.move_entry(mount).await?;
                    }
                    Ok(())
                }
            }
        })
    }

    fn verify_state<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let entries = list_tree(mount, self.root).await?;
            let inodes: BTreeSet<_> = entries.iter().map(|(_, entry)| entry.inode).collect();
            assert!(
                inodes.len() == entries.len(),
                "[namespace] an inode has two names: {entries:x?}"
            );
            let winners: Vec<_> = self.claims.lock().values().filter_map(|c| c.winner).collect();
            for inode in self.moving_inodes.iter().chain(&winners) {
                assert!(inodes.contains(inode), "[namespace] inode {inode} is unreachable");
            }
            Ok(())
        })
    }
}
