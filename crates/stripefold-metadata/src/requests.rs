//! Requests between shards.

use serde::{Deserialize, Serialize};
use stripefold_protocol::{CacheId, InodeId, Result, Role, ShardId, Timestamp, define_request};

use crate::state::{PartitionSummary, Step, StepId, StepOutput};

/// Executes one step of another shard's transaction, exactly once. The inner result is the step's
/// recorded outcome. After an outer error the coordinator sends the request again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExecuteStep {
    pub shard: ShardId,
    pub id: StepId,
    /// The coordinator has finished every transaction with a smaller number.
    pub finished_below: u64,
    pub cache: CacheId,
    pub observed_time: Timestamp,
    pub step: Step,
}
define_request!(150, ExecuteStep => Result<StepOutput>, Role::NODE);

/// Reports partitions of split directories to their home shard. Idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PushSummaries {
    pub shard: ShardId,
    pub summaries: Vec<(InodeId, PartitionSummary)>,
}
define_request!(151, PushSummaries => (), Role::NODE);
