//! Images, and the trees that are captured into them or attached from them.

pub(crate) mod attachments;
pub(crate) mod captures;
pub(crate) mod images;
pub(crate) mod lazy_runs;
pub(crate) mod materialization;
pub(crate) mod unreadable_images;
