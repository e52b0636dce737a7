//! What S3 stores beside an object's bytes. It is one extended attribute: JSON, and then the content
//! version that it describes. A write through a mount thus outdates the digests and the headers.

use std::time::{Duration, SystemTime};

use hyper::HeaderMap;
use hyper::header::{HeaderName, HeaderValue};
use s3s::S3ErrorCode;
use s3s::crypto::{Checksum, Md5};
use serde::{Deserialize, Serialize};
use stripefold_protocol::{FileKind, Inode, Timestamp};

use crate::checksums::format_hex;
use crate::error::{Error, Result};
use crate::files::OpenFile;
use crate::tree::Tree;
use crate::upload::MAX_WHOLE_FILE_LENGTH;

pub const RECORD_XATTR: &str = "user.stripefold.s3";
const STORED_HEADER_NAMES: [&str; 6] = [
    "cache-control",
    "content-disposition",
    "content-encoding",
    "content-language",
    "content-type",
    "expires",
];
/// S3 allows 8 KiB for all headers of an upload.
const MAX_HEADER_BYTES: usize = 8 << 10;
/// The last second of the year 9999, which HTTP dates cannot exceed.
const MAX_UNIX_SECONDS: i128 = 253_402_300_799;

pub type HeaderList = Vec<(String, String)>;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Record {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub headers: HeaderList,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub digests: Option<Digests>,
    /// Of the uploaded bytes, by which a copy of the file is recognized. Release 0.5.0 stores neither.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub size: Option<u64>,
    /// Absent if the record was created together with its file.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mtime: Option<Timestamp>,
    /// For a short copy, the MD5 digest that its bytes must have for `headers` to apply.
    #[serde(skip)]
    pub expected_digest: Option<String>,
    /// The ETag without `digests`. Its suffix tells S3 clients that it is not an MD5 digest.
    #[serde(skip)]
    pub version_etag: String,
    /// The multipart upload that has created the object.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub upload_id: Option<String>,
    /// For the directory of a multipart upload.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub target: Option<UploadTarget>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Digests {
    pub etag: String,
    /// The `x-amz-checksum-*` headers that the upload has verified.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub checksums: HeaderList,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct UploadTarget {
    pub bucket: String,
    pub key: String,
    pub uid: u32,
}

/// Whole seconds, as HTTP dates have.
pub fn to_system_time(time: Timestamp) -> SystemTime {
    let seconds = (time.0 / 1_000_000_000).clamp(0, MAX_UNIX_SECONDS);
    SystemTime::UNIX_EPOCH + Duration::from_secs(seconds as u64)
}

fn is_stored_header(name: &str) -> bool {
    STORED_HEADER_NAMES.contains(&name) || name.starts_with("x-amz-meta-")
}

/// Skips what is not a valid header, since any writer of the file can change its record.
pub fn parse_headers<'a>(list: impl IntoIterator<Item = &'a (String, String)>) -> HeaderMap {
    let parse_header = |(name, value): &(String, String)| {
        HeaderName::try_from(name).ok().zip(HeaderValue::from_bytes(value.as_bytes()).ok())
    };
    list.into_iter().filter_map(parse_header).collect()
}

impl Record {
    pub fn from_headers(request_headers: &HeaderMap) -> Result<Self> {
        let mut headers = HeaderList::new();
        for (name, value) in
            request_headers.iter().filter(|(name, _)| is_stored_header(name.as_str()))
        {
            let mut value = String::from_utf8_lossy(value.as_bytes()).into_owned();
            if name == "content-encoding" {
                let codings =
                    value.split(',').map(str::trim).filter(|coding| *coding != "aws-chunked");
                value = codings.collect::<Vec<_>>().join(",");
                if value.is_empty() {
                    continue;
                }
            }
            headers.push((name.to_string(), value));
        }
        if headers.iter().map(|(name, value)| name.len() + value.len()).sum::<usize>()
            > MAX_HEADER_BYTES
        {
            let message = format!("the stored headers exceed {MAX_HEADER_BYTES} bytes");
            return Err(Error::new(S3ErrorCode::MetadataTooLarge, message));
        }
        Ok(Self { headers, ..Self::default() })
    }

