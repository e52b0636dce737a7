//! The request handlers that list and evict clients.

use stripefold_protocol::InodeId;
use stripefold_protocol::clients::*;

use super::registry::Routes;

pub fn add_client_routes(routes: &mut Routes<'_>) {
    routes.add(
        |request: &ListSessions| request.shard,
        |leader, _, request| async move { leader.list_sessions(request.after).await },
    );
    routes.add(
        |request: &EvictClient| request.shard,
        |leader, peer, EvictClient { shard, client }| {
            tracing::info!(%shard, %client, ?peer, "evicting a client");
            leader.evict_client(client)
        },
    );
    routes.add(
        |request: &PrepareEviction| request.shard,
        |leader, peer, PrepareEviction { shard, client }| {
            tracing::info!(%shard, %client, ?peer, "fencing a client");
            leader.prepare_eviction(client)
        },
    );
    routes.add(
        |_: &ReportFence| InodeId::ROOT.get_shard(),
        |leader, _, report| async move { leader.record_fence(report) },
    );
    routes.add(
        |_: &ListFencedClients| InodeId::ROOT.get_shard(),
        |leader, _, _| async move { Ok(leader.list_fenced_clients()) },
    );
    routes.add(
        |request: &ListBlockers| request.shard,
        |leader, peer, request| async move { leader.list_blockers(request.inode, peer.role).await },
    );
    routes.add(
        |request: &PeekInode| request.inode.get_shard(),
        |leader, _, PeekInode { inode }| async move {
            Ok(leader.query(move |reader| reader.read_inode(inode)).await?.value)
        },
    );
    routes.add(
        |request: &PeekEntry| request.shard,
        |leader, _, PeekEntry { directory, name, .. }| async move {
            Ok(leader.query(move |reader| reader.peek_entry(directory, name.clone())).await?.value)
        },
    );
    routes.add(
        |request: &FindEntryName| request.shard,
        |leader, _, request| leader.find_entry_name(request),
    );
    routes.add(
        |request: &SampleDirectoryLoad| request.shard,
        |leader, _, request| leader.sample_directory_load(request.duration),
    );
}
