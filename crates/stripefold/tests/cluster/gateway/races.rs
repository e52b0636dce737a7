//! Requests whose file or directory changes while they run.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};

use super::failures::start_upload;
use super::{Fixture, set_mode};
use crate::harness::{TestCluster, generate_bytes, wait_until};

const ROUND_COUNT: u32 = 30;

fn get_mode(path: &Path) -> u32 {
    path.metadata().unwrap().mode() & 0o777
}

/// Replaces `bucket/file` with `If-Match` in each round, and calls `change_file` at a different time
/// of the request. `check_round` gets its result and the status of the request.
fn race_with_conditional_uploads<T>(
    fixture: &Fixture,
    change_file: impl Fn(&Path) -> T,
    check_round: impl Fn(&Path, T, u16),
) {
    let (gateway, path) = (fixture.start_gateway(&[]), fixture.root.join("bucket/file"));
    let mut delay = Duration::MAX;
    for _ in 0..ROUND_COUNT {
        fs::write(&path, "old").unwrap();
        set_mode(&path, 0o644);
        let response = gateway.send_http("owner", "HEAD /bucket/file", b"");
        let request = format!("PUT /bucket/file\nIf-Match: {}", response.get_header("etag"));
        let start_time = Instant::now();
        let (result, status) = std::thread::scope(|scope| {
            let upload = scope.spawn(|| gateway.send_http("owner", &request, b"new").status);
            while !upload.is_finished() && start_time.elapsed() < delay {
                std::thread::sleep(Duration::from_micros(200));
            }
            delay = start_time.elapsed();
            (change_file(&path), upload.join().unwrap())
        });
        assert!([200, 412].contains(&status), "status {status}");
        // The delays move from the end of the request toward its start.
        delay = delay.mul_f64(0.93);
        check_round(&path, result, status);
    }
}

#[test]
fn upload_with_if_match_does_not_recreate_a_deleted_object() {
    let fixture = Fixture::start();
    race_with_conditional_uploads(
        &fixture,
        |path| fs::remove_file(path).unwrap(),
        |path, (), status| assert!(!path.exists(), "the object exists after status {status}"),
    );
    let gateway = fixture.start_gateway(&[]);
    gateway.send_http("owner", "PUT /bucket/file", b"old").expect_status(201);
    gateway.send_http("owner", "PUT /bucket/file\nIf-Match: *", b"new").expect_status(200);
    assert_eq!(fs::read(fixture.root.join("bucket/file")).unwrap(), b"new");
    assert_eq!(fixture.list_names(".stripefold-uploads"), [""; 0]);
}

#[test]
fn upload_with_if_match_does_not_replace_a_file_that_was_just_written() {
    let write_file = |path: &Path| {
        let file = fs::File::options().write(true).open(path).unwrap();
        let inode = file.metadata().unwrap().ino();
        let result = file.write_all_at(b"mount", 0).and_then(|()| file.sync_all());
        result.is_ok() && path.metadata().unwrap().ino() == inode
    };
    race_with_conditional_uploads(&Fixture::start(), write_file, |path, is_written, _| {
        assert!(!is_written || fs::read(path).unwrap() == b"mount", "the write is lost");
    });
}

#[test]
fn upload_keeps_a_chmod_just_before_its_rename() {
    let restrict_file = |path: &Path| {
        let inode = path.metadata().unwrap().ino();
        set_mode(path, 0o600);
        path.metadata().unwrap().ino() == inode
    };
    race_with_conditional_uploads(&Fixture::start(), restrict_file, |path, is_changed, status| {
        assert_eq!(status, 200, "a chmod has failed the precondition");
        assert!(!is_changed || get_mode(path) == 0o600, "the chmod is lost");
    });
}

#[test]
fn upload_keeps_a_change_of_the_acl_just_before_its_rename() {
    const NAME: &str = "system.posix_acl_access";
    // Mode 644, and no access for user 61002. Each entry has a tag, permissions and an id.
    let entries: [u64; 5] = [6 << 16 | 1, 61002 << 32 | 2, 4 << 16 | 4, 4 << 16 | 16, 4 << 16 | 32];
    let acl = [&2u32.to_le_bytes(), entries.map(u64::to_le_bytes).as_flattened()].concat();
    let deny_user = |path: &Path| {
        let inode = path.metadata().unwrap().ino();
        rustix::fs::setxattr(path, NAME, &acl, rustix::fs::XattrFlags::empty()).unwrap();
        path.metadata().unwrap().ino() == inode
    };
    race_with_conditional_uploads(&Fixture::start(), deny_user, |path, is_changed, status| {
        assert_eq!(status, 200, "an ACL has failed the precondition");
        let has_acl = rustix::fs::getxattr(path, NAME, &mut [0; 64]).is_ok();
        assert!(!is_changed || has_acl, "the ACL is lost");
        fs::remove_file(path).unwrap();
    });
}

