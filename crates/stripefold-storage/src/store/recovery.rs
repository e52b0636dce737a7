//! Brings the index up to date with the log at start.

use stripefold_disk::{LogEvent, LogOptions, LogPosition, SegmentLog};
use stripefold_platform::NodePlatform;
use stripefold_protocol::{Error, Result};

use super::index::{Index, convert_store_error};
use super::record::Record;

const INDEX_NAME: &str = "fragment-index";
const LOG_NAME: &str = "fragments";

pub struct Recovered {
    pub log: SegmentLog,
    pub index: Index,
    /// Acknowledged fragments can be missing.
    pub has_damage: bool,
}

/// Rebuilds the index from the whole log if `is_index_corrupt`, or if it does not match the log.
pub async fn recover_store(
    platform: &NodePlatform,
    segment_size: u64,
    is_index_corrupt: bool,
) -> Result<Recovered> {
    if !is_index_corrupt {
        match replay_log(platform, segment_size).await {
            Err(Error::Corrupt(reason)) => tracing::warn!(reason, "rebuilding the fragment index"),
            result => return result,
        }
    }
    platform.disk.remove_store(INDEX_NAME)?;
    Ok(Recovered { has_damage: true, ..replay_log(platform, segment_size).await? })
}

async fn replay_log(platform: &NodePlatform, segment_size: u64) -> Result<Recovered> {
    let index = Index::load(platform.disk.open_store(INDEX_NAME).map_err(convert_store_error)?)?;
    let start = index.lock_summary().cursors.applied;
    let mut has_damage = false;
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
            return Err(Error::Corrupt(format!("the log is damaged at {position:?}")));
        }
        // This includes the gaps that compaction leaves between segments.
        tracing::debug!(?position, "skipping damaged or missing log records");
        has_damage = true;
        Ok(())
    };
    let options = LogOptions { name: LOG_NAME, version: 1, segment_size };
    let (runtime, disk) = (platform.runtime.clone(), platform.disk.clone());
    let log = SegmentLog::open(runtime, disk, options, start, apply_event).await?;
    reconcile_segments(&log, &index)?;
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
