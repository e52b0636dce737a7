//! Commands at the limits of a write set, of inode numbers and of the staged windows.

use std::ops::Bound;

use stripefold_protocol::metadata::{
    FileChange, FileLock, LeaseKey, LockMode, MAX_BATCH_LENGTH, MAX_GRANTED_LOCK_COUNT, NewInode,
    Operation, XattrCondition,
};
use stripefold_protocol::{
    CacheId, ExtentData, FileKind, InodeId, MAX_NAME_LENGTH, Name, SessionId, ShardId, Timestamp,
    UserCredentials,
};
use stripefold_raft::MAX_COMMAND_LENGTH;

use crate::data::extent_generations::MAX_DELETED_EXTENT_COUNT;
use crate::data::staging::MAX_WINDOW_COUNT;
use crate::namespace::splits::MAX_SPLIT_ENTRY_COUNT;
use crate::records::keys::{Prefix, build_prefix_end};
use crate::tests::cluster::{OWNER, SESSIONS, TestCluster, build_create};
use crate::tests::files::{commit, create_file, write_extents};
use crate::{Command, Configuration, ExecuteStep, LockChange, PackCommit, Reply, Step, StepId};

const SHARD: ShardId = ShardId(0);

#[test]
fn directory_that_outgrew_a_split_on_one_shard_accepts_creates_after_more_are_added() {
    for (entry_count, is_split) in [(MAX_SPLIT_ENTRY_COUNT, true), (50_000, false)] {
        let mut cluster = TestCluster::new(2, 8192);
        for index in 1..=entry_count {
            if index == 1 || index == entry_count {
                let shard_count = if index == 1 { 1 } else { 2 };
                let configuration = Configuration { shard_count, directory_split_entries: 8192 };
                cluster.apply(SHARD, Command::Configure(configuration));
            }
            cluster.create(InodeId::ROOT, &format!("{index:MAX_NAME_LENGTH$}"), FileKind::Regular);
        }
        assert_eq!(!cluster.get_inode(InodeId::ROOT).unwrap().partitions.is_empty(), is_split);
    }
}

#[test]
fn accepted_rollback_skips_the_lost_inode_numbers_although_the_clock_is_set_back() {
    let reserve_numbers = |timeline| {
        let mut cluster = TestCluster::new(1, 8192);
        if timeline > 0 {
            cluster.start_timeline(SHARD, timeline);
        }
        cluster.apply(SHARD, Command::SkipInodeNumbers);
        match cluster.apply(SHARD, Command::ReserveInodeNumbers).reply {
            Reply::InodeNumbers(numbers) => numbers,
            reply => panic!("{reply:?}"),
        }
    };
    let ranges = [0, 1, 2, 63, 64, 65, 66, 4000, 4001].map(reserve_numbers);
    assert!(ranges.is_sorted_by(|lost, next| lost.end <= next.start), "{ranges:?}");
}

#[test]
fn packer_finds_the_windows_that_were_staged_beyond_the_limit() {
    let mut cluster = TestCluster::new(1, 8192);
    let mut inodes = Vec::new();
    for index in 0..MAX_WINDOW_COUNT + 10 {
        let inode = cluster.create(InodeId::ROOT, &index.to_string(), FileKind::Regular);
        let changes = vec![FileChange::Append { data: ExtentData::Inline(vec![7; 2000].into()) }];
        cluster.apply(SHARD, Command::BeginPacking(crate::PackSource::StagedExtents));
        let commit = Operation::Commit { inode, changes, attributes: Default::default() };
        cluster.mutate(SHARD, 0, commit).unwrap();
        inodes.push(inode);
    }
    for expected_inodes in inodes.chunks(MAX_WINDOW_COUNT).chain([&[][..]]) {
        let windows = cluster.get_reader(SHARD).state.list_staged_windows();
        assert_eq!(Vec::from_iter(windows.iter().map(|window| window.1)), expected_inodes);
        let mut pack = PackCommit::default();
        for (_, inode, window) in windows {
            let changes = vec![FileChange::SetSize { size: 0 }];
            let commit = Operation::Commit { inode, changes, attributes: Default::default() };
            cluster.mutate(SHARD, 0, commit).unwrap();
            pack.files.push(cluster.get_reader(SHARD).read_staged_window(inode, window).unwrap());
        }
        cluster.restart();
        cluster.apply(SHARD, Command::CommitPack(pack));
    }
}

