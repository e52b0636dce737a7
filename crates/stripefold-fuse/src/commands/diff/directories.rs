//! Compares the entries of one directory in two images.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::FutureExt;
use stripefold_client::MemoryReservation;
use stripefold_protocol::image::{
    AttachOptions, ImageDirectory, ImageEntry, ImageId, ImageInode, ImageTarget,
};
use stripefold_protocol::{Error, Extent, FileKind, InodeId, Name, Result};
use stripefold_stripes::DirectoryIndex;

use super::Change;
use crate::commands::CommandContext;

const READ_LENGTH: u64 = 1 << 20;
/// The limits of the entries whose records are compared at once.
const MAX_RUN_LENGTH: usize = 8192;
const MAX_RUN_BYTES: u64 = 2 << 20;
/// An estimate of the memory for an entry until the reply is encoded, without its name.
const ENTRY_BYTES: usize = 512;

/// A directory in the old and in the new image.
pub struct DirectoryPair {
    /// Without their access rules, which can be large.
    pub directories: [Option<ImageDirectory>; 2],
    pub is_readable: bool,
}

/// A name of a file with several names in the new image.
pub struct HardLink {
    pub id: u64,
    pub old_id: Option<u64>,
    pub link_count: u32,
}

pub struct ComparedEntry {
    pub kind: FileKind,
    pub change: Change,
    pub subdirectory: Option<DirectoryPair>,
    pub link: Option<HardLink>,
}

pub struct DirectoryComparer<'a> {
    pub context: &'a CommandContext,
    /// The old and the new image.
    images: [ImageId; 2],
    memory: MemoryReservation,
    memory_bytes: AtomicUsize,
}

/// An inode with what its entry leads to.
pub type EntryContent = (ImageInode, ImageTarget);

impl<'a> DirectoryComparer<'a> {
    pub fn new(context: &'a CommandContext, images: [ImageId; 2]) -> Self {
        let memory = context.client.get_trees().create_memory_reservation();
        Self { context, images, memory, memory_bytes: AtomicUsize::new(0) }
    }

    async fn charge_entry(&self, name: &Name) -> Result<()> {
        let byte_count = ENTRY_BYTES + 2 * name.as_bytes().len();
        self.memory.raise_to(self.memory_bytes.fetch_add(byte_count, Relaxed) + byte_count).await
    }

    /// True proves that all descendants are equal, and have the same hard link ids.
    pub async fn has_equal_digests(&self, pair: &DirectoryPair) -> Result<bool> {
        let [Some(old), Some(new)] = &pair.directories else { return Ok(false) };
        if old.inode_count != new.inode_count || old.inode_count == 0 {
            return Ok(old.inode_count == new.inode_count);
        }
        let (reader, [old_image, new_image]) =
            (self.context.client.get_image_reader(), self.images);
        let (old_digest, new_digest) = futures::try_join!(
            reader.read_digest(old_image, old),
            reader.read_digest(new_image, new)
        )?;
        Ok(old_digest.is_some() && old_digest == new_digest)
    }

    /// Omits the unchanged files that have one name.
    pub async fn compare_entries(
        &self,
        pair: &DirectoryPair,
    ) -> Result<Vec<(Name, ComparedEntry)>> {
        let (old, new) = futures::try_join!(self.read_index(pair, 0), self.read_index(pair, 1))?;
        let (mut entries, mut is_matched) = (Vec::new(), vec![false; old.count_entries()]);
        let mut next_index = 0;
        while next_index < new.count_entries() {
            tokio::task::coop::consume_budget().await;
            let new_index = next_index;
            next_index += 1;
            let (name, kind) = (new.get_name(new_index), new.get_kind(new_index));
            let mut old_entry = None;
            if let Some(index) = old.find_name(&name).filter(|index| old.get_kind(*index) == kind) {
                let count = self.count_equal_files([(&old, index), (&new, new_index)]).await?;
                is_matched[index..index + count.max(1)].fill(true);
                if count > 0 {
                    next_index = new_index + count;
                    continue;
                }
                old_entry = Some(self.read_entry(&old, index).await?);
            }
            let new_entry = Some(self.read_entry(&new, new_index).await?);
            let entry = self.compare_entry(kind, [old_entry, new_entry]).await?;
            if entry.change != Change::Unchanged
                || entry.subdirectory.is_some()
                || entry.link.is_some()
            {
                self.charge_entry(&name).await?;
                entries.push((name, entry));
            }
        }
        for index in (0..old.count_entries()).filter(|index| !is_matched[*index]) {
            tokio::task::coop::consume_budget().await;
            let sides = [Some(self.read_entry(&old, index).await?), None];
            let name = old.get_name(index);
            self.charge_entry(&name).await?;
            entries.push((name, self.compare_entry(old.get_kind(index), sides).await?));
        }
        Ok(entries)
    }

    /// Uses a task of its own, so that both sides of a long directory are decoded in parallel.
    async fn read_index(&self, pair: &DirectoryPair, side: usize) -> Result<Arc<DirectoryIndex>> {
        let range = pair.directories[side].as_ref().map_or(0..0, |side| side.range.clone());
        let (client, image) = (self.context.client.clone(), self.images[side]);
        let read = async move { client.get_image_reader().read_index(image, range).await };
        let (task, handle) = read.remote_handle();
        tokio::spawn(task);
        handle.await
    }

