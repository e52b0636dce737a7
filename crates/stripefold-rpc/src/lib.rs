//! Multiplexed RPC over mutual TLS, and request routing in a cluster.
