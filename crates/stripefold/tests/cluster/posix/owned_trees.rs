//! `stripefold tree own`, `release` and `take-over`.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use super::support::*;
use crate::harness::{TestCluster, create_directory, run_command, run_failing_command, wait_until};

/// Without the cluster's configuration or credentials.
fn build_tree_command(action: &str, path: &Path) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_stripefold"));
    command.args(["tree", action]).arg(path);
    command
}

#[test]
fn o_excl_creates_are_written_back_only_in_an_owned_tree() {
    let cluster = TestCluster::start();
    let mounts = cluster.get_mounts();
    let count_deferred = |name| cluster.read_metric(name, "stripefold_client_deferred_creates");
    (0..2)
        .for_each(|index| fs::create_dir_all(mounts[index].join(format!("{index}/sub"))).unwrap());
    run_command(&mut build_tree_command("own", &mounts[0].join("0")));
    let mut file_count = 0;
    wait_until("mount-0 defers a create", || {
        for (index, mount) in mounts.iter().enumerate() {
            for _ in 0..20 {
                file_count += 1;
                File::create_new(mount.join(format!("{index}/sub/{file_count}"))).unwrap();
            }
        }
        count_deferred("mount-0") > 0.0
    });
    assert_eq!(count_deferred("mount-1"), 0.0);
    let _open_file = File::create_new(mounts[0].join("0/sub/lock")).unwrap();
    assert_errno(File::create_new(mounts[1].join("0/sub/lock")), libc::EEXIST);
    run_script(
        &mounts[0],
        "cd 0; echo old > name; echo new > sub/temporary; mv sub/temporary name; ln -s name link",
    );
    assert_eq!(fs::read_to_string(mounts[1].join("0/link")).unwrap(), "new\n");

    let error = run_failing_command(&mut build_tree_command("own", &mounts[1].join("0")));
    assert!(error.contains("another mount owns"), "{error}");
    run_command(&mut build_tree_command("release", &mounts[0].join("0")));
    run_command(&mut build_tree_command("own", &mounts[1].join("0")));
}

#[test]
fn calls_in_the_tree_of_a_silent_owner_wait_until_a_takeover() {
    let cluster = TestCluster::configure()
        .with_setting("lease_term=1s")
        .with_setting("session_timeout=10min")
        .start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("workspace"));
    fs::create_dir(&a).unwrap();
    run_command(&mut build_tree_command("own", &a));
    save_file(a.join("saved"), "saved").unwrap();
    save_file(a.join("output"), "output").unwrap();
    fs::rename(a.join("output"), a.with_file_name("published")).unwrap();
    // With this short term the write lease can have lapsed, and calls wait only for its holder.
    run_command(&mut build_tree_command("own", &a));
    cluster.pause_process("mount-0");
    // These calls hold the kernel's locks of the tree and of its parent.
    let (lock, published) = (b.join("lock"), b.with_file_name("published"));
    b.metadata().unwrap();
    let reader = std::thread::spawn(|| fs::read_to_string(published));
    let creator = std::thread::spawn(|| File::create_new(lock));
    std::thread::sleep(std::time::Duration::from_secs(4));
    assert!(!creator.is_finished(), "{:?}", creator.join());
    run_command(&mut build_tree_command("take-over", &b));
    creator.join().unwrap().unwrap();
    assert_eq!(reader.join().unwrap().unwrap(), "output");
    assert_eq!(fs::read_to_string(b.join("saved")).unwrap(), "saved");
    save_file(b.join("new"), "new").unwrap();
    cluster.resume_process("mount-0");
    wait_until("mount-0 sees the new file", || a.join("new").exists());
    let error = run_failing_command(&mut build_tree_command("release", &a));
    assert!(error.contains("another mount owns"), "{error}");
}

#[test]
fn killed_removal_that_waits_for_a_silent_owner_removes_no_later_file() {
    let cluster = TestCluster::configure()
        .with_setting("lease_term=1s")
        .with_setting("session_timeout=10min")
        .start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("workspace"));
    fs::create_dir(&a).unwrap();
    run_command(&mut build_tree_command("own", &a));
    save_file(a.join("saved"), "saved").unwrap();
    run_command(&mut build_tree_command("own", &a));
    cluster.pause_process("mount-0");
    let mut removal = build_tree_command("remove", &b).spawn().unwrap();
    std::thread::sleep(std::time::Duration::from_secs(4));
    super::signals::kill_blocked_process(&mut removal);
    // An attempt can be in flight at the kill.
    std::thread::sleep(std::time::Duration::from_secs(2));
    run_command(&mut build_tree_command("take-over", &b));
    save_file(b.join("new"), "new").unwrap();
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert_eq!(fs::read_to_string(b.join("new")).unwrap(), "new");
    cluster.resume_process("mount-0");
}

#[test]
fn policy_makes_new_subdirectories_and_clones_owned_trees() {
    let cluster = TestCluster::start();
    let mounts = cluster.get_mounts();
    let count_deferred = || cluster.read_metric("mount-0", "stripefold_client_deferred_creates");
    let script = "mkdir -p jobs/before; stripefold policy set jobs --own-children >/dev/null
        stripefold policy show jobs; mkdir jobs/new; stripefold tree clone jobs/before jobs/clone
        stripefold tree clone jobs copy; mkdir copy/later";
    assert_eq!(run_cli_script(&mounts[1], script).lines().next(), Some("Own children:  yes"));
    let mut file_count = 0;
    let mut create_files = |directory: &str| {
        for _ in 0..20 {
            file_count += 1;
            File::create_new(mounts[0].join(format!("{directory}/{file_count}"))).unwrap();
        }
    };
    ["jobs", "jobs/before", "copy/new", "copy/later"].into_iter().for_each(&mut create_files);
    assert_eq!(count_deferred(), 0.0);
    for directory in ["jobs/new", "jobs/clone"] {
        let previous_count = count_deferred();
        wait_until("mount-0 defers a create", || {
            create_files(directory);
            count_deferred() > previous_count
        });
        assert_eq!(list_names(mounts[1].join(directory)), list_names(mounts[0].join(directory)));
        run_command(&mut build_tree_command("take-over", &mounts[1].join(directory)));
    }
}

#[test]
fn other_file_systems_are_refused() {
    let directory = create_directory();
    let error = run_failing_command(&mut build_tree_command("own", directory.path()));
    assert!(error.contains("is not on a Stripefold mount"), "{error}");
}
