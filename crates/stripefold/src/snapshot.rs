//! `stripefold snapshot`: commands that take a path on a mount and need no credentials.

use std::ffi::{OsStr, OsString};
use std::io::{ErrorKind, Write};
use std::num::NonZeroUsize;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use stripefold_fuse::commands::{
    CloneSource, CommandChannel, CreateSnapshot, CreateSnapshotFrom, DeleteSnapshot, FindSnapshot,
    ListScheduleFailures, ListSnapshots, Refusal, SetSnapshotSchedule,
};
use stripefold_protocol::metadata::{
    self, ScheduleFailure, SchedulePolicy, Snapshot, SnapshotKey, format_snapshot_time,
};
use stripefold_protocol::{InodeId, Name};
use stripefold_rpc::ClusterClient;

use crate::copy::{export_snapshot, print_diff};
use crate::refusals::add_refused_path;
use crate::tree::create_progress_reporter;

pub(crate) const WARNING_TIMEOUT: Duration = Duration::from_secs(1);
pub(crate) const MAX_WARNING_COUNT: usize = 10;
const MAX_RESOLUTION_COUNT: usize = 16;

#[derive(clap::Subcommand)]
pub enum SnapshotCommand {
    /// Make a read-only copy of a directory without copying its data, and print the copy's path
    Create {
        path: PathBuf,
        name: OsString,
        /// Take the content from this directory, such as a finished job's clone of PATH
        #[arg(long, value_name = "DIRECTORY")]
        from: Option<PathBuf>,
        /// For a NAME of the form SERIES-VERSION, keep only this many of your snapshots in SERIES
        #[arg(long, value_name = "COUNT")]
        keep: Option<NonZeroUsize>,
    },
    /// Print the path of the newest snapshot of SOURCE that is named NAME or NAME-VERSION
    Resolve {
        #[arg(value_name = "SOURCE@NAME")]
        reference: PathBuf,
    },
    /// List the snapshots and schedules of a directory and its subdirectories, removed ones too
    List {
        #[arg(default_value = ".")]
        path: PathBuf,
        #[arg(long)]
        json: bool,
    },
    /// List the paths that differ between two snapshots, or between directories in them
    Diff {
        old: PathBuf,
        new: PathBuf,
        #[arg(long)]
        json: bool,
    },
    /// Copy a snapshot to a directory on any file system. Repeat the command to resume it
    Export {
        snapshot: PathBuf,
        /// Absent or empty, except with --since or --rescan
        directory: PathBuf,
        /// Apply only the changes since this snapshot, of which DIRECTORY is an export
        #[arg(long, value_name = "OLD")]
        since: Option<PathBuf>,
        /// Replace an export of any snapshot, by comparing the content of all its files
        #[arg(long, conflicts_with = "since")]
        rescan: bool,
    },
    /// Delete a snapshot
    Delete {
        /// The snapshot's path, or with NAME the path of its source
        path: PathBuf,
        name: Option<OsString>,
    },
    /// Make the cluster create the snapshots NAME-TIME of a directory, and delete the oldest
    Schedule {
        path: PathBuf,
        name: OsString,
        /// The interval, such as 15min or 1day
        #[arg(long, value_parser = humantime::parse_duration)]
        every: Duration,
        /// The number of snapshots to keep
        #[arg(long)]
        keep: u32,
    },
    /// Remove a schedule, and keep its snapshots
    Unschedule { path: PathBuf, name: OsString },
}

impl SnapshotCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Create { path, name, from, keep } => {
                let key = SnapshotKey { source: Vec::new(), name: parse_name(&name)? };
                ensure!(
                    keep.is_none() || key.find_series().is_some(),
                    "--keep needs a name of the form SERIES-VERSION, but the name is {name:?}"
                );
                let snapshot = create_snapshot_from(&path, &name, from.as_deref())
                    .with_context(|| format!("cannot create snapshot {name:?} of {path:?}"))?;
                print_path(&get_snapshot_path(&path, &snapshot)?)?;
                keep.map_or(Ok(()), |count| delete_older_snapshots(&path, &snapshot, count))
            }
            Self::Resolve { reference } => print_path(&resolve_snapshot_path(&reference)?),
            Self::List { path, json } => list_snapshots(&path, json)
                .with_context(|| format!("cannot list the snapshots of {path:?}")),
            Self::Diff { old, new, json } => {
                print_diff(&resolve_snapshot_path(&old)?, &resolve_snapshot_path(&new)?, json)
                    .with_context(|| format!("cannot compare {old:?} with {new:?}"))
            }
            Self::Export { snapshot, directory, since, rescan } => {
                let since = since.as_deref().map(resolve_snapshot_path).transpose()?;
                let source = resolve_snapshot_path(&snapshot)?;
                export_snapshot(&source, &directory, since.as_deref(), rescan)
                    .with_context(|| format!("cannot export {snapshot:?} to {directory:?}"))
            }
            Self::Delete { path, name } => delete_snapshot(&path, name.as_deref())
                .with_context(|| format!("cannot delete the snapshot at {path:?}")),
            Self::Schedule { path, name, every, keep } => set_schedule(
                &path,
                &name,
                Some(SchedulePolicy { interval: every, keep_count: keep }),
            ),
            Self::Unschedule { path, name } => set_schedule(&path, &name, None),
        }
    }
}

