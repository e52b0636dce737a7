//! The client's data path against production nodes, in simulated time.

#![recursion_limit = "256"]

mod cache_groups;
mod compression;
mod delayed_stores;
mod disjoint_stores;
mod disk_cache;
mod evicted_pages;
mod failures;
mod file_size;
mod fixture;
mod full_metadata;
mod latency;
mod lock_refreshes;
mod lost_writes;
mod mapped_pages;
mod mount_restarts;
mod overload;
mod packs;
mod placement;
mod prefetch;
mod repacking;
mod requests;
mod saturation;
mod semantics;
mod silent_owners;
mod slow_disks;
mod space;
mod unsaved_stores;
mod whole_files;
