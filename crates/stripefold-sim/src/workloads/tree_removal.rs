//! Trees are imported, and removed while other mounts add to them, protect them and move files out.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use stripefold_client::ImportRecord;
use stripefold_platform::BoxFuture;
use stripefold_protocol::image::ImageInode;
use stripefold_protocol::metadata::{NewInode, RenameMode};
use stripefold_protocol::{Errno, Error, FileKind, InodeId, Result, UserCredentials};

use super::{Workload, generate_content};
use crate::{Location, SimulatedMount, create_location, describe_new_inode};

const LIVE_TREE_COUNT: usize = 2;
const FILE_LENGTH: usize = 3000;
/// Owns every directory but the protected ones.
const USER: UserCredentials = UserCredentials { uid: 0, gid: 0, groups: None, capabilities: 0 };
const OTHER_UID: u32 = 7;
const IMPORTED_PATH: &str = "lazy/deep/large";
const IMPORTED_LENGTH: usize = 300_000;

/// The location and content seed of a closed file.
type File = (Location, u64);

pub(super) struct TreeRemoval {
    root: InodeId,
    last_number: AtomicU64,
    trees: Mutex<Vec<Arc<Tree>>>,
    moved_files: Mutex<Vec<File>>,
    /// Includes those that have failed.
    imports: Mutex<Vec<File>>,
}

struct Tree {
    location: Location,
    history: Mutex<History>,
}

#[derive(Default)]
struct History {
    directories: Vec<InodeId>,
    /// Each with the location of its directory, if it is alone there.
    files: Vec<(File, Option<Location>)>,
    may_be_protected: bool,
    is_protected: bool,
    /// The removals that have not been refused.
    removal_count: usize,
    /// Set by a successful removal, to whether it ignored permissions.
    is_removed_as_root: Option<bool>,
}

impl History {
    fn check_protection(&self) {
        let is_violated = self.is_protected && self.is_removed_as_root == Some(false);
        assert!(!is_violated, "[tree removal] a user has removed a protected directory");
    }
}

async fn verify_file(mount: &SimulatedMount, (location, seed): &File) -> Result<()> {
    let inode = mount.lookup(location).await?;
    let inode = inode.unwrap_or_else(|| panic!("[tree removal] {location:?} is missing"));
    let is_intact = mount.read_file(inode).await? == generate_content(*seed, FILE_LENGTH);
    assert!(is_intact, "[tree removal] {location:?} has other content");
    Ok(())
}

fn build_records(seed: u64) -> Vec<ImportRecord> {
    let build_file = |(path, length): (&'static str, usize)| {
        let inode = describe_new_inode(FileKind::Regular);
        let inode = inode.into_inode(InodeId::ROOT, InodeId::ROOT, 0, Default::default());
        let inode = ImageInode { size: length as u64, ..ImageInode::new(&inode, vec![], vec![]) };
        let bytes = generate_content(seed, length).into();
        [
            ImportRecord::Inode { path: path.into(), inode: inode.into() },
            ImportRecord::Data { offset: 0, bytes },
        ]
    };
    let files = [(IMPORTED_PATH, IMPORTED_LENGTH), ("linked", FILE_LENGTH)];
    let link = ImportRecord::HardLink { path: "lazy/link".into(), target: "linked".into() };
    files.into_iter().flat_map(build_file).chain([link]).collect()
}

/// The tree is absent or whole.
async fn verify_import(mount: &SimulatedMount, (location, seed): &File) -> Result<()> {
    let Some(mut inode) = mount.lookup(location).await? else { return Ok(()) };
    for name in IMPORTED_PATH.split('/') {
        let found = mount.lookup(&create_location(inode, name)).await?;
        inode = found.unwrap_or_else(|| panic!("[tree import] {location:?} lacks {name}"));
    }
    let is_intact = mount.read_file(inode).await? == generate_content(*seed, IMPORTED_LENGTH);
    assert!(is_intact, "[tree import] {location:?} has other content");
    Ok(())
}

impl TreeRemoval {
    pub fn new(root: InodeId) -> Self {
        let (last_number, trees, moved_files, imports) = Default::default();
        Self { root, last_number, trees, moved_files, imports }
    }

    fn allocate_name(&self, directory: InodeId) -> File {
        let number = self.last_number.fetch_add(1, Relaxed);
        (create_location(directory, number.to_string()), number)
    }

    async fn write_file(&self, mount: &SimulatedMount, directory: InodeId) -> Result<File> {
        let file = self.allocate_name(directory);
        mount.write_file(&file.0, &generate_content(file.1, FILE_LENGTH)).await.map(|_| file)
    }

