//! Namespace operations whose results a model predicts (I6), while other mounts look names up and
//! list directories through their caches (promise 2, I7).

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_platform::BoxFuture;
use stripefold_protocol::metadata::{AttributeChanges, RenameMode};
use stripefold_protocol::{Errno, Error, FileKind, InodeId, Result};
use stripefold_sim_platform::World;

use super::{ObjectPool, Workload};
use crate::register::Register;
use crate::{Location, SimulatedMount, create_location};

const NAME_COUNT: usize = 6;
const MAX_DIRECTORY_COUNT: usize = 4;

struct Object {
    kind: FileKind,
    /// Unknown until the creation returns.
    inode: Option<InodeId>,
    gid: Register<u32>,
}

#[derive(Default)]
struct Tree {
    /// The first object is the tree's root.
    objects: Vec<Object>,
    /// The values are indexes of `objects`.
    entries: BTreeMap<Location, Register<Option<usize>>>,
}

#[derive(Debug)]
enum Operation {
    Create(Location, FileKind),
    Link(InodeId, Location),
    Unlink(Location),
    RemoveDirectory(Location),
    Rename(Location, Location, RenameMode),
}

impl Tree {
    fn get_entry(&self, location: &Location) -> Option<usize> {
        *self.entries.get(location)?.get_latest()
    }

    fn iterate_entries(&self) -> impl Iterator<Item = (&Location, usize)> {
        self.entries.iter().filter_map(|(location, entry)| Some((location, (*entry.get_latest())?)))
    }

    fn is_directory(&self, object: usize) -> bool {
        self.objects[object].kind == FileKind::Directory
    }

    fn is_empty(&self, object: usize) -> bool {
        self.iterate_entries().all(|(location, _)| Some(location.0) != self.objects[object].inode)
    }

    fn is_ancestor_or_self(&self, object: usize, directory: InodeId) -> bool {
        let mut entries = self.iterate_entries();
        let link = entries.find(|(_, child)| self.objects[*child].inode == Some(directory));
        link.is_some_and(|(parent, child)| {
            child == object || self.is_ancestor_or_self(object, parent.0)
        })
    }

    fn list_directories(&self) -> Vec<InodeId> {
        let objects = [0].into_iter().chain(self.iterate_entries().map(|(_, object)| object));
        let objects = objects.filter_map(|object| self.objects.get(object));
        objects
            .filter(|o| o.kind == FileKind::Directory)
            .filter_map(|object| object.inode)
            .collect()
    }

    fn choose_location(&self, world: &World) -> Option<Location> {
        let directories = Some(self.list_directories()).filter(|list| !list.is_empty())?;
        let name = format!("n{}", world.generate_in_range(0..NAME_COUNT));
        Some(create_location(*world.choose_item(&directories), name))
    }

    fn choose_operation(&self, world: &World) -> Operation {
        let [first, second] = [(); 2].map(|()| self.choose_location(world).expect("a root"));
        let file = self.get_entry(&first).filter(|object| !self.is_directory(*object));
        let has_room = self.list_directories().len() < MAX_DIRECTORY_COUNT;
        match (world.generate_in_range(0..13), file.and_then(|file| self.objects[file].inode)) {
            (0 | 1, _) if has_room => Operation::Create(first, FileKind::Directory),
            (2 | 3, Some(inode)) => Operation::Link(inode, second),
            (0..=3, _) => Operation::Create(first, FileKind::Regular),
            (4, _) => Operation::Create(first, FileKind::Symlink),
            (5..=7, Some(_)) => Operation::Unlink(first),
            (5..=7, None) => Operation::RemoveDirectory(first),
            (8, _) => Operation::Rename(first, second, RenameMode::NoReplace),
            (10, _) => Operation::Rename(
                first,
                second,
                RenameMode::Whiteout { can_replace: true, uid: 0, gid: 0 },
            ),
            (9, _) => Operation::Rename(first, second, RenameMode::Exchange),
            _ => Operation::Rename(first, second, RenameMode::Replace),
        }
    }

    /// Returns the entries that `operation` changes, or `None` if it must be refused.
    fn predict_changes(&self, operation: &Operation) -> Option<Vec<(Location, Option<usize>)>> {
        let (location, is_possible, value) = match operation {
            Operation::Rename(source, target, mode) => {
                return self.predict_rename(source, target, *mode);
            }
            Operation::Create(location, _) => {
                (location, self.get_entry(location).is_none(), Some(self.objects.len()))
            }
            Operation::Link(inode, location) => {
                let object = self.objects.iter().position(|object| object.inode == Some(*inode));
                (location, self.get_entry(location).is_none(), object)
            }
            Operation::Unlink(location) => {
                (location, !self.is_directory(self.get_entry(location)?), None)
            }
            Operation::RemoveDirectory(location) => {
                let object = self.get_entry(location)?;
                (location, self.is_directory(object) && self.is_empty(object), None)
            }
        };
        is_possible.then(|| vec![(location.clone(), value)])
    }

