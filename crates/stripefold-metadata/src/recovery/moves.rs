//! Repeats the moves that a rollback has lost, from their records. See docs/design/repacking.md.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use stripefold_protocol::storage::ListMoveRecords;
use stripefold_protocol::{
    Error, Feature, Membership, Node, NodeId, NodeKind, Result, Stripe, StripeId, decode,
};
use stripefold_rpc::ClusterClient;
use stripefold_scratch::{Scratch, ScratchMap};
use stripefold_shard::MoveAdoption;
use stripefold_stripes::{PackStore, StripeChecker, StripeHealth};

use super::call_leader;
use super::requests::{AdoptMove, ListUnknownStripes};

const BATCH_LENGTH: usize = 256;
const MAX_CONCURRENT_NODE_COUNT: usize = 64;
const MAX_CONCURRENT_RECORD_COUNT: usize = 16;

type Records = ScratchMap<StripeId, Stripe>;

/// Call it before the repair, after which the storage nodes sweep the stripes that no shard knows.
pub async fn adopt_lost_moves(cluster: &ClusterClient, scratch: &Scratch) -> Result<()> {
    let map = cluster.get_map();
    if !map.supports(Feature::MoveRecords) {
        return Ok(());
    }
    let records = list_records(cluster, scratch).await?;
    let checker = StripeChecker::new(cluster, true).without_damage_reports();
    let (store, mut rows) = (PackStore::new(cluster.clone()), records.iterate_rows());
    loop {
        let rows: Vec<_> = rows.by_ref().take(BATCH_LENGTH).try_collect()?;
        if rows.is_empty() {
            return Ok(());
        }
        for batch in rows.chunk_by(|left, right| left.0.shard == right.0.shard) {
            let (shard, stripes) = (batch[0].0.shard, batch.iter().map(|(id, _)| *id).collect());
            if shard.0 >= map.shard_count {
                continue;
            }
            let ids = call_leader(cluster, shard, &ListUnknownStripes { shard, stripes }).await?;
            stream::iter(batch.iter().filter(|(id, _)| ids.contains(id)).map(Ok))
                .try_for_each_concurrent(MAX_CONCURRENT_RECORD_COUNT, |(_, record)| {
                    adopt_move(cluster, &checker, &store, *record)
                })
                .await?;
        }
    }
}

/// Fails if the storage nodes that do not answer can have all fragments of a record.
async fn list_records(cluster: &ClusterClient, scratch: &Scratch) -> Result<Records> {
    let (map, records) = (cluster.get_map(), Mutex::new(scratch.create_map()));
    let nodes = (map.nodes.values())
        .filter(|node| node.kind == NodeKind::Storage && node.membership != Membership::Removed);
    let listings = stream::iter(nodes).map(async |node| {
        let is_listed = node.is_up && list_node_records(cluster, node, &records).await?;
        Ok::<_, Error>((!is_listed).then_some(node.id))
    });
    let silent_nodes: BTreeSet<Option<NodeId>> =
        listings.buffer_unordered(MAX_CONCURRENT_NODE_COUNT).try_collect().await?;
    for group in &map.placement_groups {
        let holders = group.slots.iter().filter(|slot| silent_nodes.contains(&Some(slot.holder)));
        let names = Vec::from_iter(holders.map(|slot| &map.nodes[&slot.holder].name));
        if names.len() > group.code.parity_count.into() {
            return Err(Error::Unavailable(format!(
                "the storage nodes {names:?} do not answer, and can have the only records of moved \
                 files; start them, or remove them with --accept-data-loss if they are lost for good"
            )));
        }
    }
    let mut records = records.into_inner();
    records.flush().map(|()| records)
}

/// Returns false if `node` does not answer.
async fn list_node_records(
    cluster: &ClusterClient,
    node: &Node,
    records: &Mutex<Records>,
) -> Result<bool> {
    let (timeout, mut next_start) = (cluster.get_settings().request_timeout / 2, Some((0, 0)));
    while let Some(start) = next_start {
        let request = ListMoveRecords { node: node.id, start };
        let Ok((stripes, end)) = cluster.get_rpc().call(&node.address, &request, timeout).await
        else {
            return Ok(false);
        };
        stripes.iter().try_for_each(|stripe| records.lock().insert(&stripe.id, stripe))?;
        next_start = end;
    }
    Ok(true)
}

/// Replaces only stripes that are in a worse state than the copy, which can be from a failed write,
/// or partly deleted.
async fn adopt_move(
    cluster: &ClusterClient,
    checker: &StripeChecker<'_>,
    store: &PackStore,
    record: Stripe,
) -> Result<()> {
    let check_health =
        async |stripe: &Stripe| checker.check_stripe(stripe).await.map(|row| row.get_health());
    let create_error = || {
        Error::Unavailable(format!(
            "the moved files of record {} are on storage nodes that do not answer; start them, or \
             remove them with --accept-data-loss if they are lost for good",
            record.id
        ))
    };
    match check_health(&record).await? {
        StripeHealth::Intact | StripeHealth::Degraded => {}
        StripeHealth::Unavailable => return Err(create_error()),
        // A committed record lacks that many fragments only after the deletion of its stripe.
        StripeHealth::Lost => return Ok(()),
    }
    let content = decode(&store.read_move_record(record).await?)?;
    let mut request =
        AdoptMove(MoveAdoption { record, content, replaced_stripes: BTreeSet::new() });
    loop {
        // A concurrent adoption can give a file another source.
        let sources = call_leader(cluster, record.id.shard, &request).await?;
        let AdoptMove(MoveAdoption { content, replaced_stripes, .. }) = &mut request;
        let healths = try_join_all([&content.stripe].into_iter().chain(&sources).map(check_health));
        let (healths, previous_count) = (healths.await?, replaced_stripes.len());
        // The copy can have the only bytes of an unreadable source.
        if healths[0] == StripeHealth::Unavailable
            && healths[1..].iter().any(|row| *row >= healths[0])
        {
            return Err(create_error());
        }
        let worse_sources = sources.iter().zip(&healths[1..]).filter(|row| *row.1 > healths[0]);
        replaced_stripes.extend(worse_sources.map(|(source, _)| source.id));
        if replaced_stripes.len() == previous_count {
            return Ok(());
        }
    }
}
