//! The merged records, and the order of their operations.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};

use crate::record::{Entry, Operation, OperationId, Outage, Outcome};

#[derive(Debug)]
pub struct Event {
    pub id: OperationId,
    pub operation: Operation,
    /// `None` if the record ends first.
    pub outcome: Option<Outcome>,
    pub start: u64,
    /// Without an outcome, the last time in the record.
    pub end: u64,
    pub record_index: usize,
}

#[derive(Default)]
pub struct History {
    pub events: BTreeMap<OperationId, Event>,
    pub outages: Vec<Outage>,
    pub faults: Vec<(u64, String)>,
    pub clock_uncertainty: u64,
    pub read_back_index: usize,
    /// Per reader and writer: the reader's sequence numbers at which it first saw a later write,
    /// each with the sequence number of that write.
    observations: BTreeMap<(u32, u32), Vec<(u32, u32)>>,
}

impl History {
    pub fn merge_records(records: Vec<Vec<Entry>>, clock_uncertainty: u64) -> Result<Self> {
        let mut history = Self { clock_uncertainty, ..Self::default() };
        let mut read_back = None;
        for (record_index, entries) in records.into_iter().enumerate() {
            let (mut pending, mut last_time) = (BTreeMap::new(), 0);
            for entry in entries {
                match entry {
                    Entry::Begin(id, start, operation) => {
                        last_time = last_time.max(start);
                        pending.insert(
                            id,
                            Event { id, operation, outcome: None, start, end: start, record_index },
                        );
                    }
                    Entry::End(id, end, outcome) => {
                        let event = pending
                            .remove(&id)
                            .with_context(|| format!("{id:?} has no Begin entry"))?;
                        last_time = last_time.max(end);
                        history.insert_event(Event { outcome: Some(outcome), end, ..event })?;
                    }
                    Entry::Finish(time) => last_time = last_time.max(time),
                    Entry::ReadBack(start) => read_back = Some((record_index, start)),
                    Entry::Outage(outage) => history.outages.push(outage),
                    Entry::Fault(time, description) => history.faults.push((time, description)),
                }
            }
            pending
                .into_values()
                .try_for_each(|event| history.insert_event(Event { end: last_time, ..event }))?;
        }
        let (index, start) = read_back.context("no record is a complete read-back")?;
        history.read_back_index = index;
        let is_ordered = |event: &Event| {
            event.record_index == index || event.end <= start.saturating_add(clock_uncertainty)
        };
        ensure!(
            history.events.values().all(is_ordered),
            "the read-back began before the last recorder ended"
        );
        history.faults.sort();
        history.collect_observations();
        Ok(history)
    }

    fn insert_event(&mut self, event: Event) -> Result<()> {
        let id = event.id;
        ensure!(self.events.insert(id, event).is_none(), "two records contain {id:?}");
        Ok(())
    }

    fn collect_observations(&mut self) {
        for event in self.events.values() {
            let Some(
                Outcome::Content { writes, .. }
                | Outcome::LinkedContent { writes, .. }
                | Outcome::Log(writes),
            ) = &event.outcome
            else {
                continue;
            };
            for write in writes {
                let observations = self.observations.entry((event.id.0, write.0)).or_default();
                if observations.last().is_none_or(|(_, sequence)| *sequence < write.1) {
                    observations.push((event.id.1, write.1));
                }
            }
        }
    }

    pub fn is_read_back(&self, event: &Event) -> bool {
        event.record_index == self.read_back_index
    }

    /// True if `first` certainly ended before `second` began. Among the operations of one worker,
    /// those for which this holds are a prefix.
    pub fn is_before(&self, first: &Event, second: &Event) -> bool {
        if first.id.0 == second.id.0 {
            return first.id < second.id;
        }
        if self.is_read_back(first) != self.is_read_back(second) {
            return self.is_read_back(second);
        }
        let is_same_clock = first.record_index == second.record_index;
        let margin = if is_same_clock { 0 } else { self.clock_uncertainty };
        if first.outcome.is_some() && first.end.saturating_add(margin) < second.start {
            return true;
        }
        // The worker of `second` had already read what the worker of `first` wrote afterwards.
        self.observations.get(&(second.id.0, first.id.0)).is_some_and(|observations| {
            let count = observations.partition_point(|(sequence, _)| *sequence < second.id.1);
            observations[..count].last().is_some_and(|(_, sequence)| *sequence > first.id.1)
        })
    }

    /// Groups the events for which `get_key` gives a key, in the order of their ids.
    pub fn group_events<K: Ord>(
        &self,
        get_key: impl Fn(Operation) -> Option<K>,
    ) -> BTreeMap<K, Vec<&Event>> {
        let mut groups = BTreeMap::<K, Vec<&Event>>::new();
        for event in self.events.values() {
            if let Some(key) = get_key(event.operation) {
                groups.entry(key).or_default().push(event);
            }
        }
        groups
    }
}

impl Event {
    pub fn is_done(&self) -> bool {
        self.outcome == Some(Outcome::Done)
    }

    pub fn has_unknown_effect(&self) -> bool {
        matches!(self.outcome, None | Some(Outcome::Failed { .. }))
    }

    pub fn get_duration(&self) -> u64 {
        self.end.saturating_sub(self.start)
    }
}