/// Returns the number of log entries.
fn expire_session(cluster: &mut TestCluster, session: SessionId) -> usize {
    let mut entry_count = 0;
    while cluster.get_reader(SHARD).state.sessions.contains(session) {
        cluster.apply(SHARD, Command::ExpireSession { session, should_defer_splits: true });
        assert!(cluster.get_reader(SHARD).state.get_session(session).is_err());
        entry_count += 1;
    }
    entry_count
}

#[test]
fn session_with_many_pins_expires_in_several_entries() {
    let mut cluster = TestCluster::new(1, 8192);
    for _ in 0..12 {
        let inodes = Vec::from_iter((0..MAX_BATCH_LENGTH).map(|_| {
            let inode = NewInode::new(FileKind::Regular, 0o600, 0, 0);
            let operation = Operation::CreateUnlinked { directory: InodeId::ROOT, inode };
            cluster.mutate(SHARD, 0, operation).unwrap().inodes[0].id
        }));
        cluster.mutate(SHARD, 0, Operation::SetPinned { inodes, is_pinned: true }).unwrap();
    }
    assert!(expire_session(&mut cluster, SESSIONS[0]) > 1);
    cluster.collect_garbage();
    assert_eq!(cluster.get_reader(SHARD).state.header.inode_count, 1);
}

#[test]
fn locks_that_expire_in_several_entries_can_all_be_reclaimed() {
    let mut cluster = TestCluster::new(1, 8192);
    let create_lock = |index| {
        FileLock::for_range(LockMode::Exclusive, u64::MAX - index as u64, u64::MAX - index as u64)
    };
    let locks = Vec::from_iter((0..MAX_GRANTED_LOCK_COUNT).rev().map(create_lock));
    let change_locks = |cluster: &mut TestCluster, session, inode, change| match cluster
        .apply(SHARD, Command::ChangeLocks { session, inode, change })
        .reply
    {
        Reply::LockGrant(grant) => grant,
        reply => panic!("{reply:?}"),
    };
    let inodes =
        Vec::from_iter((0..(MAX_COMMAND_LENGTH / 20).div_ceil(locks.len())).map(|index| {
            let inode = cluster.create(InodeId::ROOT, &index.to_string(), FileKind::Regular);
            let lock = FileLock::for_range(LockMode::Exclusive, 0, u64::MAX);
            let grant = LockChange::Grant { lock, can_widen: false, barrier_index: None };
            let index = change_locks(&mut cluster, SESSIONS[0], inode, grant).index;
            change_locks(
                &mut cluster,
                SESSIONS[0],
                inode,
                LockChange::Return { index, kept: locks.clone() },
            );
            inode
        }));
    assert!(expire_session(&mut cluster, SESSIONS[0]) > 1);
    let (timeouts, client) = Default::default();
    let session = SessionId(
        cluster.apply(SHARD, Command::OpenSession { owner: OWNER, timeouts, client }).index,
    );
    cluster.restart();
    for inode in inodes {
        assert_eq!(change_locks(&mut cluster, session, inode, LockChange::Reclaim).locks, locks);
    }
}

