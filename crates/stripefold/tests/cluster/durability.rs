//! Saved data across crashes, and errors in place of wrong bytes.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use rustix::io::Errno;
use stripefold_protocol::controller::Health;

use crate::harness::{TestCluster, generate_bytes, run_command, run_failing_command, wait_until};
use crate::posix::support::save_file;

const WRITER_COUNT: usize = 8;
/// One stripe of code 4+2.
const FILE_LENGTH: usize = 1 << 20;

/// Covers inline data, packs, short and full stripes, and files of several stripes.
fn generate_contents(writer: usize, index: usize) -> Vec<u8> {
    let length = [300, 5000, 70_000, 16_384, 300_000][index % 5];
    let length = if index % 40 == 7 { 5 << 20 } else { length };
    generate_bytes((writer << 32 | index) as u64, length + index)
}

#[test]
fn closed_files_survive_sigkill_of_every_process() {
    let cluster = TestCluster::start();
    let processes = cluster.local.list_processes().unwrap();
    let names: Vec<_> = processes.iter().map(|process| &*process.name).collect();
    let saved_counts = [(); WRITER_COUNT].map(|()| AtomicUsize::new(0));
    let get_path = |mount: usize, writer: usize, index: usize| {
        cluster.get_mountpoint(mount % 2).join(format!("{}/{writer}-{index}", writer % 3))
    };
    (0..3).for_each(|index| {
        fs::create_dir(cluster.get_mountpoint(0).join(index.to_string())).unwrap()
    });

    for round in 1..=3 {
        std::thread::scope(|scope| {
            for (writer, saved_count) in saved_counts.iter().enumerate() {
                let save_next_file = move || {
                    let index = saved_count.load(Ordering::SeqCst);
                    let path = get_path(writer, writer, index);
                    save_file(path.with_extension("partial"), generate_contents(writer, index))?;
                    fs::rename(path.with_extension("partial"), path)
                };
                scope.spawn(move || {
                    while save_next_file().is_ok() {
                        saved_count.fetch_add(1, Ordering::SeqCst);
                    }
                });
            }
            let get_counts = || saved_counts.iter().map(|count| count.load(Ordering::SeqCst));
            let target_count = get_counts().max().unwrap() + 10;
            wait_until("every writer has progressed", || {
                get_counts().all(|count| count >= target_count)
            });
            cluster.local.kill_processes(&names).unwrap();
        });
        cluster.start_stopped_processes();
        for (writer, saved_count) in saved_counts.iter().enumerate() {
            for index in 0..saved_count.load(Ordering::SeqCst) {
                let path = get_path(writer + 1, writer, index);
                let contents = fs::read(&path).unwrap_or_else(|error| panic!("{path:?}: {error}"));
                assert!(contents == generate_contents(writer, index), "{path:?} in round {round}");
            }
        }
    }
    run_command(&mut cluster.create_command(&["admin", "fsck"]));
}

/// Saves `/file`. Returns its contents and the nodes of its fragments, in order of fragment index.
fn start_with_one_stripe() -> (TestCluster, Vec<u8>, Vec<String>) {
    let cluster = TestCluster::configure()
        .with_setting("request_timeout=5s")
        .with_setting("node_out_timeout=1h")
        .start();
    let (contents, holders) = save_one_stripe(&cluster, "file");
    (cluster, contents, holders)
}

/// Saves a file with fragments on six nodes. Returns its contents and those nodes.
pub fn save_one_stripe(cluster: &TestCluster, name: &str) -> (Vec<u8>, Vec<String>) {
    let (path, contents) = (cluster.get_mountpoint(0).join(name), generate_bytes(1, FILE_LENGTH));
    // A hedged write can choose a narrower code.
    let mut description = String::new();
    wait_until("the file is one stripe of code 4+2", || {
        save_file(&path, &contents).unwrap();
        description = run_command(&mut cluster.create_command(&["admin", "inspect", name]));
        description.contains("code 4+2") && description.matches("stripe").count() == 1
    });
    let holders =
        description.lines().filter_map(|line| line.split_once(" on ")?.1.strip_suffix(": ok"));
    let holders: Vec<_> = holders.map(String::from).collect();
    assert_eq!(holders.len(), 6, "{description}");
    (contents, holders)
}

fn assert_read_fails(cluster: &TestCluster) {
    let start = Instant::now();
    let error = fs::read(cluster.get_mountpoint(1).join("file")).map(drop).unwrap_err();
    assert_eq!(Errno::from_io_error(&error), Some(Errno::IO));
    // The kernel repeats a failed readahead as a synchronous read, and each takes request_timeout.
    assert!(start.elapsed() < Duration::from_secs(60), "EIO took {:?}", start.elapsed());
}

fn check_outage(stop: fn(&TestCluster, &str), restore: fn(&TestCluster, &str)) {
    let (cluster, contents, holders) = start_with_one_stripe();
    holders[..3].iter().for_each(|name| stop(&cluster, name));
    assert_read_fails(&cluster);
    holders[..3].iter().for_each(|name| restore(&cluster, name));
    assert!(fs::read(cluster.get_mountpoint(1).join("file")).unwrap() == contents);
    cluster.wait_for_health(Health::Ok);
}

