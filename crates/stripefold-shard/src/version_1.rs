//! The records and commands of a shard in disk format 1, and their conversion.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use stripefold_protocol::version_1::{
    Error, Extent, ExtentData, FileKind, Stripe, Timestamp, upgrade, upgrade_bytes,
};
use stripefold_protocol::{CacheId, InodeId, decode, define_frozen_types, encode};
use stripefold_raft::{GroupStore, Upgrade};

use crate::ShardState;
use crate::data::stripes::decode_stripe_count;
use crate::namespace::splits::merge_summary;
use crate::records::keys::{Prefix, build_inode_key};

/// The first byte of a log entry that holds a command of format 1 instead of a write set.
pub const COMMAND_VERSION: u8 = 1;

pub const UPGRADE: Upgrade =
    Upgrade { command: |command| Ok([&[COMMAND_VERSION], command].concat()), value: upgrade_value };

/// The prefix of format 1's locks, which ended with the mounts that held them.
const LOCKS_PREFIX: u8 = 35;

fn upgrade_command(mut entry: LogEntry) -> stripefold_protocol::Result<crate::TimedCommand> {
    if let Command::Mutate { request, .. } = &mut entry.command
        && let Operation::SetLock { .. } = request.operation
    {
        request.operation = Operation::AdvanceWatermarks;
    }
    upgrade::<LogEntry, _>(&encode(&entry))
}

type Conversion = fn(&[u8]) -> stripefold_protocol::Result<Vec<u8>>;

/// Returns the conversions of the value of `key` from format 1 and to it. The values without any are
/// integers and byte strings.
fn find_conversions(key: &[u8]) -> Option<[Conversion; 2]> {
    use crate::data::extents;
    use crate::namespace::leases::read_leases;
    use crate::namespace::{directories, inodes};
    use crate::sessions;
    const fn convert<Old, New>() -> [Conversion; 2]
    where
        Old: Serialize + DeserializeOwned,
        New: Serialize + DeserializeOwned,
    {
        [upgrade_bytes::<Old, New>, upgrade_bytes::<New, Old>]
    }
    const CONVERSIONS: &[(Prefix, [Conversion; 2])] = &[
        (Prefix::Header, convert::<Header, crate::Header>()),
        (Prefix::Inode, convert::<InodeRecord, inodes::InodeRecord>()),
        (Prefix::Partition, convert::<Partition, directories::Partition>()),
        (Prefix::Entry, convert::<EntryRecord, directories::EntryRecord>()),
        (Prefix::Extent, convert::<VersionedExtent, extents::VersionedExtent>()),
        (Prefix::MutationResult, convert::<Progress, crate::Progress>()),
        (Prefix::RetainedStripes, convert::<Stripe, stripefold_protocol::Stripe>()),
        (Prefix::DeletableStripes, convert::<Stripe, stripefold_protocol::Stripe>()),
        (Prefix::HiddenExtents, convert::<ExtentRange, crate::ExtentRange>()),
        (Prefix::Sessions, convert::<Session, sessions::Session>()),
        (Prefix::Leases, convert::<Holder, read_leases::Holder>()),
        (Prefix::Revocations, convert::<u64, CacheId>()),
        (Prefix::Transactions, convert::<Transaction, crate::Transaction>()),
        (Prefix::StepResults, convert::<Outcome, crate::Outcome>()),
        (Prefix::DirtyPartitions, convert::<PartitionSummary, crate::PartitionSummary>()),
    ];
    let (_, conversions) =
        CONVERSIONS.iter().find(|(prefix, _)| key.starts_with(&[*prefix as u8]))?;
    Some(*conversions)
}

fn upgrade_value(key: &[u8], value: &[u8]) -> stripefold_protocol::Result<Option<Vec<u8>>> {
    if key.first() == Some(&(Prefix::Stripe as u8)) {
        return Ok(Some(crate::data::stripes::encode_count(key, decode(value)?)));
    }
    if key.first() == Some(&(Prefix::MutationResult as u8))
        && let Progress::Finished(_) = decode(value)?
    {
        // Its mount has ended, so the record only keeps a logged retry from taking effect again.
        let outcome = Outcome { result: Err(Error::SessionExpired), lease_keys: Vec::new() };
        let value = encode(&Progress::Finished(outcome));
        return upgrade_bytes::<Progress, crate::Progress>(&value).map(Some);
    }
    match find_conversions(key) {
        Some([upgrade, _]) => upgrade(value).map(Some),
        None => Ok((key.first() != Some(&LOCKS_PREFIX)).then(|| value.to_vec())),
    }
}

