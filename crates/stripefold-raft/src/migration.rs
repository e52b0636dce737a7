//! Converts the log and the store of disk format 1.
//!
//! 1. The log is copied to segments of the new format.
//! 2. The store's values are replaced in key order. Each batch also records the next key.
//! 3. The old segments are removed.
//!
//! After a crash, step 1 starts again unless step 2 has begun, and the others resume.

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefold_disk::{LogEvent, LogOptions, LogPosition, SegmentLog};
use stripefold_platform::{Disk, KeyValueStore, NodePlatform, Runtime, WriteBatch};
use stripefold_protocol::version_1::upgrade;
use stripefold_protocol::{Error, RaftGroupId, Result, Settings, decode, encode};

use crate::entry::Payload;
use crate::host::{STORE_NAME, get_log_options};
use crate::log_record::LogRecord;
use crate::space::LogLimits;
use crate::state_store::Checkpoint;
use crate::{PREFER_LEADER_KEY, RaftHost};

/// Behind every key space.
const PROGRESS_KEY: [u8; 8] = [0xff; 8];
const BATCH_SIZE: usize = 1 << 20;

/// Converts what one state machine has stored in format 1.
#[derive(Clone, Copy)]
pub struct Upgrade {
    /// An empty result is a command without effect.
    pub command: fn(&[u8]) -> Result<Vec<u8>>,
    /// Takes a key, which stays as it is, and its value. `None` deletes the key.
    pub value: ValueUpgrade,
}

type ValueUpgrade = fn(&[u8], &[u8]) -> Result<Option<Vec<u8>>>;

impl Upgrade {
    pub const NONE: Self = Self {
        command: |command| Ok(command.to_vec()),
        value: |_, value| Ok(Some(value.to_vec())),
    };
}

pub type SelectUpgrade = fn(RaftGroupId) -> Upgrade;

#[derive(Serialize, Deserialize)]
enum Progress {
    /// The log is converted, and so are the store's keys below this one.
    NextKey(Bytes),
    Complete,
}

impl RaftHost {
    /// Call it before [`Self::open`]. It does nothing unless the disk has a log of format 1.
    pub async fn migrate_version_1(
        platform: &NodePlatform,
        settings: &Settings,
        select_upgrade: SelectUpgrade,
    ) -> Result<()> {
        let options = get_log_options(LogLimits::new(settings, platform.disk.get_space()?));
        let migration = migrate(platform.clone(), options, select_upgrade);
        platform.runtime.run_on_thread("raft-migration", migration).await
    }
}

async fn migrate(
    platform: NodePlatform,
    options: LogOptions,
    select_upgrade: SelectUpgrade,
) -> Result<()> {
    let NodePlatform { runtime, disk, .. } = platform;
    let old_options = LogOptions { version: 1, ..options };
    if list_segment_files(&*disk, old_options)?.is_empty() {
        return Ok(());
    }
    tracing::info!("converting the Raft data from format 1");
    let store = disk.open_store(STORE_NAME).map_err(convert_store_error)?;
    let mut progress = match store.get(&PROGRESS_KEY).map_err(convert_store_error)? {
        Some(bytes) => decode(&bytes)?,
        None => {
            remove_segments(&*disk, options).await?;
            copy_log(&runtime, &disk, old_options, options, select_upgrade).await?;
            Progress::NextKey(Bytes::new())
        }
    };
    while let Progress::NextKey(start) = progress {
        let mut batch;
        (batch, progress) = convert_values(&*store, &start, select_upgrade)?;
        batch.push((Bytes::from_static(&PROGRESS_KEY), Some(encode(&progress).into())));
        store.write(batch).map_err(convert_store_error)?;
    }
    store.sync().await.map_err(convert_store_error)?;
    remove_segments(&*disk, old_options).await?;
    tracing::info!("converted the Raft data from format 1");
    Ok(())
}

fn convert_store_error(error: io::Error) -> Error {
    match error.kind() {
        io::ErrorKind::InvalidData => Error::Corrupt(format!("state store: {error}")),
        _ => error.into(),
    }
}

fn list_segment_files(disk: &dyn Disk, options: LogOptions) -> Result<Vec<String>> {
    let (mut names, suffix) = (disk.list_files()?, format!(".v{}", options.version));
    names.retain(|name| name.starts_with(options.name) && name.ends_with(&suffix));
    Ok(names)
}

