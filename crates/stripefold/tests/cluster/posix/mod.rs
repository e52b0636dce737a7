//! The behavior of mounts that docs/semantics.md states. `a` and `b` are two mounts.

mod access_times;
mod acls;
mod coherence;
mod conformance;
mod containers;
mod copies;
mod delayed_reply;
mod differential;
mod directory_lock;
mod faults;
mod features;
mod isolation;
mod lock_sharing;
mod locks;
mod mappings;
mod moved_directories;
mod outages;
mod owned_trees;
mod shared_mapping;
mod signals;
mod snapshots;
pub mod support;
mod times;
mod tools;
mod tree_import;
mod tree_removal;
mod usage;
