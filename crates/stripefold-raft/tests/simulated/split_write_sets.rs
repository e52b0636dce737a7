//! Commands whose write sets exceed a log entry.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, pending};
use stripefold_protocol::{Error, RaftGroupId, Result, Settings};
use stripefold_raft::{
    CacheMisses, Executable, Executor, Group, GroupStore, MAX_COMMAND_LENGTH, StateMachine, Urgency,
};
use stripefold_sim_platform::{Simulation, World};

use crate::cluster::{CONVERGENCE_TIMEOUT, Cluster, get_node_id};

const GROUP: RaftGroupId = RaftGroupId(9);

/// Each command sets its keys to values that start with its log index.
struct IndexedValues;

#[derive(Clone, Copy)]
struct SetValues {
    key_count: u8,
    value_length: usize,
}

impl StateMachine for IndexedValues {
    type Output = ();

    fn load(_: RaftGroupId, _: u64, _: &GroupStore) -> Result<Self> {
        Ok(Self)
    }

    fn apply(&mut self, index: u64, entry: &Bytes, store: &mut GroupStore) -> Result<()> {
        store.apply_write_set(entry, |key, value| {
            assert!(key.len() > 1 || value.unwrap().starts_with(&index.to_be_bytes()));
            Ok(())
        })
    }
}

impl Executable for IndexedValues {
    type Command = SetValues;
    type Reply = u64;

    fn copy_for_execution(&self, _: u64) -> Self {
        Self
    }

    fn execute(&mut self, index: u64, command: SetValues, store: &mut GroupStore) -> Result<u64> {
        let mut value = index.to_be_bytes().to_vec();
        value.resize(command.value_length, 0);
        let value = Bytes::from(value);
        (0..command.key_count).for_each(|key| store.put(vec![key], value.clone()));
        Ok(index)
    }

    fn prefetch(&self, _: &SetValues, _: &GroupStore, _: &CacheMisses) {}
}

struct Replicas {
    cluster: std::sync::Arc<Cluster>,
    groups: Vec<Group<IndexedValues>>,
}

impl Replicas {
    async fn start(world: World) -> Self {
        let cluster = Cluster::start(world, 3, 1, Settings::default()).await;
        let mut groups = Vec::new();
        for (index, machine) in cluster.machines.iter().enumerate() {
            let has_host = || cluster.find_host(index).is_some();
            assert!(cluster.world.wait_until(CONVERGENCE_TIMEOUT, has_host).await);
            let (host, founders) = (cluster.find_host(index).unwrap(), [0, 1, 2].map(get_node_id));
            let task = machine.spawn(async move { host.open_group(GROUP, &founders).await });
            groups.push(task.await.unwrap().unwrap());
        }
        Self { cluster, groups }
    }

    async fn wait_for_leader(&self) -> usize {
        let is_leader = |index: &usize| {
            self.cluster.machines[*index].is_running()
                && self.groups[*index].get_status().leadership.is_serving
        };
        let find_leader = || (0..3).find(is_leader);
        assert!(
            self.cluster.world.wait_until(CONVERGENCE_TIMEOUT, || find_leader().is_some()).await
        );
        find_leader().unwrap()
    }

    /// Returns `None` if the leader's machine stops first.
    async fn execute_commands(
        &self,
        split_length: Option<usize>,
        commands: Vec<SetValues>,
    ) -> Option<Vec<Result<u64>>> {
        let leader = self.wait_for_leader().await;
        let group = self.groups[leader].clone();
        let task = self.cluster.machines[leader].spawn(async move {
            let (term, split_length) =
                (group.get_status().leadership.term, Box::new(move || split_length));
            let executor = Executor::start(group, term, split_length, Box::pin(pending()));
            let execute = |command| executor.execute(command, Urgency::Immediate(None));
            join_all(Vec::from_iter(commands.into_iter().map(execute))).await
        });
        task.await
    }

    /// The log index in each value of the replica on machine `index`.
    fn list_value_indexes(&self, index: usize, key_count: u8) -> Vec<Option<u64>> {
        self.groups[index].read(|_, store, _| {
            let read_index =
                |key| Some(u64::from_be_bytes(*store.get(&[key]).unwrap()?.first_chunk()?));
            (0..key_count).map(read_index).collect()
        })
    }
}

#[test]
fn command_that_exceeds_an_entry_takes_effect_in_its_order() {
    Simulation::new(0).run(async |world| {
        let replicas = Replicas::start(world.clone()).await;
        let small = SetValues { key_count: 1, value_length: 8 };
        let large = SetValues { key_count: 20, value_length: 1 << 20 };
        let results = replicas.execute_commands(Some(MAX_COMMAND_LENGTH), vec![small, large]).await;
        let indexes = Vec::from_iter(results.unwrap().into_iter().map(Result::unwrap));
        assert!(indexes.is_sorted());
        let is_applied = |index| replicas.list_value_indexes(index, 20) == [Some(indexes[1]); 20];
        assert!(world.wait_until(CONVERGENCE_TIMEOUT, || (0..3).all(is_applied)).await);
    });
}

#[test]
fn oversized_value_and_command_of_an_older_version_are_refused_without_effect() {
    Simulation::new(0).run(async |world| {
        let replicas = Replicas::start(world).await;
        let small = SetValues { key_count: 1, value_length: 8 };
        for (split_length, value_length) in
            [(Some(MAX_COMMAND_LENGTH), MAX_COMMAND_LENGTH + 1), (None, MAX_COMMAND_LENGTH / 2)]
        {
            let commands = vec![SetValues { key_count: 2, value_length }, small];
            let results = replicas.execute_commands(split_length, commands).await.unwrap();
            let [Err(Error::Invalid(_)), Ok(index)] = results[..] else { panic!("{results:?}") };
            let leader = replicas.wait_for_leader().await;
            assert_eq!(replicas.list_value_indexes(leader, 2), [Some(index), None]);
            // Only the second refusal is a repetition.
            assert_eq!(replicas.groups[leader].has_repeated_refusals(), split_length.is_none());
        }
    });
}

#[test]
fn split_command_is_atomic_when_its_leader_loses_power() {
    let count_changed_values = |seed| {
        Simulation::new(seed).run(async |world| {
            let replicas = Replicas::start(world.clone()).await;
            let (leader, command) = (
                replicas.wait_for_leader().await,
                SetValues { key_count: 40, value_length: 64 << 10 },
            );
            let last_index = replicas.groups[leader].get_status().commit_index;
            let cut_power = async {
                // The seed selects how many parts are committed.
                while replicas.groups[leader].get_status().commit_index < last_index + seed * 4 {
                    world.sleep(Duration::from_micros(20)).await;
                }
                replicas.cluster.machines[leader].cut_power();
            };
            tokio::join!(replicas.execute_commands(Some(1 << 20), vec![command]), cut_power);
            let leader = replicas.wait_for_leader().await;
            let indexes = replicas.list_value_indexes(leader, 40);
            assert_eq!(indexes, [indexes[0]; 40], "seed {seed}");
            let results = replicas.execute_commands(Some(2 << 20), vec![command]).await.unwrap();
            assert_eq!(
                replicas.list_value_indexes(leader, 40),
                [Some(results[0].clone().unwrap()); 40]
            );
            indexes.iter().flatten().count()
        })
    };
    let counts = Vec::from_iter((0..8).map(count_changed_values));
    assert!(counts.contains(&0) && counts.contains(&40), "{counts:?}");
}
