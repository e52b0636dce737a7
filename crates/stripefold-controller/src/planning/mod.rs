//! The controller's decisions. Each function edits a draft of the state and does no I/O.

pub mod administration;
pub mod cohorts;
mod layout;
pub mod load_balance;
pub mod moves;
pub mod nodes;
pub mod obstacles;
mod pairs;
pub mod replicas;
pub mod slots;

/// Seeded from the runtime, so that a simulation repeats.
pub type Random = rand_chacha::ChaCha8Rng;

#[cfg(test)]
mod tests;
