//! A build farm's job in both kinds of workspace, and the same job in a copy on the local disk.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};

use super::project::{PROGRAM_NAME, Project, run_command};
use super::run_step;
use crate::import::import_tree;
use crate::interrupt::check_interrupt;
use crate::snapshot::create_snapshot;

const EDITED_UNIT_COUNT: usize = 10;
/// As in a large repository, a job uses few of the files in its workspace.
const UNUSED_FILE_COUNT: usize = 10_000;
const FILES_PER_DIRECTORY: usize = 20;

/// `tree` is the built project on the local disk.
pub fn compare_jobs(project: &Project, tree: &Path, mount: &Path, job_count: usize) -> Result<()> {
    let description = format!(
        "Adding {UNUSED_FILE_COUNT} unused files to the built tree, importing it and taking a snapshot"
    );
    let snapshot = run_step(&description, || {
        write_unused_files(tree)?;
        import_tree(tree, &mount.join("built"))?;
        create_snapshot(&mount.join("built"), "job".as_ref())
    })?;
    print_line!(
        "Running a job that edits {EDITED_UNIT_COUNT} files, builds and publishes the program"
    );
    let script = project.generate_job_script(EDITED_UNIT_COUNT, job_count);
    let (local_workspace, local_output) =
        (tree.with_file_name("workspace"), tree.with_file_name(PROGRAM_NAME));
    let copy_script = format!(
        r#"cp -a "$0" "$1"; (cd "$1"; {script}; cp {PROGRAM_NAME} "$2"); sync "$2"; rm -r "$1""#
    );
    let mut command = Command::new("sh");
    run_job(
        "local cp -a, rm -r",
        command.args(["-ec", &copy_script]).args([tree, &local_workspace, &local_output]),
    )?;
    for (index, (arguments, workspace)) in [
        ("workspace run", &mount.join("workspace")),
        ("workspace run --local-writes", &local_workspace),
    ]
    .into_iter()
    .enumerate()
    {
        let output = format!("{PROGRAM_NAME}-{index}");
        let mut command = Command::new(std::env::current_exe()?);
        command.current_dir(mount).args(arguments.split(' ')).args([&snapshot, workspace]);
        command.args([
            "--publish",
            &format!("{PROGRAM_NAME}={output}"),
            "--",
            "sh",
            "-ec",
            &script,
        ]);
        run_job(arguments, &mut command)?;
        ensure!(
            fs::read(mount.join(output))? == fs::read(&local_output)?,
            "`{arguments}` has published another program than the local job"
        );
    }
    for base in [snapshot, mount.join("built")] {
        project.compare_files(&base, tree).context("a job has changed its source")?;
    }
    print_line!("    all three jobs published the same program");
    Ok(())
}

fn write_unused_files(tree: &Path) -> Result<()> {
    for index in 0..UNUSED_FILE_COUNT {
        check_interrupt()?;
        let directory = tree.join(format!("unused/{}", index / FILES_PER_DIRECTORY));
        fs::create_dir_all(&directory)?;
        fs::write(directory.join(format!("{index}.txt")), format!("{index:7}\n").repeat(256))?;
    }
    Ok(())
}

fn run_job(label: &str, command: &mut Command) -> Result<()> {
    let start = Instant::now();
    run_command(command)?;
    print_line!("    {label:30}{:5.2} s", start.elapsed().as_secs_f64());
    Ok(())
}
