//! Close-to-open consistency of data and names between two mounts.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::{Duration, Instant};

use super::support::*;
use crate::harness::{TestCluster, wait_until};

/// Runs `scenario` with a new directory as each mount sees it: first in fresh directories, which
/// are leased, and then repeatedly in one directory, which loses its leases.
fn run_leased_and_unleased(repeat_count: usize, scenario: impl Fn(&Path, &Path, usize)) {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    for round in 0..repeat_count {
        let directory = round.min(10).to_string();
        fs::create_dir_all(a.join(&directory)).unwrap();
        scenario(&a.join(&directory), &b.join(&directory), round);
    }
}

#[test]
fn open_sees_a_file_that_was_grown_shrunk_or_rewritten() {
    run_leased_and_unleased(60, |a, b, round| {
        let name = format!("file-{round}");
        let old_content = generate_content(round, 20_000);
        let new_content = generate_content(round + 1, [20_000, 50_001, 3][round % 3]);
        save_file(a.join(&name), &old_content).unwrap();
        let read = || assert!(fs::read(b.join(&name)).unwrap() == old_content);
        if round < 10 {
            warm_caches(read)
        } else {
            read()
        }

        let mut file = open_read_write(a.join(&name));
        file.write_all(&new_content).unwrap();
        if new_content.len() < old_content.len() {
            file.set_len(new_content.len() as u64).unwrap();
        }
        close_file(file).unwrap();
        assert!(fs::read(b.join(&name)).unwrap() == new_content, "stale content in round {round}");
        assert_eq!(fs::metadata(b.join(&name)).unwrap().len(), new_content.len() as u64);
    });
}

#[test]
fn cached_absence_does_not_hide_a_new_file() {
    run_leased_and_unleased(100, |a, b, round| {
        let name = format!("gen-{round}.h");
        let stat = || assert_errno(fs::metadata(b.join(&name)), libc::ENOENT);
        if round < 10 {
            warm_caches(stat)
        } else {
            stat()
        }
        save_file(a.join(&name), &name).unwrap();
        assert_eq!(fs::read_to_string(b.join(&name)).unwrap(), name);
    });
}

#[test]
fn cached_names_and_attributes_follow_the_other_mount() {
    run_leased_and_unleased(14, |a, b, round| {
        save_file(a.join("file"), "1").unwrap();
        let get_mode = || fs::metadata(b.join("file")).unwrap().mode() & 0o777;
        warm_caches(|| {
            assert_eq!((list_names(b), get_mode() & 0o600), (vec!["file".into()], 0o600))
        });
        match round % 3 {
            0 => {
                fs::set_permissions(a.join("file"), PermissionsExt::from_mode(0o701)).unwrap();
                assert_eq!(get_mode(), 0o701);
            }
            1 => {
                fs::rename(a.join("file"), a.join("renamed")).unwrap();
                assert_errno(fs::metadata(b.join("file")), libc::ENOENT);
                assert_eq!(list_names(b), ["renamed"]);
                fs::rename(b.join("renamed"), b.join("file")).unwrap();
            }
            _ => {
                save_file(a.join("replacement"), "22").unwrap();
                fs::rename(a.join("replacement"), a.join("file")).unwrap();
                assert_eq!(fs::read(b.join("file")).unwrap(), b"22");
            }
        }
        fs::remove_file(a.join("file")).unwrap();
        assert_errno(File::open(b.join("file")), libc::ENOENT);
    });
}

#[test]
fn name_that_a_rename_moved_between_directories_is_invalidated() {
    run_leased_and_unleased(14, |a, b, round| {
        let source = a.join(format!("../source-{round}"));
        fs::create_dir(&source).unwrap();
        save_file(source.join("file"), "old").unwrap();
        warm_caches(|| assert!(source.join("file").exists()));
        fs::rename(source.join("file"), a.join("file")).unwrap();
        save_file(b.join("replacement"), "newer").unwrap();
        fs::rename(b.join("replacement"), b.join("file")).unwrap();
        assert_eq!(fs::read_to_string(a.join("file")).unwrap(), "newer");
    });
}

