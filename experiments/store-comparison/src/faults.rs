//! Damaged files and a full disk.

use std::collections::BTreeMap;
use std::fs;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::bulk::{format_key, generate_value};
use crate::engines::Store;
use crate::storm::hash;

type Opener<'a> = &'a dyn Fn() -> Result<Box<dyn Store>>;

/// The first three batches are ingested as tables, and the rest stay in the journal.
const BATCH_LENGTHS: [u64; 8] = [70, 70, 70, 3, 3, 3, 3, 3];
const VALUE_LENGTH: u64 = 64_000;
const CASES_PER_FILE: u64 = 100;

fn classify_content(open_store: Opener<'_>) -> Result<&'static str> {
    let (store, mut present) = (open_store()?, Vec::new());
    for (batch, length) in (1..).zip(BATCH_LENGTHS) {
        for key in (0..length).map(|index| format_key(batch, index)) {
            let value = store.get(&key)?;
            if value.is_some() && value != generate_value(batch, VALUE_LENGTH) {
                return Ok("wrong");
            }
            present.push(value.is_some());
        }
    }
    Ok(match present {
        _ if !present.contains(&false) => "intact",
        _ if present.is_sorted_by(|left, right| left >= right) => "earlier state",
        _ => "wrong",
    })
}

/// Deletes each file, truncates it, and flips single bits.
pub fn count_damage_outcomes(open_store: Opener<'_>, directory: &Path) -> Result<()> {
    let store = open_store()?;
    for (batch, length) in (1..).zip(BATCH_LENGTHS) {
        let value = generate_value(batch, VALUE_LENGTH);
        let pairs = (0..length).map(|index| (format_key(batch, index), value.clone())).collect();
        if length > 3 { store.ingest(pairs) } else { store.write_and_sync(pairs) }?;
    }
    drop(store);
    let mut files = BTreeMap::<PathBuf, Vec<u8>>::new();
    for entry in walkdir::WalkDir::new(directory.join("store")).into_iter().flatten() {
        if let Ok(mut content) = fs::read(entry.path()) {
            // fjall preallocates 64 MiB.
            let padding = content.iter().rev().take_while(|byte| **byte == 0).count();
            content.truncate(content.len() - if padding > 4096 { padding } else { 0 });
            files.insert(entry.into_path(), content);
        }
    }
    std::panic::set_hook(Box::new(|_| {}));
    for (damaged_path, original) in &files {
        let mut counts = BTreeMap::<_, u32>::new();
        for case in 0..if original.is_empty() { 1 } else { CASES_PER_FILE } {
            fs::remove_dir_all(directory.join("store"))?;
            for (path, content) in &files {
                fs::create_dir_all(path.parent().unwrap())?;
                fs::write(path, content)?;
            }
            let (mut content, index) =
                (original.clone(), hash(case, 4) as usize % original.len().max(1));
            match case {
                0 => fs::remove_file(damaged_path)?,
                1..10 => fs::write(damaged_path, &content[..index])?,
                _ => {
                    content[index] ^= 1 << (case % 8);
                    fs::write(damaged_path, content)?;
                }
            }
            let outcome = catch_unwind(AssertUnwindSafe(|| classify_content(open_store)));
            *counts
                .entry(outcome.map_or("panic", |result| result.unwrap_or("error")))
                .or_default() += 1;
        }
        println!("{}: {counts:?}", damaged_path.strip_prefix(directory)?.display());
    }
    Ok(())
}

/// Writes until the disk is full, frees half of it, and tries to write again for 30 s.
pub fn fill_disk(store: &dyn Store, directory: &Path) -> Result<()> {
    fs::write(directory.join("filler"), vec![0; 100 << 20])?;
    let write_value = |key| {
        store.write_and_sync(vec![(format_key(1, hash(key, 5)), generate_value(key, 60_000))])
    };
    let (count, error) = (0..).find_map(|key| Some((key, write_value(key).err()?))).unwrap();
    println!("after {count} values: {error}");
    fs::remove_file(directory.join("filler"))?;
    let start = Instant::now();
    while let Err(error) = write_value(count) {
        anyhow::ensure!(start.elapsed().as_secs() < 30, "no recovery: {error}");
        std::thread::sleep(Duration::from_millis(100));
    }
    println!("writes work again after {:?}", start.elapsed());
    Ok(())
}
