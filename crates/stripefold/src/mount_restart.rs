//! `stripefold restart-mount`, and the `execve` that it causes. See docs/design/mount-restart.md.

use std::convert::Infallible;
use std::ffi::{CString, OsStr, OsString};
use std::fs::File;
use std::io::{BufReader, BufWriter, Seek};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, ensure};
use nix::sys::signal::{SigSet, Signal};
use rustix::fs::{MemfdFlags, Mode, OFlags, memfd_create};
use rustix::io::{FdFlags, dup, fcntl_setfd};
use serde::{Deserialize, Serialize};
use stripefold_fuse::commands::{
    CommandChannel, RestartMount, RestartMountWithoutFence, RestartRequest,
};
use stripefold_fuse::{Handover, SavedMount};
use stripefold_protocol::ClusterId;

use crate::stop_signals::build_stop_mask;

/// Raise it when the meaning of a saved field changes. Fields are matched by name.
const STATE_VERSION: u32 = 1;
/// What a binary prints after `--check-restart`.
pub const ACCEPTANCE_MESSAGE: &str = "can resume the mount";
/// What it then prints on standard error if it reads blocked signals. Release 0.5.0 would never get them.
pub const SIGNAL_SUPPORT_MESSAGE: &str = "can inherit blocked signals";
const CHECK_TIMEOUT: Duration = Duration::from_secs(60);
/// For the check during the pause, beyond a multiple of the time that the first check took.
const MIN_PAUSED_CHECK_TIMEOUT: Duration = Duration::from_secs(3);
/// As `argv[0]`, because the binary's path can be that of the mount helper.
pub const PROGRAM_NAME: &str = "stripefold";

#[derive(clap::Args)]
pub struct RestartArguments {
    /// Any directory of the mount
    path: PathBuf,
    /// Let a fenced mount serve calls again. Stop its jobs first, or they continue without their
    /// lost changes
    #[arg(long = "end-fence")]
    should_end_fence: bool,
}

impl RestartArguments {
    pub fn run(self) -> Result<()> {
        let Self { path, should_end_fence } = self;
        let channel = CommandChannel::open_directory(&path)?;
        let result = match should_end_fence {
            true => channel.run_command_if_supported(&RestartMountWithoutFence).and_then(|reply| {
                reply.context("its release has no --end-fence; restart it without that first")
            }),
            false => channel.run_command(&RestartMount, drop),
        };
        let version = result.with_context(|| format!("cannot restart the mount of {path:?}"))?;
        print_line!("restarted the mount of {path:?} with version {version}");
        Ok(())
    }
}

/// What one process of a mount passes to the next. Other versions use these flags too.
#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct RestartOptions {
    /// Check that the state on standard input can be resumed, and exit
    #[arg(long = "check-restart", hide = true)]
    pub is_check: bool,
    /// The descriptors of the state, the FUSE connection and the previous binary
    #[arg(long = "resume", hide = true, value_delimiter = ',')]
    descriptors: Vec<RawFd>,
    /// Why the installed binary has returned the mount to this one
    #[arg(long = "restart-failure", hide = true)]
    pub failure: Option<String>,
}

/// How the first process of a mount was started.
#[derive(Clone, Serialize, Deserialize)]
pub struct Invocation {
    executable: OsString,
    arguments: Vec<OsString>,
}

/// Sessions and capabilities belong to one certificate of one cluster.
pub type MountIdentity = (ClusterId, u64);

/// The descriptors that the previous process has left open.
pub struct InheritedMount {
    /// An [`Invocation`], [`STATE_VERSION`], a [`MountIdentity`] and a [`SavedMount`], in CBOR.
    pub state: File,
    pub device: OwnedFd,
    previous_executable: OwnedFd,
    /// If so, the previous binary can read them too.
    were_signals_blocked: bool,
    pub invocation: Invocation,
}

