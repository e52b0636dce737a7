//! What the client lets a kernel cache, and when it takes that back.

use std::sync::Arc;

use parking_lot::Mutex;
use stripefold_client::{KernelCache, LeaseId, OpenOptions, Validity};
use stripefold_protocol::metadata::AttributeChanges;
use stripefold_protocol::{Name, Role};
use stripefold_sim_platform::Machine;

use crate::*;

#[derive(Default)]
struct RecordingKernel(Mutex<Vec<LeaseId>>);

impl KernelCache for RecordingKernel {
    fn revoke_lease(&self, lease: LeaseId) {
        self.0.lock().push(lease);
    }

    fn refresh_times(&self, _: InodeId) {}

    fn hide_previous_name(&self, _: InodeId, _: &Name) {}
}

/// A client whose kernel has received `validity` for an absent name.
struct Holder {
    machine: Machine,
    client: Client,
    kernel: Arc<RecordingKernel>,
    location: Location,
    validity: Validity,
}

impl Holder {
    async fn start(scenario: &Scenario) -> Self {
        let machine = scenario.cluster.add_machine("holder");
        let platform = machine.start(Role::Client);
        let config = scenario.cluster.get_admin().get_config().clone();
        let client = Client::connect(platform.runtime, platform.network, config).await.unwrap();
        let (kernel, location) = (Arc::<RecordingKernel>::default(), create_location(ROOT, "name"));
        client.set_kernel_cache(kernel.clone());
        scenario.warm_name(&client, &location).await;
        let mut holder = Self { machine, client, kernel, location, validity: Validity::default() };
        assert!(holder.renew_validity().await);
        holder
    }

    /// Returns true if the name has a timeout.
    async fn renew_validity(&mut self) -> bool {
        let reply = self.client.lookup(ROOT, &self.location.1).await.unwrap();
        let LookupReply::Absent(validity) = reply else { panic!("the name is present") };
        self.validity = validity;
        !self.validity.get_timeout(self.client.get_runtime().now()).is_zero()
    }

    fn is_revoked(&self) -> bool {
        self.validity.list_leases().any(|lease| self.kernel.0.lock().contains(&lease))
    }
}

#[test]
fn kernel_lease_is_revoked_before_the_change_returns() {
    run_default_scenario(async |scenario| {
        let holder = Holder::start(scenario).await;
        assert!(!holder.is_revoked());
        let (_, delay) =
            scenario.measure_duration(scenario.a.write_file(&holder.location, b"")).await;
        assert!(holder.is_revoked() && delay < PROPAGATION_DELAY, "{delay:?}");
        assert_eq!(holder.validity.get_timeout(holder.client.get_runtime().now()), Duration::ZERO);
    });
}

#[test]
fn holder_that_is_cut_off_revokes_its_kernel_leases_before_the_shard_stops_waiting() {
    run_default_scenario(async |scenario| {
        let holder = Holder::start(scenario).await;
        scenario.cluster.get_world().get_network().isolate_machine(&holder.machine);
        let (_, delay) =
            scenario.measure_duration(scenario.a.write_file(&holder.location, b"")).await;
        assert!(holder.is_revoked(), "[stale answer] the kernel still has the lapsed lease");
        assert!(delay > LEASE_TERM / 2, "{delay:?}");
    });
}

#[test]
fn suspended_leases_are_not_used_before_a_later_renewal() {
    run_default_scenario(async |scenario| {
        let mut holder = Holder::start(scenario).await;
        holder
            .client
            .suspend_leases(2 * LEASE_TERM, stripefold_client::SuspensionCause::MachinePause);
        assert!(holder.is_revoked());
        for _ in 0..20 {
            assert!(lookup_locally(&holder.client, &holder.location).is_none());
            assert!(!holder.renew_validity().await);
            scenario.sleep(LEASE_TERM / 11).await;
        }
        scenario.warm_name(&holder.client, &holder.location).await;
        assert!(holder.renew_validity().await);
    });
}

#[test]
fn new_directory_is_not_used_while_a_cache_still_denies_it() {
    run_default_scenario(async |scenario| {
        let (Scenario { a, b, .. }, holder) = (scenario, Holder::start(scenario).await);
        holder.machine.pause();
        let use_directory = async {
            scenario.sleep(PROPAGATION_DELAY).await;
            let directory = b.lookup(&holder.location).await.unwrap().unwrap();
            let changes = AttributeChanges { mode: Some(0o700), ..Default::default() };
            b.client.set_attributes(directory, None, changes).await.unwrap();
            assert_eq!(
                holder.validity.get_timeout(holder.client.get_runtime().now()),
                Duration::ZERO
            );
        };
        futures::join!(a.make_node(&holder.location, FileKind::Directory), use_directory)
            .0
            .unwrap();
    });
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
