//! What one operation costs the processes of a cluster on this machine.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result};
use procfs::process::Process;
use serde::{Deserialize, Serialize};

/// Work that an operation leaves behind for this long, such as its RELEASE, counts as its cost.
pub(crate) const SETTLE_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct MeasuredProcess {
    /// The name under which its costs are summed, such as `metadata`.
    pub tier: String,
    pub pid: i32,
}

/// The counters of all processes at one time.
pub(crate) struct Sample {
    processes: Vec<ProcessSample>,
    packet_count: u64,
}

struct ProcessSample {
    tier: String,
    user_ticks: u64,
    system_ticks: u64,
    /// By thread id. Linux has no total that includes threads that have exited.
    switch_counts: BTreeMap<i32, u64>,
}

/// Per operation, including the idle work of the same time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Costs {
    pub tiers: BTreeMap<String, TierCosts>,
    /// The TCP segments of the cluster's whole network namespace.
    pub packets: f64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TierCosts {
    pub user_microseconds: f64,
    pub system_microseconds: f64,
    pub context_switches: f64,
}

impl ProcessSample {
    fn read(process: &MeasuredProcess) -> Result<Self> {
        let directory = Process::new(process.pid)?;
        let statistics = directory.stat()?;
        let threads = directory.tasks()?.flatten().filter_map(|thread| {
            let status = thread.status().ok()?;
            Some((thread.tid, status.voluntary_ctxt_switches? + status.nonvoluntary_ctxt_switches?))
        });
        Ok(Self {
            tier: process.tier.clone(),
            user_ticks: statistics.utime,
            system_ticks: statistics.stime,
            switch_counts: threads.collect(),
        })
    }

    fn count_switches_since(&self, earlier: &Self) -> u64 {
        let count_thread = |(id, count): (&i32, &u64)| {
            count.saturating_sub(earlier.switch_counts.get(id).copied().unwrap_or(0))
        };
        self.switch_counts.iter().map(count_thread).sum()
    }
}

/// The parser of `procfs` 0.18 fails on the counters of newer kernels.
fn read_sent_segment_count(pid: i32) -> Result<u64> {
    let path = format!("/proc/{pid}/net/snmp");
    let text = std::fs::read_to_string(&path).with_context(|| format!("cannot read {path}"))?;
    let mut rows = text.lines().filter(|line| line.starts_with("Tcp:")).map(str::split_whitespace);
    let mut columns = rows.next().into_iter().flatten().zip(rows.next().into_iter().flatten());
    let count =
        columns.find(|(name, _)| *name == "OutSegs").and_then(|(_, text)| text.parse().ok());
    count.with_context(|| format!("{path} has no count of TCP segments"))
}

impl Sample {
    /// Returns `None` if `processes` is empty.
    pub fn read(processes: &[MeasuredProcess]) -> Result<Option<Self>> {
        let Some(first) = processes.first() else { return Ok(None) };
        let read_process = |process: &MeasuredProcess| {
            let MeasuredProcess { tier, pid } = process;
            ProcessSample::read(process)
                .with_context(|| format!("cannot read the counters of {tier} process {pid}"))
        };
        let processes = processes.iter().map(read_process).collect::<Result<_>>()?;
        Ok(Some(Self { processes, packet_count: read_sent_segment_count(first.pid)? }))
    }

    /// `earlier` has the same processes.
    pub fn compute_costs(&self, earlier: &Self, operation_count: u64) -> Costs {
        let divide = |count: u64| count as f64 / operation_count.max(1) as f64;
        let tick_microseconds = 1e6 / procfs::ticks_per_second() as f64;
        let mut tiers = BTreeMap::<_, TierCosts>::new();
        for (end, start) in self.processes.iter().zip(&earlier.processes) {
            let costs = tiers.entry(end.tier.clone()).or_default();
            costs.user_microseconds +=
                divide(end.user_ticks - start.user_ticks) * tick_microseconds;
            costs.system_microseconds +=
                divide(end.system_ticks - start.system_ticks) * tick_microseconds;
            costs.context_switches += divide(end.count_switches_since(start));
        }
        Costs { tiers, packets: divide(self.packet_count - earlier.packet_count) }
    }
}

/// A table below the row of its phase.
impl fmt::Display for Costs {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sum = |get_value: fn(&TierCosts) -> f64| self.tiers.values().map(get_value).sum();
        let total = TierCosts {
            user_microseconds: sum(|costs| costs.user_microseconds),
            system_microseconds: sum(|costs| costs.system_microseconds),
            context_switches: sum(|costs| costs.context_switches),
        };
        write!(formatter, "  per operation   CPU us   user us  system us  switches  packets")?;
        let rows = self.tiers.iter().map(|(tier, costs)| (tier.as_str(), *costs));
        for (tier, costs) in rows.chain([("total", total)]) {
            let TierCosts { user_microseconds: user, system_microseconds: system, .. } = costs;
            let (cpu, switches) = (user + system, costs.context_switches);
            write!(
                formatter,
                "\n  {tier:<13} {cpu:>8.0} {user:>9.0} {system:>10.0} {switches:>9.1}"
            )?;
        }
        write!(formatter, " {:>8.1}", self.packets)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_sample(ticks: u64, threads: &[(i32, u64)], packet_count: u64) -> Sample {
        let create_process = |tier: &str| ProcessSample {
            tier: tier.to_owned(),
            user_ticks: ticks,
            system_ticks: 3 * ticks,
            switch_counts: threads.iter().copied().collect(),
        };
        Sample { processes: ["mount", "storage", "mount"].map(create_process).into(), packet_count }
    }

    #[test]
    fn costs_are_summed_by_tier_although_threads_start_and_exit() {
        let start = create_sample(7, &[(1, 100), (2, 900)], 50);
        let end = create_sample(7 + procfs::ticks_per_second(), &[(1, 130), (3, 10)], 80);
        let costs = end.compute_costs(&start, 10);
        let TierCosts { user_microseconds, system_microseconds, context_switches } =
            costs.tiers["mount"];
        assert_eq!([user_microseconds, system_microseconds, context_switches], [2e5, 6e5, 8.0]);
        assert_eq!((costs.tiers["storage"].context_switches, costs.packets), (4.0, 3.0));
    }
}
