//! `mount.stripefold`, which mount(8) runs for `mount -t stripefold` and for /etc/fstab.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Seek, SeekFrom};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{AtFlags, CWD, FsWord, StatxAttributes, StatxFlags, statfs, statx};
use rustix::io::Errno;
use stripefold_fuse::commands::{CommandChannel, ListArguments};

use crate::daemon::READY_MESSAGE;
use crate::mount_restart::{PROGRAM_NAME, find_executable, is_restart_flag};

pub const MOUNT_HELPER_NAME: &str = "mount.stripefold";
const FUSE_SUPER_MAGIC: FsWord = 0x6573_5546;
const DEFAULT_LOG_FILE: &str = "/var/log/stripefold/mount.log";
/// Options that only mount(8) and systemd act on.
const IGNORED_OPTIONS: &str = "defaults auto noauto nofail _netdev user users nouser owner group \
    comment suid dev async relatime norelatime nodiratime";
/// Options that are passed to `stripefold mount` as flags of the same name.
const FORWARDED_OPTIONS: &str = "credentials subdirectory allow_other skip_read_only_flush \
    fuse_threads fuse_poll threads metrics_listen log_level log_format \
    disk_cache_directory disk_cache_size slow_operation_threshold";
/// The option that sets a flag of `stripefold mount`, and the option that clears it. mount(8) does
/// not pass `suid` and `dev` on, so those cannot turn a flag on.
const SWITCHES: [(&str, &str, &str); 5] = [
    ("ro", "rw", "--read-only"),
    ("allow_suid", "nosuid", "--allow-suid"),
    ("allow_devices", "nodev", "--allow-devices"),
    ("noexec", "exec", "--no-exec"),
    ("noatime", "atime", "--no-atime"),
];

/// Mount a Stripefold file system, and return once the mount serves requests
#[derive(clap::Parser)]
#[command(name = MOUNT_HELPER_NAME, version)]
pub struct MountHelper {
    /// Directory that holds cluster.toml and client.pem, usually /etc/stripefold
    config_directory: PathBuf,
    /// An existing directory
    mountpoint: PathBuf,
    /// ro, noexec, allow_suid, allow_devices, allow_other[=BOOL], credentials=FILE, log_file=FILE,
    /// log_level=LEVEL, log_format=FORMAT, metrics_listen=IP:PORT, threads=COUNT,
    /// disk_cache_directory=DIRECTORY, disk_cache_size=SIZE, subdirectory=PATH,
    /// fuse_threads=COUNT, fuse_poll=DURATION, skip_read_only_flush,
    /// slow_operation_threshold=DURATION, and the generic options of fstab(5)
    #[arg(short = 'o', value_delimiter = ',')]
    options: Vec<String>,
    /// Ignore unknown options
    #[arg(short = 's')]
    is_sloppy: bool,
    /// Check the options, but do not mount
    #[arg(short = 'f')]
    is_dry_run: bool,
    /// Print the command that serves the mount
    #[arg(short = 'v')]
    is_verbose: bool,
    #[arg(short = 'n', hide = true)]
    _should_skip_mtab: bool,
}

impl MountHelper {
    pub fn run(self) -> Result<()> {
        let (flags, log_path) = self.translate_options()?;
        let mut command = Command::new(find_executable()?);
        command.arg0(PROGRAM_NAME);
        // The source column must equal that of /etc/fstab, or `mount -a` would mount again.
        command.args(["mount", "--new-session", "--source"]).arg(&self.config_directory);
        command.arg("--config-dir").arg(std::path::absolute(&self.config_directory)?);
        command.args(flags).arg(std::path::absolute(&self.mountpoint)?);
        if self.is_verbose {
            print_line!("{command:?}");
        }
        if self.is_dry_run {
            return Ok(());
        }
        if is_fuse_mountpoint(&self.mountpoint)? {
            return check_existing_mount(&self.mountpoint, &command);
        }
        let open_log = || {
            log_path.parent().map(fs::create_dir_all).transpose()?;
            File::options().create(true).append(true).read(true).open(&log_path)
        };
        let mut log = open_log().with_context(|| {
            format!("cannot open {}; pass -o log_file=FILE", log_path.display())
        })?;
        let log_start = log.seek(SeekFrom::End(0))?;
        command.current_dir("/").stdin(Stdio::null()).stdout(Stdio::piped());
        let mut child = command.stderr(log.try_clone()?).spawn()?;
        let output = BufReader::new(child.stdout.take().context("no standard output")?);
        if output.lines().map_while(Result::ok).any(|line| line == READY_MESSAGE) {
            return Ok(());
        }
        let status = child.wait()?;
        log.seek(SeekFrom::Start(log_start))?;
        std::io::copy(&mut log, &mut std::io::stderr())?;
        bail!("`stripefold mount` ended with {status}")
    }

