//! Converts between file names, which are arbitrary bytes, and S3 keys, which are UTF-8.

use s3s::S3ErrorCode;
use stripefold_protocol::Name;

use crate::error::{Error, Result};

/// A byte that is not UTF-8 becomes the private-use character at this offset from its value.
const ESCAPE_BASE: u32 = 0xef00;

fn find_escaped_byte(character: char) -> Option<u8> {
    u8::try_from(u32::from(character).checked_sub(ESCAPE_BASE)?)
        .ok()
        .filter(|byte| !byte.is_ascii())
}

pub fn encode_key(path: &[u8]) -> String {
    let escape_byte = |byte: &u8| char::from_u32(ESCAPE_BASE + u32::from(*byte));
    let mut key = String::with_capacity(path.len());
    for chunk in path.utf8_chunks() {
        for character in chunk.valid().chars() {
            match find_escaped_byte(character) {
                Some(_) => {
                    key.extend(character.to_string().as_bytes().iter().filter_map(escape_byte))
                }
                None => key.push(character),
            }
        }
        key.extend(chunk.invalid().iter().filter_map(escape_byte));
    }
    key
}

pub fn decode_key(key: &str) -> Vec<u8> {
    let mut path = Vec::with_capacity(key.len());
    for character in key.chars() {
        match find_escaped_byte(character) {
            Some(byte) => path.push(byte),
            None => path.extend(character.encode_utf8(&mut [0; 4]).bytes()),
        }
    }
    path
}

/// A path from the root of the gateway.
#[derive(Clone, Debug)]
pub struct ObjectPath {
    pub names: Vec<Name>,
    /// It is empty or ends with `/`.
    pub is_directory: bool,
}

impl ObjectPath {
    pub fn parse(path: &[u8]) -> Result<Self> {
        let components = path.split_inclusive(|byte| *byte == b'/');
        let names = components.map(|name| Name::new(name.strip_suffix(b"/").unwrap_or(name)));
        let names = names.collect::<Result<_, _>>().map_err(|_| {
            let message = "each component of a path must have 1 to 255 bytes without NUL, and be neither `.` nor `..`";
            Error::new(S3ErrorCode::InvalidArgument, message)
        })?;
        Ok(Self { names, is_directory: path.last().is_none_or(|byte| *byte == b'/') })
    }

    pub fn from_key(bucket: &str, key: &str) -> Result<Self> {
        let key = format!("{bucket}/{key}");
        let path = decode_key(&key);
        if encode_key(&path) != key {
            let message = "characters U+EF80 to U+EFFF stand for bytes, which must not form UTF-8";
            return Err(Error::new(S3ErrorCode::InvalidArgument, message));
        }
        Self::parse(&path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_name_has_exactly_one_key() {
        for name in [&b"plain"[..], b"\xff\xc3", "é\u{ef80}\u{ef7f}".as_bytes(), b"\xee\xbe"] {
            let path = ObjectPath::from_key("bucket", &encode_key(name)).unwrap();
            assert_eq!(path.names[1].as_bytes(), name);
        }
        assert_eq!(encode_key("é".as_bytes()), "é");
        assert!(ObjectPath::from_key("bucket", "\u{efc3}\u{efa9}").is_err());
    }

    #[test]
    fn paths_with_special_components_are_refused() {
        for path in ["/a", "a//b", "a/../b", "./a", "a/..", "a\0", "a//", &"x".repeat(256)] {
            assert!(ObjectPath::parse(path.as_bytes()).is_err(), "{path:?}");
        }
    }
}
