//! A tree of headers that every worker searches and reads, as a compiler does.

use anyhow::Result;
use rand::Rng;

use super::{KeyDomain, Plan};
use crate::FileSystem;
use crate::worker::{FileDescription, Worker, verify_size};

const HEADER_DIRECTORY_COUNT: u64 = 16;

/// Percentages of operations. The rest are creates.
#[derive(Clone, Copy)]
pub struct OperationMix {
    stat: u8,
    absent: u8,
    read: u8,
}

pub const STAT_ONLY: OperationMix = OperationMix { stat: 100, absent: 0, read: 0 };
pub const ABSENT_ONLY: OperationMix = OperationMix { stat: 0, absent: 100, read: 0 };
pub const BUILD_MIX: OperationMix = OperationMix { stat: 50, absent: 35, read: 10 };

impl Plan {
    fn get_header_directory(&self, index: u64) -> String {
        format!("{}/include{}", self.root, index % HEADER_DIRECTORY_COUNT)
    }

    pub(super) fn list_header_directories(&self) -> impl Iterator<Item = String> {
        (0..HEADER_DIRECTORY_COUNT)
            .take(self.headers.len())
            .map(|index| self.get_header_directory(index))
    }

    pub(super) fn describe_header(&self, index: u64) -> FileDescription {
        let key = self.derive_key(KeyDomain::Header, 0, index);
        let path = format!("{}/header{index}.h", self.get_header_directory(index));
        FileDescription { path, key, size: self.choose_small_size(key) }
    }
}

/// A name in the header's directory that no file has.
fn get_absent_path(header: &FileDescription) -> &str {
    header.path.trim_end_matches(".h")
}

impl<F: FileSystem> Worker<F> {
    pub(super) async fn prepare_headers(&mut self) -> Result<()> {
        let plan = self.plan.clone();
        if plan.is_preparing_generator() {
            for index in self.select_share(plan.headers.len()) {
                self.write_file(&plan.headers[index], false).await?;
            }
        }
        Ok(())
    }

    /// One worker per client looks up every name once.
    pub(super) async fn visit_headers(&mut self) -> Result<()> {
        for header in self.plan.headers.iter().filter(|_| self.is_first_of_client) {
            verify_size(&*self.own_client, &header.path, Some(header.size)).await?;
            verify_size(&*self.own_client, get_absent_path(header), None).await?;
        }
        Ok(())
    }

    pub(super) async fn access_headers(&mut self, mix: OperationMix) -> Result<()> {
        let (plan, client) = (self.plan.clone(), self.own_client.clone());
        let distribution = self.create_distribution(plan.headers.len())?;
        loop {
            let header = &plan.headers[self.choose_index(&distribution)];
            let percentile = self.random.random_range(0..100);
            if !self.pacer.start_timed_operation().await {
                return Ok(());
            }
            let byte_count = if percentile < mix.stat {
                verify_size(&*client, &header.path, Some(header.size)).await.map(|()| 0)?
            } else if percentile < mix.stat + mix.absent {
                verify_size(&*client, get_absent_path(header), None).await.map(|()| 0)?
            } else if percentile < mix.stat + mix.absent + mix.read {
                self.verify_file(&client, header, false).await.map(|()| header.size)?
            } else {
                self.create_output(false).await?
            };
            self.pacer.finish_operation(byte_count);
        }
    }
}
