//! The key file, TLS and restricted certificates.

use std::fs;
use std::process::Command;

use super::{Fixture, create_client_command, set_mode};
use crate::harness::{EXECUTABLE, create_directory, run_command, run_failing_command};

const KEY_FILE: &str = "[[keys]]\nid = \"ci\"\nsecret = \"hunter2\"\nuid = 1000\ngid = 1000\n";

#[test]
fn invalid_key_files_and_addresses_are_refused_with_their_cause() {
    let directory = create_directory();
    let start_gateway = |text: &str, address: &str| {
        fs::write(directory.path().join("keys.toml"), text).unwrap();
        let mut command = Command::new(EXECUTABLE);
        command.args([
            "gateway",
            "--config-dir=.",
            "--root=/",
            "--keys=keys.toml",
            "--listen",
            address,
        ]);
        run_failing_command(command.current_dir(directory.path()))
    };
    // The configuration directory is empty, which is found after all other checks.
    let accepted = "cluster.toml does not exist";
    for (text, expected_message) in [
        (KEY_FILE.to_owned(), accepted),
        (format!("\u{feff}{}", KEY_FILE.replace('\n', "\r\n").to_uppercase()), accepted),
        (format!("{KEY_FILE}Read-Only = true\ngroups = [5]"), accepted),
        (format!("{KEY_FILE}user = 1"), "unknown field `user`"),
        (KEY_FILE.replace("gid = 1000", ""), "missing field `gid`"),
        (KEY_FILE.replace("uid = 1000", "uid = -1"), "keys.uid"),
        (KEY_FILE.replace("\"hunter2\"", "hunter2"), "line 3"),
        (
            KEY_FILE.replace("hunter2", "hunter2 "),
            "key \"ci\": secret is empty, or starts or ends with whitespace",
        ),
        (KEY_FILE.replace("ci", "c:i"), "id must consist of"),
        (KEY_FILE.repeat(2), "key \"ci\" appears twice"),
        (String::new(), "missing field `keys`"),
    ] {
        let output = start_gateway(&text, "127.0.0.1:0");
        assert!(
            output.contains(expected_message) && !output.contains("hunter2"),
            "{text}: {output}"
        );
    }
    assert!(start_gateway(KEY_FILE, "0.0.0.0:0").contains("needs TLS"));
    assert!(start_gateway(KEY_FILE, "9000").contains("HOST:PORT"));
}

#[test]
fn gateway_serves_tls_with_a_restricted_certificate() {
    let fixture = Fixture::start();
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let [certificate, key, credentials] = ["tls.crt", "tls.key", "tenant.pem"]
        .map(|name| fixture.get_local_path(name).display().to_string());
    fs::write(&certificate, identity.cert.pem()).unwrap();
    fs::write(&key, identity.signing_key.serialize_pem()).unwrap();
    let mut command = fixture.cluster.create_command(&["admin", "issue-certificate", "tenant"]);
    run_command(command.args(["--subtree=/served", "--squash-root", "--output", &credentials]));
    for path in ["", "bucket"] {
        set_mode(fixture.root.join(path), 0o777);
    }
    let gateway = fixture.start_gateway(&[
        "--root=/",
        "--credentials",
        &credentials,
        "--tls-certificate",
        &certificate,
        "--tls-key",
        &key,
    ]);
    let run_curl = |options: &[&str]| {
        let mut command = create_client_command("curl");
        command.args([
            "--silent",
            "--show-error",
            "--fail-with-body",
            "--user",
            "alice:alice-secret",
            "--cacert",
            &certificate,
        ]);
        run_command(command.args(options).arg(format!("https://{}/bucket/file", gateway.address)))
    };
    for (content, version_option) in [("first", "--tlsv1.3"), ("second", "--tls-max=1.2")] {
        let options = version_option.split('=').chain(["--request", "PUT", "--data", content]);
        run_curl(&Vec::from_iter(options));
        assert_eq!(run_curl(&[]), content);
    }
    assert_eq!(fs::read(fixture.root.join("bucket/file")).unwrap(), b"second");
}

#[test]
fn gateways_with_and_without_squashed_root_share_a_root() {
    check_shared_root([0, 1], 0o777);
    check_shared_root([1, 0], 0o777);
}

#[test]
#[should_panic(expected = "the gateways cannot share the root")]
fn known_issue_squashed_gateway_shares_a_root_that_only_root_can_write() {
    check_shared_root([0, 1], 0o755);
}

/// The gateways stage a file in the order of `indexes`. Gateway 1 has a squashed certificate.
fn check_shared_root(indexes: [usize; 2], root_mode: u32) {
    let fixture = Fixture::start();
    set_mode(&fixture.root, root_mode);
    let credentials = fixture.get_local_path("squashed.pem").display().to_string();
    let mut command = fixture.cluster.create_command(&["admin", "issue-certificate", "squashed"]);
    run_command(command.args(["--squash-root", "--output", &credentials]));
    set_mode(fixture.root.join("bucket"), 0o777);
    let gateways =
        [&[][..], &["--credentials", &credentials]].map(|options| fixture.start_gateway(options));
    gateways[0].send_http("alice", "PUT /bucket/file", b"").expect_status(201);
    let gateways = indexes.map(|index| &gateways[index]);
    let statuses =
        gateways.map(|gateway| gateway.send_http("alice", "PUT /bucket/file", b"").status);
    assert_eq!(statuses, [200; 2], "the gateways cannot share the root");
    let ids = gateways.map(|gateway| gateway.create_upload("alice", "/bucket/large"));
    for (index, name) in [".stripefold-uploads", ".stripefold-uploads-2"].into_iter().enumerate() {
        assert_eq!(fixture.list_names(name), [&*ids[index]]);
        let request = format!("PUT /bucket/large?partNumber=1&uploadId={}", ids[index]);
        gateways[index].send_s3("alice", &request, b"part").expect_status(200);
        gateways[1 - index].send_s3("alice", &request, b"part").expect_error("NoSuchUpload");
        gateways[index].send_http("owner", &format!("GET /{name}/"), b"").expect_status(403);
    }
}
