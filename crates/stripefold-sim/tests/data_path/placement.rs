//! The choice of placement groups on a cluster with many nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stripefold_protocol::Address;
use stripefold_sim::SimulatedNode;

use crate::fixture::*;

#[test]
fn short_stripes_stay_in_one_group_until_a_holder_fails() {
    run_test_on_cluster(
        1,
        |options| options.storage_node_count = 32,
        async |fixture| {
            let write_stripes = async |count| {
                let mut stripes = Vec::new();
                for _ in 0..count {
                    let (inode, data) = fixture.write_file(64 * KIB).await;
                    fixture.assert_content(inode, &data).await;
                    stripes.extend(fixture.get_stripes(inode).await);
                }
                assert!(stripes.iter().all(|stripe| stripe.data_count == 4));
                let groups = BTreeSet::from_iter(stripes.iter().map(|stripe| stripe.group));
                (stripes, groups)
            };
            let (stripes, first_groups) = write_stripes(20).await;
            assert_eq!(first_groups.len(), 1);
            fixture.get_holders(&stripes[0])[0].machine.kill();
            let (_, later_groups) = write_stripes(800).await;
            assert!(later_groups.is_disjoint(&first_groups));
            assert!((2..=5).contains(&later_groups.len()), "{later_groups:?}");
        },
    );
}

#[test]
fn short_stripes_avoid_a_slower_node_and_use_all_others_of_their_group() {
    run_test_on_cluster(
        2,
        |options| options.storage_node_count = 32,
        async |fixture| {
            let sync_latency = Duration::from_micros(500);
            for node in &fixture.storage_nodes {
                node.machine.get_disk().set_sync_latency(sync_latency..=sync_latency);
            }
            let write_stripe = async || {
                let (inode, _) = fixture.write_file(20 * KIB).await;
                fixture.get_holders(&fixture.get_stripes(inode).await[0])
            };
            let slow_node = write_stripe().await.remove(0);
            // Too short for a hedge, or for an exclusion by the controller.
            fixture.world.get_network().set_send_delay(
                &slow_node.machine,
                1.0,
                Duration::from_millis(8),
            );
            let mut counts = BTreeMap::<_, u32>::new();
            for _ in 0..200 {
                for node in write_stripe().await {
                    *counts.entry(node.machine.get_name().to_owned()).or_default() += 1;
                }
            }
            // An equal share is 100.
            assert!(counts.remove(slow_node.machine.get_name()).unwrap_or(0) < 10, "{counts:?}");
            assert!(counts.len() == 5 && counts.values().all(|count| *count > 50), "{counts:?}");
        },
    );
}

/// The nodes of a host are in different groups, and the writer has met only one of them.
#[test]
fn long_stripes_avoid_all_nodes_of_a_slow_host() {
    const SLOW_NODE_COUNT: usize = 4;
    run_test_on_cluster(
        2,
        |options| {
            options.storage_node_count = 64;
            options.settings.erasure_code = Some("4+2".parse().unwrap());
        },
        async |fixture| {
            let slow_nodes = &fixture.storage_nodes[..SLOW_NODE_COUNT];
            for (port, node) in (7000..).zip(slow_nodes) {
                let address: Address = format!("shared-host:{port}").into();
                node.node_config.lock().listen_address = address.clone();
                node.node_config.lock().advertised_address = address;
                node.start();
            }
            fixture.sleep_milliseconds(8000).await;
            for node in slow_nodes {
                node.machine.get_disk().set_write_rate(4_000_000);
            }
            let mut slow_stripe_count = 0;
            for _ in 0..40 {
                let (inode, _) = fixture.write_file(MIB).await;
                let holders = fixture.get_holders(&fixture.get_stripes(inode).await[0]);
                let is_slow = |holder: &SimulatedNode| {
                    slow_nodes
                        .iter()
                        .any(|node| node.machine.get_name() == holder.machine.get_name())
                };
                slow_stripe_count += usize::from(holders.iter().any(is_slow));
            }
            assert!(slow_stripe_count <= 1, "{slow_stripe_count} stripes");
        },
    );
}
