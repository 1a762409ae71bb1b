//! The report as one page, which needs no script and no other file.

use super::{
    Report, Second,
    latency::Latency,
    plot::{self, Line, Scale, escape},
    summary::promise_name,
};
use crate::workload::Kind;

pub fn render(report: &Report) -> String {
    let (workload, cluster) = (&report.workload, &report.workload.cluster);
    let (name, style) = (escape(&workload.name), include_str!("style.css"));
    let shape = format!(
        "{} replicas, {} shards, {} workers and {} clients; {:.0} transactions and {:.0} jobs a second for {} s",
        cluster.replicas,
        cluster.shards,
        cluster.workers,
        cluster.clients,
        workload.transactions.rate,
        workload.jobs.rate,
        workload.duration_s
    );
    let sections = [
        ("Broken promises", violations(report)),
        ("Expectations", expectations(report)),
        ("The machine", report.host.lines().iter().map(|line| format!("<p>{line}</p>")).collect()),
        ("Answers a second", throughput(report)),
        ("Waits in ms, by when the work was due", waits(report)),
        ("What each replica said it was", plot::roles(report)),
        ("Faults", faults(report)),
        ("Waits in ms, over the whole run", percentiles(report)),
        ("Waits in ms, by stage inside the servers", stages(report)),
        ("Processor time, by thread", threads(report)),
        ("Counts", counts(report)),
        ("Resident memory in MiB", memory(report)),
        ("Replicas and gateways", servers(report)),
        ("Machines", machines(report)),
    ];
    let sections = sections.iter().filter(|(_, body)| !body.is_empty());
    let sections: String = sections.map(|(title, body)| format!("<h2>{title}</h2>\n{body}\n")).collect();
    let (mood, verdict) = (if report.passed { "good" } else { "bad" }, report.verdict());
    let as_run = escape(&workload.as_run());
    format!(
        r#"<!doctype html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">
<title>{name} · gavel-lab</title><style>{style}</style>
<h1>{name}</h1><p class="shape">{shape}</p><p class="verdict {mood}">{verdict}</p>
{sections}<details><summary>The workload as run</summary><pre>{as_run}</pre></details></html>
"#
    )
}

