//! The disk interfaces on the local file system.

use std::fs::Permissions;
use std::io::ErrorKind;
use std::ops::ControlFlow;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use bytes::Bytes;
use futures::executor::block_on;
use stripefold_disk::{SystemDisk, read_record_file, write_record_file};
use stripefold_platform::KeyValueReader;
use stripefold_protocol::Error;

fn list_keys(reader: &dyn KeyValueReader, start: &[u8], end: &[u8]) -> Vec<u8> {
    let mut keys = Vec::new();
    let mut visitor = |key: &[u8], _: &[u8]| {
        keys.extend(key);
        ControlFlow::Continue(())
    };
    reader.scan(start, end, &mut visitor).unwrap();
    keys
}

#[test]
fn directory_is_exclusive_and_versioned() {
    let directory = tempfile::tempdir().unwrap();
    let disk = SystemDisk::open(directory.path()).unwrap();
    assert!(disk.list_files().unwrap().is_empty());
    assert_eq!(SystemDisk::open(directory.path()).err().unwrap().kind(), ErrorKind::ResourceBusy);
    disk.rename_file("stripefold-format-5", "stripefold-format-7").unwrap();
    drop(disk);
    let error = SystemDisk::open(directory.path()).err().unwrap();
    assert!(error.to_string().contains("format version 7"), "{error}");
}

#[test]
fn marker_admits_only_the_previous_release_and_none_after_the_activation() {
    for old_version in 1..=5 {
        let directory = tempfile::tempdir().unwrap();
        let get_path = |version| directory.path().join(format!("stripefold-format-{version}"));
        let list_markers = || Vec::from_iter((1..=6).filter(|version| get_path(*version).exists()));
        std::fs::write(get_path(old_version), "").unwrap();
        let disk = SystemDisk::open(directory.path()).unwrap();
        assert_eq!(list_markers(), [5]);
        futures::executor::block_on(SystemDisk::record_activation(&*disk)).unwrap();
        drop(disk);
        SystemDisk::open(directory.path()).unwrap();
        assert_eq!(list_markers(), [6]);
    }
}

#[test]
fn file_accepts_more_buffers_than_one_system_call() {
    let directory = tempfile::tempdir().unwrap();
    let file = SystemDisk::open(directory.path()).unwrap().open_file("file").unwrap();
    let buffers: Vec<_> =
        (0..3000).map(|index| Bytes::from(vec![index as u8; index % 5 * 200])).collect();
    let expected = buffers.concat();
    file.write_at(7, &buffers).unwrap();
    assert_eq!(file.read_at(7, expected.len()).unwrap(), expected);
    assert_eq!(file.read_at(8, expected.len()).unwrap_err().kind(), ErrorKind::UnexpectedEof);
    assert_eq!(file.read_cached_at(8, expected.len()), None);
}

#[test]
fn store_is_ordered_persistent_and_removable() {
    let directory = tempfile::tempdir().unwrap();
    let disk = SystemDisk::open(directory.path()).unwrap();
    let store = disk.open_store("store").unwrap();
    store.write(["c", "a", "b"].map(|key| (key.into(), Some("value".into()))).into()).unwrap();
    let snapshot = store.create_snapshot();
    store.write(vec![("b".into(), None)]).unwrap();
    assert_eq!(list_keys(&*snapshot, b"a", b"c"), b"ab");
    assert_eq!(list_keys(&*store, b"z", b"a"), b"");
    block_on(store.sync()).unwrap();
    drop((store, snapshot));

    assert_eq!(list_keys(&*disk.open_store("store").unwrap(), b"a", b"z"), b"ac");
    disk.remove_store("store").unwrap();
    assert_eq!(disk.open_store("store").unwrap().get(b"a").unwrap(), None);
}

/// The batches are large enough that memtable flushes end while one is being inserted.
#[test]
fn snapshot_never_contains_part_of_a_batch() {
    const KEY_COUNT: u32 = 40_000;
    let directory = tempfile::tempdir().unwrap();
    let store = SystemDisk::open(directory.path()).unwrap().open_store("store").unwrap();
    let write_batches = || {
        for version in 0..24 {
            let value = Bytes::from(vec![version; 200]);
            let keys = (0..KEY_COUNT).map(|index| Bytes::copy_from_slice(&index.to_be_bytes()));
            store.write(keys.map(|key| (key, Some(value.clone()))).collect()).unwrap();
        }
    };
    std::thread::scope(|scope| {
        let writer = scope.spawn(write_batches);
        while !writer.is_finished() {
            let snapshot = store.create_snapshot();
            let get_version = |index: u32| Some(snapshot.get(&index.to_be_bytes()).unwrap()?[0]);
            assert_eq!(get_version(0), get_version(KEY_COUNT - 1));
            std::thread::sleep(Duration::from_millis(1));
        }
    });
}

#[test]
fn existing_directory_becomes_private() {
    let directory = tempfile::tempdir().unwrap();
    let paths = ["", "store", "store/file"].map(|name| directory.path().join(name));
    std::fs::create_dir(&paths[1]).unwrap();
    std::fs::write(&paths[2], "").unwrap();
    for path in &paths {
        std::fs::set_permissions(path, Permissions::from_mode(0o775)).unwrap();
    }
    SystemDisk::open(directory.path()).unwrap();
    assert_eq!(paths.map(|path| path.metadata().unwrap().permissions().mode() & 0o777), [0o700; 3]);
}

#[test]
fn record_file_detects_every_damaged_byte() {
    let directory = tempfile::tempdir().unwrap();
    let disk = SystemDisk::open(directory.path()).unwrap();
    let read_value = || read_record_file::<String>(&*disk, "record");
    assert_eq!(read_value(), Ok(None));
    block_on(write_record_file(&*disk, "record", &"value")).unwrap();
    assert_eq!(read_value(), Ok(Some("value".into())));
    let path = directory.path().join("record");
    let content = std::fs::read(&path).unwrap();
    for index in 0..content.len() {
        let mut flipped = content.clone();
        flipped[index] ^= 1;
        for damaged in [&flipped, &content[..index]] {
            std::fs::write(&path, damaged).unwrap();
            assert!(matches!(read_value(), Err(Error::Corrupt(_))));
        }
    }
}
