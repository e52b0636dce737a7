//! `stripefold watch` and `stripefold wait-for`.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use serde_json::json;
use stripefold_client::{EntryState, PathWaitResult};
use stripefold_fuse::commands::{CommandChannel, ReadWatchBatch, WaitForPath};
use stripefold_protocol::{FileKind, Name};

/// Bounds the symlinks that lead from one mount to another.
const MAX_REDIRECTION_COUNT: usize = 40;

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
        std::thread::spawn(move || sender.send(wait_for_path(absolute_path)));
        let timeout = timeout.unwrap_or(Duration::MAX);
        match receiver.recv_timeout(timeout) {
            Ok(result) => result.with_context(|| format!("cannot wait for {path:?}")),
            Err(_) if path.exists() => Ok(()),
            Err(_) => {
                bail!("{path:?} does not exist after {}", humantime::format_duration(timeout))
            }
        }
    }
}

fn wait_for_path(mut path: PathBuf) -> Result<()> {
    for _ in 0..MAX_REDIRECTION_COUNT {
        let (start, mut channel) = match open_start_directory(&path) {
            Err(_) if path.exists() => return Ok(()),
            result => result?,
        };
        let command =
            WaitForPath(Bytes::copy_from_slice(path.strip_prefix(start)?.as_os_str().as_bytes()));
        path = loop {
            match channel.run_command(&command, drop)? {
                Some(PathWaitResult::Exists) => return Ok(()),
                Some(PathWaitResult::Leaves(target)) => break leave_directory(start, &target)?,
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

/// The highest ancestor on the mount of `path` that the caller can open. The mount resolves the rest,
/// and so notices when a directory on the path is replaced.
fn open_start_directory(path: &Path) -> Result<(&Path, CommandChannel)> {
    let find_device = |ancestor: &Path| Some(ancestor.metadata().ok()?.dev());
    let mut ancestors = Vec::from_iter(path.ancestors().skip(1));
    let device = ancestors.iter().find_map(|ancestor| find_device(ancestor));
    ancestors.retain(|ancestor| find_device(ancestor) == device);
    let mut result = Err(anyhow::anyhow!("it has no parent directory"));
    while let Some(ancestor) = ancestors.pop().filter(|_| result.is_err()) {
        result = CommandChannel::open_directory(ancestor).map(|channel| (ancestor, channel));
    }
    result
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
