//! The order of replies, invalidations and acknowledgements.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use stripefold_client::{Client, KernelCache, OpenOptions, Validity};
use stripefold_platform::BoxFuture;
use stripefold_protocol::metadata::{AttributeChanges, RenameMode};
use stripefold_protocol::{Error, InodeId, Name, Role};
use stripefold_sim_platform::Machine;

use crate::*;

#[derive(Default)]
struct RecordingKernel {
    invalidated_names: Mutex<Vec<Location>>,
    blocked_directories: Mutex<BTreeSet<InodeId>>,
    /// Stands for the lock of every directory.
    directory_lock: Arc<tokio::sync::Mutex<()>>,
    suspended_duration: Mutex<Duration>,
}

impl KernelCache for RecordingKernel {
    fn refresh_times(&self, _: InodeId) {}

    fn read_suspended_duration(&self) -> Duration {
        *self.suspended_duration.lock()
    }

    fn invalidate_attributes(&self, _: Vec<InodeId>) -> BoxFuture<'static, ()> {
        std::future::ready(()).boxed()
    }

    fn invalidate_entries(&self, directory: InodeId, names: Vec<Name>) -> BoxFuture<'static, ()> {
        if self.blocked_directories.lock().contains(&directory) {
            return std::future::pending().boxed();
        }
        self.invalidated_names.lock().extend(names.into_iter().map(|name| (directory, name)));
        self.directory_lock.clone().lock_owned().map(drop).boxed()
    }
}

async fn connect_client(scenario: &Scenario) -> (Client, Arc<RecordingKernel>) {
    let name = format!("client-{}", scenario.now().as_micros());
    connect_client_on(scenario, &scenario.cluster.add_machine(&name)).await
}

async fn connect_client_on(
    scenario: &Scenario,
    machine: &Machine,
) -> (Client, Arc<RecordingKernel>) {
    let platform = machine.start(Role::Client);
    let config = scenario.cluster.get_admin().get_config().clone();
    let client = Client::connect(platform.runtime, platform.network, config).await.unwrap();
    let kernel = Arc::<RecordingKernel>::default();
    client.set_kernel_cache(kernel.clone());
    (client, kernel)
}

async fn get_name_validity(client: &Client, (directory, name): &Location) -> Validity {
    match client.lookup(*directory, name).await.unwrap() {
        LookupReply::Found(reply) => reply.validity,
        LookupReply::Absent(validity) => validity,
    }
}

/// Returns the kernel timeout of `location` in a directory that has been leased for a whole term.
async fn cache_stable_name(scenario: &Scenario, client: &Client, location: &Location) -> Duration {
    scenario.warm_name(client, location).await;
    scenario.sleep(LEASE_TERM).await;
    let timeout = get_name_validity(client, location).await.get_timeout(client.get_runtime().now());
    assert!(timeout > LEASE_TERM / 2 && timeout < LEASE_TERM, "{timeout:?}");
    timeout
}

#[test]
fn blocked_invalidation_delays_only_its_own_directory() {
    run_default_scenario(async |scenario| {
        let (a, (client, kernel)) = (&scenario.a, connect_client(scenario).await);
        let mut directories = Vec::<InodeId>::new();
        while directories.len() < 2 {
            let directory = a.make_directory(ROOT, format!("{:?}", scenario.now())).await.unwrap();
            directories.extend((directory.get_shard() == ROOT.get_shard()).then_some(directory));
        }
        let [blocked, other] = [0, 1].map(|index| create_location(directories[index], "file"));
        scenario.warm_name(&client, &other).await;
        let timeout = cache_stable_name(scenario, &client, &blocked).await;
        get_name_validity(&client, &other).await;
        kernel.blocked_directories.lock().insert(blocked.0);

        let create_other = async {
            scenario.sleep(PROPAGATION_DELAY).await;
            scenario.measure_duration(a.write_file(&other, b"")).await
        };
        let ((_, blocked_delay), (_, other_delay)) =
            futures::join!(scenario.measure_duration(a.write_file(&blocked, b"")), create_other);
        assert!(
            blocked_delay >= timeout && blocked_delay < timeout + PROPAGATION_DELAY,
            "{blocked_delay:?}"
        );
        assert!(other_delay < PROPAGATION_DELAY, "{other_delay:?}");
        assert_eq!(*kernel.invalidated_names.lock(), [other]);
    });
}

