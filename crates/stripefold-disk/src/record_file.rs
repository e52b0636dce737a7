//! Small files that hold one value: the format version, the encoded value and a checksum.

use std::ops::RangeInclusive;

use serde::Serialize;
use serde::de::DeserializeOwned;
use stripefold_platform::{Disk, DiskFile};
use stripefold_protocol::version_1::upgrade;
use stripefold_protocol::{Error, FORMAT_VERSION, Result, decode, encode};

const MAX_FILE_LENGTH: u64 = 16 << 20;

/// Returns `None` if the file is absent, and `Corrupt` if it is unreadable or its checksum is wrong.
pub fn read_record_file<T: DeserializeOwned>(disk: &dyn Disk, name: &str) -> Result<Option<T>> {
    read_versioned_file(disk, name, |version, value| {
        check_format_version(name, version, FORMAT_VERSION..=FORMAT_VERSION)?;
        decode(value)
    })
}

/// Like [`read_record_file`], for a file that held an `Old` in format 1.
pub fn read_upgraded_record_file<Old, T>(disk: &dyn Disk, name: &str) -> Result<Option<T>>
where
    Old: Serialize + DeserializeOwned,
    T: DeserializeOwned,
{
    read_versioned_file(disk, name, |version, value| {
        check_format_version(name, version, 1..=FORMAT_VERSION)?;
        if version == 1 { upgrade::<Old, T>(value) } else { decode(value) }
    })
}

fn read_versioned_file<T>(
    disk: &dyn Disk,
    name: &str,
    decode_value: impl FnOnce(u32, &[u8]) -> Result<T>,
) -> Result<Option<T>> {
    if !disk.list_files()?.iter().any(|file_name| file_name == name) {
        return Ok(None);
    }
    let file = disk.open_file(name)?;
    let content = file.read_at(0, file.get_length()?.min(MAX_FILE_LENGTH) as usize);
    let content = content.map_err(|error| {
        let message = format!("cannot read {name}: {error}");
        if Error::from(error).is_environment_failure() {
            Error::Disk(message)
        } else {
            Error::Corrupt(message)
        }
    })?;
    let (version, value) = content
        .split_last_chunk()
        .filter(|(body, checksum)| crc_fast::crc32_iscsi(body).to_le_bytes() == **checksum)
        .and_then(|(body, _)| body.split_first_chunk())
        .ok_or_else(|| Error::Corrupt(format!("file {name} has a wrong checksum")))?;
    decode_value(u32::from_le_bytes(*version), value).map(Some)
}

/// Neither atomic nor durable: after a power loss the file can be `Corrupt`.
pub fn overwrite_record_file<T: Serialize>(file: &dyn DiskFile, value: &T) -> Result<()> {
    let mut content = FORMAT_VERSION.to_le_bytes().to_vec();
    content.extend(encode(value));
    content.extend(crc_fast::crc32_iscsi(&content).to_le_bytes());
    if file.get_length()? > content.len() as u64 {
        file.truncate(content.len() as u64)?;
    }
    Ok(file.write_at(0, &[content.into()])?)
}

/// Atomic, and durable on return.
pub async fn write_record_file<T: Serialize>(disk: &dyn Disk, name: &str, value: &T) -> Result<()> {
    let temporary_name = format!("{name}.tmp");
    let write_and_sync = async {
        let file = disk.open_file(&temporary_name)?;
        overwrite_record_file(&*file, value)?;
        Ok(file.sync().await?)
    };
    remove_file_after_error(disk, &temporary_name, write_and_sync.await)?;
    disk.rename_file(&temporary_name, name)?;
    Ok(disk.sync_directory().await?)
}

/// Durable on return.
pub async fn remove_file_if_present(disk: &dyn Disk, name: &str) -> Result<()> {
    match disk.remove_file(name) {
        Err(error) if error.kind() != std::io::ErrorKind::NotFound => Err(error.into()),
        _ => Ok(disk.sync_directory().await?),
    }
}

/// Returns the `result` of a write to a dispensable file. A bad sector can fail every overwrite, so
/// after a disk error the next write gets a new file.
pub fn remove_file_after_error(disk: &dyn Disk, name: &str, result: Result<()>) -> Result<()> {
    if let Err(Error::Disk(_)) = result {
        drop(disk.remove_file(name));
    }
    result
}

pub(crate) fn check_format_version(
    file_name: &str,
    version: u32,
    readable_versions: RangeInclusive<u32>,
) -> Result<()> {
    if readable_versions.contains(&version) {
        return Ok(());
    }
    let (oldest, newest) = readable_versions.into_inner();
    Err(Error::Invalid(format!(
        "file {file_name} has format version {version}, but this program reads {oldest} to {newest}"
    )))
}
