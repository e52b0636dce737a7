//! The system calls of the differential test. A `slot` is the index of a descriptor in its process.

use serde::{Deserialize, Serialize};

pub const FILE_COUNT: usize = 2;
pub const SLOT_COUNT: usize = 4;
/// Each mapping covers this much, and no operation starts beyond half of it.
pub const MAPPING_LENGTH: usize = 4 << 20;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Span {
    pub offset: u64,
    pub length: usize,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ReadMethod {
    Pread,
    SeekAndRead,
    Splice,
    PrivateMapping,
    /// Reads only what `SEEK_DATA` and `SEEK_HOLE` report as data.
    Sparse,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum WriteMethod {
    Pwrite,
    SeekEndAndWrite,
    Splice,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum LockKind {
    Flock,
    Process,
    Description,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum NameChange {
    Create,
    MakeDirectory,
    Remove,
    RenameTo(usize),
    LinkFile(usize),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Target {
    Path { file: usize },
    Descriptor { slot: usize },
    Directory,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Operation {
    /// Closes all descriptors and mappings, and continues in the directory of `seed`.
    Reset {
        seed: u64,
    },
    Open {
        slot: usize,
        file: usize,
        flags: i32,
    },
    Close {
        slot: usize,
    },
    /// Closes a duplicate of the descriptor.
    Flush {
        slot: usize,
    },
    Fsync {
        slot: usize,
    },
    SetAppend {
        slot: usize,
        is_append: bool,
    },
    Read {
        slot: usize,
        span: Span,
        method: ReadMethod,
    },
    Write {
        slot: usize,
        span: Span,
        method: WriteMethod,
        seed: usize,
    },
    Copy {
        source: usize,
        span: Span,
        target: usize,
        target_offset: u64,
        is_sendfile: bool,
    },
    Truncate {
        target: Target,
        size: u64,
    },
    Allocate {
        slot: usize,
        span: Span,
        flags: u32,
    },
    /// The mapping has the index `slot`, and outlives the descriptor.
    Map {
        slot: usize,
        is_writable: bool,
    },
    Unmap {
        slot: usize,
    },
    Msync {
        slot: usize,
    },
    Load {
        slot: usize,
        span: Span,
    },
    Store {
        slot: usize,
        span: Span,
        seed: usize,
    },
    /// Does not wait. `lock_type` is `F_RDLCK`, `F_WRLCK` or `F_UNLCK`.
    Lock {
        slot: usize,
        kind: LockKind,
        lock_type: i32,
        span: Span,
    },
    SetMode {
        target: Target,
        mode: u32,
    },
    /// `None` sets the present time.
    SetMtime {
        target: Target,
        seconds: Option<i64>,
    },
    Stat {
        target: Target,
    },
    /// Changes the directory's entry with the index `name`.
    ChangeName {
        name: usize,
        change: NameChange,
    },
}

/// Nanoseconds since the Unix epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Times {
    pub mtime: i64,
    pub ctime: i64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    Errno(i32),
    Count(u64),
    Bytes { length: usize, hash: u64 },
    Status { size: u64, mode: u32, link_count: u64, times: Times, block_count: u64 },
}
