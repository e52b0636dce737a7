//! Brings the index up to date with the log at start.

use stripefold_disk::{
    LogEvent, LogOptions, LogPosition, RecordHead, SegmentLog, Segments, SummaryReplay,
};
use stripefold_platform::{Disk, NodePlatform};
use stripefold_protocol::{Error, Result};

use super::index::{Index, convert_store_error};
use super::record::Record;

const INDEX_NAME: &str = "fragment-index";
const LOG_NAME: &str = "fragments";
/// An empty file that exists until the controller knows of the damage. A rebuilt index hides it.
const DAMAGE_MARKER_NAME: &str = "unreported-damage";

pub struct Recovered {
    pub log: SegmentLog,
    pub index: Index,
    /// Acknowledged fragments can be missing.
    pub has_damage: bool,
}

/// Rebuilds the index from the summaries of the segments if `is_index_corrupt`, or if it does not match the log.
pub async fn recover_store(
    platform: &NodePlatform,
    segment_size: u64,
    is_index_corrupt: bool,
) -> Result<Recovered> {
    let mut damaged_segment = u64::MAX;
    if !is_index_corrupt {
        match replay_log(platform, segment_size, &mut damaged_segment).await {
            Err(Error::Corrupt(reason)) => tracing::warn!(reason, "rebuilding the fragment index"),
            result => return result,
        }
    }
    let disk = &*platform.disk;
    // On a full disk, the marker can need the space of the index.
    if disk.open_file(DAMAGE_MARKER_NAME).is_ok() {
        disk.sync_directory().await?;
    }
    disk.remove_store(INDEX_NAME)?;
    disk.open_file(DAMAGE_MARKER_NAME)?;
    replay_log(platform, segment_size, &mut damaged_segment).await
}

/// Renames the empty marker, which needs no space. Blocks on the disk.
pub async fn replace_damage_marker(disk: &dyn Disk, successor_name: &str) -> Result<()> {
    if has_damage_marker(disk)? {
        disk.rename_file(DAMAGE_MARKER_NAME, successor_name)?;
    }
    Ok(disk.sync_directory().await?)
}

fn has_damage_marker(disk: &dyn Disk) -> Result<bool> {
    Ok(disk.list_files()?.iter().any(|name| name == DAMAGE_MARKER_NAME))
}

/// Fails with `Corrupt` if a segment was deleted or truncated. Blocks on the disk.
pub fn check_segment_files(segments: &Segments, index: &Index) -> Result<()> {
    // An open segment stays readable after its deletion, so no read notices that.
    segments.check_presence()?;
    check_segment_lengths(segments, index)
}

/// Fails with `Corrupt` if a segment with live records is shorter than was written. Blocks on the disk.
fn check_segment_lengths(segments: &Segments, index: &Index) -> Result<()> {
    let usages = index.lock_summary().segments.clone();
    for (number, usage) in usages {
        let length = segments.get_file_length(number);
        // Compaction removes or reuses a file only after its last live record is gone.
        if index.lock_summary().segments.get(&number).is_some_and(|usage| usage.live_bytes > 0)
            && let length = length?
            && length < usage.written_bytes
        {
            return Err(Error::Corrupt(format!(
                "log segment {number} has {length} bytes, but {} were written",
                usage.written_bytes
            )));
        }
    }
    Ok(())
}

/// `damaged_segment` is where a replay has found damage, which a summary would hide from the next one.
async fn replay_log(
    platform: &NodePlatform,
    segment_size: u64,
    damaged_segment: &mut u64,
) -> Result<Recovered> {
    let index = Index::load(platform.disk.open_store(INDEX_NAME).map_err(convert_store_error)?)?;
    let start = index.lock_summary().cursors.applied;
    let mut has_damage = has_damage_marker(&*platform.disk)?;
    let is_rebuilding = has_damage || start == LogPosition::default();
    let apply_heads = |heads: &[RecordHead]| {
        let decode_head = |item: &RecordHead| Record::decode_head(&item.head, item.length as usize);
        let Ok(records) = heads.iter().map(decode_head).collect::<Result<Vec<_>>>() else {
            return Ok(false);
        };
        for (item, record) in heads.iter().zip(records) {
            index.apply_record(item.position, item.length, &record)?;
        }
        index.limit_overlay().map(|()| true)
    };
    let summaries = SummaryReplay {
        measure_head: Record::measure_head,
        end_number: if is_rebuilding { *damaged_segment } else { 0 },
        apply_heads: &apply_heads,
    };
    let apply_event = |event| {
        let position = match event {
            LogEvent::Record { position, payload } => match Record::decode(&payload) {
                Ok(record) => {
                    index.apply_record(position, payload.len() as u32, &record)?;
                    return index.limit_overlay();
                }
                Err(_) => position,
            },
            LogEvent::Corruption { position } => position,
        };
        if start != LogPosition::default() {
            if !is_rebuilding {
                *damaged_segment = position.segment;
            }
            return Err(Error::Corrupt(format!("the log is damaged at {position:?}")));
        }
        // This includes the gaps that compaction leaves between segments.
        tracing::debug!(?position, "skipping damaged or missing log records");
        if !std::mem::replace(&mut has_damage, true) {
            platform.disk.open_file(DAMAGE_MARKER_NAME)?;
        }
        Ok(())
    };
    let options = LogOptions { name: LOG_NAME, version: 1, segment_size };
    let (runtime, disk) = (platform.runtime.clone(), platform.disk.clone());
    let log = SegmentLog::open_with_summaries(
        runtime,
        disk,
        options,
        start,
        Some(summaries),
        apply_event,
    )
    .await?;
    reconcile_segments(&log, &index)?;
    check_segment_lengths(log.get_segments(), &index)?;
    Ok(Recovered { log, index, has_damage })
}

fn reconcile_segments(log: &SegmentLog, index: &Index) -> Result<()> {
    let numbers = log.get_segments().list_numbers();
    let mut summary = index.lock_summary();
    let mut absent_segments = summary.segments.clone();
    absent_segments.retain(|number, _| numbers.binary_search(number).is_err());
    for (number, usage) in absent_segments {
        if usage.live_bytes > 0 {
            return Err(Error::Corrupt(format!("log segment {number} is missing")));
        }
        summary.remove_segment(number);
    }
    // Compaction removes only segments that the summary lists.
    for number in numbers {
        if !summary.segments.contains_key(&number) {
            summary.extend_segment(number, log.get_segments().get_file_length(number)?);
        }
    }
    summary.cursors.applied = log.get_end();
    Ok(())
}
