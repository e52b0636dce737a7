//! The S3 operations.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;

use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

use super::{Fixture, Gateway};
use crate::harness::{generate_bytes, run_command};

#[test]
fn rclone_copies_checks_links_and_purges_a_tree() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    let run_rclone = |arguments: &[&str]| {
        let mut command = gateway.create_rclone_command(arguments);
        command.args(["--s3-upload-cutoff=5Mi", "--s3-copy-cutoff=5Mi", "--s3-list-chunk=2"]);
        run_command(command.current_dir(fixture.get_local_path(".")))
    };
    let files = [("empty", 0), ("a/b/é +&%?#<", 100), ("a/medium", 300_000), ("a.large", 11 << 20)];
    fs::create_dir_all(fixture.get_local_path("source/a/b")).unwrap();
    for (name, length) in files {
        fs::write(fixture.get_local_path("source").join(name), generate_bytes(1, length)).unwrap();
    }
    run_rclone(&["copy", "source", "s3:new/first"]);
    run_rclone(&["copy", "--s3-list-version=2", "--fast-list", "s3:new/first", "s3:new/second"]);
    run_rclone(&["copy", "s3:new/second", "target"]);
    for (name, length) in files {
        for directory in [
            fixture.root.join("new/first"),
            fixture.root.join("new/second"),
            fixture.get_local_path("target"),
        ] {
            assert!(
                fs::read(directory.join(name)).unwrap() == generate_bytes(1, length),
                "{directory:?} {name}"
            );
        }
    }
    // These come from ETags and from user metadata.
    let list_files = |path| {
        BTreeSet::from_iter(
            run_rclone(&["lsf", "-R", "--files-only", "--format=psth", path])
                .lines()
                .map(String::from),
        )
    };
    assert_eq!(list_files("s3:new/second"), list_files("source"));
    assert_eq!(run_rclone(&["lsf", "s3:"]), "bucket/\nnew/\n");

    let link = run_rclone(&["link", "--expire=1h", "s3:new/first/a/medium"]);
    let (_, link) = link.trim().split_once(&gateway.address).unwrap();
    let send = |request: String| gateway.send_request(&[], &request, b"");
    assert!(send(format!("GET {link}")).expect_status(200).body == generate_bytes(1, 300_000));
    send(format!("GET {}", link.replace("first", "second"))).expect_error("SignatureDoesNotMatch");
    send(format!("DELETE {link}")).expect_error("SignatureDoesNotMatch");
    send(format!("GET {link}\nx-amz-copy-source: new/empty")).expect_error("AccessDenied");

    gateway.send_s3("owner", "DELETE /new", b"").expect_error("BucketNotEmpty");
    run_rclone(&["purge", "s3:new"]);
    assert_eq!(fixture.list_names(""), [".stripefold-uploads", "bucket"]);
}

/// Returns the keys and the common prefixes of all pages.
fn list_keys(gateway: &Gateway, prefix: &str, delimiter: &str, page_length: usize) -> Vec<String> {
    let encode = |text: &str| {
        utf8_percent_encode(text, NON_ALPHANUMERIC)
            .to_string()
            .replace("%2D", "-")
            .replace("%5F", "_")
            .replace("%2E", ".")
    };
    let (mut keys, mut token) = (Vec::new(), Some(String::new()));
    while let Some(current_token) = token {
        let query = format!(
            "continuation-token={current_token}&delimiter={}&encoding-type=url&list-type=2&max-keys={page_length}&prefix={}",
            encode(delimiter),
            encode(prefix)
        );
        let response =
            gateway.send_s3("owner", &format!("GET /bucket?{query}"), b"").expect_status(200);
        let decode_all = |tag| {
            Vec::from_iter(
                response
                    .list_elements(tag)
                    .iter()
                    .map(|key| percent_decode_str(key).decode_utf8().unwrap().into_owned()),
            )
        };
        let mut page = [decode_all("Key"), decode_all("CommonPrefixes><Prefix")];
        assert!(page.iter().all(|keys| keys.is_sorted()), "{page:?}");
        page[0] = page.concat();
        page[0].sort();
        assert!(page[0].len() <= page_length);
        keys.append(&mut page[0]);
        token = response.list_elements("NextContinuationToken").pop();
    }
    keys
}

