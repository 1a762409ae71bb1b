//! The promises of two-phase commit.

use std::collections::BTreeMap;

use super::{
    Promise::*,
    trail::{Trail, What},
};
use crate::{
    clock::{self, Micros, SECOND},
    history::{Act, Answer, Step},
    script::{PartPlan, TransactionPlan},
};

/// The default deadline for votes. A shard's restart, which no fault's times include, may take up the last of it.
const VOTE_WITHIN: Micros = 30 * SECOND;
const RESTART_WITHIN: Micros = 2 * SECOND;

/// Returns whether the transaction committed, if it has a job to enqueue.
pub fn check(trail: &mut Trail, is_on_record: bool) -> Option<bool> {
    let plan = trail.court.script.transaction(trail.op);
    check_deliveries(trail, &plan);
    let outcome = outcome(trail).filter(|_| is_on_record);
    let mut applied_at = None;
    if let Some((committed, known_at)) = outcome {
        applied_at = plan.parts.iter().filter_map(|part| check_part(trail, part, committed, known_at)).max();
        if committed {
            plan.parts.iter().for_each(|part| trail.court.stock.committed(part));
        } else {
            check_abort(trail, &plan, known_at);
        }
    }

    let answers = trail.calls().filter(|call| call.purpose.is_original() && call.answer.is_saved());
    let decided_at = answers.filter(|call| !call.answer.is_pending_transaction()).map(|call| call.returned).next();
    let due = trail.original.due;
    let decided = trail.timing(due, decided_at);
    trail.tally.decided.extend(decided);
    trail.time_elsewhere(decided, |it| &mut it.decided);
    let committed = outcome.is_some_and(|(committed, _)| committed);
    if committed {
        trail.tally.applied.extend(trail.timing(due, applied_at));
        decided_at.inspect(|&at| count_undelivered(trail, &plan, at));
    }
    plan.has_job.then_some(committed)
}

/// When the last of its shards applied the commit, for good.
pub fn last_application(trail: &Trail) -> Option<Micros> {
    let applications = trail.acts().filter(|(_, acted)| acted.kept && acted.act == Act::Apply { commit: true });
    let first_by_shard: BTreeMap<_, _> =
        Vec::from_iter(applications).iter().rev().map(|(at, it)| (it.by, *at)).collect();
    first_by_shard.into_values().max()
}

fn check_deliveries(trail: &mut Trail, plan: &TransactionPlan) {
    for (_, arrived) in trail.arrivals() {
        let is_intact = match (plan.parts.iter().find(|part| part.shard == arrived.to), arrived.step) {
            (Some(part), Step::Prepare { digest }) => digest == crc32fast::hash(&part.payload()),
            (Some(_), Step::Decide { .. }) => true,
            _ => false,
        };
        if !is_intact {
            trail.violate(PayloadsArriveIntact, format!("{arrived:?} is not what was submitted"));
        }
    }
}

/// The decision, and when it was first heard of. Every answer and every delivery must agree on it.
fn outcome(trail: &mut Trail) -> Option<(bool, Micros)> {
    let mut decisions = trail.events.iter().filter_map(|event| match event.what {
        What::Call(call) => {
            if let Answer::Transaction(it) = call.answer {
                Some((it.committed?, event))
            } else {
                None
            }
        }
        What::Arrived(arrived) => {
            if let Step::Decide { commit } = arrived.step {
                Some((commit, event))
            } else {
                None
            }
        }
        _ => None,
    });
    let (committed, first) = decisions.next()?;
    if let Some((_, other)) = decisions.find(|&(other, _)| other != committed) {
        trail.violate(OneOutcome, format!("{:?}, and then {:?}", first.what, other.what));
    }
    Some((committed, first.at))
}

