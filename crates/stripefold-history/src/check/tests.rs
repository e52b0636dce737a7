//! Each check accepts a correct history and rejects a minimally wrong one.

use Operation::*;
use Outcome::*;
use Promise::*;

use super::*;
use crate::record::{Entry, FileId};

const FILE: FileId = FileId::Replaced(0, 0);
const OTHER_FILE: FileId = FileId::InPlace(0, 0);
const READER: u32 = WORKERS_PER_CLIENT;
const FINAL: u32 = 99;
const CLOCK_UNCERTAINTY: u64 = 50;
const MAX_WAIT: u64 = 1000;

/// A worker, a start time, an operation and its outcome. The operation takes 10 microseconds.
type Step = (u32, u64, Operation, Outcome);

/// Each worker has its own record, and so its own clock.
fn find_violations(steps: &[Step], extra_record: Vec<Entry>) -> Vec<Promise> {
    let mut records = BTreeMap::from([(FINAL, vec![Entry::ReadBack(10_000)])]);
    let mut sequences = BTreeMap::<u32, u32>::new();
    for (worker, start, operation, outcome) in steps.iter().cloned() {
        let sequence = sequences.entry(worker).or_default();
        *sequence += 1;
        let id = OperationId(worker, *sequence);
        let entries = [Entry::Begin(id, start, operation), Entry::End(id, start + 10, outcome)];
        records.entry(worker).or_default().extend(entries);
    }
    let records = records.into_values().chain([extra_record]).collect();
    let history = History::merge_records(records, CLOCK_UNCERTAINTY).unwrap();
    Checker::check_history(&history, MAX_WAIT).violations.into_keys().collect()
}

#[track_caller]
fn assert_violations(steps: &[Step], last_steps: &[Step], expected: &[Promise]) {
    assert_eq!(find_violations(&[steps, last_steps].concat(), Vec::new()), expected);
}

fn create_content(sequences: &[u32]) -> Outcome {
    let writes = sequences.iter().map(|sequence| OperationId(0, *sequence)).collect();
    Content { writes, is_complete: true }
}

fn create_error(errno: Errno) -> Outcome {
    Failed { errno: errno.raw_os_error(), call: "close".to_owned() }
}

fn create_two_writes(file: FileId) -> Vec<Step> {
    let read_back = (FINAL, 10_000, Read(file), create_content(&[2]));
    vec![(0, 100, Write(file), Done), (0, 300, Write(file), Done), read_back]
}

#[test]
fn the_read_back_must_find_the_last_saved_version() {
    let writes = &create_two_writes(FILE)[..2];
    assert_violations(writes, &[(FINAL, 10_000, Read(FILE), create_content(&[2]))], &[]);
    assert_violations(writes, &[(FINAL, 10_000, Read(FILE), create_content(&[1]))], &[Durability]);
    assert_violations(writes, &[], &[Durability]);
    assert_violations(writes, &[(0, 400, Unlink(FILE), Done)], &[]);
    let revived = [(0, 400, Unlink(FILE), Done), (FINAL, 10_000, Read(FILE), create_content(&[2]))];
    assert_violations(writes, &revived, &[Durability]);
}

#[test]
fn a_read_is_stale_only_beyond_the_clock_uncertainty() {
    let writes = create_two_writes(FILE);
    assert_violations(&writes, &[(READER, 360, Read(FILE), create_content(&[1]))], &[]);
    assert_violations(&writes, &[(READER, 361, Read(FILE), create_content(&[1]))], &[CloseToOpen]);
    assert_violations(&writes, &[(READER, 160, Read(FILE), Absent)], &[]);
    assert_violations(&writes, &[(READER, 161, Read(FILE), Absent)], &[CloseToOpen]);
    let truncated = Content { writes: Vec::new(), is_complete: false };
    let writes = create_two_writes(OTHER_FILE);
    assert_violations(&writes, &[(READER, 100, Read(OTHER_FILE), truncated.clone())], &[]);
    assert_violations(&writes, &[(READER, 200, Read(OTHER_FILE), truncated)], &[CloseToOpen]);
}

#[test]
fn a_causal_chain_orders_operations_within_the_clock_uncertainty() {
    let mut steps = create_two_writes(FILE);
    steps.push((0, 311, Write(OTHER_FILE), Done));
    steps.push((FINAL, 10_020, Read(OTHER_FILE), create_content(&[3])));
    let stale_read = (READER, 330, Read(FILE), create_content(&[1]));
    let cause = (READER, 315, Read(OTHER_FILE), create_content(&[3]));
    assert_violations(&steps, std::slice::from_ref(&stale_read), &[]);
    assert_violations(&steps, &[cause, stale_read], &[CloseToOpen]);
}

