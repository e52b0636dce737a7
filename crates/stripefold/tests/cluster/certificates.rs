//! Expiry, renewal and the rotation of the authority, as in docs/operations.md.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use stripefold::config::read_credentials;
use stripefold_protocol::controller::Health;

use crate::harness::*;
use crate::membership::Load;
use crate::operations::HelperMount;

fn create_admin_command(cluster: &TestCluster, arguments: &[&str]) -> Command {
    let mut command = cluster.create_command(&[&["admin"], arguments].concat());
    command.current_dir(get_config_path(cluster, ""));
    command
}

fn run_admin(cluster: &TestCluster, arguments: &[&str]) -> String {
    run_command(&mut create_admin_command(cluster, arguments))
}

fn get_config_path(cluster: &TestCluster, name: &str) -> PathBuf {
    cluster.local.get_cluster_options().config_directory.join(name)
}

/// Installs one file at a time, and returns once every process has loaded its own.
fn install_renewed_files(cluster: &TestCluster) {
    run_admin(cluster, &["renew-certificates", "--output-dir", "renewed"]);
    let hash = read_credentials(&get_config_path(cluster, "renewed/admin.pem"))
        .unwrap()
        .get_status()
        .authority_hash;
    let install_file = |path: &Path| {
        fs::copy(path, get_config_path(cluster, "").join(path.file_name().unwrap())).unwrap();
    };
    let wait_for_process = |name: &str| {
        wait_until(&format!("{name} has loaded its file"), || {
            cluster.read_metric(name, "stripefold_certificate_authority_hash") == f64::from(hash)
        });
    };
    install_file(&get_config_path(cluster, "renewed/metadata-0.pem"));
    wait_until("status shows the unfinished step", || {
        cluster.get_status().warnings.iter().any(|warning| warning.contains("different steps"))
    });
    // Its handshakes are between processes at different steps.
    crate::operations::terminate_process(cluster, "metadata-0");
    cluster.start_process("metadata-0");
    cluster.wait_for_health(Health::Ok);
    for entry in fs::read_dir(get_config_path(cluster, "renewed")).unwrap() {
        install_file(&entry.unwrap().path());
    }
    cluster
        .local
        .list_processes()
        .unwrap()
        .iter()
        .for_each(|process| wait_for_process(&process.name));
}

#[test]
fn rotating_the_authority_under_load_causes_no_error() {
    let cluster = TestCluster::configure().with_storage_nodes(6).start();
    let old_path = cluster.get_state_directory().join("old.pem");
    fs::copy(get_config_path(&cluster, "client.pem"), &old_path).unwrap();
    let mut old_mount =
        HelperMount::configure(&cluster, &format!("credentials={}", old_path.display()));
    let config_path = get_config_path(&cluster, "cluster.toml");
    let config = fs::read_to_string(&config_path).unwrap();
    fs::write(&config_path, format!("{config}request_timeout = \"3s\"\n")).unwrap();
    run_command(&mut old_mount.command);
    fs::write(&config_path, config).unwrap();
    let write_through_old_mount = || fs::File::create(old_mount.mountpoint.join("old"))?.sync_all();
    wait_until("the old mount works", || write_through_old_mount().is_ok());
    // The index of the first release has neither scopes nor expiry times.
    let index_path = get_config_path(&cluster, "certificates.txt");
    let index = fs::read_to_string(&index_path).unwrap();
    let lines = index.lines().map(|line| line.split_once('\t').unwrap().0.to_owned() + "\r\n");
    fs::write(&index_path, lines.collect::<String>()).unwrap();

    let mut upload = cluster.create_command(&["files", "put", "-", "/upload"]);
    let mut upload = upload.stdin(std::process::Stdio::piped()).spawn().unwrap();
    let load = Load::start(&cluster);
    for (step, next_step) in [("add", "switch"), ("switch", "retire"), ("retire", "add")] {
        let mut next_command = create_admin_command(&cluster, &["rotate-authority", next_step]);
        assert!(run_failing_command(&mut next_command).contains(&format!("is `{step}`")));
        run_admin(&cluster, &["rotate-authority", step]);
        assert!(run_failing_command(&mut next_command).contains("install every file first"));
        install_renewed_files(&cluster);
    }
    wait_until("the old mount is refused", || write_through_old_mount().is_err());
    std::io::Write::write_all(&mut upload.stdin.take().unwrap(), &generate_bytes(0, 1 << 20))
        .unwrap();
    assert!(upload.wait().unwrap().success());
    load.stop_and_check(&cluster, &[]);
    for name in ["mount-0", "mount-1"] {
        assert_eq!(cluster.read_metric(name, "stripefold_client_expired_sessions_total"), 0.0);
    }
    run_admin(&cluster, &["fsck"]);
}