#[test]
fn volatile_files_with_large_records_are_cleared_in_several_entries() {
    let mut cluster = TestCluster::new(1, 8192);
    let inodes = Vec::from_iter(
        (0..MAX_BATCH_LENGTH)
            .map(|index| cluster.create(InodeId::ROOT, &index.to_string(), FileKind::Regular)),
    );
    for &inode in &inodes {
        // 500 named users, which the inode's record contains.
        let entries = [(1, 0)].into_iter().chain((1..=500).map(|uid| (2, uid))).chain([
            (4, 0),
            (16, 0),
            (32, 0),
        ]);
        let words =
            [2].into_iter().chain(entries.flat_map(|(tag, id): (u32, u32)| [tag | 6 << 16, id]));
        let (name, value) =
            ("system.posix_acl_access".into(), Some(words.flat_map(u32::to_le_bytes).collect()));
        let condition = XattrCondition::None;
        cluster.mutate(SHARD, 0, Operation::SetXattr { inode, name, value, condition }).unwrap();
        let keys = vec![LeaseKey::Contents(InodeId::ROOT)];
        cluster
            .apply(SHARD, Command::GrantLeases { session: SESSIONS[1], cache: CacheId(2), keys });
        let changes = vec![FileChange::SetSize { size: 1 }];
        cluster
            .mutate(SHARD, 0, Operation::Commit { inode, changes, attributes: Default::default() })
            .unwrap();
        let revocations =
            cluster.get_reader(SHARD).state.leases.list_session_revocations(SESSIONS[1]);
        let revocations = revocations.map(|revocation| (SESSIONS[1], revocation)).collect();
        cluster.apply(SHARD, Command::ForgetRevocations(revocations));
    }
    assert_eq!(cluster.get_reader(SHARD).state.volatile_inodes.list_inodes().count(), inodes.len());
    while let rows @ [_, ..] =
        &Vec::from_iter(cluster.get_reader(SHARD).state.volatile_inodes.list_inodes())[..]
    {
        cluster.apply(SHARD, Command::ClearVolatile(rows.to_vec()));
    }
    assert!(inodes.iter().all(|inode| !cluster.get_inode(*inode).unwrap().is_volatile));
}

#[test]
fn results_behind_a_slow_transaction_are_deleted_in_several_entries() {
    const STEP_COUNT: u64 = 200_000;
    let mut cluster = TestCluster::new(1, 8192);
    let execute_step = |cluster: &mut TestCluster, transaction, finished_below| {
        let id = StepId { coordinator: ShardId(1), transaction, round: 1, position: 0 };
        let (cache, observed_time) = (CacheId(1), Timestamp(0));
        let step = Step::ReadSummary(InodeId::ROOT);
        let request = ExecuteStep { shard: SHARD, id, finished_below, cache, observed_time, step };
        cluster.apply(SHARD, Command::ExecuteStep(request));
    };
    (0..STEP_COUNT).for_each(|transaction| execute_step(&mut cluster, transaction, 0));
    let counts = [0, 1, 2].map(|index| {
        execute_step(&mut cluster, STEP_COUNT + index, STEP_COUNT + index);
        count_keys(&cluster, Prefix::StepResults)
    });
    assert!(counts[0] > 1 && counts[2] == 1, "{counts:?}");
}

#[test]
fn results_are_deleted_while_a_transaction_waits_for_another_shard() {
    const COORDINATOR: ShardId = ShardId(1);
    const UNAVAILABLE_SHARD: ShardId = ShardId(2);
    let mut cluster = TestCluster::new(3, 8192);
    let list_names = |directory, shard: ShardId| {
        let names = (0..).map(|index| Name::new(index.to_string().as_bytes()).unwrap());
        names.filter(move |name| name.compute_hash(directory) % 3 == u64::from(shard.0))
    };
    let name = list_names(InodeId::ROOT, COORDINATOR).next().unwrap();
    let create = build_create(InodeId::ROOT, name, FileKind::Directory);
    cluster.mutate(SHARD, 0, create).unwrap();
    let parent = cluster.list_entries(InodeId::ROOT)[0].1.inode;
    // Another client than the creator of `parent`, so that each name selects its shard.
    let start_mkdir = |cluster: &mut TestCluster, name| {
        let create = build_create(parent, name, FileKind::Directory);
        let request = cluster.build_request(COORDINATOR, 1, create);
        assert!(cluster.submit(&request).is_none());
    };
    let mut names = list_names(parent, SHARD);
    let mut make_directories = |cluster: &mut TestCluster| {
        let waiting_count = cluster.list_transactions().len();
        for name in names.by_ref().take(100) {
            start_mkdir(cluster, name);
            while let Some(&(shard, number)) = cluster.list_transactions().get(waiting_count) {
                cluster.advance_transaction(shard, number);
            }
        }
        count_keys(cluster, Prefix::StepResults)
    };
    assert!(make_directories(&mut cluster) < 10);
    start_mkdir(&mut cluster, list_names(parent, UNAVAILABLE_SHARD).next().unwrap());
    // Its step is executed, but the coordinator has not logged the result.
    start_mkdir(&mut cluster, list_names(parent, SHARD).nth(1000).unwrap());
    let (_, unlogged_number) = cluster.list_transactions()[1];
    cluster.deliver_outbox(COORDINATOR, unlogged_number);
    let early_request = cluster.get_reader(COORDINATOR).state.build_forget_request(SHARD);
    assert!(make_directories(&mut cluster) > 100);
    let request = cluster.get_reader(COORDINATOR).state.build_forget_request(SHARD);
    for request in [request, early_request.clone()] {
        cluster.apply(SHARD, Command::ExecuteStep(request));
    }
    cluster.restart();
    assert_eq!(count_keys(&cluster, Prefix::StepResults), 1);

    // Neither a delayed step of a finished transaction nor a repeated one takes effect.
    let inode_count = count_keys(&cluster, Prefix::Inode);
    let id = StepId { round: 2, ..early_request.id };
    let late_request = ExecuteStep { id, step: Step::ReadSummary(InodeId::ROOT), ..early_request };
    let reply = cluster.apply(SHARD, Command::ExecuteStep(late_request)).reply;
    assert!(matches!(reply, crate::Reply::Refused(_)));
    cluster.finish_transactions();
    assert_eq!(count_keys(&cluster, Prefix::Inode), inode_count);
}

