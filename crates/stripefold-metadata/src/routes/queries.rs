//! Routes that read names, inodes, extents and the state of a shard.

use std::sync::Arc;

use stripefold_protocol::clients::DirectoryLoad;
use stripefold_protocol::metadata::*;
use stripefold_protocol::{Entry, Error, Inode, InodeId, Peer, Result};
use stripefold_shard::{Exposure, Prefetch, Reader, collect_reads};

use super::registry::{Routes, check_length};
use crate::inline_budget::InlineBudget;
use crate::leader::{HandOverFileLeases, Leader, fall_back_to_image};
use crate::stripe_states::{read_file_digests, read_stripe_states};

async fn look_up_name(
    leader: Arc<Leader>,
    peer: Peer,
    Lookup { directory, name, cache, is_prefetch, .. }: Lookup,
    should_lease: bool,
) -> Result<Versioned<(Option<FoundEntry>, bool)>> {
    leader.reads.record_load(directory, DirectoryLoad::ONE_READ);
    let unstored =
        leader.find_unstored_entry(peer, || Prefetch::Name(directory, name.clone())).await?;
    let query_leader = leader.clone();
    let read_entry = move |reader: Reader<'_>| {
        query_leader.check_no_logged_changes(reader, directory, cache)?;
        let result = reader.look_up(directory, name.clone());
        let Exposure { value: found, index } =
            fall_back_to_image(reader, result, unstored.as_deref(), |inode, _| {
                let (entry, inode) = (Entry { inode: inode.id, kind: inode.kind }, Some(inode));
                Exposure { value: Some(FoundEntry { entry, inode, is_hidden: false }), index: 0 }
            })?;
        let inodes = found.iter().flat_map(|found| &found.inode);
        let is_leased = query_leader.admit_inode_read(reader, inodes, cache, should_lease)?;
        Ok(Exposure { value: (found, is_leased), index })
    };
    let entry = match is_prefetch {
        true => leader.query_in_background(read_entry).await,
        false => leader.query(read_entry).await,
    };
    let entry = leader.order_after_revocations(cache, entry).await?;
    let mark_hidden = |(found, _): &mut (Option<FoundEntry>, bool)| {
        found.iter_mut().for_each(|found| found.is_hidden = true);
    };
    leader.expose_entries(directory, entry, mark_hidden).await
}

#[derive(Clone, Copy, PartialEq)]
enum InodeReadMode {
    Plain,
    WithLease,
    /// See [`GetStoredInodes`].
    ForWriting,
}

async fn read_inodes(
    leader: Arc<Leader>,
    peer: Peer,
    GetInodes { inodes: ids, cache, .. }: GetInodes,
    mode: InodeReadMode,
) -> Result<Versioned<(Vec<Option<Inode>>, bool)>> {
    check_length("inodes", ids.len(), MAX_PAGE_LENGTH)?;
    let unstored = match mode {
        InodeReadMode::ForWriting => Vec::new(),
        _ => leader.find_unstored_inodes(peer, &ids).await?,
    };
    let (query_leader, should_lease) = (leader.clone(), mode == InodeReadMode::WithLease);
    let query = leader.query(move |reader| {
        let inodes = collect_reads(ids.iter().enumerate().map(|(index, id)| {
            if mode == InodeReadMode::ForWriting {
                reader.check_materialized(&Prefetch::Links(*id))?;
            }
            let entry = unstored.get(index).and_then(Option::as_deref);
            fall_back_to_image(reader, reader.read_inode(*id), entry, |inode, _| Some(inode))
        }))?;
        let is_leased =
            query_leader.admit_inode_read(reader, inodes.iter().flatten(), cache, should_lease)?;
        Ok((inodes, is_leased))
    });
    let mut reply = query.await?;
    if peer.scope.root != InodeId::ROOT {
        Box::pin(leader.node.guard.redact_ancestors(peer.scope, &mut reply.value.0)).await?;
    }
    Ok(reply)
}

async fn read_cluster_time(leader: Arc<Leader>) -> Result<SlewedTime> {
    leader.confirm_leadership().await.map(|()| leader.node.clock.define_cluster_time())
}

