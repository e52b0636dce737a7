use stripefold_protocol::metadata::{NewInode, Policy, PolicyRule, TemporaryTree};
use stripefold_protocol::{
    Codec, Entry, Extent, ExtentData, FileKind, Name, PlacementGroupId, SessionId, Stripe,
    StripeId, UserCredentials,
};
use stripefold_scratch::ScratchMap;

use super::*;
use crate::Header;
use crate::namespace::directories::EntryRecord;
use crate::namespace::policies::{PolicyClock, PolicyRecord};
use crate::records::keys::{build_entry_key, build_inode_key};

/// Two shards with inodes and entries, but without partitions and stripe counts.
struct Fixture {
    scratch: Scratch,
    shards: [ScratchMap<Bytes, Bytes>; 2],
}

impl Fixture {
    fn new() -> Self {
        let scratch = Scratch::default().with_buffer_bytes(100 << 10);
        let mut fixture = Self { shards: [(); 2].map(|()| scratch.create_map()), scratch };
        let header = Header { last_inode_number: 1 << 30, ..Header::default() };
        fixture.put_record(InodeId::ROOT, vec![Prefix::Header as u8], &header);
        fixture.add_inode(InodeId::ROOT, FileKind::Directory, InodeId::ROOT);
        fixture
    }

    fn put_record(&mut self, owner: InodeId, key: Vec<u8>, record: &impl serde::Serialize) {
        let pairs = &mut self.shards[usize::from(owner.get_shard().0)];
        pairs.insert(&key.into(), &encode(record).into()).unwrap();
    }

    fn add_inode(&mut self, id: InodeId, kind: FileKind, parent: InodeId) {
        let mut inode =
            NewInode::new(kind, 0o700, 0, 0).into_inode(id, parent, 1, Default::default());
        if kind == FileKind::Regular {
            let stripe = Stripe {
                id: StripeId {
                    shard: id.get_shard(),
                    session: SessionId(1),
                    sequence: id.get_number(),
                },
                group: PlacementGroupId(0),
                codec: Codec::CauchyReedSolomon,
                data_count: 1,
                parity_count: 2,
                slot_mask: 0b111,
                rotation: 0,
                length: 1,
            };
            let data = ExtentData::Stripe { stripe, offset: 0, length: 1 };
            inode.extents = Some(vec![Extent { offset: 0, data }]);
        }
        self.put_record(id, build_inode_key(id), &InodeRecord::new(inode));
    }

    fn add_entry(&mut self, directory: InodeId, name: &str, inode: InodeId, kind: FileKind) {
        let key = build_entry_key(directory, &Name::new(name.as_bytes()).unwrap());
        let record = EntryRecord { entry: Some(Entry { inode, kind }), ..Default::default() };
        self.put_record(directory, key, &record);
    }

    fn list_findings(self) -> Vec<String> {
        let mut findings = Vec::new();
        let add_finding = |finding| {
            findings.push(finding);
            Ok(())
        };
        self.run_repair().report_findings(add_finding).unwrap();
        findings
    }

    fn run_repair(self) -> Repair {
        let copies = self.shards.map(|mut pairs| {
            pairs.flush().unwrap();
            ShardCopy::new(1, pairs).unwrap()
        });
        let mut repair = Repair::new(&self.scratch, copies.into());
        repair.compute_changes().unwrap();
        repair
    }
}

#[test]
fn memory_does_not_grow_with_the_inode_count() {
    use FileKind::{Directory, Regular};
    let [small, large] = [6000, 24_000].map(|directory_count| {
        let mut fixture = Fixture::new();
        // All directories are in the root. Each has a file, a name without an inode, and an orphan.
        for index in 1..=directory_count {
            let [directory, file, missing, orphan] = [0, 1, 2, 3]
                .map(|offset| InodeId::new(ShardId(offset % 2), 4 * index + u64::from(offset)));
            fixture.add_inode(directory, Directory, InodeId::ROOT);
            fixture.add_entry(InodeId::ROOT, &index.to_string(), directory, Directory);
            fixture.add_inode(file, Regular, directory);
            fixture.add_entry(directory, "file", file, Regular);
            fixture.add_entry(directory, "missing", missing, Regular);
            fixture.add_inode(orphan, Regular, directory);
        }
        let run_repair = || {
            let (repair, mut finding_count) = (fixture.run_repair(), 0);
            let count_finding = |_| {
                finding_count += 1;
                Ok(())
            };
            repair.report_findings(count_finding).unwrap();
            let writes = repair.list_writes(ShardId(1)).unwrap().map(Result::unwrap);
            let stripe_count = writes.filter(|write| write.key[0] == Prefix::Stripe as u8).count();
            assert_eq!([finding_count, stripe_count as u64], [2 * directory_count; 2]);
        };
        allocation_counter::measure(run_repair).bytes_max
    });
    assert!(large < small + (300 << 10), "the peak rose from {small} to {large} bytes");
}

