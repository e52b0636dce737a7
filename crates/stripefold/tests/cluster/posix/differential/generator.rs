//! Chooses operations whose results docs/semantics.md promises to be those of a local file system.
//!
//! One mount at a time uses the files' data. After its `close` or `fsync` the next takes them over
//! through an open or a lock, and after its unlock through a lock. Descriptors and mappings stay.

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use super::operation::*;

/// Process `index` runs on mount `index % 2`.
pub const PROCESS_COUNT: usize = 4;
const NAME_COUNT: usize = 6;
/// No random lock covers this byte.
const HANDOVER_SPAN: Span = Span { offset: 1 << 40, length: 1 };

#[derive(Clone, Copy, Debug)]
pub struct Step {
    pub process: usize,
    pub operation: Operation,
    /// False for a read that only fills the caches of the mount that has passed the files on.
    pub is_compared: bool,
}

#[derive(Clone, Copy)]
struct Descriptor {
    file: usize,
    access_mode: i32,
}

#[derive(Default)]
struct Process {
    descriptors: [Option<Descriptor>; SLOT_COUNT],
    /// Whether each mapping is writable.
    mappings: [Option<bool>; SLOT_COUNT],
}

pub struct Generator {
    random: SmallRng,
    processes: [Process; PROCESS_COUNT],
    active_mount: usize,
    max_offset: u64,
    /// Two mounts can make a split directory hot, so then only the first changes names.
    is_directory_split: bool,
    /// Otherwise range locks leave mapped bytes alone and are exclusive, since a mount refuses to
    /// share memory with another.
    is_mapping_read_only: bool,
    steps: Vec<Step>,
}

pub fn generate_steps(seed: u64, step_count: usize, is_directory_split: bool) -> Vec<Step> {
    let mut random = SmallRng::seed_from_u64(seed);
    let max_offset =
        *[9000, 40_000, 300_000, MAPPING_LENGTH as u64 / 2].choose(&mut random).unwrap();
    let (processes, steps) = Default::default();
    let is_mapping_read_only = seed % 4 == 3;
    let mut generator = Generator {
        is_directory_split,
        is_mapping_read_only,
        random,
        processes,
        active_mount: 0,
        max_offset,
        steps,
    };
    (0..PROCESS_COUNT).for_each(|process| generator.add_step(process, Operation::Reset { seed }));
    while generator.steps.len() < step_count {
        generator.add_random_steps();
    }
    for _ in 0..2 {
        generator.add_handover();
        generator.add_verification();
    }
    generator.steps
}

