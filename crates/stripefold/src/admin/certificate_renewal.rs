//! `admin renew-certificates`. Scripts install each `NAME.pem` of its output directory, so no such
//! file of an earlier renewal may remain.

use std::collections::HashMap;
use std::fs;
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use stripefold_protocol::Role;

use super::certificate_index::{INDEX_FILE_NAME, IndexEntry, append_to_index, read_index};
use super::certificates::{find_entry, read_authority, replace_private_file};
use crate::config::{AUTHORITY_FILE_NAME, ClusterOptions, read_credentials};
use crate::status::fetch_status;

pub(super) fn renew_certificates(
    options: &ClusterOptions,
    selectors: &[String],
    output_directory: &Path,
    expiry_time: Option<SystemTime>,
) -> Result<()> {
    let authority = read_authority(&options.config_directory)?;
    let (index, revoked_ids) = (read_index(&options.config_directory)?, fetch_revoked_ids(options));
    let now = SystemTime::now();
    let unrevoked_entries = index.iter().filter(|entry| !revoked_ids.contains(&entry.id));
    let (expired_entries, mut valid_entries): (Vec<_>, Vec<_>) =
        unrevoked_entries.cloned().partition(|entry| entry.expires_before(now));
    let mut entries = if selectors.is_empty() { valid_entries.clone() } else { Vec::new() };
    for text in selectors {
        if let Some(entry) = find_entry(&valid_entries, text)? {
            entries.push(entry.clone());
            continue;
        }
        let entry = find_entry(&expired_entries, text)?.with_context(|| {
            format!("certificate {text:?} is revoked or not in {INDEX_FILE_NAME}")
        })?;
        ensure!(expiry_time.is_some(), "certificate {text:?} has expired; pass --valid-for");
        entries.push(entry.clone());
        valid_entries.push(entry.clone());
    }

    let mut output = OutputDirectory { path: output_directory, valid_ids: HashMap::new() };
    for entry in &valid_entries {
        output.valid_ids.entry(&entry.name).or_default().push(entry.id);
    }
    fs::create_dir_all(output_directory)
        .with_context(|| format!("cannot create {}", output_directory.display()))?;
    let has_selected_name = |entry: &&IndexEntry| {
        selectors.is_empty() || entries.iter().any(|selected| selected.name == entry.name)
    };
    index.iter().filter(has_selected_name).try_for_each(|entry| output.remove_stale_file(entry))?;
    for entry in &mut entries {
        entry.terms.expiry_time = expiry_time.or(entry.terms.expiry_time);
        let IndexEntry { id, name, terms, .. } = &*entry;
        let credentials = authority.sign_identity(entry.get_identity(), name, terms.expiry_time)?;
        let file_name = format_file_name(name).filter(|_| output.get_valid_ids(name).len() == 1);
        if file_name.is_none() {
            print_line!("Certificate {name:?} is in {id:016x}.pem");
        }
        let file_name = file_name.unwrap_or_else(|| format!("{id:016x}.pem"));
        replace_private_file(output_directory, &file_name, credentials.get_pem())?;
    }
    if expiry_time.is_some() {
        append_to_index(&options.config_directory, &entries)?;
    }
    print_line!("Renewed {} certificates in {}", entries.len(), output_directory.display());
    Ok(())
}

/// A cluster can be unreachable because its certificates have expired. A revoked certificate is then
/// renewed too, but never as the `NAME.pem` of a name that has another one.
fn fetch_revoked_ids(options: &ClusterOptions) -> Vec<u64> {
    let result = options.run_with_client(Role::ADMIN, async |cluster| {
        let map_version = fetch_status(&cluster).await?.map_version;
        Ok(cluster.wait_for_map_version(map_version).await.revoked_certificates.clone())
    });
    result.unwrap_or_else(|error| {
        eprintln!("warning: cannot fetch the revoked certificates from the controller: {error:#}");
        Vec::new()
    })
}

fn format_file_name(name: &str) -> Option<String> {
    let file_name = format!("{name}.pem");
    let is_usable = file_name.len() <= 255 && !name.contains('/');
    (is_usable && file_name != AUTHORITY_FILE_NAME).then_some(file_name)
}

struct OutputDirectory<'a> {
    path: &'a Path,
    /// For each name, the certificates that are valid after the renewal.
    valid_ids: HashMap<&'a str, Vec<u64>>,
}

impl OutputDirectory<'_> {
    fn get_valid_ids(&self, name: &str) -> &[u64] {
        self.valid_ids.get(name).map_or(&[], Vec::as_slice)
    }

    /// Removes a `NAME.pem` that holds `entry` and that the renewal does not replace. Fails if the
    /// file can still be in use.
    fn remove_stale_file(&self, IndexEntry { id, name, .. }: &IndexEntry) -> Result<()> {
        let valid_ids = self.get_valid_ids(name);
        let Some(file_name) = format_file_name(name).filter(|_| valid_ids.len() != 1) else {
            return Ok(());
        };
        let path = self.path.join(file_name);
        if !read_credentials(&path).is_ok_and(|file| file.get_identity().certificate_id == *id) {
            return Ok(());
        }
        ensure!(
            !valid_ids.contains(id),
            "{} would not be renewed, because {} certificates are named {name:?}; remove the file, \
             or revoke all but one of them",
            path.display(),
            valid_ids.len()
        );
        fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
        print_line!("Removed {}, whose certificate is revoked or has expired", path.display());
        Ok(())
    }
}
