//! The disk cache of real mounts.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rustix::process::Signal;
use stripefold::demo::project::Project;

use crate::harness::{TestCluster, create_directory, generate_bytes, wait_until};

const STORAGE_READS: &str = "stripefold_rpc_client_requests_total{method=\"ReadFragment\"}";

fn list_paths(directory: &Path) -> Vec<PathBuf> {
    directory.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[test]
fn build_after_a_remount_or_a_kill_reads_nothing_from_storage_nodes() {
    let local_directory = create_directory();
    let cache_directory = local_directory.path().join("Cache");
    let cluster = TestCluster::configure()
        .with_setting(&format!("disk_cache_directory={}", cache_directory.display()))
        // Otherwise these short sources would arrive with their metadata.
        .with_setting("inline_limit=0")
        // An output can be read again before its blocks have reached the disk.
        .with_setting("written_cache_size=32MiB")
        .start();
    let project = Project { seed: 1, unit_count: 8 };
    project.write_sources(&cluster.get_mountpoint(0).join("build")).unwrap();
    let run_build = || {
        let directory = cluster.get_mountpoint(1).join("build");
        project.compile(&directory, 2, |_| Ok(())).unwrap();
        (project.link_and_run(&directory).unwrap(), cluster.read_metric("mount-1", STORAGE_READS))
    };
    let (expected_output, read_count) = run_build();
    assert!(read_count > 0.0);

    cluster.local.send_signal("mount-1", Signal::TERM).unwrap();
    wait_until("the mount has exited", || cluster.get_process("mount-1").pid.is_none());
    cluster.start_process("mount-1");
    assert_eq!(run_build(), (expected_output.clone(), 0.0));
    cluster.kill_process("mount-1");
    cluster.start_process("mount-1");
    assert_eq!(run_build(), (expected_output, 0.0));

    let mount_directories = list_paths(&cache_directory);
    assert_eq!(mount_directories.len(), 2);
    assert!(mount_directories.iter().all(|path| path.metadata().unwrap().mode() & 0o077 == 0));
}

#[test]
fn mount_works_without_a_cache_directory_that_others_can_change() {
    let directory = create_directory();
    fs::set_permissions(directory.path(), Permissions::from_mode(0o777)).unwrap();
    let option = format!("--disk-cache-directory={}", directory.path().display());
    let cluster = TestCluster::configure().with_argument("mount-1", option).start();
    let content = generate_bytes(1, 100_000);
    fs::write(cluster.get_mountpoint(0).join("file"), &content).unwrap();
    assert!(fs::read(cluster.get_mountpoint(1).join("file")).unwrap() == content);
    wait_until("the warning is logged", || {
        cluster.read_log("mount-1").contains("other users can replace the entries")
    });
    assert_eq!(list_paths(directory.path()), [] as [PathBuf; 0]);
}