#[test]
fn listings_are_in_key_order_for_any_prefix_delimiter_and_page_length() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    let bucket = fixture.root.join("bucket");
    let mut keys =
        BTreeSet::from(["a-1", "a.b/c-d", "a/b", "a/b-c/d", "a/c/d/e", "a0", "b\n&<", "é/x"]);
    for key in &keys {
        fs::create_dir_all(bucket.join(key).parent().unwrap()).unwrap();
        fs::write(bucket.join(key), key).unwrap();
    }
    fs::write(bucket.join(OsStr::from_bytes(b"z\xff")), "bytes").unwrap();
    std::os::unix::fs::symlink("a/b", bucket.join("link")).unwrap();
    std::os::unix::fs::symlink("absent", bucket.join("dangling")).unwrap();
    keys.extend(["z\u{efff}", "link"]);
    assert_eq!(gateway.send_s3("owner", "GET /bucket/z%EE%BF%BF", b"").body, b"bytes");

    for prefix in ["", "a", "a/", "a/b", "a/b/", "a//"] {
        for (delimiter, page_length) in [("", 1), ("", 1000), ("/", 1), ("/", 3), ("-", 2)] {
            let shorten_key = |key: &&str| {
                let rest = key.strip_prefix(prefix)?;
                let end = rest.find(delimiter).filter(|_| !delimiter.is_empty());
                Some(format!("{prefix}{}", end.map_or(rest, |end| &rest[..=end])))
            };
            let expected = Vec::from_iter(BTreeSet::from_iter(keys.iter().filter_map(shorten_key)));
            assert_eq!(
                list_keys(&gateway, prefix, delimiter, page_length),
                expected,
                "{prefix:?} {delimiter:?} {page_length}"
            );
        }
    }
    let response = gateway.send_s3("owner", "GET /bucket?marker=a%2Fb-&max-keys=2", b"");
    assert_eq!(response.list_elements("Key"), ["a/b-c/d", "a/c/d/e"]);
    gateway.send_s3("owner", "GET /absent", b"").expect_error("NoSuchBucket");

    let objects = ["a0", "absent", "a/c/", "a/c/d/e", "../x"]
        .map(|key| format!("<Object><Key>{key}</Key></Object>"));
    let response = gateway.send_s3(
        "owner",
        "POST /bucket?delete=",
        format!("<Delete>{}</Delete>", objects.concat()).as_bytes(),
    );
    assert_eq!(response.list_elements("Deleted><Key"), ["a0", "absent", "a/c/d/e", "a/c/"]);
    response.expect_error("InvalidArgument");
    assert_eq!(fixture.list_names("bucket/a"), ["b", "b-c"]);
}

#[test]
fn listing_omits_keys_above_4096_bytes() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    let name = "d".repeat(255);
    let script = format!("for i in $(seq 20); do mkdir {name}; cd -P {name}; : >f; done");
    crate::posix::support::run_script(&fixture.root.join("bucket"), &script);
    let expected = (1..=15).rev().map(|depth| format!("{name}/").repeat(depth) + "f");
    assert!(list_keys(&gateway, "", "", 1000) == Vec::from_iter(expected));
}

