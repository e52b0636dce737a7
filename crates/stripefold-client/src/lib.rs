//! File system client library.
