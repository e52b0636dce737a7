//! The request handlers of a metadata node.

use std::sync::Arc;

use stripefold_protocol::clients::DirectoryLoad;
use stripefold_protocol::image::{
    FindAttachedTree, FindImageTree, FindLazyDirectory, GetImageExtents, ScanReferences,
    is_image_id,
};
use stripefold_protocol::metadata::*;
use stripefold_protocol::space::{CollectGarbage, RenewSpaceGrant, RequestStagingCredit};
use stripefold_protocol::usage::{
    CheckUsageDelivery, GetNameCounts, GetQuotaUsage, GetRetainedBytes, GetUsage, ListUsage,
    RequestQuotaCredit,
};
use stripefold_protocol::{
    Entry, Errno, Error, Inode, InodeId, Peer, Request, Result, Role, ShardId,
};
use stripefold_rpc::Router;

use crate::leader::unstored_entries::fall_back_to_image;
use crate::leader::{Leader, send_deletion};
use crate::node::Shards;
use crate::requests::{
    ChargeHolds, CountSnapshotExtents, GetMetadataSpace, GetUsageIdleTime, PushSummaries,
    PushUsage, RelayDeletion, RenewNodeSession,
};
use crate::scope_routes::grant_permitted_leases;
use crate::stripe_states::{read_image_states, read_stripe_states};
use stripefold_shard::{
    Command, ExecuteStep, Exposure, LockChange, Prefetch, Reader, Reply, collect_reads, list_page,
};

/// The methods for clients that reveal no name, and that a repair or its operator needs.
const METHODS_BEFORE_REPAIR: [u16; 3] =
    [GetImageExtents::METHOD, GetShardStatistics::METHOD, ReadClock::METHOD];

pub struct Routes<'a> {
    pub shards: &'a Arc<Shards>,
    pub router: &'a mut Router,
}

impl Routes<'_> {
    /// Routes a request that only the leader of `get_shard(request)` answers.
    pub fn add<R: Request, F>(
        &mut self,
        get_shard: fn(&R) -> ShardId,
        handle: impl Fn(Arc<Leader>, Peer, R) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<R::Response>> + Send + 'static,
    {
        let context = Arc::new((self.shards.clone(), handle));
        // The method decides and not the peer, because a mount can have a certificate of any role.
        let requires_repaired_shard =
            R::ROLES.contains(&Role::Client) && !METHODS_BEFORE_REPAIR.contains(&R::METHOD);
        self.router.route(move |peer, request: R| {
            let context = context.clone();
            async move {
                let (shards, handle) = &*context;
                let leader = shards.wait_for_election(get_shard(&request)).await?;
                if requires_repaired_shard {
                    leader.check_repaired()?;
                }
                let result = handle(leader.clone(), peer, request).await;
                result.map_err(|error| leader.redirect_after_damage(error))
            }
        });
    }
}

pub fn add_routes(shards: &Arc<Shards>, router: &mut Router) {
    crate::combining_routes::add_combining_routes(shards.member.get_cluster().clone(), router);
    let mut routes = Routes { shards, router };
    add_session_routes(&mut routes);
    crate::renewal_routes::add_renewal_routes(&mut routes);
    crate::client_routes::add_client_routes(&mut routes);
    add_query_routes(&mut routes);
    add_snapshot_routes(&mut routes);
    add_mutation_routes(&mut routes);
    add_usage_routes(&mut routes);
    add_lock_routes(&mut routes);
    add_space_routes(&mut routes);
    add_image_routes(&mut routes);
    crate::recovery::routes::add_recovery_routes(&mut routes);
}

