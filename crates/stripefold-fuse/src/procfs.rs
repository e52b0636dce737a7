//! The state of a thread that made a request, which the FUSE protocol does not report.

use std::sync::Arc;

use libc::c_long;
use stripefold_coherence::{HelperThread, SystemCall, ThreadId, Threads};
use stripefold_platform::Runtime;
use stripefold_protocol::Capability;
use stripefold_protocol::Inode;
use stripefold_protocol::UserCredentials;
use stripefold_protocol::timing::Tunable;

use crate::kernel::Host;
use crate::submitted_writes::{MemoryReader, sum_vector_lengths};

const SYSTEM_CALL_POLL_INTERVAL: Tunable = Tunable::from_millis(1);
/// The kernel sends one INTERRUPT per request, so a later fatal signal is found by polling.
const SIGNAL_POLL_INTERVAL: Tunable = Tunable::from_millis(100);
const MAX_YIELD_COUNT: usize = 2;
const MAX_PROCESS_DEPTH: usize = 1024;

/// Signals whose default action does not end the process.
const NONFATAL_SIGNALS: [i32; 8] = [
    libc::SIGCHLD,
    libc::SIGCONT,
    libc::SIGURG,
    libc::SIGWINCH,
    libc::SIGSTOP,
    libc::SIGTSTP,
    libc::SIGTTIN,
    libc::SIGTTOU,
];

/// The calls that check a directory's mode under its lock, and that the kernel repeats after `ESTALE`.
const CHANGING_CALLS: &[c_long] = &[
    libc::SYS_openat2,
    libc::SYS_unlinkat,
    libc::SYS_setxattr,
    libc::SYS_lsetxattr,
    libc::SYS_removexattr,
    libc::SYS_lremovexattr,
];
const CREATING_CALLS: &[c_long] =
    &[libc::SYS_mkdirat, libc::SYS_mknodat, libc::SYS_linkat, libc::SYS_symlinkat];

const WALKING_CALLS: &[c_long] = &[
    libc::SYS_faccessat,
    libc::SYS_faccessat2,
    libc::SYS_execve,
    libc::SYS_execveat,
    libc::SYS_truncate,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_access,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_creat,
    libc::SYS_readlinkat,
    libc::SYS_chdir,
    libc::SYS_fchmodat,
    libc::SYS_fchownat,
    libc::SYS_utimensat,
    libc::SYS_getxattr,
    libc::SYS_lgetxattr,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_readlink,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_chmod,
];

/// The kernel functions of a path walk that sleep only for a directory lock or a parallel lookup.
/// Inlining decides which of them `wchan` shows.
const LOOKUP_WAIT_FUNCTIONS: [&str; 5] =
    ["lookup_slow", "walk_component", "path_lookupat", "d_alloc_parallel", "d_wait_lookup"];
/// Where the helper for `LockInode` sleeps for the inode lock.
const INODE_LOCK_WAIT_FUNCTION: &str = "vfs_removexattr";

/// Answers from `/proc`, unless that belongs to another PID namespace than the ids in requests.
pub struct ProcessTable {
    host: Arc<dyn Host>,
    is_usable: bool,
}

impl ProcessTable {
    pub fn open(host: Arc<dyn Host>) -> Self {
        // The field lists the process's id in each namespace from that of `/proc` down to its own.
        let status = host.read_proc_file("self/status").unwrap_or_default();
        let is_usable =
            find_field(&status, "NSpid:").is_some_and(|ids| ids.split_whitespace().count() == 1);
        if !is_usable {
            tracing::warn!(
                "/proc is not that of this PID namespace, so the kernel caches no names"
            );
        }
        Self { host, is_usable }
    }

