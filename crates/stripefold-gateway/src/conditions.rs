//! The preconditions of RFC 9110, section 13.

use std::time::SystemTime;

use hyper::HeaderMap;
use s3s::S3ErrorCode;

use crate::error::Error;

pub struct Conditions {
    pub if_match: Option<String>,
    pub if_none_match: Option<String>,
    if_modified_since: Option<SystemTime>,
    if_unmodified_since: Option<SystemTime>,
}

#[derive(Debug, PartialEq)]
pub enum Evaluation {
    Passed,
    NotModified,
    Failed,
}

pub fn build_precondition_error() -> Error {
    Error::new(S3ErrorCode::PreconditionFailed, "a precondition of the request is false")
}

fn contains_etag(list: &str, etag: &str, allows_weak: bool) -> bool {
    list.split(',').map(str::trim).any(|item| {
        let item = item.strip_prefix("W/").filter(|_| allows_weak).unwrap_or(item);
        item == "*" || item.trim_matches('"') == etag
    })
}

impl Conditions {
    /// `prefix` precedes the name of each header.
    pub fn from_headers(headers: &HeaderMap, prefix: &str) -> Self {
        let find_text = |name: &str| {
            let values = headers.get_all(format!("{prefix}{name}")).into_iter();
            let values = values.map(|value| String::from_utf8_lossy(value.as_bytes()).into_owned());
            values.reduce(|list, value| list + "," + &value)
        };
        let find_time = |name| httpdate::parse_http_date(&find_text(name)?).ok();
        Self {
            if_match: find_text("if-match"),
            if_none_match: find_text("if-none-match"),
            if_modified_since: find_time("if-modified-since"),
            if_unmodified_since: find_time("if-unmodified-since"),
        }
    }

    pub fn restricts_writes(&self) -> bool {
        self.if_match.is_some()
            || self.if_none_match.is_some()
            || self.if_unmodified_since.is_some()
    }

    pub fn evaluate(&self, etag: &str, mtime: SystemTime) -> Evaluation {
        let is_expected = match &self.if_match {
            Some(list) => contains_etag(list, etag, false),
            None => self.if_unmodified_since.is_none_or(|time| mtime <= time),
        };
        let is_known = match &self.if_none_match {
            Some(list) => contains_etag(list, etag, true),
            None => self.if_modified_since.is_some_and(|time| mtime <= time),
        };
        match (is_expected, is_known) {
            (false, _) => Evaluation::Failed,
            (true, true) => Evaluation::NotModified,
            (true, false) => Evaluation::Passed,
        }
    }
}
