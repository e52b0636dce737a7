//! File system client library: an inode-based API that works with or without a mount.

mod cache;
mod client;
mod clock;
mod continuation;
mod data;
mod inspector;
mod kernel;
mod locks;
mod metadata;
mod page_cache;
mod quota;
mod reference_audit;
mod space;
mod stripe_checker;
mod striped;
mod types;

pub use client::{
    Client, DirectChange, ImportRecord, MAX_IMPORT_PATH_LENGTH, Permissions, RevalidationCause,
    RootAccess, SavedClient, TreeImport, UsageReport, get_permissions, wait_for_removals,
};
pub use data::{
    DirectoryIndex, ImageLocation, ImageReader, ImageWriter, MIN_SHARED_LENGTH, PackStore,
    StoredPack,
};
pub use inspector::{Inspector, PartialResult, describe_blocker, escape_text};
pub use kernel::{KernelCache, LeaseId, Validity};
pub use locks::KernelFiles;
pub use quota::QuotaCharge;
pub use reference_audit::{ReferenceAudit, audit_references, visit_image_extents};
pub use space::MAX_RECLAMATION_WAIT;
pub use stripe_checker::{FragmentReport, FragmentState, StripeChecker, StripeReport};
pub use types::*;
