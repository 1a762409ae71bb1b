//! The promises made for jobs.

use gavel_sdk::JobState;

use super::{Promise::*, submission, trail::Trail};
use crate::{
    clock::{self, MILLISECOND, Micros, SECOND},
    history::{Act, Answer, JobStatus, Purpose, Step},
    script::JobPlan,
    workload::{Action, ConnectTo, Kind, Node, WaitsFor},
};

/// The cluster keeps time in whole milliseconds.
const ROUNDING: Micros = MILLISECOND;
/// A worker's session can outlast its process by this much, and be given jobs meanwhile.
const SESSION_LINGERS: Micros = 10 * SECOND;

/// One delivery of an attempt.
#[derive(Clone, Copy, Debug)]
struct Dispatch {
    worker: u32,
    attempt: u16,
    token: u64,
}

/// A transaction's job, given whether the transaction has one, whether it committed, and when it was applied.
pub fn check_enqueued(trail: &mut Trail, enqueued: Option<bool>, applied_at: Option<Micros>) {
    let Some(committed) = enqueued else {
        return trail.require(trail.events.is_empty(), OnlyCommittedWorkIsDelivered, "its transaction has no job");
    };
    let is_on_record = submission::check_record(trail);
    let is_answered = trail.calls().next().is_some();
    trail.require(is_on_record || !committed || !is_answered, AtomicCommit, "its transaction committed without it");
    trail.require(committed || !is_on_record, AtomicCommit, "it exists, although its transaction did not commit");
    if committed {
        let is_early = |(at, _)| applied_at.is_some_and(|applied_at| trail.precedes(at, applied_at));
        let is_early = trail.arrivals().any(is_early);
        trail.require(!is_early, AtomicCommit, "it was dispatched before every shard had applied its transaction");
        check_attempts(trail, is_on_record);
    }
}

pub fn check(trail: &mut Trail, is_on_record: bool) {
    let saved = trail.calls().find(|call| call.purpose.is_original() && call.answer.is_saved());
    let saved = trail.timing(trail.original.due, saved.map(|call| call.returned));
    trail.tally.saved.extend(saved);
    trail.time_elsewhere(saved, |it| &mut it.saved);
    for read in trail.calls().filter(|call| call.purpose == Purpose::Read) {
        if matches!(read.answer, Answer::Job(status) if status.state() == JobState::Waiting) {
            trail.tally.reads.extend(trail.timing(read.sent, Some(read.returned)));
        }
    }
    check_attempts(trail, is_on_record);
}

fn check_attempts(trail: &mut Trail, is_on_record: bool) {
    let plan = trail.court.script.job(trail.op);
    let dispatches = check_dispatches(trail, &plan);
    let starts = trail.acts().filter_map(|(at, acted)| match acted.act {
        Act::Start { attempt, .. } => Some((at, attempt)),
        _ => None,
    });
    for (n, (_, attempt)) in starts.clone().enumerate() {
        if starts.clone().take(n).any(|(_, earlier)| earlier == attempt) {
            trail.violate(NoSecondEffect, format!("attempt {attempt} was started twice"));
        }
    }
    trail.require(!plan.at_most_once || starts.clone().count() <= 1, AtMostOnce, "it was started a second time");

    let (script, began) = (trail.court.script, trail.court.began);
    let moment = |since_began_s| began + clock::from_seconds(since_began_s);
    let not_before = trail.original.due + Micros::from(plan.delay_ms) * MILLISECOND;
    let not_before = script.delayed_until_s(trail.op).map_or(not_before, moment);
    let has_workers_from = script.workload.release_s(WaitsFor::Workers).map_or(Micros::MIN, moment);
    let started_at = starts.clone().map(|(at, _)| at).next();
    if let Some(at) = started_at.filter(|&at| trail.precedes(at + ROUNDING, not_before)) {
        trail.violate(DelaysAreHonoured, format!("it started at least {} µs early", not_before - at));
    }
    let ending = ending(trail).filter(|_| is_on_record);
    if ending.is_none_or(|status| status.state() != JobState::Lost) || started_at.is_some() {
        let started = trail.timing(not_before.max(has_workers_from), started_at);
        trail.tally.started.extend(started);
        trail.time_elsewhere(started, |it| &mut it.started);
    }
    if let Some(status) = ending {
        let last_ran = starts.clone().any(|(_, attempt)| attempt == status.attempts);
        check_ending(trail, &plan, status, &dispatches, last_ran);
    }
}