#[test]
fn follower_of_a_growing_file_sees_a_prefix() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    let content = generate_content(1, 300_000);
    let mut writer = File::options().append(true).create(true).open(a.join("log")).unwrap();
    let follower = Mutex::new((File::open(b.join("log")).unwrap(), Vec::new()));
    let follow = || {
        let (file, received) = &mut *follower.lock().unwrap();
        file.read_to_end(received).unwrap();
        assert!(content.starts_with(received), "follower read wrong bytes");
        assert!(content.starts_with(&fs::read(b.join("log")).unwrap()), "reader read wrong bytes");
        received.len()
    };
    repeat_during(
        1,
        |_, _| _ = follow(),
        || {
            for (index, chunk) in content.chunks(1009).enumerate() {
                writer.write_all(chunk).unwrap();
                if index < 150 && index % 7 == 0 {
                    writer.sync_data().unwrap();
                }
                thread::sleep(Duration::from_millis(8));
            }
            close_file(writer).unwrap();
        },
    );
    assert_eq!(follow(), content.len());
}

#[test]
fn read_ends_at_the_remote_truncation_of_a_file_that_is_being_written() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("file"));
    let file = File::create(&a).unwrap();
    let write = |_, _| file.write_all_at(b"x", 0).unwrap();
    repeat_during(2, write, || {
        for length in [20_000, 10].repeat(30) {
            let (mut remote_file, expected) = (open_read_write(&b), vec![b'x'; length]);
            remote_file.write_all(&expected).unwrap();
            remote_file.set_len(length as u64).unwrap();
            close_file(remote_file).unwrap();
            let mut buffer = [0; 30_000];
            let read_length = rustix::io::read(File::open(&a).unwrap(), &mut buffer).unwrap();
            assert!(buffer[..read_length] == expected, "read {read_length} of {length} bytes");
        }
    });
}

#[test]
fn concurrent_readers_of_a_growing_file_see_neither_padding_nor_an_old_size() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    let saved_length = std::sync::atomic::AtomicUsize::new(0);
    let order = std::sync::atomic::Ordering::SeqCst;
    save_file(a.join("log"), b"").unwrap();
    let read = |_, _| {
        let min_length = saved_length.load(order);
        let mut data = vec![0; 1 << 20];
        let length = File::open(b.join("log")).unwrap().read(&mut data).unwrap();
        assert!(length >= min_length, "read {length} of {min_length} saved bytes");
        assert!(!data[..length].contains(&0), "read zeros in {length} bytes");
    };
    repeat_during(4, read, || {
        for mount in [&a, &a, &b].into_iter().cycle().take(1000) {
            let mut file = File::options().append(true).open(mount.join("log")).unwrap();
            file.write_all(&[1; 100]).unwrap();
            close_file(file).unwrap();
            saved_length.fetch_add(100, order);
        }
    });
}

#[test]
fn direct_writes_replace_cached_pages() {
    let cluster = TestCluster::configure().with_mounts(1).start();
    let path = cluster.get_mountpoint(0).join("log");
    let mut expected = vec![1; 100];
    save_file(&path, &expected).unwrap();
    for value in 2..30 {
        warm_caches(|| assert_eq!(fs::read(&path).unwrap(), expected));
        let mut file = File::options().append(true).open(&path).unwrap();
        file.write_all(&[value; 10]).unwrap();
        expected.extend([value; 10]);
        assert_eq!(fs::read(&path).unwrap(), expected);

        // The handle stays direct without O_APPEND.
        rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::empty()).unwrap();
        rustix::io::pwrite(&file, &[value], 0).unwrap();
        expected[0] = value;
        assert_eq!(fs::read(&path).unwrap(), expected);
    }

    // A page that a buffered write has filled, without a READ.
    let direct_file = File::create(&path).unwrap();
    let buffered_file = File::options().read(true).write(true).open(&path).unwrap();
    rustix::io::pwrite(&buffered_file, &[1; 4096], 0).unwrap();
    rustix::io::pwrite(&direct_file, &[2], 0).unwrap();
    let mut bytes = [0; 2];
    rustix::io::pread(&buffered_file, &mut bytes, 0).unwrap();
    assert_eq!(bytes, [2, 1]);
}

#[test]
fn alternating_appends_stay_in_order() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    let script =
        r#"for ((i = 0; i < 2000; i += 2)); do echo $i >> log; echo $((i + 1)) >> "$B/log"; done"#;
    capture_output(build_shell_command(&a, script).env("B", &b));
    let expected: String = (0..2000).map(|line| format!("{line}\n")).collect();
    for mount in [a, b] {
        assert!(fs::read_to_string(mount.join("log")).unwrap() == expected);
    }
}