    /// `uid` and `gid` are those in the request in which the thread waits. A thread that `/proc` does
    /// not show has unknown groups and no capabilities.
    pub fn read_credentials(&self, thread_id: ThreadId, uid: u32, gid: u32) -> UserCredentials {
        let has_ids = |status: &String| {
            let get_file_system_id =
                |key| find_field(status, key)?.rsplit('\t').next()?.parse().ok();
            [get_file_system_id("Uid:"), get_file_system_id("Gid:")] == [Some(uid), Some(gid)]
        };
        let status = self.read_file(thread_id, "status").filter(has_ids).unwrap_or_default();
        let groups = find_field(&status, "Groups:")
            .and_then(|ids| ids.split_whitespace().map(|id| id.parse().ok()).collect());
        // Any user has all capabilities in a user namespace of their own.
        let read_namespace =
            |process: &str| self.host.read_proc_link(&format!("{process}/ns/user"));
        // The link needs `CAP_SYS_PTRACE`. Only root can make another namespace that maps all ids.
        let maps_all_ids = || {
            let map = self.read_file(thread_id, "uid_map").unwrap_or_default();
            map.split_whitespace().eq(["0", "0", "4294967295"])
        };
        let is_in_own_namespace = read_namespace(&thread_id.to_string())
            .map_or_else(maps_all_ids, |namespace| read_namespace("self") == Some(namespace));
        let capabilities = find_field(&status, "CapEff:")
            .and_then(|mask| u64::from_str_radix(mask, 16).ok())
            .filter(|_| is_in_own_namespace);
        UserCredentials { uid, gid, groups, capabilities: capabilities.unwrap_or(0) }
    }

    /// Whether the thread has `capability` for every inode. `None` if `/proc` does not show that, or if
    /// it has it in another user namespace, where it applies to some inodes.
    pub fn find_capability(
        &self,
        thread_id: ThreadId,
        (uid, gid): (u32, u32),
        capability: Capability,
    ) -> Option<bool> {
        let credentials = self.read_credentials(thread_id, uid, gid);
        if credentials.has_capability(capability) {
            return Some(true);
        }
        credentials.groups?;
        // Overlayfs acts with the capabilities of its mounter, whose uid the thread can share.
        (!self.find_effective_capability(thread_id, capability)? && uid != 0).then_some(false)
    }

    /// Like [`Self::find_capability`], but also true in a user namespace that maps both owners of `inode`.
    pub fn find_inode_capability(
        &self,
        thread_id: ThreadId,
        (uid, gid): (u32, u32),
        capability: Capability,
        inode: &Inode,
    ) -> Option<bool> {
        self.find_capability(thread_id, (uid, gid), capability).or_else(|| {
            // The groups are unknown unless the thread has the ids of the request.
            self.read_credentials(thread_id, uid, gid).groups?;
            (self.find_effective_capability(thread_id, capability)?
                && self.is_id_mapped(thread_id, "uid_map", inode.uid)?
                && self.is_id_mapped(thread_id, "gid_map", inode.gid)?)
            .then_some(true)
        })
    }

    /// True if `/proc` shows that the thread, which acts as `user`, does not have `capability` for `inode`.
    pub async fn lacks_capability(
        &self,
        runtime: &Runtime,
        thread_id: ThreadId,
        user: &UserCredentials,
        capability: Capability,
        inode: &Inode,
    ) -> bool {
        match self.find_capability(thread_id, (user.uid, user.gid), capability) {
            Some(has_capability) => !has_capability,
            None if user.groups.is_none() => false,
            None => {
                let is_missing = self.find_effective_capability(thread_id, capability)
                    == Some(false)
                    || self.is_id_mapped(thread_id, "uid_map", inode.uid) == Some(false)
                    || !matches!(capability, Capability::Fowner)
                        && self.is_id_mapped(thread_id, "gid_map", inode.gid) == Some(false);
                is_missing && (user.uid != 0 || self.has_own_credentials(runtime, thread_id).await)
            }
        }
    }

    /// Whether the thread has `capability` in its own user namespace.
    fn find_effective_capability(
        &self,
        thread_id: ThreadId,
        capability: Capability,
    ) -> Option<bool> {
        let status = self.read_file(thread_id, "status")?;
        let mask = u64::from_str_radix(find_field(&status, "CapEff:")?, 16).ok()?;
        Some(mask >> capability as u32 & 1 != 0)
    }

