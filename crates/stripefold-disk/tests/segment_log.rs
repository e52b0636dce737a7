//! The segment log on a simulated disk.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use stripefold_disk::{
    LogEvent, LogOptions, LogPosition, RECORD_HEADER_LENGTH, SegmentLog, Segments,
};
use stripefold_platform::{Disk, DiskFile, DiskSpace, KeyValueStore, NodePlatform};
use stripefold_protocol::{Errno, Error, Result, Role};
use stripefold_sim_platform::{CrashKind, Machine, Simulation};

const OPTIONS: LogOptions = LogOptions { name: "test", version: 1, segment_size: 64 << 10 };

/// The record's number, followed by a filler whose length and value depend on `variant`.
fn create_record(number: u64, variant: u64) -> Vec<Bytes> {
    let filler = vec![variant as u8 | 1; 8 + (number * 37 + variant % 2 * 11) as usize % 900];
    vec![number.to_le_bytes().to_vec().into(), filler.into()]
}

async fn open_log(
    platform: NodePlatform,
    start: LogPosition,
) -> Result<(SegmentLog, Vec<LogEvent>)> {
    let mut events = Vec::new();
    let visitor = |event| {
        events.push(event);
        Ok(())
    };
    let log = SegmentLog::open(platform.runtime, platform.disk, OPTIONS, start, visitor).await?;
    Ok((log, events))
}

async fn reopen_log(machine: &Machine) -> (SegmentLog, Vec<LogEvent>) {
    open_log(machine.start(Role::Node), LogPosition::default()).await.unwrap()
}

/// `None` stands for corruption.
fn list_numbers(events: &[LogEvent]) -> Vec<Option<u64>> {
    let get_number = |event: &LogEvent| match event {
        LogEvent::Record { payload, .. } => Some(u64::from_le_bytes(*payload.first_chunk()?)),
        LogEvent::Corruption { .. } => None,
    };
    events.iter().map(get_number).collect()
}

/// Syncs each record by itself.
async fn append_records(log: &mut SegmentLog, count: u64) -> Vec<LogPosition> {
    let mut positions = Vec::new();
    for number in 0..count {
        positions.extend(log.append(&[create_record(number, 0)]).await.unwrap());
        log.sync().await.unwrap();
    }
    positions
}

fn find_file_name(machine: &Machine, segment: u64) -> String {
    let mut names = machine.get_disk().list_files().into_iter();
    names.find(|name| name.starts_with(&format!("test-{segment:012}"))).unwrap()
}

/// Checks the replay, then appends and removes segments until the process ends.
async fn run_writer(
    platform: NodePlatform,
    synced_count: Arc<AtomicU64>,
    variant: u64,
) -> Result<()> {
    let runtime = platform.runtime.clone();
    let (mut log, events) = open_log(platform, LogPosition::default()).await?;
    let numbers: Vec<_> =
        list_numbers(&events).into_iter().map(|number| number.expect("no corruption")).collect();
    assert!(numbers.windows(2).all(|pair| pair[1] == pair[0] + 1), "{numbers:?}");
    let mut next_number = numbers.last().map_or(0, |number| number + 1);
    assert!(next_number >= synced_count.load(Ordering::Relaxed), "a synced record is lost");
    // What a replay returns is durable as well.
    synced_count.store(next_number, Ordering::Relaxed);
    loop {
        let count = 1 + runtime.generate_index(4) as u64;
        let records: Vec<_> =
            (0..count).map(|index| create_record(next_number + index, variant)).collect();
        let positions = log.append(&records).await?;
        assert_eq!(log.get_segments().read_record(positions[0])?, records[0].concat());
        next_number += count;
        if runtime.generate_index(4) > 0 {
            log.sync().await?;
            synced_count.store(next_number, Ordering::Relaxed);
        }
        if let [oldest, _, _, _, ..] = log.get_segments().list_numbers()[..] {
            log.get_segments().remove_segment(oldest).await?;
        }
    }
}

