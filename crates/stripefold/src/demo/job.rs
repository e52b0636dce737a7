//! A build farm's job in a clone, and the same job in a copy on the local disk.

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
use crate::tree::{clone_tree, remove_tree};

const EDITED_UNIT_COUNT: usize = 10;
/// As in a large repository, a job uses few of the files in its workspace.
const UNUSED_FILE_COUNT: usize = 10_000;
const FILES_PER_DIRECTORY: usize = 20;
const STEP_NAMES: [&str; 5] = ["workspace", "build", "publish", "remove", "total"];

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
    print_line!("Running a job that edits {EDITED_UNIT_COUNT} files, once on each file system");
    print_row("seconds", STEP_NAMES.map(String::from))?;
    let clone_output = run_job(
        "tree clone, tree remove",
        (project, job_count),
        &mount.join("workspace"),
        |workspace| clone_tree(&snapshot, workspace),
        remove_tree,
    )?;
    let copy_output = run_job(
        "local cp -a, rm -rf",
        (project, job_count),
        &tree.with_file_name("workspace"),
        |workspace| run_command(Command::new("cp").arg("-a").args([tree, workspace])).map(drop),
        |workspace| run_command(Command::new("rm").arg("-rf").arg(workspace)).map(drop),
    )?;
    ensure!(clone_output == copy_output, "the two jobs have published different programs");
    project.compare_files(&snapshot, tree).context("a job has changed its source")?;
    print_line!("    both jobs published the same program");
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

fn print_row(label: &str, cells: impl IntoIterator<Item = String>) -> Result<()> {
    let cells: String = cells.into_iter().map(|cell| format!("{cell:>10}")).collect();
    print_line!("    {label:24}{cells}");
    Ok(())
}

/// Prints the time of each step, and returns the published program.
fn run_job(
    label: &str,
    (project, job_count): (&Project, usize),
    workspace: &Path,
    create_workspace: impl Fn(&Path) -> Result<()>,
    remove_workspace: impl Fn(&Path) -> Result<()>,
) -> Result<Vec<u8>> {
    let published_path = workspace.with_file_name(PROGRAM_NAME);
    let build_program = || {
        let edited_units = Project { unit_count: EDITED_UNIT_COUNT, ..*project };
        edited_units.edit_sources(workspace)?;
        edited_units.compile(workspace, job_count, |_| Ok(()))?;
        project.link_and_run(workspace).map(drop)
    };
    let publish_program = || {
        fs::copy(workspace.join(PROGRAM_NAME), &published_path)?;
        Ok(fs::File::open(&published_path)?.sync_all()?)
    };
    let steps: [&dyn Fn() -> Result<()>; 4] =
        [&|| create_workspace(workspace), &build_program, &publish_program, &|| {
            remove_workspace(workspace)
        }];
    let mut durations = Vec::new();
    for step in steps {
        let start = Instant::now();
        step()?;
        durations.push(start.elapsed().as_secs_f64());
    }
    durations.push(durations.iter().sum());
    print_row(label, durations.iter().map(|seconds| format!("{seconds:.2}")))?;
    Ok(fs::read(published_path)?)
}
