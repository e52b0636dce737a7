//! One mount fills a new directory, and so creates files under an exclusive lease, while other
//! mounts look up, list, create and remove there. A file whose close succeeds must have been visible
//! since its create returned, unless that was replayed, and must be the only such file of its name.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_platform::BoxFuture;
use stripefold_protocol::metadata::{RenameMode, XattrCondition};
use stripefold_protocol::{Errno, Error, FileKind, InodeId, Result};

use super::{Author, Workload, generate_content, generate_length};
use crate::mount::OpenHandle;
use crate::{Location, SimulatedMount, create_location};

pub(super) struct Exclusive {
    root: InodeId,
    history: Mutex<History>,
}

#[derive(Default)]
struct History {
    /// The files whose create has returned, by their name, which is never removed.
    files: BTreeMap<Location, Vec<CreatedFile>>,
    /// The name that was created last, and the name of its directory.
    latest: Option<(Location, Location)>,
}

struct CreatedFile {
    inode: InodeId,
    author: Author,
    create_time: Duration,
    close_time: Duration,
    /// The content, once the close has succeeded.
    content: Option<Vec<u8>>,
    /// A call that started after `create_time` found no file or another one.
    is_denied: bool,
}

impl History {
    /// Records that a call from `start` found `inode` at `location`.
    fn record_observation(&mut self, location: &Location, inode: Option<InodeId>, start: Duration) {
        for file in self.files.get_mut(location).into_iter().flatten() {
            let is_denied = file.create_time < start && inode != Some(file.inode);
            file.is_denied |= is_denied;
            let precedes_replay = start <= file.close_time && file.author.has_lost_lease();
            assert!(
                !is_denied || file.content.is_none() || precedes_replay,
                "[close-to-open] {location:x?} is {inode:x?} from {start:?}, expected {}",
                file.inode
            );
        }
    }

    fn record_listing(
        &mut self,
        directory: InodeId,
        entries: &BTreeMap<Location, InodeId>,
        start: Duration,
    ) {
        let locations = self.files.keys().filter(|location| location.0 == directory);
        for location in locations.cloned().collect::<Vec<_>>() {
            self.record_observation(&location, entries.get(&location).copied(), start);
        }
    }

    fn record_close(
        &mut self,
        location: &Location,
        inode: InodeId,
        content: Vec<u8>,
        time: Duration,
    ) {
        for file in self.files.get_mut(location).into_iter().flatten() {
            assert!(
                file.content.is_none(),
                "[exactly once] two creates of {location:x?} are saved"
            );
            if file.inode == inode {
                assert!(
                    !file.is_denied || file.author.has_lost_lease(),
                    "[close-to-open] {location:x?} was hidden while it was open"
                );
                (file.content, file.close_time) = (Some(content.clone()), time);
            }
        }
    }
}

impl Exclusive {
    pub fn new(root: InodeId) -> Self {
        Self { root, history: Mutex::default() }
    }

    async fn fill_directory(&self, mount: &SimulatedMount) -> Result<()> {
        let world = &mount.world;
        let name = create_unique_location(mount, self.root);
        let directory = mount.make_node(&name, FileKind::Directory).await?;
        // The second create requests the lease. The removals let a later rmdir find no entry.
        for location in [(); 2].map(|()| create_unique_location(mount, directory)) {
            mount.make_node(&location, FileKind::Regular).await?;
            mount.unlink(&location).await?;
        }
        for index in 0..*world.choose_item(&[1, 2, 4, 16]) {
            let location = create_location(directory, format!("f{index}"));
            self.verify_name(mount, &location).await?;
            self.history.lock().latest = Some((location.clone(), name.clone()));
            self.create_file(mount, &location).await?;
        }
        Ok(())
    }

