//! `--publish`. Each output is copied without a visible name, and then named by one atomic call.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::fs::{File, FileTimes};
use std::io::{Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::{Access, AtFlags, CWD, Mode, OFlags, RenameFlags, StatxFlags, XattrFlags};
use rustix::io::Errno;
use rustix::process::{Resource, Rlimit, geteuid};
use stripefold_client::MIN_SHARED_LENGTH;
use stripefold_fuse::commands::{CommandChannel, Refusal, RenameOwnDirectory};
use stripefold_protocol::{Name, SecurityXattr};

use super::job::JobView;
use super::processes::print_message;
use super::temporary_tree::TemporaryTree;
use super::{get_descriptor_path, resolve_parent};
use crate::import::import_tree;
use crate::refusals::is_protected_by_sticky_bit;
use crate::tree::clone_tree;

const MAX_THREAD_COUNT: usize = 16;
/// Linux's limit for a value, and for the list of names.
const XATTR_BUFFER_LENGTH: usize = 64 << 10;
/// The name of an output in its staging directory.
const STAGED_NAME: &str = "output";

#[derive(Clone)]
pub struct Publication {
    source: PathBuf,
    target: PathBuf,
}

/// A target can be inside a directory that an earlier publication replaces.
struct PublicationPlan<'a> {
    item: &'a Publication,
    /// The outermost such publication, or `item`.
    outermost_item: &'a Publication,
    /// The index of the latest such publication, and the target's path in its output.
    enclosing_output: Option<(usize, PathBuf)>,
}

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
    let plans = plan_publications(publications)?;
    let stage_outputs = |plans: &[PublicationPlan]| {
        Vec::from_iter(plans.iter().map(|PublicationPlan { item, outermost_item, .. }| {
            item.add_context(item.stage_output(view, outermost_item))
        }))
    };
    let outputs: Result<Vec<_>> = std::thread::scope(|scope| {
        let chunks = plans.chunks(plans.len().div_ceil(MAX_THREAD_COUNT));
        let threads = Vec::from_iter(chunks.map(|chunk| scope.spawn(move || stage_outputs(chunk))));
        threads.into_iter().flat_map(|thread| thread.join().expect("no thread panics")).collect()
    });
    check_workspace()?;
    let outputs = outputs?;
    for (PublicationPlan { item, enclosing_output, .. }, output) in plans.iter().zip(&outputs) {
        let replaced_path = match enclosing_output {
            Some((index, path)) => outputs[*index].resolve_inner_path(path),
            None => Ok(item.target.clone()),
        };
        item.add_context(replaced_path.and_then(|path| output.check_replaceable(&path)))?;
    }
    let mut outputs = publications.iter().zip(outputs);
    outputs.try_for_each(|(item, output)| item.add_context(item.name_output(output)))
}

fn plan_publications(publications: &[Publication]) -> Result<Vec<PublicationPlan<'_>>> {
    let (mut plans, mut indexes) = (Vec::new(), HashMap::<PathBuf, usize>::new());
    for (index, item) in publications.iter().enumerate() {
        let target = item.add_context(item.resolve_target())?;
        let ancestors = target.ancestors().skip(1);
        let enclosing = Vec::from_iter(ancestors.filter_map(|path| indexes.get_key_value(path)));
        let latest = enclosing.iter().max_by_key(|(_, index)| **index);
        plans.push(PublicationPlan {
            item,
            outermost_item: enclosing.last().map_or(item, |(_, index)| &publications[**index]),
            enclosing_output: latest
                .and_then(|(path, index)| Some((**index, target.strip_prefix(path).ok()?.into()))),
        });
        indexes.insert(target, index);
    }
    Ok(plans)
}

impl StagedOutput {
    /// Fails unless this output has the parent directory of `path`.
    fn resolve_inner_path(&self, path: &Path) -> Result<PathBuf> {
        let Self::Directory(staging) = self else { return Err(Errno::NOTDIR.into()) };
        resolve_parent(&staging.path.join(STAGED_NAME).join(path))
            .context("an earlier output replaces the target's parent directory")
    }

