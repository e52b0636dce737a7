//! Reads a tar archive in the v7, ustar, GNU or pax format.

use std::collections::HashSet;
use std::fs::File;
use std::io::{BufRead, BufReader, Read};

use anyhow::{Context, Result, bail, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD_PAD_INDIFFERENT;
use bytes::Bytes;
use stripefold_client::ImportRecord;
use stripefold_protocol::image::ImageInode;
use stripefold_protocol::metadata::NewInode;
use stripefold_protocol::{FileKind, SecurityXattr, Timestamp};
use tar_core::parse::{Limits, ParseEvent, ParsedEntry, Parser};
use tar_core::{HEADER_SIZE, Header, PaxExtensions, SparseEntry};

use super::accounts::{AccountKind, Accounts};
use super::compression::decompress_input;
use super::{BLOCK_LENGTH, RecordSink, build_inode, encode_device};
use crate::copy::reading::is_portable_xattr;

/// Limits the headers of one entry, with its map of holes.
const MAX_HEADER_BYTES: usize = 64 << 20;
const MAX_SPARSE_RANGE_COUNT: usize = 1_000_000;
/// Of the padding after the end marker.
const MAX_TRAILER_BYTES: u64 = 1 << 30;
/// The parser refuses a negative time, and a sparse map of version 1.0 whose entry has a pax `size`.
/// It ignores these keys in upper case, which leaves them to this module.
const SELF_PARSED_KEYS: [&[u8]; 2] = [b"mtime", b"GNU.sparse.major"];
const UNSUPPORTED_GLOBAL_KEYS: [&str; 8] =
    ["path", "linkpath", "size", "uid", "gid", "uname", "gname", "mtime"];

struct Archive<'a> {
    input: BufReader<Box<dyn Read>>,
    /// The bytes that were consumed from `input`.
    position: u64,
    accounts: Accounts,
    sink: &'a mut RecordSink,
}

pub fn read_archive(file: File, sink: &mut RecordSink) -> Result<()> {
    let input =
        BufReader::with_capacity(BLOCK_LENGTH, decompress_input(sink.progress.wrap_read(file))?);
    let mut archive = Archive { input, position: 0, accounts: Accounts::default(), sink };
    loop {
        let position = archive.position;
        let headers = archive.read_headers().with_context(|| match position {
            0 => "it is no tar archive, either plain or in gzip, xz or zstd".into(),
            _ => format!("cannot read the tar header at offset {position}"),
        })?;
        let Some(headers) = headers else { break };
        let (mut entry, sparse_map) = match parse_headers(&headers)? {
            ParseEvent::Entry { entry, .. } => (entry, None),
            ParseEvent::SparseEntry { entry, sparse_map, real_size, .. } => {
                (entry, Some((sparse_map, real_size)))
            }
            ParseEvent::GlobalExtensions { pax_data, .. } => {
                for extension in PaxExtensions::new(pax_data) {
                    let key = extension?.key()?;
                    ensure!(
                        !UNSUPPORTED_GLOBAL_KEYS.contains(&key),
                        "a global pax header sets {key}"
                    );
                }
                continue;
            }
            ParseEvent::End { .. } | ParseEvent::NeedData { .. } => break,
        };
        let result = archive.read_entry(&mut entry, sparse_map);
        result.with_context(|| format!("cannot read \"{}\"", entry.path.escape_ascii()))?;
    }
    // This verifies a compressed stream's checksum, and the writer of a pipe gets no SIGPIPE.
    let length = std::io::copy(&mut archive.input.take(MAX_TRAILER_BYTES), &mut std::io::sink());
    let length = length.context("cannot read past the end marker")?;
    ensure!(length < MAX_TRAILER_BYTES, "at least {length} bytes follow the end marker");
    Ok(())
}

fn parse_headers(bytes: &[u8]) -> Result<ParseEvent<'_>> {
    let limits = Limits {
        max_metadata_size: MAX_HEADER_BYTES as u32,
        max_sparse_entries: MAX_SPARSE_RANGE_COUNT,
        ..Limits::default()
    };
    Ok(Parser::new(limits).parse(bytes)?)
}