#[test]
fn replay_returns_a_prefix_with_all_synced_records_after_any_crash() {
    for seed in 0..150 {
        Simulation::new(seed).with_poll_limit(100_000).run(|world| async move {
            let machine = world.add_machine("node");
            let synced_count = Arc::new(AtomicU64::new(0));
            for variant in 0..12 {
                let kind = *world.choose_item(&[CrashKind::Kill, CrashKind::PowerLoss]);
                let max_operation_count = *world.choose_item(&[10, 800]);
                let platform = machine.start(Role::Node);
                machine.get_disk().cancel_faults();
                machine
                    .get_disk()
                    .crash_after_operations(world.generate_in_range(0..max_operation_count), kind);
                let writer = run_writer(platform, synced_count.clone(), variant);
                let writer = machine.spawn(writer);
                if world.generate_bool(0.3) {
                    world.sleep(std::time::Duration::from_millis(20)).await;
                    machine.get_disk().fail_next_sync();
                }
                writer.await;
            }
            assert!(synced_count.load(Ordering::Relaxed) > 0);
        });
    }
}

#[test]
fn damage_before_the_last_sync_is_corruption_and_costs_one_record() {
    // The offsets hit the magic number, the length, the header checksum and the payload.
    for (damaged_number, offset) in [(3, 0), (3, 5), (298, 17), (298, RECORD_HEADER_LENGTH + 9)] {
        Simulation::new(1).run(|world| async move {
            let machine = world.add_machine("node");
            let mut log = reopen_log(&machine).await.0;
            let position = append_records(&mut log, 300).await[damaged_number as usize];
            let file_name = find_file_name(&machine, position.segment);
            machine.get_disk().flip_bit(&file_name, (position.offset + offset).into());
            assert!(matches!(log.get_segments().read_record(position), Err(Error::Corrupt(_))));

            let expected: Vec<_> =
                (0..300).map(|number| (number != damaged_number).then_some(number)).collect();
            assert_eq!(list_numbers(&reopen_log(&machine).await.1), expected);
        });
    }
}

#[test]
fn records_behind_a_torn_record_never_reappear() {
    Simulation::new(1).run(|world| async move {
        let machine = world.add_machine("node");
        let mut log = reopen_log(&machine).await.0;
        let records: Vec<_> = (0..3).map(|number| create_record(number, 0)).collect();
        let torn = log.append(&records).await.unwrap()[1];
        machine.get_disk().flip_bit(&find_file_name(&machine, 1), (torn.offset + 30).into());

        let (mut log, events) = reopen_log(&machine).await;
        assert_eq!(list_numbers(&events), [Some(0)]);
        assert_eq!(log.append(&records[1..2]).await.unwrap(), [torn]);
        assert_eq!(list_numbers(&reopen_log(&machine).await.1), [Some(0), Some(1)]);
    });
}

#[test]
fn missing_or_truncated_segment_is_corruption() {
    Simulation::new(1).run(|world| async move {
        let machine = world.add_machine("node");
        let mut log = reopen_log(&machine).await.0;
        let positions = append_records(&mut log, 500).await;
        let (end, disk) = (log.get_end(), machine.start(Role::Node).disk);
        let count_corruptions = async |start| {
            let events = open_log(machine.start(Role::Node), start).await.unwrap().1;
            list_numbers(&events).iter().filter(|number| number.is_none()).count()
        };
        disk.open_file(&find_file_name(&machine, 1))
            .unwrap()
            .truncate(positions[5].offset.into())
            .unwrap();
        disk.remove_file(&find_file_name(&machine, 3)).unwrap();
        assert_eq!(count_corruptions(LogPosition::default()).await, 2);
        assert_eq!(count_corruptions(end).await, 0);
        assert_eq!(count_corruptions(LogPosition { offset: end.offset + 1, ..end }).await, 1);
        assert_eq!(count_corruptions(LogPosition { segment: end.segment + 1, offset: 0 }).await, 1);
    });
}

#[test]
fn full_disk_refuses_an_append_and_keeps_the_log_usable() {
    Simulation::new(1).run(|world| async move {
        let machine = world.add_machine("node");
        let mut log = reopen_log(&machine).await.0;
        append_records(&mut log, 1).await;
        machine.get_disk().set_capacity(machine.get_disk().get_used_bytes() + 10);
        assert_eq!(log.append(&[create_record(7, 0)]).await, Err(Errno::NoSpace.into()));
        machine.get_disk().set_capacity(1 << 30);
        log.append(&[create_record(1, 0)]).await.unwrap();
        assert_eq!(list_numbers(&reopen_log(&machine).await.1), [Some(0), Some(1)]);
    });
}

