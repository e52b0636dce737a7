//! File system client library: an inode-based API that works with or without a mount.
#![allow(dead_code, unused_variables)]

mod client;
mod data;
mod kernel;
mod metadata;
mod types;

pub use client::Client;
pub use kernel::{KernelCache, Validity};
pub use types::*;
