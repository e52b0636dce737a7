//! Copies whose source changes, or whose target does not hold what it seems to.

use std::ffi::CString;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use rustix::event::{PollFd, PollFlags, Timespec};
use stripefold_fuse::commands::{CommandChannel, ImportTree};
use stripefold_protocol::Name;
use tempfile::TempDir;

use super::super::support::*;
use super::run_copy_script;
use crate::harness::{TestCluster, create_directory, wait_until};

/// Blocks each `open` of the files in a directory.
const FILE_OPENS: u64 = libc::FAN_OPEN_PERM | libc::FAN_EVENT_ON_CHILD;
/// Blocks each listing of a directory.
const DIRECTORY_OPENS: u64 = libc::FAN_OPEN_PERM | libc::FAN_ONDIR;

/// Runs scripts in a local directory, which can have a file system on its `volume`.
struct CopyTest {
    cluster: TestCluster,
    local: TempDir,
}

impl Drop for CopyTest {
    fn drop(&mut self) {
        drop(build_shell_command(self.local.path(), "umount -l volume").output());
    }
}

impl CopyTest {
    fn start_cluster() -> Self {
        Self { cluster: TestCluster::start(), local: create_directory() }
    }

    fn run_script(&self, script: &str) -> String {
        run_copy_script(&self.cluster, self.local.path(), script)
    }

    fn mount_volume(&self, format_command: &str) {
        self.run_script(&format!(
            "mkdir volume; truncate -s 320M image; {format_command} image; mount -o loop image volume"
        ));
    }

    /// Runs `action` while the script `command` is blocked by `mask` on `directory`. Returns both outputs.
    fn interrupt_script(
        &self,
        command: &str,
        (directory, mask): (impl AsRef<Path>, u64),
        action: &str,
    ) -> (String, String) {
        let path = CString::new(self.local.path().join(directory).as_os_str().as_bytes()).unwrap();
        // SAFETY: the descriptor is new and checked, and `path` outlives the call.
        let gate = unsafe {
            let descriptor = libc::fanotify_init(libc::FAN_CLASS_CONTENT | libc::FAN_CLOEXEC, 0);
            assert!(descriptor >= 0, "{}", std::io::Error::last_os_error());
            let gate = OwnedFd::from_raw_fd(descriptor);
            let (flags, base) = (libc::FAN_MARK_ADD, libc::AT_FDCWD);
            assert_eq!(libc::fanotify_mark(gate.as_raw_fd(), flags, mask, base, path.as_ptr()), 0);
            gate
        };
        // Closing `gate` permits the blocked calls.
        let run_action = move || {
            wait_until("the command is blocked", || {
                let mut events = [PollFd::new(&gate, PollFlags::IN)];
                rustix::event::poll(&mut events, Some(&Timespec::default())) == Ok(1)
            });
            self.run_script(action)
        };
        run_concurrently(|| self.run_script(command), run_action)
    }
}

#[test]
fn update_follows_a_directory_that_is_replaced_during_its_copy_needs_root() {
    require_root();
    let test = CopyTest::start_cluster();
    for (index, options) in ["--delete", ""].into_iter().enumerate() {
        test.run_script(&format!(
            "mkdir -p source/outer/inner; echo text | tee source/outer/inner/{{1..100}} > /dev/null
            stripefold tree import source $a/{index}; cp -a source/outer next; touch next/new"
        ));
        test.interrupt_script(
            &format!("stripefold tree import source $a/{index} --update --checksum {options}"),
            ("source/outer/inner", FILE_OPENS),
            "mv source/outer old; mv next source/outer; rm old/inner/*",
        );
        test.run_script(&format!(
            "assert_same_trees source/outer $b/{index}/outer; rm -r source old"
        ));
    }
}

#[test]
fn update_deletes_nothing_if_its_source_is_replaced_and_emptied_needs_root() {
    require_root();
    let test = CopyTest::start_cluster();
    test.run_script(
        "mkdir source; echo text | tee source/{1..100} > /dev/null
        stripefold tree import source $a/tree; cp -a source next",
    );
    test.interrupt_script(
        "assert_failure replaced stripefold tree import source $a/tree --update --checksum --delete",
        ("source", FILE_OPENS),
        "mv source old; mv next source; rm old/*",
    );
    assert_eq!(test.run_script("ls $b/tree | wc -l"), "100");
}

