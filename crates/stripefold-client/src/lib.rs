//! File system client library: an inode-based API that works with or without a mount.

mod abandonment;
mod cache;
mod client;
mod clock;
mod context;
mod continuation;
mod data;
mod handle_table;
mod inode_numbers;
mod inspector;
mod kernel;
mod locks;
mod metadata;
mod mutations;
mod number_prefixes;
mod open_files;
mod operation_log;
mod page_cache;
mod pauses;
mod quota;
mod reclamation;
mod sessions;
mod shard_table;
mod space;
mod statistics;
mod striped;
mod types;
mod user_shares;
mod watches;

pub use abandonment::finish_abandoned_call;
pub use cache::SuspensionCause;
pub use client::{
    Client, ImportRecord, MAX_IMPORT_PATH_LENGTH, Remover, RootAccess, SavedClient,
    TemporaryTreeHandle, TreeImport, Trees, UsageReport, wait_for_removals,
};
pub use data::{
    FileVersion, ImageFile, ImageWriter, MIN_SHARED_LENGTH, MemoryReservation, SpillStorage,
    WriteWatch,
};
pub use inspector::{Inspector, PartialResult, describe_blocker, escape_text};
pub use kernel::{KernelCache, KernelFiles, LeaseId, Validity};
pub use number_prefixes::{NumberLayout, NumberPrefixes, decode_inode_number};
pub use open_files::{DirectChange, OpenFiles, RevalidationCause};
pub use quota::QuotaCharge;
pub use sessions::AbandonedChange;
pub use types::*;
pub use user_shares::{UserPermit, UserShares};
pub use watches::{EntryState, PathWaitResult, TreeWatcher, WatchBatch, Watches};
