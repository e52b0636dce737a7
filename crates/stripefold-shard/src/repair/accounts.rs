//! Computes the usage accounts that follow from the remaining names, so that only wrong ones are
//! written and the shards have nothing to count.

use std::collections::BTreeMap;

use itertools::Itertools;
use stripefold_protocol::usage::TreeUsage;
use stripefold_protocol::{InodeId, Result};
use stripefold_scratch::ShardedMap;

use crate::namespace::hard_links::build_mark_key;
use crate::namespace::inodes::InodeRecord;
use crate::namespace::usage::{Account, build_name_count_key};
use crate::records::keys::build_inode_key;
use crate::repair::Repair;

const MAX_BUFFERED_SUM_COUNT: usize = 1024;

/// Summands of the contents of each directory.
pub type Summands = ShardedMap<(InodeId, u64), TreeUsage>;

/// Adds up the files of a directory before they are sorted.
pub struct SummandWriter<'a> {
    summands: &'a Summands,
    sums: BTreeMap<InodeId, TreeUsage>,
}

impl<'a> SummandWriter<'a> {
    pub fn new(summands: &'a Summands) -> Self {
        Self { summands, sums: BTreeMap::new() }
    }

    fn add_usage(&mut self, directory: InodeId, usage: TreeUsage) -> Result<()> {
        *self.sums.entry(directory).or_default() += usage;
        if self.sums.len() < MAX_BUFFERED_SUM_COUNT { Ok(()) } else { self.write_sums() }
    }

    pub fn write_sums(&mut self) -> Result<()> {
        let mut sums = std::mem::take(&mut self.sums).into_iter();
        sums.try_for_each(|(directory, sum)| self.summands.append(directory, &sum))
    }
}

impl Repair {
    /// `directories` has one item for each name of the file, and equal ones are consecutive.
    pub(super) fn count_file(
        &self,
        InodeRecord { inode, account, .. }: &mut InodeRecord,
        directories: impl Iterator<Item = InodeId>,
        writer: &mut SummandWriter<'_>,
    ) -> Result<()> {
        let (shard, usage) = (inode.id.get_shard(), TreeUsage::from_inode(inode));
        *account = Account::default();
        for (count, directory) in directories.dedup_with_count() {
            let count = count as i64;
            writer.add_usage(directory, usage * count)?;
            inode.is_relinked |= directory != inode.parent;
            if account.add_directory(directory, count, usage) {
                self.copies.put_record(shard, build_name_count_key(inode.id, directory), &count)?;
            }
            if inode.link_count > 1
                && let Some(InodeRecord { inode: parent, .. }) =
                    self.copies.find_inode(directory)?
                && (parent.partitions.contains(&shard)
                    || parent.partitions.is_empty() && directory.get_shard() == shard)
            {
                self.copies.put_record(shard, build_mark_key(directory), &())?;
            }
        }
        Ok(())
    }

    /// `summands` are those of the files. Until now, the account of each of `directories` has only
    /// the entries that are in its image.
    pub(super) fn count_directories(
        &self,
        directories: &ShardedMap<InodeId, InodeRecord>,
        summands: Summands,
    ) -> Result<()> {
        self.copies.flush_changes()?;
        let visit_directories =
            |visit: &(dyn Fn(InodeRecord, Option<InodeId>) -> Result<()> + Sync)| {
                directories.visit_rows(|id, record| {
                    let parent = self.find_location(id)?.map(|(parent, _)| parent);
                    visit(self.copies.find_inode(id)?.unwrap_or(record), parent)
                })
            };
        let parents = self.copies.create_sharded_map();
        visit_directories(&|record, parent| {
            let Some(parent) = parent else { return Ok(()) };
            parents.insert(&record.inode.id, &parent)?;
            summands.append(parent, &record.get_usage())
        })?;
        let totals = self.propagate_summands(summands, parents)?;
        visit_directories(&|mut record, parent| {
            let id = record.inode.id;
            let contents = totals
                .iterate_prefix(&id)
                .fold_ok(record.account.get_contents(), |sum, row| sum + row.1)?;
            record.account = Account::new(contents);
            if let Some(parent) = parent {
                record.account.add_directory(parent, 1, record.get_usage());
            }
            self.copies.put_record(id.get_shard(), build_inode_key(id), &record)
        })
    }

    /// Adds each summand to all ancestors, by pointer doubling. Before round `r`, a directory has the
    /// summands of its first `2^r` levels, and `ancestors` has its ancestor at that distance. It ends
    /// because all cycles are cut.
    fn propagate_summands(
        &self,
        mut summands: Summands,
        mut ancestors: ShardedMap<InodeId, InodeId>,
    ) -> Result<Summands> {
        summands.flush()?;
        ancestors.flush()?;
        while !ancestors.is_empty() {
            let next_summands: Summands = self.copies.create_sharded_map();
            summands.visit_parts(|rows| {
                rows.visit_groups(|directory, usages| {
                    let sum = usages.fold(TreeUsage::ZERO, |sum, usage| sum + usage);
                    let mut targets = ancestors.get(&directory)?.into_iter().chain([directory]);
                    targets.try_for_each(|target| next_summands.append(target, &sum))
                })
            })?;
            summands = next_summands;
            summands.flush()?;
            let next_ancestors = self.copies.create_sharded_map();
            ancestors.visit_rows(|directory, ancestor| {
                let ancestor = ancestors.get(&ancestor)?;
                ancestor.map_or(Ok(()), |ancestor| next_ancestors.insert(&directory, &ancestor))
            })?;
            ancestors = next_ancestors;
            ancestors.flush()?;
        }
        Ok(summands)
    }
}
