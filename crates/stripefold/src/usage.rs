//! `stripefold tree usage` and `stripefold quota`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use serde_json::json;
use stripefold_fuse::commands::{CommandChannel, ReportQuotaUsage, ReportUsage, SetQuota};
use stripefold_protocol::FileKind;
use stripefold_protocol::usage::EntryUsage;

use crate::status::write_table;

#[derive(clap::Args)]
pub struct UsageArguments {
    path: PathBuf,
    /// How many of the largest children to show
    #[arg(long, value_name = "COUNT", default_value_t = 20)]
    children: usize,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(clap::Subcommand)]
pub enum QuotaCommand {
    /// Limit the bytes or inodes of a directory tree; a limit that is not given stays (root only)
    #[command(group = clap::ArgGroup::new("limit").required(true).multiple(true))]
    Set {
        path: PathBuf,
        /// Such as 500MB or 2GiB
        #[arg(long, value_name = "SIZE", group = "limit")]
        bytes: Option<ByteSize>,
        /// Files, directories and links, the directory itself included
        #[arg(long, value_name = "COUNT", group = "limit")]
        inodes: Option<u64>,
    },
    /// Show the limits and the usage of a directory
    Show {
        path: PathBuf,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Remove both limits of a directory (root only)
    Remove { path: PathBuf },
}

impl QuotaCommand {
    pub fn run(self) -> Result<()> {
        let (path, bytes, inode_count) = match self {
            Self::Show { path, json } => {
                return UsageArguments { path, children: 0, json }.print_usage(true);
            }
            Self::Set { path, bytes, inodes } => (path, bytes.map(|bytes| bytes.as_u64()), inodes),
            Self::Remove { path } => (path, Some(u64::MAX), Some(u64::MAX)),
        };
        let channel = CommandChannel::open_directory(&path)?;
        let result = channel.run_command(&SetQuota { bytes, inode_count }, drop);
        result.with_context(|| format!("cannot change the quota of {path:?}"))
    }
}

impl UsageArguments {
    pub fn run(mut self) -> Result<()> {
        self.path = crate::snapshot::resolve_snapshot_path(&self.path)?;
        self.print_usage(false)
    }

    /// With `is_for_quota`, each amount with a limit is what counts towards that limit.
    fn print_usage(self, is_for_quota: bool) -> Result<()> {
        let (path, command) = (&self.path, ReportUsage { max_entry_count: self.children });
        let result = CommandChannel::open_directory(path)?.run_command(&command, drop);
        let (report, quota) =
            result.with_context(|| format!("cannot read the usage of {path:?}"))?;
        let [byte_limit, inode_limit] =
            [quota.bytes, quota.inode_count].map(|limit| (limit != u64::MAX).then_some(limit));
        let quota_usage =
            CommandChannel::open_directory(path)?.run_command(&ReportQuotaUsage, drop)?;
        let snapshot_bytes = quota_usage.retained_bytes;
        let get_total = |limit: Option<u64>| {
            if is_for_quota && limit.is_some() { quota_usage.total } else { report.total }
        };
        let (bytes, inode_count) =
            (get_total(byte_limit).bytes, get_total(inode_limit).inode_count);
        if self.json {
            let convert_entry = |EntryUsage { name, kind, usage }: &EntryUsage| {
                json!({
                    "name": String::from_utf8_lossy(name.as_bytes()),
                    "is_directory": *kind == FileKind::Directory,
                    "bytes": usage.bytes,
                    "inodes": usage.inode_count,
                })
            };
            let object = json!({
                "bytes": bytes,
                "inodes": inode_count,
                "snapshot_bytes": snapshot_bytes,
                "quota": { "bytes": byte_limit, "inodes": inode_limit },
                "unlisted_directories": report.unlisted_count,
                "children": Vec::from_iter(report.largest_entries.iter().map(convert_entry)),
            });
            print_line!("{object}");
            return Ok(());
        }
        let byte_limit = byte_limit.map(|limit| format!(" of {}", ByteSize(limit)));
        let inode_limit = inode_limit.map(|limit| format!(" of {limit}"));
        print_line!("Bytes:  {}{}", ByteSize(bytes), byte_limit.unwrap_or_default());
        print_line!("Inodes: {inode_count}{}", inode_limit.unwrap_or_default());
        if snapshot_bytes > 0 {
            print_line!("Retained only by snapshots: {}", ByteSize(snapshot_bytes));
        }
        if let count @ 1.. = report.unlisted_count {
            print_line!("Directories left out for lack of permission: {count}");
        }
        if !report.largest_entries.is_empty() {
            let rows = report.largest_entries.iter().map(|EntryUsage { name, kind, usage }| {
                let suffix = if *kind == FileKind::Directory { "/" } else { "" };
                let name = format!("{}{suffix}", name.as_bytes().escape_ascii());
                [ByteSize(usage.bytes).to_string(), usage.inode_count.to_string(), name]
            });
            let mut table = String::new();
            write_table(&mut table, ["BYTES", "INODES", "NAME"], rows)?;
            print_line!("{table}");
        }
        Ok(())
    }
}
