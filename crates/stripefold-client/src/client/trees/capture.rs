//! Runs captures with this client's sessions.

use stripefold_capture::{CaptureContext, capture_tree, resolve_directory_path};
use stripefold_platform::Backoff;
use stripefold_protocol::image::ImageTree;
use stripefold_protocol::metadata::{Effects, Operation, Versioned};
use stripefold_protocol::{
    Errno, Error, InodeId, Request, Result, ShardId, Timestamp, UserCredentials,
};
use stripefold_rpc::ClusterClient;
use stripefold_stripes::ImageReader;

use super::Trees;
use crate::Client;
use crate::ImageWriter;

/// A rename of an ancestor fails one check just as a removal does.
const MAX_PATH_CHECK_COUNT: usize = 10;

impl Trees<'_> {
    /// See [`capture_tree`] and [`Self::check_directory_linked`]. Keep `writer` until the result is attached.
    pub async fn capture_tree(
        self,
        root: InodeId,
        user: &UserCredentials,
        writer: &ImageWriter,
        report_progress: &(dyn Fn(u64) + Sync),
    ) -> Result<ImageTree> {
        self.client.drain_inode_log(root).await?;
        let capture = || capture_tree(self.client, root, user, writer, report_progress);
        let tree = self.client.0.metadata.context.wait_for_silent_owner(capture).await?;
        self.check_directory_linked(root).await.map(|()| tree)
    }

    /// Call it after a capture of `directory`. Fails with `NotFound` if it has lost its path, after
    /// which the shards empty it at different times. A cached path stays valid until `tree remove`
    /// returns, so this asks the shards.
    pub(super) async fn check_directory_linked(self, directory: InodeId) -> Result<()> {
        let mut backoff = Backoff::FOREGROUND;
        for _ in 1..MAX_PATH_CHECK_COUNT {
            match self.check_directory_path(directory).await {
                Err(Error::Posix(Errno::NotFound)) => backoff.wait(self.client.get_runtime()).await,
                result => return result,
            }
        }
        self.check_directory_path(directory).await
    }

    async fn check_directory_path(self, directory: InodeId) -> Result<()> {
        let path = self.client.find_directory_path(directory).await?;
        let directories =
            resolve_directory_path(self.client, &path, &UserCredentials::ROOT).await?;
        (directories[path.len()].id == directory).then_some(()).ok_or(Errno::NotFound.into())
    }
}

impl CaptureContext for Client {
    type Image = ImageWriter;
    const BUFFER_LENGTH: usize = 32 << 20;

    fn get_cluster(&self) -> &ClusterClient {
        self.0.metadata.get_cluster()
    }

    fn choose_time(&self) -> Timestamp {
        self.0.metadata.context.clock.choose_time()
    }

    async fn query_shard<T: Send, R: Request<Response = Versioned<T>> + Clone>(
        &self,
        shard: ShardId,
        request: R,
    ) -> Result<T> {
        Ok(self.0.metadata.sessions.query_shard(shard, &request).await?.value)
    }

    async fn mutate_shard(&self, shard: ShardId, operation: Operation) -> Result<Effects> {
        let effects = self.0.metadata.mutations.mutate(shard, operation).await?;
        self.0.metadata.mutations.invalidate_unreported_effects(&effects);
        Ok(effects)
    }

    async fn open_image(&self, shard: ShardId) -> Result<ImageWriter> {
        self.get_trees().begin_image(shard).await
    }

    fn get_image_reader(&self) -> &ImageReader {
        self.0.files.get_image_reader()
    }
}
