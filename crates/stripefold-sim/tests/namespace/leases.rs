//! What the cache answers locally, and when it stops.

use std::time::Duration;

use bytesize::ByteSize;
use futures::FutureExt;
use stripefold_client::{Client, OpenOptions};
use stripefold_protocol::metadata::{AttributeChanges, RenameMode, XattrCondition};
use stripefold_protocol::{Errno, FileKind, InodeId, NodeKind};
use stripefold_sim::create_location;

use crate::*;

/// Visits a tree as a build does. Returns the number of files.
async fn walk_tree(client: &Client, directory: InodeId) -> usize {
    client.get_attributes(directory).await.unwrap();
    let absent = create_location(directory, "absent");
    assert!(matches!(client.lookup(directory, &absent.1).await, Ok(LookupReply::Absent(_))));
    let handle = client.open_directory(directory);
    let entries = client.read_directory(handle, 0, usize::MAX).await.unwrap();
    client.release_directory(handle);
    let mut file_count = 0;
    for entry in entries {
        assert!(matches!(client.lookup(directory, &entry.name).await, Ok(LookupReply::Found(_))));
        let inode = entry.entry.inode;
        client.list_xattrs(inode).await.unwrap();
        match entry.entry.kind {
            FileKind::Directory => file_count += Box::pin(walk_tree(client, inode)).await,
            FileKind::Symlink => assert_eq!(client.read_link(inode).await.unwrap(), "target"),
            _ => {
                let handle = client.open(inode, OpenOptions::default()).await.unwrap().handle;
                client.read(handle, 0, 100).await.unwrap();
                client.flush(handle, 1).await.unwrap();
                client.release(handle).await.unwrap();
                file_count += 1;
            }
        }
    }
    file_count
}

#[test]
fn second_walk_needs_no_message_even_after_a_failover() {
    run_default_scenario(async |scenario| {
        let Scenario { cluster, a, b } = scenario;
        let mut parent = ROOT;
        for index in 0..8 {
            let directory = a.make_directory(parent, format!("directory-{index}")).await.unwrap();
            create_files(a, directory, "file", 20).await;
            let file = a.write_file(&create_location(directory, "inline"), b"text").await.unwrap();
            a.client
                .set_xattr(file, b"user.key", Some(b"value"), XattrCondition::None)
                .await
                .unwrap();
            a.make_node(&create_location(directory, "symlink"), FileKind::Symlink).await.unwrap();
            a.link(file, &create_location(parent, format!("link-{index}"))).await.unwrap();
            parent = if index % 2 == 0 { directory } else { parent };
        }
        scenario.sleep(PROPAGATION_DELAY).await;
        assert_eq!(walk_tree(&b.client, ROOT).await, 176);
        scenario.sleep(PROPAGATION_DELAY).await;
        assert_eq!(walk_tree(&b.client, ROOT).now_or_never(), Some(176));

        for node in cluster.get_nodes(NodeKind::Metadata) {
            node.machine.pause();
            for _ in 0..40 {
                scenario.sleep(LEASE_TERM / 20).await;
                assert_eq!(walk_tree(&b.client, ROOT).now_or_never(), Some(176));
            }
            node.machine.resume();
            scenario.sleep(LEASE_TERM).await;
        }
    });
}

#[test]
fn one_miss_makes_every_name_of_a_small_directory_local() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let directory = a.make_directory(ROOT, "include").await.unwrap();
        let files = create_files(a, directory, "header", 2500).await;
        scenario.sleep(PROPAGATION_DELAY).await;
        assert_eq!(b.lookup(&create_location(directory, "absent")).await.unwrap(), None);
        scenario.sleep(PROPAGATION_DELAY).await;
        assert!(files.iter().all(|file| lookup_locally(&b.client, file).flatten().is_some()));
        assert_eq!(lookup_locally(&b.client, &create_location(directory, "other")), Some(None));
    });
}

#[test]
fn old_directory_is_listed_at_the_third_miss() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let directory = a.make_directory(ROOT, "old").await.unwrap();
        let files = create_files(a, directory, "file", 100).await;
        scenario.sleep(Duration::from_secs(61)).await;
        for file in &files[..3] {
            let (_, duration) = scenario.measure_duration(b.lookup(file)).await;
            assert!(!duration.is_zero(), "{file:?} was cached");
            scenario.sleep(PROPAGATION_DELAY).await;
        }
        assert!(files.iter().all(|file| lookup_locally(&b.client, file).flatten().is_some()));
    });
}

