//! Faults in every kind of file of one node lose nothing, give no wrong answer, and heal unaided.
//!
//! `STRIPEFOLD_DAMAGE_SEED` and `STRIPEFOLD_DAMAGE_COUNT` choose other and more cases.

mod damage;
mod faulty_disk;
mod workload;

use std::collections::BTreeSet;
use std::fs;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rustix::process::Signal;
use stripefold::local::ProcessRole;
use stripefold::status::NodeReport;
use stripefold_protocol::controller::Health;

use crate::harness::{TestCluster, wait_until};
use crate::posix::support::{repeat_during, run_script};
use damage::{FAULTS, Fault, OldCopies, inject_fault, list_files};
use faulty_disk::FaultyDisk;
use workload::Workload;

const RESTART_DELAY: Duration = Duration::from_millis(200);
/// Twice the interval of checkpoints, so that a write error meets one.
const WRITE_ERROR_DURATION: Duration = Duration::from_secs(2);
const ROUND_LENGTH: usize = 30;

#[derive(Clone, Debug)]
struct Case {
    kind: String,
    fault: Fault,
    is_running: bool,
}

struct Node {
    name: String,
    disk: FaultyDisk,
    old_copies: OldCopies,
}

struct CaseRunner<'a> {
    cluster: &'a TestCluster,
    /// Held while the test keeps a node stopped.
    restart_lock: &'a Mutex<()>,
    workload: Workload,
    random: StdRng,
    /// `None` runs one case of each kind of file.
    case_count: Option<usize>,
}

fn read_variable(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|value| value.parse().unwrap())
}

#[test]
fn metadata_node_heals_every_kind_of_file() {
    check_role(ProcessRole::Metadata, |runner, nodes| runner.run_cases(nodes));
}

#[test]
fn storage_node_heals_every_kind_of_file() {
    check_role(ProcessRole::Storage, |runner, nodes| runner.run_cases(nodes));
}

#[test]
fn failing_writes_leave_no_files_of_unused_identities() {
    check_role(ProcessRole::Metadata, |runner, nodes| {
        for (node, kind) in
            nodes.iter_mut().zip(["#-raft-state/journal-#-#.v#", "#-raft-log-#-#.v#"])
        {
            let case = Case {
                kind: format!("{kind} (last)"),
                fault: Fault::WriteError,
                is_running: false,
            };
            assert!(runner.run_case(node, &case));
        }
    });
}

#[test]
fn one_full_metadata_disk_refuses_no_write() {
    check_role(ProcessRole::Metadata, |runner, nodes| {
        for (node, is_running) in nodes.iter_mut().zip([true, false, true]) {
            let kind = "#-raft-log-#-#.v# (last)".into();
            assert!(runner.run_case(node, &Case { kind, fault: Fault::FullDisk, is_running }));
        }
    });
}

#[test]
fn running_storage_node_restores_deleted_files_and_keeps_them_private() {
    let cluster =
        TestCluster::configure().with_storage_nodes(5).with_setting("scrub_interval=2s").start();
    let (mut workload, random) = (Workload::default(), &mut StdRng::seed_from_u64(1));
    workload.change_files(&cluster.get_mountpoint(0), random, 60);
    let directory = cluster.get_process("storage-0").data_directory;
    run_script(&directory, "rm fragments-0* storage-identity*");
    wait_until("the node has written its files again", || {
        directory.join("storage-identity-copy").exists()
            && cluster.read_metric("storage-0", "stripefold_storage_rebuilt_bytes_total") > 0.0
    });
    cluster.wait_for_health(Health::Ok);
    cluster.local.kill_processes(&["storage-0", "storage-1", "storage-2"]).unwrap();
    cluster.start_process("storage-0");
    workload.verify_files(&cluster.get_mountpoint(1));
    let script = "find storage-1 metadata-0 -ignore_readdir_race -perm /077";
    assert_eq!(run_script(cluster.get_state_directory(), script), "");
}

