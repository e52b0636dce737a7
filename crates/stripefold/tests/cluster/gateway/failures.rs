//! Uploads and caches while gateways and nodes stop.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use rustix::process::{Pid, Signal, kill_process};

use super::{Fixture, Gateway, create_client_command};
use crate::harness::{TestCluster, generate_bytes, run_command, wait_until};

const UNIT_COUNT: usize = 16;

#[test]
fn second_machine_gets_all_ccache_hits_while_a_storage_node_a_leader_and_a_gateway_die() {
    let fixture = Fixture::start();
    let mut gateways = [(); 2].map(|()| fixture.start_gateway(&[]));
    let [first_url, second_url] = gateways.each_ref().map(|gateway| {
        format!("http://owner:owner-secret@{}/bucket/ccache|connect-timeout=60000|operation-timeout=60000", gateway.address)
    });
    let run_ccache = |machine: &str, urls: &str, arguments: &[&str]| {
        let mut command = create_client_command("ccache");
        command
            .env("CCACHE_DIR", fixture.get_local_path(machine).join("cache"))
            .env("CCACHE_REMOTE_STORAGE", urls);
        run_command(command.args(arguments).current_dir(fixture.get_local_path(machine)))
    };
    let compile_unit = |machine: &str, urls: &str, index: usize| {
        // Entries above `inline_limit` are on the storage nodes.
        let bytes =
            generate_bytes(index as u64, if index.is_multiple_of(2) { 100 } else { 100_000 });
        let text = String::from_iter(bytes.iter().map(|byte| format!("\\{byte:o}")));
        let directory = fixture.get_local_path(machine);
        fs::create_dir_all(&directory).unwrap();
        fs::write(
            directory.join(format!("{index}.c")),
            format!("char data{index}[] = \"{text}\";\n"),
        )
        .unwrap();
        run_ccache(machine, urls, &["cc", "-c", &format!("{index}.c")]);
        fs::read(directory.join(format!("{index}.o"))).unwrap()
    };
    let objects =
        Vec::from_iter((0..UNIT_COUNT).map(|index| compile_unit("first", &first_url, index)));

    let leader = fixture
        .cluster
        .get_status()
        .nodes
        .into_iter()
        .max_by_key(|node| node.leader_count)
        .unwrap();
    let urls = format!("{first_url} {second_url}");
    for (index, expected) in objects.iter().enumerate() {
        let object = std::thread::scope(|scope| {
            let compilation = scope.spawn(|| compile_unit("second", &urls, index));
            match index {
                2 => fixture.cluster.kill_process("storage-1"),
                4 => gateways[0].kill(),
                8 => fixture.cluster.kill_process(&leader.name),
                _ => {}
            }
            compilation.join().unwrap()
        });
        assert!(object == *expected, "unit {index}");
    }
    let statistics = run_ccache("second", &urls, &["--print-stats"]);
    let get_count = |name| {
        statistics
            .lines()
            .find_map(|line| line.strip_prefix(name)?.trim().parse::<usize>().ok())
            .unwrap()
    };
    let hit_count = get_count("direct_cache_hit") + get_count("preprocessed_cache_hit");
    assert_eq!((hit_count, get_count("cache_miss")), (UNIT_COUNT, 0), "{statistics}");
    gateways[1].send_s3("owner", "PUT /bucket/after", &objects[1]).expect_status(200);
    assert!(fs::read(fixture.root.join("bucket/after")).unwrap() == objects[1]);
}

/// Sends all of a `PUT` but its last byte, after the gateway has created the file.
pub(super) fn start_upload(gateway: &Gateway, path: &str, content: &[u8]) -> TcpStream {
    let (mut stream, token) = (
        TcpStream::connect(&gateway.address).unwrap(),
        BASE64_STANDARD.encode("owner:owner-secret"),
    );
    let headers = format!(
        "Authorization: Basic {token}\r\nExpect: 100-continue\r\nContent-Length: {}",
        content.len()
    );
    write!(stream, "PUT {path} HTTP/1.1\r\nHost: test\r\n{headers}\r\n\r\n").unwrap();
    let mut interim_response = [0; 25];
    stream.read_exact(&mut interim_response).unwrap();
    assert_eq!(&interim_response, b"HTTP/1.1 100 Continue\r\n\r\n");
    stream.write_all(&content[..content.len() - 1]).unwrap();
    stream
}

