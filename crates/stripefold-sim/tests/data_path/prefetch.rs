//! Reads ahead of a walk, and of a reader of small files.

use std::time::Duration;

use bytesize::ByteSize;
use futures::future::join_all;
use stripefold_client::{Client, LookupReply};
use stripefold_protocol::{FileKind, InodeId};
use stripefold_sim::{SimulatedMount, create_location, generate_content};

use crate::fixture::*;

const ROUND_TRIP: Duration = Duration::from_millis(20);
const FILE_COUNT: usize = 10;
const FILE_LENGTH: usize = 4 * KIB;
const DIRECTORY_COUNTER: &str = "stripefold_client_prefetched_directories_total";
const FILE_COUNTER: &str = "stripefold_client_prefetched_files_total";

pub async fn write_files(
    mount: &SimulatedMount,
    directory: InodeId,
    count: usize,
    length: usize,
) -> Vec<InodeId> {
    let writes = (0..count).map(async |index| {
        let file = mount.create_file(&create_location(directory, format!("file-{index}"))).await?;
        let inode = file.inode;
        mount.client.write(file.handle, 0, &generate_content(inode.0, length)).await?;
        file.close().await.map(|()| inode)
    });
    join_all(writes).await.into_iter().map(Result::unwrap).collect()
}

/// Returns the directories level by level, and waits until no lease of them is refused.
async fn write_tree(
    mount: &SimulatedMount,
    directory_count: usize,
    fanout: usize,
    file_count: usize,
) -> Vec<InodeId> {
    let mut directories = Vec::new();
    for index in 0..directory_count {
        let parent = directories.get(index.saturating_sub(1) / fanout).unwrap_or(&InodeId::ROOT);
        let directory = mount.make_directory(*parent, format!("directory-{index}")).await.unwrap();
        write_files(mount, directory, file_count, FILE_LENGTH).await;
        directories.push(directory);
    }
    mount.world.sleep(Duration::from_secs(5)).await;
    directories
}

async fn list_names(client: &Client, directory: InodeId) -> Vec<stripefold_client::DirectoryEntry> {
    let handle = client.open_directory(directory);
    let entries = client.read_directory(handle, 0, usize::MAX).await.unwrap();
    client.release_directory(handle);
    entries
}

/// Like `du`, or with `should_read` like `tar c`. Returns the number of files.
async fn walk_tree(client: &Client, directory: InodeId, should_read: bool) -> usize {
    let mut file_count = 0;
    for entry in list_names(client, directory).await {
        assert!(matches!(client.lookup(directory, &entry.name).await, Ok(LookupReply::Found(_))));
        let id = entry.entry.inode;
        if client.get_attributes(id).await.unwrap().inode.kind == FileKind::Directory {
            file_count += Box::pin(walk_tree(client, id, should_read)).await;
            continue;
        }
        file_count += 1;
        if should_read {
            assert!(read_file(client, id).await.unwrap() == generate_content(id.0, FILE_LENGTH));
        }
    }
    file_count
}

async fn count_round_trips(fixture: &Fixture, root: InodeId, should_read: bool) -> (usize, f64) {
    fixture.world.get_network().set_latency(ROUND_TRIP / 2..=ROUND_TRIP / 2);
    let walk = walk_tree(&fixture.reader, root, should_read);
    let (file_count, duration) = fixture.measure_duration(walk).await;
    (file_count, duration.div_duration_f64(ROUND_TRIP))
}

#[test]
fn a_cold_walk_waits_per_level_and_shares_its_grants() {
    run_test(
        2,
        |_| {},
        async |fixture| {
            let writer = fixture.cluster.add_mount("tree-writer").await;
            let directories = write_tree(&writer, 341, 4, 2).await;
            fixture.take_count("AcquireLeases");
            let (file_count, round_trips) = count_round_trips(fixture, directories[0], false).await;
            let grant_count = fixture.take_count("AcquireLeases");
            println!("{round_trips} round trips, {grant_count} grants");
            assert_eq!(file_count, 682);
            assert!(round_trips < 40.0, "{round_trips} round trips for 5 levels");
            assert!(grant_count < 60, "{grant_count} log entries for 341 directories");
            assert_eq!(fixture.take_count("ReadFragment"), 0);
        },
    );
}

#[test]
fn a_cold_read_of_a_tree_waits_less_than_once_per_directory() {
    run_test(
        2,
        |_| {},
        async |fixture| {
            let writer = fixture.cluster.add_mount("tree-writer").await;
            let directories = write_tree(&writer, 85, 4, FILE_COUNT).await;
            let (file_count, round_trips) = count_round_trips(fixture, directories[0], true).await;
            println!("{round_trips} round trips");
            assert_eq!(file_count, 850);
            assert!(round_trips < 85.0, "{round_trips} round trips for 85 directories");
        },
    );
}

#[test]
fn packed_files_of_a_directory_share_their_requests() {
    run_test(
        3,
        |settings| settings.inline_limit = ByteSize::kib(64),
        async |fixture| {
            let writer = fixture.cluster.add_mount("tree-writer").await;
            let directories = write_tree(&writer, 1, 1, 200).await;
            fixture.wait_until_packed().await;
            fixture.take_count("ReadFragment");
            assert_eq!(walk_tree(&fixture.reader, directories[0], true).await, 200);
            // Two misses, and the 4 data fragments of at most two packs.
            let request_count = fixture.take_count("ReadFragment");
            assert!(request_count <= 12, "{request_count} requests");
        },
    );
}