#[test]
fn one_miss_reads_inodes_from_the_disk_only_if_they_share_a_few_blocks() {
    run_default_scenario(async |scenario| {
        let Scenario { cluster, a, b } = scenario;
        for node in cluster.get_nodes(NodeKind::Metadata) {
            node.machine.get_disk().set_cache_miss_probability(1.0);
        }
        for (file_count, expected_local_count) in [(100, 100), (1000, 0)] {
            let directory = a.make_directory(ROOT, format!("cold-{file_count}")).await.unwrap();
            let files = create_files(a, directory, "file", file_count).await;
            // A checkpoint moves the records to the store.
            scenario.sleep(LEASE_TERM).await;
            let absent = create_location(directory, "absent");
            assert_eq!(b.lookup(&absent).await.unwrap(), None);
            scenario.sleep(PROPAGATION_DELAY).await;
            assert_eq!(lookup_locally(&b.client, &create_location(directory, "other")), Some(None));
            let local_files = files.iter().filter_map(|file| lookup_locally(&b.client, file));
            assert_eq!(local_files.count(), expected_local_count);
            for file in &files {
                assert!(b.lookup(file).await.unwrap().is_some());
            }
        }
    });
}

#[test]
fn revoked_listing_is_not_refetched_for_a_single_miss() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let directory = a.make_directory(ROOT, "large").await.unwrap();
        let files = create_files(a, directory, "file", 2000).await;
        scenario.warm_name(&b.client, &files[0]).await;
        create_files(a, directory, "later", 1).await;
        scenario.warm_name(&b.client, &files[0]).await;
        scenario.sleep(PROPAGATION_DELAY).await;
        assert_eq!(lookup_locally(&b.client, &files[1]), None);

        for file in &files[..200] {
            b.lookup(file).await.unwrap();
        }
        scenario.sleep(PROPAGATION_DELAY).await;
        assert!(lookup_locally(&b.client, &files[1999]).is_some());
    });
}

#[test]
fn reader_gets_a_lease_soon_after_contention_ends() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let directory = a.make_directory(ROOT, "output").await.unwrap();
        let files = create_files(a, directory, "file", 200).await;
        // Each revocation doubles the shard's refusal period, to 1.6 s.
        for round in 0..4 {
            scenario.warm_name(&b.client, &files[0]).await;
            create_files(a, directory, &format!("round-{round}"), 1).await;
        }
        scenario.sleep(PROPAGATION_DELAY).await;
        for file in &files {
            b.lookup(file).await.unwrap();
        }
        assert!(lookup_locally(&b.client, &files[199]).is_some());
    });
}

#[test]
fn change_on_another_client_is_visible_when_it_returns() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let directory = a.make_directory(ROOT, "directory").await.unwrap();
        let [name, new_name] = ["name", "new-name"].map(|name| create_location(directory, name));
        let warm_caches = async || {
            for location in [&name, &new_name] {
                if let Some(inode) = scenario.warm_name(&b.client, location).await {
                    b.get_attributes(inode).await.unwrap();
                    b.read_file(inode).await.unwrap();
                    b.client.list_xattrs(inode).await.unwrap();
                }
                b.lookup(location).await.unwrap();
            }
        };

        warm_caches().await;
        let inode = a.write_file(&name, b"first").await.unwrap();
        assert_eq!(b.lookup(&name).await.unwrap(), Some(inode));

        warm_caches().await;
        let file = a.open_for_writing(inode).await.unwrap();
        a.client.write(file.handle, 0, b"second").await.unwrap();
        file.close().await.unwrap();
        assert_eq!(b.get_attributes(inode).await.unwrap().size, 6);
        assert_eq!(b.read_file(inode).await.unwrap(), "second");

        warm_caches().await;
        let changes = AttributeChanges { mode: Some(0o700), ..AttributeChanges::default() };
        for changed in [inode, directory] {
            b.get_attributes(changed).await.unwrap();
            a.client.set_attributes(changed, None, changes).await.unwrap();
            assert_eq!(b.get_attributes(changed).await.unwrap().mode, 0o700);
        }

        for value in [Some(&b"one"[..]), Some(b"two"), None] {
            warm_caches().await;
            a.client.set_xattr(inode, b"user.key", value, XattrCondition::None).await.unwrap();
            let expected = value.map(Into::into).ok_or(Errno::NoData.into());
            assert_eq!(b.client.get_xattr(inode, b"user.key").await, expected);
        }

        warm_caches().await;
        a.rename(&name, &new_name, RenameMode::Replace).await.unwrap();
        assert_eq!(b.lookup(&name).await.unwrap(), None);
        assert_eq!(b.lookup(&new_name).await.unwrap(), Some(inode));

        warm_caches().await;
        a.unlink(&new_name).await.unwrap();
        assert_eq!(b.lookup(&new_name).await.unwrap(), None);
        assert_eq!(b.get_attributes(inode).await.unwrap().link_count, 0);
    });
}

