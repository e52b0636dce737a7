//! Pins keep an open inode after its last unlink. An unlinked inode lasts for `garbage_retention`
//! anyway, so only one that stays open for half that time needs a log write.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use stripefold_platform::Instant;
use stripefold_protocol::metadata::{MAX_BATCH_LENGTH, Operation};
use stripefold_protocol::{InodeId, Result, ShardId};
use tokio::sync::Mutex;

use super::files::OpenInodes;
use crate::metadata::{Metadata, Session};

const CHECKS_PER_RETENTION: u32 = 8;

#[derive(Default)]
struct ShardPins {
    session: Option<Arc<Session>>,
    /// Each inode that is or may be pinned, and whether that is certain.
    inodes: BTreeMap<InodeId, bool>,
}

pub(super) async fn maintain_pins(metadata: Arc<Metadata>, open_inodes: Arc<OpenInodes>) {
    let runtime = metadata.get_runtime();
    let mut shards = BTreeMap::<ShardId, Arc<Mutex<ShardPins>>>::new();
    loop {
        let retention = metadata.get_garbage_retention();
        runtime.sleep(retention / CHECKS_PER_RETENTION).await;
        shards.retain(|_, pins| !pins.try_lock().is_ok_and(|pins| pins.inodes.is_empty()));
        let mut required: BTreeMap<_, BTreeSet<_>> =
            shards.keys().map(|shard| (*shard, BTreeSet::new())).collect();
        for inode in
            open_inodes.list_open_since(Instant(runtime.now().0.saturating_sub(retention / 2)))
        {
            required.entry(inode.get_shard()).or_default().insert(inode);
        }
        for (shard, inodes) in required {
            // A shard that is still busy with the previous round does not delay the others.
            let Ok(mut pins) = shards.entry(shard).or_default().clone().try_lock_owned() else {
                continue;
            };
            let task_metadata = metadata.clone();
            metadata.spawn_background(async move {
                if let Err(error) = pins.reconcile_pins(&task_metadata, shard, inodes).await {
                    tracing::debug!(%shard, %error, "cannot update the pins of open files");
                }
            });
        }
    }
}

impl ShardPins {
    async fn reconcile_pins(
        &mut self,
        metadata: &Arc<Metadata>,
        shard: ShardId,
        required: BTreeSet<InodeId>,
    ) -> Result<()> {
        if self.session.take_if(|session| session.is_expired()).is_some() {
            self.inodes.clear();
        }
        let is_pinned = |inode: &InodeId| self.inodes.get(inode) == Some(&true);
        let missing: Vec<_> = required.iter().copied().filter(|inode| !is_pinned(inode)).collect();
        let surplus: Vec<_> =
            self.inodes.keys().copied().filter(|inode| !required.contains(inode)).collect();
        for (inodes, is_pinned) in [(missing, true), (surplus, false)] {
            for batch in inodes.chunks(MAX_BATCH_LENGTH) {
                let session = match &self.session {
                    Some(session) => session,
                    None => self.session.insert(metadata.get_session(shard).await?),
                };
                self.inodes.extend(batch.iter().map(|inode| (*inode, false)));
                let operation = Operation::SetPinned { inodes: batch.to_vec(), is_pinned };
                metadata.mutate_in_session(session, operation, Vec::new()).await?;
                for &inode in batch {
                    match is_pinned {
                        true => self.inodes.insert(inode, true),
                        false => self.inodes.remove(&inode),
                    };
                }
            }
        }
        Ok(())
    }
}
