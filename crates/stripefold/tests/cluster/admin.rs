//! `stripefold admin`.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};

use stripefold::local::ProcessRole;
use stripefold_protocol::controller::Health;

use crate::harness::*;
use crate::posix::support::repeat_during;

fn run_admin(cluster: &TestCluster, arguments: &[&str]) -> String {
    run_command(cluster.create_command(&["admin"]).args(arguments))
}

#[test]
fn fsck_and_inspect_cover_links_and_split_directories() {
    let cluster = TestCluster::configure().with_setting("directory_split_entries=16").start();
    let root = cluster.get_mountpoint(0);
    fs::create_dir_all(root.join("split/nested")).unwrap();
    (0..100).for_each(|index| fs::write(root.join(format!("split/{index}")), b"inline").unwrap());
    let path = root.join(OsStr::from_bytes(b"split/nested/\xff\n"));
    fs::write(&path, generate_bytes(1, 100_000)).unwrap();
    fs::hard_link(&path, root.join("link")).unwrap();
    std::os::unix::fs::symlink("link", root.join("symlink")).unwrap();
    wait_until("the directory is split", || {
        run_admin(&cluster, &["inspect", "split"]).contains("split over")
    });

    let report = run_admin(&cluster, &["fsck"]);
    assert!(report.contains("Checked 3 directories, 102 files and 1 stripes"), "{report}");
    assert!(report.contains("0 namespace errors, 0 unreadable files, 0 degraded"), "{report}");
    assert!(run_admin(&cluster, &["inspect", "/split/7"]).contains("bytes 0..6: inline"));
    let description = run_command(cluster.create_command(&["admin", "inspect"]).arg(&path));
    assert_eq!(description, run_admin(&cluster, &["inspect", "/split/../link"]));
    let missing =
        run_failing_command(&mut cluster.create_command(&["admin", "inspect", "/split/x"]));
    assert!(missing.contains("no entry \"x\""), "{missing}");

    let holder = description.rsplit_once(" on ").unwrap().1.split(':').next().unwrap();
    cluster.kill_process(holder);
    assert!(run_admin(&cluster, &["inspect", "link"]).contains(&format!("{holder}: unreachable")));
    assert!(run_admin(&cluster, &["fsck", "--quick"]).contains("1 degraded stripes"));
    let report = run_admin(&cluster, &["fsck", "--metadata-only"]);
    assert!(report.contains("Checked 3 directories, 102 files and 0 stripes"), "{report}");
}

#[test]
fn fsck_reports_no_error_while_the_namespace_changes() {
    let cluster = TestCluster::configure().with_setting("garbage_retention=2s").start();
    let (root, is_done) = (cluster.get_mountpoint(0), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for index in (0..).take_while(|_| !is_done.load(Ordering::Relaxed)) {
                let directory = root.join(index.to_string());
                fs::create_dir(&directory).unwrap();
                fs::write(directory.join("new"), generate_bytes(index, 5000)).unwrap();
                fs::rename(directory.join("new"), root.join(format!("file{}", index % 5))).unwrap();
                fs::remove_dir(directory).unwrap();
            }
        });
        let outputs = [(); 10].map(|()| cluster.create_command(&["admin", "fsck"]).output());
        is_done.store(true, Ordering::Relaxed);
        for output in outputs.map(Result::unwrap) {
            assert!(output.status.success(), "{output:?}");
        }
    });
}

#[test]
fn fsck_reports_no_error_while_files_alternate_between_two_sizes() {
    let cluster = TestCluster::start();
    let root = cluster.get_mountpoint(0);
    let files = Vec::from_iter((0..8).map(|index| {
        let mut path = root.join("file");
        let file = fs::File::create(&path).unwrap();
        // Directories that are created in the root are spread over the shards.
        for depth in 0..16 {
            let parent = root.join(format!("{index}-{depth}"));
            fs::create_dir(&parent).unwrap();
            fs::rename(&path, parent.join("child")).unwrap();
            path = parent;
        }
        file
    }));
    let resize_file = |index: usize, _| {
        let file = &files[index];
        let result = if rand::random() { file.set_len(0) } else { file.write_all_at(b"text", 0) };
        result.and_then(|()| file.sync_all()).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(rand::random_range(0..100)));
    };
    repeat_during(8, resize_file, || (0..6).for_each(|_| drop(run_admin(&cluster, &["fsck"]))));
}

