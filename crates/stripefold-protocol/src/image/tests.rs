use bytes::Bytes;

use super::*;
use crate::metadata::NewInode;
use crate::{Extent, ExtentData, FileKind, InodeId, Name, Timestamp, UserCredentials};

fn create_inode(kind: FileKind, mode: u16) -> ImageInode {
    let inode = NewInode::new(kind, mode, 7, 8).into_inode(InodeId(1), InodeId(1), 1, Timestamp(5));
    ImageInode::new(&inode, Vec::new(), Vec::new())
}

/// Keys below 10 are directories, and 0 is the root.
fn create_builder(entries: &[(u64, &str, u64)]) -> ImageBuilder {
    let mut builder = ImageBuilder::default();
    builder.insert_inode(0, create_inode(FileKind::Directory, 0o755));
    for &(parent_key, name, key) in entries {
        let kind = if key < 10 { FileKind::Directory } else { FileKind::Regular };
        builder.insert_inode(key, create_inode(kind, 0o755));
        builder.insert_entry(parent_key, Name::new(name.as_bytes()).unwrap(), key).unwrap();
    }
    builder
}

fn read_entries(image: &EncodedImage, directory: &ImageDirectory) -> Vec<ImageEntry> {
    let range = directory.range.start as usize..directory.range.end as usize;
    decode_image_entries(&image.content[range]).unwrap()
}

fn find_directory(image: &EncodedImage, path: &str) -> ImageDirectory {
    path.split('/').fold(image.directory.clone(), |parent, name| {
        let mut entries = read_entries(image, &parent).into_iter();
        match entries.find(|entry| entry.name.as_bytes() == name.as_bytes()).unwrap().target {
            ImageTarget::Directory(directory) => directory,
            target => panic!("{name} is {target:?}"),
        }
    })
}

#[test]
fn links_are_external_below_their_common_ancestor() {
    let directories = [(0, "a", 1), (1, "b", 2), (1, "c", 3), (0, "d", 4), (3, "e", 5)];
    let files = [(2, "x", 10), (5, "y", 10), (4, "z", 11), (4, "w", 11), (9, "unreachable", 10)];
    let image = create_builder(&[directories, files].concat()).encode(0).unwrap();
    let actual = ["a", "a/b", "a/c", "a/c/e", "d"]
        .map(|path| find_directory(&image, path).has_external_links);
    assert_eq!(actual, [false, true, true, true, false]);
    assert!(!image.directory.has_external_links);
    assert_eq!((image.directory.inode_count, image.directory.subdirectory_count), (9, 2));
    let entries = read_entries(&image, &find_directory(&image, "a/b"));
    assert_eq!(entries[0].target, ImageTarget::HardLink { id: 10, link_count: 2 });
}

#[test]
fn long_extent_map_spans_records() {
    let mut builder = create_builder(&[(0, "long", 10), (0, "next", 11)]);
    let data = ExtentData::Inline(Bytes::from(vec![1; 1000]));
    let inode = builder.find_inode(10).unwrap();
    inode.extents =
        (0..2000).map(|index| Extent { offset: index << 10, data: data.clone() }).collect();
    assert!(builder.encode(0).is_err(), "the extents exceed the size");
    builder.find_inode(10).unwrap().size = 1 << 30;
    let image = builder.encode(0).unwrap();
    let entries = read_entries(&image, &image.directory);
    assert_eq!((entries.len(), image.directory.byte_count), (2, 2_000_000));
    assert_eq!(entries[0].inode, *builder.find_inode(10).unwrap());
}

#[test]
fn trailer_has_the_keys_of_entries_and_the_xattr_flag_of_descendants() {
    let mut builder =
        create_builder(&[(0, "a", 1), (0, "b", 2), (1, "x", 12), (1, "y", 10), (2, "z", 11)]);
    builder.find_inode(11).unwrap().xattrs.push(("user.a".into(), Bytes::new()));
    let image = builder.encode(0).unwrap();
    for (directory, keys, has_xattrs) in [
        (image.directory.clone(), vec![1, 2], true),
        (find_directory(&image, "a"), vec![10, 12], false),
    ] {
        let mut trailer = DirectoryTrailer::default();
        let are_added = [directory.range.start, directory.range.end].map(|position| {
            let record = ImageRecord::take_from(&mut &image.content[position as usize..]);
            trailer.add_record(&record.unwrap().unwrap()).unwrap()
        });
        assert_eq!(
            (are_added, trailer.keys, trailer.has_xattrs),
            ([false, true], keys, has_xattrs)
        );
    }
}

#[test]
fn directory_cycle_is_refused() {
    assert!(create_builder(&[(0, "a", 1), (1, "b", 0)]).encode(0).is_err());
}

#[test]
fn copy_keeps_setuid_bits_only_with_both_owners() {
    let create_user =
        |uid, group| UserCredentials { uid, gid: 50, groups: Some(vec![group]), capabilities: 0 };
    for (user, expected) in [
        (UserCredentials::ROOT, (0o6755, 7, 8, 2)),
        (create_user(7, 8), (0o6755, 7, 8, 1)),
        (create_user(7, 9), (0o755, 7, 50, 1)),
        (create_user(6, 8), (0o755, 6, 8, 1)),
    ] {
        let mut inode = create_inode(FileKind::Regular, 0o6755);
        inode.xattrs = ["user.a", "trusted.a"].map(|name| (name.into(), Bytes::new())).into();
        inode.restrict_to(&user, None);
        assert_eq!((inode.mode, inode.uid, inode.gid, inode.xattrs.len()), expected);
    }
}

#[test]
fn expiry_mark_in_an_image_is_no_device_number() {
    for (kind, expected) in [(FileKind::Regular, 0), (FileKind::CharacterDevice, 1)] {
        let inode = ImageInode { device: 1, ..create_inode(kind, 0o644) };
        assert_eq!(inode.get_device_number(), expected, "{kind:?}");
    }
}