#[test]
fn concurrent_appends_are_atomic() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    const RECORD_LENGTH: usize = 3001;
    let append = |mount: &Path, byte: u8| {
        let mut file = File::options().append(true).create(true).open(mount.join("log")).unwrap();
        for index in 0..300 {
            file.write_all(&[byte; RECORD_LENGTH]).unwrap();
            if index % 7 == 0 {
                file.sync_data().unwrap();
            }
        }
        close_file(file).unwrap();
    };
    run_concurrently(|| append(&a, b'a'), || append(&b, b'b'));
    let content = fs::read(a.join("log")).unwrap();
    assert_eq!(content.len(), 600 * RECORD_LENGTH);
    for byte in [b'a', b'b'] {
        let records = content.chunks(RECORD_LENGTH);
        assert_eq!(records.filter(|record| *record == [byte; RECORD_LENGTH]).count(), 300);
    }
}

#[test]
fn append_flags_of_pwritev2_override_the_descriptor_needs_linux_6_9() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("log"));
    let write_at_start = |file: &File, data: &[u8], flags: i32| {
        let flags = rustix::io::ReadWriteFlags::from_bits_retain(flags as u32);
        rustix::io::pwritev2(file, &[std::io::IoSlice::new(data)], 0, flags).unwrap();
    };
    let (mut first, second) = (File::create(&a).unwrap(), open_read_write(&b));
    first.write_all(b"head ").unwrap();
    first.sync_all().unwrap();
    // Neither kernel has the size that the file has at the commit.
    write_at_start(&first, b"line ", libc::RWF_APPEND);
    write_at_start(&second, b"line ", libc::RWF_APPEND);
    [second, first].into_iter().try_for_each(close_file).unwrap();
    write_at_start(&File::options().append(true).open(&b).unwrap(), b"HEAD", libc::RWF_NOAPPEND);
    assert_eq!(fs::read_to_string(a).unwrap(), "HEAD line line ");
}

#[test]
fn reader_of_a_replaced_file_sees_one_whole_version() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    let build_version = |version: usize| vec![version as u8; 500 + version * 97];
    save_file(a.join("f"), build_version(0)).unwrap();
    let read_version = || {
        let content = fs::read(b.join("f")).unwrap();
        assert!(content == build_version(content[0].into()), "read mixed versions");
        usize::from(content[0])
    };
    repeat_during(
        2,
        |_, _| _ = read_version(),
        || {
            for version in 1..250 {
                save_file(a.join("temporary"), build_version(version)).unwrap();
                fs::rename(a.join("temporary"), a.join("f")).unwrap();
                assert_eq!(read_version(), version);
            }
        },
    );
}

#[test]
fn crossing_directory_moves_do_not_form_a_cycle() {
    let cluster = TestCluster::start();
    let mounts = cluster.get_mounts();
    for round in 0..25 {
        let [a, b] = mounts.each_ref().map(|mount| mount.join(round.to_string()));
        fs::create_dir_all(a.join("a/c")).unwrap();
        fs::create_dir_all(a.join("b/d/e")).unwrap();
        let results = run_concurrently(
            || fs::rename(a.join("a"), a.join("b/d/e/a")),
            || fs::rename(b.join("b/d"), b.join("a/c/d")),
        );
        assert!(results.0.is_err() || results.1.is_err(), "both moves succeeded");
        for root in [a, b] {
            let names = run_script(&root, "find . -mindepth 1 -printf '%f\\n' | sort | xargs");
            assert_eq!(names, "a b c d e", "results: {results:?}");
        }
    }
}

