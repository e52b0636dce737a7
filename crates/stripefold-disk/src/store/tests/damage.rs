//! Damaged files give `InvalidData`, or a state that a crash could have left.

use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;

use super::*;

pub type Files = BTreeMap<PathBuf, Vec<u8>>;

pub fn read_files(path: &Path) -> Files {
    let entries = walkdir::WalkDir::new(path).into_iter().map(Result::unwrap);
    let paths = entries.filter(|entry| entry.file_type().is_file()).map(|entry| entry.into_path());
    paths.map(|file| (file.strip_prefix(path).unwrap().into(), fs::read(&file).unwrap())).collect()
}

pub fn write_files(path: &Path, files: &Files) {
    let _ = fs::remove_dir_all(path);
    for (name, content) in files {
        fs::create_dir_all(path.join(name).parent().unwrap()).unwrap();
        fs::write(path.join(name), content).unwrap();
    }
}

/// A store with tables in two levels, two sealed journal segments and an active one.
struct Sample {
    files: Files,
    /// The earlier contents of the files.
    old_files: Vec<Files>,
    /// The states after the batches from the end of the last sealed segment on.
    last_states: Vec<Pairs>,
}

fn create_sample(path: &Path) -> Sample {
    directory::prepare_store(path).unwrap();
    let engine = Engine::open(path, u64::MAX >> 8).unwrap();
    let (random, mut pairs) = (&mut StdRng::seed_from_u64(2), Pairs::new());
    let (mut old_files, mut last_states) = (Vec::new(), Vec::new());
    for round in 0..5 {
        last_states = vec![pairs.clone()];
        for _ in 0..4 {
            let batch = generate_batch(random, 300);
            apply_batch(&mut pairs, &batch);
            engine.write_batch(batch).unwrap();
            engine.sync_journal().unwrap();
            last_states.push(pairs.clone());
            old_files.push(read_files(path));
        }
        if round < 4 {
            engine.rotate_memtable(&mut engine.journal.lock()).unwrap();
        }
        if round < 2 {
            engine.flush_memtables().unwrap();
        }
    }
    Sample { files: read_files(path), old_files, last_states }
}

/// `None` is a deletion.
fn list_damaged_contents(sample: &Sample, name: &Path) -> Vec<Option<Vec<u8>>> {
    let (content, random) = (&sample.files[name], &mut StdRng::seed_from_u64(3));
    let mut contents = vec![None];
    contents.extend(sample.old_files.iter().filter_map(|files| files.get(name)).cloned().map(Some));
    contents.dedup();
    // The structure of a table is at its end.
    let ends = (content.len().saturating_sub(400)..content.len()).step_by(7);
    for index in ends.chain((0..content.len()).step_by(content.len() / 40 + 1)) {
        let mut flipped = content.clone();
        flipped[index] ^= 1 << random.random_range(0..8);
        contents.push(Some(flipped));
        contents.extend(random.random_ratio(1, 4).then(|| Some(content[..index].to_vec())));
    }
    contents
}

#[test]
fn no_damage_gives_a_wrong_answer() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let path = directory.path().join("store");
    let sample = create_sample(&path);
    let is_journal = |name: &&PathBuf| name.to_string_lossy().starts_with("journal");
    assert_eq!(sample.files.keys().filter(is_journal).count(), 3);
    let active_segment = sample.files.keys().rfind(is_journal).unwrap();
    for name in sample.files.keys() {
        for (index, content) in list_damaged_contents(&sample, name).into_iter().enumerate() {
            let mut files = sample.files.clone();
            let is_intact = files.remove(name) == content;
            files.extend(content.map(|content| (name.clone(), content)));
            write_files(&path, &files);
            let engine = directory::prepare_store(&path).and_then(|()| Engine::open(&path, 1));
            match engine.and_then(|engine| read_pairs(&engine.get_view())) {
                Ok(pairs) if name == active_segment && !is_intact => {
                    assert!(sample.last_states.contains(&pairs), "{name:?}, case {index}");
                }
                Ok(pairs) => assert!(sample.last_states.last() == Some(&pairs), "{name:?} {index}"),
                Err(error) => {
                    assert!(
                        !is_intact && error.kind() == ErrorKind::InvalidData,
                        "{name:?}: {error}"
                    )
                }
            }
        }
    }
}

#[test]
fn torn_batch_is_dropped_whole() {
    let directory = tempfile::tempdir().unwrap();
    let (path, random) = (directory.path().join("store"), &mut StdRng::seed_from_u64(4));
    let open_large_store = || LsmStore::open(&path, 32 << 20).unwrap();
    let store = open_large_store();
    store.write(vec![(format_key(0), Some("old".into()))]).unwrap();
    store.engine.sync_journal().unwrap();
    // Three records, of which the second loses a page.
    store
        .write((0..10).map(|index| (format_key(index), generate_value(random, 1 << 20))).collect())
        .unwrap();
    drop(store);
    let mut files = read_files(&path);
    files.values_mut().max_by_key(|content| content.len()).unwrap()[6 << 20..][..4096].fill(0);
    write_files(&path, &files);
    open_large_store().write(vec![(format_key(20), Some("new".into()))]).unwrap();
    let expected = Pairs::from([(format_key(0), "old".into()), (format_key(20), "new".into())]);
    assert_content(&open_large_store(), &expected, 21);
}

#[test]
fn scrub_finds_damage_that_nothing_reads() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("store");
    let mut files = create_sample(&path).files;
    // The last field of a table's trailer is unused.
    *files.get_mut(Path::new("tree/tables/1")).unwrap().last_mut().unwrap() ^= 1;
    write_files(&path, &files);
    let store = LsmStore::open(&path, 32 << 20).unwrap();
    wait_until(|| store.get(b"absent").is_err_and(|error| error.kind() == ErrorKind::InvalidData));
}

#[test]
fn scrub_rewrites_a_damaged_journal_or_manifest_of_an_open_store() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("store");
    let sample = create_sample(&path);
    let is_rewritable = |name: &&PathBuf| {
        ["journal", "tree/current", "tree/v"]
            .iter()
            .any(|prefix| name.to_str().unwrap().starts_with(prefix))
    };
    for (name, should_delete) in
        itertools::iproduct!(sample.files.keys().filter(is_rewritable), [false, true])
    {
        write_files(&path, &sample.files);
        let engine = Engine::open(&path, u64::MAX >> 8).unwrap();
        let opened_files = read_files(&path);
        engine.scrub_files().unwrap();
        assert!(read_files(&path) == opened_files, "the scrub has changed an intact store");
        // The opening removes the earlier manifests.
        let Some(mut content) = opened_files.get(name).cloned() else { continue };
        content[10] ^= 1;
        match should_delete {
            true => fs::remove_file(path.join(name)).unwrap(),
            false => fs::write(path.join(name), content).unwrap(),
        }
        engine.scrub_files().unwrap();
        drop(engine);
        let pairs = read_pairs(&Engine::open(&path, 1).unwrap().get_view()).unwrap();
        assert!(sample.last_states.last() == Some(&pairs), "{name:?}");
    }
}

#[test]
fn unknown_version_is_refused_without_a_change() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("store");
    create_sample(&path);
    fs::rename(path.join("store-format-2"), path.join("store-format-3")).unwrap();
    let files = read_files(&path);
    let error = open_store(&path).err().unwrap();
    assert_eq!(error.kind(), ErrorKind::Unsupported);
    assert!(error.to_string().contains("format version 3"), "{error}");
    assert!(read_files(&path) == files);
}