#[test]
fn an_expiring_certificate_is_reported_refused_and_renewed() {
    let cluster = TestCluster::configure()
        .with_storage_nodes(3)
        .with_mounts(1)
        .with_setting("request_timeout=3s")
        .start();
    let renew = |name, validity| {
        run_admin(
            &cluster,
            &["renew-certificates", name, "--output-dir", ".", "--valid-for", validity],
        );
    };
    let get_status = || run_command(&mut cluster.create_command(&["status"]));
    assert!(!get_status().contains("certificate"));
    renew("storage-1", "10days");
    wait_until("status warns", || get_status().contains("that of \"storage-1\" in 239 hours"));
    assert!(get_status().contains("the first, \"storage-1\", is valid until"));
    wait_until("the metric follows", || {
        let seconds = cluster.read_metric("storage-1", "stripefold_certificate_remaining_seconds");
        (9.9..10.0).contains(&(seconds / 86_400.0))
    });
    fs::copy(get_config_path(&cluster, "node.pem"), get_config_path(&cluster, "storage-1.pem"))
        .unwrap();
    wait_until("the file is refused", || {
        cluster.read_log("storage-1").contains("is not a renewal")
    });
    renew("storage-1", "1year");
    wait_until("the warnings end", || !get_status().contains("certificate"));

    // Connections that were opened with the short certificate end with it.
    renew("client", "8s");
    cluster.kill_process("mount-0");
    cluster.start_process("mount-0");
    let write_file = || fs::File::create(cluster.get_mountpoint(0).join("file"))?.sync_all();
    wait_until("the mount is refused", || write_file().is_err());
    assert!(run_admin(&cluster, &["list-certificates"]).contains("expired  client"));
    renew("client", "1year");
    wait_until("the mount works again", || write_file().is_ok());
}

#[test]
fn renewal_leaves_no_revoked_expired_or_ambiguous_file() {
    let cluster = TestCluster::configure().with_storage_nodes(3).with_mounts(0).start();
    let run_line = |line: &str| run_admin(&cluster, &Vec::from_iter(line.split(' ')));
    let find_id = |name: &str| {
        let credentials = read_credentials(&get_config_path(&cluster, name));
        Some(credentials.ok()?.get_identity().certificate_id)
    };
    let renewal = ["renew-certificates", "--output-dir", "renewed", "--valid-for", "1year"];
    let index_path = get_config_path(&cluster, "certificates.txt");
    let names = ["reissued", "revoked", "expired", "ambiguous"];
    for name in names {
        // Some editors save a file without its final newline.
        fs::write(&index_path, fs::read_to_string(&index_path).unwrap().trim_end()).unwrap();
        run_line(&format!("issue-certificate {name} --output {name}.pem"));
    }
    run_admin(&cluster, &renewal);
    run_line("renew-certificates expired --output-dir renewed --valid-for 1s");
    run_line("revoke-certificate revoked");
    run_line("revoke-certificate reissued");
    run_line("issue-certificate reissued --output reissued-2.pem");
    run_line("issue-certificate ambiguous --output ambiguous-2.pem");
    wait_until("the expiry", || run_line("list-certificates").contains("expired  expired"));

    let mut command = create_admin_command(&cluster, &renewal);
    assert!(run_failing_command(&mut command).contains("2 certificates are named \"ambiguous\""));
    assert!(run_failing_command(command.arg("revoked")).contains("is revoked"));
    run_line("revoke-certificate ambiguous-2.pem");
    run_admin(&cluster, &renewal);
    assert_eq!(
        names.map(|name| find_id(&format!("renewed/{name}.pem"))),
        [find_id("reissued-2.pem"), None, None, find_id("ambiguous.pem")]
    );
}

#[test]
fn revocation_that_cannot_be_recorded_succeeds_with_a_warning() {
    let cluster = TestCluster::configure().with_storage_nodes(3).with_mounts(0).start();
    run_admin(&cluster, &["issue-certificate", "leaked", "--output", "leaked.pem"]);
    fs::create_dir(get_config_path(&cluster, "revoked-certificates.txt")).unwrap();
    let mut command = create_admin_command(&cluster, &["revoke-certificate", "leaked"]);
    let output = command.output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && message.contains("add the line"), "{message}");
}
