//! `stripefold tree import`.

use std::io::Write;
use std::process::{Command, Stdio};

use super::support::*;
use crate::harness::{TestCluster, create_directory, run_command, wait_until};

pub const CREATE_SOURCE: &str = r#"
    mkdir -p source/a/empty source/$(printf 'long%.0s' {1..60}); cd source
    head -c 9000000 /dev/urandom > large; : > empty; echo text > $'a/\xff\n name'
    for index in {1..50}; do head -c $((index * 97)) /dev/urandom > a/$index; done
    for index in {1..40}; do dd if=large of=sparse bs=8k count=1 seek=$((index * 9)) status=none; done
    truncate -s 20M sparse hole
    ln a/1 link; ln a/1 long*/; ln -s $(printf '../%.0s' {1..50})outside symlink; mkfifo fifo
    setfattr -n 'user.a=%b' -v 0x000a0aff a/2; setfattr -n user.empty a
    setfacl -m u:1234:rw,g:root:r a/3; setfacl -dm u:1234:r a/empty
    chmod 4751 a/4; chmod 1777 a; chmod 750 .; touch -hd @1234567890.123456789 a/5 symlink a"#;
pub const DESCRIBE_TREE: &str = r#"
    find . -printf '%p %y %m %U %G %n %l %Ts\n' | sort | cat -v
    find . -type f -exec md5sum {} + | sort | cat -v; stat -c '%s %t:%T' sparse hole device* 2>&1 || true"#;
pub const DESCRIBE_DETAILS: &str = r#"
    find . -printf '%p %T@\n' | sort | cat -v
    find . -print0 | sort -z | xargs -0 getfattr -hdm - -e hex | cat -v"#;
const CREATE_UNUSUAL_ARCHIVES: &str = r#"
    echo text > file; tar c file | head -c 1536 > one-zero-block.tar
    touch -d @-3600.25 file; tar cf negative-time.tar --format pax file
    tar cf macos.tar --format pax --pax-option SCHILY.xattr.com.apple.provenance:=1 file
    ln -s /dev/null link; tar cf symlink.tar --format pax --pax-option SCHILY.xattr.user.a:=1 link
    mkdir empty; tar cf replaced-directory.tar --transform s/empty/file/ empty file
    python3 -c '
import tarfile
with open("ranges", "wb") as file:
    for index in range(20000):
        file.seek(index * 1024), file.write(b"x")
    file.truncate(1 << 25)
# As for 8 GiB of data, the size is only in the pax header.
member = tarfile.TarInfo("GNUSparseFile.0/disk")
member.pax_headers = {"GNU.sparse.major": "1", "GNU.sparse.minor": "0", "GNU.sparse.name": "disk",
                      "GNU.sparse.realsize": "8704", "size": "1024"}
content = b"1\n8192\n512\n".ljust(512, b"\0") + b"x" * 512
open("pax-size.tar", "wb").write(member.tobuf() + content + bytes(1024))'
    tar cSf ranges.tar --format pax --sparse-version 0.0 --hole-detection raw ranges"#;

#[test]
fn directory_and_each_archive_format_keep_all_attributes() {
    let (cluster, local) = (TestCluster::start(), create_directory());
    let ([a, b], source) = (cluster.get_mounts(), local.path().join("source"));
    run_script(local.path(), CREATE_SOURCE);
    if rustix::process::geteuid().is_root() {
        run_script(
            &source,
            "chown 1234:5678 a/6; mknod device c 1 300; setfattr -n trusted.a fifo",
        );
    }
    let pax = "tar c -C source -S --format pax --xattrs --acls";
    for (index, (command, has_details)) in [
        ("stripefold tree import source", true),
        ("tar cf archive -C source -S .; stripefold tree import archive", false),
        (&format!("{pax} . | stripefold tree import -"), true),
        // Several frames each, and padding as from bsdtar.
        ("(split -b 5M --filter 'gzip -1' archive; head -c 99 /dev/zero) | stripefold tree import -", false),
        ("(split -b 5M --filter zstd archive; head -c 99 /dev/zero) | stripefold tree import -", false),
        ("split -b 5M --filter 'xz -0' archive > archive.xz; stripefold tree import archive.xz", false),
        ("set -o pipefail; tar c -V label -b 8192 -C source -S . | stripefold tree import -", false),
        (&format!("{pax} --sparse-version 0.1 . | dd bs=100 | stripefold tree import -"), true),
    ]
    .into_iter()
    .enumerate()
    {
        let targets = [&a, &b].map(|mount| mount.join(index.to_string()));
        warm_caches(|| targets.iter().for_each(|target| assert!(!target.exists())));
        run_cli_script(local.path(), &format!("{command} {:?}", targets[0]));
        let script = [DESCRIBE_TREE, if has_details { DESCRIBE_DETAILS } else { "" }].concat();
        for target in &targets {
            assert_eq!(run_script(target, &script), run_script(&source, &script), "{command}");
            assert_eq!(run_script(target, "stat -c %b sparse hole"), "640\n0", "{command}");
        }
    }
    run_script(local.path(), CREATE_UNUSUAL_ARCHIVES);
    let script = format!(
        r#"describe_tree() (cd $1; find . -mindepth 1 -printf '%p %y %s %T@\n'; md5sum *; getfattr -hdm - *)
        for archive in *.tar; do
            mkdir $archive.expected; tar xf $archive -C $archive.expected
            stripefold tree import $archive {a:?}/$archive
            diff <(describe_tree $archive.expected) <(describe_tree {b:?}/$archive) >&2
        done"#
    );
    run_cli_script(local.path(), &script);
    assert_eq!(run_script(&b, "echo new > 0/link; cat 0/a/1"), "new");
    run_command(&mut cluster.create_command(&["admin", "fsck"]));
}