fn add_image_routes(routes: &mut Routes<'_>) {
    let shards = routes.shards.clone();
    routes.router.route(move |_, request| read_image_states(shards.clone(), request));
    routes.add(
        |request: &GetImageExtents| request.image.shard,
        |leader, _, request| async move {
            leader.query(move |reader| reader.get_image_extents(request.image)).await
        },
    );
    routes.add(
        |request: &ScanReferences| request.shard,
        |leader, _, request| async move {
            leader.query_in_pool(move |reader| reader.scan_references(&request)).await
        },
    );
    routes.add(
        |request: &FindAttachedTree| request.inode.get_shard(),
        |leader, _, request| async move {
            leader.query_in_pool(move |reader| reader.find_attached_tree(request.inode)).await
        },
    );
    routes.add(
        |request: &FindLazyDirectory| request.directory.get_shard(),
        |leader, _, FindLazyDirectory { directory }| async move {
            let find_directory = move |reader: Reader<'_>| {
                Ok(reader.find_lazy_directory(directory)?.map(|source| source.describe_directory()))
            };
            leader.query(find_directory).await
        },
    );
    routes.add(
        |request: &RenewTemporaryTree| request.shard,
        |leader, _, request| async move { leader.renew_temporary_tree(request.root).await },
    );
    routes.add(
        |request: &ForgetTemporaryTree| request.0.shard,
        |leader, _, request| async move { leader.forget_temporary_tree(request.0.root).await },
    );
    routes.add(
        |request: &FindImageTree| request.directory.get_shard(),
        |leader, _, request| async move {
            leader.query(move |reader| reader.find_image_tree(request.directory)).await
        },
    );
}

fn add_space_routes(routes: &mut Routes<'_>) {
    let shards = routes.shards.clone();
    routes.router.route(move |_, _: GetMetadataSpace| {
        let shards = shards.clone();
        async move { shards.report_space().await }
    });
    let shards = routes.shards.clone();
    routes.router.route(move |_, request: RelayDeletion| {
        let shards = shards.clone();
        async move { send_deletion(shards.member.get_cluster(), &request).await }
    });
    routes.add(
        |request: &CollectGarbage| request.shard,
        |leader, _, _| async move { leader.collect_garbage_early().await },
    );
    routes.add(
        |request: &RenewSpaceGrant| request.session.shard,
        |leader, peer, RenewSpaceGrant { session }| async move {
            leader.authorize(session.id, peer.certificate_id).await?;
            leader.disks.renew_grant(leader.get_session_rank(session.id)).await
        },
    );
    routes.add(
        |request: &RequestStagingCredit| request.session.shard,
        |leader, peer, RequestStagingCredit { session }| async move {
            leader.authorize(session.id, peer.certificate_id).await?;
            Ok(leader.grant_staging_credit(session.id))
        },
    );
}

fn add_usage_routes(routes: &mut Routes<'_>) {
    routes.add(
        |request: &PushUsage| request.shard,
        |leader, _, request| leader.receive_usage(request),
    );
    routes.add(
        |request: &GetUsage| request.shard,
        |leader, _, GetUsage { inodes, .. }| async move {
            check_length("inodes", inodes.len(), MAX_PAGE_LENGTH)?;
            leader.flush_usage().await?;
            leader
                .query(move |reader| collect_reads(inodes.iter().map(|id| reader.read_usage(*id))))
                .await
        },
    );
    routes.add(
        |request: &ListUsage| request.shard,
        |leader, _, request| async move {
            leader.flush_usage().await?;
            leader.query_in_pool(move |reader| reader.list_usage(&request)).await
        },
    );
    routes.add(
        |request: &GetNameCounts| request.inode.get_shard(),
        |leader, _, request| async move {
            leader.query(move |reader| reader.read_name_counts(request.inode)).await
        },
    );
    routes.add(
        |request: &RequestQuotaCredit| request.directory.get_shard(),
        |leader, _, request| leader.grant_quota_credit(request),
    );
    routes.add(
        |request: &GetQuotaUsage| request.directory.get_shard(),
        |leader, _, request| async move {
            leader.flush_usage().await?;
            leader.query(move |reader| reader.read_quota_usage(request.directory)).await
        },
    );
    routes.add(
        |request: &GetRetainedBytes| request.shard,
        |leader, _, GetRetainedBytes { image, directory, .. }| async move {
            leader.query_in_pool(move |reader| reader.sum_retained_bytes(image, directory)).await
        },
    );
    routes.add(
        |request: &CheckUsageDelivery| request.directory.get_shard(),
        |leader, _, _| async move { Ok(leader.check_usage_propagation().await) },
    );
    routes.add(
        |request: &GetUsageIdleTime| request.shard,
        |leader, _, _| async move { leader.get_usage_idle_time().await },
    );
    routes.add(
        |request: &ChargeHolds| request.shard,
        |leader, _, request| leader.charge_holds(request.charge),
    );
    routes.add(
        |request: &CountSnapshotExtents| request.root.get_shard(),
        |leader, _, request| leader.count_snapshot_extents(request),
    );
}

