//! The capabilities that a restricted client has received, and their transport.
//!
//! They follow the encoded request or result, so the messages of other clients have no extra byte.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stripefold_protocol::access::{Access, Domain, Resource, list_accesses};
use stripefold_protocol::{Error, Request, Result, decode, encode};
use tokio::sync::Notify;
use xxhash_rust::xxh3::xxh3_64;

/// A table has two generations of this many capabilities, of about 50 bytes each.
const GENERATION_LENGTH: usize = 1 << 20;

/// Proves to any node that a shard has disclosed `resource` to the certificate.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Capability {
    pub resource: Resource,
    pub tag: u64,
}

/// The hash of the domain, and the range.
type Key = (u64, u64, u64);

/// Drops what was neither received nor used during a whole generation.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Generations {
    current: BTreeMap<Key, u64>,
    previous: BTreeMap<Key, u64>,
}

#[derive(Default)]
pub struct CapabilityTable {
    /// Sessions and reserved inode numbers are not disclosed again, so files must not displace them.
    reservations: Mutex<Generations>,
    contents: Mutex<Generations>,
    /// Signals that the capabilities received so far last for only one more generation, unless used.
    pub generation_ended: Notify,
}

#[derive(Serialize, Deserialize)]
pub struct SavedCapabilities([Generations; 2]);

/// No range of a generation contains another, so the nearest start has the greatest end.
fn find_containing_range(generation: &BTreeMap<Key, u64>, key: Key) -> Option<(Key, u64)> {
    let (hash, start, last) = key;
    let (&found, &tag) = generation.range((hash, 0, 0)..=(hash, start, u64::MAX)).next_back()?;
    (found.2 >= last).then_some((found, tag))
}

fn insert_range(generation: &mut BTreeMap<Key, u64>, key: Key, tag: u64) {
    if find_containing_range(generation, key).is_some_and(|(found, _)| found != key) {
        return;
    }
    let (hash, start, last) = key;
    while let Some((&next, _)) = generation.range((hash, start, 0)..).next()
        && next.0 == hash
        && next.2 <= last
    {
        generation.remove(&next);
    }
    generation.insert(key, tag);
}

fn hash_domain(domain: &Domain) -> u64 {
    xxh3_64(&encode(domain))
}

impl CapabilityTable {
    pub fn insert_capability(&self, Capability { resource, tag }: Capability) {
        let is_reservation = match resource.domain {
            Domain::Files => resource.start != resource.last,
            Domain::StripeBytes(_) | Domain::Tree(_) => false,
            Domain::SessionStripes(_) => true,
        };
        let mut table = if is_reservation { &self.reservations } else { &self.contents }.lock();
        if table.current.len() >= GENERATION_LENGTH {
            table.previous = std::mem::take(&mut table.current);
            self.generation_ended.notify_one();
        }
        let key = (hash_domain(&resource.domain), resource.start, resource.last);
        insert_range(&mut table.current, key, tag);
    }

    /// Also keeps the result for another generation.
    pub fn find_capability(&self, access: &Access) -> Option<Capability> {
        let capability = access.list_resources().find_map(|required| {
            let hash = hash_domain(&required.domain);
            let search = |generation: &BTreeMap<Key, u64>| {
                let ((_, start, last), tag) =
                    find_containing_range(generation, (hash, required.start, required.last))?;
                Some(Capability { resource: Resource { start, last, ..required }, tag })
            };
            [&self.contents, &self.reservations].into_iter().find_map(|table| {
                let table = table.lock();
                search(&table.current).or_else(|| search(&table.previous))
            })
        });
        capability.inspect(|capability| self.insert_capability(*capability))
    }

    pub fn save_state(&self) -> SavedCapabilities {
        SavedCapabilities([&self.reservations, &self.contents].map(|table| table.lock().clone()))
    }

    pub fn restore_state(&self, mut saved: SavedCapabilities) {
        // Release 0.3.0 also saves ranges that others contain.
        for Generations { current, previous } in &mut saved.0 {
            for generation in [current, previous] {
                for (key, tag) in std::mem::take(generation) {
                    insert_range(generation, key, tag);
                }
            }
        }
        [*self.reservations.lock(), *self.contents.lock()] = saved.0;
    }

    /// One for each access of `request`.
    pub(crate) fn select_capabilities(&self, request: &impl Request) -> Vec<Option<Capability>> {
        let accesses = list_accesses(request).unwrap_or_default();
        accesses.iter().map(|access| self.find_capability(access)).collect()
    }

    pub(crate) fn decode_response<R: Request>(&self, message: &[u8]) -> Result<R::Response> {
        let (response, capabilities): (_, Vec<Capability>) = decode::<Result<_, Error>>(message)??;
        capabilities.into_iter().for_each(|capability| self.insert_capability(capability));
        Ok(response)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use stripefold_protocol::{InodeId, Permission, ShardId, StripeId};

    use super::*;

    #[test]
    fn short_ranges_of_a_stripe_never_hide_a_long_one() {
        let stripe = StripeId { shard: ShardId(0), session: Default::default(), sequence: 1 };
        let short_ranges = (1..1000).map(|index| (10 * index, 10 * index + 5));
        for long_range_index in [0, 500, 999] {
            let (table, mut ranges) =
                (CapabilityTable::default(), Vec::from_iter(short_ranges.clone()));
            ranges.insert(long_range_index, (0, 9000));
            for (start, end) in ranges {
                let resource = Resource::from_stripe_range(stripe, start, end);
                table.insert_capability(Capability { resource, tag: start.into() });
            }
            let find_tag =
                |range| Some(table.find_capability(&Access::StripeRead(stripe, range))?.tag);
            let tags = [8000..9000, 9010..9015, 8990..9001].map(find_tag);
            assert_eq!(tags, [Some(0), Some(9010), None]);
        }
    }

    #[test]
    fn table_keeps_used_capabilities_and_reservations() {
        let table = CapabilityTable::default();
        let insert_files = |start, last| {
            let resource = Resource { domain: Domain::Files, start, last };
            table.insert_capability(Capability { resource, tag: start });
        };
        let find_tag =
            |id| Some(table.find_capability(&Access::Inode(InodeId(id), Permission::Read))?.tag);
        insert_files(1, 9);
        for id in 10..20 + 2 * GENERATION_LENGTH as u64 {
            insert_files(id, id);
            if id.is_multiple_of(100_000) {
                assert_eq!(find_tag(10), Some(10));
            }
        }
        assert_eq!([0, 5, 10, 11].map(find_tag), [None, Some(1), Some(10), None]);
        assert!(table.generation_ended.notified().now_or_never().is_some());
    }
}
