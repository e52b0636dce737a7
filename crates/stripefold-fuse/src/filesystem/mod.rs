//! The mapping of FUSE requests to calls of the client.

/// The result of a handler that answers with `$operation`, an expression that can await and use `$adapter`.
macro_rules! respond {
    ($call:expr, |$adapter:ident| $operation:expr) => {{
        let call: crate::dispatch::Call = $call;
        let $adapter = call.adapter.clone();
        Ok(Some(call.create_task(Box::pin(async move { $operation }))))
    }};
}

mod attributes;
mod directories;
mod files;
mod names;
mod routing;
mod xattrs;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use stripefold_client::Client;
use stripefold_platform::BoxFuture;
use stripefold_protocol::InodeId;

use crate::adapter::{Adapter, CallerIds};
use crate::connection::KernelOffer;
use crate::dispatch::Call;
use crate::kernel::{Device, Host};
use crate::mount::MountOptions;
use crate::slow_operations::Opcode;
use crate::wire::{ErrorNumber, INodeNo, InHeader, InitFlags};

/// WRITEBACK_CACHE is absent because the kernel would ignore a size that another mount has changed.
/// ATOMIC_O_TRUNC is absent because `O_RDONLY | O_TRUNC` would truncate a running executable before
/// the kernel checks for `ETXTBSY`. READDIRPLUS_AUTO is absent because a program that lists a whole
/// directory before its first `stat` would get attributes for only the first entries. ASYNC_DIO is
/// absent because concurrent parts of one direct write could reorder an append.
pub const CAPABILITIES: InitFlags = InitFlags::FUSE_POSIX_LOCKS
    .union(InitFlags::FUSE_FLOCK_LOCKS)
    .union(InitFlags::FUSE_DO_READDIRPLUS)
    .union(InitFlags::FUSE_PARALLEL_DIROPS)
    .union(InitFlags::FUSE_CACHE_SYMLINKS)
    .union(InitFlags::FUSE_HANDLE_KILLPRIV_V2)
    .union(InitFlags::FUSE_POSIX_ACL)
    .union(InitFlags::FUSE_DONT_MASK)
    .union(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP)
    .union(InitFlags::FUSE_HAS_SYNCFS);

/// A connection that release 0.2.0 has initialized lacks these, which must not prevent its restart.
const OPTIONAL_CAPABILITIES: InitFlags =
    InitFlags::FUSE_EXPORT_SUPPORT.union(InitFlags::FUSE_AUTO_INVAL_DATA);

/// Kernels with this protocol version drop the cached pages after a direct write. Earlier ones drop
/// them only before it, when a concurrent reader can load the old bytes again.
const COHERENT_DIRECT_IO_VERSION: (u32, u32) = (7, 46);

/// The task that sends the reply, or `None` if the handler has sent it. The caller sends an error.
type HandlerResult = Result<Option<BoxFuture<'static, ()>>, ErrorNumber>;

#[derive(Clone)]
pub struct RequestHandler(pub(crate) Arc<Adapter>);

/// Only for a file that is or gets open. Others can have an alias: see [`Call::inode`].
fn get_file_id(header: &InHeader) -> InodeId {
    InodeId(header.nodeid.0)
}

fn get_caller_ids(header: &InHeader) -> CallerIds {
    (header.pid, header.find_owners())
}

impl RequestHandler {
    /// For a kernel model. The mounted directory is node 1.
    pub fn connect_kernel(client: Client, host: Arc<dyn Host>, device: Arc<dyn Device>) -> Self {
        let adapter = Adapter::start(client, host, &MountOptions::default(), INodeNo::ROOT);
        adapter.invalidator.connect(device);
        Self(adapter)
    }

    /// Call it before the first request. Returns the flags for the reply to INIT.
    pub fn accept_offer(&self, offer: KernelOffer) -> InitFlags {
        self.0.kernel_offer.get_or_init(|| offer);
        self.0.is_direct_io_coherent.store(offer.version >= COHERENT_DIRECT_IO_VERSION, Relaxed);
        let (major, minor) = offer.version;
        tracing::info!(protocol_version = %format_args!("{major}.{minor}"), "connected to the kernel");
        if !offer.flags.contains(InitFlags::FUSE_HAS_EXPIRE_ONLY) {
            self.0.invalidator.shorten_name_timeouts("a kernel before 6.2 cannot expire names");
        }
        let mut flags = (CAPABILITIES | OPTIONAL_CAPABILITIES) & offer.flags;
        if self.0.client.get_scope().is_root_squashed {
            // The kernel would give root a target that another user has read.
            flags.remove(InitFlags::FUSE_CACHE_SYMLINKS);
        }
        flags
    }

    fn begin_call(&self, opcode: Opcode, header: &InHeader) -> Call {
        Call::new(&self.0, opcode, header, self.0.invalidator.to_kernel_id(header.nodeid))
    }

    fn get_inode_id(&self, node: INodeNo) -> InodeId {
        self.0.coherence.get_inode_id(self.0.invalidator.to_kernel_id(node))
    }

    fn send_reply(&self, header: &InHeader, body: Bytes) -> HandlerResult {
        self.0.invalidator.get_device().send_reply(header.unique, Ok(&body));
        Ok(None)
    }

    /// For a handler that changes state and answers at once. No restart comes between the two.
    fn run_immediate_change(
        &self,
        header: &InHeader,
        change: impl FnOnce() -> stripefold_protocol::Result<Bytes>,
    ) -> HandlerResult {
        self.0.invalidator.get_admission().run_admitted(|| self.send_reply(header, change()?))
    }
}
