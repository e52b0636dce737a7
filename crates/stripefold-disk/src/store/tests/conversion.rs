//! Stores of version 1, written by fjall.

use std::io::ErrorKind;
use std::path::PathBuf;

use fjall::{Database, KeyspaceCreateOptions, PersistMode};

use super::damage::{Files, read_files, write_files};
use super::*;

const KEY_COUNT: u32 = 500;

/// Returns the files, and the states after the batches. The last third is only in the journal.
fn create_old_store(path: &Path) -> (Files, Vec<Pairs>) {
    let database = Database::builder(path).manual_journal_persist(true).open().unwrap();
    let keyspace = database.keyspace("default", KeyspaceCreateOptions::default).unwrap();
    let (random, mut states) = (&mut StdRng::seed_from_u64(5), vec![Pairs::new()]);
    for index in 0..30 {
        let (batch, mut transaction) = (generate_batch(random, KEY_COUNT), database.batch());
        states.push(states[index].clone());
        apply_batch(&mut states[index + 1], &batch);
        for (key, value) in batch {
            match value {
                Some(value) => transaction.insert(&keyspace, &*key, &*value),
                None => transaction.remove(&keyspace, &*key),
            }
        }
        transaction.commit().unwrap();
        if index == 9 || index == 19 {
            keyspace.rotate_memtable_and_wait().unwrap();
            keyspace.major_compact().unwrap();
        }
    }
    database.persist(PersistMode::SyncAll).unwrap();
    drop((keyspace, database));
    let mut files = read_files(path);
    let journal = files.get_mut(Path::new("0.jnl")).unwrap();
    journal.truncate(journal.iter().rposition(|byte| *byte != 0).unwrap() + 1);
    (files, states)
}

#[test]
fn conversion_survives_a_crash_at_every_step() {
    let directory = tempfile::tempdir().unwrap();
    let (path, temporary_path) = (directory.path().join("s"), directory.path().join("s.tmp"));
    let (old_files, states) = create_old_store(&path);
    drop(open_store(&path).unwrap());
    let new_files = read_files(&path);
    // Before the exchange the new store is partly written; after it, the old one is partly removed.
    for (files, temporary_files) in [(&old_files, &new_files), (&new_files, &old_files)] {
        for count in 0..=temporary_files.len() {
            write_files(&path, files);
            write_files(
                &temporary_path,
                &temporary_files.clone().into_iter().take(count).collect(),
            );
            assert_content(&open_store(&path).unwrap(), &states[30], KEY_COUNT);
            assert!(!temporary_path.exists() && !path.join("keyspaces").exists());
        }
    }
}

#[test]
fn conversion_tells_torn_writes_from_damage() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("store");
    let (files, states) = create_old_store(&path);
    let convert_store = |change: &dyn Fn(&mut Files)| {
        let mut files = files.clone();
        change(&mut files);
        write_files(&path, &files);
        let result = open_store(&path).map(|store| read_pairs(&store).unwrap());
        assert!(result.is_ok() || read_files(&path) == files, "a refusal changed the files");
        result
            .map(|pairs| states.iter().position(|state| *state == pairs))
            .map_err(|error| error.kind())
    };
    let flip_bit = |files: &mut Files, name: &Path, distance: usize| {
        *files.get_mut(name).unwrap().iter_mut().nth_back(distance).unwrap() ^= 1;
    };
    let tear_journal = |files: &mut Files| flip_bit(files, Path::new("0.jnl"), 100);
    let seal_journal = |files: &mut Files| drop(files.insert("1.jnl".into(), vec![0; 100]));
    assert_eq!(convert_store(&tear_journal), Ok(Some(29)));
    assert_eq!(convert_store(&seal_journal), Ok(Some(30)));
    // The tables are newer than what a power loss has left of the journal.
    let shorten_journal =
        |files: &mut Files| files.get_mut(Path::new("0.jnl")).unwrap().truncate(50_000);
    assert_eq!(convert_store(&shorten_journal), Ok(Some(20)));
    let damage_sealed_journal = |files: &mut Files| {
        tear_journal(files);
        seal_journal(files);
    };
    assert_eq!(convert_store(&damage_sealed_journal), Err(ErrorKind::InvalidData));
    let id = tree::verify_manifest(&path.join("keyspaces/1")).unwrap();
    let manifest = PathBuf::from(format!("keyspaces/1/v{id}"));
    assert_eq!(convert_store(&|files| flip_bit(files, &manifest, 0)), Err(ErrorKind::InvalidData));
    let change_version = |files: &mut Files| flip_bit(files, Path::new("version"), 0);
    assert_eq!(convert_store(&change_version), Err(ErrorKind::Unsupported));
}
