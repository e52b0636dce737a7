//! The source and the target of a copy.

use std::fs;
use std::os::unix::fs::symlink;

use super::Fixture;

#[test]
fn copy_to_another_key_of_its_source_is_refused() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    let send = |request: &str| gateway.send_s3("owner", request, b"");
    fs::create_dir_all(fixture.root.join("bucket/v1")).unwrap();
    fs::write(fixture.root.join("bucket/v1/file"), "data").unwrap();
    symlink("v1", fixture.root.join("bucket/latest")).unwrap();
    symlink("bucket/v1", fixture.root.join("alias")).unwrap();
    for target in ["/bucket/latest/file", "/alias/file"] {
        let source = "x-amz-copy-source: bucket/v1/file";
        send(&format!("PUT {target}\n{source}")).expect_error("InvalidRequest");
        let id = gateway.create_upload("owner", target);
        send(&format!("PUT {target}?partNumber=1&uploadId={id}\n{source}"))
            .expect_error("InvalidRequest");
    }
    send("PUT /bucket/latest/\nx-amz-copy-source: bucket/v1/").expect_error("InvalidRequest");
    for key in ["v1/file", "latest/other", "latest/new/file"] {
        send(&format!("PUT /bucket/{key}\nx-amz-copy-source: bucket/v1/file")).expect_status(200);
        assert_eq!(send(&format!("GET /bucket/{key}")).body, b"data");
    }
}

#[test]
fn plus_sign_in_the_source_of_a_copy_is_a_space() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    for (name, encoded_name) in [("a b", "a+b"), ("a+b", "a%2Bb"), ("a b", "a%20b")] {
        for name in ["a b", "a+b"] {
            fs::write(fixture.root.join("bucket").join(name), name).unwrap();
        }
        let request = format!("PUT /bucket/copy\nx-amz-copy-source: bucket/{encoded_name}");
        gateway.send_s3("owner", &request, b"").expect_status(200);
        assert_eq!(fs::read_to_string(fixture.root.join("bucket/copy")).unwrap(), name);
    }
}

/// s3fs sends the directive with each upload that follows a change of attributes.
#[test]
fn upload_without_a_source_accepts_a_metadata_directive() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    let headers = "x-amz-metadata-directive: REPLACE\nx-amz-meta-mode: 33188";
    for request in ["PUT /bucket/file", "POST /bucket/file?uploads="] {
        gateway.send_s3("owner", &format!("{request}\n{headers}"), b"").expect_status(200);
    }
    let response = gateway.send_s3("owner", "HEAD /bucket/file", b"");
    assert_eq!(response.get_header("x-amz-meta-mode"), "33188");
}

/// rclone finds an equal object at the target, and sends only the delete.
#[test]
#[should_panic(expected = "the move deleted the only copy")]
fn known_issue_rclone_keeps_a_file_that_it_moves_to_a_symlink_of_its_directory() {
    let fixture = Fixture::start();
    let gateway = fixture.start_gateway(&[]);
    gateway.send_s3("owner", "PUT /bucket/v1/file", b"data").expect_status(200);
    symlink("v1", fixture.root.join("bucket/latest")).unwrap();
    let arguments = ["moveto", "s3:bucket/v1/file", "s3:bucket/latest/file"];
    gateway.create_rclone_command(&arguments).output().unwrap();
    assert_eq!(fixture.list_names("bucket/v1"), ["file"], "the move deleted the only copy");
}
