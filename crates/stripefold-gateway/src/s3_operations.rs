//! The operations, parameters and headers that the gateway implements. `s3s` runs an unknown operation
//! as the plain one of its method and ignores unknown input, so everything else is refused.

use std::collections::HashSet;

use hyper::header::{CONTENT_RANGE, HeaderName, HeaderValue};
use hyper::{HeaderMap, Request, Uri};
use s3s::{S3Result, s3_error};

use crate::checksums::CHECKSUM_HEADER_NAMES;
use crate::http::parse_query;

/// A trailing `*` matches any suffix.
type Names = &'static [&'static str];

const SIGNATURE_PARAMETERS: Names = &[
    "X-Amz-Algorithm",
    "X-Amz-Credential",
    "X-Amz-Date",
    "X-Amz-Expires",
    "X-Amz-Signature",
    "X-Amz-SignedHeaders",
    "AWSAccessKeyId",
    "Expires",
    "Signature",
];
/// SDKs put these into a link for any body. The checksum is that of an empty one.
const PLACEHOLDER_PARAMETERS: [(&str, &str); 2] =
    [("x-amz-checksum-crc32", "AAAAAA=="), ("x-amz-content-sha256", "UNSIGNED-PAYLOAD")];
const DOWNLOAD_PARAMETERS: Names = &[
    "partNumber",
    "response-cache-control",
    "response-content-disposition",
    "response-content-encoding",
    "response-content-language",
    "response-content-type",
    "response-expires",
    "versionId",
];

/// They belong to the signature, describe the client, or concern a state that no object can have.
const COMMON_HEADERS: Names = &[
    "x-amz-api-version",
    "x-amz-bypass-governance-retention",
    "x-amz-content-sha256",
    "x-amz-date",
    "x-amz-optional-object-attributes",
    "x-amz-request-payer",
    "x-amz-sdk-checksum-algorithm",
    "x-amz-security-token",
    "x-amz-te",
    "x-amz-user-agent",
];
const CHECKSUM_HEADERS: Names = &CHECKSUM_HEADER_NAMES;
const CHUNK_HEADERS: Names = &["x-amz-decoded-content-length", "x-amz-trailer"];
/// s3fs sends the directive also without a source, where it has no effect in S3 either.
const NEW_OBJECT_HEADERS: Names =
    &["x-amz-acl", "x-amz-meta-*", "x-amz-metadata-directive", "x-amz-storage-class"];
const SOURCE_HEADERS: Names = &[
    "x-amz-copy-source",
    "x-amz-copy-source-if-match",
    "x-amz-copy-source-if-modified-since",
    "x-amz-copy-source-if-none-match",
    "x-amz-copy-source-if-unmodified-since",
];
const DIRECTIVE_HEADERS: Names = &["x-amz-object-annotation-directive", "x-amz-tagging-directive"];
const BUCKET_ELEMENTS: Names = &["CreateBucketConfiguration", "LocationConstraint"];

/// The query parameters of `operation`, and its `x-amz-*` headers besides [`COMMON_HEADERS`].
fn find_inputs(operation: &str) -> Option<(Names, &'static [Names])> {
    Some(match operation {
        "ListBuckets" => (&["continuation-token", "max-buckets", "prefix"], &[]),
        "CreateBucket" => {
            (&[], &[CHECKSUM_HEADERS, &["x-amz-acl", "x-amz-bucket-object-lock-enabled"]])
        }
        "HeadBucket" | "DeleteBucket" => (&[], &[]),
        "GetBucketLocation" => (&["location"], &[]),
        "GetBucketVersioning" => (&["versioning"], &[]),
        // MinIO's client asks for the tags with the directive, and no object has any.
        "GetObject" | "HeadObject" => {
            (DOWNLOAD_PARAMETERS, &[&["x-amz-checksum-mode", "x-amz-tagging-directive"]])
        }
        "PutObject" => (&[], &[CHECKSUM_HEADERS, CHUNK_HEADERS, NEW_OBJECT_HEADERS]),
        "CopyObject" => (&[], &[DIRECTIVE_HEADERS, NEW_OBJECT_HEADERS, SOURCE_HEADERS]),
        "DeleteObject" => (&["versionId"], &[]),
        "DeleteObjects" => (&["delete"], &[CHECKSUM_HEADERS]),
        "ListObjects" => (&["delimiter", "encoding-type", "marker", "max-keys", "prefix"], &[]),
        "ListObjectsV2" => (
            &[
                "continuation-token",
                "delimiter",
                "encoding-type",
                "fetch-owner",
                "list-type",
                "max-keys",
                // MinIO's client asks for more fields with it, and works without them, as on S3.
                "metadata",
                "prefix",
                "start-after",
            ],
            &[],
        ),
        "GetObjectTagging" => (&["tagging", "versionId"], &[]),
        "CreateMultipartUpload" => (
            &["uploads"],
            &[NEW_OBJECT_HEADERS, &["x-amz-checksum-algorithm", "x-amz-checksum-type"]],
        ),
        "UploadPart" => (&["partNumber", "uploadId"], &[CHECKSUM_HEADERS, CHUNK_HEADERS]),
        "UploadPartCopy" => {
            (&["partNumber", "uploadId"], &[SOURCE_HEADERS, &["x-amz-copy-source-range"]])
        }
        "CompleteMultipartUpload" => {
            (&["uploadId"], &[CHECKSUM_HEADERS, &["x-amz-checksum-type", "x-amz-mp-object-size"]])
        }
        "AbortMultipartUpload" => (&["uploadId"], &[]),
        "ListParts" => (&["max-parts", "part-number-marker", "uploadId"], &[]),
        "ListMultipartUploads" => (
            &[
                "delimiter",
                "encoding-type",
                "key-marker",
                "max-uploads",
                "prefix",
                "upload-id-marker",
                "uploads",
            ],
            &[],
        ),
        _ => return None,
    })
}

