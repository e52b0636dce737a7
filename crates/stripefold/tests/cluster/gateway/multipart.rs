//! The end of a multipart upload: its completion, its abort and its timeout.

use std::fs;
use std::time::{Duration, Instant};

use super::{Fixture, Gateway, Response, set_mode};
use crate::harness::{TestCluster, generate_bytes, run_command, wait_until};
use crate::posix::support::{require_root, run_script};

/// Returns the elements `PartNumber` and `ETag`. `path` has the upload's id at the end of its query.
fn upload_part(gateway: &Gateway, path: &str, number: usize, content: &[u8]) -> String {
    let path = path.replace('?', &format!("?partNumber={number}&"));
    let response = gateway.send_s3("owner", &format!("PUT {path}"), content).expect_status(200);
    format!("<PartNumber>{number}</PartNumber><ETag>{}</ETag>", response.get_header("etag"))
}

/// Returns the path and the query of a new upload.
fn create_upload_path(gateway: &Gateway, key: &str) -> String {
    format!("/bucket/{key}?uploadId={}", gateway.create_upload("owner", &format!("/bucket/{key}")))
}

/// `request` is a path and its headers.
fn complete_upload(gateway: &Gateway, request: &str, parts: &[String]) -> Response {
    let parts = String::from_iter(parts.iter().map(|part| format!("<Part>{part}</Part>")));
    let body = format!("<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>");
    gateway.send_s3("owner", &format!("POST {request}"), body.as_bytes())
}

#[test]
fn either_the_abort_or_the_completion_of_an_upload_succeeds() {
    let fixture = Fixture::start();
    let gateways = [(); 2].map(|()| fixture.start_gateway(&[]));
    let mut delay = Duration::MAX;
    for round in 0..16 {
        let file_path = fixture.root.join(format!("bucket/{round}"));
        if round % 2 == 0 {
            fs::write(&file_path, "old").unwrap();
        }
        let path = create_upload_path(&gateways[0], &round.to_string());
        let parts =
            Vec::from_iter((1..=3).map(|number| upload_part(&gateways[0], &path, number, b"a")));
        let start_time = Instant::now();
        let (abort, completion) = std::thread::scope(|scope| {
            let completion = scope.spawn(|| complete_upload(&gateways[0], &path, &parts));
            while !completion.is_finished() && start_time.elapsed() < delay {
                std::thread::sleep(Duration::from_micros(200));
            }
            // The aborts move from the end of the completion toward its start.
            delay = start_time.elapsed().mul_f64(0.8);
            let abort = gateways[1].send_s3("owner", &format!("DELETE {path}"), b"");
            (abort, completion.join().unwrap())
        });
        let is_published = fs::read(&file_path).is_ok_and(|content| content == b"aaa");
        let (winner, status, loser) =
            if is_published { (completion, 200, abort) } else { (abort, 204, completion) };
        winner.expect_status(status);
        loser.expect_error("NoSuchUpload");
    }
}

#[test]
fn completion_verifies_the_size_and_the_checksums_of_its_parts() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    let path = create_upload_path(&gateway, "file");
    let parts = [1, 2].map(|number| upload_part(&gateway, &path, number, b"abc"));
    let add_checksum = |value: &str| {
        parts.clone().map(|part| format!("{part}<ChecksumCRC32>{value}</ChecksumCRC32>"))
    };
    complete_upload(&gateway, &path, &add_checksum("AAAAAQ==")).expect_error("InvalidPart");
    for (header, code) in [
        ("x-amz-mp-object-size: 7", "InvalidRequest"),
        ("x-amz-checksum-crc32: AAAAAQ==-2", "BadDigest"),
        ("x-amz-checksum-crc32: oJXG+g==-3", "BadDigest"),
        ("x-amz-checksum-crc32: AAAAAQ==\nx-amz-checksum-type: COMPOSITE", "BadDigest"),
    ] {
        complete_upload(&gateway, &format!("{path}\n{header}"), &parts).expect_error(code);
    }
    assert_eq!(fixture.list_names("bucket"), [""; 0]);
    let request = format!("{path}\nx-amz-mp-object-size: 6\nx-amz-checksum-crc32: oJXG+g==-2");
    complete_upload(&gateway, &request, &add_checksum("NSRBwg==")).expect_status(200);
    assert_eq!(fs::read(fixture.root.join("bucket/file")).unwrap(), b"abcabc");
}

#[test]
fn checksum_of_a_completion_without_a_type_can_be_composite() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    let path = create_upload_path(&gateway, "file");
    let parts = [1, 2].map(|number| upload_part(&gateway, &path, number, b"abc"));
    let complete = |header: &str, parts: &[String]| {
        complete_upload(&gateway, &format!("{path}\nx-amz-checksum-crc32: {header}"), parts)
    };
    // It is the checksum of no bytes, and these parts have no checksums.
    complete("AAAAAA==", &parts).expect_error("BadDigest");
    let parts = parts.map(|part| format!("{part}<ChecksumCRC32>NSRBwg==</ChecksumCRC32>"));
    complete("AAAAAQ==", &parts).expect_error("BadDigest");
    complete("oJXG+g==\nx-amz-checksum-type: FULL_OBJECT", &parts).expect_error("BadDigest");
    complete("oJXG+g==", &parts).expect_status(200);
    assert_eq!(fs::read(fixture.root.join("bucket/file")).unwrap(), b"abcabc");
}