    async fn create_tree(&self, mount: &SimulatedMount) -> Result<()> {
        let (location, seed) = self.allocate_name(self.root);
        let (id, files) = if mount.world.generate_bool(0.5) {
            (mount.make_node(&location, FileKind::Directory).await?, Vec::new())
        } else {
            self.imports.lock().push((location.clone(), seed));
            let id = mount.import_tree(&location, build_records(seed)).await?;
            (id, vec![((create_location(id, "linked"), seed), None)])
        };
        let history = Mutex::new(History { directories: vec![id], files, ..History::default() });
        self.trees.lock().push(Arc::new(Tree { location, history }));
        Ok(())
    }

    async fn change_tree(&self, mount: &SimulatedMount, history: &Mutex<History>) -> Result<()> {
        let world = &mount.world;
        let directory = *world.choose_item(&history.lock().directories);
        let (location, _) = self.allocate_name(directory);
        match world.generate_in_range(0..12) {
            0..3 => {
                let id = mount.make_node(&location, FileKind::Directory).await?;
                history.lock().directories.push(id);
            }
            3..6 => {
                let file = self.write_file(mount, directory).await?;
                history.lock().files.push((file, None));
            }
            6..8 => {
                let id = mount.make_node(&location, FileKind::Directory).await?;
                let file = self.write_file(mount, id).await?;
                history.lock().files.push((file, Some(location)));
            }
            8 => {
                history.lock().may_be_protected = true;
                let inode = NewInode { uid: OTHER_UID, ..describe_new_inode(FileKind::Directory) };
                let entry = mount.client.make_node(directory, &location.1, inode).await?;
                self.write_file(mount, entry.attributes.inode.id).await?;
                history.lock().is_protected = true;
            }
            _ => {
                let Some(((source, seed), parent)) = history.lock().files.pop() else {
                    return self.write_file(mount, directory).await.map(drop);
                };
                let is_leaving = world.generate_bool(0.5);
                let target = if is_leaving { self.allocate_name(self.root).0 } else { location };
                mount
                    .rename(parent.as_ref().unwrap_or(&source), &target, RenameMode::Replace)
                    .await?;
                let (path, parent) =
                    if parent.is_some() { (source, Some(target)) } else { (target, None) };
                match is_leaving {
                    true => self.moved_files.lock().push((path, seed)),
                    false => history.lock().files.push(((path, seed), parent)),
                }
            }
        }
        Ok(())
    }

    async fn remove_tree(mount: &SimulatedMount, Tree { location, history }: &Tree) -> Result<()> {
        let is_root = mount.world.generate_bool(0.3);
        history.lock().removal_count += 1;
        let user = if is_root { UserCredentials::ROOT } else { USER };
        let result = mount.remove_tree(location, &user).await;
        let mut history = history.lock();
        match result {
            Ok(()) => {
                let previous = history.is_removed_as_root.replace(is_root);
                assert!(previous.is_none(), "[tree removal] {location:?} was removed twice");
            }
            Err(Error::Posix(Errno::AccessDenied)) if history.may_be_protected && !is_root => {
                history.removal_count -= 1;
            }
            Err(Error::Posix(Errno::NotFound)) if history.removal_count > 1 => {}
            error => return error,
        }
        history.check_protection();
        Ok(())
    }
}

impl Workload for TreeRemoval {
    fn run_step<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let (world, mut trees) = (&mount.world, self.trees.lock().clone());
            trees.retain(|tree| tree.history.lock().is_removed_as_root.is_none());
            if trees.len() < LIVE_TREE_COUNT || world.generate_bool(0.05) {
                return self.create_tree(mount).await;
            }
            let tree = world.choose_item(&trees[trees.len() - LIVE_TREE_COUNT..]);
            for _ in 0..world.generate_in_range(1..8) {
                if world.generate_bool(0.07) {
                    Self::remove_tree(mount, tree).await?;
                }
                let was_removed = tree.history.lock().is_removed_as_root.is_some();
                let result = self.change_tree(mount, &tree.history).await;
                let is_present = mount.lookup(&tree.location).await?.is_some();
                let history = tree.history.lock();
                history.check_protection();
                let is_used = result.is_ok() || is_present;
                assert!(!(was_removed && is_used), "[tree removal] a removed tree is usable");
                if result != Err(Errno::NotFound.into()) || history.removal_count == 0 {
                    result?;
                }
            }
            Ok(())
        })
    }

    fn verify_state<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let (trees, mut files) = (self.trees.lock().clone(), self.moved_files.lock().clone());
            for tree in trees {
                let is_present = mount.lookup(&tree.location).await?.is_some();
                let history = tree.history.lock();
                let is_expected = match is_present {
                    true => history.is_removed_as_root.is_none(),
                    false => history.removal_count > 0,
                };
                assert!(
                    is_expected,
                    "[tree removal] presence of {:?} is {is_present}",
                    tree.location
                );
                files.extend(
                    history.files.iter().filter(|_| is_present).map(|(file, _)| file.clone()),
                );
            }
            let imports = self.imports.lock().clone();
            for import in &imports {
                verify_import(mount, import).await?;
            }
            for file in &files {
                verify_file(mount, file).await?;
            }
            Ok(())
        })
    }
}
