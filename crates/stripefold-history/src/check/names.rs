//! Listings, and directories that move.

use std::collections::BTreeMap;

use super::history::Event;
use super::{Checker, Promise};
use crate::record::{Operation, Outcome};

fn is_name_present(change: Option<&Event>) -> bool {
    matches!(
        change.map(|change| change.operation),
        Some(Operation::SetName { is_present: true, .. })
    )
}

impl Checker<'_> {
    pub(super) fn check_listings(&mut self) {
        let history = self.history;
        let names = history.group_events(|operation| match operation {
            Operation::SetName { worker, index, .. } => Some((worker, index)),
            _ => None,
        });
        for changes in names.values() {
            for removal in changes.iter().filter(|change| change.outcome == Some(Outcome::Absent)) {
                self.check_state(changes, removal, |change| !is_name_present(change));
            }
        }
        for listing in history.events.values() {
            let Some(Outcome::Names(listed)) = &listing.outcome else { continue };
            let mut counts = BTreeMap::from_iter(names.keys().map(|name| (name, 0)));
            listed.iter().for_each(|name| *counts.entry(name).or_default() += 1);
            for (name, count) in counts {
                let changes = names.get(name).map_or(&[][..], Vec::as_slice);
                self.check_state(changes, listing, |change| is_name_present(change) == (count > 0));
                if count > 1 && self.find_visible_changes(changes, listing).1.is_empty() {
                    let promise = self.get_visibility_promise(listing);
                    self.report(
                        promise,
                        listing,
                        &format!("it has the unchanged name {name:?} {count} times"),
                    );
                }
            }
        }
    }

    pub(super) fn check_moves(&mut self) {
        let history = self.history;
        let groups = history.group_events(|operation| match operation {
            Operation::MoveDirectory { worker, .. } | Operation::ProbeDirectory { worker, .. } => {
                Some(worker)
            }
            _ => None,
        });
        let get_slot = |event: Option<&Event>| match event.map(|event| event.operation) {
            Some(
                Operation::MoveDirectory { slot, .. } | Operation::ProbeDirectory { slot, .. },
            ) => slot,
            _ => 0,
        };
        for events in groups.into_values() {
            let (moves, probes): (Vec<&Event>, Vec<_>) = events
                .iter()
                .partition(|event| matches!(event.operation, Operation::MoveDirectory { .. }));
            for event in moves.iter().filter(|event| event.outcome == Some(Outcome::Absent)) {
                self.report(Promise::Moves, event, "the directory is at none of its paths");
            }
            let probes = probes
                .into_iter()
                .filter(|probe| probe.is_done() || probe.outcome == Some(Outcome::Absent));
            for probe in probes.clone() {
                let slot = get_slot(Some(probe));
                self.check_state(&moves, probe, |change| {
                    (get_slot(change) == slot) == probe.is_done()
                });
            }
            let final_probes = Vec::from_iter(probes.filter(|probe| history.is_read_back(probe)));
            let path_count = final_probes.iter().filter(|probe| probe.is_done()).count();
            if let Some(probe) = final_probes.first().filter(|_| path_count != 1) {
                self.report(
                    Promise::Durability,
                    probe,
                    &format!("the directory is at {path_count} paths"),
                );
            }
        }
    }
}
