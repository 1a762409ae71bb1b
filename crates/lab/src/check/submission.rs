//! The promises that hold alike for transactions and jobs.

use gavel_sdk::{Code, JobState};

use super::{
    Promise::*,
    tally::Probe,
    trail::{Trail, What},
};
use crate::{
    clock::{Micros, SECOND},
    history::{Act, Answer, Purpose, Step},
    script::Origin,
};

const REFUSE_WITHIN: Micros = 2 * SECOND;

/// Returns whether the operation ended up on record.
pub fn check(trail: &mut Trail) -> bool {
    let is_on_record = check_record(trail);
    check_answers(trail);
    check_refusals(trail, is_on_record);
    check_majority(trail);
    let counts = &mut trail.tally.counts;
    if !is_on_record {
        let was_in_doubt = trail.original.answer.code() == Some(Code::OutcomeUnknown);
        counts.absent += u64::from(was_in_doubt && trail.op.origin() == Origin::Load);
        for event in trail.events {
            if let What::Found { fault } = event.what {
                *trail.tally.orphans.entry(fault as usize).or_default() += 1;
            }
        }
    }
    let late = trail.timing(trail.original.due, Some(trail.original.sent));
    trail.tally.late.extend(late);
    let error = trail.error_timing();
    trail.tally.errors.extend(error);
    is_on_record
}

/// What the final reads say, against what was acknowledged and delivered. Returns whether it is on record.
pub fn check_record(trail: &mut Trail) -> bool {
    let final_reads = trail.calls().filter(|call| call.purpose == Purpose::FinalRead);
    let last = final_reads.clone().max_by_key(|read| read.sent);
    let is_absent = last.is_some_and(|read| read.answer.code() == Some(Code::NotFound));
    let was_seen = trail.calls().any(|call| call.answer.is_saved());
    trail.require(last.is_some(), HistoryIsComplete, "it was not read at the end");
    for read in final_reads.filter(|read| !read.answer.is_finished() && read.answer.code() != Some(Code::NotFound)) {
        let replica = read.replica.unwrap_or_default() + 1;
        match read.answer.code() {
            Some(Code::KeyExpired) if may_have_expired(trail, read.returned) => {
                let was_done =
                    !was_seen || trail.acts().next().is_some() || trail.calls().any(|it| it.answer.is_finished());
                trail.require(was_done, AcknowledgedWorkSurvives, "its key has expired, and its work was never done");
            }
            Some(code) => trail.violate(ReplicasAgree, format!("at the end, replica-{replica} gave {}", code.name())),
            None => trail.violate(WorkFinishes, format!("at the end, replica-{replica} said {:?}", read.answer)),
        }
    }
    if let Some(read) = last.filter(|_| is_absent) {
        check_absence(trail, read.sent);
    }
    check_reads(trail);
    check_fences(trail);
    trail.tally.counts.keys_checked += 1;
    let is_on_record = !is_absent && (was_seen || trail.arrivals().next().is_some());
    trail.tally.counts.keys_on_record += u64::from(is_on_record);
    is_on_record
}

/// A key finishes after its work first reaches a participant, and is then kept for the retention.
fn may_have_expired(trail: &Trail, by: Micros) -> bool {
    let unfinished_at = trail.arrivals().next().map_or(trail.original.due, |(at, _)| at);
    let retention = trail.court.script.workload.cluster.key_retention_s;
    retention.is_some_and(|seconds| !trail.precedes(by, unfinished_at + Micros::from(seconds) * SECOND))
}

/// The last read, sent at `read_at`, did not find the key, so nobody may have seen it. Whoever saw it only afterwards
/// shows no loss: a copy of a call that was in doubt has outlasted the drain, which breaks another promise.
fn check_absence(trail: &mut Trail, read_at: Micros) {
    let acknowledged_at = trail.calls().find(|call| call.answer.is_saved()).map(|call| call.returned);
    let delivered_at = trail.arrivals().next().map(|(at, _)| at);
    let sightings = [
        (acknowledged_at, AcknowledgedWorkSurvives, "it was acknowledged, and at the end it is not found"),
        (delivered_at, OnlyCommittedWorkIsDelivered, "a participant received it, and it is not on record"),
    ];
    for (seen_at, promise, detail) in sightings {
        match seen_at {
            Some(at) if trail.precedes(read_at, at) => {
                trail.violate(WorkFinishes, "it appeared only after the last read had been sent");
            }
            Some(_) => trail.violate(promise, detail),
            None => {}
        }
    }
}

/// How far along an answer shows the operation to be. It may never go back.
fn stage(answer: Answer) -> Option<u32> {
    match answer {
        _ if answer.is_finished() => Some(u32::MAX),
        Answer::Transaction(status) => Some(1 + u32::from(status.committed.is_some())),
        Answer::Job(status) => Some(2 * u32::from(status.attempts) + u32::from(status.state() == JobState::Waiting)),
        _ => (answer.code() == Some(Code::NotFound)).then_some(0),
    }
}

/// A read must reflect all that any client or participant had learned before it was sent.
fn check_reads(trail: &mut Trail) {
    for read in trail.calls().filter(|call| call.purpose.is_read()) {
        let Some(shown) = stage(read.answer) else { continue };
        trail.tally.counts.status_reads += u64::from(read.purpose == Purpose::Read);
        let earlier = trail.events.iter().take_while(|event| trail.precedes(event.at, read.sent));
        let mut further = earlier.filter(|event| {
            let known = match event.what {
                What::Call(call) => stage(call.answer),
                What::Arrived(arrived) => Some(match arrived.step {
                    Step::Prepare { .. } => 1,
                    Step::Decide { .. } => 2,
                    Step::Dispatch { attempt, .. } => 2 * u32::from(attempt),
                }),
                What::Acted(_) | What::Found { .. } => None,
            };
            known > Some(shown)
        });
        if let Some(event) = further.next() {
            let ahead = read.sent - event.at;
            let detail = format!("a read gave {:?}, although sent {ahead} µs after {:?}", read.answer, event.what);
            trail.violate(ReadsAreLinearizable, detail);
        }
    }
}

