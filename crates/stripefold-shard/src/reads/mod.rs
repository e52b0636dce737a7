//! The queries that belong to no single concern.

pub(crate) mod diagnostics;
pub(crate) mod prefetch;
pub(crate) mod queries;
pub(crate) mod reference_scan;
pub(crate) mod tree_reads;
