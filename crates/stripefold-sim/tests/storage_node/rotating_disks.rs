//! Nodes with `rotating_disks`.

use std::time::Duration;

use stripefold_disk::{LogEvent, LogOptions, SegmentLog};
use stripefold_protocol::{PlacementGroupId, Role, Stripe, decode};
use stripefold_sim::SimulatedNode;
use stripefold_sim_platform::CrashKind;

use crate::{Fixture, run_scenario_on_cluster};

/// Gives more than one window of clustering per node, and narrow stripes among wide ones.
const FILE_LENGTHS: [usize; 3] = [30_000, 100_000, 120_000];
const FILE_COUNT: usize = 2000;

fn run_rotating_scenario(scenario: impl AsyncFn(&mut Fixture)) {
    run_scenario_on_cluster(
        |options| {
            options.storage_node_count = 7;
            options.settings.rotating_disks = Some(true);
        },
        scenario,
    );
}

/// Stops the node, and returns the placement group of each fragment in its log.
async fn list_logged_groups(node: &SimulatedNode) -> Vec<PlacementGroupId> {
    let (platform, mut groups) = (node.machine.start(Role::Node), Vec::new());
    let add_group = |event| {
        if let LogEvent::Record { payload, .. } = event {
            let (length, rest) = payload.split_first_chunk().unwrap();
            // The first variant of a record is a stripe and a fragment index.
            if let Ok((0, stripe, _)) =
                decode::<(u8, Stripe, u8)>(&rest[..u32::from_le_bytes(*length) as usize])
            {
                groups.push(stripe.group);
            }
        }
        Ok(())
    };
    let options = LogOptions { name: "fragments", version: 1, segment_size: 1 << 20 };
    SegmentLog::open(platform.runtime, platform.disk, options, Default::default(), add_group)
        .await
        .unwrap();
    node.machine.kill();
    groups
}

#[test]
fn a_log_is_clustered_despite_crashes_and_then_rebuilt() {
    run_rotating_scenario(async |fixture| {
        let world = fixture.cluster.get_world().clone();
        for (index, length) in FILE_LENGTHS.into_iter().cycle().take(FILE_COUNT).enumerate() {
            fixture.write_file(length).await.unwrap();
            if index % 150 == 149 {
                // Only background work runs until the crash.
                let node = world.choose_item(&fixture.nodes);
                let kind = *world.choose_item(&[CrashKind::Kill, CrashKind::PowerLoss]);
                node.machine
                    .get_disk()
                    .crash_after_operations(world.generate_in_range(0..200), kind);
                world.wait_until(Duration::from_secs(2), || !node.machine.is_running()).await;
                node.machine.get_disk().cancel_faults();
                node.start();
                fixture.sleep_seconds(3).await;
            }
        }
        fixture.sleep_seconds(10).await;
        fixture.wait_for_redundancy().await;

        let groups = list_logged_groups(&fixture.nodes[0]).await;
        let run_count = groups.chunk_by(PartialEq::eq).count();
        println!("{} fragments in {run_count} runs", groups.len());
        assert!(groups.len() > 2 * run_count);

        fixture.nodes.iter().for_each(|node| node.machine.get_disk().enable_rotation());
        fixture.wait_for_incomplete_slots().await;
        fixture.wait_for_redundancy().await;
        fixture.nodes[1..3].iter().for_each(|node| node.machine.kill());
        fixture.verify_files().await;
    });
}
