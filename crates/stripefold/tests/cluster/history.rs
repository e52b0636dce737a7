//! The recorder, the fault driver and the checker together.

use stripefold::local::ProcessRole;

use crate::harness::{TestCluster, run_command, run_failing_command};

#[test]
fn a_history_under_faults_keeps_the_promises_and_a_lost_file_is_reported() {
    let cluster = TestCluster::configure().with_setting("lease_term=2s").start();
    let run = |arguments: &str| {
        let mut command = cluster.create_command(&Vec::from_iter(arguments.split_whitespace()));
        command.current_dir(cluster.get_state_directory());
        command
    };
    std::thread::scope(|scope| {
        scope.spawn(|| {
            run_command(&mut run("history record --mount mnt0,mnt1 --seed 1 --duration 12s --interval 20ms --output clients"))
        });
        let last_directory = cluster.get_mountpoint(0).join("history-1/worker-7");
        crate::harness::wait_until("the recorder runs", || last_directory.exists());
        // The driver's processes outlive it; the harness kills them by their pid files.
        run_command(&mut run(
            "local faults --state-dir . --seed 1 --duration 10s --max-fault-duration 2s \
            --kinds kill,pause,destroy-disk --output faults",
        ));
    });
    cluster.add_process(ProcessRole::Mount);
    run_command(&mut run("history read-back --mount mnt2 --seed 1 --output final"));
    run_command(&mut run("history check clients faults final"));

    std::fs::remove_dir_all(cluster.get_mountpoint(0).join("history-1/shared")).unwrap();
    run_command(&mut run("history read-back --mount mnt2 --seed 1 --output damaged"));
    let output = run_failing_command(&mut run("history check clients faults damaged"));
    assert!(output.contains("violated: [Durability]"), "{output}");
}
