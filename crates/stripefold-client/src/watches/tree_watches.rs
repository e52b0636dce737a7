//! Lists the directories of a tree again whenever they can have changed. See docs/design/watches.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stripefold_platform::Instant;
use stripefold_protocol::metadata::{
    DirectoryPosition, ReadCommittedDirectory, ReadDirectory, WatchKey,
};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{
    Entry, Errno, Error, FileKind, Inode, InodeId, Name, Result, ShardId, Timestamp,
    UserCredentials,
};

use super::Watches;
use super::subscriptions::{ChangeQueue, OUTAGE_BACKOFF, Subscription};

/// A call returns once its listings have this many entries.
const BATCH_ENTRY_COUNT: usize = 4096;
/// The pause between two rounds of listings is at least this, and as long as the last round.
const MIN_ROUND_INTERVAL: Tunable = Tunable::from_millis(10);
/// Also ends the cycle that concurrent moves can show.
const MAX_PATH_DEPTH: usize = 2048;

/// Differs after each change of a file. For a directory it has only the entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryState {
    pub entry: Entry,
    ctime: Timestamp,
    data_version: u64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct WatchBatch {
    /// The complete listing of each directory, with its path below the root. A parent comes first.
    pub listings: Vec<(Vec<Name>, BTreeMap<Name, EntryState>)>,
    /// False while directories that are known to be due remain.
    pub is_complete: bool,
}

pub struct TreeWatcher {
    watches: Watches,
    root: InodeId,
    queue: Arc<ChangeQueue>,
    /// By path.
    directories: BTreeMap<Vec<Name>, WatchedDirectory>,
    /// By the tag of the directory's subscriptions.
    paths: BTreeMap<u64, Vec<Name>>,
    last_tag: u64,
    due_paths: BTreeSet<Vec<Name>>,
    next_round_time: Instant,
}

struct WatchedDirectory {
    id: InodeId,
    tag: u64,
    subdirectories: BTreeMap<Name, InodeId>,
    subscriptions: Vec<Subscription>,
}

impl Watches {
    pub fn watch_tree(&self, root: InodeId) -> Result<TreeWatcher> {
        let (queue, directories, paths, last_tag, due_paths, next_round_time) = Default::default();
        let watches = self.clone();
        let mut watcher = TreeWatcher {
            watches,
            root,
            queue,
            directories,
            paths,
            last_tag,
            due_paths,
            next_round_time,
        };
        watcher.add_directory(Vec::new(), root);
        Ok(watcher)
    }
}

impl TreeWatcher {
    /// Waits for a possible change. Fails with `NotFound` once the root is removed, and with `NoSpace`
    /// at the client's limit. After an error or a cancellation, the watcher can miss changes.
    pub async fn read_batch(&mut self, user: &UserCredentials) -> Result<WatchBatch> {
        let runtime = self.watches.metadata.get_runtime().clone();
        runtime.sleep_until(self.next_round_time).await;
        while self.due_paths.is_empty() {
            self.queue.wait_for_change().await;
            let tags = self.queue.take_tags();
            self.due_paths.extend(tags.iter().filter_map(|tag| self.paths.get(tag).cloned()));
        }
        let (start, mut backoff) = (runtime.now(), OUTAGE_BACKOFF);
        let (mut batch, mut entry_count) = (WatchBatch::default(), 0);
        while entry_count < BATCH_ENTRY_COUNT
            && let Some(path) = self.due_paths.pop_first()
        {
            let listing = match self.list_directory(&path, user).await {
                Ok(listing) => listing,
                Err(Error::DirectorySplit { .. }) => {
                    self.due_paths.insert(path);
                    continue;
                }
                // Its parent's listing will show that.
                Err(Error::Posix(Errno::NotFound | Errno::Stale | Errno::AccessDenied))
                    if !path.is_empty() =>
                {
                    self.update_subdirectories(&path, &BTreeMap::new());
                    continue;
                }
                Err(error) => {
                    self.watches.wait_after_outage(error, &mut backoff).await?;
                    self.due_paths.insert(path);
                    continue;
                }
            };
            self.update_subdirectories(&path, &listing);
            entry_count += 1 + listing.len();
            batch.listings.push((path, listing));
        }
        let duration = (runtime.now() - start).min(MIN_ROUND_INTERVAL.get_value() * 100);
        self.next_round_time = runtime.now() + duration.max(MIN_ROUND_INTERVAL.get_value());
        batch.is_complete = self.due_paths.is_empty();
        Ok(batch)
    }

