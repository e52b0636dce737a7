//! The store against a map, with memtables so small that all levels are in use.

mod conversion;
mod damage;
mod space;

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use lsm_tree::AbstractTree;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const MEMTABLE_BYTES: u64 = 32 << 10;

type Pairs = BTreeMap<Bytes, Bytes>;

fn open_store(path: &Path) -> io::Result<LsmStore> {
    LsmStore::open(path, MEMTABLE_BYTES)
}

fn format_key(number: u32) -> Bytes {
    format!("key {number:08}").into()
}

fn generate_value(random: &mut StdRng, length: usize) -> Option<Bytes> {
    let mut value = vec![0; length];
    random.fill(&mut value[..]);
    Some(value.into())
}

fn generate_batch(random: &mut StdRng, key_count: u32) -> WriteBatch {
    let generate_change = |_| {
        let length = if random.random_ratio(1, 50) { 6000 } else { random.random_range(0..200) };
        let value = generate_value(random, length).filter(|_| random.random_ratio(3, 4));
        (format_key(random.random_range(0..key_count)), value)
    };
    (0..40).map(generate_change).collect::<BTreeMap<_, _>>().into_iter().collect()
}

fn apply_batch(pairs: &mut Pairs, batch: &WriteBatch) {
    for (key, value) in batch.clone() {
        match value {
            Some(value) => pairs.insert(key, value),
            None => pairs.remove(&key),
        };
    }
}

fn read_pairs(reader: &dyn KeyValueReader) -> io::Result<Pairs> {
    let mut pairs = Pairs::new();
    reader.scan(&[], &[u8::MAX; 64], &mut |key, value| {
        pairs.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value));
        ControlFlow::Continue(())
    })?;
    Ok(pairs)
}

#[track_caller]
fn assert_content(reader: &dyn KeyValueReader, expected: &Pairs, key_count: u32) {
    assert!(read_pairs(reader).unwrap() == *expected, "a scan differs");
    for key in (0..key_count).map(format_key) {
        assert!(reader.get(&key).unwrap().as_ref() == expected.get(&key), "{key:?} differs");
    }
}

