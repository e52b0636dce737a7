//! One sequential stream of operations: its state and verified file access.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;

use crate::content::ContentKey;
use crate::pacer::Pacer;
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
                    None => self.own_client.create_file(path, *size).await?,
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
