//! What is written by hand must be, byte for byte, what the generated code makes of the same message.
//! No expected message uses `..`, so a field that is added to the protocol must be added here.

use std::time::Duration;

use gavel_core::{Epoch, KeyId, Kind, SessionId, Token, UnixMillis, Vote, state::Timeout};

use super::*;

const TRACE: &str = "00-00c0ffee00000000000000000000abcd-000000000000f00d-01";

/// Across every size at which a length takes another byte.
fn payloads() -> impl Iterator<Item = Bytes> {
    (0..200).chain(16_200..16_400).chain([3 << 20]).map(|size: usize| (0..size).map(|byte| byte as u8).collect())
}

#[track_caller]
fn check(reply: Reply, expected: Body) {
    let sender = Sender { cluster: "ours".into(), replica: "one".into() };
    let written = sender.encode(300, &reply, &mut BytesMut::new());
    assert!(written == proto::Reply { id: 300, body: Some(expected) }.encode_to_vec(), "{reply:.999?}");
}

fn answer(status: Status) -> Reply {
    Reply::Status {
        key: "key".into(),
        id: KeyId::new(Kind::Job, "key"),
        status,
        retried_as: Some(Box::new("later".into())),
        duplicate: true,
        is_interrupted: false,
    }
}

#[test]
fn deliveries_are_written_as_the_protocol_has_them() {
    use proto::delivery::{Skip, Step as Sent};
    let decisions = [(Step::Commit, Sent::Commit(true)), (Step::Abort, Sent::Commit(false))];
    let prepares = payloads().map(|payload| (Step::Prepare(payload.clone()), Sent::Prepare(payload)));
    for (step, sent) in prepares.chain(decisions).chain([(Step::Skip, Sent::Skip(Skip {}))]) {
        let item = Delivery {
            number: Sequence(u64::MAX),
            part: Sequence(2),
            transaction: "key".into(),
            step,
            issued_at: UnixMillis(3),
            vote_within: Duration::from_millis(4),
            context: Some(gavel_core::state::Context::new(["a", "b"])),
            trace: traceparent::parse(TRACE),
        };
        let sent = proto::Delivery {
            number: u64::MAX,
            part: 2,
            transaction_key: "key".into(),
            step: Some(sent),
            traceparent: TRACE.into(),
            issued_at_ms: 3,
            vote_within_ms: 4,
            context: "\x01a\nb".into(),
            branch: String::new(),
        };
        check(
            Reply::Deliveries { epoch: Epoch(5), floor: Sequence(6), items: vec![item; 2], has_more: false },
            Body::Deliveries(proto::Deliveries { cluster: "ours".into(), epoch: 5, floor: 6, items: vec![sent; 2] }),
        );
    }
}

#[test]
fn assignments_are_written_as_the_protocol_has_them() {
    for (payload, is_retry) in payloads().zip([false, true].into_iter().cycle()) {
        let dispatch = Dispatch {
            number: Sequence(1),
            job: "own".into(),
            first_job: is_retry.then(|| Box::new("first".into())),
            queue: "queue".into(),
            payload: payload.clone(),
            attempt: 2,
            token: Token(3),
            trace: traceparent::parse(TRACE),
            end_within: is_retry.then_some(Duration::ZERO),
            timeout: is_retry
                .then_some(Timeout { length: Duration::from_secs(7), start_within: Duration::from_secs(8) }),
        };
        let sent = proto::Dispatch {
            number: 1,
            job_key: if is_retry { "first" } else { "own" }.into(),
            queue: "queue".into(),
            payload,
            attempt: 2,
            token: 3,
            traceparent: TRACE.into(),
            retry_key: if is_retry { "own" } else { "" }.into(),
            end_within_ms: is_retry.into(),
            timeout_ms: if is_retry { 7000 } else { 0 },
            start_within_ms: if is_retry { 8000 } else { 0 },
        };
        let (settled, revoked) = if is_retry { (Vec::from_iter(0..200), vec![]) } else { (vec![], vec![9]) };
        let work = Assignments {
            epoch: Epoch(4),
            session: SessionId(5),
            dispatches: vec![dispatch],
            settled: settled.iter().copied().map(Sequence).collect(),
            revoked: revoked.iter().copied().map(Sequence).collect(),
            stop: vec![Sequence(6)],
            invites_to_end_attempts: is_retry,
            has_more: false,
        };
        let (cluster, dispatches) = ("ours".into(), vec![sent]);
        let sent = proto::Assignments {
            cluster,
            epoch: 4,
            session: 5,
            dispatches,
            settled,
            revoked,
            stop: vec![6],
            invites_to_end_attempts: is_retry,
        };
        check(Reply::Assignments(work), Body::Assignments(sent));
    }
}

