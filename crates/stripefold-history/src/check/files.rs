//! Files with one writer: a read returns the last saved version or a later one.

use super::history::Event;
use super::states::select_changes;
use super::{Checker, Promise};
use crate::record::{FileId, Operation, OperationId, Outcome};

/// The changes of one file, in order, by what they affect.
struct FileChanges<'a> {
    file: FileId,
    writes: Vec<&'a Event>,
    /// Those of the name that readers use.
    name: Vec<&'a Event>,
    tail: Vec<&'a Event>,
}

fn is_removal(change: &Event) -> bool {
    matches!(change.operation, Operation::Unlink(_) | Operation::Truncate(_))
}

impl Checker<'_> {
    pub(super) fn check_files(&mut self) {
        use Operation::{Link, Read, Truncate, Unlink, Write};
        let history = self.history;
        let groups = history.group_events(|operation| match operation {
            Write(file) | Unlink(file) | Read(file) | Truncate(file) | Link(file) => Some(file),
            _ => None,
        });
        for (file, events) in groups {
            let creation = if matches!(file, FileId::Linked(_)) { Link(file) } else { Write(file) };
            let changes = FileChanges {
                file,
                writes: select_changes(&events, &[Write(file)]),
                name: select_changes(&events, &[creation, Unlink(file)]),
                tail: select_changes(&events, &[Write(file), Truncate(file)]),
            };
            events.iter().for_each(|event| self.check_file_event(&changes, event));
            if !events.iter().any(|event| history.is_read_back(event))
                && let Some(index) = changes.name.iter().rposition(|change| change.is_done())
                && !changes.name[index..].iter().any(|change| is_removal(change))
            {
                self.report(
                    Promise::Durability,
                    changes.name[index],
                    "the read-back did not find the file",
                );
            }
        }
    }

    fn check_file_event(&mut self, changes: &FileChanges<'_>, event: &Event) {
        let FileChanges { file, writes: all_writes, name, tail: tail_changes } = changes;
        let is_present = |change: Option<&Event>| change.is_some_and(|change| !is_removal(change));
        match &event.outcome {
            // An unlink that finds no file, and a link that finds one, have also observed the name.
            Some(Outcome::Absent) => self.check_state(name, event, |change| !is_present(change)),
            Some(Outcome::Refused) => self.check_state(name, event, is_present),
            Some(Outcome::Content { writes, is_complete }) => {
                if matches!(file, FileId::Replaced(..)) && (writes.len() != 1 || !is_complete) {
                    self.report(
                        Promise::Integrity,
                        event,
                        "a renamed file is mixed or has a wrong length",
                    );
                }
                self.check_content(*file, name, event, writes, *is_complete);
            }
            Some(Outcome::LinkedContent { writes, is_complete, link_count }) => {
                self.check_state(name, event, is_present);
                self.check_content(*file, all_writes, event, writes, *is_complete);
                // A link or unlink that has failed can still be changing the count.
                if !name.iter().any(|change| change.has_unknown_effect()) {
                    self.check_state(name, event, |change| {
                        *link_count == 1 + u64::from(is_present(change))
                    });
                }
            }
            Some(Outcome::Parts { head, tail }) => {
                let list_writes =
                    |part: &[Option<OperationId>]| Vec::from_iter(part.iter().flatten().copied());
                self.check_content(
                    *file,
                    all_writes,
                    event,
                    &list_writes(head),
                    !head.contains(&None),
                );
                self.check_content(*file, tail_changes, event, &list_writes(tail), true);
                if tail.contains(&None) {
                    self.check_state(tail_changes, event, |change| !is_present(change));
                }
            }
            _ => {}
        }
    }

    /// No block is older than the last saved one of `changes`.
    fn check_content(
        &mut self,
        file: FileId,
        changes: &[&Event],
        read: &Event,
        writes: &[OperationId],
        is_complete: bool,
    ) {
        self.check_origins(read, writes, Operation::Write(file));
        self.count_check(self.get_visibility_promise(read));
        if let (Some(saved), _) = self.find_visible_changes(changes, read)
            && (!is_complete || writes.iter().any(|write| *write < saved.id))
        {
            self.report_stale_read(read, saved);
        }
    }
}
