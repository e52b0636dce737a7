//! Build tools whose consecutive steps run on different mounts.

use std::path::Path;

use super::support::*;
use crate::harness::TestCluster;

/// Runs each script on the mount that did not run the previous one. `$LOCAL` is a local directory.
fn run_on_alternating_mounts(scripts: &[&str]) {
    let cluster = TestCluster::start();
    let local_directory = crate::harness::create_directory();
    for (script, mount) in scripts.iter().zip(cluster.get_mounts().iter().cycle()) {
        let mut command = build_shell_command(mount, script);
        command.env("LOCAL", local_directory.path()).env("SOURCES", env!("CARGO_MANIFEST_DIR"));
        capture_output(command.env("GIT_CONFIG_GLOBAL", "/dev/null"));
    }
}

#[test]
fn git_steps_alternate_between_mounts() {
    run_on_alternating_mounts(&[
        "git init -q -b main repository; cd repository; cp -r $SOURCES/src .
         git config user.name Test; git config user.email test@example.org",
        "cd repository; git add .; git commit -qm first",
        "cd repository; test -z \"$(git status --porcelain)\"; git checkout -qb topic",
        "cd repository; echo topic > file; git add file; git commit -qm topic",
        "cd repository; git checkout -q main; test ! -e file; git rm -q src/main.rs; git commit -qm remove",
        "cd repository; git merge -q --no-edit topic; git gc -q --prune=now",
        "git clone -q repository clone; cd repository; git fsck --strict",
        "cd clone; test $(cat file) = topic; test $(git rev-list --count HEAD) = 4; diff -r src ../repository/src",
    ]);
}

#[test]
fn tar_and_rsync_preserve_a_tree() {
    run_on_alternating_mounts(&[
        "cd $LOCAL; cp -r $SOURCES tree; cd tree; ln -s src symlink; ln Cargo.toml link; mkfifo fifo
         truncate -s 5M sparse; head -c 3000000 /dev/urandom >> sparse; chmod 555 src/main.rs",
        "tar -C $LOCAL --format=posix -cSf tree.tar tree",
        "tar -xpf tree.tar",
        "tar --compare -f tree.tar; rsync -aHS tree/ copy/",
        "test -z \"$(rsync -aHinc $LOCAL/tree/ copy/)\"; echo edit >> tree/sparse; rm tree/symlink",
        "rsync -aH --delete --inplace --no-whole-file tree/ copy/",
        "test -z \"$(rsync -aHinc --delete tree/ copy/)\"; test $(tail -c 5 copy/sparse) = edit",
    ]);
}

#[test]
fn ccache_hits_a_result_of_the_other_mount() {
    let compile = "CCACHE_DIR=$PWD/cache ccache cc -c main.c; cc -o program main.o; rm main.o";
    run_on_alternating_mounts(&[
        "echo 'int main(void) { return 0; }' > main.c; touch -d '1 minute ago' main.c",
        compile,
        compile,
        "./program; CCACHE_DIR=$PWD/cache ccache --print-stats | grep -P '_cache_hit\\t1$'",
    ]);
}

#[test]
fn linkers_that_map_their_output_produce_working_programs() {
    let steps = ["gold", "lld", "mold"].map(|linker| {
        [
            format!("cc -static -fuse-ld={linker} -o temporary main.o; mv temporary program"),
            format!(
                "test $(./program) = linked
                 cc -static -fuse-ld={linker} -o $LOCAL/temporary main.o; cmp program $LOCAL/temporary"
            ),
        ]
    });
    let compile = r#"echo 'int puts(const char *); int main(void) { puts("linked"); }' | cc -xc -c -o main.o -"#;
    let steps = steps.iter().flatten().map(String::as_str);
    run_on_alternating_mounts(&[compile].into_iter().chain(steps).collect::<Vec<_>>());
}

#[test]
fn sqlite_transactions_from_two_mounts_are_serialized() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    run_script(
        &a,
        "sqlite3 db 'create table log(n primary key, padding); insert into log values(0, 0)'",
    );
    let insert = |mount: &Path| {
        let statement = "insert into log select max(n) + 1, randomblob(3000) from log;";
        let script = format!("for i in {{1..50}}; do echo '{statement}'; done |");
        run_script(mount, &format!("{script} sqlite3 -bail -cmd '.timeout 120000' db"))
    };
    run_concurrently(|| insert(&a), || insert(&b));
    // Write-ahead logging needs shared memory, so it works on one mount at a time.
    run_script(&b, "sqlite3 db 'pragma journal_mode = wal'");
    insert(&a);
    insert(&b);
    let query = "sqlite3 db 'pragma integrity_check; select count(*), max(n) from log'";
    assert_eq!(run_script(&a, query), "ok\n201|200");
}

/// `build` prints `Compiling` if it does any work. `edit` makes `program` print `$VALUE`.
fn check_incremental_build(set_up: &str, edit: &str, build: &str, program: &str) {
    let cluster = TestCluster::start();
    let mounts = cluster.get_mounts();
    let local_directory = crate::harness::create_directory();
    let local_path = local_directory.path();
    save_file(local_path.join("skew.c"), include_str!("fixtures/clock_skew.c")).unwrap();
    run_script(local_path, "cc -shared -fPIC -o skew.so skew.c");
    let run = |mount_index: usize, value: usize, script: &str| {
        let mut command = build_shell_command(&mounts[mount_index % 2], script);
        command.env("LD_PRELOAD", local_path.join("skew.so")).env("VALUE", value.to_string());
        command.env("CLOCK_SKEW_SECONDS", ["3600", "-3600"][mount_index % 2]);
        capture_output(command.env_remove("CARGO_TARGET_DIR").env_remove("MAKEFLAGS"))
    };
    run(0, 0, set_up);
    for value in 0..3 {
        run(value + 1, value, edit);
        assert!(run(value, value, build).contains("Compiling"), "edit {value} was not built");
        for mount_index in [value, value + 1] {
            let output = run(mount_index, value, build);
            assert!(!output.contains("Compiling"), "unchanged tree was built again: {output}");
            assert_eq!(run(mount_index, value, program), value.to_string());
        }
    }
}

#[test]
fn make_rebuilds_exactly_after_an_edit_under_clock_skew() {
    check_incremental_build(
        r#"printf 'program: main.c\n\techo Compiling; cc -o $@ $<\n' > Makefile"#,
        r#"echo "int puts(const char *); int main(void) { puts(\"$VALUE\"); }" > main.c"#,
        "make -s",
        "./program",
    );
}

#[test]
fn cargo_rebuilds_exactly_after_an_edit_under_clock_skew() {
    check_incremental_build(
        r#"mkdir src; printf '[package]\nname = "program"\nedition = "2021"\n[workspace]\n' > Cargo.toml"#,
        r#"echo "fn main() { println!(\"$VALUE\"); }" > src/main.rs"#,
        "cargo build --offline --verbose 2>&1",
        "target/debug/program",
    );
}