fn contains_name(names: Names, name: &str) -> bool {
    names.iter().any(|pattern| match pattern.strip_suffix('*') {
        Some(prefix) => name.starts_with(prefix),
        None => name == *pattern,
    })
}

/// `name` is that of a header or a parameter.
fn check_value(name: &str, value: &str) -> S3Result<()> {
    let is_checksum = |name: &str| CHECKSUM_HEADERS.contains(&&*name.to_ascii_lowercase());
    let is_implemented = match name {
        "versionId" if value != "null" => {
            return Err(s3_error!(NoSuchVersion, "objects have no versions"));
        }
        "encoding-type" => value == "url",
        // Clients send these by default, and they grant nothing.
        "x-amz-acl" => ["", "private", "bucket-owner-full-control"].contains(&value),
        "x-amz-bucket-object-lock-enabled" => value.eq_ignore_ascii_case("false"),
        "x-amz-checksum-algorithm" => is_checksum(&format!("x-amz-checksum-{value}")),
        "x-amz-metadata-directive" => ["COPY", "REPLACE"].contains(&value),
        "x-amz-storage-class" => ["", "STANDARD"].contains(&value),
        "x-amz-trailer" => is_checksum(value),
        _ => true,
    };
    match is_implemented {
        true => Ok(()),
        false => Err(s3_error!(NotImplemented, "value {value:?} of {name} is not supported")),
    }
}

/// HTTP requires a server to ignore other unknown headers.
fn check_headers(operation: &str, headers: &HeaderMap, lists: &[Names]) -> S3Result<()> {
    for (name, value) in headers {
        let is_listed = |names: &Names| contains_name(names, name.as_str());
        if (name == CONTENT_RANGE || name.as_str().starts_with("x-amz-"))
            && !lists.iter().chain([&COMMON_HEADERS]).any(is_listed)
        {
            return Err(s3_error!(NotImplemented, "{operation} does not support header {name}"));
        }
        check_value(name.as_str(), &String::from_utf8_lossy(value.as_bytes()))?;
    }
    Ok(())
}

fn is_header_parameter(name: &str) -> bool {
    name.to_ascii_lowercase().starts_with("x-amz-") && !SIGNATURE_PARAMETERS.contains(&name)
}

/// The headers for which the `x-amz-*` parameters of a link stand.
pub fn parse_header_parameters(uri: &Uri) -> S3Result<HeaderMap> {
    let mut headers = HeaderMap::new();
    for (name, value) in parse_query(uri).filter(|(name, _)| is_header_parameter(name)) {
        let name = name.to_ascii_lowercase();
        if !PLACEHOLDER_PARAMETERS.contains(&(&name, &value)) {
            let header = HeaderName::try_from(&name).ok().zip(HeaderValue::try_from(&*value).ok());
            (header.and_then(|(name, value)| headers.try_append(name, value).ok()))
                .ok_or_else(|| s3_error!(InvalidArgument, "parameter {name:?} is no header"))?;
        }
    }
    Ok(headers)
}

/// `headers` include those of [`parse_header_parameters`].
pub fn check_operation(operation: &str, uri: &Uri, headers: &HeaderMap) -> S3Result<()> {
    let (parameters, header_lists) = find_inputs(operation)
        .ok_or_else(|| s3_error!(NotImplemented, "operation {operation} is not supported"))?;
    let mut seen_names = HashSet::new();
    for (name, value) in parse_query(uri).filter(|(name, _)| !is_header_parameter(name)) {
        // A link of signature version 2 repeats the content headers that it signs.
        let repeats_header = ["content-md5", "content-type"].into_iter().any(|header| {
            name.eq_ignore_ascii_case(header)
                && headers.get(header).is_some_and(|actual| *actual == *value)
        });
        let is_implemented = contains_name(parameters, &name)
            || repeats_header
            || contains_name(SIGNATURE_PARAMETERS, &name)
            || name == "x-id" && value == operation;
        if !is_implemented {
            return Err(s3_error!(
                NotImplemented,
                "{operation} does not support parameter {name:?}"
            ));
        }
        check_value(&name, &value)?;
        // `s3s` omits a repeated parameter from a version 2 signature.
        if !seen_names.insert(name.clone()) {
            return Err(s3_error!(InvalidArgument, "parameter {name:?} is repeated"));
        }
    }
    check_headers(operation, headers, header_lists)
}

/// `s3s` skips the unknown elements of `CreateBucket`, such as `Tags`.
pub fn check_bucket_configuration(xml: &[u8]) -> S3Result<()> {
    for tag in String::from_utf8_lossy(xml).split('<').skip(1) {
        let name = tag.split(|character: char| !character.is_alphanumeric()).next();
        if let Some(name) = name.filter(|name| !name.is_empty() && !BUCKET_ELEMENTS.contains(name))
        {
            return Err(s3_error!(NotImplemented, "CreateBucket does not support element {name}"));
        }
    }
    Ok(())
}

/// For `PUT` and `DELETE` in plain HTTP, which must not run in place of an S3 operation.
pub fn check_plain_change<B>(request: &Request<B>) -> S3Result<()> {
    if let Some((name, _)) = parse_query(request.uri()).next() {
        return Err(s3_error!(NotImplemented, "plain HTTP does not support parameter {name:?}"));
    }
    check_headers("plain HTTP", request.headers(), &[CHECKSUM_HEADERS, &["content-range"]])
}
