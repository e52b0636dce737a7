//! Overwrites, appends, copies, truncates and holes, compared with a model (promises 1 to 3).

use std::time::Duration;

use parking_lot::Mutex;
use stripefold_client::{AllocateMode, OpenOptions};
use stripefold_protocol::metadata::AttributeChanges;
use stripefold_protocol::{FileKind, InodeId, Result};

use super::{ObjectPool, PooledWorkload, generate_content, generate_length};
use crate::register::Register;
use crate::{Location, OpenHandle, SimulatedMount, create_location};

const MAX_LENGTH_EXPONENT: u32 = 16;

/// `None` before the file is created.
pub(super) type FileHistory = Register<Option<Vec<u8>>>;

pub(super) struct Files {
    root: InodeId,
    files: ObjectPool<FileHistory>,
}

fn clone_latest_content(history: &Mutex<FileHistory>) -> Option<Vec<u8>> {
    history.lock().get_latest().clone()
}

impl Files {
    pub fn new(root: InodeId) -> Self {
        Self { root, files: ObjectPool::new() }
    }

    fn get_location(&self, index: usize) -> Location {
        create_location(self.root, format!("file-{index}"))
    }

    async fn open_or_create(
        &self,
        mount: &SimulatedMount,
        index: usize,
        history: &Mutex<FileHistory>,
    ) -> Result<OpenHandle> {
        let location = self.get_location(index);
        if history.lock().get_latest().is_none() {
            history.lock().begin_write(Some(Vec::new()));
            return mount.create_file(&location).await;
        }
        let inode = mount.lookup(&location).await?;
        let inode = inode.unwrap_or_else(|| panic!("[close-to-open] file-{index} is absent"));
        let should_truncate = mount.world.generate_bool(0.1);
        if should_truncate {
            history.lock().begin_write(Some(Vec::new()));
        }
        mount.open_file(inode, OpenOptions { is_writable: true, should_truncate }).await
    }
}

impl PooledWorkload for Files {
    type History = FileHistory;
    const WRITE_PROBABILITY: f64 = 0.4;

    fn get_pool(&self) -> &ObjectPool<FileHistory> {
        &self.files
    }

    async fn modify_object(&self, mount: &SimulatedMount) -> Result<()> {
        let world = &mount.world;
        let (index, history) = self.files.acquire_object(world);
        let file = self.open_or_create(mount, index, &history).await?;
        for _ in 0..world.generate_in_range(1..6) {
            match world.generate_in_range(0..20) {
                0 | 1 => {
                    mount.client.fsync(file.handle).await?;
                    history.lock().acknowledge_write(world.now());
                }
                2 | 3 => {
                    let content = mount.read_to_end(&file).await?;
                    let expected = history.lock();
                    check_content(file.inode, &content, &[expected.get_latest()]);
                }
                4 => {
                    world
                        .sleep(world.generate_duration(Duration::ZERO..=Duration::from_secs(2)))
                        .await
                }
                _ => change_content(mount, self.root, &file, &history).await?,
            }
        }
        let inode = file.inode;
        file.close().await?;
        tracing::debug!(%inode, "closed");
        history.lock().acknowledge_write(world.now());
        self.files.release_object(index);
        Ok(())
    }

    async fn verify_object(
        &self,
        mount: &SimulatedMount,
        index: usize,
        history: &Mutex<FileHistory>,
    ) -> Result<()> {
        let start = mount.world.now();
        if let Some(inode) = mount.lookup(&self.get_location(index)).await? {
            let size = mount.get_attributes(inode).await?.size as usize;
            check_length(inode, size, &history.lock().list_permitted_values(start));
            let content = mount.read_file(inode).await?;
            check_content(inode, &content, &history.lock().list_permitted_values(start));
        } else {
            let may_be_absent = history.lock().list_permitted_values(start).contains(&&None);
            assert!(may_be_absent, "[close-to-open] file-{index} is absent");
        }
        Ok(())
    }
}

