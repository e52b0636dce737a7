//! Detects and decodes gzip, xz and zstd.

use std::io::{self, BufRead, BufReader, Cursor, Read};

use flate2::bufread::GzDecoder;
use liblzma::bufread::XzDecoder;

use super::BLOCK_LENGTH;

const MAX_MAGIC_LENGTH: u64 = 6;

/// Returns `input` itself if it is not compressed. The last checksum is verified only at the end.
pub fn decompress_input(mut input: impl Read + 'static) -> io::Result<Box<dyn Read>> {
    let mut magic = Vec::new();
    input.by_ref().take(MAX_MAGIC_LENGTH).read_to_end(&mut magic)?;
    let input = BufReader::with_capacity(BLOCK_LENGTH, Cursor::new(magic.clone()).chain(input));
    Ok(match magic[..] {
        [0x1f, 0x8b, ..] => Box::new(Frames(Some(Frame::Gzip(GzDecoder::new(input).into())))),
        [0xfd, b'7', b'z', b'X', b'Z', 0] => Box::new(XzDecoder::new_multi_decoder(input)),
        // The second is a skippable frame, with which pzstd starts.
        [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => {
            Box::new(Frames(Some(Frame::open_zstd(input)?)))
        }
        _ => Box::new(input),
    })
}

enum Frame<R> {
    Gzip(Box<GzDecoder<R>>),
    Zstd(zstd::Decoder<'static, R>),
}

impl<R: BufRead> Frame<R> {
    fn open_zstd(input: R) -> io::Result<Self> {
        Ok(Self::Zstd(zstd::Decoder::with_buffer(input)?.single_frame()))
    }

    fn open_next(self) -> io::Result<Option<Self>> {
        let (mut input, is_gzip) = match self {
            Self::Gzip(decoder) => (decoder.into_inner(), true),
            Self::Zstd(decoder) => (decoder.finish(), false),
        };
        match input.fill_buf()?.first() {
            None | Some(0) => Ok(None),
            _ if is_gzip => Ok(Some(Self::Gzip(GzDecoder::new(input).into()))),
            _ => Self::open_zstd(input).map(Some),
        }
    }
}

/// The libraries' decoders for several frames refuse the zeros with which bsdtar pads a stream.
struct Frames<R>(Option<Frame<R>>);

impl<R: BufRead> Read for Frames<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let length = match &mut self.0 {
                Some(Frame::Gzip(decoder)) => decoder.read(buffer)?,
                Some(Frame::Zstd(decoder)) => decoder.read(buffer)?,
                None => 0,
            };
            match self.0.take_if(|_| length == 0 && !buffer.is_empty()) {
                Some(frame) => self.0 = frame.open_next()?,
                None => return Ok(length),
            }
        }
    }
}