    fn is_id_mapped(&self, thread_id: ThreadId, map_name: &str, id: u32) -> Option<bool> {
        let contains_id = |line: &str| {
            let fields = Vec::from_iter(line.split_whitespace().flat_map(str::parse::<u64>));
            matches!(fields[..], [_, start, count] if (start..start + count).contains(&id.into()))
        };
        Some(self.read_file(thread_id, map_name)?.lines().any(contains_id))
    }

    /// True if the kernel's stack shows a call outside overlayfs, which acts with the credentials of its mounter.
    async fn has_own_credentials(&self, runtime: &Runtime, thread_id: ThreadId) -> bool {
        // The stack of a running thread can end before the entry of its system call.
        self.find_system_call(runtime, thread_id).await;
        self.read_file(thread_id, "stack")
            .is_some_and(|stack| stack.contains("syscall") && !stack.contains(" ovl_"))
    }

    /// The call in which the thread waits for a reply.
    pub async fn find_system_call(
        &self,
        runtime: &Runtime,
        thread_id: ThreadId,
    ) -> Option<Registers> {
        let mut yield_count = 0;
        loop {
            let line = self.read_file(thread_id, "syscall").unwrap_or_default();
            if !line.starts_with("running") {
                return Registers::parse(&line);
            }
            // The thread has sent its request, but is not blocked yet. This one has often preempted it.
            if yield_count < MAX_YIELD_COUNT {
                yield_count += 1;
                std::thread::yield_now();
            } else {
                runtime.sleep(SYSTEM_CALL_POLL_INTERVAL.get_value()).await;
            }
        }
    }

    /// True for a thread that `/proc` shows, in a call whose arguments it does not: through `io_uring`, or of a
    /// 32-bit program. `call` is the result of [`Self::find_system_call`].
    pub fn has_hidden_arguments(&self, thread_id: ThreadId, call: Option<Registers>) -> bool {
        match call {
            Some(call) => call.number == libc::SYS_io_uring_enter,
            None => self.read_file(thread_id, "syscall").is_some(),
        }
    }

    pub fn are_hard_links_protected(&self) -> bool {
        self.host
            .read_proc_file("sys/fs/protected_hardlinks")
            .is_some_and(|text| text.trim() == "1")
    }

    /// True if the own thread at `path` is known not to wait for a page.
    pub fn is_unblocked(&self, path: &str) -> bool {
        self.find_blocked_state(path) == Some(false)
    }

    /// True only if the thread at `path` is known to be in an uninterruptible sleep.
    pub fn is_blocked(&self, path: &str) -> bool {
        self.find_blocked_state(path) == Some(true)
    }

    fn find_blocked_state(&self, path: &str) -> Option<bool> {
        let status = self.host.read_proc_file(&format!("{path}/status")).unwrap_or_default();
        find_field(&status, "State:").map(|state| state.starts_with('D'))
    }

    /// Returns when each thread has been asleep or has used a CPU, so that none is still preempted at the
    /// same instruction as at the call.
    pub async fn wait_for_progress(&self, runtime: &Runtime, thread_ids: Vec<ThreadId>) {
        let find_run_time = |id| {
            let status = self.read_file(id, "status")?;
            find_field(&status, "State:").filter(|state| state.starts_with('R'))?;
            self.read_file(id, "schedstat")?.split(' ').next()?.parse::<u64>().ok()
        };
        let mut threads: Vec<_> =
            thread_ids.into_iter().filter_map(|id| Some((id, find_run_time(id)?))).collect();
        while !threads.is_empty() {
            runtime.sleep(SYSTEM_CALL_POLL_INTERVAL.get_value()).await;
            threads.retain(|(id, run_time)| find_run_time(*id) == Some(*run_time));
        }
    }

    /// The sum of the lengths in the buffers of `call`, a vectored write in which the thread waits.
    pub async fn read_vector_length(
        &self,
        runtime: &Runtime,
        thread_id: ThreadId,
        call: &Registers,
    ) -> Option<u64> {
        let [_, address, count, ..] = call.arguments;
        matches!(call.number, libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2)
            .then_some(())?;
        let read = move |read_memory: MemoryReader| sum_vector_lengths(read_memory, address, count);
        self.read_memory(runtime, thread_id, read).await
    }

