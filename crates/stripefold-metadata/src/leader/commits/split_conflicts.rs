//! Holds the refusal of a change until its directory has split. Each retry would be a log entry in
//! the shard that the split is meant to relieve.

use std::sync::Arc;

use stripefold_protocol::metadata::{Operation, Rename, TemporaryTree};
use stripefold_protocol::{Error, InodeId, Name};

use crate::leader::Leader;

/// The name by which `operation` was routed to its shard.
pub fn find_routing_name(operation: &Operation) -> Option<(InodeId, Name)> {
    match operation {
        Operation::Create { directory, name, .. }
        | Operation::CreateReserved { directory, name, .. }
        | Operation::MakeDirectory { directory, name, .. }
        | Operation::CreateTemporaryTree(TemporaryTree { directory, name, .. }, _)
        | Operation::Link { directory, name, .. }
        | Operation::Unlink { directory, name }
        | Operation::RemoveExpected { directory, name, .. }
        | Operation::RenameExpected(
            Rename { source_directory: directory, source_name: name, .. },
            _,
        )
        | Operation::Rename(Rename { source_directory: directory, source_name: name, .. }) => {
            Some((*directory, name.clone()))
        }
        Operation::CreateWholeFile(file) => Some((file.directory, file.name.clone())),
        _ => None,
    }
}

impl Leader {
    /// Returns `DirectorySplit` if `name` has moved to another shard, and otherwise `Conflict`.
    pub async fn wait_for_split(self: &Arc<Self>, directory: InodeId, name: Name) -> Error {
        match self.query(move |reader| reader.check_name_shard(directory, name.clone())).await {
            Err(error @ Error::DirectorySplit { .. }) => error,
            _ => Error::Conflict,
        }
    }
}