fn print_path(path: &Path) -> Result<()> {
    Ok(std::io::stdout().write_all(&[path.as_os_str().as_bytes(), b"\n"].concat())?)
}

fn parse_name(name: &OsStr) -> Result<Name> {
    Name::new(name.as_bytes()).with_context(|| format!("{name:?} is not a valid file name"))
}

/// Returns the deepest existing directory of `path`, and the names that follow it.
fn split_removed_names(path: &Path) -> Result<(PathBuf, Vec<Name>)> {
    let path = std::path::absolute(path)?;
    for ancestor in path.ancestors() {
        match ancestor.canonicalize() {
            Ok(directory) if directory.is_dir() => {
                let names = path.strip_prefix(ancestor)?.iter().map(parse_name);
                return Ok((directory, names.collect::<Result<_>>()?));
            }
            Err(error)
                if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) =>
            {
                return Err(error).with_context(|| format!("cannot resolve {ancestor:?}"));
            }
            _ => {}
        }
    }
    bail!("no directory of {path:?} exists")
}

fn join_names(directory: &Path, names: &[Name]) -> PathBuf {
    directory.iter().chain(names.iter().map(|name| OsStr::from_bytes(name.as_bytes()))).collect()
}

/// The local path of the file system's root. `names` lead from there to the canonical `directory`.
fn find_root_path(directory: &Path, names: &[Name]) -> Option<PathBuf> {
    let get_device = |path: &Path| path.metadata().ok().map(|metadata| metadata.dev());
    let root = directory.ancestors().nth(names.len())?;
    (get_device(root) == get_device(directory) && join_names(root, names) == directory)
        .then(|| root.into())
}

/// For the paths that a command prints.
fn get_printed_root(directory: &Path, names: &[Name]) -> PathBuf {
    find_root_path(directory, names).unwrap_or_else(|| {
        eprintln!(
            "This is a mount of a subdirectory. Paths are relative to the file system's root."
        );
        PathBuf::new()
    })
}

/// What a path or `SOURCE@NAME` refers to.
pub struct TreeReference {
    pub path: PathBuf,
    /// Present if the mount does not show the snapshot. `path` is then its source.
    pub snapshot_name: Option<Name>,
}

impl From<&Path> for TreeReference {
    fn from(path: &Path) -> Self {
        Self { path: path.into(), snapshot_name: None }
    }
}

impl TreeReference {
    /// Resolves the first component for which [`split_reference`] finds a source.
    pub fn resolve_path(path: &Path) -> Result<Self> {
        let ancestors = Vec::from_iter(path.ancestors());
        for prefix in ancestors.into_iter().rev() {
            let Some((source, name)) = split_reference(prefix) else { continue };
            let inner_names = path.strip_prefix(prefix)?.iter().map(parse_name);
            let inner_names = inner_names.collect::<Result<Vec<_>>>()?;
            let mut result = Self::find_snapshot(&source, name, &inner_names);
            if let Ok(entry) = prefix.symlink_metadata() {
                result = result.context(format!(
                    "the entry {prefix:?} of uid {} is ignored; to use it, change into it and pass `.`",
                    entry.uid()
                ));
            }
            return result.with_context(|| format!("cannot resolve {path:?}"));
        }
        Ok(path.into())
    }

    /// Calls `attempt` with the resolved `path`. Repeats a failed call while `can_retry` is true and a
    /// newer snapshot has replaced the resolved one, as `--keep` does.
    pub fn use_newest<T>(
        path: &Path,
        can_retry: impl Fn() -> bool,
        mut attempt: impl FnMut(&Self) -> Result<T>,
    ) -> Result<T> {
        let mut reference = Self::resolve_path(path)?;
        for _ in 1..MAX_RESOLUTION_COUNT {
            let error = match attempt(&reference) {
                Err(error) if can_retry() => error,
                result => return result,
            };
            match Self::resolve_path(path) {
                Ok(newest) if newest.path != reference.path && !reference.path.exists() => {
                    reference = newest
                }
                _ => return Err(error),
            }
        }
        attempt(&reference)
    }