#[test]
fn uploads_are_verified_and_etags_follow_the_content() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    let send = |request: &str, body: &str| gateway.send_s3("owner", request, body.as_bytes());
    let chunked = "x-amz-content-sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER\nx-amz-decoded-content-length: 3\nx-amz-trailer: x-amz-checksum-crc32";
    for (headers, body, code) in [
        ("Content-MD5: kAFQmDzST7DWlj99KOF/cg==", "abd", "BadDigest"),
        ("x-amz-checksum-crc32: NSRBwg==", "abd", "BadDigest"),
        (&format!("x-amz-content-sha256: {}", "0".repeat(64)), "abc", "IncompleteBody"),
        (chunked, "3\r\nabd\r\n0\r\nx-amz-checksum-crc32:NSRBwg==\r\n\r\n", "BadDigest"),
        (chunked, "2\r\nab\r\n", "IncompleteBody"),
        ("x-amz-server-side-encryption: AES256", "abc", "NotImplemented"),
    ] {
        send(&format!("PUT /bucket/a/file\n{headers}"), body).expect_error(code);
    }
    assert_eq!(fixture.list_names("bucket"), [""; 0]);

    let request =
        format!("PUT /bucket/file\nContent-Type: text/x-c\nx-amz-meta-job: 17\n{chunked}");
    let md5 = "\"900150983cd24fb0d6963f7d28e17f72\"";
    assert_eq!(
        send(&request, "3\r\nabc\r\n0\r\nx-amz-checksum-crc32:NSRBwg==\r\n\r\n").get_header("etag"),
        md5
    );
    let response = send("GET /bucket/file\nx-amz-checksum-mode: ENABLED", "");
    let names = ["etag", "content-type", "x-amz-meta-job", "x-amz-checksum-crc32"];
    assert_eq!(names.map(|name| response.get_header(name)), [md5, "text/x-c", "17", "nsrbwg=="]);
    send(&format!("GET /bucket/file\nIf-None-Match: {md5}"), "").expect_status(304);
    assert_eq!(send("GET /bucket/file\nRange: bytes=1-", "").expect_status(206).body, b"bc");

    // The size and the mtime stay the same.
    let path = fixture.root.join("bucket/file");
    let mtime = path.metadata().unwrap().modified().unwrap();
    fs::write(&path, "xyz").unwrap();
    fs::File::open(&path).unwrap().set_modified(mtime).unwrap();
    let response =
        send(&format!("GET /bucket/file\nIf-None-Match: {md5}\nx-amz-checksum-mode: ENABLED"), "")
            .expect_status(200);
    assert!(
        response.body == b"xyz" && !response.headers.contains("x-amz-checksum"),
        "{}",
        response.headers
    );
    let request = format!(
        "PUT /bucket/copy\nx-amz-copy-source: bucket/file\nx-amz-copy-source-if-match: {md5}"
    );
    send(&request, "").expect_error("PreconditionFailed");
}

#[test]
fn one_of_the_concurrent_conditional_writes_succeeds() {
    let fixture = Fixture::start();
    let gateways = [(); 2].map(|()| fixture.start_gateway(&[]));
    let write_concurrently = |key: &str, condition: &str, round: usize| {
        let send = |index: usize| {
            gateways[index % 2].send_s3(
                "owner",
                &format!("PUT /bucket/{key}{condition}"),
                format!("{round} {index}").as_bytes(),
            )
        };
        std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..6).map(|index| scope.spawn(move || send(index))));
            Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
        })
    };
    let mut condition = "\nIf-None-Match: *".to_owned();
    for round in 0..5 {
        let responses = write_concurrently("a/lock", &condition, round);
        let statuses = Vec::from_iter(responses.iter().map(|response| response.status));
        assert_eq!(statuses.iter().filter(|status| **status == 412).count(), 5, "{statuses:?}");
        let winner = statuses.iter().position(|status| *status == 200).unwrap();
        assert_eq!(
            fs::read_to_string(fixture.root.join("bucket/a/lock")).unwrap(),
            format!("{round} {winner}")
        );
        condition = format!("\nIf-Match: {}", responses[winner].get_header("etag"));
        for response in write_concurrently(&format!("{round}/file"), "", round) {
            response.expect_status(200);
        }
    }
}

#[test]
fn long_directory_is_listed_whole_and_a_new_listing_has_the_newest_name() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    let (source, mut names) = (
        fixture.get_local_path("source"),
        BTreeSet::from_iter((0..10_500).map(|index| index.to_string())),
    );
    fs::create_dir(&source).unwrap();
    fs::remove_dir(fixture.root.join("bucket")).unwrap();
    names.iter().for_each(|name| fs::write(source.join(name), "").unwrap());
    run_command(
        fixture
            .cluster
            .create_command(&["tree", "import"])
            .arg(source)
            .arg(fixture.root.join("bucket")),
    );
    assert!(list_keys(&gateway, "", "/", 1000) == Vec::from_iter(names.clone()));

    fs::write(fixture.root.join("bucket/5000a"), "").unwrap();
    names.insert("5000a".into());
    let arguments =
        ["lsf", "--format=p", "--use-server-modtime", "--s3-list-version=1", "s3:bucket"];
    assert!(run_command(&mut gateway.create_rclone_command(&arguments)).lines().eq(&names));
}

