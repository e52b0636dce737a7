//! Bounds the chunks of an `aws-chunked` body. `s3s` holds each chunk in memory, and some SDKs send a
//! whole object as one unsigned chunk.

use std::io::{Error, Result};

use bytes::Bytes;

const MAX_HEADER_LENGTH: usize = 256;
/// A signature covers its whole chunk, which therefore cannot be split.
const MAX_SIGNED_CHUNK_LENGTH: u64 = 16 << 20;
const LINE_END: &[u8] = b"\r\n";

pub enum ChunkSplitter {
    /// The part of a header line that has arrived.
    Header(Vec<u8>),
    /// The remaining length of an unsigned chunk, without its line end.
    UnsignedData(u64),
    /// The remaining length of input that passes unchanged before the next header.
    Verbatim(u64),
}

impl ChunkSplitter {
    pub fn new() -> Self {
        Self::Header(Vec::new())
    }

    /// Returns the output for `input`, in which no unsigned chunk is longer than `input`.
    pub fn split_input(&mut self, mut input: Bytes) -> Result<Vec<Bytes>> {
        let mut output = Vec::new();
        while !input.is_empty() {
            let mut take_input = |remaining_length: &mut u64| {
                let data = input.split_to((input.len() as u64).min(*remaining_length) as usize);
                *remaining_length -= data.len() as u64;
                data
            };
            match self {
                Self::Header(line) => {
                    line.extend(take_input(&mut 1));
                    if line.ends_with(b"\n") || line.len() == MAX_HEADER_LENGTH {
                        let line = std::mem::take(line);
                        *self = Self::parse_header(&line)?;
                        output.extend(matches!(self, Self::Verbatim(_)).then(|| line.into()));
                    }
                }
                Self::UnsignedData(length) => {
                    let data = take_input(length);
                    output.extend([format!("{:x}\r\n", data.len()).into(), data]);
                    match length {
                        0 => *self = Self::Verbatim(LINE_END.len() as u64),
                        _ => output.push(LINE_END.into()),
                    }
                }
                Self::Verbatim(length) => {
                    output.push(take_input(length));
                    if *length == 0 {
                        *self = Self::new();
                    }
                }
            }
        }
        Ok(output)
    }

    fn parse_header(line: &[u8]) -> Result<Self> {
        let parse_line = || {
            let mut fields = str::from_utf8(line.strip_suffix(LINE_END)?).ok()?.split(';');
            // `s3s` reads 8 digits.
            let digits =
                fields.next().filter(|digits| digits.len() <= 8 || !digits.starts_with('0'))?;
            Some((u64::from_str_radix(digits, 16).ok()?, fields.next().is_some()))
        };
        match parse_line() {
            // The trailers follow, which `s3s` limits.
            Some((0, _)) => Ok(Self::Verbatim(u64::MAX)),
            Some((length, false)) => Ok(Self::UnsignedData(length)),
            Some((length @ ..=MAX_SIGNED_CHUNK_LENGTH, true)) => {
                Ok(Self::Verbatim(length + LINE_END.len() as u64))
            }
            Some(_) => {
                Err(Error::other(format!("a signed chunk exceeds {MAX_SIGNED_CHUNK_LENGTH} bytes")))
            }
            None => Err(Error::other("a chunk header is malformed")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn split_inputs(inputs: &[&'static str]) -> Result<String> {
        let (mut splitter, mut output) = (ChunkSplitter::new(), Vec::new());
        for input in inputs {
            output.extend(splitter.split_input(input.as_bytes().into())?);
        }
        Ok(String::from_utf8(output.concat()).unwrap())
    }

    #[test]
    fn only_unsigned_chunks_are_split() {
        let output = split_inputs(&["5\r", "\nab", "cde\r", "\n0\r\ntrailer:1\r\n\r\n"]).unwrap();
        assert_eq!(output, "2\r\nab\r\n3\r\ncde\r\n0\r\ntrailer:1\r\n\r\n");
        let signed = ["5;chunk-signature=1\r\nab", "cde\r\n0;chunk-signature=2\r\n\r\n"];
        assert_eq!(split_inputs(&signed).unwrap(), signed.concat());
    }

    #[test]
    fn long_signed_chunks_and_malformed_headers_are_refused() {
        for input in
            ["1000001;chunk-signature=1\r\n", "x\r\n", "5\n", "00ffffff0;chunk-signature=1\r\n"]
        {
            assert!(split_inputs(&[input]).is_err(), "{input:?}");
        }
    }
}
