//! With a majority, service resumes within five seconds.
//!
//! Here too doubts go to the cluster: a fault counts from before it could have bitten until it is fully undone, and a
//! replica that has lost its disk or its witness counts again only once it has been seen to save a write.

use std::ops::Range;

use super::{
    Court, Promise, Tally,
    group::{Set, is_majority, members, victims},
    majority::Scene,
};
use crate::{
    clock::{self, MILLISECOND, Micros, SECOND},
    history::Injected,
    workload::{Action, ConnectTo, Kind, Node, Workload},
};

const RESUME_WITHIN: Micros = 5 * SECOND;

pub fn check(court: &Court, tally: &mut Tally) {
    let moment = |ms: u32| court.began + Micros::from(ms) * MILLISECOND;
    let acknowledgements = tally.acknowledgements_ms().into_iter().map(moment);
    let edges: Vec<_> = [court.began].into_iter().chain(acknowledgements).chain([court.drained_by]).collect();
    let owed = periods_of_service_owed(court, tally);
    for silence in edges.windows(2).filter(|edges| edges[1] - edges[0] > RESUME_WITHIN) {
        for period in &owed {
            // The clock starts with the first operation that was due in the silence, or was still waiting.
            let (from, to) = (silence[0].max(period.start), silence[1].min(period.end));
            let first_due = [&tally.decided, &tally.saved].map(|series| {
                series.get(series.partition_point(|timing| moment(timing.due_ms) <= silence[0])).map(|it| it.due_ms)
            });
            let Some(first_due) = first_due.into_iter().flatten().min() else { continue };
            let from = from.max(moment(first_due));
            if to.saturating_sub(from) > RESUME_WITHIN + court.slack {
                let at = clock::to_seconds(from - court.began) - court.script.workload.warmup_s;
                let detail = format!("from {at:.3} s, nothing was acknowledged for {} s", clock::to_seconds(to - from));
                tally.violate(Promise::ServiceResumes, "(all)", detail);
            }
        }
    }
    check_probes(court, &owed, Kind::Replica, tally);
    check_probes(court, &owed, Kind::Gateway, tally);
}

/// The same for the probes, which go on even when the load has stopped or its clients do not retry.
fn check_probes(court: &Court, owed: &[Range<Micros>], kind: Kind, tally: &mut Tally) {
    let mut failures = Vec::new();
    for period in owed {
        let probes: Vec<_> =
            tally.probes.iter().filter(|probe| probe.node.kind == kind && period.contains(&probe.sent)).collect();
        let failing = probes.split(|probe| probe.answer.is_saved() && probe.returned - probe.sent < RESUME_WITHIN);
        failures.extend(failing.filter_map(|run| Some(run.first()?.sent..run.last()?.sent)));
    }
    for failure in failures.into_iter().filter(|span| span.end - span.start > RESUME_WITHIN + court.slack) {
        let at = clock::to_seconds(failure.start - court.began) - court.script.workload.warmup_s;
        let detail = format!(
            "from {at:.3} s, every {kind} failed every probe for {} s",
            clock::to_seconds(failure.end - failure.start)
        );
        tally.violate(Promise::ServiceResumes, "(probes)", detail);
    }
}

fn periods_of_service_owed(court: &Court, tally: &Tally) -> Vec<Range<Micros>> {
    let faults = &court.observations.faults;
    let doubts = unconfirmed_periods(faults, tally);
    let edges = faults.iter().flat_map(|fault| [fault.began, fault.lifted]).chain(doubts.iter().map(|(_, it)| it.end));
    let mut edges: Vec<_> = edges.chain([court.began, Micros::MAX]).collect();
    edges.sort_unstable();
    let mut periods: Vec<Range<Micros>> = Vec::new();
    for stretch in edges.windows(2).filter(|edges| edges[0] < edges[1]) {
        let in_force: Vec<_> =
            faults.iter().filter(|fault| (fault.began..fault.lifted).contains(&stretch[0])).collect();
        let unconfirmed =
            doubts.iter().filter(|(_, span)| span.contains(&stretch[0])).fold(0, |set, (one, _)| set | one);
        if is_service_owed(court, stretch[0], &in_force, unconfirmed) {
            match periods.last_mut() {
                Some(last) if last.end == stretch[0] => last.end = stretch[1],
                _ => periods.push(stretch[0]..stretch[1]),
            }
        }
    }
    periods
}

/// From each restart of a replica whose disk or witness has ever been tampered with, until it next saves a probe.
fn unconfirmed_periods(faults: &[Injected], tally: &Tally) -> Vec<(Set, Range<Micros>)> {
    let (mut tampered, mut periods) = (0, Vec::new());
    for fault in faults {
        if fault.reboot || matches!(fault.action, Action::Wipe | Action::OldDisk | Action::Corrupt | Action::FullDisk) {
            tampered |= victims(fault);
        }
        let restarts = fault.action.restarts() || fault.action == Action::FullDisk;
        for replica in members(victims(fault) & tampered).filter(|_| restarts) {
            let later = tally
                .probes
                .iter()
                .filter(|probe| probe.node == Node::replica(replica as u32) && probe.sent > fault.lifted);
            let confirmed = later.filter(|probe| probe.answer.is_saved()).map(|probe| probe.returned).next();
            periods.push((1 << replica, fault.began..confirmed.unwrap_or(Micros::MAX)));
        }
    }
    periods
}

/// Callers that were given only gateways have no other way to the replicas.
fn every_gateway_is_out(workload: &Workload, in_force: &[&Injected]) -> bool {
    let only_slows = |action| matches!(action, Action::Lossy | Action::SlowCpu | Action::SlowLink);
    let is_out = |index| {
        let gateway = Node { kind: Kind::Gateway, index };
        in_force.iter().any(|fault| fault.hits(gateway) && !only_slows(fault.action))
    };
    let gateways = workload.processes(Kind::Gateway);
    gateways > 0 && (0..gateways).all(is_out)
}

fn is_service_owed(court: &Court, now: Micros, in_force: &[&Injected], unconfirmed: Set) -> bool {
    let workload = &court.script.workload;
    // Transactions alone can all be held up by their shards, through no fault of the replicas'.
    if workload.jobs.rate == 0.0 && in_force.iter().any(|fault| fault.hits_a(Kind::Shard)) {
        return false;
    }
    if every_gateway_is_out(workload, in_force) {
        return false;
    }
    let scene = Scene::new(&court.group, now, in_force.iter().copied());
    if workload.cluster.connect_to == ConnectTo::Leader && in_force.iter().any(|fault| fault.action == Action::Strand) {
        return false;
    }
    let works_together = |group: Set| {
        group & (scene.stalled | scene.full) == 0
            && group & !scene.stranded != 0
            && members(group).all(|replica| scene.links[replica] & group == group)
    };
    // When all of them can talk, a roll call settles whose disks are current.
    let is_trusted = |group: Set| group & unconfirmed == 0 || group == scene.all;
    let serves = |voters| (1..=scene.all).any(|it| is_majority(it, voters) && is_trusted(it) && works_together(it));
    scene.voters.iter().copied().all(serves)
}