#[test]
fn shards_are_added_only_once_most_of_their_replicas_are_live() {
    let cluster = TestCluster::configure().with_mounts(0).with_storage_nodes(3).start();
    cluster.wait_for_health(Health::Ok);
    let lost_names = ["metadata-1", "metadata-2"];
    lost_names.iter().for_each(|name| cluster.destroy_disk(name));
    wait_until("the groups have no leader", || cluster.get_status().health == Health::Unavailable);
    run_admin(&cluster, &["accept-rollback", "--ignore-unreachable"]);
    run_admin(&cluster, &["repair"]);
    let message = run_failing_command(&mut cluster.create_command(&["admin", "add-shards", "9"]));
    assert!(message.contains("only 1 of the 3 replicas"), "{message}");

    lost_names.iter().for_each(|name| cluster.start_process(name));
    cluster.wait_for_health(Health::Ok);
    let expected_count = cluster.get_status().shard_count + 9;
    run_admin(&cluster, &["add-shards", "9"]);
    wait_until("the new shards serve", || cluster.get_status().shard_count == expected_count);
}

#[test]
fn wait_with_a_client_certificate_notices_a_stopped_node() {
    let cluster = TestCluster::configure().with_mounts(0).with_storage_nodes(3).start();
    let path = cluster.get_state_directory().join("job.pem");
    run_admin(&cluster, &["issue-certificate", "job", "--output", path.to_str().unwrap()]);
    cluster.wait_for_health(Health::Ok);
    cluster.pause_process("storage-0");
    let mut command = cluster.create_command(&["wait", "--node", "storage-0", "--timeout", "1s"]);
    let message = run_failing_command(command.arg("--credentials").arg(path));
    assert!(message.contains("timed out"), "{message}");
    cluster.resume_process("storage-0");
}

#[test]
fn status_stays_available_during_many_leadership_transfers() {
    let builder = TestCluster::configure().with_mounts(0).with_storage_nodes(3);
    let cluster = builder.with_metadata_nodes(4).with_setting("shard_count=128").start();
    cluster.wait_for_health(Health::Ok);
    let check_status = |_, _| {
        let output = cluster.create_command(&["status"]).output().unwrap().stdout;
        let output = String::from_utf8_lossy(&output);
        assert!(!output.contains("groups without a leader"), "status was unavailable: {output}");
    };
    repeat_during(2, check_status, || {
        for action in ["drain", "resume"].repeat(4) {
            run_admin(&cluster, &[action, "metadata-3"]);
            std::thread::sleep(std::time::Duration::from_millis(1500));
        }
    });
}

#[test]
fn nodes_are_added_drained_and_removed_without_losing_data() {
    let cluster =
        TestCluster::configure().with_setting(crate::membership::CAPACITY_SETTING).start();
    let contents = generate_bytes(1, 20 << 20);
    fs::write(cluster.get_mountpoint(0).join("file"), &contents).unwrap();
    let get_node =
        |name: &str| cluster.get_status().nodes.into_iter().find(|node| node.name == name);
    for role in [ProcessRole::Storage, ProcessRole::Metadata] {
        let name = cluster.add_process(role);
        wait_until("the node has joined", || get_node(&name).is_some());
    }
    run_admin(&cluster, &["drain", "storage-1"]);
    assert_eq!(get_node("storage-1").unwrap().membership, "draining");
    run_admin(&cluster, &["resume", &get_node("storage-1").unwrap().id]);
    assert_eq!(get_node("storage-1").unwrap().membership, "in");

    for name in ["storage-0", "metadata-0"] {
        run_admin(&cluster, &["drain", name, "--wait"]);
        run_admin(&cluster, &["remove", name]);
        cluster.kill_process(name);
    }
    let shard_count = cluster.get_status().shard_count;
    run_admin(&cluster, &["add-shards", "2"]);
    wait_until("the shards serve", || cluster.get_status().shard_count == shard_count + 2);
    cluster.wait_for_health(Health::Ok);
    ["storage-2", "storage-3", "metadata-1"].iter().for_each(|name| cluster.kill_process(name));
    assert!(fs::read(cluster.get_mountpoint(1).join("file")).unwrap() == contents);
}

