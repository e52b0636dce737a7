//! Finds the tree of a snapshot for a client that cannot reach the snapshot directory.

use std::sync::Arc;

use stripefold_capture::{CaptureContext, resolve_directory_path};
use stripefold_protocol::image::{FindImageTree, ImageTree};
use stripefold_protocol::metadata::{SnapshotQuery, Versioned};
use stripefold_protocol::{EXECUTE_ACCESS, Errno, Error, Result, Scope, UserCredentials};

use super::Leader;
use super::capture_context::NodeContext;
use crate::node::Shards;

impl Leader {
    pub async fn find_snapshot_tree(
        self: Arc<Self>,
        node: Arc<Shards>,
        scope: Scope,
        query: SnapshotQuery,
    ) -> Result<Versioned<Option<ImageTree>>> {
        // Another directory of the subtree can have been outside it at the time of the snapshot.
        if query.root != scope.root {
            return Err(Errno::AccessDenied.into());
        }
        let user = query.user.clone();
        let Versioned { index, value } =
            self.query(move |reader| reader.find_snapshot(&query)).await?;
        let Some(snapshot) = value else { return Err(Errno::NotFound.into()) };
        let is_searchable = |rules| {
            scope.can_claim_access(rules, EXECUTE_ACCESS)
                && user.check_access(rules, EXECUTE_ACCESS).is_ok()
        };
        if !snapshot.ancestor_rules.iter().all(is_searchable) {
            return Ok(Versioned { index, value: None });
        }
        let find_tree = async {
            let (context, path) = (NodeContext::new(&node), snapshot.get_path()?);
            let directory = resolve_directory_path(&context, &path, &UserCredentials::ROOT).await?
                [path.len()]
            .id;
            context.query_shard(directory.get_shard(), FindImageTree { directory }).await
        };
        match find_tree.await {
            Ok(value) => Ok(Versioned { index, value }),
            // The snapshot is being created or deleted, or the error is another shard's.
            Err(_) => Err(Error::Busy),
        }
    }
}
