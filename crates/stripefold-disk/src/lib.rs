//! Segment log, key-value store and local file access.
//!
//! Everything here can block on the disk, so it belongs on a thread from `Runtime::spawn_thread`
//! or in `Runtime::run_blocking`.

mod checked_key;
mod log;
mod permissions;
mod record_file;
mod rotation;
mod store;
mod system_disk;
mod uncached_file;

pub use checked_key::CheckedKey;
pub use log::*;
pub use permissions::PRIVATE_UMASK;
pub use record_file::{
    overwrite_record_file, read_record_file, read_upgraded_record_file, remove_file_after_error,
    remove_file_if_present, write_record_file,
};
pub use system_disk::SystemDisk;