#[test]
fn bad_archives_and_targets_get_clear_errors_and_leave_nothing() {
    let (cluster, local) = (TestCluster::start(), create_directory());
    let [a, _] = cluster.get_mounts();
    let setup = format!(
        "ln -s {a:?} mount; mkdir mount/existing; seq 100000 > file; ln file link; ln -s .. up
         tar cf archive file up"
    );
    run_script(local.path(), &setup);
    for (input, expected) in [
        ("head -c 100000 archive", "\"file\": the archive is truncated"),
        ("head -c 589824 archive", "header at offset 589824: the archive is truncated"),
        ("true", "no tar archive"),
        ("gzip < file", "no tar archive"),
        ("gzip < archive | head -c -1", "past the end marker"),
        ("xz < archive | head -c -1", "premature eof"),
        ("zstd < archive | head -c -1", "incomplete frame"),
        ("(gzip < archive | head -c -8; echo 1234567)", "checksum"),
        ("(head -c 512 /dev/zero; cat archive)", "it is all zeros"),
        ("sed s/up/xx/ archive", "checksum"),
        ("tar cP --transform 's,^,../,' file", "contains \"..\""),
        ("tar c --transform 's,^file,up/file,' up file", "\"up\" is not a directory"),
        ("tar cP --transform 's,^file,/outside,RSh' file link", "is no earlier file"),
    ] {
        let script = format!("{input} > input; ! stripefold tree import input mount/new 2>&1");
        let error = run_cli_script(local.path(), &script);
        assert!(error.contains(expected), "{input}: {error}");
    }
    let error =
        run_cli_script(local.path(), "! stripefold tree import archive mount/existing 2>&1");
    assert!(error.contains("File exists"), "{error}");
    assert_eq!(list_names(&a), ["existing"]);
    let script = "umask 027; touch -d @-5 file
         tar cP --transform 's,^,/x/y/,' file | stripefold tree import - mount/new
         stat -c %a mount/new/x/y; stat -c %Y mount/new/x/y/file; cmp file mount/new/x/y/file";
    assert_eq!(run_cli_script(local.path(), script), "750\n-5");
}

#[test]
fn user_gains_no_owner_device_access_or_quota_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, _] = cluster.get_mounts();
    run_script(
        &a,
        "mkdir -p source closed shared; chgrp 77 shared; chmod 2777 shared; cd source
         echo > setuid; chmod 6755 setuid; echo > secret; chmod 600 secret; mknod device b 8 0
         setfattr -n trusted.a setuid; setfattr -n user.a setuid
         setfattr -n security.capability -v 0x0100000200200000000000000000000000000000 setuid
         tar cf ../files.tar --xattrs --xattrs-include '*' setuid; tar cf ../device.tar device; rm device",
    );
    let import = "setpriv --reuid 1000 --regid 1000 --clear-groups stripefold tree import";
    let script = format!(
        "{import} files.tar new; {import} files.tar shared/new
         stat -c '%u:%g %a' new/setuid shared/new shared/new/setuid; getfattr -m - new/setuid"
    );
    let expected = "1000:1000 755\n1000:77 2755\n1000:77 755\n# file: new/setuid\nuser.a";
    assert_eq!(run_cli_script(&a, &format!("umask 022; {script}")), expected);
    for (arguments, expected) in [
        ("device.tar other", "\"device\": Operation not permitted"),
        ("source other", "\"./secret\": Permission denied"),
        ("files.tar closed/other", "Permission denied"),
    ] {
        let error = run_cli_script(&a, &format!("! {import} {arguments} 2>&1"));
        assert!(error.contains(expected), "{arguments}: {error}");
    }
    let local = create_directory();
    let script = format!(
        "stripefold quota set {a:?}/shared --bytes 1MB; truncate -s 1T zeros
         ! tar c zeros | head -c 100M | {import} - {a:?}/shared/other 2>&1"
    );
    let error = run_cli_script(local.path(), &script);
    assert!(error.contains("uota exceeded"), "{error}");
    assert_eq!(run_script(&a, "find . -name other"), "");
}

