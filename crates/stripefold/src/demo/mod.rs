//! `stripefold demo`: a parallel build that survives the loss of a storage node, and a job in a workspace.

mod job;
pub mod project;

use std::path::Path;
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use project::Project;

use crate::interrupt;
use crate::local::{LaunchOptions, LocalCluster, UpOptions};
use crate::status::format_lowercase;

const UNIT_COUNT: usize = 200;
const MAX_JOB_COUNT: usize = 16;
const KILLED_NODE: &str = "storage-3";

pub fn run_demo() -> Result<()> {
    stripefold_fuse::check_fuse_available()?;
    let compiler = Command::new("cc")
        .args(["-fsyntax-only", "-include", "stdio.h", "-xc", "/dev/null"])
        .output();
    ensure!(
        compiler.is_ok_and(|output| output.status.success()),
        "the demo needs a C compiler named cc; on Debian or Ubuntu run `apt install gcc libc6-dev`"
    );
    interrupt::install_handler()?;
    let directory = tempfile::Builder::new().prefix("stripefold-demo-").tempdir();
    let directory = directory.context("cannot create a temporary directory; set TMPDIR")?;
    let launch = LaunchOptions { is_attached: true, ..LaunchOptions::detach()? };
    let cluster = LocalCluster::new(directory.path(), launch)?;
    let result = build_during_failure(&cluster, &directory.path().join("reference"));
    result.and(cluster.kill_all())?;
    directory.close()?;
    print_line!("Stopped the cluster and removed its files.");
    Ok(())
}

fn run_step<T>(description: &str, step: impl FnOnce() -> Result<T>) -> Result<T> {
    print_line!("{description}");
    let start = Instant::now();
    let value = step()?;
    print_line!("    done in {:.2} s", start.elapsed().as_secs_f64());
    Ok(value)
}

fn build_during_failure(cluster: &LocalCluster, reference: &Path) -> Result<()> {
    let project = Project { seed: rand::random(), unit_count: UNIT_COUNT };
    let job_count = std::thread::available_parallelism()?.get().clamp(2, MAX_JOB_COUNT);
    let [first_mount, second_mount] =
        [0, 1].map(|index| cluster.get_mountpoint(index).join("project"));

    run_step("Starting 3 metadata nodes, 8 storage nodes and 2 mounts", || {
        cluster.start_all(&UpOptions::default())
    })?;
    project.write_sources(reference)?;
    run_step(
        &format!("Compiling {UNIT_COUNT} C files with {job_count} jobs on the local disk"),
        || project.compile(reference, job_count, |_| Ok(())),
    )?;
    let expected_output = project.link_and_run(reference)?;
    run_step("Writing the same sources to mount 0", || project.write_sources(&first_mount))?;
    run_step("Compiling them on mount 0", || {
        project.compile(&first_mount, job_count, |compiled_count| {
            if compiled_count == UNIT_COUNT / 2 {
                cluster.kill_processes(&[KILLED_NODE])?;
                print_line!("    killed {KILLED_NODE} with SIGKILL after {compiled_count} files");
            }
            Ok(())
        })
    })?;
    run_step("Linking and running the program on mount 1", || {
        let output = project.link_and_run(&second_mount)?;
        ensure!(output == expected_output, "it printed {output}, expected {expected_output}");
        print_line!("    it printed {output}, as the local build did");
        Ok(())
    })?;
    run_step("Comparing every byte on mount 1 with the local build", || {
        let (file_count, length) = project.compare_files(&second_mount, reference)?;
        print_line!("    {file_count} files with {} are identical", ByteSize(length));
        Ok(())
    })?;
    job::compare_jobs(&project, reference, &cluster.get_mountpoint(1), job_count)?;
    let health = format_lowercase(cluster.get_status()?.cluster.health);
    print_line!("The build is correct. Cluster health without {KILLED_NODE}: {health}.");
    Ok(())
}
