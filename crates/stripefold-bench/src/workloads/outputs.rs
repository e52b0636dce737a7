//! Small files that all workers create in a few shared directories.

use std::collections::HashSet;
use std::ops::Range;

use anyhow::{Context, Result, ensure};

use super::{KeyDomain, Plan};
use crate::FileSystem;
use crate::arguments::TemporaryName;
use crate::worker::{FileDescription, Worker, verify_size};

/// The files per worker that read-warm repeats.
const WARM_SET_LENGTH: usize = 64;

impl Plan {
    pub(super) fn get_output_directory(&self, index: u64) -> String {
        format!("{}/out{index}", self.root)
    }

    fn choose_output_directory(&self, worker: u64, number: u64) -> u64 {
        self.derive_key(KeyDomain::Output, worker, number).0 % u64::from(self.arguments.directories)
    }

    pub(super) fn get_temporary_directory(&self) -> String {
        format!("{}/tmp", self.root)
    }

    fn choose_temporary_path(&self, FileDescription { path, key, .. }: &FileDescription) -> String {
        let directory = match self.arguments.temporary_name {
            TemporaryName::Suffix => return format!("{path}.tmp"),
            TemporaryName::Random => path.rsplit_once('/').unwrap_or_default().0.to_owned(),
            TemporaryName::Sibling => self.get_temporary_directory(),
        };
        format!("{directory}/tmp{:016x}", key.0)
    }

    fn describe_output(&self, worker: u64, number: u64) -> FileDescription {
        let key = self.derive_key(KeyDomain::Output, worker, number);
        let directory = self.get_output_directory(self.choose_output_directory(worker, number));
        FileDescription {
            path: format!("{directory}/{worker}-{number}.o"),
            key,
            size: self.choose_small_size(key),
        }
    }
}

/// Returns the worker and the number of an output.
fn parse_output_name(name: &str) -> Option<(u64, u64)> {
    let (worker, number) = name.strip_suffix(".o")?.split_once('-')?;
    Some((worker.parse().ok()?, number.parse().ok()?))
}

impl<F: FileSystem> Worker<F> {
    /// Returns the size of the file.
    pub(super) async fn create_output(&mut self, should_rename: bool) -> Result<u64> {
        let mut output = self.plan.describe_output(self.id, self.outputs.end);
        if should_rename {
            let source = self.plan.choose_temporary_path(&output);
            let target = std::mem::replace(&mut output.path, source);
            self.write_file(&output, false).await?;
            let renamed = self.own_client.rename_file(&output.path, &target).await;
            renamed.with_context(|| format!("cannot rename {}", output.path))?;
        } else {
            self.write_file(&output, false).await?;
        }
        self.outputs.end += 1;
        Ok(output.size)
    }

    pub(super) async fn create_outputs(&mut self, should_rename: bool) -> Result<()> {
        while self.pacer.start_timed_operation().await {
            let size = self.create_output(should_rename).await?;
            self.pacer.finish_operation(size);
        }
        Ok(())
    }

    pub(super) async fn read_outputs_once(&mut self) -> Result<()> {
        let client = self.other_client.clone();
        for number in self.outputs.clone() {
            let output = self.plan.describe_output(self.id, number);
            self.pacer.start_operation().await;
            self.verify_file(&client, &output, false).await?;
            self.pacer.finish_operation(output.size);
        }
        Ok(())
    }

    fn list_warm_set(&self) -> Vec<FileDescription> {
        let numbers = self.outputs.clone().take(WARM_SET_LENGTH);
        numbers.map(|number| self.plan.describe_output(self.id, number)).collect()
    }

    pub(super) async fn read_warm_set(&mut self) -> Result<()> {
        let client = self.other_client.clone();
        for output in self.list_warm_set() {
            self.verify_file(&client, &output, false).await?;
        }
        Ok(())
    }

    pub(super) async fn read_outputs_repeatedly(&mut self) -> Result<()> {
        let (client, outputs) = (self.other_client.clone(), self.list_warm_set());
        let distribution = self.create_distribution(outputs.len().max(1))?;
        while !outputs.is_empty() && self.pacer.start_timed_operation().await {
            let output = &outputs[self.choose_index(&distribution)];
            self.verify_file(&client, output, false).await?;
            self.pacer.finish_operation(output.size);
        }
        Ok(())
    }

    /// Each directory must hold each existing output of this generator exactly once, and no other.
    pub(super) async fn list_outputs(&mut self, output_ranges: &[Range<u64>]) -> Result<()> {
        let plan = self.plan.clone();
        let first_worker = plan.get_first_worker_id();
        let workers = first_worker..first_worker + output_ranges.len() as u64;
        for index in self.select_share(plan.arguments.directories as usize) {
            let directory = plan.get_output_directory(index as u64);
            let mut expected: HashSet<(u64, u64)> = (workers.clone().zip(output_ranges))
                .flat_map(|(worker, numbers)| numbers.clone().map(move |number| (worker, number)))
                .filter(|(worker, number)| {
                    plan.choose_output_directory(*worker, *number) == index as u64
                })
                .collect();
            let listing = self.other_client.list_directory(&directory).await;
            for (name, _) in listing.with_context(|| format!("cannot list {directory}"))? {
                let Some((worker, number)) =
                    parse_output_name(&name).filter(|id| workers.contains(&id.0))
                else {
                    continue;
                };
                ensure!(
                    expected.remove(&(worker, number)),
                    "{directory} lists {name:?} unexpectedly"
                );
                let output = plan.describe_output(worker, number);
                self.pacer.start_operation().await;
                verify_size(&*self.other_client, &output.path, Some(output.size)).await?;
                self.pacer.finish_operation(0);
            }
            ensure!(
                expected.is_empty(),
                "the listing of {directory} lacks {} files",
                expected.len()
            );
        }
        Ok(())
    }

    pub(super) async fn remove_outputs(&mut self, is_measured: bool) -> Result<()> {
        for number in self.outputs.by_ref() {
            let path = self.plan.describe_output(self.id, number).path;
            if is_measured {
                self.pacer.start_operation().await;
            }
            self.own_client
                .remove_file(&path)
                .await
                .with_context(|| format!("cannot remove {path}"))?;
            self.pacer.finish_operation(0);
        }
        Ok(())
    }
}