#[test]
fn create_that_races_with_removal_of_its_directory_stays_reachable() {
    let cluster = TestCluster::configure().with_setting("directory_split_entries=4").start();
    let [a, b] = cluster.get_mounts();
    for round in 0..40 {
        let (directory, empty) = (format!("d{round}"), format!("empty{round}"));
        fs::create_dir(a.join(&directory)).unwrap();
        fs::create_dir(a.join(&empty)).unwrap();
        if round % 4 < 2 {
            run_script(&a.join(&directory), "touch {1..12}; rm {1..12}");
        }
        let (creation, removal) = run_concurrently(
            || save_file(a.join(&directory).join("f"), "content"),
            || match round % 2 {
                0 => fs::remove_dir(b.join(&directory)),
                _ => fs::rename(b.join(&empty), b.join(&directory)),
            },
        );
        if let Err(error) = &removal {
            assert_eq!(error.kind(), ErrorKind::DirectoryNotEmpty);
        }
        match creation {
            Ok(()) => assert_eq!(fs::read(b.join(&directory).join("f")).unwrap(), b"content"),
            Err(error) => {
                assert!(removal.is_ok() && error.kind() == ErrorKind::NotFound, "{error}")
            }
        }
    }
}

#[test]
fn racing_creates_of_one_name_respect_o_excl() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    for round in 0..50 {
        let name = format!("exclusive-{round}");
        let results = run_concurrently(
            || File::create_new(a.join(&name)),
            || File::create_new(b.join(&name)),
        );
        assert_errno(if results.0.is_ok() { results.1 } else { results.0 }, libc::EEXIST);

        let create = |mount: &Path| File::create(mount.join(round.to_string()))?.metadata();
        let results = run_concurrently(|| create(&a), || create(&b));
        assert_eq!(results.0.unwrap().ino(), results.1.unwrap().ino());
    }
}

/// Each mount's create holds the directory lock that the other mount's revocation needs.
#[test]
fn two_mounts_create_in_one_leased_directory() {
    let cluster = TestCluster::start();
    let mounts = cluster.get_mounts();
    for round in 0..4 {
        let directories = mounts.each_ref().map(|mount| mount.join(round.to_string()));
        fs::create_dir(&directories[0]).unwrap();
        let [a, b] = &directories;
        warm_caches(|| assert!(!a.join("b").exists() && !b.join("a").exists()));
        let start = Instant::now();
        let results =
            run_concurrently(|| save_file(a.join("a"), "a"), || save_file(b.join("b"), "b"));
        eprintln!("both creates returned after {:?}", start.elapsed());
        results.0.and(results.1).unwrap();
        assert_eq!([a.join("b"), b.join("a")].map(|path| fs::read(path).unwrap()), [b"b", b"a"]);
    }
}

#[test]
fn revocation_keeps_the_working_directory_and_submounts_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    // The private mount namespace removes the submount when the script ends.
    let script = r#"
        mkdir -p tree/cwd tree/submount
        mount -t tmpfs tmpfs tree/submount
        touch tree/submount/marker
        cd tree/cwd
        for round in 1 2 3; do
            for i in 1 2 3; do ls "$A/tree/cwd" "$A/tree/submount" > /dev/null; sleep 0.05; done
            touch "$B/tree/b$round" & touch "$A/tree/a$round"; wait $!
            test "$(/bin/pwd -P)" = "$A/tree/cwd"
            test -e "$A/tree/submount/marker"
        done"#;
    let mut command = build_shell_command(&a, r#"unshare --mount bash -euc "$SCRIPT""#);
    capture_output(command.env("SCRIPT", script).env("A", &a).env("B", &b));
}

#[test]
fn open_file_outlives_its_unlink_on_another_mount() {
    let cluster = TestCluster::configure().with_setting("garbage_retention=2s").start();
    let [a, b] = cluster.get_mounts();
    let content = generate_content(3, 3 << 20);
    for name in ["unlinked", "replaced", "replacement"] {
        save_file(a.join(name), &content).unwrap();
    }
    let files = ["unlinked", "replaced"].map(|name| open_read_write(b.join(name)));
    fs::remove_file(a.join("unlinked")).unwrap();
    fs::rename(a.join("replacement"), a.join("replaced")).unwrap();
    thread::sleep(Duration::from_secs(7));
    for mut file in files {
        let mut received = Vec::new();
        file.read_to_end(&mut received).unwrap();
        assert!(received == content);
        file.write_all(b"tail").unwrap();
        file.sync_all().unwrap();
        let metadata = file.metadata().unwrap();
        assert_eq!((metadata.nlink(), metadata.len()), (0, content.len() as u64 + 4));
        close_file(file).unwrap();
    }
}

