//! Raft hosts on the simulated platform.

mod cluster;
mod comparison;
mod damage;
mod failover;
mod fanout;
mod ledger;
mod log_damage;
mod random_faults;
mod split_write_sets;
mod storage;
