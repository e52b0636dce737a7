//! `stripefold admin backup`.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use stripefold_metadata::recovery::{
    BackupStatus, RecoveryOptions, RestoreResult, create_backup, list_backups, release_backup,
    restore_backup,
};
use stripefold_protocol::Timestamp;
use stripefold_rpc::ClusterClient;

use super::check_recovery_path;
use crate::interrupt;

#[derive(clap::Subcommand)]
pub enum BackupCommand {
    /// Write the metadata of one instant to a new file, and keep its file data until it is released
    Create { file: PathBuf },
    /// Show the backups whose file data the cluster keeps, oldest first
    List,
    /// Free the file data that only this backup needs; it cannot be restored afterwards
    Release {
        /// From `backup create` or `backup list`
        #[arg(value_parser = |text: &str| u64::from_str_radix(text, 16))]
        id: u64,
    },
    /// Return the whole file system to a backup, also if all metadata disks are empty
    Restore {
        file: PathBuf,
        /// Confirm that all changes since the backup are lost
        #[arg(long, required = true)]
        discard_later_changes: bool,
        #[command(flatten)]
        losses: LossArguments,
        #[command(flatten)]
        scratch: super::ScratchArguments,
    },
}

#[derive(clap::Args)]
pub struct LossArguments {
    /// Continue without the metadata nodes that do not answer, and discard their data if they return
    #[arg(long)]
    ignore_unreachable: bool,
    /// Continue although no disk has a shard, the backup has unreadable files, or too few storage nodes answer
    #[arg(long)]
    accept_data_loss: bool,
}

impl From<LossArguments> for RecoveryOptions {
    fn from(arguments: LossArguments) -> Self {
        Self {
            should_ignore_unreachable: arguments.ignore_unreachable,
            should_accept_data_loss: arguments.accept_data_loss,
        }
    }
}

impl BackupCommand {
    pub async fn run(self, cluster: &ClusterClient) -> Result<()> {
        match self {
            Self::Create { file } => write_file(cluster, &file)
                .await
                .with_context(|| format!("cannot back up to {}", file.display()))?,
            Self::List => {
                let mut backups = Vec::from_iter(list_backups(cluster).await?);
                backups.sort_by_key(|(_, backup)| backup.time);
                for (id, backup) in backups {
                    let status = match backup.status {
                        BackupStatus::Open => "starting",
                        BackupStatus::Sealed => "retained",
                        BackupStatus::Releasing => "partly released",
                    };
                    print_line!("{id:016x}  {}  {status}", format_time(backup.time));
                }
            }
            Self::Release { id } => {
                ensure!(
                    list_backups(cluster).await?.contains_key(&id),
                    "no backup has the id {id:016x}; `stripefold admin backup list` shows them"
                );
                release_backup(cluster, id).await?;
                print_line!("Released backup {id:016x}");
            }
            Self::Restore { file, losses, scratch, .. } => {
                let describe_failure = || format!("cannot restore {}", file.display());
                check_recovery_path(&file).with_context(describe_failure)?;
                let copy_directory = &scratch.scratch_directory;
                let scratch = scratch.open_recovery_directory()?;
                let input = copy_backup(&file, copy_directory).with_context(describe_failure)?;
                let RestoreResult { manifest, released_ids } =
                    restore_backup(cluster, &scratch, input, losses.into())
                        .await
                        .with_context(describe_failure)?;
                print_line!(
                    "Restored backup {:016x} of {}",
                    manifest.id,
                    format_time(manifest.time)
                );
                for id in released_ids {
                    print_line!("Backup {id:016x} was released after this one, and stays released");
                }
                print_line!("{}", super::REPAIR_INSTRUCTIONS);
            }
        }
        Ok(())
    }
}

/// A restore reads its input again after it has cleared the shards. `path` can depend on them
/// without being on a mount, as through an overlay.
fn copy_backup(path: &Path, directory: &Path) -> Result<File> {
    let (mut input, mut copy) = (File::open(path)?, tempfile::tempfile_in(directory)?);
    io::copy(&mut input, &mut copy).context("cannot copy it to --scratch-dir")?;
    copy.rewind()?;
    Ok(copy)
}

/// Fails after a signal, so that the backup is released and its temporary file is removed.
struct BackupOutput<'a>(&'a File);

impl Write for BackupOutput<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        interrupt::check_interrupt().map_err(io::Error::other)?;
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.sync_all()
    }
}

/// The file gets its name once it is complete and durable. Only its owner can read it.
async fn write_file(cluster: &ClusterClient, path: &Path) -> Result<()> {
    ensure!(!path.try_exists()?, "the file exists");
    let directory = std::path::absolute(path)?.with_file_name("");
    interrupt::install_handler()?;
    let file = tempfile::NamedTempFile::with_prefix_in(".stripefold-backup-", &directory)?;
    if let Err(error) = check_recovery_path(&directory) {
        eprintln!("warning: {error:#}");
    }
    let id = create_backup(cluster, BackupOutput(file.as_file())).await?.id;
    let persist_file = || {
        let length = file.persist_noclobber(path)?.metadata()?.len();
        File::open(directory)?.sync_all().map(|()| ByteSize(length))
    };
    match persist_file() {
        Ok(size) => print_line!("Created backup {id:016x} ({size})"),
        Err(error) => {
            return release_backup(cluster, id).await.map_err(Into::into).and(Err(error.into()));
        }
    }
    Ok(())
}

fn format_time(time: Timestamp) -> humantime::Rfc3339Timestamp {
    let nanoseconds = u64::try_from(time.0).unwrap_or_default();
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_nanos(nanoseconds))
}
