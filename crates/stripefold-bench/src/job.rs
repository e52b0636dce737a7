//! A build farm's whole job: populate a workspace, build, publish, read the outputs, and delete.

use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::report::write_json;
use crate::timed_steps::{TimedSteps, run_command};

const INCLUDE_DIRECTORY_COUNT: u32 = 20;
const INCLUDES_PER_UNIT: u32 = 12;
const UNITS_PER_DIRECTORY: u32 = 20;

#[derive(clap::Args, Clone, Debug)]
pub struct JobArguments {
    /// The first mount populates the workspace and reads the outputs; the next does the rest
    #[arg(long = "mount", value_name = "DIR", required = true, value_delimiter = ',')]
    pub mounts: Vec<PathBuf>,
    /// A directory on a local disk for the reference job [default: the temporary directory]
    #[arg(long, value_name = "DIR")]
    pub reference: Option<PathBuf>,
    /// C files in the generated project, which has as many headers in 20 include paths
    #[arg(long = "units", value_name = "COUNT", default_value_t = 1000)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    pub unit_count: u32,
    /// Concurrent compilers, and threads that publish and read
    #[arg(long = "jobs", value_name = "COUNT", default_value_t = 16)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=4096))]
    pub job_count: u32,
    /// Selects the project
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Write the results as JSON to this file
    #[arg(long, value_name = "FILE")]
    pub output: Option<PathBuf>,
}

/// Prints the time of each step. Fails if a published output differs from the reference.
pub fn run_job(arguments: &JobArguments) -> Result<()> {
    let sources = tempfile::tempdir()?;
    write_project(&sources.path().join("workspace"), arguments)?;
    run_shell("tar -cf project.tar workspace", sources.path())?;
    let tarball = sources.path().join("project.tar");

    let mut steps = TimedSteps::create(&arguments.mounts, arguments.reference.as_deref())?;
    steps.run_step("populate", 0, |root| {
        fs::create_dir(root.join("published"))?;
        run_command(&["tar".as_ref(), "-xf".as_ref(), tarball.as_ref()], root)
    })?;
    let make = format!("make -C workspace -j {}", arguments.job_count);
    steps.run_step("build", 1, |root| run_shell(&make, root))?;
    steps.run_step("publish", 1, |root| {
        process_units(arguments, |unit| {
            let path = get_published_path(root, unit);
            let temporary_path = path.with_added_extension("tmp");
            fs::write(
                &temporary_path,
                fs::read(get_unit_path(&root.join("workspace"), unit, "o"))?,
            )?;
            Ok(fs::rename(temporary_path, path)?)
        })
    })?;
    let reference_workspace = steps.get_reference().join("workspace");
    steps.run_step("read", 0, |root| {
        process_units(arguments, |unit| {
            let path = get_published_path(root, unit);
            let expected = fs::read(get_unit_path(&reference_workspace, unit, "o"))?;
            ensure!(fs::read(&path)? == expected, "{path:?} differs from the reference");
            Ok(())
        })
    })?;
    steps.run_step("delete", 1, |root| run_shell("rm -rf workspace", root))?;
    let workspace = steps.get_directory(0).join("workspace");
    ensure!(!workspace.try_exists()?, "{workspace:?} exists after its deletion");
    steps.add_total("whole job")?;
    write_json(arguments.output.as_deref(), &steps.reports)
}

fn run_shell(command: &str, directory: &Path) -> Result<()> {
    run_command(&["sh".as_ref(), "-c".as_ref(), command.as_ref()], directory)
}

fn get_unit_path(workspace: &Path, unit: u32, extension: &str) -> PathBuf {
    workspace.join(format!("src/{}/unit{unit}.{extension}", unit / UNITS_PER_DIRECTORY))
}

fn get_published_path(root: &Path, unit: u32) -> PathBuf {
    root.join(format!("published/unit{unit}.o"))
}

fn process_units(
    arguments: &JobArguments,
    process_unit: impl Fn(u32) -> Result<()> + Sync,
) -> Result<()> {
    let run_thread = |first_unit| {
        let units = (first_unit..arguments.unit_count).step_by(arguments.job_count as usize);
        units.into_iter().try_for_each(&process_unit)
    };
    std::thread::scope(|scope| {
        let spawn_thread = |first_unit| scope.spawn(move || run_thread(first_unit));
        let threads: Vec<_> = (0..arguments.job_count).map(spawn_thread).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a thread has panicked"))
    })
}

/// Compiles are short, so searching and reading headers is a large part of the build.
fn write_project(workspace: &Path, arguments: &JobArguments) -> Result<()> {
    let mut random = ChaCha8Rng::seed_from_u64(arguments.seed);
    let write_file = |path: PathBuf, text: String| {
        fs::create_dir_all(path.parent().unwrap_or(workspace))?;
        fs::write(path, text)
    };
    for unit in 0..arguments.unit_count {
        let mut header =
            format!("#pragma once\n#define VALUE_{unit} {}u\n", random.random::<u32>());
        for index in 0..1 << random.random_range(3..10) {
            writeln!(header, "unsigned compute_{unit}_{index}(unsigned argument);")?;
        }
        let directory = random.random_range(0..INCLUDE_DIRECTORY_COUNT);
        write_file(workspace.join(format!("include/{directory}/header{unit}.h")), header)?;

        let mut source = String::new();
        for index in 0..INCLUDES_PER_UNIT {
            // Low numbers are far more popular, like the base headers of a real project.
            let header = (random.random::<f64>().powi(3) * f64::from(arguments.unit_count)) as u32;
            writeln!(source, "#include \"header{header}.h\"")?;
            writeln!(
                source,
                "unsigned run_{unit}_{index}(void) {{ return compute_{header}_0(VALUE_{header}); }}"
            )?;
        }
        write_file(get_unit_path(workspace, unit, "c"), source)?;
    }
    let include_flags = (0..INCLUDE_DIRECTORY_COUNT).map(|index| format!(" -Iinclude/{index}"));
    let makefile = format!(
        "CFLAGS = -O1{}\nall: $(patsubst %.c,%.o,$(wildcard src/*/*.c))\n",
        include_flags.collect::<String>()
    );
    Ok(write_file(workspace.join("Makefile"), makefile)?)
}