fn find_pax_value<'a>(entry: &ParsedEntry<'a>, key: &str) -> Option<&'a str> {
    let mut extensions = PaxExtensions::new(entry.pax?).map_while(Result::ok);
    extensions.find(|extension| extension.key() == Ok(key))?.value().ok()
}

/// The ranges of a file that have data, and its size.
type SparseMap = (Vec<SparseEntry>, u64);

impl Archive<'_> {
    /// Consumes the headers of one event, which is not `NeedData`. Returns `None` at the end marker.
    fn read_headers(&mut self) -> Result<Option<Vec<u8>>> {
        ensure!(
            !self.input.fill_buf()?.is_empty() || self.position == 0,
            "the archive is truncated; if it lacks only its end marker, append 1024 zero bytes"
        );
        let mut headers = Vec::from(self.read_bytes(HEADER_SIZE as u64)?);
        if headers == [0; HEADER_SIZE] {
            // Unless it ends the archive, it is a damaged header.
            let is_end = self.input.fill_buf()?.is_empty()
                || self.read_bytes(HEADER_SIZE as u64)? == headers;
            return is_end.then_some(None).context("it is all zeros");
        }
        let header = Header::from_bytes(headers[..].try_into()?);
        header.verify_checksum()?;
        if header.entry_type().to_byte() == b'x' {
            headers.extend(self.read_pax_records(header.entry_size()?)?);
        }
        // The last bytes of `headers`, which are still in `input`.
        let mut peeked_length = 0;
        loop {
            match parse_headers(&headers)? {
                ParseEvent::NeedData { .. } => self.consume_bytes(peeked_length),
                ParseEvent::Entry { consumed, .. }
                | ParseEvent::SparseEntry { consumed, .. }
                | ParseEvent::GlobalExtensions { consumed, .. }
                | ParseEvent::End { consumed } => {
                    self.consume_bytes(peeked_length.saturating_sub(headers.len() - consumed));
                    headers.truncate(consumed);
                    return Ok(Some(headers));
                }
            }
            ensure!(headers.len() <= MAX_HEADER_BYTES, "it exceeds {MAX_HEADER_BYTES} bytes");
            let buffer = self.input.fill_buf()?;
            ensure!(!buffer.is_empty(), "the archive is truncated");
            peeked_length = buffer.len().min(headers.len());
            headers.extend_from_slice(&buffer[..peeked_length]);
        }
    }

    fn consume_bytes(&mut self, length: usize) {
        self.input.consume(length);
        self.position += length as u64;
    }

    /// Returns them with their padding, and with [`SELF_PARSED_KEYS`] in upper case.
    fn read_pax_records(&mut self, length: u64) -> Result<Vec<u8>> {
        ensure!(length <= MAX_HEADER_BYTES as u64, "it exceeds {MAX_HEADER_BYTES} bytes");
        let records = self.read_bytes(length.next_multiple_of(HEADER_SIZE as u64))?;
        let mut result = records.to_vec();
        for extension in PaxExtensions::new(&records[..length as usize]) {
            let key = extension?.key_bytes();
            if SELF_PARSED_KEYS.contains(&key) {
                let offset = key.as_ptr().addr() - records.as_ptr().addr();
                result[offset..][..key.len()].make_ascii_uppercase();
            }
        }
        Ok(result)
    }

    /// A map of version 1.0 precedes the content. Subtracts its length from the size of `entry`.
    fn read_sparse_map(&mut self, entry: &mut ParsedEntry) -> Result<SparseMap> {
        if find_pax_value(entry, "GNU.SPARSE.MAJOR") != Some("1") {
            return Ok((vec![SparseEntry { offset: 0, length: entry.size }], entry.size));
        }
        let size = find_pax_value(entry, "GNU.sparse.realsize").and_then(|text| text.parse().ok());
        let (start_position, count) = (self.position, self.read_map_number()?);
        ensure!(
            count <= MAX_SPARSE_RANGE_COUNT as u64,
            "its sparse map has {count} ranges, but the limit is {MAX_SPARSE_RANGE_COUNT}"
        );
        let read_range = |_| {
            Ok(SparseEntry { offset: self.read_map_number()?, length: self.read_map_number()? })
        };
        let ranges = (0..count).map(read_range).collect::<Result<_>>()?;
        self.read_bytes(self.position.next_multiple_of(HEADER_SIZE as u64) - self.position)?;
        let content_length = entry.size.checked_sub(self.position - start_position);
        entry.size = content_length.context("its sparse map exceeds its size")?;
        Ok((ranges, size.context("it has no valid GNU.sparse.realsize")?))
    }

    fn read_map_number(&mut self) -> Result<u64> {
        let mut line = String::new();
        self.position += (&mut self.input).take(32).read_line(&mut line)? as u64;
        let number = line.strip_suffix('\n').and_then(|text| text.parse().ok());
        number.with_context(|| format!("its sparse map has the invalid line {line:?}"))
    }

    fn read_bytes(&mut self, length: u64) -> Result<Bytes> {
        let mut bytes = Vec::with_capacity(length as usize);
        self.position += (&mut self.input).take(length).read_to_end(&mut bytes)? as u64;
        ensure!(
            bytes.len() as u64 == length,
            "the archive is truncated at offset {}",
            self.position
        );
        Ok(bytes.into())
    }

    fn read_entry(&mut self, entry: &mut ParsedEntry, map: Option<SparseMap>) -> Result<()> {
        let (ranges, size) = map.map_or_else(|| self.read_sparse_map(entry), Ok)?;
        let target = Bytes::copy_from_slice(entry.link_target.as_deref().unwrap_or_default());
        let kind = match entry.entry_type.to_byte() {
            b'0' | b'7' | b'S' if !entry.path.ends_with(b"/") => FileKind::Regular,
            _ if entry.size > 0 && !entry.is_dir() => {
                bail!("its type is {:?}, but it has content", entry.entry_type)
            }
            b'1' => {
                let path = Bytes::copy_from_slice(&entry.path);
                return self.sink.send_record(ImportRecord::HardLink { path, target });
            }
            // A volume label.
            b'V' => return Ok(()),
            b'2' => FileKind::Symlink,
            b'3' => FileKind::CharacterDevice,
            b'4' => FileKind::BlockDevice,
            b'0' | b'5' => FileKind::Directory,
            b'6' => FileKind::Fifo,
            flag => bail!("its type '{}' is not supported", flag.escape_ascii()),
        };
        let symlink_target = if kind == FileKind::Symlink { target } else { Bytes::new() };
        let inode = ImageInode { size, symlink_target, ..self.build_attributes(entry, kind)? };
        self.sink.send_inode(&entry.path, inode)?;
        if kind != FileKind::Regular {
            return Ok(());
        }
        let (start_position, mut end) = (self.position, 0);
        for range in ranges {
            ensure!(
                range.offset >= end,
                "its sparse map is out of order at offset {}",
                range.offset
            );
            end = range.offset.saturating_add(range.length);
            for offset in (range.offset..end).step_by(BLOCK_LENGTH) {
                let bytes = self.read_bytes((end - offset).min(BLOCK_LENGTH as u64))?;
                self.sink.send_record(ImportRecord::Data { offset, bytes })?;
            }
        }
        let length = self.position - start_position;
        ensure!(length == entry.size, "its sparse map has {length} bytes, expected {}", entry.size);
        self.read_bytes(entry.padded_size() - length).map(drop)
    }

    fn build_attributes(&mut self, entry: &ParsedEntry, kind: FileKind) -> Result<ImageInode> {
        let mut find_id = |kind, name: Option<&[u8]>, number: u64| {
            let id = name.and_then(|name| self.accounts.find_id(kind, name));
            id.or(number.try_into().ok()).with_context(|| format!("owner {number} is too large"))
        };
        let uid = find_id(AccountKind::User, entry.uname.as_deref(), entry.uid)?;
        let gid = find_id(AccountKind::Group, entry.gname.as_deref(), entry.gid)?;
        let mtime = Timestamp(i128::from(entry.mtime.cast_signed()) * 1_000_000_000);
        let (mut inode, mut atime) =
            (build_inode(NewInode::new(kind, entry.mode as u16, uid, gid), mtime), None);
        inode.device = encode_device(entry.dev_major.unwrap_or(0), entry.dev_minor.unwrap_or(0))?;
        let extensions: Vec<_> =
            PaxExtensions::new(entry.pax.unwrap_or_default()).collect::<Result<_, _>>()?;
        let libarchive_names = (extensions.iter())
            .filter_map(|extension| extension.key_bytes().strip_prefix(LIBARCHIVE_XATTR_PREFIX))
            .collect();
        for extension in &extensions {
            let mut add_acl = |xattr: SecurityXattr| {
                let acl = self.accounts.encode_acl(extension.value()?)?;
                inode.xattrs.extend(
                    (!extension.value_bytes().is_empty()).then(|| (xattr.get_name().into(), acl)),
                );
                anyhow::Ok(())
            };
            match extension.key_bytes() {
                b"MTIME" | b"mtime" => inode.mtime = parse_time(extension.value()?)?,
                b"atime" => atime = Some(parse_time(extension.value()?)?),
                b"SCHILY.acl.access" => add_acl(SecurityXattr::AccessAcl)?,
                b"SCHILY.acl.default" => add_acl(SecurityXattr::DefaultAcl)?,
                b"SCHILY.acl.ace" => bail!("it has an NFSv4 ACL"),
                key => inode.xattrs.extend(parse_xattr(
                    key,
                    extension.value_bytes(),
                    &libarchive_names,
                )?),
            }
        }
        inode.xattrs.retain(|(name, _)| is_portable_xattr(name));
        Ok(ImageInode { atime: atime.unwrap_or(inode.mtime), ..inode })
    }
}