async fn change_content(
    mount: &SimulatedMount,
    root: InodeId,
    file: &OpenHandle,
    history: &Mutex<FileHistory>,
) -> Result<()> {
    let (world, client) = (&mount.world, &mount.client);
    let mut content = clone_latest_content(history).unwrap_or_default();
    let offset = world.generate_in_range(0..=(content.len() + 2000).min(1 << MAX_LENGTH_EXPONENT));
    let length = generate_length(world, MAX_LENGTH_EXPONENT);
    let data = generate_content(world.generate_in_range(0..u64::MAX), length);
    let (inode, size) = (file.inode, content.len());
    match world.generate_in_range(0..10) {
        0 => {
            tracing::debug!(%inode, size = offset, "truncate");
            content.resize(offset, 0);
            history.lock().begin_write(Some(content));
            let changes = AttributeChanges::default();
            client.set_attributes(inode, Some(offset as u64), changes).await.map(drop)
        }
        1 => {
            tracing::debug!(%inode, offset, length, "punch hole");
            content[offset.min(size)..(offset + length).min(size)].fill(0);
            history.lock().begin_write(Some(content));
            client
                .allocate(file.handle, offset as u64, length as u64, AllocateMode::PunchHole)
                .await
        }
        2 | 3 => {
            tracing::debug!(%inode, size, length, "append");
            content.extend_from_slice(&data);
            history.lock().begin_write(Some(content));
            client.append(file.handle, &data).await
        }
        choice => {
            tracing::debug!(%inode, offset, length, "write");
            content.resize(size.max(offset + length), 0);
            content[offset..offset + length].copy_from_slice(&data);
            history.lock().begin_write(Some(content));
            match choice {
                4 => copy_content(mount, root, (file, offset as u64), &data).await,
                _ => client.write(file.handle, offset as u64, &data).await,
            }
        }
    }
}

/// Writes `data` through a file that is deleted afterwards, and is often in another shard.
async fn copy_content(
    mount: &SimulatedMount,
    root: InodeId,
    (target, offset): (&OpenHandle, u64),
    data: &[u8],
) -> Result<()> {
    let (world, client) = (&mount.world, &mount.client);
    let name = format!("source-{}", world.generate_in_range(0..u64::MAX));
    let location = create_location(*world.choose_item(&[root, InodeId::ROOT]), name);
    let (source, source_offset) =
        (mount.create_file(&location).await?, world.generate_in_range(0..100));
    client.write(source.handle, source_offset, data).await?;
    let mut length = 0;
    while length < data.len() as u64 {
        let source = (source.handle, source_offset + length);
        let part_length =
            client.copy_range(source, (target.handle, offset + length), u64::MAX).await?;
        assert!(part_length > 0, "[wrong bytes] a copy has ended at {length} of {}", data.len());
        length += part_length;
    }
    source.close().await?;
    mount.remove_without_sync(&location, FileKind::Regular).await?;
    mount.save_names(location.0).await
}

/// Returns the lengths of `versions`.
fn check_length(inode: InodeId, length: usize, versions: &[&Option<Vec<u8>>]) -> Vec<usize> {
    let lengths: Vec<_> = versions.iter().copied().flatten().map(Vec::len).collect();
    assert!(
        lengths.iter().any(|l| *l <= length) && lengths.iter().any(|l| *l >= length),
        "[close-to-open] inode {inode} has length {length}, expected {lengths:?}"
    );
    lengths
}

/// A read that overlaps writes can mix their ranges, but each byte comes from one of `versions`.
pub(super) fn check_content(inode: InodeId, content: &[u8], versions: &[&Option<Vec<u8>>]) {
    let (length, lengths) = (content.len(), check_length(inode, content.len(), versions));
    let versions: Vec<&[u8]> = versions.iter().filter_map(|version| version.as_deref()).collect();
    if versions.contains(&content) {
        return;
    }
    for (offset, byte) in content.iter().enumerate() {
        assert!(
            versions.iter().any(|version| version.get(offset).unwrap_or(&0) == byte),
            "[wrong bytes] inode {inode} has {byte:#x} at offset {offset} of {length}, which is in \
             none of the permitted versions, of lengths {lengths:?}"
        );
    }
}