    /// Runs `read` on the memory of the thread.
    pub async fn read_memory<T: Send + 'static>(
        &self,
        runtime: &Runtime,
        thread_id: ThreadId,
        read: impl FnOnce(MemoryReader) -> Option<T> + Send + 'static,
    ) -> Option<T> {
        let host = self.host.clone();
        let read = async move {
            Ok(read(&|address, length| host.read_memory(thread_id, address, length)))
        };
        // Notifications that wait for the writer's page can fill the pool.
        runtime.run_on_thread("fuse-memory", read).await.ok()?
    }

    /// The number of the file that the thread has open as `descriptor`. Linux shows it from 5.14 on.
    pub fn read_inode_number(&self, thread_id: ThreadId, descriptor: u32) -> Option<u64> {
        find_field(&self.read_file(thread_id, &format!("fdinfo/{descriptor}"))?, "ino:")?
            .parse()
            .ok()
    }

    /// The id of the thread's process, and the clock tick at which that started.
    pub fn read_process_start(&self, thread_id: ThreadId) -> Option<(ThreadId, u64)> {
        let id = find_field(&self.read_file(thread_id, "status")?, "Tgid:")?.parse().ok()?;
        // The name before the state can contain any character.
        let fields = self.read_file(id, "stat")?;
        Some((id, fields.rsplit_once(") ")?.1.split(' ').nth(19)?.parse().ok()?))
    }

    /// The clock of [`Self::read_process_start`]. It has 100 ticks per second.
    pub fn read_clock_tick(&self) -> Option<u64> {
        self.host.read_proc_file("uptime")?.split(' ').next()?.replace('.', "").parse().ok()
    }

    /// False if the call of the thread uses a directory's attributes only to check permissions.
    pub async fn can_return_times(&self, runtime: &Runtime, thread_id: ThreadId) -> bool {
        self.find_system_call(runtime, thread_id).await.is_none_or(|call| !call.is_plain_walk())
            && !self.is_checking_permission(thread_id)
    }

    /// Tells the path walk of a `stat` from its last step. Only root can read the kernel's stack.
    fn is_checking_permission(&self, thread_id: ThreadId) -> bool {
        self.read_file(thread_id, "stack").is_some_and(|stack| stack.contains(" fuse_permission+"))
    }

    /// True if the thread will not return to user space, so that nothing observes its call's result.
    pub fn has_fatal_signal(&self, thread_id: ThreadId) -> bool {
        self.read_file(thread_id, "status").and_then(|status| parse_fatal_signals(&status))
            > Some(0)
    }

    /// True from a fatal signal on. A thread that exits drops its memory before it closes its files.
    pub fn is_terminated(&self, thread_id: ThreadId) -> bool {
        match self.read_file(thread_id, "status") {
            Some(status) => {
                parse_fatal_signals(&status) > Some(0) || find_field(&status, "VmSize:").is_none()
            }
            None => self.is_usable && self.host.has_exited(thread_id),
        }
    }

    pub async fn wait_for_fatal_signal(&self, runtime: &Runtime, thread_id: ThreadId) {
        loop {
            runtime.sleep(SIGNAL_POLL_INTERVAL.get_value()).await;
            if self.has_fatal_signal(thread_id) {
                return;
            }
        }
    }

    /// `None` if `/proc` does not show the thread.
    pub fn read_parent_id(&self, thread_id: ThreadId) -> Option<ThreadId> {
        find_field(&self.read_file(thread_id, "status")?, "PPid:")?.parse().ok()
    }

    /// `None` if `/proc` does not show the thread or one of its ancestors.
    pub fn is_descendant(&self, mut thread_id: ThreadId, ancestor_id: ThreadId) -> Option<bool> {
        for _ in 0..MAX_PROCESS_DEPTH {
            thread_id = self.read_parent_id(thread_id)?;
            if thread_id == 0 || thread_id == ancestor_id {
                return Some(thread_id != 0);
            }
        }
        None
    }

    fn read_file(&self, thread_id: ThreadId, name: &str) -> Option<String> {
        self.is_usable
            .then(|| self.host.read_proc_file(&format!("{thread_id}/task/{thread_id}/{name}")))?
    }
}

