//! `stripefold workspace run`.
//!
//! The caller's process only forwards signals. Its child, the supervisor, creates and removes the
//! workspace, and so can do that after a SIGKILL. The job and the publisher are children of that.

mod copy;
mod durable;
mod job;
mod local;
mod overlay;
mod processes;
mod publication;
mod target_resolver;
mod temporary_tree;

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::builder::{OsStringValueParser, TypedValueParser};
use stripefold_fuse::commands::CommandChannel;
use stripefold_fuse::overlays::get_descriptor_path;
use stripefold_protocol::metadata::{
    SNAPSHOT_DIRECTORY_NAME, WORKSPACE_PREFIX, format_staging_name,
};

use self::copy::InexactCopy;
use self::durable::DurableWorkspace;
use self::local::{LocalWorkspace, describe_clock_delay};
use self::processes::Supervisor;
use self::publication::Publication;
use crate::snapshot::TreeReference;

#[derive(clap::Subcommand)]
pub enum WorkspaceCommand {
    /// Run a command in a writable copy of a snapshot, publish its outputs and remove the copy
    Run(RunArguments),
}

#[derive(clap::Args)]
pub struct RunArguments {
    /// The path of a snapshot or of a directory in one, or SOURCE@NAME for the newest of a series
    snapshot: PathBuf,
    /// A path that does not exist, on the same mount or with --local-writes on a local disk
    workspace: PathBuf,
    /// Keep what the command writes on the local disk. Only what it publishes is durable
    // Off by default, because it ends the durability of `close`. Use it for jobs that can be
    // repeated: they write at local speed (journal/workspace-run.md).
    #[arg(long)]
    local_writes: bool,
    /// The directory at which the command sees the workspace [default: the snapshot's source]
    #[arg(long, value_name = "PATH")]
    at: Option<PathBuf>,
    /// Do not remove the workspace
    #[arg(long)]
    keep: bool,
    /// If the command succeeds, make TARGET a copy of the workspace's file or directory SOURCE
    #[arg(long = "publish", value_name = "SOURCE=TARGET")]
    #[arg(value_parser = OsStringValueParser::new().try_map(Publication::parse_argument))]
    publications: Vec<Publication>,
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

trait Workspace {
    /// Runs in the job's process, in its new mount namespace.
    fn mount_at(&self, mountpoint: &Path) -> Result<()>;
    /// A new channel to the mount that serves the files.
    fn open_channel(&self) -> Result<CommandChannel>;
    /// Fails if the workspace has lost its name, and so perhaps some of its files.
    fn check_not_removed(&self) -> Result<()>;
    /// Fails if any of the job's writes has been lost.
    fn commit_changes(&self) -> Result<()>;
    /// Removes the workspace, unless it is kept.
    fn release_resources(self: Box<Self>) -> Result<()>;
}

impl WorkspaceCommand {
    pub fn run(self) -> ! {
        let Self::Run(arguments) = self;
        processes::run_supervisor(|supervisor| arguments.run_in_workspace(supervisor))
    }
}

impl RunArguments {
    /// Also returns the job's path.
    fn prepare_workspace(
        &self,
        supervisor: &Supervisor,
        snapshot: &TreeReference,
    ) -> Result<(Box<dyn Workspace>, PathBuf)> {
        let (path, snapshot_name) =
            (resolve_parent(&self.workspace)?, snapshot.snapshot_name.clone());
        let snapshot = TreeReference { path: resolve_path(&snapshot.path)?, snapshot_name };
        let mountpoint = match &self.at {
            Some(path) => path.clone(),
            None if snapshot.snapshot_name.is_some() => snapshot.path.clone(),
            None => find_source_path(&snapshot.path)?,
        };
        let mountpoint = resolve_path(&mountpoint)
            .context("the job's path must exist; create it, or pass another directory as --at")?;
        ensure!(
            mountpoint.is_dir() && mountpoint.parent().is_some(),
            "the job's path {mountpoint:?} must be a directory other than /"
        );
        for publication in &self.publications {
            publication.check_target(&path)?;
        }
        let workspace = (self.create_workspace(supervisor, &snapshot, &path, &mountpoint))
            .with_context(|| {
                format!("cannot create workspace {path:?} from {:?}", self.snapshot)
            })?;
        Ok((workspace, mountpoint))
    }

    /// Returns the exit status.
    fn run_in_workspace(&self, supervisor: &Supervisor) -> Result<i32> {
        let (workspace, mountpoint) = TreeReference::use_newest(
            &self.snapshot,
            || !supervisor.has_signaled_child(),
            |snapshot| self.prepare_workspace(supervisor, snapshot),
        )?;
        let result = self.run_and_publish(supervisor, &*workspace, &mountpoint);
        match workspace.release_resources() {
            Err(error) if self.keep && matches!(result, Ok(0)) => return Err(error),
            Err(error) => processes::print_message(format_args!("warning: {error:#}")),
            Ok(()) => {}
        }
        result
    }

