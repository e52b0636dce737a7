//! `stripefold metadata` and `stripefold storage`.

use std::mem::ManuallyDrop;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use stripefold_disk::{PRIVATE_UMASK, SystemDisk};
use stripefold_metadata::start_metadata_node;
use stripefold_platform::NodePlatform;
use stripefold_protocol::{NodeConfig, NodeKind, Role};
use stripefold_storage::start_storage_node;

use crate::config::{ClusterOptions, parse_address, read_toml};
use crate::daemon::{DaemonOptions, serve_until_signal};
use crate::data_directory::{check_role, describe_hardware, record_activation};
use crate::founding_marker::FoundingMarker;

const DEFAULT_METADATA_PORT: u16 = 7400;
const DEFAULT_STORAGE_PORT: u16 = 7500;

#[derive(clap::Args)]
pub struct NodeArguments {
    #[command(flatten)]
    cluster: ClusterOptions,
    /// TOML file with the keys data_dir, listen, advertise, name, failure_domain and
    /// metrics_listen; flags win
    #[arg(long, value_name = "FILE")]
    node_config: Option<PathBuf>,
    #[command(flatten)]
    node: NodeOptions,
    /// For tests of upgrades. Once all nodes have run with it, the cluster refuses nodes without it
    #[arg(long, hide = true)]
    test_next_protocol: bool,
    #[command(flatten)]
    daemon: DaemonOptions,
}

#[derive(Default, clap::Args, Deserialize)]
#[serde(deny_unknown_fields)]
struct NodeOptions {
    /// Directory for this node's data; created if it is absent
    #[arg(long = "data-dir", value_name = "DIR")]
    #[serde(rename = "data_dir")]
    data_directory: Option<PathBuf>,
    /// Address to listen on [default: 0.0.0.0 and the advertised port]
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,
    /// Address that other machines connect to; a founding metadata node uses its address in
    /// cluster.toml [default: --listen, or the host name with port 7400 (metadata) or 7500]
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// Name in status output and admin commands [default: the advertised address]
    #[arg(long)]
    name: Option<String>,
    /// Nodes that can fail together, such as a machine or a rack [default: the host name]
    #[arg(long, value_name = "NAME")]
    failure_domain: Option<String>,
    /// The flag is in [`DaemonOptions`].
    #[arg(skip)]
    metrics_listen: Option<SocketAddr>,
}

impl NodeOptions {
    fn merge(self, fallback: Self) -> Self {
        Self {
            data_directory: self.data_directory.or(fallback.data_directory),
            listen: self.listen.or(fallback.listen),
            advertise: self.advertise.or(fallback.advertise),
            name: self.name.or(fallback.name),
            failure_domain: self.failure_domain.or(fallback.failure_domain),
            metrics_listen: fallback.metrics_listen,
        }
    }

    fn to_config(&self, kind: NodeKind, host_name: &str) -> Result<NodeConfig> {
        let get_wildcard_port = |address: &str| {
            let address = address.parse::<SocketAddr>().ok()?;
            address.ip().is_unspecified().then_some(address.port())
        };
        let listen_address = self.listen.as_deref().map(parse_address).transpose()?;
        let advertised_address = parse_address(&match (&self.advertise, &listen_address, kind) {
            (Some(address), ..) => address.clone(),
            (None, Some(address), _) => get_wildcard_port(address)
                .map_or_else(|| address.to_string(), |port| format!("{host_name}:{port}")),
            (None, None, NodeKind::Metadata) => format!("{host_name}:{DEFAULT_METADATA_PORT}"),
            (None, None, NodeKind::Storage) => format!("{host_name}:{DEFAULT_STORAGE_PORT}"),
        })?;
        ensure!(
            get_wildcard_port(&advertised_address).is_none(),
            "--advertise {advertised_address} is not an address that other machines can connect to"
        );
        let listen_address = listen_address.unwrap_or_else(|| {
            let port = advertised_address.rsplit(':').next().unwrap_or_default();
            let wildcard = if advertised_address.starts_with('[') { "[::]" } else { "0.0.0.0" };
            format!("{wildcard}:{port}").into()
        });
        let name = self.name.as_deref().unwrap_or(&advertised_address).trim().to_owned();
        let failure_domain =
            self.failure_domain.as_deref().unwrap_or(host_name).trim().to_lowercase();
        for label in [&name, &failure_domain] {
            let is_valid = (1..=255).contains(&label.len()) && !label.contains(char::is_control);
            ensure!(is_valid, "{label:?} must have 1 to 255 bytes and no control characters");
        }
        Ok(NodeConfig {
            versions: Default::default(),
            name,
            listen_address,
            advertised_address,
            failure_domain,
            ..NodeConfig::default()
        })
    }
}

