//! Listings and creation in directories.

use std::collections::BTreeSet;

use stripefold_protocol::Errno;
use stripefold_protocol::metadata::{AttributeChanges, RenameMode};

use crate::*;

#[test]
fn listing_returns_each_entry_once_during_changes_and_a_split() {
    let configure = |settings: &mut Settings| settings.directory_split_entries = 3000;
    run_scenario(1, configure, async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let directory = a.make_directory(ROOT, "directory").await.unwrap();
        let stable_files = create_files(a, directory, "stable", 2500).await;
        let handle = b.client.open_directory(directory);
        let (mut names, mut cookie) = (BTreeSet::new(), 0);
        for round in 0.. {
            let entries = b.client.read_directory(handle, cookie, 200).await.unwrap();
            let Some(last_entry) = entries.last() else { break };
            assert!(last_entry.cookie > cookie);
            cookie = last_entry.cookie;
            assert!(entries.into_iter().all(|entry| names.insert(entry.name)), "repeated entry");
            let changing_files = create_files(a, directory, &format!("round-{round}"), 100).await;
            a.unlink(&changing_files[0]).await.unwrap();
        }
        assert!(stable_files.iter().all(|(_, name)| names.contains(name)));
        assert!(!b.get_attributes(directory).await.unwrap().partitions.is_empty());
    });
}

#[test]
fn listing_keeps_its_entries_unless_it_is_evicted_and_then_returns_each_entry_once() {
    // A listing takes about 1 MiB of a cache of 32 MiB.
    for (handle_count, is_evicted) in [(3, false), (48, true)] {
        run_default_scenario(async |Scenario { a, b, .. }| {
            let directory = a.make_directory(ROOT, "directory").await.unwrap();
            let mut files = create_files(a, directory, &"x".repeat(250), 3200).await;
            let mut listings = Vec::new();
            for index in 0..handle_count {
                let handle = b.client.open_directory(directory);
                let entries = b.client.read_directory(handle, 0, usize::MAX).await.unwrap();
                assert!(entries.len() < files.len(), "the handle has the whole listing");
                listings.push((handle, entries, files.len()));
                files.extend(create_files(a, directory, &format!("round-{index}"), 20).await);
            }
            assert_eq!(b.list_directory(directory).await.unwrap().len(), files.len());
            let mut has_later_entries = false;
            for (handle, mut entries, file_count) in listings {
                loop {
                    let cookie = entries.last().unwrap().cookie;
                    let page = b.client.read_directory(handle, cookie, usize::MAX).await.unwrap();
                    if page.is_empty() {
                        break;
                    }
                    entries.extend(page);
                }
                let names = BTreeSet::from_iter(entries.iter().map(|entry| &entry.name));
                assert_eq!(names.len(), entries.len(), "repeated entry");
                assert!(files[..file_count].iter().all(|(_, name)| names.contains(name)));
                has_later_entries |= names.len() > file_count;
            }
            assert_eq!(has_later_entries, is_evicted);
        });
    }
}

#[test]
fn cookie_resumes_a_listing_on_any_handle_and_client() {
    let configure = |settings: &mut Settings| settings.directory_split_entries = 50;
    run_scenario(1, configure, async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let directory = a.make_directory(ROOT, "directory").await.unwrap();
        create_files(a, directory, "first", 40).await;
        let old_entries = a.list_directory(directory).await.unwrap();
        create_files(a, directory, "second", 40).await;
        let entries = a.list_directory(directory).await.unwrap();
        assert_eq!(entries.len(), 80);
        assert!(old_entries.iter().all(|entry| entries.contains(entry)));

        let handle = b.client.open_directory(directory);
        for (index, entry) in entries.iter().enumerate().rev() {
            let following = b.client.read_directory(handle, entry.cookie, 1).await.unwrap();
            assert_eq!(following.first(), entries.get(index + 1));
        }
        assert_eq!(b.client.read_directory(handle, 0, 1).await.unwrap(), entries[..1]);
    });
}

#[test]
fn listing_prefetches_the_attributes_of_all_shards() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        create_files(a, ROOT, "file", 50).await;
        for index in 0..50 {
            a.make_directory(ROOT, format!("directory-{index}")).await.unwrap();
        }
        scenario.sleep(PROPAGATION_DELAY).await;
        let entries = b.list_directory(ROOT).await.unwrap();
        assert_eq!(entries.len(), 100);
        assert!(entries.iter().all(|entry| b.client.lookup_cached(ROOT, &entry.name).is_some()));
    });
}

#[test]
fn setgid_directory_passes_on_its_group() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let directory = a.make_directory(ROOT, "shared").await.unwrap();
        let plain_file = b.write_file(&create_location(directory, "plain"), b"").await.unwrap();
        let changes = AttributeChanges { mode: Some(0o2775), gid: Some(50), ..Default::default() };
        a.client.set_attributes(directory, None, changes).await.unwrap();
        let file = b.write_file(&create_location(directory, "file"), b"").await.unwrap();
        let child = b.make_directory(directory, "child").await.unwrap();
        for (inode, expected) in
            [(plain_file, (0, 0o755)), (file, (50, 0o755)), (child, (50, 0o2755))]
        {
            let inode = a.get_attributes(inode).await.unwrap();
            assert_eq!((inode.gid, inode.mode), expected);
        }
    });
}

