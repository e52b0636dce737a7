//! Keeps the supplementary groups of a job in its user namespace. See journal/job-groups.md.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::{CommandContext, MountCommand};
use crate::overlays::get_descriptor_path;
use crate::procfs::find_field;

/// Writes the `gid_map` of the caller's new user namespace, which must map only the caller's uid.
/// Without `CAP_SETGID` outside that namespace, the caller could map only its primary group.
#[derive(Serialize, Deserialize)]
pub struct MapOwnGroups;

impl MountCommand for MapOwnGroups {
    type Reply = ();
    const NAME: &'static str = "map-own-groups";
    const IS_MUTATING: bool = false;

    async fn execute(self, context: &CommandContext) -> Result<()> {
        let (thread_id, uid) = context.caller_ids;
        let parent_id = context.adapter.processes.read_parent_id(thread_id);
        parent_id.context("/proc does not show the caller")?;
        context.client.get_runtime().run_blocking(move || write_group_map(thread_id, uid)).await
    }
}

/// The owner of a namespace can assume each id that it maps, so only those of the thread may appear.
fn write_group_map(thread_id: u32, uid: u32) -> Result<()> {
    // The descriptor refers to one thread, even if its id is reused.
    let thread = File::open(format!("/proc/{thread_id}"))?;
    let get_path = |name| get_descriptor_path(&thread).join(name);
    // The thread can only descend to a nested namespace, whose map the kernel refuses to this process.
    let uid_map = fs::read_to_string(get_path("uid_map"))?;
    let uid_text = uid.to_string();
    ensure!(
        uid_map.split_whitespace().eq([&*uid_text, &uid_text, "1"]),
        "the caller's user namespace must map only uid {uid}"
    );
    let mut file = File::options().write(true).open(get_path("gid_map"))?;
    let status = fs::read(get_path("status"))?;
    let map = build_group_map(&String::from_utf8_lossy(&status), uid)
        .context("the caller's real, effective, saved and file system ids differ")?;
    // Otherwise the caller could drop a group that denies it an access.
    fs::write(get_path("setgroups"), "deny")?;
    Ok(file.write_all(map.as_bytes())?)
}

/// `status` is the thread's file of that name. Returns `None` unless it has only `uid` and one gid.
fn build_group_map(status: &str, uid: u32) -> Option<String> {
    let parse_ids = |key| -> Option<BTreeSet<u32>> {
        find_field(status, key)?.split_whitespace().map(|id| id.parse().ok()).collect()
    };
    let (gids, groups) = (parse_ids("Gid:")?, parse_ids("Groups:")?);
    (parse_ids("Uid:")? == [uid].into() && gids.len() == 1)
        .then(|| gids.union(&groups).map(|id| format!("{id} {id} 1\n")).collect())
}

#[test]
fn group_map_has_only_the_ids_of_an_ordinary_thread() {
    let build_map =
        |uids, gids| build_group_map(&format!("Uid:\t{uids}\nGid:\t{gids}\nGroups:\t3 20 \n"), 7);
    assert_eq!(build_map("7 7 7 7", "20 20 20 20").unwrap(), "3 3 1\n20 20 1\n");
    for (uids, gids) in [("8 8 8 8", "9 9 9 9"), ("7 0 0 0", "9 9 9 9"), ("7 7 7 7", "9 9 42 9")] {
        assert_eq!(build_map(uids, gids), None, "uids {uids}, gids {gids}");
    }
}
