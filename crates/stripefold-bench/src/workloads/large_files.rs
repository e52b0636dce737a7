//! Logs, files with random access, and streams.

use anyhow::{Context, Result};
use rand::Rng;

use super::KeyDomain;
use crate::content::ContentKey;
use crate::worker::{FileDescription, Worker, verify_size};
use crate::{FileSystem, OpenMode, Workload};

/// A prime above any block count, which scatters the popular blocks over the file.
const BLOCK_STRIDE: u64 = 2_654_435_761;

impl<F: FileSystem> Worker<F> {
    fn describe_file(
        &self,
        domain: KeyDomain,
        owner: u64,
        number: u64,
        size: u64,
    ) -> FileDescription {
        let path = format!("{}/large/{domain:?}-{owner}-{number}", self.plan.root);
        FileDescription { path, key: self.plan.derive_key(domain, owner, number), size }
    }

    fn describe_log(&self) -> FileDescription {
        self.describe_file(KeyDomain::Log, self.id, self.log_count, self.log_size)
    }

    fn describe_random_file(&self) -> FileDescription {
        let size = self.block_versions.len() as u64 * self.plan.arguments.block_size.0;
        self.describe_file(KeyDomain::RandomFile, self.id, 0, size)
    }

    fn describe_stream(&self) -> FileDescription {
        self.describe_file(
            KeyDomain::Stream,
            self.id,
            self.stream_count,
            self.plan.arguments.stream_size.0,
        )
    }

    fn describe_shared_file(&self) -> FileDescription {
        self.describe_file(KeyDomain::SharedFile, 0, 0, self.plan.arguments.stream_size.0)
    }

    pub(super) async fn prepare_large_files(&mut self) -> Result<()> {
        if self.id == 0 && self.plan.has_any_workload(&[Workload::SharedRead]) {
            self.write_file(&self.describe_shared_file(), false).await?;
        }
        if self.plan.has_any_workload(&[Workload::RandomIo]) {
            let arguments = &self.plan.arguments;
            self.block_versions =
                vec![0; (arguments.random_file_size.0 / arguments.block_size.0) as usize];
            self.write_file(&self.describe_random_file(), false).await?;
        }
        Ok(())
    }

    pub(super) async fn append_to_log(&mut self) -> Result<()> {
        (self.log_count, self.log_size) = (self.log_count + 1, 0);
        let (log, block_size) = (self.describe_log(), self.plan.arguments.block_size.0);
        let append = async {
            let file = self.own_client.open_file(&log.path, OpenMode::CreateForAppend).await?;
            while self.pacer.start_timed_operation().await {
                self.write_range(&file, log.key, self.log_size, block_size).await?;
                self.sync_if_enabled(&file).await?;
                self.log_size += block_size;
                self.pacer.finish_operation(block_size);
            }
            anyhow::Ok(self.own_client.close_file(file).await?)
        };
        append.await.with_context(|| format!("cannot append to {}", log.path))
    }

    pub(super) async fn verify_log(&mut self) -> Result<()> {
        self.verify_file(&self.other_client.clone(), &self.describe_log(), false).await
    }

    fn get_block_key(&self, file: &FileDescription, block: usize) -> ContentKey {
        match self.block_versions[block] {
            0 => file.key,
            version => file.key.derive_key(version.into()),
        }
    }

    /// Runs on the client that did not write the file, so that the first read of a block is cold.
    pub(super) async fn access_random_blocks(&mut self) -> Result<()> {
        std::mem::swap(&mut self.own_client, &mut self.other_client);
        let (description, client) = (self.describe_random_file(), self.own_client.clone());
        let (block_size, write_percent) =
            (self.plan.arguments.block_size.0, self.plan.arguments.write_percent);
        let block_count = self.block_versions.len();
        let distribution = self.create_distribution(block_count)?;
        let access = async {
            let file = client.open_file(&description.path, OpenMode::Update).await?;
            while self.pacer.start_timed_operation().await {
                let block = self.choose_index(&distribution) * BLOCK_STRIDE as usize % block_count;
                let is_write = self.random.random_range(0..100) < write_percent;
                self.block_versions[block] += u32::from(is_write);
                let (key, offset) =
                    (self.get_block_key(&description, block), block as u64 * block_size);
                if is_write {
                    self.write_range(&file, key, offset, block_size).await?;
                    self.sync_if_enabled(&file).await?;
                } else {
                    self.verify_range(&client, &file, key, offset, block_size).await?;
                }
                self.pacer.finish_operation(block_size);
            }
            anyhow::Ok(client.close_file(file).await?)
        };
        let result = access.await.with_context(|| format!("cannot access {}", description.path));
        std::mem::swap(&mut self.own_client, &mut self.other_client);
        result
    }

    pub(super) async fn verify_random_file(&mut self) -> Result<()> {
        let (description, client) = (self.describe_random_file(), self.own_client.clone());
        let block_size = self.plan.arguments.block_size.0;
        let verify = async {
            let file = client.open_file(&description.path, OpenMode::Read).await?;
            for block in 0..self.block_versions.len() {
                let key = self.get_block_key(&description, block);
                self.verify_range(&client, &file, key, block as u64 * block_size, block_size)
                    .await?;
            }
            client.close_file(file).await?;
            verify_size(&*client, &description.path, Some(description.size)).await
        };
        verify.await.with_context(|| format!("cannot verify {}", description.path))
    }

    pub(super) async fn write_stream(&mut self) -> Result<()> {
        self.stream_count += 1;
        self.write_file(&self.describe_stream(), true).await
    }

    pub(super) async fn read_stream(&mut self) -> Result<()> {
        self.verify_file(&self.other_client.clone(), &self.describe_stream(), true).await
    }

    pub(super) async fn read_shared_file(&mut self) -> Result<()> {
        self.verify_file(&self.other_client.clone(), &self.describe_shared_file(), true).await
    }
}
