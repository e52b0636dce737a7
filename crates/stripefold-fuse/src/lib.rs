//! FUSE adapter for the client library. docs/design/fuse.md describes the kernel behavior that it
//! depends on.

// The `Send` check of the nested futures of a WRITE exceeds the default.
#![recursion_limit = "256"]

pub mod commands;
pub mod overlays;

mod acls;
mod adapter;
mod admission;
mod block_mount;
mod connection;
mod convert;
mod dispatch;
mod file_data;
mod file_handles;
mod filesystem;
mod foreign_descriptors;
mod handover;
mod helper_directory;
mod helper_pool;
mod helper_threads;
mod inline_notifications;
mod inode_filter;
mod inode_lock;
mod inode_numbers;
mod invalidation;
mod job_guards;
mod kernel;
mod kernel_size;
mod link_counts;
mod linux;
mod locks;
mod mount;
mod overlayfs;
mod owner_checks;
mod page_loads;
mod permissions;
mod poll_credit;
mod privileges;
mod procfs;
mod reader_suspension;
mod readers;
mod refused_writes;
mod remote_writes;
mod request_barrier;
mod resizing;
mod response;
mod root_binding;
mod size_changes;
mod slow_operations;
mod snapshot_server;
mod spill_files;
mod split_appends;
mod submitted_writes;
mod suspend;
mod syncfs;
mod unlocked_loads;
mod waiting_loads;
mod watchdog;
mod wire;
mod write_back_helpers;

pub use connection::KernelOffer;
pub use filesystem::RequestHandler;
pub use handover::{Handover, Resumption, SavedMount};
pub use kernel::{Device, Host, Notification, NotificationCallback};
pub use mount::{Mount, MountOptions, check_fuse_available, mount};
pub use wire::{ErrorNumber, FopenFlags, INodeNo, InitFlags, Request, WriteFlags};
