//! The read-only connections that serve snapshots.

use std::fs;
use std::path::{Path, PathBuf};

use stripefold_fuse::commands::{CommandChannel, OpenSnapshot};

use super::permissions::run_as_user;
use super::snapshots::{CREATE_TREE, describe_tree};
use super::support::*;
use crate::harness::{TestCluster, get_mount_isolation, list_leftovers, run_command, wait_until};
use crate::operations::terminate_process;

/// In the order of the listings. It has the lower half of each inode number, and the first path with all of it.
const LIST_IDENTITIES: &str = r#"declare -A paths; find . -mindepth 1 -printf '%i %C@ %p\0' |
    while read -rd '' number ctime path; do echo "$path $((number & 0xffffffff)) $ctime ${paths[$number]:=$path}"; done | cat -v"#;

fn open_snapshot(path: &str, should_assign_owner: bool) -> (CommandChannel, Option<PathBuf>) {
    let channel = CommandChannel::open_directory(path.as_ref()).unwrap();
    let view = channel.run_command(&OpenSnapshot { should_assign_owner }, drop).unwrap();
    (channel, view)
}

fn create_view(mount: &Path, arguments: &str) -> (CommandChannel, PathBuf) {
    let path = run_cli_script(mount, &format!("stripefold snapshot create {arguments}"));
    let (channel, view) = open_snapshot(&path, false);
    (channel, view.unwrap())
}

fn count_requests(cluster: &TestCluster, directory: &Path, script: &str) -> f64 {
    let read_count = || cluster.read_metric("mount-0", "stripefold_fuse_snapshot_requests_total");
    let initial_count = read_count();
    run_script(directory, script);
    read_count() - initial_count
}

#[test]
fn view_equals_its_source_and_outlives_deletion_and_restart() {
    let cluster = TestCluster::configure().with_setting("garbage_retention=1s").start();
    let [a, b] = cluster.get_mounts();
    run_cli_script(&a, &format!("{CREATE_TREE}; stripefold tree clone split/2 lazy; rm staged"));
    let (first_channel, first) = create_view(&a, "parent/tree first");
    let source = a.join("parent/tree");
    let expected = describe_tree(&source);
    assert_eq!(describe_tree(&first), expected);
    assert_eq!(run_script(&first, LIST_IDENTITIES), run_script(&source, LIST_IDENTITIES));
    assert_errno(save_file(first.join("large"), "x"), libc::EROFS);
    let sparse = fs::File::open(first.join("sparse")).unwrap();
    assert_eq!(rustix::fs::seek(sparse, rustix::fs::SeekFrom::Data(0)), Ok(700 << 10));

    let script = "ls -l . split; cat large symlink split/*/packed | wc; ! test -e absent";
    // Another test can drop the kernel's caches.
    wait_until("a warm job sends no request", || count_requests(&cluster, &first, script) == 0.0);

    run_script(&source, "echo changed > split/3/packed");
    let (second_channel, second) = create_view(&a, "parent/tree second");
    assert_eq!(describe_tree(&second), describe_tree(&source));
    assert_eq!(run_script(&second, LIST_IDENTITIES), run_script(&source, LIST_IDENTITIES));
    // A lock belongs to the kernel's inode, as the cached pages do.
    let are_shared = ["large", "split/3/packed"].map(|name| {
        let files = [&first, &second].map(|view| fs::File::open(view.join(name)).unwrap());
        files.iter().any(|file| file.try_lock().is_err())
    });
    assert_eq!(are_shared, [true, false]);
    drop(second_channel);

    // The purge of `last` follows that of the snapshots.
    run_script(&b, "head -c 32M /dev/zero > last");
    wait_until("last is stored", || cluster.get_status().stored_bytes > 40 << 20);
    let script = "for name in first second; do stripefold snapshot delete parent/tree $name; done";
    run_cli_script(&b, &format!("{script}; rm -r parent"));
    run_cli_script(&a, "stripefold restart-mount .; sleep 4; stripefold restart-mount .; rm last");
    wait_until("last is purged", || cluster.get_status().stored_bytes < 32 << 20);
    run_script(&first, "find . -type f -exec dd if={} iflag=nocache count=0 status=none ';'");
    assert_eq!(describe_tree(&first), expected);
    run_command(&mut cluster.create_command(&["admin", "fsck"]));
    drop(first_channel);
    wait_until("all space returns", || cluster.get_status().stored_bytes == 0);

    let mountpoint = first.ancestors().nth(2).unwrap();
    cluster.kill_process("mount-0");
    // The cleaner dies with the first process of its PID namespace. The next connection replaces it.
    if get_mount_isolation().as_deref() == Some("pid-namespace") {
        wait_until("the cleaner is dead", || list_leftovers(mountpoint).len() <= 1);
        run_script(&b, "mkdir next");
        create_view(&b, "next snapshot");
    }
    wait_until("the mountpoint is removed", || list_leftovers(mountpoint).is_empty());
    assert_errno(fs::metadata(mountpoint), libc::ENOENT);
}

#[test]
fn sigterm_removes_the_mountpoint_of_the_views() {
    let cluster = TestCluster::configure().with_mounts(1).start();
    let mount = cluster.get_mountpoint(0);
    run_script(&mount, "mkdir tree; echo text > tree/file");
    let (channel, view) = create_view(&mount, "tree first");
    assert_eq!(run_script(&view, "cat file"), "text");
    drop(channel);
    let mut process_id = cluster.get_process("mount-0").pid.unwrap().to_string();
    // In that mode the mount is a child of `unshare`, and its cleaner dies with it.
    if get_mount_isolation().as_deref() == Some("pid-namespace") {
        process_id =
            fs::read_to_string(format!("/proc/{process_id}/task/{process_id}/children")).unwrap();
    }
    run_script("/".as_ref(), &format!("kill -TERM {process_id}"));
    wait_until("the mount exits", || cluster.get_process("mount-0").pid.is_none());
    let mountpoint = view.ancestors().nth(2).unwrap();
    wait_until("the mountpoint is removed", || {
        list_leftovers(mountpoint).is_empty() && !mountpoint.exists()
    });
}