/// Resets the fields of `value` that format 1 lacks. Returns `None` if it lacks the whole table.
fn restrict_to_format_1(key: &[u8], value: &[u8]) -> stripefold_protocol::Result<Option<Vec<u8>>> {
    if !matches!(key.first(), Some(1..=12 | 20 | 32..=42)) {
        return Ok(None);
    }
    let old_value = match find_conversions(key) {
        Some([_, downgrade]) => downgrade(value)?,
        None if key[0] == Prefix::Stripe as u8 => match decode_stripe_count(key, value)? {
            (Some(count), _) => encode(&count),
            (None, _) => return Ok(Some(value.to_vec())),
        },
        None => value.to_vec(),
    };
    upgrade_value(key, &old_value)
}

impl ShardState {
    /// Another replica can have executed `command` before its upgrade, and converted the result. To
    /// reach the same state, this one keeps only what format 1 can store.
    pub(crate) fn replay_command(
        &mut self,
        index: u64,
        command: &[u8],
        store: &mut GroupStore,
    ) -> stripefold_protocol::Result<()> {
        let entry: LogEntry = decode(command)?;
        if let Command::MergeSummaries(summaries) = &entry.command {
            for (directory, summary) in summaries {
                merge_summary_time(store, InodeId(*directory), summary)?;
            }
        }
        let command = upgrade_command(entry)?;
        let (result, write_set) =
            store.record_write_set(|store| self.execute_command(index, command, store, true));
        result?;
        GroupStore::new_in_memory().apply_write_set(&write_set, |key, value| {
            let Some(value) = value else { return Ok(()) };
            // A value with a later variant stays, and the comparison of replicas decides on it.
            let Ok(value) = restrict_to_format_1(key, value) else { return Ok(()) };
            self.observe_change(key, value.as_deref())?;
            match value {
                Some(value) => store.put(key.to_vec(), value),
                None => store.delete(key.to_vec()),
            }
            Ok(())
        })
    }
}

/// In format 1, the summaries of its partitions advanced the times of a split directory.
fn merge_summary_time(
    store: &mut GroupStore,
    directory: InodeId,
    summary: &PartitionSummary,
) -> stripefold_protocol::Result<()> {
    let key = build_inode_key(directory);
    let Some(value) = store.get(&key)? else { return Ok(()) };
    let mut record: crate::namespace::inodes::InodeRecord = decode(&value)?;
    if merge_summary(&mut record.clone(), upgrade::<PartitionSummary, _>(&encode(summary))?) {
        let inode = &mut record.inode;
        inode.mtime.0 = summary.time.max(inode.mtime.min(inode.ctime).0 + 1);
        inode.ctime.0 = inode.mtime.0.max(inode.ctime.0 + 1);
        store.put(key, encode(&record));
    }
    Ok(())
}

type Name = Bytes;
type StepResult = Result<StepOutput, Error>;

