//! Cluster settings: the `[settings]` table of the cluster file.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use crate::controller::Hardware;
use crate::{
    Address, ClusterId, MAX_FRAGMENT_COUNT, MAX_FRAGMENT_LENGTH, MAX_INLINE_LENGTH,
    MIN_PARITY_COUNT,
};

/// What every process needs to join a cluster.
#[derive(Clone, Debug)]
pub struct ClusterConfig {
    pub cluster_id: ClusterId,
    /// The metadata nodes that found the cluster. Any live one is enough to join it later.
    pub metadata_addresses: Vec<Address>,
    pub settings: Settings,
}

/// What distinguishes one metadata or storage node from the others.
#[derive(Clone, Debug, Default)]
pub struct NodeConfig {
    pub name: String,
    pub listen_address: Address,
    pub advertised_address: Address,
    pub failure_domain: String,
    pub hardware: Option<Hardware>,
    /// Only tests of upgrades change these.
    pub versions: crate::ProtocolVersions,
    /// The cluster is known to have been founded, so an empty disk is no reason to found it.
    pub is_cluster_founded: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    // Cluster layout.
    /// Unset: 4+2 below 48 storage nodes and 8+3 from there.
    pub erasure_code: Option<ErasureCode>,
    /// Shards at founding. Unset: 2 per metadata node.
    pub shard_count: Option<u16>,
    /// Replicas per Raft group. Unset: 5 with at least 5 metadata nodes, otherwise 3.
    pub metadata_replica_count: Option<u8>,
    /// How long a node is down before its data is rebuilt elsewhere.
    #[serde(with = "humantime_serde")]
    pub node_out_timeout: Duration,

    // Raft.
    /// Silence of a leader after which its followers start an election.
    #[serde(with = "humantime_serde")]
    pub election_timeout: Duration,
    /// A leader answers reads without a round trip while its followers' leases last. It is off
    /// because a leader whose clock has stopped would answer from old state. Turn it on only if no
    /// clock can stop or run 20% apart from another (journal/leader-lease-reads.md).
    pub leader_lease_reads: bool,
    /// Only tests set it, to log short write sets in parts too.
    #[serde(skip)]
    pub write_set_split_length: Option<usize>,
    /// From this round trip to a shard's leader on, a client collects the replicas' acknowledgements
    /// itself. That saves half a round trip and costs a message per replica (journal/early-replies.md).
    #[serde(with = "humantime_serde")]
    pub early_reply_round_trip: Duration,
    /// The applied log that a metadata node keeps, so that a returning replica needs no snapshot.
    pub raft_log_retention: ByteSize,

    // Metadata.
    /// How long a client may use its cache without a renewal.
    #[serde(with = "humantime_serde")]
    pub lease_term: Duration,
    /// Silence of a client after which it loses its locks, pins and uncommitted stripes.
    #[serde(with = "humantime_serde")]
    pub session_timeout: Duration,
    /// How long unlinked inodes and overwritten stripes stay readable.
    #[serde(with = "humantime_serde")]
    pub garbage_retention: Duration,
    /// The entry count at which a directory splits over all shards.
    pub directory_split_entries: u64,
    /// The inline bytes per second that a metadata node admits for the shards that it leads.
    pub staging_rate: ByteSize,
    /// How long a file stays unchanged before it is repacked, and the pause between two scans.
    #[serde(with = "humantime_serde")]
    pub repack_age: Duration,
    /// The bytes per second that a metadata node repacks for the shards that it leads. 0 disables that.
    pub repack_rate: ByteSize,

    // Storage.
    /// Limits the bytes that a storage node uses. Unset: the size of its file system.
    pub storage_capacity: Option<ByteSize>,
    pub segment_size: ByteSize,
    /// The time in which a storage node verifies all its fragments once.
    #[serde(with = "humantime_serde")]
    pub scrub_interval: Duration,
    /// The bytes per second that a storage node rebuilds even if that slows its clients down.
    pub min_rebuild_rate: ByteSize,
    /// A storage node clusters its log by slot, and does background I/O in long transfers between client
    /// requests. That makes a rebuild on rotating disks 3.5 times as fast, but writes all data twice,
    /// which gains nothing on SSDs. Unset: on if the device reports a rotation rate. Set it for hard disks
    /// behind a RAID controller or hypervisor that hides the rate (journal/rotating-disks.md).
    pub rotating_disks: Option<bool>,

