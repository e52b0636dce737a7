//! Trees that are imported, snapshotted, cloned, changed and removed in any order. Each must keep
//! exactly its own changes.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_client::wait_for_removals;
use stripefold_platform::BoxFuture;
use stripefold_protocol::image::ImageTree;
use stripefold_protocol::metadata::{RenameMode, Snapshot, SnapshotKey};
use stripefold_protocol::{
    Errno, Error, FileKind, InodeId, Name, Result, ShardId, UserCredentials,
};
use stripefold_sim_platform::World;

use super::{Workload, WorkloadKind, generate_content, generate_length};
use crate::tree_model::list_paths;
use crate::{
    FileModel, Location, SimulatedMount, TreeModel, create_location, locate_path, resolve_path,
};

const MAX_IDLE_TREE_COUNT: usize = 5;
const MAX_SNAPSHOT_COUNT: usize = 2;
/// A procedure can set a retention that exceeds the timeout of a step.
const MAX_OPEN_DURATION: Duration = Duration::from_secs(12);

#[derive(Default)]
pub(super) struct Clones {
    root: InodeId,
    last_id: AtomicU64,
    /// The states that each tree can have. `None` is an absent tree.
    trees: Mutex<Vec<Vec<Option<TreeModel>>>>,
    /// The trees that no step uses. One whose step has failed never returns.
    idle_trees: Mutex<Vec<Tree>>,
    /// Those whose deletion has not started.
    snapshots: Mutex<Vec<(Snapshot, TreeModel)>>,
}

struct Tree {
    index: usize,
    root: InodeId,
    model: TreeModel,
}

impl Clones {
    pub fn new(root: InodeId) -> Self {
        Self { root, ..Self::default() }
    }

    fn get_location(&self, index: usize) -> Location {
        create_location(self.root, format!("tree-{index}"))
    }

    fn allocate_id(&self) -> u64 {
        self.last_id.fetch_add(1, Relaxed) + 1
    }

    fn generate_file(&self, world: &World) -> FileModel {
        let id = self.allocate_id();
        FileModel { id, content: generate_content(id, generate_length(world, 15)).into() }
    }

    fn generate_path(&self, world: &World, model: &TreeModel) -> String {
        let directories = model.0.iter().filter(|(_, file)| file.is_none());
        let parents: Vec<_> = directories.map(|(path, _)| &path[..]).chain([""]).collect();
        format!("{}/{}", world.choose_item(&parents), self.allocate_id())
    }

    fn acquire_tree(&self, world: &World) -> Option<Tree> {
        let mut trees = self.idle_trees.lock();
        let index = (!trees.is_empty()).then(|| world.generate_in_range(0..trees.len()))?;
        Some(trees.swap_remove(index))
    }

    fn permit_state(&self, tree: &Tree) {
        self.trees.lock()[tree.index].push(Some(tree.model.clone()));
    }

    fn release_tree(&self, tree: Tree) {
        self.trees.lock()[tree.index] = vec![Some(tree.model.clone())];
        self.idle_trees.lock().push(tree);
    }

    async fn attach_tree(
        &self,
        mount: &SimulatedMount,
        image: ImageTree,
        model: TreeModel,
    ) -> Result<()> {
        let index = {
            let mut trees = self.trees.lock();
            trees.push(vec![None, Some(model.clone())]);
            trees.len() - 1
        };
        let root = mount.attach_image(&self.get_location(index), image, Default::default()).await?;
        self.release_tree(Tree { index, root, model });
        Ok(())
    }

    async fn import_tree(&self, mount: &SimulatedMount) -> Result<()> {
        let (world, mut model) = (&mount.world, TreeModel::default());
        let mut file = self.generate_file(world);
        let file_probability = *world.choose_item(&[0.35, 0.65]);
        for _ in 0..world.generate_in_range(1..=12) {
            if world.generate_bool(0.7) {
                file = self.generate_file(world);
            }
            let path = self.generate_path(world, &model);
            model.0.insert(path, world.generate_bool(file_probability).then(|| file.clone()));
        }
        let shard_count = mount.client.get_cluster().get_map().count_writable_shards().max(1);
        let writer = mount
            .client
            .get_trees()
            .begin_image(ShardId(world.generate_in_range(0..shard_count)))
            .await?;
        let image = model.write_image(&writer, *world.choose_item(&[500, 1 << 20])).await?;
        self.attach_tree(mount, image, model).await
    }

