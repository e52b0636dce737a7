//! Reed-Solomon stripes with block checksums.
//!
//! A stored fragment is the stripe's checksum table followed by the fragment's bytes. The table has
//! one row per block, and a row has one checksum per fragment, so any fragment can verify bytes
//! that were decoded for another (I4). The parity matrix and the checksum are part of the on-disk
//! format.

mod blocks;
mod checksum;
mod coder;
mod decode;
mod encode;

pub use blocks::{BlockLayout, FragmentBlocks};
pub use decode::Decoder;
pub use encode::EncodedStripe;