fn check_role(role: ProcessRole, scenario: fn(&mut CaseRunner<'_>, &mut [Node])) {
    let seed = read_variable("STRIPEFOLD_DAMAGE_SEED").unwrap_or(1);
    let case_count = read_variable("STRIPEFOLD_DAMAGE_COUNT").map(|count| count as usize);
    let cluster = TestCluster::configure()
        .with_storage_nodes(5)
        .with_setting("shard_count=3")
        .with_setting("raft_log_retention=1MiB")
        .with_setting("garbage_retention=2s")
        .with_setting("scrub_interval=2s")
        .with_lifetime(Duration::from_secs(400 + 60 * case_count.unwrap_or(0) as u64))
        .start();
    let mut nodes = Vec::new();
    let mut processes = cluster.local.list_processes().unwrap();
    processes.retain(|process| process.role == role);
    for process in processes {
        cluster.kill_process(&process.name);
        let disk = FaultyDisk::mount(&process.data_directory);
        nodes.push(Node { name: process.name, disk, old_copies: OldCopies::default() });
    }
    cluster.start_stopped_processes();

    let (names, restart_lock) =
        (Vec::from_iter(nodes.iter().map(|node| node.name.clone())), &Mutex::new(()));
    // Like systemd.
    let restart_exited_node = |index: usize, _| {
        std::thread::sleep(RESTART_DELAY);
        let Ok(guard) = restart_lock.lock() else { return };
        let is_stopped = cluster.get_process(&names[index]).pid.is_none();
        drop(guard);
        if is_stopped {
            let _ = cluster.local.start_process(&names[index]);
        }
    };
    let (workload, random) = (Workload::default(), StdRng::seed_from_u64(seed));
    let mut runner = CaseRunner { cluster: &cluster, restart_lock, workload, random, case_count };
    repeat_during(names.len(), restart_exited_node, || scenario(&mut runner, &mut nodes));
}

impl Drop for CaseRunner<'_> {
    /// The nodes must end before their disks are unmounted.
    fn drop(&mut self) {
        let _ = self.cluster.local.kill_all();
    }
}

