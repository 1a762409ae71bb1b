//! The report in a few lines, for the terminal.

use super::{
    Report,
    expect::Verdict,
    faults::{FaultReport, LastingEffect},
    latency::Latency,
};
use crate::{check::Promise, workload::Kind};

const VIOLATIONS_SHOWN_EACH: usize = 3;
const THREADS_SHOWN: usize = 6;
const NODES_SHOWN: usize = 5;

pub(super) fn promise_name(promise: Promise) -> String {
    serde_json::to_string(&promise).expect("it is a plain name").replace('"', "")
}

impl FaultReport {
    pub(super) fn victims(&self) -> String {
        match &self.nodes[..] {
            [first, rest @ ..] if rest.len() >= NODES_SHOWN => format!("{first} and {} more", rest.len()),
            nodes => nodes.join(", "),
        }
    }

    pub(super) fn lasting_text(&self) -> Option<String> {
        let LastingEffect { p99_before, p99_from_5s, p99_ratio } = self.lasting.as_ref()?;
        Some(format!("{p99_from_5s:.0} ms, {p99_ratio:.2} times the {p99_before:.0} ms before"))
    }

    pub(super) fn recovery(&self) -> String {
        format!("{}{} ms", if self.became_normal { "" } else { "over " }, self.normal_after)
    }
}

impl Verdict {
    pub(super) fn found_text(&self) -> String {
        self.found.map_or("missing".into(), |found| found.to_string())
    }
}

impl Report {
    pub(super) fn verdict(&self) -> String {
        let unmet = self.expectations.iter().filter(|verdict| !verdict.met).count();
        match self.violation_counts.values().sum::<u64>() {
            0 if unmet == 0 => format!("passed: {} keys checked, and no promise broken", self.counts.keys_checked),
            0 => format!("FAILED: no promise broken, but {unmet} of the workload's expectations not met"),
            violations => format!("FAILED: {violations} violations, among {} keys", self.counts.keys_checked),
        }
    }

    fn costs(&self) -> Vec<String> {
        let kinds = self.processor.us_per_operation.iter().filter(|(_, us)| **us > 0.0);
        let kinds = kinds.map(|(kind, us)| format!("{kind}s {us:.1}"));
        let threads = self.processor.threads.iter().filter(|it| matches!(it.kind, Kind::Replica | Kind::Gateway));
        let threads = threads.map(|it| format!("{}s' {} {:.1}", it.kind, it.name, it.us_per_operation));
        let stages = self.stages.iter().map(|stage| format!("{} {:.2}", stage.name, stage.mean_ms));
        let lists = [
            ("processor µs an operation", Vec::from_iter(kinds)),
            ("  the servers' costliest threads", Vec::from_iter(threads.take(THREADS_SHOWN))),
            ("mean ms at each stage", Vec::from_iter(stages)),
        ];
        let lists = lists.into_iter().filter(|(_, items)| !items.is_empty());
        lists.map(|(title, items)| format!("{title}: {}", items.join(", "))).collect()
    }

    pub fn summary(&self) -> String {
        let waits = |name, it: Latency| format!("{name} p50 {:.1}, p99 {:.1} ms", it.p50, it.p99);
        let (transactions, jobs, counts) = (&self.transactions, &self.jobs, &self.counts);
        let worst = &self.worst_second_p99;
        let mut lines = Vec::new();
        if transactions.count > 0 {
            let (decided, applied) =
                (waits("decided", transactions.decided_ms), waits("applied", transactions.applied_ms));
            lines.push(format!(
                "transactions: {:.0}/s; {decided}, {:.1} in the worst second; {applied}",
                transactions.per_s, worst.decided
            ));
        }
        if jobs.count > 0 {
            let (saved, started) = (waits("saved", jobs.saved_ms), waits("started", jobs.started_ms));
            lines
                .push(format!("jobs: {:.0}/s; {saved}, {:.1} in the worst second; {started}", jobs.per_s, worst.saved));
        }
        lines.extend(self.backlog.as_ref().map(|backlog| {
            let decided = waits("meanwhile decided", backlog.decided_ms_while_draining);
            format!("a backlog of {} jobs drained at {:.0}/s; {decided}", backlog.jobs, backlog.drained_per_s)
        }));
        lines.push(format!(
            "{} unanswered, {} unforced aborts, {} leader changes, {} reconnects in {} attempts, {} messages fenced; {}",
            counts.unanswered,
            counts.unforced_aborts,
            self.leader_changes,
self.reconnects,
self.connection_attempts,
            self.fenced,
            waits("generator late", self.generator_late_ms)
        ));
        lines.extend(self.costs());
        lines.extend(self.host.lines());
        if let Some(busiest) = self.machines.iter().max_by(|a, b| a.busy_percent.total_cmp(&b.busy_percent)) {
            let error = self.machines.iter().map(|machine| machine.clock_error_ms).fold(0.0, f64::max);
            let (count, name, busy) = (self.machines.len(), &busiest.name, busiest.busy_percent);
            lines.push(format!("{count} machines; busiest {name}, at {busy}%; each clock right to {error:.2} ms"));
        }
        for fault in &self.faults {
            let FaultReport { action, at_s, longest_gap, p99_next_5s, .. } = fault;
            lines.push(format!(
                "{action} of {} at {at_s:.1} s: gap {longest_gap} ms, p99 {p99_next_5s:.0} ms, normal after {}",
                fault.victims(),
                fault.recovery()
            ));
            lines.extend(fault.at_replicas.as_ref().map(|gaps| {
                let once_elected = gaps.longest_commit_gap_once_elected.map(|ms| format!(", {ms} ms once elected"));
                format!("  at the replicas: gap {} ms{}", gaps.longest_commit_gap, once_elected.unwrap_or_default())
            }));
            lines.extend(fault.region.as_ref().map(|region| format!("  {region}")));
            lines.extend(fault.lasting_text().map(|text| format!("  p99 from 5 s in: {text}")));
        }
        for verdict in &self.expectations {
            let mark = if verdict.met { "met" } else { "NOT MET" };
            lines.push(format!("{mark}: {} is {} ({})", verdict.figure, verdict.found_text(), verdict.wanted));
        }
        for kind in self.violations.chunk_by(|a, b| a.promise == b.promise) {
            let promise = kind[0].promise;
            lines.push(format!("BROKEN {} times: {}", self.violation_counts[&promise], promise_name(promise)));
            lines.extend(kind.iter().take(VIOLATIONS_SHOWN_EACH).map(|it| format!("  {}: {}", it.key, it.detail)));
        }
        lines.push(self.verdict());
        lines.join("\n") + "\n"
    }
}
