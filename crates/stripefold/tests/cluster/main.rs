//! Tests on real processes and mounts.

#[allow(dead_code)]
mod harness;
mod posix;