/// Each act needs a message that called for it, and that was not stale when it came.
fn check_fences(trail: &mut Trail) {
    for (at, acted) in trail.acts() {
        let calls_for_it = |step| match (step, acted.act) {
            (Step::Prepare { .. }, Act::Vote { .. }) => true,
            (Step::Decide { commit }, act) => act == Act::Apply { commit },
            (Step::Dispatch { attempt, token, .. }, act) => act == Act::Start { attempt, token },
            _ => false,
        };
        let mut causes = trail.arrivals().filter(|(arrived_at, arrived)| {
            *arrived_at <= at && (arrived.to, arrived.epoch) == (acted.by, acted.epoch) && calls_for_it(arrived.step)
        });
        if causes.clone().next().is_none() {
            trail.violate(OnlyCommittedWorkIsDelivered, format!("no message called for {acted:?}"));
        } else if causes.all(|(_, arrived)| arrived.is_stale) {
            trail.violate(OldEpochsAreRejected, format!("{acted:?}, although it had seen a higher epoch"));
        }
        if trail.precedes(trail.court.drained_by, at) {
            trail.violate(WorkFinishes, format!("{acted:?} came only after the drain"));
        }
    }
}

fn check_answers(trail: &mut Trail) {
    let writes = trail.calls().filter(|call| !call.purpose.is_read());
    for call in trail.calls() {
        let is_fitting = match (call.answer.code(), call.purpose) {
            (Some(code), _) if code.is_retryable() => true,
            (Some(Code::KeyExpired), Purpose::FinalRead) => may_have_expired(trail, call.returned),
            (Some(code), Purpose::Misuse) => code == Code::KeyReused,
            (Some(code), purpose) => code == Code::NotFound && purpose.is_read(),
            (None, purpose) => purpose != Purpose::Misuse && call.answer != Answer::Nonsense,
        };
        if !is_fitting {
            let promise = if call.purpose == Purpose::Misuse { ChangedBodyIsRefused } else { EveryCallIsAnswered };
            let answer = call.answer.code().map_or_else(|| format!("{:?}", call.answer), Code::name);
            trail.violate(promise, format!("a {:?} got {answer}", call.purpose));
        }
    }

    let mut creators = writes.clone().filter(|call| call.answer.is_saved() && !call.answer.is_duplicate());
    if let Some(creator) = creators.next() {
        let was_there = trail.calls().any(|call| call.answer.is_saved() && trail.precedes(call.returned, creator.sent));
        let is_alone = creators.next().is_none() && !was_there;
        trail.require(is_alone, NoSecondEffect, "a repeat was taken for a new submission");
    }

    for purpose in [Purpose::Submit, Purpose::Repeat, Purpose::Misuse] {
        let Some(last) = writes.clone().filter(|call| call.purpose == purpose).last() else { continue };
        let counts = &mut trail.tally.counts;
        counts.repeats += u64::from(purpose == Purpose::Repeat);
        counts.changed_repeats += u64::from(purpose == Purpose::Misuse);
        if last.answer.code().is_some_and(Code::is_retryable) || last.answer.is_pending_transaction() {
            counts.unanswered += 1;
            trail.violate(EveryCallIsAnswered, format!("a {purpose:?} had no definite answer by the end of the drain"));
        }
    }
}

fn check_refusals(trail: &mut Trail, is_on_record: bool) {
    let is_refusal = |code| !matches!(code, Code::OutcomeUnknown | Code::KeyReused | Code::KeyExpired);
    let mut writes = trail.calls().filter(|call| !call.purpose.is_read());
    if is_on_record && writes.all(|call| call.answer.code().is_some_and(is_refusal)) {
        let code = trail.original.answer.code().unwrap_or_default().name();
        trail.violate(RefusedMeansAbsent, format!("it was refused with {code}, and yet it is on record"));
    }
}

fn check_majority(trail: &mut Trail) {
    let (call, majorities, slack) = (trail.original, &trail.court.majorities, trail.court.slack);
    let replica = call.replica.map(u32::from);
    // A repeat may overtake the original, but not come before it was due.
    if call.answer.is_saved() && majorities.lacks_one(replica, call.due - slack..call.returned + slack) {
        trail.violate(NoWriteWithoutMajority, "it was sent and acknowledged while there was no majority to save it");
    }
    let Some(node) = call.asked() else { return };
    trail.tally.probes.push(Probe { node, sent: call.sent, returned: call.returned, answer: call.answer });
    let span = call.sent - slack..call.returned.min(call.sent + REFUSE_WITHIN) + slack;
    // A gateway owes an error when no replica has a majority.
    if majorities.lacks_one(replica, span.clone()) && majorities.can_be_asked(node, span) {
        let took = call.returned - call.sent;
        if call.answer == Answer::Silence || took > REFUSE_WITHIN {
            let detail = format!("{node} gave {:?} after {} ms", call.answer, took / 1000);
            trail.violate(ExplicitErrorWithoutMajority, detail);
        } else {
            trail.tally.counts.refusals_without_majority += u64::from(call.answer.code().is_some());
        }
    }
}