#[test]
fn idle_view_is_updated_to_each_next_snapshot() {
    let cluster = TestCluster::start();
    let [a, _] = cluster.get_mounts();
    let script = "mkdir -p tree/{same,a,b,empty}; cd tree; mkdir {same,a,b}/inner
        echo text | tee {same,a,b}/inner/{x,y}; ln a/inner/x b/link; ln -s a symlink";
    run_script(&a, script);
    let (source, mut previous_view) = (a.join("tree"), None::<PathBuf>);
    for change in [
        "true",
        "echo same | dd of=a/inner/y conv=notrunc status=none; touch -r same/inner/y a/inner/y",
        "touch absent a/inner/absent empty/absent; rm b/inner/x; ln -sfn b symlink",
        "stripefold restart-mount .; mv a renamed; chmod 700 b/inner .",
        "rm -r absent empty/absent b/inner; mkdir absent; echo text > b/inner",
        "mv b a; mv renamed b; echo more >> a/link",
    ] {
        run_cli_script(&source, change);
        let (_channel, view) = create_view(&a, "tree next");
        assert_eq!(&view, previous_view.get_or_insert(view.clone()), "{change}");
        let script = format!(
            "{LIST_IDENTITIES}; find . -type f -exec dd if={{}} iflag=nocache count=0 status=none ';'
            stat -c '%n %F %a' {{.,a,b,empty}}/{{.,inner}}/{{.,absent,x}} 2>&1 || true"
        );
        assert_eq!(run_script(&view, &script), run_script(&source, &script), "{change}");
        assert_eq!(describe_tree(&view), describe_tree(&source), "{change}");
        run_cli_script(&a, "stripefold snapshot delete tree next");
    }
    // Another test can drop the kernel's caches.
    wait_until("an unchanged directory sends no request", || {
        run_script(&source, "echo more >> a/link");
        let (_channel, view) = create_view(&a, "tree $EPOCHREALTIME");
        assert!(view.join("same").exists());
        count_requests(&cluster, &view.join("same"), "ls -R; cat inner/x; ! test -e absent") == 0.0
    });
}

#[test]
fn view_enforces_modes_and_acls_for_one_uid_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, _] = cluster.get_mounts();
    let script = "mkdir -p plain acls/inner; echo text | tee plain/file acls/inner/{allowed,denied}
        cd acls/inner; chmod 600 allowed; setfacl -m u:1000:r allowed; setfacl -m u:1000:- denied
        setfattr -n user.name -v value allowed";
    run_script(&a, script);
    let [plain, acls] = ["plain", "acls"]
        .map(|name| run_cli_script(&a, &format!("stripefold snapshot create {name} base")));
    let mut views = Vec::new();
    run_as_user(1000, || {
        for (path, should_assign_owner) in [(&plain, false), (&plain, true), (&acls, false)] {
            views.push(open_snapshot(path, should_assign_owner).1.unwrap());
        }
        assert_eq!(fs::read(views[2].join("inner/allowed")).unwrap(), b"text\n");
        assert_errno(fs::read(views[2].join("inner/denied")), libc::EACCES);
        assert_eq!(open_snapshot(&acls, true).1, None);
    });
    run_as_user(1001, || assert_errno(fs::read(views[0].join("file")), libc::EACCES));
    assert_eq!([0, 1].map(|index| run_script(&views[index], "stat -c %u file")), ["0", "1000"]);
    let script = "getfattr -R -d -m - .";
    assert_eq!(run_script(&views[2], script), run_script(&a.join("acls"), script));
    assert_eq!(open_snapshot(a.to_str().unwrap(), false).1, None);

    // Only views of other directories are idle while one is opened.
    let other = run_cli_script(&a, "stripefold snapshot create plain other");
    (2000..2020).for_each(|uid| run_as_user(uid, || drop(open_snapshot(&other, false))));
    let (_channel, view) = create_view(&a, "plain last");
    assert_errno(fs::metadata(&views[0]), libc::ENOENT);
    assert_eq!(run_script(&view, "cat file"), "text");

    terminate_process(&cluster, "mount-0");
    views.iter().for_each(|view| {
        assert_errno(fs::metadata(view.ancestors().nth(2).unwrap()), libc::ENOENT)
    });
}

#[test]
fn fatal_signal_ends_a_call_on_a_view_in_an_outage() {
    let cluster = TestCluster::configure().with_setting("request_timeout=10min").start();
    let [a, b] = cluster.get_mounts();
    run_script(&b, "mkdir tree; head -c 4M /dev/urandom > tree/file");
    let (_channel, view) = create_view(&a, "tree first");
    fs::metadata(view.join("file")).unwrap();
    (0..8).for_each(|index| cluster.pause_process(&format!("storage-{index}")));
    // A direct read waits for its READ, whereas SIGKILL ends the wait for a cached page.
    let script = "exec dd iflag=direct bs=4096 count=1 if=file of=/dev/null";
    let mut reader = build_shell_command(&view, script).spawn().unwrap();
    super::signals::kill_blocked_process(&mut reader);
    let error_count = cluster.read_metric("mount-0", "stripefold_fuse_io_errors_total");
    assert_eq!(error_count, 0.0, "the call has ended only by its timeout");
}
