//! Jobs below `stripefold policy set --own-children`, while processes fail.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use super::support::*;
use super::write_back::stop_process;
use crate::harness::{TestCluster, wait_until};

/// Every fourth file is large enough for the storage nodes.
fn generate_output(round: usize) -> Vec<u8> {
    generate_content(round, if round.is_multiple_of(4) { 100_000 } else { 1000 })
}

/// Uses each kind of logged change. The last `close` makes them durable.
fn run_round(job: &Path, round: usize) -> io::Result<()> {
    let (temporary, result) = (job.join("temporary"), job.join(format!("results/{round}")));
    fs::create_dir_all(temporary.join("empty"))?;
    save_file(temporary.join("partial"), generate_output(round))?;
    fs::hard_link(temporary.join("partial"), temporary.join("output"))?;
    fs::remove_file(temporary.join("partial"))?;
    fs::set_permissions(temporary.join("output"), Permissions::from_mode(0o440))?;
    symlink("output", temporary.join("link"))?;
    fs::remove_dir(temporary.join("empty"))?;
    fs::rename(temporary, &result)?;
    save_file(result.join("done"), "done")
}

fn check_rounds(job: &Path, round_count: usize) {
    for round in 0..round_count {
        let result = job.join(format!("results/{round}"));
        assert_eq!(list_names(&result), ["done", "link", "output"], "round {round}");
        assert!(fs::read(result.join("link")).unwrap() == generate_output(round), "round {round}");
        let metadata = result.join("output").metadata().unwrap();
        assert_eq!((metadata.mode() & 0o777, metadata.nlink()), (0o440, 1), "round {round}");
    }
}

/// Runs a job on the first mount from before `inject_fault` until after it, and checks each round that
/// has succeeded on the second mount. Returns the job's result.
fn run_job(cluster: &TestCluster, name: &str, inject_fault: impl FnOnce()) -> io::Result<()> {
    let [job, remote_job] = cluster.get_mounts().map(|mount| mount.join("jobs").join(name));
    fs::create_dir_all(job.join("results")).unwrap();
    let count_logged = || cluster.read_metric("mount-0", "stripefold_client_logged_changes");
    let (round_count, is_stopping, logged_count) =
        (AtomicUsize::new(0), AtomicBool::new(false), count_logged());
    let result = std::thread::scope(|scope| {
        let worker = scope.spawn(|| {
            while !is_stopping.load(SeqCst) {
                run_round(&job, round_count.load(SeqCst))?;
                round_count.fetch_add(1, SeqCst);
                std::thread::sleep(std::time::Duration::from_millis(5));
            }
            Ok(())
        });
        let _stop = scopeguard::guard((), |()| is_stopping.store(true, SeqCst));
        wait_until("the job logs changes", || count_logged() > logged_count + 20.0);
        inject_fault();
        let end = round_count.load(SeqCst) + 5;
        wait_until("the job continues", || round_count.load(SeqCst) > end || worker.is_finished());
        is_stopping.store(true, SeqCst);
        worker.join().unwrap()
    });
    check_rounds(&remote_job, round_count.into_inner());
    result
}

fn start_cluster() -> TestCluster {
    let builder = TestCluster::configure().with_setting("lease_term=1s");
    let cluster = builder.with_setting("session_timeout=3s").start();
    let script = "mkdir jobs; stripefold policy set jobs --own-children >/dev/null";
    assert_eq!(run_cli_script(&cluster.get_mountpoint(1), script), "");
    cluster
}

#[test]
fn job_outlasts_a_storage_node_and_each_metadata_node() {
    let cluster = start_cluster();
    let kill_nodes = || {
        cluster.kill_process("storage-0");
        // One of them leads the job's shard.
        for name in ["metadata-0", "metadata-1", "metadata-2"] {
            cluster.kill_process(name);
            std::thread::sleep(std::time::Duration::from_secs(1));
            cluster.start_process(name);
        }
    };
    run_job(&cluster, "job", kill_nodes).unwrap();
}

#[test]
fn job_keeps_its_finished_rounds_when_its_mount_is_paused_or_killed() {
    let cluster = start_cluster();
    let pause_mount = || {
        stop_process(&cluster, "mount-0");
        // It waits for the end of the session.
        list_names(cluster.get_mountpoint(1).join("jobs/paused/results"));
        cluster.resume_process("mount-0");
    };
    // The job fails if the expiry has overtaken one of its commits.
    if let Err(error) = run_job(&cluster, "paused", pause_mount) {
        assert_eq!(error.raw_os_error(), Some(libc::EIO), "{error}");
    }
    run_job(&cluster, "killed", || cluster.kill_process("mount-0")).unwrap_err();
}