    fn predict_rename(
        &self,
        source: &Location,
        target: &Location,
        mode: RenameMode,
    ) -> Option<Vec<(Location, Option<usize>)>> {
        let (moved, replaced) = (self.get_entry(source)?, self.get_entry(target));
        let is_possible = match (mode, replaced) {
            (RenameMode::NoReplace, Some(_)) | (RenameMode::Exchange, None) => false,
            (_, Some(replaced)) if replaced == moved => return Some(Vec::new()),
            (_, None) => true,
            (RenameMode::Exchange, Some(replaced)) => !self.is_ancestor_or_self(replaced, source.0),
            (_, Some(replaced)) => {
                self.is_directory(moved) == self.is_directory(replaced) && self.is_empty(replaced)
            }
        };
        let source_value = match mode {
            RenameMode::Exchange => replaced,
            RenameMode::Whiteout { .. } => Some(self.objects.len()),
            _ => None,
        };
        (is_possible && !self.is_ancestor_or_self(moved, target.0))
            .then(|| vec![(source.clone(), source_value), (target.clone(), Some(moved))])
    }

    fn check_entry(&mut self, location: &Location, inode: Option<InodeId>, start: Duration) {
        let permitted =
            self.entries.entry(location.clone()).or_default().list_permitted_values(start);
        let permitted: Vec<_> = permitted
            .into_iter()
            .map(|object| object.map(|index| self.objects[index].inode))
            .collect();
        assert!(
            permitted.contains(&inode.map(Some))
                || inode.is_some() && permitted.contains(&Some(None)),
            "[close-to-open] {location:x?} is {inode:x?} in a read from {start:?}, expected {permitted:x?}"
        );
    }
}

pub(super) struct Namespace {
    root: InodeId,
    trees: ObjectPool<Tree>,
}

impl Namespace {
    pub fn new(root: InodeId) -> Self {
        Self { root, trees: ObjectPool::new() }
    }

    async fn modify_tree(&self, mount: &SimulatedMount) -> Result<()> {
        let (index, tree) = self.trees.acquire_object(&mount.world);
        if tree.lock().objects.is_empty() {
            let inode = Some(mount.make_directory(self.root, format!("tree-{index}")).await?);
            let root = Object { kind: FileKind::Directory, inode, gid: Register::default() };
            tree.lock().objects.push(root);
        }
        for _ in 0..mount.world.generate_in_range(1..6) {
            if mount.world.generate_bool(0.15) {
                change_group(mount, &tree).await?;
            } else {
                run_operation(mount, &tree).await?;
            }
        }
        self.trees.release_object(index);
        Ok(())
    }
}

async fn run_operation(mount: &SimulatedMount, tree: &Mutex<Tree>) -> Result<()> {
    let operation = tree.lock().choose_operation(&mount.world);
    let changes = tree.lock().predict_changes(&operation);
    for (location, value) in changes.iter().flatten() {
        let mut tree = tree.lock();
        tree.entries.entry(location.clone()).or_default().begin_write(*value);
        if *value == Some(tree.objects.len()) {
            let kind = match operation {
                Operation::Create(_, kind) => kind,
                _ => FileKind::CharacterDevice,
            };
            tree.objects.push(Object { kind, inode: None, gid: Register::default() });
        }
    }
    tracing::debug!("starting {operation:x?}");
    let result = match &operation {
        Operation::Create(location, kind) => mount.make_node(location, *kind).await.map(Some),
        Operation::Link(inode, location) => mount.link(*inode, location).await.map(|()| None),
        Operation::Unlink(location) => mount.unlink(location).await.map(|()| None),
        Operation::RemoveDirectory(location) => {
            mount.remove_directory(location).await.map(|()| None)
        }
        Operation::Rename(source, target, mode) => {
            let has_whiteout = matches!(mode, RenameMode::Whiteout { .. })
                && changes.as_ref().is_some_and(|changes| !changes.is_empty());
            match mount.rename(source, target, *mode).await {
                Ok(()) if has_whiteout => mount.lookup(source).await,
                result => result.map(|()| None),
            }
        }
    };
    tracing::debug!("finished {operation:x?}: {result:x?}");
    match (changes, result) {
        (_, Err(error)) if crate::availability::is_unavailability(&error) => return Err(error),
        (None, Err(_)) => {}
        (Some(changes), Ok(new_inode)) => {
            let tree = &mut *tree.lock();
            if let Some(inode) = new_inode {
                let is_reused = tree.objects.iter().any(|object| object.inode == new_inode);
                assert!(!is_reused, "[unique ids] inode {inode} was issued twice");
                tree.objects.last_mut().expect("the new object").inode = new_inode;
            }
            for (location, _) in changes {
                tree.entries.entry(location).or_default().acknowledge_write(mount.world.now());
            }
        }
        (changes, result) => {
            panic!("[exactly once] {operation:x?} returned {result:x?}, expected {changes:x?}")
        }
    }
    Ok(())
}