#[test]
fn mixed_invented_and_future_content_is_wrong() {
    let writes = create_two_writes(FILE);
    let outcomes = [create_content(&[1, 2]), create_content(&[3]), WrongBytes(String::new())];
    for outcome in outcomes {
        assert_violations(&writes, &[(READER, 300, Read(FILE), outcome)], &[Integrity]);
    }
    assert_violations(&writes, &[(READER, 200, Read(FILE), create_content(&[2]))], &[Integrity]);
    let concurrent_read = (READER, 300, Read(OTHER_FILE), create_content(&[2, 1]));
    assert_violations(&create_two_writes(OTHER_FILE), &[concurrent_read], &[]);
}

#[test]
fn each_append_is_in_the_log_once_and_stays_at_its_position() {
    let appends = [(0, 100, Append(0), Done), (1, 100, Append(0), Done)];
    let create_read = |worker, start, writers: &[u32]| {
        let entries = writers.iter().map(|writer| OperationId(*writer, 1));
        (worker, start, ReadLog(0), Log(entries.collect()))
    };
    let read_back = |writers| create_read(FINAL, 10_000, writers);
    assert_violations(&appends, &[create_read(READER, 100, &[1]), read_back(&[1, 0])], &[]);
    assert_violations(&appends, &[create_read(READER, 100, &[0]), read_back(&[1, 0])], &[Appends]);
    assert_violations(
        &appends,
        &[create_read(READER, 200, &[1]), read_back(&[1, 0])],
        &[CloseToOpen],
    );
    assert_violations(&appends, &[read_back(&[1, 0, 1])], &[Appends]);
    assert_violations(&appends, &[read_back(&[1])], &[Durability]);
    assert_violations(&appends, &[], &[Durability]);
}

#[test]
fn a_claim_has_exactly_one_winner() {
    let steps = [(0, 100, Claim(7), Done), (FINAL, 10_000, ListClaims, Claims(vec![7]))];
    assert_violations(&steps, &[(1, 100, Claim(7), Refused)], &[]);
    assert_violations(&steps, &[(1, 100, Claim(7), Done)], &[Exclusion]);
    assert_violations(&steps[1..], &[(1, 100, Claim(7), Refused)], &[Exclusion]);
    assert_violations(&steps[..1], &[], &[Durability]);
}

#[test]
fn increments_under_a_lock_are_neither_shared_nor_lost() {
    for (second, last, expected) in
        [(2, 2, &[][..]), (1, 1, &[Exclusion]), (2, 1, &[Durability]), (2, 3, &[Exclusion])]
    {
        let steps = [(0, 100, Increment(0), Counter(1)), (1, 100, Increment(0), Counter(second))];
        assert_violations(&steps, &[(FINAL, 10_000, ReadCounter(0), Counter(last))], expected);
    }
}

#[test]
fn an_error_needs_an_outage_of_the_cluster_or_of_its_client() {
    for (client, start, errno, expected) in [
        (None, 100, Errno::IO, &[][..]),
        (None, 100, Errno::NOENT, &[Availability]),
        (None, 200, Errno::IO, &[Availability]),
        (Some(0), 100, Errno::NOTCONN, &[]),
        (Some(1), 100, Errno::IO, &[Availability]),
    ] {
        let outage = Entry::Outage(Outage { client, start, end: start + 10 });
        let steps = [(0, 100, Write(FILE), create_error(errno))];
        assert_eq!(find_violations(&steps, vec![outage]), expected);
    }
}

#[test]
fn an_unfinished_operation_has_an_unknown_effect_and_a_bounded_wait() {
    let begin = Entry::Begin(OperationId(0, 1), 100, Write(FILE));
    let read_back = [(FINAL, 10_000, Read(FILE), create_content(&[1]))];
    assert_eq!(find_violations(&read_back, vec![begin.clone()]), []);
    assert_eq!(find_violations(&[], vec![begin.clone()]), []);
    assert_eq!(find_violations(&[], vec![begin, Entry::Finish(101 + MAX_WAIT)]), [BoundedWait]);
}

#[test]
fn an_fsync_saves_a_write_and_shows_it_to_other_mounts() {
    let file = FileId::Synced(0);
    let steps = create_two_writes(file);
    assert_violations(&steps, &[(READER, 400, Read(file), create_content(&[2]))], &[]);
    assert_violations(&steps, &[(READER, 400, Read(file), create_content(&[1]))], &[Fsync]);
    assert_violations(&steps, &[(READER, 200, Read(file), Absent)], &[Fsync]);
    assert_violations(
        &steps[..2],
        &[(FINAL, 10_000, Read(file), create_content(&[1]))],
        &[Durability],
    );
}

