//! Commands at the limits of a write set and of inode numbers.

use stripefold_protocol::{FileKind, InodeId, MAX_NAME_LENGTH, ShardId};

use super::splits::MAX_SPLIT_ENTRY_COUNT;
use super::test_cluster::TestCluster;
use super::{Command, Configuration, Reply};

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
