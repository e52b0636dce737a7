//! Files whose expected content is known.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use rand::Rng;
use rand::rngs::StdRng;
use rustix::fs::{XattrFlags, getxattr, setxattr};

use crate::harness::generate_bytes;
use crate::posix::support::{list_names, save_file};

const DIRECTORY_COUNT: u32 = 6;
const NAME_COUNT: u32 = 240;
const ATTRIBUTE_NAME: &str = "user.filler";
/// Fills the memtables and the Raft log within a few rounds.
const ATTRIBUTE_LENGTH: usize = 6000;

#[derive(Default)]
pub struct Workload {
    /// The seed of each file's content and attribute.
    seeds: BTreeMap<String, u64>,
}

fn generate_content(seed: u64) -> Vec<u8> {
    generate_bytes(seed, [200, 3000, 3000, 20_000, 150_000][seed as usize % 5])
}

fn draw_name(random: &mut StdRng) -> String {
    let number = random.random_range(0..NAME_COUNT);
    format!("{}/{number}", number % DIRECTORY_COUNT)
}

impl Workload {
    /// Writes, renames and removes files.
    pub fn change_files(&mut self, root: &Path, random: &mut StdRng, count: usize) {
        for _ in 0..count {
            let (name, seed) = (draw_name(random), random.random());
            let path = root.join(&name);
            match self.seeds.remove(&name) {
                Some(_) if random.random_ratio(1, 5) => fs::remove_file(&path).unwrap(),
                Some(seed) if random.random_ratio(1, 4) => {
                    let target = draw_name(random);
                    fs::create_dir_all(root.join(&target).parent().unwrap()).unwrap();
                    fs::rename(&path, root.join(&target)).unwrap();
                    self.seeds.insert(target, seed);
                }
                _ => {
                    fs::create_dir_all(path.parent().unwrap()).unwrap();
                    save_file(&path, generate_content(seed)).unwrap();
                    let attribute = generate_bytes(!seed, ATTRIBUTE_LENGTH);
                    setxattr(&path, ATTRIBUTE_NAME, &attribute, XattrFlags::empty()).unwrap();
                    self.seeds.insert(name, seed);
                }
            }
        }
    }

    pub fn verify_files(&self, root: &Path) {
        let list_files = |directory: String| {
            list_names(root.join(&directory))
                .into_iter()
                .map(move |name| format!("{directory}/{name}"))
        };
        let names = Vec::from_iter(list_names(root).into_iter().flat_map(list_files));
        assert_eq!(names, Vec::from_iter(self.seeds.keys().cloned()));
        for (name, &seed) in &self.seeds {
            let (path, mut attribute) = (root.join(name), vec![0; ATTRIBUTE_LENGTH]);
            let content = fs::read(&path).unwrap_or_else(|error| panic!("{name}: {error}"));
            assert!(content == generate_content(seed), "{name} has wrong content");
            getxattr(path, ATTRIBUTE_NAME, &mut attribute[..]).unwrap();
            assert!(attribute == generate_bytes(!seed, ATTRIBUTE_LENGTH), "{name}: attribute");
        }
    }
}
