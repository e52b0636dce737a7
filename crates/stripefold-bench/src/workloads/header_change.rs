//! One header that every client has cached, and that one worker keeps replacing.
//!
//! After each replacement that worker appends a byte to a counter file in another directory. A reader
//! that has seen `n` bytes must get version `n` or a later one, so the check needs no clock.

use std::io::{Write, stdout};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use super::{KeyDomain, Plan};
use crate::worker::{FileDescription, Worker};
use crate::{FileSystem, OpenMode, Workload};

/// Long enough for every client to cache the new version.
const CHANGE_INTERVAL: Duration = Duration::from_secs(5);
/// A header's first bytes identify its version.
const VERSION_LENGTH: u64 = 8;

impl Plan {
    fn get_changing_header_path(&self) -> String {
        format!("{}/changing/config.h", self.root)
    }

    fn get_counter_path(&self) -> String {
        format!("{}/large/change-count", self.root)
    }

    fn describe_header_version(&self, version: u64) -> FileDescription {
        FileDescription {
            path: format!("{}.tmp", self.get_changing_header_path()),
            key: self.derive_key(KeyDomain::Header, 1, version),
            size: self.arguments.file_size.0.max(VERSION_LENGTH),
        }
    }
}

impl<F: FileSystem> Worker<F> {
    pub(super) async fn prepare_changing_header(&mut self) -> Result<()> {
        if self.id == 0 && self.plan.has_any_workload(&[Workload::HeaderChange]) {
            let client = self.own_client.clone();
            client.create_directory(&format!("{}/changing", self.plan.root)).await?;
            let counter = client.open_file(&self.plan.get_counter_path(), OpenMode::Create).await?;
            client.close_file(counter).await?;
            self.replace_header(0).await?;
        }
        Ok(())
    }

    async fn replace_header(&mut self, version: u64) -> Result<()> {
        let (header, client) =
            (self.plan.describe_header_version(version), self.own_client.clone());
        let file = client.open_file(&header.path, OpenMode::Create).await?;
        self.write_range(&file, header.key, 0, header.size).await?;
        client.write_at(&file, 0, &version.to_le_bytes()).await?;
        client.close_file(file).await?;
        Ok(client.rename_file(&header.path, &self.plan.get_changing_header_path()).await?)
    }

    async fn get_change_count(&self) -> Result<u64> {
        let path = self.plan.get_counter_path();
        self.own_client.get_size(&path).await?.with_context(|| format!("{path} is absent"))
    }

    pub(super) async fn read_changing_header(&mut self) -> Result<()> {
        let (min_version, client) = (self.get_change_count().await?, self.own_client.clone());
        let file = client.open_file(&self.plan.get_changing_header_path(), OpenMode::Read).await?;
        let mut bytes = [0; VERSION_LENGTH as usize];
        client.read_at(&file, 0, &mut bytes).await?;
        let version = u64::from_le_bytes(bytes);
        ensure!(
            version >= min_version,
            "read header version {version} after {min_version} was saved"
        );
        let FileDescription { key, size, .. } = self.plan.describe_header_version(version);
        self.verify_range(&client, &file, key, VERSION_LENGTH, size - VERSION_LENGTH).await?;
        Ok(client.close_file(file).await?)
    }

    pub(super) async fn access_changing_header(&mut self) -> Result<()> {
        if self.id == 0 {
            return self.change_header_periodically().await;
        }
        while self.pacer.start_timed_operation().await {
            self.read_changing_header().await?;
            self.pacer.finish_operation(self.plan.arguments.file_size.0);
        }
        Ok(())
    }

    async fn change_header_periodically(&mut self) -> Result<()> {
        let (client, duration) = (self.own_client.clone(), *self.plan.arguments.duration);
        let (start, interval) = (Instant::now(), CHANGE_INTERVAL.min(duration));
        let mut change_time = start + interval / 2;
        while change_time < start + duration {
            self.pacer.sleep_until(change_time).await;
            let (change_count, send_time) = (self.get_change_count().await?, Instant::now());
            self.replace_header(change_count + 1).await?;
            writeln!(stdout(), "replacing the header took {:.1?}", send_time.elapsed())?;
            let counter = client.open_file(&self.plan.get_counter_path(), OpenMode::Update).await?;
            client.write_at(&counter, change_count, &[0]).await?;
            client.close_file(counter).await?;
            change_time += interval;
        }
        Ok(())
    }
}