    /// `inner_names` lead to a path within the snapshot.
    fn find_snapshot(source: &Path, name: &OsStr, inner_names: &[Name]) -> Result<Self> {
        let (channel, name) = (CommandChannel::open_directory(source)?, parse_name(name)?);
        let source = source.canonicalize()?;
        if let Some(snapshot) = channel.run_command(&FindSnapshot(name.clone()), drop)?
            && let Some(root) = find_root_path(&source, &snapshot.key.source)
        {
            let names = [&snapshot.get_path()?[..], inner_names].concat();
            return Ok(join_names(&root, &names).as_path().into());
        }
        ensure!(inner_names.is_empty(), "a mount of a subdirectory can use only a whole snapshot");
        Ok(Self { path: source, snapshot_name: Some(name) })
    }

    pub fn get_visible_path(&self) -> Result<&Path> {
        ensure!(
            self.snapshot_name.is_none(),
            "{:?} is on a mount of a subdirectory, which can only clone its snapshots",
            self.path
        );
        Ok(&self.path)
    }

    /// The source is valid while the channel is open.
    pub fn open_source(&self) -> Result<(CloneSource, CommandChannel)> {
        let (channel, snapshot_name) =
            (CommandChannel::open_directory(&self.path)?, self.snapshot_name.clone());
        Ok((CloneSource { directory: channel.get_token(), snapshot_name }, channel))
    }
}

/// Returns `SOURCE` and `NAME` if `path` ends in `SOURCE@NAME`. An existing entry with that whole name
/// takes precedence only if its owner's snapshots would count too.
fn split_reference(path: &Path) -> Option<(PathBuf, &OsStr)> {
    let component = path.file_name()?.as_bytes();
    let index = component.iter().rposition(|byte| *byte == b'@')?;
    let source = path.parent()?.join(OsStr::from_bytes(&component[..index]));
    let source = if source.as_os_str().is_empty() { ".".into() } else { source };
    let is_reference = match path.symlink_metadata() {
        Err(error) => matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory),
        // `@NAME` is a common directory name, as for the scopes of npm.
        Ok(_) if index == 0 => false,
        Ok(entry) => source.metadata().is_ok_and(|metadata| {
            ![0, rustix::process::geteuid().as_raw(), metadata.uid()].contains(&entry.uid())
                && CommandChannel::open_directory(&source).is_ok()
        }),
    };
    is_reference.then(|| (source, OsStr::from_bytes(&component[index + 1..])))
}

/// Replaces `SOURCE@NAME` with the snapshot's path. Any other path is returned as it is.
pub fn resolve_snapshot_path(path: &Path) -> Result<PathBuf> {
    TreeReference::resolve_path(path)?.get_visible_path().map(Into::into)
}

/// Returns the snapshot's path.
pub fn create_snapshot(path: &Path, name: &OsStr) -> Result<PathBuf> {
    get_snapshot_path(path, &create_snapshot_from(path, name, None)?)
}

fn get_snapshot_path(source: &Path, snapshot: &Snapshot) -> Result<PathBuf> {
    let root = get_printed_root(&source.canonicalize()?, &snapshot.key.source);
    Ok(join_names(&root, &snapshot.get_path()?))
}

fn create_snapshot_from(path: &Path, name: &OsStr, content: Option<&Path>) -> Result<Snapshot> {
    let (channel, name) = (CommandChannel::open_directory(path)?, parse_name(name)?);
    let report_progress = create_progress_reporter("files");
    let result = match content.map(CommandChannel::open_directory).transpose()? {
        Some(content) => {
            channel.run_command(&CreateSnapshotFrom(name, content.get_token()), report_progress)
        }
        None => channel.run_command(&CreateSnapshot(name), report_progress),
    };
    result.map_err(|error| add_refused_path(error, content.unwrap_or(path)))
}

/// Deletes the predecessors of `newest` with its source, series and creator, beyond `keep_count` in all.
fn delete_older_snapshots(
    source: &Path,
    newest: &Snapshot,
    keep_count: NonZeroUsize,
) -> Result<()> {
    let command = ListSnapshots { removed_names: Vec::new() };
    let mut snapshots =
        CommandChannel::open_directory(source)?.run_command(&command, drop)?.snapshots;
    snapshots.retain(|row| {
        (&row.key.source, row.key.find_series()) == (&newest.key.source, newest.key.find_series())
            && row.creator_uid == newest.creator_uid
    });
    for row in snapshots.iter().rev().skip_while(|row| *row != newest).skip(keep_count.get()) {
        let name = OsStr::from_bytes(row.key.name.as_bytes());
        match delete_snapshot(source, Some(name)) {
            // A concurrent command has deleted it.
            Err(error) if Refusal::find_in_error(&error) == Some(Refusal::NoSuchSnapshot) => {}
            result => {
                result.with_context(|| format!("cannot delete snapshot {name:?} of {source:?}"))?
            }
        }
    }
    Ok(())
}

