//! `revoked-certificates.txt`, which outlasts a loss of the cluster's latest map. A line has one id.

use std::path::Path;

use anyhow::{Context, Result};
use stripefold_protocol::RaftGroupId;
use stripefold_protocol::controller::Administer;
use stripefold_rpc::ClusterClient;

use super::call_leader;
use super::certificate_index::{append_text, read_lines};

const FILE_NAME: &str = "revoked-certificates.txt";

/// The revocation has taken effect, so a failure is only a warning.
pub fn record_revocation(config_directory: &Path, id: u64) {
    if let Err(error) = append_text(&config_directory.join(FILE_NAME), format!("{id:016x}\n")) {
        eprintln!(
            "warning: {error:#}; add the line {id:016x} to that file, or a restore of the metadata \
             can undo the revocation"
        );
    }
}

pub async fn repeat_revocations(cluster: &ClusterClient, config_directory: &Path) -> Result<()> {
    let path = config_directory.join(FILE_NAME);
    for line in read_lines(&path)? {
        let id = u64::from_str_radix(line.trim(), 16)
            .with_context(|| format!("{} has the invalid line {line:?}", path.display()))?;
        call_leader(cluster, RaftGroupId::CONTROLLER, &Administer::RevokeCertificate(id))
            .await
            .with_context(|| format!("cannot repeat the revocation of certificate {id:016x}"))?;
    }
    Ok(())
}
