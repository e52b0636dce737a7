//! Calls that queue in the kernel during an outage.

use std::time::{Duration, Instant};

use super::support::*;
use crate::harness::TestCluster;

#[test]
fn creates_in_one_directory_share_one_timeout_and_work_after_the_outage() {
    const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);
    const CREATE_COUNT: u32 = 20;
    let cluster = TestCluster::configure()
        .with_setting("request_timeout=4s")
        .with_setting("lease_term=1s")
        .start();
    let [a, b] = cluster.get_mounts();
    run_script(&a, "mkdir directory; touch directory/old");
    let directory = std::fs::File::open(a.join("directory")).unwrap();
    let names = ["metadata-0", "metadata-1"];
    names.iter().for_each(|name| cluster.kill_process(name));
    let create_file = |name: String| {
        use rustix::fs::{Mode, OFlags};
        rustix::fs::openat(
            &directory,
            name,
            OFlags::CREATE | OFlags::EXCL | OFlags::WRONLY,
            Mode::RUSR,
        )
    };
    let start = Instant::now();
    std::thread::scope(|scope| {
        for index in 0..CREATE_COUNT {
            scope.spawn(move || assert_errno(create_file(index.to_string()), libc::EIO));
        }
    });
    // With a timeout for each call, this would take four times as long.
    assert!(start.elapsed() < REQUEST_TIMEOUT * CREATE_COUNT / 4, "{:?}", start.elapsed());
    names.iter().for_each(|name| cluster.start_process(name));
    create_file("new".to_owned()).unwrap();
    assert!(b.join("directory/new").exists());
}
