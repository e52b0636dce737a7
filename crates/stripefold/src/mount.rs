//! `stripefold mount`.

use std::convert::Infallible;
use std::io::Write;
use std::num::NonZeroUsize;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use stripefold_client::{Client, LookupReply};
use stripefold_fuse::{Mount, MountOptions, Resumption};
use stripefold_platform::Backoff;
use stripefold_protocol::{FileKind, InodeId, Name, Role};

use crate::config::ClusterOptions;
use crate::daemon::{DaemonOptions, parse_busy_poll_duration, serve_until};
use crate::disk_cache::open_disk_cache;
use crate::mount_restart::{
    ACCEPTANCE_MESSAGE, InheritedMount, Invocation, RestartOptions, SIGNAL_SUPPORT_MESSAGE,
    read_state,
};
use crate::stop_signals::{StopSignals, build_stop_mask};

#[derive(clap::Args)]
pub struct MountArguments {
    /// An existing directory
    mountpoint: PathBuf,
    #[command(flatten)]
    cluster: ClusterOptions,
    /// Mount this directory, given from the root of the file system or of the certificate's subtree
    #[arg(long, value_name = "PATH", default_value = "/")]
    subdirectory: PathBuf,
    /// Refuse all changes
    #[arg(long = "read-only")]
    is_read_only: bool,
    /// Let other users access the mount [default: true for root]
    #[arg(long, value_name = "BOOL", require_equals = true, num_args = 0..=1)]
    #[arg(default_missing_value = "true")]
    allow_other: Option<bool>,
    /// Honor setuid and setgid bits on exec
    #[arg(long)]
    allow_suid: bool,
    /// Let device nodes be opened
    #[arg(long)]
    allow_devices: bool,
    /// Refuse to execute files
    #[arg(long = "no-exec")]
    should_deny_exec: bool,
    /// Do not update access times
    #[arg(long = "no-atime")]
    should_keep_atime: bool,
    /// Source column of the mount table [default: the cluster id]
    #[arg(long, value_name = "TEXT")]
    source: Option<String>,
    /// Save one request per read-only close; such a close then does not release all POSIX locks
    #[arg(long, env = "STRIPEFOLD_SKIP_READ_ONLY_FLUSH")]
    skip_read_only_flush: bool,
    /// Leave the caller's session once mounted. Not earlier: autofs blocks other process groups.
    #[arg(long = "new-session", hide = true)]
    should_start_session: bool,
    /// Cache file data below this local directory [default: the setting disk_cache_directory]
    #[arg(long, value_name = "DIRECTORY")]
    disk_cache_directory: Option<PathBuf>,
    /// Limit of this mount's disk cache [default: the setting disk_cache_size]
    #[arg(long, value_name = "SIZE")]
    disk_cache_size: Option<ByteSize>,
    /// The most threads that read requests from the kernel
    #[arg(long = "fuse-threads", value_name = "COUNT")]
    fuse_thread_count: Option<NonZeroUsize>,
    /// Poll for the next request for this long after a reply; 0s disables it [default: 100us]
    #[arg(long = "fuse-poll", value_name = "DURATION", env = "STRIPEFOLD_FUSE_POLL")]
    #[arg(value_parser = parse_busy_poll_duration)]
    fuse_poll_duration: Option<Duration>,
    /// Log the path and cause of each request that waits for this long; 0s disables it [default: 1s]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    slow_operation_threshold: Option<Duration>,
    #[command(flatten)]
    restart: RestartOptions,
    #[command(flatten)]
    daemon: DaemonOptions,
}

impl MountArguments {
    pub fn run(mut self) -> Result<()> {
        let mut inherited = self.restart.take_inherited_mount()?;
        // The running process has the port.
        self.daemon.metrics_address.take_if(|_| self.restart.is_check);
        // The machine can have lost the address, and an exit would fail the open files.
        self.daemon.are_metrics_optional = inherited.is_some();
        let result = self.serve_mount(&mut inherited);
        if let (Err(error), Some(inherited), None) = (&result, inherited, &self.restart.failure) {
            inherited.return_to_previous_binary(error)?;
        }
        result
    }

