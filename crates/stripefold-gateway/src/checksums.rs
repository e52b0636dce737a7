//! Computes the ETag of an upload, and verifies the checksums that its client has sent.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hyper::HeaderMap;
use s3s::S3ErrorCode;
use s3s::checksum::ChecksumHasher;
use s3s::crypto::{Checksum, Md5};

use crate::error::{Error, Result};
use crate::record::{HeaderList, parse_headers};

const CONTENT_MD5: &str = "content-md5";
pub const CHECKSUM_HEADER_NAMES: [&str; 5] = [
    "x-amz-checksum-crc32",
    "x-amz-checksum-crc32c",
    "x-amz-checksum-crc64nvme",
    "x-amz-checksum-sha1",
    "x-amz-checksum-sha256",
];

pub struct Hasher {
    md5: Option<Md5>,
    others: ChecksumHasher,
}

pub fn format_hex(bytes: &[u8]) -> String {
    hex_simd::encode_to_string(bytes, hex_simd::AsciiCase::Lower)
}

impl Hasher {
    /// Computes what `headers` contain or announce as a trailer, and MD5 if `needs_md5` is set.
    pub fn new(headers: &HeaderMap, needs_md5: bool) -> Self {
        let trailer =
            headers.get("x-amz-trailer").map(|value| value.as_bytes()).unwrap_or_default();
        let [crc32, crc32c, crc64nvme, sha1, sha256] = CHECKSUM_HEADER_NAMES.map(|name| {
            headers.contains_key(name) || trailer.eq_ignore_ascii_case(name.as_bytes())
        });
        let others = ChecksumHasher {
            crc32: crc32.then(Checksum::new),
            crc32c: crc32c.then(Checksum::new),
            crc64nvme: crc64nvme.then(Checksum::new),
            sha1: sha1.then(Checksum::new),
            sha256: sha256.then(Checksum::new),
        };
        Self { md5: (needs_md5 || headers.contains_key(CONTENT_MD5)).then(Md5::new), others }
    }

    pub fn has_digests(&self) -> bool {
        let ChecksumHasher { crc32, crc32c, crc64nvme, sha1, sha256 } = &self.others;
        self.md5.is_some()
            || crc32.is_some()
            || crc32c.is_some()
            || crc64nvme.is_some()
            || sha1.is_some()
            || sha256.is_some()
    }

    pub fn add_data(&mut self, data: &[u8]) {
        self.md5.iter_mut().for_each(|md5| md5.update(data));
        self.others.update(data);
    }

    /// Computes the checksums whose headers have `names`.
    pub fn from_names<'a>(names: impl IntoIterator<Item = &'a str>) -> Self {
        let headers = Vec::from_iter(names.into_iter().map(|name| (name.into(), String::new())));
        Self::new(&parse_headers(&headers), false)
    }

    /// Returns the MD5 digest and the other checksums.
    pub fn finish_checksums(self) -> (Option<[u8; 16]>, HeaderList) {
        let (md5, others) = (self.md5.map(Md5::finalize), self.others.finalize());
        let values = [
            others.checksum_crc32,
            others.checksum_crc32c,
            others.checksum_crc64nvme,
            others.checksum_sha1,
            others.checksum_sha256,
        ];
        let checksums = CHECKSUM_HEADER_NAMES.into_iter().zip(values);
        (md5, checksums.filter_map(|(name, value)| Some((name.into(), value?))).collect())
    }

    /// `headers` include the trailers. Returns the hexadecimal MD5 digest and the other checksums.
    pub fn verify_checksums(self, headers: &HeaderMap) -> Result<(Option<String>, HeaderList)> {
        let (md5, checksums) = self.finish_checksums();
        let content_md5 = md5.filter(|_| headers.contains_key(CONTENT_MD5));
        let content_md5 = content_md5.map(|md5| (CONTENT_MD5.into(), BASE64_STANDARD.encode(md5)));
        for (name, actual) in checksums.iter().chain(&content_md5) {
            if headers.get(name).is_none_or(|expected| expected != actual) {
                let message = format!(
                    "{name} of the received data is {actual}, which the request does not state"
                );
                return Err(Error::new(S3ErrorCode::BadDigest, message));
            }
        }
        Ok((md5.map(|md5| format_hex(&md5)), checksums))
    }
}
