//! A backup file: [`MAGIC`], a [`Manifest`], and each shard's pages in ascending order.
//!
//! Each value is preceded by its length and by a checksum that covers all values so far.

use std::io::{ErrorKind, Read, Write};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stripefold_protocol::{ClusterMap, Error, Result, ShardId, Timestamp, decode, encode};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::state::KeyPage;

/// Its number is the format of the key-value store.
const MAGIC: &[u8] = b"stripefold-backup-2\n";
const MAX_VALUE_LENGTH: u64 = 256 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub id: u64,
    pub time: Timestamp,
    pub(super) map: ClusterMap,
    /// The captured log index of each shard.
    pub(super) indexes: Vec<u64>,
}

/// `None` ends the file.
pub type PageRecord = Option<(ShardId, KeyPage)>;

pub struct BackupFile<F> {
    file: F,
    checksum: u64,
}

impl<F: Write> BackupFile<F> {
    pub fn create(mut file: F, manifest: &Manifest) -> Result<Self> {
        file.write_all(MAGIC)?;
        let mut writer = Self { file, checksum: 0 };
        writer.write_value(manifest).map(|()| writer)
    }

    pub fn write_page(&mut self, record: &PageRecord) -> Result<()> {
        self.write_value(record)
    }

    fn write_value(&mut self, value: &impl Serialize) -> Result<()> {
        let bytes = encode(value);
        self.checksum = xxh3_64_with_seed(&bytes, self.checksum);
        self.file
            .write_all([bytes.len() as u64, self.checksum].map(u64::to_le_bytes).as_flattened())?;
        Ok(self.file.write_all(&bytes)?)
    }
}

impl<F: Read> BackupFile<F> {
    pub fn open(file: F) -> Result<(Self, Manifest)> {
        let (mut reader, mut magic) = (Self { file, checksum: 0 }, Vec::new());
        reader.file.by_ref().take(MAGIC.len() as u64).read_to_end(&mut magic)?;
        if magic != MAGIC {
            let [actual, expected] = [&magic, MAGIC].map(<[u8]>::escape_ascii);
            return Err(Error::Invalid(format!(
                "the file starts with \"{actual}\", expected \"{expected}\""
            )));
        }
        reader.read_value().map(|manifest| (reader, manifest))
    }

    pub fn read_page(&mut self) -> Result<PageRecord> {
        self.read_value()
    }

    fn read_value<T: DeserializeOwned>(&mut self) -> Result<T> {
        let mut header = [[0; 8]; 2];
        self.read_bytes(header.as_flattened_mut())?;
        let [length, checksum] = header.map(u64::from_le_bytes);
        let mut bytes = vec![0; length.min(MAX_VALUE_LENGTH) as usize];
        self.read_bytes(&mut bytes)?;
        self.checksum = xxh3_64_with_seed(&bytes, self.checksum);
        if self.checksum != checksum {
            return Err(Error::Corrupt("the backup file has a wrong checksum".into()));
        }
        decode(&bytes)
    }

    fn read_bytes(&mut self, buffer: &mut [u8]) -> Result<()> {
        self.file.read_exact(buffer).map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof => Error::Corrupt("the backup file is truncated".into()),
            _ => error.into(),
        })
    }
}

#[cfg(test)]
stripefold_golden::define_golden_tests!("disk-2", backup_manifest: Manifest, backup_page: PageRecord);
