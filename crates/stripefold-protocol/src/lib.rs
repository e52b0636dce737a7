//! Identifiers, messages, errors, settings and the cluster map.
//!
//! Types are encoded with postcard, on the wire and on disk. That encoding depends on the order of
//! fields and variants, so a reordering is a format change.

pub mod access;
pub mod acknowledgement;
pub mod clients;
pub mod compact_map;
pub mod confirmation;
pub mod controller;
pub mod history;
pub mod image;
pub mod latency;
pub mod log_accesses;
pub mod metadata;
pub mod space;
pub mod storage;
pub mod timing;
pub mod usage;
pub mod version_1;

mod acl;
pub mod cache_nodes;
mod cluster_map;
mod credentials;
mod error;
mod ids;
mod inode;
mod name;
mod placement_groups;
mod request;
mod scope;
mod security;
mod settings;
mod shared_settings;
mod stripe;
mod versions;

pub use acl::*;
pub use cluster_map::*;
pub use credentials::*;
pub use error::*;
pub use ids::*;
pub use inode::*;
pub use name::*;
pub use placement_groups::PlacementGroups;
pub use request::*;
pub use scope::*;
pub use security::*;
pub use settings::*;
pub use shared_settings::*;
pub use stripe::*;
pub use versions::*;

/// The format of a data directory and of its record files. Each log has a version of its own.
pub const FORMAT_VERSION: u32 = 2;
