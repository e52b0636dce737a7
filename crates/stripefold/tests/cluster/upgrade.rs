//! The rolling upgrade from the binary of the previous release. `scripts/check-upgrade` runs it.

use std::fs;
use std::path::Path;
use std::process::Command;

use stripefold::demo::project::Project;
use stripefold::local::{LaunchOptions, LocalCluster};
use stripefold_protocol::controller::Health;

use crate::harness::*;
use crate::operations::{run_stripefold, terminate_process};
use crate::posix::support::{repeat_during, run_cli_script};

const KILLED_NODE: &str = "storage-7";

/// Replaces the file as a package manager does.
fn install_binary(source: impl AsRef<Path>, target: &Path) {
    run_command(Command::new("install").args([source.as_ref(), target]));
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
    let run_previous_command = |arguments: &[&str]| {
        let mut command = Command::new(&previous_binary);
        command.env("STRIPEFOLD_CONFIG_DIR", cluster.local.get_cluster_options().config_directory);
        run_command(command.args(arguments).current_dir(&mounts[0]))
    };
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
        let executable = previous_binary.clone().into();
        let launch = LaunchOptions { executable, is_attached: true, arguments: Vec::new() };
        restart_node(&cluster.local, "metadata-0");
        restart_node(
            &LocalCluster::new(cluster.get_state_directory(), launch).unwrap(),
            "metadata-0",
        );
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

    ["mount-0", "mount-1"].iter().for_each(|name| terminate_process(&cluster, name));
    run_stripefold(
        &cluster,
        &["admin", "backup", "restore", backup.to_str().unwrap(), "--discard-later-changes"],
    );
    run_stripefold(&cluster, &["admin", "repair"]);
    cluster.start_process("mount-0");
    project.compare_files(&mounts[0].join("old-clone"), &reference).unwrap();
    assert!(!mounts[0].join("new-clone").exists());
}
