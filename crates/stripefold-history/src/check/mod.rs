//! Checks merged records against each promise.

mod files;
mod history;
mod names;
mod shared;
mod states;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use history::{Event, History};
use rustix::io::Errno;

use crate::record::{
    FileId, Operation, OperationId, Outage, Outcome, WORKERS_PER_CLIENT, read_record,
};

const PRINTED_VIOLATION_COUNT: usize = 8;
const PRINTED_STALL_COUNT: usize = 8;
const PRINTED_EVENT_LENGTH: usize = 200;

#[derive(clap::Args)]
pub struct CheckArguments {
    /// The records of all recorders, of the read-back and of the faults
    #[arg(value_name = "FILE", required = true)]
    records: Vec<PathBuf>,
    /// The largest difference between the clocks of two recorders
    #[arg(long, default_value = "250ms")]
    clock_uncertainty: humantime::Duration,
    /// The limit for one operation, which is a few calls, on a mount that is not stopped
    #[arg(long, default_value = "45s")]
    max_wait: humantime::Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Promise {
    Durability,
    CloseToOpen,
    Integrity,
    Appends,
    Exclusion,
    Fsync,
    Truncation,
    Listings,
    Links,
    Moves,
    Availability,
    BoundedWait,
}

const PROMISES: [Promise; 12] = {
    use Promise::*;
    [
        Durability,
        CloseToOpen,
        Integrity,
        Appends,
        Exclusion,
        Fsync,
        Truncation,
        Listings,
        Links,
        Moves,
        Availability,
        BoundedWait,
    ]
};

struct Checker<'a> {
    history: &'a History,
    check_counts: BTreeMap<Promise, u64>,
    violations: BTreeMap<Promise, Vec<String>>,
}

fn format_time(time: u64) -> impl std::fmt::Display {
    // The formatter fails after the year 9999.
    humantime::format_rfc3339_millis(
        SystemTime::UNIX_EPOCH + Duration::from_micros(time.min(1 << 57)),
    )
}

fn describe_event(event: &Event) -> String {
    let Event { id: OperationId(worker, sequence), operation, outcome, .. } = event;
    let (start, duration) = (format_time(event.start), Duration::from_micros(event.get_duration()));
    let outcome = outcome.as_ref().map_or("no result".to_owned(), |outcome| format!("{outcome:?}"));
    format!(
        "{start} +{duration:.3?} worker {worker} #{sequence} {operation:?} -> {outcome:.PRINTED_EVENT_LENGTH$}"
    )
}

impl<'a> Checker<'a> {
    fn check_history(history: &'a History, max_wait: u64) -> Self {
        let mut checker =
            Self { history, check_counts: BTreeMap::new(), violations: BTreeMap::new() };
        checker.check_files();
        checker.check_shared_objects();
        checker.check_listings();
        checker.check_moves();
        history.events.values().for_each(|event| checker.check_completion(event, max_wait));
        checker
    }

    fn count_check(&mut self, promise: Promise) {
        *self.check_counts.entry(promise).or_default() += 1;
    }

    fn report(&mut self, promise: Promise, event: &Event, reason: &str) {
        self.violations
            .entry(promise)
            .or_default()
            .push(format!("{}: {reason}", describe_event(event)));
    }

    fn get_visibility_promise(&self, read: &Event) -> Promise {
        match read.operation {
            _ if self.history.is_read_back(read) => Promise::Durability,
            Operation::Read(FileId::Synced(_)) => Promise::Fsync,
            Operation::Read(FileId::Truncated(_)) => Promise::Truncation,
            Operation::Read(FileId::Linked(_))
            | Operation::Link(_)
            | Operation::Unlink(FileId::Linked(_)) => Promise::Links,
            Operation::ListNames | Operation::SetName { .. } => Promise::Listings,
            Operation::ProbeDirectory { .. } => Promise::Moves,
            _ => Promise::CloseToOpen,
        }
    }

    fn report_stale_read(&mut self, read: &Event, saved: &Event) {
        self.report(
            self.get_visibility_promise(read),
            read,
            &format!("it misses {}", describe_event(saved)),
        );
    }