#[test]
fn invalidation_waits_for_a_reply_in_flight() {
    run_default_scenario(async |scenario| {
        let (client, kernel) = connect_client(scenario).await;
        let location = create_location(ROOT, "file");
        cache_stable_name(scenario, &client, &location).await;
        let validity = get_name_validity(&client, &location).await;
        let deliver_reply = async {
            scenario.sleep(PROPAGATION_DELAY).await;
            assert!(kernel.invalidated_names.lock().is_empty());
            drop(validity);
        };
        let ((_, delay), ()) = futures::join!(
            scenario.measure_duration(scenario.a.write_file(&location, b"")),
            deliver_reply
        );
        assert!(delay >= PROPAGATION_DELAY && delay < 2 * PROPAGATION_DELAY, "{delay:?}");
        assert_eq!(*kernel.invalidated_names.lock(), [location]);
    });
}

#[test]
fn renamed_entry_is_invalidated_under_its_new_name() {
    run_default_scenario(async |scenario| {
        let (a, (client, kernel)) = (&scenario.a, connect_client(scenario).await);
        let source = create_location(ROOT, "source");
        let target = create_location(a.make_directory(ROOT, "directory").await.unwrap(), "target");
        a.write_file(&source, b"").await.unwrap();
        scenario.warm_name(&client, &target).await;
        cache_stable_name(scenario, &client, &source).await;

        let mode = RenameMode::Replace;
        assert!(!client.prepare_rename(source.0, &source.1, target.0, &target.1, mode).await);
        client.rename(source.0, &source.1, target.0, &target.1, mode).await.unwrap();
        a.unlink(&target).await.unwrap();
        assert!(kernel.invalidated_names.lock().contains(&target));
    });
}

#[test]
fn entry_has_no_timeout_left_when_it_moves_to_an_unleased_directory() {
    for should_revalidate in [true, false] {
        run_default_scenario(async |scenario| {
            let (a, (client, kernel)) = (&scenario.a, connect_client(scenario).await);
            let source = create_location(ROOT, "source");
            let target =
                create_location(a.make_directory(ROOT, "directory").await.unwrap(), "target");
            a.write_file(&source, b"").await.unwrap();
            let mut timeout = cache_stable_name(scenario, &client, &source).await;
            kernel.blocked_directories.lock().insert(ROOT);

            let mode = RenameMode::Replace;
            let prepare = || client.prepare_rename(source.0, &source.1, target.0, &target.1, mode);
            if should_revalidate {
                assert!(prepare().await);
                timeout = get_name_validity(&client, &source)
                    .await
                    .get_timeout(client.get_runtime().now());
                assert_eq!(timeout, Duration::ZERO);
                assert!(!prepare().await);
            }
            let rename = client.rename(source.0, &source.1, target.0, &target.1, mode);
            let (result, delay) = scenario.measure_duration(rename).await;
            result.unwrap();
            assert!(delay >= timeout && delay < timeout + PROPAGATION_DELAY, "{delay:?}");
        });
    }
}

#[test]
fn open_reports_whether_pages_and_size_are_current() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let inode = a.write_file(&create_location(ROOT, "file"), b"first").await.unwrap();
        let open = async || {
            let reply = b.client.open(inode, OpenOptions::default()).await.unwrap();
            (reply.handle, (reply.is_page_cache_current, reply.is_size_current))
        };
        let overwrite = async |mount: &SimulatedMount, content: &[u8]| {
            let file = mount.open_for_writing(inode).await.unwrap();
            mount.client.write(file.handle, 0, content).await.unwrap();
            file.close().await.unwrap();
        };

        b.client.get_attributes(inode).await.unwrap();
        let (handle, state) = open().await;
        assert_eq!(state, (false, true));
        assert_eq!(
            open().await.1,
            (false, true),
            "the first open may not have dropped the pages yet"
        );
        b.client.read(handle, 0, 1).await.unwrap();
        assert_eq!(open().await.1, (true, true));
        overwrite(b, b"second").await;
        assert_eq!(open().await.1, (true, true));
        overwrite(a, b"fourth").await;
        assert_eq!(open().await.1, (false, true));
        overwrite(a, b"a longer one").await;
        assert_eq!(open().await.1, (false, false));
    });
}

