//! Snapshots of a tree that spans shards, while writers change it. At some instant during its
//! creation, each writer's part of the tree must have had the state that the snapshot shows.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use stripefold_platform::BoxFuture;
use stripefold_protocol::metadata::{RenameMode, Snapshot, SnapshotKey};
use stripefold_protocol::{FileKind, InodeId, Name, Result, UserCredentials};
use stripefold_sim_platform::World;

use super::{ObjectPool, Workload, generate_content, generate_length};
use crate::{FileModel, SimulatedMount, TreeModel, create_location, locate_path, resolve_path};

const DIRECTORY_COUNT: usize = 4;
const MAX_WRITER_PATH_COUNT: usize = 8;
const MAX_STEP_CHANGE_COUNT: usize = 10;

/// The content at each path, or `None` for a directory. Names start with their writer's index, and
/// those that differ only in the suffix `.link` are hard links.
pub type TreeState = BTreeMap<String, Option<Bytes>>;

struct Version {
    state: TreeState,
    /// The tree cannot have had `state` outside these times.
    start: Duration,
    end: Duration,
}

struct History(Vec<Version>);

impl Default for History {
    fn default() -> Self {
        Self(vec![Version { state: TreeState::new(), start: Duration::ZERO, end: Duration::MAX }])
    }
}

impl History {
    fn begin_change(&mut self, start: Duration, change: impl FnOnce(&mut TreeState)) {
        let mut state = self.0[self.0.len() - 1].state.clone();
        change(&mut state);
        self.0.push(Version { state, start, end: Duration::MAX });
    }

    fn acknowledge_changes(&mut self, now: Duration) {
        self.0.iter_mut().rev().skip(1).for_each(|version| version.end = version.end.min(now));
    }
}

pub(super) struct Snapshots {
    root: InodeId,
    source: Vec<Name>,
    writers: ObjectPool<History>,
    name_count: AtomicU64,
    /// A step takes the snapshot that it uses.
    snapshots: Mutex<Vec<(Snapshot, TreeState)>>,
}

fn get_file_name(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or(path)
}

fn get_link_group(path: &str) -> &str {
    get_file_name(path).trim_end_matches(".link")
}

/// # Panics
/// If the snapshot is absent, or has not kept a hard link.
pub async fn read_snapshot(mount: &SimulatedMount, snapshot: &Snapshot) -> Result<TreeState> {
    let mut root = InodeId::ROOT;
    for name in snapshot.get_path()? {
        let inode = mount.lookup(&(root, name)).await?;
        root = inode.unwrap_or_else(|| panic!("[close-to-open] {:?} is absent", snapshot.key));
    }
    let (model, mut link_groups) = (TreeModel::read_tree(mount, root).await?, BTreeMap::new());
    for (path, file) in model.0.iter().filter_map(|(path, file)| Some((path, file.as_ref()?))) {
        let id = *link_groups.entry(get_link_group(path)).or_insert(file.id);
        assert!(id == file.id, "[snapshot] {path} is no longer a hard link");
    }
    Ok(convert_model(model, ""))
}

fn convert_model(model: TreeModel, prefix: &str) -> TreeState {
    let rows = model.0.into_iter();
    rows.map(|(path, file)| (format!("{prefix}{path}"), file.map(|file| file.content))).collect()
}

/// A file in a subdirectory, with a hard link inside or outside that.
fn generate_model(world: &World, name: &str) -> TreeModel {
    let content = generate_content(0, generate_length(world, 14)).into();
    let (directory, file) = (format!("/{name}-directory"), Some(FileModel { id: 1, content }));
    let link_directory = if world.generate_bool(0.7) { &directory } else { "" };
    TreeModel(BTreeMap::from([
        (format!("{link_directory}/{name}-file.link"), file.clone()),
        (format!("{directory}/{name}-file"), file),
        (directory, None),
    ]))
}

impl Snapshots {
    pub async fn new(root: InodeId, mount: &SimulatedMount) -> Result<Self> {
        // The subdirectories of the root directory start in different shards.
        for index in 0..DIRECTORY_COUNT {
            let [source, target] =
                [InodeId::ROOT, root].map(|parent| create_location(parent, format!("d{index}")));
            mount.make_node(&source, FileKind::Directory).await?;
            mount.rename(&source, &target, RenameMode::NoReplace).await?;
        }
        let source = mount.client.find_directory_path(root).await?;
        let (name_count, snapshots) = Default::default();
        Ok(Self { root, source, writers: ObjectPool::new(), name_count, snapshots })
    }

