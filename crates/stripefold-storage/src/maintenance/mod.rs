//! Background tasks that verify fragments and return disk space.

mod compaction;
mod files;
mod release;
mod scrub;
mod sweep;

pub use compaction::compact_log;
pub use files::check_files;
pub use release::release_slots;
pub use scrub::scrub_fragments;
pub use sweep::sweep_orphans;