impl Threads for ProcessTable {
    fn is_observable(&self, thread_id: ThreadId) -> bool {
        self.is_usable && self.host.can_read_proc_file(&format!("{thread_id}/status"))
    }

    /// The kernel applies a reply without an interruptible sleep and without handling a signal.
    fn is_idle(&self, thread_id: ThreadId) -> bool {
        // Not `stat`: reading it waits for an `execve`, which can be waiting for a FLUSH.
        match self.read_file(thread_id, "status") {
            Some(status) => find_field(&status, "State:")
                .is_some_and(|state| state.starts_with(['S', 'T', 't', 'Z', 'X'])),
            None => self.host.has_exited(thread_id),
        }
    }

    fn is_uninterruptible(&self, thread_id: ThreadId) -> bool {
        let status = self.read_file(thread_id, "status").unwrap_or_default();
        find_field(&status, "State:").is_some_and(|state| state.starts_with('D'))
    }

    fn is_blocked(&self, thread: &HelperThread) -> bool {
        let symbol =
            self.host.read_proc_file(&format!("{}/wchan", thread.proc_path)).unwrap_or_default();
        // A compiler can add a suffix such as `.isra.0`.
        symbol.split('.').next().is_some_and(|function| {
            LOOKUP_WAIT_FUNCTIONS.contains(&function) || function == INODE_LOCK_WAIT_FUNCTION
        })
    }

    fn is_call_hidden(&self, thread_id: ThreadId) -> Option<bool> {
        let line = self.read_file(thread_id, "syscall").unwrap_or_default();
        (!line.starts_with("running")).then(|| parse_system_call(&line).is_none())
    }

    fn read_system_call(&self, thread_id: ThreadId) -> Option<SystemCall> {
        parse_system_call(&self.read_file(thread_id, "syscall")?)
    }
}

/// The system call in which a thread waits.
#[derive(Clone, Copy, PartialEq)]
pub struct Registers {
    pub number: c_long,
    pub arguments: [u64; 6],
}

impl Registers {
    /// `line` has the number of the call, its 6 arguments, the stack pointer and the program counter,
    /// unless the thread is running.
    fn parse(line: &str) -> Option<Self> {
        let mut fields = line.split_whitespace();
        let number = fields.next()?.parse().ok()?;
        let parse_value = |field: &str| u64::from_str_radix(field.strip_prefix("0x")?, 16).ok();
        let values: Vec<_> = fields.map(parse_value).collect::<Option<_>>()?;
        let [arguments @ .., stack_pointer, _]: [u64; 8] = values.try_into().ok()?;
        // A 32-bit program has other numbers, and an `io_uring` worker shows the call of its creator.
        (stack_pointer > u32::MAX.into()).then_some(Self { number, arguments })
    }

    /// True if the call walks a path and returns no attributes.
    fn is_plain_walk(&self) -> bool {
        self.get_open_flags().is_some()
            || WALKING_CALLS.contains(&self.number)
            || classify_call(self) != SystemCall::Other
    }

    pub fn is_chown(&self) -> bool {
        match self.number {
            libc::SYS_fchown | libc::SYS_fchownat => true,
            #[cfg(target_arch = "x86_64")]
            libc::SYS_chown | libc::SYS_lchown => true,
            _ => false,
        }
    }

    /// True for the reads and the kinds of `stat` that send a GETATTR without the inode lock.
    pub fn is_plain_read(&self) -> bool {
        match self.number {
            libc::SYS_read
            | libc::SYS_pread64
            | libc::SYS_readv
            | libc::SYS_preadv
            | libc::SYS_preadv2 => true,
            libc::SYS_fstat | libc::SYS_newfstatat | libc::SYS_statx => true,
            #[cfg(target_arch = "x86_64")]
            libc::SYS_stat | libc::SYS_lstat => true,
            _ => false,
        }
    }

    /// The `RWF_*` flags of a write.
    pub fn get_write_flags(&self) -> i32 {
        if self.number == libc::SYS_pwritev2 { self.arguments[5] as i32 } else { 0 }
    }

