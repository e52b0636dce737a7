//! `O_TMPFILE`, `RENAME_WHITEOUT` and overlayfs, compared with the local file system.

use std::fs::{self, File};
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::Duration;

use rustix::fs::{AtFlags, CWD, OFlags, RenameFlags};

use super::support::*;
use crate::harness::{TestCluster, create_directory};

/// Runs `check` with a local directory as both arguments, and then with the two mounts.
fn check_locally_and_on_mounts(cluster: &TestCluster, check: impl Fn(&Path, &Path)) {
    let (local, [a, b]) = (create_directory(), cluster.get_mounts());
    check(local.path(), local.path());
    check(&a, &b);
}

#[test]
fn unnamed_file_outlasts_the_retention_and_can_be_linked() {
    let cluster = TestCluster::configure().with_setting("garbage_retention=2s").start();
    check_locally_and_on_mounts(&cluster, |a, b| {
        let create_file = |flags, length| {
            let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC | flags;
            let file = File::from(rustix::fs::open(a, flags, 0o660.into()).unwrap());
            file.write_all_at(&generate_content(1, length), 0).unwrap();
            assert_eq!(file.metadata().unwrap().nlink(), 0);
            file
        };
        let link_file = |file: &File, name: &str| {
            let source = format!("/proc/self/fd/{}", file.as_raw_fd());
            rustix::fs::linkat(CWD, source, CWD, a.join(name), AtFlags::SYMLINK_FOLLOW)
        };
        run_script(b, "mkdir directory; setfacl -dm u:1001:rwx .");
        let files = [0, 5000, 3 << 20].map(|length| (length, create_file(OFlags::empty(), length)));
        assert_errno(link_file(&create_file(OFlags::EXCL, 1), "name"), libc::ENOENT);
        link_file(&create_file(OFlags::empty(), 9), "directory/early").unwrap();
        assert_eq!(list_names(b), ["directory"]);
        std::thread::sleep(Duration::from_secs(if a == b { 0 } else { 5 }));
        assert_eq!(fs::read(b.join("directory/early")).unwrap(), generate_content(1, 9));
        for (length, file) in files {
            assert_errno(link_file(&file, "directory"), libc::EEXIST);
            link_file(&file, "directory/name").unwrap();
            assert!(fs::read(b.join("directory/name")).unwrap() == generate_content(1, length));
            let script =
                "cd directory; stat -c '%h %a' name; getfacl -cnE name | grep 1001; rm name";
            assert_eq!(run_script(b, script), "1 660\nuser:1001:rwx");
            assert_errno(link_file(&file, "again"), libc::ENOENT);
        }
    });
}

#[test]
fn rename_leaves_a_whiteout() {
    let cluster = TestCluster::configure().with_setting("directory_split_entries=64").start();
    check_locally_and_on_mounts(&cluster, |a, b| {
        run_script(a, "mkdir split other; cd split; seq 200 | xargs touch");
        for index in 0..12 {
            let source = format!("split/source{index}");
            let target = format!("{}/target{index}", ["split", "other"][index % 2]);
            let rename = |flags| {
                rustix::fs::renameat_with(
                    CWD,
                    a.join(&source),
                    CWD,
                    a.join(&target),
                    RenameFlags::WHITEOUT | flags,
                )
            };
            let command = ["touch", "touch", "mkdir"][index % 3];
            let inode = run_script(b, &format!("{command} {source} {target}; stat -c %i {source}"));
            assert_errno(rename(RenameFlags::NOREPLACE), libc::EEXIST);
            rename(RenameFlags::empty()).unwrap();
            for mount in [a, b] {
                let script = format!("stat -c %i {target}; stat -c '%A %t:%T %h' {source}");
                assert_eq!(run_script(mount, &script), format!("{inode}\nc--------- 0:0 1"));
            }
        }
    });
}

#[test]
fn overlayfs_upper_directory_moves_between_mounts_needs_root() {
    require_root();
    let wrap_in_overlay = |script: &str| {
        format!(
            "unshare -m bash -euc 'mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work,redirect_dir=on none merged
             cd merged; {script}; find . -printf \"%p %M %U\\n\" | sort; grep -r . | sort; getcap -r . | sort'"
        )
    };
    let steps = [
        "echo more >> a; chmod 700 d/e/f; rm b; mv c moved; ln a link",
        "mv d renamed; rm -r old; mkdir old; echo new > old/new; echo again > b; getfacl -n a",
        "mv moved renamed/e/f; chown -R 1001 renamed; cp -a renamed copy; rm -r renamed a",
    ];
    let steps = steps.map(wrap_in_overlay);
    let setup = "mkdir -p lower/{d/e,old} upper work merged; cd lower
        for file in a b c d/e/f old/g; do echo $file > $file; done
        setfacl -m g:2000:- a; setcap cap_net_raw+ep c";
    let steps: Vec<_> = [setup].into_iter().chain(steps.iter().map(String::as_str)).collect();
    let observation = "find upper -printf '%p %M %U\\n' | sort
        find upper | sort | xargs getfattr -hd -m 'opaque|redirect|acl|capability'";
    compare_with_local_directory(&TestCluster::start(), &steps, observation);
}