    // Client data path.
    /// Data up to this length travels in its commit, and the shard's leader packs it into stripes.
    pub inline_limit: ByteSize,
    /// A short stripe uses a smaller k so that its fragments have at least this length.
    pub min_fragment_size: ByteSize,
    /// Limits a client's written but uncommitted bytes.
    pub write_buffer_size: ByteSize,
    /// Limits a client's prefetched bytes. 0 disables readahead.
    pub read_ahead_size: ByteSize,
    /// Limits the small stripes that a client keeps after writing them. 0 disables that cache.
    pub written_cache_size: ByteSize,
    /// Limits the bytes of small files that a client keeps for other clones of the same tree.
    pub clone_cache_size: ByteSize,
    /// Each mount caches file data in a subdirectory of this. Unset by default, since it needs a local
    /// disk. Set it where mounts read the same files again after a remount, or more files than their
    /// memory holds (journal/disk-cache.md).
    pub disk_cache_directory: Option<PathBuf>,
    /// Limits the disk cache of each mount.
    pub disk_cache_size: ByteSize,

    // Client namespace.
    /// Limits a client's cached names, attributes and extent maps.
    pub metadata_cache_size: ByteSize,
    /// In an owned tree, most changes of names and attributes return before their commit. Turn it off
    /// if each must be durable when it returns (journal/operation-log.md).
    pub exclusive_leases: bool,
    /// How long a file system call retries before it fails with `EIO`.
    #[serde(with = "humantime_serde")]
    pub request_timeout: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            erasure_code: None,
            shard_count: None,
            metadata_replica_count: None,
            node_out_timeout: Duration::from_secs(60),

            election_timeout: Duration::from_millis(350),
            leader_lease_reads: false,
            early_reply_round_trip: Duration::from_micros(500),
            raft_log_retention: ByteSize::mib(256),

            lease_term: Duration::from_secs(5),
            session_timeout: Duration::from_secs(30),
            garbage_retention: Duration::from_secs(60),
            directory_split_entries: 8192,
            staging_rate: ByteSize::mib(64),
            repack_age: Duration::from_secs(600),
            repack_rate: ByteSize::mib(8),

            storage_capacity: None,
            segment_size: ByteSize::mib(64),
            scrub_interval: Duration::from_secs(14 * 24 * 3600),
            min_rebuild_rate: ByteSize::mib(10),
            rotating_disks: None,
            write_set_split_length: None,

            inline_limit: ByteSize::kib(64),
            min_fragment_size: ByteSize::kib(16),
            write_buffer_size: ByteSize::mib(128),
            read_ahead_size: ByteSize::mib(64),
            written_cache_size: ByteSize::mib(32),
            clone_cache_size: ByteSize::mib(256),
            disk_cache_directory: None,
            disk_cache_size: ByteSize::gib(10),

            metadata_cache_size: ByteSize::mib(128),
            exclusive_leases: true,
            request_timeout: Duration::from_secs(20),
        }
    }
}

