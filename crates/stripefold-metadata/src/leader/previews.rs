//! Answers reads of lazy trees from their images, without a log entry.

use std::collections::BTreeMap;
use std::sync::Arc;

use stripefold_protocol::metadata::TreeItem;
use stripefold_protocol::{CacheId, InodeId, Result};

use super::Leader;
use crate::state::{Reader, UnchangedDirectory, is_image_id};

/// The directories that one request has found unchanged. A later request must not use them.
#[derive(Default)]
pub(super) struct UnchangedDirectories(BTreeMap<InodeId, UnchangedDirectory>);

impl UnchangedDirectories {
    /// The deepest one that is or contains `id`.
    fn find_ancestor(&self, id: InodeId) -> Option<&UnchangedDirectory> {
        let (ancestor, directory) = self.0.range(id..).next()?;
        (*ancestor == id || directory.descendant_ids.contains(&id.0)).then_some(directory)
    }
}

impl Leader {
    /// `None` if the directory `id` has to be read from the store. Confirm leadership first.
    pub(super) async fn read_preview(
        self: &Arc<Self>,
        known: &mut UnchangedDirectories,
        id: InodeId,
        cache: CacheId,
    ) -> Result<Option<TreeItem>> {
        if is_image_id(id) && known.find_ancestor(id).is_none() {
            let read_state = move |reader: Reader<'_>| reader.find_unchanged_directory(id, cache);
            let result = self.read_with_disk(Arc::new(read_state), false).await;
            let directory = self.stop_on_disk_error(result)?.value;
            known.0.extend(directory.map(|directory| (directory.inode.id, directory)));
        }
        let mut previous_id = None;
        while let Some(directory) = known.find_ancestor(id)
            && previous_id.replace(directory.inode.id) != Some(directory.inode.id)
        {
            let range = directory.range.clone();
            let records = self.read_records(directory.inode.id, directory.image, &range).await?;
            let is_complete = records.last().is_none_or(|(last, _)| last.end == range.end);
            let records = records.into_iter().map(|(_, record)| record);
            let Some(Some((content, subdirectories))) =
                is_complete.then(|| directory.build_preview(records))
            else {
                break;
            };
            let index = directory.index;
            known.0.extend(subdirectories.into_iter().map(|child| (child.inode.id, child)));
            if content.inode.id == id {
                metrics::counter!("stripefold_metadata_previewed_directories_total").increment(1);
                return Ok(Some(TreeItem { id, index, content: Some(content) }));
            }
        }
        Ok(None)
    }
}
