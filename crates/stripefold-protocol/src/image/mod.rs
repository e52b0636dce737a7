//! Images: immutable trees, from which clones, snapshots and imports are materialized. See
//! docs/design/trees.md.

mod attached_tree;
mod builder;
mod encoder;
mod footer;
mod format;
mod references;
mod requests;
mod trailer;

#[cfg(test)]
mod tests;

pub use attached_tree::*;
pub use builder::*;
pub use encoder::*;
pub use footer::*;
pub use format::*;
pub use references::*;
pub use requests::*;
pub use trailer::*;
