//! `stripefold admin inspect`: a file's attributes, extents and fragments.

use std::fs::Metadata;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, stream};
use stripefold_client::decode_inode_number;
use stripefold_protocol::metadata::Lookup;
use stripefold_protocol::{
    CacheId, ClusterId, Extent, ExtentData, FileKind, Inode, InodeId, Name, get_entry_shard,
};

use super::call_leader;
use super::reader::ClusterReader;
use crate::config::{CLUSTER_FILE_NAME, ClusterFile};
use crate::status::format_lowercase;

const CONCURRENT_EXTENT_COUNT: usize = 16;

pub async fn inspect_path(reader: &ClusterReader<'_>, path: &Path) -> Result<()> {
    let inode =
        resolve_path(reader, path, true).await.with_context(|| format!("cannot find {path:?}"))?;
    let Inode { id, size, mode, uid, gid, link_count, .. } = inode;
    print_line!(
        "inode {id} in shard {}: {}, {size} bytes",
        id.get_shard(),
        format_lowercase(inode.kind)
    );
    print_line!("mode {mode:04o}, owner {uid}:{gid}, link count {link_count}");
    match inode.kind {
        FileKind::Directory if !inode.partitions.is_empty() => {
            print_line!("split over {} shards", inode.partitions.len());
        }
        FileKind::Symlink => print_line!("target \"{}\"", inode.symlink_target.escape_ascii()),
        FileKind::Regular => {
            let print_extents = async |extents: &[Extent]| {
                let texts = stream::iter(extents).map(|extent| describe_extent(reader, extent));
                let mut texts = texts.buffered(CONCURRENT_EXTENT_COUNT);
                while let Some(text) = texts.next().await {
                    print_line!("{}", text?);
                }
                anyhow::Ok(())
            };
            reader.visit_extents(&inode, print_extents).await?;
        }
        _ => {}
    }
    Ok(())
}

async fn describe_extent(reader: &ClusterReader<'_>, extent: &Extent) -> Result<String> {
    let range = format!("bytes {}..{}", extent.offset, extent.get_end());
    let ExtentData::Stripe { stripe, offset, .. } = &extent.data else {
        return Ok(format!("{range}: inline"));
    };
    let mut text = format!(
        "{range}: stripe {} from offset {offset}, code {}+{}, placement group {}",
        stripe.id, stripe.data_count, stripe.parity_count, stripe.group
    );
    if let Some(length) = stripe.id.find_compressed_length() {
        text += &format!(", {} bytes compressed to {length}", stripe.length);
    }
    let (report, map) = (reader.check_stripe(stripe).await?, reader.cluster.get_map());
    for (index, fragment) in report.fragments.iter().enumerate() {
        let kind = if index < stripe.data_count.into() { "data" } else { "parity" };
        let (slot, state) = (fragment.slot, format_lowercase(fragment.state));
        let name = map.nodes.get(&fragment.node).map_or("an unknown node", |node| &node.name);
        text += &format!("\n  {kind} fragment {index} in slot {slot} on {name}: {state}");
    }
    Ok(text)
}

/// The source of the Stripefold mount that has the file with `metadata`.
pub fn find_mount_source(metadata: &Metadata) -> Option<String> {
    let device =
        format!("{}:{}", rustix::fs::major(metadata.dev()), rustix::fs::minor(metadata.dev()));
    let mounts = std::fs::read("/proc/self/mountinfo").ok()?;
    let mounts = String::from_utf8_lossy(&mounts);
    let mount = mounts.lines().find(|line| line.split(' ').nth(2) == Some(&device))?;
    let mut fields = mount.split_once(" - fuse")?.1.split(' ');
    let (file_system_type, source) = (fields.next()?, fields.next()?);
    file_system_type.contains(".stripefold").then(|| source.to_owned())
}

/// The inode number of `path` if it is on a mount of this cluster.
fn find_mounted_inode(path: &Path, cluster_id: ClusterId) -> Option<u64> {
    let metadata = path.symlink_metadata().ok()?;
    let source = &*find_mount_source(&metadata)?;
    // `mount -t stripefold` names the configuration directory instead of the cluster.
    let file = ClusterFile::read(&Path::new(source).join(CLUSTER_FILE_NAME));
    let source = file.as_ref().map_or(source, |file| file.cluster_id.trim());
    source.eq_ignore_ascii_case(&cluster_id.to_string()).then_some(metadata.ino())
}

/// With `is_relative_from_root`, a relative path that is not on a mount starts at the root.
pub async fn resolve_path(
    reader: &ClusterReader<'_>,
    path: &Path,
    is_relative_from_root: bool,
) -> Result<Inode> {
    let get_inode = async |id| reader.get_inode(id).await?.context("the file was deleted");
    let find_inode = |path: &Path| find_mounted_inode(path, reader.cluster.get_config().cluster_id);
    let absolute_path;
    let (start, path) = match find_inode(path).map(decode_inode_number) {
        Some(Some(id)) => return get_inode(id).await,
        // Only the number of an ancestor shows an id.
        Some(None) => {
            absolute_path = match path.file_name() {
                Some(name) => path.with_file_name(".").canonicalize()?.join(name),
                None => path.canonicalize()?,
            };
            let mut ancestors =
                absolute_path.ancestors().map_while(|path| Some((find_inode(path)?, path)));
            let (id, ancestor) = (ancestors.find_map(|(number, path)| Some((decode_inode_number(number)?, path))))
                .context("no inode number above it shows an id; give the path from the root of the file system")?;
            (Some(id), absolute_path.strip_prefix(ancestor)?)
        }
        None => (None, path),
    };
    // A mount with `--source` is not recognized, and there `.` would mean the whole file system.
    ensure!(
        is_relative_from_root || path.is_absolute() || start.is_some(),
        "a relative path must be on a mount of this cluster that was started without --source; \
         give the path from the root of the file system, starting with /"
    );
    let mut inode = get_inode(start.unwrap_or(InodeId::ROOT)).await?;
    for component in path.components() {
        if inode.kind != FileKind::Directory {
            bail!("the component before {:?} is not a directory", component.as_os_str());
        }
        inode = match component {
            Component::Normal(name) => {
                let (directory, name) = (inode.id, Name::new(name.as_bytes())?);
                let shard = get_entry_shard(directory, &inode.partitions, &name);
                let request = Lookup {
                    shard,
                    directory,
                    name,
                    cache: CacheId::default(),
                    is_prefetch: false,
                };
                let found = call_leader(reader.cluster, shard, &request).await?.value;
                get_inode(
                    found.with_context(|| format!("no entry {:?}", request.name))?.entry.inode,
                )
                .await?
            }
            Component::ParentDir => get_inode(inode.parent).await?,
            _ => inode,
        };
    }
    Ok(inode)
}