impl Settings {
    /// Returns a message that names the first setting with an unusable value.
    pub fn validate(&self) -> Result<(), String> {
        let durations = [
            ("node_out_timeout", self.node_out_timeout),
            ("election_timeout", self.election_timeout),
            ("lease_term", self.lease_term),
            ("session_timeout", self.session_timeout),
            ("garbage_retention", self.garbage_retention),
            ("repack_age", self.repack_age),
            ("scrub_interval", self.scrub_interval),
            ("request_timeout", self.request_timeout),
        ];
        for (name, value) in durations {
            check_range(name, value, Duration::from_millis(50), Duration::from_secs(1 << 25))?;
        }
        check_range(
            "raft_log_retention",
            self.raft_log_retention,
            ByteSize::kib(16),
            ByteSize::gib(16),
        )?;
        check_range("shard_count", self.shard_count.unwrap_or(2), 2, 1024)?;
        check_range("metadata_replica_count", self.metadata_replica_count.unwrap_or(3), 1, 7)?;
        check_range("directory_split_entries", self.directory_split_entries, 2, 16_384)?;
        check_range("min_rebuild_rate", self.min_rebuild_rate, ByteSize::mib(1), ByteSize::tib(1))?;
        if self.repack_rate != ByteSize(0) {
            check_range("repack_rate", self.repack_rate, ByteSize::kib(64), ByteSize::tib(1))?;
        }
        let storage_capacity = self.storage_capacity.unwrap_or(ByteSize::tib(1));
        check_range("storage_capacity", storage_capacity, ByteSize::mib(4), ByteSize::pib(1))?;
        let cache_size = self.metadata_cache_size;
        check_range("metadata_cache_size", cache_size, ByteSize::kib(4), ByteSize::tib(1))?;
        check_range("segment_size", self.segment_size, ByteSize::mib(2), ByteSize::gib(1))?;
        check_range(
            "inline_limit",
            self.inline_limit,
            ByteSize(0),
            ByteSize(MAX_INLINE_LENGTH as u64),
        )?;
        check_range(
            "min_fragment_size",
            self.min_fragment_size,
            ByteSize(1),
            ByteSize(MAX_FRAGMENT_LENGTH.into()),
        )?;
        check_range("clone_cache_size", self.clone_cache_size, ByteSize(0), ByteSize::tib(1))?;
        check_range("written_cache_size", self.written_cache_size, ByteSize(0), ByteSize::tib(1))?;
        check_range("disk_cache_size", self.disk_cache_size, ByteSize::mib(2), ByteSize::tib(1))?;
        if let Some(path) = self.disk_cache_directory.as_ref().filter(|path| path.is_relative()) {
            return Err(format!("setting disk_cache_directory is {path:?}, but must be absolute"));
        }
        check_range("read_ahead_size", self.read_ahead_size, ByteSize(0), ByteSize::tib(1))?;
        check_range("write_buffer_size", self.write_buffer_size, ByteSize::mib(1), ByteSize::tib(1))
    }

    /// A lease never outlasts its session.
    pub fn get_effective_lease_term(&self) -> Duration {
        self.lease_term.min(self.session_timeout)
    }

    /// A mutation can wait a whole lease term for a dead holder.
    pub fn get_mutation_timeout(&self) -> Duration {
        self.request_timeout.max(2 * self.get_effective_lease_term())
    }

    /// How long a mutation may wait in its leader, and then again for another shard. Both waits must
    /// end before a lock of its sender can pass on.
    pub fn get_max_mutation_delay(&self) -> Duration {
        (self.session_timeout / 4).max(Duration::from_secs(2))
    }
}

fn check_range<T: PartialOrd + fmt::Debug>(
    name: &str,
    value: T,
    min: T,
    max: T,
) -> Result<(), String> {
    if value < min || value > max {
        return Err(format!("setting {name} is {value:?}, but must be from {min:?} to {max:?}"));
    }
    Ok(())
}

/// k data and m parity fragments, written as `4+2`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct ErasureCode {
    pub data_count: u8,
    pub parity_count: u8,
}

impl ErasureCode {
    pub fn get_width(self) -> usize {
        usize::from(self.data_count) + usize::from(self.parity_count)
    }
}

impl FromStr for ErasureCode {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = || {
            let (data, parity) = text.split_once('+')?;
            Some(Self {
                data_count: data.trim().parse().ok()?,
                parity_count: parity.trim().parse().ok()?,
            })
        };
        let is_valid = |code: &Self| {
            code.data_count >= 1
                && code.parity_count >= MIN_PARITY_COUNT
                && code.get_width() <= MAX_FRAGMENT_COUNT
        };
        parse().filter(is_valid).ok_or_else(|| {
            format!("erasure code {text:?} must be k+m with k >= 1, m >= {MIN_PARITY_COUNT} and k + m <= {MAX_FRAGMENT_COUNT}")
        })
    }
}

impl TryFrom<String> for ErasureCode {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<ErasureCode> for String {
    fn from(code: ErasureCode) -> Self {
        code.to_string()
    }
}

impl fmt::Display for ErasureCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}+{}", self.data_count, self.parity_count)
    }
}
