//! Cached names in a directory whose lock the kernel holds for a pending request.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use super::support::*;
use crate::harness::{TestCluster, WAIT_TIMEOUT, wait_until};

/// Less than every entry timeout with `lease_term=30s`.
const ENTRY_TIMEOUT: Duration = Duration::from_secs(20);
/// How much longer an action may take on two mounts at once than twice on one mount.
const MAX_CONTENTION_FACTOR: u32 = 5;

#[test]
fn pending_rename_does_not_hide_a_file_that_was_closed_below_its_target() {
    let cluster = TestCluster::configure().with_setting("lease_term=30s").with_mounts(3).start();
    let [a, b, c] = [0, 1, 2].map(|index| cluster.get_mountpoint(index).join("parent"));
    fs::create_dir_all(a.join("old")).unwrap();
    thread::sleep(Duration::from_millis(500));
    warm_caches(|| assert!(c.join("old").exists()));
    // This leaves `c` the lease on the attributes of `old`, which the rename's last step revokes.
    run_script(&a, "touch other old/other");
    cluster.pause_process("mount-2");
    warm_caches(|| assert!(!a.join("new").exists()));

    thread::scope(|scope| {
        let rename = scope.spawn(|| fs::rename(a.join("old"), a.join("new")));
        thread::sleep(Duration::from_millis(500));
        wait_until("the other mount finds the new name", || b.join("new").exists());
        save_file(b.join("new/file"), "closed").unwrap();
        let read = scope.spawn(|| fs::read_to_string(a.join("new/file")));
        thread::sleep(Duration::from_millis(500));
        cluster.resume_process("mount-2");
        rename.join().unwrap().unwrap();
        assert_eq!(read.join().unwrap().unwrap(), "closed");
    });
}

/// Gets a directory and the name of its mount.
type Action = fn(&Path, &str);

/// Runs each action at once on both mounts, in a directory of which both kernels hold many names
/// with long timeouts.
fn check_concurrent_actions(cluster: &TestCluster, actions: &[(&str, Action)]) {
    let mounts = cluster.get_mounts();
    let cache_names = |directory_name: &str| {
        for directory in mounts.iter().map(|mount| mount.join(directory_name)) {
            assert!((0..500).all(|index| !directory.join(index.to_string()).exists()));
        }
    };
    let create_directory = |name: &str| {
        run_script(&mounts[0], &format!("mkdir {name}; cd {name}; touch old-{{a,b}} pad-{{1..9}}"));
    };
    let measure_sequential_run = |name: &str, action: &Action| {
        create_directory(name);
        let start = Instant::now();
        ["a", "b"].into_iter().for_each(|mount| action(&mounts[0].join(name), mount));
        start.elapsed()
    };
    actions.iter().for_each(|(name, _)| create_directory(name));
    for _ in 0..3 {
        thread::sleep(Duration::from_millis(500));
        actions.iter().for_each(|(name, _)| cache_names(name));
    }
    for (name, action) in actions {
        cache_names(name);
        let [a, b] = mounts.each_ref().map(|mount| mount.join(name));
        let start = Instant::now();
        run_concurrently(|| action(&a, "a"), || action(&b, "b"));
        let duration = start.elapsed();
        assert_eq!(list_names(a), list_names(b));
        // The limit grows only on a machine that is slow without any conflict between mounts.
        let baseline = measure_sequential_run(&format!(".{name}"), action);
        let limit = (baseline * MAX_CONTENTION_FACTOR).clamp(ENTRY_TIMEOUT / 4, ENTRY_TIMEOUT);
        eprintln!("{name}: {duration:?}, and {baseline:?} on one mount");
        assert!(duration < limit, "{name} waited {duration:?} for entry timeouts");
    }
}

const CHANGES: [(&str, Action); 8] = [
    ("create", |directory, mount| save_file(directory.join(mount), mount).unwrap()),
    ("mkdir", |directory, mount| fs::create_dir(directory.join(mount)).unwrap()),
    ("unlink", |directory, mount| fs::remove_file(directory.join(format!("old-{mount}"))).unwrap()),
    ("rename", |directory, mount| {
        fs::rename(directory.join(format!("old-{mount}")), directory.join(mount)).unwrap()
    }),
    ("parallel-relative", |directory, mount| {
        run_script(directory, &format!("echo {mount}{{1..32}} | xargs -n 4 -P 8 touch"));
    }),
    ("mixed", |directory, mount| {
        let script = r#"
            mkdir -p shared; mkdir $0.d; echo $0 > $0.tmp; mv $0.tmp $0.d/file; ln $0.d/file $0.link
            ln -s $0.link $0.symlink; mv $0.d shared/; test "$(cat $0.symlink)" = $0; rm $0.link"#;
        run_script(
            directory,
            &format!("echo {mount}{{1..4}} | xargs -n 1 -P 4 bash -ec '{script}'"),
        );
    }),
    ("with-fstat", |directory, mount| {
        // The kernel does not repeat `fstat`, so its GETATTR must never get `ESTALE`.
        let descriptor = fs::File::open(directory).unwrap();
        let script = format!("echo {mount}{{1..32}} | xargs -n 4 -P 8 mkdir");
        repeat_during(
            2,
            |_, _| assert!(descriptor.metadata().unwrap().is_dir()),
            || drop(run_script(directory, &script)),
        );
    }),
    ("same-subdirectory", |directory, mount| {
        fs::create_dir_all(directory.join("shared")).unwrap();
        save_file(directory.join("shared").join(mount), mount).unwrap();
    }),
];

