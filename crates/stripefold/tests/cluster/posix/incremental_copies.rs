//! `snapshot diff`, `snapshot export` and `tree import --update`.

mod verification;

use super::support::*;
use super::tree_import::CREATE_SOURCE;
use crate::harness::{TestCluster, create_directory};

const PRELUDE: &str = r#"
    umask 022
    assert_same_trees() {
        local differences=$(rsync -niacHAX --delete --modify-window -1 -f '-x system.*' \
            -f '-x user.stripefold.export' -f '- /.stripefold-export' "$1/" "$2/" 2>&1)
        [ -z "$differences" ] || { echo "$2 differs from $1: $differences" >&2; exit 1; }
    }
    assert_failure() {
        local expected=$1 output; shift
        if output=$("$@" 2>&1) || [[ $output != *"$expected"* ]]; then
            echo "$*: expected a failure with '$expected', got: $output" >&2; exit 1
        fi
    }
    run_as_user() { setpriv --reuid 1000 --regid 1000 --clear-groups "$@"; }
"#;
/// Changes the tree of `CREATE_SOURCE` in the working directory.
const CHANGE_SOURCE: &str = r#"
    echo more >> a/1; rm a/7; chmod 600 a/8; setfattr -x 'user.a=%b' a/2; setfacl -b a/3
    touch -r a/9 empty.time; printf changed | dd of=a/9 conv=notrunc status=none
    touch -r empty.time a/9; rm empty.time
    cp -p a/10 copy; cat copy > a/10; touch -r copy a/10; rm copy
    rmdir a/empty; ln -s "$outside" a/empty
    rm symlink; mkdir -p symlink/new; echo text > symlink/new/file
    echo more >> $'a/\xff\n name'; printf x | dd of=hole bs=1 seek=10M conv=notrunc status=none
"#;

/// Runs `script` in a local directory, with the paths `$a`, `$b` and `$outside`.
fn run_copy_script(cluster: &TestCluster, directory: &std::path::Path, script: &str) -> String {
    let [a, b] = cluster.get_mounts();
    let variables = format!("a={a:?} b={b:?} outside=$PWD/outside; mkdir -p outside");
    run_cli_script(directory, &format!("{PRELUDE}{variables}\n{script}"))
}

#[test]
fn export_follows_the_diff_during_node_failures_and_can_be_imported() {
    let (cluster, local) = (TestCluster::start(), create_directory());
    let script = format!(
        r#"({CREATE_SOURCE}); mv source/long* source/long
        if [ $UID = 0 ]; then
            chown -h 1234:5678 source/a/6 source/symlink; mknod source/device c 1 300
            setfattr -hn trusted.a source/symlink
        fi
        stripefold tree import source $a/tree; old=$(stripefold snapshot create $a/tree old)
        stripefold snapshot export $old export; assert_same_trees source export
        (cd $a/tree; {CHANGE_SOURCE}); stripefold snapshot create $a/tree new > /dev/null"#
    );
    run_copy_script(&cluster, local.path(), &script);
    cluster.kill_process("storage-0");
    cluster.kill_process("metadata-0");
    let script = r#"
        stripefold snapshot diff $b/tree@old $b/tree@new; stripefold snapshot diff $b/tree@new $b/tree@new
        stripefold snapshot diff $b/tree@old/a/empty $b/tree@old/a/empty --json | python3 -m json.tool
        stripefold snapshot diff $b/tree@old $b/tree@new --json | python3 -c '
import base64, json, sys
print([(row["change"], row["type"], base64.b64decode(row["path_base64"]))
       for row in json.load(sys.stdin)["changes"] if "path_base64" in row])'
        unchanged=$(stat -c '%i %z' export/large export/a/10)
        stripefold snapshot export $b/tree@new export --since $b/tree@old
        assert_same_trees $b/tree export; [ "$unchanged" = "$(stat -c '%i %z' export/large export/a/10)" ]
        (($(stat -c %b export/hole) < 1000))
        stripefold tree import export $a/restored; assert_same_trees $b/tree $b/restored
        getfattr -dm stripefold $b/restored
        stripefold snapshot export $b/tree@old export --since $b/tree@new
        assert_same_trees source export; ls outside"#;
    let expected = r#"M ./
M a/
M a/1
M a/2
M a/3
- a/7
M a/8
M a/9
- a/empty/
+ a/empty
M a/\xff\n name
M hole
M link
M long/1
- symlink
+ symlink/
+ symlink/new/
+ symlink/new/file
{
    "changes": []
}
[('modified', 'file', b'a/\xff\n name')]"#;
    assert_eq!(run_copy_script(&cluster, local.path(), script), expected);
}