#[test]
fn read_fails_while_three_holders_are_dead() {
    check_outage(TestCluster::kill_process, TestCluster::start_process);
}

#[test]
fn read_fails_while_three_holders_are_paused() {
    check_outage(TestCluster::pause_process, TestCluster::resume_process);
}

/// Inverts the first byte of data fragment `index` in the segment files of a running node.
fn corrupt_fragment(cluster: &TestCluster, node: &str, contents: &[u8], index: usize) {
    let pattern = &contents[index * FILE_LENGTH / 4..][..64];
    let paths = cluster.get_process(node).data_directory.read_dir().unwrap();
    let mut match_count = 0;
    for path in paths.map(|entry| entry.unwrap().path()).filter(|path| path.is_file()) {
        let (bytes, file) =
            (fs::read(&path).unwrap(), File::options().write(true).open(&path).unwrap());
        for (offset, _) in bytes.windows(64).enumerate().filter(|(_, window)| *window == pattern) {
            file.write_all_at(&[!pattern[0]], offset as u64).unwrap();
            match_count += 1;
        }
    }
    assert!(match_count > 0, "{node} does not hold fragment {index}");
}

#[test]
fn read_fails_with_two_corrupt_fragments_until_a_third_holder_returns() {
    let (cluster, contents, holders) = start_with_one_stripe();
    cluster.kill_process(&holders[2]);
    (0..2).for_each(|index| corrupt_fragment(&cluster, &holders[index], &contents, index));
    assert_read_fails(&cluster);
    let report = run_failing_command(&mut cluster.create_command(&["admin", "fsck"]));
    assert!(report.contains("unavailable: 1048576 of 1048576 bytes of \"/file\""), "{report}");
    cluster.start_process(&holders[2]);
    assert!(fs::read(cluster.get_mountpoint(1).join("file")).unwrap() == contents);
}

#[test]
fn fsck_calls_no_readable_part_of_a_lost_stripe_lost() {
    let (cluster, contents, holders) = start_with_one_stripe();
    // Like a file in a pack, the rest uses a part of the stripe: the end of fragment 2, and fragment 3.
    crate::posix::support::run_cli_script(
        &cluster.get_mountpoint(0),
        "mkdir source; mv file source; fallocate --punch-hole --length 600000 source/file
        stripefold tree clone source clone",
    );
    (0..3).for_each(|index| corrupt_fragment(&cluster, &holders[index], &contents, index));
    let report = run_failing_command(&mut cluster.create_command(&["admin", "fsck"]));
    assert!(!report.contains("lost: ") && report.contains(" 0 unreadable files"), "{report}");
    for path in ["source/file", "clone/file"] {
        let finding = format!("unprotected: 448576 of 1048576 bytes of \"/{path}\"");
        assert!(report.contains(&finding), "{report}");
        assert!(
            fs::read(cluster.get_mountpoint(1).join(path)).unwrap()[600_000..]
                == contents[600_000..]
        );
    }
}

#[test]
fn read_fails_with_three_corrupt_fragments_and_fsck_names_the_file() {
    let (cluster, contents, holders) = start_with_one_stripe();
    save_file(cluster.get_mountpoint(0).join("intact"), generate_bytes(2, FILE_LENGTH)).unwrap();
    (0..3).for_each(|index| corrupt_fragment(&cluster, &holders[index], &contents, index));
    let description = run_command(&mut cluster.create_command(&["admin", "inspect", "file"]));
    assert_eq!(description.matches(": corrupt").count(), 3, "{description}");
    assert_read_fails(&cluster);
    let report = run_failing_command(&mut cluster.create_command(&["admin", "fsck"]));
    assert!(report.contains("lost: 1048576 of 1048576 bytes of \"/file\""), "{report}");
    assert!(report.contains("0 namespace errors, 1 unreadable files"), "{report}");
}

#[test]
fn fsck_fails_for_a_damaged_image_that_makes_no_path_unreadable() {
    let (cluster, contents, holders) = start_with_one_stripe();
    crate::posix::support::run_cli_script(
        &cluster.get_mountpoint(0),
        "mkdir source; mv file source; echo inline > source/intact
        stripefold tree clone source clone; rm source/file clone/file; sync source clone",
    );
    run_command(&mut cluster.create_command(&["admin", "fsck"]));
    (0..3).for_each(|index| corrupt_fragment(&cluster, &holders[index], &contents, index));
    let report = run_failing_command(&mut cluster.create_command(&["admin", "fsck"]));
    assert!(report.contains("damaged: image "), "{report}");
    assert!(report.contains("is behind \"/clone\"") && !report.contains("/clone/"), "{report}");
    assert!(report.contains("0 namespace errors, 0 unreadable files"), "{report}");
}
