//! Routes for disk space and garbage.

use stripefold_protocol::space::{CollectGarbage, RenewSpaceGrant, RequestStagingCredit};

use super::registry::Routes;
use crate::leader::send_deletion;
use crate::requests::{GetMetadataSpace, RelayDeletion};

pub fn add_space_routes(routes: &mut Routes<'_>) {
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
            leader.node.disks.renew_grant(leader.get_session_rank(session.id)).await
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