#[test]
fn diff_of_a_long_directory_lists_exactly_its_changes() {
    let (cluster, local) = (TestCluster::start(), create_directory());
    // Its records span several chunks of the image.
    let script = r#"
        mkdir -p source/directory; touch source/file-{1..12000} source/directory/file
        stripefold tree import source $a/tree > /dev/null; cd $a/tree
        stripefold snapshot create . old > /dev/null
        chmod 600 file-{1,2,4097,12000} directory/file; rm file-{3,8000}; touch file-0
        mv file-77 moved; mv moved file-77; touch -a file-5000
        stripefold snapshot create . new > /dev/null
        stripefold snapshot diff $b/tree@old $b/tree@new | paste -s -d ,"#;
    let expected = "M ./,M directory/file,+ file-0,M file-1,M file-12000,M file-2,- file-3,\
                    M file-4097,- file-8000";
    assert_eq!(run_copy_script(&cluster, local.path(), script), expected);
}

#[test]
fn hard_links_survive_moves_and_regrouping() {
    let (cluster, local) = (TestCluster::start(), create_directory());
    let script = r#"
        mkdir -p source/{p/deep,q,r,s}; echo one > source/p/deep/f; ln source/p/deep/f source/q/f
        echo two > source/r/1; cp -p source/r/1 source/r/2; ln source/r/{1,2} source/s
        stripefold tree import source $a/tree --update
        stripefold snapshot export $(stripefold snapshot create $a/tree v0) export; version=0
        for change in 'mv q moved' 'touch -r s ../time; ln -f r/1 s/2; ln -f r/2 s/1; touch -r ../time s' \
            'cp -p s/1 s/copy; mv s/copy s/1' 'ln -f r/1 r/2' 'rm -r p'; do
            (cd source; eval "$change"); stripefold tree import source $a/tree --update --delete
            assert_same_trees source $b/tree; assert_same_trees $b/tree source
            new=$(stripefold snapshot create $a/tree v$((version + 1)))
            stripefold snapshot export $new export --since $a/tree@v$((version++))
            assert_same_trees source export; assert_same_trees export source
        done
        stripefold snapshot diff $a/tree@v0 $a/tree@v1; stripefold snapshot diff $a/tree@v1 $a/tree@v2"#;
    let expected = "M ./\n+ moved/\n+ moved/f\n- q/\n- q/f\nM r/1\nM r/2\nM s/1\nM s/2";
    assert_eq!(run_copy_script(&cluster, local.path(), script), expected);
}