    async fn clone_live_tree(&self, mount: &SimulatedMount, tree: Tree) -> Result<()> {
        let (client, root, model) = (&mount.client, tree.root, tree.model.clone());
        let writer = client.get_trees().begin_image(root.get_shard()).await?;
        let image_tree =
            client.get_trees().capture_tree(root, &UserCredentials::ROOT, &writer, &drop).await?;
        self.release_tree(tree);
        self.attach_tree(mount, image_tree, model).await
    }

    async fn create_snapshot(&self, mount: &SimulatedMount, tree: Tree) -> Result<()> {
        let workload_name = Name::new(format!("{:?}", WorkloadKind::Clones).as_bytes())?;
        let source = vec![workload_name, self.get_location(tree.index).1];
        let key =
            SnapshotKey { source, name: Name::new(self.allocate_id().to_string().as_bytes())? };
        let prepared = mount
            .client
            .get_trees()
            .prepare_snapshot(key, None, &UserCredentials::ROOT, &drop)
            .await?;
        let model = tree.model.clone();
        self.release_tree(tree);
        let snapshot = mount.client.get_trees().publish_snapshot(prepared).await?;
        self.snapshots.lock().push((snapshot, model));
        Ok(())
    }

    /// Races with the deletion of the snapshot.
    async fn clone_snapshot(
        &self,
        mount: &SimulatedMount,
        (snapshot, model): (Snapshot, TreeModel),
    ) -> Result<()> {
        let clone = async {
            let root = find_snapshot_root(mount, &snapshot).await?.ok_or(Errno::NotFound)?;
            let image =
                mount.client.get_trees().find_image_tree(root).await?.ok_or(Errno::NotFound)?;
            self.attach_tree(mount, image, model).await
        };
        let result = clone.await;
        let is_deleted = self.snapshots.lock().iter().all(|(other, _)| *other != snapshot);
        match result {
            Err(Error::Posix(Errno::NotFound | Errno::Stale)) if is_deleted => Ok(()),
            result => result,
        }
    }

    /// An open file has to outlast the removal, and no name does.
    async fn remove_tree(&self, mount: &SimulatedMount, tree: Tree) -> Result<()> {
        let (world, mut open_file) = (&mount.world, None);
        let files = tree.model.0.iter().filter_map(|(path, file)| Some((path, file.as_ref()?)));
        let files = Vec::from_iter(files);
        if !files.is_empty() && world.generate_bool(0.3) {
            let (path, model) = *world.choose_item(&files);
            let inode = resolve_path(mount, tree.root, path).await?;
            let file = mount.open_file(inode, Default::default()).await?;
            open_file = Some((locate_path(mount, tree.root, path).await?, file, model));
        }
        self.trees.lock()[tree.index].push(None);
        mount.remove_tree(&self.get_location(tree.index), &UserCredentials::ROOT).await?;
        self.trees.lock()[tree.index] = vec![None];
        let Some((location, file, model)) = open_file else { return Ok(()) };
        let settings = mount.client.get_cluster().get_settings().clone();
        wait_for_removals(mount.client.get_cluster()).await?;
        let delay = world.generate_duration(
            Duration::ZERO..=MAX_OPEN_DURATION.min(2 * settings.garbage_retention),
        );
        world.sleep(settings.lease_term + delay).await;
        let (content, found) = (mount.read_to_end(&file).await?, mount.lookup(&location).await?);
        let link_count = mount.client.get_attributes(file.inode).await?.inode.link_count;
        assert!(
            content == model.content && (found, link_count) == (None, 0),
            "[clone] removed {location:?} is {found:?}, or has wrong content or {link_count} links"
        );
        Ok(())
    }