#[test]
fn own_changes_keep_the_lease() {
    run_default_scenario(async |scenario| {
        let a = &scenario.a;
        let directory = a.make_directory(ROOT, "output").await.unwrap();
        scenario.sleep(PROPAGATION_DELAY).await;
        let [temporary, name] = ["x.tmp", "x"].map(|name| create_location(directory, name));
        assert_eq!(lookup_locally(&a.client, &temporary), Some(None));
        let get_local_inode =
            |inode| a.client.get_attributes(inode).now_or_never().unwrap().unwrap().inode;
        let initial_mtime = get_local_inode(directory).mtime;

        let inode = a.write_file(&temporary, b"object").await.unwrap();
        assert_eq!(lookup_locally(&a.client, &temporary), Some(Some(inode)));
        assert_eq!(get_local_inode(inode).size, 6);
        assert!(get_local_inode(directory).mtime > initial_mtime);
        a.rename(&temporary, &name, RenameMode::Replace).await.unwrap();
        assert_eq!(lookup_locally(&a.client, &temporary), Some(None));
        assert_eq!(lookup_locally(&a.client, &name), Some(Some(inode)));
        a.unlink(&name).await.unwrap();
        assert_eq!(lookup_locally(&a.client, &name), Some(None));
        a.make_directory(directory, "child").await.unwrap();
        assert_eq!(get_local_inode(directory).link_count, 3);
    });
}

#[test]
fn dead_holder_delays_others_once_and_for_one_term() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let mut locations = Vec::new();
        for index in 0..12 {
            let directory = a.make_directory(ROOT, format!("directory-{index}")).await.unwrap();
            locations.push(create_location(directory, "file"));
            scenario.warm_name(&b.client, &locations[index]).await;
        }
        b.machine.cut_power();
        let write_files = async {
            for location in &locations {
                a.write_file(location, b"data").await.unwrap();
            }
        };
        let ((), delay) = scenario.measure_duration(write_files).await;
        assert!(delay > LEASE_TERM / 2 && delay < LEASE_TERM + PROPAGATION_DELAY, "{delay:?}");
    });
}

#[test]
fn paused_holder_does_not_answer_from_a_lapsed_lease() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let location = create_location(ROOT, "generated.h");
        scenario.warm_name(&b.client, &location).await;
        b.machine.pause();
        let inode = a.write_file(&location, b"data").await.unwrap();
        b.machine.resume();
        assert_eq!(b.lookup(&location).await.unwrap(), Some(inode));
        assert_eq!(scenario.warm_name(&b.client, &location).await, Some(inode));
    });
}

#[test]
fn cache_stays_within_its_size() {
    const CAPACITY: ByteSize = ByteSize::kib(256);
    let configure = |settings: &mut Settings| settings.metadata_cache_size = CAPACITY;
    run_scenario(1, configure, async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let mut files = Vec::new();
        for index in 0..300 {
            let directory = a.make_directory(ROOT, format!("directory-{index}")).await.unwrap();
            files.extend(create_files(a, directory, "file", 8).await);
        }
        let mut max_bytes = 0;
        for file in &files {
            assert!(b.lookup(file).await.unwrap().is_some());
            max_bytes = max_bytes.max(b.client.get_cache_bytes() as u64);
        }
        assert!((CAPACITY.0 / 2..=CAPACITY.0).contains(&max_bytes), "{max_bytes}");

        a.client.shut_down().await.unwrap();
        scenario.sleep(2 * LEASE_TERM).await;
        let statistics = scenario.get_shard_statistics().await;
        let lease_count: u64 = statistics.iter().map(|shard| shard.lease_count).sum();
        assert!((1..150).contains(&lease_count), "{lease_count} leases remain");
    });
}

#[test]
fn listing_right_after_a_storm_is_leased() {
    let configure = |settings: &mut Settings| settings.directory_split_entries = 64;
    run_scenario(1, configure, async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let directory = a.make_directory(ROOT, "output").await.unwrap();
        let mut files = create_files(a, directory, "early", 200).await;
        scenario.sleep(2 * PROPAGATION_DELAY).await;
        files.extend(create_files(a, directory, "late", 200).await);
        scenario.sleep(Duration::from_millis(15)).await;
        assert_eq!(b.list_directory(directory).await.unwrap().len(), files.len());
        assert!(files.iter().all(|file| lookup_locally(&b.client, file).is_some()));
    });
}
