//! The expected content of a small tree, and how to store and read one.

use std::collections::BTreeMap;

use bytes::Bytes;
use stripefold_client::ImageWriter;
use stripefold_protocol::image::{ImageBuilder, ImageInode, ImageTree};
use stripefold_protocol::{Entry, Extent, ExtentData, FileKind, InodeId, Name, Result, Timestamp};

use crate::{Location, SimulatedMount, create_location, describe_new_inode};

/// Longer content is stored in stripes.
const MAX_INLINE_LENGTH: usize = 2000;

/// Each path starts with a slash. `None` is a directory.
#[derive(Clone, Default)]
pub struct TreeModel(pub BTreeMap<String, Option<FileModel>>);

#[derive(Clone)]
pub struct FileModel {
    /// Equal for hard links. Not 0.
    pub id: u64,
    pub content: Bytes,
}

impl TreeModel {
    pub fn count_links(&self, id: u64) -> u32 {
        self.0.values().flatten().filter(|file| file.id == id).count() as u32
    }

    /// Each path, and for a file its first path, its length and a hash of its content.
    pub fn describe_paths(&self) -> Vec<String> {
        let mut first_paths = BTreeMap::new();
        let describe_path = |(path, file): (&String, &Option<FileModel>)| {
            let Some(FileModel { id, content }) = file else { return format!("{path}/") };
            let first_path = first_paths.entry(*id).or_insert(path.clone());
            let hash = std::hash::BuildHasher::hash_one(&rustc_hash::FxBuildHasher, content);
            format!("{path} = {first_path} {} {hash:x}", content.len())
        };
        self.0.iter().map(describe_path).collect()
    }

    /// Stores the data in one pack, with extents of at most `max_extent_length` bytes.
    pub async fn write_image(
        &self,
        writer: &ImageWriter,
        max_extent_length: u64,
    ) -> Result<ImageTree> {
        let contents: BTreeMap<_, _> =
            self.0.values().flatten().map(|file| (file.id, &file.content[..])).collect();
        let pack = contents.values().copied().collect::<Vec<_>>().concat();
        let mut parts = Vec::<Extent>::new();
        for data in writer.write_data(pack.into()).await? {
            parts.push(Extent { offset: parts.last().map_or(0, Extent::get_end), data });
        }
        let (mut builder, mut start) = (ImageBuilder::default(), 0);
        for (id, content) in contents {
            let mut inode = create_image_inode(FileKind::Regular);
            inode.size = content.len() as u64;
            let end = start + inode.size;
            for offset in (start..end).step_by(max_extent_length as usize) {
                let end = end.min(offset + max_extent_length);
                let extents = parts.iter().filter_map(|part| part.intersect(offset, end));
                inode
                    .extents
                    .extend(extents.map(|row| Extent { offset: row.offset - start, ..row }));
            }
            if (1..=MAX_INLINE_LENGTH).contains(&content.len()) {
                let data = ExtentData::Inline(Bytes::copy_from_slice(content));
                inode.extents = vec![Extent { offset: 0, data }];
            }
            builder.insert_inode(id, inode);
            start = end;
        }
        let mut keys = BTreeMap::from([("", 0)]);
        builder.insert_inode(0, create_image_inode(FileKind::Directory));
        for ((path, file), index) in self.0.iter().zip(0..) {
            let key = file.as_ref().map_or(u64::MAX - index, |file| file.id);
            if file.is_none() {
                builder.insert_inode(key, create_image_inode(FileKind::Directory));
                keys.insert(path, key);
            }
            let (parent, name) = path.rsplit_once('/').expect("a path starts with a slash");
            builder.insert_entry(keys[parent], Name::new(name.as_bytes())?, key)?;
        }
        writer.seal(builder, 0).await
    }

    /// The ids of the files are their inodes.
    pub async fn read_tree(mount: &SimulatedMount, root: InodeId) -> Result<Self> {
        let mut model = Self::default();
        for (path, Entry { inode, kind }) in list_paths(mount, root).await? {
            let file = match kind {
                FileKind::Directory => None,
                _ => Some(FileModel { id: inode.0, content: mount.read_file(inode).await? }),
            };
            model.0.insert(path, file);
        }
        Ok(model)
    }
}

/// Each descendant of `root` with its path.
pub async fn list_paths(mount: &SimulatedMount, root: InodeId) -> Result<Vec<(String, Entry)>> {
    let (mut entries, mut pending) = (Vec::new(), vec![(String::new(), root)]);
    while let Some((path, directory)) = pending.pop() {
        for listed in mount.list_directory(directory).await? {
            let path = format!("{path}/{}", listed.name.as_bytes().escape_ascii());
            if listed.entry.kind == FileKind::Directory {
                pending.push((path.clone(), listed.entry.inode));
            }
            entries.push((path, listed.entry));
        }
    }
    Ok(entries)
}

fn create_image_inode(kind: FileKind) -> ImageInode {
    let inode = describe_new_inode(kind).into_inode(InodeId::ROOT, InodeId::ROOT, 0, Timestamp(1));
    ImageInode::new(&inode, Vec::new(), Vec::new())
}

/// # Panics
/// If a directory of `path` is absent.
pub async fn locate_path(mount: &SimulatedMount, root: InodeId, path: &str) -> Result<Location> {
    let (parent, name) = path.rsplit_once('/').expect("a path starts with a slash");
    Ok(create_location(resolve_path(mount, root, parent).await?, name))
}

/// # Panics
/// If `path` is absent.
pub async fn resolve_path(
    mount: &SimulatedMount,
    mut inode: InodeId,
    path: &str,
) -> Result<InodeId> {
    for name in path.split('/').skip(1) {
        let child = mount.lookup(&create_location(inode, name)).await?;
        inode = child.unwrap_or_else(|| panic!("[clone] {name} of {path} is absent in {inode}"));
    }
    Ok(inode)
}
