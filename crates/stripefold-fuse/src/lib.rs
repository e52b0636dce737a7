//! FUSE adapter for the client library.
