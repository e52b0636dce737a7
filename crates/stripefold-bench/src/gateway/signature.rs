//! AWS signature version 4.

use std::collections::BTreeMap;
use std::time::SystemTime;

use ring::{digest, hmac};

fn format_hex(bytes: impl AsRef<[u8]>) -> String {
    hex_simd::encode_to_string(bytes, hex_simd::AsciiCase::Lower)
}

fn compute_hmac(key: Vec<u8>, data: &str) -> Vec<u8> {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), data.as_bytes()).as_ref().to_vec()
}

/// Adds `authorization` and the headers that it needs to `headers`, which have lowercase names and
/// include `host`. `uri` is a path and a query in canonical form: encoded, sorted, and each with `=`.
pub fn sign_request(
    (key_id, secret): (&str, &str),
    method: &str,
    uri: &str,
    headers: &mut BTreeMap<String, String>,
) {
    let time =
        humantime::format_rfc3339_seconds(SystemTime::now()).to_string().replace(['-', ':'], "");
    headers.insert("x-amz-date".into(), time.clone());
    let payload_hash =
        headers.entry("x-amz-content-sha256".into()).or_insert("UNSIGNED-PAYLOAD".into()).clone();
    let names = Vec::from_iter(headers.keys().map(String::as_str)).join(";");
    let lines = String::from_iter(headers.iter().map(|(name, value)| format!("{name}:{value}\n")));
    let (path, query) = uri.split_once('?').unwrap_or((uri, ""));
    let request = format!("{method}\n{path}\n{query}\n{lines}\n{names}\n{payload_hash}");
    let scope = format!("{}/us-east-1/s3/aws4_request", &time[..8]);
    let request_hash = format_hex(digest::digest(&digest::SHA256, request.as_bytes()));
    let text = format!("AWS4-HMAC-SHA256\n{time}\n{scope}\n{request_hash}");
    let signature = format_hex(
        scope.split('/').chain([&*text]).fold(format!("AWS4{secret}").into(), compute_hmac),
    );
    let value = format!(
        "AWS4-HMAC-SHA256 Credential={key_id}/{scope}, SignedHeaders={names}, Signature={signature}"
    );
    headers.insert("authorization".into(), value);
}