impl CaseRunner<'_> {
    fn run_cases(&mut self, nodes: &mut [Node]) {
        let case_count = self.case_count;
        for _ in 0..10 {
            nodes.iter_mut().for_each(|node| node.old_copies.copy_files(&node.disk));
            self.change_files();
        }
        let (mut count, mut covered_kinds) = (0, BTreeSet::new());
        while case_count.map_or(count == 0, |case_count| count < case_count) {
            let kinds: BTreeSet<_> =
                nodes.iter().flat_map(|node| list_files(&node.disk).into_keys()).collect();
            let mut cases = Vec::new();
            for (kind, fault) in kinds.iter().flat_map(|kind| FAULTS.map(|fault| (kind, fault))) {
                cases.extend([false, true].map(|is_running| Case {
                    kind: kind.clone(),
                    fault,
                    is_running,
                }));
            }
            cases.shuffle(&mut self.random);
            for case in cases {
                let is_needed =
                    case_count.map_or(!covered_kinds.contains(&case.kind), |limit| count < limit);
                let index = count % nodes.len();
                if is_needed && self.run_case(&mut nodes[index], &case) {
                    covered_kinds.insert(case.kind);
                    count += 1;
                }
            }
        }
    }

    /// Returns false if the case cannot apply to the node now.
    fn run_case(&mut self, node: &mut Node, case: &Case) -> bool {
        if list_files(&node.disk).get(&case.kind).is_none_or(Vec::is_empty) {
            return false;
        }
        let start = Instant::now();
        node.old_copies.copy_files(&node.disk);
        self.change_files();
        let guard = self.restart_lock.lock().unwrap();
        if !case.is_running {
            self.cluster.kill_process(&node.name);
        }
        let result =
            inject_fault(&node.disk, &node.old_copies, (&case.kind, case.fault), &mut self.random);
        drop(guard);
        // A running node can remove the chosen file first.
        let Ok(Some(path)) = result else {
            self.wait_until_healed(node);
            return false;
        };
        eprintln!("{}: {case:?} in {}", node.name, path.display());
        let damaged_content = fs::read(&path).ok();
        let had_write_error = node.disk.faults.lock().unwrap().write_error.is_some();
        match had_write_error {
            true => self.use_files_during_write_errors(&node.disk),
            false => {
                self.change_files();
                self.verify_files();
            }
        }
        if had_write_error && node.name.starts_with("metadata") {
            self.wait_for_checkpoints(node);
        }
        self.wait_until_healed(node);
        // The next case must not meet damage that this node has yet to notice. A node reads most
        // of its files only when it starts.
        if case.is_running {
            self.cluster.kill_process(&node.name);
            self.change_files();
            self.wait_until_healed(node);
        }
        // Logs can keep damage in their unused records. Other files have none.
        let is_log = case.kind.contains(".v#") || case.kind.contains("spare");
        let must_be_replaced = match case.fault {
            Fault::FlippedBit | Fault::Truncation => !is_log,
            Fault::OldCopy | Fault::BadBlock => case.kind.contains("tables"),
            _ => false,
        };
        if must_be_replaced && damaged_content.is_some() {
            wait_until("the file is replaced", || fs::read(&path).ok() != damaged_content);
            self.wait_until_healed(node);
        }
        self.verify_files();
        eprintln!("passed in {:.1?}", start.elapsed());
        true
    }

    fn use_files_during_write_errors(&mut self, disk: &FaultyDisk) {
        let (start, faults) = (Instant::now(), disk.faults.clone());
        let repair = std::thread::spawn(move || {
            std::thread::sleep(WRITE_ERROR_DURATION);
            let mut faults = faults.lock().unwrap();
            (faults.is_full, faults.write_error) = (false, None);
        });
        while start.elapsed() < WRITE_ERROR_DURATION / 2 {
            self.change_files();
        }
        self.verify_files();
        repair.join().unwrap();
        self.change_files();
    }

    /// A failed flush shows only at the next checkpoint. The first one counted can be older.
    fn wait_for_checkpoints(&mut self, node: &Node) {
        let cluster = self.cluster;
        let count_checkpoints =
            || cluster.read_metric(&node.name, "stripefold_raft_checkpoint_seconds_count");
        for _ in 0..2 {
            self.wait_until_healed(node);
            let previous_count = count_checkpoints();
            wait_until("the node has written a checkpoint", || {
                self.workload.change_files(&cluster.get_mountpoint(0), &mut self.random, 1);
                count_checkpoints() > previous_count
            });
        }
    }

    fn change_files(&mut self) {
        self.workload.change_files(&self.cluster.get_mountpoint(0), &mut self.random, ROUND_LENGTH);
    }

    /// Uses a new mount, which has nothing cached.
    fn verify_files(&self) {
        self.cluster.local.send_signal("mount-1", Signal::TERM).unwrap();
        wait_until("the mount has ended", || self.cluster.get_process("mount-1").pid.is_none());
        self.cluster.start_process("mount-1");
        self.workload.verify_files(&self.cluster.get_mountpoint(1));
    }

    fn wait_until_healed(&self, node: &Node) {
        let mut problem = String::new();
        wait_until(&format!("{} has healed", node.name), || {
            let found = self.find_problem(node);
            if let Some(found) = found.as_ref().filter(|found| **found != problem) {
                problem.clone_from(found);
                eprintln!("  {problem}");
            }
            found.is_none()
        });
    }

    fn find_problem(&self, node: &Node) -> Option<String> {
        let status = self.cluster.get_status();
        let mut reports = status.nodes.iter().filter(|report| report.membership != "removed");
        let is_serving = |report: &NodeReport| report.is_up && report.assignment_count > 0;
        let is_moving = status.warnings.iter().any(|warning| warning.contains("Raft groups"));
        if status.health != Health::Ok || is_moving || !reports.all(is_serving) {
            return Some(format!("{:?}, replicas are moving: {is_moving}", status.problems));
        }
        if list_files(&node.disk)
            .iter()
            .any(|(kind, paths)| kind.ends_with("current") && paths.len() > 1)
        {
            return Some("the files of a replaced identity remain".into());
        }
        let output = self.cluster.create_command(&["admin", "fsck"]).output().unwrap();
        let report = String::from_utf8_lossy(&output.stdout);
        (!output.status.success() || !report.contains(" 0 degraded stripes")).then(|| report.into())
    }
}
