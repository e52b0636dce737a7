//! A connection to the kernel through `/dev/fuse`: mounting, the INIT handshake, and raw messages.

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::io::Errno;
use rustix::mount::MountFlags;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use zerocopy::IntoBytes;

use crate::MountOptions;
use crate::wire::*;

/// The kernel's default limit for one READ or WRITE.
pub const MAX_REQUEST_BYTES: u32 = 1 << 20;
/// The kernel refuses a buffer without room for the longest WRITE.
pub const REQUEST_BUFFER_LENGTH: usize = MAX_REQUEST_BYTES as usize + 4096;
/// Limits concurrent readahead, page write-back and RELEASE requests.
pub const MAX_BACKGROUND_REQUESTS: u16 = 256;
pub const FUSE_HELPER_NAMES: [&str; 2] = ["fusermount3", "fusermount"];

const PROTOCOL_VERSION: (u32, u32) = (7, 47);
/// Earlier versions have shorter structures. It is that of Linux 3.15.
const MIN_PROTOCOL_VERSION: (u32, u32) = (7, 23);
/// Every connection uses these if the kernel offers them.
const BASE_FLAGS: InitFlags = InitFlags::FUSE_ASYNC_READ
    .union(InitFlags::FUSE_BIG_WRITES)
    .union(InitFlags::FUSE_MAX_PAGES)
    .union(InitFlags::FUSE_SETXATTR_EXT)
    .union(InitFlags::FUSE_INIT_EXT);

/// What the kernel offers in INIT.
#[derive(Clone, Copy)]
pub struct KernelOffer {
    pub version: (u32, u32),
    pub flags: InitFlags,
}

pub struct Connection(pub OwnedFd);

impl AsFd for Connection {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl MountOptions {
    /// Each flag of `mount`, whether it is set, and the helper's options for setting and clearing it.
    fn list_flags(&self) -> [(MountFlags, bool, [&'static str; 2]); 5] {
        [
            (MountFlags::NOATIME, !self.should_update_atime, ["noatime", "atime"]),
            (MountFlags::RDONLY, self.is_read_only, ["ro", "rw"]),
            (MountFlags::NOSUID, !self.allow_suid, ["nosuid", "suid"]),
            (MountFlags::NODEV, !self.allow_devices, ["nodev", "dev"]),
            (MountFlags::NOEXEC, !self.allow_exec, ["noexec", "exec"]),
        ]
    }

    fn format_permission_options(&self) -> &'static str {
        if self.allow_other { "default_permissions,allow_other" } else { "default_permissions" }
    }
}

impl Connection {
    pub fn open_device() -> io::Result<Self> {
        Ok(Self(File::options().read(true).write(true).open("/dev/fuse")?.into()))
    }

    /// Needs `CAP_SYS_ADMIN`.
    pub fn mount_directly(
        &self,
        source: &Path,
        mountpoint: &Path,
        file_system_type: &str,
        options: &MountOptions,
    ) -> io::Result<()> {
        let data = std::ffi::CString::new(format!(
            "fd={},rootmode=40000,user_id={},group_id={},{}",
            self.0.as_raw_fd(),
            rustix::process::getuid().as_raw(),
            rustix::process::getgid().as_raw(),
            options.format_permission_options(),
        ))?;
        let flags =
            options.list_flags().into_iter().filter_map(|(flag, is_set, _)| is_set.then_some(flag));
        Ok(rustix::mount::mount(source, mountpoint, file_system_type, flags.collect(), &*data)?)
    }

    /// Mounts with the type `fuse.SUBTYPE`, through the setuid helper if this process lacks the privilege.
    pub fn mount_file_system(
        mountpoint: &Path,
        subtype: &str,
        options: &MountOptions,
    ) -> io::Result<Self> {
        // Fails on a dead mount, which a new one would hide.
        File::open(mountpoint)?;
        let (connection, source) = (Self::open_device()?, Path::new(&options.source));
        match connection.mount_directly(source, mountpoint, &format!("fuse.{subtype}"), options) {
            Err(error) if error.raw_os_error() == Some(libc::EPERM) => {
                Self::mount_with_helper(mountpoint, subtype, options)
            }
            result => result.and(Ok(connection)),
        }
    }

