//! One sequential stream of operations: its pacing, its measurements and verified file access.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Exp1, Zipf};

use crate::content::ContentKey;
use crate::report::Measurements;
use crate::workloads::Plan;
use crate::{FileSystem, OpenMode};

/// The length of one read or write call.
const CHUNK_LENGTH: u64 = 1 << 20;

#[derive(Clone)]
pub struct FileDescription {
    pub path: String,
    pub key: ContentKey,
    pub size: u64,
}

/// Decides when a worker's operations start, and measures them.
pub struct Pacer {
    pub measurements: Measurements,
    start: Instant,
    duration: Duration,
    /// The mean time between operations. `None` in a closed loop.
    mean_interval: Option<Duration>,
    random: ChaCha8Rng,
    is_blocking: bool,
    scheduled_time: Instant,
    send_time: Instant,
}

impl Pacer {
    pub fn new(plan: &Plan, key: ContentKey, start: Instant, is_blocking: bool) -> Self {
        let arguments = &plan.arguments;
        let get_interval = |rate| Duration::from_secs_f64(f64::from(arguments.workers) / rate);
        Self {
            measurements: Measurements::default(),
            start,
            duration: *arguments.duration,
            mean_interval: arguments.rate.map(get_interval),
            random: ChaCha8Rng::seed_from_u64(key.0),
            is_blocking,
            scheduled_time: start,
            send_time: start,
        }
    }

    pub async fn sleep_until(&self, deadline: Instant) {
        let duration = deadline.saturating_duration_since(Instant::now());
        match self.is_blocking {
            _ if duration.is_zero() => {}
            true => std::thread::sleep(duration),
            false => tokio::time::sleep(duration).await,
        }
    }

    /// Arrivals of an open loop are a Poisson process that ignores how long operations take.
    fn schedule_operation(&mut self) {
        self.scheduled_time = match self.mean_interval {
            Some(interval) => self.scheduled_time + interval.mul_f64(self.random.sample(Exp1)),
            None => Instant::now(),
        };
    }

    async fn wait_for_schedule(&mut self) {
        self.send_time = self.scheduled_time;
        if self.mean_interval.is_some() {
            self.sleep_until(self.scheduled_time).await;
            self.send_time = Instant::now();
        }
        if !self.is_blocking {
            // Cached operations never suspend, and would starve the clients' own tasks.
            tokio::task::coop::consume_budget().await;
        }
    }

    /// For a phase with a fixed amount of work.
    pub async fn start_operation(&mut self) {
        self.schedule_operation();
        self.wait_for_schedule().await;
    }

    /// Returns false at the end of the phase's duration. An overloaded open loop gets the same
    /// time again for its backlog; what remains counts with the delay that it has by then.
    pub async fn start_timed_operation(&mut self) -> bool {
        let end = self.start + self.duration;
        loop {
            self.schedule_operation();
            if self.scheduled_time >= end {
                self.sleep_until(end).await;
                return false;
            }
            self.wait_for_schedule().await;
            if self.send_time < end + self.duration {
                return true;
            }
            self.measurements.record_unsent(self.send_time - self.scheduled_time);
        }
    }

    pub fn finish_operation(&mut self, byte_count: u64) {
        let now = Instant::now();
        let (latency, stall) = (now - self.scheduled_time, now - self.send_time);
        self.measurements.record_operation(now - self.start, latency, stall, byte_count);
    }
}

pub struct Worker<F> {
    pub plan: Arc<Plan>,
    /// Unique among the workers of all generators.
    pub id: u64,
    pub own_client: Arc<F>,
    /// Reads what this worker wrote, without the help of the writer's cache.
    pub other_client: Arc<F>,
    pub is_first_of_client: bool,
    pub pacer: Pacer,
    pub random: ChaCha8Rng,
    /// The numbers of the files that this worker has created and not deleted.
    pub outputs: std::ops::Range<u64>,
    /// The version of each block of the random-io file.
    pub block_versions: Vec<u32>,
    pub stream_count: u64,
    pub log_count: u64,
    pub log_size: u64,
    pub buffer: Vec<u8>,
}