    /// Uses only one path, so that other directories stay lazy.
    async fn change_tree(&self, mount: &SimulatedMount, mut tree: Tree) -> Result<()> {
        let world = &mount.world;
        let paths: Vec<_> = tree.model.0.keys().cloned().collect();
        if world.generate_bool(0.3) {
            verify_sizes(mount, &tree).await?;
        }
        if paths.is_empty() || world.generate_bool(0.15) {
            let (path, file) = (self.generate_path(world, &tree.model), self.generate_file(world));
            for content in [Default::default(), file.content.clone()] {
                tree.model.0.insert(path.clone(), Some(FileModel { content, ..file }));
                self.permit_state(&tree);
            }
            mount.write_file(&locate_path(mount, tree.root, &path).await?, &file.content).await?;
        } else {
            let path = world.choose_item(&paths);
            match tree.model.0[path].clone() {
                Some(file) if world.generate_bool(0.8) => {
                    self.change_file(mount, &mut tree, path, file).await?
                }
                None if world.generate_bool(0.3) => {
                    let prefix = format!("{path}/");
                    tree.model.0.retain(|other, _| other != path && !other.starts_with(&prefix));
                    self.permit_state(&tree);
                    let location = locate_path(mount, tree.root, path).await?;
                    mount.remove_tree(&location, &UserCredentials::ROOT).await?;
                    // The removal itself can return before the deletion, and ignores other trees.
                    wait_for_removals(mount.client.get_cluster()).await?
                }
                _ => self.move_to_other_tree(mount, &mut tree, path).await?,
            }
        }
        self.release_tree(tree);
        Ok(())
    }

    async fn change_file(
        &self,
        mount: &SimulatedMount,
        tree: &mut Tree,
        path: &str,
        FileModel { id, content }: FileModel,
    ) -> Result<()> {
        let (world, inode) = (&mount.world, resolve_path(mount, tree.root, path).await?);
        let link_count = mount.client.get_attributes(inode).await?.inode.link_count;
        assert!(
            mount.read_file(inode).await? == content && link_count == tree.model.count_links(id),
            "[clone] {path} of tree {} has wrong content or link count {link_count}",
            tree.index
        );
        if world.generate_bool(0.25) {
            tree.model.0.remove(path);
            self.permit_state(tree);
            return mount.unlink(&locate_path(mount, tree.root, path).await?).await;
        }
        let offset = world.generate_in_range(0..=content.len());
        let data = world.generate_bool(0.8).then(|| self.generate_file(world).content);
        let new_content = match &data {
            Some(data) => {
                let tail = content.get(offset + data.len()..).unwrap_or_default();
                [&content[..offset], data, tail].concat().into()
            }
            None => content.slice(..offset),
        };
        let links = tree.model.0.values_mut().flatten().filter(|file| file.id == id);
        links.for_each(|file| file.content = new_content.clone());
        self.permit_state(tree);
        let file = mount.open_for_writing(inode).await?;
        let (client, offset) = (&mount.client, offset as u64);
        match data {
            Some(data) => client.write(file.handle, offset, &data).await?,
            None => _ = client.set_attributes(inode, Some(offset), Default::default()).await?,
        }
        file.close().await
    }

    /// The moved inodes can then outlive the rest of their clone.
    async fn move_to_other_tree(
        &self,
        mount: &SimulatedMount,
        tree: &mut Tree,
        path: &str,
    ) -> Result<()> {
        let prefix = format!("{path}/");
        let (moved, kept) = (tree.model.0.clone().into_iter())
            .partition(|(other, _)| other == path || other.starts_with(&prefix));
        let (mut moved, kept) = (TreeModel(moved), TreeModel(kept));
        if moved.0.values().flatten().any(|file| kept.count_links(file.id) > 0) {
            return Ok(());
        }
        let Some(mut target) = self.acquire_tree(&mount.world) else { return Ok(()) };
        // The target can be a clone with the same ids.
        let mut new_ids = std::collections::BTreeMap::new();
        for file in moved.0.values_mut().flatten() {
            file.id = *new_ids.entry(file.id).or_insert_with(|| self.allocate_id());
        }
        let target_path = self.generate_path(&mount.world, &target.model);
        let rename_path = |(old, file): (String, _)| (old.replacen(path, &target_path, 1), file);
        target.model.0.extend(moved.0.into_iter().map(rename_path));
        tree.model = kept;
        self.permit_state(tree);
        self.permit_state(&target);
        let source = locate_path(mount, tree.root, path).await?;
        let location = locate_path(mount, target.root, &target_path).await?;
        mount.rename(&source, &location, RenameMode::NoReplace).await?;
        self.release_tree(target);
        Ok(())
    }

