//! Usage: `store-comparison stripefold|fjall|rocksdb storm|ingestion|deletion|damage|full DIRECTORY`
//!
//! `DIRECTORY` must be empty. For `full` it must be a file system of its own, of about 200 MiB.

mod bulk;
mod engines;
mod faults;
mod storm;

use std::path::Path;

use anyhow::{Result, bail};

/// The allocator of the `stripefold` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let [_, engine, scenario, directory] = &arguments[..] else {
        bail!("usage: store-comparison ENGINE SCENARIO DIRECTORY");
    };
    let directory = Path::new(directory);
    let open_store = || engines::open_store(engine, directory);
    match scenario.as_str() {
        "storm" => storm::measure_storms(&*open_store()?),
        "ingestion" => bulk::measure_ingestion(&*open_store()?),
        "deletion" => bulk::measure_deletion(&*open_store()?, directory),
        "damage" => faults::count_damage_outcomes(&open_store, directory),
        "full" => faults::fill_disk(&*open_store()?, directory),
        _ => bail!("unknown scenario {scenario:?}"),
    }
}
