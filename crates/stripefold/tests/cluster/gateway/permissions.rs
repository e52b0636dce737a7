//! What keys and paths can reach.

use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};
use std::process::Command;

use super::{Fixture, set_mode};
use crate::harness::run_command;

#[test]
fn no_path_leaves_the_root_and_each_key_has_the_permissions_of_its_user() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    let (bucket, outside) =
        (fixture.root.join("bucket"), fixture.cluster.get_mountpoint(0).join("outside"));
    fs::create_dir(&outside).unwrap();
    fs::write(outside.join("file"), "secret").unwrap();
    for (name, target) in [
        ("up", "../../outside"),
        ("absolute", "/outside"),
        ("loop", "loop"),
        ("staging", "../.stripefold-uploads"),
    ] {
        symlink(target, bucket.join(name)).unwrap();
    }
    gateway.create_upload("owner", "/bucket/upload");
    for (path, status) in [
        ("/bucket/up/file", 403),
        ("/bucket/absolute/file", 403),
        ("/bucket/loop/file", 403),
        ("/bucket/staging/file", 403),
        ("/.stripefold-uploads/file", 403),
        ("/bucket/../../outside/file", 400),
        ("/../outside/file", 400),
    ] {
        for method in ["GET", "PUT", "DELETE"] {
            gateway.send_http("owner", &format!("{method} {path}"), b"").expect_status(status);
            gateway.send_s3("owner", &format!("{method} {path}"), b"").expect_status(status);
        }
        // `s3s` refuses a source whose bucket name starts with a dot.
        let status = if path.starts_with("/.") { 400 } else { status };
        gateway
            .send_s3("owner", &format!("PUT /bucket/copy\nx-amz-copy-source: {path}"), b"")
            .expect_status(status);
    }
    gateway
        .send_http("owner", "GET /bucket/%2e%2e%2F%2e%2e%2Foutside/file", b"")
        .expect_status(400);
    gateway.send_s3("owner", "GET /bucket?prefix=up%2F", b"").expect_error("AccessDenied");
    assert_eq!(
        gateway.send_s3("owner", "GET /bucket", b"").expect_status(200).list_elements("Key"),
        [""; 0]
    );
    assert_eq!(gateway.send_s3("owner", "GET /", b"").list_elements("Name"), ["bucket"]);
    gateway.send_http("owner", "PUT /bucket/up", b"replaces the symlink").expect_status(200);
    assert_eq!(fs::read(outside.join("file")).unwrap(), b"secret");

    gateway.send_request(&[], "GET /bucket/", b"").expect_status(401);
    gateway.send_request(&["--user", "owner:alice-secret"], "GET /bucket/", b"").expect_status(401);
    gateway.send_s3("nobody", "GET /bucket", b"").expect_error("InvalidAccessKeyId");

    for (name, mode) in [("sticky", 0o1777), ("private", 0o700), ("shared", 0o700)] {
        fs::create_dir(bucket.join(name)).unwrap();
        fs::write(bucket.join(name).join("file"), name).unwrap();
        set_mode(bucket.join(name).join("file"), if name == "sticky" { 0o600 } else { 0o644 });
        set_mode(bucket.join(name), mode);
    }
    run_command(
        Command::new("setfacl")
            .args(["-m", "u:61001:rwx,d:u:61001:rwx"])
            .arg(bucket.join("shared")),
    );
    for (key_id, request, is_permitted) in [
        ("alice", "PUT /bucket/file", false),
        ("alice", "PUT /bucket/new/file", false),
        ("alice", "PUT /new/", false),
        ("alice", "GET /bucket/private/file", false),
        ("alice", "GET /bucket/private/absent", false),
        ("alice", "GET /bucket/sticky/file", false),
        ("alice", "GET /bucket/shared/file", true),
        ("alice", "PUT /bucket/shared/a/b", true),
        ("bob", "GET /bucket/shared/a/b", false),
        ("alice", "PUT /bucket/sticky/alice", true),
        ("bob", "GET /bucket/sticky/alice", true),
        ("bob", "PUT /bucket/sticky/alice", false),
        ("bob", "DELETE /bucket/sticky/alice", false),
        ("reader", "GET /bucket/private/file", true),
        ("reader", "PUT /bucket/private/file", false),
        ("reader", "DELETE /bucket/private/file", false),
    ] {
        for response in
            [gateway.send_http(key_id, request, b""), gateway.send_s3(key_id, request, b"")]
        {
            let is_expected =
                if is_permitted { response.status < 300 } else { response.status == 403 };
            assert!(is_expected, "{key_id} {request}: {}", response.status);
        }
    }
    let metadata = bucket.join("sticky/alice").metadata().unwrap();
    assert_eq!((metadata.uid(), metadata.gid(), metadata.mode() & 0o7777), (61001, 61001, 0o644));
    gateway.send_http("owner", "PUT /bucket/sticky/file", b"still private").expect_status(200);
    let request = "PUT /bucket/sticky/copy\nx-amz-copy-source: bucket/sticky/file";
    gateway.send_s3("alice", request, b"").expect_error("AccessDenied");
    assert_eq!(
        gateway.send_s3("bob", "GET /bucket", b"").list_elements("Key"),
        ["sticky/alice", "sticky/file", "up"]
    );

    gateway.send_s3("alice", "POST /bucket/file?uploads=", b"").expect_error("AccessDenied");
    let id = gateway.create_upload("alice", "/bucket/sticky/large");
    let path = format!("/bucket/sticky/large?partNumber=1&uploadId={id}");
    gateway.send_s3("bob", &format!("PUT {path}"), b"").expect_error("NoSuchUpload");
    for (key_id, expected_ids) in [("alice", vec![id]), ("bob", vec![])] {
        assert_eq!(
            gateway.send_s3(key_id, "GET /bucket?uploads=", b"").list_elements("UploadId"),
            expected_ids
        );
    }
}

