//! Flipped bits in the memory of a running metadata node.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use crate::harness::*;
use crate::posix::support::require_root;

const NAME_SUFFIX: &str = "suffix-to-damage";
const NODE_NAME: &str = "metadata-0";
/// A mount fetches the listing of a smaller directory, and that scan verifies each value.
const ENTRY_COUNT: usize = 4200;

/// Flips a bit in each copy of `text` in the anonymous memory of a paused process. Returns their number.
fn damage_copies(process_id: i32, text: &[u8]) -> usize {
    let path = format!("/proc/{process_id}/mem");
    let memory = File::options().read(true).write(true).open(path).unwrap();
    let (mut copy_count, mut chunk) = (0, vec![0; 1 << 20]);
    for line in fs::read_to_string(format!("/proc/{process_id}/maps")).unwrap().lines() {
        let [range, "rw-p", _, _, "0", ..] = Vec::from_iter(line.split_whitespace())[..] else {
            continue;
        };
        let (start, end) = range.split_once('-').unwrap();
        let [start, end] = [start, end].map(|address| u64::from_str_radix(address, 16).unwrap());
        for address in (start..end).step_by(chunk.len() - text.len() + 1) {
            let length = chunk.len().min((end - address) as usize);
            memory.read_exact_at(&mut chunk[..length], address).unwrap();
            for offset in memchr::memmem::find_iter(&chunk[..length], text) {
                memory.write_all_at(&[text[0] ^ 1], address + offset as u64).unwrap();
                copy_count += 1;
            }
        }
    }
    copy_count
}

#[test]
fn leader_with_a_damaged_key_does_not_replace_its_name_needs_root() {
    require_root();
    let cluster = TestCluster::configure().with_metadata_nodes(1).with_storage_nodes(3).start();
    let name = format!("name-that-is-long-enough-for-a-{NAME_SUFFIX}");
    let [path, other_path] = [0, 1].map(|index| cluster.get_mountpoint(index).join(&name));
    fs::write(&path, "saved").unwrap();
    for index in 0..ENTRY_COUNT {
        fs::hard_link(&path, path.with_file_name(index.to_string())).unwrap();
    }

    cluster.pause_process(NODE_NAME);
    let node = cluster.get_process(NODE_NAME);
    let read_status = || fs::read_to_string(format!("/proc/{}/status", node.pid.unwrap())).unwrap();
    wait_until("the node is paused", || read_status().contains("State:\tT"));
    assert!(damage_copies(node.pid.unwrap(), NAME_SUFFIX.as_bytes()) > 0);
    cluster.resume_process(NODE_NAME);
    let creator = std::thread::spawn({
        let path = other_path.clone();
        move || fs::create_dir(path)
    });
    let has_exited = || cluster.get_process(NODE_NAME).pid.is_none();
    wait_until("the node has answered or exited", || creator.is_finished() || has_exited());
    let log = cluster.read_log(NODE_NAME);
    assert!(log.contains("in memory has a wrong checksum"), "mkdir: {:?}", creator.join());

    // The harness fails a test whose logs have a panic.
    fs::write(node.log_file, "").unwrap();
    cluster.start_process(NODE_NAME);
    assert!(creator.join().unwrap().is_err());
    wait_until("the file is intact", || fs::read(&other_path).is_ok_and(|data| data == b"saved"));
}