#[test]
fn resume_from_suspend_invalidates_names_whose_lease_has_ended() {
    run_default_scenario(async |scenario| {
        let machine = scenario.cluster.add_machine("c");
        let (client, kernel) = connect_client_on(scenario, &machine).await;
        let location = create_location(ROOT, "file");
        cache_stable_name(scenario, &client, &location).await;
        machine.pause();
        scenario.sleep(20 * LEASE_TERM).await;
        *kernel.suspended_duration.lock() = 20 * LEASE_TERM;
        machine.resume();
        client.check_for_suspend();
        scenario.sleep(Duration::from_millis(1)).await;
        assert_eq!(*kernel.invalidated_names.lock(), [location]);
    });
}

#[test]
fn change_of_a_new_directory_waits_instead_of_a_lookup_that_blocks_its_revocation() {
    run_default_scenario(async |scenario| {
        let (Scenario { a, .. }, (client, kernel)) = (scenario, connect_client(scenario).await);
        let location = create_location(ROOT, "directory");
        let timeout = cache_stable_name(scenario, &client, &location).await;
        kernel.blocked_directories.lock().insert(ROOT);
        let start = scenario.now();
        let use_directory = async {
            scenario.sleep(PROPAGATION_DELAY).await;
            let LookupReply::Found(reply) = client.lookup(ROOT, &location.1).await.unwrap() else {
                panic!("the new directory is absent");
            };
            assert!(scenario.now() - start < 2 * PROPAGATION_DELAY);
            let changes = AttributeChanges { mode: Some(0o700), ..Default::default() };
            client.set_attributes(reply.attributes.inode.id, None, changes).await.unwrap();
            assert!(scenario.now() - start >= timeout);
        };
        futures::join!(a.make_node(&location, FileKind::Directory), use_directory).0.unwrap();
    });
}

#[test]
fn name_is_invalidated_after_its_deadline_in_case_its_reply_was_applied_late() {
    run_default_scenario(async |scenario| {
        let (client, kernel) = connect_client(scenario).await;
        let location = create_location(ROOT, "file");
        let timeout = cache_stable_name(scenario, &client, &location).await;
        scenario.sleep(timeout + Duration::from_secs(1)).await;
        scenario.a.write_file(&location, b"").await.unwrap();
        assert_eq!(*kernel.invalidated_names.lock(), [location]);
    });
}

#[test]
fn rename_does_not_wait_for_a_timeout_that_was_already_invalidated() {
    run_default_scenario(async |scenario| {
        let (a, (client, kernel)) = (&scenario.a, connect_client(scenario).await);
        let [source, target] = ["source", "target"].map(|name| create_location(ROOT, name));
        a.write_file(&source, b"").await.unwrap();
        scenario.warm_name(&a.client, &source).await;
        cache_stable_name(scenario, &client, &source).await;
        assert!(client.should_release_locks(std::slice::from_ref(&source)).await);
        client.surrender_names(std::slice::from_ref(&source), Default::default()).1.await;
        get_name_validity(&client, &source).await;
        scenario.sleep(Duration::from_millis(20)).await;
        get_name_validity(&client, &source).await;
        kernel.blocked_directories.lock().insert(ROOT);

        let rename = async {
            scenario.sleep(Duration::from_millis(20)).await;
            let rename = client.rename(ROOT, &source.1, ROOT, &target.1, RenameMode::Replace);
            scenario.measure_duration(rename).await
        };
        let other = create_location(ROOT, "other");
        let ((result, delay), _) = futures::join!(rename, a.write_file(&other, b""));
        assert!(result.is_ok() && delay < 2 * PROPAGATION_DELAY, "{delay:?}");
    });
}

/// Far below the minimum timeout of a name.
const UNBLOCKED_DELAY: Duration = Duration::from_millis(100);

/// Unlinks `location` as a mount does. The repeated call finds the lease granted again.
async fn unlink_under_lock(
    scenario: &Scenario,
    mount: &(Client, Arc<RecordingKernel>),
    location: &Location,
) {
    let ((client, kernel), names) = (mount, std::slice::from_ref(location));
    let lock = kernel.directory_lock.lock().await;
    let guard = client.begin_change(names, true);
    if !client.should_release_locks(names).await {
        match client.unlink(location.0, &location.1).await {
            Err(Error::Conflict) => {}
            result => return result.unwrap(),
        }
    }
    let (_retry, invalidation) =
        client.surrender_names(names, client.get_runtime().now() + LEASE_TERM);
    drop((guard, lock));
    invalidation.await;
    get_name_validity(client, location).await;
    scenario.sleep(UNBLOCKED_DELAY / 5).await;
    let _lock = kernel.directory_lock.lock().await;
    get_name_validity(client, location).await;
    let _guard = client.begin_change(names, false);
    client.unlink(location.0, &location.1).await.unwrap();
}