#[test]
fn uploads_stop_at_a_quota_needs_root() {
    crate::posix::support::require_root();
    let fixture = Fixture::start();
    let mut command = fixture.cluster.create_command(&["quota", "set", "--bytes=100KiB"]);
    run_command(command.arg(fixture.root.join("bucket")));
    let gateway = fixture.start_gateway(&[]);
    gateway.send_s3("owner", "PUT /bucket/file", &[1; 1000]).expect_status(200);
    for (name, length) in [("new", 200 << 10), ("new", 300 << 10), ("file", 200 << 10)] {
        gateway
            .send_s3("owner", &format!("PUT /bucket/{name}"), &vec![2; length])
            .expect_error("InsufficientStorage");
    }
    assert_eq!(fixture.list_names("bucket"), ["file"]);
    assert_eq!(fs::read(fixture.root.join("bucket/file")).unwrap(), [1; 1000]);
}

#[test]
fn replacement_grants_no_access_that_the_old_file_denied_needs_root() {
    crate::posix::support::require_root();
    let fixture = Fixture::start();
    let (gateway, bucket) = (fixture.start_gateway(&[]), fixture.root.join("bucket"));
    // Each script changes `file`, which has mode 644, or its directory. Then `bob` reads the file.
    for (index, (script, status)) in [
        ("chgrp 61002 . file; chmod g+s .; chmod 600 file; setfacl -m u:61005:r file", 403),
        ("setfacl -m u:61002:- file", 403),
        ("setfacl -m g:61002:- file", 403),
        ("chgrp 61002 .; chmod g+s .; chmod 640 file", 403),
        ("chgrp 61002 file; chmod 604 file", 403),
        ("chmod 640 file; setfacl -m d:u:61002:r .", 403),
        ("chmod 600 file; setfacl -m u:61002:r file", 200),
        ("chmod 640 file; setfacl -m g:61002:r file; setfacl -m d:g:61002:r,d:o::- .", 200),
        ("chgrp 61005 file", 200),
    ]
    .into_iter()
    .enumerate()
    {
        let setup = format!("mkdir -m 777 {index}; cd {index}; touch file; chmod 644 file");
        crate::posix::support::run_script(&bucket, &format!("{setup}; {script}"));
        let read_file = || gateway.send_http("bob", &format!("GET /bucket/{index}/file"), b"");
        assert_eq!(read_file().status, status, "before the upload: {script}");
        gateway.send_http("alice", &format!("PUT /bucket/{index}/file"), b"new").expect_status(200);
        assert_eq!(read_file().status, status, "{script}");
    }
}
