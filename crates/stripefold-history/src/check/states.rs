//! The states in which a read may find an object that only one worker changes.

use super::Checker;
use super::history::Event;
use crate::record::Operation;

pub fn select_changes<'a>(events: &[&'a Event], operations: &[Operation]) -> Vec<&'a Event> {
    events.iter().copied().filter(|event| operations.contains(&event.operation)).collect()
}

impl Checker<'_> {
    /// The last of `changes` that was saved before `read`, and the later ones that it can have seen.
    pub(super) fn find_visible_changes<'a, 'b>(
        &self,
        changes: &'b [&'a Event],
        read: &Event,
    ) -> (Option<&'a Event>, &'b [&'a Event]) {
        let history = self.history;
        let ended_count = changes.partition_point(|change| history.is_before(change, read));
        let saved_index =
            changes[..ended_count].iter().rposition(|change| !change.has_unknown_effect());
        let later = &changes[saved_index.map_or(0, |index| index + 1)..];
        let has_begun = |change: &&&Event| change.id != read.id && !history.is_before(read, change);
        (
            saved_index.map(|index| changes[index]),
            &later[..later.iter().take_while(has_begun).count()],
        )
    }

    /// `is_observed` tells whether the state after a change, or the initial one for `None`, is what
    /// `read` has found.
    pub(super) fn check_state(
        &mut self,
        changes: &[&Event],
        read: &Event,
        is_observed: impl Fn(Option<&Event>) -> bool,
    ) {
        let promise = self.get_visibility_promise(read);
        self.count_check(promise);
        let (saved, later) = self.find_visible_changes(changes, read);
        if is_observed(saved) || later.iter().any(|change| is_observed(Some(change))) {
            return;
        }
        match saved {
            Some(saved) => self.report_stale_read(read, saved),
            None => self.report(promise, read, "no change has led to this state"),
        }
    }
}
