//! Finds clients, paths and blockers without a session, and without waiting for any client.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use stripefold_platform::Instant;
use stripefold_protocol::clients::*;
use stripefold_protocol::metadata::{FileLock, LockClass};
use stripefold_protocol::{
    ClientId, Errno, Error, Inode, InodeId, Name, Request, Result, SessionId, ShardId,
    get_entry_shard,
};
use stripefold_rpc::ClusterClient;

const MAX_PATH_DEPTH: usize = 128;

/// All calls share one deadline.
pub struct Inspector<'a> {
    cluster: &'a ClusterClient,
    deadline: Instant,
}

/// The result of the shards that have answered, and the errors of the others.
pub type PartialResult<T> = (T, Vec<(ShardId, Error)>);

impl<'a> Inspector<'a> {
    pub fn new(cluster: &'a ClusterClient, timeout: Duration) -> Self {
        Self { cluster, deadline: cluster.get_runtime().now() + timeout }
    }

    async fn call_shard<R: Request>(&self, shard: ShardId, request: R) -> Result<R::Response> {
        self.cluster.call_leader(shard, &request, self.deadline).await
    }

    async fn call_all_shards<T, F: Future<Output = Result<T>>>(
        &self,
        call: impl Fn(ShardId) -> F,
    ) -> PartialResult<Vec<T>> {
        let shards = (0..self.cluster.get_map().shard_count).map(ShardId);
        let (mut values, mut errors) = (Vec::new(), Vec::new());
        for (shard, result) in shards.clone().zip(join_all(shards.map(call)).await) {
            match result {
                Ok(value) => values.push(value),
                Err(error) => errors.push((shard, error)),
            }
        }
        (values, errors)
    }

    pub async fn list_clients(&self) -> PartialResult<BTreeMap<ClientId, Vec<SessionReport>>> {
        let (shards, errors) = self.call_all_shards(|shard| self.list_sessions(shard)).await;
        let mut clients = BTreeMap::<_, Vec<_>>::new();
        for report in shards.into_iter().flatten() {
            clients.entry(report.status.client.id).or_default().push(report);
        }
        (clients, errors)
    }

    async fn list_sessions(&self, shard: ShardId) -> Result<Vec<SessionReport>> {
        let mut reports = Vec::<SessionReport>::new();
        loop {
            let after = reports.last().map_or(SessionId(0), |report| report.id);
            let page = self.call_shard(shard, ListSessions { shard, after }).await?;
            let is_last = page.len() < MAX_ROW_COUNT;
            reports.extend(page);
            if is_last {
                return Ok(reports);
            }
        }
    }

    /// One line of printable text per fenced client.
    pub async fn describe_fenced_clients(&self) -> Result<Vec<String>> {
        let reports = self.call_shard(InodeId::ROOT.get_shard(), ListFencedClients).await?;
        let lines = reports.into_iter().map(|ReportFence { client, reason }| {
            format!("the mount {:?} on {:?} is fenced: {reason}", client.mountpoint, client.host)
        });
        Ok(lines.collect())
    }

    /// Returns the shards that have not confirmed the eviction.
    pub async fn evict_client(&self, client: ClientId) -> Vec<(ShardId, Error)> {
        // A lock in one shard can protect a change in any other.
        let prepare = |shard| self.call_shard(shard, PrepareEviction { shard, client });
        let (_, errors) = self.call_all_shards(prepare).await;
        if !errors.is_empty() {
            return errors;
        }
        self.call_all_shards(|shard| self.call_shard(shard, EvictClient { shard, client })).await.1
    }

    pub async fn sample_directory_load(
        &self,
        duration: Duration,
    ) -> PartialResult<BTreeMap<InodeId, DirectoryLoad>> {
        let sample_shard = |shard| self.call_shard(shard, SampleDirectoryLoad { shard, duration });
        let (shards, errors) = self.call_all_shards(sample_shard).await;
        let mut loads = BTreeMap::<_, DirectoryLoad>::new();
        for (directory, load) in shards.into_iter().flatten() {
            loads.entry(directory).or_default().add_load(load);
        }
        (loads, errors)
    }

    pub async fn peek_inode(&self, inode: InodeId) -> Result<Inode> {
        self.call_shard(inode.get_shard(), PeekInode { inode }).await?.ok_or(Errno::NotFound.into())
    }

