//! Resolves the targets of `--publish` in the state that the earlier publications will leave.

use std::collections::HashMap;
use std::env::current_dir;
use std::ffi::{OsStr, OsString};
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, StatxFlags};
use rustix::io::Errno;
use stripefold_fuse::commands::{CommandChannel, LocateDirectory};

use super::get_descriptor_path;

/// Linux's limit for one path.
const MAX_SYMLINK_COUNT: usize = 40;

pub struct ResolvedTarget {
    /// Valid once the earlier targets are published.
    pub path: PathBuf,
    /// The outermost earlier target above `path`, or else `path`. Its parent is valid until then too.
    pub staging_sibling: PathBuf,
    /// The current path of the parent, if that is in an earlier output.
    pub parent_in_output: Option<PathBuf>,
    /// The current path of the inode that the target replaces. It need not exist.
    pub predecessor: PathBuf,
}

/// A directory entry in the state after the earlier publications. Its parent's path has no symlink.
#[derive(Clone)]
struct Entry {
    path: PathBuf,
    current_path: PathBuf,
    /// The output that contains it, or that it names.
    output_index: Option<usize>,
}

struct PathWalk {
    /// Starts with `/` or an ancestor of the working directory. Each entry is a child of the previous.
    directories: Vec<Entry>,
    symlink_count: usize,
    has_entered_output: bool,
}

pub struct TargetResolver<'a> {
    /// Returns the current path of the output with the given index.
    get_output_path: &'a mut dyn FnMut(usize) -> Result<PathBuf>,
    /// The parent of each earlier target.
    parents: Vec<Entry>,
    /// The earlier targets by name and by the parent's inode number, which all mounts share.
    target_indexes: HashMap<OsString, HashMap<u64, Vec<usize>>>,
    /// The earlier targets that replace an existing directory, by its inode number.
    replaced_directories: HashMap<u64, Vec<usize>>,
}

impl Entry {
    fn from_path(path: PathBuf) -> Self {
        Self { current_path: path.clone(), path, output_index: None }
    }
}

impl PathWalk {
    fn start_at(directory: PathBuf) -> Self {
        let directories = vec![Entry::from_path(directory)];
        Self { directories, symlink_count: 0, has_entered_output: false }
    }

    fn get_directory(&self) -> &Entry {
        self.directories.last().expect("a walk has a first directory")
    }
}

impl<'a> TargetResolver<'a> {
    pub fn new(get_output_path: &'a mut dyn FnMut(usize) -> Result<PathBuf>) -> Self {
        let (parents, target_indexes, replaced_directories) = Default::default();
        Self { get_output_path, parents, target_indexes, replaced_directories }
    }

    /// Call it for each target, in the order of publication.
    pub fn add_target(&mut self, target: &Path) -> Result<ResolvedTarget> {
        let absolute_target = resolve_from_ancestor(target);
        let target = absolute_target.as_deref().unwrap_or(target);
        let name = target.file_name().context("TARGET must end in a name")?;
        let walk = self.walk_to_directory(&target.with_file_name("."))?;
        let parent = walk.get_directory();
        let entry = self.find_child(parent, name)?;
        // Only the kernel resolves the links in `/proc` correctly.
        let path = if walk.has_entered_output { &entry.path } else { target };
        let outermost = walk.directories.iter().find(|entry| entry.output_index.is_some());
        let staging_sibling = outermost.map_or(path, |entry| &entry.path);
        if walk.has_entered_output || !self.replaced_directories.is_empty() {
            self.check_mount(&staging_sibling.with_file_name("."))?;
        }

        let index = self.parents.len();
        let (_, parent_inode) = read_identity(&parent.current_path, AtFlags::empty())?;
        let indexes = self.target_indexes.entry(name.into()).or_default();
        indexes.entry(parent_inode).or_default().push(index);
        self.parents.push(parent.clone());
        if entry.output_index.is_none()
            && let Ok(metadata) = entry.current_path.symlink_metadata()
            && metadata.is_dir()
        {
            self.replaced_directories.entry(metadata.ino()).or_default().push(index);
        }
        Ok(ResolvedTarget {
            path: path.into(),
            staging_sibling: staging_sibling.into(),
            parent_in_output: parent.output_index.map(|_| parent.current_path.clone()),
            predecessor: entry.output_index.map_or(path, |_| &entry.current_path).into(),
        })
    }

    /// A walk does not pass the directories above the root of a bind mount or of a subdirectory's mount.
    fn check_mount(&self, directory: &Path) -> Result<()> {
        let location =
            CommandChannel::open_directory(directory)?.run_command(&LocateDirectory, drop)?;
        let ancestors = location.ancestors.into_iter();
        for index in ancestors.filter_map(|id| self.replaced_directories.get(&id.0)).flatten() {
            ensure!(
                !is_in_same_cluster(&self.parents[*index].current_path, directory)?,
                "an earlier target replaces the root of the mount of {directory:?}"
            );
        }
        Ok(())
    }

    /// `..` leaves a replaced directory for its staging directory, not for its former parent.
    fn check_ancestor(&self, ancestor: &Path) -> Result<()> {
        for index in
            self.replaced_directories.get(&ancestor.metadata()?.ino()).into_iter().flatten()
        {
            ensure!(
                !is_in_same_cluster(&self.parents[*index].current_path, ancestor)?,
                "an earlier target replaces {ancestor:?}, and the working directory has no path"
            );
        }
        Ok(())
    }

