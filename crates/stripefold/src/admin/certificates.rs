//! Issues certificates, and finds them again by name.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use stripefold_protocol::{Peer, Role};
use stripefold_rpc::pki::CertificateAuthority;

use crate::config::{
    AUTHORITY_FILE_NAME, ClusterOptions, get_role_name, read_credentials, read_text,
};
use crate::init::write_private_file;

/// One line per certificate: its id, role and name.
const INDEX_FILE_NAME: &str = "certificates.txt";

/// Creates the credential file `output` and returns the certificate's id.
pub fn issue_certificate(
    config_directory: &Path,
    name: &str,
    role: Role,
    output: &Path,
) -> Result<u64> {
    let is_valid = (1..=255).contains(&name.len()) && !name.contains(char::is_control);
    ensure!(is_valid, "name {name:?} must have 1 to 255 bytes and no control characters");
    let path = config_directory.join(AUTHORITY_FILE_NAME);
    let authority = CertificateAuthority::from_pem(&read_text(&path)?)
        .with_context(|| format!("{} is not a certificate authority", path.display()))?;
    let credentials = authority.issue(role, name)?;
    let id = credentials.get_identity().certificate_id;
    let index_path = config_directory.join(INDEX_FILE_NAME);
    let describe_failure = || format!("cannot write {}", index_path.display());
    let mut index = File::options()
        .create(true)
        .append(true)
        .open(&index_path)
        .with_context(describe_failure)?;
    write_private_file(output, credentials.get_pem())?;
    let line = format!("{id:016x} {} {name}\n", get_role_name(role));
    index
        .write_all(line.as_bytes())
        .and_then(|()| index.sync_all())
        .with_context(describe_failure)?;
    Ok(id)
}

/// The issued certificates with their names.
pub fn list_certificates(config_directory: &Path) -> Result<Vec<(Peer, String)>> {
    let path = config_directory.join(INDEX_FILE_NAME);
    let index = if path.exists() { read_text(&path)? } else { String::new() };
    let entries = index.lines().filter_map(parse_index_line);
    Ok(entries.map(|(peer, name)| (peer, name.to_owned())).collect())
}

/// Resolves an id, a name or a credential file. The role is `None` for an id that is not listed.
pub fn find_certificate(cluster: &ClusterOptions, text: &str) -> Result<(u64, Option<Role>)> {
    let index_path = cluster.config_directory.join(INDEX_FILE_NAME);
    let id = u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16);
    let mut matches = list_certificates(&cluster.config_directory)?;
    matches
        .retain(|(peer, name)| id == Some(peer.certificate_id) || name.eq_ignore_ascii_case(text));
    let peer = match (&matches[..], id) {
        ([(peer, _)], _) => *peer,
        ([], Some(id)) => return Ok((id, None)),
        ([], None) => {
            let credentials = read_credentials(Path::new(text)).with_context(|| {
                format!("expected an id, a name from {}, or a file", index_path.display())
            })?;
            ensure!(
                credentials.has_same_authority(&cluster.load_credentials(Role::ADMIN)?),
                "{text} holds a certificate of another cluster"
            );
            credentials.get_identity()
        }
        _ => bail!(
            "several certificates are named {text:?}; use an id from {}",
            index_path.display()
        ),
    };
    Ok((peer.certificate_id, Some(peer.role)))
}

fn parse_index_line(line: &str) -> Option<(Peer, &str)> {
    let (id, rest) = line.split_once(' ')?;
    let (role_name, name) = rest.split_once(' ')?;
    let role = *Role::ANY.iter().find(|role| get_role_name(**role) == role_name)?;
    Some((
        Peer {
            role,
            certificate_id: u64::from_str_radix(id, 16).ok()?,
            scope: stripefold_protocol::Scope::UNRESTRICTED,
        },
        name,
    ))
}
