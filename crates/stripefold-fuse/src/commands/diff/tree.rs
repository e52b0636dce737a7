//! Walks the directories that differ, one level at a time, and groups the names of hard links.

use futures::{StreamExt, stream};
use rustc_hash::FxHashMap;
use stripefold_protocol::image::{ImageTarget, ImageTree};
use stripefold_protocol::{FileKind, Name, Result};

use super::directories::{ComparedEntry, DirectoryComparer, DirectoryPair, HardLink};
use super::{Change, DiffEntry};
use crate::commands::CommandContext;

const CONCURRENT_DIRECTORY_COUNT: usize = 32;

/// With the index of the directory's entry.
type QueuedPair = (usize, DirectoryPair);

#[derive(Default)]
struct TreeDiff {
    entries: Vec<DiffEntry>,
    queue: Vec<QueuedPair>,
    /// Unchanged directories that share a file with another directory.
    skipped_pairs: Vec<QueuedPair>,
    /// By id in the new image, each name with the index of its entry.
    links: FxHashMap<u64, Vec<(usize, HardLink)>>,
}

pub async fn compare_trees(
    context: &CommandContext,
    old: ImageTree,
    new: ImageTree,
) -> Result<Vec<DiffEntry>> {
    let comparer = DirectoryComparer::new(context, [old.image, new.image]);
    let roots = [old, new].map(|tree| Some((tree.root, ImageTarget::Directory(tree.directory))));
    let mut diff = TreeDiff::default();
    diff.add_entry(None, comparer.compare_entry(FileKind::Directory, roots).await?);
    diff.compare_queued_pairs(&comparer, false).await?;
    if diff.links.values().any(|names| diff.needs_other_names(names)) {
        diff.queue = std::mem::take(&mut diff.skipped_pairs);
        diff.compare_queued_pairs(&comparer, true).await?;
    }
    Ok(diff.take_relevant_entries())
}

impl TreeDiff {
    fn add_entry(&mut self, location: Option<(usize, Name)>, entry: ComparedEntry) {
        let (ComparedEntry { kind, change, subdirectory, link }, index) =
            (entry, self.entries.len());
        self.entries.push(DiffEntry { location, kind, change });
        self.queue.extend(subdirectory.map(|pair| (index, pair)));
        if let Some(link) = link {
            self.links.entry(link.id).or_default().push((index, link));
        }
    }

    /// With `is_link_search`, all pairs are unchanged, and only their hard links are of interest.
    async fn compare_queued_pairs(
        &mut self,
        comparer: &DirectoryComparer<'_>,
        is_link_search: bool,
    ) -> Result<()> {
        while !self.queue.is_empty() {
            let compare_pair = |(index, pair): QueuedPair| async move {
                let is_skipped = match is_link_search {
                    true => !has_external_links(&pair),
                    false => comparer.has_equal_digests(&pair).await?,
                };
                let entries = match is_skipped || !pair.is_readable {
                    true => Vec::new(),
                    false => comparer.compare_entries(&pair).await?,
                };
                Result::<_>::Ok((index, pair, is_skipped, entries))
            };
            let pairs = stream::iter(std::mem::take(&mut self.queue));
            let mut results = pairs.map(compare_pair).buffer_unordered(CONCURRENT_DIRECTORY_COUNT);
            while let Some(result) = results.next().await {
                let (index, pair, is_skipped, entries) = result?;
                if is_skipped && has_external_links(&pair) {
                    self.skipped_pairs.push((index, pair));
                } else if !is_skipped && !pair.is_readable && !is_link_search {
                    let location = self.entries[index].location.clone();
                    let (kind, change) = (FileKind::Directory, Change::Unreadable);
                    self.entries.push(DiffEntry { location, kind, change });
                }
                for (name, entry) in entries {
                    self.add_entry(Some((index, name)), entry);
                }
                comparer.context.report_progress(self.entries.len() as u64, None);
            }
        }
        Ok(())
    }

    fn is_changed(&self, index: usize) -> bool {
        self.entries[index].change != Change::Unchanged
    }

    /// True if the file may have changed, and has further names in the skipped directories.
    fn needs_other_names(&self, names: &[(usize, HardLink)]) -> bool {
        names.len() < names[0].1.link_count as usize
            && names
                .iter()
                .any(|(index, link)| self.is_changed(*index) || link.old_id != Some(link.id))
    }

    /// Keeps the root, the changes, all names of a changed file, and their ancestors.
    fn take_relevant_entries(mut self) -> Vec<DiffEntry> {
        let mut is_kept = Vec::from_iter(
            (0..self.entries.len()).map(|index| index == 0 || self.is_changed(index)),
        );
        for names in self.links.values() {
            let has_change = names.iter().any(|(index, _)| is_kept[*index]);
            let is_regrouped = names.iter().any(|(_, link)| link.old_id != names[0].1.old_id);
            for (index, _) in names {
                is_kept[*index] = has_change || is_regrouped;
                if is_regrouped && !has_change {
                    self.entries[*index].change = Change::Modified;
                }
            }
        }
        for (index, entry) in self.entries.iter().enumerate().rev() {
            if let (true, Some((parent_index, _))) = (is_kept[index], &entry.location) {
                is_kept[*parent_index] = true;
            }
        }
        let (mut kept_entries, mut new_indexes) = (Vec::new(), Vec::new());
        for (mut entry, is_kept) in self.entries.into_iter().zip(is_kept) {
            new_indexes.push(kept_entries.len());
            if let Some((parent_index, _)) = &mut entry.location {
                *parent_index = new_indexes[*parent_index];
            }
            kept_entries.extend(is_kept.then_some(entry));
        }
        kept_entries
    }
}

fn has_external_links(pair: &DirectoryPair) -> bool {
    pair.directories[1].as_ref().is_some_and(|directory| directory.has_external_links)
}