async fn remove_segments(disk: &dyn Disk, options: LogOptions) -> Result<()> {
    list_segment_files(disk, options)?.iter().try_for_each(|name| disk.remove_file(name))?;
    Ok(disk.sync_directory().await?)
}

async fn copy_log(
    runtime: &Runtime,
    disk: &Arc<dyn Disk>,
    old_options: LogOptions,
    options: LogOptions,
    select_upgrade: SelectUpgrade,
) -> Result<()> {
    let mut positions = Vec::new();
    let record_position = |event| match event {
        LogEvent::Record { position, .. } => {
            positions.push(position);
            Ok(())
        }
        LogEvent::Corruption { position } => {
            Err(Error::Corrupt(format!("Raft log of format 1 is damaged at {position:?}")))
        }
    };
    let start = LogPosition::default();
    let old_log =
        SegmentLog::open(runtime.clone(), disk.clone(), old_options, start, record_position)
            .await?;
    let mut log =
        SegmentLog::open(runtime.clone(), disk.clone(), options, start, |_| Ok(())).await?;
    for position in positions {
        let bytes = old_log.get_segments().read_record(position)?;
        let mut record = upgrade::<version_1::LogRecord, LogRecord>(&bytes)?;
        if let LogRecord::Group(record) = &mut record {
            for (_, payload) in &mut record.run.entries {
                if let Payload::Command(command) = payload
                    && !command.is_empty()
                {
                    *command = (select_upgrade(record.group).command)(command)?.into();
                }
            }
        }
        log.append(&[vec![encode(&record).into()]]).await?;
    }
    log.sync().await
}

/// Returns the values from `start` on that change, up to about `BATCH_SIZE` bytes of input.
fn convert_values(
    store: &dyn KeyValueStore,
    start: &[u8],
    select_upgrade: SelectUpgrade,
) -> Result<(WriteBatch, Progress)> {
    let (mut pairs, mut size, mut progress) = (Vec::new(), 0, Progress::Complete);
    let mut collect_pair = |key: &[u8], value: &[u8]| {
        if size >= BATCH_SIZE {
            progress = Progress::NextKey(Bytes::copy_from_slice(key));
            return ControlFlow::Break(());
        }
        size += key.len() + value.len();
        pairs.push((Bytes::copy_from_slice(key), value.to_vec()));
        ControlFlow::Continue(())
    };
    store.scan(start, &PROGRESS_KEY, &mut collect_pair).map_err(convert_store_error)?;
    let mut batch = Vec::new();
    for (key, old_value) in pairs {
        let Some((prefix, machine_key)) = key.split_first_chunk() else {
            return Err(Error::Corrupt(format!("store key {key:?} has no key space")));
        };
        let value = match (u64::from_be_bytes(*prefix) >> 32) as u32 {
            0 => {
                let checkpoint = upgrade::<version_1::Checkpoint, Checkpoint>(&old_value)?;
                // The replicas replay old entries from different checkpoints, so they can differ.
                let marker = checkpoint.key_space.add_prefix(PREFER_LEADER_KEY);
                batch
                    .extend((checkpoint.applied.index > 0).then(|| (marker, Some(vec![1].into()))));
                Some(encode(&checkpoint))
            }
            _ if machine_key == PREFER_LEADER_KEY => continue,
            number => (select_upgrade(RaftGroupId(number - 1)).value)(machine_key, &old_value)?,
        };
        if value.as_ref() != Some(&old_value) {
            batch.push((key, value.map(Bytes::from)));
        }
    }
    Ok((batch, progress))
}

mod version_1 {
    use std::collections::BTreeSet;

    use bytes::Bytes;

    #[rustfmt::skip]
    stripefold_protocol::define_frozen_types! {
        pub struct EntryId { term: u64, index: u64 }
        pub struct GroupMembers { voters: BTreeSet<u64>, learners: BTreeSet<u64> }
        pub struct Checkpoint {
            key_space: u64, applied: EntryId, members: GroupMembers, min_snapshot: EntryId,
            is_removed: bool,
        }
        pub enum MembershipChange { AddLearner(u64), Promote(u64), Remove(u64) }
        pub enum Payload { Command(Bytes), Membership(MembershipChange) }
        pub struct EntryRun { previous: EntryId, entries: Vec<(u64, Payload)> }
        pub struct GroupRecord { group: u32, term: u64, vote: u64, commit_index: u64, run: EntryRun }
        pub struct LogCounter { incarnation: u64, at_start: u64, current: u64 }
        pub enum LogRecord {
            Group(GroupRecord), Counters { own_counter: u64, witnessed: Vec<(u64, LogCounter)> },
        }
    }
}

