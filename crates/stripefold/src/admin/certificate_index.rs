//! `certificates.txt`, the record of the issued certificates.
//!
//! A line has an id, a role and a name, then a tab and [`Terms`] as JSON. The last line of an id counts.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use stripefold_protocol::{EXPIRY_WARNING_PERIOD, Peer, Role, Scope};

use crate::config::get_role_name;

pub const INDEX_FILE_NAME: &str = "certificates.txt";

#[derive(Clone)]
pub struct IndexEntry {
    pub id: u64,
    pub role: Role,
    pub name: String,
    pub terms: Terms,
}

/// The default describes a certificate of the first release.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    pub scope: Scope,
    /// The path of `scope.root` when the certificate was issued.
    pub subtree: Option<String>,
    #[serde(with = "humantime_serde")]
    pub expiry_time: Option<SystemTime>,
}

impl IndexEntry {
    pub fn get_identity(&self) -> Peer {
        Peer::new(self.role, self.id, self.terms.scope)
    }

    pub fn expires_before(&self, time: SystemTime) -> bool {
        self.terms.expiry_time.is_some_and(|expiry_time| expiry_time < time)
    }

    pub fn format_row(&self, revoked_ids: &[u64]) -> String {
        let Self { id, role, name, terms: Terms { scope, subtree, expiry_time } } = self;
        let state = match self.expires_before(SystemTime::now()) {
            _ if revoked_ids.contains(id) => "revoked",
            true => "expired",
            false => "valid",
        };
        let expiry = expiry_time.map(|time| humantime::format_rfc3339_seconds(time).to_string());
        let restrictions = [
            subtree.as_ref().map(|path| format!("  subtree={path:?}")),
            scope.is_read_only.then(|| "  read-only".to_owned()),
            scope.is_root_squashed.then(|| "  squash-root".to_owned()),
        ];
        let restrictions: String = restrictions.into_iter().flatten().collect();
        let (role, expiry) = (get_role_name(*role), expiry.as_deref().unwrap_or("no expiry"));
        format!("{id:016x}  {role:6}  {expiry:20}  {state:7}  {name}{restrictions}")
    }

    fn parse_line(line: &str) -> Option<Self> {
        let (line, terms) = match line.split_once('\t') {
            Some((line, terms)) => (line, serde_json::from_str(terms).ok()?),
            // An editor has replaced the tab. A renewal must not drop the restrictions.
            None if line.contains("{\"scope\"") => return None,
            None => (line, Terms::default()),
        };
        let (id, rest) = line.split_once(' ')?;
        let (role_name, name) = rest.split_once(' ')?;
        let role = *Role::ANY.iter().find(|role| get_role_name(**role) == role_name)?;
        Some(Self { id: u64::from_str_radix(id, 16).ok()?, role, name: name.to_owned(), terms })
    }
}

/// Omits empty lines. An absent file has none.
pub(super) fn read_lines(path: &Path) -> Result<Vec<String>> {
    let text = if path.exists() { fs::read_to_string(path) } else { Ok(String::new()) };
    let text = text.with_context(|| format!("cannot read {}", path.display()))?;
    let lines = text.trim_start_matches('\u{feff}').lines();
    Ok(lines.filter(|line| !line.trim().is_empty()).map(String::from).collect())
}

/// In order of issue.
pub fn read_index(config_directory: &Path) -> Result<Vec<IndexEntry>> {
    let path = config_directory.join(INDEX_FILE_NAME);
    let (mut entries, mut indexes) = (Vec::new(), HashMap::new());
    for line in read_lines(&path)? {
        let entry = IndexEntry::parse_line(&line)
            .with_context(|| format!("{} has the invalid line {line:?}", path.display()))?;
        let index = *indexes.entry(entry.id).or_insert(entries.len());
        match entries.get_mut(index) {
            Some(previous) => *previous = entry,
            None => entries.push(entry),
        }
    }
    Ok(entries)
}

pub fn append_to_index(config_directory: &Path, entries: &[IndexEntry]) -> Result<()> {
    let path = config_directory.join(INDEX_FILE_NAME);
    let mut text = String::new();
    for IndexEntry { id, role, name, terms } in entries {
        text += &format!(
            "{id:016x} {} {name}\t{}\n",
            get_role_name(*role),
            serde_json::to_string(terms)?
        );
    }
    append_text(&path, text)
}

pub(super) fn append_text(path: &Path, text: String) -> Result<()> {
    let append = || {
        let mut file = File::options().create(true).read(true).append(true).open(path)?;
        // An editor can have removed the final newline.
        let mut last_byte = *b"\n";
        file.read_at(&mut last_byte, file.metadata()?.len().saturating_sub(1))?;
        let text = if last_byte == *b"\n" { text } else { format!("\n{text}") };
        file.write_all(text.as_bytes())?;
        file.sync_all()
    };
    append().with_context(|| format!("cannot write {}", path.display()))
}

pub fn find_expiry_warning(config_directory: &Path, revoked_ids: &[u64]) -> Option<String> {
    let mut entries = match read_index(config_directory) {
        Ok(entries) => entries,
        Err(error) => return Some(format!("{error:#}")),
    };
    let limit = SystemTime::now() + EXPIRY_WARNING_PERIOD;
    entries.retain(|entry| entry.expires_before(limit) && !revoked_ids.contains(&entry.id));
    let first = entries.iter().min_by_key(|entry| entry.terms.expiry_time)?;
    Some(format!(
        "{} certificates need a renewal or a revocation; the first, {:?}, is valid until {}",
        entries.len(),
        first.name,
        humantime::format_rfc3339_seconds(first.terms.expiry_time?)
    ))
}
