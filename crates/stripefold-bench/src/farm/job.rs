//! The steps of one job.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};

use super::build::{Build, get_object_path};
use super::layout::{Content, OBJECT_COUNT, write_file};
use super::report::JobReport;
use super::{RunArguments, wait_until};
use crate::arguments::TemporaryName;

const OBJECT_POLL_INTERVAL: Duration = Duration::from_millis(100);

type Step = fn(&Job) -> Result<()>;

pub const STEPS: [(&str, Step); 7] = [
    ("clone", |job| job.clone_snapshot()),
    ("read inputs", |job| job.describe_build().read_inputs(&job.get_workspace_path(""))),
    ("write objects", |job| job.describe_build().write_objects(&job.get_workspace_path(""))),
    ("publish", |job| job.publish_objects()),
    ("wait", |job| job.wait_for_peer()),
    ("verify", |job| job.verify_peer_objects()),
    ("remove", |job| job.remove_workspace()),
];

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
        let mut times = vec![SystemTime::now() - start.elapsed()];
        let error = self.record_steps(&mut times).err();
        let get_seconds =
            |pair: &[SystemTime]| pair[1].duration_since(pair[0]).unwrap_or_default().as_secs_f64();
        JobReport {
            step_seconds: times.windows(2).map(get_seconds).collect(),
            error: error.map(|error| format!("job {}, {error:#}", self.index)),
        }
    }

    /// Appends the end of each step to `times`.
    fn record_steps(&self, times: &mut Vec<SystemTime>) -> Result<()> {
        let mut steps = &STEPS[..];
        if self.arguments.workspace_run {
            times.extend(self.run_workspace_command()?);
            times.push(SystemTime::now());
            // The command has published, and also removed the workspace.
            steps = &STEPS[times.len() - 1..STEPS.len() - 1];
        }
        for (name, step) in steps {
            step(self).context(*name)?;
            times.push(SystemTime::now());
        }
        Ok(())
    }

    /// Returns the output of [`Build::run_steps`].
    fn run_workspace_command(&self) -> Result<[SystemTime; 3]> {
        let RunArguments { layout, round, local_writes, .. } = self.arguments;
        let mut arguments = vec![layout.get_path("snapshot")];
        match local_writes {
            Some(parent) => arguments.extend([
                std::path::absolute(parent)?.join(format!("{round}-{}", self.index)),
                "--local-writes".into(),
            ]),
            None => arguments.push(self.get_workspace()),
        }
        for index in 0..OBJECT_COUNT {
            let (source, target) =
                (get_object_path(index), layout.describe_object(*round, self.index, index).0);
            arguments.push(format!("--publish={source}={}", target.display()).into());
        }
        arguments.extend(["--".into(), layout.find_program()?]);
        let build = serde_json::to_string(&self.describe_build())?;
        arguments.extend(["bench", "farm", "build", &build].map(PathBuf::from));
        let arguments = Vec::from_iter(arguments.iter().map(PathBuf::as_path));
        Ok(serde_json::from_slice(&layout.run_program(self.mount, "workspace run", &arguments)?)?)
    }

    fn describe_build(&self) -> Build {
        let RunArguments { ref layout, round, skew, .. } = *self.arguments;
        Build { layout: layout.clone(), round, job_index: self.index, skew }
    }

    fn get_workspace(&self) -> PathBuf {
        self.arguments.layout.get_workspace(self.arguments.round, self.index)
    }

    fn get_workspace_path(&self, path: &str) -> PathBuf {
        self.mount.join(self.get_workspace()).join(path)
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
            let object = self.get_workspace_path(&get_object_path(index));
            write_file(&source, &content.read_verified_file(&object)?, true)?;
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