#[rustfmt::skip]
define_frozen_types! {
    struct Configuration { shard_count: u16, directory_split_entries: u64 }
    struct Header {
        configuration: Configuration, clock: Timestamp, last_inode_number: u64,
        next_transaction_number: u64, inode_count: u64, stripe_count: u64, garbage_count: u64,
    }

    struct Inode {
        id: u64, kind: FileKind, version: u64, data_version: u64, mode: u16, uid: u32, gid: u32,
        link_count: u32, size: u64, allocated_bytes: u64, extent_count: u64, device: u32,
        atime: Timestamp, mtime: Timestamp, ctime: Timestamp, has_xattrs: bool, parent: u64,
        is_volatile: bool, partitions: Vec<u16>, symlink_target: Bytes,
        extents: Option<Vec<Extent>>,
    }
    struct InodeRecord {
        inode: Inode, generations: Vec<(u64, u64)>, hole_version: u64,
        summaries: Vec<PartitionSummary>, #[serde(default)] entry_time: Timestamp,
    }
    struct VersionedExtent { extent: Extent, version: u64 }
    struct ExtentRange { inode: u64, generation: u64, start: u64, end: u64 }

    struct Entry { inode: u64, kind: FileKind }
    struct EntryRecord { entry: Option<Entry>, is_locked: bool, index: u64 }
    enum PartitionStatus { Open, Sealed, Draining, Moving }
    struct Activity {
        window_end: Timestamp, last_cache: u64, client_switch_count: u32, client_bits: u64,
    }
    struct Partition {
        status: PartitionStatus, shards: Vec<u16>, entry_count: u64, subdirectory_count: u32,
        locked_entry_count: u32, change_count: u64, activity: Activity,
    }
    struct PartitionSummary {
        shard: u16, change_count: u64, #[serde(default)] time: Timestamp, subdirectory_count: u32,
    }

    struct Session {
        owner: u64, is_lapsed: bool, completed_below: u64, next_sequence: u64,
        stripe_watermark: u64,
    }
    struct SessionHandle { shard: u16, id: u64 }
    enum LeaseKey { Contents(u64), Attributes(u64), Exclusive(u64) }
    struct Holder { cache: u64, grant_index: u64 }
    struct Revocation { index: u64, key: LeaseKey }
    enum LockClass { Flock, Range }
    enum LockMode { Shared, Exclusive, Unlocked }
    struct FileLock { class: LockClass, mode: LockMode, owner: u64, pid: u32, start: u64, end: u64 }

    struct NewInode {
        kind: FileKind, mode: u16, uid: u32, gid: u32, device: u32, symlink_target: Bytes,
    }
    struct ReservedFile { directory: u64, name: Name, id: u64, inode: NewInode }
    enum RenameMode { Replace, NoReplace, Exchange }
    struct Rename {
        source_directory: u64, source_name: Name, target_directory: u64, target_name: Name,
        target_shard: u16, mode: RenameMode,
    }
    enum FileChange {
        Write { offset: u64, data: ExtentData }, Append { data: ExtentData },
        SetSize { size: u64 }, Extend { size: u64 }, PunchHole { offset: u64, length: u64 },
    }
    enum TimeChange { Now, At(Timestamp) }
    struct AttributeChanges {
        mode: Option<u16>, uid: Option<u32>, gid: Option<u32>, atime: Option<TimeChange>,
        mtime: Option<TimeChange>,
    }
    enum XattrCondition { None, MustBeAbsent, MustExist }
    enum Operation {
        Create { directory: u64, name: Name, inode: NewInode },
        Link { directory: u64, name: Name, target: Entry },
        Unlink { directory: u64, name: Name },
        RemoveDirectory { directory: u64, name: Name },
        Rename(Rename),
        Commit { inode: u64, changes: Vec<FileChange>, attributes: AttributeChanges },
        Compact { inode: u64, data_version: u64, changes: Vec<FileChange> },
        SetXattr { inode: u64, name: Bytes, value: Option<Bytes>, condition: XattrCondition },
        SetLock { inode: u64, lock: FileLock },
        SetPinned { inodes: Vec<u64>, is_pinned: bool },
        AdvanceWatermarks,
        CreateAndCommit {
            file: ReservedFile, changes: Vec<FileChange>, attributes: AttributeChanges,
        },
    }
    struct Mutate {
        session: SessionHandle, cache: u64, sequence: u64, completed_below: u64,
        stripe_watermark: u64, observed_time: Timestamp, operation: Operation,
    }

    struct EntryChange {
        shard: u16, index: u64, time: Timestamp, directory: u64, name: Name, entry: Option<Entry>,
    }
    struct Effects {
        inodes: Vec<Inode>, entries: Vec<EntryChange>, append_offsets: Vec<u64>,
        previous_data_version: u64,
    }
    enum StepValue { None, Entry(Entry), Parent(u64), Shards(Vec<u16>), Summary(PartitionSummary) }
    struct StepOutput { value: StepValue, effects: Effects }
    struct Outcome { result: StepResult, lease_keys: Vec<LeaseKey> }
    enum Progress { Running(u64), Finished(Outcome) }

    struct StepId { coordinator: u16, transaction: u64, round: u32, position: u32 }
    enum Step {
        LockEntry { directory: u64, name: Name, must_exist: Option<bool> },
        ResolveEntry { directory: u64, name: Name, entry: Option<Entry> },
        ReplaceEntry { directory: u64, name: Name, entry: Option<Entry>, must_exist: Option<bool> },
        CreateDirectory { parent: u64, inode: NewInode },
        AddLink(Entry),
        DropLink(u64),
        TouchInode { inode: u64, new_parent: Option<u64> },
        ReadParent(u64),
        LockTopology,
        UnlockTopology,
        SealPartition(u64),
        UnsealPartition(u64),
        RemovePartition(u64),
        InstallPartition { directory: u64, shard_count: u16, entries: Vec<(Name, Entry)> },
        FinishSplit { directory: u64, shard_count: u16 },
        ReadSummary(u64),
        SetDirectoryAttributes {
            directory: u64, summaries: Vec<PartitionSummary>, attributes: AttributeChanges,
        },
    }
    struct ExecuteStep {
        shard: u16, id: StepId, finished_below: u64, cache: u64, observed_time: Timestamp,
        step: Step,
    }
    enum Workflow {
        MakeDirectory { directory: u64, name: Name, inode: NewInode, home_shard: u16 },
        Link { directory: u64, name: Name, target: Entry },
        Unlink { directory: u64, name: Name },
        RemoveDirectory { directory: u64, name: Name },
        Rename { rename: Rename, is_within_split_directory: bool },
        Split { directory: u64, shard_count: u16 },
        SetSplitDirectoryAttributes {
            directory: u64, shards: Vec<u16>, attributes: AttributeChanges,
        },
    }
    struct Transaction {
        origin: Option<(u64, u64)>, cache: u64, time: Timestamp, workflow: Workflow,
        rounds: Vec<Vec<StepResult>>, outbox: Vec<(u16, Step)>, lease_keys: Vec<LeaseKey>,
        predicted_effects: Option<Effects>,
    }

    enum GarbageQueue { UnlinkedInodes, RetainedStripes, DeletableStripes, HiddenExtents }
    struct GarbageItem<T> { queue: GarbageQueue, index: u64, value: T }

    enum Command {
        Configure(Configuration),
        OpenSession { owner: u64 },
        CloseSession { session: u64 },
        SetLapsed { session: u64, is_lapsed: bool },
        GrantLeases { session: u64, cache: u64, keys: Vec<LeaseKey> },
        ReleaseLeases { session: u64, leases: Vec<(LeaseKey, u64)> },
        ForgetRevocations(Vec<(u64, Revocation)>),
        Mutate { owner: u64, is_disk_full: bool, request: Mutate },
        ExecuteStep(ExecuteStep),
        ResumeTransaction { number: u64, round: usize, results: Vec<StepResult> },
        MergeSummaries(Vec<(u64, PartitionSummary)>),
        MarkPartitionsClean(Vec<(u64, u64)>),
        ClearVolatile(Vec<(u64, u64)>),
        PurgeInodes(Vec<GarbageItem<u64>>),
        PurgeExtents(Vec<GarbageItem<ExtentRange>>),
        FinishDeletions(Vec<(GarbageItem<Stripe>, bool)>),
        ReserveInodeNumbers,
        RecallExclusiveLease(u64),
    }
    struct LogEntry { time: Timestamp, command: Command }
}

