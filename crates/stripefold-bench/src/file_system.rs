//! The operations that workloads need.

use std::io::Result;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    Read,
    /// Reads and writes an existing file.
    Update,
    /// Fails if the file exists.
    Create,
    /// Like `Create`, but each write goes to the end of the file.
    CreateForAppend,
}

/// One client of a shared file system. Paths are relative to its root.
pub trait FileSystem: Send + Sync + 'static {
    type File: Send + Sync;

    /// The futures block while they are polled, so each worker needs its own thread.
    const IS_BLOCKING: bool;

    /// Succeeds if the directory exists.
    fn create_directory(&self, path: &str) -> impl Future<Output = Result<()>> + Send;
    fn remove_directory(&self, path: &str) -> impl Future<Output = Result<()>> + Send;
    /// Returns the names, each with whether it is a directory.
    fn list_directory(
        &self,
        path: &str,
    ) -> impl Future<Output = Result<Vec<(String, bool)>>> + Send;
    /// Returns `None` for an absent name.
    fn get_size(&self, path: &str) -> impl Future<Output = Result<Option<u64>>> + Send;
    fn rename_file(&self, source: &str, target: &str) -> impl Future<Output = Result<()>> + Send;
    fn remove_file(&self, path: &str) -> impl Future<Output = Result<()>> + Send;
    fn open_file(
        &self,
        path: &str,
        mode: OpenMode,
    ) -> impl Future<Output = Result<Self::File>> + Send;
    /// The caller writes `size` bytes in order.
    fn create_file(
        &self,
        path: &str,
        _size: u64,
    ) -> impl Future<Output = Result<Self::File>> + Send {
        self.open_file(path, OpenMode::Create)
    }
    /// Returns the number of bytes read, which is 0 at the end of the file.
    fn read_at(
        &self,
        file: &Self::File,
        offset: u64,
        buffer: &mut [u8],
    ) -> impl Future<Output = Result<usize>> + Send;
    fn write_at(
        &self,
        file: &Self::File,
        offset: u64,
        data: &[u8],
    ) -> impl Future<Output = Result<()>> + Send;
    fn sync_file(&self, file: &Self::File) -> impl Future<Output = Result<()>> + Send;
    fn close_file(&self, file: Self::File) -> impl Future<Output = Result<()>> + Send;

    /// Ends the client's sessions.
    fn shut_down(&self) -> impl Future<Output = Result<()>> + Send {
        async { Ok(()) }
    }
}