fn check_dispatches(trail: &mut Trail, plan: &JobPlan) -> Vec<Dispatch> {
    let expected = crc32fast::hash(&plan.payload());
    let mut dispatches: Vec<Dispatch> = Vec::new();
    for (_, arrived) in trail.arrivals() {
        let (attempt, token) = match arrived.step {
            Step::Dispatch { attempt, token, digest } if digest == expected => (attempt, token),
            _ => {
                trail.violate(PayloadsArriveIntact, format!("{arrived:?} is not what was submitted"));
                continue;
            }
        };
        let new = Dispatch { worker: arrived.to, attempt, token };
        for old in &dispatches {
            if old.attempt == attempt && (old.worker, old.token) != (new.worker, token) {
                trail.violate(OnlyCommittedWorkIsDelivered, format!("one attempt went out as {old:?} and as {new:?}"));
            } else if old.attempt.cmp(&attempt) != old.token.cmp(&token) {
                trail.violate(TokensGrow, format!("{old:?}, and {new:?}"));
            }
        }
        dispatches.push(new);
    }
    dispatches
}

/// The final state, on which every answer that shows one must agree.
fn ending(trail: &mut Trail) -> Option<JobStatus> {
    let mut endings = trail.calls().filter_map(|call| match call.answer {
        Answer::Job(status) if call.answer.is_finished() => Some(JobStatus { duplicate: false, ..status }),
        _ => None,
    });
    let first = endings.next()?;
    if let Some(other) = endings.find(|other| *other != first) {
        trail.violate(OneOutcome, format!("{first:?}, and then {other:?}"));
    }
    Some(first)
}

fn check_ending(trail: &mut Trail, plan: &JobPlan, status: JobStatus, dispatches: &[Dispatch], last_ran: bool) {
    if let Some(extra) = dispatches.iter().find(|dispatch| dispatch.attempt > status.attempts) {
        trail.violate(OnlyCommittedWorkIsDelivered, format!("{extra:?} is not among its {} attempts", status.attempts));
    }
    let last_fails = plan.fails_first && status.attempts == 1;
    let last_token = dispatches.iter().find(|dispatch| dispatch.attempt == status.attempts).map(|it| it.token);
    let fits = match status.state() {
        // Only the current attempt can complete, and a lab worker's result is its token.
        JobState::Succeeded => last_ran && !last_fails && last_token == Some(status.result),
        JobState::Failed => last_ran && last_fails && plan.at_most_once,
        JobState::Lost => plan.at_most_once,
        _ => false,
    };
    if !fits {
        trail.violate(OneOutcome, format!("it ended as {status:?}, which is not what came of {dispatches:?}"));
    }
    let needed = 1 + u16::from(plan.fails_first && !plan.at_most_once);
    if status.attempts > needed || status.state() == JobState::Lost {
        trail.tally.counts.jobs_moved += 1;
        if !worker_may_have_failed(trail, status, dispatches) {
            let (state, attempts) = (status.state(), status.attempts);
            trail.violate(NoNeedlessRerun, format!("{state:?} after {attempts} attempts, on healthy workers"));
        }
    }
}

fn worker_may_have_failed(trail: &Trail, status: JobStatus, dispatches: &[Dispatch]) -> bool {
    let cluster = &trail.court.script.workload.cluster;
    let process =
        |dispatch: &Dispatch| Node { kind: Kind::Worker, index: dispatch.worker / cluster.workers_per_process };
    // An attempt that reached nobody may have been meant for any worker.
    let went_astray = (1..=status.attempts).any(|attempt| dispatches.iter().all(|it| it.attempt != attempt));
    let mut faults = trail.court.observations.faults.iter();
    faults.any(|fault| {
        let hit_its_worker = dispatches.iter().any(|dispatch| fault.hits(process(dispatch)));
        let hid_the_leader =
            cluster.connect_to == ConnectTo::Leader && matches!(fault.action, Action::Strand | Action::Hold);
        (hit_its_worker || went_astray && fault.hits_a(Kind::Worker) || hid_the_leader)
            && fault.lifted + SESSION_LINGERS > trail.original.due
    })
}
