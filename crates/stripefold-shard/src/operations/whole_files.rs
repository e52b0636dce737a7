//! Creates a file with its bytes in one log entry.

use stripefold_protocol::metadata::WholeFile;
use stripefold_protocol::{
    Errno, FileKind, MAX_NAME_LENGTH, MAX_XATTR_BYTES, Result, SessionId, encode,
};

use crate::applier::Applier;
use crate::data::commits;
use crate::namespace::{directories, inodes};
use crate::records::keys::build_xattrs_key;

/// No client can have cached the inode, so only the change of the name revokes leases.
pub(crate) fn create_whole_file(
    applier: &mut Applier,
    session: SessionId,
    file: WholeFile,
) -> Result<()> {
    let WholeFile { directory, name, inode, changes, xattr } = file;
    inode.validate()?;
    if inode.kind != FileKind::Regular {
        return Err(Errno::InvalidArgument.into());
    }
    let state = directories::read_changeable_name(applier, directory, name)?;
    if state.record.entry.is_some() {
        return Err(Errno::Exists.into());
    }
    let mut inode = inode.into_inode(
        inodes::allocate_inode_id(applier),
        directory,
        applier.index,
        applier.time,
    );
    let references = commits::validate_changes(applier, session, &inode, &changes)?;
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
        applier.store.put_new(build_xattrs_key(inode.id), encode(&vec![(name, value)]));
    }
    let entry = inodes::insert_inode(applier, inode);
    // The complete inode has the same version, so the effects must not contain the empty one.
    applier.effects.inodes.clear();
    let mut record = applier.get_reader().get_inode(entry.inode)?;
    commits::apply_changes(applier, &mut record, changes, references, applier.index)?;
    inodes::write_inode(applier, record);
    directories::write_name(applier, state, Some(entry), false)
}