#[test]
fn every_value_and_command_of_format_1_is_convertible() {
    use stripefold_golden::check_upgrade;
    let select = |prefix: Prefix| {
        move |value: &[u8]| upgrade_value(&[prefix as u8], value).map(Option::unwrap)
    };
    check_upgrade::<LogEntry, _>(|command| upgrade_command(decode(command)?).map(|_| Vec::new()));
    check_upgrade::<Header, _>(select(Prefix::Header));
    check_upgrade::<InodeRecord, _>(select(Prefix::Inode));
    check_upgrade::<Partition, _>(select(Prefix::Partition));
    check_upgrade::<EntryRecord, _>(select(Prefix::Entry));
    check_upgrade::<VersionedExtent, _>(select(Prefix::Extent));
    check_upgrade::<Progress, _>(select(Prefix::MutationResult));
    check_upgrade::<Stripe, _>(select(Prefix::RetainedStripes));
    check_upgrade::<ExtentRange, _>(select(Prefix::HiddenExtents));
    check_upgrade::<Session, _>(select(Prefix::Sessions));
    check_upgrade::<Holder, _>(select(Prefix::Leases));
    check_upgrade::<Transaction, _>(select(Prefix::Transactions));
    check_upgrade::<Outcome, _>(select(Prefix::StepResults));
    check_upgrade::<PartitionSummary, _>(select(Prefix::DirtyPartitions));
}

/// 0.1.0 has recorded the whole log and the final store of each shard. See journal/formats.md.
#[test]
fn replay_of_a_log_of_format_1_reaches_the_converted_store() {
    use std::collections::BTreeSet;

    use stripefold_raft::StateMachine;
    type RecordedShard = (Vec<(u64, Bytes)>, Vec<(Vec<u8>, Bytes)>);
    let shards: Vec<RecordedShard> = decode(
        &std::fs::read(concat!(env!("CARGO_MANIFEST_DIR"), "/golden/log-1/shards.bin")).unwrap(),
    )
    .unwrap();
    let (mut expected, mut replayed) = (BTreeSet::new(), BTreeSet::new());
    for (shard, (commands, pairs)) in (0..).zip(shards) {
        let store = &mut GroupStore::new_in_memory();
        let mut state =
            ShardState::load(stripefold_protocol::ShardId(shard).into(), 0, store).unwrap();
        for (index, command) in commands {
            state.apply(index, &(UPGRADE.command)(&command).unwrap().into(), store).unwrap();
        }
        let mut insert_pair = |key: &[u8], value: &[u8]| {
            replayed.insert((shard, key.to_vec(), value.to_vec()));
            std::ops::ControlFlow::Continue(())
        };
        store.scan(&[], &[u8::MAX], &mut insert_pair).unwrap();
        for (key, value) in pairs {
            expected.extend(upgrade_value(&key, &value).unwrap().map(|value| (shard, key, value)));
        }
    }
    for record in expected.symmetric_difference(&replayed) {
        let origin = if expected.contains(record) { "expected" } else { "replayed" };
        eprintln!("{origin}: {record:02x?}");
    }
    assert!(expected.len() > 500 && expected == replayed);
}
