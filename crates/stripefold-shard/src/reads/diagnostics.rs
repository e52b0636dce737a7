//! Reads for reports to the operator, which recall no lease.

use stripefold_protocol::clients::BlockerKind;
use stripefold_protocol::{InodeId, Name, Result, SessionId};

use crate::records::keys::{Prefix, build_key};
use crate::records::reader::Reader;

const MAX_SEARCHED_ENTRY_COUNT: usize = 16_384;

impl Reader<'_> {
    /// The blockers of `inode` that are replicated. The write lease of `directory` covers it.
    pub fn list_blockers(
        &self,
        inode: InodeId,
        directory: InodeId,
    ) -> Vec<(SessionId, BlockerKind)> {
        let owner =
            self.find_tree_owner(directory).map(|owner| (owner.session, BlockerKind::OwnedTree));
        let writer =
            self.find_exclusive_holder(directory).map(|(id, _)| (id, BlockerKind::WriteLease));
        owner.into_iter().chain(writer).chain(self.state.locks.list_lock_blockers(inode)).collect()
    }

    pub fn peek_entry(&self, directory: InodeId, name: Name) -> Result<Option<InodeId>> {
        Ok(self.read_name(directory, name)?.record.entry.map(|entry| entry.inode))
    }

    pub fn find_entry_name(&self, directory: InodeId, inode: InodeId) -> Result<Option<Name>> {
        let (mut found_name, mut entry_count) = (None, 0);
        let start_key = build_key(Prefix::Entry, &[directory.0], &[]);
        self.scan_entries(directory, &start_key, |name, record| {
            entry_count += 1;
            found_name = record.entry.filter(|entry| entry.inode == inode).map(|_| name);
            found_name.is_none() && entry_count < MAX_SEARCHED_ENTRY_COUNT
        })?;
        Ok(found_name)
    }
}
