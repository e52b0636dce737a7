//! Writes to disks whose queues are longer than `request_timeout` (I9).

use std::time::Duration;

use futures::future::{join, join_all};
use stripefold_protocol::{Errno, InodeId};
use stripefold_sim::create_location;

use crate::fixture::*;

const DISK_RATE: u64 = 400_000;
const FILE_LENGTH: usize = 4 * MIB;

fn run_on_slow_disks(test: impl AsyncFn(&Fixture)) {
    let configure = |options: &mut stripefold_sim::ClusterOptions| {
        options.storage_node_count = 6;
        options.settings.segment_size = bytesize::ByteSize::mib(64);
    };
    run_test_on_cluster(2, configure, test);
}

/// Returns the duration as a multiple of the time in which the disks can store the files at 4+2.
async fn write_files(fixture: &Fixture, mount_count: usize, files_per_mount: usize) -> f64 {
    let add_mount = async |index| fixture.cluster.add_mount(&format!("job{index}")).await;
    let mounts = join_all((0..mount_count).map(add_mount)).await;
    let data = fixture.generate_data(FILE_LENGTH);
    let write_file = async |index: usize| {
        let location = create_location(InodeId::ROOT, index.to_string());
        mounts[index % mount_count].write_file(&location, &data).await.unwrap()
    };
    // The first writes give each mount the latency estimates of fast disks.
    let file_count = mount_count * files_per_mount;
    join_all((file_count..file_count + mount_count).map(write_file)).await;
    fixture.storage_nodes.iter().for_each(|node| node.machine.get_disk().set_write_rate(DISK_RATE));
    let (inodes, duration) =
        fixture.measure_duration(join_all((0..file_count).map(write_file))).await;
    fixture.assert_content(inodes[file_count - 1], &data).await;
    let ratio = duration.as_secs_f64() * DISK_RATE as f64 / (file_count * FILE_LENGTH / 4) as f64;
    let rewrite_count = fixture.take_count("stripefold_client_stripe_rewrites_total");
    println!("{duration:?}, {ratio:.2} times the minimum, {rewrite_count} rewrites");
    ratio
}

#[test]
fn overload_delays_writes_and_fails_none() {
    for (mount_count, files_per_mount) in [(2, 6), (16, 1)] {
        run_on_slow_disks(async |fixture| {
            assert!(write_files(fixture, mount_count, files_per_mount).await < 1.25);
        });
    }
}

#[test]
fn queued_writes_survive_two_node_failures_after_their_deadline() {
    run_on_slow_disks(async |fixture| {
        let faults = async {
            fixture.sleep_milliseconds(22_000).await;
            fixture.storage_nodes[0].machine.kill();
            fixture.sleep_milliseconds(22_000).await;
            fixture.storage_nodes[1].machine.pause();
        };
        join(write_files(fixture, 16, 1), faults).await;
    });
}

#[test]
fn write_to_hung_disks_fails_within_the_request_timeout() {
    run_on_slow_disks(async |fixture| {
        let (_, handle) = fixture.create_file().await;
        fixture.write_file(MIB).await;
        for node in &fixture.storage_nodes[2..] {
            node.machine.get_disk().stall_syncs(Duration::from_secs(3600));
        }
        fixture.writer.write(handle, 0, &fixture.generate_data(MIB)).await.unwrap();
        let (result, duration) = fixture.measure_duration(fixture.writer.fsync(handle)).await;
        assert_eq!(result.unwrap_err().to_errno(), Errno::Io);
        let timeout = fixture.cluster.get_settings().request_timeout;
        assert!(duration <= timeout + Duration::from_secs(1), "{duration:?}");
    });
}
