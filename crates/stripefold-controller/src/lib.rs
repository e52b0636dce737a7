//! Cluster membership, failure detection and placement.
