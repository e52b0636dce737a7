//! A simulated cluster with two clients, and the counters of all its processes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use metrics::{Counter, Gauge, Histogram, Key, KeyName, Metadata, Recorder, SharedString, Unit};
use parking_lot::Mutex;
use stripefold_client::{Client, FileHandle, OpenOptions};
use stripefold_protocol::metadata::NewInode;
use stripefold_protocol::*;
use stripefold_sim::{
    ClusterOptions, SimulatedCluster, SimulatedNode, create_location, generate_random_bytes,
};
use stripefold_sim_platform::{Machine, Simulation, World};

pub const KIB: usize = 1 << 10;
pub const MIB: usize = 1 << 20;

/// Counters by name. The requests that clients send are counted under the name of their method.
#[derive(Clone, Default)]
struct Counters(Arc<Mutex<BTreeMap<String, Arc<AtomicU64>>>>);

impl Recorder for Counters {
    fn describe_counter(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_gauge(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_histogram(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn register_counter(&self, key: &Key, _: &Metadata<'_>) -> Counter {
        let name = match key.name() {
            "stripefold_rpc_client_requests_total" => key.labels().next().unwrap().value(),
            name => name,
        };
        Counter::from_arc(self.0.lock().entry(name.to_owned()).or_default().clone())
    }

    fn register_gauge(&self, _: &Key, _: &Metadata<'_>) -> Gauge {
        Gauge::noop()
    }

    fn register_histogram(&self, _: &Key, _: &Metadata<'_>) -> Histogram {
        Histogram::noop()
    }
}

pub struct Fixture {
    pub world: World,
    pub cluster: SimulatedCluster,
    pub storage_nodes: Vec<SimulatedNode>,
    pub writer: Client,
    pub writer_machine: Machine,
    pub reader: Client,
    counters: Counters,
}

/// Runs `test` once per seed. No rebuild starts unless `configure` lowers `node_out_timeout`.
pub fn run_test(seed_count: u64, configure: impl Fn(&mut Settings), test: impl AsyncFn(&Fixture)) {
    run_test_on_cluster(seed_count, |options| configure(&mut options.settings), test);
}

pub fn run_test_on_cluster(
    seed_count: u64,
    configure: impl Fn(&mut ClusterOptions),
    test: impl AsyncFn(&Fixture),
) {
    run_test_with_versions(seed_count, ProtocolVersions::default(), configure, test);
}

pub fn run_test_with_versions(
    seed_count: u64,
    versions: ProtocolVersions,
    configure: impl Fn(&mut ClusterOptions),
    test: impl AsyncFn(&Fixture),
) {
    for seed in 0..seed_count {
        let mut options = ClusterOptions::default();
        options.settings.node_out_timeout = Duration::from_secs(3600);
        configure(&mut options);
        let (counters, test) = (Counters::default(), &test);
        metrics::with_local_recorder(&counters.clone(), || {
            Simulation::new(seed).run(|world| async move {
                let cluster =
                    SimulatedCluster::start_with_versions(&world, options, versions).await;
                let writer_machine = cluster.add_machine("writer");
                let writer = cluster.start_mount(&writer_machine).await.unwrap().client;
                let reader = cluster.add_mount("reader").await.client;
                let storage_nodes = cluster.get_nodes(NodeKind::Storage);
                test(&Fixture {
                    world,
                    cluster,
                    storage_nodes,
                    writer,
                    writer_machine,
                    reader,
                    counters,
                })
                .await;
            });
        });
    }
}

pub async fn open_file(client: &Client, inode: InodeId) -> FileHandle {
    let options = OpenOptions { is_writable: true, should_truncate: false };
    client.open(inode, options).await.unwrap().handle
}

pub async fn close_file(client: &Client, handle: FileHandle) -> Result<()> {
    let result = client.flush(handle, 0).await;
    result.and(client.release(handle).await)
}

pub async fn read_file(client: &Client, inode: InodeId) -> Result<Bytes> {
    let handle = client.open(inode, OpenOptions::default()).await?.handle;
    let result = client.read(handle, 0, 1 << 30).await;
    client.release(handle).await.and(result)
}

impl Fixture {
    pub fn generate_data(&self, length: usize) -> Vec<u8> {
        generate_random_bytes(self.world.get_runtime().generate_u64(), length)
    }

    /// Creates and opens a file on the writer.
    pub async fn create_file(&self) -> (InodeId, FileHandle) {
        let name = self.world.get_runtime().generate_u64().to_string();
        let (directory, name) = create_location(InodeId::ROOT, name);
        let inode = NewInode::new(FileKind::Regular, 0o644, 0, 0);
        let (entry, open) = self.writer.create(directory, &name, inode).await.unwrap();
        (entry.attributes.inode.id, open.handle)
    }

    pub async fn write_file(&self, length: usize) -> (InodeId, Vec<u8>) {
        let (inode, handle) = self.create_file().await;
        let data = self.generate_data(length);
        self.writer.write(handle, 0, &data).await.unwrap();
        close_file(&self.writer, handle).await.unwrap();
        (inode, data)
    }

    /// Reads on the other client.
    pub async fn assert_content(&self, inode: InodeId, expected: &[u8]) {
        let actual = read_file(&self.reader, inode).await.unwrap();
        assert_eq!(actual.len(), expected.len());
        assert!(actual == expected, "content of inode {inode} differs");
    }

    pub async fn get_committed_inode(&self, inode: InodeId) -> Arc<Inode> {
        self.reader.get_attributes(inode).await.unwrap().inode
    }

    pub async fn get_stripes(&self, inode: InodeId) -> Vec<Stripe> {
        let request = metadata::GetExtents { inode, start: 0, end: u64::MAX };
        let page = self.cluster.call_leader(inode.get_shard(), &request).await.unwrap().value;
        let stripes = page.extents.into_iter().filter_map(|extent| match extent.data {
            ExtentData::Stripe { stripe, .. } => Some(stripe),
            ExtentData::Inline(_) => None,
        });
        stripes.collect()
    }

    /// In order of fragment index.
    pub fn get_holders(&self, stripe: &Stripe) -> Vec<SimulatedNode> {
        let map = self.cluster.get_admin().get_map();
        let slots = &map.get_placement_group(stripe.group).unwrap().slots;
        let find_holder = |slot: usize| {
            let name = &map.nodes[&slots[slot].holder].name;
            self.storage_nodes.iter().find(|node| node.machine.get_name() == name).unwrap().clone()
        };
        stripe.iterate_slots().map(find_holder).collect()
    }

    /// Returns the increase of a counter since the last call.
    pub fn take_count(&self, name: &str) -> u64 {
        self.counters.0.lock().get(name).map_or(0, |count| count.swap(0, Ordering::Relaxed))
    }

    pub async fn measure_duration<T>(&self, future: impl Future<Output = T>) -> (T, Duration) {
        let start = self.world.now();
        (future.await, self.world.now() - start)
    }

    pub async fn sleep_milliseconds(&self, milliseconds: u64) {
        self.world.sleep(Duration::from_millis(milliseconds)).await;
    }
}