#[test]
fn loser_of_a_create_race_finds_the_file_at_once() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        for index in 0..20 {
            let directory = a.make_directory(ROOT, format!("directory-{index}")).await.unwrap();
            let location = create_location(directory, "file");
            for mount in [a, b] {
                scenario.warm_name(&mount.client, &location).await;
            }
            let racers = [a, b].map(async |mount| match mount.create_file(&location).await {
                Ok(file) => (file.inode, true),
                Err(error) => {
                    assert_eq!(error, Errno::Exists.into());
                    (mount.lookup(&location).await.unwrap().unwrap(), false)
                }
            });
            let results = join_all(racers).await;
            assert!(results[0].0 == results[1].0 && results[0].1 != results[1].1, "{results:?}");
        }
    });
}

#[test]
fn creates_wait_for_a_slow_split_without_further_log_entries() {
    const CREATE_COUNT: usize = 64;
    let configure = |settings: &mut Settings| {
        (settings.directory_split_entries, settings.exclusive_leases) = (50, false);
    };
    run_scenario(1, configure, async |scenario| {
        let locations = create_files(&scenario.a, ROOT, "early", 49).await;
        scenario.warm_name(&scenario.b.client, &locations[0]).await;
        let shard = ROOT.get_shard();
        let request = stripefold_protocol::history::FindLeader { shard, seen_index: 0 };
        let read_index =
            async || scenario.cluster.call_leader(shard, &request).await.unwrap().index;
        let first_index = read_index().await;
        // The split waits for the revocation of this mount's lease.
        scenario.b.machine.pause();
        let resume_holder = async {
            scenario.sleep(Duration::from_millis(800)).await;
            scenario.b.machine.resume();
        };
        futures::join!(create_files(&scenario.a, ROOT, "late", CREATE_COUNT), resume_holder);
        let entry_count = (read_index().await - first_index) as usize;
        assert!((CREATE_COUNT..2 * CREATE_COUNT).contains(&entry_count), "{entry_count}");
    });
}

#[test]
fn link_counts_are_exact_when_the_removal_of_a_tree_returns() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let cache = a.make_directory(ROOT, "cache").await.unwrap();
        // The tree has the first or the second name, in the shard of the other one or not.
        for index in 0..24 {
            let tree = create_location(ROOT, format!("job-{index}"));
            let root = a.make_node(&tree, FileKind::Directory).await.unwrap();
            let directory = a.make_directory(root, "objects").await.unwrap();
            let names = [cache, directory].map(|id| create_location(id, index.to_string()));
            let inode = a.write_file(&names[index % 2], b"").await.unwrap();
            a.link(inode, &names[1 - index % 2]).await.unwrap();
            scenario.warm_name(&b.client, &names[0]).await;
            a.remove_tree(&tree, &stripefold_protocol::UserCredentials::ROOT).await.unwrap();
            for mount in [a, b] {
                assert_eq!(mount.client.get_attributes(inode).await.unwrap().inode.link_count, 1);
            }
        }
    });
}

#[test]
fn copies_of_a_directory_are_listed_in_the_same_order() {
    let configure = |settings: &mut Settings| settings.directory_split_entries = 64;
    run_scenario(1, configure, async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let source = a.make_directory(ROOT, "source").await.unwrap();
        create_files(a, source, "file", 100).await;
        let writer = a.client.get_trees().begin_image(ShardId(0)).await.unwrap();
        let paths = Vec::from_iter((0..100).map(|id| (format!("/file-{id}"), 100 - id)));
        let tree = images::create_model(&paths, 1).write_image(&writer, 1 << 20).await.unwrap();
        let clones = join_all(["x", "y"].map(|name| images::attach_clone(a, name, &tree))).await;
        a.unlink(&create_location(clones[0], "file-0")).await.unwrap();
        create_files(a, clones[0], "file", 1).await;
        let expected = b.list_directory(source).await.unwrap();
        assert_eq!(expected.len(), 100);
        for clone in clones {
            let actual = b.list_directory(clone).await.unwrap();
            assert!(
                actual.iter().map(|entry| &entry.name).eq(expected.iter().map(|entry| &entry.name))
            );
            // A restarted mount has only the cookie.
            let handle = b.client.open_directory(clone);
            let rest = b.client.read_directory(handle, actual[49].cookie, 100).await.unwrap();
            assert!(
                rest.iter()
                    .map(|entry| &entry.name)
                    .eq(actual[50..].iter().map(|entry| &entry.name))
            );
        }
    });
}

#[test]
fn link_count_is_exact_after_the_removal_of_a_split_directory_that_has_just_got_the_link() {
    let configure = |settings: &mut Settings| settings.directory_split_entries = 16;
    run_scenario(1, configure, async |scenario @ Scenario { a, b, .. }| {
        let outside = a.make_directory(ROOT, "outside").await.unwrap();
        for round in (0..6).map(|round| round.to_string()) {
            let directory = a.make_directory(ROOT, &round).await.unwrap();
            create_files(a, directory, "file", 32).await;
            let [kept, moved] = [&round, "moved"].map(|name| create_location(outside, name));
            let file = a.make_node(&kept, FileKind::Regular).await.unwrap();
            a.link(file, &moved).await.unwrap();
            scenario.sleep(Duration::from_secs(2)).await;
            let target = create_location(directory, &round);
            a.rename(&moved, &target, RenameMode::NoReplace).await.unwrap();
            a.remove_tree(
                &create_location(ROOT, &round),
                &stripefold_protocol::UserCredentials::ROOT,
            )
            .await
            .unwrap();
            assert_eq!(b.get_attributes(file).await.unwrap().link_count, 1, "round {round}");
        }
    });
}