    fn add_directory(&mut self, path: Vec<Name>, id: InodeId) {
        self.last_tag += 1;
        let (subdirectories, subscriptions) = Default::default();
        let directory = WatchedDirectory { id, tag: self.last_tag, subdirectories, subscriptions };
        self.paths.insert(self.last_tag, path.clone());
        self.due_paths.insert(path.clone());
        self.directories.insert(path, directory);
    }

    fn remove_subtree(&mut self, root: &[Name]) {
        while let Some((path, directory)) = self.directories.range(root.to_vec()..).next()
            && path.starts_with(root)
        {
            self.paths.remove(&directory.tag);
            self.due_paths.remove(path);
            self.directories.remove(&path.clone());
        }
    }

    fn update_subdirectories(&mut self, path: &[Name], listing: &BTreeMap<Name, EntryState>) {
        let Some(directory) = self.directories.get_mut(path) else { return };
        let current = BTreeMap::from_iter(
            (listing.iter().filter(|(_, state)| state.entry.kind == FileKind::Directory))
                .map(|(name, state)| (name.clone(), state.entry.inode)),
        );
        let previous = std::mem::replace(&mut directory.subdirectories, current.clone());
        let join_path = |name: &Name| [path, std::slice::from_ref(name)].concat();
        for (name, _) in previous.iter().filter(|(name, id)| current.get(*name) != Some(*id)) {
            self.remove_subtree(&join_path(name));
        }
        for (name, id) in current.iter().filter(|(name, id)| previous.get(*name) != Some(*id)) {
            if path.len() < MAX_PATH_DEPTH && *id != self.root {
                self.add_directory(join_path(name), *id);
            }
        }
    }

    async fn list_directory(
        &mut self,
        path: &[Name],
        user: &UserCredentials,
    ) -> Result<BTreeMap<Name, EntryState>> {
        let Self { watches, queue, directories, .. } = self;
        let WatchedDirectory { id, tag, subscriptions, .. } =
            directories.get_mut(path).ok_or(Errno::NotFound)?;
        let id = *id;
        subscriptions.clear();
        let mut subscribe = |shard, key| {
            let subscription =
                watches.subscriptions.subscribe_to_key((shard, key), queue, *tag, user.uid);
            subscription.map(|subscription| subscriptions.push(subscription))
        };
        subscribe(id.get_shard(), WatchKey::Contents(id))?;
        let directory = watches.read_committed_inode(id).await?.ok_or(Errno::NotFound)?;
        if !user.can_copy(&directory.get_access_rules()) {
            return Err(Errno::AccessDenied.into());
        }
        let mut shards = BTreeSet::from_iter(directory.partitions.iter().copied());
        shards.insert(id.get_shard());
        let mut entries = Vec::new();
        for shard in shards {
            if shard != id.get_shard() {
                subscribe(shard, WatchKey::Contents(id))?;
            }
            entries.extend(list_partition(watches, &directory, shard).await?);
        }
        watches.metadata.mutations.running_changes.wait_for_changes(id).await;
        let mut file_ids = BTreeSet::from_iter(
            (entries.iter().filter(|(_, entry)| entry.kind != FileKind::Directory))
                .map(|(_, entry)| entry.inode),
        );
        let mut files = BTreeMap::new();
        // A file from another directory needs its own subscription, and another read after that.
        for needs_subscriptions in [true, false] {
            let ids = std::mem::take(&mut file_ids);
            for file in watches.read_committed_inodes(ids).await? {
                if needs_subscriptions && file.parent != id {
                    subscribe(file.id.get_shard(), WatchKey::File(file.id))?;
                    file_ids.insert(file.id);
                }
                files.insert(file.id, (file.ctime, file.data_version));
            }
        }
        let describe_entry = |(name, entry): (Name, Entry)| {
            let (ctime, data_version) = files.get(&entry.inode).copied().unwrap_or_default();
            (name, EntryState { entry, ctime, data_version })
        };
        Ok(entries.into_iter().map(describe_entry).collect())
    }
}

async fn list_partition(
    watches: &Watches,
    directory: &Inode,
    shard: ShardId,
) -> Result<Vec<(Name, Entry)>> {
    let (mut entries, mut start) = (Vec::new(), DirectoryPosition::AtHash(0));
    loop {
        let request = ReadCommittedDirectory(ReadDirectory {
            shard,
            directory: directory.id,
            is_split: !directory.partitions.is_empty(),
            start,
            should_include_inodes: false,
            cache: Default::default(),
        });
        let page = watches.metadata.sessions.query_shard(shard, &request).await?.value;
        entries.extend(page.entries.into_iter().map(|(name, found)| (name, found.entry)));
        match entries.last() {
            Some((name, _)) if !page.is_last => start = DirectoryPosition::After(name.clone()),
            _ => return Ok(entries),
        }
    }
}
