//! `snapshot diff`.

use std::io::{BufWriter, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use anyhow::{Result, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use stripefold_fuse::commands::{Change, CommandChannel, DiffEntry, DiffSnapshots};
use stripefold_protocol::FileKind;

use crate::tree::create_progress_reporter;

pub fn fetch_diff(old: &Path, new: &Path) -> Result<Vec<DiffEntry>> {
    let old = CommandChannel::open_directory(old)?;
    let command = DiffSnapshots { old: old.get_token() };
    CommandChannel::open_directory(new)?.run_command(&command, create_progress_reporter("entries"))
}

pub fn check_diff_complete(entries: &[DiffEntry]) -> Result<()> {
    let mut indexes =
        (0..entries.len()).filter(|index| entries[*index].change == Change::Unreadable);
    let Some(index) = indexes.next() else { return Ok(()) };
    let (path, other_count) = (DiffEntry::build_path(entries, index), indexes.count());
    bail!("cannot list {path:?} and {other_count} other directories: Permission denied")
}

/// Escapes backslashes, control characters and bytes that are not UTF-8, so a path is one line.
fn escape_path(path: &Path) -> String {
    let mut text = String::new();
    for chunk in path.as_os_str().as_bytes().utf8_chunks() {
        for character in chunk.valid().chars() {
            match character.is_control() || character == '\\' {
                true => text += &character.to_string().as_bytes().escape_ascii().to_string(),
                false => text.push(character),
            }
        }
        text += &chunk.invalid().escape_ascii().to_string();
    }
    text
}

fn get_kind_name(kind: FileKind) -> &'static str {
    match kind {
        FileKind::Regular => "file",
        FileKind::Directory => "directory",
        FileKind::Symlink => "symlink",
        FileKind::Fifo => "fifo",
        FileKind::Socket => "socket",
        FileKind::CharacterDevice => "character_device",
        FileKind::BlockDevice => "block_device",
    }
}

/// Prints what the caller can list even if that is not all, and then fails.
pub fn print_diff(old: &Path, new: &Path, is_json: bool) -> Result<()> {
    let (entries, mut rows) = (fetch_diff(old, new)?, Vec::new());
    for (index, entry) in entries.iter().enumerate() {
        let labels = match entry.change {
            Change::Unchanged => continue,
            Change::Added => ('+', "added"),
            Change::Removed => ('-', "removed"),
            Change::Modified => ('M', "modified"),
            Change::Unreadable => ('?', "unreadable"),
        };
        let path = DiffEntry::build_path(&entries, index);
        rows.push((path, entry.change != Change::Removed, labels, entry.kind));
    }
    rows.sort_unstable_by(|left, right| {
        (&left.0, left.1, left.2).cmp(&(&right.0, right.1, right.2))
    });
    let mut output = BufWriter::new(std::io::stdout().lock());
    write!(output, "{}", if is_json { "{\"changes\": [" } else { "" })?;
    for (index, (path, _, (symbol, change), kind)) in rows.into_iter().enumerate() {
        if !is_json {
            let suffix = if kind == FileKind::Directory { "/" } else { "" };
            writeln!(output, "{symbol} {}{suffix}", escape_path(&path))?;
            continue;
        }
        let mut row = serde_json::json!({
            "change": change, "type": get_kind_name(kind), "path": path.to_string_lossy(),
        });
        if path.to_str().is_none() {
            row["path_base64"] = BASE64_STANDARD.encode(path.as_os_str().as_bytes()).into();
        }
        write!(output, "{}\n  {row}", if index == 0 { "" } else { "," })?;
    }
    write!(output, "{}", if is_json { "\n]}\n" } else { "" })?;
    output.flush()?;
    check_diff_complete(&entries)
}
