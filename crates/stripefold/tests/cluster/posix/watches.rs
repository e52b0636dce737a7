//! `stripefold watch` and `stripefold wait-for`.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use super::support::*;
use crate::harness::{EXECUTABLE, TestCluster, run_command, wait_until};

/// Is killed when it is dropped.
struct BackgroundCommand(Child);

impl Drop for BackgroundCommand {
    fn drop(&mut self) {
        drop((self.0.kill(), self.0.wait()));
    }
}

impl BackgroundCommand {
    fn start_waiter(path: PathBuf) -> Self {
        Self(Command::new(EXECUTABLE).arg("wait-for").arg(path).spawn().unwrap())
    }

    /// Returns once it has listed the tree.
    fn start_watcher(directory: &Path, output_path: &Path) -> Self {
        let error_path = output_path.with_extension("error");
        let mut command = Command::new(EXECUTABLE);
        command.arg("watch").arg(directory).arg("--json");
        command.stdout(File::create(output_path).unwrap());
        let watcher = Self(command.stderr(File::create(&error_path).unwrap()).spawn().unwrap());
        let is_ready = || fs::read_to_string(&error_path).unwrap().starts_with("Watching");
        wait_until("the watcher is ready", is_ready);
        watcher
    }

    fn is_running(&mut self) -> bool {
        self.0.try_wait().unwrap().is_none()
    }
}

/// The name and the path of each complete line.
fn read_events(path: &Path) -> Vec<(String, String)> {
    let parse_line = |line| {
        let event: serde_json::Value = serde_json::from_str(line).ok()?;
        Some((event["event"].as_str()?.into(), event["path"].as_str()?.into()))
    };
    fs::read_to_string(path).unwrap().lines().filter_map(parse_line).collect()
}

fn replace_leaders_and_mount(cluster: &TestCluster, mountpoint: &Path) {
    for name in ["metadata-0", "metadata-1", "metadata-2"] {
        cluster.kill_process(name);
        cluster.start_process(name);
    }
    run_command(Command::new(EXECUTABLE).arg("restart-mount").arg(mountpoint));
}

#[test]
fn waiters_follow_their_paths_across_failovers_and_a_restart_of_the_mount() {
    let cluster = TestCluster::configure().with_setting("directory_split_entries=16").start();
    let [a, b] = cluster.get_mounts();
    run_script(&a, "mkdir -p out releases/{1,2} staging/deep; ln -s releases/1 current");
    let paths = ["out/file", "out/tree/deep/file", "current/done", "out/../../mnt1/outer"];
    let mut waiters = paths.map(|path| BackgroundCommand::start_waiter(b.join(path)));
    let error = run_cli_script(&b, "! stripefold wait-for out/file --timeout 200ms 2>&1");
    assert!(error.contains("does not exist after 200ms"), "{error}");
    let error = run_cli_script(&b, "! stripefold wait-for /usr/absent 2>&1");
    assert!(error.contains("is not on a Stripefold mount"), "{error}");
    run_script(&a, "mv out previous; mkdir out; touch previous/file out/other{1..40}");
    replace_leaders_and_mount(&cluster, &b);

    for (index, script) in [
        "echo data > temporary; mv temporary out/file",
        "echo data > staging/deep/file; mv staging out/tree",
        "echo data > releases/2/done; ln -sfn releases/2 current",
        "echo data > temporary; mv temporary outer",
    ]
    .into_iter()
    .enumerate()
    {
        assert!(waiters[index..].iter_mut().all(BackgroundCommand::is_running), "{script}");
        run_script(&a, script);
        wait_until(script, || !waiters[index].is_running());
        assert!(waiters[index].0.wait().unwrap().success());
        assert_eq!(fs::read(b.join(paths[index])).unwrap(), b"data\n");
    }
}

#[test]
fn watcher_reports_the_final_state_across_failovers_and_a_restart_of_the_mount() {
    let cluster = TestCluster::configure().with_setting("directory_split_entries=16").start();
    let [a, b] = cluster.get_mounts();
    run_script(&a, "mkdir -p tree/old; touch tree/old/file moved; mv moved tree");
    let output_path = cluster.get_state_directory().join("events");
    let mut watcher = BackgroundCommand::start_watcher(&b.join("tree"), &output_path);
    let mut paths = BTreeSet::from(["old", "old/file", "moved"].map(String::from));
    let mut event_count = 0;
    let mut check_events = |script: &str| {
        let expected = run_script(&a.join("tree"), &format!("{script}; find * | sort"));
        wait_until(script, || {
            for (name, path) in read_events(&output_path).into_iter().skip(event_count) {
                event_count += 1;
                match &*name {
                    "created" => _ = paths.insert(path),
                    "removed" => assert!(paths.remove(&path), "{path}"),
                    _ => assert!(paths.contains(&path), "{path}"),
                }
            }
            paths.iter().eq(expected.lines())
        });
    };
    check_events("mkdir -p split a/b/c; touch split/{1..40} a/b/c/file; mv old a/b");
    for path in ["moved", "a/b/old/file"] {
        run_script(&a, &format!("echo data >> tree/{path}"));
        let event = ("modified".into(), path.into());
        wait_until(path, || read_events(&output_path).contains(&event));
    }
    run_concurrently(
        || run_script(&a, "for index in {1..30}; do mv tree/split/$index tree/a; sleep 0.05; done"),
        || replace_leaders_and_mount(&cluster, &b),
    );
    check_events("touch split/{41..50}; rm -r a/b");
    run_script(&a, "rm -r tree");
    wait_until("the watcher ends", || !watcher.is_running());
}