fn add_session_routes(routes: &mut Routes<'_>) {
    routes.add(
        |request: &OpenSession| request.shard,
        |leader, peer, request| async move {
            leader.open_session(peer.certificate_id, request.client).await
        },
    );
    routes.add(
        |request: &CloseSession| request.session.shard,
        |leader, peer, CloseSession { session }| async move {
            match leader.authorize(session.id, peer.certificate_id).await {
                Ok(()) => {
                    leader.propose(Command::CloseSession { session: session.id }).await.map(drop)
                }
                Err(Error::SessionExpired) => Ok(()),
                Err(error) => Err(error),
            }
        },
    );
    routes.add(
        |request: &AcknowledgeRevocations| request.session.shard,
        |leader, peer, request| async move {
            leader.authorize(request.session.id, peer.certificate_id).await?;
            leader.acknowledge_revocations(request.session.id, &request.revocations)
        },
    );
    routes.add(
        |request: &AcquireLeases| request.session.shard,
        |leader, peer, request| async move {
            check_length("keys", request.keys.len(), MAX_BATCH_LENGTH)?;
            leader.authorize(request.session.id, peer.certificate_id).await?;
            leader.prefetch(|| Prefetch::list_for_grants(&request.keys)).await;
            if peer.scope.is_restricted() {
                return Box::pin(grant_permitted_leases(leader, peer.scope, request)).await;
            }
            let written = request.keys.iter().filter(|key| matches!(key, LeaseKey::Exclusive(_)));
            let written = written.map(|key| key.get_directory()).collect();
            leader.materialize_for_write_leases(written).await;
            leader.grant_leases(request).await
        },
    );
    routes.add(
        |request: &ReleaseLeases| request.session.shard,
        |leader, peer, ReleaseLeases { session, leases }| async move {
            check_length("leases", leases.len(), MAX_BATCH_LENGTH)?;
            leader.authorize(session.id, peer.certificate_id).await?;
            leader.propose(Command::ReleaseLeases { session: session.id, leases }).await.map(drop)
        },
    );
    routes.add(
        |request: &ReserveInodeNumbers| request.session.shard,
        |leader, peer, request| async move {
            leader.authorize(request.session.id, peer.certificate_id).await?;
            match leader.propose(Command::ReserveInodeNumbers).await?.reply {
                Reply::InodeNumbers(numbers) => Ok(numbers),
                _ => Err(Error::Busy),
            }
        },
    );
}

async fn look_up_name(
    leader: Arc<Leader>,
    peer: Peer,
    Lookup { directory, name, cache, is_prefetch, .. }: Lookup,
    should_lease: bool,
) -> Result<Versioned<(Option<FoundEntry>, bool)>> {
    leader.load_samples.record_load(directory, DirectoryLoad::ONE_READ);
    let unstored =
        leader.find_unstored_entry(peer, || Prefetch::Name(directory, name.clone())).await?;
    let query_leader = leader.clone();
    let read_entry = move |reader: Reader<'_>| {
        query_leader.check_no_logged_changes(reader, directory, cache)?;
        let result = reader.look_up(directory, name.clone());
        let Exposure { value: found, index } =
            fall_back_to_image(reader, result, unstored.as_deref(), |unstored| {
                let entry = Entry { inode: unstored.inode.id, kind: unstored.inode.kind };
                let inode = Some(unstored.inode.clone());
                Exposure { value: Some(FoundEntry { entry, inode, is_hidden: false }), index: 0 }
            })?;
        let inodes = found.iter().flat_map(|found| &found.inode);
        let is_leased = query_leader.admit_inode_read(reader, inodes, cache, should_lease)?;
        Ok(Exposure { value: (found, is_leased), index })
    };
    let entry = match is_prefetch {
        true => leader.query_in_background(read_entry).await?,
        false => leader.query(read_entry).await?,
    };
    let mark_hidden = |(found, _): &mut (Option<FoundEntry>, bool)| {
        found.iter_mut().for_each(|found| found.is_hidden = true);
    };
    leader.expose_entries(directory, entry, mark_hidden).await
}

