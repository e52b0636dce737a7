//! A script removes files and changes modes in its own directory, appends to its log without checking
//! `close`, and publishes a result. No result may exist while one of its script's changes is undone.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_protocol::metadata::RenameMode;
use stripefold_protocol::{FileKind, Result};

use super::KernelWorkload;
use crate::kernel::{KernelFile, KernelInode, Path, Thread};

/// Enough for the mount to get a write lease.
const FILE_COUNT: usize = 6;
const PRIVATE_MODE: u16 = 0o600;
/// Other mounts leave a job alone for this long, so that it has unsaved changes when a fault starts.
const PRIVATE_DURATION: Duration = Duration::from_millis(300);

#[derive(Clone)]
struct Job {
    name: String,
    /// The mode of each file whose change has returned, or `None` after its removal.
    expected_modes: Vec<Option<u16>>,
    change_time: Duration,
}

#[derive(Default)]
pub struct KernelJobs {
    jobs: Mutex<Vec<Job>>,
}

async fn append_line(thread: &Thread, path: &Path) -> Result<Arc<KernelFile>> {
    let file = thread.open_file(path, libc::O_WRONLY | libc::O_CREAT | libc::O_APPEND).await?;
    thread.write_range(&file, 0, b"line\n").await.map(|()| file)
}

async fn make_directory(
    thread: &Thread,
    parent: &Arc<KernelInode>,
    name: &str,
) -> Result<Arc<KernelInode>> {
    thread.make_node(&Path::new(parent, name), FileKind::Directory).await
}

impl KernelJobs {
    /// The path of the workload's root.
    pub const PATH: &str = "KernelJobs";

    /// `prepare` runs before the changes, and `delay` between them and the publication.
    pub async fn run_job(
        &self,
        thread: &Thread,
        prepare: impl FnOnce(),
        delay: impl Future<Output = ()>,
    ) -> Result<()> {
        let (world, root) = (&thread.kernel.world, thread.resolve_directory(Self::PATH).await?);
        let name = format!("{:x}", world.generate_in_range(0..u64::MAX));
        let workspace = make_directory(thread, &root, &name).await?;
        let output_directory = make_directory(thread, &workspace, "output").await?;
        let log_path = Path::new(&workspace, "log");
        let paths =
            Vec::from_iter((0..FILE_COUNT).map(|index| Path::new(&output_directory, index)));
        for path in [&log_path].into_iter().chain(&paths) {
            thread.close_file(append_line(thread, path).await?).await?;
        }
        prepare();
        let mut job = Job { name, expected_modes: Vec::new(), change_time: world.now() };
        for path in &paths {
            let mode = world.generate_bool(0.5).then_some(PRIVATE_MODE);
            match mode {
                Some(mode) => thread.change_mode(path, mode).await?,
                None => thread.remove_name(path, FileKind::Regular).await?,
            }
            job.expected_modes.push(mode);
            let mut jobs = self.jobs.lock();
            jobs.retain(|other| other.name != job.name);
            jobs.push(job.clone());
        }
        delay.await;
        // A shell ignores the result of closing a redirection.
        drop(thread.close_file(append_line(thread, &log_path).await?).await);
        let [temporary_path, result_path] =
            ["tmp", "result"].map(|suffix| Path::new(&root, format!("{}.{suffix}", job.name)));
        thread.close_file(append_line(thread, &temporary_path).await?).await?;
        thread.rename_path(&temporary_path, &result_path, RenameMode::Replace).await
    }

    pub async fn check_jobs(&self, thread: &Thread) -> Result<()> {
        let jobs = self.jobs.lock().clone();
        for job in jobs {
            check_job(thread, job).await?;
        }
        Ok(())
    }
}

async fn check_job(thread: &Thread, Job { name, expected_modes, .. }: Job) -> Result<()> {
    let result_path =
        Path::new(&thread.resolve_directory(KernelJobs::PATH).await?, format!("{name}.result"));
    let is_published = thread.stat_path(&result_path).await?.1.is_some();
    let directory =
        thread.resolve_directory(&format!("{}/{name}/output", KernelJobs::PATH)).await?;
    let listed_names = thread.list_directory(&directory).await?;
    for (index, expected_mode) in expected_modes.into_iter().enumerate() {
        let path = Path::new(&directory, index);
        let mode = thread.stat_path(&path).await?.1.map(|attributes| attributes.mode);
        let is_listed = listed_names.contains(&path.1);
        assert!(
            !is_published || (mode, is_listed) == (expected_mode, expected_mode.is_some()),
            "[undone change] job {name} is published, but its file {index} has mode {mode:?} instead of \
             {expected_mode:?} (is_listed: {is_listed})"
        );
    }
    Ok(())
}

impl KernelWorkload for KernelJobs {
    async fn run_step(&self, thread: &Thread) -> Result<()> {
        let (world, mut jobs) = (&thread.kernel.world, self.jobs.lock().clone());
        jobs.retain(|job| world.now() > job.change_time + PRIVATE_DURATION);
        if jobs.is_empty() || world.generate_bool(0.4) {
            return self.run_job(thread, || {}, async {}).await;
        }
        check_job(thread, world.choose_item(&jobs[jobs.len().saturating_sub(8)..]).clone()).await
    }

    async fn verify_state(&self, thread: &Thread) -> Result<()> {
        self.check_jobs(thread).await
    }
}