#[test]
fn watcher_and_waiter_see_only_what_their_user_can_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    let script = format!(
        r#"run_as_user="setpriv --reuid 1000 --regid 1000 --clear-groups env"
        mkdir -p tree/{{private,public}}; chmod 700 tree/private
        ! $run_as_user stripefold wait-for tree/private/file --timeout 1s 2>&1 | grep -o 'Permission denied'
        coproc {{ exec $run_as_user stripefold watch tree 2>&1; }}
        trap "kill $COPROC_PID" EXIT; read -u ${{COPROC[0]}}
        touch {a:?}/tree/private/secret; sync {a:?}/tree/private; mkdir {a:?}/tree/public/new
        $run_as_user stripefold wait-for tree/public/new
        read -u ${{COPROC[0]}}; echo $REPLY"#
    );
    assert_eq!(run_cli_script(&b, &script), "Permission denied\ncreated public/new/");
}

#[test]
fn waiter_in_a_job_sees_the_workspace() {
    let script = r#"mkdir base; touch base/old
        stripefold workspace run $(stripefold snapshot create base main) job -- bash -c '
            rm old; sync .; stripefold wait-for old --timeout 500ms; echo $?
            (sleep 1; touch new) & timeout 60 stripefold wait-for new; echo $?'"#;
    assert_eq!(run_cli_script(&TestCluster::start().get_mountpoint(0), script), "1\n0");
}

#[test]
fn waiter_does_not_return_for_a_file_whose_removal_is_only_logged() {
    let cluster = TestCluster::start();
    let directory = cluster.get_mountpoint(0).join("tree");
    run_cli_script(&cluster.get_mountpoint(0), "mkdir -p tree/inner; stripefold tree own tree");
    let path = directory.join("inner/file");
    for _ in 0..100 {
        save_file(&path, "").unwrap();
        fs::remove_file(&path).unwrap();
        let mut command = Command::new(EXECUTABLE);
        let output = command.arg("wait-for").arg(&path).args(["--timeout", "30ms"]).output();
        assert_eq!(output.unwrap().status.code(), Some(1));
    }
}

#[test]
fn waiter_follows_a_local_symlink_to_a_replaced_or_absent_directory() {
    let (cluster, local) = (TestCluster::start(), crate::harness::create_directory());
    let [a, b] = cluster.get_mounts();
    run_script(local.path(), &format!("mkdir {a:?}/replaced; ln -s {b:?}/{{replaced,absent}} ."));
    let mut waiters = ["replaced", "absent"]
        .map(|name| BackgroundCommand::start_waiter(local.path().join(name).join("file")));
    run_script(&a, "sleep 1; mv replaced old; mkdir replaced absent; touch {replaced,absent}/file");
    for waiter in &mut waiters {
        wait_until("the waiter ends", || !waiter.is_running());
        assert!(waiter.0.wait().unwrap().success());
    }
}

#[test]
fn waiter_that_starts_in_an_outage_outlasts_it() {
    let cluster = TestCluster::configure()
        .with_setting("request_timeout=3s")
        .with_setting("lease_term=1s")
        .start();
    let [a, b] = cluster.get_mounts();
    fs::create_dir(a.join("out")).unwrap();
    let names = ["metadata-0", "metadata-1"];
    names.iter().for_each(|name| cluster.kill_process(name));
    wait_until("the mount fails", || b.join("out").metadata().is_err());
    let error_path = cluster.get_state_directory().join("waiter.error");
    let mut command = Command::new(EXECUTABLE);
    command.arg("wait-for").arg(b.join("out/file")).stderr(File::create(&error_path).unwrap());
    let mut waiter = BackgroundCommand(command.spawn().unwrap());
    wait_until("the waiter meets the outage", || error_path.metadata().unwrap().len() > 0);
    names.iter().for_each(|name| cluster.start_process(name));
    wait_until("the outage ends", || save_file(a.join("out/file"), "").is_ok());
    wait_until("the waiter ends", || !waiter.is_running());
    assert!(waiter.0.wait().unwrap().success(), "{:?}", fs::read_to_string(error_path));
}

#[test]
fn waiter_outlasts_a_directory_that_it_cannot_search_yet_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    let script = format!(
        "mkdir -m 700 {a:?}/out; touch {a:?}/out/file
        setpriv --reuid 1000 --regid 1000 --clear-groups timeout 60 stripefold wait-for out/file &
        sleep 1; kill -0 $!; chmod 755 {a:?}/out; wait $!"
    );
    run_cli_script(&b, &script);
}

#[test]
fn waiter_ends_at_its_timeout_in_an_outage() {
    let cluster = TestCluster::configure().with_setting("request_timeout=1h").start();
    let [a, _] = cluster.get_mounts();
    let names = ["metadata-0", "metadata-1", "metadata-2"];
    names.iter().for_each(|name| cluster.pause_process(name));
    // No lease answers the lookup after this time.
    std::thread::sleep(stripefold_protocol::Settings::default().lease_term);
    let mut command = Command::new(EXECUTABLE);
    command.args(["wait-for", "--timeout", "1s"]).arg(a.join("absent/file"));
    let mut waiter = BackgroundCommand(command.spawn().unwrap());
    wait_until("the waiter ends", || !waiter.is_running());
    names.iter().for_each(|name| cluster.resume_process(name));
    assert_eq!(waiter.0.wait().unwrap().code(), Some(1));
}