    fn mount_with_helper(
        mountpoint: &Path,
        subtype: &str,
        options: &MountOptions,
    ) -> io::Result<Self> {
        let source = options.source.replace('\\', "\\\\").replace(',', "\\,");
        let flags = options
            .list_flags()
            .map(|(_, is_set, [set, cleared])| if is_set { set } else { cleared });
        let helper_options = format!(
            "fsname={source},subtype={subtype},{},{}",
            flags.join(","),
            options.format_permission_options()
        );
        // The helper sends the descriptor through the socket that is its standard input.
        let (socket, helper_socket) = UnixStream::pair()?;
        let run_helper = |name| {
            let mut command = Command::new(name);
            command.args(["-o", &helper_options, "--"]).arg(mountpoint).env("_FUSE_COMMFD", "0");
            command.stdin(Stdio::from(OwnedFd::from(helper_socket.try_clone()?))).output()
        };
        let [name, older_name] = FUSE_HELPER_NAMES;
        let output = run_helper(name).or_else(|_| run_helper(older_name));
        let output =
            output.map_err(|error| io::Error::other(format!("cannot run {name}: {error}")))?;
        if !output.status.success() {
            return Err(io::Error::other(String::from_utf8_lossy(&output.stderr).trim()));
        }
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let (mut control, flags) =
            (RecvAncillaryBuffer::new(&mut space), RecvFlags::CMSG_CLOEXEC | RecvFlags::DONTWAIT);
        recvmsg(&socket, &mut [IoSliceMut::new(&mut [0])], &mut control, flags)?;
        let descriptor = control.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
            _ => None,
        });
        descriptor
            .map(Self)
            .ok_or_else(|| io::Error::other(format!("{name} has sent no descriptor")))
    }

    /// Answers INIT with those flags from `select_flags` that the kernel offers.
    pub fn answer_init(
        &self,
        select_flags: impl FnOnce(KernelOffer) -> io::Result<InitFlags>,
    ) -> io::Result<()> {
        let mut buffer = vec![0; REQUEST_BUFFER_LENGTH];
        let mut request = self.read_request(&mut buffer)?.ok_or(io::ErrorKind::NotConnected)?;
        let arguments =
            request.take_arguments().ok().filter(|_| request.header.opcode == opcodes::INIT);
        let InitIn { major, minor, max_readahead, flags } =
            arguments.ok_or_else(|| io::Error::other("the first request is not INIT"))?;
        if major != PROTOCOL_VERSION.0 || (major, minor) < MIN_PROTOCOL_VERSION {
            return Err(io::Error::other(format!(
                "FUSE protocol {major}.{minor} is not supported"
            )));
        }
        let mut offered_flags = InitFlags::from_bits_retain(flags.into());
        if offered_flags.contains(InitFlags::FUSE_INIT_EXT)
            && let Ok(upper_flags) = request.take_arguments::<u32>()
        {
            offered_flags |= InitFlags::from_bits_retain(u64::from(upper_flags) << 32);
        }
        let selected_flags =
            select_flags(KernelOffer { version: (major, minor), flags: offered_flags })?;
        let flags = ((selected_flags | BASE_FLAGS) & offered_flags).bits();
        let reply = InitOut {
            major,
            minor: PROTOCOL_VERSION.1,
            max_readahead,
            flags: flags as u32,
            flags2: (flags >> 32) as u32,
            max_background: MAX_BACKGROUND_REQUESTS,
            congestion_threshold: MAX_BACKGROUND_REQUESTS / 4 * 3,
            max_write: MAX_REQUEST_BYTES,
            max_pages: (MAX_REQUEST_BYTES as usize / rustix::param::page_size()) as u16,
            time_gran: 1,
            ..InitOut::default()
        };
        self.write_message(request.header.unique, 0, reply.as_bytes())
    }