#[test]
fn interrupted_uploads_are_absent_and_reclaimed() {
    let cluster = TestCluster::configure()
        .with_setting("garbage_retention=1s")
        .with_setting("session_timeout=5s");
    let fixture = Fixture::start_with(cluster);
    let [mut killed, mut stopped] = [(); 2].map(|()| fixture.start_gateway(&[]));
    let content = generate_bytes(1, 5 << 20);
    fs::write(fixture.root.join("bucket/old"), "old").unwrap();
    drop(start_upload(&stopped, "/bucket/a/disconnected", &content));
    let id = stopped.create_upload("owner", "/bucket/abandoned");
    stopped
        .send_s3("owner", &format!("PUT /bucket/abandoned?partNumber=1&uploadId={id}"), &content)
        .expect_status(200);
    let _stream = start_upload(&killed, "/bucket/old", &content);
    killed.kill();

    let mut stream = start_upload(&stopped, "/bucket/finished", b"ab");
    kill_process(Pid::from_child(&stopped.process), Signal::TERM).unwrap();
    wait_until("the gateway refuses connections", || TcpStream::connect(&stopped.address).is_err());
    stream.write_all(b"b").unwrap();
    assert_eq!(BufReader::new(stream).lines().next().unwrap().unwrap(), "HTTP/1.1 201 Created");
    assert!(stopped.process.wait().unwrap().success());

    // The root, `served`, the staging directory, `bucket` and its two files.
    let final_inode_count = 6;
    // Both figures lag, so they must first show the abandoned part and its directory.
    wait_until("the part is reported", || {
        fixture.count_inodes() >= final_inode_count + 2
            && fixture.cluster.get_status().stored_bytes > 0
    });
    let gateway = fixture.start_gateway(&["--upload-timeout=1s"]);
    wait_until("the uploads are purged", || fixture.count_inodes() == final_inode_count);
    wait_until("the stripes are deleted", || fixture.cluster.get_status().stored_bytes == 0);
    gateway
        .send_s3("owner", &format!("GET /bucket/abandoned?uploadId={id}"), b"")
        .expect_error("NoSuchUpload");
    assert_eq!(fixture.list_names("bucket"), ["finished", "old"]);
    assert_eq!(
        ["finished", "old"]
            .map(|name| fs::read_to_string(fixture.root.join("bucket").join(name)).unwrap()),
        ["ab", "old"]
    );
}

#[test]
fn multipart_upload_continues_on_another_gateway() {
    let fixture = Fixture::start();
    let [mut first, second] = [(); 2].map(|()| fixture.start_gateway(&[]));
    let id = first.create_upload("owner", "/bucket/a/file");
    let put_part = |gateway: &Gateway, number: usize, content: &[u8]| {
        let response = gateway.send_s3(
            "owner",
            &format!("PUT /bucket/a/file?partNumber={number}&uploadId={id}"),
            content,
        );
        let etag = response.expect_status(200).get_header("etag").to_owned();
        format!("<Part><PartNumber>{number}</PartNumber><ETag>{etag}</ETag></Part>")
    };
    let contents = [generate_bytes(1, (5 << 20) + 1), generate_bytes(2, 1000)];
    let replaced_part = put_part(&first, 10, b"replaced");
    let parts = [put_part(&first, 2, &contents[0]), put_part(&second, 10, &contents[1])];
    put_part(&second, 3, b"unused");
    first.kill();
    fixture.cluster.kill_process("storage-0");

    let listing = second.send_s3(
        "owner",
        &format!("GET /bucket/a/file?part-number-marker=2&uploadId={id}"),
        b"",
    );
    assert_eq!(listing.list_elements("PartNumber"), ["3", "10"]);
    let complete_upload = |parts: [&str; 2], header: &str| {
        let body = format!("<CompleteMultipartUpload>{}</CompleteMultipartUpload>", parts.concat());
        second.send_s3(
            "owner",
            &format!("POST /bucket/a/file?uploadId={id}{header}"),
            body.as_bytes(),
        )
    };
    complete_upload([&parts[0], &replaced_part], "").expect_error("InvalidPart");
    complete_upload([&parts[1], &parts[0]], "").expect_error("InvalidPartOrder");
    complete_upload([&parts[0], &parts[1]], "\nx-amz-checksum-crc32: NSRBwg==")
        .expect_error("BadDigest");
    assert_eq!(fixture.list_names("bucket"), [""; 0]);
    // The second request is the retry of a client that has missed the response.
    for _ in 0..2 {
        let response = complete_upload([&parts[0], &parts[1]], "").expect_status(200);
        assert!(response.list_elements("ETag")[0].contains("-2"), "{}", response.get_text());
    }
    assert!(fs::read(fixture.root.join("bucket/a/file")).unwrap() == contents.concat());
    second
        .send_s3("owner", &format!("DELETE /bucket/a/file?uploadId={id}"), b"")
        .expect_error("NoSuchUpload");
}

#[test]
fn list_of_buckets_is_complete_or_fails_while_a_shard_is_unavailable() {
    let fixture =
        Fixture::start_with(TestCluster::configure().with_setting("metadata_replica_count=1"));
    let names = Vec::from_iter((0..8).map(|index| format!("bucket{index}")));
    fs::remove_dir(fixture.root.join("bucket")).unwrap();
    // The mount has created the root, so its new directories would stay in the root's shard.
    let gateway = fixture.start_gateway(&[]);
    for name in &names {
        gateway.send_s3("owner", &format!("PUT /{name}"), b"").expect_status(200);
    }
    // Only the gateways read this, so the preceding calls have the default timeout.
    let path = fixture.get_local_path("config/cluster.toml");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(path, text.replace("[settings]", "[settings]\nrequest_timeout = '3s'")).unwrap();
    for node in ["metadata-0", "metadata-1", "metadata-2"] {
        // A new gateway has not cached the buckets.
        let gateway = fixture.start_gateway(&[]);
        fixture.cluster.pause_process(node);
        let response = gateway.send_s3("owner", "GET /", b"");
        fixture.cluster.resume_process(node);
        if response.status != 503 {
            assert_eq!(response.expect_status(200).list_elements("Name"), names, "{node}");
        }
    }
}