    async fn run_random_step(&self, mount: &SimulatedMount) -> Result<()> {
        let world = &mount.world;
        let (snapshots, tree_count) = (self.snapshots.lock().clone(), self.idle_trees.lock().len());
        if !snapshots.is_empty() && world.generate_bool(0.25) {
            let (snapshot, model) = world.choose_item(&snapshots).clone();
            if snapshots.len() <= MAX_SNAPSHOT_COUNT && world.generate_bool(0.7) {
                return self.clone_snapshot(mount, (snapshot, model)).await;
            }
            self.snapshots.lock().retain(|(other, _)| *other != snapshot);
            return mount
                .client
                .get_trees()
                .delete_snapshot(snapshot.key, &UserCredentials::ROOT)
                .await;
        }
        let Some(tree) = self.acquire_tree(world) else { return self.import_tree(mount).await };
        match world.generate_in_range(0..10) {
            _ if tree_count > MAX_IDLE_TREE_COUNT => self.remove_tree(mount, tree).await,
            0 => self.remove_tree(mount, tree).await,
            1 => self.clone_live_tree(mount, tree).await,
            2 | 3 => self.create_snapshot(mount, tree).await,
            _ => self.change_tree(mount, tree).await,
        }
    }
}

/// The mount keeps the implied leases, which later changes use or revoke.
async fn verify_sizes(mount: &SimulatedMount, tree: &Tree) -> Result<()> {
    let mut actual = std::collections::BTreeMap::new();
    for (path, entry) in list_paths(mount, tree.root).await? {
        let size = mount.client.get_attributes(entry.inode).await?.inode.size as usize;
        actual.insert(path, (entry.kind == FileKind::Regular).then_some(size));
    }
    let files = tree.model.0.clone().into_iter();
    let expected = files.map(|(path, file)| (path, file.map(|file| file.content.len()))).collect();
    assert!(
        actual == expected,
        "[clone] tree {} has {actual:?}, expected {expected:?}",
        tree.index
    );
    Ok(())
}

async fn find_snapshot_root(
    mount: &SimulatedMount,
    snapshot: &Snapshot,
) -> Result<Option<InodeId>> {
    let mut inode = InodeId::ROOT;
    for name in snapshot.get_path()? {
        let Some(child) = mount.lookup(&(inode, name)).await? else { return Ok(None) };
        inode = child;
    }
    Ok(Some(inode))
}

async fn verify_tree(
    mount: &SimulatedMount,
    root: Option<InodeId>,
    states: &[Option<TreeModel>],
) -> Result<()> {
    let actual = match root {
        Some(root) => Some(TreeModel::read_tree(mount, root).await?.describe_paths()),
        None => None,
    };
    let expected: Vec<_> =
        states.iter().map(|state| state.as_ref().map(TreeModel::describe_paths)).collect();
    assert!(expected.contains(&actual), "[clone] {root:?} has {actual:?}, expected {expected:?}");
    Ok(())
}

impl Workload for Clones {
    fn run_step<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        Box::pin(self.run_random_step(mount))
    }

    fn verify_state<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let (trees, snapshots) = (self.trees.lock().clone(), self.snapshots.lock().clone());
            for (index, states) in trees.iter().enumerate() {
                verify_tree(mount, mount.lookup(&self.get_location(index)).await?, states).await?;
            }
            for (snapshot, model) in snapshots {
                let root = find_snapshot_root(mount, &snapshot).await?;
                verify_tree(mount, root, &[Some(model)]).await?;
            }
            Ok(())
        })
    }
}
