//! Follows the credential file of a long-running process, so that a renewal needs no restart.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use metrics::gauge;
use stripefold_platform::Network;
use stripefold_protocol::Role;
use stripefold_rpc::TlsNetwork;
use stripefold_rpc::pki::Credentials;

use crate::config::{ClusterOptions, read_text};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

impl ClusterOptions {
    /// Starts a thread that lasts as long as the process.
    pub fn create_reloading_network(&self, roles: &[Role]) -> Result<Arc<dyn Network>> {
        let (path, credentials) =
            (self.find_credentials_path(roles), self.load_credentials(roles)?);
        let network = Arc::new(TlsNetwork::new(&credentials)?);
        let reloader = Reloader { path, credentials, network: network.clone() };
        std::thread::Builder::new().name("credentials".into()).spawn(|| reloader.poll_file())?;
        Ok(network)
    }
}

struct Reloader {
    path: PathBuf,
    credentials: Credentials,
    network: Arc<TlsNetwork>,
}

impl Reloader {
    fn poll_file(mut self) {
        let mut last_error = None;
        loop {
            std::thread::sleep(POLL_INTERVAL);
            let error = self.reload_file().err().map(|error| format!("{error:#}"));
            if error.is_some() && error != last_error {
                tracing::warn!(path = ?self.path, error, "keeping the previous credentials");
            }
            last_error = error;
            self.network.close_invalid_connections();
            let status = self.credentials.get_status();
            gauge!("stripefold_certificate_remaining_seconds").set(status.remaining_validity);
            gauge!("stripefold_certificate_authority_hash").set(status.authority_hash);
        }
    }

    fn reload_file(&mut self) -> Result<()> {
        let text = read_text(&self.path)?;
        if text == self.credentials.get_pem() {
            return Ok(());
        }
        let credentials = Credentials::from_pem(&text)?;
        let (identity, expected) = (credentials.get_identity(), self.credentials.get_identity());
        ensure!(
            identity == expected,
            "certificate {:016x} is not a renewal of {:016x}, so it needs a restart",
            identity.certificate_id,
            expected.certificate_id
        );
        self.network.replace_credentials(&credentials)?;
        tracing::info!(path = ?self.path, "loaded renewed credentials");
        self.credentials = credentials;
        Ok(())
    }
}
