//! Measures how long a write of the log or a read of the store has been running (I12).

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_platform::Instant;

/// The same limit as for the syncs of a storage node.
const MAX_STALL_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct DiskWatchdog {
    /// The running reads. New ones use `current_index`, which changes once the other count is 0.
    read_counts: [AtomicUsize; 2],
    current_index: AtomicUsize,
    stalls: Mutex<Stalls>,
}

/// The durations are sums of ticks, so that a pause of the process counts only once.
#[derive(Default)]
struct Stalls {
    read_duration: Duration,
    write_duration: Duration,
    write_start: Option<Instant>,
}

pub(crate) struct RunningRead<'a>(&'a AtomicUsize);

impl Drop for RunningRead<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl DiskWatchdog {
    pub fn start_read(&self) -> RunningRead<'_> {
        let count = &self.read_counts[self.current_index.load(Relaxed)];
        count.fetch_add(1, Relaxed);
        RunningRead(count)
    }

    /// `write_start` is the start of the batch that the log is writing.
    pub fn advance_tick(&self, interval: Duration, write_start: Option<Instant>) {
        let mut stalls = self.stalls.lock();
        let previous_start = std::mem::replace(&mut stalls.write_start, write_start);
        if write_start.is_some() && write_start == previous_start {
            stalls.write_duration += interval;
        } else {
            stalls.write_duration = Duration::ZERO;
        }
        let older_index = self.current_index.load(Relaxed) ^ 1;
        if self.read_counts[older_index].load(Relaxed) > 0 {
            stalls.read_duration += interval;
        } else {
            stalls.read_duration = Duration::ZERO;
            self.current_index.store(older_index, Relaxed);
        }
    }

    pub fn get_read_stall_duration(&self) -> Duration {
        self.stalls.lock().read_duration
    }

    pub fn is_disk_hung(&self) -> bool {
        let stalls = self.stalls.lock();
        stalls.read_duration.max(stalls.write_duration) > MAX_STALL_DURATION
    }
}

#[cfg(test)]
mod tests {
    use stripefold_protocol::{Address, ClusterId, NodeId, RaftGroupId, Role, Settings};
    use stripefold_rpc::{Router, RpcClient, Server};
    use stripefold_sim_platform::Simulation;

    use super::*;
    use crate::RaftHost;
    use crate::invalid_input_tests::Discard;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn overlapping_reads_and_consecutive_writes_are_no_stall() {
        let watchdog = DiskWatchdog::default();
        let mut read = watchdog.start_read();
        for tick in 0..100 {
            watchdog.advance_tick(SECOND, Some(Instant(SECOND * (tick / 5))));
            drop(std::mem::replace(&mut read, watchdog.start_read()));
            assert!(!watchdog.is_disk_hung());
        }
    }

    /// A simulated store never blocks, so the test registers the read itself.
    #[test]
    fn leader_with_a_hung_read_hands_over() {
        Simulation::new(1).run(async |world| {
            let ids = [1, 2, 3].map(NodeId);
            let peers = ids.map(|id| (id, Address::from(format!("node-{}:7000", id.0).as_str())));
            let (mut hosts, mut groups, mut servers) = (Vec::new(), Vec::new(), Vec::new());
            for (id, address) in &peers {
                let platform = world.add_machine(&format!("node-{}", id.0)).start(Role::Node);
                let (runtime, network) = (platform.runtime.clone(), platform.network.clone());
                let rpc = RpcClient::new(runtime.clone(), network.clone(), ClusterId(1));
                let host = RaftHost::open(platform, rpc, *id, &Settings::default()).await.unwrap();
                groups.push(host.open_group::<Discard>(RaftGroupId(0), &ids).await.unwrap());
                let mut router = Router::new();
                host.add_routes(&mut router);
                let server = Server::start(runtime, network, ClusterId(1), address, router);
                servers.push(server.await.unwrap());
                host.set_peers(peers.clone().into());
                host.activate().await.unwrap();
                hosts.push(host);
            }
            let find_leader =
                || groups.iter().position(|group| group.get_status().leadership.is_serving);
            world.sleep(3 * SECOND).await;
            let (mut hung_indexes, mut reads) = (Vec::new(), Vec::new());
            for _ in 0..2 {
                let index = find_leader().unwrap();
                hung_indexes.push(index);
                reads.push(groups[index].node.store.watchdog.start_read());
                world.sleep(9 * Settings::default().election_timeout).await;
                assert_eq!((find_leader(), hosts[index].is_disk_hung()), (Some(index), false));
                world.sleep(120 * SECOND).await;
                assert!(!hung_indexes.contains(&find_leader().unwrap()));
                assert!(hosts[index].is_disk_hung());
            }
            drop(reads);
            world.sleep(SECOND).await;
            assert!(!hosts.iter().any(RaftHost::is_disk_hung));
        });
    }
}