/// Empty if there are no rows.
fn table<const N: usize>(headings: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let row = |cells: [String; N]| format!("<tr>{}</tr>", cells.map(|it| format!("<td>{}</td>", escape(&it))).concat());
    let rows: String = rows.into_iter().map(row).collect();
    let headings = headings.map(|heading| format!("<th>{heading}</th>")).concat();
    if rows.is_empty() {
        rows
    } else {
        format!(r#"<div class="scroll"><table><tr>{headings}</tr>{rows}</table></div>"#)
    }
}

fn violations(report: &Report) -> String {
    let rows = report.violations.iter().map(|it| [promise_name(it.promise), it.key.clone(), it.detail.clone()]);
    table(["promise", "key", "what happened"], rows)
}

fn expectations(report: &Report) -> String {
    let verdict = |met| if met { "met" } else { "NOT MET" }.into();
    let rows =
        report.expectations.iter().map(|it| [it.figure.clone(), it.wanted.clone(), it.found_text(), verdict(it.met)]);
    table(["figure", "wanted", "found", ""], rows)
}

fn by_second(report: &Report, name: &str, value: impl Fn(&Second) -> Option<f64>) -> Line {
    let points = report.seconds.iter().map(|second| (f64::from(second.at_s) + 0.5, value(second)));
    Line { name: name.into(), points: points.collect() }
}

fn throughput(report: &Report) -> String {
    let lines = vec![
        by_second(report, "transactions decided", |it| {
            (report.transactions.count > 0).then_some(it.transactions.per_s)
        }),
        by_second(report, "jobs saved", |it| (report.jobs.count > 0).then_some(it.jobs.per_s)),
    ];
    plot::lines(report, Scale::Linear, lines)
}

fn waits(report: &Report) -> String {
    let measured = |ms: f64| (ms > 0.0).then_some(ms);
    let lines = vec![
        by_second(report, "decided, p99", |it| measured(it.transactions.decided_ms.p99)),
        by_second(report, "job saved, p99", |it| measured(it.jobs.saved_ms.p99)),
        by_second(report, "job started, p99", |it| measured(it.jobs.started_ms.p99)),
        by_second(report, "applied, p99", |it| measured(it.transactions.applied_ms.p99)),
        by_second(report, "decided, p50", |it| measured(it.transactions.decided_ms.p50)),
    ];
    plot::lines(report, Scale::Logarithmic, lines)
}

fn memory(report: &Report) -> String {
    let line = |replica| {
        let samples = report
            .samples
            .iter()
            .filter(|(at_s, sample)| sample.replica == replica && (0.0..=report.workload.duration_s).contains(at_s));
        let points = samples.map(|(at_s, sample)| (*at_s, (sample.rss_mib > 0.0).then_some(sample.rss_mib)));
        Line { name: Kind::Replica.name(replica), points: points.collect() }
    };
    plot::lines(report, Scale::Linear, (0..report.replicas.len() as u32).map(line).collect())
}

fn faults(report: &Report) -> String {
    let rows = report.faults.iter().map(|fault| {
        [
            format!("{:.1}\u{a0}s", fault.at_s),
            format!("{} of {}, for {:.1} s", fault.action, fault.victims(), fault.for_s),
            format!("{}\u{a0}ms", fault.longest_gap),
            format!("{:.0}\u{a0}ms", fault.p99_next_5s),
            fault.lasting_text().unwrap_or_default(),
            fault.recovery().replace(' ', "\u{a0}"),
            fault.evidence[..fault.evidence.len().min(10)].join("; "),
        ]
    });
    table(
        ["at", "fault", "longest gap", "p99, next 5 s", "p99, from 5 s in", "normal after", "how we know that it bit"],
        rows,
    )
}

fn percentiles(report: &Report) -> String {
    let waits = [
        ("transaction decided", report.transactions.decided_ms),
        ("transaction applied", report.transactions.applied_ms),
        ("job saved", report.jobs.saved_ms),
        ("job started", report.jobs.started_ms),
        ("the generator's own lateness", report.generator_late_ms),
    ];
    let rows = waits.into_iter().filter(|(_, it)| *it != Latency::default()).map(|(name, it)| {
        let [p50, p90, p99, p999, max] = [it.p50, it.p90, it.p99, it.p999, it.max].map(|ms| format!("{ms:.1}"));
        [name.into(), p50, p90, p99, p999, max]
    });
    table(["", "p50", "p90", "p99", "p99.9", "max"], rows)
}

fn stages(report: &Report) -> String {
    let rows = report
        .stages
        .iter()
        .map(|it| [it.name.clone(), it.count.to_string(), format!("{:.2}", it.mean_ms), it.p99_within_ms.to_string()]);
    table(["", "count", "mean", "p99, at most"], rows)
}

fn threads(report: &Report) -> String {
    let rows = report.processor.threads.iter().map(|it| {
        let [each, busy, queued] =
            [it.us_per_operation, it.busiest_percent, it.busiest_queued_percent].map(|it| it.to_string());
        [format!("{}s' {}", it.kind, it.name), it.count.to_string(), each, busy, queued]
    });
    table(["", "threads", "µs an operation", "the busiest ran, %", "and waited for a core, %"], rows)
}

fn counts(report: &Report) -> String {
    let counts = &report.counts;
    let tiles = [
        ("keys checked", counts.keys_checked),
        ("unanswered", counts.unanswered),
        ("aborts", counts.aborts),
        ("unforced aborts", counts.unforced_aborts),
        ("repeats", counts.repeats + counts.changed_repeats),
        ("status reads", counts.status_reads),
        ("leader changes", report.leader_changes as u64),
        ("reconnects", report.reconnects as u64),
        ("tries refused", report.refusals),
        ("errors to callers", report.errors.count as u64),
        ("messages fenced", report.fenced as u64),
        ("operations truncated", report.truncated_operations),
        ("in doubt, then absent", counts.absent),
        ("refused without majority", counts.refusals_without_majority),
        ("jobs moved on", counts.jobs_moved),
    ];
    let tiles = tiles.map(|(name, count)| format!("<div><b>{count}</b><small>{name}</small></div>"));
    format!(r#"<div class="counts">{}</div>"#, tiles.concat())
}

fn servers(report: &Report) -> String {
    let rows =
        report.replicas.iter().chain(&report.gateways).map(|it| {
            [it.name.clone(), format!("{:.1}", it.cpu_s), it.peak_rss_mib.to_string(), it.disk_mib.to_string()]
        });
    table(["", "CPU seconds", "peak memory, MiB", "disk at the end, MiB"], rows)
}

fn machines(report: &Report) -> String {
    let rows = report.machines.iter().map(|it| {
        let [offset, drift, error] =
            [it.clock_offset_ms, it.clock_drift_ms, it.clock_error_ms].map(|ms| format!("{ms:.2}"));
        [it.name.clone(), it.busy_percent.to_string(), it.stolen_percent.to_string(), offset, drift, error]
    });
    table(["", "busy, %", "stolen, %", "clock offset, ms", "drift, ms", "error after correction, ms"], rows)
}