#[test]
fn update_copies_only_differences_and_deletes_only_on_request() {
    let (cluster, local) = (TestCluster::start(), create_directory());
    let script = format!("({CREATE_SOURCE}); stripefold tree import source $a/tree");
    run_copy_script(&cluster, local.path(), &script);
    cluster.kill_process("storage-1");
    let script = format!(
        r#"unchanged=$(stat -c '%i %z' $b/tree/large); (cd source; {CHANGE_SOURCE})
        echo extra > $a/tree/a/empty/extra; partial=.stripefold-partial-0123456789abcdef
        touch $a/tree/$partial source/$partial
        ln -sfn $outside $a/tree/symlink
        assert_failure 'without --delete' stripefold tree import source $a/tree --update
        ls $b/tree/a/{{7,empty/extra}} > /dev/null; [ ! -e $b/tree/$partial ]
        rm source/$partial
        stripefold tree import source $a/tree --update --delete
        rsync -niacHAX --delete source/ $b/tree/
        stripefold tree import source $a/tree --update --checksum; assert_same_trees source $b/tree
        [ "$unchanged" = "$(stat -c '%i %z' $b/tree/large)" ]; ls outside; stat -c %b $b/tree/sparse
        assert_failure overlap stripefold tree import $a/tree/a $a/tree --update --delete
        assert_failure overlap stripefold tree import $a/tree $a/tree/a/new --update
        assert_failure 'not on a Stripefold mount' stripefold tree import source outside --update
        assert_failure 'needs a directory' stripefold tree import source/large $a/tree --update
        assert_failure --update stripefold tree import source $a/tree --delete
        assert_same_trees source $b/tree"#
    );
    // Only `--checksum` finds the change that has kept the size and the mtime.
    assert_eq!(run_copy_script(&cluster, local.path(), &script), ">fc........ a/9\n640");
}

#[test]
fn export_refuses_other_directories_and_resumes_after_a_kill() {
    let (cluster, local) = (TestCluster::start(), create_directory());
    let script = r#"
        mkdir $a/tree foreign empty; echo text > foreign/file
        for version in 1 2 3; do
            echo $version | tee $a/tree/file-{1..20} > /dev/null; head -c 2M /dev/urandom > $a/tree/large
            stripefold snapshot create $a/tree v$version > /dev/null
        done
        export_version() { stripefold snapshot export $a/tree@v$1 "${@:2}"; }
        assert_failure 'is not an export' export_version 1 foreign
        assert_failure 'is not an export' export_version 1 foreign --rescan
        assert_failure 'is not an export' export_version 2 foreign --since $a/tree@v1
        assert_failure 'without --since' export_version 2 empty --since $a/tree@v1
        assert_failure 'without --since' export_version 2 absent --since $a/tree@v1
        assert_failure 'not in a snapshot' stripefold snapshot export $a/tree absent
        assert_failure 'not in a snapshot' stripefold snapshot diff $a/tree@v1 $a/tree
        assert_failure 'another command' flock empty stripefold snapshot export $a/tree@v1 empty
        ls -A foreign empty; [ ! -e absent ]
        # SIGXFSZ kills the command in the middle of the large file.
        kill_export() (ulimit -c 0 -f 1024; export_version "$@" || kill -l $?)
        kill_export 1 export; ls -A export | grep -q partial
        assert_failure incomplete export_version 2 export --since $a/tree@v1
        # As after a power loss, a file has its attributes but not its data.
        cp -p $(stripefold snapshot resolve $a/tree@v1)/file-1 export/time; echo 0 > export/file-1
        touch -r export/time export/file-1
        export_version 1 export; assert_same_trees $(stripefold snapshot resolve $a/tree@v1) export
        assert_failure 'another snapshot' export_version 3 export --since $a/tree@v2
        assert_failure 'another snapshot' export_version 2 export
        kill_export 2 export --since $a/tree@v1
        assert_failure incomplete export_version 3 export --since $a/tree@v1
        # The temporary file must be removed even if its entry needs no copy.
        cp -p $(stripefold snapshot resolve $a/tree@v2)/large export
        for attempt in 1 2; do export_version 2 export --since $a/tree@v1; done
        assert_same_trees $(stripefold snapshot resolve $a/tree@v2) export
        TERM=xterm script -qec "stripefold snapshot export $a/tree@v3 export --rescan" log < /dev/null > /dev/null
        grep -q 'B/s' log; assert_same_trees $a/tree export"#;
    let expected = "empty:\n\nforeign:\nfile\nXFSZ\nXFSZ";
    assert_eq!(run_copy_script(&cluster, local.path(), script), expected);
}

