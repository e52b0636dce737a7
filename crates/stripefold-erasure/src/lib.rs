//! Reed-Solomon stripes with block checksums.
