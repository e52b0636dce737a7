//! Routes for policies and their expiry passes.

use stripefold_protocol::metadata::*;
use stripefold_shard::Reader;

use super::registry::{Routes, check_length};

pub fn add_policy_routes(routes: &mut Routes<'_>) {
    routes.add(
        |request: &GetPolicy| request.directory.get_shard(),
        |leader, _, request| async move { leader.get_policy(request.directory).await },
    );
    routes.add(
        |request: &ChangePolicy| request.directory.get_shard(),
        |leader, peer, request| async move { leader.change_policy(peer, request).await },
    );
    routes.add(
        |request: &RunPolicy| request.directory.get_shard(),
        |leader, peer, request| async move { leader.poll_requested_pass(peer.scope, request).await },
    );
    routes.add(
        |request: &ReadCommittedDirectory| request.0.shard,
        |leader, _, ReadCommittedDirectory(request)| async move {
            leader.query_in_pool(move |reader| Ok(reader.read_directory(&request)?.value)).await
        },
    );
    routes.add(
        |request: &DescribeInodes| request.shard,
        |leader, _, DescribeInodes { inodes, .. }| async move {
            check_length("inodes", inodes.len(), MAX_PAGE_LENGTH)?;
            leader.describe_inodes(inodes).await
        },
    );
    routes.add(
        |request: &FindTemporaryTrees| request.shard,
        |leader, _, FindTemporaryTrees { roots, .. }| async move {
            let find_roots = move |reader: Reader<'_>| {
                let trees = &reader.state.temporary_trees;
                Ok(roots.iter().copied().filter(|root| trees.has_record(*root)).collect())
            };
            Ok(leader.query_in_background(find_roots).await?.value)
        },
    );
    routes.add(
        |request: &RecordUses| request.shard,
        |leader, _, request| async move {
            check_length("inodes", request.inodes.len(), MAX_BATCH_LENGTH)?;
            leader.record_uses(request).await
        },
    );
    routes.add(
        |request: &MarkExpiringFiles| request.shard,
        |leader, _, MarkExpiringFiles { inodes, .. }| async move {
            check_length("inodes", inodes.len(), MAX_BATCH_LENGTH)?;
            leader.mark_expiring_files(inodes).await
        },
    );
    routes.add(
        |request: &GetUseGap| request.shard,
        |leader, _, _| async move { leader.get_use_gap().await },
    );
    routes.add(
        |request: &ListSuspendedPolicies| request.shard,
        |leader, _, _| async move { Ok(leader.list_suspended_policies()) },
    );
    routes.add(
        |request: &PinOpenFiles| request.shard,
        |leader, _, _| async move { leader.pin_open_files().await },
    );
}
