//! Random overlapping writes and truncations, compared with a model from another mount.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::harness::{TestCluster, generate_bytes};

const STORAGE_NODE_COUNT: u16 = 8;
/// The limits of the files' offsets and write lengths: inline data, narrow and full stripes.
const FILE_LIMITS: [usize; 4] = [2 << 10, 100 << 10, 1 << 20, 5 << 20];
const OPERATIONS_PER_OPEN: usize = 12;

/// From 1 to `limit`, with a logarithm that is about uniform.
fn generate_length(random: &mut SmallRng, limit: usize) -> usize {
    let max_length = limit >> random.random_range(0..10);
    random.random_range(1..=max_length)
}

fn apply_random_operation(random: &mut SmallRng, file: &File, model: &mut Vec<u8>, limit: usize) {
    let (offset, length) = (random.random_range(0..limit), generate_length(random, limit));
    match random.random_range(0..12) {
        0 => {
            file.set_len(offset as u64).unwrap();
            model.resize(offset, 0);
        }
        1 => file.sync_data().unwrap(),
        2 | 3 => {
            let expected = &model[offset.min(model.len())..(offset + length).min(model.len())];
            let mut actual = vec![0; expected.len()];
            file.read_exact_at(&mut actual, offset as u64).unwrap();
            assert!(actual == expected, "the writer read wrong bytes at {offset}");
        }
        _ => {
            let data = generate_bytes(random.random(), length);
            file.write_all_at(&data, offset as u64).unwrap();
            model.resize(model.len().max(offset + length), 0);
            model[offset..offset + length].copy_from_slice(&data);
        }
    }
}

/// Every pair of storage nodes is down once. The files persist, so each pair meets stripes that were
/// written with all nodes up, with this pair down and with other pairs down.
#[test]
fn random_writes_match_the_model_with_any_two_storage_nodes_down() {
    let seed = std::env::var("STRIPEFOLD_TEST_SEED").map_or(1, |text| text.parse().unwrap());
    println!("STRIPEFOLD_TEST_SEED={seed}");
    let mut random = SmallRng::seed_from_u64(seed);
    let cluster = TestCluster::configure().with_storage_nodes(STORAGE_NODE_COUNT).start();
    let mut models = FILE_LIMITS.map(|_| Vec::new());
    let get_path =
        |mount: usize, index: usize| cluster.get_mountpoint(mount).join(index.to_string());
    let mut change_files = |random: &mut SmallRng, mount: usize| {
        for (index, model) in models.iter_mut().enumerate() {
            let mut options = File::options();
            let file =
                options.read(true).write(true).create(true).open(get_path(mount, index)).unwrap();
            for _ in 0..OPERATIONS_PER_OPEN {
                apply_random_operation(random, &file, model, FILE_LIMITS[index]);
            }
        }
        models.clone()
    };

    let mut pairs: Vec<_> = (0..STORAGE_NODE_COUNT)
        .flat_map(|first| (0..first).map(move |second| [first, second]))
        .collect();
    pairs.shuffle(&mut random);
    for pair in pairs {
        let names = pair.map(|index| format!("storage-{index}"));
        let (mount, should_pause) = (random.random_range(0..2), random.random_bool(0.5));
        change_files(&mut random, mount);
        for name in &names {
            if should_pause { cluster.pause_process(name) } else { cluster.kill_process(name) }
        }
        for (index, expected) in change_files(&mut random, mount).iter().enumerate() {
            let actual = fs::read(get_path(1 - mount, index)).unwrap();
            assert_eq!(actual.len(), expected.len(), "size of file {index} without {names:?}");
            let mismatch = actual.iter().zip(expected).position(|(left, right)| left != right);
            assert_eq!(mismatch, None, "first wrong offset of file {index} without {names:?}");
        }
        for name in &names {
            if should_pause { cluster.resume_process(name) } else { cluster.start_process(name) }
        }
    }
}

/// Each round writes among the tombstones of the previous round's extents.
#[test]
fn repeated_scattered_short_writes_are_committed() {
    const FILE_LENGTH: usize = 60_000;
    let cluster = TestCluster::configure().with_storage_nodes(3).start();
    let [path, other_path] = [0, 1].map(|index| cluster.get_mountpoint(index).join("table"));
    for round in 0..3 {
        let mut model = generate_bytes(round.into(), FILE_LENGTH);
        let file = File::options().write(true).create(true).truncate(false).open(&path).unwrap();
        file.write_all_at(&model, 0).unwrap();
        file.sync_data().unwrap();
        for offset in (0..FILE_LENGTH).step_by(3) {
            file.write_all_at(&[round], offset as u64).unwrap();
            model[offset] = round;
        }
        file.sync_data().unwrap();
        drop(file);
        assert!(fs::read(&other_path).unwrap() == model, "wrong bytes after round {round}");
    }
}
