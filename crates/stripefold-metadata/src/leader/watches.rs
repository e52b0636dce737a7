//! Answers the polls of watchers. Nothing here is logged, so after a failover every key has changed.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use futures::channel::oneshot;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefold_protocol::Result;
use stripefold_protocol::metadata::{PollChanges, WATCH_POLL_DURATION, WatchCursor, WatchKey};

use super::Leader;

/// The history covers the gap between two polls. It has up to twice this many keys.
const GENERATION_KEY_COUNT: usize = 32_768;

/// `None` until the first poll of the term, so that a shard without watchers records nothing.
#[derive(Default)]
pub struct Watches(Mutex<Option<State>>);

#[derive(Default)]
struct State {
    sequence: u64,
    /// The sequence of each key's last change, in the newer and the older generation.
    generations: [FxHashMap<WatchKey, u64>; 2],
    /// The value of `sequence` when each generation began.
    generation_starts: [u64; 2],
    last_poll_number: u64,
    /// By number.
    polls: BTreeMap<u64, Poll>,
    poll_numbers: BTreeSet<(WatchKey, u64)>,
}

struct Poll {
    /// The certificate id and [`PollChanges::poller`].
    owner: (u64, u64),
    keys: Vec<WatchKey>,
    changed_keys: BTreeSet<WatchKey>,
    /// Dropping it wakes the poll.
    waker: Option<oneshot::Sender<()>>,
}

impl State {
    fn can_have_changed(&self, key: WatchKey, sequence: u64) -> bool {
        let last_change = self.generations.iter().find_map(|changes| changes.get(&key));
        *last_change.unwrap_or(&self.generation_starts[1]) > sequence
    }

    fn record_change(&mut self, key: WatchKey) {
        if self.generations[0].len() >= GENERATION_KEY_COUNT {
            self.generations[1] = take(&mut self.generations[0]);
            self.generation_starts = [self.sequence, self.generation_starts[0]];
        }
        self.sequence += 1;
        self.generations[0].insert(key, self.sequence);
        for (_, number) in self.poll_numbers.range((key, 0)..=(key, u64::MAX)) {
            if let Some(poll) = self.polls.get_mut(number) {
                poll.changed_keys.insert(key);
                poll.waker = None;
            }
        }
    }

    fn remove_poll(&mut self, number: u64) -> Option<Poll> {
        let poll = self.polls.remove(&number)?;
        poll.keys.iter().for_each(|key| _ = self.poll_numbers.remove(&(*key, number)));
        Some(poll)
    }
}

impl Watches {
    /// Call it after the entry that has changed `keys` is applied.
    pub fn record_changes(&self, keys: &[WatchKey]) {
        if !keys.is_empty()
            && let Some(state) = &mut *self.0.lock()
        {
            keys.iter().for_each(|key| state.record_change(*key));
        }
    }
}

/// Removes a poll whose handler is dropped.
struct PollRegistration<'a>(&'a Watches, u64);

impl Drop for PollRegistration<'_> {
    fn drop(&mut self) {
        self.0.0.lock().get_or_insert_default().remove_poll(self.1);
    }
}

impl Leader {
    pub async fn poll_changes(
        &self,
        certificate_id: u64,
        PollChanges { poller, keys, .. }: PollChanges,
    ) -> Result<(Vec<WatchKey>, WatchCursor)> {
        self.confirm_leadership().await?;
        let ((sender, receiver), owner) = (oneshot::channel(), (certificate_id, poller));
        let registration = {
            let mut state = self.watches.0.lock();
            let state = state.get_or_insert_default();
            let has_changed = |(key, cursor): &&(WatchKey, WatchCursor)| {
                cursor.term != self.term || state.can_have_changed(*key, cursor.sequence)
            };
            let changed_keys =
                BTreeSet::from_iter(keys.iter().filter(has_changed).map(|row| row.0));
            for poll in state.polls.values_mut().filter(|poll| poll.owner == owner) {
                poll.waker = None;
            }
            state.last_poll_number += 1;
            let number = state.last_poll_number;
            let keys = Vec::from_iter(keys.into_iter().map(|(key, _)| key));
            state.poll_numbers.extend(keys.iter().map(|key| (*key, number)));
            let waker = changed_keys.is_empty().then_some(sender);
            state.polls.insert(number, Poll { owner, keys, changed_keys, waker });
            PollRegistration(&self.watches, number)
        };
        let waiting = self.runtime.run_with_timeout(WATCH_POLL_DURATION, receiver);
        drop(self.run_while_leading(waiting).await?);
        let mut state = self.watches.0.lock();
        let state = state.get_or_insert_default();
        let changed_keys = state.remove_poll(registration.1).map(|poll| poll.changed_keys);
        let cursor = WatchCursor { term: self.term, sequence: state.sequence };
        Ok((changed_keys.into_iter().flatten().collect(), cursor))
    }
}

#[cfg(test)]
mod tests {
    use stripefold_protocol::InodeId;

    use super::*;

    #[test]
    fn key_counts_as_changed_once_its_cursor_has_left_the_history() {
        let (mut state, create_key) = (State::default(), |id| WatchKey::File(InodeId(id)));
        let count = GENERATION_KEY_COUNT as u64;
        (1..=2 * count).for_each(|id| state.record_change(create_key(id)));
        assert!(!state.can_have_changed(create_key(0), 0));
        assert!(state.can_have_changed(create_key(1), 0));
        assert!(!state.can_have_changed(create_key(1), 1));
        state.record_change(create_key(u64::MAX));
        assert!(state.can_have_changed(create_key(1), 0));
        assert!(!state.can_have_changed(create_key(1), count));
    }
}