    fn create_workspace(
        &self,
        supervisor: &Supervisor,
        snapshot: &TreeReference,
        path: &Path,
        mountpoint: &Path,
    ) -> Result<Box<dyn Workspace>> {
        if !self.local_writes {
            return Ok(Box::new(DurableWorkspace::create(snapshot, path, self.keep)?));
        }
        let create_clone =
            |reason: String| self.create_fallback_clone(snapshot, mountpoint, reason);
        let workspace =
            match LocalWorkspace::create(supervisor, snapshot.get_visible_path()?, path, self.keep)
            {
                Err(error) if error.is::<InexactCopy>() => {
                    return create_clone(format!("{error:#}")).ok_or(error);
                }
                result => result?,
            };
        let long_delay = workspace.compute_clock_delay().filter(|delay| delay.as_secs() > 0);
        let result = match long_delay.map(describe_clock_delay).and_then(create_clone) {
            Some(clone) => Ok(clone),
            None => match workspace.wait_for_clock(supervisor) {
                Ok(()) => return Ok(Box::new(workspace)),
                Err(error) => Err(error),
            },
        };
        drop(workspace.remove_directory());
        result
    }

    /// Replaces a local workspace. It is beside a target, or else in a directory above the source.
    /// Returns `None` if the user can write in none of those, or expects to keep the local one.
    fn create_fallback_clone(
        &self,
        snapshot: &TreeReference,
        mountpoint: &Path,
        reason: String,
    ) -> Option<Box<dyn Workspace>> {
        let source = find_source_path(&snapshot.path).ok().filter(|_| !self.keep)?;
        let targets = self.publications.iter().map(Publication::resolve_target);
        let targets = targets.collect::<Result<Vec<_>>>().ok()?;
        let name = format_staging_name(WORKSPACE_PREFIX, rand::random());
        let siblings = targets.iter().map(PathBuf::as_path).chain(source.ancestors());
        // The next snapshot of the source must not contain it, and no publication may replace it.
        let is_outside_job_paths = |path: &PathBuf| {
            !targets.iter().chain([&source]).any(|tree| path.starts_with(tree))
                && !path.starts_with(mountpoint)
        };
        let mut paths =
            siblings.map(|path| path.with_file_name(&name)).filter(is_outside_job_paths);
        paths.find_map(|path| {
            let clone = DurableWorkspace::create_private(snapshot, &path).ok()?;
            processes::print_message(format_args!("note: using the clone {path:?}: {reason}"));
            Some(Box::new(clone) as _)
        })
    }

    fn run_and_publish(
        &self,
        supervisor: &Supervisor,
        workspace: &dyn Workspace,
        mountpoint: &Path,
    ) -> Result<i32> {
        let (status, view) = job::run_job(supervisor, workspace, mountpoint, &self.command)?;
        let check_workspace = || workspace.check_not_removed().and_then(|()| view.check_mounted());
        check_workspace()?;
        if status != 0 && !self.keep {
            return Ok(status);
        }
        match workspace.commit_changes() {
            Err(error) if status != 0 => {
                processes::print_message(format_args!("warning: {error:#}"))
            }
            result => result?,
        }
        if status != 0 || self.publications.is_empty() {
            return Ok(status);
        }
        supervisor.run_child(|| {
            publication::publish_outputs(&self.publications, &view, &check_workspace).map(|()| 0)
        })
    }
}

fn resolve_path(path: &Path) -> Result<PathBuf> {
    path.canonicalize().with_context(|| format!("cannot resolve {path:?}"))
}

/// An absolute path without symlinks, except for the last component, which need not exist.
fn resolve_parent(path: &Path) -> Result<PathBuf> {
    let name = path.file_name().with_context(|| format!("{path:?} does not end in a name"))?;
    Ok(resolve_path(&path.with_file_name("."))?.join(name))
}

/// Maps `ROOT/.snapshots/NAME/PATH` to `ROOT/PATH`.
fn find_source_path(snapshot: &Path) -> Result<PathBuf> {
    let get_device = |path: &Path| path.metadata().ok().map(|metadata| metadata.dev());
    let is_snapshot_directory = |path: &&Path| {
        path.ends_with(OsStr::from_bytes(SNAPSHOT_DIRECTORY_NAME))
            && get_device(path) == get_device(snapshot)
    };
    let directory = (snapshot.ancestors().filter(is_snapshot_directory).last())
        .with_context(|| format!("{snapshot:?} is not the path of a snapshot"))?;
    let root = directory.parent().unwrap_or(directory);
    Ok(root.iter().chain(snapshot.strip_prefix(directory)?.iter().skip(1)).collect())
}
