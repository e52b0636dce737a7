//! Marks the directories that can name a file with several links, so that a removal finds them
//! without reading any file. Its caller then waits until the other names show the new link count.

use stripefold_protocol::{InodeId, Result};

use crate::state::keys::{Prefix, build_key};
use crate::state::{Applier, Reader};

fn build_mark_key(directory: InodeId) -> Vec<u8> {
    build_key(Prefix::LinkedDirectories, &[directory.0], &[])
}

impl Reader<'_> {
    pub(in crate::state) fn can_have_hard_links(&self, directory: InodeId) -> Result<bool> {
        Ok(self.store.get_record::<()>(&build_mark_key(directory))?.is_some())
    }
}

impl Applier<'_> {
    /// Ignores a directory without a partition in this shard.
    pub(in crate::state) fn mark_hard_links(&mut self, directory: InodeId) -> Result<()> {
        let reader = self.get_reader();
        if self.is_version_3_active
            && !reader.can_have_hard_links(directory)?
            && reader.find_partition(directory)?.is_some()
        {
            self.store.put_new(build_mark_key(directory), Vec::new());
        }
        Ok(())
    }

    pub(in crate::state) fn unmark_hard_links(&mut self, directory: InodeId) -> Result<()> {
        if self.get_reader().can_have_hard_links(directory)? {
            self.store.delete(build_mark_key(directory));
        }
        Ok(())
    }
}
