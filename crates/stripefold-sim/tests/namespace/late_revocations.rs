//! A reply must not overtake the revocations of its own client.

use std::sync::Arc;

use stripefold_client::{KernelCache, LeaseId};
use stripefold_platform::{BoxFuture, Runtime};
use stripefold_protocol::metadata::RenameMode;
use stripefold_protocol::{Errno, Name, Role};
use stripefold_sim::describe_new_inode;

use crate::*;

/// Delays each revocation by `PROPAGATION_DELAY`.
struct SlowKernel(Runtime);

impl KernelCache for SlowKernel {
    fn prepare_revocation(&self, _: InodeId) -> Option<BoxFuture<'static, ()>> {
        let runtime = self.0.clone();
        Some(Box::pin(async move { runtime.sleep(PROPAGATION_DELAY).await }))
    }

    fn revoke_lease(&self, _: LeaseId) {}

    fn refresh_times(&self, _: InodeId) {}

    fn hide_previous_name(&self, _: InodeId, _: &Name) {}
}

async fn connect_slow_client(scenario: &Scenario) -> Client {
    let platform = scenario.cluster.add_machine("observer").start(Role::Client);
    let config = scenario.cluster.get_admin().get_config().clone();
    let client = Client::connect(platform.runtime, platform.network, config).await.unwrap();
    client.set_kernel_cache(Arc::new(SlowKernel(client.get_runtime().clone())));
    client
}

async fn has_name(client: &Client, (directory, name): &Location) -> bool {
    matches!(client.lookup(*directory, name).await.unwrap(), LookupReply::Found(_))
}

async fn create_directory_in_other_shard(mount: &SimulatedMount, shard: ShardId) -> InodeId {
    for index in 0..100 {
        let directory = mount.make_directory(ROOT, format!("parent-{index}")).await.unwrap();
        if directory.get_shard() != shard {
            return directory;
        }
    }
    panic!("all directories are in shard {shard}");
}

struct RenameFixture {
    observer: Client,
    source: Location,
    target: Location,
    /// Directories whose names are in the shard of `target` and in another shard.
    other_sources: [Location; 2],
}

/// Mount `a` renames a source of `kind` to a target that the observer has cached as absent. Before that
/// returns, `observe_rename` proves that it is committed. Then the observer has to find the target.
fn check_target_after_observation(
    kind: FileKind,
    observe_rename: impl AsyncFnOnce(&RenameFixture),
) {
    run_default_scenario(async |scenario| {
        let (a, observer) = (&scenario.a, connect_slow_client(scenario).await);
        let directory = a.make_directory(ROOT, "repository").await.unwrap();
        let lock_directory = a.make_directory(directory, "locks").await.unwrap();
        assert_eq!(directory.get_shard(), lock_directory.get_shard());
        let remote_directory = create_directory_in_other_shard(a, directory.get_shard()).await;
        let other_sources =
            [lock_directory, remote_directory].map(|id| create_location(id, "build"));
        for location in &other_sources {
            a.make_node(location, FileKind::Directory).await.unwrap();
        }
        let source = create_location(lock_directory, "data.lock");
        let target = create_location(directory, "data");
        let inode = a.make_node(&source, kind).await.unwrap();
        if kind == FileKind::Directory {
            create_files(a, inode, "result", 1).await;
        }
        // A create then needs no query before its mutation.
        scenario.warm_name(&observer, &create_location(directory, "locks")).await;
        assert_eq!(scenario.warm_name(&observer, &target).await, None);
        let fixture = RenameFixture { observer, source, target, other_sources };
        let check_target = async {
            scenario.sleep(PROPAGATION_DELAY / 3).await;
            observe_rename(&fixture).await;
            assert!(has_name(&fixture.observer, &fixture.target).await, "the target is absent");
        };
        let rename = a.rename(&fixture.source, &fixture.target, RenameMode::Replace);
        futures::join!(rename, check_target).0.unwrap();
    });
}

#[test]
fn target_is_visible_after_an_exclusive_create_of_the_source() {
    check_target_after_observation(FileKind::Regular, async |fixture| {
        let ((directory, name), inode) = (&fixture.source, describe_new_inode(FileKind::Regular));
        fixture.observer.create_exclusively(*directory, name, inode).await.unwrap();
    });
}

