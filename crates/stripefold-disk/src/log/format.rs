//! Segment file names and record headers.

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use stripefold_protocol::Result;

use super::LogOptions;
use crate::record_file::check_format_version;

/// The bytes that a record occupies in addition to its payload.
pub const RECORD_HEADER_LENGTH: u32 = 20;
pub const MAX_RECORD_LENGTH: usize = 64 << 20;

pub(super) const MAGIC: [u8; 4] = *b"\xf5SFR";
/// The `length` of the header that ends a sealed segment.
const SEAL_LENGTH: u32 = u32::MAX;

/// Header checksums cover this identity and the offset. Neither stale records in a recycled file
/// nor a payload that contains a log can therefore pass as records.
#[derive(Clone, Copy, Debug)]
pub(super) struct SegmentIdentity {
    pub number: u64,
    pub salt: u64,
}

impl SegmentIdentity {
    pub fn format_file_name(self, log: LogOptions) -> String {
        format!("{}-{:012}-{:016x}.v{}", log.name, self.number, self.salt, log.version)
    }

    /// Returns `None` for a file that is not a segment of the log, or is one of an older version.
    pub fn parse_file_name(log: LogOptions, file_name: &str) -> Result<Option<Self>> {
        let parse = || {
            let (stem, version) = file_name.strip_prefix(log.name)?.split_once(".v")?;
            let (number, salt) = stem.strip_prefix('-')?.split_once('-')?;
            let salt = u64::from_str_radix(salt, 16).ok()?;
            Some((Self { number: number.parse().ok()?, salt }, version.parse().ok()?))
        };
        let Some((identity, version)) = parse() else { return Ok(None) };
        check_format_version(file_name, version, 1..=log.version)?;
        Ok((version == log.version).then_some(identity))
    }

    fn compute_header_checksum(self, offset: u32, fields: &[u8]) -> [u8; 4] {
        let mut input = [0; 36];
        input[..8].copy_from_slice(&self.number.to_le_bytes());
        input[8..16].copy_from_slice(&self.salt.to_le_bytes());
        input[16..20].copy_from_slice(&offset.to_le_bytes());
        input[20..].copy_from_slice(fields);
        crc_fast::crc32_iscsi(&input).to_le_bytes()
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct RecordHeader {
    length: u32,
    /// The segment was durable up to here when the record was written. Damage below this offset
    /// is corruption and not a torn write.
    pub synced_offset: u32,
    payload_checksum: u32,
}

impl RecordHeader {
    pub fn describe_payload(parts: &[Bytes], synced_offset: u32) -> Self {
        let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
        parts.iter().for_each(|part| digest.update(part));
        let length = digest.get_amount() as u32;
        Self { length, synced_offset, payload_checksum: digest.finalize() as u32 }
    }

    pub fn create_seal(synced_offset: u32) -> Self {
        Self { length: SEAL_LENGTH, synced_offset, payload_checksum: 0 }
    }

    pub fn is_seal(self) -> bool {
        self.length == SEAL_LENGTH
    }

    pub fn get_payload_length(self) -> u32 {
        if self.is_seal() { 0 } else { self.length }
    }

    pub fn matches_payload(self, payload: &[u8]) -> bool {
        self.is_seal() || crc_fast::crc32_iscsi(payload) == self.payload_checksum
    }

    pub fn encode(self, segment: SegmentIdentity, offset: u32) -> Bytes {
        let mut bytes = Vec::with_capacity(RECORD_HEADER_LENGTH as usize);
        bytes.extend(MAGIC);
        for field in [self.length, self.synced_offset, self.payload_checksum] {
            bytes.extend(field.to_le_bytes());
        }
        bytes.extend(segment.compute_header_checksum(offset, &bytes));
        bytes.into()
    }

    pub fn decode(bytes: &[u8], segment: SegmentIdentity, offset: u32) -> Option<Self> {
        let ([MAGIC, length, synced_offset, payload_checksum, checksum], []) = bytes.as_chunks()
        else {
            return None;
        };
        let header = Self {
            length: u32::from_le_bytes(*length),
            synced_offset: u32::from_le_bytes(*synced_offset),
            payload_checksum: u32::from_le_bytes(*payload_checksum),
        };
        let is_valid = *checksum == segment.compute_header_checksum(offset, &bytes[..16])
            && header.get_payload_length() as usize <= MAX_RECORD_LENGTH
            && header.synced_offset <= offset;
        is_valid.then_some(header)
    }
}
