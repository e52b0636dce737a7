//! `stripefold admin fsck`: a read-only check of the namespace and of every stripe.
//!
//! The cluster can be in use. A pass over the namespace is not a snapshot, so an inconsistency is
//! reported only if consecutive passes all find it.

use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use stripefold_client::wait_for_removals;
use stripefold_protocol::ShardId;
use stripefold_protocol::metadata::{GetShardStatistics, ScanInodes};
use stripefold_protocol::timing::MAX_USAGE_DELAY;
use stripefold_rpc::ClusterClient;
use stripefold_scratch::{Scratch, ScratchMap};
use stripefold_stripes::{ReferenceAudit, audit_references};

use super::data_check::DataCheck;
use super::link_check::LinkChecker;
use super::reader::ClusterReader;
use super::request_pool::RequestPool;
use super::tree_walk::TreeWalk;
use super::usage_check::is_usage_counted;
use super::{call_leader, create_progress_bar, restart_progress_bar};

const PASS_COUNT: u32 = 3;

struct PassResult {
    errors: ScratchMap<String>,
    directory_count: u64,
    file_count: u64,
}

pub async fn check_cluster(
    reader: &ClusterReader<'_>,
    scratch: &Scratch,
    should_read_stripes: bool,
) -> Result<()> {
    let progress = &create_progress_bar("inodes", 0);
    let pool = &RequestPool::new(reader.cluster.get_map().shard_count)?;
    let data = DataCheck::new(reader, pool, scratch, progress, should_read_stripes);
    let PassResult { mut errors, directory_count, file_count } =
        run_pass(reader, pool, scratch, progress, Some(&data), None).await?;
    for pass_number in 2..=PASS_COUNT {
        if !errors.is_empty() {
            // The inodes of a removed tree have links and no reachable name until they are deleted.
            wait_for_removals(reader.cluster).await?;
            tokio::time::sleep(MAX_USAGE_DELAY / (PASS_COUNT - 1)).await;
            let previous_errors = std::mem::replace(&mut errors, scratch.create_map());
            let repeated_errors = (pass_number == PASS_COUNT).then_some(&previous_errors);
            let pass = run_pass(reader, pool, scratch, progress, None, repeated_errors).await?;
            for error in pass.errors.iterate_keys() {
                let error = error?;
                if previous_errors.contains_key(&error)? {
                    errors.insert(&error, &())?;
                }
            }
            errors.flush()?;
        }
    }
    for error in errors.iterate_keys() {
        print_line!("namespace error: {}", error?);
    }
    let (stripe_count, degraded_count) = data.count_stripes()?;
    print_line!(
        "Checked {directory_count} directories, {file_count} files and {stripe_count} stripes"
    );
    print_line!(
        "{} namespace errors, {} unreadable files, {degraded_count} degraded stripes",
        errors.count_rows(),
        data.unreadable_file_count.load(Relaxed)
    );
    ensure!(errors.is_empty() && !data.has_finding.load(Relaxed), "the file system is damaged");
    Ok(())
}

async fn run_pass(
    reader: &ClusterReader<'_>,
    pool: &RequestPool,
    scratch: &Scratch,
    progress: &ProgressBar,
    data: Option<&DataCheck<'_>>,
    repeated_errors: Option<&ScratchMap<String>>,
) -> Result<PassResult> {
    let cluster = reader.cluster;
    let shard_count = cluster.get_map().shard_count;
    let (mut inode_count, mut shard_errors) = (0, Vec::new());
    for shard in (0..shard_count).map(ShardId) {
        let statistics = call_leader(cluster, shard, &GetShardStatistics { shard }).await;
        let statistics = statistics.with_context(|| format!("cannot read shard {shard}"))?;
        inode_count += statistics.inode_count;
        ensure!(!statistics.needs_repair, "shard {shard} needs `stripefold admin repair` first");
        if let count @ 1.. = statistics.miscounted_stripe_count {
            shard_errors.push(format!(
                "shard {shard} keeps {count} stripes whose reference count was wrong"
            ));
        }
    }
    let should_check_usage = is_usage_counted(cluster).await?;
    let audit = audit_references(cluster, scratch).await.context("cannot read the references")?;
    if let Some(data) = data {
        data.check_images(&audit).await?;
    }
    let ReferenceAudit {
        mut errors,
        lazy_directories,
        pending_link_counts,
        attachments,
        materialized_inodes,
        ..
    } = audit;
    shard_errors.iter().try_for_each(|error| errors.insert(error, &()))?;
    let links = LinkChecker::new(scratch, shard_count, pending_link_counts, errors);
    let walk = TreeWalk {
        reader,
        pool,
        scratch,
        data,
        should_check_usage,
        repeated_errors,
        progress,
        links: &links,
        lazy_directories,
    };
    restart_progress_bar(progress, "inodes", inode_count);
    walk.walk_tree().await?;
    links.flush_names()?;
    pool.visit_shards(shard_count, async |shard| scan_inodes(cluster, shard, &links).await)?;
    let suspects = links.take_suspects(scratch)?;
    walk.visit_missed_inodes(&suspects).await?;
    let (directory_count, file_count) = links.finish_entries()?;
    links.check_suspects(&suspects)?;
    if let Some(data) = data {
        data.report_damaged_trees(&attachments, &materialized_inodes, &links)?;
        data.check_files(&links).await?;
    }
    progress.finish_and_clear();
    Ok(PassResult { errors: links.into_errors()?, directory_count, file_count })
}

async fn scan_inodes(cluster: &ClusterClient, shard: ShardId, links: &LinkChecker) -> Result<()> {
    let mut request = ScanInodes { shard, after: None };
    loop {
        let inodes = call_leader(cluster, shard, &request).await?.value;
        inodes.iter().try_for_each(|inode| links.check_inode(inode))?;
        let Some(last) = inodes.last() else { return Ok(()) };
        request.after = Some(last.id);
    }
}
