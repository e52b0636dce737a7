//! Uncommitted changes of a file. The bytes of one batch normally become one stripe.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use stripefold_platform::{Instant, Task};
use stripefold_protocol::metadata::{AttributeChanges, FileChange};
use stripefold_protocol::{Error, ExtentData, Result};
use stripefold_stripes::{BufferPool, PooledBuffer};
use tokio::sync::oneshot;

use super::WriteBase;
use super::budget::Charge;
use super::permissions::PermissionChange;
use super::stored_data::StoredData;
use crate::QuotaCharge;
use crate::space::Reservation;

/// Keeps linear searches of a batch short.
const MAX_CHANGE_COUNT: usize = 512;

/// `bytes` are ranges of the batch's buffer.
#[derive(Clone, Debug)]
pub(super) enum Change {
    Write {
        offset: u64,
        bytes: Range<usize>,
        /// Set for the write-back of mapped pages.
        base: Option<WriteBase>,
    },
    /// `expected_end` is set when the commit is sent. From then on an inode from the shard may or
    /// may not include these bytes.
    Append {
        bytes: Range<usize>,
        expected_end: Option<u64>,
        /// Where the kernel takes the bytes to end, if it takes them to be contiguous.
        kernel_end: Option<u64>,
    },
    SetSize(u64),
    Extend(u64),
    PunchHole(Range<u64>),
    RemoveCapability,
    /// Fails the commit if one after the data version can have changed the range.
    RequireUnchanged(Range<u64>, u64),
}

impl Change {
    pub fn apply_to_size(&self, size: u64) -> u64 {
        match self {
            Self::Write { offset, bytes, .. } => size.max(offset + bytes.len() as u64),
            Self::Append { bytes, expected_end: None, .. } => {
                size.saturating_add(bytes.len() as u64)
            }
            Self::Append { expected_end: Some(end), .. } | Self::Extend(end) => size.max(*end),
            Self::SetSize(new_size) => *new_size,
            Self::PunchHole(_) | Self::RemoveCapability | Self::RequireUnchanged(..) => size,
        }
    }

    /// The file range that the change can overwrite.
    pub fn get_range(&self) -> Range<u64> {
        match self {
            Self::Write { offset, bytes, .. } => *offset..offset + bytes.len() as u64,
            Self::Append { .. } => 0..u64::MAX,
            Self::SetSize(size) => *size..u64::MAX,
            Self::Extend(_) | Self::RemoveCapability | Self::RequireUnchanged(..) => 0..0,
            Self::PunchHole(range) => range.clone(),
        }
    }
}

/// Where the bytes of a write go.
#[derive(Clone, Copy)]
pub(super) enum Position {
    Offset(u64),
    /// The kernel takes the end of the file to be at `kernel_offset`.
    End {
        kernel_offset: Option<u64>,
    },
}

impl Position {
    pub fn find_offset(self) -> Option<u64> {
        if let Self::Offset(offset) = self { Some(offset) } else { None }
    }
}

pub(super) enum Buffer {
    Open(PooledBuffer),
    Sealed(Bytes),
}

pub(super) struct Batch {
    pub changes: Vec<Change>,
    /// Applied after `changes`.
    pub attributes: AttributeChanges,
    pub buffer: Buffer,
    pub charge: Charge,
    pub reservation: Reservation,
    pub quota_charge: QuotaCharge,
    pub permissions: Option<PermissionChange>,
    /// The data version from whose size the `expected_end` of the appends was computed.
    pub append_base_version: Option<u64>,
    pub start_time: Instant,
    /// True if a call has returned success for a change in the batch.
    pub is_acknowledged: bool,
    /// Set if the batch has only stores that can be delayed, which are conditional and so repeatable.
    pub outlasts_outage: bool,
    /// The error of the last commit that the batch has outlasted.
    pub delay_cause: Option<Error>,
    /// Set if that commit has ended `upload`.
    pub needs_upload: bool,
    /// Started when the batch is sealed, unless its bytes are stored inline.
    pub upload: Option<Task<Result<StoredData>>>,
    pub waiters: Vec<oneshot::Sender<Result<()>>>,
}

impl Batch {
    pub fn new(start_time: Instant) -> Self {
        Self {
            changes: Vec::new(),
            attributes: AttributeChanges::default(),
            buffer: Buffer::Open(PooledBuffer::default()),
            charge: Charge::default(),
            reservation: Reservation::default(),
            quota_charge: QuotaCharge::default(),
            permissions: None,
            append_base_version: None,
            start_time,
            is_acknowledged: false,
            outlasts_outage: false,
            delay_cause: None,
            needs_upload: false,
            upload: None,
            waiters: Vec::new(),
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.buffer, Buffer::Open(_))
    }

    pub fn is_full(&self, capacity: usize) -> bool {
        self.charge.get_length() >= capacity || self.changes.len() >= MAX_CHANGE_COUNT
    }

    pub fn get_bytes(&self) -> &[u8] {
        match &self.buffer {
            Buffer::Open(bytes) => bytes.as_ref(),
            Buffer::Sealed(bytes) => bytes,
        }
    }

    /// Copies only from an open batch.
    pub fn slice(&self, range: Range<usize>) -> Bytes {
        match &self.buffer {
            Buffer::Open(bytes) => Bytes::copy_from_slice(&bytes.as_ref()[range]),
            Buffer::Sealed(bytes) => bytes.slice(range),
        }
    }

