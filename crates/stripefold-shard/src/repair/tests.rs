use stripefold_protocol::metadata::NewInode;
use stripefold_protocol::{
    Codec, Entry, Extent, ExtentData, FileKind, Name, PlacementGroupId, SessionId, Stripe, StripeId,
};
use stripefold_scratch::ScratchMap;

use super::*;
use crate::Header;
use crate::namespace::directories::EntryRecord;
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

#[test]
fn each_directory_keeps_one_name_and_each_cycle_is_cut_once() {
    let mut fixture = Fixture::new();
    // 2 is below the cycle of 3, 4 and 5. The directories 6 and 7 are another cycle.
    for (id, parent) in [(2, 4), (3, 4), (4, 5), (5, 3), (6, 7), (7, 6), (8, 1), (9, 8)] {
        fixture.add_inode(InodeId(id), FileKind::Directory, InodeId(parent));
        fixture.add_entry(InodeId(parent), &id.to_string(), InodeId(id), FileKind::Directory);
    }
    fixture.add_entry(InodeId::ROOT, "old", InodeId(9), FileKind::Directory);
    let mut findings = Vec::new();
    let add_finding = |finding| {
        findings.push(finding);
        Ok(())
    };
    fixture.run_repair().report_findings(add_finding).unwrap();
    let expected = [
        "removed: \"/lost+found/0x4/3/5/4\" (the directory has another name)",
        "removed: \"/lost+found/0x6/7/6\" (the directory has another name)",
        "removed: \"/old\" (the directory has another name)",
        "found: \"/lost+found/0x4\" (its name is lost)",
        "found: \"/lost+found/0x6\" (its name is lost)",
    ];
    assert_eq!(findings, expected);
}
