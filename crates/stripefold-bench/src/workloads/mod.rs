//! The files of a run, and what each worker does in each stage.

mod header_change;
mod headers;
mod large_files;
mod outputs;

use anyhow::{Context, Result, ensure};

use crate::content::ContentKey;
use crate::worker::{FileDescription, Worker};
use crate::{FileSystem, RunArguments, Workload};

/// Names, sizes and contents follow from the seed, so every generator can verify every file.
pub struct Plan {
    pub arguments: RunArguments,
    pub seed: u64,
    pub root: String,
    headers: Vec<FileDescription>,
}

#[derive(Clone, Copy)]
pub enum Stage {
    Prepare,
    /// Fills the caches before a phase.
    WarmUp(Workload),
    Measure(Workload),
    /// Checks the files that a phase has changed.
    Verify(Workload),
    RemoveOutputs,
}

/// Keeps the contents of different kinds of files apart.
#[derive(Clone, Copy, Debug)]
pub enum KeyDomain {
    Choices,
    Arrivals,
    Header,
    Output,
    Log,
    RandomFile,
    Stream,
    SharedFile,
}

impl Plan {
    pub fn new(arguments: RunArguments) -> Self {
        let seed = arguments.seed.unwrap_or_else(|| rand::random::<u32>().into());
        let mut plan = Self { arguments, seed, root: format!("bench-{seed}"), headers: Vec::new() };
        if plan.has_any_workload(&[Workload::Stat, Workload::StatAbsent, Workload::Mix]) {
            plan.headers = (0..plan.arguments.headers.into())
                .map(|index| plan.describe_header(index))
                .collect();
        }
        plan
    }

    pub fn derive_key(&self, domain: KeyDomain, owner: u64, number: u64) -> ContentKey {
        ContentKey(self.seed).derive_key(domain as u64).derive_key(owner).derive_key(number)
    }

    /// Leaves room for the largest `--workers`, which can differ between generators.
    pub fn get_first_worker_id(&self) -> u64 {
        u64::from(self.arguments.restart_count) << 48
            | u64::from(self.arguments.generator_index) << 16
    }

    /// True if this generator creates the shared directories and files.
    pub fn is_preparing_generator(&self) -> bool {
        self.get_first_worker_id() == 0
    }

    fn has_any_workload(&self, workloads: &[Workload]) -> bool {
        self.arguments.workloads.iter().any(|workload| workloads.contains(workload))
    }

    fn choose_small_size(&self, key: ContentKey) -> u64 {
        let min_size = self.arguments.file_size.as_u64();
        let Some(max_size) = self.arguments.max_file_size else { return min_size };
        let (low, high) = ((min_size + 1) as f64, (max_size.as_u64() + 1) as f64);
        let fraction = key.derive_key(0).0 as f64 / u64::MAX as f64;
        (low * (high / low).powf(fraction)) as u64 - 1
    }

    pub async fn create_directories(&self, client: &impl FileSystem) -> Result<()> {
        let root = &self.root;
        ensure!(client.get_size(root).await?.is_none(), "{root} exists: use another --seed");
        let mut paths = vec![root.clone(), format!("{root}/large")];
        paths.extend(
            (0..self.arguments.directories).map(|index| self.get_output_directory(index.into())),
        );
        paths.push(self.get_temporary_directory());
        paths.extend(self.list_header_directories());
        for path in paths {
            client
                .create_directory(&path)
                .await
                .with_context(|| format!("cannot create {path}"))?;
        }
        Ok(())
    }

    pub async fn remove_files(&self, client: &impl FileSystem) -> Result<()> {
        let mut directories = vec![self.root.clone()];
        let mut visited_count = 0;
        while let Some(directory) = directories.get(visited_count).cloned() {
            visited_count += 1;
            for (name, is_directory) in client.list_directory(&directory).await? {
                match format!("{directory}/{name}") {
                    path if is_directory => directories.push(path),
                    path => client.remove_file(&path).await?,
                }
            }
        }
        for directory in directories.iter().rev() {
            client.remove_directory(directory).await?;
        }
        Ok(())
    }
}

impl<F: FileSystem> Worker<F> {
    /// `output_ranges` holds the `outputs` of each worker of this generator.
    pub async fn run_stage(
        &mut self,
        stage: Stage,
        output_ranges: &[std::ops::Range<u64>],
    ) -> Result<()> {
        match stage {
            Stage::Prepare => {
                self.prepare_headers().await?;
                self.prepare_changing_header().await?;
                self.prepare_large_files().await
            }
            Stage::WarmUp(Workload::ReadWarm) => self.read_warm_set().await,
            Stage::WarmUp(Workload::Stat | Workload::StatAbsent | Workload::Mix) => {
                self.visit_headers().await
            }
            Stage::WarmUp(Workload::HeaderChange) => self.read_changing_header().await,
            Stage::Measure(workload) => match workload {
                Workload::Create => self.create_outputs(false).await,
                Workload::CreateRename => self.create_outputs(true).await,
                Workload::ReadCold => self.read_outputs_once().await,
                Workload::ReadWarm => self.read_outputs_repeatedly().await,
                Workload::List => self.list_outputs(output_ranges).await,
                Workload::Unlink => self.remove_outputs(true).await,
                Workload::Stat => self.access_headers(headers::STAT_ONLY).await,
                Workload::StatAbsent => self.access_headers(headers::ABSENT_ONLY).await,
                Workload::Mix => self.access_headers(headers::BUILD_MIX).await,
                Workload::HeaderChange => self.access_changing_header().await,
                Workload::Append => self.append_to_log().await,
                Workload::RandomIo => self.access_random_blocks().await,
                Workload::StreamWrite => self.write_stream().await,
                Workload::StreamRead => self.read_stream().await,
                Workload::SharedRead => self.read_shared_file().await,
            },
            Stage::Verify(Workload::Unlink) => self.list_outputs(output_ranges).await,
            Stage::Verify(Workload::Append) => self.verify_log().await,
            Stage::Verify(Workload::RandomIo) => self.verify_random_file().await,
            Stage::RemoveOutputs => self.remove_outputs(false).await,
            Stage::WarmUp(_) | Stage::Verify(_) => Ok(()),
        }
    }

    /// This worker's share of `0..count`, among the workers of its generator.
    fn select_share(&self, count: usize) -> impl Iterator<Item = usize> + use<F> {
        let worker_count = self.plan.arguments.workers as usize;
        ((self.id - self.plan.get_first_worker_id()) as usize..count).step_by(worker_count)
    }
}
