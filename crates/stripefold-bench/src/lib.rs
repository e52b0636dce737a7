//! Verified workloads and history checking for mounted directories.