fn count_keys(cluster: &TestCluster, prefix: Prefix) -> usize {
    let mut key_count = 0;
    let count_key = |_: &[u8], _: &[u8]| {
        key_count += 1;
        Ok(true)
    };
    let store = cluster.get_reader(SHARD).store;
    store.scan_values(&[prefix as u8], &build_prefix_end(prefix), count_key).unwrap();
    key_count
}

#[test]
fn tree_with_leases_of_many_clients_is_deleted_in_several_entries() {
    let mut cluster = TestCluster::new(1, 8192);
    let root = cluster.create(InodeId::ROOT, "tree", FileKind::Directory);
    let mut keys = Vec::new();
    for index in 0..130 {
        let directory = cluster.create(root, &index.to_string(), FileKind::Directory);
        cluster.create(directory, "file", FileKind::Regular);
        keys.extend([LeaseKey::Contents(directory), LeaseKey::Attributes(directory)]);
    }
    for number in 0..2000 {
        let (timeouts, client) = Default::default();
        let output = cluster.apply(SHARD, Command::OpenSession { owner: OWNER, timeouts, client });
        let (session, cache) = (SessionId(output.index), CacheId(u64::MAX - number));
        cluster.apply(SHARD, Command::GrantLeases { session, cache, keys: keys.clone() });
    }
    let (name, user) = (Name::new(b"tree").unwrap(), UserCredentials::ROOT);
    let removal = Operation::RemoveTree { directory: InodeId::ROOT, name, root, user };
    cluster.mutate(SHARD, 0, removal).unwrap();
    while cluster.get_reader(SHARD).state.find_detached_directory(root).is_some() {
        cluster.apply(SHARD, Command::DeleteDetachedNames { end: Bound::Unbounded });
    }
    cluster.collect_garbage();
    assert_eq!(cluster.get_reader(SHARD).state.header.inode_count, 1);
}

#[test]
fn long_hole_is_deferred_after_many_earlier_holes() {
    let (mut cluster, inode) = create_file();
    let mut write_and_punch = |offset, extent_count| {
        let offsets = Vec::from_iter((0..extent_count).map(|index| offset + 4 * index));
        offsets.chunks(2000).for_each(|offsets| write_extents(&mut cluster, inode, offsets, 1));
        let previous_count = count_keys(&cluster, Prefix::Extent);
        let hole = FileChange::PunchHole { offset, length: 4 * extent_count };
        commit(&mut cluster, inode, hole).unwrap();
        let deleted_count = previous_count - count_keys(&cluster, Prefix::Extent);
        cluster.collect_garbage();
        deleted_count
    };
    for index in 1..=520 {
        write_and_punch(index << 20, 1030);
    }
    assert!(write_and_punch(1 << 30, 40_000) <= MAX_DELETED_EXTENT_COUNT);
    assert_eq!(cluster.get_inode(inode).unwrap().extent_count, 0);
}