#[test]
fn warm_tree_is_served_without_server_requests() {
    let cluster = TestCluster::configure().with_setting("lease_term=30s").start();
    let [a, b] = cluster.get_mounts();
    run_script(&a, "mkdir -p x/y; cd x/y; for i in {0..19}; do seq 5000 > $i; done; ln -s 0 link");
    let access_tree = || {
        for name in (0..20).map(|index| index.to_string()).chain(["link".into()]) {
            let path = b.join("x/y").join(&name);
            assert_eq!(fs::metadata(&path).unwrap().len(), fs::read(&path).unwrap().len() as u64);
            assert!(!b.join("x").join(name).exists());
        }
    };
    let count_requests = || {
        let count = |filter: &str| {
            cluster.read_metric("mount-1", &format!("stripefold_rpc_client_requests_total{filter}"))
        };
        let periodic_methods = ["RenewSessions", "Poll", "Ping", "GetClusterMap"];
        count("") - periodic_methods.iter().map(|m| count(&format!("{{method=\"{m}"))).sum::<f64>()
    };
    // A directory gets a lease only after it has been unchanged for a while.
    wait_until("100 passes over the tree send no request", || {
        access_tree();
        let request_count = count_requests();
        assert!(request_count > 0.0);
        (0..100).for_each(|_| access_tree());
        count_requests() == request_count
    });
}

#[test]
fn open_for_writing_does_not_query_the_names_of_a_linked_file() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    run_script(&a, "touch file; ln file link");
    close_file(open_read_write(b.join("file"))).unwrap();
    let metric = "stripefold_rpc_client_requests_total{method=\"GetNameCounts";
    assert_eq!(cluster.read_metric("mount-1", metric), 0.0);
    run_script(&b, "echo text >> file");
    assert!(cluster.read_metric("mount-1", metric) > 0.0);
}

#[test]
fn concurrent_readers_never_see_an_older_version_than_the_last_close() {
    const DIRECTORY_COUNT: usize = 24;
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    // Every third version is longer than its predecessor.
    let build_version = |version: usize| vec![version as u8; 6000 + version / 3 * 1000];
    let closed_versions = [const { AtomicUsize::new(0) }; DIRECTORY_COUNT];
    for index in 0..DIRECTORY_COUNT {
        fs::create_dir(a.join(index.to_string())).unwrap();
        save_file(a.join(format!("{index}/file")), build_version(0)).unwrap();
    }
    let written_index = AtomicUsize::new(0);
    let read = |_, iteration: usize| {
        // The next directory gets a lease before its change, and the current one is read during it.
        let index = (written_index.load(SeqCst) + iteration % 3) % DIRECTORY_COUNT;
        let closed_version = closed_versions[index].load(SeqCst);
        let content = fs::read(b.join(format!("{index}/file"))).unwrap();
        let oldest_version = usize::from(*content.iter().min().unwrap());
        assert!(oldest_version >= closed_version, "read {oldest_version} after {closed_version}");
        assert!(content.len() >= build_version(closed_version).len(), "read a stale size");
    };
    repeat_during(4, read, || {
        for step in 0..DIRECTORY_COUNT * 6 {
            let (index, version) = (step % DIRECTORY_COUNT, step / DIRECTORY_COUNT + 1);
            let path = a.join(format!("{index}/file"));
            written_index.store(index, SeqCst);
            thread::sleep(Duration::from_millis(30));
            let written_path = path.with_extension(if index % 3 == 0 { "next" } else { "" });
            let mut file = open_read_write(&written_path);
            file.write_all(&build_version(version)).unwrap();
            close_file(file).unwrap();
            fs::rename(written_path, path).unwrap();
            closed_versions[index].store(version, SeqCst);
            thread::sleep(Duration::from_millis(10));
        }
    });
}

#[test]
fn end_of_a_file_follows_a_remote_truncation_while_others_call_stat() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("file"));
    let (file, remote_file) = (open_read_write(&a), open_read_write(&b));
    let read_end = |round: usize| match round % 3 {
        0 => rustix::fs::seek(&file, rustix::fs::SeekFrom::End(0)).unwrap() as usize,
        1 => splice_file(&File::open(&a).unwrap()).len(),
        _ => {
            rustix::fs::flock(&file, rustix::fs::FlockOperation::LockShared).unwrap();
            splice_file(&file).len()
        }
    };
    repeat_during(
        2,
        |_, _| _ = fs::metadata(&a).unwrap(),
        || {
            for round in 0..30 {
                for length in [20_000, 1000] {
                    remote_file.write_all_at(&vec![1; length], 0).unwrap();
                    remote_file.set_len(length as u64).unwrap();
                    assert_eq!(read_end(round), length, "round {round}");
                }
            }
        },
    );
}

