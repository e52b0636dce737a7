//! Moves staged file data into packs, compacts packs, repacks cold data, and grants the credits for staging.

mod client_compactions;
mod compaction;
mod extent_loading;
mod packing;
mod repacking;
mod staging_credits;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{InodeId, StripeId};
use stripefold_stripes::PackStore;
use tokio::sync::RwLock;

use self::packing::Packer;
pub use self::repacking::RepackBudget;
pub use self::staging_credits::StagingBudget;

/// No credit is granted while staged data can be older than this.
const MAX_PACKING_LAG: Tunable = Tunable::from_secs(2);

pub struct Packs {
    store: Arc<PackStore>,
    staging_budget: Arc<StagingBudget>,
    /// Staging credits are granted until then.
    credit_end: Mutex<Instant>,
    has_compaction_failed: AtomicBool,
    /// For each queued sparse pack that a data lease has kept, such a file.
    leased_files: Mutex<BTreeMap<StripeId, InodeId>>,
    /// Also writes the move records of clients' compactions. Its write lock excludes those from a fence.
    compaction_packer: Mutex<Weak<RwLock<Packer>>>,
}

impl Packs {
    pub fn new(store: Arc<PackStore>, staging_budget: Arc<StagingBudget>, now: Instant) -> Self {
        let credit_end = Mutex::new(now + MAX_PACKING_LAG.get_value());
        let (has_compaction_failed, leased_files, compaction_packer) = Default::default();
        Self {
            store,
            staging_budget,
            credit_end,
            has_compaction_failed,
            leased_files,
            compaction_packer,
        }
    }
}
