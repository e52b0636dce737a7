//! Mounts with the type `fuseblk`, for which Linux 6.18 and later forward `syncfs`. It needs a block
//! device, which the kernel never reads. See journal/call-flags-and-syncfs.md.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::OnceLock;

use rustix::fs::{CWD, FileType, MemfdFlags, Mode};
use rustix::mount::MountFlags;

use crate::MountOptions;
use crate::connection::Connection;

const LOOP_CTL_GET_FREE: libc::Ioctl = 0x4C82;
const LOOP_CONFIGURE: libc::Ioctl = 0x4C0A;
/// Frees the device at its last close, which is the unmount.
const LO_FLAGS_AUTOCLEAR: u32 = 4;
/// Concurrent mounts are offered the same free device, and one of them gets it.
const MAX_LOOP_ATTEMPTS: usize = 1000;

/// The last unmount of this type waits for a reply. So a killed mount that is the last process in its
/// mount namespace has to close `/dev/fuse` before that ends. The kernel closes all descriptors of a
/// process before the unmounts that any of them causes, so one that refers to the namespace ensures it.
pub fn hold_mount_namespace() -> io::Result<()> {
    static NAMESPACE: OnceLock<File> = OnceLock::new();
    drop(NAMESPACE.set(File::open("/proc/self/ns/mnt")?));
    Ok(())
}

/// Returns an empty device.
fn create_loop_device() -> io::Result<File> {
    let check_result =
        |result| if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) };
    let control = File::open("/dev/loop-control")?;
    let backing_file = rustix::fs::memfd_create("stripefold", MemfdFlags::CLOEXEC)?;
    // `fd` and `info.lo_flags` of a `loop_config`.
    let mut config = [0; 76];
    (config[0], config[15]) = (backing_file.as_raw_fd() as u32, LO_FLAGS_AUTOCLEAR);
    for _ in 0..MAX_LOOP_ATTEMPTS {
        // SAFETY: the request has no argument.
        let index = check_result(unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_GET_FREE) })?;
        let device = File::options().read(true).write(true).open(format!("/dev/loop{index}"))?;
        // SAFETY: the kernel only reads `config`, which has the length of a `loop_config`.
        match check_result(unsafe { libc::ioctl(device.as_raw_fd(), LOOP_CONFIGURE, &config) }) {
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {}
            result => return result.and(Ok(device)),
        }
    }
    Err(io::ErrorKind::ResourceBusy.into())
}

/// It also mounts a `tmpfs` on `mountpoint` first, which stays after a failure.
pub fn mount_block_device(mountpoint: &Path, options: &MountOptions) -> io::Result<Connection> {
    hold_mount_namespace()?;
    let loop_device = create_loop_device()?;
    let connection = Connection::open_device()?;
    rustix::mount::mount("tmpfs", mountpoint, "tmpfs", MountFlags::empty(), c"mode=700")?;
    // The mount table shows the device's path, so a thread with its own root gives it that of the source.
    let mount_in_own_root = || -> io::Result<()> {
        // SAFETY: it only separates the root and the working directory of this thread.
        if unsafe { libc::unshare(libc::CLONE_FS) } < 0 {
            return Err(io::Error::last_os_error());
        }
        std::os::unix::fs::chroot(mountpoint)?;
        std::env::set_current_dir("/")?;
        let (source, number) =
            (Path::new(options.source.trim_end_matches('/')), loop_device.metadata()?.rdev());
        source.parent().map(std::fs::create_dir_all).transpose()?;
        rustix::fs::mknodat(CWD, source, FileType::BlockDevice, Mode::RUSR, number)?;
        connection.mount_directly(source, Path::new("/"), "fuseblk.stripefold", options)
    };
    std::thread::scope(|scope| scope.spawn(mount_in_own_root).join().expect("it does not panic"))?;
    Ok(connection)
}
