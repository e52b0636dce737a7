//! Shards without Raft, whose transactions a test advances one round at a time.

use stripefold_protocol::metadata::*;
use stripefold_protocol::*;
use stripefold_raft::{GroupStore, MAX_COMMAND_LENGTH, StateMachine};

use crate::*;

pub const OWNER: u64 = 7;
/// Each shard's first entry configures it, and its next two open these sessions.
pub const SESSIONS: [SessionId; 2] = [SessionId(2), SessionId(3)];

struct Replica {
    state: ShardState,
    store: GroupStore,
    executor_copy: (ShardState, GroupStore),
    index: u64,
    next_sequence: [u64; 2],
}

pub struct TestCluster(Vec<Replica>);

impl TestCluster {
    pub fn new(shard_count: u16, directory_split_entries: u64) -> Self {
        let create_replica = |shard| {
            let store = GroupStore::new_in_memory();
            let state = ShardState::load(ShardId(shard).into(), 0, &store).unwrap();
            let executor_copy = (state.clone(), store.copy_for_execution());
            Replica { state, store, executor_copy, index: 0, next_sequence: [0; 2] }
        };
        let mut cluster = Self((0..shard_count).map(create_replica).collect());
        for shard in cluster.list_shards() {
            cluster.apply(
                shard,
                Command::Configure(Configuration { shard_count, directory_split_entries }),
            );
            for _ in SESSIONS {
                let (timeouts, client) = Default::default();
                cluster.apply(shard, Command::OpenSession { owner: OWNER, timeouts, client });
            }
        }
        cluster
    }

    pub fn list_shards(&self) -> Vec<ShardId> {
        crate::namespace::splits::list_shards(self.0.len() as u16)
    }

    pub fn apply(&mut self, shard: ShardId, command: Command) -> Output {
        let replica = &mut self.0[usize::from(shard.0)];
        replica.index += 1;
        let (state, store) = &mut replica.executor_copy;
        let command = TimedCommand {
            time: Timestamp(0),
            command,
            busy_shards: None,
            is_name_reserved: false,
        };
        let (output, write_set) =
            store.record_write_set(|store| state.execute(replica.index, command, store));
        assert!(write_set.len() <= MAX_COMMAND_LENGTH, "{} bytes", write_set.len());
        replica.state.apply(replica.index, &write_set, &mut replica.store).unwrap();
        output.unwrap()
    }

    /// Discards the in-memory state of every shard.
    pub fn restart(&mut self) {
        for replica in &mut self.0 {
            replica.state =
                ShardState::load(replica.state.id.into(), replica.index, &replica.store).unwrap();
            replica.executor_copy = (replica.state.clone(), replica.store.copy_for_execution());
        }
    }

    pub fn start_timeline(&mut self, shard: ShardId, timeline: u64) {
        self.0[usize::from(shard.0)].index = timeline * history::TIMELINE_LENGTH;
    }