fn delete_snapshot(path: &Path, name: Option<&OsStr>) -> Result<()> {
    let path = if name.is_none() { &resolve_snapshot_path(path)? } else { path };
    let (directory, removed_names) = split_removed_names(path)?;
    let command = DeleteSnapshot { removed_names, name: name.map(parse_name).transpose()? };
    CommandChannel::open_directory(&directory)?.run_command(&command, drop)
}

fn set_schedule(path: &Path, name: &OsStr, policy: Option<SchedulePolicy>) -> Result<()> {
    let (directory, removed_names) = split_removed_names(path)?;
    let command = SetSnapshotSchedule { removed_names, name: parse_name(name)?, policy };
    let result = CommandChannel::open_directory(&directory)?.run_command(&command, drop);
    result.with_context(|| format!("cannot change schedule {name:?} of {path:?}"))
}

fn list_snapshots(path: &Path, is_json: bool) -> Result<()> {
    let (directory, removed_names) = split_removed_names(path)?;
    let (removed_count, command) = (removed_names.len(), ListSnapshots { removed_names });
    let listing = CommandChannel::open_directory(&directory)?.run_command(&command, drop)?;
    let failures =
        CommandChannel::open_directory(&directory)?.run_command(&ListScheduleFailures, drop)?;
    let root = get_printed_root(&directory, &listing.path[..listing.path.len() - removed_count]);
    let format_path = |names: &[Name]| join_names(&root, names).to_string_lossy().into_owned();
    let format_name = |name: &Name| String::from_utf8_lossy(name.as_bytes()).into_owned();

    let (mut snapshots, mut schedules) = (Vec::new(), Vec::new());
    for snapshot in &listing.snapshots {
        let time = format_snapshot_time(snapshot.time);
        let (name, path) = (format_name(&snapshot.key.name), format_path(&snapshot.get_path()?));
        if !is_json {
            let (name, size) = (name.escape_debug().to_string(), ByteSize(snapshot.byte_count));
            let (inode_count, path) = (snapshot.inode_count, path.escape_debug());
            print_line!("{name:<24} {time} {size:>10} {inode_count:>8} inodes  {path}");
        }
        snapshots.push(serde_json::json!({
            "name": name, "source": format_path(&snapshot.key.source), "path": path, "time": time,
            "uid": snapshot.creator_uid, "bytes": snapshot.byte_count, "inodes": snapshot.inode_count,
            "schedule": snapshot.schedule.as_ref().map(format_name),
        }));
    }
    for schedule in &listing.schedules {
        let (name, source) = (format_name(&schedule.key.name), format_path(&schedule.key.source));
        let SchedulePolicy { interval, keep_count } = schedule.policy;
        let failure =
            failures.iter().find(|failure| failure.key == schedule.key).map(describe_failure);
        if !is_json {
            let interval = humantime::format_duration(interval);
            let suffix = failure.as_ref().map_or(String::new(), |failure| format!("; {failure}"));
            print_line!(
                "Schedule {name:?} of {source:?}: every {interval}, keep {keep_count}{suffix}"
            );
        }
        schedules.push(serde_json::json!({
            "name": name, "source": source, "uid": schedule.creator.uid,
            "interval_seconds": interval.as_secs(), "keep": keep_count, "failure": failure,
        }));
    }
    if is_json {
        print_line!("{:#}", serde_json::json!({ "snapshots": snapshots, "schedules": schedules }));
    }
    Ok(())
}

fn describe_failure(ScheduleFailure { time, error, .. }: &ScheduleFailure) -> String {
    format!("failed at {}: {error}", format_snapshot_time(*time))
}

/// For `status`, which reports an unavailable shard itself. A restricted certificate gets none.
pub(crate) async fn list_schedule_warnings(cluster: &ClusterClient) -> Vec<String> {
    let request = metadata::ListScheduleFailures { after: None };
    let deadline = cluster.get_runtime().now() + WARNING_TIMEOUT;
    let reply = cluster.call_leader(InodeId::ROOT.get_shard(), &request, deadline).await;
    let create_warning = |(_, failure): (u64, ScheduleFailure)| {
        let name = OsStr::from_bytes(failure.key.name.as_bytes());
        let (source, failure) =
            (join_names(Path::new("/"), &failure.key.source), describe_failure(&failure));
        format!(
            "snapshot schedule {name:?} of {source:?} {failure}; see `stripefold snapshot list`"
        )
    };
    reply
        .into_iter()
        .flat_map(|page| page.value)
        .take(MAX_WARNING_COUNT)
        .map(create_warning)
        .collect()
}