const LIBARCHIVE_XATTR_PREFIX: &[u8] = b"LIBARCHIVE.xattr.";

/// Returns `None` unless the pax record is an extended attribute. bsdtar repeats each of
/// `libarchive_names` in a `SCHILY.xattr` record, with more escapes than GNU tar's.
fn parse_xattr(
    key: &[u8],
    value: &[u8],
    libarchive_names: &HashSet<&[u8]>,
) -> Result<Option<(Bytes, Bytes)>> {
    if let Some(name) = key.strip_prefix(LIBARCHIVE_XATTR_PREFIX) {
        let value = STANDARD_PAD_INDIFFERENT.decode(value);
        let value = value.with_context(|| format!("{} is not base64", key.escape_ascii()))?;
        return Ok(Some((percent_encoding::percent_decode(name).collect(), value.into())));
    }
    let name = key.strip_prefix(b"SCHILY.xattr.").filter(|name| !libarchive_names.contains(name));
    Ok(name.map(|name| (decode_gnu_xattr_name(name), Bytes::copy_from_slice(value))))
}

/// GNU tar escapes only `=` and `%`.
fn decode_gnu_xattr_name(mut name: &[u8]) -> Bytes {
    let decode_byte = || {
        let byte;
        (byte, name) = match name {
            [b'%', b'3', b'D', rest @ ..] => (b'=', rest),
            [b'%', b'2', b'5', rest @ ..] => (b'%', rest),
            [first, rest @ ..] => (*first, rest),
            [] => return None,
        };
        Some(byte)
    };
    std::iter::from_fn(decode_byte).collect()
}

/// `text` is in seconds, with any number of decimals.
fn parse_time(text: &str) -> Result<Timestamp> {
    let (seconds, fraction) = text.split_once('.').unwrap_or((text, ""));
    let nanoseconds = format!("{seconds}{fraction:0<9.9}").parse();
    nanoseconds.map(Timestamp).with_context(|| format!("invalid time {text:?}"))
}