    /// Returns `None` after the unmount. A nonblocking descriptor can fail with `WouldBlock`.
    pub fn read_request<'a>(&self, buffer: &'a mut [u8]) -> io::Result<Option<Request<'a>>> {
        let length = loop {
            match rustix::io::read(self, &mut *buffer) {
                // `ENOENT` is a request that was interrupted during the read.
                Err(Errno::INTR | Errno::NOENT) => {}
                Err(Errno::NODEV | Errno::CONNABORTED) => return Ok(None),
                result => break result?,
            }
        };
        let request = Request::parse(&buffer[..length]);
        request.map(Some).map_err(|ErrorNumber(number)| io::Error::from_raw_os_error(number))
    }

    fn write_message(&self, request_id: u64, code: i32, body: &[u8]) -> io::Result<()> {
        let header = OutHeader::new(request_id, code, body.len());
        match rustix::io::writev(self, &[header.as_bytes(), body].map(IoSlice::new)) {
            // The kernel no longer has the request, or the inode or name of the notification.
            Ok(_) | Err(Errno::NOENT) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    pub fn send_reply(&self, request_id: u64, reply: Result<&[u8], ErrorNumber>) {
        let code = reply.err().map_or(0, |ErrorNumber(number)| -number);
        if let Err(error) = self.write_message(request_id, code, reply.unwrap_or_default()) {
            tracing::error!(%error, request_id, code, "the kernel has refused a reply");
        }
    }

    /// A negative `offset` keeps the pages, and otherwise the call can block. A `length` of 0 extends to
    /// the end of the file.
    pub fn invalidate_inode(&self, node: INodeNo, offset: i64, length: i64) -> io::Result<()> {
        let fields = [node.0, offset as u64, length as u64];
        self.write_message(0, FUSE_NOTIFY_INVAL_INODE, fields.as_bytes())
    }

    /// Can block. With `is_expiry`, which needs `FUSE_HAS_EXPIRE_ONLY`, the mounts on the name stay.
    pub fn invalidate_name(
        &self,
        directory: INodeNo,
        name: &[u8],
        is_expiry: bool,
    ) -> io::Result<()> {
        let fields = [name.len() as u32, if is_expiry { FUSE_EXPIRE_ONLY } else { 0 }];
        let body = [directory.as_bytes(), fields.as_bytes(), name, &[0]].concat();
        self.write_message(0, FUSE_NOTIFY_INVAL_ENTRY, &body)
    }

    /// Makes the kernel repeat the unanswered requests. Needs `FUSE_HAS_RESEND`.
    pub fn resend_requests(&self) -> io::Result<()> {
        self.write_message(0, FUSE_NOTIFY_RESEND, &[])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::root_binding::detach_path;

    #[test]
    fn helper_mounts_with_the_options_and_returns_the_connection() {
        let directory = tempfile::tempdir().unwrap();
        let mountpoint = directory.path().canonicalize().unwrap();
        let options =
            MountOptions { source: "a,b".into(), is_read_only: true, ..Default::default() };
        let connection = Connection::mount_with_helper(&mountpoint, "test", &options).unwrap();
        let result = connection.answer_init(|_| Ok(InitFlags::empty()));
        let mounts = std::fs::read("/proc/self/mounts").unwrap();
        drop(connection);
        detach_path(&mountpoint).unwrap();
        result.unwrap();
        let expected = format!("a,b {} fuse.test ro,nosuid,nodev,", mountpoint.display());
        assert!(String::from_utf8_lossy(&mounts).contains(&expected), "no mount is {expected:?}");
    }

    #[test]
    fn failure_of_the_helper_names_its_cause() {
        let mountpoint = Path::new("/nonexistent/mountpoint");
        let result = Connection::mount_with_helper(mountpoint, "test", &MountOptions::default());
        let message = result.err().unwrap().to_string();
        assert!(message.contains("/nonexistent"), "{message}");
    }
}
