//! Objects that all workers change: logs, exclusively created names and locked counters.

use std::collections::{BTreeMap, BTreeSet};

use super::history::Event;
use super::{Checker, Promise};
use crate::record::{Operation, OperationId, Outcome};

fn get_log_entries(read: &Event) -> Option<&[OperationId]> {
    match &read.outcome {
        Some(Outcome::Log(entries)) => Some(entries),
        Some(Outcome::Absent) => Some(&[]),
        _ => None,
    }
}

impl Checker<'_> {
    pub(super) fn check_shared_objects(&mut self) {
        let history = self.history;
        let groups = history.group_events(Some);
        let get_events = |operation| groups.get(&operation).map_or(&[][..], Vec::as_slice);
        let listings =
            get_events(Operation::ListClaims).iter().flat_map(|event| match &event.outcome {
                Some(Outcome::Claims(indexes)) => &indexes[..],
                _ => &[],
            });
        let listed_claims: BTreeSet<_> = listings.collect();
        for (operation, events) in &groups {
            match *operation {
                Operation::Append(index) => {
                    self.check_log(index, events, get_events(Operation::ReadLog(index)))
                }
                Operation::ReadLog(index) if !groups.contains_key(&Operation::Append(index)) => {
                    self.check_log(index, &[], events)
                }
                Operation::Claim(index) => self.check_claim(events, listed_claims.contains(&index)),
                Operation::Increment(index) => {
                    self.check_counter(events, get_events(Operation::ReadCounter(index)))
                }
                _ => {}
            }
        }
    }

    fn check_log(&mut self, index: u32, appends: &[&Event], reads: &[&Event]) {
        let history = self.history;
        let saved: Vec<_> = appends.iter().filter(|append| append.is_done()).collect();
        let final_read = reads.iter().find(|read| history.is_read_back(read));
        if let (None, Some(append)) = (final_read, saved.first()) {
            self.report(Promise::Durability, append, "the read-back did not find the log");
        }
        // An append that was never saved can be visible on its own mount and then be lost.
        let list_saved = |entries: &[OperationId]| -> Vec<_> {
            let is_saved = |id: &OperationId| history.events.get(id).is_some_and(Event::is_done);
            entries.iter().copied().filter(is_saved).collect()
        };
        let final_entries = final_read.and_then(|read| get_log_entries(read)).map(list_saved);
        for read in reads {
            let Some(entries) = get_log_entries(read) else { continue };
            self.check_origins(read, entries, Operation::Append(index));
            self.count_check(Promise::Appends);
            let distinct: BTreeSet<_> = entries.iter().collect();
            if distinct.len() != entries.len() {
                self.report(Promise::Appends, read, "an append is in the log twice");
            }
            if final_entries.as_ref().is_some_and(|all| !all.starts_with(&list_saved(entries))) {
                self.report(
                    Promise::Appends,
                    read,
                    "the entries are not a prefix of the final log",
                );
            }
            self.count_check(self.get_visibility_promise(read));
            let is_missing =
                |append: &Event| !distinct.contains(&append.id) && history.is_before(append, read);
            if let Some(append) = saved.iter().find(|append| is_missing(append)) {
                self.report_stale_read(read, append);
            }
        }
    }

    fn check_claim(&mut self, attempts: &[&Event], is_listed: bool) {
        self.count_check(Promise::Exclusion);
        let winners: Vec<_> = attempts.iter().filter(|attempt| attempt.is_done()).collect();
        if let [first, second, ..] = winners[..] {
            self.report(Promise::Exclusion, second, &format!("{:?} created it too", first.id));
        }
        if let (false, Some(winner)) = (is_listed, winners.first()) {
            self.report(Promise::Durability, winner, "the read-back did not list the name");
        }
        if attempts.iter().all(|attempt| attempt.outcome == Some(Outcome::Refused)) {
            self.report(Promise::Exclusion, attempts[0], "every attempt failed with EEXIST");
        }
    }

    fn check_counter(&mut self, increments: &[&Event], reads: &[&Event]) {
        let get_value = |event: &Event| match event.outcome {
            Some(Outcome::Counter(value)) => Some(value),
            _ => None,
        };
        let mut by_value = BTreeMap::new();
        for increment in increments {
            let Some(value) = get_value(increment) else { continue };
            self.count_check(Promise::Exclusion);
            if let Some(other) = by_value.insert(value, increment) {
                self.report(
                    Promise::Exclusion,
                    increment,
                    &format!("{:?} wrote the same value", other.id),
                );
            }
        }
        let final_value = reads.iter().find_map(|read| get_value(read)).unwrap_or(0);
        let Some((&last_value, last)) = by_value.last_key_value() else { return };
        if final_value < last_value {
            self.report(Promise::Durability, last, &format!("the final value is {final_value}"));
        }
        let unknown_count = increments.iter().filter(|event| event.has_unknown_effect()).count();
        if final_value > (by_value.len() + unknown_count) as u64 {
            self.report(
                Promise::Exclusion,
                last,
                &format!("{final_value} exceeds the number of increments"),
            );
        }
    }
}
