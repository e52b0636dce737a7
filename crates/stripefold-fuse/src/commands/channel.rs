//! The caller's end of the command channel.

use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use rustix::fs::{Mode, OFlags, XattrFlags};
use rustix::io::Errno;
use rustix::ioctl::Updater;
use stripefold_protocol::{Name, decode, encode};

use super::MountCommand;
use super::messages::*;
use super::refusal::{CommandError, Refusal};

/// An open directory on a mount, on which one command can run. Dropping it, or the end of the
/// process, cancels that command.
pub struct CommandChannel {
    directory: OwnedFd,
    token: DirectoryToken,
}

fn send_message(directory: &OwnedFd, message: &Message) -> Result<Status> {
    let (bytes, mut frame) = (encode_frame(message)?, [0; FRAME_BYTES]);
    frame[..bytes.len()].copy_from_slice(&bytes);
    // SAFETY: the opcode states the size of `Frame`, to which FUSE limits its copies.
    unsafe { rustix::ioctl::ioctl(directory, Updater::<COMMAND_OPCODE, Frame>::new(&mut frame)) }?;
    Ok(decode_frame(&frame)?)
}

impl AsFd for CommandChannel {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.directory.as_fd()
    }
}

impl CommandChannel {
    pub fn open_directory(path: &Path) -> Result<Self> {
        let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
        let directory = rustix::fs::open(path, flags, Mode::empty())
            .with_context(|| format!("cannot open directory {path:?}"))?;
        let refusal = format!("{path:?} is not on a Stripefold mount");
        match send_message(&directory, &Message::Open) {
            Ok(Status::Opened(token)) => Ok(Self { directory, token }),
            // Not earlier, because `statfs` asks many shards.
            _ if rustix::fs::fstatfs(&directory)?.f_type != libc::FUSE_SUPER_MAGIC => {
                bail!(refusal)
            }
            Err(error) if !matches!(error.downcast_ref(), Some(&(Errno::NOTTY | Errno::NOSYS))) => {
                Err(error.context(format!("cannot reach the mount of {path:?}")))
            }
            _ => bail!("{refusal} that supports commands"),
        }
    }

    /// Opens the directory that contains `path`, which need not exist, and returns its name there.
    pub fn open_parent(path: &Path) -> Result<(Self, Name)> {
        // `Path::file_name` would take `a/.` for `a`.
        let components = path.as_os_str().as_bytes().rsplit(|byte| *byte == b'/');
        let name = { components }.find(|component| !component.is_empty()).unwrap_or_default();
        let name = Name::new(name).with_context(|| format!("{path:?} does not end in a name"))?;
        let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty());
        Ok((Self::open_directory(parent.unwrap_or(Path::new(".")))?, name))
    }

    /// Another channel on the same directory.
    pub fn reopen_directory(&self) -> Result<Self> {
        Self::open_directory(format!("/proc/self/fd/{}", self.directory.as_raw_fd()).as_ref())
    }

    /// Valid on the same mount while this channel is open.
    pub fn get_token(&self) -> DirectoryToken {
        self.token
    }

    pub fn run_command<C: MountCommand>(
        &self,
        command: &C,
        report_progress: impl FnMut(Progress),
    ) -> Result<C::Reply> {
        self.start_command(command)?;
        self.wait_for_reply::<C>(report_progress)
    }

    /// Returns `None` if the mount's release lacks the command.
    pub fn run_command_if_supported<C: MountCommand>(
        &self,
        command: &C,
    ) -> Result<Option<C::Reply>> {
        match self.run_command(command, drop) {
            Err(error) if Refusal::find_in_error(&error) == Some(Refusal::UnknownCommand) => {
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    pub fn start_command<C: MountCommand>(&self, command: &C) -> Result<()> {
        if C::IS_MUTATING {
            let (name, flags) = (WRITE_PROOF_XATTR_NAME, XattrFlags::empty());
            rustix::fs::fsetxattr(&self.directory, name, &self.token.0, flags)?;
        }
        if rustix::process::geteuid().is_root() {
            let name = format!("{ADMIN_PROOF_XATTR_PREFIX}{:x}", u128::from_le_bytes(self.token.0));
            // The attribute never exists.
            _ = rustix::fs::fgetxattr(&self.directory, name, &mut [0; 0]);
        }
        let message = Message::Start { name: C::NAME.into(), arguments: encode(command).into() };
        send_message(&self.directory, &message).map(drop)
    }

    /// Returns false if the command has ended, and so reads no more input.
    pub fn send_input(&self, bytes: &[u8]) -> Result<bool> {
        for chunk in bytes.chunks(MAX_CHUNK_BYTES) {
            match send_message(&self.directory, &Message::Input(Bytes::copy_from_slice(chunk))) {
                Err(error) if error.downcast_ref() == Some(&Errno::BADF) => return Ok(false),
                result => drop(result?),
            }
        }
        Ok(true)
    }

    /// Ends the command's input.
    pub fn wait_for_reply<C: MountCommand>(
        &self,
        mut report_progress: impl FnMut(Progress),
    ) -> Result<C::Reply> {
        let mut output = Vec::new();
        loop {
            match send_message(&self.directory, &Message::Poll)? {
                Status::Opened(_) | Status::Refused(_) => {
                    bail!("the mount answered a poll with the status of another message")
                }
                Status::Running(progress) => report_progress(progress),
                Status::Output { chunk, is_last } => {
                    output.extend_from_slice(&chunk);
                    if is_last {
                        return decode::<Result<_, String>>(&output)?
                            .map_err(|message| self.read_error(message).into());
                    }
                }
            }
        }
    }

    fn read_error(&self, message: String) -> CommandError {
        let refusal = match send_message(&self.directory, &Message::GetRefusal) {
            Ok(Status::Refused(refusal)) => refusal,
            _ => None,
        };
        CommandError { message, refusal }
    }
}