#[test]
fn concurrent_changes_of_a_stable_directory_do_not_wait_for_entry_timeouts() {
    let cluster = TestCluster::configure().with_setting("lease_term=30s").start();
    check_concurrent_actions(&cluster, &CHANGES);
}

#[test]
fn concurrent_changes_of_a_stable_split_directory_do_not_wait_for_entry_timeouts() {
    let builder = TestCluster::configure().with_setting("lease_term=30s");
    check_concurrent_actions(&builder.with_setting("directory_split_entries=4").start(), &CHANGES);
}

#[test]
fn changes_of_hidden_callers_do_not_wait_for_the_timeouts_of_visible_ones() {
    let cluster = TestCluster::configure().with_setting("lease_term=300s");
    let cluster = cluster.with_setting("session_timeout=300s").with_lifetime(WAIT_TIMEOUT).start();
    let program = cluster.get_state_directory().join("changes");
    fs::write(program.with_extension("c"), include_str!("fixtures/hidden_changes.c")).unwrap();
    run_script(cluster.get_state_directory(), "cc -o changes changes.c");
    for round in 0..4 {
        let [a, b] = cluster.get_mounts().map(|mount| mount.join(round.to_string()));
        fs::create_dir(&a).unwrap();
        warm_caches(|| assert!(!a.join("remote").exists() && !a.join("absent").exists()));
        let mut children =
            [(); 4].map(|()| Command::new(&program).current_dir(&a).spawn().unwrap());
        wait_until("the changes have started", || a.join("started").exists());
        save_file(b.join("remote"), "").unwrap();
        assert!(a.join("remote").exists());
        save_file(b.join("stop"), "").unwrap();
        for child in &mut children {
            assert!(child.wait().unwrap().success(), "round {round}");
        }
    }
}

#[test]
fn lookup_of_a_new_subdirectory_does_not_block_its_own_invalidation() {
    let cluster = TestCluster::configure().with_setting("lease_term=30s").start();
    let make_or_list: Action = |directory, mount| match mount {
        "a" => fs::create_dir(directory.join("new")).unwrap(),
        _ => while !list_names(directory).contains(&"new".to_owned()) {},
    };
    check_concurrent_actions(&cluster, &[("first", make_or_list), ("second", make_or_list)]);
}

#[test]
fn racing_creates_of_two_users_in_a_stable_directory_check_the_mode_needs_root() {
    require_root();
    let cluster = TestCluster::configure().with_setting("lease_term=30s").start();
    // The loser of the race opens the winner's file, as a member of its supplementary group.
    let append: Action = |directory, mount| {
        let uid = if mount == "a" { 1001 } else { 1002 };
        let user = format!("setpriv --reuid {uid} --regid {uid} --groups 1001,1002");
        let script = format!("chmod 777 .; {user} bash -c 'umask 002; echo {mount} >> log'");
        run_script(directory, &script);
    };
    check_concurrent_actions(&cluster, &[("first", append), ("second", append), ("third", append)]);
    assert_eq!(run_script(&cluster.get_mountpoint(0), "cat */log | sort | xargs"), "a a a b b b");
}

#[test]
fn lookups_in_flight_do_not_slow_the_expiry_of_many_names_to_their_timeout() {
    let cluster = TestCluster::configure().with_setting("lease_term=30s").start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("include"));
    run_script(&cluster.get_mountpoint(0), "mkdir include");
    warm_caches(|| assert!(!b.join("header").exists()));
    assert!((0..10_000).all(|index| !b.join(index.to_string()).exists()));
    let count_lookups =
        || cluster.read_metric("mount-1", "stripefold_rpc_client_requests_total{method=\"Lookup");
    let look_up = |thread_index, index| {
        assert!(!b.join(format!("{thread_index}-{index}")).exists());
        thread::sleep(Duration::from_micros(500));
    };
    let initial_count = count_lookups();
    repeat_during(16, look_up, || {
        thread::sleep(Duration::from_millis(100));
        save_file(a.join("header"), "text").unwrap();
    });
    // About 100 reach the shard, and 1,000 or more if they can take the lock between the names.
    let lookup_count = count_lookups() - initial_count;
    eprintln!("{lookup_count} lookups");
    assert!(lookup_count < 600.0, "{lookup_count} lookups ran during the expiry");
    assert!(b.join("header").exists());
}

#[test]
#[should_panic(expected = "both mounts hold the lock")]
fn known_issue_directory_lock_excludes_other_mounts() {
    let cluster = TestCluster::start();
    let [first, second] = cluster.get_mounts().map(|mount| std::fs::File::open(mount).unwrap());
    first.try_lock().unwrap();
    assert!(second.try_lock().is_err(), "both mounts hold the lock");
}
