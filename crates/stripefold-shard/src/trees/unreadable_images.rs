//! Deletes lazy directories with hard links although their image is unreadable. Once all lazy
//! directories of an attachment are removed, so is each name that is only in the image.

use stripefold_protocol::image::PinId;
use stripefold_protocol::{InodeId, Result, encode};

use crate::applier::Applier;
use crate::namespace::inodes;
use crate::records::keys::{Prefix, build_encoded_key, build_key, build_prefix_end, parse_key};
use crate::records::reader::Reader;
use crate::trees::materialization::{ImageSource, PendingLinks};

const ENTRY_LINK_COUNT: u32 = 1024;

fn build_mark_key(attachment: PinId) -> Vec<u8> {
    build_encoded_key(Prefix::UnreadableAttachments, attachment)
}

impl Reader<'_> {
    /// True once no link count includes a name that is only in the image of `attachment`.
    pub fn has_dropped_lazy_links(&self, attachment: PinId) -> Result<bool> {
        Ok(self.store.get_record::<()>(&build_mark_key(attachment))?.is_some())
    }

    /// The attachment of the lazy `directory`, if all its lazy directories are removed.
    pub fn find_removed_attachment(&self, directory: InodeId) -> Result<Option<PinId>> {
        let mut attachment = self.find_lazy_directory(directory)?.map(|source| source.attachment);
        let prefix = Prefix::ImageSources;
        let (start, end) = (build_key(prefix, &[], &[]), build_prefix_end(prefix));
        self.store.scan_records(&start, &end, |key, source: ImageSource| {
            if attachment == Some(source.attachment)
                && !self.is_removed(InodeId(parse_key::<1>(key)?.0[0]))?
            {
                attachment = None;
            }
            Ok(attachment.is_some())
        })?;
        Ok(attachment)
    }
}

/// Repeat it until [`Reader::has_dropped_lazy_links`].
pub(crate) fn drop_lazy_links(applier: &mut Applier, attachment: PinId) -> Result<()> {
    let (prefix, mut rows) = (build_encoded_key(Prefix::PendingLinks, attachment), Vec::new());
    let (end, mut link_count) = (build_prefix_end(Prefix::PendingLinks), 0);
    applier.get_reader().store.scan_records(&prefix, &end, |key, links: PendingLinks| {
        let count = links.remaining_count.min(ENTRY_LINK_COUNT - link_count);
        link_count += count;
        rows.extend(key.starts_with(&prefix).then(|| (key.to_vec(), links, count)));
        Ok(key.starts_with(&prefix) && link_count < ENTRY_LINK_COUNT)
    })?;
    if rows.is_empty() {
        applier.store.put(build_mark_key(attachment), Vec::new());
    }
    for (key, mut links, count) in rows {
        (0..count).try_for_each(|_| inodes::drop_link(applier, links.entry.inode))?;
        links.remaining_count -= count;
        match links.remaining_count {
            0 => applier.store.delete(key),
            _ => applier.store.put(key, encode(&links)),
        }
    }
    Ok(())
}

pub(crate) fn unmark_attachment(applier: &mut Applier, attachment: PinId) -> Result<()> {
    if applier.get_reader().has_dropped_lazy_links(attachment)? {
        applier.store.delete(build_mark_key(attachment));
    }
    Ok(())
}