#[test]
fn upload_keeps_a_chmod_during_its_body() {
    let fixture = Fixture::start();
    let (gateway, path) = (fixture.start_gateway(&[]), fixture.root.join("bucket/file"));
    fs::write(&path, "old").unwrap();
    set_mode(&path, 0o644);
    let mut stream = start_upload(&gateway, "/bucket/file", b"secret");
    set_mode(&path, 0o600);
    stream.write_all(b"t").unwrap();
    assert_eq!(BufReader::new(stream).lines().next().unwrap().unwrap(), "HTTP/1.1 200 OK");
    assert_eq!((get_mode(&path), fs::read(&path).unwrap()), (0o600, b"secret".into()));
    gateway.send_http("bob", "GET /bucket/file", b"").expect_status(403);
}

#[test]
fn upload_recreates_a_directory_that_is_removed_meanwhile() {
    let fixture = Fixture::start();
    let (gateway, directory) = (fixture.start_gateway(&[]), fixture.root.join("bucket/a"));
    for round in 0..ROUND_COUNT {
        let request = "PUT /bucket/a/b/file";
        let content = vec![1; if round.is_multiple_of(2) { 1 } else { 300 << 10 }];
        std::thread::scope(|scope| {
            let upload = scope.spawn(|| gateway.send_http("owner", request, &content));
            // Fewer removals than the gateway's attempts, so that no upload may fail.
            let mut removal_count = 0;
            while !upload.is_finished() && removal_count < 8 {
                let paths = [&directory.join("b"), &directory];
                removal_count += paths.iter().filter(|path| fs::remove_dir(path).is_ok()).count();
            }
            upload.join().unwrap().expect_status(201);
        });
        assert!(fs::read(directory.join("b/file")).unwrap() == content);
        fs::remove_file(directory.join("b/file")).unwrap();
    }
}

/// Follows a log with `old_content`, which is truncated and gets `new_content` between two polls.
/// Returns what the gateway sends after the last byte of `old_content`.
fn follow_rewritten_log(old_content: &[u8], new_content: &[u8]) -> String {
    let fixture = Fixture::start_with(TestCluster::configure().with_setting("lease_term=1s"));
    let (gateway, path) = (fixture.start_gateway(&[]), fixture.root.join("bucket/log"));
    fs::write(&path, old_content).unwrap();
    let mut command = gateway.create_curl_command("/bucket/log?follow=1");
    command.args(["--no-buffer", "--user", "owner:owner-secret"]).stdout(Stdio::piped());
    let mut curl = command.spawn().unwrap();
    curl.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    kill_process(Pid::from_child(&gateway.process), Signal::STOP).unwrap();
    fs::write(&path, new_content).unwrap();
    fs::remove_file(&path).unwrap();
    kill_process(Pid::from_child(&gateway.process), Signal::CONT).unwrap();
    let output = curl.wait_with_output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn follow_ends_when_a_log_is_rewritten_between_two_polls() {
    assert_eq!(follow_rewritten_log(b"first run\n", b"next line\nof the second run\n"), "");
}

#[test]
fn follow_ends_at_a_truncation_although_the_last_bytes_are_rewritten_identically() {
    let build_log = |header: &str, footer: &str| [header, &"\n".repeat(64 << 10), footer].concat();
    let (old_log, new_log) = (build_log("run 1", ""), build_log("run 2", "end"));
    assert_eq!(follow_rewritten_log(old_log.as_bytes(), new_log.as_bytes()), "");
}

#[test]
fn replacement_recreates_a_directory_that_is_removed_with_its_target() {
    let fixture = Fixture::start();
    let (gateway, path) = (fixture.start_gateway(&[]), fixture.root.join("bucket/a/file"));
    let send_upload = || gateway.send_http("owner", "PUT /bucket/a/file", b"old");
    // The first replacement creates the staging directory.
    send_upload();
    for _ in 0..ROUND_COUNT {
        send_upload();
        std::thread::scope(|scope| {
            let upload = scope.spawn(send_upload);
            while !upload.is_finished() && fixture.list_names(".stripefold-uploads").is_empty() {}
            fs::remove_file(&path).unwrap();
            drop(fs::remove_dir(path.parent().unwrap()));
            let status = upload.join().unwrap().status;
            assert!([200, 201].contains(&status), "status {status}");
        });
    }
}

#[test]
fn short_upload_resolves_its_directory_after_its_body() {
    let fixture = Fixture::start();
    let (gateway, directory) = (fixture.start_gateway(&[]), fixture.root.join("bucket/current"));
    let outside = fixture.cluster.get_mountpoint(0).join("outside");
    fs::create_dir(&directory).unwrap();
    let mut stream = start_upload(&gateway, "/bucket/current/file", b"ab");
    fs::rename(&directory, &outside).unwrap();
    stream.write_all(b"b").unwrap();
    assert_eq!(BufReader::new(stream).lines().next().unwrap().unwrap(), "HTTP/1.1 201 Created");
    assert!(!outside.join("file").exists(), "the file is outside the root");
    assert_eq!(fs::read(directory.join("file")).unwrap(), b"ab");
}

#[test]
fn disconnect_during_a_replacement_leaves_nothing_in_staging() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    gateway.send_http("owner", "PUT /bucket/file", b"old").expect_status(201);
    let mut delay = Duration::ZERO;
    for round in 0..2 * ROUND_COUNT {
        let mut stream = start_upload(&gateway, "/bucket/file", b"ab");
        let start_time = Instant::now();
        stream.write_all(b"b").unwrap();
        if round % 10 == 0 {
            stream.read_exact(&mut [0]).unwrap();
            delay = start_time.elapsed();
        } else {
            std::thread::sleep(delay * (round % 10) / 10);
        }
    }
    wait_until("staging is empty", || fixture.list_names(".stripefold-uploads").is_empty());
}