#[test]
fn user_sees_no_hidden_name_and_copies_read_only_trees_needs_root() {
    require_root();
    let (cluster, local) = (TestCluster::start(), create_directory());
    let script = r#"
        chmod 777 . $a; mkdir -p $a/tree/{closed,searchable,open/locked}; cd $a/tree
        chmod 700 closed; chmod 711 searchable; echo 1 > open/setuid; chmod 4755 open/setuid
        echo 1 > open/locked/file; setfattr -n user.a open/locked/file open/locked open
        setfacl -m u:77:r open/locked/file; chmod a-w open/locked/file open/locked open
        stripefold snapshot create . old > /dev/null
        touch {closed,searchable}/secret open/locked/new; setfattr -n user.a -v 2 open/locked/file
        stripefold snapshot create . new > /dev/null; cd - > /dev/null
        run_as_user stripefold snapshot diff $b/tree@old $b/tree@new 2> error && exit 1
        grep -q 'Permission denied' error; [ $(grep -c secret error) = 0 ]
        assert_failure 'Permission denied' run_as_user stripefold snapshot export $b/tree@new all
        run_as_user stripefold snapshot export $b/tree@old/open export
        run_as_user stripefold tree import export $a/copy --update
        run_as_user stripefold snapshot export $b/tree@new/open export --since $b/tree@old/open
        run_as_user stripefold tree import export $a/copy --update; assert_same_trees export $b/copy
        (cd export; stat -c '%n %u %a' . setuid locked locked/*; getfattr -d locked/file | grep user)
        getfacl -c export/locked/file | grep 77
        run_as_user stripefold tree import outside $a/copy --update --delete; ls -A $b/copy
        assert_failure 'Permission denied' run_as_user stripefold tree import outside $a/tree --update --delete
        ls $b/tree/open/locked

        # This file system has no extended attributes.
        mkdir -p $a/plain/sub ramfs; stripefold snapshot create $a/plain v1 > /dev/null
        echo text > $a/plain/sub/file; stripefold snapshot create $a/plain v2 > /dev/null
        export -f assert_same_trees; a=$a unshare -m bash -euc '
            mount -t ramfs none ramfs; stripefold snapshot export $a/plain@v1 ramfs
            stripefold snapshot export $a/plain@v2 ramfs --since $a/plain@v1; ls -A ramfs
            stripefold tree import ramfs $a/restored; assert_same_trees $a/plain $a/restored; ls -A $a/restored'"#;
    let expected = "? closed/\nM closed/\nM open/locked/\nM open/locked/file\n+ open/locked/new\n\
        ? searchable/\nM searchable/\n\
        . 1000 555\nsetuid 1000 755\nlocked 1000 555\nlocked/file 1000 444\nlocked/new 1000 644\n\
        user.a=\"2\"\nuser:77:r--\nfile\nnew\n.stripefold-export\nsub\nsub";
    assert_eq!(run_copy_script(&cluster, local.path(), script), expected);
}

#[test]
fn runs_do_not_share_a_temporary_name() {
    let (cluster, local) = (TestCluster::start(), create_directory());
    let script = r#"
        mkdir source; head -c 2M /dev/urandom > source/large
        # SIGXFSZ kills the command before its rename. With equal names, a concurrent run on the
        # other mount would rename this truncated file.
        kill_update() (ulimit -c 0 -f 1024; stripefold tree import source $1/tree --update || kill -l $?)
        kill_update $a; first_name=$(ls -A $a/tree)
        kill_update $b; second_name=$(ls -A $b/tree)
        printf '%s\n' $first_name $second_name | sort -u | grep -c '^.stripefold-partial-'
        stripefold tree import source $a/tree --update; assert_same_trees source $b/tree"#;
    assert_eq!(run_copy_script(&cluster, local.path(), script), "XFSZ\nXFSZ\n2");
}

#[test]
fn update_refuses_an_overlap_through_two_mounts() {
    let (cluster, local) = (TestCluster::start(), create_directory());
    let script = r#"
        mkdir -p $a/tree/incoming; echo text > $a/tree/incoming/file
        assert_failure overlap stripefold tree import $b/tree/incoming $a/tree --update --delete
        assert_failure overlap stripefold tree import $b/tree $a/tree --update --delete
        assert_failure overlap stripefold tree import $b/tree $a/tree/incoming --update --delete
        assert_failure overlap stripefold tree import $b/tree $a/tree/absent --update
        ls -A $a/tree
        # Neither a sibling nor a snapshot of the target overlaps it.
        stripefold tree import $b/tree $a/sibling --update --delete
        snapshot=$(stripefold snapshot create $b/tree saved); rm $a/tree/incoming/file
        stripefold tree import $snapshot $a/tree --update --delete
        stripefold tree import $snapshot/incoming $a/subtree --update
        mkdir -p source/incoming; touch source/incoming/file; stripefold tree import source $a/imported
        assert_failure overlap stripefold tree import $b/imported/incoming $a/imported --update --delete
        cat $a/{tree,sibling}/incoming/file"#;
    assert_eq!(run_copy_script(&cluster, local.path(), script), "incoming\ntext\ntext");
}

#[test]
fn diff_omits_a_file_whose_acl_was_set_to_the_same_value() {
    let (cluster, local) = (TestCluster::start(), create_directory());
    let script = r#"
        mkdir $a/tree; cd $a/tree; touch file; setfacl -m u:1002:r file; chmod 660 file
        stripefold snapshot create . old > /dev/null
        getfattr -n system.posix_acl_access -e hex file | setfattr --restore -
        stripefold snapshot create . new > /dev/null
        stripefold snapshot diff $a/tree@old $a/tree@new"#;
    let diff = run_copy_script(&cluster, local.path(), script);
    assert_eq!(diff, "", "the diff is not empty");
}

#[test]
fn incremental_export_frees_zeros_that_became_a_hole() {
    let (cluster, local) = (TestCluster::start(), create_directory());
    let script = r#"
        mkdir $a/tree; head -c 1M /dev/zero > $a/tree/file
        stripefold snapshot export $(stripefold snapshot create $a/tree old) export
        truncate -s 0 $a/tree/file; truncate -s 1M $a/tree/file
        stripefold snapshot export $(stripefold snapshot create $a/tree new) export --since $a/tree@old
        stat -c %b export/file"#;
    let block_count: u64 = run_copy_script(&cluster, local.path(), script).parse().unwrap();
    assert!(block_count < 1000, "the hole is allocated");
}

#[test]
fn export_keeps_an_mtime_or_reports_that_it_is_clamped() {
    let (cluster, local) = (TestCluster::start(), create_directory());
    let script = r#"
        mkdir $a/tree; touch -d @34359738368 $a/tree/file; stripefold snapshot create $a/tree v1 > /dev/null
        if stripefold snapshot export $a/tree@v1 export; then stat -c %Y export/file; else test -f export/file; echo failed; fi"#;
    let output = run_copy_script(&cluster, local.path(), script);
    assert!(matches!(&*output, "failed" | "34359738368"), "the mtime is clamped to {output}");
}

#[test]
fn update_completes_a_tree_that_exactly_fits_its_inode_quota() {
    let script = r#"mkdir -p source/directory "$a/target"; echo text > source/directory/file
        stripefold quota set "$a/target" --inodes 3
        stripefold tree import source "$a/target" --update
        assert_same_trees source "$b/target"
        touch source/excess
        assert_failure 'uota exceeded' stripefold tree import source "$a/target" --update"#;
    run_copy_script(&TestCluster::start(), create_directory().path(), script);
}
