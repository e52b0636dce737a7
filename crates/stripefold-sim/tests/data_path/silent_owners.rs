//! A mount that has files open in the tree of a dead owner.

use std::sync::Arc;
use std::time::Duration;

use stripefold_protocol::InodeId;
use stripefold_protocol::metadata::OwnershipChange;
use stripefold_sim::kernel::{KernelFile, KernelOptions, Path, Thread};
use stripefold_sim::{ClusterOptions, SimulatedCluster, SimulatedMount, create_location};
use stripefold_sim_platform::Simulation;

/// Exceeds the number of concurrent polls.
const LOG_COUNT: usize = 24;
/// The documented lag of a mapping, with a margin. It is less than `lease_term`.
const MAX_DELAY: Duration = Duration::from_secs(2);

struct Scenario {
    reader: SimulatedMount,
    writer: SimulatedMount,
    thread: Thread,
    /// The owner has saved a second byte to the first, just before its death.
    logs: Vec<Arc<KernelFile>>,
    /// A file outside the tree. The reader has cached its one byte, which is 0.
    data: (InodeId, Arc<KernelFile>),
}

impl Scenario {
    async fn save_data(&self, value: u8) {
        let file = self.writer.open_for_writing(self.data.0).await.unwrap();
        self.writer.client.write(file.handle, 0, &[value]).await.unwrap();
        file.close().await.unwrap();
    }

    async fn load_data(&self) -> u8 {
        self.thread.load_range(&self.data.1, 0..1).await.unwrap()[0]
    }

    async fn open_lock_file(&self) -> Arc<KernelFile> {
        let path = Path::new(&self.reader.get_kernel().root, "lock");
        self.thread.open_file(&path, libc::O_WRONLY | libc::O_CREAT).await.unwrap()
    }
}

fn run_with_dead_owner(test: impl AsyncFn(&Scenario)) {
    let test = &test;
    Simulation::new(1).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
        let (owner, writer) = (cluster.add_mount("owner").await, cluster.add_mount("writer").await);
        let reader = cluster.with_kernel(Some(KernelOptions::HEALTHY)).add_mount("reader").await;
        let (root, thread) = (&reader.get_kernel().root, Thread::new(reader.get_kernel()));
        let open_file = async |path| {
            let file = thread.open_file(&path, libc::O_RDONLY).await.unwrap();
            assert_eq!(thread.load_range(&file, 0..1).await.unwrap(), [0]);
            file
        };
        let inode = writer.write_file(&create_location(InodeId::ROOT, "data"), &[0]).await.unwrap();
        let data = (inode, open_file(Path::new(root, "data")).await);

        let tree = owner.make_directory(InodeId::ROOT, "tree").await.unwrap();
        let directory = thread.resolve_directory("tree").await.unwrap();
        let (mut inodes, mut logs) = (Vec::new(), Vec::new());
        for name in (0..LOG_COUNT).map(|index| format!("log-{index}")) {
            inodes.push(owner.write_file(&create_location(tree, &name), &[0]).await.unwrap());
            logs.push(open_file(Path::new(&directory, &name)).await);
        }
        // The reader would recall the write lease.
        reader.machine.pause();
        let first_log = owner.open_for_writing(inodes[0]).await.unwrap();
        owner.client.append(first_log.handle, &[1]).await.unwrap();
        first_log.close().await.unwrap();
        owner.client.change_ownership(tree, OwnershipChange::Own).await.unwrap();
        owner.machine.kill();
        reader.machine.resume();
        world.sleep(MAX_DELAY).await;
        test(&Scenario { reader, writer, thread, logs, data }).await;
    });
}

#[test]
fn mapping_outside_the_tree_of_a_dead_owner_is_refreshed() {
    run_with_dead_owner(async |scenario| {
        for value in 1..=8 {
            scenario.save_data(value).await;
            scenario.reader.world.sleep(MAX_DELAY).await;
            assert_eq!(scenario.load_data().await, value, "the mapping lacks saved data");
        }
    });
}

#[test]
fn lock_shows_all_saved_data_without_waiting_for_a_dead_owner() {
    run_with_dead_owner(async |scenario @ Scenario { reader, thread, logs, .. }| {
        let (file, runtime) = (scenario.open_lock_file().await, reader.world.get_runtime());
        for value in 1..=8 {
            scenario.save_data(value).await;
            let result = runtime.run_with_timeout(MAX_DELAY, thread.lock_file(&file)).await;
            assert_eq!(result, Ok(Ok(())), "the lock waits for the dead owner");
            assert_eq!(scenario.load_data().await, value);
            reader.world.sleep(MAX_DELAY / 2).await;
        }
        assert!(reader.client.has_silent_owner(get_tree(reader).await).await);
        assert_eq!(thread.splice_range(&logs[0], 0..10).await.unwrap(), [0, 1]);
    });
}

async fn get_tree(mount: &SimulatedMount) -> InodeId {
    mount.lookup(&create_location(InodeId::ROOT, "tree")).await.unwrap().unwrap()
}