    pub fn seal(&mut self) -> Bytes {
        if let Buffer::Open(bytes) = &mut self.buffer {
            self.buffer = Buffer::Sealed(Bytes::from_owner(std::mem::take(bytes)));
        }
        self.slice(0..self.get_bytes().len())
    }

    /// Returns a receiver for the outcome of the batch's commit.
    pub fn add_waiter(&mut self) -> oneshot::Receiver<Result<()>> {
        let (sender, receiver) = oneshot::channel();
        self.waiters.retain(|waiter| !waiter.is_closed());
        self.waiters.push(sender);
        receiver
    }

    pub fn add_change(&mut self, change: Change) {
        self.changes.push(change);
    }

    /// Call before the write of `range`. A stream of such writes stays one extent.
    pub fn require_unchanged(&mut self, range: Range<u64>, data_version: u64) {
        match &mut self.changes[..] {
            [.., Change::RequireUnchanged(previous, _), _] if previous.end == range.start => {
                previous.end = range.end
            }
            _ => self.changes.push(Change::RequireUnchanged(range, data_version)),
        }
    }

    /// Requires an open batch.
    pub fn add_data(
        &mut self,
        position: Position,
        data: &[u8],
        base: Option<WriteBase>,
        pool: &Arc<BufferPool>,
    ) {
        let Buffer::Open(buffer) = &mut self.buffer else { unreachable!("the batch is sealed") };
        if base.is_none()
            && let Some(index) = position
                .find_offset()
                .and_then(|offset| locate_overwrite(&self.changes, offset, data))
        {
            return buffer.as_mut()[index..index + data.len()].copy_from_slice(data);
        }
        let added = buffer.as_ref().len()..buffer.as_ref().len() + data.len();
        pool.prepare(buffer, added.end);
        buffer.as_mut().extend_from_slice(data);
        // The bytes of the last change are at the end of the buffer.
        let compute_end = |offset: Option<u64>| offset.map(|offset| offset + data.len() as u64);
        match (self.changes.last_mut(), position) {
            (Some(Change::Append { bytes, kernel_end, .. }), Position::End { kernel_offset }) => {
                bytes.end = added.end;
                *kernel_end = compute_end(kernel_offset.filter(|_| kernel_offset == *kernel_end));
            }
            (
                Some(Change::Write { offset: start, bytes, base: None }),
                Position::Offset(offset),
            ) if base.is_none() && *start + bytes.len() as u64 == offset => {
                bytes.end = added.end;
            }
            (_, Position::Offset(offset)) => {
                self.changes.push(Change::Write { offset, bytes: added, base })
            }
            (_, Position::End { kernel_offset }) => {
                let kernel_end = compute_end(kernel_offset);
                self.changes.push(Change::Append { bytes: added, expected_end: None, kernel_end });
            }
        }
    }
}

/// The buffer index of `offset`, if the latest change of the written range is a write that
/// contains all of it.
fn locate_overwrite(changes: &[Change], offset: u64, data: &[u8]) -> Option<usize> {
    let end = offset + data.len() as u64;
    let overlaps =
        |change: &&Change| change.get_range().start < end && offset < change.get_range().end;
    match changes.iter().rfind(overlaps)? {
        Change::Write { offset: start, bytes, base: None }
            if *start <= offset && end <= start + bytes.len() as u64 =>
        {
            Some(bytes.start + (offset - start) as usize)
        }
        _ => None,
    }
}

/// Converts `changes` for a commit. Their bytes are in `stored`, or else inline from `data`.
pub(super) fn convert_changes(
    changes: &[Change],
    data: &Bytes,
    stored: Option<&StoredData>,
    output: &mut Vec<FileChange>,
) {
    let get_extents = |bytes: &Range<usize>| match stored {
        Some(stored) => stored.slice(bytes.start, bytes.end).collect(),
        None => vec![ExtentData::Inline(data.slice(bytes.clone()))],
    };
    for change in changes {
        match change {
            Change::Write { offset, bytes, base } => {
                let mut offset = *offset;
                output.extend(base.iter().map(|base| FileChange::RequireUnchanged {
                    offset,
                    length: bytes.len() as u64,
                    data_version: base.data_version,
                    can_merge: true,
                }));
                for data in get_extents(bytes) {
                    let length = data.get_length();
                    output.push(FileChange::Write { offset, data });
                    offset += length;
                }
            }
            Change::Append { bytes, .. } => {
                output
                    .extend(get_extents(bytes).into_iter().map(|data| FileChange::Append { data }));
            }
            Change::SetSize(size) => output.push(FileChange::SetSize { size: *size }),
            Change::Extend(size) => output.push(FileChange::Extend { size: *size }),
            Change::RemoveCapability => output.push(FileChange::RemoveCapability),
            &Change::RequireUnchanged(Range { start, end }, data_version) => {
                let (offset, length, can_merge) = (start, end - start, false);
                output.push(FileChange::RequireUnchanged {
                    offset,
                    length,
                    data_version,
                    can_merge,
                });
            }
            Change::PunchHole(Range { start, end }) => {
                output.push(FileChange::PunchHole { offset: *start, length: end - start });
            }
        }
    }
}
