//! Workloads that make system calls in the kernel model, and so run the production FUSE adapter.

mod files;
mod jobs;
mod names;
mod shared_files;

use std::sync::Arc;

use futures::channel::oneshot;
use stripefold_platform::BoxFuture;
use stripefold_protocol::Result;
use tokio::sync::RwLock;

pub(super) use self::files::KernelFiles;
pub use self::jobs::KernelJobs;
pub use self::names::KernelNames;
use super::Workload;
use crate::SimulatedMount;
use crate::kernel::Thread;

pub(super) trait KernelWorkload: Send + Sync + Sized + 'static {
    fn run_step(&self, thread: &Thread) -> impl Future<Output = Result<()>> + Send;
    fn verify_state(&self, thread: &Thread) -> impl Future<Output = Result<()>> + Send;

    fn into_workload(self) -> Arc<dyn Workload> {
        Arc::new(Programs(Arc::new(RwLock::new(self))))
    }
}

/// Runs each step outside the mount's process, so that it is neither paused nor dropped. Each running
/// step holds the lock shared.
struct Programs<W>(Arc<RwLock<W>>);

impl<W: KernelWorkload> Workload for Programs<W> {
    fn run_step<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        let (workload, thread) = (self.0.clone(), Thread::new(mount.get_kernel()));
        let (sender, receiver) = oneshot::channel();
        mount.world.get_runtime().spawn(async move {
            thread.kernel.reclaim_memory(0.05);
            drop(sender.send(workload.read().await.run_step(&thread).await));
        });
        Box::pin(async { receiver.await.expect("the step runs to its end") })
    }

    fn verify_state<'a>(&'a self, mount: &'a SimulatedMount) -> BoxFuture<'a, Result<()>> {
        let thread = Thread::new(mount.get_kernel());
        Box::pin(async move { self.0.write().await.verify_state(&thread).await })
    }
}
