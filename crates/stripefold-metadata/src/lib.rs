//! Metadata node: namespace, extent maps, sessions, leases and locks.
