//! Raft hosts on the simulated platform.

mod cluster;
mod comparison;
mod damage;
mod failover;
mod ledger;
mod random_faults;
mod storage;
