//! Adds views. An idle view of the same source is *updated* in place, so that the kernel keeps the
//! dentries of all that has not changed. Two views could not share a directory.

use std::path::PathBuf;
use std::sync::Arc;

use stripefold_protocol::image::ImageTarget;
use stripefold_protocol::{FileKind, Result};

use super::connection::{Connection, Invalidation};
use super::views::{ReportedEntry, View, ViewState, get_user_node, is_directory_node};

/// With more entries in changed directories, a new view is faster.
const MAX_COMPARED_ENTRY_COUNT: usize = 200_000;

impl View {
    fn create_invalidation(&self) -> Invalidation {
        Invalidation::Name(get_user_node(self.key.uid), self.root_node.to_string().into())
    }
}

impl Connection {
    pub async fn add_view(self: Arc<Self>, view: View) -> PathBuf {
        let _exclusion = self.update_lock.lock().await;
        if let Some(path) = self.reuse_view(&view.key) {
            return path;
        }
        let client = &self.context.client;
        let predecessor = self.views.lock().take_predecessor(&view, client);
        let (mut state, mut invalidations) = (ViewState::new(view.clone()), Vec::new());
        if let Some(mut previous) = predecessor {
            previous.view = Arc::new(View { root_node: previous.view.root_node, ..view });
            match self.update_entries(&mut previous).await {
                Ok(Some(changes)) => (state, invalidations) = (previous, changes),
                _ => invalidations.push(previous.view.create_invalidation()),
            }
        }
        let evicted = self.views.lock().evict_idle_views(client);
        invalidations.extend(evicted.iter().map(|state| state.view.create_invalidation()));
        let (connection, path) = (self.clone(), self.get_path(&state.view));
        let publish_view = move || {
            invalidations
                .iter()
                .for_each(|invalidation| connection.send_invalidation(invalidation));
            state.rebuild_locations();
            connection.views.lock().list.insert(0, state);
            drop(evicted);
        };
        client.get_runtime().run_blocking(publish_view).await;
        path
    }

    /// Compares the reported entries with the view's new image. Returns `None` if too much has changed.
    async fn update_entries(&self, state: &mut ViewState) -> Result<Option<Vec<Invalidation>>> {
        let ViewState { view, directories, .. } = state;
        let mut invalidations = vec![Invalidation::Inode(view.root_node)];
        let (mut stack, mut entry_count) =
            (vec![(view.root_node, view.tree.directory.range.clone())], 0);
        while let Some((parent, records)) = stack.pop() {
            let Some(reported) = directories.get_mut(&parent) else { continue };
            let directory = self.read_directory(view.clone(), parent, records).await?;
            let previous_digest = std::mem::replace(&mut reported.digest, directory.get_digest());
            if previous_digest.is_some() && previous_digest == reported.digest {
                continue;
            }
            entry_count += directory.index.count_entries();
            if entry_count > MAX_COMPARED_ENTRY_COUNT {
                return Ok(None);
            }
            let mut previous_entries = std::mem::take(&mut reported.entries);
            for entry_index in 0..directory.index.count_entries() {
                let name = directory.index.get_name(entry_index);
                if let Some(ReportedEntry(node, _, previous_hash)) = previous_entries.remove(&name)
                {
                    let child = self.read_entry(&directory, entry_index).await?;
                    let hash = self.compute_hash(&directory, &child);
                    if hash == previous_hash
                        || is_directory_node(node) && child.inode.kind == FileKind::Directory
                    {
                        invalidations
                            .extend((hash != previous_hash).then_some(Invalidation::Inode(node)));
                        if let ImageTarget::Directory(subdirectory) = child.target {
                            stack.push((node, subdirectory.range));
                        }
                        let entry = ReportedEntry(node, entry_index, hash);
                        reported.entries.insert(name.clone(), entry);
                        // overlayfs copies the cached permissions at its lookup, without a GETATTR.
                        if hash.1 == previous_hash.1 {
                            continue;
                        }
                    }
                }
                // An unreported name can be cached as absent.
                invalidations.push(Invalidation::Name(parent, name.as_bytes().into()));
            }
            let removed_names = previous_entries.keys().map(|name| name.as_bytes().into());
            invalidations.extend(removed_names.map(|name| Invalidation::Name(parent, name)));
            invalidations.push(Invalidation::Inode(parent));
        }
        Ok(Some(invalidations))
    }
}
