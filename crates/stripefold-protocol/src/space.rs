//! Space that is granted in advance, and its reclamation. See docs/design/space.md.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::metadata::SessionHandle;
use crate::timing::Tunable;
use crate::{ClusterMap, ErasureCode, MIN_PARITY_COUNT, Node, Role, ShardId, define_request};

/// A shard refuses a change after this time even if deletions can still return space, as they can
/// until a dead mount's session has expired. A client therefore repeats a change that took this long.
pub const MAX_RECLAMATION_WAIT: Tunable = Tunable::from_secs(10);
/// Exceeds the sum of 1 / rank over the 65,536 sessions that a shard can have.
const HARMONIC_SUM: u64 = 12;

/// The part of `total_bytes` for a session that `rank - 1` open sessions precede. A session's rank
/// never grows, so the parts add up to at most `total_bytes` without a record of any of them.
pub fn compute_share(total_bytes: u64, rank: u64) -> u64 {
    total_bytes / HARMONIC_SUM / rank.max(1)
}

/// The file data that fits into the nodes' bytes, as the size of its full stripes of `code`. A stripe
/// has one fragment per failure domain, so k shrinks as domains fill up, and the bytes that remain
/// in the last m domains are unusable.
pub fn sum_usable_bytes<'a>(
    code: Option<ErasureCode>,
    nodes: impl IntoIterator<Item = (&'a Node, u64)>,
) -> u64 {
    let mut domains = BTreeMap::<&str, u64>::new();
    for (node, bytes) in nodes {
        let sum = domains.entry(&node.failure_domain).or_default();
        *sum = sum.saturating_add(bytes);
    }
    let mut sizes: Vec<_> = domains.into_values().map(u128::from).collect();
    sizes.sort();
    let code = code.unwrap_or(ErasureCode { data_count: 1, parity_count: MIN_PARITY_COUNT });
    let (full_data_count, parity_count) =
        (u128::from(code.data_count), u128::from(code.parity_count));
    let mut usable_bytes = 0;
    for data_count in (1..=full_data_count).rev() {
        let width = data_count + parity_count;
        // Each of the largest domains holds at most one of a stripe's fragments.
        let limits = (0..width).map(|large_count| {
            let small_bytes: u128 = sizes.iter().rev().skip(large_count as usize).sum();
            small_bytes * width / (width - large_count)
        });
        let stored_bytes = limits.min().unwrap_or(0);
        sizes.iter_mut().for_each(|size| *size = size.saturating_sub(stored_bytes.div_ceil(width)));
        usable_bytes += stored_bytes * data_count * (full_data_count + parity_count)
            / (width * full_data_count);
    }
    usable_bytes.try_into().unwrap_or(u64::MAX)
}

impl ClusterMap {
    /// The code of new stripes.
    pub fn get_writable_code(&self) -> Option<ErasureCode> {
        self.placement_groups.iter().rfind(|group| group.is_writable).map(|group| group.code)
    }

    /// The file data that fits into `stored_bytes` as full stripes of the current code.
    pub fn convert_to_user_bytes(&self, stored_bytes: u64) -> u64 {
        self.get_writable_code()
            .map_or(0, |code| stored_bytes / code.get_width() as u64 * u64::from(code.data_count))
    }
}

/// Asks a storage node for its space. A node with less than `required_bytes` available first has
/// the shards collect their garbage, and compacts its log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetStorageSpace {
    pub required_bytes: u64,
}
define_request!(240, GetStorageSpace => StorageSpace, Role::ANY);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StorageSpace {
    /// What the node accepts without its reserves.
    pub available_bytes: u64,
    /// The size of the reserve for writes that clients have acknowledged.
    pub write_reserve_bytes: u64,
    /// The garbage that this request has removed.
    pub reclaimed_bytes: u64,
    /// Garbage from before this request can still be left.
    pub is_reclaiming: bool,
}

/// Deletes the shard's present garbage ahead of `garbage_retention`. Returns false if that is still
/// in progress after a short wait.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CollectGarbage {
    pub shard: ShardId,
}
define_request!(180, CollectGarbage => bool, Role::NODE);

/// Returns the metadata bytes that the session may still commit, in place of its earlier grant.
/// Fails with `NoSpace` if a metadata disk is full and has no garbage to remove.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenewSpaceGrant {
    pub session: SessionHandle,
}
define_request!(181, RenewSpaceGrant => u64, Role::ANY);

/// Returns how many further bytes the session may stage, or 0 if it has to write stripes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestStagingCredit {
    pub session: SessionHandle,
}
define_request!(185, RequestStagingCredit => u64, Role::ANY);

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Membership, NodeId, NodeKind};

    #[test]
    fn shares_of_all_ranks_fit_into_the_total() {
        let total_bytes = 1 << 50;
        let sum: u64 = (1..=65_536).map(|rank| compute_share(total_bytes, rank)).sum();
        assert!((total_bytes / 10 * 9..=total_bytes).contains(&sum), "{sum}");
    }

    fn sum_domain_sizes(code: Option<ErasureCode>, sizes: &[(&str, u64)]) -> u64 {
        let create_node = |domain: &str| Node {
            id: NodeId(0),
            kind: NodeKind::Storage,
            name: String::new(),
            address: "".into(),
            failure_domain: domain.to_owned(),
            membership: Membership::In,
            is_up: true,
            used_percent: 0,
            version: 0,
        };
        let nodes: Vec<_> = sizes.iter().map(|(domain, _)| create_node(domain)).collect();
        sum_usable_bytes(code, nodes.iter().zip(sizes.iter().map(|(_, bytes)| *bytes)))
    }

    #[test]
    fn usable_bytes_count_narrow_stripes_at_their_own_overhead() {
        let compute_user_bytes = |sizes: &[u64]| {
            let domains = ["a", "b", "c", "d", "e", "f", "g"].into_iter();
            let sizes: Vec<_> = domains.zip(sizes.iter().copied()).collect();
            sum_domain_sizes(Some(ErasureCode { data_count: 4, parity_count: 2 }), &sizes) / 6 * 4
        };
        assert_eq!(compute_user_bytes(&[600; 7]), 7 * 400);
        assert_eq!(compute_user_bytes(&[64, 64, 64, 256, 256, 256]), 4 * 64 + 192);
        assert_eq!(compute_user_bytes(&[100; 5]), 3 * 100);
    }

    #[test]
    fn usable_bytes_exclude_the_surplus_of_large_domains() {
        let sum_sizes = |sizes: &[(&str, u64)]| sum_domain_sizes(None, sizes);
        assert_eq!(sum_sizes(&[("a", 10), ("b", 10), ("c", 10), ("d", 10)]), 40);
        assert_eq!(sum_sizes(&[("a", 900), ("b", 10), ("c", 10), ("d", 10)]), 45);
        assert_eq!(sum_sizes(&[("a", 900), ("b", 900), ("c", 10), ("d", 10)]), 60);
        assert_eq!(sum_sizes(&[("a", 10), ("a", 10), ("b", 10)]), 0);
    }
}
