//! Passes descriptors between a command's caller and the mount, which an `ioctl` cannot. The mount thus
//! resolves no path for the caller.

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::net::sockopt::socket_peercred;
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, Shutdown, SocketAddrUnix, SocketFlags, SocketType,
};
use serde::{Deserialize, Serialize};

/// Frees the mount's thread if the caller is stopped.
const RECEIVE_TIMEOUT: Duration = Duration::from_secs(60);

/// Identifies an abstract socket on which the caller listens.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SocketName([u64; 2]);

impl SocketName {
    fn format_name(self) -> String {
        format!("stripefold-workspace-{:016x}{:016x}", self.0[0], self.0[1])
    }
}

fn send_descriptor(socket: &UnixStream, descriptor: BorrowedFd) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let (mut buffer, descriptors) = (SendAncillaryBuffer::new(&mut space), [descriptor]);
    buffer.push(SendAncillaryMessage::ScmRights(&descriptors));
    rustix::net::sendmsg(socket, &[IoSlice::new(&[0])], &mut buffer, SendFlags::NOSIGNAL)?;
    Ok(())
}

/// `None` if the peer has closed the socket instead.
fn receive_descriptor(socket: &UnixStream) -> io::Result<Option<OwnedFd>> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let (mut buffer, mut byte) = (RecvAncillaryBuffer::new(&mut space), [0]);
    rustix::io::retry_on_intr(|| {
        let data = &mut [IoSliceMut::new(&mut byte)];
        rustix::net::recvmsg(socket, data, &mut buffer, RecvFlags::CMSG_CLOEXEC)
    })?;
    Ok(buffer.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
        _ => None,
    }))
}

/// Sends `directory` to the mount while `run_command` runs. Also returns the descriptor that the mount has
/// sent back, if any. Its thread has ended by then.
pub fn lend_directory<T>(
    directory: &File,
    run_command: impl FnOnce(SocketName) -> Result<T>,
) -> Result<(T, Option<OwnedFd>)> {
    let name = SocketName(rand::random());
    let listener = UnixListener::bind_addr(&SocketAddr::from_abstract_name(name.format_name())?)?;
    let exchange_descriptors = || loop {
        let (socket, _) = listener.accept()?;
        if socket_peercred(&socket)?.uid.is_root() {
            send_descriptor(&socket, directory.as_fd())?;
            return receive_descriptor(&socket);
        }
    };
    std::thread::scope(|scope| {
        let exchange = scope.spawn(exchange_descriptors);
        let reply = run_command(name);
        // Ends the `accept` if the mount has not connected.
        rustix::net::shutdown(&listener, Shutdown::Both)?;
        let descriptor = exchange.join().expect("the exchange does not panic");
        Ok((reply?, descriptor?))
    })
}

/// Calls `action` with the directory that a process of `uid` lends at `name`, and sends back its result. Blocks.
pub fn serve_directory(
    name: SocketName,
    uid: u32,
    action: impl FnOnce(&File) -> Result<Option<OwnedFd>>,
) -> Result<()> {
    // A full backlog must not block the `connect`.
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let socket = rustix::net::socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?;
    let address = SocketAddrUnix::new_abstract_name(name.format_name().as_bytes())?;
    rustix::net::connect(&socket, &address)
        .context("the mount cannot reach this process, as in another network namespace")?;
    ensure!(socket_peercred(&socket)?.uid.as_raw() == uid, "the socket is not one of uid {uid}");
    let socket = UnixStream::from(socket);
    socket.set_nonblocking(false)?;
    socket.set_read_timeout(Some(RECEIVE_TIMEOUT))?;
    let directory = receive_descriptor(&socket)?.context("the caller has sent no directory")?;
    Ok(action(&directory.into())?
        .iter()
        .try_for_each(|reply| send_descriptor(&socket, reply.as_fd()))?)
}