    pub async fn peek_entry(&self, directory: &Inode, name: Name) -> Result<Option<InodeId>> {
        let shard = get_entry_shard(directory.id, &directory.partitions, &name);
        self.call_shard(shard, PeekEntry { shard, directory: directory.id, name }).await
    }

    pub async fn list_blockers(&self, inode: &Inode) -> Result<Vec<Blocker>> {
        self.list_shard_blockers(inode.id, list_shards(inode)).await
    }

    pub async fn list_shard_blockers(
        &self,
        inode: InodeId,
        shards: impl IntoIterator<Item = ShardId>,
    ) -> Result<Vec<Blocker>> {
        let call_shard = |shard| self.call_shard(shard, ListBlockers { shard, inode });
        let calls = Vec::from_iter(shards.into_iter().map(call_shard));
        Ok(try_join_all(calls).await?.concat())
    }

    /// A path from the root as printable text. It starts with `<inode ID>` at the first inode whose
    /// name cannot be found.
    pub async fn describe_path(&self, id: InodeId) -> String {
        self.describe_known_path(id, |_| None).await
    }

    /// Like [`Self::describe_path`], but asks the shards only where `find_known_location` has no
    /// parent and name.
    pub(crate) async fn describe_known_path(
        &self,
        mut id: InodeId,
        find_known_location: impl Fn(InodeId) -> Option<(InodeId, Name)>,
    ) -> String {
        let mut path = String::new();
        for _ in 0..MAX_PATH_DEPTH {
            if id == InodeId::ROOT {
                return if path.is_empty() { "/".to_owned() } else { path };
            }
            let location = match find_known_location(id) {
                Some(location) => Ok(location),
                None => self.find_location(id).await,
            };
            let Ok((parent, name)) = location else { break };
            path = format!("/{}{path}", escape_text(name.as_bytes()));
            id = parent;
        }
        format!("<inode {id}>{path}")
    }

    async fn find_location(&self, inode: InodeId) -> Result<(InodeId, Name)> {
        let directory = self.peek_inode(inode).await?.parent;
        let mut shards = Vec::from_iter(list_shards(&self.peek_inode(directory).await?));
        // A file is created in the shard of its entry.
        shards.sort_by_key(|shard| *shard != inode.get_shard());
        for shard in shards {
            let request = FindEntryName { shard, directory, inode };
            if let Some(name) = self.call_shard(shard, request).await? {
                return Ok((directory, name));
            }
        }
        Err(Errno::NotFound.into())
    }
}

fn list_shards(inode: &Inode) -> BTreeSet<ShardId> {
    inode.partitions.iter().copied().chain([inode.id.get_shard()]).collect()
}

/// Keeps printable UTF-8, and escapes control characters, quotes, backslashes and invalid bytes.
pub fn escape_text(bytes: &[u8]) -> String {
    let chunks = bytes.utf8_chunks();
    chunks
        .map(|chunk| format!("{}{}", chunk.valid().escape_debug(), chunk.invalid().escape_ascii()))
        .collect()
}

/// One line of printable text.
pub fn describe_blocker(blocker: &Blocker) -> String {
    let action = match blocker.kind {
        BlockerKind::OwnedTree => "owns the tree".to_owned(),
        BlockerKind::WriteLease => "holds the write lease".to_owned(),
        BlockerKind::Revocation => "has not acknowledged a lease revocation".to_owned(),
        BlockerKind::Lock(lock) => format!("holds {}", describe_lock(lock)),
        BlockerKind::MappedRange(lock) => format!("has mapped {}", describe_range(lock)),
        BlockerKind::LockWaiter(lock) => format!("waits for {}", describe_lock(lock)),
    };
    let Some(SessionStatus { client, state, renewal_age, .. }) = &blocker.session else {
        return format!("a client whose session has ended {action}");
    };
    let (id, host, state) = (client.id, &client.host, format!("{state:?}").to_lowercase());
    format!("client {id} on {host:?} ({state}, renewed {renewal_age:.1?} ago) {action}")
}

fn describe_lock(lock: FileLock) -> String {
    let mode = if lock.is_exclusive() { "an exclusive" } else { "a shared" };
    match lock.class {
        LockClass::Flock => format!("{mode} flock"),
        LockClass::Range => format!("{mode} lock on {}", describe_range(lock)),
    }
}

fn describe_range(lock: FileLock) -> String {
    match lock.end >= i64::MAX as u64 {
        true => format!("bytes {}..", lock.start),
        false => format!("bytes {}..={}", lock.start, lock.end),
    }
}
