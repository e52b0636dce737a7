//! Nodes with `rotating_disks`.

use std::time::Duration;

use stripefold_sim_platform::CrashKind;

use crate::{Fixture, run_scenario_on_cluster};

/// Gives about two windows of clustering per node, and narrow stripes among wide ones.
const FILE_LENGTHS: [usize; 3] = [20_000, 300_000, 400_000];
const FILE_COUNT: usize = 750;

fn run_rotating_scenario(scenario: impl AsyncFn(&mut Fixture)) {
    run_scenario_on_cluster(
        |options| {
            options.storage_node_count = 7;
            options.settings.rotating_disks = true;
        },
        scenario,
    );
}

/// The read count and the read bytes of all nodes but the first.
fn sum_reads(fixture: &Fixture) -> [u64; 2] {
    let counters = fixture.nodes[1..].iter().map(|node| node.machine.get_disk().get_counters());
    counters.fold([0, 0], |[count, bytes], item| [count + item.read_count, bytes + item.read_bytes])
}

#[test]
fn clustering_survives_crashes_and_lets_a_rebuild_read_long_runs() {
    run_rotating_scenario(async |fixture| {
        let world = fixture.cluster.get_world().clone();
        for (index, length) in FILE_LENGTHS.into_iter().cycle().take(FILE_COUNT).enumerate() {
            fixture.write_file(length).await.unwrap();
            if index % 50 == 49 {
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
        fixture.wait_for_redundancy().await;
        fixture.sleep_seconds(10).await;

        fixture.nodes.iter().for_each(|node| node.machine.get_disk().enable_rotation());
        let (status, before) = (fixture.cluster.get_status().await.unwrap(), sum_reads(fixture));
        let lost_id = fixture.cluster.find_node_id(&fixture.nodes[0]).unwrap();
        let lost = status.nodes.iter().find(|entry| entry.node.id == lost_id).unwrap().usage;
        fixture.nodes[0].machine.kill();
        fixture.wait_for_incomplete_slots().await;
        fixture.cluster.wait_until_healthy(crate::TIMEOUT).await;
        let [read_count, read_bytes] =
            [0, 1].map(|index| sum_reads(fixture)[index] - before[index]);
        println!("{read_count} reads of {read_bytes} bytes for {lost:?}");
        // At k = 4, a read per fragment would be 4, and reading through other slots many times the bytes.
        assert!(read_count < 2 * lost.fragment_count && read_bytes < 12 * lost.stored_bytes);
        fixture.nodes[1..3].iter().for_each(|node| node.machine.kill());
        fixture.verify_files().await;
    });
}
