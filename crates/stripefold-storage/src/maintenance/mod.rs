//! Background tasks that verify fragments and return disk space.

mod clustering;
mod compaction;
mod files;
mod reclamation;
mod release;
mod scrub;
mod suspect_disk;
mod sweep;

pub use clustering::cluster_slots;
pub use files::check_files;
pub use reclamation::{Reclamation, reclaim_space, serve_space_request};
pub use release::release_slots;
pub use scrub::scrub_fragments;
pub use suspect_disk::{find_unverified_start, verify_suspect_disk};
pub use sweep::sweep_orphans;