#[test]
fn import_fails_if_a_directory_is_replaced_and_emptied_before_its_listing_needs_root() {
    require_root();
    let test = CopyTest::start_cluster();
    test.run_script("mkdir -p source/inner; touch source/inner/file; cp -a source/inner next");
    test.interrupt_script(
        "assert_failure replaced stripefold tree import source $a/tree; [ ! -e $a/tree ]",
        ("source/inner", DIRECTORY_OPENS),
        "mv source/inner old; mv next source/inner; rm old/file",
    );
}

#[test]
fn file_with_a_reused_inode_number_gets_its_own_bytes_needs_root() {
    require_root();
    let test = CopyTest::start_cluster();
    test.mount_volume("mkfs.ext4 -q");
    for (name, option) in [("imported", ""), ("updated", "--update")] {
        let source = format!("volume/{name}");
        test.run_script(&format!(
            "mkdir -p {source}/inner; cd {source}; echo old > old; touch -d @1 old; ln old link"
        ));
        // The update copies `old` and `inner` at the same time. The wait ends once it has closed `old`.
        let action = format!(
            r#"cd {source}; number=$(stat -c %i old)
            [ -z "{option}" ] || until [ -e $a/{name}/old -a -e $a/{name}/link ]; do sleep 0.05; done
            rm old link
            until echo new > new; [ $(stat -c %i new) = $number ]; do rm new; sleep 0.05; done
            touch -d @1 new; ln new inner/link; mv new inner"#
        );
        let command = format!("stripefold tree import {source} $a/{name} {option}");
        test.interrupt_script(&command, (format!("{source}/inner"), DIRECTORY_OPENS), &action);
        let script = format!("cd $b/{name}; cat old inner/new; stat -c %h link inner/link");
        assert_eq!(test.run_script(&script), "old\nnew\n2\n2", "{name}");
    }
}

