//! Passes each command to the module that executes it.

use stripefold_protocol::{InodeId, Result};

use crate::applier::Applier;
use crate::command::{Command, Configuration, Progress, Reply};
use crate::data::{
    backups, commits, extent_generations, extent_moves, move_records, packs, stripes,
};
use crate::namespace::leases::{read_leases, write_leases};
use crate::namespace::usage::{
    backfill, propagation, retention, snapshot_charges, snapshot_extents,
};
use crate::namespace::{access_times, file_uses, hard_links, inodes, policies, splits};
use crate::operations::reserved_files;
use crate::sessions::{barriers, deferred_splits, evictions, replay};
use crate::trees::{images, materialization, unreadable_images};
use crate::workflows::removal::deletion;
use crate::workflows::{
    expiry, image_changes, rename_reservations, steps, temporary_trees, transactions,
};
use crate::{capability_key, garbage, locks, rewrite, sessions};

pub(crate) fn dispatch_command(applier: &mut Applier, command: Command) -> Result<Reply> {
    match command {
        Command::Configure(configuration) => apply_configuration(applier, configuration)?,
        Command::OpenSession { owner, timeouts, client } => {
            sessions::open_session(applier, owner, timeouts, client)?
        }
        Command::PrepareEviction(client) => evictions::fence_client(applier, client),
        Command::EvictClient(client) => evictions::evict_client(applier, client),
        Command::RaiseChangeBarriers(clients, exempt_sessions) => {
            barriers::raise_barriers(applier, clients, &exempt_sessions)
        }
        Command::LiftChangeBarrier(id, index) => barriers::lift_barrier(applier, id, index),
        Command::RecordTermToken(token) => sessions::term_tokens::record_term_token(applier, token),
        Command::CloseSession { session } => sessions::close_session(applier, session, false)?,
        Command::ExpireSession { session, should_defer_splits } => {
            replay::expire_session(applier, session, should_defer_splits)?
        }
        Command::CloseExpiredLog { owner, session } => {
            deferred_splits::close_expired_log(applier, owner, session)
        }
        Command::RecordSilences(silences) => sessions::record_silences(applier, silences),
        Command::ReplayLog { owner, request } => {
            return replay::replay_log(applier, owner, request);
        }
        Command::SetLapsed { session, is_lapsed } => {
            sessions::set_lapsed(applier, session, is_lapsed)?
        }
        Command::GrantLeases { session, cache, keys } => {
            return read_leases::grant_leases(applier, session, cache, keys).map(Reply::Grants);
        }
        Command::ReleaseLeases { session, leases } => {
            for &(key, index) in &leases {
                deferred_splits::finish_lease(applier, session, key, index);
            }
            read_leases::release_leases(applier, session, leases)
        }
        Command::ForgetRevocations(revocations) => {
            for &(session, revocation) in &revocations {
                deferred_splits::finish_lease(applier, session, revocation.key, revocation.index);
            }
            read_leases::forget_revocations(applier, revocations)
        }
        Command::ForgetUnacknowledgedRevocations(revocations) => {
            read_leases::forget_revocations(applier, revocations)
        }
        Command::Mutate { owner, is_disk_full, request } => {
            return sessions::apply_mutation(applier, owner, is_disk_full, request)
                .map(Reply::Progress);
        }
        Command::ApplyLog { owner, is_disk_full, request } => {
            return sessions::apply_log(applier, owner, is_disk_full, request);
        }
        Command::ExecuteStep(request) => {
            let outcome = steps::execute_remote_step(applier, request)?;
            return Ok(Reply::Progress(Progress::Finished(outcome)));
        }
        Command::ResumeTransaction { number, round, results } => {
            transactions::resume_transaction(applier, number, round, results)?;
        }
        Command::ReserveRename(request) => {
            return rename_reservations::reserve_rename(applier, request).map(Reply::Progress);
        }
        Command::MergeSummaries(summaries) => splits::merge_summaries(applier, summaries)?,
        Command::MarkPartitionsClean(partitions) => {
            splits::mark_partitions_clean(applier, partitions)
        }
        Command::PropagateUsage(batches) => propagation::propagate_usage(applier, batches)?,
        Command::ReceiveUsage(sender, batch) => propagation::receive_usage(applier, sender, batch)?,
        Command::ApplyUsageChanges => propagation::apply_usage_changes(applier)?,
        Command::BeginSnapshotCharge(number, image, directories) => {
            snapshot_charges::begin_snapshot_charge(applier, number, image, directories)?
        }
        Command::ConfirmSnapshotCharge(number, index) => {
            snapshot_charges::confirm_snapshot_charge(applier, number, index)?
        }
        Command::CountSnapshotExtents(extents) => {
            snapshot_extents::count_snapshot_extents(applier, extents)?
        }
        Command::ChargeHolds(charge) => retention::charge_holds(applier, charge)?,
        Command::ClearVolatile(inodes) => commits::clear_volatile(applier, inodes)?,
        Command::ForgetTemporaryTree(root) => temporary_trees::forget_temporary_tree(applier, root),
        Command::ChangePolicy(request, top, certificate_id) => {
            policies::change_policy(applier, *request, top, certificate_id)?
        }
        Command::ChangeUses(change) => file_uses::change_uses(applier, change)?,
        Command::RecordPolicyClocks(clocks) => policies::record_policy_clocks(applier, clocks)?,
        Command::RecordCloneTimes(pins) => policies::record_clone_times(applier, pins)?,
        Command::ExpireFiles(batch) => expiry::start_expiry(applier, batch)?,
        Command::RecordAccesses(accesses) => access_times::record_accesses(applier, accesses)?,
        Command::DeleteDetachedNames { end } => deletion::delete_detached_names(applier, end)?,
        Command::PurgeInodes(items) => garbage::purge_inodes(applier, items)?,
        Command::PurgeExtents(items) => extent_generations::purge_extents(applier, items)?,
        Command::FinishDeletions(items) => garbage::finish_deletions(applier, items)?,
        Command::ReserveInodeNumbers => {
            return Ok(Reply::InodeNumbers(reserved_files::reserve_inode_numbers(applier)));
        }
        Command::RevokeDataLeases(files) => extent_moves::revoke_data_leases(applier, files),
        Command::RecallExclusiveLease(directory) => {
            write_leases::recall_write_lease(applier, directory)
        }
        Command::ChangeLocks { session, inode, change } => {
            return locks::change_locks(applier, session, inode, change).map(Reply::LockGrant);
        }
        Command::InitializeCapabilityKey(secret) => {
            capability_key::initialize_capability_key(applier, secret)?
        }
        Command::SkipInodeNumbers => {
            applier.store.delete_write_set_parts()?;
            hard_links::record_mark_start(applier)?;
            inodes::skip_inode_numbers(applier)
        }
        Command::BeginPacking(source) => packs::begin_packing(applier, source),
        Command::CommitPack(pack) => packs::commit_pack(applier, pack)?,
        Command::MoveExtents(extent_move) => extent_moves::move_extents(applier, extent_move)?,
        Command::AdoptMove(adoption) => move_records::adopt_move(applier, adoption)?,
        Command::Materialize(batches) => materialization::materialize_batches(applier, batches)?,
        Command::MaterializePath(path) => materialization::materialize_path(applier, path)?,
        Command::MaterializeUnlinked { ancestor, file } => {
            materialization::materialize_unlinked(applier, ancestor, file)?
        }
        Command::DropLazyLinks(attachment) => {
            unreadable_images::drop_lazy_links(applier, attachment)?
        }
        Command::ReleaseImages(items) => image_changes::release_images(applier, items)?,
        Command::AbandonStripes(stripes) => stripes::abandon_stripes(applier, stripes)?,
        Command::ChangeBackup(id, change) => backups::change_backup(applier, id, change)?,
        Command::Rewrite(id, change) => {
            applier.state.absent_items.clear_items();
            rewrite::change_rewrite(applier, id, change)?
        }
        Command::PurgeHolds(items) => images::purge_holds(applier, items)?,
    }
    Ok(Reply::Done)
}

pub(crate) fn apply_configuration(
    applier: &mut Applier,
    mut configuration: Configuration,
) -> Result<()> {
    // The leader's cluster map can predate this shard, whose directories must split over it too.
    if !applier.is_format_1 {
        configuration.shard_count = configuration.shard_count.max(applier.state.id.0 + 1);
    }
    let previous = std::mem::replace(&mut applier.state.header.configuration, configuration);
    if previous.shard_count == 0 && applier.state.id == InodeId::ROOT.get_shard() {
        inodes::create_root(applier);
        // The shard was recreated after the loss of all its replicas.
        if applier.state.timeline_start > 0 {
            inodes::skip_inode_numbers(applier);
        }
    }
    backfill::advance_backfill(applier)
}
