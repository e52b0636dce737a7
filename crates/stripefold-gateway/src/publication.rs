//! Gives a durable file without a name its name, in one atomic step.

use std::sync::Arc;

use s3s::{S3Error, S3ErrorCode};
use stripefold_protocol::{Acl, Errno, FileKind, Inode, Name};

use crate::conditions::Conditions;
use crate::error::{Error, Result};
use crate::files::OpenFile;
use crate::staging::{Staging, generate_staged_name};
use crate::tree::Tree;
use crate::upload::{check_target, restrict_mode};

const MAX_PUBLISH_ATTEMPTS: usize = 48;

pub enum Parent {
    /// Each attempt resolves it, and creates its absent directories.
    Path(Vec<Name>),
    Directory(Arc<Inode>),
}

pub struct Publication {
    pub tree: Tree,
    pub file: OpenFile,
    pub parent: Parent,
    pub name: Name,
    pub conditions: Conditions,
    /// The directory of a multipart upload. The file is renamed out of it, so the removal of that
    /// directory and the publication are ordered, and the publication fails if it is the later one.
    pub source: Option<Staging>,
}

/// The temporary name from which a file is renamed.
type StagedName = (Staging, Name);

fn get_acl(inode: &Inode) -> Acl {
    inode.security.find_access_acl(inode.mode).unwrap_or_else(|| Acl::from_mode(inode.mode))
}

impl Publication {
    /// Returns true if it has replaced another file. It continues if its future is dropped, since a
    /// disconnect would otherwise leave the staged name.
    pub async fn publish_file(mut self) -> Result<bool> {
        let task = tokio::spawn(async move {
            let mut staged = None;
            let result = self.repeat_attempts(&mut staged).await;
            if let Some((staging, name)) = staged.filter(|_| result.is_err()) {
                staging.remove_entry(&name).await?;
            }
            result
        });
        task.await.map_err(S3Error::internal_error)?
    }

    async fn repeat_attempts(&mut self, staged: &mut Option<StagedName>) -> Result<bool> {
        if let Some(source) = self.source.take() {
            *staged = Some(self.stage_file(source).await?);
        }
        for _ in 0..MAX_PUBLISH_ATTEMPTS {
            let directory = match &self.parent {
                Parent::Directory(directory) => directory.clone(),
                Parent::Path(names) => match self.tree.create_directories(names).await {
                    Err(error) if error.has_errno(&[Errno::Stale]) => continue,
                    result => result?,
                },
            };
            let races = [Errno::Exists, Errno::NotFound, Errno::Stale, Errno::WouldBlock];
            match self.attempt_publication(&directory, staged).await {
                Err(error) if error.has_errno(&races) => {}
                result => return result,
            }
            // A lease can outlast the change for which the shard has just refused the attempt.
            self.tree.refresh_name(&directory, &self.name).await?;
        }
        let message = "the name is being changed concurrently; repeat the request";
        Err(Error::new(S3ErrorCode::SlowDown, message))
    }

    async fn attempt_publication(
        &mut self,
        directory: &Inode,
        staged: &mut Option<StagedName>,
    ) -> Result<bool> {
        let previous = check_target(&self.tree, directory, &self.name, &self.conditions).await?;
        if let Some(previous) = &previous {
            self.restrict_access(previous).await?;
        }
        let (staging, staged_name) = match staged {
            Some(staged) => staged,
            None if previous.is_none() => {
                self.tree.link_file(self.file.inode.id, directory, &self.name).await?;
                return Ok(false);
            }
            None => {
                staged.insert(self.stage_file(Staging::find_or_create(&self.tree).await?).await?)
            }
        };
        let (source, target) = ((staging.directory.id, &*staged_name), (directory, &self.name));
        self.tree
            .replace_file(source, target, previous.as_deref(), self.conditions.restricts_writes())
            .await?;
        Ok(previous.is_some())
    }

    async fn stage_file(&self, staging: Staging) -> Result<StagedName> {
        let name = Name::new(generate_staged_name().as_bytes())?;
        staging.tree.link_file(self.file.inode.id, &staging.directory, &name).await?;
        Ok((staging, name))
    }

    /// Gives the file the ACL of `previous`, reduced so that nobody but its owner gains an access.
    async fn restrict_access(&mut self, previous: &Inode) -> Result<()> {
        if previous.kind == FileKind::Symlink {
            return Ok(());
        }
        let (file, mut acl) = (&self.file.inode, get_acl(previous));
        if file.gid != previous.gid {
            acl = acl.restrict_for_new_group();
        }
        let mut mode = restrict_mode(file.mode, previous) & (acl.get_permission_bits() | 0o700);
        // Linux ignores an ACL whose mask is empty, and with it the entries that deny access.
        if !acl.is_minimal() && mode & 0o070 == 0 && previous.mode & 0o070 != 0 {
            mode &= 0o700;
        }
        let acl = acl.with_mode(mode).to_bytes();
        if acl != get_acl(file).to_bytes() {
            self.file.set_acl(&acl).await?;
        }
        Ok(())
    }
}