impl RestartOptions {
    /// Call it at most once, before the process opens a file.
    pub fn take_inherited_mount(&self) -> Result<Option<InheritedMount>> {
        let take_descriptor = |number: RawFd| {
            let is_unique = self.descriptors.iter().filter(|other| **other == number).count() == 1;
            let is_open = Path::new(&format!("/proc/self/fd/{number}")).is_symlink();
            ensure!(number > 2 && is_unique && is_open, "descriptor {number} was not inherited");
            // SAFETY: the descriptor is open, and nothing else in this process owns it.
            let descriptor = unsafe { OwnedFd::from_raw_fd(number) };
            fcntl_setfd(&descriptor, FdFlags::CLOEXEC)?;
            Ok(descriptor)
        };
        let [state, device, executable] = self.descriptors[..] else {
            ensure!(self.descriptors.is_empty(), "--resume needs 3 descriptors");
            return Ok(None);
        };
        let mut state = File::from(take_descriptor(state)?);
        state.rewind()?;
        Ok(Some(InheritedMount {
            invocation: ciborium::from_reader(BufReader::new(&state))?,
            state,
            device: take_descriptor(device)?,
            previous_executable: take_descriptor(executable)?,
            were_signals_blocked: SigSet::thread_get_mask()?.contains(Signal::SIGTERM),
        }))
    }
}

impl InheritedMount {
    /// Call it only while this process has not used the saved state.
    pub fn return_to_previous_binary(&self, error: &Error) -> Result<Infallible> {
        let path = format!("/proc/self/fd/{}", self.previous_executable.as_raw_fd());
        let descriptors =
            [self.state.as_fd(), self.device.as_fd(), self.previous_executable.as_fd()];
        let flag = format!("--restart-failure={}: {error:#}", self.invocation.describe_failure());
        self.invocation.execute_binary(
            path.into(),
            descriptors,
            Some(flag),
            self.were_signals_blocked,
        )
    }
}

pub fn read_state(mut file: &File, identity: MountIdentity) -> Result<SavedMount> {
    file.rewind()?;
    let mut reader = BufReader::new(file);
    let _: Invocation = ciborium::from_reader(&mut reader)?;
    let version: u32 = ciborium::from_reader(&mut reader)?;
    ensure!(
        version == STATE_VERSION,
        "it reads state version {STATE_VERSION}, not {version}; unmount and mount again"
    );
    let saved_identity: MountIdentity = ciborium::from_reader(&mut reader)?;
    let [saved, configured] = [saved_identity, identity].map(|(cluster, certificate)| {
        format!("certificate {certificate:016x} of cluster {cluster}")
    });
    ensure!(saved == configured, "the mount uses {saved}, but its files now name {configured}");
    ciborium::from_reader(reader).context("cannot decode the mount's state")
}

/// The path through which this process was started. Its symlinks stay unresolved, because an upgrade
/// can change them.
pub fn find_executable() -> Result<PathBuf> {
    let resolved_path = std::env::current_exe().context("cannot find the own binary")?;
    let path = std::path::absolute(OsStr::from_bytes(rustix::param::linux_execfn().to_bytes()))?;
    // After `fexecve` it names a closed descriptor.
    Ok(if path.canonicalize().is_ok_and(|path| path == resolved_path) {
        path
    } else {
        resolved_path
    })
}

/// Whether a restart has added `argument` to the original ones.
pub fn is_restart_flag(argument: &OsStr) -> bool {
    ["--resume=", "--restart-failure="]
        .iter()
        .any(|flag| argument.as_bytes().starts_with(flag.as_bytes()))
}

impl Invocation {
    /// Call it at the start: the path of a binary that was replaced ends in " (deleted)".
    pub fn from_current_process() -> Result<Self> {
        Ok(Self { executable: find_executable()?.into(), arguments: std::env::args_os().collect() })
    }

    fn describe_failure(&self) -> String {
        format!("the previous binary keeps serving, because {:?} cannot take over", self.executable)
    }

    /// Runs each restart that is requested. A successful one does not return.
    pub async fn serve_restarts(&self, handover: Handover, identity: MountIdentity) -> Infallible {
        loop {
            let RestartRequest { should_end_fence, failure_sender } =
                handover.wait_for_restart_command().await;
            let restart = self.restart_mount(&handover, identity, should_end_fence);
            let Err(error) = restart.await.context(self.describe_failure());
            tracing::warn!("{error:#}");
            drop(failure_sender.send(error));
        }
    }

