//! Files with one writer: a read returns the last saved version or a later one.

use super::history::Event;
use super::{Checker, Promise};
use crate::record::{FileId, Operation, Outcome};

impl Checker<'_> {
    pub(super) fn check_files(&mut self) {
        let history = self.history;
        let groups = history.group_events(|operation| match operation {
            Operation::Write(file) | Operation::Unlink(file) | Operation::Read(file) => Some(file),
            _ => None,
        });
        for (file, events) in groups {
            let (reads, changes): (Vec<&Event>, Vec<_>) =
                events.iter().partition(|event| event.operation == Operation::Read(file));
            for event in &events {
                // An unlink that finds no file has observed an absence.
                if event.operation == Operation::Read(file)
                    || event.outcome == Some(Outcome::Absent)
                {
                    self.check_read(file, &changes, event);
                }
            }
            if !reads.iter().any(|read| history.is_read_back(read))
                && let Some(index) = changes.iter().rposition(|change| change.is_done())
                && !changes[index..]
                    .iter()
                    .any(|change| change.operation == Operation::Unlink(file))
            {
                self.report(
                    Promise::Durability,
                    changes[index],
                    "the read-back did not find the file",
                );
            }
        }
    }

    fn check_read(&mut self, file: FileId, changes: &[&Event], read: &Event) {
        let history = self.history;
        let ended_count = changes.partition_point(|change| history.is_before(change, read));
        let saved_index =
            changes[..ended_count].iter().rposition(|change| !change.has_unknown_effect());
        let saved = saved_index.map(|index| changes[index].id);
        let permitted = changes[saved_index.unwrap_or(0)..].iter();
        let mut permitted = permitted.take_while(|change| !history.is_before(read, change));
        let is_stale = match &read.outcome {
            Some(Outcome::Absent) => {
                saved.is_some()
                    && !permitted.any(|change| {
                        change.operation == Operation::Unlink(file) && change.id != read.id
                    })
            }
            Some(Outcome::Content { writes, is_complete }) => {
                if matches!(file, FileId::Replaced(..)) && (writes.len() != 1 || !is_complete) {
                    self.report(
                        Promise::Integrity,
                        read,
                        "a renamed file is mixed or has a wrong length",
                    );
                }
                self.check_origins(read, writes, Operation::Write(file));
                saved.is_some_and(|saved| !is_complete || writes.iter().any(|write| *write < saved))
            }
            _ => return,
        };
        self.count_check(self.get_visibility_promise(read));
        if is_stale && let Some(index) = saved_index {
            self.report_stale_read(read, changes[index]);
        }
    }
}
