//! `--publish`. Each output is copied without a visible name, and then named by one atomic call.

use std::collections::hash_map::{Entry, HashMap};
use std::ffi::{OsStr, OsString};
use std::fs::{File, FileTimes};
use std::io::{Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::{
    Access, AtFlags, CWD, Gid, Mode, OFlags, RenameFlags, SeekFrom, StatxAttributes, StatxFlags,
    Uid, XattrFlags,
};
use rustix::io::Errno;
use rustix::process::{Resource, Rlimit, getegid, geteuid};
use stripefold_client::MIN_SHARED_LENGTH;
use stripefold_fuse::commands::{CommandChannel, Refusal, RenameOwnDirectory};
use stripefold_protocol::metadata::{PUBLICATION_PREFIX, format_staging_name};
use stripefold_protocol::{Name, SecurityXattr};

use super::job::JobView;
use super::processes::print_message;
use super::target_resolver::{ResolvedTarget, TargetResolver};
use super::temporary_tree::TemporaryTree;
use super::{get_descriptor_path, resolve_parent};
use crate::copy::reading::read_xattrs;
use crate::import::import_tree;
use crate::refusals::{find_protected_directory, is_protected_by_sticky_bit};
use crate::tree::clone_tree;

const MAX_THREAD_COUNT: usize = 16;
/// Linux's limit for a value, and for the list of names.
const XATTR_BUFFER_LENGTH: usize = 64 << 10;
/// The unit of `st_blocks`.
const STAT_BLOCK_LENGTH: u64 = 512;
/// The name of an output in its staging directory.
const STAGED_NAME: &str = "output";

#[derive(Clone)]
pub struct Publication {
    source: PathBuf,
    target: PathBuf,
    /// The argument ends in a slash.
    requires_directory: bool,
}

type PublicationPlan<'a> = (&'a Publication, ResolvedTarget);

enum StagedOutput {
    UnnamedFile(OwnedFd),
    Directory(TemporaryTree),
}

/// Names the targets in order, after all outputs are copied and `check_workspace` has succeeded.
pub fn publish_outputs(
    publications: &[Publication],
    view: &JobView,
    check_workspace: &dyn Fn() -> Result<()>,
) -> Result<()> {
    // Each staged output holds a descriptor.
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let plans = plan_publications(publications, view).or_else(|error| {
        check_workspace()?;
        Err(error)
    })?;
    let stage_outputs = |plans: &[PublicationPlan]| {
        Vec::from_iter(plans.iter().map(|(item, target)| {
            item.add_context(item.stage_output(view, &target.staging_sibling))
        }))
    };
    let outputs: Result<Vec<_>> = std::thread::scope(|scope| {
        let chunks = plans.chunks(plans.len().div_ceil(MAX_THREAD_COUNT));
        let threads = Vec::from_iter(chunks.map(|chunk| scope.spawn(move || stage_outputs(chunk))));
        threads.into_iter().flat_map(|thread| thread.join().expect("no thread panics")).collect()
    });
    check_workspace()?;
    let outputs = outputs?;
    // Only the copies have the final owners, and no other process changes them.
    let mut get_output_path = |index: usize| Ok(outputs[index].get_path());
    let mut resolver = TargetResolver::new(&mut get_output_path);
    for ((item, planned), output) in plans.iter().zip(&outputs) {
        item.add_context(resolver.add_target(&planned.path).and_then(|target| {
            ensure!(
                target.staging_sibling == planned.staging_sibling,
                "a symlink in the target's path has changed during the copy"
            );
            output.check_target(&target)
        }))?;
    }
    let mut outputs = plans.iter().zip(outputs);
    outputs.try_for_each(|((item, target), output)| {
        let resolved = Publication { target: target.path.clone(), ..(*item).clone() };
        item.add_context(resolved.name_output(output))
    })
}

fn plan_publications<'a>(
    publications: &'a [Publication],
    view: &JobView,
) -> Result<Vec<PublicationPlan<'a>>> {
    let mut sources = HashMap::new();
    let mut get_output_path = |index: usize| {
        let item = &publications[index];
        Ok(get_descriptor_path(match sources.entry(index) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(item.add_context(view.open_file(&item.source))?),
        }))
    };
    let mut resolver = TargetResolver::new(&mut get_output_path);
    (publications.iter())
        .map(|item| Ok((item, item.add_context(resolver.add_target(&item.target))?)))
        .collect()
}

/// Beside a target, so that it has the same quota and group.
fn create_staging_directory(sibling: &Path) -> Result<TemporaryTree> {
    let name = format_staging_name(PUBLICATION_PREFIX, rand::random());
    TemporaryTree::create(&sibling.with_file_name(name), None)
}