#[test]
fn a_truncation_removes_the_tail_and_nothing_else() {
    let (file, written) = (FileId::Truncated(0), Some(OperationId(0, 1)));
    let create_read = |worker, start, head, tail| {
        (worker, start, Read(file), Parts { head: vec![head], tail: vec![tail] })
    };
    let steps = [
        (0, 100, Write(file), Done),
        (0, 300, Truncate(file), Done),
        create_read(FINAL, 10_000, written, None),
    ];
    for (start, head, tail, expected) in [
        (200, written, written, &[][..]),
        (200, written, None, &[Truncation]),
        (300, written, written, &[]),
        (300, written, None, &[]),
        (400, written, written, &[Truncation]),
        (400, None, None, &[Truncation]),
    ] {
        assert_violations(&steps, &[create_read(READER, start, head, tail)], expected);
    }
    assert_violations(&steps[..2], &[create_read(FINAL, 10_000, written, written)], &[Durability]);
}

#[test]
fn a_link_has_the_content_and_the_link_count_of_its_file() {
    let file = FileId::Linked(0);
    let create_outcome = |sequence, link_count| LinkedContent {
        writes: vec![OperationId(0, sequence)],
        is_complete: true,
        link_count,
    };
    let steps = [
        (0, 100, Write(file), Done),
        (0, 300, Link(file), Done),
        (0, 500, Write(file), Done),
        (0, 700, Unlink(file), Done),
        (FINAL, 10_000, Read(file), Absent),
    ];
    for (start, outcome, expected) in [
        (200, Absent, &[][..]),
        (200, create_outcome(1, 2), &[Links]),
        (400, create_outcome(1, 2), &[]),
        (400, Absent, &[Links]),
        (400, create_outcome(1, 1), &[Links]),
        (600, create_outcome(1, 2), &[Links]),
        (700, create_outcome(3, 1), &[]),
        (800, create_outcome(3, 2), &[Links]),
    ] {
        assert_violations(&steps, &[(READER, start, Read(file), outcome)], expected);
    }
    assert_violations(&steps, &[(0, 900, Link(file), Refused)], &[Durability, Links]);
}

#[test]
fn a_listing_has_each_unchanged_name_exactly_once() {
    let set_name =
        |start, index, is_present| (0, start, SetName { worker: 0, index, is_present }, Done);
    let steps = [set_name(100, 0, true), set_name(120, 1, true), set_name(300, 1, false)];
    for (worker, start, indexes, expected) in [
        (READER, 200, &[1, 0][..], &[][..]),
        (READER, 200, &[0], &[Listings]),
        (READER, 200, &[0, 1, 0], &[Listings]),
        (READER, 200, &[0, 1, 2], &[Listings]),
        (READER, 300, &[0], &[]),
        (READER, 300, &[1, 0, 1], &[]),
        (READER, 400, &[0, 1], &[Listings]),
        (FINAL, 10_000, &[], &[Durability]),
    ] {
        let names = Names(indexes.iter().map(|index| (0, *index)).collect());
        assert_violations(&steps, &[(worker, start, ListNames, names)], expected);
    }
}

#[test]
fn a_moved_directory_is_at_its_new_path_and_at_no_other() {
    let move_directory = |outcome| [(0, 300, MoveDirectory { worker: 0, slot: 1 }, outcome)];
    let create_probe =
        |worker, start, slot, outcome| (worker, start, ProbeDirectory { worker: 0, slot }, outcome);
    for (start, slot, outcome, expected) in [
        (200, 0, Done, &[][..]),
        (200, 0, Absent, &[Moves]),
        (300, 0, Done, &[]),
        (300, 1, Done, &[]),
        (300, 2, Done, &[Moves]),
        (400, 0, Done, &[Moves]),
        (400, 1, Absent, &[Moves]),
    ] {
        assert_violations(
            &move_directory(Done),
            &[create_probe(READER, start, slot, outcome)],
            expected,
        );
    }
    assert_violations(&move_directory(Absent), &[], &[Moves]);
    // A failed move leaves the directory at exactly one of the two paths.
    for (outcomes, expected) in [
        ([Done, Absent], &[][..]),
        ([Done, Done], &[Durability]),
        ([Absent, Absent], &[Durability]),
    ] {
        let probes = outcomes
            .into_iter()
            .zip(0..)
            .map(|(outcome, slot)| create_probe(FINAL, 10_000, slot, outcome));
        let steps =
            Vec::from_iter(move_directory(create_error(Errno::IO)).into_iter().chain(probes));
        let outage = Entry::Outage(Outage { client: None, start: 300, end: 310 });
        assert_eq!(find_violations(&steps, vec![outage]), expected);
    }
}