#[test]
fn download_fails_if_its_remaining_bytes_are_overwritten_but_not_after_an_append() {
    let fixture = Fixture::start();
    let (gateway, path) = (fixture.start_gateway(&[]), fixture.root.join("bucket/file"));
    // It exceeds the buffers of the sockets and the pipe.
    let content = generate_bytes(1, 48 << 20);
    fs::write(&path, &content).unwrap();
    for (offset, is_complete) in [(content.len(), true), (content.len() - 1000, false)] {
        let mut command = gateway.create_curl_command("/bucket/file");
        command.args(["--user", "owner:owner-secret"]).stdout(Stdio::piped());
        let mut curl = command.spawn().unwrap();
        curl.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        let file = fs::File::options().write(true).open(&path).unwrap();
        file.write_all_at(b"changed", offset as u64).unwrap();
        file.sync_all().unwrap();
        // The gateway's open file gets the new version.
        gateway.send_http("owner", "HEAD /bucket/file", b"").expect_status(200);
        let output = curl.wait_with_output().unwrap();
        assert!(content[1..].starts_with(&output.stdout), "the download mixes two versions");
        assert_eq!(output.status.success(), is_complete);
    }
}

/// The client reads `read_length` bytes between the append and the other changes of the shard.
fn check_download_of_an_appended_file(length: usize, read_length: usize) {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    let [path, other_path] = ["file", "other"].map(|name| fixture.root.join("bucket").join(name));
    let content = generate_bytes(1, length);
    fs::write(&other_path, "other").unwrap();
    fs::write(&path, &content).unwrap();
    let [file, other] =
        [path, other_path].map(|path| fs::File::options().write(true).open(path).unwrap());
    let mut command = gateway.create_curl_command("/bucket/file");
    let mut curl =
        command.args(["--user", "owner:owner-secret"]).stdout(Stdio::piped()).spawn().unwrap();
    curl.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    file.write_all_at(b"appended", content.len() as u64).unwrap();
    file.sync_all().unwrap();
    gateway.send_http("owner", "HEAD /bucket/file", b"").expect_status(200);
    curl.stdout.as_mut().unwrap().read_exact(&mut vec![0; read_length]).unwrap();
    (0..40_000).for_each(|index| other.write_all_at(b"x", 2 * index).unwrap());
    other.sync_all().unwrap();
    let output = curl.wait_with_output().unwrap();
    assert!(output.stdout == content[1 + read_length..], "{} bytes", output.stdout.len());
}

#[test]
fn download_of_an_appended_file_outlasts_the_recent_changes_of_its_shard() {
    // More than the buffers hold, so the gateway reads after the append.
    check_download_of_an_appended_file(64 << 20, 32 << 20);
}

#[test]
fn stalled_download_of_an_appended_file_outlasts_the_recent_changes_of_its_shard() {
    // The extents of this length fit into the inode, and so have one version.
    check_download_of_an_appended_file(24 << 20, 0);
}

#[test]
fn follow_ends_at_the_hole_of_an_extension() {
    let fixture = Fixture::start();
    let (gateway, path) = (fixture.start_gateway(&[]), fixture.root.join("bucket/log"));
    fs::write(&path, "first\n").unwrap();
    let mut command = gateway.create_curl_command("/bucket/log?follow");
    command.args(["--no-buffer", "--user", "owner:owner-secret"]).stdout(Stdio::piped());
    let mut curl = command.spawn().unwrap();
    curl.stdout.as_mut().unwrap().read_exact(&mut [0; 6]).unwrap();
    let file = fs::File::options().write(true).open(&path).unwrap();
    file.write_all_at(b"second\n", 6).unwrap();
    file.set_len(1 << 20).unwrap();
    file.sync_all().unwrap();
    let mut output = Vec::new();
    curl.stdout.as_mut().unwrap().take(8).read_to_end(&mut output).unwrap();
    assert_eq!(output, b"second\n");
    assert!(curl.wait().unwrap().success());
}

#[test]
fn gateway_serves_the_directory_that_replaces_its_root() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    gateway.send_http("owner", "PUT /bucket/file", b"old").expect_status(201);
    fs::rename(&fixture.root, fixture.root.with_extension("old")).unwrap();
    gateway.send_request(&[], "OPTIONS /", b"").expect_status(503);
    gateway.send_s3("owner", "DELETE /bucket/file", b"").expect_status(503);
    fs::create_dir_all(fixture.root.join("bucket")).unwrap();
    gateway.send_http("owner", "PUT /bucket/file", b"new").expect_status(201);
    assert_eq!(fs::read(fixture.root.join("bucket/file")).unwrap(), b"new");
}
