//! Finds the tree of a snapshot for a client that cannot reach the snapshot directory.

use std::sync::Arc;

use stripefold_capture::{CaptureContext, resolve_directory_path};
use stripefold_protocol::image::{FindImageTree, ImageEntry, ImageTarget, ImageTree};
use stripefold_protocol::metadata::{SnapshotQuery, Versioned};
use stripefold_protocol::{
    AccessRules, EXECUTE_ACCESS, Errno, Error, READ_ACCESS, Result, Scope, UserCredentials,
};

use super::capture_context::NodeContext;
use crate::leader::Leader;

impl Leader {
    pub async fn find_snapshot_tree(
        self: Arc<Self>,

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
            let (context, path) = (NodeContext::new(&self), snapshot.get_path()?);
            let directory = resolve_directory_path(&context, &path, &UserCredentials::ROOT).await?
                [path.len()]
            .id;
            match context.query_shard(directory.get_shard(), FindImageTree { directory }).await? {
                Some(tree) if self.can_read_tree(&tree, scope, &user).await? => Ok(Some(tree)),
                _ => Ok::<_, Error>(None),
            }
        };
        match find_tree.await {
            Ok(value) => Ok(Versioned { index, value }),
            // The snapshot is being created or deleted, or the error is another shard's.
            Err(_) => Err(Error::Busy),
        }
    }

    /// Reads the directories that have too many distinct rules for a summary.
    async fn can_read_tree(
        &self,
        tree: &ImageTree,
        scope: Scope,
        user: &UserCredentials,
    ) -> Result<bool> {
        let is_summary_sufficient = scope.can_clone_tree(tree) && tree.is_readable_by(user);
        if is_summary_sufficient || tree.directory.access_rules.is_some() {
            return Ok(is_summary_sufficient);
        }
        let can_read = |rules: &AccessRules| {
            scope.can_claim_access(rules, READ_ACCESS) && user.can_copy(rules)
        };
        let mut is_readable = can_read(&tree.root.get_access_rules());
        let check_entry = |_, entry: &ImageEntry| {
            let summary = match &entry.target {
                ImageTarget::Directory(directory) => directory.access_rules.as_deref(),
                _ => Some(&[][..]),
            };
            let rules = entry.inode.get_access_rules();
            is_readable &= summary.into_iter().flatten().chain([&rules]).all(can_read);
            is_readable && summary.is_none()
        };
        let walk = self.node.image_reader.walk_entries(
            tree.image,
            tree.directory.range.clone(),
            check_entry,
        );
        self.read_image(tree.image, walk).await.map(|()| is_readable)
    }
}