/// Materializes the inodes on full disks too, because a client relies on that before it writes.
async fn read_inodes(
    leader: Arc<Leader>,
    peer: Peer,
    GetInodes { inodes: ids, cache, .. }: GetInodes,
    should_lease: bool,
) -> Result<Versioned<(Vec<Option<Inode>>, bool)>> {
    check_length("inodes", ids.len(), MAX_PAGE_LENGTH)?;
    let query_leader = leader.clone();
    let query = leader.query(move |reader| {
        let inodes = collect_reads(ids.iter().map(|id| reader.read_inode(*id)))?;
        let is_leased =
            query_leader.admit_inode_read(reader, inodes.iter().flatten(), cache, should_lease)?;
        Ok((inodes, is_leased))
    });
    let mut reply = query.await?;
    if peer.scope.root != InodeId::ROOT {
        Box::pin(leader.guard.redact_ancestors(peer.scope, &mut reply.value.0)).await?;
    }
    Ok(reply)
}

fn add_query_routes(routes: &mut Routes<'_>) {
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
            Ok(read_inodes(leader, peer, request, false).await?.map_value(|(inodes, _)| inodes))
        },
    );
    routes.add(
        |request: &GetInodesAndLease| request.0.shard,
        |leader, peer, request| read_inodes(leader, peer, request.0, true),
    );
    routes.add(
        |request: &GetPartitionReport| request.shard,
        |leader, _, request| leader.report_partition(request),
    );
    let clock = routes.shards.clock.clone();
    routes.add(
        |_: &ReadClock| InodeId::ROOT.get_shard(),
        move |leader, _, _| {
            let clock = clock.clone();
            async move { leader.confirm_leadership().await.map(|()| clock.read_median_time()) }
        },
    );
    routes.add(
        |request: &GetExtents| request.inode.get_shard(),
        |leader, _, GetExtents { inode, start, end }| async move {
            leader.query(move |reader| reader.read_extents(inode, start, end)).await
        },
    );
    routes.add(
        |request: &ReadDirectory| request.shard,
        |leader, _, request| async move {
            let (directory, pool_leader) = (request.directory, leader.clone());
            leader.load_samples.record_load(directory, DirectoryLoad::ONE_READ);
            let page = leader.query_in_pool(move |reader| {
                pool_leader.check_no_logged_changes(reader, directory, request.cache)?;
                reader.read_directory(&request)
            });
            let mark_hidden = |page: &mut DirectoryPage| {
                page.entries.iter_mut().for_each(|(_, found)| found.is_hidden = true);
            };
            leader.expose_entries(directory, page.await?, mark_hidden).await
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
            Ok(ShardStatistics { is_disk_full: leader.disks.is_full(), ..statistics })
        },
    );
}

