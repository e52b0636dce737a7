//! Tests on real processes and mounts.

mod admin;
mod bench;
mod build;
mod caching;
mod certificates;
mod clients;
mod commands;
mod disk_cache;
mod disk_damage;
mod durability;
mod format_fixture;
mod full_disks;
mod gateway;
mod harness;
mod history;
mod membership;
mod monitoring;
mod operations;
mod operator_mistakes;
mod posix;
mod random_writes;
mod rebuild;
mod recovery;
mod rollback;
mod scopes;
mod upgrade;
