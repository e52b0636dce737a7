//! Requests that the gateway must refuse, and the connection after a refusal.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::symlink;

use super::{Fixture, Gateway};

#[test]
fn unimplemented_operations_parameters_and_headers_change_nothing() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    let send = |request: &str, body: &str| gateway.send_s3("owner", request, body.as_bytes());
    send("PUT /empty", "").expect_status(200);
    send("PUT /bucket/file?x-id=PutObject\nx-amz-acl: private", "old").expect_status(200);
    for request in [
        "PUT /bucket/file?renameObject=\nx-amz-rename-source: bucket/source",
        "PUT /bucket/file?encryption=",
        "PUT /bucket/file?partNumber=1%26uploadId%3D1",
        "PUT /bucket/file?x-id=CopyObject",
        "PUT /bucket/file?x-amz-write-offset-bytes=3",
        "PUT /bucket/file?X-Amz-Tagging=a%3Db",
        "PUT /bucket/file\nContent-Range: bytes 0-0/3",
        "PUT /bucket/file\nx-amz-acl: public-read",
        "PUT /bucket/file\nx-amz-storage-class: GLACIER",
        "PUT /bucket/file\nx-amz-expected-bucket-owner: 1",
        "PUT /bucket/file\nx-amz-checksum-sha512: AAAA",
        "PUT /bucket/file\nx-amz-trailer: x-amz-checksum-xxhash64",
        "PUT /bucket/file\nx-amz-copy-source: bucket/file\nx-amz-metadata-directive: MERGE",
        "PUT /locked\nx-amz-bucket-object-lock-enabled: true",
        "POST /bucket/file?uploads=\nx-amz-checksum-algorithm: SHA512",
        "GET /bucket/file?annotation=",
        "DELETE /bucket/file?annotation=&annotationName=note",
        "DELETE /empty?metadataConfiguration=",
    ] {
        assert_eq!(send(request, "").status, 501, "{request}");
    }
    let tags = "<CreateBucketConfiguration><Tags></Tags></CreateBucketConfiguration>";
    send("PUT /tagged", tags).expect_error("NotImplemented");
    let keys = "<Delete><Object><Key>file</Key></Object></Delete>";
    for header in ["Content-MD5: kAFQmDzST7DWlj99KOF/cg==", "x-amz-checksum-crc32: NSRBwg=="] {
        send(&format!("POST /bucket?delete=\n{header}"), keys).expect_error("BadDigest");
        send(&format!("PUT /bucket/directory/\n{header}"), "").expect_error("BadDigest");
    }
    for request in [
        "PUT /bucket/file?tagging",
        "DELETE /bucket/file?uploadId=1",
        "PUT /bucket/file\nx-amz-copy-source: bucket/source",
        "PUT /bucket/file\nx-amz-checksum-sha512: AAAA",
    ] {
        assert_eq!(gateway.send_http("owner", request, b"").status, 501, "{request}");
    }
    assert_eq!(fixture.list_names(""), ["bucket", "empty"]);
    assert_eq!(fixture.list_names("bucket"), ["file"]);
    assert_eq!(fs::read(fixture.root.join("bucket/file")).unwrap(), b"old");
}

#[test]
fn accepted_parameters_and_headers_take_effect() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    let send = |request: &str, body: &str| gateway.send_s3("owner", request, body.as_bytes());
    send("PUT /bucket/a?x-amz-checksum-crc32=AAAAAA%3D%3D&x-amz-meta-job=17", "abc")
        .expect_status(200);
    send("PUT /bucket/a?x-amz-checksum-crc32=NSRBwg%3D%3D", "abd").expect_error("BadDigest");
    send("PUT /bucket/b?x-amz-copy-source=bucket%2Fa&x-id=CopyObject", "").expect_status(200);
    let response = send("GET /bucket/b", "");
    assert_eq!((response.get_header("x-amz-meta-job"), &*response.get_text()), ("17", "abc"));

    let response = send("HEAD /bucket/b\nRange: bytes=1-", "").expect_status(206);
    assert_eq!(response.get_header("content-length"), "2");
    let response = gateway.send_http("owner", "HEAD /bucket/b\nRange: bytes=1-", b"");
    assert_eq!(response.expect_status(200).get_header("content-length"), "3");
    let owners = send("GET /bucket?fetch-owner=true&list-type=2", "").list_elements("ID");
    assert_eq!(owners, vec![rustix::process::getuid().as_raw().to_string(); 2]);

    send("PUT /second", "").expect_status(200);
    let page = send("GET /?max-buckets=1", "");
    assert_eq!(page.list_elements("Name"), ["bucket"]);
    let token = &page.list_elements("ContinuationToken")[0];
    let page = send(&format!("GET /?continuation-token={token}&max-buckets=1"), "");
    assert_eq!(page.list_elements("Name"), ["second"]);
    assert_eq!(page.list_elements("ContinuationToken"), [""; 0]);
}

