//! One seed: start a cluster, run workloads under faults, then verify, delete and reclaim.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stripefold_protocol::timing::set_tuning_factors;
use stripefold_protocol::{InodeId, NodeKind, UserCredentials};
use stripefold_sim_platform::{Simulation, World};

use crate::checks::{
    audit_fragments, check_namespace, check_overhead, check_packs, check_reclamation,
    check_references, check_usage, remove_tree,
};
use crate::clients::{ClientMachine, Load, has_lost_changes};
use crate::faults::{FaultInjector, REPAIR_TIMEOUT};
use crate::plan::Plan;
use crate::tuning::generate_factors;
use crate::workloads::create_workload;
use crate::{Overrides, SimulatedCluster, SimulatedMount, SimulatedNode};

const AUDIT_INTERVAL: Duration = Duration::from_secs(4);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    pub trace_hash: u64,
    pub virtual_time: Duration,
    pub step_count: u64,
    /// Steps that failed during an outage that permits it.
    pub failed_step_count: u64,
    pub fault_count: u64,
    /// The duration and description of the longest step outside any outage.
    pub slowest_step: (Duration, String),
}

/// From this seed on, a recovery state also has partitions and moved storage nodes.
pub const FIRST_RECOVERY_FAULT_SEED: u64 = 1_000_000;

/// Returns the description of the first broken promise, panic or livelock, if there is one.
pub fn run_seed(seed: u64, overrides: &Overrides) -> Result<Report, String> {
    let simulation = Simulation::new(seed).with_time_limit(Duration::from_secs(1800));
    let filter = overrides.tuning_filter.clone();
    set_tuning_factors((seed % 2 == 1).then(|| generate_factors(seed, filter)));
    let result = simulation
        .with_poll_limit(10_000_000)
        .try_run(|world| run_scenario(world, seed, overrides));
    set_tuning_factors(None);
    result
}

async fn run_scenario(world: World, seed: u64, overrides: &Overrides) -> Report {
    if overrides.recovery_state {
        return crate::recovery::check_random_state(&world, seed >= FIRST_RECOVERY_FAULT_SEED)
            .await;
    }
    let mut plan = Plan::generate(&world, overrides);
    plan.procedure.inspect(|procedure| procedure.adapt_plan(&mut plan));
    let kernel_options = plan.generate_kernel_options(&world);
    tracing::info!(?plan, ?kernel_options, "starting");
    let cluster =
        SimulatedCluster::start_with_versions(&world, plan.cluster.clone(), plan.versions).await;
    let cluster = cluster.with_kernel(kernel_options);
    world.get_network().set_latency(Duration::from_micros(50)..=plan.max_network_latency);
    for node in
        [NodeKind::Metadata, NodeKind::Storage].iter().flat_map(|kind| cluster.get_nodes(*kind))
    {
        let disk = node.machine.get_disk();
        disk.set_sync_latency(Duration::from_micros(100)..=plan.max_sync_latency);
        // The seeds with slow disks also have stores that are larger than memory.
        if plan.max_sync_latency > Duration::from_millis(1) {
            disk.set_cache_miss_probability(0.2);
        }
    }
    let load = prepare_load(&cluster, &plan).await;
    let clients: Vec<_> = (0..plan.mount_count)
        .map(|index| ClientMachine::new(cluster.add_machine(&format!("client-{index}"))))
        .collect();
    let injector = FaultInjector::new(&cluster, &clients, &load.cluster_outages, plan.duration);

    let runtime = world.get_runtime();
    let start_workers =
        |client: &ClientMachine| runtime.spawn_scoped(client.clone().run_workers(load.clone()));
    let workers: Vec<_> = clients.iter().map(start_workers).collect();
    let monitor = runtime.spawn_scoped(monitor_cluster(cluster.clone(), injector.clone()));
    let stop_load = async {
        let procedure = async { plan.procedure?.run_under_load(&cluster, &plan).await };
        let (saved_state, ()) =
            futures::join!(procedure, world.sleep(plan.duration + Duration::from_secs(2)));
        load.is_stopping.store(true, Relaxed);
        saved_state
    };
    let ((), saved_state) = futures::join!(injector.run_schedule(&plan.faults), stop_load);
    futures::future::join_all(workers).await;

    tracing::info!("verifying");
    injector.wait_until_repaired().await;
    // Requests whose outcome is unknown can still be in flight.
    world.sleep(Duration::from_secs(1)).await;
    drop(monitor);
    let mount = match saved_state {
        Some(saved_state) => {
            clients.iter().for_each(|client| client.machine.kill());
            saved_state.recover_cluster(&cluster, &injector.list_nodes(&[NodeKind::Metadata])).await
        }
        None => verify_all_mounts(&load, &injector, &clients).await,
    };
    cluster.wait_until_ok("namespace", REPAIR_TIMEOUT, || check_namespace(&cluster, &mount)).await;
    cluster.wait_until_ok("usage", REPAIR_TIMEOUT, || check_usage(&cluster, &mount)).await;

    tracing::info!("deleting everything");
    for snapshot in
        mount.client.get_trees().list_snapshots().await.expect("[availability] snapshot list")
    {
        let result =
            mount.client.get_trees().delete_snapshot(snapshot.key, &UserCredentials::ROOT).await;
        result.expect("[snapshot] a listed snapshot can be deleted");
    }
    let result = remove_tree(&mount, InodeId::ROOT).await;
    result.unwrap_or_else(|error| panic!("[namespace] cannot delete everything: {error}"));
    injector.check_divergence(&cluster.wait_until_healthy(REPAIR_TIMEOUT).await);
    cluster.wait_until_ok("reclamation", REPAIR_TIMEOUT, || check_reclamation(&cluster)).await;
    cluster.wait_until_ok("usage", REPAIR_TIMEOUT, || check_usage(&cluster, &mount)).await;
    injector.check_processes();
    Report {
        trace_hash: world.get_trace_hash(),
        virtual_time: world.now(),
        step_count: load.step_count.load(Relaxed),
        failed_step_count: load.failed_step_count.load(Relaxed),
        slowest_step: std::mem::take(&mut load.slowest_step.lock()),
        fault_count: injector.fault_count.load(Relaxed),
    }
}