    /// The length of a write from one buffer.
    pub fn get_buffer_length(&self) -> Option<u64> {
        matches!(self.number, libc::SYS_write | libc::SYS_pwrite64).then_some(self.arguments[2])
    }

    fn get_open_flags(&self) -> Option<u64> {
        match self.number {
            libc::SYS_openat => Some(self.arguments[2]),
            #[cfg(target_arch = "x86_64")]
            libc::SYS_open => Some(self.arguments[1]),
            _ => None,
        }
    }
}

fn parse_system_call(line: &str) -> Option<SystemCall> {
    // A thread that waits outside a system call, as in a page fault, has no arguments.
    if line.starts_with("-1 ") {
        return Some(SystemCall::Other);
    }
    Some(classify_call(&Registers::parse(line)?))
}

fn classify_call(registers @ &Registers { number, .. }: &Registers) -> SystemCall {
    let is_create =
        registers.get_open_flags().is_some_and(|flags| flags & libc::O_CREAT as u64 != 0);
    match number {
        _ if is_create => SystemCall::Change,
        libc::SYS_renameat2 => SystemCall::Rename,
        #[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
        libc::SYS_renameat => SystemCall::Rename,
        libc::SYS_bind => SystemCall::Bind,
        _ if CHANGING_CALLS.contains(&number) => SystemCall::Change,
        _ if CREATING_CALLS.contains(&number) => SystemCall::Create,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_rename => SystemCall::Rename,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_creat | libc::SYS_unlink | libc::SYS_rmdir => SystemCall::Change,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_mkdir | libc::SYS_mknod | libc::SYS_link | libc::SYS_symlink => {
            SystemCall::Create
        }
        _ => SystemCall::Other,
    }
}

pub fn find_field<'a>(status: &'a str, key: &str) -> Option<&'a str> {
    status.lines().find_map(|line| line.strip_prefix(key)).map(str::trim)
}

