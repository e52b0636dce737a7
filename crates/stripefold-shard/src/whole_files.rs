//! Creates a file with its bytes in one log entry.

use stripefold_protocol::metadata::WholeFile;
use stripefold_protocol::{
    Errno, FileKind, MAX_NAME_LENGTH, MAX_XATTR_BYTES, Result, SessionId, encode,
};

use super::Applier;
use super::keys::build_xattrs_key;

impl Applier<'_> {
    /// No client can have cached the inode, so only the change of the name revokes leases.
    pub(super) fn create_whole_file(&mut self, session: SessionId, file: WholeFile) -> Result<()> {
        let WholeFile { directory, name, inode, changes, xattr } = file;
        inode.validate()?;
        if inode.kind != FileKind::Regular {
            return Err(Errno::InvalidArgument.into());
        }
        let state = self.read_changeable_name(directory, name)?;
        if state.record.entry.is_some() {
            return Err(Errno::Exists.into());
        }
        let mut inode =
            inode.into_inode(self.allocate_inode_id(), directory, self.index, self.time);
        let references = self.validate_changes(session, &inode, &changes)?;
        if let Some((name, value)) = xattr {
            let value =
                bytes::Bytes::from([&value, inode.format_content_version().as_bytes()].concat());
            if !name.starts_with(b"user.")
                || name.len() > MAX_NAME_LENGTH
                || name.len() + value.len() > MAX_XATTR_BYTES
            {
                return Err(Errno::InvalidArgument.into());
            }
            inode.has_xattrs = true;
            self.store.put_new(build_xattrs_key(inode.id), encode(&vec![(name, value)]));
        }
        let entry = self.insert_inode(inode);
        // The complete inode has the same version, so the effects must not contain the empty one.
        self.effects.inodes.clear();
        let mut record = self.get_reader().get_inode(entry.inode)?;
        self.apply_changes(&mut record, changes, references, self.index)?;
        self.write_inode(record);
        self.write_name(state, Some(entry), false)
    }
}