#[test]
fn space_returns_after_a_killed_command_and_after_a_removal() {
    let cluster = TestCluster::configure().with_setting("garbage_retention=2s").start();
    let ([a, _], local) = (cluster.get_mounts(), create_directory());
    run_script(local.path(), &format!("{CREATE_SOURCE}; tar cSf ../archive ."));
    let archive = std::fs::read(local.path().join("archive")).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_stripefold"));
    command.args(["tree", "import", "-"]).arg(a.join("new")).stdin(Stdio::piped());
    let mut child = command.spawn().unwrap();
    child.stdin.as_mut().unwrap().write_all(&archive[..8 << 20]).unwrap();
    wait_until("a pack is stored", || cluster.get_status().stored_bytes > 0);
    child.kill().unwrap();
    child.wait().unwrap();
    wait_until("the pack is deleted", || cluster.get_status().stored_bytes == 0);
    assert!(!a.join("new").exists());

    run_cli_script(local.path(), &format!("stripefold tree import archive {:?}", a.join("new")));
    wait_until("the tree is stored", || cluster.get_status().stored_bytes > 0);
    run_cli_script(&a, "mv new/link link; stripefold tree remove new");
    wait_until("the other links are gone", || run_script(&a, "stat -c %h link") == "1");
    run_script(local.path(), &format!("cmp source/a/1 {0:?}; rm {0:?}", a.join("link")));
    wait_until("the tree is deleted", || cluster.get_status().stored_bytes == 0);
}

#[test]
fn encoded_attribute_names_of_bsdtar_are_decoded() {
    let cluster = TestCluster::start();
    let script = r#"python3 -c '
import tarfile
with tarfile.open("archive", "w", format=tarfile.PAX_FORMAT) as archive:
    member = tarfile.TarInfo("file")
    member.pax_headers = {"SCHILY.xattr.user.a%20b": "first", "LIBARCHIVE.xattr.user.a%20b": "Zmlyc3Q",
        "LIBARCHIVE.xattr.user.c%20d": "c2Vjb25kIQ", "SCHILY.xattr.user.e%20f%2520": "third"}
    archive.addfile(member)'
        stripefold tree import archive tree; getfattr -d tree/file | tail -n +2"#;
    let expected = "user.a b=\"first\"\nuser.c d=\"second!\"\nuser.e%20f%20=\"third\"";
    assert_eq!(run_cli_script(&cluster.get_mountpoint(0), script), expected);
}

#[test]
fn imports_are_charged_for_the_memory_that_they_hold() {
    let (cluster, local) = (TestCluster::start(), create_directory());
    let script = r#"python3 -c '
import tarfile
with tarfile.open("links.tar", "w", format=tarfile.PAX_FORMAT) as archive:
    member = tarfile.TarInfo("file")
    member.pax_headers = {f"SCHILY.xattr.user.{name}": "x" * (60 << 10) for name in "ab"}
    archive.addfile(member)
    for index in range(15000):
        link = tarfile.TarInfo(str(index))
        link.type, link.linkname = tarfile.LNKTYPE, "file"
        archive.addfile(link)'
        (! stripefold tree import links.tar $mount/links 2>&1) | grep -o "mount's memory"
        # More than a pipe's buffer precedes each marker, so all imports run at once.
        head -c 1M /dev/zero > file; tar cf small.tar file
        for index in {1..64}; do
            { head -c 512K small.tar || true; touch $index.started; flock -s lock tail -c +524289 small.tar; } 8<&- |
                stripefold tree import - $mount/$index 8<&- &
        done
        deadline=$((SECONDS + 120))
        until [ $(ls | grep -c started) = 64 ]; do
            ((SECONDS < deadline)) || { echo "timed out waiting for 64 imports" >&2; exit 1; }
            sleep 0.1
        done
        flock -u 8; wait; ls $mount | wc -l"#;
    let script = format!("mount={:?}; exec 8> lock; flock 8; {script}", cluster.get_mountpoint(0));
    assert_eq!(run_cli_script(local.path(), &script), "mount's memory\n64");
}

#[test]
fn import_keeps_the_links_of_a_growing_file() {
    let cluster = TestCluster::configure().with_storage_nodes(6).with_mounts(1).start();
    let script = "mkdir source; cd source; echo > log
        for index in {1..20}; do mkdir $index; ln log $index/log; head -c 1M /dev/urandom > $index/data; done
        (while [ ! -e ../done ]; do echo >> log; done) &
        stripefold tree import . ../copy > /dev/null || true; touch ../done; wait
        stat -c %i ../copy/{.,{1..20}}/log | uniq -c | tr -s ' ' | cut -d ' ' -f 2";
    assert_eq!(run_cli_script(&cluster.get_mountpoint(0), script), "21");
}

#[test]
fn update_fills_the_shared_directory_of_another_user_needs_root() {
    require_root();
    let cluster = TestCluster::configure().with_storage_nodes(6).with_mounts(1).start();
    let script = "mkdir -m 755 source; install -m 644 /dev/null source/file; install -d -m 2775 -o 1001 -g 1000 target
        ! setpriv --reuid 1000 --regid 1000 --clear-groups stripefold tree import --update source target 2> /dev/null
        ls target";
    assert_eq!(run_cli_script(&cluster.get_mountpoint(0), script), "file");
}
