//! File and process helpers of the POSIX tests.

use std::fmt::Debug;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use rustix::fs::{AtFlags, StatxFlags};
use rustix::pipe::SpliceFlags;

use crate::harness::{TestCluster, run_command};

impl TestCluster {
    pub fn get_mounts(&self) -> [PathBuf; 2] {
        [0, 1].map(|index| self.get_mountpoint(index))
    }
}

pub fn open_with_flags(path: &Path, flags: i32) -> File {
    File::options().read(true).custom_flags(flags).open(path).unwrap()
}

/// A command that runs `script` in `directory` and stops at the first failure.
pub fn build_shell_command(directory: &Path, script: &str) -> Command {
    let mut command = Command::new("bash");
    command.args(["-euo", "pipefail", "-c", script]).current_dir(directory).env("LC_ALL", "C");
    command
}

#[track_caller]
pub fn capture_output(command: &mut Command) -> String {
    run_command(command).trim_end().to_owned()
}

#[track_caller]
pub fn run_script(directory: &Path, script: &str) -> String {
    capture_output(&mut build_shell_command(directory, script))
}

/// Like [`run_script`], with `stripefold` in the `PATH` of any user.
#[track_caller]
pub fn run_cli_script(directory: &Path, script: &str) -> String {
    // An inherited descriptor needs no permission to search the ancestors of the build directory.
    let script = format!("exec 9< \"$BUILD_DIRECTORY\"; PATH=/proc/self/fd/9:$PATH\n{script}");
    let build_directory = Path::new(env!("CARGO_BIN_EXE_stripefold")).parent().unwrap();
    capture_output(build_shell_command(directory, &script).env("BUILD_DIRECTORY", build_directory))
}

#[track_caller]
pub fn assert_errno<T: Debug, E: Into<io::Error>>(result: Result<T, E>, expected_errno: i32) {
    let error: io::Error = result.expect_err("call succeeded, expected an error").into();
    assert_eq!(error.raw_os_error(), Some(expected_errno), "{error}");
}

/// Dropping a `File` ignores the result of `close`.
pub fn close_file(file: File) -> io::Result<()> {
    use std::os::fd::IntoRawFd;
    // SAFETY: `file` owned the descriptor, which is not used again.
    Ok(unsafe { rustix::io::try_close(file.into_raw_fd()) }?)
}

/// Creates or replaces the content of `path` and checks `close`.
pub fn save_file(path: impl AsRef<Path>, content: impl AsRef<[u8]>) -> io::Result<()> {
    let mut file = File::create(path)?;
    io::Write::write_all(&mut file, content.as_ref())?;
    close_file(file)
}

pub fn open_read_write(path: impl AsRef<Path>) -> File {
    File::options().read(true).write(true).create(true).truncate(false).open(path).unwrap()
}

/// The size in the kernel's inode, without a request.
pub fn read_cached_size(file: &File) -> u64 {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    rustix::fs::statx(file, "", flags, StatxFlags::SIZE).unwrap().stx_size
}

/// Reads with `splice`, which uses the kernel's pages and size without a request.
pub fn splice_range(file: &File, mut offset: u64, length: usize) -> io::Result<Vec<u8>> {
    let mut data = Vec::new();
    // With `O_DIRECT`, a call is short if the kernel gets fewer pages than it asks for.
    loop {
        let ((mut reader, writer), flags) = (io::pipe()?, SpliceFlags::empty());
        rustix::pipe::splice(file, Some(&mut offset), writer, None, length - data.len(), flags)?;
        if io::Read::read_to_end(&mut reader, &mut data)? == 0 || data.len() == length {
            return Ok(data);
        }
    }
}

pub fn list_names(directory: impl AsRef<Path>) -> Vec<String> {
    let entries = fs::read_dir(directory).unwrap();
    let mut names: Vec<_> =
        entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    names
}

/// Non-zero bytes that depend on `seed` and on their offset.
pub fn generate_content(seed: usize, length: usize) -> Vec<u8> {
    (0..length).map(|offset| ((seed * 131 + offset * 7 + offset / 251) % 255 + 1) as u8).collect()
}

/// Repeats `access` until a lease has been granted and the kernel has cached the replies.
pub fn warm_caches(mut access: impl FnMut()) {
    for _ in 0..5 {
        access();
        thread::sleep(Duration::from_millis(20));
    }
}

/// Calls `step` with 0, 1, ... on each of `thread_count` threads for as long as `action` runs. The
/// first argument is the thread's index.
pub fn repeat_during(
    thread_count: usize,
    step: impl Fn(usize, usize) + Sync,
    action: impl FnOnce(),
) {
    struct StopOnDrop<'a>(&'a AtomicBool);
    impl Drop for StopOnDrop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
    let (is_stopped, step) = (&AtomicBool::new(false), &step);
    thread::scope(|scope| {
        let _stop = StopOnDrop(is_stopped);
        for thread_index in 0..thread_count {
            scope.spawn(move || {
                for iteration in 0.. {
                    step(thread_index, iteration);
                    if is_stopped.load(Ordering::Relaxed) {
                        break;
                    }
                }
            });
        }
        action();
    });
}

/// Starts both functions at the same instant.
pub fn run_concurrently<A: Send, B>(
    first: impl FnOnce() -> A + Send,
    second: impl FnOnce() -> B,
) -> (A, B) {
    let barrier = std::sync::Barrier::new(2);
    thread::scope(|scope| {
        let first = scope.spawn(|| {
            barrier.wait();
            first()
        });
        barrier.wait();
        let second_result = second();
        (first.join().unwrap(), second_result)
    })
}

/// For a test that changes its user or mounts a file system. Its name must contain `needs_root`, by
/// which `scripts/test` skips it for other users.
#[track_caller]
pub fn require_root() {
    let name = thread::current().name().unwrap_or_default().to_owned();
    assert!(name.contains("needs_root"), "the name of the test {name:?} lacks `needs_root`");
    assert!(rustix::process::geteuid().is_root(), "this test needs root; `scripts/test` skips it");
}

/// Runs `steps` locally, on one mount, and on alternating mounts. Each step, and `observation` on both
/// mounts after it, must print what it prints locally. `run_as UID GID COMMAND` changes the user.
#[track_caller]
pub fn compare_with_local_directory(cluster: &TestCluster, steps: &[&str], observation: &str) {
    const PRELUDE: &str = r#"exec 2>&1; umask 022; run_as() { setpriv --reuid $1 --regid $2 --clear-groups env "${@:3}"; }"#;
    let run =
        |directory: &Path, script: &str| run_script(directory, &format!("{PRELUDE}\n{script}"));
    let [a, b] = cluster.get_mounts();
    for writer_count in [1, 2] {
        let (local_root, name) = (crate::harness::create_directory(), writer_count.to_string());
        [local_root.path(), &a]
            .iter()
            .for_each(|root| drop(run(root, &format!("mkdir -m 777 {name}"))));
        let (local, mounts) = (local_root.path().join(&name), [a.join(&name), b.join(&name)]);
        for (index, step) in steps.iter().enumerate() {
            let (writer_index, script) = (index % writer_count, format!("({step})\n{observation}"));
            assert_eq!(run(&mounts[writer_index], &script), run(&local, &script), "{step}");
            let expected = run(&local, observation);
            assert_eq!(
                run(&mounts[1 - writer_index], observation),
                expected,
                "other mount, {step}"
            );
        }
    }
}
