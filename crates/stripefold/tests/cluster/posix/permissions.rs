//! Changes of the mode of a file that is in use on another mount.

use std::fs::File;
use std::os::unix::fs::FileExt;

use super::support::*;
use crate::harness::TestCluster;

#[test]
fn first_check_uses_the_new_mode_of_a_file_that_is_being_written_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    let file = File::create(a.join("file")).unwrap();
    let write = |_, _| file.write_all_at(b"data", 0).unwrap();
    repeat_during(1, write, || {
        for check in ["head -c 1 file", "test -r file"].repeat(3) {
            for (mode, expected) in [("600", "1"), ("644", "0")] {
                run_script(&b, &format!("chmod {mode} file"));
                let script = format!("set +e; setpriv --reuid 1001 {check} &> /dev/null; echo $?");
                assert_eq!(run_script(&a, &script), expected, "{check} with mode {mode}");
            }
        }
    });
}

#[test]
fn write_clears_the_setid_bits_that_another_mount_has_set_since_the_open_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    for (uid, expected) in [(0, "6755\n6755"), (1001, "755\n755")] {
        let script = format!(
            r#"exec 3> {uid}; chmod 6755 "$B/{uid}"; setpriv --reuid {uid} sh -c 'echo data' >&3
            exec 3>&-; stat -c %a {uid} "$B/{uid}""#
        );
        assert_eq!(capture_output(build_shell_command(&a, &script).env("B", &b)), expected);
    }
}
