//! Mounts and removes the overlay of a caller who lacks the privileges for that.

use std::fs::File;
use std::os::fd::OwnedFd;

use anyhow::{Context, Result, ensure};
use futures::channel::oneshot;
use serde::{Deserialize, Serialize};
use stripefold_protocol::Timestamp;

use super::inspection::{change_overlay_count, inspect_layer};
use super::{CommandContext, MountCommand};
use crate::overlays::{SocketName, mount_private_overlay, remove_private_layers, serve_directory};

/// Mounts an overlay of the command's directory, with the owners that the caller's clone would have. Its
/// layers are in the directory that the caller lends at the socket, which also receives the mount.
/// The view then counts as used until [`super::ReleaseLayer`].
#[derive(Serialize, Deserialize)]
pub struct MountOverlay(pub SocketName);

impl MountCommand for MountOverlay {
    /// No ctime in the directory is later.
    type Reply = Timestamp;
    const NAME: &'static str = "mount-overlay";
    const IS_MUTATING: bool = false;

    async fn execute(self, context: &CommandContext) -> Result<Timestamp> {
        let CommandContext { credentials, directory, adapter, .. } = context;
        check_privileges(context)?;
        let newest_ctime = inspect_layer(context).await?;
        let view = adapter.snapshots.open_view(*directory, credentials, true).await?;
        let view = view.context("no snapshot connection serves it for this user")?;
        let user = credentials.clone();
        run_in_directory(context, self.0, move |workspace| {
            mount_private_overlay(&File::open(view)?, workspace, &user).map(Some)
        })
        .await?;
        change_overlay_count(context, 1);
        Ok(newest_ctime)
    }
}

/// Removes what [`MountOverlay`] has created for this user in the directory that it lends at the socket.
#[derive(Serialize, Deserialize)]
pub struct RemoveOverlayLayers(pub SocketName);

impl MountCommand for RemoveOverlayLayers {
    type Reply = ();
    const NAME: &'static str = "remove-overlay-layers";
    const IS_MUTATING: bool = false;

    async fn execute(self, context: &CommandContext) -> Result<()> {
        check_privileges(context)?;
        let uid = context.credentials.uid;
        let remove_layers =
            move |workspace: &File| remove_private_layers(workspace, uid).map(|()| None);
        run_in_directory(context, self.0, remove_layers).await
    }
}

fn check_privileges(context: &CommandContext) -> Result<()> {
    ensure!(rustix::process::geteuid().is_root(), "the mount does not run as root");
    // Such a caller could reach the layers, or keep other users' ownership in them.
    ensure!(
        context.caller_ids.1 != 0 && context.credentials.capabilities == 0,
        "root, or a user with any capability, needs CAP_SYS_ADMIN for an overlay"
    );
    Ok(())
}

/// The caller decides how long it takes, so it does not occupy a thread of the runtime.
async fn run_in_directory(
    context: &CommandContext,
    socket: SocketName,
    action: impl FnOnce(&File) -> Result<Option<OwnedFd>> + Send + 'static,
) -> Result<()> {
    let (uid, (sender, receiver)) = (context.credentials.uid, oneshot::channel());
    let thread = std::thread::Builder::new().name("overlay".into());
    thread.spawn(move || sender.send(serve_directory(socket, uid, action)))?;
    receiver.await?
}
