//! Sums the production counters over all processes, to show which paths a search has reached.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use metrics::{Counter, Gauge, Histogram, Key, KeyName, Metadata, Recorder, SharedString, Unit};
use parking_lot::Mutex;

#[derive(Clone, Default)]
pub struct CounterTotals(Arc<Mutex<BTreeMap<String, Arc<AtomicU64>>>>);

impl CounterTotals {
    pub fn get_total(&self, name: &str) -> u64 {
        self.0.lock().get(name).map_or(0, |total| total.load(Relaxed))
    }

    pub fn print_totals(&self) {
        for (name, total) in self.0.lock().iter() {
            println!("{:>14} {name}", total.load(Relaxed));
        }
    }
}

impl Recorder for CounterTotals {
    fn describe_counter(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_gauge(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_histogram(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn register_counter(&self, key: &Key, _: &Metadata<'_>) -> Counter {
        let labels = key.labels().map(|label| label.value());
        let name = [key.name()].into_iter().chain(labels).collect::<Vec<_>>().join(" ");
        Counter::from_arc(self.0.lock().entry(name).or_default().clone())
    }

    fn register_gauge(&self, _: &Key, _: &Metadata<'_>) -> Gauge {
        Gauge::noop()
    }

    fn register_histogram(&self, _: &Key, _: &Metadata<'_>) -> Histogram {
        Histogram::noop()
    }
}