#[test]
fn export_notices_the_removal_of_its_entries() {
    let script = r#"
        mkdir -p $a/tree/inner $a/empty; touch $a/tree/{file,inner/file}
        old=$(stripefold snapshot create $a/tree old); touch $a/tree/new
        new=$(stripefold snapshot create $a/tree new)
        for snapshot in $old $old $new $old; do
            stripefold snapshot export $snapshot export; assert_same_trees $snapshot export; rm -r export/*
        done
        assert_failure 'without --since' stripefold snapshot export $new export --since $old
        stripefold snapshot export $old export; rm export/inner/file
        assert_failure --rescan stripefold snapshot export $old export
        rm export/file; assert_failure --rescan stripefold snapshot export $new export --since $old
        stripefold snapshot export $new export --rescan; assert_same_trees $new export

        stripefold snapshot export $(stripefold snapshot create $a/empty old) empty; touch $a/empty/file
        stripefold snapshot export $(stripefold snapshot create $a/empty new) empty --since $a/empty@old
        ls -A empty"#;
    assert_eq!(CopyTest::start_cluster().run_script(script), "file");
}

#[test]
fn directory_loses_its_excess_access_before_it_gets_entries_needs_root() {
    require_root();
    // SIGXFSZ kills each command at its first file.
    let script = r#"
        chmod 755 . $a; ulimit -c 0; index=0
        for change in 'chmod 700' 'setfacl -m u:1000:-' 'chown 1001' 'chgrp 1001' 'chmod 775'; do
            for directory in . inner; do
                source=$a/source-$((++index)); mkdir -p $source/inner
                [[ $change != ch[og][wr]* ]] || { chown 1000:1000 $source/$directory; chmod 750 $source/$directory; }
                [[ $change != chown* ]] || chgrp 0 $source/$directory
                [[ $change != chgrp* ]] || chown 0 $source/$directory
                old=$(stripefold snapshot create $source old); stripefold snapshot export $old $index
                stripefold tree import $old $a/$index; run_as_user ls {.,$a}/$index/$directory > /dev/null
                $change $source/$directory; head -c 1M /dev/urandom > $source/$directory/file
                new=$(stripefold snapshot create $source new)
                (ulimit -f 512; ! stripefold snapshot export $new $index --since $old && ! stripefold tree import $new $a/$index --update)
                for copy in {.,$a}/$index; do
                    run_as_user ls $copy/$directory > /dev/null 2>&1 && printf 'open ' || printf 'closed '
                done
                stripefold snapshot export $new $index --since $old; assert_same_trees $new $index
                stripefold tree import $new $a/$index --update; assert_same_trees $new $a/$index
            done
        done"#;
    let expected = "closed ".repeat(16) + "open open open open";
    assert_eq!(CopyTest::start_cluster().run_script(script), expected);
}

#[test]
fn copies_change_no_file_of_an_earlier_hard_linked_copy() {
    let script = r#"
        mkdir $a/source; echo text > $a/source/file; chmod 600 $a/source/file
        stripefold snapshot export $(stripefold snapshot create $a/source old) export
        stripefold tree import $a/source $a/tree --update; cp -al export earlier; cp -al $a/tree $a/earlier
        chmod 666 $a/source/file; ln $a/source/{file,link}
        stripefold snapshot export $(stripefold snapshot create $a/source new) export --since $a/source@old
        stripefold tree import $a/source $a/tree --update
        assert_same_trees $a/source export; assert_same_trees $a/source $a/tree
        stat -c %a {.,$a}/earlier/file"#;
    assert_eq!(CopyTest::start_cluster().run_script(script), "600\n600");
}

#[test]
fn acls_on_xfs_are_copied_under_one_name_needs_root() {
    require_root();
    let test = CopyTest::start_cluster();
    test.mount_volume("mkfs.xfs -q");
    let script = r#"
        mkdir -p $a/tree/shared; touch $a/tree/file; list_acls() (cd $1; getfacl -n shared file)
        setfacl -m u:1002:-,d:g:2000:rwx $a/tree/shared; setfacl -m u:1001:rw $a/tree/file
        stripefold snapshot export $(stripefold snapshot create $a/tree old) volume/export
        touch $a/tree/shared/new; new=$(stripefold snapshot create $a/tree new)
        for options in "--since $a/tree@old" --rescan; do
            stripefold snapshot export $new volume/export $options
            diff <(list_acls $new) <(list_acls volume/export) >&2
        done
        stripefold tree import volume/export $a/imported; stripefold tree import volume/export $a/updated --update
        tar -c --xattrs --xattrs-include '*' -C volume/export . | stripefold tree import - $a/extracted
        stripefold workspace run $new volume/job --local-writes --publish file=$a/published -- touch file
        for copy in imported updated extracted; do diff <(list_acls $new) <(list_acls $a/$copy) >&2; done
        # An import of release 0.5.0 has kept the second name of an ACL that was revoked later.
        mkdir $a/legacy; touch $a/legacy/file
        (cd volume/export; getfattr -n trusted.SGI_ACL_FILE -e hex file) | (cd $a/legacy; setfattr --restore -)
        legacy=$(stripefold snapshot create $a/legacy old); stripefold snapshot export $legacy volume/legacy
        getfacl -s volume/legacy/file
        stripefold workspace run $legacy volume/job --local-writes -- sh -ec 'touch file; getfacl -s file'
        getfattr -R -m '^trusted.SGI' $a/{imported,updated,extracted,published}"#;
    assert_eq!(test.run_script(script), "");
}

#[test]
fn rescan_compares_the_disk_and_not_its_cache_needs_root() {
    require_root();
    let test = CopyTest::start_cluster();
    test.mount_volume("mkfs.ext4 -q");
    // As after a failed write-back, the cache has clean pages that differ from the disk.
    let script = r#"
        mkdir $a/tree; echo original-content > $a/tree/file; snapshot=$(stripefold snapshot create $a/tree old)
        stripefold snapshot export $snapshot volume/export; cat volume/export/file > /dev/null
        offset=$(grep -abom 1 original-content image | cut -d : -f 1)
        printf X | dd of=image bs=1 seek=$offset conv=notrunc status=none
        stripefold snapshot export $snapshot volume/export --rescan
        dd if=volume/export/file iflag=direct bs=4K status=none"#;
    assert_eq!(test.run_script(script), "original-content");
}

#[test]
fn export_to_exfat_reports_merged_names_and_ignored_modes_needs_root() {
    require_root();
    let script = r#"
        mkdir volume; truncate -s 32M image; mkfs.exfat image > /dev/null; mount -t exfat-fuse -o loop image volume >&2
        mkdir -m 777 $a/tree; cd $a/tree; echo upper > NAME; chmod 777 NAME; cd - > /dev/null
        stripefold snapshot export $(stripefold snapshot create $a/tree v1) volume/export
        mv $a/tree/{NAME,Name}
        stripefold snapshot export $(stripefold snapshot create $a/tree v2) volume/export --since $a/tree@v1
        ls volume/export; cp -p $a/tree/{Name,name}; new=$(stripefold snapshot create $a/tree v3)
        assert_failure 'letter case' stripefold snapshot export $new volume/export --since $a/tree@v2
        assert_failure 'letter case' stripefold snapshot export $new volume/merged
        rm $a/tree/name; chmod 600 $a/tree/Name
        assert_failure ignored stripefold snapshot export $(stripefold snapshot create $a/tree v4) volume/private
        cat volume/private/Name"#;
    assert_eq!(CopyTest::start_cluster().run_script(script), "Name\nupper");
}

#[test]
fn copy_excludes_the_copies_of_another_mount_needs_root() {
    require_root();
    let test = CopyTest::start_cluster();
    test.run_script("mkdir source other; echo text > source/file");
    let (_, names) = test.interrupt_script(
        "stripefold tree import source $a/tree --update",
        ("source", FILE_OPENS),
        "assert_failure 'another command' stripefold tree import other $b/tree --update --delete
        stripefold tree import $b/tree $b/copy --update; stripefold tree import $b/tree $b/imported
        find $b/copy $b/imported -name '*lock*'",
    );
    assert_eq!(names, "");
    test.run_script(
        "assert_same_trees source $b/tree
        mkdir $a/source; touch $a/source/file; stripefold snapshot create $a/source old",
    );
    let snapshot = test.run_script("stripefold snapshot resolve $a/source@old");
    test.interrupt_script(
        "stripefold snapshot export $a/source@old $a/export",
        (snapshot, FILE_OPENS),
        "assert_failure 'another command' stripefold snapshot export $b/source@old $b/export",
    );
    test.run_script("assert_same_trees $a/source $b/export");
}

#[test]
fn export_recipe_recovers_from_an_interrupted_run() {
    let manual = include_str!("../../../../../../docs/copies.md");
    let recipe = manual.split("```sh\n").nth(1).unwrap().split("```").next().unwrap();
    let recipe = (recipe.replace("/mnt/build", "$a").replace("/backup", "$PWD"))
        .replace("date +%s", "date +%s%N")
        .replace("sleep 60", "exit 1");
    let script = format!(
        r#"mkdir $a/results; stripefold snapshot export $(stripefold snapshot create $a/results offsite-0) results
        run_recipe() {{ {recipe} }}
        echo 1 > $a/results/file; run_recipe; cat results/file
        echo 2 > $a/results/file; stripefold snapshot create $a/results offsite-1 > /dev/null
        echo 3 > $a/results/file; run_recipe; cat results/file
        stripefold snapshot list $a/results | wc -l"#
    );
    assert_eq!(CopyTest::start_cluster().run_script(&script), "1\n3\n1");
}

#[test]
fn imports_that_wait_for_input_block_no_command() {
    // More than the mount runs at once.
    const IMPORT_COUNT: usize = 260;
    let test = CopyTest::start_cluster();
    let mountpoint = test.cluster.get_mountpoint(0);
    let start_import = |index: usize| {
        let channel = CommandChannel::open_directory(&mountpoint).unwrap();
        let name = Name::new(index.to_string().as_bytes()).unwrap();
        channel.start_command(&ImportTree { name, umask: 0 }).unwrap();
        channel
    };
    let channels = Vec::from_iter((0..IMPORT_COUNT).map(start_import));
    test.run_script("timeout 120 stripefold tree import outside $a/other");
    for channel in channels {
        channel.wait_for_reply::<ImportTree>(drop).unwrap();
    }
    assert_eq!(list_names(&mountpoint).len(), IMPORT_COUNT + 1);
}
