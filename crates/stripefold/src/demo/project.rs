//! A generated C project and its parallel build.

use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result, ensure};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::interrupt::check_interrupt;

const DIRECTORY_COUNT: usize = 4;
const HEADER_COUNT: usize = 8;
const FUNCTIONS_PER_UNIT: usize = 12;
/// Every unit of this period has a table that is long enough for stripes of full width.
const LARGE_UNIT_PERIOD: usize = 10;
pub const PROGRAM_NAME: &str = "program";

/// All paths are relative, so that the outputs do not depend on the build directory.
pub struct Project {
    pub seed: u64,
    pub unit_count: usize,
}

fn get_unit_path(index: usize, extension: &str) -> PathBuf {
    format!("module{}/unit{index}.{extension}", index % DIRECTORY_COUNT).into()
}

/// Returns the standard output.
pub(super) fn run_command(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    check_interrupt()?;
    let errors = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} failed ({}): {errors}", output.status);
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

impl Project {
    pub fn write_sources(&self, root: &Path) -> Result<()> {
        let mut random = StdRng::seed_from_u64(self.seed);
        fs::create_dir_all(root.join("include"))?;
        for index in 0..DIRECTORY_COUNT {
            fs::create_dir(root.join(format!("module{index}")))?;
        }
        for index in 0..HEADER_COUNT {
            let multiplier = random.random::<u64>() | 1;
            let header = format!(
                "#include <stdint.h>\nstatic inline uint64_t mix{index}(uint64_t x) \
                 {{ return (x ^ x >> 29) * {multiplier}u; }}\n"
            );
            fs::write(root.join(format!("include/mix{index}.h")), header)?;
        }
        for index in 0..self.unit_count {
            check_interrupt()?;
            fs::write(
                root.join(get_unit_path(index, "c")),
                self.generate_unit(index, &mut random)?,
            )?;
        }
        Ok(())
    }

    /// A shell script that changes the result of the first `edited_count` units, and builds.
    pub fn generate_job_script(&self, edited_count: usize, job_count: usize) -> String {
        let join_paths = |count, extension| {
            let paths =
                (0..count).map(|index| get_unit_path(index, extension).display().to_string());
            Vec::from_iter(paths).join(" ")
        };
        format!(
            "sed -i 's/(x + table/(x - table/' {}; printf '%s\\n' {} | \
             xargs -P {job_count} -I @ cc -O2 -Iinclude -c @c -o @o; cc -o {PROGRAM_NAME} {}",
            join_paths(edited_count, "c"),
            join_paths(edited_count, ""),
            join_paths(self.unit_count, "o"),
        )
    }

    /// Each unit hashes its table and calls the next one, so the output depends on all of them.
    fn generate_unit(&self, index: usize, random: &mut StdRng) -> Result<String> {
        let mut text = String::new();
        for header in 0..HEADER_COUNT {
            writeln!(text, "#include <mix{header}.h>")?;
        }
        let length = if index.is_multiple_of(LARGE_UNIT_PERIOD) { 20_000 } else { 500 };
        writeln!(text, "const uint64_t table{index}[] = {{")?;
        for _ in 0..length {
            writeln!(text, "{}u,", random.random::<u64>())?;
        }
        writeln!(text, "}};\nuint64_t run{}(uint64_t x);", index + 1)?;
        let mut calls = String::new();
        for function in 0..FUNCTIONS_PER_UNIT {
            let header = random.random_range(0..HEADER_COUNT);
            writeln!(
                text,
                "uint64_t step{index}_{function}(uint64_t x) {{ for (int i = {function}; \
                 i < {length}; i++) x = mix{header}(x + table{index}[i]); return x; }}"
            )?;
            write!(calls, "x = step{index}_{function}(x); ")?;
        }
        writeln!(text, "uint64_t run{index}(uint64_t x) {{ {calls}return run{}(x); }}", index + 1)?;
        if index == 0 {
            writeln!(
                text,
                "#include <stdio.h>\nuint64_t run{}(uint64_t x) {{ return x; }}\n\
                 int main(void) {{ printf(\"%016llx\", (unsigned long long)run0(1)); }}",
                self.unit_count
            )?;
        }
        Ok(text)
    }

    /// Calls `on_progress` with the number of compiled units after each one.
    pub fn compile(
        &self,
        root: &Path,
        job_count: usize,
        on_progress: impl Fn(usize) -> Result<()> + Sync,
    ) -> Result<()> {
        let (started_count, compiled_count) = (AtomicUsize::new(0), AtomicUsize::new(0));
        let compile_units = || {
            let indexes = std::iter::repeat_with(|| started_count.fetch_add(1, Ordering::Relaxed));
            for index in indexes.take_while(|index| *index < self.unit_count) {
                let mut command = Command::new("cc");
                command.current_dir(root).args(["-O2", "-Iinclude", "-c"]);
                command.arg(get_unit_path(index, "c")).arg("-o").arg(get_unit_path(index, "o.tmp"));
                run_command(&mut command)?;
                let [temporary, object] =
                    ["o.tmp", "o"].map(|extension| get_unit_path(index, extension));
                fs::rename(root.join(temporary), root.join(object))?;
                on_progress(compiled_count.fetch_add(1, Ordering::Relaxed) + 1)?;
            }
            Ok(())
        };
        std::thread::scope(|scope| {
            let jobs: Vec<_> = (0..job_count).map(|_| scope.spawn(compile_units)).collect();
            jobs.into_iter().try_for_each(|job| job.join().expect("a compile job panicked"))
        })
    }

    /// Returns the program's output.
    pub fn link_and_run(&self, root: &Path) -> Result<String> {
        let objects = (0..self.unit_count).map(|index| get_unit_path(index, "o"));
        run_command(Command::new("cc").current_dir(root).args(["-o", PROGRAM_NAME]).args(objects))?;
        run_command(&mut Command::new(root.join(PROGRAM_NAME)))
    }

    /// Compares the units, the objects and the program. Returns their count and total length.
    pub fn compare_files(&self, root: &Path, expected_root: &Path) -> Result<(usize, u64)> {
        let units = (0..self.unit_count)
            .flat_map(|index| ["c", "o"].map(|extension| get_unit_path(index, extension)));
        let paths: Vec<_> = units.chain([PROGRAM_NAME.into()]).collect();
        let mut total_length = 0;
        for path in &paths {
            check_interrupt()?;
            let (path, expected) = (root.join(path), fs::read(expected_root.join(path))?);
            let actual =
                fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
            ensure!(actual == expected, "{} differs from the local build", path.display());
            total_length += expected.len() as u64;
        }
        Ok((paths.len(), total_length))
    }
}
