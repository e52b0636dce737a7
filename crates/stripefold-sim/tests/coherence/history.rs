//! The values that a read may return.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::ops::Range;
use std::time::Duration;

/// Registers with one writer at a time.
pub struct History<K, V> {
    /// Each write with its time span. It ends at the latest when every later read must see it.
    writes: BTreeMap<K, Vec<(Range<Duration>, V)>>,
    reads: Vec<(K, Range<Duration>, V)>,
}

impl<K: Ord + Debug, V: Copy + PartialEq + Debug> History<K, V> {
    pub fn new() -> Self {
        Self { writes: BTreeMap::new(), reads: Vec::new() }
    }

    pub fn record_write(&mut self, key: K, span: Range<Duration>, value: V) {
        self.writes.entry(key).or_default().push((span, value));
    }

    pub fn record_read(&mut self, key: K, span: Range<Duration>, value: V) {
        self.reads.push((key, span, value));
    }

    /// Ends the writes of the values that `is_selected` accepts with the first read that returned them.
    pub fn end_writes_at_first_read(&mut self, is_selected: impl Fn(V) -> bool) {
        for (key, read, value) in self.reads.iter().filter(|(_, _, value)| is_selected(*value)) {
            let writes = self.writes.get_mut(key).unwrap();
            if writes.iter().filter(|(_, written)| written == value).count() == 1 {
                let (write, _) = writes.iter_mut().find(|(_, written)| written == value).unwrap();
                write.end = write.end.min(read.end);
            }
        }
    }

    pub fn check_reads(&self) {
        for (key, read, value) in &self.reads {
            let writes = &self.writes[key];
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
