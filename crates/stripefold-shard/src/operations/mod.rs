//! Executes a client's operation, directly or by starting a workflow.

pub(crate) mod mutations;
pub(crate) mod operation_logs;
pub(crate) mod reserved_files;
pub(crate) mod whole_files;