pub fn add_query_routes(routes: &mut Routes<'_>) {
    let shards = routes.shards.clone();
    routes.router.route(move |_, request: HandOverFileLeases| {
        let now = shards.member.get_cluster().get_runtime().now();
        std::future::ready(Ok(shards.resources.recent_file_leases.hand_over_leases(&request, now)))
    });
    routes.add(
        |request: &Lookup| request.shard,
        |leader, peer, request| async move {
            Ok(look_up_name(leader, peer, request, false).await?.map_value(|(found, _)| found))
        },
    );
    routes.add(
        |request: &LookupAndLease| request.0.shard,
        |leader, peer, request| look_up_name(leader, peer, request.0, true),
    );
    routes.add(
        |request: &WaitForRevocations| request.shard,
        |leader, _, WaitForRevocations { directory, index, .. }| async move {
            leader.confirm_leadership().await?;
            leader.wait_for_directory_revocations(directory, index).await
        },
    );
    routes.add(
        |request: &GetInodes| request.shard,
        |leader, peer, request| async move {
            let reply = read_inodes(leader, peer, request, InodeReadMode::Plain).await?;
            Ok(reply.map_value(|(inodes, _)| inodes))
        },
    );
    routes.add(
        |request: &GetStoredInodes| request.0.shard,
        |leader, peer, request| async move {
            let reply = read_inodes(leader, peer, request.0, InodeReadMode::ForWriting).await?;
            Ok(reply.map_value(|(inodes, _)| inodes))
        },
    );
    routes.add(
        |request: &GetInodesAndLease| request.0.shard,
        |leader, peer, request| read_inodes(leader, peer, request.0, InodeReadMode::WithLease),
    );
    routes.add(
        |request: &GetPartitionReport| request.shard,
        |leader, _, request| leader.report_partition(request),
    );
    routes.add(
        |request: &GatherPartitionReports| request.shard,
        |leader, _, request| leader.gather_reports(request),
    );
    routes.add(
        |_: &ReadClock| InodeId::ROOT.get_shard(),
        |leader, _, _| async move { Ok(read_cluster_time(leader).await?.time) },
    );
    routes.add(
        |_: &ReadSlewedClock| InodeId::ROOT.get_shard(),
        |leader, _, _| read_cluster_time(leader),
    );
    let budget = Arc::<InlineBudget>::default();
    let runtime = routes.shards.member.get_cluster().get_runtime().clone();
    routes.add(
        |request: &GetExtents| request.inode.get_shard(),
        move |leader, _, request| {
            let (budget, runtime) = (budget.clone(), runtime.clone());
            async move {
                leader
                    .query(move |reader| budget.read_extents(reader, &request, runtime.now()))
                    .await
            }
        },
    );
    routes.add(
        |request: &GetErasureVersion| request.inode.get_shard(),
        |leader, _, GetErasureVersion { inode }| async move {
            leader.query(move |reader| reader.get_erasure_version(inode)).await
        },
    );
    routes.add(
        |request: &ListChangedRanges| request.inode.get_shard(),
        |leader, _, request| async move {
            leader.query_in_pool(move |reader| reader.list_changed_ranges(&request)).await
        },
    );
    routes.add(
        |request: &ReadDirectory| request.shard,
        |leader, peer, request| async move {
            let image_page = leader.find_image_page(peer, &request).await?;
            let (directory, cache, pool_leader) =
                (request.directory, request.cache, leader.clone());
            leader.reads.record_load(directory, DirectoryLoad::ONE_READ);
            let page = leader.query_in_pool(move |reader| {
                pool_leader.check_no_logged_changes(reader, directory, cache)?;
                let page = match &image_page {
                    Some(image_page) => reader.read_lazy_directory(&request, image_page),
                    None => reader.read_directory(&request),
                };
                if matches!(page, Err(Error::Conflict)) {
                    pool_leader.suspend_reservations(directory);
                }
                page
            });
            let page = leader.order_after_revocations(cache, page.await).await?;
            let mark_hidden = |page: &mut DirectoryPage| {
                page.entries.iter_mut().for_each(|(_, found)| found.is_hidden = true);
            };
            leader.expose_entries(directory, page, mark_hidden).await
        },
    );
    routes.add(
        |request: &ReadTree| request.shard,
        |leader, peer, request| async move {
            check_length("directories", request.directories.len(), MAX_BATCH_LENGTH)?;
            leader.read_tree(peer.scope, request).await
        },
    );
    routes.add(
        |request: &RecordAccesses| request.shard,
        |leader, peer, request| async move {
            peer.scope.check_writable()?;
            check_length("accesses", request.accesses.len(), MAX_BATCH_LENGTH)?;
            leader.record_accesses(request.accesses).await
        },
    );
    routes.add(
        |request: &ListAccessTimes| request.session.shard,
        |leader, peer, ListAccessTimes { session, after_index }| async move {
            leader.authorize(session.id, peer.certificate_id).await?;
            leader
                .query_in_pool(move |reader| reader.list_access_times(session.id, after_index))
                .await
        },
    );
    routes.add(
        |request: &GetXattrs| request.inode.get_shard(),
        |leader, peer, request| async move { leader.query_xattrs(peer, request.inode).await },
    );
    routes.add(
        |request: &ListXattrNames| request.inode.get_shard(),
        |leader, peer, request| async move {
            let xattrs = leader.query_xattrs(peer, request.inode).await?;
            Ok(xattrs.map_value(|xattrs| xattrs.into_iter().map(|(name, _)| name).collect()))
        },
    );
    routes.add(
        |request: &DeleteRemovedTree| request.shard,
        |leader, _, request| leader.delete_removed_tree(request.root),
    );
    routes.add(
        |request: &GetStripeStates| request.shard,
        |leader, _, GetStripeStates { stripes, .. }| async move {
            check_length("stripes", stripes.len(), MAX_BATCH_LENGTH)?;
            let ids = stripes.clone();
            let states = leader.query_in_pool(move |reader| {
                collect_reads(ids.iter().map(|stripe| reader.get_stripe_state(*stripe)))
            });
            leader.confirm_stripe_states(&stripes, states.await?).await
        },
    );
    let shards = routes.shards.clone();
    routes.router.route(move |_, request| read_stripe_states(shards.clone(), request));
    let shards = routes.shards.clone();
    routes.router.route(move |_, request| read_file_digests(shards.clone(), request));
    routes.add(
        |request: &ScanInodes| request.shard,
        |leader, _, request| async move {
            leader.query_in_pool(move |reader| reader.scan_inodes(request.after)).await
        },
    );
    routes.add(
        |request: &GetShardStatistics| request.shard,
        |leader, _, _| async move {
            let statistics = leader.query(move |reader| Ok(reader.get_statistics())).await?.value;
            Ok(ShardStatistics { is_disk_full: leader.node.disks.is_full(), ..statistics })
        },
    );
}
