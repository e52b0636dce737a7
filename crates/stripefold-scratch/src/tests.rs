use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use stripefold_protocol::Name;

use super::*;

type Key = (u16, Name);

/// Long names fill several index levels with few rows.
fn generate_key(random: &mut StdRng) -> Key {
    let name = [random.random_range(253..=255)].repeat(random.random_range(240..=255));
    (random.random_range(0..1000), Name::new(&name).unwrap())
}

fn collect_rows(rows: Rows<Key, u64>) -> Vec<(Key, u64)> {
    rows.map(Result::unwrap).collect()
}

#[test]
fn map_agrees_with_a_btree_map_at_its_last_flush() {
    let mut random = StdRng::seed_from_u64(1);
    let mut map = Scratch::default().with_buffer_bytes(200 << 10).create_map::<Key, u64>();
    let mut model = BTreeMap::new();
    for insertion_count in [0, 1, 20_000, 0, 3000] {
        let flushed_rows = Vec::from_iter(model.clone());
        for _ in 0..insertion_count {
            let (key, value) = (generate_key(&mut random), random.random());
            map.insert(&key, &value).unwrap();
            model.insert(key, value);
        }
        let earlier_rows = map.iterate_rows();
        map.flush().unwrap();
        assert!(collect_rows(earlier_rows) == flushed_rows);
        assert!(collect_rows(map.iterate_rows()) == Vec::from_iter(model.clone()));
        assert_eq!(map.count_rows(), model.len() as u64);
        for _ in 0..200 {
            let key = generate_key(&mut random);
            let range = key.clone()..(key.0 + 3, key.1.clone());
            let filter_model = |predicate: &dyn Fn(&Key) -> bool| {
                let rows = model.iter().filter(|(key, _)| predicate(key));
                Vec::from_iter(rows.map(|(key, value)| (key.clone(), *value)))
            };
            assert_eq!(map.get(&key).unwrap().as_ref(), model.get(&key));
            assert!(
                collect_rows(map.iterate_prefix(&key.0)) == filter_model(&|row| row.0 == key.0)
            );
            let expected = filter_model(&|row| range.contains(row));
            assert!(collect_rows(map.iterate_range(range)) == expected);
        }
    }
}

#[test]
fn error_names_the_directory() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().to_owned();
    let mut map = Scratch::open(&path).unwrap().create_map::<u64, ()>();
    drop(directory);
    (0..20_000).for_each(|_| map.insert(&rand::random(), &()).unwrap());
    for error in [map.flush().err(), Scratch::open(&path).err()] {
        let message = error.unwrap().to_string();
        assert!(message.contains(&format!("scratch directory {}", path.display())), "{message}");
    }
}
