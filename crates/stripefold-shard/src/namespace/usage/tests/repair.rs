//! Compares the accounts that a repair computes with those that the shards count.

use std::collections::BTreeMap;

use stripefold_scratch::Scratch;

use super::*;
use crate::repair::{Repair, ShardCopy};
use crate::rewrite::KeyChanges;
use crate::{KEY_RANGE, KeyPage};

type Pairs = BTreeMap<Bytes, Bytes>;

fn read_pairs(cluster: &mut TestCluster, shard: ShardId) -> Pairs {
    let store = cluster.get_store(shard);
    let page =
        KeyPage::read(|visitor| store.scan(KEY_RANGE.start, KEY_RANGE.end, visitor)).unwrap();
    assert_eq!(page.next_key, None);
    page.pairs.into_iter().collect()
}

fn is_mark(key: &[u8]) -> bool {
    key[0] == Prefix::LinkedDirectories as u8 && key.len() > 1
}

/// Returns the findings, and the changes of each shard.
fn run_repair(scratch: &Scratch, shards: &[Pairs]) -> (Vec<String>, Vec<KeyChanges>) {
    let copies = shards.iter().map(|pairs| {
        let mut writer = scratch.create_writer().unwrap();
        pairs.iter().for_each(|(key, value)| writer.append_row(key, value).unwrap());
        ShardCopy::new(1, writer.into_map().unwrap()).unwrap()
    });
    let (mut repair, mut findings) = (Repair::new(scratch, copies.collect()), Vec::new());
    repair.compute_changes().unwrap();
    let add_finding = |finding| {
        findings.push(finding);
        Ok(())
    };
    repair.report_findings(add_finding).unwrap();
    let changes = (0..shards.len() as u16).map(ShardId).map(|shard| {
        let writes = repair.list_writes(shard).unwrap().map(Result::unwrap);
        let deletions = repair.list_deletions(shard).unwrap().map(|key| (key.unwrap(), None));
        writes.map(|write| (write.key, Some(write.value))).chain(deletions).collect()
    });
    (findings, changes.collect())
}

/// Omits which of a file's directories is in its account, because that depends on the order of events.
fn describe_accounting(cluster: &mut TestCluster) -> Vec<String> {
    let mut lines = Vec::new();
    for shard in cluster.list_shards() {
        let marks = read_pairs(cluster, shard).into_keys().filter(|key| is_mark(key));
        lines.extend(marks.map(|key| format!("{shard} {key:?}")));
        let reader = cluster.get_reader(shard);
        for inode in reader.scan_inodes(None).unwrap() {
            let record = reader.get_inode(inode.id).unwrap();
            let mut counts = reader.list_name_counts(&record, usize::MAX).unwrap();
            counts.sort_unstable();
            let Account { contents, reported, .. } = record.account;
            lines.push(format!("{inode:?} {contents:?} {reported:?} {counts:?}"));
        }
    }
    lines
}

#[test]
fn repair_with_any_thread_count_writes_the_accounts_that_the_shards_would_count() {
    let mut finding_count = 0;
    for seed in 0..60 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let rollback_steps = [(); 3].map(|()| random.random_range(300..600));
        let mut shards = [(); 3].map(|()| Pairs::new());
        let mut cluster = run_random_steps(&mut random, |cluster, step| {
            for index in (0..3).filter(|index| rollback_steps[*index] == step) {
                shards[index] = read_pairs(cluster, ShardId(index as u16));
                shards[index].retain(|key, _| !is_mark(key));
            }
        });
        let result = run_repair(&Scratch::default(), &shards);
        assert_eq!(
            run_repair(&Scratch::default().with_thread_pool(), &shards),
            result,
            "seed {seed}"
        );
        finding_count += result.0.len();
        for ((shard, pairs), changes) in cluster.list_shards().into_iter().zip(shards).zip(result.1)
        {
            let deletions = read_pairs(&mut cluster, shard).into_keys().map(|key| (key, None));
            let writes = pairs.into_iter().map(|(key, value)| (key, Some(value)));
            for (key, value) in deletions.chain(writes).chain(changes) {
                match value {
                    Some(value) => cluster.get_store(shard).put(key, value),
                    None => cluster.get_store(shard).delete(key),
                }
            }
        }
        cluster.restart();
        let repaired_shards = [0, 1, 2].map(|index| read_pairs(&mut cluster, ShardId(index)));
        for (key, _) in run_repair(&Scratch::default(), &repaired_shards).1.concat() {
            assert_ne!(key[0], Prefix::Inode as u8, "seed {seed}: a correct inode is written");
        }
        let is_idle = |shard| cluster.get_reader(shard).state.usage.is_idle();
        assert!(cluster.list_shards().into_iter().all(is_idle), "seed {seed}");
        let computed_accounting = describe_accounting(&mut cluster);
        erase_accounting(&mut cluster);
        finish_propagation(&mut cluster);
        assert_eq!(computed_accounting, describe_accounting(&mut cluster), "seed {seed}");
    }
    assert!(finding_count > 100, "{finding_count} findings");
}