#[test]
fn write_on_a_mount_discards_the_stored_headers_but_a_copy_keeps_them() {
    let fixture = Fixture::start();
    let (gateway, bucket) = (fixture.start_gateway(&[]), fixture.root.join("bucket"));
    let request = "PUT /bucket/file\nContent-Encoding: gzip\nx-amz-meta-mtime: 17";
    gateway.send_s3("owner", request, b"old").expect_status(200);
    crate::posix::support::run_script(&bucket, "cp -a file copy; printf new >file");
    let headers = gateway.send_s3("owner", "HEAD /bucket/file", b"").expect_status(200).headers;
    assert!(!headers.contains("x-amz-meta") && !headers.contains("gzip"), "{headers}");
    let response = gateway.send_s3("owner", "HEAD /bucket/copy", b"");
    assert_eq!(response.get_header("x-amz-meta-mtime"), "17");
}

#[test]
fn carriage_return_is_escaped_in_a_listing_but_not_in_an_object() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    let request = "PUT /bucket/Icon%0D\nContent-Type: application/xml";
    gateway.send_s3("owner", request, b"<a>\r</a>").expect_status(200);
    assert_eq!(gateway.send_s3("owner", "GET /bucket", b"").list_elements("Key"), ["Icon&#13;"]);
    assert_eq!(gateway.send_s3("owner", "GET /bucket/Icon%0D", b"").body, b"<a>\r</a>");
}

#[test]
fn unchanged_file_of_an_import_keeps_its_etag() {
    let fixture = Fixture::start();
    let (gateway, source) = (fixture.start_gateway(&[]), fixture.get_local_path("source"));
    for name in ["read", "listed"] {
        fs::create_dir_all(source.join(name)).unwrap();
        fs::write(source.join(name).join("file"), name).unwrap();
    }
    let tree = fixture.root.join("bucket/tree");
    run_command(fixture.cluster.create_command(&["tree", "import"]).arg(source).arg(&tree));
    let send = |request: &str| gateway.send_s3("owner", request, b"");
    let read_etag = send("HEAD /bucket/tree/read/file").get_header("etag").to_owned();
    let listed_etag = send("GET /bucket?prefix=tree%2Flisted").list_elements("ETag").remove(0);
    for (name, etag) in [("read", read_etag), ("listed", listed_etag.replace("&quot;", "\""))] {
        fs::write(tree.join(name).join("sibling"), "").unwrap();
        send(&format!("GET /bucket/tree/{name}/file\nIf-Match: {etag}")).expect_status(200);
        send(&format!("PUT /bucket/tree/{name}/file\nIf-Match: {etag}")).expect_status(200);
    }
}

#[test]
fn delete_of_a_directory_key_keeps_the_other_keys() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    let send = |request: &str| gateway.send_s3("owner", request, b"");
    let keys = ["job/", "job/a/outputs/", "job/b/", "job/b/file"];
    keys.iter().for_each(|key| drop(send(&format!("PUT /bucket/{key}")).expect_status(200)));
    for page_length in [1, 1000] {
        assert_eq!(list_keys(&gateway, "", "", page_length), keys);
        assert_eq!(list_keys(&gateway, "job/b/", "", page_length), keys[2..]);
    }
    assert_eq!(send("GET /bucket").list_elements("Size"), ["0"; 4]);
    for key in ["job/b/", "job/b/file", "job/"] {
        send(&format!("DELETE /bucket/{key}")).expect_status(204);
    }
    send("HEAD /bucket/job/a/outputs/").expect_status(200);
    assert_eq!(list_keys(&gateway, "", "", 1000), ["job/a/outputs/"]);
    // Directories without a key of their own go with their ancestor.
    for key in ["job/a/outputs/", "job/"] {
        send(&format!("DELETE /bucket/{key}")).expect_status(204);
    }
    assert_eq!(fixture.list_names("bucket"), [""; 0]);
    send("PUT /bucket/job/").expect_status(200);
    send("DELETE /bucket").expect_status(204);
}