#[test]
fn transactions_are_written_as_the_protocol_has_them() {
    use proto::{AbortCause as Cause, TransactionState as State};
    for (decision, state, cause, retryable) in [
        (None, State::Pending, Cause::Unspecified, false),
        (Some(Decision::Commit), State::Committed, Cause::Unspecified, false),
        (Some(Decision::Abort(AbortCause::Refused)), State::Aborted, Cause::Refused, true),
    ] {
        let (yes, applied) = (!retryable, state == State::Committed);
        let vote = Vote { yes, detail: (&Bytes::from("why")).into(), retryable, truncated: Some(applied) };
        let parts = [("voter".into(), Some(vote)), ("silent".into(), None)].into_iter().collect();
        let status =
            TransactionStatus { decision, epoch: Epoch(7), applied, parts, jobs: vec!["job".into()], written_off: 0 };
        let vote = Some(proto::Vote { yes, detail: "why".into(), retryable, truncated: applied });
        let part = |shard: &str, vote| proto::PartStatus { shard: shard.into(), vote, written_off: false };
        let sent = proto::Transaction {
            key: "key".into(),
            state: state.into(),
            epoch: 7,
            duplicate: true,
            applied,
            abort_cause: cause.into(),
            parts: vec![part("voter", vote), part("silent", None)],
            jobs: if state == State::Aborted { vec![] } else { vec!["job".into()] },
            resent: false,
            retryable,
        };
        check(answer(Status::Transaction(status)), Body::Transaction(sent));
    }
}

#[test]
fn jobs_are_written_as_the_protocol_has_them() {
    let spec = JobSpec {
        queue: "queue".into(),
        payload: "payload".into(),
        priority: -1,
        delay: Duration::ZERO,
        timeout: None,
        retries: Retries::AtMostOnce,
        retry_of: None,
        run_at: None,
        concurrency: None,
        options: Default::default(),
    };
    let spec = Keyed::new(Kind::Job, "key".into(), spec);
    for (state, sent_state, result, spec, waits_for) in [
        (JobState::Running, proto::JobState::Running, "", None, vec![]),
        (JobState::Succeeded("result".into()), proto::JobState::Succeeded, "result", None, vec![]),
        (JobState::Lost(spec.clone().into()), proto::JobState::Lost, "", Some(job_spec(spec).into()), vec![]),
        (JobState::Held(["a".into()].into_iter().collect()), proto::JobState::Waiting, "", None, vec!["a".into()]),
    ] {
        let (error, retry_of) = (Some("error".into()), Some(Box::new("earlier".into())));
        let sent = proto::Job {
            key: "key".into(),
            state: sent_state.into(),
            queue: "queue".into(),
            attempts: 3,
            duplicate: true,
            result: result.into(),
            error: "error".into(),
            retry_of: "earlier".into(),
            spec,
            resent: false,
            waits_for,
            wait_reason: proto::WaitReason::Time.into(),
            due_at_ms: 7,
            details: None,
            retried_as: "later".into(),
            result_dropped: String::new(),
        };
        let status = JobStatus {
            state,
            queue: "queue".into(),
            attempts: 3,
            error,
            retry_of,
            errors: Box::default(),
            wait: Some(Wait::Time(UnixMillis(7))),
        };
        check(answer(Status::Job(status)), Body::Job(sent));
    }
}