    /// Takes `inherited` when it starts to use its state.
    fn serve_mount(&self, inherited: &mut Option<InheritedMount>) -> Result<()> {
        let invocation = match inherited {
            Some(inherited) => inherited.invocation.clone(),
            None => Invocation::from_current_process()?,
        };
        let mut config = self.cluster.load_config()?;
        let settings = &mut config.settings;
        if let Some(directory) = &self.disk_cache_directory {
            settings.disk_cache_directory = Some(std::path::absolute(directory)?);
        }
        settings.disk_cache_size = self.disk_cache_size.unwrap_or(settings.disk_cache_size);
        settings.validate().map_err(anyhow::Error::msg)?;
        let describe_failure = || format!("cannot mount on {}", self.mountpoint.display());
        if inherited.is_none() && !self.restart.is_check {
            stripefold_fuse::check_fuse_available()?;
            ensure!(
                self.mountpoint.metadata().with_context(describe_failure)?.is_dir(),
                "{}: not a directory",
                describe_failure()
            );
        }
        // The next statement starts the first thread.
        build_stop_mask().thread_block()?;
        let network = self.cluster.create_reloading_network(&[Role::Client, Role::Admin])?;
        let credentials = self.cluster.load_credentials(&[Role::Client, Role::Admin])?;
        let identity = (config.cluster_id, credentials.get_identity().certificate_id);
        let state = match inherited {
            Some(inherited) => Some(inherited.state.try_clone()?),
            None if self.restart.is_check => {
                Some(std::io::stdin().as_fd().try_clone_to_owned()?.into())
            }
            None => None,
        };
        let saved = state.map(|state| read_state(&state, identity)).transpose()?;
        let defaults = MountOptions::default();
        let mut options = MountOptions {
            source: self.source.clone().unwrap_or_else(|| config.cluster_id.to_string()),
            allow_exec: !self.should_deny_exec,
            should_update_atime: !self.should_keep_atime,
            allow_other: self.allow_other.unwrap_or(defaults.allow_other),
            is_read_only: self.is_read_only || network.get_scope().is_read_only,
            root: network.get_scope().root,
            allow_suid: self.allow_suid,
            allow_devices: self.allow_devices,
            skip_read_only_flush: self.skip_read_only_flush,
            thread_count: self.fuse_thread_count.map_or(defaults.thread_count, NonZeroUsize::get),
            poll_duration: self.fuse_poll_duration.unwrap_or(defaults.poll_duration),
            slow_operation_threshold: self
                .slow_operation_threshold
                .unwrap_or(defaults.slow_operation_threshold),
        };
        self.daemon.run_daemon("mount", async |runtime| {
            let (signals, mut backoff) = (StopSignals::open_descriptor()?, Backoff::FOREGROUND);
            let connection = async {
                loop {
                    match Client::connect(runtime.clone(), network.clone(), config.clone()).await {
                        // An exit would fail the open files, and the previous binary needs the cluster too.
                        Err(error) if inherited.is_some() => {
                            tracing::warn!(%error, "cannot reach the cluster")
                        }
                        result => break result,
                    }
                    backoff.wait(&runtime).await;
                }
            };
            let client = match inherited.is_some() {
                true => signals.run_deferring_signal(connection).await?,
                false => signals.run_killable(connection).await?,
            };
            let client = client
                .context("cannot reach the cluster; `stripefold status` shows its problems")?;
            let (system, mountpoint) =
                (rustix::system::uname(), std::path::absolute(&self.mountpoint)?);
            client.set_identity(
                system.nodename().to_bytes(),
                std::process::id(),
                mountpoint.as_os_str().as_bytes(),
            );
            let prepare_session =
                |saved| Resumption::prepare_session(client.clone(), saved, &options);
            let resumption = saved.map(prepare_session).transpose()?;
            if self.restart.is_check {
                print_line!("{ACCEPTANCE_MESSAGE}");
                writeln!(std::io::stderr(), "{SIGNAL_SUPPORT_MESSAGE}")?;
                return Ok(());
            }
            let open_cache = async || {
                if let Some(directory) = &client.get_cluster().get_settings().disk_cache_directory {
                    open_disk_cache(&client, directory, &self.mountpoint).await;
                }
            };
            let mut mount = if let Some((resumption, inherited)) = resumption.zip(inherited.take())
            {
                let (device, failure) = (inherited.device.as_fd(), self.restart.failure.clone());
                let mount = resumption.resume_mount(device, failure)?;
                // Not earlier, because it resolves the mountpoint.
                open_cache().await;
                mount
            } else {
                let root = signals.run_killable(find_subdirectory(&client, &self.subdirectory));
                options.root = root.await?.with_context(|| {
                    format!(
                        "cannot find subdirectory {:?} of inode {}",
                        self.subdirectory, options.root
                    )
                })?;
                signals.run_killable(open_cache()).await?;
                let mount = stripefold_fuse::mount(client.clone(), &self.mountpoint, &options)
                    .with_context(describe_failure)?;
                if self.should_start_session {
                    rustix::process::setsid().context("cannot start a session")?;
                }
                mount
            };
            client.keep_sessions_open();
            let restarts = invocation.serve_restarts(mount.get_handover(), identity);
            let end_session = async {
                let result = mount.wait_until_unmounted().await.context("FUSE session failed");
                client.wait_for_stores().await;
                result
            };
            let result = tokio::select! {
                never = restarts => match never {},
                result = end_session => result,
                result = serve_until(async { drop(signals.receive_signal().await) }) => {
                    result.and(stop_mount(&client, &mut mount, &signals).await)
                }
            };
            // A loss comes first: the other steps also fail if an `umount` has just preceded the signal.
            client.shut_down().await.context("cannot save the open files").and(result)
        })
    }
}

/// Unmounts, and waits for the stores that an outage or a full cluster delays. A further signal drops them.
async fn stop_mount(client: &Client, mount: &mut Mount, signals: &StopSignals) -> Result<()> {
    tracing::info!(
        "saving the open files; a second signal drops the stores that the cluster delays"
    );
    let drop_stores = async {
        drop(signals.receive_signal().await);
        client.stop_delaying_stores();
        std::future::pending::<Infallible>().await
    };
    let save_stores = async {
        let write_back = mount.write_back_mappings().await.context("cannot save the mapped files");
        let result = mount.unmount().context("cannot unmount");
        client.wait_for_stores().await;
        result.and(write_back)
    };
    tokio::select! {
        never = drop_stores => match never {},
        result = save_stores => result,
    }
}

/// Follows no symlink, since its target is a path of the mounting machine.
async fn find_subdirectory(client: &Client, path: &Path) -> Result<InodeId> {
    let mut inode = client.get_attributes(client.get_scope().root).await?.inode;
    ensure!(inode.link_count > 0, "the certificate's subtree was removed");
    for component in path.components() {
        let name = match component {
            Component::Normal(name) => name,
            Component::ParentDir => bail!("the path must not contain `..`"),
            _ => continue,
        };
        inode = match client.lookup(inode.id, &Name::new(name.as_bytes())?).await? {
            LookupReply::Found(entry) => entry.attributes.inode,
            LookupReply::Absent(_) => bail!("no entry {name:?}"),
        };
        ensure!(inode.kind == FileKind::Directory, "{name:?} is not a directory");
    }
    Ok(inode.id)
}
