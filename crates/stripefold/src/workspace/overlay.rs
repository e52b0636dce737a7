//! An overlay of a snapshot that behaves like a clone.

use std::collections::BTreeMap;
use std::ffi::{CString, OsString};
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use rustix::mount::MountFlags;
use stripefold_fuse::commands::{CommandChannel, InspectSnapshot, OpenSnapshot, OverlaySupport};

use super::get_descriptor_path;
use super::job::can_mount;
use super::publication::copy_attributes;

pub struct LowerDirectory {
    pub path: PathBuf,
    /// Keeps the snapshot usable after its deletion.
    channel: CommandChannel,
    is_privileged: bool,
    support: OverlaySupport,
}

fn inspect_snapshot(snapshot: &CommandChannel, command: InspectSnapshot) -> Result<OverlaySupport> {
    CommandChannel::open_directory(&get_descriptor_path(snapshot))?.run_command(&command, drop)
}

impl LowerDirectory {
    pub fn open(snapshot: &Path) -> Result<Self> {
        let (channel, is_privileged) = (CommandChannel::open_directory(snapshot)?, can_mount()?);
        let view =
            channel.run_command(&OpenSnapshot { should_assign_owner: !is_privileged }, drop)?;
        // A container can lack the mount of the read-only connection.
        let view = view.filter(|path| path.exists());
        let is_owner_assigned = !is_privileged && view.is_some();
        let command =
            InspectSnapshot { is_privileged, has_index: is_privileged, is_owner_assigned };
        let path = view.unwrap_or(snapshot.into());
        Ok(Self { path, support: inspect_snapshot(&channel, command)?, channel, is_privileged })
    }

    /// Why this user cannot use an overlay of it.
    pub fn get_conflict(&self) -> Option<&str> {
        match &self.support {
            OverlaySupport::Supported { .. } => None,
            OverlaySupport::Unsupported { reason } => Some(reason),
        }
    }

    /// The files at a snapshot's ordinary path disappear after its deletion.
    pub fn check_not_deleted(&self) -> Result<()> {
        let result = self.path.metadata().map(drop);
        result.with_context(|| format!("snapshot {:?} was deleted or is unreachable", self.path))
    }

    /// Creates the directories `upper` and `work`.
    pub fn mount_overlay(&self, upper: &Path, work: &Path, mountpoint: &Path) -> Result<()> {
        let create_directory = |path| fs::create_dir(path).and_then(|()| File::open(path));
        let layers = [File::open(&self.path)?, create_directory(upper)?, create_directory(work)?];
        // The overlay's root has the attributes of the upper directory.
        copy_attributes(&layers[0], &layers[1])?;
        let [lower, upper, work] = layers.each_ref().map(get_descriptor_path);
        // Without `volatile`, the unmount would sync the whole local file system.
        let options = format!(
            "lowerdir={},upperdir={},workdir={},volatile,xino=on,{}",
            lower.display(),
            upper.display(),
            work.display(),
            if self.is_privileged { "redirect_dir=on,index=on" } else { "userxattr,index=off" }
        );
        let lower_flags = rustix::fs::fstatvfs(&layers[0])?.f_flag.bits() as u32;
        let flags = MountFlags::from_bits_retain(lower_flags)
            & (MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOEXEC);
        rustix::mount::mount("workspace", mountpoint, "overlay", flags, &*CString::new(options)?)
            .context("the kernel has refused an overlay on this local file system")?;
        // The kernel silently mounts without an index if a layer has no file handles.
        if self.is_privileged && !work.join("index").try_exists()? {
            let command =
                InspectSnapshot { is_privileged: true, has_index: false, is_owner_assigned: false };
            return copy_up_hard_links(mountpoint, &inspect_snapshot(&self.channel, command)?);
        }
        copy_up_hard_links(mountpoint, &self.support)
    }
}

/// Without an index, a write would copy up one name of a file, and its other names would miss it.
fn copy_up_hard_links(root: &Path, support: &OverlaySupport) -> Result<()> {
    let hard_links = match support {
        OverlaySupport::Supported { hard_links } => hard_links,
        OverlaySupport::Unsupported { reason } => bail!("an overlay would be wrong: {reason}"),
    };
    let mut directory_mtimes = BTreeMap::new();
    for path in hard_links.iter().flatten() {
        let directory = root.join(path).with_file_name("");
        let mtime = directory.metadata()?.modified()?;
        directory_mtimes.insert(directory, mtime);
    }
    for (first_path, other_paths) in hard_links.iter().filter_map(|paths| paths.split_first()) {
        let relink_name = |path: &OsString| {
            fs::remove_file(root.join(path))?;
            fs::hard_link(root.join(first_path), root.join(path))
        };
        let result = other_paths.iter().try_for_each(relink_name);
        result.with_context(|| format!("cannot copy up the hard links of {first_path:?}"))?;
    }
    for (directory, mtime) in directory_mtimes {
        File::open(directory)?.set_modified(mtime)?;
    }
    Ok(())
}
