//! Captures a live tree as an image or a snapshot. It needs no lease and no cache, so a metadata node
//! can run it like a mount. See docs/design/trees.md.

mod context;
mod conversion;
mod predecessor;
mod record_log;
mod rounds;
mod snapshots;
mod tree;

pub use context::{CaptureContext, HeldStripes, OpenImage};
pub use conversion::capture_tree;
pub use snapshots::{
    PreparedSnapshot, change_snapshots, prepare_snapshot, publish_snapshot, resolve_directory_path,
    resolve_path_prefix,
};
