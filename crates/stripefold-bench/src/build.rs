//! Extracts and builds a real project on mounts and on a local disk, and compares the results.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::io::{Write, stdout};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use walkdir::WalkDir;

use crate::BuildArguments;
use crate::report::write_json;

const SHOWN_ERROR_LENGTH: usize = 4000;

#[derive(Serialize)]
struct StepReport {
    step: &'static str,
    seconds: f64,
    reference_seconds: f64,
}

/// Prints the time of each step. Fails if a source or an output differs from the reference.
pub fn run_build(arguments: &BuildArguments) -> Result<()> {
    let tarball = fs::canonicalize(&arguments.tarball)
        .with_context(|| format!("cannot find {:?}", arguments.tarball))?;
    let create_directory = |parent: &Path| {
        tempfile::TempDir::with_prefix_in("bench-build-", parent)
            .with_context(|| format!("cannot create a directory in {parent:?}"))
    };
    let reference =
        create_directory(&arguments.reference.clone().unwrap_or_else(std::env::temp_dir))?;
    let work_directory =
        create_directory(arguments.mounts.first().context("--mount is required")?)?;
    let name = work_directory.path().file_name().unwrap_or_default();
    let [extracted, built, verified] =
        [0, 1, 2].map(|index| arguments.mounts[index % arguments.mounts.len()].join(name));

    writeln!(stdout(), "step          seconds  reference    ratio")?;
    let mut steps = Vec::new();
    let mut run_step = |step, command: &[&OsStr], reference: &Path, directory: &Path| {
        let reference_seconds = time_command(command, reference)?;
        let seconds = time_command(command, directory)?;
        writeln!(
            stdout(),
            "{step:<12} {seconds:>8.2} {reference_seconds:>10.2} {:>8.2}",
            seconds / reference_seconds
        )?;
        steps.push(StepReport { step, seconds, reference_seconds });
        anyhow::Ok(())
    };
    run_step(
        "untar",
        &["tar".as_ref(), "-xf".as_ref(), tarball.as_ref()],
        reference.path(),
        &extracted,
    )?;
    let sources = list_tree(reference.path())?;
    if !arguments.command.is_empty() {
        let top_directory = find_top_directory(reference.path())?;
        let command: Vec<&OsStr> = arguments.command.iter().map(AsRef::as_ref).collect();
        for step in ["build", "no-op build"] {
            run_step(
                step,
                &command,
                &reference.path().join(&top_directory),
                &built.join(&top_directory),
            )?;
        }
    }
    // Reading the sources earlier would warm the caches for the build.
    let has_compared_suffix = |path: &Path| {
        arguments
            .compared_suffixes
            .iter()
            .any(|suffix| path.as_os_str().as_bytes().ends_with(suffix.as_bytes()))
    };
    let count = compare_trees(reference.path(), &verified, |path| {
        sources.contains(path) || has_compared_suffix(path)
    })?;
    writeln!(stdout(), "{count} files equal the reference")?;
    write_json(arguments.output.as_deref(), &steps)
}

fn time_command(command: &[&OsStr], directory: &Path) -> Result<f64> {
    let start = Instant::now();
    let output = Command::new(command[0])
        .args(&command[1..])
        .current_dir(directory)
        .stdout(Stdio::null())
        .output()
        .with_context(|| format!("cannot run {:?} in {directory:?}", command[0]))?;
    let error_tail = &output.stderr[output.stderr.len().saturating_sub(SHOWN_ERROR_LENGTH)..];
    ensure!(
        output.status.success(),
        "{command:?} in {directory:?} ended with {}:\n{}",
        output.status,
        String::from_utf8_lossy(error_tail)
    );
    Ok(start.elapsed().as_secs_f64())
}

/// The only directory in `root`, or an empty path.
fn find_top_directory(root: &Path) -> Result<PathBuf> {
    Ok(match &fs::read_dir(root)?.collect::<Result<Vec<_>, _>>()?[..] {
        [entry] if entry.file_type()?.is_dir() => entry.file_name().into(),
        _ => PathBuf::new(),
    })
}

fn list_tree(root: &Path) -> Result<BTreeSet<PathBuf>> {
    WalkDir::new(root)
        .into_iter()
        .map(|entry| Ok(entry?.path().strip_prefix(root)?.to_owned()))
        .collect()
}

/// Both trees must have the same names. Returns the number of files whose contents are compared.
fn compare_trees(
    reference: &Path,
    root: &Path,
    is_compared: impl Fn(&Path) -> bool,
) -> Result<usize> {
    let (expected_paths, paths) = (list_tree(reference)?, list_tree(root)?);
    let difference = expected_paths.symmetric_difference(&paths).next();
    ensure!(
        difference.is_none(),
        "{:?} is in only one of {root:?} and {reference:?}",
        difference.unwrap_or(&PathBuf::new())
    );
    let mut file_count = 0;
    for path in paths.iter().filter(|path| is_compared(path)) {
        let (expected, actual) = (reference.join(path), root.join(path));
        let kind = fs::symlink_metadata(&expected)?.file_type();
        let is_equal = kind == fs::symlink_metadata(&actual)?.file_type()
            && (!kind.is_symlink() || fs::read_link(&expected)? == fs::read_link(&actual)?)
            && (!kind.is_file() || fs::read(&expected)? == fs::read(&actual)?);
        ensure!(is_equal, "{actual:?} differs from the reference");
        file_count += usize::from(kind.is_file());
    }
    Ok(file_count)
}
