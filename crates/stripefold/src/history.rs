//! `stripefold history`: records what mounts return under faults, and checks it.

use anyhow::Result;
use stripefold_history::{CheckArguments, ReadBackArguments, RecordArguments};

#[derive(clap::Subcommand)]
pub enum HistoryCommand {
    /// Run a seeded workload on mounts and record every request and result
    Record(RecordArguments),
    /// Record the final state of a run, after all its recorders have ended
    ReadBack(ReadBackArguments),
    /// Merge records and check them against each promise
    Check(CheckArguments),
}

impl HistoryCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Record(arguments) => arguments.run(),
            Self::ReadBack(arguments) => arguments.run(),
            Self::Check(arguments) => arguments.run(),
        }
    }
}
