//! Keys, typed access to the store, and the record types that several concerns share.

pub(crate) mod extent_generations;
pub(crate) mod garbage_queues;
pub(crate) mod keys;
pub(crate) mod lazy_items;
pub(crate) mod reader;
pub(crate) mod store;
pub(crate) mod stored_inode;