impl NodeArguments {
    pub fn run(mut self, kind: NodeKind) -> Result<()> {
        let file_options = self.node_config.as_deref().map(read_toml).transpose()?;
        let options = self.node.merge(file_options.unwrap_or_default());
        let mut node =
            options.to_config(kind, &rustix::system::uname().nodename().to_string_lossy())?;
        node.versions.newest += u16::from(self.test_next_protocol);
        let data_directory = options.data_directory.context("--data-dir is required")?;
        check_role(&data_directory, kind)?;
        let cluster = self.cluster.load_config()?;
        let marker = FoundingMarker::new(&self.cluster.config_directory, cluster.cluster_id);
        node.is_cluster_founded = marker.exists();
        let network = self.cluster.create_reloading_network(Role::NODE)?;
        self.daemon.metrics_address = self.daemon.metrics_address.or(options.metrics_listen);
        let role = if kind == NodeKind::Storage { "storage" } else { "metadata" };
        self.daemon.run_daemon(role, async |runtime| {
            tracing::info!(?kind, ?node, ?data_directory, cluster = %cluster.cluster_id, "starting");
            if kind == NodeKind::Metadata && !cluster.metadata_addresses.contains(&node.advertised_address) {
                tracing::info!(
                    "the advertised address is not in metadata_addresses, so this node joins a \
                     running cluster and does not take part in founding it"
                );
            }
            rustix::process::umask(rustix::fs::Mode::from_raw_mode(PRIVATE_UMASK));
            let disk = SystemDisk::open(&data_directory)?;
            node.hardware = describe_hardware(&data_directory);
            let platform = NodePlatform { runtime, network, disk: disk.clone() };
            // Everything acknowledged is durable, so the process exits without stopping the node.
            if kind == NodeKind::Storage {
                let node = ManuallyDrop::new(start_storage_node(platform, cluster, node).await?);
                tokio::spawn(record_activation(node.get_cluster().clone(), disk));
                return serve_until_signal().await;
            }
            let node = ManuallyDrop::new(start_metadata_node(platform, cluster, node).await?);
            tokio::spawn(record_activation(node.get_cluster().clone(), disk));
            tokio::spawn(marker.record_founding(node.get_cluster().clone()));
            serve_until_signal().await?;
            node.hand_over_leadership().await;
            Ok(())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_default_to_each_other() {
        for (listen, advertise, expected) in [
            (None, None, Some(("0.0.0.0:7500", "host:7500"))),
            (Some("0.0.0.0:1"), None, Some(("0.0.0.0:1", "host:1"))),
            (Some("127.0.0.1:1"), None, Some(("127.0.0.1:1", "127.0.0.1:1"))),
            (None, Some("Other:2"), Some(("0.0.0.0:2", "other:2"))),
            (None, Some("0.0.0.0:2"), None),
        ] {
            let [listen, advertise] = [listen, advertise].map(|text| text.map(String::from));
            let options = NodeOptions { listen, advertise, ..NodeOptions::default() };
            let config = options.to_config(NodeKind::Storage, "host").ok();
            let addresses = config
                .as_ref()
                .map(|config| (&*config.listen_address, &*config.advertised_address));
            assert_eq!(addresses, expected);
        }
    }
}