#[test]
fn copy_keeps_the_stored_headers_only_with_the_uploaded_bytes() {
    let fixture = Fixture::start();
    let (gateway, bucket) = (fixture.start_gateway(&[]), fixture.root.join("bucket"));
    let script = "overwrite() { printf new | dd of=$1 conv=notrunc status=none; }
        for name in kept overwritten extended; do cp -a file $name; done
        overwrite overwritten; truncate -s 1M extended; overwrite file; cp -a file late; rm file";
    for length in [3, 300 << 10] {
        let request = "PUT /bucket/file\nx-amz-meta-mtime: 17";
        gateway.send_s3("owner", request, &vec![b'x'; length]).expect_status(200);
        crate::posix::support::run_script(&bucket, script);
        for name in ["kept", "overwritten", "extended", "late"] {
            let response = gateway.send_s3("owner", &format!("HEAD /bucket/{name}"), b"");
            let has_metadata = response.expect_status(200).headers.contains("x-amz-meta");
            assert_eq!(has_metadata, name == "kept", "copy {name:?} of {length} bytes");
        }
    }
}

#[test]
#[should_panic(expected = "the directory of the deleted object refused the upload")]
fn known_issue_file_replaces_the_directory_of_deleted_objects() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    gateway.send_s3("owner", "PUT /bucket/a/b", b"").expect_status(200);
    gateway.send_s3("owner", "DELETE /bucket/a/b", b"").expect_status(204);
    let response = gateway.send_s3("owner", "PUT /bucket/a", b"");
    assert_ne!(response.status, 409, "the directory of the deleted object refused the upload");
    response.expect_status(200);
}

#[test]
fn listing_accepts_the_parameter_of_mc_mirror() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    fs::write(fixture.root.join("bucket/file"), "").unwrap();
    let response = gateway.send_s3("owner", "GET /bucket?list-type=2&metadata=true", b"");
    assert_eq!(response.expect_status(200).list_elements("Key"), ["file"]);
}

#[test]
fn download_accepts_the_tagging_directive_of_mc() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    fs::write(fixture.root.join("bucket/file"), "abc").unwrap();
    let request = "GET /bucket/file\nx-amz-tagging-directive: ACCESS";
    assert_eq!(gateway.send_s3("owner", request, b"").expect_status(200).body, b"abc");
}

/// boto3's links of signature version 2 do that.
#[test]
fn parameter_can_repeat_a_content_header() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    let path = "/bucket/file?Content-Type=text%2Fx-c&content-md5=kAFQmDzST7DWlj99KOF%2Fcg%3D%3D";
    let request = format!("PUT {path}\ncontent-type: text/x-c");
    gateway.send_s3("owner", &request, b"abc").expect_error("NotImplemented");
    let request = format!("{request}\ncontent-md5: kAFQmDzST7DWlj99KOF/cg==");
    gateway.send_s3("owner", &request, b"abc").expect_status(200);
    let response = gateway.send_s3("owner", "HEAD /bucket/file", b"");
    assert_eq!(response.get_header("content-type"), "text/x-c");
}

#[test]
fn upload_to_a_directory_names_the_key_to_delete() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    fs::create_dir_all(fixture.root.join("bucket/a/b")).unwrap();
    let response = gateway.send_s3("owner", "PUT /bucket/a", b"").expect_status(409);
    assert!(response.get_text().contains("ends with /"), "{}", response.get_text());
    gateway.send_s3("owner", "DELETE /bucket/a/", b"").expect_status(204);
    gateway.send_s3("owner", "PUT /bucket/a", b"").expect_status(200);
}

#[test]
#[should_panic(expected = "the region was refused")]
fn known_issue_region_can_have_capital_letters() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    let output = gateway.create_rclone_command(&["--s3-region=US", "lsf", "s3:"]).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!message.contains("invalid region"), "the region was refused");
    assert_eq!(output.stdout, b"bucket/\n", "{message}");
}

#[test]
#[should_panic(expected = "the metadata was dropped")]
fn known_issue_directory_key_keeps_its_metadata() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    gateway.send_s3("owner", "PUT /bucket/a/\nx-amz-meta-job: 17", b"").expect_status(200);
    let response = gateway.send_s3("owner", "HEAD /bucket/a/", b"").expect_status(200);
    assert!(response.headers.contains("x-amz-meta-job: 17"), "the metadata was dropped");
}