#[cfg(test)]
mod tests {
    use stripefold_protocol::Role;
    use stripefold_sim_platform::{CrashKind, Simulation};

    use super::*;

    const VALUE_COUNT: u32 = 50;
    const ENTRY_COUNT: u8 = 100;

    /// Converting a value twice would show.
    fn select_upgrade(_: RaftGroupId) -> Upgrade {
        Upgrade {
            command: |command| Ok([command, b"+"].concat()),
            value: |_, value| Ok(Some([value, b"+"].concat())),
        }
    }

    fn get_options(version: u32) -> LogOptions {
        LogOptions {
            version,
            ..get_log_options(LogLimits {
                min_separate_snapshot_size: u64::MAX,
                retention: 4000,
                max_catch_up_retention: 4000,
                window_size: 4000,
                snapshot_write_size: 4000,
            })
        }
    }

    fn build_key(index: u32) -> Bytes {
        [&(1u64 << 32).to_be_bytes()[..], &index.to_be_bytes()].concat().into()
    }

    async fn write_version_1(NodePlatform { runtime, disk, .. }: NodePlatform) -> Result<()> {
        let store = disk.open_store(STORE_NAME)?;
        let value = Bytes::from(vec![7; BATCH_SIZE / 10]);
        store.write(
            (0..VALUE_COUNT).map(|index| (build_key(index), Some(value.clone()))).collect(),
        )?;
        store.sync().await?;
        let start = LogPosition::default();
        let mut log = SegmentLog::open(runtime, disk, get_options(1), start, |_| Ok(())).await?;
        for index in 1..=ENTRY_COUNT {
            // Group 0 in term 1, without a vote or commit index. One command follows entry `index`.
            let record = vec![0, 0, 1, 0, 0, 1, index, 1, 1, 0, 1, index];
            log.append(&[vec![record.into()]]).await?;
        }
        log.sync().await
    }

    async fn check_version_2(NodePlatform { runtime, disk, .. }: NodePlatform) -> Result<()> {
        assert_eq!(list_segment_files(&*disk, get_options(1))?, [""; 0]);
        let store = disk.open_store(STORE_NAME)?;
        for index in 0..VALUE_COUNT {
            let value = store.get(&build_key(index))?.unwrap();
            assert_eq!((value.len(), value.last()), (BATCH_SIZE / 10 + 1, Some(&b'+')));
        }
        let mut commands = Vec::new();
        let collect_commands = |event| {
            let LogEvent::Record { payload, .. } = event else { panic!("{event:?}") };
            let LogRecord::Group(record) = decode(&payload)? else { panic!("{payload:?}") };
            commands.extend(record.run.into_entries().into_iter().map(|entry| entry.data));
            Ok(())
        };
        let start = LogPosition::default();
        SegmentLog::open(runtime, disk, get_options(2), start, collect_commands).await?;
        assert_eq!(commands, Vec::from_iter((1..=ENTRY_COUNT).map(|index| vec![index, b'+'])));
        Ok(())
    }

    #[test]
    fn format_1_is_converted_exactly_once_despite_a_crash_at_any_disk_operation() {
        for (seed, kind) in (0..).zip([CrashKind::PowerLoss, CrashKind::Kill].repeat(2)) {
            Simulation::new(seed).run(|world| async move {
                for operation_count in 0.. {
                    let machine = world.add_machine(&format!("node{operation_count}"));
                    machine
                        .spawn(write_version_1(machine.start(Role::Node)))
                        .await
                        .unwrap()
                        .unwrap();
                    let run_migration =
                        |platform| machine.spawn(migrate(platform, get_options(2), select_upgrade));
                    let platform = machine.start(Role::Node);
                    machine.get_disk().crash_after_operations(operation_count, kind);
                    let has_crashed = run_migration(platform).await != Some(Ok(()));
                    machine.get_disk().cancel_faults();
                    run_migration(machine.start(Role::Node)).await.unwrap().unwrap();
                    // An unsynced removal can be undone, and the next start repeats it.
                    machine.cut_power();
                    run_migration(machine.start(Role::Node)).await.unwrap().unwrap();
                    machine
                        .spawn(check_version_2(machine.start(Role::Node)))
                        .await
                        .unwrap()
                        .unwrap();
                    if !has_crashed {
                        assert!(operation_count > 100, "{operation_count} disk operations");
                        break;
                    }
                }
            });
        }
    }
}
