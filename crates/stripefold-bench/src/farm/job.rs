//! The steps of one job.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::layout::{Content, SOURCE_COUNT, write_file};
use super::report::JobReport;
use super::{RunArguments, wait_until};

const INPUT_COUNT: usize = 150;
const OBJECT_COUNT: u64 = 20;
const OBJECT_POLL_INTERVAL: Duration = Duration::from_millis(100);

type Step = fn(&Job) -> Result<()>;

pub const STEPS: [(&str, Step); 7] = [
    ("clone", |job| job.clone_snapshot()),
    ("read inputs", |job| job.read_inputs()),
    ("write objects", |job| job.write_objects()),
    ("publish", |job| job.publish_objects()),
    ("wait", |job| job.wait_for_peer()),
    ("verify", |job| job.verify_peer_objects()),
    ("remove", |job| job.remove_workspace()),
];

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum TemporaryName {
    /// NAME.tmp
    Suffix,
    /// A random name beside the target, as from mkstemp
    Random,
    /// A random name in a shared sibling directory
    Sibling,
}

pub struct Job<'a> {
    pub arguments: &'a RunArguments,
    pub mount: &'a Path,
    /// Among the jobs of all generators.
    pub index: usize,
}

impl Job<'_> {
    /// A late start counts toward the first step.
    pub fn run_steps(&self, start: Instant) -> JobReport {
        std::thread::sleep(start.saturating_duration_since(Instant::now()));
        let (mut report, mut step_start) = (JobReport::default(), start);
        for (name, step) in STEPS {
            if let Err(error) = step(self) {
                report.error = Some(format!("job {}, {name}: {error:#}", self.index));
                break;
            }
            let duration = step_start.elapsed();
            report.step_seconds.push(duration.as_secs_f64());
            step_start += duration;
        }
        report
    }

    fn get_workspace(&self) -> PathBuf {
        self.arguments.layout.get_workspace(self.arguments.round, self.index)
    }

    fn get_workspace_path(&self, path: &str) -> PathBuf {
        self.mount.join(self.get_workspace()).join(path)
    }

    fn get_object_path(&self, index: u64) -> PathBuf {
        self.get_workspace_path(&format!("build/{index}.o"))
    }

    fn describe_object(&self, job_index: usize, index: u64) -> (PathBuf, Content) {
        let RunArguments { layout, round, .. } = self.arguments;
        let (path, content) = layout.describe_object(*round, job_index, index);
        (self.mount.join(path), content)
    }

    /// The same mount of the next generator, or the next mount of a single generator.
    fn get_peer_index(&self) -> usize {
        let RunArguments { mounts, generator_count, .. } = self.arguments;
        let distance = if *generator_count > 1 { mounts.len() } else { 1 };
        (self.index + distance) % (usize::from(*generator_count) * mounts.len())
    }

    fn clone_snapshot(&self) -> Result<()> {
        let layout = &self.arguments.layout;
        let paths = [&*layout.get_path("snapshot"), &self.get_workspace()];
        layout.run_program(self.mount, "tree clone", &paths).map(drop)
    }

    fn read_inputs(&self) -> Result<()> {
        let RunArguments { layout, round, skew, .. } = self.arguments;
        let mut generator = ChaCha8Rng::seed_from_u64(layout.get_job_key(*round, self.index).0);
        let get_weight = |index: usize| (1.0 + index as f64).powf(-skew);
        for index in rand::seq::index::sample_weighted(
            &mut generator,
            SOURCE_COUNT,
            get_weight,
            INPUT_COUNT,
        )? {
            let (path, content) = layout.describe_source(index);
            content.read_verified_file(&self.get_workspace_path(&path))?;
        }
        Ok(())
    }

    fn write_objects(&self) -> Result<()> {
        (0..OBJECT_COUNT).try_for_each(|index| {
            let bytes = self.describe_object(self.index, index).1.generate_bytes();
            write_file(&self.get_object_path(index), &bytes, false)
        })
    }

    fn publish_objects(&self) -> Result<()> {
        let RunArguments { layout, temporary_names, .. } = self.arguments;
        for index in 0..OBJECT_COUNT {
            let (target, content) = self.describe_object(self.index, index);
            let random_name = format!("tmp{:016x}", content.key.derive_key(1).0);
            let source = match temporary_names[self.index % temporary_names.len()] {
                TemporaryName::Suffix => target.with_added_extension("tmp"),
                TemporaryName::Random => target.with_file_name(random_name),
                TemporaryName::Sibling => self.mount.join(layout.get_path("tmp")).join(random_name),
            };
            write_file(&source, &content.read_verified_file(&self.get_object_path(index))?, true)?;
            std::fs::rename(&source, &target)
                .with_context(|| format!("cannot rename {source:?} to {target:?}"))?;
        }
        Ok(())
    }

    fn wait_for_peer(&self) -> Result<()> {
        let path = self.describe_object(self.get_peer_index(), OBJECT_COUNT - 1).0;
        wait_until(&format!("{path:?} exists"), OBJECT_POLL_INTERVAL, || Ok(path.try_exists()?))
    }

    /// The peer published them in order, so a missing one breaks promise 2.
    fn verify_peer_objects(&self) -> Result<()> {
        (0..OBJECT_COUNT).try_for_each(|index| {
            let (path, content) = self.describe_object(self.get_peer_index(), index);
            content.read_verified_file(&path).map(drop)
        })
    }

    fn remove_workspace(&self) -> Result<()> {
        let layout = &self.arguments.layout;
        layout.run_program(self.mount, "tree remove", &[&self.get_workspace()]).map(drop)
    }
}