fn create_unnamed_file(directory: &Path) -> rustix::io::Result<File> {
    let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
    rustix::fs::open(directory, flags, Mode::RUSR | Mode::WUSR).map(File::from)
}

fn is_mountpoint(path: &Path) -> bool {
    rustix::fs::statx(CWD, path, AtFlags::SYMLINK_NOFOLLOW, StatxFlags::empty())
        .is_ok_and(|status| status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

impl StagedOutput {
    fn get_path(&self) -> PathBuf {
        match self {
            Self::UnnamedFile(file) => get_descriptor_path(file),
            Self::Directory(staging) => staging.path.join(STAGED_NAME),
        }
    }

    fn check_target(&self, target: &ResolvedTarget) -> Result<()> {
        // The output was staged in any other parent, which proves the permission.
        if let Some(parent) = &target.parent_in_output {
            // `access` would succeed for a squashed root.
            match create_unnamed_file(parent) {
                Ok(_) | Err(Errno::DQUOT) => Ok(()),
                Err(errno) => Err(errno),
            }
            .context("an earlier output replaces the target's parent directory")?;
        }
        self.check_replaceable(&target.predecessor)
    }

    /// Finds the refusals that would otherwise come after the earlier targets have been replaced.
    fn check_replaceable(&self, target: &Path) -> Result<()> {
        let Ok(metadata) = target.symlink_metadata() else { return Ok(()) };
        let errno = match (self, metadata.is_dir()) {
            (Self::UnnamedFile(_), true) => Errno::ISDIR,
            (Self::Directory(_), false) => Errno::NOTDIR,
            _ if is_mountpoint(target) => Errno::BUSY,
            _ if geteuid().is_root() => return Ok(()),
            _ if is_protected_by_sticky_bit(target) => Errno::PERM,
            (_, true) => {
                if metadata.uid() != geteuid().as_raw() {
                    rustix::fs::accessat(CWD, target, Access::WRITE_OK, AtFlags::EACCESS)?;
                }
                // After the exchange, neither user could remove it from the staging directory.
                return find_protected_directory(target).map_or(Ok(()), |path| {
                    Err(Errno::ACCESS).context(format!(
                        "you cannot remove the entries of {path:?}, which belongs to another user"
                    ))
                });
            }
            _ => return Ok(()),
        };
        Err(errno.into())
    }
}

impl Publication {
    pub fn parse_argument(argument: OsString) -> Result<Self> {
        let mut parts = argument.as_bytes().splitn(2, |byte| *byte == b'=').map(OsStr::from_bytes);
        let mut take_path = || parts.next().filter(|part| !part.is_empty()).map(PathBuf::from);
        let (source, target) = take_path().zip(take_path()).context("expected SOURCE=TARGET")?;
        ensure!(
            source
                .components()
                .all(|part| matches!(part, Component::Normal(_) | Component::CurDir)),
            "SOURCE must be relative to the workspace, and must not contain `..`"
        );
        ensure!(
            target.file_name().is_some() && !target.as_os_str().as_bytes().ends_with(b"/."),
            "TARGET must end in a name"
        );
        let requires_directory = target.as_os_str().as_bytes().ends_with(b"/");
        Ok(Self { source, target: target.components().collect(), requires_directory })
    }

    fn add_context<T>(&self, result: Result<T>) -> Result<T> {
        result.with_context(|| format!("cannot publish {:?} as {:?}", self.source, self.target))
    }

    pub fn resolve_target(&self) -> Result<PathBuf> {
        resolve_parent(&self.target)
    }

    /// Finds mistakes before the job runs.
    pub fn check_target(&self, workspace: &Path) -> Result<()> {
        self.add_context(CommandChannel::open_parent(&self.target).and_then(|_| {
            let target = self.resolve_target()?;
            ensure!(!workspace.starts_with(target), "that would replace workspace {workspace:?}");
            Ok(())
        }))
    }

    /// A copy has new inodes. Those of the workspace would retain its whole snapshot.
    fn stage_output(&self, view: &JobView, staging_sibling: &Path) -> Result<StagedOutput> {
        let source = view.open_file(&self.source)?;
        let metadata = source.metadata()?;
        if metadata.is_dir() {
            let staging = create_staging_directory(staging_sibling)?;
            let (path, copy) = (get_descriptor_path(&source), staging.path.join(STAGED_NAME));
            let result = match metadata.dev() == staging.path.metadata()?.dev() {
                true => clone_tree(&path, &copy),
                false => import_tree(&path, &copy),
            };
            match result {
                Err(error) if Refusal::find_in_error(&error) == Some(Refusal::Unauthorized) => {
                    // The files of a squashed root belong to another user.
                    let is_squashed = staging.path.metadata()?.uid() != geteuid().as_raw();
                    copy_directory(source, &copy, is_squashed)
                }
                result => result,
            }?;
            return Ok(StagedOutput::Directory(staging));
        }
        ensure!(metadata.is_file(), "it is neither a regular file nor a directory");
        ensure!(!self.requires_directory, "TARGET ends in a slash; append the name of the file");
        let copy = create_unnamed_file(&staging_sibling.with_file_name("."))?;
        // A program that is still open for writing could not be executed.
        let reopen_copy = |flags| {
            rustix::fs::open(get_descriptor_path(&copy), flags | OFlags::CLOEXEC, Mode::empty())
        };
        // `O_PATH` keeps a file only for `garbage_retention`, but needs no permission.
        let handle = match reopen_copy(OFlags::RDONLY) {
            Err(Errno::ACCESS) => reopen_copy(OFlags::PATH),
            result => result,
        }?;
        match metadata.blocks() * STAT_BLOCK_LENGTH < metadata.len() {
            true => copy_sparse_file(&source, &copy, metadata.len()),
            false => copy_bytes(&source, &copy, metadata.len()),
        }?;
        copy_attributes(&source, &copy)?;
        copy.sync_all()?;
        Ok(StagedOutput::UnnamedFile(handle))
    }

    /// `rename` moves only a writable directory to another parent.
    fn rename_read_only_directory(&self, staging: &TemporaryTree) -> Result<()> {
        let source = CommandChannel::open_directory(&staging.path)?;
        let (parent, target) = CommandChannel::open_parent(&self.target)?;
        let command = RenameOwnDirectory {
            source: (source.get_token(), Name::new(STAGED_NAME.as_bytes())?),
            target,
            should_exchange: self.target.symlink_metadata().is_ok_and(|metadata| metadata.is_dir()),
        };
        parent.run_command(&command, drop)
    }

    fn name_output(&self, output: StagedOutput) -> Result<()> {
        let rename_output = |staging: &TemporaryTree, flags| {
            rustix::fs::renameat_with(CWD, staging.path.join(STAGED_NAME), CWD, &self.target, flags)
        };
        // Called before the rename, since the path can pass through the name that it replaces.
        let open_parent = || File::open(self.target.with_file_name("."));
        let (staging, parent) = match output {
            StagedOutput::UnnamedFile(file) => {
                let (path, flags) = (get_descriptor_path(&file), AtFlags::SYMLINK_FOLLOW);
                let link_file = |target: &Path| rustix::fs::linkat(CWD, &path, CWD, target, flags);
                match link_file(&self.target) {
                    Err(Errno::EXIST) => {}
                    result => return Ok(result?),
                }
                let staging = create_staging_directory(&self.target)?;
                link_file(&staging.path.join(STAGED_NAME))?;
                let parent = open_parent()?;
                rename_output(&staging, RenameFlags::empty())?;
                (staging, parent)
            }
            StagedOutput::Directory(staging) => {
                let parent = open_parent()?;
                let result = match rename_output(&staging, RenameFlags::NOREPLACE) {
                    Err(Errno::EXIST) if self.target.symlink_metadata()?.is_dir() => {
                        rename_output(&staging, RenameFlags::EXCHANGE)
                    }
                    Err(Errno::EXIST) => Err(Errno::NOTDIR),
                    result => result,
                };
                match result {
                    Err(Errno::ACCESS) => self.rename_read_only_directory(&staging)?,
                    result => result?,
                }
                (staging, parent)
            }
        };
        // In an owned tree, the rename is written back.
        parent.sync_all()?;
        if let Err(error) = staging.remove_now() {
            print_message(format_args!("warning: {error:#}"));
        }
        Ok(())
    }
}

fn copy_bytes(mut source: impl Read, mut target: &File, expected_length: u64) -> Result<()> {
    if expected_length >= MIN_SHARED_LENGTH {
        return Ok(std::io::copy(&mut source, &mut target).map(drop)?);
    }
    // `io::copy` would `stat` the target, which costs a request for a file without a name.
    let mut bytes = Vec::new();
    source.read_to_end(&mut bytes)?;
    Ok(target.write_all(&bytes)?)
}

/// `copy_file_range` keeps holes only where it shares extents.
fn copy_sparse_file(source: &File, target: &File, size: u64) -> Result<()> {
    let mut end = 0;
    while end < size {
        let start = match rustix::fs::seek(source, SeekFrom::Data(end)) {
            Err(Errno::NXIO) => return Ok(target.set_len(size)?),
            start => start?,
        };
        end = rustix::fs::seek(source, SeekFrom::Hole(start))?.max(start + 1);
        for file in [source, target] {
            rustix::fs::seek(file, SeekFrom::Start(start))?;
        }
        copy_bytes(source.take(end - start), target, end - start)?;
    }
    Ok(())
}

/// For a mount that may not build images.
fn copy_directory(source: File, target: &Path, is_squashed: bool) -> Result<()> {
    let mut command = std::process::Command::new("cp");
    command.arg("-aT").args(is_squashed.then_some("--no-preserve=ownership"));
    let status =
        command.arg("/proc/self/fd/0/.").arg(target).stdin(source.try_clone()?).status()?;
    ensure!(status.success(), "{command:?} ended with {status}");
    if is_squashed {
        copy_read_only_xattrs(&get_descriptor_path(&source), target)?;
    }
    Ok(File::open(target)?.sync_all()?)
}

/// As user 0, `cp -a` does not make a copy writable for `setxattr`, and ignores the `EACCES`.
fn copy_read_only_xattrs(source_directory: &Path, target_directory: &Path) -> Result<()> {
    for entry in source_directory.read_dir()? {
        let entry = entry?;
        let (metadata, target) = (entry.metadata()?, target_directory.join(entry.file_name()));
        if metadata.is_dir() {
            copy_read_only_xattrs(&entry.path(), &target)?;
        } else if metadata.is_file() && !Mode::from(metadata.mode()).contains(Mode::WUSR) {
            copy_user_xattrs(&entry.path(), &target)
                .with_context(|| format!("cannot copy the extended attributes to {target:?}"))?;
        }
    }
    Ok(())
}

/// Makes the regular file `target` writable during each `setxattr`.
fn copy_user_xattrs(source: &Path, target: &Path) -> Result<()> {
    let [mut names, mut value] = [(); 2].map(|()| vec![0; XATTR_BUFFER_LENGTH]);
    let length = match rustix::fs::listxattr(source, &mut names[..]) {
        Err(Errno::NOTSUP) => 0,
        length => length?,
    };
    for name in names[..length].split(|byte| *byte == 0).filter(|name| name.starts_with(b"user.")) {
        let length = rustix::fs::getxattr(source, name, &mut value[..])?;
        let mode = Mode::from(target.metadata()?.mode());
        rustix::fs::chmod(target, mode | Mode::WUSR)?;
        rustix::fs::setxattr(target, name, &value[..length], XattrFlags::empty())?;
        rustix::fs::chmod(target, mode)?;
    }
    Ok(())
}

/// Keeps what `cp -a` keeps: all that this user is permitted to set.
pub fn copy_attributes(source: &File, target: &File) -> Result<()> {
    let (metadata, flags) = (source.metadata()?, AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC);
    let initial = rustix::fs::statx(target, "", flags, StatxFlags::UID | StatxFlags::GID)?;
    let (uid, gid, mut mode) = (metadata.uid(), metadata.gid(), Mode::from(metadata.mode()));
    let set_owners = |uid, gid| match rustix::fs::fchown(target, uid, Some(Gid::from_raw(gid))) {
        Err(Errno::PERM | Errno::INVAL) => Ok(false),
        result => result.map(|()| true),
    };
    let setid_bits = Mode::SUID | Mode::SGID;
    // A plain file of the primary group takes the group of a setgid directory.
    let needs_group = gid != getegid().as_raw() || mode.intersects(setid_bits);
    let has_same_owners = (uid, gid) == (initial.stx_uid, initial.stx_gid)
        || geteuid().is_root() && set_owners(Some(Uid::from_raw(uid)), gid)?
        || needs_group && set_owners(None, gid)? && uid == initial.stx_uid;
    if !has_same_owners && metadata.is_file() {
        mode -= setid_bits;
    }
    let mut xattrs = read_xattrs(source)?;
    // An ACL can end the permission to set the others.
    xattrs.sort_by_key(|(name, _)| name.starts_with(b"system."));
    for acl in [SecurityXattr::AccessAcl, SecurityXattr::DefaultAcl].map(SecurityXattr::get_name) {
        // `target` has inherited it from its directory.
        if rustix::fs::fgetxattr(target, acl, &mut [0; 0]).is_ok() {
            rustix::fs::fremovexattr(target, acl)?;
        }
    }
    for (name, value) in xattrs {
        match rustix::fs::fsetxattr(target, &name[..], &value, XattrFlags::empty()) {
            Err(Errno::PERM | Errno::ACCESS | Errno::NOTSUP) if name.starts_with(b"security.") => {}
            result => result.with_context(|| format!("cannot set {}", name.escape_ascii()))?,
        }
    }
    rustix::fs::fchmod(target, mode)?;
    let times = FileTimes::new().set_accessed(metadata.accessed()?);
    Ok(target.set_times(times.set_modified(metadata.modified()?))?)
}