/// Returns when the shard had saved the decision.
fn check_part(trail: &mut Trail, part: &PartPlan, committed: bool, known_at: Micros) -> Option<Micros> {
    let shard = part.shard;
    let acts = trail.acts().filter(|(_, acted)| acted.by == shard && acted.kept);
    let mut votes = acts.clone().filter(|(_, acted)| matches!(acted.act, Act::Vote { .. }));
    let mut applications = acts.filter(|(_, acted)| matches!(acted.act, Act::Apply { .. }));
    let (vote, application) = (votes.next(), applications.next());
    if let Some((_, again)) = votes.next().or(applications.next()) {
        trail.violate(NoSecondEffect, format!("shard-{shard} did {:?} twice", again.act));
    }

    let agreed_at = vote.filter(|(_, acted)| acted.act == Act::Vote { yes: true }).map(|(at, _)| at);
    if vote.is_some() && agreed_at.is_some() == part.must_be_refused() {
        trail.violate(StockAddsUp, format!("shard-{shard}'s vote does not fit the stock that it should have"));
    }
    if committed && agreed_at.is_none_or(|at| trail.precedes(known_at, at)) {
        trail.violate(AtomicCommit, format!("it committed without a yes from shard-{shard}"));
    }
    let Some((at, acted)) = application else {
        if committed || agreed_at.is_some() {
            trail.violate(AtomicCommit, format!("shard-{shard} never applied the decision"));
        }
        return None;
    };
    if trail.calls().any(|call| call.answer.is_finished() && trail.precedes(call.returned, at)) {
        trail.violate(AtomicCommit, format!("it was reported as applied before shard-{shard} had applied it"));
    }
    Some(at + Micros::from(acted.saving_us))
}

fn check_abort(trail: &mut Trail, plan: &TransactionPlan, known_at: Micros) {
    trail.tally.counts.aborts += 1;
    let was_refused =
        trail.acts().any(|(at, acted)| acted.act == Act::Vote { yes: false } && !trail.precedes(known_at, at));
    let timed_out = trail.calls().any(|call| matches!(call.answer, Answer::Transaction(status) if status.timed_out));
    let waited = trail.original.due..known_at;
    let was_in_vain = timed_out && waited.end - waited.start + trail.court.slack >= VOTE_WITHIN;
    let was_out = |part: &PartPlan| time_out_of_action(trail, part.shard, &waited) >= VOTE_WITHIN - RESTART_WITHIN;
    if !(was_refused || was_in_vain && plan.parts.iter().any(was_out)) {
        trail.tally.counts.unforced_aborts += 1;
        let after = clock::to_seconds(waited.end - waited.start);
        trail.violate(NoUnforcedAbort, format!("it aborted after {after} s, and no shard had refused it"));
    }
}

/// How much of `span` the shard spent faulted, or being slow on purpose.
fn time_out_of_action(trail: &Trail, shard: u32, span: &std::ops::Range<Micros>) -> Micros {
    let workload = &trail.court.script.workload;
    let process = workload.process_of_shard(shard);
    let faults = trail.court.observations.faults.iter().filter(|fault| fault.hits(process));
    let faulted: Micros = faults.map(|fault| (fault.lifted.min(span.end) - fault.began.max(span.start)).max(0)).sum();
    faulted + workload.slowness_ms(shard) as Micros * clock::MILLISECOND
}

fn count_undelivered(trail: &mut Trail, plan: &TransactionPlan, decided_at: Micros) {
    let delivered_to = |part: &PartPlan| {
        let is_decision = |step| matches!(step, Step::Decide { .. });
        trail.arrivals().find(|(_, it)| it.to == part.shard && is_decision(it.step)).map_or(Micros::MAX, |(at, _)| at)
    };
    let undelivered = decided_at..plan.parts.iter().map(delivered_to).max().unwrap_or_default();
    for (number, fault) in trail.court.observations.faults.iter().enumerate() {
        if undelivered.contains(&fault.bitten) {
            *trail.tally.undelivered.entry(number).or_default() += 1;
        }
    }
}
