//! Commands at the limits of a write set, of inode numbers and of the staged windows.

use stripefold_protocol::metadata::{FileChange, Operation};
use stripefold_protocol::{ExtentData, FileKind, InodeId, MAX_NAME_LENGTH, ShardId};

use super::splits::MAX_SPLIT_ENTRY_COUNT;
use super::staging::MAX_WINDOW_COUNT;
use super::test_cluster::TestCluster;
use super::{Command, Configuration, PackCommit, Reply};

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
    let ranges = [0, 1, 2].map(reserve_numbers);
    assert!(ranges.is_sorted_by(|lost, next| lost.end <= next.start), "{ranges:?}");
}

#[test]
fn packer_finds_the_windows_that_were_staged_beyond_the_limit() {
    let mut cluster = TestCluster::new(1, 8192);
    let mut inodes = Vec::new();
    for index in 0..MAX_WINDOW_COUNT + 10 {
        let inode = cluster.create(InodeId::ROOT, &index.to_string(), FileKind::Regular);
        let changes = vec![FileChange::Append { data: ExtentData::Inline(vec![7; 2000].into()) }];
        cluster.apply(SHARD, Command::BeginPacking(super::PackSource::StagedExtents));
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