#[track_caller]
fn wait_until(mut is_ready: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(100);
    while !is_ready() {
        assert!(Instant::now() < deadline, "the condition did not become true");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn random_operations_match_a_map() {
    const KEY_COUNT: u32 = 6000;
    let directory = tempfile::tempdir().unwrap();
    let (path, random) = (directory.path().join("store"), &mut StdRng::seed_from_u64(1));
    let mut expected = Pairs::new();
    for _ in 0..6 {
        let (store, mut snapshots) = (open_store(&path).unwrap(), Vec::new());
        assert_content(&store, &expected, KEY_COUNT);
        for _ in 0..200 {
            let batch = generate_batch(random, KEY_COUNT);
            apply_batch(&mut expected, &batch);
            match random.random_range(0..20) {
                0 => store.engine.ingest_batch(batch.clone()).unwrap(),
                _ => store.write(batch.clone()).unwrap(),
            }
            assert!(batch.iter().all(|(key, value)| store.get(key).unwrap() == *value));
            if random.random_ratio(1, 150) {
                let start = random.random_range(0..KEY_COUNT);
                let range = format_key(start)..format_key(start + KEY_COUNT / 3);
                store.delete_range(&range.start, &range.end).unwrap();
                expected.retain(|key, _| !range.contains(key));
            }
            if random.random_ratio(1, 60) {
                snapshots.push((store.create_snapshot(), expected.clone()));
            }
        }
        for (snapshot, expected) in snapshots {
            assert_content(&*snapshot, &expected, KEY_COUNT);
        }
    }
}

#[test]
fn reads_and_writes_do_not_wait_for_a_flush() {
    let directory = tempfile::tempdir().unwrap();
    let store = Arc::new(open_store(&directory.path().join("store")).unwrap());
    let _version_lock = store.engine.tree.get_version_history_lock();
    let (user, (sender, receiver)) = (store.clone(), mpsc::channel());
    std::thread::spawn(move || {
        user.write(vec![("key".into(), Some("value".into()))]).unwrap();
        sender.send((read_pairs(&*user).unwrap().len(), user.get(b"key").unwrap()))
    });
    assert_eq!(receiver.recv_timeout(Duration::from_secs(20)), Ok((1, Some("value".into()))));
}

#[test]
fn point_reads_match_in_every_table_layout() {
    const KEY_COUNT: u32 = 20_000;
    // The target directory, because /tmp can be in memory.
    let directory = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap());
    let directory = directory.unwrap();
    let build_pair = |number: u32, version: u32| {
        let value = (number % 5 != version).then(|| format!("{number} {version:099}").into());
        (format_key(2 * number), value)
    };
    let path = directory.path().join("store");
    directory::prepare_store(&path).unwrap();
    // Version 0 is in a partitioned table, and version 1 in an unpartitioned one above it, which is
    // how release 0.4.0 has flushed its memtables.
    let batch = (0..KEY_COUNT).map(|number| build_pair(number, 0)).collect();
    Engine::open(&path, 32 << 20).unwrap().ingest_batch(batch).unwrap();
    let config =
        lsm_tree::Config::new(path.join(tree::TREE_DIRECTORY), <_>::default(), <_>::default());
    let old_tree = config.open().unwrap();
    for (key, value) in (0..KEY_COUNT).step_by(3).map(|number| build_pair(number, 1)) {
        match value {
            Some(value) => old_tree.insert(&*key, &*value, 100),
            None => old_tree.remove(&*key, 100),
        };
    }
    old_tree.flush_active_memtable(0).unwrap();
    drop(old_tree);
    // Without threads, nothing else changes or reads the tables.
    let engine = Arc::new(Engine::open(&path, 32 << 20).unwrap());
    let store = LsmStore { engine, threads: Vec::new() };
    let version = store.engine.tree.current_version();
    let partitioned = version.iter_tables().map(|table| table.regions.index.is_some());
    assert_eq!(Vec::from_iter(partitioned), [false, true, true, true]);
    for table in version.iter_tables() {
        let file = std::fs::File::open(&*table.path).unwrap();
        rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    }
    assert_eq!(store.try_get(&build_pair(1, 0).0, false).unwrap(), Poll::Pending);
    let get_value = |key: &[u8]| match store.try_get(key, true).unwrap() {
        Poll::Ready(value) => value,
        Poll::Pending => {
            let value = store.get(key).unwrap();
            assert_eq!(store.try_get(key, false).unwrap(), Poll::Ready(value.clone()));
            value
        }
    };
    for number in 0..KEY_COUNT {
        let (key, expected) = build_pair(number, u32::from(number % 3 == 0));
        assert_eq!(get_value(&key), expected, "key {number}");
        assert_eq!(get_value(&format_key(2 * number + 1)), None);
    }
    let pairs = (0..KEY_COUNT).map(|number| build_pair(number, u32::from(number % 3 == 0)));
    let expected: Pairs = pairs.filter_map(|(key, value)| Some((key, value?))).collect();
    assert!(read_pairs(&store).unwrap() == expected, "a scan differs");
}

#[test]
fn reserved_keys_are_refused() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(&directory.path().join("store")).unwrap();
    for key in [vec![], vec![0], vec![u8::MAX; 32], vec![1; 1 << 16]] {
        let error = store.write(vec![(key.clone().into(), None)]).unwrap_err();
        assert_eq!((error.kind(), store.get(&key).unwrap()), (io::ErrorKind::InvalidInput, None));
    }
}

#[test]
fn resource_limits_are_not_damage() {
    use rustix::io::Errno;
    let is_damage = |code: Errno| {
        tree::convert_error(io::Error::from(code)).kind() == io::ErrorKind::InvalidData
    };
    assert_eq!([Errno::AGAIN, Errno::FBIG, Errno::INVAL].map(is_damage), [false, false, true]);
}
