//! A shared mapping of a file that other threads and processes can change.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU8, AtomicU32, Ordering::Relaxed};

use rustix::mm::{MapFlags, MsyncFlags, ProtFlags};

/// Returns false if `result` is the `EIO` that reports a store which has raced with another mount's change.
pub fn is_accepted(result: io::Result<()>) -> bool {
    result.inspect_err(|error| assert_eq!(error.raw_os_error(), Some(libc::EIO))).is_ok()
}

/// [`is_accepted`], or [`require_accepted`] for the strict form of a test.
pub type SyncCheck = fn(io::Result<()>) -> bool;

pub fn require_accepted(result: io::Result<()>) -> bool {
    assert!(is_accepted(result), "a store to its own bytes was refused");
    true
}

pub struct SharedMapping(&'static [AtomicU8]);

impl SharedMapping {
    /// Maps `length` bytes from offset 0. An access beyond the end of the file raises `SIGBUS`.
    pub fn new(file: &File, length: usize, is_writable: bool) -> io::Result<Self> {
        let mut protection = ProtFlags::READ;
        protection.set(ProtFlags::WRITE, is_writable);
        // SAFETY: the kernel chooses an unused range, which stays mapped while `self` lends it.
        // Atomics tolerate changes by other processes.
        unsafe {
            let hint = std::ptr::null_mut();
            let address = rustix::mm::mmap(hint, length, protection, MapFlags::SHARED, file, 0)?;
            Ok(Self(std::slice::from_raw_parts(address.cast(), length)))
        }
    }

    pub fn load_bytes(&self, offset: usize, length: usize) -> Vec<u8> {
        self.0[offset..][..length].iter().map(|byte| byte.load(Relaxed)).collect()
    }

    pub fn store_bytes(&self, offset: usize, data: &[u8]) {
        self.0[offset..].iter().zip(data).for_each(|(byte, value)| byte.store(*value, Relaxed));
    }

    /// Replaces the first 4 bytes with one instruction.
    pub fn store_word(&self, value: u32) {
        // SAFETY: the mapping is aligned and has a whole page, and no thread accesses single bytes meanwhile.
        unsafe { AtomicU32::from_ptr(self.0.as_ptr().cast_mut().cast()) }.store(value, Relaxed);
    }

    /// Fills the mapping with one `read` from the start of `source`.
    pub fn read_from(&self, source: &File) {
        let (address, length) = (self.0.as_ptr().cast_mut().cast(), self.0.len());
        // SAFETY: the range is mapped, and atomics tolerate the change.
        assert_eq!(unsafe { libc::pread(source.as_raw_fd(), address, length, 0) }, length as isize);
    }

    /// Copies the mapping to the start of `target`. A failed page fault gives `EFAULT` instead of `SIGBUS`.
    pub fn write_to(&self, target: &File) -> io::Result<()> {
        // SAFETY: the range is mapped, and the kernel only reads it.
        let length =
            unsafe { libc::pwrite(target.as_raw_fd(), self.0.as_ptr().cast(), self.0.len(), 0) };
        if length < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
    }

    pub fn sync_pages(&self) -> io::Result<()> {
        let address = self.0.as_ptr().cast_mut().cast();
        // SAFETY: the range is mapped.
        Ok(unsafe { rustix::mm::msync(address, self.0.len(), MsyncFlags::SYNC) }?)
    }
}

impl Drop for SharedMapping {
    fn drop(&mut self) {
        // SAFETY: no reference into the range outlives `self`.
        unsafe { rustix::mm::munmap(self.0.as_ptr().cast_mut().cast(), self.0.len()) }.unwrap();
    }
}
