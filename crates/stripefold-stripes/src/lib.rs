//! Reads, writes and checks stripes, for mounts and metadata nodes. See docs/design/data-path.md.

mod buffer_pool;
mod cache_group;
mod compressed_reader;
mod compression;
mod fragment_reader;
mod hedge;
mod image_index;
mod image_keys;
mod image_reader;
mod node_latencies;
mod nodes;
mod outage;
mod pack_store;
mod placement;
mod range_reader;
mod reference_audit;
mod standby_connections;
mod stripe_checker;
mod stripe_reader;
mod stripe_writer;

pub use buffer_pool::{BufferPool, PooledBuffer};
pub use image_index::DirectoryIndex;
pub use image_keys::KeyCursor;
pub use image_reader::{ImageLocation, ImageReader, REFUSAL_TIMEOUT};
pub use nodes::StorageNodes;
pub use pack_store::{PackStore, StoredPack};
pub use placement::{SpaceClass, choose_placement};
pub use range_reader::concatenate;
pub use reference_audit::{ReferenceAudit, audit_references, visit_image_stripes};
pub use standby_connections::keep_storage_connections;
pub use stripe_checker::{FragmentState, StripeChecker, StripeHealth, StripeReport};
pub use stripe_reader::{Piece, read_piece};
pub use stripe_writer::{RewriteDeadline, StoredData, StripeWriter, store_stripes};
