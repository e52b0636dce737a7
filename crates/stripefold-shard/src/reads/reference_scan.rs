//! Lists the stored references and counts, for `fsck`.

use stripefold_protocol::image::{ImageId, PinId, ReferencePage, ReferenceRow, ScanReferences};
use stripefold_protocol::metadata::MAX_BATCH_LENGTH;
use stripefold_protocol::{Extent, ExtentData, InodeId, Result, StripeId, decode};

use crate::data::extents::VersionedExtent;
use crate::data::stripes::{decode_count, decode_stripe_count};
use crate::namespace::copies::parse_copy_key;
use crate::namespace::inodes::InodeRecord;
use crate::namespace::leases::tree_leases::Attachment;
use crate::records::garbage_queues::ImageResource;
use crate::records::keys::{Prefix, build_prefix_end, parse_key};
use crate::records::reader::Reader;
use crate::trees::images::ImageState;
use crate::trees::materialization::PendingLinks;
use crate::workflows::transactions::Transaction;

const IMAGE_PREFIXES: &[Prefix] = &[
    Prefix::Transactions,
    Prefix::OpenImages,
    Prefix::Images,
    Prefix::ImagePins,
    Prefix::StripeHolds,
    Prefix::Copies,
    Prefix::Attachments,
    Prefix::ImageSources,
    Prefix::PendingLinks,
    Prefix::UnusedImages,
    Prefix::ReleasedHolds,
];

const FILE_PREFIXES: &[Prefix] = &[
    Prefix::InodeBatches,
    Prefix::Inode,
    Prefix::Extent,
    Prefix::BackupStripes,
    Prefix::MoveRecords,
    Prefix::Stripe,
];

const MAX_PAGE_BYTES: usize = 1 << 20;

impl Reader<'_> {
    /// A page stays within one prefix.
    pub fn scan_references(&self, request: &ScanReferences) -> Result<ReferencePage> {
        let prefixes = if request.is_for_files { FILE_PREFIXES } else { IMAGE_PREFIXES };
        let start =
            if request.start.is_empty() { &[prefixes[0] as u8][..] } else { &request.start };
        let mut prefixes = prefixes.iter().copied().skip_while(|prefix| *prefix as u8 != start[0]);
        let Some(prefix) = prefixes.next() else { return Ok(ReferencePage::default()) };
        let next = prefixes.next().map(|prefix| vec![prefix as u8].into());
        let (mut page, mut key_count, mut byte_count) =
            (ReferencePage { rows: Vec::new(), next }, 0, 0);
        self.store.scan_values(start, &build_prefix_end(prefix), |key, value| {
            if key_count == MAX_BATCH_LENGTH || byte_count >= MAX_PAGE_BYTES {
                page.next = Some(key.to_vec().into());
                return Ok(false);
            }
            (key_count, byte_count) = (key_count + 1, byte_count + value.len());
            self.add_rows(prefix, key, value, &mut page.rows).map(|()| true)
        })?;
        Ok(page)
    }

    fn add_rows(
        &self,
        prefix: Prefix,
        key: &[u8],
        value: &[u8],
        rows: &mut Vec<ReferenceRow>,
    ) -> Result<()> {
        let fields = &key[1..];
        let parse_inode = || parse_key(key).map(|([number], _)| InodeId(number));
        match prefix {
            Prefix::Transactions => {
                let images = decode::<Transaction>(value)?.get_workflow().list_images();
                rows.extend(images.into_iter().map(ReferenceRow::ChangingImage));
            }
            Prefix::OpenImages => rows.push(ReferenceRow::ChangingImage(decode(fields)?)),
            Prefix::ReleasedHolds => rows.push(ReferenceRow::ChangingImage(decode(value)?)),
            Prefix::UnusedImages => {
                let image = match decode(value)? {
                    ImageResource::Image(image) => Some(image),
                    ImageResource::Copies(..) => None,
                    ImageResource::Attachment(pin) => {
                        self.find_attachment(pin)?.map(|row| row.image)
                    }
                };
                rows.extend(image.map(ReferenceRow::ChangingImage));
            }
            Prefix::Images => {
                let extents = decode::<ImageState>(value)?.extents.unwrap_or_default();
                rows.push(ReferenceRow::Image { image: decode(fields)?, extents });
            }
            Prefix::ImagePins => {
                let (image, pin): (ImageId, PinId) = decode(fields)?;
                rows.push(ReferenceRow::Pin(image, pin));
            }
            Prefix::StripeHolds => {
                let (image, _): (ImageId, StripeId) = decode(fields)?;
                rows.push(ReferenceRow::Hold(image, decode(value)?));
            }
            Prefix::Copies => {
                let (inode, _, holder, _) = parse_copy_key(key)?;
                rows.push(ReferenceRow::Copy(holder, inode));
            }
            Prefix::Attachments => {
                let image = decode::<Attachment>(value)?.image;
                rows.push(ReferenceRow::Attachment(image, decode(fields)?));
            }
            Prefix::ImageSources => {
                if self.is_wholly_lazy(parse_inode()?, &decode(value)?)? {
                    rows.push(ReferenceRow::LazyDirectory(parse_inode()?));
                }
            }
            Prefix::PendingLinks => {
                let PendingLinks { entry, remaining_count, .. } = decode(value)?;
                rows.push(ReferenceRow::PendingLinks(entry.inode, remaining_count));
            }
            Prefix::InodeBatches => {
                let count = decode_count(key, decode(value)?);
                rows.push(ReferenceRow::InodeBatch(decode(fields)?, count));
            }
            Prefix::Inode => {
                let InodeRecord { inode, batch, .. } = decode(value)?;
                let (inode, extents) = (inode.id, inode.extents);
                let has_extent_keys = extents.is_none();
                rows.extend(batch.map(|batch| ReferenceRow::MaterializedInode {
                    inode,
                    batch,
                    has_extent_keys,
                }));
                rows.extend(extents.iter().flatten().filter_map(|row| describe_extent(inode, row)));
            }
            Prefix::BackupStripes => {
                let stripe = decode::<stripefold_protocol::Stripe>(value)?.id;
                rows.push(ReferenceRow::Extent { inode: InodeId::default(), stripe, length: 1 });
            }
            Prefix::MoveRecords => {
                let stripefold_protocol::Stripe { id: stripe, length, .. } = decode(value)?;
                rows.push(ReferenceRow::Extent { inode: InodeId::default(), stripe, length });
            }
            Prefix::Extent => {
                rows.extend(describe_extent(
                    parse_inode()?,
                    &decode::<VersionedExtent>(value)?.extent,
                ));
            }
            _ => {
                let count = decode_stripe_count(key, value)?.0;
                rows.extend(
                    StripeId::from_bytes(fields).map(|id| ReferenceRow::StripeCount(id, count)),
                );
            }
        }
        Ok(())
    }
}

fn describe_extent(inode: InodeId, extent: &Extent) -> Option<ReferenceRow> {
    let ExtentData::Stripe { stripe, length, .. } = extent.data else { return None };
    Some(ReferenceRow::Extent { inode, stripe: stripe.id, length })
}
