//! The rolling upgrade from the binary of the previous release. `scripts/check-upgrade` runs it.

use std::fs;
use std::path::Path;
use std::process::Command;

use stripefold::demo::project::Project;
use stripefold::local::{LaunchOptions, LocalCluster};
use stripefold_protocol::controller::Health;

use crate::format_fixture::{RestoredCluster, start_all_but};
use crate::harness::*;
use crate::operations::{run_stripefold, terminate_process};
use crate::posix::support::{repeat_during, run_cli_script};

const KILLED_NODE: &str = "storage-7";

/// Replaces the file as a package manager does.
fn install_binary(source: impl AsRef<Path>, target: &Path) {
    run_command(Command::new("install").args([source.as_ref(), target]));
}

fn create_previous_launcher(cluster: &TestCluster) -> LocalCluster {
    let executable = std::env::var_os("STRIPEFOLD_PREVIOUS_BINARY").unwrap().into();
    let launch = LaunchOptions { executable, is_attached: true, arguments: Vec::new() };
    LocalCluster::new(cluster.get_state_directory(), launch).unwrap()
}

#[test]
#[ignore = "needs STRIPEFOLD_PREVIOUS_BINARY"]
fn builds_pass_through_a_node_failure_during_the_upgrade_from_the_previous_release() {
    let previous_binary = std::env::var_os("STRIPEFOLD_PREVIOUS_BINARY").unwrap();
    let directory = create_directory();
    let [installed, reference, backup] =
        ["stripefold", "reference", "backup"].map(|name| directory.path().join(name));
    install_binary(&previous_binary, &installed);
    let builder = TestCluster::configure().with_executable(&installed);
    let cluster = builder.with_setting("node_out_timeout=15s").start();
    let mounts = cluster.get_mounts();
    let project = Project { seed: 1, unit_count: 200 };
    project.write_sources(&reference).unwrap();
    project.compile(&reference, 4, |_| Ok(())).unwrap();
    let expected_output = project.link_and_run(&reference).unwrap();
    let create_previous_command = |arguments: &[&str]| {
        let mut command = Command::new(&previous_binary);
        command.env("STRIPEFOLD_CONFIG_DIR", cluster.local.get_cluster_options().config_directory);
        command.args(arguments).current_dir(&mounts[0]);
        command
    };
    let run_previous_command =
        |arguments: &[&str]| run_command(&mut create_previous_command(arguments));
    run_previous_command(&["tree", "import", reference.to_str().unwrap(), "base"]);
    let snapshot = run_previous_command(&["snapshot", "create", "base", "built"]);
    run_previous_command(&["tree", "clone", snapshot.trim(), "old-clone"]);
    run_previous_command(&["admin", "backup", "create", backup.to_str().unwrap()]);

    let build_project = |_, round: usize| {
        let [first, second] =
            [round, round + 1].map(|index| mounts[index % 2].join(round.to_string()));
        project.write_sources(&first).unwrap();
        project.compile(&first, 4, |_| Ok(())).unwrap();
        assert_eq!(project.link_and_run(&second).unwrap(), expected_output);
        project.compare_files(&second, &reference).unwrap();
        fs::remove_dir_all(first).unwrap();
        let script =
            "mkdir -p removed/{1..12}; touch removed/{1..12}/file; stripefold tree remove removed";
        run_cli_script(&mounts[round % 2], script);
    };
    let restart_node = |launcher: &LocalCluster, name: &str| {
        terminate_process(&cluster, name);
        launcher.start_process(name).unwrap();
        run_stripefold(&cluster, &["wait", "--node", name, "--timeout", "2min"]);
    };
    repeat_during(1, build_project, || {
        install_binary(EXECUTABLE, &installed);
        restart_node(&cluster.local, "metadata-0");
        restart_node(&create_previous_launcher(&cluster), "metadata-0");
        // One mount is upgraded before the nodes, and the other after them.
        run_cli_script(&mounts[1], "stripefold restart-mount .");
        for node in cluster.get_status().nodes.iter().filter(|node| node.name != KILLED_NODE) {
            restart_node(&cluster.local, &node.name);
            if node.name == "metadata-1" {
                cluster.kill_process(KILLED_NODE);
            }
        }
        wait_until("the new version is active", || {
            !run_stripefold(&cluster, &["status"]).contains("waits for the upgrade")
        });
        let node_directory = cluster.get_process("metadata-0").data_directory;
        wait_until("the directory is marked", || {
            node_directory.join("stripefold-format-6").exists()
        });
        let snapshot = Path::new(snapshot.trim()).strip_prefix(&mounts[0]).unwrap();
        let script = format!(
            "stripefold tree clone {snapshot:?} new-clone; stripefold tree import {reference:?} imported
            find new-clone -name '*7.o' -exec touch {{}} +"
        );
        run_cli_script(&mounts[1], &script);
        for name in ["new-clone", "imported"] {
            project.compare_files(&mounts[0].join(name), &reference).unwrap();
        }
        run_cli_script(&mounts[0], "stripefold restart-mount .");
    });
    project.compare_files(&mounts[1].join("old-clone"), &reference).unwrap();
    cluster.wait_for_health(Health::Ok);
    run_stripefold(&cluster, &["admin", "fsck"]);
    let [old_path, new_path] =
        [&backup, &backup.with_extension("new")].map(|path| path.display().to_string());
    for arguments in [
        &["admin", "fsck"][..],
        &["admin", "backup", "create", &new_path],
        &["admin", "backup", "restore", &old_path, "--discard-later-changes"],
    ] {
        let output = run_failing_command(&mut create_previous_command(arguments));
        assert!(output.contains("upgrade it to run this command"), "{arguments:?}: {output}");
    }
    run_previous_command(&["wait", "--timeout", "1min"]);

    ["mount-0", "mount-1"].iter().for_each(|name| terminate_process(&cluster, name));
    run_stripefold(
        &cluster,
        &["admin", "backup", "restore", backup.to_str().unwrap(), "--discard-later-changes"],
    );
    run_stripefold(&cluster, &["admin", "repair"]);
    cluster.start_process("mount-0");
    project.compare_files(&mounts[0].join("old-clone"), &reference).unwrap();
    assert!(!mounts[0].join("new-clone").exists());

    terminate_process(&cluster, "storage-0");
    create_previous_launcher(&cluster).start_process("storage-0").unwrap_err();
    assert!(cluster.read_log("storage-0").contains("format version 6"));
}

#[test]
#[ignore = "needs STRIPEFOLD_PREVIOUS_BINARY"]
fn node_does_not_join_a_cluster_whose_previous_upgrade_is_incomplete() {
    let restored = RestoredCluster::extract_archive("format-v4-crashed");
    let (cluster, launcher) = (&restored.cluster, create_previous_launcher(&restored.cluster));
    start_all_but(cluster, &launcher, "storage-5");
    let reason = "complete its upgrade to release 0.5.0 first";
    let message = run_failing_command(&mut cluster.create_command(&["admin", "backup", "list"]));
    assert!(message.contains(reason), "{message}");
    for name in ["metadata-0", "storage-0"] {
        terminate_process(cluster, name);
        std::thread::scope(|scope| {
            scope.spawn(|| drop(cluster.local.start_process(name)));
            wait_until("the node names the cause", || cluster.read_log(name).contains(reason));
            cluster.kill_process(name);
        });
        launcher.start_process(name).unwrap();
    }
    cluster.local.kill_all().unwrap();
    restored.start_and_check();
}
