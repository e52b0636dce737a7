//! Layouts in which one physical failure is more than promise 1 tolerates.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use stripefold_protocol::controller::Hardware;
use stripefold_protocol::{ClusterMap, Membership, Node, NodeId, NodeKind};

use crate::planning::replicas::{SMALL_REPLICA_COUNT, iterate_group_ids};

const MAX_LISTED_NAME_COUNT: usize = 4;

pub fn list_layout_warnings(
    map: &ClusterMap,
    get_hardware: impl Fn(NodeId) -> Option<Hardware>,
) -> Vec<String> {
    let nodes: Vec<_> = (map.nodes.values())
        .filter(|node| matches!(node.membership, Membership::In | Membership::Draining))
        .filter_map(|node| Some((&**node, get_hardware(node.id)?)))
        .collect();
    let counts = count_vulnerable_groups(map).into_iter().filter(|(_, count)| *count > 0);
    let mut warnings: Vec<_> = counts.map(|(text, count)| format!("{text}: {count}")).collect();
    for (text, nodes) in list_vulnerable_nodes(&nodes) {
        let mut names: Vec<_> = nodes.iter().map(|node| format!("{:?}", node.name)).collect();
        names.sort();
        if names.len() > MAX_LISTED_NAME_COUNT {
            let omitted_count = names.split_off(MAX_LISTED_NAME_COUNT).len();
            names.push(format!("and {omitted_count} more"));
        }
        warnings.extend((!names.is_empty()).then(|| format!("{text}: {}", names.join(", "))));
    }
    warnings
}

/// The most of `ids` that are in one failure domain.
fn count_in_one_domain(map: &ClusterMap, ids: impl IntoIterator<Item = NodeId>) -> usize {
    let mut domains: Vec<_> = ids.into_iter().map(|id| &map.nodes[&id].failure_domain).collect();
    domains.sort_unstable();
    domains.chunk_by(PartialEq::eq).map(<[_]>::len).max().unwrap_or(0)
}

fn count_vulnerable_groups(map: &ClusterMap) -> [(&'static str, usize); 3] {
    let replica_sets = iterate_group_ids(map).map(|group| map.list_target_replicas(group));
    let (small_sets, sets): (Vec<_>, Vec<_>) =
        replica_sets.partition(|replicas| replicas.len() < SMALL_REPLICA_COUNT);
    let concentrated_sets = (sets.iter())
        .filter(|replicas| 2 * count_in_one_domain(map, replicas.to_vec()) >= replicas.len());
    let concentrated_groups = (map.placement_groups.iter())
        .filter(|group| count_in_one_domain(map, group.slots.iter().map(|slot| slot.holder)) > 1);
    [
        ("Raft groups with fewer than 3 replicas, which tolerate no failure", small_sets.len()),
        ("Raft groups that lose their majority with one failure domain", concentrated_sets.count()),
        ("placement groups with two slots in one failure domain", concentrated_groups.count()),
    ]
}

fn list_vulnerable_nodes<'a>(nodes: &[(&'a Node, Hardware)]) -> [(&'static str, Vec<&'a Node>); 4] {
    let (mut machines, mut disks) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
    for &(node, Hardware { machine_id, device_id, .. }) in nodes {
        let is_storage = node.kind == NodeKind::Storage;
        machines.entry((is_storage, machine_id)).or_default().push(node);
        disks.entry((is_storage, machine_id, device_id)).or_default().push(node);
    }
    let machine_ids: BTreeSet<_> = nodes.iter().map(|(_, hardware)| hardware.machine_id).collect();
    let has_several_domains = |nodes: &Vec<&Node>| {
        nodes.iter().any(|node| node.failure_domain != nodes[0].failure_domain)
    };
    let select_nodes = |is_selected: &dyn Fn(&Node, &Hardware) -> bool| {
        nodes.iter().filter(|(node, hardware)| is_selected(node, hardware)).map(|e| e.0).collect()
    };
    [
        (
            "nodes that share a machine but are in different failure domains",
            machines.into_values().filter(has_several_domains).flatten().collect(),
        ),
        (
            "nodes that share a disk",
            disks.into_values().filter(|nodes| nodes.len() > 1).flatten().collect(),
        ),
        (
            "nodes whose data directory is in memory",
            select_nodes(&|_, hardware| hardware.is_volatile),
        ),
        (
            "nodes with a loopback address, which other machines cannot reach",
            select_nodes(&|node, _| machine_ids.len() > 1 && is_loopback(&node.address)),
        ),
    ]
}

fn is_loopback(address: &str) -> bool {
    address.starts_with("localhost:")
        || address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_loopback())
}

#[cfg(test)]
mod tests {
    use stripefold_protocol::Settings;

    use super::*;
    use crate::member::founding::create_map;
    use crate::messages::NodeDescription;

    /// Each node is a failure domain, a machine and a device.
    fn describe_layout(
        nodes: &[(u8, u8, u8)],
        edit: fn(&mut NodeDescription, &mut Hardware),
    ) -> String {
        let describe = |(id, &(domain, machine, device)): (u64, &(u8, u8, u8))| {
            let mut node = NodeDescription {
                id: NodeId(id),
                kind: NodeKind::Metadata,
                name: format!("n{id}"),
                address: format!("n{id}:1").into(),
                failure_domain: domain.to_string(),
            };
            let (machine_id, device_id) = (machine.into(), device.into());
            let mut hardware = Hardware { machine_id, device_id, is_volatile: false };
            if id == 0 {
                edit(&mut node, &mut hardware);
            }
            (node, hardware)
        };
        let (nodes, hardware): (_, Vec<_>) = (0..).zip(nodes).map(describe).unzip();
        let settings = Settings { shard_count: Some(2), ..Settings::default() };
        let map = create_map(nodes, &settings, 1).unwrap();
        list_layout_warnings(&map, |id| Some(hardware[id.0 as usize])).join("; ")
    }

    #[test]
    fn each_unsafe_layout_has_its_warning() {
        let separate = [(0, 0, 0), (1, 1, 0), (2, 2, 0)];
        for (nodes, expected) in [
            (&separate[..], ""),
            (&[(0, 0, 0), (0, 0, 1), (1, 1, 0), (1, 2, 0), (2, 3, 0)], ""),
            (
                &separate[..2],
                "Raft groups with fewer than 3 replicas, which tolerate no failure: 3",
            ),
            (
                &[(0, 0, 0), (0, 1, 0), (2, 2, 0)],
                "Raft groups that lose their majority with one failure domain: 3",
            ),
            (
                &[(0, 0, 0), (1, 0, 1), (2, 2, 0)],
                r#"nodes that share a machine but are in different failure domains: "n0", "n1""#,
            ),
            (
                &[(0, 0, 0), (0, 0, 0), (1, 1, 0), (1, 2, 0), (2, 3, 0)],
                r#"nodes that share a disk: "n0", "n1""#,
            ),
        ] {
            assert_eq!(describe_layout(nodes, |_, _| {}), expected);
        }
        assert_eq!(
            describe_layout(&separate, |_, hardware| hardware.is_volatile = true),
            r#"nodes whose data directory is in memory: "n0""#
        );
        assert_eq!(
            describe_layout(&separate, |node, _| node.address = "127.0.1.1:1".into()),
            r#"nodes with a loopback address, which other machines cannot reach: "n0""#
        );
    }
}