    async fn create_file(&self, mount: &SimulatedMount, location: &Location) -> Result<()> {
        let world = &mount.world;
        let should_rename = world.generate_bool(0.2);
        let first_location = if should_rename {
            create_unique_location(mount, location.0)
        } else {
            location.clone()
        };
        let author = Author::new(mount);
        let file = match mount.create_file(&first_location).await {
            Err(Error::Posix(Errno::Exists | Errno::NotFound)) => return Ok(()),
            result => result?,
        };
        if should_rename {
            match mount.rename(&first_location, location, RenameMode::NoReplace).await {
                Ok(()) => {}
                Err(Error::Posix(Errno::Exists)) => return file.close().await,
                // The close explains a source that is absent because its create has failed.
                Err(error) => return file.close().await.and(Err(error)),
            }
        }
        let (inode, create_time) = (file.inode, world.now());
        let created = CreatedFile {
            inode,
            author,
            create_time,
            close_time: Duration::MAX,
            content: None,
            is_denied: false,
        };
        self.history.lock().files.entry(location.clone()).or_default().push(created);
        let length = if world.generate_bool(0.3) { 0 } else { generate_length(world, 12) };
        let content = generate_content(inode.0, length);
        let result = self.use_open_file(mount, &file, location, &content).await;
        file.close().await.and(result)?;
        self.history.lock().record_close(location, inode, content, world.now());
        Ok(())
    }

    async fn use_open_file(
        &self,
        mount: &SimulatedMount,
        file: &OpenHandle,
        location: &Location,
        content: &[u8],
    ) -> Result<()> {
        let (world, client) = (&mount.world, &mount.client);
        client.write(file.handle, 0, content).await?;
        let max_delay = Duration::from_millis(*world.choose_item(&[0, 5, 30, 150]));
        world.sleep(world.generate_duration(Duration::ZERO..=max_delay)).await;
        match world.generate_in_range(0..12) {
            0 => self.verify_name(mount, location).await,
            1 => self.verify_listing(mount, location.0).await,
            2 => mount.link(file.inode, &create_unique_location(mount, self.root)).await,
            3 => client.set_xattr(file.inode, b"user.a", Some(b"1"), XattrCondition::None).await,
            4 => client.sync_directory(location.0).await,
            5 => {
                let bytes = mount.read_file(file.inode).await?;
                assert!(bytes == content, "[wrong bytes] the open file {location:x?} has changed");
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Runs one call against the name that is being created.
    async fn use_latest_name(&self, mount: &SimulatedMount) -> Result<()> {
        let world = &mount.world;
        let max_delay = Duration::from_millis(*world.choose_item(&[10, 30, 150]));
        world.sleep(world.generate_duration(Duration::ZERO..=max_delay)).await;
        let Some((location, directory_name)) = self.history.lock().latest.clone() else {
            return Ok(());
        };
        let start = world.now();
        match world.generate_in_range(0..4) {
            0 => self.verify_name(mount, &location).await,
            1 => self.verify_listing(mount, location.0).await,
            2 => self.create_file(mount, &location).await,
            _ => match mount.remove_directory(&directory_name).await {
                Err(Error::Posix(Errno::NotEmpty | Errno::NotFound)) => Ok(()),
                result => result.map(|()| {
                    self.history.lock().record_listing(location.0, &BTreeMap::new(), start);
                }),
            },
        }
    }

    async fn verify_name(&self, mount: &SimulatedMount, location: &Location) -> Result<()> {
        let start = mount.world.now();
        let inode = mount.lookup(location).await?;
        let saved_file = {
            let mut history = self.history.lock();
            history.record_observation(location, inode, start);
            let mut files = history.files.get(location).into_iter().flatten();
            files.find_map(|file| Some((file.inode, file.content.clone()?)))
        };
        if let Some((inode, expected)) = saved_file {
            let content = mount.read_file(inode).await?;
            assert!(content == expected, "[close-to-open] {location:x?} lacks its saved content");
        }
        Ok(())
    }

    async fn verify_listing(&self, mount: &SimulatedMount, directory: InodeId) -> Result<()> {
        let start = mount.world.now();
        let entries = match mount.list_directory(directory).await {
            Err(Error::Posix(Errno::Stale | Errno::NotFound)) => Vec::new(),
            result => result?,
        };
        let entries = entries.into_iter().map(|entry| ((directory, entry.name), entry.entry.inode));
        self.history.lock().record_listing(directory, &entries.collect(), start);
        Ok(())
    }
}

fn create_unique_location(mount: &SimulatedMount, directory: InodeId) -> Location {
    create_location(directory, format!("{:x}", mount.world.generate_in_range(0..u64::MAX)))
}

impl Workload for Exclusive {
    fn run_step<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            match mount.world.generate_bool(0.4) {
                true => self.fill_directory(mount).await,
                false => self.use_latest_name(mount).await,
            }
        })
    }

    fn verify_state<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let locations: Vec<_> = self.history.lock().files.keys().cloned().collect();
            for location in locations {
                self.verify_name(mount, &location).await?;
            }
            Ok(())
        })
    }
}