#[test]
fn target_is_visible_after_a_lookup_misses_the_source() {
    check_target_after_observation(FileKind::Regular, async |fixture| {
        assert!(!has_name(&fixture.observer, &fixture.source).await);
    });
}

#[test]
fn target_is_visible_after_a_listing_lacks_the_source() {
    check_target_after_observation(FileKind::Regular, async |fixture| {
        let handle = fixture.observer.open_directory(fixture.source.0);
        let entries = fixture.observer.read_directory(handle, 0, usize::MAX).await.unwrap();
        assert!(entries.iter().all(|entry| entry.name != fixture.source.1));
    });
}

#[test]
fn target_is_visible_after_it_fails_a_rename_from_any_shard() {
    for index in [1, 0] {
        check_target_after_observation(FileKind::Directory, async |fixture| {
            let RenameFixture { observer, target, other_sources, .. } = fixture;
            let (directory, name) = &other_sources[index];
            let rename =
                observer.rename(*directory, name, target.0, &target.1, RenameMode::Replace);
            assert_eq!(rename.await, Err(Errno::NotEmpty.into()));
        });
    }
}

#[test]
fn source_is_absent_once_the_target_is_visible_in_another_shard() {
    run_default_scenario(async |scenario| {
        let (a, observer) = (&scenario.a, connect_slow_client(scenario).await);
        let directory = create_directory_in_other_shard(a, ROOT.get_shard()).await;
        let [source, target] = [ROOT, directory].map(|id| create_location(id, "job"));
        a.make_node(&source, FileKind::Regular).await.unwrap();
        scenario.warm_name(&observer, &source).await;
        let check_names = async {
            let lookup_target =
                async || observer.lookup_uncached(target.0, &target.1).await.unwrap();
            // The rename and the lookup each wait for one of the observer's slow revocations.
            let deadline = scenario.now() + 2 * PROPAGATION_DELAY + PROPAGATION_DELAY / 3;
            while matches!(lookup_target().await, LookupReply::Absent(_)) {
                assert!(scenario.now() < deadline, "the target is absent");
                scenario.sleep(PROPAGATION_DELAY / 30).await;
            }
            assert!(
                scenario.now() < deadline,
                "the target is {:?} late",
                scenario.now() - deadline
            );
            assert!(!has_name(&observer, &source).await, "both names are present");
        };
        futures::join!(a.rename(&source, &target, RenameMode::Replace), check_names).0.unwrap();
    });
}

#[test]
fn target_is_visible_after_a_logged_create_of_the_source() {
    run_owned_scenario(
        |_| {},
        async |scenario| {
            let (a, observer) = (&scenario.a, connect_slow_client(scenario).await);
            let directory = a.make_directory(ROOT, "repository").await.unwrap();
            let locks = a.make_directory(directory, "locks").await.unwrap();
            let old_files =
                Vec::from_iter((0..8).map(|index| create_location(locks, index.to_string())));
            let (source, target) =
                (create_location(locks, "data.lock"), create_location(directory, "data"));
            for location in old_files.iter().chain([&source]) {
                a.make_node(location, FileKind::Regular).await.unwrap();
            }
            let scratch = a.make_directory(directory, "scratch").await.unwrap();
            for (_, name) in &old_files {
                a.make_node(&(scratch, name.clone()), FileKind::Regular).await.unwrap();
            }
            scenario.sleep(Duration::from_secs(60)).await;
            observer.read_directory(observer.open_directory(scratch), 0, usize::MAX).await.unwrap();
            for (_, name) in &old_files[1..] {
                observer.unlink(scratch, name).await.unwrap();
            }
            assert_eq!(scenario.warm_name(&observer, &target).await, None);
            let check_target = async {
                scenario.sleep(PROPAGATION_DELAY / 3).await;
                // Removals after a listing acquire the write lease.
                observer
                    .read_directory(observer.open_directory(locks), 0, usize::MAX)
                    .await
                    .unwrap();
                observer.unlink(scratch, &old_files[0].1).await.unwrap();
                for (_, name) in &old_files {
                    observer.unlink(locks, name).await.unwrap();
                }
                let inode = describe_new_inode(FileKind::Regular);
                observer.create_exclusively(locks, &source.1, inode).await.unwrap();
                assert!(has_name(&observer, &target).await, "the target is absent");
            };
            futures::join!(a.rename(&source, &target, RenameMode::Replace), check_target)
                .0
                .unwrap();
        },
    );
}