    fn walk_to_directory(&mut self, path: &Path) -> Result<PathWalk> {
        let mut walk = PathWalk::start_at(".".into());
        let result = if path.is_relative() && self.is_working_directory_replaced()? {
            let (mut start, mut path) = (current_dir()?, path.strip_prefix(".").unwrap_or(path));
            // The new directories need not contain those that the path leaves.
            while let Ok(suffix) = path.strip_prefix("..") {
                start.pop();
                path = suffix;
            }
            walk.has_entered_output = true;
            self.walk_path(&mut walk, &start.join(path))
        } else {
            self.walk_path(&mut walk, path)
        };
        match result {
            Err(error) if walk.has_entered_output => {
                Err(error.context("an earlier output replaces the target's parent directory"))
            }
            result => result.map(|()| walk),
        }
    }

    fn is_working_directory_replaced(&mut self) -> Result<bool> {
        // It has no path after a rename by another mount. `check_mount` then finds its replacement.
        let Ok(working_directory) = current_dir() else { return Ok(false) };
        let mut walk = PathWalk::start_at("/".into());
        // The output can lack the rest of the path, and the caller the permission to search it.
        drop(self.walk_path(&mut walk, &working_directory));
        Ok(walk.has_entered_output)
    }

    fn walk_path(&mut self, walk: &mut PathWalk, path: &Path) -> Result<()> {
        for component in path.components() {
            match component {
                Component::CurDir | Component::Prefix(_) => {}
                Component::RootDir => walk.directories = vec![Entry::from_path("/".into())],
                Component::ParentDir => match &mut walk.directories[..] {
                    [start] => {
                        self.check_ancestor(&start.path)?;
                        *start = Entry::from_path(start.path.join(".."));
                    }
                    _ => drop(walk.directories.pop()),
                },
                Component::Normal(name) => {
                    let parent = walk.get_directory();
                    let entry = self.find_child(parent, name)?;
                    // The path of an output can be the link of a descriptor.
                    let flags = match entry.output_index == parent.output_index {
                        true => AtFlags::SYMLINK_NOFOLLOW,
                        false => AtFlags::empty(),
                    };
                    let (file_type, _) = read_identity(&entry.current_path, flags)?;
                    walk.has_entered_output |= entry.output_index.is_some();
                    if file_type.is_symlink() {
                        walk.symlink_count += 1;
                        ensure!(walk.symlink_count <= MAX_SYMLINK_COUNT, Errno::LOOP);
                        self.walk_path(walk, &entry.current_path.read_link()?)?;
                    } else {
                        ensure!(file_type.is_dir(), Errno::NOTDIR);
                        walk.directories.push(entry);
                    }
                }
            }
        }
        Ok(())
    }

    fn find_child(&mut self, parent: &Entry, name: &OsStr) -> Result<Entry> {
        let (current_path, output_index) = match self.find_last_target(parent, name)? {
            Some(index) => ((self.get_output_path)(index)?, Some(index)),
            None => (parent.current_path.join(name), parent.output_index),
        };
        Ok(Entry { path: parent.path.join(name), current_path, output_index })
    }

    /// Returns the index of the last earlier target that is `name` in `directory`.
    fn find_last_target(&self, directory: &Entry, name: &OsStr) -> Result<Option<usize>> {
        let Some(indexes) = self.target_indexes.get(name) else { return Ok(None) };
        let metadata = directory.current_path.metadata()?;
        for index in indexes.get(&metadata.ino()).into_iter().flatten().rev() {
            let Entry { current_path, output_index, .. } = &self.parents[*index];
            if *output_index == directory.output_index
                && (current_path.metadata()?.dev() == metadata.dev()
                    || is_in_same_cluster(current_path, &directory.current_path)?)
            {
                return Ok(Some(*index));
            }
        }
        Ok(None)
    }
}

/// Returns the type and the inode number. Neither changes, so the kernel need not ask for the
/// times, which take a request to each partition of a shared directory.
fn read_identity(path: &Path, flags: AtFlags) -> std::io::Result<(FileType, u64)> {
    let mask = StatxFlags::TYPE | StatxFlags::INO;
    let status = rustix::fs::statx(CWD, path, flags | AtFlags::STATX_DONT_SYNC, mask)?;
    Ok((FileType::from_raw_mode(status.stx_mode.into()), status.stx_ino))
}

/// If the working directory has no path, replaces the leading `..` components of `target` with the
/// absolute path of that ancestor. An earlier publication can remove the directories in between.
fn resolve_from_ancestor(target: &Path) -> Option<PathBuf> {
    current_dir().err()?;
    let prefix = target.ancestors().find(|prefix| {
        prefix.components().all(|part| matches!(part, Component::CurDir | Component::ParentDir))
    })?;
    let ancestor = rustix::fs::open(prefix, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
    let path = get_descriptor_path(&ancestor).read_link().ok()?;
    let (expected, actual) = (rustix::fs::fstat(&ancestor).ok()?, rustix::fs::stat(&path).ok()?);
    let is_same_directory = (expected.st_dev, expected.st_ino) == (actual.st_dev, actual.st_ino);
    is_same_directory.then_some(path.join(target.strip_prefix(prefix).ok()?))
}

fn is_in_same_cluster(first: &Path, second: &Path) -> Result<bool> {
    // The parent of a target is a readable directory on a mount.
    let [Ok(first), Ok(second)] = [first, second].map(CommandChannel::open_directory) else {
        return Ok(false);
    };
    let [first, second] =
        [first, second].map(|channel| channel.run_command(&LocateDirectory, drop));
    Ok(first?.cluster_id == second?.cluster_id)
}
