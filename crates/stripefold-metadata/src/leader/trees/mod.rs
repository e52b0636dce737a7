//! Operations on whole trees: captures, snapshots, lazy directories, temporary trees and removals.

mod capture_context;
mod captures;
mod materialization;
mod removal;
mod snapshot_schedules;
mod snapshot_trees;
mod temporary_trees;
mod unstored_entries;

use parking_lot::Mutex;

pub use self::capture_context::NodeContext;
use self::materialization::Materializations;
use self::snapshot_schedules::ScheduleFailures;
use self::temporary_trees::UnrenewedCounts;
pub use self::unstored_entries::fall_back_to_image;

#[derive(Default)]
pub struct Trees {
    materializations: Mutex<Materializations>,
    unrenewed_counts: UnrenewedCounts,
    schedule_failures: ScheduleFailures,
}
