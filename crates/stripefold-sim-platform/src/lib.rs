//! Seeded in-memory implementation of the platform interfaces.
