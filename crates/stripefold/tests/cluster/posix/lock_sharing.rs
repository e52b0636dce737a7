//! Locks that pass between mounts: at a close, through a queue, and over shared mappings.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Child, ChildStdout, Stdio};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread;

use libc::{F_OFD_SETLK, F_OFD_SETLKW, F_UNLCK, F_WRLCK};
use rustix::mm::{MapFlags, MsyncFlags, ProtFlags};

use super::locks::control_lock;
use super::support::*;
use crate::harness::TestCluster;

#[test]
fn closed_lock_is_free_at_once_on_both_mounts() {
    let cluster = TestCluster::start();
    let paths = cluster.get_mounts().map(|mount| mount.join("file"));
    save_file(&paths[0], generate_content(1, 4 << 20)).unwrap();
    let kinds: [fn(&File) -> io::Result<()>; 2] = [
        |file| Ok(file.try_lock()?),
        |file| control_lock(file, F_OFD_SETLK, F_WRLCK, 0..1).map(drop),
    ];
    // These requests queue in front of the releases, and wake further reader threads.
    let create_load = |index: usize, _| drop(File::open(&paths[index % 2]).unwrap());
    repeat_during(2, create_load, || {
        for round in 0..1200 {
            let file = open_read_write(&paths[[0, 1, 0, 1, 1][round % 5]]);
            kinds[round / 600](&file).unwrap_or_else(|error| panic!("round {round}: {error}"));
            if round % 20 == 0 {
                // The kernel holds the release back until the readahead of this read has ended.
                (0..4)
                    .for_each(|index| file.read_exact_at(&mut [0; 1 << 16], index << 16).unwrap());
            }
            close_file(file).unwrap();
        }
    });
}

#[test]
fn closed_lock_is_free_although_stalled_readahead_delays_its_release() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("file"));
    save_file(b, generate_content(1, 1 << 20)).unwrap();
    let [holder, contender] = [(); 2].map(|()| File::open(&a).unwrap());
    holder.lock().unwrap();
    let storage_nodes = Vec::from_iter((0..8).map(|index| format!("storage-{index}")));
    storage_nodes.iter().for_each(|name| cluster.pause_process(name));
    rustix::fs::fadvise(&holder, 0, None, rustix::fs::Advice::WillNeed).unwrap();
    close_file(holder).unwrap();
    let resume_nodes = || {
        thread::sleep(std::time::Duration::from_millis(1500));
        storage_nodes.iter().for_each(|name| cluster.resume_process(name));
    };
    run_concurrently(|| contender.try_lock(), resume_nodes).0.unwrap();
}

#[test]
fn each_of_300_waiters_gets_the_lock_with_a_few_requests() {
    const WAITER_COUNT: usize = 300;
    let cluster = TestCluster::start();
    let paths = cluster.get_mounts().map(|mount| mount.join("counter"));
    save_file(&paths[0], 0u64.to_le_bytes()).unwrap();
    let holder = open_read_write(&paths[0]);
    holder.lock().unwrap();
    let files = Vec::from_iter((0..WAITER_COUNT).map(|index| open_read_write(&paths[index % 2])));
    thread::scope(|scope| {
        for file in &files {
            scope.spawn(move || {
                file.lock().unwrap();
                let mut bytes = [0; 8];
                file.read_exact_at(&mut bytes, 0).unwrap();
                file.write_all_at(&(u64::from_le_bytes(bytes) + 1).to_le_bytes(), 0).unwrap();
                file.unlock().unwrap();
            });
        }
        holder.unlock().unwrap();
    });
    holder.lock().unwrap();
    assert_eq!(fs::read(&paths[0]).unwrap(), (WAITER_COUNT as u64).to_le_bytes());
    let request_count =
        count_lock_requests(&cluster, "mount-0") + count_lock_requests(&cluster, "mount-1");
    assert!((2..=3 * WAITER_COUNT).contains(&request_count), "{request_count} requests");
}

fn count_lock_requests(cluster: &TestCluster, mount: &str) -> usize {
    cluster.read_metric(mount, "stripefold_client_lock_requests_total") as usize
}

/// A page of counters in a shared mapping.
struct CounterPage(*mut AtomicU64);

