//! The directory in the root that holds multipart uploads, and the second name that a file has for a
//! moment before it replaces another. Each gateway removes the entries that have been abandoned.

use std::sync::Arc;
use std::time::Duration;

use s3s::S3ErrorCode;
use stripefold_protocol::{Errno, FileKind, Inode, Name};

use crate::error::{Error, Result, allow_absent};
use crate::record::to_system_time;
use crate::tree::Tree;

pub const STAGING_NAME: &str = ".stripefold-uploads";
pub const PRIVATE_DIRECTORY_MODE: u16 = 0o700;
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

impl Staging {
    pub async fn find(tree: &Tree) -> Result<Option<Self>> {
        let (tree, name) = (tree.to_gateway_user(), Name::new(STAGING_NAME.as_bytes())?);
        let root = tree.get_root().await?.inode;
        let Some(directory) = tree.find_any_child(&root, &name).await? else { return Ok(None) };
        // Another owner could read and replace the uploads of all users.
        if directory.kind != FileKind::Directory
            || directory.uid != tree.user.uid
            || directory.mode & 0o022 != 0
        {
            let message = format!(
                "{STAGING_NAME} must be a directory that only user {} can write",
                tree.user.uid
            );
            return Err(Error::new(S3ErrorCode::InternalError, message));
        }
        Ok(Some(Self { tree, directory }))
    }

    pub async fn find_or_create(tree: &Tree) -> Result<Self> {
        loop {
            if let Some(staging) = Self::find(tree).await? {
                return Ok(staging);
            }
            let (root, name) = (tree.get_root().await?.inode, Name::new(STAGING_NAME.as_bytes())?);
            match tree
                .to_gateway_user()
                .create_directory(&root, &name, PRIVATE_DIRECTORY_MODE)
                .await
            {
                Err(error) if error.has_errno(&[Errno::Exists]) => {}
                Err(error) if error.has_errno(&[Errno::AccessDenied]) => {
                    let message = format!(
                        "the gateway's certificate cannot create {STAGING_NAME} in the root"
                    );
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

    async fn remove_if_abandoned(&self, name: &Name, timeout: Duration) -> Result<()> {
        let Some(inode) = self.tree.find_child(&self.directory, name).await? else { return Ok(()) };
        // Each new part changes the ctime of its upload's directory. The conversion drops up to 1 s.
        let change_time =
            to_system_time(self.tree.get_inode(inode.id).await?.ctime) + Duration::from_secs(1);
        if change_time.elapsed().is_ok_and(|age| age > timeout) {
            self.remove_entry(name).await?;
            metrics::counter!("stripefold_gateway_abandoned_uploads_total").increment(1);
        }
        Ok(())
    }
}

async fn sweep_staging(tree: &Tree, timeout: Duration) -> Result<()> {
    let Some(staging) = Staging::find(tree).await? else { return Ok(()) };
    let mut result = Ok(());
    for name in staging.list_names().await? {
        result =
            result.and(allow_absent(staging.remove_if_abandoned(&name, timeout).await).map(drop));
    }
    result
}

/// Removes each entry that has not changed for `timeout`. Never returns.
pub async fn remove_abandoned_uploads(tree: Tree, timeout: Duration) {
    loop {
        if let Err(error) = sweep_staging(&tree, timeout).await {
            tracing::warn!(?error, "cannot remove abandoned uploads");
        }
        tokio::time::sleep((timeout / 4).clamp(MIN_SWEEP_INTERVAL, MAX_SWEEP_INTERVAL)).await;
    }
}