    async fn change_tree(
        &self,
        mount: &SimulatedMount,
        writer: usize,
        history: &Mutex<History>,
    ) -> Result<()> {
        let world = &mount.world;
        let state = history.lock().0.last().expect("there is an initial state").state.clone();
        let set_content = |path: &str, content| {
            history.lock().begin_change(world.now(), |state| _ = state.insert(path.into(), content))
        };
        let paths: Vec<_> = state.keys().collect();
        let path = (!paths.is_empty()).then(|| *world.choose_item(&paths));
        let content = path.and_then(|path| state[path].clone());
        // Only files move into the writer's own directories, which avoids cycles.
        let directory = (state.iter().find(|(_, content)| content.is_none()))
            .filter(|_| content.is_some() && world.generate_bool(0.3))
            .map_or(format!("/d{}", world.generate_in_range(0..DIRECTORY_COUNT)), |row| {
                row.0.clone()
            });
        let number = self.name_count.fetch_add(1, Relaxed);
        let new_path = format!("{directory}/{writer}-{number}");
        let list_links =
            |path| paths.iter().filter(move |other| get_link_group(other) == get_link_group(path));
        match (path, content, world.generate_in_range(0..10)) {
            (None, ..) => {
                let model = generate_model(world, get_file_name(&new_path));
                let image_writer =
                    mount.client.get_trees().begin_image(self.root.get_shard()).await?;
                let tree = model.write_image(&image_writer, u32::MAX.into()).await?;
                history.lock().begin_change(world.now(), |state| {
                    *state = convert_model(model, &new_path);
                    state.insert(new_path.clone(), None);
                });
                let location = locate_path(mount, self.root, &new_path).await?;
                mount.attach_image(&location, tree, Default::default()).await.map(drop)
            }
            (.., 0..3) if paths.len() < MAX_WRITER_PATH_COUNT => {
                let content = Bytes::from(generate_content(number, generate_length(world, 14)));
                set_content(&new_path, Some(Bytes::new()));
                set_content(&new_path, Some(content.clone()));
                mount
                    .write_file(&locate_path(mount, self.root, &new_path).await?, &content)
                    .await
                    .map(drop)
            }
            (Some(path), Some(content), 3..6) => {
                let content = Bytes::from(generate_content(number, content.len()));
                let file =
                    mount.open_for_writing(resolve_path(mount, self.root, path).await?).await?;
                let rows = list_links(path).map(|link| (link.to_string(), Some(content.clone())));
                history.lock().begin_change(world.now(), |state| state.extend(rows));
                mount.client.write(file.handle, 0, &content).await?;
                file.close().await
            }
            (Some(path), Some(content), 6)
                if list_links(path).count() == 1 && !path.ends_with(".link") =>
            {
                let link = format!("{directory}/{}.link", get_file_name(path));
                set_content(&link, Some(content));
                let inode = resolve_path(mount, self.root, path).await?;
                mount.link(inode, &locate_path(mount, self.root, &link).await?).await
            }
            (Some(path), Some(_), 0 | 6) => {
                history.lock().begin_change(world.now(), |state| drop(state.remove(path)));
                mount.unlink(&locate_path(mount, self.root, path).await?).await
            }
            (Some(path), ..) => {
                let target = format!("{directory}/{}", get_file_name(path));
                let move_path = |(old, content): (String, _)| match old.strip_prefix(path) {
                    Some(rest) if rest.is_empty() || rest.starts_with('/') => {
                        (format!("{target}{rest}"), content)
                    }
                    _ => (old, content),
                };
                history.lock().begin_change(world.now(), |state| {
                    *state = std::mem::take(state).into_iter().map(move_path).collect();
                });
                let source = locate_path(mount, self.root, path).await?;
                let target = locate_path(mount, self.root, &target).await?;
                mount.rename(&source, &target, RenameMode::Replace).await
            }
        }
    }

    async fn create_snapshot(&self, mount: &SimulatedMount) -> Result<()> {
        let (client, start) = (&mount.client, mount.world.now());
        let name = Name::new(self.name_count.fetch_add(1, Relaxed).to_string().as_bytes())?;
        let key = SnapshotKey { source: self.source.clone(), name };
        let prepared =
            client.get_trees().prepare_snapshot(key, None, &UserCredentials::ROOT, &drop).await?;
        let mut intervals = vec![(start, mount.world.now())];
        let snapshot = client.get_trees().publish_snapshot(prepared).await?;
        let state = read_snapshot(mount, &snapshot).await?;
        for (writer, history) in self.writers.list_objects() {
            let prefix = format!("{writer}-");
            let rows = state.iter().filter(|(path, _)| get_file_name(path).starts_with(&prefix));
            let history = history.lock();
            let versions = history.0.iter().filter(|version| rows.clone().eq(&version.state));
            let intersect_intervals = |version: &Version| {
                let (start, end) = (version.start, version.end);
                intervals.iter().map(move |interval| (start.max(interval.0), end.min(interval.1)))
            };
            intervals = versions
                .flat_map(intersect_intervals)
                .filter(|(start, end)| start <= end)
                .collect();
            assert!(
                !intervals.is_empty(),
                "[snapshot] the tree never had the state of {:?}, where writer {writer} has {:?}",
                snapshot.key,
                Vec::from_iter(
                    rows.map(|(path, content)| (path, content.as_ref().map(Bytes::len)))
                )
            );
        }
        self.snapshots.lock().push((snapshot, state));
        Ok(())
    }
}

async fn verify_snapshot(
    mount: &SimulatedMount,
    (snapshot, expected): &(Snapshot, TreeState),
) -> Result<()> {
    let is_unchanged = read_snapshot(mount, snapshot).await? == *expected;
    assert!(is_unchanged, "[snapshot] {:?} has changed", snapshot.key);
    Ok(())
}

impl Workload for Snapshots {
    fn run_step<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let world = &mount.world;
            if world.generate_bool(0.6) {
                let (writer, history) = self.writers.acquire_object(world);
                for _ in 0..world.generate_in_range(1..=MAX_STEP_CHANGE_COUNT) {
                    self.change_tree(mount, writer, &history).await?;
                    history.lock().acknowledge_changes(world.now());
                }
                self.writers.release_object(writer);
                return Ok(());
            }
            let count = self.snapshots.lock().len();
            if count == 0 || world.generate_bool(0.5) {
                return self.create_snapshot(mount).await;
            }
            let row = self.snapshots.lock().swap_remove(world.generate_in_range(0..count));
            verify_snapshot(mount, &row).await?;
            if world.generate_bool(0.6) {
                return mount
                    .client
                    .get_trees()
                    .delete_snapshot(row.0.key, &UserCredentials::ROOT)
                    .await;
            }
            self.snapshots.lock().push(row);
            Ok(())
        })
    }

    fn verify_state<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let rows = self.snapshots.lock().clone();
            for row in &rows {
                verify_snapshot(mount, row).await?;
            }
            Ok(())
        })
    }
}