    /// S3 clients see a directory as an empty object, so its ETag is the MD5 digest of no bytes.
    pub fn for_directory() -> Self {
        let digests = Digests { etag: format_hex(&Md5::checksum(&[])), checksums: Vec::new() };
        let headers = vec![("content-type".into(), "application/x-directory".into())];
        Self { headers, digests: Some(digests), ..Self::default() }
    }

    pub async fn load(tree: &Tree, inode: &Inode) -> Result<Self> {
        let value = tree.find_xattr(inode, RECORD_XATTR).await?.unwrap_or_default();
        let mut record = Self::deserialize(&mut serde_json::Deserializer::from_slice(&value))
            .unwrap_or_default();
        record.headers.retain(|(name, _)| is_stored_header(name));
        let version = inode.format_content_version();
        let is_current = value.ends_with(version.as_bytes());
        // A version starts with the inode's id. That of a copy tells nothing about its bytes.
        let is_same_inode = (value.last_chunk::<32>())
            .is_some_and(|stored_version| stored_version[..16] == version.as_bytes()[..16]);
        if inode.kind == FileKind::Regular && !is_current {
            let digest = record.digests.as_ref().map(|digests| digests.etag.clone());
            record.expected_digest = digest.filter(|digest| {
                !is_same_inode && inode.size <= MAX_WHOLE_FILE_LENGTH && !digest.contains('-')
            });
            let has_other_mtime = record.mtime.is_some_and(|mtime| mtime != inode.mtime);
            if is_same_inode
                || record.size.is_some_and(|size| size != inode.size)
                || has_other_mtime && record.expected_digest.is_none()
            {
                record.headers.clear();
            }
        }
        record.digests.take_if(|digests| {
            !is_current
                || !digests.etag.bytes().all(|byte| byte.is_ascii_hexdigit() || byte == b'-')
                || !digests.checksums.iter().all(|(name, _)| name.starts_with("x-amz-checksum-"))
        });
        Ok(record.attach_to(inode))
    }

    /// Call it before `headers` are used. `file` is that of [`Self::load`].
    pub async fn verify_headers(&mut self, file: &OpenFile) -> Result<()> {
        if let Some(digest) = self.expected_digest.take().filter(|_| !self.headers.is_empty()) {
            let data = file.read_unchanged_chunk(&mut (0..file.inode.size)).await?;
            if format_hex(&Md5::checksum(&data)) != digest {
                self.headers.clear();
            }
        }
        Ok(())
    }

    pub fn attach_to(self, inode: &Inode) -> Self {
        Self { version_etag: format!("{}-1", inode.format_content_version()), ..self }
    }

    /// Returns `None` if there is nothing to store.
    pub fn encode_json(&self) -> Result<Option<String>> {
        if self.headers.is_empty() && self.digests.is_none() && self.target.is_none() {
            return Ok(None);
        }
        Ok(Some(serde_json::to_string(self).map_err(s3s::S3Error::internal_error)?))
    }

    pub async fn save(&self, tree: &Tree, inode: &Inode) -> Result<()> {
        let record = Self { size: Some(inode.size), mtime: Some(inode.mtime), ..self.clone() };
        let Some(json) = record.encode_json()? else { return Ok(()) };
        tree.set_xattr(inode.id, RECORD_XATTR, (json + &inode.format_content_version()).as_bytes())
            .await
    }

    /// Without quotes.
    pub fn get_etag(&self) -> &str {
        self.digests.as_ref().map_or(&self.version_etag, |digests| &digests.etag)
    }

    pub fn build_etag_header(&self) -> HeaderMap {
        parse_headers(&[("etag".to_owned(), format!("\"{}\"", self.get_etag()))])
    }

    pub fn build_checksum_headers(&self) -> HeaderMap {
        parse_headers(self.digests.iter().flat_map(|digests| &digests.checksums))
    }
}
