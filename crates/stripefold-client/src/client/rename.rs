//! Rename.

use futures::future::OptionFuture;
use stripefold_protocol::metadata::{
    NewInode, Operation, Rename, RenameMode, check_name_not_reserved, is_snapshot_directory,
};
use stripefold_protocol::{Errno, FileKind, Inode, InodeId, Name, Result};

use super::Client;
use crate::LookupReply;
use crate::data::CompletingCall;

impl Client {
    pub async fn rename(
        &self,
        source_directory: InodeId,
        source_name: &Name,
        target_directory: InodeId,
        target_name: &Name,
        mode: RenameMode,
    ) -> Result<()> {
        let names = [(source_directory, source_name), (target_directory, target_name)];
        self.replace_name(names, mode, [None; 2]).await.map(drop)
    }

    /// Renames the first of `names` to the second. Returns the inode that it has replaced, unless a
    /// write lease covers that. See [`Operation::RenameExpected`] for `expected`.
    pub(super) async fn replace_name(
        &self,
        names: [(InodeId, &Name); 2],
        mut mode: RenameMode,
        expected: [Option<InodeId>; 2],
    ) -> Result<Option<Inode>> {
        let [(source_directory, source_name), (target_directory, target_name)] = names;
        if let RenameMode::Whiteout { uid, gid, .. } = &mut mode {
            let whiteout = NewInode::new(FileKind::CharacterDevice, 0, *uid, *gid);
            let whiteout =
                self.restrict_new_inode(self.apply_inheritance(source_directory, whiteout).await?)?;
            (*uid, *gid) = (whiteout.uid, whiteout.gid);
        }
        let metadata = &self.0.metadata;
        self.commit_renamed_data(names, mode).await?;
        let _moves = self.track_lost_files(names, mode);
        self.commit_linked_file(target_directory, target_name).await;
        self.load_fallback_quotas(names[1]).await;
        self.check_renamed_names(names).await?;
        let can_raise_usage =
            source_directory != target_directory || matches!(mode, RenameMode::Whiteout { .. });
        let reservation = can_raise_usage.then(|| Box::pin(self.reserve_rename_quota(names, mode)));
        let (_quota_charge, moves) =
            OptionFuture::from(reservation).await.transpose()?.unwrap_or_default();
        self.0.quotas.record_usage_release();
        let replaced_id = self.guess_named_inode(names[1]).filter(|_| mode != RenameMode::Exchange);
        let is_conditional = expected != [None; 2];
        if !is_conditional && metadata.log.log_rename(names, mode).is_some() {
            self.0.quotas.record_moved_names(moves);
            self.0.files.record_removed_name(target_directory, replaced_id);
            return Ok(None);
        }
        let create_operation = || {
            let rename = Rename {
                source_directory,
                source_name: source_name.clone(),
                target_directory,
                target_name: target_name.clone(),
                target_shard: metadata.cache.locate_name(target_directory, target_name).shard,
                mode,
            };
            match is_conditional {
                true => Operation::RenameExpected(rename, expected),
                false => Operation::Rename(rename),
            }
        };
        let can_use_reservation = source_directory == target_directory
            && source_name != target_name
            && matches!(mode, RenameMode::Replace | RenameMode::NoReplace)
            && expected[1].or(replaced_id).is_none();
        let reserved_rename = OptionFuture::from(can_use_reservation.then(|| {
            Box::pin(metadata.mutations.rename_reserved_file(names[0], target_name, expected[0]))
        }));
        let effects = match reserved_rename.await.flatten() {
            Some(result) => result?,
            None => self.mutate_name(source_directory, source_name, create_operation).await?,
        };
        self.0.quotas.record_moved_names(moves);
        for change in effects.entries.iter().filter(|_| source_directory != target_directory) {
            if let Some(entry) = change.entry.filter(|entry| entry.kind == FileKind::Directory) {
                metadata.cache.access_shard(entry.inode.get_shard(), |cache| {
                    cache.abandon_moved_leases(change.directory)
                });
            }
        }
        let moved_ids = effects.entries.iter().filter_map(|change| Some(change.entry?.inode));
        let named_ids: Vec<_> = moved_ids.chain([source_directory, target_directory]).collect();
        let replaced = effects.inodes.into_iter().find(|inode| !named_ids.contains(&inode.id));
        let unnamed = replaced.as_ref().filter(|inode| inode.link_count == 0);
        let replaced_id = unnamed.map(|inode| inode.id).or(replaced_id);
        self.0.files.record_removed_name(target_directory, replaced_id);
        Ok(replaced)
    }

    /// Dropping the result lets the unreported losses follow the rename.
    fn track_lost_files(
        &self,
        [source, target]: [(InodeId, &Name); 2],
        mode: RenameMode,
    ) -> impl Sized {
        let (files, mut moves) = (&self.0.files, Vec::new());
        if source.0 != target.0 && files.has_unreported_losses() {
            moves.push((self.find_last_known_target(source), source.0, target.0));
            if mode == RenameMode::Exchange {
                moves.push((self.find_last_known_target(target), target.0, source.0));
            }
        }
        scopeguard::guard(moves, |moves| {
            moves.into_iter().for_each(|(id, from, to)| files.record_move(id, Some(from), to))
        })
    }

    /// A file that is renamed before it is closed appears under its new name with its data.
    async fn commit_renamed_data(
        &self,
        names: [(InodeId, &Name); 2],
        mode: RenameMode,
    ) -> Result<()> {
        let (cache, files) = (&self.0.metadata.cache, &self.0.files);
        let moved_count = if mode == RenameMode::Exchange { 2 } else { 1 };
        let mut remaining_names = Vec::new();
        for &(directory, name) in &names[..moved_count] {
            let shard = cache.locate_name(directory, name).shard;
            let entry =
                cache.access_shard(shard, |cache| cache.get_last_known_entry(directory, name));
            match entry.filter(|entry| entry.kind != FileKind::Directory) {
                Some(file) => files.commit(file.inode).await?,
                None => remaining_names.push((directory, name)),
            }
        }
        if files.has_unreported_losses() {
            Box::pin(self.save_moved_stores(&names[..moved_count])).await?;
        } else if !remaining_names.is_empty() && files.has_unsaved_stores() {
            Box::pin(self.save_moved_stores(&remaining_names)).await?;
        }
        Ok(())
    }

    /// A moved file or directory appears under its new name with the stores to its mappings, and
    /// without an unreported loss.
    async fn save_moved_stores(&self, names: &[(InodeId, &Name)]) -> Result<()> {
        for (directory, name) in names {
            if let LookupReply::Found(entry) = self.lookup(*directory, name).await? {
                let Inode { id, kind, .. } = *entry.attributes.inode;
                let files = &self.0.files;
                if kind == FileKind::Directory {
                    files.save_stores_below(id).await?;
                    files.report_losses(CompletingCall::Rename, id).await?;
                } else {
                    files.commit(id).await?;
                    files.report_renamed_loss(id)?;
                }
            }
        }
        Ok(())
    }

    /// Fails with `EPERM` for a rename from or to the snapshot directory.
    async fn check_renamed_names(&self, [source, target]: [(InodeId, &Name); 2]) -> Result<()> {
        if is_snapshot_directory(source.0, source.1)
            && let LookupReply::Found(entry) = Box::pin(self.lookup(source.0, source.1)).await?
            && entry.attributes.inode.can_be_snapshot_directory()
        {
            return Err(Errno::NotPermitted.into());
        }
        check_name_not_reserved(target.0, target.1)
    }
}
