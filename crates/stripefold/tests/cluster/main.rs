//! Tests on real processes and mounts.

mod admin;
mod bench;
mod build;
mod caching;
mod commands;
mod durability;
#[allow(dead_code)]
mod harness;
mod membership;
mod posix;
mod rebuild;
mod random_writes;
