//! Routes for captures, snapshots and their schedules.

use stripefold_protocol::InodeId;
use stripefold_protocol::metadata::*;
use stripefold_shard::list_page;

use super::registry::{Routes, check_length};
use crate::requests::RenewNodeSession;

pub fn add_snapshot_routes(routes: &mut Routes<'_>) {
    routes.add(
        |request: &ReadCapture| request.shard,
        |leader, _, request| async move {
            check_length("roots", request.roots.len(), MAX_BATCH_LENGTH)?;
            let get_id = |&(CaptureRoot::Inode(id) | CaptureRoot::Partition(id))| id;
            leader.materialize_inodes(request.roots.iter().map(get_id).collect()).await?;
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
            leader
                .query(move |reader| Ok(list_page(reader.state.snapshots.get_records(), after)))
                .await
        },
    );
    routes.add(
        |_| InodeId::ROOT.get_shard(),
        |leader, _, FindSnapshot(query)| async move {
            leader.query(move |reader| reader.find_snapshot(&query)).await
        },
    );

    routes.add(
        |_| InodeId::ROOT.get_shard(),
        |leader, peer, FindSnapshotTree(query)| leader.find_snapshot_tree(peer.scope, query),
    );
    routes.add(
        |_| InodeId::ROOT.get_shard(),
        |leader, _, ListSnapshotSchedules { after }| async move {
            leader
                .query(move |reader| Ok(list_page(reader.state.snapshots.get_schedules(), after)))
                .await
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
