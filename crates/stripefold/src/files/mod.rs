//! `stripefold files`: transfers through the client library, for machines without FUSE.

mod download;
mod remote;
mod upload;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use stripefold_client::Client;
use stripefold_platform::Runtime;
use stripefold_protocol::metadata::format_snapshot_time;
use stripefold_protocol::{FileKind, Role};

use self::remote::RemoteFiles;
use crate::config::ClusterOptions;

#[derive(clap::Args)]
pub struct FilesArguments {
    #[command(subcommand)]
    command: FilesCommand,
    #[command(flatten)]
    cluster: ClusterOptions,
}

#[derive(clap::Subcommand)]
enum FilesCommand {
    /// List a directory, or describe a file
    List {
        /// From the root of the file system or of the certificate's subtree
        #[arg(default_value = "/")]
        path: PathBuf,
        #[arg(long)]
        json: bool,
    },
    /// Download a file, or a directory as a tar archive
    Get {
        /// From the root of the file system or of the certificate's subtree
        path: PathBuf,
        /// A local file, or - for standard output
        output: PathBuf,
    },
    /// Upload a file or a tree, which appears whole and durable or not at all
    Put {
        /// A local file or directory, or - for standard input
        source: PathBuf,
        /// From the root of the file system or of the certificate's subtree. Only a file is replaced
        path: PathBuf,
        /// Create a directory from SOURCE, which is a tar archive
        #[arg(long)]
        extract: bool,
    },
}

impl FilesArguments {
    pub fn run(self) -> Result<()> {
        let config = self.cluster.load_config()?;
        let network = self.cluster.create_reloading_network(&[Role::Client, Role::Admin])?;
        // Its workers renew the sessions while this thread blocks on a local file.
        let tokio = tokio::runtime::Runtime::new()?;
        let runtime = Runtime::from_tokio(tokio.handle().clone());
        let result = tokio.block_on(async {
            let client = (Client::connect(runtime, network, config).await)
                .context("cannot reach the cluster; `stripefold status` shows its problems")?;
            let system = rustix::system::uname();
            client.set_identity(system.nodename().to_bytes(), std::process::id(), b"files");
            let result = self.command.run(&RemoteFiles::new(client.clone())?).await;
            result.and(client.shut_down().await.context("cannot close the sessions"))
        });
        tokio.shutdown_background();
        result
    }
}

impl FilesCommand {
    async fn run(self, files: &RemoteFiles) -> Result<()> {
        match self {
            Self::List { path, json } => (print_listing(files, &path, json).await)
                .with_context(|| format!("cannot list {path:?}")),
            Self::Get { path, output } => (download::download_path(files, &path, &output).await)
                .with_context(|| format!("cannot get {path:?} as {output:?}")),
            Self::Put { source, path, extract } => {
                (upload::upload_path(files, &source, &path, extract).await)
                    .with_context(|| format!("cannot put {source:?} as {path:?}"))
            }
        }
    }
}

async fn print_listing(files: &RemoteFiles, path: &Path, is_json: bool) -> Result<()> {
    let inode = files.resolve_path(path).await?;
    let entries = match inode.kind {
        FileKind::Directory => files.list_entries(&inode).await?,
        _ => vec![(remote::split_path(path)?.1, inode)],
    };
    let mut rows = Vec::new();
    for (name, inode) in entries {
        let name = String::from_utf8_lossy(name.as_bytes());
        let (mode, mtime) = (format!("{:04o}", inode.mode), format_snapshot_time(inode.mtime));
        let (uid, gid, size) = (inode.uid, inode.gid, inode.size);
        let kind = match inode.kind {
            FileKind::Regular => "file",
            FileKind::Directory => "directory",
            FileKind::Symlink => "symlink",
            _ => "special",
        };
        if is_json {
            rows.push(serde_json::json!({
                "name": name, "type": kind, "mode": mode, "uid": uid, "gid": gid, "bytes": size,
                "mtime": mtime,
            }));
        } else {
            let name = name.escape_debug();
            print_line!("{kind:<9} {mode} {uid:>6} {gid:>6} {size:>13} {mtime} {name}");
        }
    }
    if is_json {
        print_line!("{:#}", serde_json::Value::from(rows));
    }
    Ok(())
}