fn add_mutation_routes(routes: &mut Routes<'_>) {
    routes.add(
        |request: &Mutate| request.session.shard,
        |leader, peer, request| async move {
            let list_items = || Prefetch::list_for_operation(&request.operation);
            let is_disk_full = prepare_change(&leader, Some(&request), list_items).await?;
            leader.mutate(peer.certificate_id, is_disk_full, request).await
        },
    );
    routes.add(
        |request: &ApplyLog| request.session.shard,
        |leader, peer, request| async move {
            check_length("operations", request.operations.len(), MAX_LOG_LENGTH)?;
            leader.disks.record_logged_operations(&request);
            let list_items = || Prefetch::list_for_log(&request);
            let is_disk_full =
                prepare_change(&leader, request.mutation.as_ref(), list_items).await?;
            leader.apply_log(peer.certificate_id, is_disk_full, request).await
        },
    );
    routes.add(
        |request: &ReplayLog| request.log.session.shard,
        |leader, peer, request| async move {
            check_length("operations", request.log.operations.len(), MAX_LOG_LENGTH)?;
            prepare_change(&leader, None, || Prefetch::list_for_log(&request.log)).await?;
            leader.replay_log(peer.certificate_id, request).await
        },
    );
    routes.add(
        |request: &ExecuteStep| request.shard,
        |leader, _, request| async move {
            let list_items = || Prefetch::list_for_step(&request.step);
            prepare_change(&leader, None, list_items).await?;
            let cache = request.cache;
            let result = leader.execute_step(request).await?;
            leader.wait_for_cache_revocations(cache).await.map(|()| result)
        },
    );
    routes.add(
        |request: &PushSummaries| request.shard,
        |leader, _, request| async move { leader.merge_summaries(request).await },
    );
}

/// Runs all waits that precede the proposal of a change, and returns the result of [`prepare_mutation`].
/// After a long wait the sender has to repeat the request, which it does only while it has its locks.
async fn prepare_change(
    leader: &Arc<Leader>,
    mutation: Option<&Mutate>,
    list_items: impl FnOnce() -> Vec<Prefetch>,
) -> Result<bool> {
    let deadline = leader.create_change_deadline();
    let is_disk_full = match mutation {
        Some(mutation) => prepare_mutation(leader, mutation).await?,
        None => false,
    };
    leader.prefetch(list_items).await;
    // A repetition would wait for space again.
    if is_disk_full { Ok(true) } else { leader.check_change_deadline(deadline).map(|()| false) }
}

/// Returns true if the disks are too full for `request`. That refusal is logged, because an earlier
/// attempt can have succeeded.
async fn prepare_mutation(leader: &Arc<Leader>, request: &Mutate) -> Result<bool> {
    let items = Prefetch::list_for_operation(&request.operation);
    if !leader.try_materialize_items(items, is_refusable(&request.operation)).await {
        return Ok(true);
    }
    match leader.disks.admit_mutation((request.session, request.sequence), &request.operation).await
    {
        Err(Error::Posix(Errno::NoSpace)) => Ok(true),
        result => result.map(|()| false),
    }
}

/// True if `operation` may fail for lack of space to materialize its files. Its call has not returned.
fn is_refusable(operation: &Operation) -> bool {
    match operation {
        // A `chmod` that a client repeats after its call has returned has no `change_time`.
        Operation::Commit { changes, attributes, .. } => {
            attributes.change_time.is_some()
                && attributes.write_time.is_none()
                && changes.iter().all(|change| matches!(change, FileChange::RemoveCapability))
        }
        Operation::SetXattr { .. }
        | Operation::Unlink { .. }
        | Operation::RemoveExpected { .. }
        | Operation::RemoveDirectory { .. }
        | Operation::RemoveTree { .. }
        | Operation::Rename(_)
        | Operation::RenameExpected(..) => true,
        _ => false,
    }
}

async fn materialize_inodes(leader: &Arc<Leader>, mut inodes: Vec<InodeId>) -> Result<()> {
    inodes.retain(|id| is_image_id(*id));
    for id in inodes {
        leader.query(move |reader| reader.read_inode(id)).await?;
    }
    Ok(())
}

