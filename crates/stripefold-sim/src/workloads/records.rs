//! All mounts add records to one file, by `O_APPEND` or under a lock. Every acknowledged record is
//! present exactly once and in order (I6).

use std::time::Duration;

use parking_lot::Mutex;
use stripefold_platform::BoxFuture;
use stripefold_protocol::metadata::{FileLock, LockClass, LockMode};
use stripefold_protocol::{Errno, Error, FileKind, InodeId, Result};

use super::{Workload, generate_content, generate_length};
use crate::{OpenHandle, SimulatedMount, create_location};

/// A record is its index, followed by content that is generated from the index.
const HEADER_LENGTH: usize = 4;

struct Record {
    bytes: Vec<u8>,
    start: Duration,
    acknowledgement: Option<Duration>,
}

pub(super) struct Records {
    inode: InodeId,
    lock_class: Option<LockClass>,
    records: Mutex<Vec<Record>>,
}

impl Records {
    pub async fn new(root: InodeId, mount: &SimulatedMount, uses_locks: bool) -> Result<Self> {
        let inode = mount.make_node(&create_location(root, "records"), FileKind::Regular).await?;
        let class = *mount.world.choose_item(&[LockClass::Flock, LockClass::Range]);
        Ok(Self { inode, lock_class: uses_locks.then_some(class), records: Mutex::default() })
    }

    fn begin_record(&self, mount: &SimulatedMount) -> (usize, Vec<u8>) {
        let mut records = self.records.lock();
        let index = records.len();
        let mut bytes = (index as u32 + 1).to_le_bytes().to_vec();
        bytes.extend(generate_content(index as u64, generate_length(&mount.world, 11)));
        records.push(Record {
            bytes: bytes.clone(),
            start: mount.world.now(),
            acknowledgement: None,
        });
        tracing::debug!(inode = %self.inode, index, length = bytes.len(), "adding record");
        (index, bytes)
    }

    async fn append_record(&self, mount: &SimulatedMount) -> Result<()> {
        let file = mount.open_for_writing(self.inode).await?;
        let (index, bytes) = self.begin_record(mount);
        mount.client.append(file.handle, &bytes).await?;
        self.close_file(mount, file, &[index]).await
    }

    /// A lock that fails to exclude, flush or revalidate makes two records overwrite each other. Only
    /// the close saves the records, so the rounds before it depend on recalls.
    async fn write_records_under_locks(
        &self,
        mount: &SimulatedMount,
        class: LockClass,
    ) -> Result<()> {
        let (world, client) = (&mount.world, &mount.client);
        let file = mount.open_for_writing(self.inode).await?;
        let sleep = |max_milliseconds| {
            world.sleep(
                world.generate_duration(Duration::ZERO..=Duration::from_millis(max_milliseconds)),
            )
        };
        let mut indexes = Vec::new();
        for remaining_count in (0..world.generate_in_range(1..=4)).rev() {
            let mode =
                if world.generate_bool(0.8) { LockMode::Exclusive } else { LockMode::Shared };
            // All ranges share byte 10.
            let (start, end) = match class {
                LockClass::Flock => (0, u64::MAX),
                LockClass::Range => {
                    (world.generate_in_range(8..=10), world.generate_in_range(10..=12))
                }
            };
            let lock = FileLock { class, mode, owner: file.handle.0, pid: 1, start, end };
            if !Self::try_to_lock(mount, &file, lock).await? {
                break;
            }
            let start = world.now();
            let content = mount.read_to_end(&file).await?;
            self.check_content(&content, start);
            if mode == LockMode::Exclusive {
                let (index, bytes) = self.begin_record(mount);
                client.write(file.handle, content.len() as u64, &bytes).await?;
                indexes.push(index);
            }
            sleep(20).await;
            if remaining_count > 0 || world.generate_bool(0.5) {
                client.set_lock(file.handle, lock.with_mode(LockMode::Unlocked)).await?;
                sleep(*world.choose_item(&[0, 0, 20, 1200])).await;
            }
        }
        self.close_file(mount, file, &indexes).await
    }

    /// Returns false after a conflict or a cancelled wait.
    async fn try_to_lock(
        mount: &SimulatedMount,
        file: &OpenHandle,
        lock: FileLock,
    ) -> Result<bool> {
        let (world, client) = (&mount.world, &mount.client);
        let timeout = world.generate_duration(Duration::ZERO..=Duration::from_secs(2));
        let locking = async {
            match world.generate_bool(0.8) {
                true => client.wait_for_lock(file.handle, lock).await,
                false => client.set_lock(file.handle, lock).await,
            }
        };
        match client.get_runtime().run_with_timeout(timeout, locking).await {
            Err(_) | Ok(Err(Error::Posix(Errno::WouldBlock))) => Ok(false),
            Ok(result) => result.map(|()| true),
        }
    }

    async fn close_file(
        &self,
        mount: &SimulatedMount,
        file: OpenHandle,
        indexes: &[usize],
    ) -> Result<()> {
        file.close().await?;
        for &index in indexes {
            tracing::debug!(inode = %self.inode, index, "added record");
            self.records.lock()[index].acknowledgement = Some(mount.world.now());
        }
        Ok(())
    }

    /// Checks the content that a read returned which began at `read_start`.
    fn check_content(&self, content: &[u8], read_start: Duration) {
        let (records, inode) = (self.records.lock(), self.inode);
        let mut is_present = vec![false; records.len()];
        let (mut offset, mut latest_start) = (0, Duration::ZERO);
        while offset < content.len() {
            let header = content[offset..].first_chunk::<HEADER_LENGTH>();
            let index =
                header.map_or(0, |header| u32::from_le_bytes(*header)).wrapping_sub(1) as usize;
            let record = records.get(index).filter(|r| content[offset..].starts_with(&r.bytes));
            let Some(record) = record else {
                panic!("[wrong bytes] inode {inode} has no whole record at offset {offset}");
            };
            assert!(!is_present[index], "[exactly once] inode {inode} has record {index} twice");
            assert!(
                record.acknowledgement.is_none_or(|time| time >= latest_start),
                "[order] inode {inode} has record {index} after one that began later"
            );
            is_present[index] = true;
            latest_start = latest_start.max(record.start);
            offset += record.bytes.len();
        }
        for (index, record) in records.iter().enumerate() {
            assert!(
                is_present[index] || record.acknowledgement.is_none_or(|time| time > read_start),
                "[close-to-open] inode {inode} lacks record {index} in a read from {read_start:?}"
            );
        }
    }
}

impl Workload for Records {
    fn run_step<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            match self.lock_class {
                Some(class) => self.write_records_under_locks(mount, class).await,
                None if mount.world.generate_bool(0.8) => self.append_record(mount).await,
                None => self.verify_state(mount).await,
            }
        })
    }

    fn verify_state<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let start = mount.world.now();
            let content = mount.read_file(self.inode).await?;
            self.check_content(&content, start);
            Ok(())
        })
    }
}
