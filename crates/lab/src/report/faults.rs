//! What each fault cost, and what it found in its way.

use std::ops::Range;

use serde::Serialize;

use super::{
    Figures,
    latency::{Latency, due_in},
    region::RegionReport,
};
use crate::{
    check::Timing,
    clock::{self, Micros},
    history::Injected,
    workload::{Action, Kind, Node},
};

pub(super) const AFTERMATH_MS: u32 = 5_000;
/// What was due this shortly before a fault may have been caught by it.
const IN_FLIGHT_MS: u32 = 500;
const NORMAL_P99_MS: f64 = 50.0;
pub(super) const SLICE_MS: u32 = 100;

/// `docs/internals/lab-reports.md` defines each figure.
#[derive(Serialize)]
pub struct FaultReport {
    #[serde(rename = "do")]
    pub action: Action,
    pub name: Option<String>,
    pub nodes: Vec<String>,
    pub at_s: f64,
    pub for_s: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cut_short_s: Option<f64>,
    pub longest_gap: u32,
    pub longest_gap_once_resumed: u32,
    #[serde(flatten)]
    pub at_replicas: Option<CommitGaps>,
    pub p99_next_5s: f64,
    pub decided_ms_next_5s: Latency,
    pub p99_by_100ms: Vec<u32>,
    #[serde(flatten)]
    pub lasting: Option<LastingEffect>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub region: Option<RegionReport>,
    pub slowest_error: u32,
    pub normal_after: u32,
    pub became_normal: bool,
    pub evidence: Vec<String>,

    pub undelivered_decisions: u64,
    pub acknowledged_meanwhile: usize,
    pub stale_messages_afterwards: usize,
    pub orphans_on_disk: u64,
    pub clients_waiting: usize,
    pub reconnects: usize,
    pub connection_attempts: usize,
    pub led_afterwards: bool,
    pub serving_after: Option<u32>,
}

/// The gaps as the replicas tell them, which leaves out the time that answers wait for the clients to read them.
#[derive(Debug, PartialEq, Serialize)]
pub struct CommitGaps {
    pub longest_commit_gap: u32,
    pub longest_commit_gap_once_elected: Option<u32>,
}

/// What a fault still costs once the cluster has had 5 s to adapt to it.
#[derive(Serialize)]
pub struct LastingEffect {
    pub p99_before: f64,
    pub p99_from_5s: f64,
    pub p99_ratio: f64,
}

impl FaultReport {
    pub(super) fn new(figures: &Figures, number: usize, fault: &Injected) -> Self {
        let (workload, tally, survey) = (figures.workload, figures.tally, figures.survey);
        let (began, lifted) = (figures.ms(fault.began), figures.ms(fault.lifted));
        let watched = began..(lifted + AFTERMATH_MS).min(figures.measured.end).max(began);
        let acknowledgements = &figures.acknowledgements_ms;
        let resumed = resumed([&tally.decided, &tally.saved], figures.ms(fault.bitten));
        let normal_after = normal_after(figures, &watched);
        let in_force = figures.ms(fault.bitten)..figures.ms(fault.lifting);
        let wholly_within = |series| {
            due_in(series, &in_force).iter().filter(|it| it.done_ms().is_some_and(|ms| ms < in_force.end)).count()
        };
        let is_during = |at: &&Micros| (fault.began..=fault.bitten).contains(*at) && fault.hits_a(Kind::Client);
        let mut leaders = figures.observations.samples.iter().filter(|it| it.leads() && it.at > fault.lifted);
        let epoch_then = survey.epochs.iter().filter(|(_, at)| **at <= fault.lifted).map(|(&epoch, _)| epoch).max();
        Self {
            action: fault.action,
            name: fault.name.clone(),
            nodes: fault.nodes.iter().flat_map(|node| node.victims(workload)).collect(),
            at_s: figures.seconds(fault.began),
            for_s: clock::to_seconds(fault.lifted - fault.began),
            cut_short_s: fault.cut_short.map(clock::to_seconds),
            longest_gap: longest_gap(acknowledgements, &watched),
            longest_gap_once_resumed: longest_gap(acknowledgements, &(resumed.unwrap_or(began)..watched.end)),
            at_replicas: commit_gaps(&figures.commits, &watched),
            p99_next_5s: worst_p99(figures, &(began..began + AFTERMATH_MS)),
            decided_ms_next_5s: Latency::of(&tally.decided, &(began..began + AFTERMATH_MS)),
            p99_by_100ms: p99_by_slice(figures, began..began + AFTERMATH_MS),
            lasting: lasting_effect(figures, fault),
            region: RegionReport::new(figures, number, fault),
            slowest_error: slowest_error(figures, fault),
            normal_after: normal_after.unwrap_or(watched.end - began),
            became_normal: normal_after.is_some(),
            evidence: fault.evidence.clone(),
            undelivered_decisions: tally.undelivered.get(&number).copied().unwrap_or_default(),
            acknowledged_meanwhile: wholly_within(&tally.decided) + wholly_within(&tally.saved),
            stale_messages_afterwards: survey.stale_messages.iter().filter(|&&at| at >= fault.lifting).count(),
            orphans_on_disk: tally.orphans.get(&number).copied().unwrap_or_default(),
            clients_waiting: survey.interruptions.iter().filter(is_during).count(),
            reconnects: figures.count_within(&survey.streams_adopted, &watched),
            connection_attempts: figures.count_within(&survey.streams_attempted, &watched),
            led_afterwards: leaders
                .any(|it| fault.hits(Node::replica(it.replica)) && it.epoch > epoch_then.unwrap_or_default().into()),
            serving_after: serving_after(figures, fault),
        }
    }
}

