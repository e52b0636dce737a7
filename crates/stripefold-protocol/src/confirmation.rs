//! Reads whose client confirms the leader's term, in the same round trip as the read.

use serde::{Deserialize, Serialize};

use crate::image::{FindAttachedTree, FindImageTree, FindLazyDirectory};
use crate::metadata::*;
use crate::{NodeId, RaftGroupId, Request, Result, Role, define_request};

/// Like `R`, but the leader does not confirm its term. Needs [`crate::Feature::UnconfirmedReads`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unconfirmed<R>(pub R);

impl<R: Request> Request for Unconfirmed<R> {
    type Response = UnconfirmedReply<R::Response>;
    const METHOD: u16 = R::METHOD | 0x8000;
    const NAME: &'static str = R::NAME;
    const ROLES: &'static [Role] = R::ROLES;
}

impl<R: Request> Unconfirmed<R> {
    /// True for the methods whose handlers rely on the term only for their own reply.
    pub const IS_SUPPORTED: bool = matches!(
        R::METHOD & !BARRIER_CHECK_METHOD_BIT,
        Lookup::METHOD
            | LookupAndLease::METHOD
            | GetInodes::METHOD
            | GetInodesAndLease::METHOD
            | GetExtents::METHOD
            | GetXattrs::METHOD
            | ReadDirectory::METHOD
            | GetPartitionReport::METHOD
            | FindAttachedTree::METHOD
            | FindImageTree::METHOD
            | FindLazyDirectory::METHOD
            | FindSnapshot::METHOD
    );
}

/// `result` is linearizable if a majority of `claim.voters` was in `claim.term` after the call began.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnconfirmedReply<T> {
    pub claim: LeadershipClaim,
    /// Never a transient error.
    pub result: Result<T>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeadershipClaim {
    pub leader: NodeId,
    pub term: u64,
    pub voters: Vec<NodeId>,
}

/// Returns the replica's id and term. Fails with `NotLeader` unless it follows a leader of that term.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetFollowedTerm(pub RaftGroupId);
define_request!(321, GetFollowedTerm => (NodeId, u64), Role::ANY);

impl LeadershipClaim {
    /// `terms` are replies to [`GetFollowedTerm`].
    pub fn is_confirmed_by(&self, terms: &[(NodeId, u64)]) -> bool {
        let has_confirmed =
            |id: &&NodeId| **id == self.leader || terms.contains(&(**id, self.term));
        2 * self.voters.iter().filter(has_confirmed).count() > self.voters.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    stripefold_golden::define_golden_tests!(
        "wire-2",
        method_32878_unconfirmed_lookup:
            (Unconfirmed<Lookup>, UnconfirmedReply<Versioned<Option<FoundEntry>>>)
    );

    #[test]
    fn only_distinct_voters_in_the_same_term_form_a_majority() {
        let voters = (1..=5).map(NodeId).collect();
        let claim = LeadershipClaim { leader: NodeId(1), term: 7, voters };
        let is_confirmed =
            |node, term| claim.is_confirmed_by(&[(NodeId(2), 7), (NodeId(node), term)]);
        assert!(is_confirmed(5, 7));
        for (node, term) in [(1, 7), (2, 7), (6, 7), (3, 6), (3, 8)] {
            assert!(!is_confirmed(node, term), "node {node} in term {term} was counted");
        }
    }
}