    pub fn get_reader(&self, shard: ShardId) -> Reader<'_> {
        let Replica { state, store, index, .. } = &self.0[usize::from(shard.0)];
        Reader { state, store: RecordStore::new(store), index: *index }
    }

    pub fn get_store(&mut self, shard: ShardId) -> &mut GroupStore {
        &mut self.0[usize::from(shard.0)].store
    }

    pub fn get_inode(&self, id: InodeId) -> Option<Inode> {
        self.get_reader(id.get_shard()).read_inode(id).unwrap()
    }

    pub fn find_entry_shard(&self, directory: InodeId, name: &Name) -> ShardId {
        let partitions =
            self.get_inode(directory).map(|inode| inode.partitions).unwrap_or_default();
        get_entry_shard(directory, &partitions, name)
    }

    pub fn build_request(&mut self, shard: ShardId, client: usize, operation: Operation) -> Mutate {
        let next_sequence = &mut self.0[usize::from(shard.0)].next_sequence[client];
        *next_sequence += 1;
        Mutate {
            session: SessionHandle { shard, id: SESSIONS[client] },
            cache: CacheId(client as u64 + 1),
            sequence: *next_sequence - 1,
            completed_below: 0,
            stripe_watermark: 0,
            observed_time: Timestamp(0),
            operation,
            ticket: None,
        }
    }

    /// Returns `None` while the transaction is running.
    pub fn submit(&mut self, request: &Mutate) -> Option<Result<Effects>> {
        let command =
            Command::Mutate { owner: OWNER, is_disk_full: false, request: request.clone() };
        match self.apply(request.session.shard, command).reply {
            Reply::Progress(Progress::Finished(outcome)) => {
                Some(outcome.result.map(|output| output.effects))
            }
            Reply::Refused(error) => Some(Err(error)),
            _ => None,
        }
    }

    pub fn list_transactions(&self) -> Vec<(ShardId, u64)> {
        let list = |replica: &Replica| {
            replica
                .state
                .transactions
                .get_running()
                .keys()
                .map(|number| (replica.state.id, *number))
                .collect::<Vec<_>>()
        };
        self.0.iter().flat_map(list).collect()
    }

    /// Returns the round and its results, which are not logged yet.
    pub fn deliver_outbox(
        &mut self,
        coordinator: ShardId,
        number: u64,
    ) -> (usize, Vec<Result<StepOutput>>) {
        let state = self.get_reader(coordinator).state;
        let (transaction, finished_below) = (
            state.transactions.get_running()[&number].clone(),
            state.get_oldest_transaction_number(),
        );
        let round = transaction.get_round();
        let mut results = Vec::new();
        for ((shard, step), position) in transaction.outbox.iter().cloned().zip(0..) {
            let id = StepId { coordinator, transaction: number, round: round as u32, position };
            let request = ExecuteStep {
                shard,
                id,
                finished_below,
                cache: transaction.cache,
                observed_time: transaction.time,
                step,
            };
            let Reply::Progress(Progress::Finished(outcome)) =
                self.apply(shard, Command::ExecuteStep(request)).reply
            else {
                panic!("step {id:?} was refused");
            };
            results.push(outcome.result);
        }
        (round, results)
    }

    /// Delivers every step and logs every result twice, as after a failover.
    pub fn advance_transaction(&mut self, coordinator: ShardId, number: u64) {
        for (round, results) in [(); 2].map(|()| self.deliver_outbox(coordinator, number)) {
            self.apply(coordinator, Command::ResumeTransaction { number, round, results });
        }
    }

    pub fn finish_transactions(&mut self) {
        while let Some((shard, number)) = self.list_transactions().pop() {
            self.advance_transaction(shard, number);
        }
    }

    pub fn mutate(
        &mut self,
        shard: ShardId,
        client: usize,
        operation: Operation,
    ) -> Result<Effects> {
        let request = self.build_request(shard, client, operation);
        self.submit(&request);
        self.finish_transactions();
        self.submit(&request).unwrap()
    }

    pub fn create(&mut self, directory: InodeId, name: &str, kind: FileKind) -> InodeId {
        let name = Name::new(name.as_bytes()).unwrap();
        let shard = self.find_entry_shard(directory, &name);
        let effects = self.mutate(shard, 0, build_create(directory, name, kind)).unwrap();
        effects.entries[0].entry.unwrap().inode
    }

    /// Purges and deletes everything in the garbage queues.
    pub fn collect_garbage(&mut self) {
        for shard in self.list_shards() {
            while self.get_reader(shard).has_garbage() {
                let inodes = self.get_reader(shard).list_garbage(
                    GarbageQueue::UnlinkedInodes,
                    0,
                    u64::MAX,
                    100,
                );
                self.apply(shard, Command::PurgeInodes(inodes.unwrap()));
                let extents = self.get_reader(shard).list_garbage(
                    GarbageQueue::HiddenExtents,
                    0,
                    u64::MAX,
                    9,
                );
                self.apply(shard, Command::PurgeExtents(extents.unwrap()));
                for queue in [GarbageQueue::RetainedStripes, GarbageQueue::DeletableStripes] {
                    let stripes =
                        self.get_reader(shard).list_garbage(queue, 0, u64::MAX, 100).unwrap();
                    self.apply(
                        shard,
                        Command::FinishDeletions(
                            stripes.into_iter().map(|item| (item, true)).collect(),
                        ),
                    );
                }
            }
        }
    }

    pub fn list_entries(&self, directory: InodeId) -> Vec<(Name, Entry)> {
        let partitions = self.get_inode(directory).unwrap().partitions;
        let is_split = !partitions.is_empty();
        let shards = if is_split { partitions } else { vec![directory.get_shard()] };
        let read_partition = |shard| {
            let request = ReadDirectory {
                cache: CacheId::default(),
                shard,
                directory,
                is_split,
                start: DirectoryPosition::AtHash(0),
                should_include_inodes: false,
            };
            let page = self.get_reader(shard).read_directory(&request).unwrap().value;
            assert_eq!((page.is_last, page.entry_count), (true, page.entries.len() as u64));
            page.entries.into_iter().map(|(name, found)| (name, found.entry))
        };
        shards.into_iter().flat_map(read_partition).collect()
    }
}

pub fn build_create(directory: InodeId, name: Name, kind: FileKind) -> Operation {
    let inode = NewInode::new(kind, 0o755, 0, 0);
    Operation::Create { directory, name, inode }
}
