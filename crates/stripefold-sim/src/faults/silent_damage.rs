//! A metadata store that loses or changes keys without an error (I10).

use futures::future::join_all;
use stripefold_protocol::controller::ClusterStatus;
use stripefold_protocol::history::DescribeReplicas;
use stripefold_protocol::{NodeKind, RaftGroupId};

use super::{FaultInjector, SECOND};
use crate::SimulatedNode;

/// The offset of a shard's key prefix in a key of the Raft store.
const PREFIX_OFFSET: usize = 8;
const STRIPE_PREFIX: u8 = 7;
/// Inodes, directory entries, extents and reference counts.
const DAMAGED_PREFIXES: [u8; 4] = [2, 4, 5, STRIPE_PREFIX];

impl SimulatedNode {
    /// Drops each key of a shard that `should_drop` selects by its prefix.
    pub fn drop_shard_keys(&self, mut should_drop: impl FnMut(u8) -> bool) {
        self.machine.get_disk().edit_stores(|entries| {
            entries.retain(|key, _| !find_shard_prefix(key).is_some_and(&mut should_drop));
        });
    }

    /// Sets each stored reference count that `should_change` selects to `byte_count`, with a
    /// checksum of zeros.
    pub fn change_reference_counts(&self, byte_count: u8, mut should_change: impl FnMut() -> bool) {
        self.machine.get_disk().edit_stores(|entries| {
            for (key, value) in entries {
                if find_shard_prefix(key) == Some(STRIPE_PREFIX) && should_change() {
                    *value = stripefold_protocol::encode(&(u64::from(byte_count) << 20)).into();
                }
            }
        });
    }
}

/// A key starts with its Raft group plus 1, and the controller is group 0.
fn find_shard_prefix(key: &[u8]) -> Option<u8> {
    key.get(PREFIX_OFFSET).copied().filter(|_| key[..4] > [0, 0, 0, 1][..])
}

impl FaultInjector {
    pub(super) async fn damage_store_silently(&self, node: &SimulatedNode) {
        let world = &self.world;
        self.silently_damaged_machines.lock().insert(node.machine.get_name().to_owned());
        node.machine.cut_power();
        let probability = *world.choose_item(&[0.02, 0.3, 1.0]);
        let prefix = *world.choose_item(&DAMAGED_PREFIXES);
        match world.generate_bool(0.3) {
            true => node.change_reference_counts(1, || world.generate_bool(probability)),
            false => {
                node.drop_shard_keys(|other| other == prefix && world.generate_bool(probability))
            }
        }
        self.wait_during_fault().await;
        self.wait_for_lagging_replicas().await;
        node.start();
        // Other faults can delay the comparison, so the node counts as faulty until the end.
        world.sleep(self.end.saturating_sub(world.now())).await;
    }

    /// A replica that needs a snapshot has no digest. Together with a damaged one it leaves no majority,
    /// which is beyond the promises.
    async fn wait_for_lagging_replicas(&self) {
        let admin = self.cluster.get_admin();
        let list_last_indexes = async || {
            let map = admin.get_map();
            let nodes = map.nodes.values().filter(|node| node.kind == NodeKind::Metadata);
            let calls =
                nodes.map(|node| admin.get_rpc().call(&node.address, &DescribeReplicas, SECOND));
            let replicas = join_all(Vec::from_iter(calls))
                .await
                .into_iter()
                .flatten()
                .flat_map(|report| report.replicas);
            Vec::from_iter(replicas.map(|(group, replica)| (group, replica.last.index)))
        };
        let (targets, deadline) = (list_last_indexes().await, self.world.now() + 10 * SECOND);
        let is_lagging = |(group, index): &(RaftGroupId, u64)| {
            targets.iter().any(|target| target.0 == *group && target.1 > *index)
        };
        while self.world.now() < deadline && list_last_indexes().await.iter().any(is_lagging) {
            self.world.sleep(SECOND / 10).await;
        }
    }

    /// # Panics
    /// If a replica with an intact store has diverged, which means that a state machine is not
    /// deterministic or that a majority was wrong.
    pub fn check_divergence(&self, status: &ClusterStatus) {
        let damaged_names = self.silently_damaged_machines.lock();
        for warning in status.warnings.iter().filter(|text| text.contains("differed from")) {
            let is_expected =
                damaged_names.iter().any(|name| warning.contains(&format!("{name:?}")));
            assert!(is_expected, "[divergence] {warning}");
        }
    }
}