async fn change_group(mount: &SimulatedMount, tree: &Mutex<Tree>) -> Result<()> {
    let (object, inode, gid) = {
        let mut tree = tree.lock();
        let location = tree.choose_location(&mount.world).expect("a root");
        let index = tree.get_entry(&location).unwrap_or(0);
        let object = &mut tree.objects[index];
        let gid = object.gid.get_latest() + 1;
        object.gid.begin_write(gid);
        (index, object.inode.expect("the creation has returned"), gid)
    };
    let _change = mount.begin_attribute_change(inode);
    let changes = AttributeChanges { gid: Some(gid), ..AttributeChanges::default() };
    mount.client.set_attributes(inode, None, changes).await?;
    mount.client.sync_directory(inode).await?;
    tracing::debug!(%inode, gid, "changed group");
    tree.lock().objects[object].gid.acknowledge_write(mount.world.now());
    Ok(())
}

async fn verify_name(
    mount: &SimulatedMount,
    tree: &Mutex<Tree>,
    location: &Location,
) -> Result<()> {
    let start = mount.world.now();
    let inode = mount.lookup(location).await?;
    tree.lock().check_entry(location, inode, start);
    let Some(inode) = inode else { return Ok(()) };
    let attributes_start = mount.world.now();
    let result = mount.get_attributes(inode).await;
    let tree = tree.lock();
    let gid = match result {
        Err(Error::Posix(Errno::Stale | Errno::NotFound))
            if tree.entries[location].list_permitted_values(start).len() > 1 =>
        {
            return Ok(());
        }
        result => result?.gid,
    };
    if let Some(object) = tree.objects.iter().find(|object| object.inode == Some(inode)) {
        let permitted = object.gid.list_permitted_values(attributes_start);
        assert!(
            permitted.contains(&&gid),
            "[close-to-open] inode {inode} has gid {gid}, expected {permitted:?}"
        );
    }
    Ok(())
}

async fn verify_listing(
    mount: &SimulatedMount,
    tree: &Mutex<Tree>,
    directory: InodeId,
) -> Result<()> {
    let start = mount.world.now();
    let entries = match mount.list_directory(directory).await {
        Err(Error::Posix(Errno::Stale | Errno::NotFound)) => Vec::new(),
        result => result?,
    };
    let mut listed = BTreeMap::new();
    for entry in entries {
        let previous = listed.insert((directory, entry.name), entry.entry.inode);
        assert!(previous.is_none(), "[listing] directory {directory} lists a name twice");
    }
    for index in 0..NAME_COUNT {
        let location = create_location(directory, format!("n{index}"));
        tree.lock().check_entry(&location, listed.remove(&location), start);
    }
    assert!(listed.is_empty(), "[listing] unexpected entries {listed:x?}");
    Ok(())
}

impl Workload for Namespace {
    fn run_step<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            // Periods without changes let the mounts obtain leases, which the next change revokes.
            let write_probability = if mount.world.now().as_secs() % 6 < 3 { 0.5 } else { 0.02 };
            let Some((_, tree)) = self.trees.choose_object(&mount.world, write_probability) else {
                return self.modify_tree(mount).await;
            };
            for _ in 0..6 {
                let Some(location) = tree.lock().choose_location(&mount.world) else { break };
                if mount.world.generate_bool(0.1) {
                    verify_listing(mount, &tree, location.0).await?;
                }
                verify_name(mount, &tree, &location).await?;
            }
            Ok(())
        })
    }

    fn verify_state<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            for (_, tree) in self.trees.list_objects() {
                let locations: Vec<_> = tree.lock().entries.keys().cloned().collect();
                for location in locations {
                    verify_name(mount, &tree, &location).await?;
                }
                let directories = tree.lock().list_directories();
                for directory in directories {
                    verify_listing(mount, &tree, directory).await?;
                }
            }
            Ok(())
        })
    }
}