#[test]
fn gateway_with_a_fast_clock_removes_no_running_upload() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    let path = create_upload_path(&gateway, "file");
    let parts = [upload_part(&gateway, &path, 1, b"abc")];
    let source = include_str!("../posix/fixtures/clock_skew.c");
    fs::write(fixture.get_local_path("skew.c"), source).unwrap();
    run_script(&fixture.get_local_path("."), "cc -shared -fPIC -o skew.so skew.c");
    let library = fixture.get_local_path("skew.so");
    let environment = [("LD_PRELOAD", library.to_str().unwrap()), ("CLOCK_SKEW_SECONDS", "172800")];
    let _fast_gateway = fixture.start_gateway_with_environment(&[], &environment);
    // A gateway sweeps at its start.
    std::thread::sleep(Duration::from_secs(2));
    complete_upload(&gateway, &path, &parts).expect_status(200);
}

#[test]
fn abandoned_upload_is_removed_although_no_gateway_runs_for_its_timeout() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    let path = create_upload_path(&gateway, "file");
    wait_until("the upload is removed", || {
        let mut sweeper = fixture.start_gateway(&["--upload-timeout=4s"]);
        std::thread::sleep(Duration::from_secs(3));
        sweeper.stop_gracefully();
        gateway.send_s3("owner", &format!("GET {path}"), b"").status == 404
    });
}

#[test]
fn sweep_removes_only_what_a_gateway_has_staged_needs_root() {
    require_root();
    let fixture = Fixture::start();
    let staging = fixture.root.join(".stripefold-uploads");
    let names = ["0".repeat(48), "release".into()];
    for name in &names {
        fs::create_dir_all(staging.join(name)).unwrap();
        fs::write(staging.join(name).join("firmware"), "").unwrap();
    }
    set_mode(&staging, 0o755);
    let gateway = fixture.start_gateway(&["--upload-timeout=1s"]);
    gateway.send_s3("owner", "POST /bucket/file?uploads=", b"").expect_error("InternalError");
    set_mode(&staging, 0o700);
    // The second upload is removed by a later sweep than the first.
    for _ in 0..2 {
        let id = gateway.create_upload("owner", "/bucket/file");
        wait_until("the upload is removed", || !staging.join(&id).exists());
    }
    assert!(names.iter().all(|name| staging.join(name).join("firmware").exists()));
}

#[test]
fn completion_counts_its_bytes_once_per_quota_needs_root() {
    require_root();
    let fixture = Fixture::start();
    fs::create_dir(fixture.root.join("bucket/small")).unwrap();
    for (path, limit) in [(".", "--bytes=5MiB"), ("bucket/small", "--bytes=2MiB")] {
        let mut command = fixture.cluster.create_command(&["quota", "set", limit]);
        run_command(command.arg(fixture.root.join(path)));
    }
    let (gateway, content) = (fixture.start_gateway(&[]), generate_bytes(1, 3 << 20));
    let path = create_upload_path(&gateway, "file");
    let parts = [upload_part(&gateway, &path, 1, &content)];
    complete_upload(&gateway, &path, &parts).expect_status(200);
    assert!(fs::read(fixture.root.join("bucket/file")).unwrap() == content);
    gateway.send_s3("owner", "PUT /bucket/second", &content).expect_error("InsufficientStorage");

    gateway.send_s3("owner", "DELETE /bucket/file", b"").expect_status(204);
    run_command(fixture.cluster.create_command(&["quota", "remove"]).arg(&fixture.root));
    let gateway = fixture.start_gateway(&[]);
    let path = create_upload_path(&gateway, "small/file");
    let parts = [upload_part(&gateway, &path, 1, &content)];
    complete_upload(&gateway, &path, &parts).expect_error("InsufficientStorage");
}

#[test]
fn late_failure_of_a_completion_is_one_xml_document() {
    let fixture = Fixture::start_with(TestCluster::configure().with_storage_nodes(6));
    let gateways = [(); 2].map(|()| fixture.start_gateway(&[]));
    let path = create_upload_path(&gateways[0], "file");
    let parts = [upload_part(&gateways[0], &path, 1, &generate_bytes(1, 1 << 20))];
    let nodes = Vec::from_iter((0..6).map(|index| format!("storage-{index}")));
    nodes.iter().for_each(|node| fixture.cluster.pause_process(node));
    // The checksum makes the completion read the part, which fails after `request_timeout`.
    let request = format!("{path}\nx-amz-checksum-crc32: AAAAAA==");
    let response = complete_upload(&gateways[1], &request, &parts).expect_status(200);
    nodes.iter().for_each(|node| fixture.cluster.resume_process(node));
    let text = response.get_text();
    assert_eq!(text.rfind("<?xml"), Some(0), "{text}");
    response.expect_error("ServiceUnavailable");
}