    /// Counts consecutive files with one name and equal records, from an entry index in the old and one
    /// in the new directory. It compares runs of doubling length, so it can stop before the first
    /// difference, but reads at most about twice as many entries as it counts.
    async fn count_equal_files(&self, sides: [(&DirectoryIndex, usize); 2]) -> Result<usize> {
        let [(old, old_index), (new, new_index)] = sides;
        let max_count = (old.count_entries() - old_index).min(new.count_entries() - new_index);
        let (reader, mut count) = (self.context.client.get_image_reader(), 0);
        while count < max_count && !new.has_hard_links {
            let run_length = count.clamp(1, MAX_RUN_LENGTH).min(max_count - count);
            let [old_range, new_range] = sides.map(|(directory, index)| {
                let (first_index, last_index) = (index + count, index + count + run_length - 1);
                directory.get_record_range(first_index).start
                    ..directory.get_record_range(last_index).end
            });
            let byte_count = new_range.end - new_range.start;
            let mut indexes = (new_index + count..).take(run_length);
            if old_range.end - old_range.start != byte_count
                || run_length > 1 && byte_count > MAX_RUN_BYTES
                || indexes.any(|index| new.get_kind(index) == FileKind::Directory)
            {
                break;
            }
            let (old_bytes, new_bytes) = futures::try_join!(
                reader.read_range(old.image, old_range),
                reader.read_range(new.image, new_range)
            )?;
            if old_bytes != new_bytes {
                break;
            }
            count += run_length;
        }
        Ok(count)
    }

    async fn read_entry(&self, directory: &DirectoryIndex, index: usize) -> Result<EntryContent> {
        let (image, range) = (directory.image, directory.get_record_range(index));
        match self.context.client.get_image_reader().read_entries(image, range).await?.pop() {
            // Descendants come first, so a malformed image cannot cause a cycle.
            Some(ImageEntry { inode, target, .. })
                if get_directory(&target)
                    .is_none_or(|child| child.range.end <= directory.range.start) =>
            {
                Ok((inode, target))
            }
            _ => Err(Error::Invalid(format!("entry {index} in image {image} is not valid"))),
        }
    }

    /// `sides` are the old and the new entry, which are both of `kind`.
    pub async fn compare_entry(
        &self,
        kind: FileKind,
        sides: [Option<EntryContent>; 2],
    ) -> Result<ComparedEntry> {
        let can_list = |(inode, _): &EntryContent| {
            self.context.credentials.can_copy(&inode.get_access_rules())
        };
        let subdirectory = (kind == FileKind::Directory).then(|| DirectoryPair {
            directories: sides.each_ref().map(|side| {
                Some(ImageDirectory {
                    access_rules: None,
                    ..get_directory(&side.as_ref()?.1)?.clone()
                })
            }),
            is_readable: sides.iter().flatten().all(can_list),
        });
        let [old_link, new_link] = sides.each_ref().map(|side| match side {
            Some((_, ImageTarget::HardLink { id, link_count })) => Some((*id, *link_count)),
            _ => None,
        });
        let change = match sides {
            [None, _] => Change::Added,
            [_, None] => Change::Removed,
            [Some((old, _)), Some((new, _))] => {
                let is_equal = old_link.map(|link| link.1) == new_link.map(|link| link.1)
                    && has_equal_attributes(&old, &new)
                    && (old.extents == new.extents
                        || Box::pin(self.has_equal_bytes(old, new)).await?);
                if is_equal { Change::Unchanged } else { Change::Modified }
            }
        };
        let old_id = old_link.map(|link| link.0);
        let link = new_link.map(|(id, link_count)| HardLink { id, old_id, link_count });
        Ok(ComparedEntry { kind, change, subdirectory, link })
    }

    /// Packing moves unchanged bytes to other stripes, and a writer can restore the mtime.
    async fn has_equal_bytes(&self, old: ImageInode, new: ImageInode) -> Result<bool> {
        // Extents that both files have need no read.
        let list_own_ranges = |own: &[Extent], other: &[Extent]| {
            let is_shared = |extent: &&Extent| {
                let index = other.binary_search_by_key(&extent.offset, |other| other.offset);
                index.is_ok_and(|index| other[index] == **extent)
            };
            let extents = own.iter().filter(|extent| !is_shared(extent));
            Vec::from_iter(extents.map(|extent| extent.offset..extent.get_end()))
        };
        let mut ranges = list_own_ranges(&old.extents, &new.extents);
        ranges.extend(list_own_ranges(&new.extents, &old.extents));
        ranges.sort_unstable_by_key(|range| range.start);
        let [old, new] = [old, new].map(|mut source| {
            let mut inode = AttachOptions::SNAPSHOT.build_inode(
                &mut source,
                <(InodeId, InodeId)>::default(),
                1,
                0,
            );
            inode.extents = Some(source.extents);
            self.context.client.get_trees().open_image_file(inode)
        });
        let mut position = 0;
        for range in ranges {
            position = position.max(range.start);
            while position < range.end {
                let block = position..range.end.min(position + READ_LENGTH);
                position = block.end;
                let (old_bytes, new_bytes) =
                    futures::try_join!(old.read_range(block.clone()), new.read_range(block))?;
                if old_bytes != new_bytes {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }
}

fn get_directory(target: &ImageTarget) -> Option<&ImageDirectory> {
    match target {
        ImageTarget::Directory(directory) => Some(directory),
        _ => None,
    }
}

fn has_equal_attributes(old: &ImageInode, new: &ImageInode) -> bool {
    let [old_attributes, new_attributes] = [old, new].map(|inode| {
        let ImageInode { mode, uid, gid, mtime, symlink_target, .. } = inode;
        let mut xattrs = Vec::from_iter(&inode.xattrs);
        xattrs.sort_unstable();
        let size = (inode.kind == FileKind::Regular).then_some(inode.size);
        (mode, uid, gid, inode.get_device_number(), mtime, symlink_target, xattrs, size)
    });
    old_attributes == new_attributes && old.security.has_equal_values(&new.security, new.mode)
}
