//! `stripefold watch` and `stripefold wait-for`.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::io::{ErrorKind, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use rustix::fs::{AtFlags, CWD, FileType, StatxFlags};
use rustix::io::Errno;
use serde_json::json;
use stripefold_client::{EntryState, PathWaitResult};
use stripefold_fuse::commands::{CommandChannel, ReadWatchBatch, WaitForPath};
use stripefold_protocol::{FileKind, Name};

/// Bounds the symlinks that lead from one mount to another.
const MAX_REDIRECTION_COUNT: usize = 40;
/// For the last check of a path, which follows the timeout and blocks in an outage.
const LAST_CHECK_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct WaitForArguments {
    /// A path on a mount; its parent directories need not exist yet
    path: PathBuf,
    /// Fail after this time, such as 10m; by default there is no limit
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,
}

#[derive(clap::Args)]
pub struct WatchArguments {
    directory: PathBuf,
    /// Print one JSON object per line
    #[arg(long)]
    json: bool,
}

impl WaitForArguments {
    pub fn run(self) -> Result<()> {
        let Self { path, timeout } = self;
        let ((sender, receiver), absolute_path) = (mpsc::channel(), std::path::absolute(&path)?);
        // The end of the process cancels its command.
        std::thread::spawn(move || sender.send(wait_for_visible_path(&absolute_path)));
        let timeout = timeout.unwrap_or(Duration::MAX);
        match receiver.recv_timeout(timeout) {
            Ok(result) => result.with_context(|| format!("cannot wait for {path:?}")),
            Err(_) => {
                match (check_path_exists(path.clone()), humantime::format_duration(timeout)) {
                    (Ok(_), _) => Ok(()),
                    (Err(error), timeout) if error.kind() == ErrorKind::NotFound => {
                        bail!("{path:?} does not exist after {timeout}")
                    }
                    (Err(error), timeout) => {
                        bail!("cannot reach {path:?} after {timeout}: {error}")
                    }
                }
            }
        }
    }
}

fn check_path_exists(path: PathBuf) -> std::io::Result<()> {
    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || sender.send(path.metadata().map(drop)));
    receiver.recv_timeout(LAST_CHECK_TIMEOUT).unwrap_or(Err(ErrorKind::TimedOut.into()))
}

/// The mount answers from committed state, which can lack a removal that it has logged itself.
fn wait_for_visible_path(path: &Path) -> Result<()> {
    let mut has_reported_outage = false;
    loop {
        let find_path =
            |()| Ok(rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE)?);
        let result = wait_for_path(path.into()).and_then(find_path);
        let Err(error) = result else { return Ok(()) };
        match error.downcast_ref() {
            Some(&Errno::IO) if !std::mem::replace(&mut has_reported_outage, true) => {
                eprintln!("note: waiting for the mount of {path:?}: {error:#}")
            }
            Some(&(Errno::IO | Errno::NOENT | Errno::NOTDIR | Errno::STALE)) => {}
            _ => return Err(error),
        }
        std::thread::sleep(RETRY_INTERVAL);
    }
}

fn wait_for_path(mut path: PathBuf) -> Result<()> {
    for _ in 0..MAX_REDIRECTION_COUNT {
        let ((start, rest), mut channel) = match open_start_directory(&path) {
            Err(_) if path.exists() => return Ok(()),
            result => result?,
        };
        let command = WaitForPath(Bytes::copy_from_slice(rest.as_os_str().as_bytes()));
        path = loop {
            match channel.run_command(&command, drop)? {
                Some(PathWaitResult::Exists) => return Ok(()),
                Some(PathWaitResult::Leaves(target)) => break leave_directory(&start, &target)?,
                None => channel = channel.reopen_directory()?,
            }
        };
    }
    bail!("it has over {MAX_REDIRECTION_COUNT} symlinks")
}

/// Without the leading `..` of `target`, which the same start directory would return again.
fn leave_directory(start: &Path, target: &[u8]) -> Result<PathBuf> {
    let target = Path::new(OsStr::from_bytes(target));
    Ok(match target.strip_prefix("..") {
        Ok(rest) => start.join("..").canonicalize()?.join(rest),
        Err(_) => target.into(),
    })
}

/// A directory, and the rest of a path from there.
type PathSplit = (PathBuf, PathBuf);

