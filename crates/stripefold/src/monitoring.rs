//! The Prometheus endpoint of a long-running process.

use std::io::ErrorKind;
use std::net::{SocketAddr, TcpListener};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use metrics_exporter_prometheus::PrometheusBuilder;

const ADDRESS_TIMEOUT: Duration = Duration::from_secs(5);
const ADDRESS_RETRY_DELAY: Duration = Duration::from_millis(50);
const PROCESS_METRICS_INTERVAL: Duration = Duration::from_secs(5);
const HISTOGRAM_BUCKETS: [f64; 18] = [
    25e-6, 50e-6, 100e-6, 250e-6, 500e-6, 1e-3, 2.5e-3, 5e-3, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5,
    1.0, 2.5, 5.0, 10.0,
];

/// Counters of rare events. They start at 0, since `increase()` misses a series' first value.
pub fn list_event_counters(role: &str) -> &'static [&'static str] {
    match role {
        "metadata" => &[
            "stripefold_controller_identity_replacements_total",
            "stripefold_dropped_log_lines_total",
            "stripefold_metadata_cold_repacked_bytes_total",
            "stripefold_metadata_compression_saved_bytes_total",
            "stripefold_metadata_expired_files_total",
            "stripefold_metadata_expiry_failures_total",
            "stripefold_metadata_file_lease_waits_total",
            "stripefold_metadata_materialized_records_total",
            "stripefold_metadata_pack_failures_total",
            "stripefold_metadata_packed_bytes_total",
            "stripefold_metadata_repack_failures_total",
            "stripefold_metadata_repacked_bytes_total",
            "stripefold_metadata_revocation_timeouts_total",
            "stripefold_metadata_snapshot_failures_total",
            "stripefold_metadata_unconfirmed_deletions_total",
            "stripefold_raft_campaigns_total",
            "stripefold_raft_divergent_replicas_total",
            "stripefold_raft_elections_won_total",
            "stripefold_raft_late_commits_total",
            "stripefold_raft_snapshots_sent_total",
            "stripefold_rpc_server_refused_requests_total",
            "stripefold_rpc_server_rejected_connections_total",
        ],
        "storage" => &[
            "stripefold_dropped_log_lines_total",
            "stripefold_rpc_server_refused_requests_total",
            "stripefold_rpc_server_rejected_connections_total",
            "stripefold_storage_clustered_bytes_total",
            "stripefold_storage_compacted_segments_total",
            "stripefold_storage_rebuild_read_bytes_total",
            "stripefold_storage_repaired_fragments_total",
            "stripefold_storage_scrubbed_bytes_total",
        ],
        "mount" => &[
            "stripefold_dropped_log_lines_total",
            "stripefold_client_damaged_fragments_total",
            "stripefold_client_decoded_reads_total",
            "stripefold_client_deferred_creates_total",
            "stripefold_client_disk_cache_errors_total",
            "stripefold_client_disk_cache_hits_total",
            "stripefold_client_disk_cache_misses_total",
            "stripefold_client_disk_cache_skipped_bytes_total",
            "stripefold_client_expired_sessions_total",
            "stripefold_client_lock_requests_total",
            "stripefold_client_log_batches_total",
            "stripefold_client_log_replays_total",
            "stripefold_client_logged_changes_total",
            "stripefold_client_lost_operations_total",
            "stripefold_client_prefetched_directories_total",
            "stripefold_client_prefetched_files_total",
            "stripefold_client_reserve_writes_total",
            "stripefold_client_revoked_leases_total",
            "stripefold_client_shared_bytes_total",
            "stripefold_client_staging_refusals_total",
            "stripefold_client_unbuffered_writes_total",
            "stripefold_client_write_failures_total",
            "stripefold_fuse_delayed_walks_total",
            "stripefold_fuse_directory_aliases_total",
            "stripefold_fuse_helper_calls_total",
            "stripefold_fuse_repeated_changes_total",
            "stripefold_fuse_slow_operations_total",
        ],
        "gateway" => {
            &["stripefold_dropped_log_lines_total", "stripefold_gateway_abandoned_uploads_total"]
        }
        _ => &[],
    }
}

/// Must be called within a Tokio runtime.
pub fn serve_metrics(address: SocketAddr, role: &'static str) -> Result<()> {
    // After `umount` the previous process releases the address asynchronously.
    let deadline = Instant::now() + ADDRESS_TIMEOUT;
    while TcpListener::bind(address).is_err_and(|error| error.kind() == ErrorKind::AddrInUse)
        && Instant::now() < deadline
    {
        std::thread::sleep(ADDRESS_RETRY_DELAY);
    }
    PrometheusBuilder::new()
        .with_http_listener(address)
        .set_buckets(&HISTOGRAM_BUCKETS)?
        .install()
        .with_context(|| format!("cannot serve metrics on {address}"))?;
    let labels = [("role", role), ("version", env!("CARGO_PKG_VERSION"))];
    metrics::gauge!("stripefold_build_info", &labels).set(1);
    list_event_counters(role).iter().for_each(|name| metrics::counter!(*name).increment(0));
    let collector = metrics_process::Collector::default();
    collector.describe();
    std::thread::Builder::new().name("process-metrics".to_owned()).spawn(move || {
        loop {
            collector.collect();
            std::thread::sleep(PROCESS_METRICS_INTERVAL);
        }
    })?;
    Ok(())
}