    /// Finds the refusals that would otherwise come after the earlier targets have been replaced.
    fn check_replaceable(&self, target: &Path) -> Result<()> {
        let Ok(metadata) = target.symlink_metadata() else { return Ok(()) };
        let errno = match (self, metadata.is_dir()) {
            (Self::UnnamedFile(_), true) => Errno::ISDIR,
            (Self::Directory(_), false) => Errno::NOTDIR,
            _ if geteuid().is_root() => return Ok(()),
            _ if is_protected_by_sticky_bit(target) => Errno::PERM,
            (_, true) if metadata.uid() != geteuid().as_raw() => {
                return Ok(rustix::fs::accessat(CWD, target, Access::WRITE_OK, AtFlags::EACCESS)?);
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
        Ok(Self { source, target: target.components().collect() })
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

    /// Beside the target, so that it has the same quota and group.
    fn create_staging_directory(&self) -> Result<TemporaryTree> {
        let name = format!(".stripefold-publish-{:016x}", rand::random::<u64>());
        TemporaryTree::create(&self.target.with_file_name(name), None)
    }

    /// A copy has new inodes. Those of the workspace would retain its whole snapshot.
    fn stage_output(&self, view: &JobView, outermost_item: &Self) -> Result<StagedOutput> {
        let mut source = view.open_file(&self.source)?;
        let metadata = source.metadata()?;
        if metadata.is_dir() {
            let staging = outermost_item.create_staging_directory()?;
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
        let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
        let copy =
            rustix::fs::open(self.target.with_file_name("."), flags, Mode::RUSR | Mode::WUSR);
        let mut copy = File::from(copy?);
        // A program that is still open for writing could not be executed.
        let handle = rustix::fs::open(
            get_descriptor_path(&copy),
            OFlags::PATH | OFlags::CLOEXEC,
            Mode::empty(),
        )?;
        if metadata.len() < MIN_SHARED_LENGTH {
            // `io::copy` would `stat` the copy, which costs a request for a file without a name.
            let mut bytes = Vec::new();
            source.read_to_end(&mut bytes)?;
            copy.write_all(&bytes)?;
        } else {
            std::io::copy(&mut source, &mut copy)?;
        }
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
        let staging = match output {
            StagedOutput::UnnamedFile(file) => {
                let (path, flags) = (get_descriptor_path(&file), AtFlags::SYMLINK_FOLLOW);
                let link_file = |target: &Path| rustix::fs::linkat(CWD, &path, CWD, target, flags);
                match link_file(&self.target) {
                    Err(Errno::EXIST) => {}
                    result => return Ok(result?),
                }
                let staging = self.create_staging_directory()?;
                link_file(&staging.path.join(STAGED_NAME))?;
                rename_output(&staging, RenameFlags::empty())?;
                // In an owned tree, the rename of a file is written back.
                File::open(self.target.with_file_name("."))?.sync_all()?;
                staging
            }
            StagedOutput::Directory(staging) => {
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
                staging
            }
        };
        if let Err(error) = staging.remove_now() {
            print_message(format_args!("warning: {error:#}"));
        }
        Ok(())
    }
}

/// For a mount that may not build images.
fn copy_directory(source: File, target: &Path, is_squashed: bool) -> Result<()> {
    let mut command = std::process::Command::new("cp");
    command.arg("-aT").args(is_squashed.then_some("--no-preserve=ownership"));
    let status = command.arg("/proc/self/fd/0/.").arg(target).stdin(source).status()?;
    ensure!(status.success(), "{command:?} ended with {status}");
    Ok(File::open(target)?.sync_all()?)
}

/// Keeps what `cp -a` keeps: all that this user is permitted to set.
pub fn copy_attributes(source: &File, target: &File) -> Result<()> {
    let (metadata, flags) = (source.metadata()?, AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC);
    let initial = rustix::fs::statx(target, "", flags, StatxFlags::UID | StatxFlags::GID)?;
    let (uid, gid, mut mode) = (metadata.uid(), metadata.gid(), Mode::from(metadata.mode()));
    let has_same_owners = (uid, gid) == (initial.stx_uid, initial.stx_gid)
        || geteuid().is_root() && fchown(target, Some(uid), Some(gid)).is_ok();
    if !has_same_owners && metadata.is_file() {
        mode -= Mode::SUID | Mode::SGID;
    }
    let [mut names, mut value] = [(); 2].map(|()| vec![0; XATTR_BUFFER_LENGTH]);
    let length = match rustix::fs::flistxattr(source, &mut names[..]) {
        Err(Errno::NOTSUP) => 0,
        length => length?,
    };
    let mut names = Vec::from_iter(names[..length].split(|byte| *byte == 0));
    // An ACL can end the permission to set the others.
    names.sort_by_key(|name| name.starts_with(b"system."));
    for acl in [SecurityXattr::AccessAcl, SecurityXattr::DefaultAcl].map(SecurityXattr::get_name) {
        // `target` has inherited it from its directory.
        if rustix::fs::fgetxattr(target, acl, &mut [0; 0]).is_ok() {
            rustix::fs::fremovexattr(target, acl)?;
        }
    }
    for name in names.into_iter().filter(|name| !name.is_empty()) {
        let length = rustix::fs::fgetxattr(source, name, &mut value[..])?;
        match rustix::fs::fsetxattr(target, name, &value[..length], XattrFlags::empty()) {
            Err(Errno::PERM | Errno::ACCESS | Errno::NOTSUP) if name.starts_with(b"security.") => {}
            result => result.with_context(|| format!("cannot set {}", name.escape_ascii()))?,
        }
    }
    rustix::fs::fchmod(target, mode)?;
    let times = FileTimes::new().set_accessed(metadata.accessed()?);
    Ok(target.set_times(times.set_modified(metadata.modified()?))?)
}