/// Follows the absolute `path` as far as it exists. Returns the directories since its last change of mount.
fn list_start_directories(path: &Path) -> Result<Vec<PathSplit>> {
    let (mut directory, mut rest) = (PathBuf::new(), path.to_owned());
    let (mut splits, mut mount_id, mut symlink_count) = (Vec::new(), None, 0);
    while let Some(name) = rest.iter().next() {
        let (child, child_rest) = (directory.join(name), rest.iter().skip(1).collect::<PathBuf>());
        let (flags, mask) = (
            AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_DONT_SYNC,
            StatxFlags::TYPE | StatxFlags::MNT_ID,
        );
        let status = match rustix::fs::statx(CWD, &child, flags, mask) {
            Err(Errno::NOENT | Errno::NOTDIR | Errno::ACCESS) => break,
            result => result?,
        };
        match FileType::from_raw_mode(status.stx_mode.into()) {
            FileType::Symlink => {
                symlink_count += 1;
                ensure!(symlink_count <= MAX_REDIRECTION_COUNT, Errno::LOOP);
                let target = rustix::fs::readlink(&child, Vec::new())?;
                rest = Path::new(OsStr::from_bytes(target.as_bytes())).join(child_rest);
            }
            FileType::Directory => {
                // A bind mount has the device number of its source.
                if mount_id.replace(status.stx_mnt_id) != Some(status.stx_mnt_id) {
                    splits.clear();
                }
                (directory, rest) = (child, child_rest);
                splits.push((directory.clone(), rest.clone()));
            }
            _ => break,
        }
    }
    Ok(splits)
}

/// The first directory on the last mount of `path` that the caller can open. The mount resolves the
/// rest, and so notices when a directory on the path is replaced.
fn open_start_directory(path: &Path) -> Result<(PathSplit, CommandChannel)> {
    let mut error = anyhow!("it has no parent directory");
    for split in list_start_directories(path)? {
        match CommandChannel::open_directory(&split.0) {
            Ok(channel) => return Ok((split, channel)),
            Err(next_error) => error = next_error,
        }
        if error.downcast_ref() == Some(&Errno::IO) {
            break;
        }
    }
    Err(error)
}

type Listing = BTreeMap<Name, EntryState>;

/// The last listing of each directory, by its path.
#[derive(Default)]
struct TreeState(BTreeMap<Vec<Name>, Listing>);

struct Event {
    name: &'static str,
    path: Vec<Name>,
    kind: FileKind,
}

impl TreeState {
    /// Appends the differences from the previous listing of `path` to `events`.
    fn apply_listing(&mut self, path: Vec<Name>, listing: Listing, events: &mut Vec<Event>) {
        let previous = self.0.remove(&path).unwrap_or_default();
        let create_event = |event_name, name: &Name, state: &EntryState| Event {
            name: event_name,
            path: [&path[..], std::slice::from_ref(name)].concat(),
            kind: state.entry.kind,
        };
        for (name, state) in &previous {
            let current = listing.get(name).map(|state| state.entry);
            let is_directory = state.entry.kind == FileKind::Directory;
            if current.is_none() || is_directory && current != Some(state.entry) {
                let event = create_event("removed", name, state);
                self.apply_listing(event.path.clone(), Listing::new(), events);
                events.push(event);
            }
        }
        for (name, state) in &listing {
            match previous.get(name).filter(|previous| previous.entry == state.entry) {
                None => events.push(create_event("created", name, state)),
                Some(previous) if previous != state => {
                    events.push(create_event("modified", name, state))
                }
                Some(_) => {}
            }
        }
        if !listing.is_empty() {
            self.0.insert(path, listing);
        }
    }
}

impl WatchArguments {
    pub fn run(self) -> Result<()> {
        let Self { directory, json } = self;
        let mut channel = CommandChannel::open_directory(&directory)?;
        let (mut tree, mut is_ready) = (TreeState::default(), false);
        loop {
            let result = channel.run_command(&ReadWatchBatch, drop);
            let mut events = Vec::new();
            let batch = match result.with_context(|| format!("cannot watch {directory:?}")) {
                Ok(Some(batch)) => batch,
                Ok(None) => {
                    channel = channel.reopen_directory()?;
                    continue;
                }
                Err(error) => {
                    ensure!(directory.exists(), "{directory:?} has been removed");
                    return Err(error);
                }
            };
            for (path, listing) in batch.listings {
                tree.apply_listing(path, listing, &mut events);
            }
            if is_ready {
                let lines = events.iter().map(|event| format_event(event, json) + "\n");
                std::io::stdout().write_all(lines.collect::<String>().as_bytes())?;
            } else if batch.is_complete {
                is_ready = true;
                eprintln!("Watching {directory:?}");
            }
        }
    }
}

fn format_event(Event { name, path, kind }: &Event, is_json: bool) -> String {
    let path = Vec::from_iter(path.iter().map(Name::as_bytes)).join(&b'/');
    let is_directory = *kind == FileKind::Directory;
    if !is_json {
        return format!("{name} {}{}", path.escape_ascii(), if is_directory { "/" } else { "" });
    }
    let text = String::from_utf8_lossy(&path);
    let mut object = json!({ "event": name, "path": text, "is_directory": is_directory });
    if text.as_bytes() != path {
        object["path_bytes"] = json!(path);
    }
    object.to_string()
}
