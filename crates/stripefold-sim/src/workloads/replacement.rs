//! Write-then-rename: a reader always gets one whole version, and never an outdated one.

use parking_lot::Mutex;
use stripefold_client::OpenOptions;
use stripefold_protocol::metadata::{AcknowledgeRevocations, RenameMode, SessionHandle};
use stripefold_protocol::{Errno, Error, InodeId, Result};

use super::{ObjectPool, PooledWorkload, generate_content, generate_length};
use crate::register::Register;
use crate::{Location, SimulatedMount, create_location};

/// The inode under the name, and the length of its content, which is generated from its id.
pub(super) type TargetHistory = Register<Option<(InodeId, usize)>>;

pub(super) struct Replacement {
    root: InodeId,
    staging_directory: InodeId,
    targets: ObjectPool<TargetHistory>,
}

impl Replacement {
    pub async fn new(root: InodeId, mount: &SimulatedMount) -> Result<Self> {
        let staging_directory = mount.make_directory(root, "staging").await?;
        Ok(Self { root, staging_directory, targets: ObjectPool::new() })
    }

    fn get_location(&self, index: usize) -> Location {
        create_location(self.root, format!("target-{index}"))
    }
}

impl PooledWorkload for Replacement {
    type History = TargetHistory;
    const WRITE_PROBABILITY: f64 = 0.25;

    fn get_pool(&self) -> &ObjectPool<TargetHistory> {
        &self.targets
    }

    async fn modify_object(&self, mount: &SimulatedMount) -> Result<()> {
        let world = &mount.world;
        let (index, history) = self.targets.acquire_object(world);
        let directory = *world.choose_item(&[self.root, self.staging_directory]);
        let name = format!("temporary-{index}-{}", world.generate_in_range(0..4));
        let source = create_location(directory, name);
        let max_exponent = if world.generate_bool(0.1) { 23 } else { 16 };
        replace_target(mount, &source, &self.get_location(index), &history, max_exponent).await?;
        self.targets.release_object(index);
        Ok(())
    }

    async fn verify_object(
        &self,
        mount: &SimulatedMount,
        index: usize,
        history: &Mutex<TargetHistory>,
    ) -> Result<()> {
        verify_target(mount, &self.get_location(index), history, 0.02).await
    }
}

/// Writes up to `2^max_exponent` bytes to `source`, and renames it to `target`.
pub(super) async fn replace_target(
    mount: &SimulatedMount,
    source: &Location,
    target: &Location,
    history: &Mutex<TargetHistory>,
    max_exponent: u32,
) -> Result<()> {
    let file = mount.create_file(source).await?;
    let (inode, length) = (file.inode, generate_length(&mount.world, max_exponent));
    mount.client.write(file.handle, 0, &generate_content(inode.0, length)).await?;
    file.close().await?;
    tracing::debug!(%inode, ?target, "replacing target");
    history.lock().begin_write(Some((inode, length)));
    mount.rename(source, target, RenameMode::Replace).await?;
    tracing::debug!(%inode, ?target, "replaced target");
    history.lock().acknowledge_write(mount.world.now());
    Ok(())
}

/// With `delay_probability` the file stays open beyond its retention before it is read.
pub(super) async fn verify_target(
    mount: &SimulatedMount,
    target: &Location,
    history: &Mutex<TargetHistory>,
    delay_probability: f64,
) -> Result<()> {
    let start = mount.world.now();
    let inode = mount.lookup(target).await?;
    let permitted: Vec<_> =
        history.lock().list_permitted_values(start).into_iter().copied().collect();
    let Some(version) = permitted.iter().find(|version| version.map(|v| v.0) == inode) else {
        panic!("[close-to-open] {target:?} is {inode:x?}, expected {permitted:x?}");
    };
    let Some((inode, length)) = *version else { return Ok(()) };
    let retention = mount.client.get_cluster().get_settings().garbage_retention;
    let file = match mount.open_file(inode, OpenOptions::default()).await {
        // The file was replaced and reclaimed between a slow lookup and the open.
        Err(Error::Posix(Errno::Stale | Errno::NotFound))
            if mount.world.now() - start > retention / 2
                && history.lock().get_latest() != version =>
        {
            return Ok(());
        }
        result => result?,
    };
    let session = mount.client.find_session(inode.get_shard());
    // An open file stays readable after it is replaced.
    if mount.world.generate_bool(delay_probability) {
        mount.world.sleep(mount.world.generate_duration(retention / 2..=retention * 2)).await;
        let result = mount.client.get_attributes(inode).await;
        if let (Err(Error::Posix(Errno::Stale)), Some(session)) = (&result, session) {
            let is_alive = is_session_alive(mount, session).await;
            assert!(!is_alive, "[open file] inode {inode} was purged while open in {session:?}");
        }
    }
    let content = mount.read_to_end(&file).await?;
    assert!(
        content == generate_content(inode.0, length),
        "[wrong bytes] inode {inode} has {} bytes that differ from the {length} written",
        content.len()
    );
    Ok(())
}

async fn is_session_alive(mount: &SimulatedMount, session: SessionHandle) -> bool {
    let cluster = mount.client.get_cluster();
    let deadline = cluster.get_runtime().now() + cluster.get_settings().request_timeout;
    let request = AcknowledgeRevocations { session, revocations: Vec::new() };
    cluster.call_leader(session.shard, &request, deadline).await.is_ok()
}