#[test]
fn concurrent_unlinks_of_cached_files_wait_for_no_timeout() {
    // With an earlier change, one client is the first holder and keeps its lock.
    for has_first_holder in [false, true] {
        run_default_scenario(async |scenario| {
            let mounts = [connect_client(scenario).await, connect_client(scenario).await];
            let files = create_files(&scenario.a, ROOT, "file", 3).await;
            if has_first_holder {
                scenario.warm_name(&mounts[0].0, &files[2]).await;
                mounts[0].0.unlink(ROOT, &files[2].1).await.unwrap();
            }
            for (client, _) in &mounts {
                scenario.warm_name(client, &files[0]).await;
            }
            scenario.sleep(LEASE_TERM).await;
            for (client, _) in &mounts {
                get_name_validity(client, &files[0]).await;
            }
            let unlinks =
                [0, 1].map(|index| unlink_under_lock(scenario, &mounts[index], &files[index]));
            let (_, delay) = scenario.measure_duration(join_all(unlinks)).await;
            assert!(delay < UNBLOCKED_DELAY, "{delay:?}");
        });
    }
}

#[test]
fn change_releases_the_lock_that_blocks_a_split() {
    let configure = |settings: &mut Settings| settings.directory_split_entries = 4;
    run_scenario(1, configure, async |scenario| {
        let mount = connect_client(scenario).await;
        let files = create_files(&scenario.a, ROOT, "file", 3).await;
        cache_stable_name(scenario, &mount.0, &files[0]).await;
        let lock = mount.1.directory_lock.lock().await;
        let inode = mount.0.lookup_cached(ROOT, &files[0].1).unwrap().attributes.inode.id;
        mount.0.link(inode, ROOT, &create_location(ROOT, "fourth").1).await.unwrap();
        let names = &files[1..2];
        let guard = mount.0.begin_change(names, true);
        let unlink = mount.0.unlink(ROOT, &files[1].1);
        let (result, delay) = scenario.measure_duration(unlink).await;
        assert!(result == Err(Error::Conflict) && delay < UNBLOCKED_DELAY, "{result:?} {delay:?}");
        drop((guard, lock));
        let (_, delay) =
            scenario.measure_duration(unlink_under_lock(scenario, &mount, &files[1])).await;
        assert!(delay < UNBLOCKED_DELAY, "{delay:?}");
    });
}

#[test]
fn revocation_during_a_rename_invalidates_its_target_before_the_acknowledgement() {
    run_default_scenario(async |scenario| {
        let (a, (client, kernel)) = (&scenario.a, connect_client(scenario).await);
        let [source, target, other] =
            ["source", "target", "other"].map(|name| create_location(ROOT, name));
        a.write_file(&source, b"").await.unwrap();
        cache_stable_name(scenario, &client, &source).await;
        let lock = kernel.directory_lock.lock().await;
        let rename = async {
            scenario.sleep(UNBLOCKED_DELAY / 5).await;
            client.rename(ROOT, &source.1, ROOT, &target.1, RenameMode::Replace).await.unwrap();
            drop(lock);
        };
        let create = async {
            a.write_file(&other, b"").await.unwrap();
            assert!(kernel.invalidated_names.lock().contains(&target));
        };
        let (_, delay) = scenario.measure_duration(futures::future::join(create, rename)).await;
        assert!(delay < UNBLOCKED_DELAY, "{delay:?}");
    });
}

#[test]
fn names_of_a_stable_directory_get_long_timeouts_from_the_first_lease() {
    run_default_scenario(async |scenario| {
        let location = create_files(&scenario.a, ROOT, "file", 1).await.remove(0);
        scenario.sleep(LEASE_TERM).await;
        let (client, _) = connect_client(scenario).await;
        scenario.warm_name(&client, &location).await;
        let validity = get_name_validity(&client, &location).await;
        assert!(validity.get_timeout(client.get_runtime().now()) > LEASE_TERM / 2);
    });
}
