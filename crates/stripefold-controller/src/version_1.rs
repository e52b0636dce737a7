//! The controller's records, command and identity file in disk format 1, and their conversion.

use std::sync::Arc;

use stripefold_protocol::version_1::{Node, PlacementGroup, ReplicaPlan, upgrade_bytes};
use stripefold_protocol::{self as current, NodeId, Result, define_frozen_types};
use stripefold_raft::Upgrade;

use crate::state;

pub const UPGRADE: Upgrade = Upgrade {
    command: upgrade_bytes::<Change, state::Change>,
    value: |key, value| upgrade_value(key, value).map(Some),
};

fn upgrade_value(key: &[u8], value: &[u8]) -> Result<Vec<u8>> {
    match key.first() {
        Some(b'h') => upgrade_bytes::<Header, state::Header>(value),
        Some(b'n') => upgrade_bytes::<Node, current::Node>(value),
        Some(b'r') => upgrade_bytes::<(u64, NodeRecord), (NodeId, state::NodeRecord)>(value),
        Some(b'g') => {
            upgrade_bytes::<(PlacementGroup, u32), (Arc<current::PlacementGroup>, u32)>(value)
        }
        _ => Ok(value.to_vec()),
    }
}

#[rustfmt::skip]
define_frozen_types! {
    pub struct Identity { cluster_id: u64, node_id: u64 }
    struct NodeRecord { capacity_bytes: u64, log_counter: u64, is_draining: bool }
    struct Header {
        raft_groups: Vec<Vec<u64>>, replica_plan: ReplicaPlan, shard_count: u16,
        revoked_certificates: Vec<u64>,
    }
    struct Change {
        base_sequence: u64, header: Option<Header>, nodes: Vec<Node>,
        node_records: Vec<(u64, NodeRecord)>, groups: Vec<(PlacementGroup, u32)>,
    }
}

#[test]
fn every_value_and_command_of_format_1_is_convertible() {
    use stripefold_golden::check_upgrade;
    use stripefold_protocol::version_1::ClusterMap;
    check_upgrade::<Change, _>(UPGRADE.command);
    check_upgrade::<Header, _>(|value| upgrade_value(b"h", value));
    check_upgrade::<Node, _>(|value| upgrade_value(b"n", value));
    check_upgrade::<(u64, NodeRecord), _>(|value| upgrade_value(b"r", value));
    check_upgrade::<(PlacementGroup, u32), _>(|value| upgrade_value(b"g", value));
    check_upgrade::<ClusterMap, _>(upgrade_bytes::<ClusterMap, current::ClusterMap>);
}