    /// Returns the flags of `stripefold mount` and the log file. The last of two options wins.
    fn translate_options(&self) -> Result<(Vec<String>, PathBuf)> {
        let (mut flags, mut log_path) = (Vec::<String>::new(), PathBuf::from(DEFAULT_LOG_FILE));
        for option in self.options.iter().filter(|option| !option.is_empty()) {
            let (key, value) = option.split_once('=').unwrap_or((option, ""));
            let key = key.to_lowercase().replace('-', "_");
            let is_listed = |list: &str| list.split(' ').any(|name| name == key);
            let mut set_flag = |flag: &str, is_set: bool| {
                flags.retain(|other| other.split('=').next() != Some(flag));
                let suffix = if value.is_empty() { String::new() } else { format!("={value}") };
                flags.extend(is_set.then(|| format!("{flag}{suffix}")));
            };
            if let Some(switch) = SWITCHES.iter().find(|switch| switch.0 == key || switch.1 == key)
            {
                set_flag(switch.2, switch.0 == key);
            } else if is_listed(FORWARDED_OPTIONS) {
                set_flag(&format!("--{}", key.replace('_', "-")), true);
            } else if key == "log_file" {
                log_path = value.into();
            } else {
                ensure!(key != "remount", "remount is not supported; unmount and mount again");
                ensure!(
                    is_listed(IGNORED_OPTIONS) || key.starts_with("x_") || self.is_sloppy,
                    "unknown mount option {option:?}; `man {MOUNT_HELPER_NAME}` lists the options"
                );
            }
        }
        Ok((flags, log_path))
    }
}

/// A second mount would hide the first one. An equal mount is no error, because `mount -a` takes the
/// bound root for a bind mount, and so calls the helper again.
fn check_existing_mount(mountpoint: &Path, command: &Command) -> Result<()> {
    let arguments = CommandChannel::open_directory(mountpoint)
        .and_then(|channel| channel.run_command(&ListArguments, drop))
        .with_context(|| format!("a FUSE file system is already mounted on {mountpoint:?}"))?;
    ensure!(
        arguments.iter().filter(|argument| !is_restart_flag(argument)).eq(command.get_args()),
        "Stripefold is already mounted on {mountpoint:?}, with other arguments: {arguments:?}"
    );
    Ok(())
}

fn is_fuse_mountpoint(mountpoint: &Path) -> Result<bool> {
    let path = mountpoint.display();
    let status = match statx(CWD, mountpoint, AtFlags::STATX_FORCE_SYNC, StatxFlags::TYPE) {
        Err(Errno::NOTCONN) => bail!("{path} is a dead mount; run `umount -l {path}` first"),
        result => result.with_context(|| format!("cannot mount on {path}"))?,
    };
    Ok(status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)
        && statfs(mountpoint)?.f_type == FUSE_SUPER_MAGIC)
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    fn translate(options: &str) -> Result<String> {
        let helper = MountHelper::parse_from([MOUNT_HELPER_NAME, "/a", "/b", "-n", "-o", options]);
        Ok(helper.translate_options()?.0.join(" "))
    }

    #[test]
    fn options_become_flags() {
        for (options, expected) in [
            ("rw,_netdev,nofail,noatime,x-systemd.automount", "--no-atime"),
            ("ro,allow_suid,noexec,rw", "--allow-suid --no-exec"),
            ("threads=2,Allow-Other=false,threads=3", "--allow-other=false --threads=3"),
        ] {
            assert_eq!(translate(options).unwrap(), expected);
        }
        assert!(translate("sync").unwrap_err().to_string().contains("unknown mount option"));
        assert!(translate("remount,ro").unwrap_err().to_string().contains("not supported"));
    }
}
