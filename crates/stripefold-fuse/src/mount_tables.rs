//! Finds out whether a caller can be using a read-only bind mount, which no request shows.

use std::fs::File;
use std::io::Read;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use stripefold_coherence::ThreadId;
use stripefold_platform::Runtime;

/// An open table keeps its namespace, and so the mounts in it, alive.
const TABLE_LIFETIME: Duration = Duration::from_millis(100);

struct MountTable {
    /// Reports `POLLPRI` once after each change.
    file: File,
    has_read_only_mount: bool,
}

#[derive(Default)]
pub struct MountTables {
    /// The major and minor number of this file system.
    pub device: OnceLock<(u32, u32)>,
    tables_by_namespace: Arc<Mutex<FxHashMap<PathBuf, MountTable>>>,
}

impl MountTable {
    fn read_table(thread: ThreadId, (major, minor): (u32, u32)) -> Option<Self> {
        let (mut file, mut bytes) =
            (File::open(format!("/proc/{thread}/mountinfo")).ok()?, Vec::new());
        file.read_to_end(&mut bytes).ok()?;
        let device = format!("{major}:{minor}");
        let has_read_only_mount = String::from_utf8_lossy(&bytes).lines().any(|line| {
            let mut fields = line.split(' ');
            fields.nth(2) == Some(&device)
                && fields.nth(2).is_some_and(|options| options.starts_with("ro"))
        });
        Some(Self { file, has_read_only_mount })
    }

    fn is_current(&self) -> bool {
        poll(&mut [PollFd::new(&self.file, PollFlags::PRI)], Some(&Timespec::default())) == Ok(0)
    }
}

impl MountTables {
    /// Whether the namespace of `thread` has a read-only mount of this file system, if that is known.
    pub fn has_read_only_mount(&self, runtime: &Runtime, thread: ThreadId) -> Option<bool> {
        let namespace = std::fs::read_link(format!("/proc/{thread}/ns/mnt")).ok()?;
        let mut tables = self.tables_by_namespace.lock();
        let table = match tables.remove(&namespace).filter(MountTable::is_current) {
            Some(table) => table,
            None => {
                self.schedule_expiry(runtime, namespace.clone());
                MountTable::read_table(thread, *self.device.get()?)?
            }
        };
        Some(tables.entry(namespace).or_insert(table).has_read_only_mount)
    }

    fn schedule_expiry(&self, runtime: &Runtime, namespace: PathBuf) {
        let (tables, task_runtime) = (self.tables_by_namespace.clone(), runtime.clone());
        runtime.spawn(async move {
            task_runtime.sleep(TABLE_LIFETIME).await;
            let table = tables.lock().remove(&namespace);
            // The end of a namespace unmounts its file systems.
            task_runtime.run_blocking(move || drop(table)).await;
        });
    }
}
