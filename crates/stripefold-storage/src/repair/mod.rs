//! Restoring fragments from the other members of their placement groups.

mod abandonment;
mod damage;
mod decoder;
mod fetch;
mod inventory;
mod listing;
mod log_order;
mod pacer;
mod quantile;
mod rebuild;
mod source;
mod source_load;
mod window;

pub use damage::{DamageQueue, persist_damage, repair_fragments};
pub use decoder::{Decoders, serve_decoding};
pub use fetch::BATCH_CONCURRENCY;
pub use inventory::{
    check_slots, check_until_done, compare_digests, compare_slot, list_complete_slots,
    serve_digests,
};
pub use pacer::{Activity, Pacer};
pub use rebuild::rebuild_slots;
pub use source::{ListFragmentRange, serve_fragments, serve_listing};
pub use source_load::SourceLoads;
pub use window::PullWindow;
