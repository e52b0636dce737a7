//! Reads a tar archive in the v7, ustar, GNU or pax format.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use indicatif::ProgressBarIter;
use stripefold_client::ImportRecord;
use stripefold_protocol::image::ImageInode;
use stripefold_protocol::metadata::NewInode;
use stripefold_protocol::{FileKind, SecurityXattr, Timestamp};
use tar_core::parse::{Limits, ParseEvent, ParsedEntry, Parser};
use tar_core::{HEADER_SIZE, PaxExtensions, SparseEntry};

use super::accounts::{AccountKind, Accounts};
use super::{BLOCK_LENGTH, RecordSink, build_inode, encode_device};

/// Limits the headers of one entry, with its map of holes.
const MAX_HEADER_BYTES: usize = 64 << 20;
const MAX_SPARSE_RANGE_COUNT: usize = 1_000_000;
/// `tar` pads an archive to a multiple of this.
const RECORD_LENGTH: u64 = 10_240;
const UNSUPPORTED_GLOBAL_KEYS: [&str; 8] =
    ["path", "linkpath", "size", "uid", "gid", "uname", "gname", "mtime"];

struct Archive<'a> {
    input: BufReader<ProgressBarIter<File>>,
    /// The bytes that were consumed from `input`.
    position: u64,
    accounts: Accounts,
    sink: &'a mut RecordSink,
}

pub fn read_archive(file: File, sink: &mut RecordSink) -> Result<()> {
    let input = BufReader::with_capacity(BLOCK_LENGTH, sink.progress.wrap_read(file));
    let mut archive = Archive { input, position: 0, accounts: Accounts::default(), sink };
    loop {
        let position = archive.position;
        let headers = archive.read_headers().with_context(|| match position {
            0 => "it is no tar archive; pipe a compressed one through `zcat` or `xzcat`".into(),
            _ => format!("cannot read the tar header at offset {position}"),
        })?;
        let (entry, ranges, size) = match parse_headers(&headers)? {
            ParseEvent::Entry { entry, .. } => {
                let size = entry.size;
                (entry, vec![SparseEntry { offset: 0, length: size }], size)
            }
            ParseEvent::SparseEntry { entry, sparse_map, real_size, .. } => {
                (entry, sparse_map, real_size)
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
        let result = archive.read_entry(&entry, &ranges, size);
        result.with_context(|| format!("cannot read \"{}\"", entry.path.escape_ascii()))?;
    }
    // Otherwise the writer of a pipe would get SIGPIPE.
    let padding_length = archive.position.next_multiple_of(RECORD_LENGTH) - archive.position;
    Ok(std::io::copy(&mut archive.input.take(padding_length), &mut std::io::sink()).map(drop)?)
}

fn parse_headers(bytes: &[u8]) -> Result<ParseEvent<'_>> {
    let limits = Limits { max_sparse_entries: MAX_SPARSE_RANGE_COUNT, ..Limits::default() };
    // The parser would skip it, and so lose the entry whose header was damaged.
    let mut zero_blocks = bytes.chunks_exact(HEADER_SIZE).map(|block| block == [0; HEADER_SIZE]);
    ensure!(
        (zero_blocks.next(), zero_blocks.next()) != (Some(true), Some(false)),
        "it is all zeros"
    );
    Ok(Parser::new(limits).parse(bytes)?)
}

impl Archive<'_> {
    /// Consumes the headers of one event, which is not `NeedData`.
    fn read_headers(&mut self) -> Result<Vec<u8>> {
        let mut headers = Vec::new();
        loop {
            let (previous_length, buffer) = (headers.len(), self.input.fill_buf()?);
            ensure!(!buffer.is_empty(), "the archive is truncated");
            if previous_length > 0 {
                headers.extend_from_slice(buffer);
            }
            let total_length =
                match parse_headers(if previous_length > 0 { &headers } else { buffer })? {
                    ParseEvent::NeedData { .. } => None,
                    ParseEvent::Entry { consumed, .. }
                    | ParseEvent::SparseEntry { consumed, .. }
                    | ParseEvent::GlobalExtensions { consumed, .. }
                    | ParseEvent::End { consumed } => Some(consumed),
                };
            let length = total_length.map_or(buffer.len(), |total| total - previous_length);
            headers.truncate(previous_length);
            headers.extend_from_slice(&buffer[..length]);
            self.input.consume(length);
            self.position += length as u64;
            ensure!(headers.len() <= MAX_HEADER_BYTES, "it exceeds {MAX_HEADER_BYTES} bytes");
            if total_length.is_some() {
                return Ok(headers);
            }
        }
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

    /// The entry's content consists of `ranges` of a file of `size` bytes.
    fn read_entry(&mut self, entry: &ParsedEntry, ranges: &[SparseEntry], size: u64) -> Result<()> {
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
        for extension in PaxExtensions::new(entry.pax.unwrap_or_default()) {
            let extension = extension?;
            let mut add_acl = |xattr: SecurityXattr| {
                let acl = self.accounts.encode_acl(extension.value()?)?;
                inode.xattrs.extend(
                    (!extension.value_bytes().is_empty()).then(|| (xattr.get_name().into(), acl)),
                );
                anyhow::Ok(())
            };
            match extension.key()? {
                "mtime" => inode.mtime = parse_time(extension.value()?)?,
                "atime" => atime = Some(parse_time(extension.value()?)?),
                "SCHILY.acl.access" => add_acl(SecurityXattr::AccessAcl)?,
                "SCHILY.acl.default" => add_acl(SecurityXattr::DefaultAcl)?,
                "SCHILY.acl.ace" => bail!("it has an NFSv4 ACL"),
                key => inode.xattrs.extend(key.strip_prefix("SCHILY.xattr.").map(|name| {
                    let name = name.replace("%3D", "=").replace("%25", "%");
                    (name.into(), Bytes::copy_from_slice(extension.value_bytes()))
                })),
            }
        }
        Ok(ImageInode { atime: atime.unwrap_or(inode.mtime), ..inode })
    }
}

/// `text` is in seconds, with any number of decimals.
fn parse_time(text: &str) -> Result<Timestamp> {
    let (seconds, fraction) = text.split_once('.').unwrap_or((text, ""));
    let nanoseconds = format!("{seconds}{fraction:0<9.9}").parse();
    nanoseconds.map(Timestamp).with_context(|| format!("invalid time {text:?}"))
}
