//! Segment log, key-value store and local file access.