#[test]
fn overlayfs_index_keeps_lower_hard_links_together_needs_root() {
    require_root();
    // Each of the two mounts lacks the inodes that the other has stored as file handles.
    let steps = ["echo new | dd of=a conv=notrunc,fsync status=none; rm a", "stat -c %h d/b; cat d/b"].map(|script| {
        format!(
            "unshare -m bash -euc 'mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work,index=on none merged
             cd merged; {script}'"
        )
    });
    let setup = "mkdir -p lower/d upper work merged; echo old > lower/a; ln lower/a lower/d/b";
    let first_step = format!("{setup}; {}", steps[0]);
    compare_with_local_directory(
        &TestCluster::start(),
        &[&first_step, &steps[1]],
        "ls work/index | grep -c ^0",
    );
}

/// `struct file_handle`: the length, the type and the bytes.
type RawFileHandle = [u32; 2 + 32];

fn encode_file_handle(file: &File) -> RawFileHandle {
    let (mut handle, mut mount_id): (RawFileHandle, _) = ([128; _], 0);
    let (descriptor, path) = (file.as_raw_fd(), c"".as_ptr());
    // SAFETY: `handle` has the 128 bytes that its first field states.
    let result = unsafe {
        libc::syscall(
            libc::SYS_name_to_handle_at,
            descriptor,
            path,
            &raw mut handle,
            &raw mut mount_id,
            libc::AT_EMPTY_PATH,
        )
    };
    assert_eq!(result, 0);
    handle
}

fn open_file_handle(mount: &Path, handle: &RawFileHandle) -> std::io::Result<File> {
    let mount = File::open(mount)?;
    // SAFETY: the call only reads `handle`, and returns a new descriptor.
    unsafe {
        match libc::syscall(
            libc::SYS_open_by_handle_at,
            mount.as_raw_fd(),
            handle.as_ptr(),
            libc::O_CLOEXEC,
        ) {
            -1 => Err(std::io::Error::last_os_error()),
            descriptor => Ok(File::from_raw_fd(descriptor as i32)),
        }
    }
}

#[test]
fn file_handles_open_inodes_that_the_kernel_does_not_have_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    let script = "mkdir -p tree/d/e; echo data > tree/d/file; touch removed; stripefold tree clone tree clone";
    run_cli_script(&a, script);
    let encode_path = |path: &str| {
        let flags = OFlags::PATH | OFlags::CLOEXEC;
        encode_file_handle(&rustix::fs::open(a.join(path), flags, 0.into()).unwrap().into())
    };
    let handle = encode_path("removed");
    fs::remove_file(a.join("removed")).unwrap();
    assert_errno(open_file_handle(&b, &handle), libc::ESTALE);
    for tree in ["tree", "clone"] {
        let file = open_file_handle(&b, &encode_path(&format!("{tree}/d/file"))).unwrap();
        assert_eq!(std::io::read_to_string(file).unwrap(), "data\n");
        let directory = open_file_handle(&b, &encode_path(&format!("{tree}/d/e"))).unwrap();
        let path = fs::read_link(format!("/proc/self/fd/{}", directory.as_raw_fd())).unwrap();
        assert_eq!(path, b.join(tree).join("d/e"));
    }
}

#[test]
fn file_handle_of_an_alias_opens_its_own_directory_on_each_mount_needs_root() {
    require_root();
    let cluster = TestCluster::configure().with_mounts(4).start();
    let [first, second, mover, unused] = [0, 1, 2, 3].map(|index| cluster.get_mountpoint(index));
    // The kernel cannot move a dentry below its own child, so `outer` gets an alias.
    let open_alias = |mount: &Path, name: &str| {
        run_script(mount, &format!("mkdir -p {name}/outer/inner {name}/outer/in-{name}"));
        let inner = File::open(mount.join(name).join("outer/inner")).unwrap();
        run_script(&mover.join(name), "mv outer/inner .; mv outer inner");
        File::from(rustix::fs::openat(&inner, "outer", OFlags::CLOEXEC, 0.into()).unwrap())
    };
    let (alias, _other_alias) = (open_alias(&first, "first"), open_alias(&second, "second"));
    assert_eq!(cluster.read_metric("mount-0", "stripefold_fuse_directory_aliases_total"), 1.0);
    for mount in [first, second, unused] {
        let directory = open_file_handle(&mount, &encode_file_handle(&alias)).unwrap();
        let path = format!("/proc/self/fd/{}", directory.as_raw_fd());
        assert_eq!(list_names(path), ["in-first"], "{mount:?}");
    }
}

#[test]
fn overlayfs_copies_up_a_directory_with_an_acl_and_an_attribute_needs_root() {
    require_root();
    let step = "mkdir -p lower/source/nested upper work merged
        setfattr -n user.origin -v value lower/source; setfacl -m u:1234:rwx lower/source
        unshare -m bash -euc 'mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work none merged
        cd merged/source; touch nested/log'";
    let observation = "getfacl -n upper/source; getfattr -d upper/source; ls upper/source/nested";
    compare_with_local_directory(&TestCluster::start(), &[step], observation);
}

#[test]
#[should_panic(expected = "the handle is refused")]
fn known_issue_file_handle_of_an_alias_opens_a_directory_that_has_another_id_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    fs::create_dir_all(a.join("outer/inner")).unwrap();
    let inner = File::open(a.join("outer/inner")).unwrap();
    run_script(&b, "mv outer/inner .; mv outer inner");
    let _directory = File::open(b.join("inner/outer")).unwrap();
    let alias = rustix::fs::openat(&inner, "outer", OFlags::CLOEXEC, 0.into()).unwrap();
    open_file_handle(&b, &encode_file_handle(&alias.into())).expect("the handle is refused");
}
