//! The processes of a local cluster and their addresses.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;

use anyhow::{Context, Result};
use clap::value_parser;
use serde::{Deserialize, Serialize};

use crate::config::SettingOverride;
use crate::status::format_lowercase;

/// Below the kernel's range of ephemeral ports.
const PORTS: Range<u16> = 20_000..32_768;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct UpOptions {
    /// [default: 8; an existing cluster keeps its nodes and grows to this count]
    #[arg(long = "storage-nodes", value_name = "COUNT", value_parser = value_parser!(u16).range(3..=1000))]
    pub storage_node_count: Option<u16>,
    /// [default: 3]
    #[arg(long = "metadata-nodes", value_name = "COUNT", value_parser = value_parser!(u16).range(1..=64))]
    pub metadata_node_count: Option<u16>,
    /// [default: 2]
    #[arg(long = "mounts", value_name = "COUNT", value_parser = value_parser!(u16).range(0..=1000))]
    pub mount_count: Option<u16>,
    /// Change a setting, such as node_out_timeout=2s; it is kept for later restarts
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub overrides: Vec<SettingOverride>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum ProcessRole {
    Metadata,
    Storage,
    Mount,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcessEntry {
    pub role: ProcessRole,
    pub index: usize,
    /// Unused by a mount.
    pub address: SocketAddr,
    pub metrics_address: SocketAddr,
}

impl ProcessEntry {
    pub fn get_name(&self) -> String {
        format!("{}-{}", format_lowercase(self.role), self.index)
    }

    pub fn is_mount(&self) -> bool {
        self.role == ProcessRole::Mount
    }
}

#[derive(Serialize, Deserialize)]
pub struct Layout {
    /// Each cluster has its own loopback address, so no other cluster takes one of its ports,
    /// neither during the start nor while a process is stopped.
    host: Ipv4Addr,
    next_port: u16,
    pub processes: Vec<ProcessEntry>,
}

impl Layout {
    pub fn create(options: &UpOptions) -> Result<Self> {
        let [second, third, fourth] = [(); 3].map(|()| rand::random_range(2..255));
        let host = Ipv4Addr::new(127, second, third, fourth);
        let mut layout = Self { host, next_port: PORTS.start, processes: Vec::new() };
        layout.grow(&UpOptions {
            storage_node_count: options.storage_node_count.or(Some(8)),
            metadata_node_count: options.metadata_node_count.or(Some(3)),
            mount_count: options.mount_count.or(Some(2)),
            overrides: Vec::new(),
        })?;
        Ok(layout)
    }

    pub fn grow(&mut self, options: &UpOptions) -> Result<()> {
        for (role, count) in [
            (ProcessRole::Metadata, options.metadata_node_count),
            (ProcessRole::Storage, options.storage_node_count),
            (ProcessRole::Mount, options.mount_count),
        ] {
            for _ in self.iterate_processes(role).count()..count.unwrap_or(0).into() {
                self.add_process(role)?;
            }
        }
        Ok(())
    }

    pub fn add_process(&mut self, role: ProcessRole) -> Result<ProcessEntry> {
        let (address, metrics_address) = (self.allocate_address()?, self.allocate_address()?);
        let index = self.iterate_processes(role).count();
        let entry = ProcessEntry { role, index, address, metrics_address };
        self.processes.push(entry.clone());
        Ok(entry)
    }

    pub fn iterate_processes(&self, role: ProcessRole) -> impl Iterator<Item = &ProcessEntry> {
        self.processes.iter().filter(move |entry| entry.role == role)
    }

    pub fn find_process(&self, name: &str) -> Result<ProcessEntry> {
        let entry = self.processes.iter().find(|entry| entry.get_name().eq_ignore_ascii_case(name));
        entry.cloned().with_context(|| {
            let names: Vec<_> = self.processes.iter().map(ProcessEntry::get_name).collect();
            format!("no process is named {name:?}; the names are {}", names.join(", "))
        })
    }

    fn allocate_address(&mut self) -> Result<SocketAddr> {
        let mut addresses =
            (self.next_port..PORTS.end).map(|port| SocketAddr::from((self.host, port)));
        let address = addresses.find(|address| TcpListener::bind(address).is_ok());
        let address =
            address.with_context(|| format!("cannot listen on any port of {}", self.host))?;
        self.next_port = address.port() + 1;
        Ok(address)
    }
}