impl CounterPage {
    fn map_file(file: &File) -> Self {
        let (address, protection) = (std::ptr::null_mut(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the kernel chooses the address, and the page is only accessed through atomics.
        Self(
            unsafe { rustix::mm::mmap(address, 4096, protection, MapFlags::SHARED, file, 0) }
                .unwrap()
                .cast(),
        )
    }

    fn increment_counter(&self, index: usize) {
        assert!(index < 512);
        // SAFETY: the counter is within the page, which stays mapped until the drop.
        unsafe { &*self.0.add(index) }.fetch_add(1, SeqCst);
    }

    fn sync_page(&self) -> io::Result<()> {
        // SAFETY: the page is mapped.
        Ok(unsafe { rustix::mm::msync(self.0.cast(), 4096, MsyncFlags::SYNC) }?)
    }
}

impl Drop for CounterPage {
    fn drop(&mut self) {
        // SAFETY: no reference into the page outlives a method.
        unsafe { rustix::mm::munmap(self.0.cast(), 4096) }.unwrap();
    }
}

#[test]
fn mapped_counter_under_one_lock_is_exact_without_msync() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    let kinds: [fn(&File, i32) -> io::Result<()>; 2] = [
        |file, lock_type| if lock_type == F_UNLCK { file.unlock() } else { file.lock() },
        |file, lock_type| control_lock(file, F_OFD_SETLKW, lock_type, 0..8).map(drop),
    ];
    for (index, set_lock) in kinds.into_iter().enumerate() {
        let name = index.to_string();
        save_file(a.join(&name), [0; 4096]).unwrap();
        let count = |mount: &Path| {
            let file = open_read_write(mount.join(&name));
            let page = CounterPage::map_file(&file);
            for _ in 0..100 {
                set_lock(&file, F_WRLCK).unwrap();
                page.increment_counter(0);
                thread::sleep(std::time::Duration::from_millis(1));
                set_lock(&file, F_UNLCK).unwrap();
            }
            close_file(file).unwrap();
        };
        run_concurrently(|| count(&a), || count(&b));
        assert_eq!(
            fs::read(b.join(&name)).unwrap()[..8],
            200u64.to_le_bytes(),
            "lock kind {index}"
        );
    }
}

#[test]
fn stores_to_one_page_under_different_locks_fail_on_the_second_mount() {
    let cluster = TestCluster::start();
    let paths = cluster.get_mounts().map(|mount| mount.join("file"));
    save_file(&paths[0], [0; 4096]).unwrap();
    let files = paths.each_ref().map(open_read_write);
    for (file, range) in files.iter().zip([0..8, 8..16]) {
        control_lock(file, F_OFD_SETLK, F_WRLCK, range).unwrap();
    }
    let [first, second] = files.each_ref().map(CounterPage::map_file);
    first.increment_counter(0);
    second.increment_counter(1);
    first.sync_page().unwrap();
    assert_errno(second.sync_page(), libc::EIO);
    assert_eq!(fs::read(&paths[1]).unwrap()[..16], 1u128.to_le_bytes());
}

struct SqliteConnection(Child, BufReader<ChildStdout>);

impl SqliteConnection {
    fn open_database(mount: &Path, name: &str) -> Self {
        let mut command =
            build_shell_command(mount, &format!("sqlite3 -cmd '.timeout 2000' {name} 2>&1"));
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let output = BufReader::new(child.stdout.take().unwrap());
        Self(child, output)
    }

    /// Returns whether the row was committed.
    fn insert_row(&mut self) -> bool {
        writeln!(self.0.stdin.as_ref().unwrap(), "insert into log values(1);\n.print done")
            .unwrap();
        (&mut self.1).lines().take_while(|line| line.as_ref().unwrap() != "done").count() == 0
    }
}

impl Drop for SqliteConnection {
    fn drop(&mut self) {
        self.0.wait().unwrap();
    }
}

#[test]
#[should_panic(expected = "the second mount was refused")]
fn known_issue_sqlite_with_a_write_ahead_log_is_used_on_two_mounts() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    run_script(&a, "sqlite3 db 'pragma journal_mode = wal; create table log(n)'");
    let [mut first, mut second] =
        [&a, &b].map(|mount| SqliteConnection::open_database(mount, "db"));
    assert!(first.insert_row());
    assert!(second.insert_row(), "the second mount was refused");
}

#[test]
fn sqlite_with_a_write_ahead_log_on_two_mounts_loses_no_commit() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    for (name, has_first_user) in [("sequential", true), ("simultaneous", false)] {
        run_script(&a, &format!("sqlite3 {name} 'pragma journal_mode = wal; create table log(n)'"));
        let [mut first, mut second] =
            [&a, &b].map(|mount| SqliteConnection::open_database(mount, name));
        let mut commit_count = usize::from(has_first_user && first.insert_row());
        for _ in 0..3 {
            let results = run_concurrently(|| first.insert_row(), || second.insert_row());
            assert!(results.0 || results.1, "both mounts were refused");
            commit_count += usize::from(results.0) + usize::from(results.1);
        }
        drop((first, second));
        for mount in [&a, &b] {
            assert!(SqliteConnection::open_database(mount, name).insert_row());
        }
        let query = format!("sqlite3 {name} 'pragma integrity_check; select count(*) from log'");
        assert_eq!(run_script(&a, &query), format!("ok\n{}", commit_count + 2));
    }
}
