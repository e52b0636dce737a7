//! Reads, grants, revocations, own mutations and eviction in random orders.

use std::cell::Cell;
use std::time::Duration;

use bytesize::ByteSize;
use stripefold_protocol::NodeKind;
use stripefold_protocol::metadata::{AttributeChanges, RenameMode};

use crate::*;

const WRITER_COUNT: usize = 6;
const VERSION_COUNT: u32 = 60;

/// A name whose file's uid only grows, and that only one task changes.
struct Register {
    location: Location,
    /// The last version whose write has returned.
    version: Cell<u32>,
}

async fn write_version(mount: &SimulatedMount, register: &Register, version: u32) {
    let changes = AttributeChanges { uid: Some(version), ..AttributeChanges::default() };
    if version > 1 && mount.world.generate_bool(0.5) {
        let inode = mount.lookup(&register.location).await.unwrap().unwrap();
        mount.client.set_attributes(inode, None, changes).await.unwrap();
    } else {
        let temporary =
            create_location(register.location.0, format!("{:?}.tmp", register.location.1));
        let inode = mount.make_node(&temporary, FileKind::Regular).await.unwrap();
        mount.client.set_attributes(inode, None, changes).await.unwrap();
        mount.rename(&temporary, &register.location, RenameMode::Replace).await.unwrap();
        assert_eq!(mount.lookup(&temporary).await.unwrap(), None);
    }
    register.version.set(version);
}

/// Returns whether the cache answered.
async fn check_version(client: &Client, register: &Register) -> bool {
    let (min_version, (directory, name)) = (register.version.get(), &register.location);
    let is_local = client.lookup_cached(*directory, name).is_some();
    let version = match client.lookup(*directory, name).await.unwrap() {
        LookupReply::Found(reply) => reply.attributes.inode.uid,
        LookupReply::Absent(_) => 0,
    };
    assert!(version >= min_version, "{name:?} has version {version}, expected {min_version}");
    is_local
}

#[test]
fn no_read_is_older_than_a_completed_write() {
    let seed_count =
        std::env::var("STRIPEFOLD_RACE_SEEDS").map_or(8, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        let configure = |settings: &mut Settings| {
            settings.metadata_cache_size = ByteSize::kib(if seed % 2 == 0 { 12 } else { 1024 });
            settings.directory_split_entries = if seed % 4 < 2 { 3 } else { 8192 };
        };
        run_scenario(seed, configure, async |scenario| {
            let Scenario { cluster, a, b } = scenario;
            let (world, mounts) = (cluster.get_world(), [a, b]);
            let mut registers = Vec::new();
            for index in 0..WRITER_COUNT / 2 {
                let directory = a.make_directory(ROOT, format!("directory-{index}")).await.unwrap();
                let create_register = |name| Register {
                    location: create_location(directory, name),
                    version: 0.into(),
                };
                registers.extend(["x", "y"].map(create_register));
            }
            world.get_network().set_stalls(0.01, Duration::from_millis(30));
            let wait_randomly =
                |max_milliseconds| {
                    world.sleep(world.generate_duration(
                        Duration::ZERO..=Duration::from_millis(max_milliseconds),
                    ))
                };

            let writers = registers.iter().enumerate().map(async |(index, register)| {
                for version in 1..=VERSION_COUNT {
                    // One client keeps its leases for a while, and then the other takes over.
                    let mount = mounts[(index / 2 + version as usize / 20) % 2];
                    write_version(mount, register, version).await;
                    wait_randomly(if world.generate_bool(0.1) { 2000 } else { 5 }).await;
                }
            });
            let local_count = Cell::new(0);
            let readers = (0..4).map(async |index| {
                while registers.iter().any(|register| register.version.get() < VERSION_COUNT) {
                    let register = world.choose_item(&registers);
                    let is_local = check_version(&mounts[index % 2].client, register).await;
                    local_count.set(local_count.get() + u32::from(is_local));
                    wait_randomly(5).await;
                }
            });
            futures::join!(join_all(writers), join_all(readers));
            assert!(local_count.get() > 100, "the cache answered only {local_count:?} lookups");
        });
    }
}

#[test]
fn own_mutation_in_flight_does_not_hide_what_others_built_on_it() {
    run_default_scenario(async |scenario| {
        let Scenario { cluster, a, b } = scenario;
        let (location, network) =
            (create_location(ROOT, "directory"), cluster.get_world().get_network());
        a.get_attributes(ROOT).await.unwrap();
        scenario.warm_name(&a.client, &location).await;
        for node in cluster.get_nodes(NodeKind::Metadata) {
            network.block_link(&node.machine, &a.machine);
        }
        let use_directory = async {
            scenario.sleep(PROPAGATION_DELAY).await;
            let directory = b.lookup(&location).await.unwrap().unwrap();
            b.write_file(&create_location(directory, "file"), b"data").await.unwrap();
            network.heal_partitions();
            assert_eq!(a.lookup(&location).await.unwrap(), Some(directory));
        };
        futures::join!(a.make_node(&location, FileKind::Directory), use_directory).0.unwrap();
    });
}
