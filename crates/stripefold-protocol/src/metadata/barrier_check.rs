//! Reads that tell a client whether one of its locks can have passed on. See docs/design/locks.md.

use serde::{Deserialize, Serialize};

use super::*;
use crate::{Request, Role, SessionId};

/// Distinguishes the method number of a [`BarrierChecked`] from that of its request.
pub const BARRIER_CHECK_METHOD_BIT: u16 = 0x4000;

/// Like `R`, but fails with `SessionExpired` if, after the read, `session` has ended or has a barrier
/// above `known_index`. Needs [`crate::Feature::ChangeBarriers`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BarrierChecked<R> {
    pub request: R,
    pub session: SessionId,
    pub known_index: u64,
}

impl<R: Request> Request for BarrierChecked<R> {
    type Response = R::Response;
    const METHOD: u16 = R::METHOD | BARRIER_CHECK_METHOD_BIT;
    const NAME: &'static str = R::NAME;
    const ROLES: &'static [Role] = R::ROLES;
}

impl<R: Request> BarrierChecked<R> {
    /// True for the methods from which a client can learn a newer version of a file's data.
    pub const IS_SUPPORTED: bool = matches!(
        R::METHOD,
        Lookup::METHOD
            | LookupAndLease::METHOD
            | GetInodes::METHOD
            | GetInodesAndLease::METHOD
            | GetStoredInodes::METHOD
            | GetExtents::METHOD
            | ListChangedRanges::METHOD
            | ReadDirectory::METHOD
            | ReadTree::METHOD
    );
}

#[cfg(test)]
mod tests {
    use super::*;

    stripefold_golden::define_golden_tests!(
        "wire-2",
        method_16496_barrier_checked_get_extents: BarrierChecked<GetExtents>
    );
}
