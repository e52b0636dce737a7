//! Starts each phase at the same time on all generators, through the file system under test.

use std::io::ErrorKind;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};

use crate::workloads::Plan;
use crate::{FileSystem, OpenMode};

const WAIT_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Lets every generator learn the start time before it passes.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_millis(750);

/// Only generator 0 reads `ready`, and `signals` changes once per phase, so a caching file system
/// answers the polls of the other generators locally.
pub struct Barrier<'a, F> {
    pub plan: &'a Plan,
    pub client: &'a F,
}

impl<F: FileSystem> Barrier<'_, F> {
    fn get_signal_path(&self, name: &str) -> String {
        format!("{}/signals/{}-{name}", self.plan.root, self.plan.arguments.restart_count)
    }

    async fn wait_for_path(&self, path: &str) -> Result<()> {
        let (deadline, failure) = (Instant::now() + WAIT_TIMEOUT, self.get_signal_path("failed"));
        while !self.has_path(path).await? {
            ensure!(!self.has_path(&failure).await?, "another generator failed");
            ensure!(Instant::now() < deadline, "no generator has created {path}");
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn has_path(&self, path: &str) -> Result<bool> {
        match self.client.get_size(path).await {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            size => Ok(size?.is_some()),
        }
    }

    /// Returns once generator 0 has created the shared files.
    pub async fn wait_until_prepared(&self) -> Result<()> {
        self.wait_for_path(&format!("{}/prepared", self.plan.root)).await
    }

    pub async fn announce_prepared(&self) -> Result<()> {
        for name in ["ready", "signals", "prepared"] {
            self.client.create_directory(&format!("{}/{name}", self.plan.root)).await?;
        }
        Ok(())
    }

    pub async fn announce_failure(&self) -> Result<()> {
        Ok(self.client.create_directory(&self.get_signal_path("failed")).await?)
    }

    /// Waits until all generators have called it with `stage`, and returns their common start time.
    pub async fn agree_on_start_time(&self, stage: &str) -> Result<SystemTime> {
        let (client, arguments) = (self.client, &self.plan.arguments);
        if arguments.generator_count == 1 {
            return Ok(SystemTime::now());
        }
        let get_ready_path =
            |index| format!("{}/ready/{}-{stage}-{index}", self.plan.root, arguments.restart_count);
        let start_path = self.get_signal_path(&format!("start-{stage}"));
        if arguments.generator_index > 0 {
            let path = get_ready_path(arguments.generator_index);
            client.close_file(client.open_file(&path, OpenMode::Create).await?).await?;
        } else {
            for index in 1..arguments.generator_count {
                self.wait_for_path(&get_ready_path(index)).await?;
            }
            let temporary_path = format!("{start_path}.tmp");
            let file = client.open_file(&temporary_path, OpenMode::Create).await?;
            let time = SystemTime::now().duration_since(UNIX_EPOCH)? + ANNOUNCEMENT_DELAY;
            client.write_at(&file, 0, &(time.as_micros() as u64).to_le_bytes()).await?;
            client.close_file(file).await?;
            client.rename_file(&temporary_path, &start_path).await?;
        }
        self.wait_for_path(&start_path).await?;
        let (file, mut bytes) = (client.open_file(&start_path, OpenMode::Read).await?, [0; 8]);
        let length = client.read_at(&file, 0, &mut bytes).await?;
        client.close_file(file).await?;
        ensure!(length == bytes.len(), "{start_path} has {length} bytes, expected 8");
        Ok(UNIX_EPOCH + Duration::from_micros(u64::from_le_bytes(bytes)))
    }
}
