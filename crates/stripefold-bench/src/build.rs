//! Extracts and builds a real project on mounts and on a local disk, and compares the results.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::io::{Write, stdout};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use walkdir::WalkDir;

use crate::BuildArguments;
use crate::report::write_json;
use crate::timed_steps::{TimedSteps, run_command};

/// Prints the time of each step. Fails if a source or an output differs from the reference.
pub fn run_build(arguments: &BuildArguments) -> Result<()> {
    let tarball = fs::canonicalize(&arguments.tarball)
        .with_context(|| format!("cannot find {:?}", arguments.tarball))?;
    let mut steps = TimedSteps::create(&arguments.mounts, arguments.reference.as_deref())?;
    let untar = ["tar".as_ref(), "-xf".as_ref(), tarball.as_ref()];
    steps.run_step("untar", 0, |root| run_command(&untar, root))?;
    let sources = list_tree(steps.get_reference())?;
    if !arguments.command.is_empty() {
        let top_directory = find_top_directory(steps.get_reference())?;
        let command: Vec<&OsStr> = arguments.command.iter().map(AsRef::as_ref).collect();
        for step in ["build", "no-op build"] {
            steps.run_step(step, 1, |root| run_command(&command, &root.join(&top_directory)))?;
        }
    }
    // Reading the sources earlier would warm the caches for the build.
    let has_compared_suffix = |path: &Path| {
        arguments
            .compared_suffixes
            .iter()
            .any(|suffix| path.as_os_str().as_bytes().ends_with(suffix.as_bytes()))
    };
    let count = compare_trees(steps.get_reference(), &steps.get_directory(2), |path| {
        sources.contains(path) || has_compared_suffix(path)
    })?;
    writeln!(stdout(), "{count} files equal the reference")?;
    write_json(arguments.output.as_deref(), &steps.reports)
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