/// Reads through the page cache, without a revalidation.
fn splice_file(file: &File) -> Vec<u8> {
    let (mut reader, writer) = std::io::pipe().unwrap();
    rustix::fs::sendfile(writer, file, Some(&mut 0), 32 << 10).unwrap();
    let mut data = Vec::new();
    reader.read_to_end(&mut data).unwrap();
    data
}

#[test]
fn sendfile_is_current_after_a_read_through_a_direct_descriptor() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("file"));
    save_file(&b, [0]).unwrap();
    let file = File::options().read(true).append(true).open(&a).unwrap();
    for value in 1..10 {
        save_file(&b, vec![value; value.into()]).unwrap();
        file.read_exact_at(&mut [0], 0).unwrap();
        assert_eq!(splice_file(&file), vec![value; value.into()]);
    }
}

#[test]
#[should_panic(expected = "wrong position")]
fn known_issue_position_after_an_append_includes_the_appends_of_other_mounts() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("log"));
    let mut file = File::options().append(true).create(true).open(a).unwrap();
    save_file(b, b"first").unwrap();
    file.write_all(b"second").unwrap();
    assert_eq!(rustix::fs::tell(&file).unwrap(), 11, "wrong position");
}

#[test]
#[should_panic(expected = "stale sendfile")]
fn known_issue_sendfile_of_an_open_descriptor_sees_the_close_of_another_mount_at_once() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("file"));
    save_file(&b, [0]).unwrap();
    let file = File::open(a).unwrap();
    for value in 1..100 {
        save_file(&b, [value]).unwrap();
        assert_eq!(splice_file(&file), [value], "stale sendfile");
    }
}

/// Without file handles, a helper needs a name for the file. `isolation` runs it so.
#[test]
fn read_of_a_shrunken_file_does_not_wait_for_its_rename_in_the_root() {
    let cluster =
        TestCluster::configure().with_mounts(1).with_setting("request_timeout=60s").start();
    let paths = ["file", "other"].map(|name| cluster.get_mountpoint(0).join(name));
    let writer = File::create(&paths[0]).unwrap();
    let reader = File::open(&paths[0]).unwrap();
    let access_file = |thread_index, iteration: usize| {
        let start = std::time::Instant::now();
        match thread_index {
            0 => _ = reader.read_at(&mut [0; 1 << 16], 0).unwrap(),
            _ => fs::rename(&paths[iteration % 2], &paths[1 - iteration % 2]).unwrap(),
        }
        assert!(start.elapsed().as_secs() < 50, "a request has timed out");
    };
    repeat_during(2, access_file, || {
        for round in 0..300 {
            writer.set_len(0).unwrap();
            writer.write_all_at(&vec![1; 1 + round * 997 % 30_000], 0).unwrap();
            writer.sync_all().unwrap();
        }
    });
}

#[test]
fn read_during_remote_truncations_and_appends_returns_no_zeros() {
    let cluster = TestCluster::start();
    let [local, remote] = cluster.get_mounts().map(|mount| mount.join("log"));
    save_file(&local, [1; 100]).unwrap();
    let _reader = File::open(&local).unwrap();
    let writer = File::options().append(true).open(&remote).unwrap();
    let zero_count = Mutex::new(0);
    let use_file = |thread_index, _| match thread_index {
        0 => (&writer).write_all(&[1]).and_then(|()| writer.sync_all()).unwrap(),
        1 | 2 => _ = fs::metadata(&local).unwrap(),
        _ if fs::read(&local).unwrap().contains(&0) => *zero_count.lock().unwrap() += 1,
        _ => {}
    };
    repeat_during(6, use_file, || {
        for _ in 0..1500 {
            writer.set_len(100).unwrap();
            thread::sleep(Duration::from_millis(5));
        }
    });
    let zero_count = zero_count.into_inner().unwrap();
    assert_eq!(zero_count, 0, "reads with zeros");
}