/// The number of allocations measures the work.
#[test]
fn work_does_not_grow_with_the_square_of_the_depth() {
    let [shallow_count, deep_count] = [250, 1000].map(|depth| {
        let (mut fixture, mut parent) = (Fixture::new(), InodeId::ROOT);
        for number in 2..2 + depth {
            let directory = InodeId::new(ShardId(number as u16 % 2), number);
            fixture.add_inode(directory, FileKind::Directory, parent);
            fixture.add_entry(parent, "child", directory, FileKind::Directory);
            parent = directory;
        }
        let run_repair = || {
            let root = fixture.run_repair().copies.find_inode(InodeId::ROOT).unwrap().unwrap();
            assert_eq!(root.account.get_contents().to_usage().inode_count, depth);
        };
        allocation_counter::measure(run_repair).count_total
    });
    assert!(deep_count < 6 * shallow_count, "{shallow_count} and {deep_count} allocations");
}

#[test]
fn each_directory_keeps_one_name_and_each_cycle_is_cut_once() {
    let mut fixture = Fixture::new();
    // 2 is below the cycle of 3, 4 and 5. The directories 6 and 7 are another cycle.
    for (id, parent) in [(2, 4), (3, 4), (4, 5), (5, 3), (6, 7), (7, 6), (8, 1), (9, 8)] {
        fixture.add_inode(InodeId(id), FileKind::Directory, InodeId(parent));
        fixture.add_entry(InodeId(parent), &id.to_string(), InodeId(id), FileKind::Directory);
    }
    fixture.add_entry(InodeId::ROOT, "old", InodeId(9), FileKind::Directory);
    let findings = fixture.list_findings();
    let expected = [
        "removed: \"/lost+found/0x4/3/5/4\" (the directory has another name)",
        "removed: \"/lost+found/0x6/7/6\" (the directory has another name)",
        "removed: \"/old\" (the directory has another name)",
        "kept: \"/8/9\" (the directory had several names)",
        "found: \"/lost+found/0x4\" (its name is lost)",
        "found: \"/lost+found/0x6\" (its name is lost)",
    ];
    assert_eq!(findings, expected);
}

#[test]
fn directory_with_two_names_keeps_none_that_only_exposes_it_to_a_removal() {
    let [old_top, old_parent, new_parent, directory] = [2, 3, 4, 5].map(InodeId);
    for (is_temporary, policy_ids, expected) in [
        (false, vec![], "kept: \"/2/3/5\""),
        (true, vec![], "kept: \"/4/new\""),
        (false, vec![old_top], "kept: \"/4/new\""),
        (false, vec![new_parent], "kept: \"/2/3/5\""),
        (false, vec![InodeId::ROOT], "kept: \"/2/3/5\""),
        (true, vec![InodeId::ROOT], "kept: \"/4/new\""),
        (true, vec![new_parent], "found: \"/lost+found/0x5\""),
    ] {
        let mut fixture = Fixture::new();
        let root = InodeId::ROOT;
        for (id, parent) in
            [(old_top, root), (old_parent, old_top), (new_parent, root), (directory, old_parent)]
        {
            fixture.add_inode(id, FileKind::Directory, parent);
            fixture.add_entry(parent, &id.0.to_string(), id, FileKind::Directory);
        }
        fixture.add_entry(new_parent, "new", directory, FileKind::Directory);
        if is_temporary {
            let name = Name::new(b"2").unwrap();
            let tree = TemporaryTree { directory: root, name, creator: UserCredentials::ROOT };
            fixture.put_record(root, build_encoded_key(Prefix::TemporaryTrees, old_top), &tree);
        }
        for id in policy_ids {
            let policy =
                Policy { setter: UserCredentials::ROOT, rules: vec![PolicyRule::MaxBytes(1)] };
            let clock = PolicyClock { time: Default::default(), pass_time: None };
            let record = PolicyRecord { policy, top_directory: root, index: 1, clock };
            fixture.put_record(id, build_encoded_key(Prefix::Policies, id), &record);
        }
        let findings = fixture.list_findings();
        assert!(findings.iter().any(|text| text.starts_with(expected)), "{expected}: {findings:?}");
    }
}
