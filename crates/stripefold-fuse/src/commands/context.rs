//! What a running command knows about its caller.

use std::pin::pin;
use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::{Either, select};
use stripefold_client::{AbandonedChange, Client, DirectoryHandle, RootAccess, WriteWatch};
use stripefold_platform::Instant;
use stripefold_protocol::{Errno, Inode, InodeId, READ_ACCESS, Result, UserCredentials};
use tokio::sync::{Mutex, OwnedSemaphorePermit, mpsc, watch};

use super::{DirectoryToken, Progress};
use crate::adapter::Adapter;

pub struct CommandContext {
    pub client: Client,
    pub credentials: UserCredentials,
    /// The caller administers the machine, or is the unprivileged user who has mounted.
    pub is_operator: bool,
    /// The directory on which the caller has opened the channel.
    pub directory: InodeId,
    pub(super) kernel_id: stripefold_coherence::KernelId,
    /// The thread id and the uid in the request, before a certificate squashes root.
    pub(super) caller_ids: (u32, u32),
    pub(super) token: DirectoryToken,
    pub(super) handle: DirectoryHandle,
    pub(super) adapter: Arc<Adapter>,
    /// Closed when the caller closes the directory.
    pub(super) progress: watch::Sender<Progress>,
    /// `None` is the end that the caller has sent.
    pub(super) input: Mutex<mpsc::Receiver<Option<Bytes>>>,
    /// Present while the command counts as running.
    pub(super) permit: parking_lot::Mutex<Option<OwnedSemaphorePermit>>,
}

impl CommandContext {
    /// Returns the attributes of `inode` if the caller has the `*_ACCESS` bits in `access`.
    /// A directory's times and link count can be outdated.
    pub async fn check_access(&self, inode: InodeId, access: u16) -> Result<Arc<Inode>> {
        let inode = self.client.get_walk_attributes(inode).await?;
        self.credentials.check_access(&inode.get_access_rules(), access).map(|()| inode)
    }

    /// Another directory that the caller has opened, and so was allowed to reach and read.
    pub async fn resolve_token(&self, token: DirectoryToken) -> anyhow::Result<InodeId> {
        let directory = self.adapter.commands.find_directory(token);
        let directory = directory.context("the paths are on different mounts")?;
        self.check_openable(directory).await?;
        Ok(directory)
    }

    /// The kernel lets root open any directory, even if the certificate squashes it.
    pub(super) async fn check_openable(&self, directory: InodeId) -> Result<()> {
        if self.caller_ids.1 != 0 || !self.client.get_scope().is_root_squashed {
            return Ok(());
        }
        let access = RootAccess::Mode(READ_ACCESS);
        self.client.check_squashed_root(self.credentials.gid, directory, &access).await
    }

    /// Commits this mount's changes in the tree of `watch`, including the stores to mappings.
    pub(super) async fn commit_watched_tree(&self, watch: &WriteWatch) -> Result<()> {
        let commit = self.client.get_trees().commit_tree(watch, self.adapter.begin_write_backs());
        self.run_until_cancelled(commit).await?
    }

    /// Call it before a capture, which reads only committed state.
    pub(super) async fn commit_tree(&self, root: InodeId) -> anyhow::Result<()> {
        let result =
            self.commit_watched_tree(&self.client.get_trees().watch_writes(root, None)).await;
        result.context("cannot save this mount's changes in it")
    }

    pub fn report_progress(&self, completed_count: u64, total_count: Option<u64>) {
        self.progress.send_replace(Progress { completed_count, total_count });
    }

    /// Drops `future` and fails with `EINTR` if the caller closes the channel or dies. Not for the
    /// step that changes a name, since the kernel's caches are dropped when the command ends.
    pub async fn run_until_cancelled<T>(&self, future: impl Future<Output = T>) -> Result<T> {
        match select(pin!(self.progress.closed()), pin!(future)).await {
            Either::Left(_) => Err(Errno::Interrupted.into()),
            Either::Right((output, _)) => Ok(output),
        }
    }

    /// Runs a mutating command to its end. If its caller dies, the rest is an abandoned call, for
    /// which the mount's locks wait for at most the timeout of one mutation. `abandonment` yields if
    /// an unlock notices the death before the channel is closed.
    pub(super) async fn finish_command<T>(
        &self,
        command: impl Future<Output = T>,
        start_time: Instant,
        mut abandonment: oneshot::Receiver<AbandonedChange>,
    ) -> T {
        let mut command = pin!(command);
        let change = tokio::select! {
            biased;
            Ok(change) = &mut abandonment => change,
            () = self.progress.closed() => self.client.begin_abandoned_command(start_time),
            output = &mut command => return output,
        };
        drop(abandonment);
        let timeout = self.client.get_cluster().get_settings().get_mutation_timeout();
        let mut command = pin!(stripefold_client::finish_abandoned_call(command));
        let result = self.client.get_runtime().run_with_timeout(timeout, &mut command).await;
        drop(change);
        match result {
            Ok(output) => output,
            Err(_) => command.await,
        }
    }

    /// The next chunk of the caller's input. Fails with `EINTR` if the caller is gone before its end.
    pub async fn read_input(&self) -> Result<Option<Bytes>> {
        let mut input = self.input.lock().await;
        if let Ok(chunk) = input.try_recv() {
            return Ok(chunk);
        }
        // The producer of the input can need a permit for a command of its own.
        drop(self.permit.lock().take());
        let chunk = input.recv().await.ok_or(Errno::Interrupted)?;
        self.acquire_permit().await.map(|()| chunk)
    }

    /// Waits until the mount can run another command.
    pub(super) async fn acquire_permit(&self) -> Result<()> {
        let permit = self.adapter.commands.command_permits.clone().acquire_owned();
        let permit = self.run_until_cancelled(permit).await?;
        *self.permit.lock() = Some(permit.expect("the semaphore is never closed"));
        Ok(())
    }
}
