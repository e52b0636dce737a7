//! The values that a read may return.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::ops::Range;
use std::time::Duration;

use stripefold_protocol::ClientId;

/// Registers with one writer at a time.
pub struct History<K, V> {
    initial_value: V,
    /// The start of each key's first write whose outcome is unknown. Later reads are not checked.
    failure_times: BTreeMap<K, Duration>,
    /// Each write with its time span. It ends at the latest when every later read must see it.
    writes: BTreeMap<K, Vec<(Range<Duration>, V)>>,
    /// By key and start, the writes that their own client must see from an earlier time than their end.
    own_ends: BTreeMap<(K, Duration), (ClientId, Duration)>,
    reads: Vec<(K, Range<Duration>, V, ClientId)>,
}

impl<K: Copy + Ord + Debug, V: Copy + PartialEq + Debug> History<K, V> {
    pub fn new(initial_value: V) -> Self {
        let (failure_times, writes, own_ends, reads) = Default::default();
        Self { initial_value, failure_times, writes, own_ends, reads }
    }

    /// `value` is `None` if the write has failed.
    pub fn record_write(&mut self, key: K, span: Range<Duration>, value: Option<V>) {
        match value {
            Some(value) => self.writes.entry(key).or_default().push((span, value)),
            None => _ = self.failure_times.entry(key).or_insert(span.start),
        }
    }

    /// The reads of `client` must see its write of `key` from the end of `span` on.
    pub fn record_own_write(&mut self, client: ClientId, key: K, span: Range<Duration>) {
        self.own_ends.insert((key, span.start), (client, span.end));
    }

    pub fn record_read(&mut self, client: ClientId, key: K, span: Range<Duration>, value: V) {
        self.reads.push((key, span, value, client));
    }

    /// Ends the writes of the values that `is_selected` accepts with the first read that returned them.
    pub fn end_writes_at_first_read(&mut self, is_selected: impl Fn(V) -> bool) {
        for (key, read, value, _) in
            self.reads.iter().filter(|(_, _, value, _)| is_selected(*value))
        {
            let Some(writes) = self.writes.get_mut(key) else { continue };
            if writes.iter().filter(|(_, written)| written == value).count() == 1 {
                let (write, _) = writes.iter_mut().find(|(_, written)| written == value).unwrap();
                write.end = write.end.min(read.end);
            }
        }
    }

    pub fn check_reads(&self) {
        for (key, read, value, reader) in &self.reads {
            if self.failure_times.get(key).is_some_and(|time| *time <= read.end) {
                continue;
            }
            let mut writes = vec![(Duration::ZERO..Duration::ZERO, self.initial_value)];
            writes.extend(self.writes.get(key).into_iter().flatten().cloned());
            for (write, _) in &mut writes[1..] {
                if let Some((writer, end)) = self.own_ends.get(&(*key, write.start))
                    && writer == reader
                {
                    write.end = write.end.min(*end);
                }
            }
            let first_index =
                writes.iter().rposition(|(write, _)| write.end < read.start).unwrap_or(0);
            let candidates =
                writes[first_index..].iter().take_while(|(write, _)| write.start <= read.end);
            let candidates: Vec<_> = candidates.collect();
            assert!(
                candidates.iter().any(|(_, written)| written == value),
                "[stale answer] {key:?} was {value:?} during {read:?}, after the writes {candidates:?}"
            );
        }
    }
}
