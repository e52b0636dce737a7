//! File data: extents, the stripes and packs that they refer to, and commits.

pub(crate) mod backups;
pub(crate) mod changed_ranges;
pub(crate) mod cold_scan;
pub(crate) mod commits;
pub(crate) mod extent_generations;
pub(crate) mod extent_moves;
pub(crate) mod extents;
pub(crate) mod move_records;
pub(crate) mod packs;
pub(crate) mod staging;
pub(crate) mod stripe_sequences;
pub(crate) mod stripes;
