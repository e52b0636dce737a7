//! Tests on real processes and mounts.

mod admin;
mod bench;
mod build;
mod caching;
mod commands;
mod durability;
mod harness;
mod history;
mod membership;
mod posix;
mod random_writes;
mod rebuild;