    async fn restart_mount(
        &self,
        handover: &Handover,
        identity: MountIdentity,
        should_end_fence: bool,
    ) -> Result<Infallible> {
        let write_state = || self.write_state(identity, &handover.save_state(should_end_fence));
        let start = Instant::now();
        self.check_binary(write_state()?, CHECK_TIMEOUT).await?;
        let paused_check_timeout = MIN_PAUSED_CHECK_TIMEOUT + 4 * start.elapsed();
        let executable =
            rustix::fs::open("/proc/self/exe", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        tracing::info!(executable = ?self.executable, "restarting");
        let _pause = handover.pause_mount().await?;
        // After `execve`, nothing would answer the requests of the process's own start.
        let check = self.check_binary(write_state()?, paused_check_timeout);
        let can_inherit_signals = check.await.context(
            "it does not start while the mount is paused; the binary, its configuration and \
             LD_LIBRARY_PATH must be outside the mount",
        )?;
        let state = write_state()?;
        let descriptors = [state.as_fd(), handover.get_device(), executable.as_fd()];
        let _suspension = handover.suspend_readers()?;
        self.execute_binary(self.executable.clone(), descriptors, None, can_inherit_signals)
    }

    fn write_state(&self, identity: MountIdentity, state: &SavedMount) -> Result<File> {
        let mut writer =
            BufWriter::new(File::from(memfd_create("mount-state", MemfdFlags::CLOEXEC)?));
        ciborium::into_writer(self, &mut writer)?;
        ciborium::into_writer(&STATE_VERSION, &mut writer)?;
        ciborium::into_writer(&identity, &mut writer)?;
        ciborium::into_writer(state, &mut writer)?;
        Ok(writer.into_inner()?)
    }

    /// Lets a child process parse the arguments and `state`, and reach the cluster. Returns true if
    /// it has printed [`SIGNAL_SUPPORT_MESSAGE`].
    async fn check_binary(&self, state: File, timeout: Duration) -> Result<bool> {
        let mut command = tokio::process::Command::new(&self.executable);
        command.arg0(PROGRAM_NAME).args(&self.insert_flags(["--check-restart".to_owned()])[1..]);
        command.stdin(state).stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
        let run_child = async {
            // `spawn` waits for `execve`, which blocks if the binary is on the paused mount.
            tokio::task::spawn_blocking(move || command.spawn()).await??.wait_with_output().await
        };
        let output = tokio::time::timeout(timeout, run_child).await;
        let output = output.with_context(|| format!("its check took over {timeout:.1?}"))??;
        ensure!(
            output.status.success() && output.stdout.trim_ascii() == ACCEPTANCE_MESSAGE.as_bytes(),
            "it did not accept the mount's state ({}): {}",
            output.status,
            String::from_utf8_lossy(output.stderr.trim_ascii())
        );
        Ok(String::from_utf8_lossy(&output.stderr).contains(SIGNAL_SUPPORT_MESSAGE))
    }

    /// The original arguments, with `flags` after the subcommand.
    fn insert_flags(&self, flags: impl IntoIterator<Item = String>) -> Vec<OsString> {
        let mut arguments = self.arguments.clone();
        arguments.splice(2..2, flags.into_iter().map(OsString::from));
        arguments
    }

    fn execute_binary(
        &self,
        path: OsString,
        descriptors: [BorrowedFd; 3],
        flag: Option<String>,
        can_inherit_signals: bool,
    ) -> Result<Infallible> {
        // A duplicate stays open across `execve`.
        let duplicates = descriptors.into_iter().map(dup).collect::<Result<Vec<_>, _>>()?;
        let numbers =
            Vec::from_iter(duplicates.iter().map(|duplicate| duplicate.as_raw_fd().to_string()));
        let arguments =
            self.insert_flags(flag.into_iter().chain([format!("--resume={}", numbers.join(","))]));
        let arguments = arguments.into_iter().map(|argument| CString::new(argument.into_vec()));
        let (path, arguments) =
            (CString::new(path.into_vec())?, arguments.collect::<Result<Vec<_>, _>>()?);
        if !can_inherit_signals {
            build_stop_mask().thread_unblock()?;
        }
        // `Command::exec` would leave SIGPIPE fatal after a failure.
        let result = nix::unistd::execv(&path, &arguments);
        build_stop_mask().thread_block()?;
        Ok(result?)
    }
}
