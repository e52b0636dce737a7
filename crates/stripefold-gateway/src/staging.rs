//! The directory in the root that holds multipart uploads, and the second name that a file has for a
//! moment before it replaces another. Each gateway removes the entries that have been abandoned.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use s3s::S3ErrorCode;
use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{UPLOAD_DIRECTORY_NAMES, is_private_mode};
use stripefold_protocol::{Errno, FileKind, Inode, InodeId, NOBODY_ID, Name};

use crate::error::{Error, Result, allow_absent};
use crate::record::Record;
use crate::tree::Tree;

pub const PRIVATE_DIRECTORY_MODE: u16 = 0o700;
/// Holds the [`IdleTime`] of an entry, so that it outlasts the restart of a gateway.
const IDLE_TIME_XATTR: &str = "user.stripefold.idle";
const STAGED_NAME_LENGTH: usize = 48;
const MIN_SWEEP_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SWEEP_INTERVAL: Duration = Duration::from_secs(3600);

pub struct Staging {
    /// Acts as the gateway, not as a key's user.
    pub tree: Tree,
    pub directory: Arc<Inode>,
}

/// Starts with the time, so that the names sort by age.
pub fn generate_staged_name() -> String {
    let time = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
    format!("{:016x}{:032x}", time.as_micros(), rand::random::<u128>())
}

fn is_staged_name(name: &Name) -> bool {
    name.as_bytes().len() == STAGED_NAME_LENGTH && name.as_bytes().iter().all(u8::is_ascii_hexdigit)
}

/// For how long gateways have seen an entry unchanged, by their monotonic clocks.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct IdleTime {
    /// The sum of the inode ids of the parts, which each new or replaced part changes.
    fingerprint: u64,
    duration: Duration,
}

/// The idle time that each entry had at the instant at which this gateway first saw that fingerprint.
type Observations = HashMap<InodeId, (IdleTime, Instant)>;

impl Staging {
    pub async fn find(tree: &Tree) -> Result<Option<Self>> {
        Ok(Self::locate_directory(tree).await?.ok())
    }

    /// Returns the name to create if there is none. Gateways with and without `--squash-root` act as
    /// different users, so each kind has its own directory.
    async fn locate_directory(tree: &Tree) -> Result<std::result::Result<Self, &'static str>> {
        let tree = tree.to_gateway_user();
        let (root, uid, mut free_name) = (tree.get_root().await?.inode, tree.user.uid, None);
        let create_error = |name| {
            let message = format!("{name} must be a directory that only user {uid} can access");
            Error::new(S3ErrorCode::InternalError, message)
        };
        for name in UPLOAD_DIRECTORY_NAMES {
            let Some(directory) = tree.find_any_child(&root, &Name::new(name.as_bytes())?).await?
            else {
                free_name.get_or_insert(name);
                continue;
            };
            // Another user could read or replace all uploads, and can have renamed any directory to this name.
            let is_private =
                directory.kind == FileKind::Directory && is_private_mode(directory.mode);
            if is_private && directory.uid == uid {
                return Ok(Ok(Self { tree, directory }));
            } else if free_name.is_none()
                && !(is_private && [0, NOBODY_ID].contains(&directory.uid))
            {
                return Err(create_error(name));
            }
        }
        free_name.map(Err).ok_or_else(|| create_error(UPLOAD_DIRECTORY_NAMES[1]))
    }

    pub async fn find_or_create(tree: &Tree) -> Result<Self> {
        loop {
            let free_name = match Self::locate_directory(tree).await? {
                Ok(staging) => return Ok(staging),
                Err(name) => name,
            };
            let (root, name) = (tree.get_root().await?.inode, Name::new(free_name.as_bytes())?);
            match tree
                .to_gateway_user()
                .create_directory(&root, &name, PRIVATE_DIRECTORY_MODE)
                .await
            {
                Err(error) if error.has_errno(&[Errno::Exists]) => {}
                Err(error) if error.has_errno(&[Errno::AccessDenied]) => {
                    let message =
                        format!("the gateway's certificate cannot create {free_name} in the root");
                    return Err(Error::new(S3ErrorCode::InternalError, message));
                }
                result => drop(result?),
            }
        }
    }

    pub async fn list_names(&self) -> Result<Vec<Name>> {
        let mut names = Vec::new();
        self.tree.scan_directory(&self.directory, |entry| names.push(entry.name)).await?;
        Ok(names)
    }

    pub async fn remove_entry(&self, name: &Name) -> Result<()> {
        allow_absent(self.tree.remove_tree(&self.directory, name).await).map(drop)
    }

    /// `previous` is of the last sweep, and `current` of this one.
    async fn remove_if_abandoned(
        &self,
        name: &Name,
        timeout: Duration,
        (previous, current): (&Observations, &mut Observations),
    ) -> Result<()> {
        let (tree, start_time) = (&self.tree, Instant::now());
        let Some(inode) = tree.find_child(&self.directory, name).await? else { return Ok(()) };
        let (inode, mut fingerprint) = (tree.get_inode(inode.id).await?, 0u64);
        if inode.kind == FileKind::Directory {
            tree.scan_directory(&inode, |part| {
                fingerprint = fingerprint.wrapping_add(part.entry.inode.0)
            })
            .await?;
            // An upload has its record before it has a part.
            if fingerprint != 0 && Record::load(tree, &inode).await?.target.is_none() {
                return Ok(());
            }
        }
        let is_current = |idle: &IdleTime| idle.fingerprint == fingerprint;
        let (idle, first_time) = match previous.get(&inode.id).filter(|(idle, _)| is_current(idle))
        {
            Some(observation) => *observation,
            None => {
                let json = tree.find_xattr(&inode, IDLE_TIME_XATTR).await?.unwrap_or_default();
                let stored = serde_json::from_slice(&json).ok().filter(is_current);
                (
                    stored.unwrap_or(IdleTime { fingerprint, duration: Duration::ZERO }),
                    Instant::now(),
                )
            }
        };
        current.insert(inode.id, (idle, first_time));
        let duration =
            idle.duration.saturating_add(start_time.saturating_duration_since(first_time));
        if duration > timeout {
            self.remove_entry(name).await?;
            metrics::counter!("stripefold_gateway_abandoned_uploads_total").increment(1);
        } else if duration > idle.duration {
            let json = serde_json::json!(IdleTime { fingerprint, duration }).to_string();
            tree.set_xattr(inode.id, IDLE_TIME_XATTR, json.as_bytes()).await?;
        }
        Ok(())
    }
}

async fn sweep_staging(
    tree: &Tree,
    timeout: Duration,
    observations: &mut Observations,
) -> Result<()> {
    let Some(staging) = Staging::find(tree).await? else { return Ok(()) };
    let (names, mut result) = (staging.list_names().await?, Ok(()));
    let previous = std::mem::take(observations);
    for name in names.iter().filter(|name| is_staged_name(name)) {
        let removal = staging.remove_if_abandoned(name, timeout, (&previous, observations));
        result = result.and(allow_absent(removal.await).map(drop));
    }
    result
}

/// Removes each entry that has not changed for `timeout`. No wall clock decides that. Never returns.
pub async fn remove_abandoned_uploads(tree: Tree, timeout: Duration) {
    let mut observations = Observations::new();
    loop {
        if let Err(error) = sweep_staging(&tree, timeout, &mut observations).await {
            tracing::warn!(?error, "cannot remove abandoned uploads");
        }
        tokio::time::sleep((timeout / 4).clamp(MIN_SWEEP_INTERVAL, MAX_SWEEP_INTERVAL)).await;
    }
}
