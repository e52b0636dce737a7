//! `stripefold gateway`.

use std::net::{SocketAddr, ToSocketAddrs};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use stripefold_client::Client;
use stripefold_gateway::{Gateway, GatewayOptions, Keys};
use stripefold_protocol::Role;
use tokio::net::{TcpListener, TcpSocket};

use crate::config::{ClusterOptions, read_secret_toml, read_text};
use crate::daemon::{DaemonOptions, serve_until_signal};

const FENCE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const LISTEN_BACKLOG: u32 = 4096;

#[derive(clap::Args)]
pub struct GatewayArguments {
    /// Address for S3 and plain HTTP. It needs TLS unless it is a loopback address
    #[arg(long = "listen", value_name = "HOST:PORT")]
    address: String,
    /// The directory to serve, from the root of the file system or of the certificate's subtree
    #[arg(long, value_name = "PATH")]
    root: PathBuf,
    /// TOML file with a [[keys]] table per key, each with id, secret, uid and gid
    #[arg(long = "keys", value_name = "FILE")]
    key_file: PathBuf,
    /// PEM file with the server's certificate chain
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// PEM file with the private key of that certificate
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    /// Let plain HTTP requests without credentials read what this key can read
    #[arg(long = "anonymous-reads-as", value_name = "ID")]
    anonymous_key_id: Option<String>,
    /// Remove a multipart upload that has received no part for this long
    #[arg(long, value_name = "DURATION", default_value = "24h", value_parser = parse_upload_timeout)]
    upload_timeout: Duration,
    /// Further connections wait until one closes
    #[arg(long = "max-connections", value_name = "COUNT", default_value = "4096")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=1 << 20))]
    max_connection_count: u32,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    daemon: DaemonOptions,
}

fn parse_upload_timeout(text: &str) -> Result<Duration> {
    let timeout = humantime::parse_duration(text)?;
    ensure!(timeout >= Duration::from_secs(1), "the minimum is 1s");
    Ok(timeout)
}

fn load_tls_config(certificate_path: &Path, key_path: &Path) -> Result<Arc<rustls::ServerConfig>> {
    let certificates = read_text(certificate_path)?;
    let certificates =
        CertificateDer::pem_slice_iter(certificates.as_bytes()).collect::<Result<Vec<_>, _>>();
    let certificates =
        (certificates.ok().filter(|chain| !chain.is_empty())).with_context(|| {
            format!("{} has no certificate in PEM format", certificate_path.display())
        })?;
    let key = PrivateKeyDer::from_pem_slice(read_text(key_path)?.as_bytes())
        .map_err(|_| anyhow!("{} has no private key in PEM format", key_path.display()))?;
    #[allow(deprecated, reason = "ring lacks only post-quantum key exchange")]
    let builder = rustls::ServerConfig::builder_with_provider(
        rustls::crypto::ring::default_provider().into(),
    );
    let config = builder
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(certificates, key);
    Ok(Arc::new(config.with_context(|| {
        format!("cannot use {} with {}", key_path.display(), certificate_path.display())
    })?))
}

fn bind_listener(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// A fenced client fails every call, and a new process is a new client.
async fn wait_for_fence(client: &Client) -> anyhow::Error {
    loop {
        if let Some(reason) = client.find_fence() {
            return anyhow!("the cluster has fenced this gateway: {reason:?}");
        }
        tokio::time::sleep(FENCE_CHECK_INTERVAL).await;
    }
}

impl GatewayArguments {
    pub fn run(self) -> Result<()> {
        let keys = Keys::new(read_secret_toml(&self.key_file)?)
            .with_context(|| self.key_file.display().to_string())?;
        let address =
            (self.address.to_socket_addrs().ok().and_then(|mut addresses| addresses.next()))
                .with_context(|| {
                    format!("--listen {:?} is not a HOST:PORT that resolves", self.address)
                })?;
        let tls_paths = self.tls_certificate.as_ref().zip(self.tls_key.as_ref());
        let tls =
            tls_paths.map(|(certificate, key)| load_tls_config(certificate, key)).transpose()?;
        ensure!(
            tls.is_some() || address.ip().to_canonical().is_loopback(),
            "{address} is not a loopback address, so it needs TLS; pass --tls-certificate and --tls-key"
        );
        let mut config = self.cluster.load_config()?;
        // Each request ends with a commit, so a write lease would save nothing, and the readers of its
        // directory would wait for it after this process has died.
        config.settings.exclusive_leases = false;
        let network = self.cluster.create_reloading_network(&[Role::Client, Role::Admin])?;
        let Self { root, anonymous_key_id, upload_timeout, max_connection_count, .. } = self;
        let options = GatewayOptions {
            root,
            keys,
            anonymous_key_id,
            tls,
            upload_timeout,
            max_connection_count,
        };
        self.daemon.run_daemon("gateway", async |runtime| {
            if std::fs::metadata(&self.key_file).is_ok_and(|metadata| metadata.mode() & 0o004 != 0)
            {
                tracing::warn!(path = %self.key_file.display(), "every user can read the key file");
            }
            let client = (Client::connect(runtime, network, config).await)
                .context("cannot reach the cluster; `stripefold status` shows its problems")?;
            let system = rustix::system::uname();
            client.set_identity(
                system.nodename().to_bytes(),
                std::process::id(),
                format!("gateway {address}").as_bytes(),
            );
            client.keep_sessions_open();
            let serve_requests = async {
                let gateway = Gateway::new(client.clone(), options).await?;
                let listener = bind_listener(address)
                    .with_context(|| format!("cannot listen on {address}"))?;
                tracing::info!(address = %listener.local_addr()?, "listening");
                let stop = async {
                    tokio::select! {
                        result = serve_until_signal() => result,
                        error = wait_for_fence(&client) => Err(error),
                    }
                };
                gateway.serve_until(listener, stop).await
            };
            let result = serve_requests.await;
            // Every confirmed upload is durable, so a failure here concerns only aborted ones.
            if let Err(error) = client.shut_down().await {
                tracing::warn!(%error, "cannot close the sessions");
            }
            result
        })
    }
}