#[test]
fn include_paths_are_read_ahead_after_a_few_lookups() {
    run_test(
        2,
        |_| {},
        async |fixture| {
            let writer = fixture.cluster.add_mount("tree-writer").await;
            let (directories, reader) =
                (write_tree(&writer, 21, 20, FILE_COUNT).await, &fixture.reader);
            fixture.world.get_network().set_latency(ROUND_TRIP / 2..=ROUND_TRIP / 2);
            let look_up = async |directory: InodeId, name: String| match reader
                .lookup(directory, &create_location(directory, name).1)
                .await
                .unwrap()
            {
                LookupReply::Found(reply) => reply.attributes.inode.id,
                LookupReply::Absent(_) => panic!("a name is absent in {directory}"),
            };
            let compile = async {
                for index in 1..=20 {
                    let directory = look_up(directories[0], format!("directory-{index}")).await;
                    reader.get_attributes(directory).await.unwrap();
                }
                for index in 0..FILE_COUNT {
                    for directory in &directories[1..] {
                        let file = look_up(*directory, format!("file-{index}")).await;
                        read_file(reader, file).await.unwrap();
                    }
                }
            };
            let round_trips =
                fixture.measure_duration(compile).await.1.div_duration_f64(ROUND_TRIP);
            println!("{round_trips} round trips");
            assert!(round_trips < 60.0, "{round_trips} round trips for 200 headers");
        },
    );
}

#[test]
fn a_path_lookup_two_reads_and_one_listing_read_nothing_ahead() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let writer = fixture.cluster.add_mount("tree-writer").await;
            let (directories, reader) =
                (write_tree(&writer, 13, 3, FILE_COUNT).await, &fixture.reader);
            for (parent, name) in [(InodeId::ROOT, "directory-0"), (directories[0], "directory-1")]
            {
                reader.lookup(parent, &create_location(parent, name).1).await.unwrap();
            }
            let entries = list_names(reader, directories[1]).await;
            for file in entries.iter().filter(|file| file.entry.kind == FileKind::Regular).take(2) {
                read_file(reader, file.entry.inode).await.unwrap();
            }
            fixture.sleep_milliseconds(1000).await;
            let counts = ["ReadTree", FILE_COUNTER].map(|name| fixture.take_count(name));
            assert_eq!(counts, [0, 0]);
        },
    );
}

#[test]
fn one_descent_reads_a_bounded_part_of_a_tree() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let writer = fixture.cluster.add_mount("tree-writer").await;
            let directories = write_tree(&writer, 585, 8, 0).await;
            for directory in &directories[..2] {
                list_names(&fixture.reader, *directory).await;
            }
            fixture.sleep_milliseconds(3000).await;
            let directory_count = fixture.take_count(DIRECTORY_COUNTER);
            assert!((15..200).contains(&directory_count), "{directory_count} directories");
        },
    );
}

#[test]
fn reading_ahead_leaves_a_changing_directory_to_its_writer() {
    run_test(
        3,
        |_| {},
        async |fixture| {
            let writer = fixture.cluster.add_mount("tree-writer").await;
            // Directories 3 and 4 are in directory 1, and 5 and 6 in the unvisited directory 2.
            let directories = write_tree(&writer, 7, 2, 0).await;
            let write = async {
                for index in 0..300 {
                    let location = create_location(directories[5], format!("new-{index}"));
                    writer.write_file(&location, b"content").await.unwrap();
                }
            };
            let walk = async {
                fixture.sleep_milliseconds(50).await;
                for index in [0, 1, 3, 4] {
                    list_names(&fixture.reader, directories[index]).await;
                }
            };
            let revocation_counter = "stripefold_client_revoked_leases_total";
            fixture.take_count(revocation_counter);
            futures::join!(write, walk);
            assert_eq!(fixture.take_count(DIRECTORY_COUNTER), 4, "all but 0, 1 and 5");
            assert_eq!(fixture.take_count(revocation_counter), 0);
        },
    );
}

#[test]
fn random_reads_in_a_large_directory_prefetch_a_bounded_amount() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let writer = fixture.cluster.add_mount("tree-writer").await;
            let directory = writer.make_directory(InodeId::ROOT, "objects").await.unwrap();
            let mut files = write_files(&writer, directory, 1000, FILE_LENGTH).await;
            fixture.sleep_milliseconds(5000).await;
            list_names(&fixture.reader, directory).await;
            // The prefetch runs in ascending order, so none of these reads is a hit.
            files.sort();
            for file in files[..300].iter().rev().take(20) {
                read_file(&fixture.reader, *file).await.unwrap();
            }
            let file_count = fixture.take_count(FILE_COUNTER);
            assert!((200..=256 + 10).contains(&file_count), "{file_count} files");

            // The credit is spent, and the first read in a directory earns none.
            for directory in &write_tree(&writer, 11, 10, FILE_COUNT).await[1..] {
                let file = list_names(&fixture.reader, *directory).await[0].entry.inode;
                read_file(&fixture.reader, file).await.unwrap();
            }
            assert_eq!(fixture.take_count(FILE_COUNTER), 0);
        },
    );
}

#[test]
fn reader_of_one_writers_files_prefetches_no_others() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let mut writers = Vec::new();
            for name in ["first-writer", "second-writer"] {
                writers.push(fixture.cluster.add_mount(name).await);
            }
            let directory = writers[0].make_directory(InodeId::ROOT, "outputs").await.unwrap();
            let (content, mut files) = (generate_content(1, FILE_LENGTH), Vec::new());
            for index in 0..40 {
                let location = create_location(directory, index.to_string());
                files.push(writers[index % 2].write_file(&location, &content).await.unwrap());
            }
            fixture.sleep_milliseconds(5000).await;
            list_names(&fixture.reader, directory).await;
            for file in files.into_iter().step_by(2) {
                assert!(read_file(&fixture.reader, file).await.unwrap() == content);
            }
            assert_eq!(fixture.take_count(FILE_COUNTER), 17, "the 20 files without 3 misses");
        },
    );
}
