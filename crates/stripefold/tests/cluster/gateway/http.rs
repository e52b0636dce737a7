//! Plain HTTP.

use std::ffi::OsStr;
use std::fs;
use std::io::{Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::process::Stdio;

use super::Fixture;
use crate::harness::{generate_bytes, run_command};

#[test]
fn plain_http_and_a_mount_see_the_same_files() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    let send = |request: &str, body: &[u8]| gateway.send_http("owner", request, body);
    let path = fixture.root.join("bucket/a/b c");
    for (length, status) in [(0, 201), (3 << 20, 200), (16 << 10, 200)] {
        let content = generate_bytes(1, length);
        send("PUT /bucket/a/b%20c", &content).expect_status(status);
        assert!(fs::read(&path).unwrap() == content);
        assert!(send("GET /bucket/a/b%20c", b"").expect_status(200).body == content);
    }
    let old_etag = send("HEAD /bucket/a/b%20c", b"").get_header("etag").to_owned();
    fs::write(&path, "0123456789").unwrap();
    let response = send("HEAD /bucket/a/b%20c", b"").expect_status(200);
    assert_eq!(response.get_header("content-length"), "10");
    let etag = response.get_header("etag");
    let file = fs::File::open(&path).unwrap();
    file.set_modified(std::time::UNIX_EPOCH).unwrap();
    let date = "Thu, 01 Jan 1970 00:00:00 GMT";
    assert_eq!(send("HEAD /bucket/a/b%20c", b"").get_header("last-modified"), date.to_lowercase());

    for (headers, status, body) in [
        ("Range: bytes=2-4".to_owned(), 206, "234"),
        ("Range: bytes=-3".into(), 206, "789"),
        ("Range: bytes=8-99".into(), 206, "89"),
        ("Range: bytes=10-".into(), 416, "the object has 10 bytes\n"),
        (format!("Range: bytes=8-\nIf-Range: {old_etag}"), 200, "0123456789"),
        (format!("Range: bytes=8-\nIf-Range: {etag}"), 206, "89"),
        (format!("Range: bytes=8-\nIf-Range: {date}"), 200, "0123456789"),
        (format!("If-None-Match: {old_etag}"), 200, "0123456789"),
        (format!("If-None-Match: {old_etag}, W/{etag}"), 304, ""),
        (format!("If-Match: {old_etag}"), 412, "a precondition of the request is false\n"),
        ("If-Modified-Since: Fri, 01 Jan 2100 00:00:00 GMT".into(), 304, ""),
    ] {
        let response = send(&format!("GET /bucket/a/b%20c\n{headers}"), b"");
        assert_eq!((response.status, &*response.get_text()), (status, body), "{headers}");
    }
    for (request, status) in [
        ("PUT /bucket/a/b%20c\nIf-None-Match: *", 412),
        ("PUT /bucket/new/file\nIf-Match: *", 412),
        ("PUT /bucket/new/file\nContent-MD5: 1B2M2Y8AsgTpgAmY7PhCfg==", 400),
        ("PUT /bucket/a/b%20c\nContent-Range: bytes 0-0/10", 400),
        ("PUT /bucket/a", 409),
        ("PUT /bucket/a/b%20c/d", 409),
        ("GET /bucket/a/b%20c/d", 404),
        ("GET /bucket/a", 302),
        ("DELETE /bucket/a/", 409),
        ("POST /bucket/a", 405),
    ] {
        assert_eq!(
            send(request, if request.starts_with('P') { b"x" } else { b"" }).status,
            status,
            "{request}"
        );
    }
    for (request, status) in [
        ("PUT /bucket/a/d/\nIf-Match: *", 412),
        ("PUT /bucket/a/d/\nIf-None-Match: *", 201),
        ("PUT /bucket/a/d/\nIf-None-Match: *", 412),
        ("PUT /bucket/a/d/\nIf-Match: \"other\"", 412),
        ("PUT /bucket/a/d/", 201),
        ("PUT /bucket/a/b%20c/", 409),
        ("PUT /bucket/a/e/.stripefold-uploads/", 403),
    ] {
        assert_eq!(send(request, b"").status, status, "{request}");
    }
    assert_eq!(fs::read(&path).unwrap(), b"0123456789");
    assert_eq!(fixture.list_names("bucket"), ["a"]);
    send("DELETE /bucket/a/b%20c", b"").expect_status(204);
    send("DELETE /bucket/a/b%20c", b"").expect_status(404);
    assert!(!path.exists());
    gateway.send_request(&[], "OPTIONS /", b"").expect_status(200);

    for protocol in [None, Some("--plain-http")] {
        let url = format!("--gateway=http://{}/bucket", gateway.address);
        let mut bench = fixture.cluster.create_command(&[
            "bench",
            "run",
            &url,
            "--key-id=owner",
            "--secret=owner-secret",
        ]);
        bench.args(["--duration=200ms", "--workers=2", "--stream-size=3MiB"]).args(protocol);
        run_command(bench.args(["create", "read-cold", "list", "stream-write", "stream-read"]));
        assert_eq!(fixture.list_names("bucket"), ["a"]);
    }
}

#[test]
fn browser_gets_an_inert_index_and_follows_a_log() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&["--anonymous-reads-as=owner"]);
    let send = |request: &str| gateway.send_request(&[], request, b"");
    let name = OsStr::from_bytes(b"javascript:<img src=x onerror=\"f()\">\n\xff");
    fs::write(fixture.root.join("bucket").join(name), "<script>f()</script>").unwrap();
    let url = "javascript%3A%3Cimg%20src%3Dx%20onerror%3D%22f%28%29%22%3E%0A%FF";
    let index = send("GET /bucket/").expect_status(200).get_text();
    let link = format!(
        "<a href=\"./{url}\">javascript:&#60;img src=x onerror=&#34;f()&#34;&#62;\\n\\xff</a>"
    );
    assert!(index.contains(&link), "{index}");
    let response = send(&format!("GET /bucket/{url}\nAccept: text/html")).expect_status(200);
    assert_eq!(response.get_header("content-type"), "text/plain; charset=utf-8");
    gateway.send_s3("owner", "PUT /bucket/page\nContent-Type: text/html", b"").expect_status(200);
    for response in
        [response, send("GET /bucket/page"), gateway.send_s3("owner", "GET /bucket/page", b"")]
    {
        assert!(
            response
                .get_header("content-security-policy")
                .starts_with("sandbox allow-downloads; default-src 'none'")
        );
        assert_eq!(response.get_header("x-content-type-options"), "nosniff");
    }
    send("PUT /bucket/page").expect_status(401);
    send("DELETE /bucket/page").expect_status(401);

    let path = fixture.root.join("bucket/log");
    fs::write(&path, "old\nlast\n").unwrap();
    let mut log = fs::File::options().append(true).open(&path).unwrap();
    let mut command = gateway.create_curl_command("/bucket/log?follow=5");
    let mut curl = command.arg("--no-buffer").stdout(Stdio::piped()).spawn().unwrap();
    for (expected, appended) in [("last\n", "first\n"), ("first\n", "second\n"), ("second\n", "")] {
        let mut line = vec![0; expected.len()];
        curl.stdout.as_mut().unwrap().read_exact(&mut line).unwrap();
        assert_eq!(line, expected.as_bytes());
        log.write_all(appended.as_bytes()).unwrap();
    }
    fs::remove_file(&path).unwrap();
    let output = curl.wait_with_output().unwrap();
    assert!(output.status.success() && output.stdout.is_empty(), "{output:?}");
}