fn add_snapshot_routes(routes: &mut Routes<'_>) {
    routes.add(
        |request: &ReadCapture| request.shard,
        |leader, _, request| async move {
            check_length("roots", request.roots.len(), MAX_BATCH_LENGTH)?;
            let get_id = |&(CaptureRoot::Inode(id) | CaptureRoot::Partition(id))| id;
            materialize_inodes(&leader, request.roots.iter().map(get_id).collect()).await?;
            leader.read_capture(request).await
        },
    );
    routes.add(
        |request: &EndCapture| request.shard,
        |leader, _, request| async move {
            leader.end_capture(request.capture);
            Ok(())
        },
    );
    routes.add(
        |_| InodeId::ROOT.get_shard(),
        |leader, _, ListSnapshots { after }| async move {
            leader.query(move |reader| Ok(list_page(&reader.state.snapshots, after))).await
        },
    );
    routes.add(
        |_| InodeId::ROOT.get_shard(),
        |leader, _, FindSnapshot(query)| async move {
            leader.query(move |reader| reader.find_snapshot(&query)).await
        },
    );
    let shards = routes.shards.clone();
    routes.add(
        |_| InodeId::ROOT.get_shard(),
        move |leader, peer, FindSnapshotTree(query)| {
            leader.find_snapshot_tree(shards.clone(), peer.scope, query)
        },
    );
    routes.add(
        |_| InodeId::ROOT.get_shard(),
        |leader, _, ListSnapshotSchedules { after }| async move {
            leader.query(move |reader| Ok(list_page(&reader.state.snapshot_schedules, after))).await
        },
    );
    routes.add(
        |_| InodeId::ROOT.get_shard(),
        |leader, _, ListScheduleFailures { after }| async move {
            let index = leader.query(|_| Ok(())).await?.index;
            Ok(Versioned { index, value: leader.list_schedule_failures(after) })
        },
    );
    routes.add(
        |request: &RenewNodeSession| request.session.shard,
        |leader, peer, RenewNodeSession { session, pin_request }| async move {
            let request = RenewalRequest { session, pin_request, needs_term: true };
            Ok(leader
                .renew_session(request, peer.certificate_id, Default::default())
                .await?
                .renewal)
        },
    );
}

fn add_lock_routes(routes: &mut Routes<'_>) {
    routes.add(
        |request: &RequestLock| request.session.shard,
        |leader, peer, request| async move {
            leader.authorize(request.session.id, peer.certificate_id).await?;
            materialize_inodes(&leader, vec![request.inode]).await?;
            leader.request_lock(request).await
        },
    );
    routes.add(
        |request: &ReturnLocks| request.session.shard,
        |leader, peer, ReturnLocks { session, inode, index, kept }| async move {
            check_length("kept", kept.len(), MAX_GRANTED_LOCK_COUNT)?;
            leader.authorize(session.id, peer.certificate_id).await?;
            leader.change_locks(session.id, inode, LockChange::Return { index, kept }).await
        },
    );
    routes.add(
        |request: &ReclaimLocks| request.session.shard,
        |leader, peer, ReclaimLocks { session, inode }| async move {
            leader.authorize(session.id, peer.certificate_id).await?;
            leader.change_locks(session.id, inode, LockChange::Reclaim).await
        },
    );
    routes.add(
        |request: &ClaimMappedRange| request.session.shard,
        |leader, peer, ClaimMappedRange { session, inode, start, end }| async move {
            leader.authorize(session.id, peer.certificate_id).await?;
            leader.change_locks(session.id, inode, LockChange::Claim { start, end }).await.map(drop)
        },
    );
    routes.add(
        |request: &PollLockRecalls| request.session.shard,
        |leader, peer, PollLockRecalls { session, cursor }| async move {
            leader.authorize(session.id, peer.certificate_id).await?;
            leader.poll_lock_recalls(session.id, cursor).await
        },
    );
    routes.add(
        |request: &AcknowledgeLockRecall| request.session.shard,
        |leader, peer, AcknowledgeLockRecall { session, id }| async move {
            leader.authorize(session.id, peer.certificate_id).await?;
            leader.acknowledge_lock_recall(session.id, id);
            Ok(())
        },
    );
}

pub fn check_length(field: &str, length: usize, max_length: usize) -> Result<()> {
    if length > max_length {
        return Err(Error::Invalid(format!(
            "{field} has {length} items, but the limit is {max_length}"
        )));
    }
    Ok(())
}
