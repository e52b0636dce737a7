//! The client's data path against production nodes, in simulated time.

mod failures;
mod fixture;
mod latency;
mod placement;
mod requests;
mod saturation;
mod semantics;
mod space;
