//! Records what clients of real mounts send and receive, and checks it against the promises.

mod blocks;
mod check;
mod execute;
mod record;
mod workload;

pub use check::CheckArguments;
pub use record::{Entry, Outage, RecordWriter};
pub use workload::{ReadBackArguments, RecordArguments};
