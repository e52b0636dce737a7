//! File system client library: an inode-based API that works with or without a mount.

mod abandonment;
mod cache;
mod client;
mod clock;
mod context;
mod continuation;
mod data;
mod inspector;
mod kernel;
mod locks;
mod metadata;
mod mutations;
mod operation_log;
mod page_cache;
mod pauses;
mod quota;
mod reclamation;
mod sessions;
mod shard_table;
mod space;
mod striped;
mod subscriptions;
mod types;

pub use abandonment::finish_abandoned_call;
pub use client::{
    Client, DirectChange, EntryState, ImportRecord, MAX_IMPORT_PATH_LENGTH, PathWaitResult,
    Permissions, Remover, RevalidationCause, RootAccess, SavedClient, TemporaryTreeHandle,
    TreeImport, TreeWatcher, UsageReport, WatchBatch, get_permissions, wait_for_removals,
};
pub use data::{ImageFile, ImageWriter, MIN_SHARED_LENGTH, MemoryReservation, WriteWatch};
pub use inspector::{Inspector, PartialResult, describe_blocker, escape_text};
pub use kernel::{KernelCache, KernelFiles, LeaseId, Validity};
pub use quota::QuotaCharge;
pub use sessions::AbandonedChange;
pub use types::*;