async fn prepare_load(cluster: &SimulatedCluster, plan: &Plan) -> Arc<Load> {
    let mount = cluster.add_mount("setup").await;
    let mut workloads = Vec::new();
    for kind in &plan.workloads {
        let workload = create_workload(*kind, &mount, plan.has_owned_trees).await;
        workloads.push((*kind, workload.expect("[availability] setup")));
    }
    mount.client.shut_down().await.expect("[availability] shutdown");
    mount.machine.kill();
    Arc::new(Load {
        cluster: cluster.clone(),
        workloads,
        worker_count: plan.worker_count,
        interruption_probability: plan.interruption_probability,
        cluster_outages: Default::default(),
        is_stopping: Default::default(),
        slowest_step: Default::default(),
        step_count: Default::default(),
        failed_step_count: Default::default(),
    })
}

/// Checks I2 and I5 during the faults, before a repair can hide a violation.
async fn monitor_cluster(cluster: SimulatedCluster, injector: Arc<FaultInjector>) {
    let world = cluster.get_world();
    loop {
        world.sleep(AUDIT_INTERVAL).await;
        injector.check_processes();
        let start = world.now();
        if !injector.has_ended()
            && let Ok(audit) = audit_fragments(&cluster).await
            && !injector.storage_damage.has_outage_since(start)
        {
            assert!(audit.damaged_fragments.is_empty(), "[redundancy] {audit:?}");
        }
    }
}

/// Returns a new mount.
async fn verify_all_mounts(
    load: &Load,
    injector: &FaultInjector,
    clients: &[ClientMachine],
) -> SimulatedMount {
    let cluster = &load.cluster;
    cluster.wait_until_ok("packing", REPAIR_TIMEOUT, || check_packs(cluster)).await;
    if cluster.get_settings().repack_age < REPAIR_TIMEOUT {
        cluster.wait_until_ok("overhead", REPAIR_TIMEOUT, || check_overhead(cluster)).await;
    }
    cluster.wait_until_ok("references", REPAIR_TIMEOUT, || check_references(cluster)).await;
    let mount = verify_without_two_storage_nodes(load, injector).await;
    for client in clients {
        let warm_mount = client.mount.lock().take().filter(|mount| !has_lost_changes(mount));
        if let Some(warm_mount) = warm_mount.filter(|_| client.machine.is_running()) {
            verify_workloads(load, &warm_mount).await;
            // Its kernel would keep removed inodes pinned. The deletion now meets a silent owner.
            client.machine.kill();
        }
    }
    mount
}

/// Promise 1, on a new mount, which is returned.
async fn verify_without_two_storage_nodes(load: &Load, injector: &FaultInjector) -> SimulatedMount {
    let world = load.cluster.get_world();
    let mut stopped_nodes = injector.list_nodes(&[NodeKind::Storage]);
    while stopped_nodes.len() > 2 {
        stopped_nodes.swap_remove(world.generate_in_range(0..stopped_nodes.len()));
    }
    stopped_nodes.iter().for_each(|node| node.machine.kill());
    let mount = load.cluster.add_mount("verifier").await;
    verify_workloads(load, &mount).await;
    stopped_nodes.iter().for_each(SimulatedNode::start);
    mount
}

async fn verify_workloads(load: &Load, mount: &SimulatedMount) {
    let checks = load.workloads.iter().map(async |(kind, workload)| {
        if let Err(error) = workload.verify_state(mount).await {
            panic!("[durability] {} cannot read {kind:?}: {error}", mount.machine.get_name());
        }
    });
    futures::future::join_all(checks).await;
}