fn parse_fatal_signals(status: &str) -> Option<u64> {
    let get_mask = |key| u64::from_str_radix(find_field(status, key)?, 16).ok();
    let pending = get_mask("SigPnd:")? | get_mask("ShdPnd:")?;
    let handled = get_mask("SigBlk:")? | get_mask("SigIgn:")? | get_mask("SigCgt:")?;
    let nonfatal: u64 = NONFATAL_SIGNALS.iter().map(|signal| 1 << (signal - 1)).sum();
    // A tracer can discard each signal but `SIGKILL`.
    let is_traced = find_field(status, "TracerPid:").is_some_and(|id| id != "0");
    let deliverable = if is_traced { 1 << (libc::SIGKILL - 1) } else { u64::MAX };
    Some(pending & !handled & !nonfatal & deliverable)
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;
    use std::thread;
    use std::time::{Duration, Instant};

    use rustix::fs::{CWD, FileType, Mode, OFlags};

    use super::*;
    use crate::linux::LinuxHost;

    /// A usable and an unusable table.
    fn open_tables() -> (ProcessTable, ProcessTable) {
        let host = Arc::new(LinuxHost);
        (ProcessTable::open(host.clone()), ProcessTable { host, is_usable: false })
    }

    fn get_thread_id() -> u32 {
        // SAFETY: gettid has no preconditions.
        unsafe { libc::gettid() as u32 }
    }

    fn wait_until(description: &str, condition: impl Fn() -> bool) {
        let deadline = Instant::now() + Duration::from_secs(60);
        while !condition() {
            assert!(Instant::now() < deadline, "timed out waiting until {description}");
            thread::sleep(Duration::from_millis(1));
        }
    }

    #[test]
    fn only_unhandled_terminating_signals_are_fatal() {
        let is_fatal = |signal: i32, caught: u64| {
            let pending = 1u64 << (signal - 1);
            let status = format!(
                "SigPnd:\t0\nShdPnd:\t{pending:x}\nSigBlk:\t0\nSigIgn:\t0\nSigCgt:\t{caught:x}\n"
            );
            parse_fatal_signals(&status).unwrap() != 0
        };
        assert!(is_fatal(libc::SIGKILL, 0));
        assert!(is_fatal(libc::SIGALRM, 0));
        assert!(!is_fatal(libc::SIGALRM, 1 << (libc::SIGALRM - 1)));
        assert!(!is_fatal(libc::SIGCHLD, 0));
    }

    #[test]
    fn thread_that_cannot_be_identified_has_no_known_groups_or_capabilities() {
        let (table, unusable_table) = open_tables();
        let (uid, gid) = (rustix::process::geteuid().as_raw(), rustix::process::getegid().as_raw());
        assert!(table.read_credentials(get_thread_id(), uid, gid).groups.is_some());
        for user in [
            unusable_table.read_credentials(get_thread_id(), uid, gid),
            table.read_credentials(0, uid, gid),
            table.read_credentials(get_thread_id(), uid + 1, gid),
        ] {
            assert_eq!((user.groups, user.capabilities), (None, 0));
        }
    }

    #[test]
    fn thread_is_idle_only_on_evidence() {
        let (table, unusable_table) = open_tables();
        assert!(table.is_observable(get_thread_id()) && !table.is_idle(get_thread_id()));
        assert!(!table.is_idle(0) && !table.has_fatal_signal(get_thread_id()));

        let ((id_sender, ids), (stop_sender, stop)) = (channel(), channel::<()>());
        let sleeper = thread::spawn(move || {
            id_sender.send(get_thread_id()).unwrap();
            stop.recv()
        });
        let thread_id = ids.recv().unwrap();
        wait_until("the thread sleeps", || table.is_idle(thread_id));
        assert!(!unusable_table.is_observable(thread_id) && !unusable_table.is_idle(thread_id));
        drop(stop_sender);
        sleeper.join().unwrap().unwrap_err();
        wait_until("the thread is gone", || unusable_table.is_idle(thread_id));
    }

    #[test]
    fn open_is_a_change_only_with_o_creat() {
        let (table, directory) = (open_tables().0, tempfile::tempdir().unwrap());
        let path = directory.path().join("fifo");
        rustix::fs::mknodat(CWD, &path, FileType::Fifo, Mode::RWXU, 0).unwrap();
        for (flags, expected) in
            [(OFlags::CREATE, SystemCall::Change), (OFlags::RDONLY, SystemCall::Other)]
        {
            let (sender, ids) = channel();
            thread::scope(|scope| {
                scope.spawn(|| {
                    sender.send(get_thread_id()).unwrap();
                    rustix::fs::open(&path, flags, Mode::RWXU).unwrap()
                });
                let thread_id = ids.recv().unwrap();
                wait_until("the open blocks", || {
                    table.read_system_call(thread_id) == Some(expected)
                });
                rustix::fs::open(&path, OFlags::WRONLY, Mode::RWXU).unwrap();
            });
        }
        assert_eq!(parse_system_call("running\n"), None);
    }

    #[test]
    fn only_known_calls_without_attributes_are_plain_walks() {
        let is_plain_walk = |number| Registers { number, arguments: [0; 6] }.is_plain_walk();
        let walks = [libc::SYS_openat, libc::SYS_faccessat, libc::SYS_renameat2, libc::SYS_chdir];
        assert!(walks.into_iter().all(is_plain_walk));
        let others = [
            libc::SYS_statx,
            libc::SYS_fstat,
            libc::SYS_newfstatat,
            libc::SYS_io_uring_enter,
            #[cfg(target_arch = "x86_64")]
            libc::SYS_stat,
            #[cfg(target_arch = "x86_64")]
            libc::SYS_lstat,
        ];
        assert!(!others.into_iter().any(is_plain_walk));
    }

    #[test]
    fn call_is_unknown_without_a_64_bit_stack() {
        let parse_unlink = |stack_pointer: u64| {
            let number = libc::SYS_unlinkat;
            parse_system_call(&format!("{number} 0x3 0x0 0x0 0x0 0x0 0x0 {stack_pointer:#x} 0x0\n"))
        };
        assert_eq!(parse_unlink(0x7ffd_0000_0000), Some(SystemCall::Change));
        assert_eq!([parse_unlink(0xffdd_0000), parse_unlink(0)], [None, None]);
    }
}
