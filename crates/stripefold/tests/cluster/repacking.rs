//! Cold files move into compressed stripes of the full code while nodes fail.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};

use crate::harness::{TestCluster, generate_bytes, run_command, wait_until};

const FILE_LENGTH: usize = 16 << 10;

#[test]
fn cold_files_shrink_and_keep_their_bytes_and_times_while_nodes_fail() {
    let cluster = TestCluster::configure()
        .with_setting("repack_age=500ms")
        .with_setting("repack_rate=4MiB")
        .with_setting("garbage_retention=1s")
        .with_setting("node_out_timeout=1s")
        .with_setting("inline_limit=0")
        .start();
    let (writer, reader) = (cluster.get_mountpoint(0), cluster.get_mountpoint(1));
    let log =
        Vec::from_iter((0..200_000).flat_map(|line| format!("test {line} passed\n").into_bytes()));
    let mut files = vec![("log".to_owned(), log)];
    files.extend((0..128).map(|index| (format!("{index}.o"), generate_bytes(index, FILE_LENGTH))));
    let read_times = |name: &str| {
        let metadata = fs::metadata(reader.join(name)).unwrap();
        (metadata.modified().unwrap(), metadata.ctime(), metadata.ctime_nsec())
    };
    let write_file = |(name, data): &(String, Vec<u8>)| {
        fs::write(writer.join(name), data).unwrap();
        read_times(name)
    };
    let times = Vec::from_iter(files.iter().map(write_file));
    let open_log = File::open(reader.join("log")).unwrap();

    wait_until("the first move", || {
        let metric = "stripefold_metadata_cold_repacked_bytes_total";
        (0..3).any(|index| cluster.read_metric(&format!("metadata-{index}"), metric) > 0.0)
    });
    cluster.kill_process("storage-0");
    cluster.kill_process("metadata-0");
    cluster.start_process("metadata-0");
    // The random files take 3 MiB at 4+2, instead of 6 MiB. The log took over 5 MiB.
    let mut previous_bytes = 0;
    wait_until("3 to 4 MiB are stored", || {
        let stored_bytes = cluster.get_status().stored_bytes;
        if std::mem::replace(&mut previous_bytes, stored_bytes) != stored_bytes {
            println!("{stored_bytes} bytes are stored");
        }
        (3 << 20..4 << 20).contains(&stored_bytes)
    });
    cluster.wait_for_health(stripefold_protocol::controller::Health::Ok);
    assert!(
        run_command(&mut cluster.create_command(&["status"])).contains("stored bytes per byte")
    );
    run_command(&mut cluster.create_command(&["admin", "fsck"]));

    cluster.kill_process("storage-1");
    cluster.kill_process("storage-2");
    let mut bytes = [0; 100];
    open_log.read_exact_at(&mut bytes, 2 << 20).unwrap();
    assert_eq!(bytes, files[0].1[2 << 20..][..100]);
    for ((name, data), expected_times) in files.iter().zip(times) {
        assert!(fs::read(reader.join(name)).unwrap() == *data, "{name} differs");
        assert_eq!(read_times(name), expected_times, "{name}");
    }
}