pub fn longest_gap(acknowledgements_ms: &[u32], span: &Range<u32>) -> u32 {
    let within = acknowledgements_ms.iter().copied().filter(|ms| span.contains(ms));
    let edges: Vec<_> = [span.start].into_iter().chain(within).chain([span.end.max(span.start)]).collect();
    edges.windows(2).map(|edges| edges[1] - edges[0]).max().unwrap_or_default()
}

/// The first acknowledgement of what was due once the fault had bitten. An earlier call's may be an old one, read late.
fn resumed(acknowledged: [&[Timing]; 2], bitten_ms: u32) -> Option<u32> {
    let afterwards = acknowledged.into_iter().flat_map(|series| due_in(series, &(bitten_ms..u32::MAX)));
    afterwards.filter_map(|timing| timing.done_ms()).min()
}

/// Takes the millisecond and the epoch of each commit.
fn commit_gaps(commits: &[(u32, u64)], watched: &Range<u32>) -> Option<CommitGaps> {
    let &(_, old_epoch) = commits.iter().rfind(|(ms, _)| *ms < watched.start)?;
    let elected = commits.iter().find(|(ms, epoch)| watched.contains(ms) && *epoch > old_epoch);
    let commits_ms = Vec::from_iter(commits.iter().map(|&(ms, _)| ms));
    Some(CommitGaps {
        longest_commit_gap: longest_gap(&commits_ms, watched),
        longest_commit_gap_once_elected: elected.map(|&(ms, _)| longest_gap(&commits_ms, &(ms..watched.end))),
    })
}

pub(super) fn worst_p99(figures: &Figures, span: &Range<u32>) -> f64 {
    figures.waits().map(|series| Latency::of(series, span).p99).into_iter().fold(0.0, f64::max)
}

fn p99_by_slice(figures: &Figures, span: Range<u32>) -> Vec<u32> {
    span.step_by(SLICE_MS as usize).map(|from| worst_p99(figures, &(from..from + SLICE_MS)).ceil() as u32).collect()
}

/// The baseline is from before the run's first fault. Just before a later one, the backlog of another may inflate it.
fn lasting_effect(figures: &Figures, fault: &Injected) -> Option<LastingEffect> {
    let first_began = figures.observations.faults.iter().map(|fault| figures.ms(fault.began)).min()?;
    let p99_before = worst_p99(figures, &(figures.measured.start..first_began.saturating_sub(IN_FLIGHT_MS)));
    let p99_from_5s = worst_p99(figures, &(figures.ms(fault.began) + AFTERMATH_MS..figures.ms(fault.lifting)));
    let both_were_measured = p99_before > 0.0 && p99_from_5s > 0.0;
    // Rounded up, so that rounding never meets a limit.
    let p99_ratio = (100.0 * p99_from_5s / p99_before).ceil() / 100.0;
    both_were_measured.then_some(LastingEffect { p99_before, p99_from_5s, p99_ratio })
}

/// The longest that a probe which was sent during the fault waited, and then was not saved.
fn slowest_error(figures: &Figures, fault: &Injected) -> u32 {
    let during = figures.tally.probes.iter().filter(|probe| (fault.bitten..fault.lifting).contains(&probe.sent));
    let failed = during.filter(|probe| !probe.answer.is_saved());
    failed.map(|probe| figures.ms(probe.returned) - figures.ms(probe.sent)).max().unwrap_or_default()
}

/// Finds the first slice that is normal and starts a normal second. What fell due before that is the backlog.
fn normal_after(figures: &Figures, watched: &Range<u32>) -> Option<u32> {
    let is_normal =
        |from: u32| [SLICE_MS, 1000].iter().all(|ms| worst_p99(figures, &(from..from + ms)) < NORMAL_P99_MS);
    let normal_from = watched.clone().step_by(SLICE_MS as usize).find(|&from| is_normal(from))?;
    let backlog = figures.waits().into_iter().flat_map(|series| due_in(series, &(watched.start..normal_from)));
    let cleared = backlog.map(|timing| timing.done_ms()).try_fold(normal_from, |latest, done| Some(latest.max(done?)));
    Some(cleared? - watched.start)
}

/// From the end of the fault until the last of its victims has saved a probe, for which it must have caught up.
fn serving_after(figures: &Figures, fault: &Injected) -> Option<u32> {
    let served = |node: &Node| {
        let probes = figures.tally.probes.iter().filter(|probe| probe.node == *node);
        probes.filter(|probe| probe.sent >= fault.lifting && probe.answer.is_saved()).map(|probe| probe.returned).min()
    };
    let last = fault.nodes.iter().map(served).try_fold(fault.lifting, |last, at| Some(last.max(at?)))?;
    Some(figures.ms(last) - figures.ms(fault.lifting))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_answer_that_is_read_late_does_not_show_that_service_has_resumed() {
        let timing = |due_ms, took_ms: u32| Timing { due_ms, took_us: took_ms * 1000 };
        let (decided, saved) = ([timing(90, 95), timing(101, 299)], [timing(120, 260), timing(130, 400)]);
        assert_eq!(resumed([&decided, &saved], 100), Some(380));
    }

    #[test]
    fn a_commit_of_the_old_leader_that_is_heard_of_late_does_not_end_the_election() {
        let commits = [(90, 1), (180, 1), (400, 2), (430, 2), (550, 2)];
        let gaps = |longest_commit_gap, longest_commit_gap_once_elected| {
            Some(CommitGaps { longest_commit_gap, longest_commit_gap_once_elected })
        };
        assert_eq!(commit_gaps(&commits, &(100..600)), gaps(220, Some(120)));
        assert_eq!(commit_gaps(&commits, &(100..300)), gaps(120, None));
        assert_eq!(commit_gaps(&[], &(100..600)), None);
    }
}