impl Generator {
    fn choose_item<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(&mut self.random).unwrap()
    }

    fn choose_number(&mut self, limit: u64) -> u64 {
        let number = self.random.random_range(0..limit);
        let page_start = number & !4095;
        self.choose_item(&[number, number, number % 100, page_start, page_start + 1])
    }

    fn choose_span(&mut self) -> Span {
        let max_length = self.choose_item(&[100, 9000, self.max_offset * 3 / 4]);
        let length = self.choose_number(max_length).max(1) as usize;
        Span { offset: self.choose_number(self.max_offset), length }
    }

    fn choose_process(&mut self, mount: usize) -> usize {
        2 * self.random.random_range(0..PROCESS_COUNT / 2) + mount
    }

    fn add_step(&mut self, process: usize, operation: Operation) {
        self.steps.push(Step { process, operation, is_compared: true });
    }

    fn add_close(&mut self, process: usize, slot: usize) {
        if self.processes[process].descriptors[slot].take().is_some() {
            self.add_step(process, Operation::Close { slot });
        }
    }

    fn add_open(&mut self, process: usize, file: usize, flags: i32) -> usize {
        let slot = self.random.random_range(0..SLOT_COUNT);
        self.add_close(process, slot);
        let access_mode = flags & libc::O_ACCMODE;
        self.processes[process].descriptors[slot] = Some(Descriptor { file, access_mode });
        self.add_step(process, Operation::Open { slot, file, flags });
        slot
    }

    fn add_random_open(&mut self, process: usize, file: usize, can_truncate: bool) -> usize {
        let mut flags =
            self.choose_item(&[libc::O_RDONLY, libc::O_WRONLY, libc::O_RDWR, libc::O_RDWR]);
        let truncation = if can_truncate { libc::O_TRUNC } else { 0 };
        for flag in [libc::O_APPEND, libc::O_DIRECT, libc::O_CREAT, libc::O_DSYNC, truncation] {
            flags |= if self.random.random_ratio(1, 7) { flag } else { 0 };
        }
        self.add_open(process, file, flags)
    }

    fn choose_slot(
        &mut self,
        process: usize,
        is_suitable: impl Fn(Descriptor) -> bool,
    ) -> Option<usize> {
        let descriptors = &self.processes[process].descriptors;
        (0..SLOT_COUNT)
            .filter(|slot| descriptors[*slot].is_some_and(&is_suitable))
            .choose(&mut self.random)
    }

    fn add_handover_lock(&mut self, process: usize, slot: usize) {
        let access_mode = self.processes[process].descriptors[slot].unwrap().access_mode;
        let lock_type = if access_mode == libc::O_RDONLY { libc::F_RDLCK } else { libc::F_WRLCK };
        let kind = self.choose_item(&[LockKind::Process, LockKind::Description]);
        for lock_type in [lock_type, libc::F_UNLCK] {
            self.add_step(process, Operation::Lock { slot, kind, lock_type, span: HANDOVER_SPAN });
        }
    }

    fn add_handover(&mut self) {
        let methods = [(); FILE_COUNT].map(|()| self.random.random_range(0..4));
        for (file, method) in methods.into_iter().enumerate() {
            let process = self.choose_process(self.active_mount);
            let slot = self
                .choose_slot(process, |open| {
                    open.file == file && open.access_mode != libc::O_RDONLY
                })
                .unwrap_or_else(|| self.add_open(process, file, libc::O_WRONLY));
            match method {
                0 => self.add_close(process, slot),
                1 => self.add_step(process, Operation::Flush { slot }),
                2 => self.add_step(process, Operation::Fsync { slot }),
                _ => self.add_handover_lock(process, slot),
            }
        }
        self.active_mount ^= 1;
        for (file, method) in methods.into_iter().enumerate() {
            let process = self.choose_process(self.active_mount);
            let needs_lock = method == 3 || self.random.random();
            let slot = self.choose_slot(process, |open| open.file == file).filter(|_| needs_lock);
            let slot = slot.unwrap_or_else(|| self.add_random_open(process, file, false));
            if needs_lock {
                self.add_handover_lock(process, slot);
            }
        }
    }

    fn add_verification(&mut self) {
        for file in 0..FILE_COUNT {
            let slot = self.add_open(self.active_mount, file, libc::O_RDONLY);
            let (span, method) =
                (Span { offset: 0, length: 4 * MAPPING_LENGTH }, ReadMethod::Pread);
            self.add_step(self.active_mount, Operation::Read { slot, span, method });
            self.add_step(self.active_mount, Operation::Stat { target: Target::Path { file } });
        }
    }

    fn add_random_steps(&mut self) {
        let any_process = self.random.random_range(0..PROCESS_COUNT);
        match self.random.random_range(0..100) {
            0..4 => self.add_handover(),
            4..10 => self.add_inactive_read(),
            10..15 => self.add_lock(any_process),
            15..23 => self.add_directory_step(any_process),
            _ => self.add_file_step(),
        }
    }

    fn add_inactive_read(&mut self) {
        let process = self.choose_process(self.active_mount ^ 1);
        let Some(slot) = self.choose_slot(process, |_| true) else { return };
        let method = self.choose_item(&[ReadMethod::Pread, ReadMethod::Splice]);
        let read = Operation::Read { slot, span: self.choose_span(), method };
        let operation =
            self.choose_item(&[read, Operation::Stat { target: Target::Descriptor { slot } }]);
        self.steps.push(Step { process, operation, is_compared: false });
    }

    fn add_lock(&mut self, process: usize) {
        let Some(slot) = self.choose_slot(process, |_| true) else { return };
        let kind = self.choose_item(&[LockKind::Flock, LockKind::Process, LockKind::Description]);
        let lock_type = self.choose_item(&[libc::F_RDLCK, libc::F_WRLCK, libc::F_UNLCK]);
        let (mut offset, length) = (self.random.random_range(0..8), self.random.random_range(1..8));
        if !self.is_mapping_read_only && kind != LockKind::Flock {
            offset += HANDOVER_SPAN.offset / 2;
            if lock_type == libc::F_RDLCK {
                return;
            }
        }
        self.add_step(
            process,
            Operation::Lock { slot, kind, lock_type, span: Span { offset, length } },
        );
    }

    fn add_directory_step(&mut self, process: usize) {
        let [name, target] = [(); 2].map(|()| self.random.random_range(0..NAME_COUNT));
        let changes = [
            NameChange::Create,
            NameChange::Create,
            NameChange::MakeDirectory,
            NameChange::Remove,
            NameChange::Remove,
            NameChange::RenameTo(target),
            NameChange::LinkFile(target % FILE_COUNT),
        ];
        // Links get other names, since a rename within a split directory may keep the ctime.
        let (name, change) = match self.choose_item(&changes) {
            change @ NameChange::LinkFile(_) => (NAME_COUNT, change),
            NameChange::Remove if self.random.random_ratio(1, 4) => {
                (NAME_COUNT, NameChange::Remove)
            }
            change => (name, change),
        };
        let change = Operation::ChangeName { name, change };
        let set_mtime =
            Operation::SetMtime { target: Target::Directory, seconds: Some(name as i64) };
        let operation = if self.random.random_ratio(1, 8) { set_mtime } else { change };
        // A link changes the ctime of a file.
        let active_process = self.choose_process(self.active_mount);
        let is_name_change = matches!(operation, Operation::ChangeName { .. });
        if !is_name_change {
            self.add_step(process, operation);
        } else if !self.is_directory_split || self.active_mount == 0 {
            self.add_step(active_process, operation);
        }
        while self.random.random() {
            let process = self.random.random_range(0..PROCESS_COUNT);
            self.add_step(process, Operation::Stat { target: Target::Directory });
        }
    }

    fn add_file_step(&mut self) {
        let (process, span) = (self.choose_process(self.active_mount), self.choose_span());
        let (slot, seed) = (self.random.random_range(0..SLOT_COUNT), self.steps.len());
        let choice = self.random.random_range(0..100);
        if let (Some(is_writable), 0..30) = (self.processes[process].mappings[slot], choice) {
            let operation = match choice {
                0..2 => {
                    self.processes[process].mappings[slot] = None;
                    Operation::Unmap { slot }
                }
                2..4 => Operation::Msync { slot },
                4..22 if is_writable => Operation::Store { slot, span, seed },
                _ => Operation::Load { slot, span },
            };
            return self.add_step(process, operation);
        }
        let Some(Descriptor { file, access_mode }) = self.processes[process].descriptors[slot]
        else {
            self.add_random_open(process, seed % FILE_COUNT, true);
            return;
        };
        let target = self.choose_item(&[Target::Path { file }, Target::Descriptor { slot }]);
        let operation = match self.random.random_range(0..100) {
            0..22 => {
                use ReadMethod::*;
                let method =
                    self.choose_item(&[Pread, SeekAndRead, Splice, PrivateMapping, Sparse]);
                Operation::Read { slot, span, method }
            }
            22..44 => {
                use WriteMethod::*;
                let method = self.choose_item(&[Pwrite, Pwrite, SeekEndAndWrite, Splice]);
                Operation::Write { slot, span, method, seed }
            }
            44..50 => {
                let Some(target) = self.choose_slot(process, |open| open.file != file) else {
                    return;
                };
                let (target_offset, is_sendfile) =
                    (self.choose_span().offset, self.random.random());
                Operation::Copy { source: slot, span, target, target_offset, is_sendfile }
            }
            50..55 => Operation::Truncate { target, size: span.offset },
            55..60 => {
                let [keep, punch, zero] = [
                    libc::FALLOC_FL_KEEP_SIZE,
                    libc::FALLOC_FL_PUNCH_HOLE,
                    libc::FALLOC_FL_ZERO_RANGE,
                ];
                let flags = self.choose_item(&[0, keep, punch | keep, zero, zero | keep]) as u32;
                Operation::Allocate { slot, span, flags }
            }
            60..70 if access_mode != libc::O_WRONLY => {
                let is_writable = access_mode == libc::O_RDWR && !self.is_mapping_read_only;
                self.processes[process].mappings[slot] = Some(is_writable);
                Operation::Map { slot, is_writable }
            }
            70..75 => return self.add_close(process, slot),
            75..77 => Operation::Fsync { slot },
            77..79 => Operation::SetAppend { slot, is_append: self.random.random() },
            79..81 => Operation::SetMode { target, mode: self.choose_item(&[0o600, 0o644]) },
            81..85 => Operation::SetMtime {
                target,
                seconds: self.choose_item(&[None, Some(seed as i64)]),
            },
            _ => Operation::Stat { target },
        };
        self.add_step(process, operation);
    }
}