    /// Every block that `read` returned comes from an `expected` operation that had begun.
    fn check_origins(&mut self, read: &Event, writes: &[OperationId], expected: Operation) {
        self.count_check(Promise::Integrity);
        let history = self.history;
        let is_possible =
            |write: &Event| write.operation == expected && !history.is_before(read, write);
        if let Some(id) = writes.iter().find(|id| !history.events.get(id).is_some_and(is_possible))
        {
            self.report(Promise::Integrity, read, &format!("{id:?} had not written to this file"));
        }
    }

    /// The outages of the cluster, or of the event's client, that overlap `event`.
    fn list_outages(&self, event: &Event) -> impl Iterator<Item = &Outage> {
        let margin = self.history.clock_uncertainty;
        self.history.outages.iter().filter(move |outage| {
            !self.history.is_read_back(event)
                && outage.client.is_none_or(|client| client == event.id.0 / WORKERS_PER_CLIENT)
                && outage.start <= event.end.saturating_add(margin)
                && event.start <= outage.end.saturating_add(margin)
        })
    }

    fn check_completion(&mut self, event: &Event, max_wait: u64) {
        self.count_check(Promise::Availability);
        self.count_check(Promise::BoundedWait);
        let is_client_down = self.list_outages(event).any(|outage| outage.client.is_some());
        let is_cluster_down = self.list_outages(event).any(|outage| outage.client.is_none());
        match &event.outcome {
            Some(Outcome::WrongBytes(_)) => {
                self.report(Promise::Integrity, event, "no write had these bytes")
            }
            Some(Outcome::Failed { errno, .. }) if !is_client_down => {
                let is_documented =
                    [Errno::IO, Errno::STALE].map(Errno::raw_os_error).contains(errno);
                if !(is_cluster_down && is_documented) {
                    self.report(Promise::Availability, event, "no outage permits this error");
                }
            }
            _ => {}
        }
        if event.get_duration() > max_wait && !is_client_down {
            self.report(Promise::BoundedWait, event, "it exceeds --max-wait");
        }
    }

    fn write_report(&self, output: &mut impl Write) -> Result<()> {
        let events = || self.history.events.values();
        let error_count = events().filter(|event| event.has_unknown_effect()).count();
        writeln!(output, "{} operations, {error_count} failed or unfinished", events().count())?;
        writeln!(output, "{:<14}{:>10}{:>12}", "PROMISE", "CHECKS", "VIOLATIONS")?;
        for promise in PROMISES {
            let violations = self.violations.get(&promise).map_or(&[][..], Vec::as_slice);
            let check_count = self.check_counts.get(&promise).unwrap_or(&0);
            writeln!(
                output,
                "{:<14}{check_count:>10}{:>12}",
                format!("{promise:?}"),
                violations.len()
            )?;
            for violation in violations.iter().take(PRINTED_VIOLATION_COUNT) {
                writeln!(output, "  {violation}")?;
            }
        }
        let mut stalls = BTreeMap::new();
        for event in events().filter(|event| self.list_outages(event).next().is_none()) {
            let fault_count = self
                .history
                .faults
                .partition_point(|(time, _)| *time <= event.start + event.get_duration() / 2);
            let longest = stalls.entry(fault_count).or_insert(event);
            *longest = std::cmp::max_by_key(*longest, event, |event| event.get_duration());
        }
        let mut stalls = Vec::from_iter(stalls);
        stalls.sort_by_key(|(_, event)| std::cmp::Reverse(event.get_duration()));
        writeln!(output, "longest stalls outside outages, one per fault:")?;
        for (fault_count, event) in stalls.into_iter().take(PRINTED_STALL_COUNT) {
            let fault =
                self.history.faults[..fault_count].last().map_or("no fault", |(_, text)| text);
            writeln!(output, "  {} after {fault:?}", describe_event(event))?;
        }
        Ok(())
    }
}

impl CheckArguments {
    pub fn run(self) -> Result<()> {
        let records = self.records.iter().map(|path| read_record(path)).collect::<Result<_>>()?;
        let history = History::merge_records(records, self.clock_uncertainty.as_micros() as u64)?;
        let checker = Checker::check_history(&history, self.max_wait.as_micros() as u64);
        checker.write_report(&mut std::io::stdout().lock())?;
        ensure!(checker.violations.is_empty(), "violated: {:?}", checker.violations.keys());
        let unchecked = PROMISES.iter().find(|promise| !checker.check_counts.contains_key(promise));
        ensure!(unchecked.is_none(), "no operation in the records tests {unchecked:?}");
        Ok(())
    }
}