impl<F: FileSystem> Worker<F> {
    /// Low indexes are far more likely.
    pub fn choose_index(&mut self, distribution: &Zipf<f64>) -> usize {
        self.random.sample(distribution) as usize - 1
    }

    pub fn create_distribution(&self, count: usize) -> Result<Zipf<f64>> {
        Ok(Zipf::new(count as f64, self.plan.arguments.skew)?)
    }

    fn get_buffer(&mut self, length: u64) -> &mut [u8] {
        self.buffer.resize(self.buffer.len().max(length as usize), 0);
        &mut self.buffer[..length as usize]
    }

    pub async fn write_range(
        &mut self,
        file: &F::File,
        key: ContentKey,
        offset: u64,
        length: u64,
    ) -> Result<()> {
        key.fill_buffer(offset, self.get_buffer(length));
        Ok(self.own_client.write_at(file, offset, &self.buffer[..length as usize]).await?)
    }

    pub async fn sync_if_enabled(&self, file: &F::File) -> Result<()> {
        if !self.plan.arguments.no_fsync {
            self.own_client.sync_file(file).await?;
        }
        Ok(())
    }

    pub async fn verify_range(
        &mut self,
        client: &F,
        file: &F::File,
        key: ContentKey,
        offset: u64,
        length: u64,
    ) -> Result<()> {
        let (buffer, mut filled) = (self.get_buffer(length), 0);
        while filled < buffer.len() {
            let count = client.read_at(file, offset + filled as u64, &mut buffer[filled..]).await?;
            ensure!(count > 0, "unexpected end of file at offset {}", offset + filled as u64);
            filled += count;
        }
        key.verify_data(offset, buffer)
    }

    /// With `is_measured`, each chunk is an operation; the last includes the fsync and the close.
    pub async fn write_file(
        &mut self,
        description: &FileDescription,
        is_measured: bool,
    ) -> Result<()> {
        let FileDescription { path, key, size } = description;
        let write = async {
            let mut file = None;
            for (offset, length) in split_into_chunks(*size) {
                if is_measured {
                    self.pacer.start_operation().await;
                }
                let open_file = match file.take() {
                    Some(file) => file,
                    None => self.own_client.open_file(path, OpenMode::Create).await?,
                };
                self.write_range(&open_file, *key, offset, length).await?;
                if offset + length == *size {
                    self.sync_if_enabled(&open_file).await?;
                    self.own_client.close_file(open_file).await?;
                } else {
                    file = Some(open_file);
                }
                if is_measured {
                    self.pacer.finish_operation(length);
                }
            }
            anyhow::Ok(())
        };
        write.await.with_context(|| format!("cannot write {path}"))
    }

    /// Checks every byte, and that the file ends after them. See [`Self::write_file`] for `is_measured`.
    pub async fn verify_file(
        &mut self,
        client: &F,
        description: &FileDescription,
        is_measured: bool,
    ) -> Result<()> {
        let FileDescription { path, key, size } = description;
        let verify = async {
            let file = client.open_file(path, OpenMode::Read).await?;
            for (offset, length) in split_into_chunks(*size) {
                if is_measured {
                    self.pacer.start_operation().await;
                }
                self.verify_range(client, &file, *key, offset, length).await?;
                if is_measured {
                    self.pacer.finish_operation(length);
                }
            }
            ensure!(
                client.read_at(&file, *size, &mut [0]).await? == 0,
                "file is longer than {size} bytes"
            );
            Ok(client.close_file(file).await?)
        };
        verify.await.with_context(|| format!("cannot verify {path}"))
    }
}

/// Offsets and lengths. An empty file has one empty chunk.
fn split_into_chunks(size: u64) -> impl Iterator<Item = (u64, u64)> {
    (0..size.max(1))
        .step_by(CHUNK_LENGTH as usize)
        .map(move |offset| (offset, CHUNK_LENGTH.min(size - offset)))
}

pub async fn verify_size(
    client: &impl FileSystem,
    path: &str,
    expected: Option<u64>,
) -> Result<()> {
    let size = client.get_size(path).await.with_context(|| format!("cannot stat {path}"))?;
    ensure!(size == expected, "{path} has size {size:?}, expected {expected:?}");
    Ok(())
}
