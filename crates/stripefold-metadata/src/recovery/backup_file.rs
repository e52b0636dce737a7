//! A backup file: a magic line, a [`Manifest`], from format 3 the cluster id, and each shard's
//! pages in ascending order.
//!
//! Each value is preceded by its length and by a checksum that covers all values so far.

use std::io::{ErrorKind, Read, Write};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stripefold_protocol::{
    ClusterId, ClusterMap, Error, Feature, Result, ShardId, Timestamp, decode, encode,
};
use stripefold_shard::KeyPage;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The number is the protocol version whose records the file can have. An older program would ignore them.
const MAGICS: [&[u8; 20]; 5] =
    [MAGIC_2, b"stripefold-backup-3\n", b"stripefold-backup-4\n", MAGIC_5, MAGIC_6];
const MAGIC_2: &[u8; 20] = b"stripefold-backup-2\n";
const MAGIC_5: &[u8; 20] = b"stripefold-backup-5\n";
const MAGIC_6: &[u8; 20] = b"stripefold-backup-6\n";
const MAX_VALUE_LENGTH: u64 = 256 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub id: u64,
    pub time: Timestamp,
    pub(super) map: ClusterMap,
    /// The captured log index of each shard.
    pub(super) indexes: Vec<u64>,
}

impl Manifest {
    /// Reads only the start of `file`.
    pub fn read_from(file: impl Read, cluster_id: ClusterId) -> Result<Self> {
        BackupFile::open(file, cluster_id).map(|(_, manifest)| manifest)
    }
}

/// `None` ends the file.
pub type PageRecord = Option<(ShardId, KeyPage)>;

pub struct BackupFile<F> {
    file: F,
    checksum: u64,
}

impl<F: Write> BackupFile<F> {
    pub fn create(mut file: F, cluster_id: ClusterId, manifest: &Manifest) -> Result<Self> {
        file.write_all(if manifest.map.supports(Feature::FormatMarkers) {
            MAGIC_6
        } else {
            MAGIC_5
        })?;
        let mut writer = Self { file, checksum: 0 };
        writer.write_value(manifest)?;
        writer.write_value(&cluster_id)?;
        Ok(writer)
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
    pub fn open(file: F, cluster_id: ClusterId) -> Result<(Self, Manifest)> {
        let (mut reader, mut magic) = (Self { file, checksum: 0 }, Vec::new());
        reader.file.by_ref().take(MAGIC_2.len() as u64).read_to_end(&mut magic)?;
        if !MAGICS.iter().any(|known_magic| magic == *known_magic) {
            let [actual, expected] = [&magic[..], MAGIC_6].map(<[u8]>::escape_ascii);
            return Err(Error::Invalid(format!(
                "the file starts with \"{actual}\", expected \"{expected}\""
            )));
        }
        let manifest = reader.read_value()?;
        let file_cluster_id = if magic == MAGIC_2 { cluster_id } else { reader.read_value()? };
        if file_cluster_id != cluster_id {
            return Err(Error::Invalid(format!(
                "the backup belongs to cluster {file_cluster_id}, not to cluster {cluster_id}"
            )));
        }
        Ok((reader, manifest))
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

#[cfg(test)]
mod tests {
    use super::*;

    fn write_file(active_version: u16) -> Vec<u8> {
        let (mut file, mut map) = (Vec::new(), ClusterMap::default());
        map.policy.active_version = Some(active_version);
        let manifest = Manifest { id: 7, time: Timestamp::default(), map, indexes: Vec::new() };
        BackupFile::create(&mut file, ClusterId(1), &manifest).unwrap().write_page(&None).unwrap();
        file
    }

    #[test]
    fn format_is_that_of_the_active_version() {
        for (active_version, version) in [(2, 5), (5, 5), (6, 6)] {
            let file = write_file(active_version);
            assert!(file.starts_with(format!("stripefold-backup-{version}\n").as_bytes()));
            let (mut reader, manifest) = BackupFile::open(&file[..], ClusterId(1)).unwrap();
            assert_eq!((manifest.id, reader.read_page()), (7, Ok(None)));
        }
    }

    #[test]
    fn file_of_format_2_is_read_without_a_cluster_id() {
        let manifest = Manifest::read_from(&write_file(4)[..], ClusterId(1)).unwrap();
        let mut writer = BackupFile { file: MAGIC_2.to_vec(), checksum: 0 };
        writer.write_value(&manifest).and_then(|()| writer.write_page(&None)).unwrap();
        let (mut reader, manifest) = BackupFile::open(&writer.file[..], ClusterId(2)).unwrap();
        assert_eq!((manifest.id, reader.read_page()), (7, Ok(None)));
    }

    #[test]
    fn backup_of_another_cluster_is_refused() {
        let error = Manifest::read_from(&write_file(4)[..], ClusterId(2)).unwrap_err();
        assert!(error.to_string().contains("belongs to cluster"), "{error}");
    }
}