#[test]
fn issued_certificate_works_until_it_is_revoked() {
    let cluster = TestCluster::configure().with_mounts(0).start();
    let path = cluster.get_state_directory().join("builder.pem");
    let path = path.to_str().unwrap();
    run_admin(&cluster, &["issue-certificate", "builder", "--output", path]);
    let mut status = cluster.create_command(&["status", "--credentials", path]);
    run_command(&mut status);
    let mut drain = cluster.create_command(&["admin", "drain", "storage-0", "--credentials", path]);
    assert!(run_failing_command(&mut drain).contains("needs role admin"));

    run_admin(&cluster, &["revoke-certificate", path]);
    wait_until("the certificate is refused", || {
        String::from_utf8_lossy(&status.output().unwrap().stdout).contains("is revoked")
    });
    run_command(&mut cluster.create_command(&["status"]));
}

#[test]
fn fsck_names_a_lost_file_that_moves_and_is_clean_once_the_clone_lacks_it() {
    let builder = TestCluster::configure().with_storage_nodes(6).with_mounts(1);
    let cluster =
        builder.with_setting("garbage_retention=1s").with_setting("request_timeout=5s").start();
    let root = cluster.get_mountpoint(0);
    let mut paths = ["source/lost", "a/b/c/d/e/f/lost"].map(|path| root.join(path));
    paths.iter().for_each(|path| fs::create_dir_all(path.parent().unwrap()).unwrap());
    crate::durability::save_one_stripe(&cluster, "source/lost");
    fs::write(root.join("source/intact"), b"inline").unwrap();
    crate::posix::support::run_cli_script(
        &root,
        "stripefold tree clone source clone; rm clone/lost",
    );
    run_admin(&cluster, &["fsck"]);
    let names = ["storage-0", "storage-1", "storage-2"];
    cluster.local.kill_processes(&names).unwrap();
    for name in names {
        let mut command = cluster.create_command(&["admin", "remove", name, "--accept-data-loss"]);
        wait_until("the node is removed", || command.output().unwrap().status.success());
    }
    let is_done = AtomicBool::new(false);
    let outputs = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                fs::rename(&paths[0], &paths[1]).unwrap();
                paths.reverse();
            }
        });
        let outputs = [(); 8].map(|()| cluster.create_command(&["admin", "fsck"]).output());
        is_done.store(true, Ordering::Relaxed);
        outputs
    });
    for output in outputs.map(Result::unwrap) {
        let report = String::from_utf8_lossy(&output.stdout);
        assert!(!output.status.success() && report.contains("lost: 1048576 of"), "{output:?}");
    }
    fs::remove_file(&paths[0]).unwrap();
    fs::File::open(paths[0].parent().unwrap()).unwrap().sync_all().unwrap();
    assert!(run_admin(&cluster, &["fsck"]).contains("0 namespace errors, 0 unreadable files"));
}

#[test]
fn fsck_calls_an_image_damaged_only_once_its_nodes_are_removed() {
    let builder = TestCluster::configure().with_storage_nodes(6).with_mounts(1);
    let cluster = builder.with_setting("request_timeout=5s").start();
    let source = tempfile::tempdir().unwrap();
    for index in 0..100 {
        fs::write(source.path().join(index.to_string()), generate_bytes(index, 1000)).unwrap();
    }
    let script = format!("stripefold tree import {} imported", source.path().display());
    crate::posix::support::run_cli_script(&cluster.get_mountpoint(0), &script);
    let names = ["storage-0", "storage-1", "storage-2", "storage-3", "storage-4", "storage-5"];
    cluster.local.kill_processes(&names).unwrap();
    let run_fsck = || run_failing_command(&mut cluster.create_command(&["admin", "fsck"]));
    let report = run_fsck();
    assert!(report.contains("unavailable: directory \"/imported\""), "{report}");
    assert!(!report.contains("unreadable: ") && !report.contains("damaged: "), "{report}");
    for name in names {
        let mut command = cluster.create_command(&["admin", "remove", name, "--accept-data-loss"]);
        wait_until("the node is removed", || command.output().unwrap().status.success());
    }
    let report = run_fsck();
    assert!(report.contains("unreadable: directory \"/imported\""), "{report}");
}