#[test]
fn failed_sync_fails_every_later_call() {
    Simulation::new(1).run(|world| async move {
        let machine = world.add_machine("node");
        let mut log = reopen_log(&machine).await.0;
        log.append(&[create_record(0, 0)]).await.unwrap();
        machine.get_disk().fail_next_sync();
        assert!(log.sync().await.is_err());
        assert!(log.sync().await.unwrap_err().to_string().contains("cannot write log test"));
        assert!(log.append(&[create_record(1, 0)]).await.is_err());
    });
}

#[test]
fn only_small_syncs_cause_prewritten_segments() {
    for (record_length, expects_spare) in [(100, true), (100_000, false)] {
        Simulation::new(1).run(|world| async move {
            let machine = world.add_machine("node");
            let mut log = reopen_log(&machine).await.0;
            let mut has_spare = false;
            for _ in 0..100 {
                log.append(&[vec![vec![1; record_length].into()]]).await.unwrap();
                log.sync().await.unwrap();
                has_spare |=
                    machine.get_disk().list_files().iter().any(|name| name.contains("spare"));
            }
            assert_eq!(has_spare, expects_spare);
        });
    }
}

/// The kernel would have to read a page that is written only in part.
#[test]
fn append_to_a_recycled_segment_overwrites_its_last_page() {
    Simulation::new(1).run(|world| async move {
        let machine = world.add_machine("node");
        let platform = machine.start(Role::Node);
        let (mut log, _) = open_log(platform.clone(), LogPosition::default()).await.unwrap();
        log.append(&vec![create_record(1, 0); 200]).await.unwrap();
        log.start_segment().await.unwrap();
        log.get_segments().remove_segment(1).await.unwrap();
        log.start_segment().await.unwrap();
        log.append(&[create_record(2, 0)]).await.unwrap();
        let file = platform.disk.open_file(&find_file_name(&machine, 3)).unwrap();
        let (bytes, end) = (file.read_at(0, 8192).unwrap(), log.get_end().offset as usize);
        assert!(bytes[end..4096].iter().all(|byte| *byte == 0));
        assert!(bytes[4096..].iter().any(|byte| *byte != 0));
    });
}

/// Has another thread try a cached read from `segments` whenever a file is being opened.
struct ReadingDisk {
    inner: Arc<dyn Disk>,
    segments: OnceLock<Segments>,
    read_count: AtomicU64,
}

impl Disk for ReadingDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        if let Some(segments) = self.segments.get().cloned() {
            let (sender, receiver) = mpsc::channel();
            let position = LogPosition { segment: u64::MAX, offset: 0 };
            std::thread::spawn(move || sender.send(segments.read_cached_range(position, 0, 1)));
            receiver.recv_timeout(Duration::from_secs(30)).expect("the cached read is blocked");
            self.read_count.fetch_add(1, Ordering::Relaxed);
        }
        self.inner.open_file(name)
    }
    fn open_uncached_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.inner.open_uncached_file(name)
    }
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.inner.list_files()
    }
    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        self.inner.rename_file(source, target)
    }
    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.inner.remove_file(name)
    }
    fn sync_directory(&self) -> BoxFuture<'_, io::Result<()>> {
        self.inner.sync_directory()
    }
    fn open_store(&self, name: &str) -> io::Result<Arc<dyn KeyValueStore>> {
        self.inner.open_store(name)
    }
    fn list_stores(&self) -> io::Result<Vec<String>> {
        self.inner.list_stores()
    }
    fn remove_store(&self, name: &str) -> io::Result<()> {
        self.inner.remove_store(name)
    }
    fn get_space(&self) -> io::Result<DiskSpace> {
        self.inner.get_space()
    }
}

#[test]
fn opening_a_segment_blocks_no_cached_read() {
    Simulation::new(0).run(async |world| {
        let machine = world.add_machine("node");
        let positions = append_records(&mut reopen_log(&machine).await.0, 400).await;
        let mut platform = machine.start(Role::Node);
        let (segments, read_count) = Default::default();
        let disk = Arc::new(ReadingDisk { inner: platform.disk, segments, read_count });
        platform.disk = disk.clone();
        let (log, _) = open_log(platform, positions[399]).await.unwrap();
        let segments = disk.segments.get_or_init(|| log.get_segments().clone());
        segments.get_file_length(positions[0].segment).unwrap();
        segments.read_record(positions[0]).unwrap();
        assert_eq!(disk.read_count.load(Ordering::Relaxed), 2);
    });
}
