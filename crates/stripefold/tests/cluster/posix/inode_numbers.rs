//! Node.js holds inode numbers in doubles, and its `tar` takes two files with one number for hard links.

use super::support::*;
use crate::harness::TestCluster;

const CREATE_FILES: &str =
    "mkdir base; for index in $(seq 40); do mkdir base/$index; touch base/$index/{a,b,c}; done";
const COUNT_DOUBLES: &str = r#"python3 -c 'import os
paths = [os.path.join(parent, name) for parent, *names in os.walk(".") for name in sum(names, [])]
print(len({float(os.lstat(path).st_ino) for path in paths}), "of", len(paths))'"#;

#[test]
fn inode_numbers_of_high_shards_and_their_clones_are_distinct_as_doubles() {
    let cluster = TestCluster::configure().with_setting("shard_count=40").start();
    let [a, b] = cluster.get_mounts();
    let create_base = format!(
        "for index in $(seq 10000); do mkdir $index; (( $(stat -c %i $index) >> 53 )) && break; done
        mv $index high; cd high; touch {{1..10}}; {CREATE_FILES}; stripefold tree clone base clone"
    );
    run_cli_script(&a, &create_base);
    assert_eq!(run_script(&a.join("high"), COUNT_DOUBLES), "332 of 332");
    let list_numbers = "find high/{1..10} high/base -printf '%p %i\n'";
    assert_eq!(run_script(&a, list_numbers), run_script(&b, list_numbers));
    for name in ["high/1", "high/clone/1/a"] {
        save_file(a.join(name), [1; 4321]).unwrap();
        let output =
            capture_output(cluster.create_command(&["admin", "inspect"]).arg(a.join(name)));
        assert!(output.contains("4321"), "{output}");
    }
}

#[test]
fn inode_numbers_of_an_overlay_are_distinct_as_doubles_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let workspace = cluster.get_state_directory().join("job");
    let script = format!(
        "{CREATE_FILES}; stripefold snapshot create base first > /dev/null
        stripefold workspace run base@first {workspace:?} --local-writes -- {COUNT_DOUBLES}"
    );
    assert_eq!(run_cli_script(&cluster.get_mountpoint(0), &script), "160 of 160");
}
