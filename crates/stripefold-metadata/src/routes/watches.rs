//! Routes for watchers, which take no lease and recall none.

use stripefold_protocol::metadata::*;
use stripefold_shard::{Reader, collect_reads};

use super::registry::{Routes, check_length};

pub fn add_watch_routes(routes: &mut Routes<'_>) {
    routes.add(
        |request: &PollChanges| request.shard,
        |leader, peer, request| async move {
            check_length("keys", request.keys.len(), MAX_WATCH_KEY_COUNT)?;
            leader.poll_changes(peer.certificate_id, request).await
        },
    );
    routes.add(
        |request: &LookupCommitted| request.0.shard,
        |leader, _, LookupCommitted(Lookup { directory, name, cache, .. })| async move {
            let look_up =
                move |reader: Reader<'_>| Ok(reader.look_up(directory, name.clone())?.value);
            let reply = leader.query_in_background(look_up).await?;
            leader.wait_for_cache_revocations(cache).await.map(|()| reply)
        },
    );
    routes.add(
        |request: &GetCommittedInodes| request.0.shard,
        |leader, _, GetCommittedInodes(GetInodes { inodes, cache, .. })| async move {
            check_length("inodes", inodes.len(), MAX_PAGE_LENGTH)?;
            let read_inodes = move |reader: Reader<'_>| {
                let mut inodes = collect_reads(inodes.iter().map(|id| reader.read_inode(*id)))?;
                inodes.iter_mut().flatten().for_each(|inode| inode.extents = None);
                Ok(inodes)
            };
            let reply = leader.query_in_pool(read_inodes).await?;
            leader.wait_for_cache_revocations(cache).await.map(|()| reply)
        },
    );
}