#[test]
fn no_delete_follows_a_symlink() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    fs::create_dir_all(fixture.root.join("toolchain/empty")).unwrap();
    fs::write(fixture.root.join("toolchain/compiler"), "shared").unwrap();
    symlink("../toolchain", fixture.root.join("bucket/tools")).unwrap();
    symlink("toolchain", fixture.root.join("alias")).unwrap();
    for path in ["/bucket/tools/compiler", "/bucket/tools/empty/", "/alias/compiler"] {
        gateway.send_http("owner", &format!("DELETE {path}"), b"").expect_status(403);
        gateway.send_s3("owner", &format!("DELETE {path}"), b"").expect_error("AccessDenied");
    }
    let keys = b"<Delete><Object><Key>tools/compiler</Key></Object></Delete>";
    gateway.send_s3("owner", "POST /bucket?delete=", keys).expect_error("AccessDenied");
    gateway.send_s3("owner", "DELETE /bucket/tools", b"").expect_status(204);
    assert_eq!(fixture.list_names("bucket"), [""; 0]);
    assert_eq!(fixture.list_names("toolchain"), ["compiler", "empty"]);
}

/// `request` lacks the empty line. Returns the headers of the first response, in lowercase.
fn send_raw_request(gateway: &Gateway, request: &str, body: &[u8]) -> String {
    let mut stream = TcpStream::connect(&gateway.address).unwrap();
    write!(stream, "{request}\r\nHost: test\r\n\r\n").unwrap();
    stream.write_all(body).unwrap();
    stream.set_read_timeout(Some(crate::harness::WAIT_TIMEOUT)).unwrap();
    let mut response = Vec::new();
    while !response.ends_with(b"\r\n\r\n") {
        let mut byte = [0];
        stream.read_exact(&mut byte).unwrap();
        response.extend(byte);
    }
    String::from_utf8(response).unwrap().to_lowercase()
}

#[test]
fn response_closes_its_connection_unless_the_body_has_been_read() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    // The token is that of `owner`.
    let upload = "PUT /bucket/file HTTP/1.1\r\nAuthorization: Basic b3duZXI6b3duZXItc2VjcmV0";
    let refused_upload = format!("{upload}\r\nIf-None-Match: *");
    let form = "POST /bucket HTTP/1.1\r\nAuthorization: AWS\r\n\
        Content-Type: Multipart/Form-Data; boundary=b\r\nContent-Length: 9";
    for (request, body_length, status, is_closed) in [
        (format!("{upload}\r\nContent-Length: 3"), 3, "201", false),
        (format!("{upload}\r\nContent-Length: 0"), 0, "200", false),
        (format!("{upload}\r\nExpect: 100-continue\r\nContent-Length: 0"), 0, "200", true),
        (format!("{refused_upload}\r\nExpect: 100-continue\r\nContent-Length: 3"), 0, "412", true),
        (format!("{refused_upload}\r\nContent-Length: {}", 30 << 20), 30 << 20, "412", true),
        (form.into(), 0, "501", true),
    ] {
        let headers = send_raw_request(&gateway, &request, &vec![0; body_length]);
        let result = (&headers[9..12], headers.contains("connection: close"));
        assert_eq!(result, (status, is_closed), "{request}");
    }
}
