//! The time of the last damage of a node's disk. An alert would miss a counter that rises before
//! the first scrape of a new process.

use crate::Runtime;

const GAUGE_NAME: &str = "stripefold_disk_damage_timestamp_seconds";

pub fn register_damage_time() {
    metrics::gauge!(GAUGE_NAME).increment(0);
}

pub fn record_damage_time(runtime: &Runtime) {
    metrics::gauge!(GAUGE_NAME).set(runtime.read_wall_clock().0 as f64 / 1e9);
}
