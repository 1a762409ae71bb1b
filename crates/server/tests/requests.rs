//! Whatever arrives from outside is refused with a reason, or reaches the state in a form that it can apply.

use std::collections::HashSet;

use ::gavel_server::wire;
use bytes::Bytes;
use gavel_core::{
    BootId, ClusterSettings, Epoch, Fingerprint, Index, LogTime, Position, UnixMillis,
    consensus::Entry,
    handler::{self, Action},
    state::{Batch, Command, Directive, KeyCheck, Parcel, State},
};
use gavel_proto::{request::Body, *};
use proptest::{collection::vec, option, prelude::*, sample::select};
use prost::Message;
use serde_json::{Value, value::RawValue};

const TEN_YEARS_MS: u64 = 10 * 366 * 86_400_000;

fn text() -> impl Strategy<Value = String> {
    let usual = ["a", "b", "c", "a.job-0", "ffffffff-ffff-7fff-bfff-ffffffffffff", "00000000000000000000000é0"];
    prop_oneof![20 => select(usual.to_vec()).prop_map(String::from), 1 => ".{0,300}"]
}

fn number() -> impl Strategy<Value = u64> {
    prop_oneof![12 => 1..4u64, 1 => select(&[0, TEN_YEARS_MS, TEN_YEARS_MS + 1, u64::MAX])]
}

fn job() -> impl Strategy<Value = JobSpec> {
    let retries = (option::of(select(&[0, 1, 2, u32::MAX])), option::of(number()), prop::bool::weighted(0.2));
    let limit = option::weighted(0.1, select(&[0, 2, u32::MAX]));
    let controls = (option::weighted(0.1, number()), option::weighted(0.3, text()), limit);
    (option::weighted(0.8, text()), text(), any::<i32>(), number(), option::of(number()), retries, controls).prop_map(
        |(key, queue, priority, delay_ms, timeout_ms, (max_attempts, backoff_ms, at_most_once), controls)| JobSpec {
            run_at_ms: controls.0,
            concurrency_key: controls.1,
            concurrency_limit: controls.2,
            key: key.unwrap_or_default(),
            queue,
            payload: "job".into(),
            priority,
            delay_ms: if controls.0.is_some() { delay_ms % 2 } else { delay_ms },
            timeout_ms,
            max_attempts,
            backoff_ms,
            at_most_once,
            traceparent: String::new(),
        },
    )
}

fn transaction() -> impl Strategy<Value = TransactionSpec> {
    let part = text().prop_map(|shard| Part { shard, payload: "part".into() });
    let completion = (text(), number()).prop_map(|(job_key, token)| Completion { job_key, token, result: "r".into() });
    (text(), vec(part, 0..3), vec(job(), 0..3), option::weighted(0.2, completion), option::of(number())).prop_map(
        |(key, parts, jobs, completes, vote_timeout_ms)| TransactionSpec {
            key,
            parts,
            jobs,
            completes,
            vote_timeout_ms,
            traceparent: "00-0000000000000000000000000000000a-000000000000000b-01".into(),
            branch: String::new(),
        },
    )
}

fn claim() -> impl Strategy<Value = Option<Claim>> {
    let intent = prop_oneof![number().prop_map(claim::Intent::Resume), number().prop_map(claim::Intent::Replace)];
    let fields = (text(), number(), option::weighted(0.3, intent), number());
    option::weighted(
        0.9,
        fields.prop_map(|(name, incarnation, intent, serial)| Claim { name, incarnation, intent, serial }),
    )
}

fn body() -> impl Strategy<Value = Body> {
    let vote =
        (number(), option::of(Just(Vote::yes("")))).prop_map(|(part, vote)| shard_report::PartVote { part, vote });
    prop_oneof![
        3 => (transaction(), 0..5, option::of(number())).prop_map(|(spec, wait, wait_ms)| {
            Body::SubmitTransaction(SubmitTransactionRequest { transaction: Some(spec), wait, wait_ms })
        }),
        3 => (job(), 0..5).prop_map(|(job, wait)| Body::SubmitJob(SubmitJobRequest { job: Some(job), wait, wait_ms: None })),
        1 => text().prop_map(|key| Body::CancelJob(CancelJobRequest { key })),
        2 => (claim(), number())
            .prop_map(|(claim, position)| Body::OpenShard(OpenShard { claim, position, receipts: Some(Default::default()), ..Default::default() })),
        2 => (claim(), vec(text(), 0..4), select(&[0, 2, u32::MAX]))
            .prop_map(|(claim, queues, slots)| Body::OpenWorker(OpenWorker { claim, queues, slots, ..Default::default() })),
        1 => (number(), vec(vote, 0..3), vec(number(), 0..3))
            .prop_map(|(position, votes, applied)| Body::ShardReport(ShardReport { position, votes, applied, ..Default::default() })),
    ]
}

/// A well-formed request, now and then with a few bytes overwritten.
fn frame() -> impl Strategy<Value = Vec<u8>> {
    (body(), option::weighted(0.3, vec(any::<(usize, u8)>(), 1..4))).prop_map(|(body, damage)| {
        let mut bytes = Requests { items: vec![Request { id: 1, lineage: 0, is_key_new: false, body: Some(body) }] }
            .encode_to_vec();
        let length = bytes.len();
        damage.into_iter().flatten().for_each(|(at, byte)| bytes[at % length] = byte);
        bytes
    })
}

/// What a handler with an empty disk would send to the log, if anything.
fn command(request: handler::Request) -> Option<Command> {
    let check = KeyCheck { origin: Default::default(), through: Index(0), taken_job: None };
    match request {
        handler::Request::Call(call) => Some(match call.action {
            Action::Begin(transaction) => Command::Begin(*transaction, check),
            Action::Enqueue(job) => Command::Enqueue(*job, check),
            Action::Cancel => Command::Cancel(call.id),
            Action::Read => Command::Barrier,
            Action::Retry(..) | Action::Resolve(_) => unreachable!("no stream carries these"),
        }),
        handler::Request::OpenShard(open) => Some(Command::OpenShard(open)),
        handler::Request::OpenWorker(open, _) | handler::Request::DeclareWorker(open, _) => {
            Some(Command::OpenWorker(open))
        }
        _ => None,
    }
}

fn entry(state: &State, data: Bytes) -> Entry {
    Entry { position: Position { epoch: Epoch(1), index: state.applied().next() }, data }
}

fn batch(time: LogTime, command: &Command) -> Bytes {
    let commands = command.encode().into();
    let parcels = vec![Parcel { origin: BootId(1), number: 0, operations: 0, steps: 0, commands }];
    let directives = vec![Directive::Configure(ClusterSettings { recent_keys: 1000, ..Default::default() })];
    Batch { time, wall: UnixMillis(0), directives, parcels }.encode()
}

fn json_value() -> impl Strategy<Value = Value> {
    let leaf = prop_oneof![Just(Value::Null), any::<i64>().prop_map(Value::from), "(?s).{0,8}".prop_map(Value::from)];
    leaf.prop_recursive(4, 32, 4, |inner| {
        prop_oneof![
            vec(inner.clone(), 0..4).prop_map(Value::from),
            vec((".{0,3}", inner), 0..4).prop_map(Value::from_iter)
        ]
    })
}

fn payload(text: &str) -> Option<Result<Bytes, Problem>> {
    serde_json::from_str::<&RawValue>(text).ok().map(json::payload)
}

fn fingerprint(payload: Bytes) -> Fingerprint {
    let submit = SubmitJobRequest { job: Some(JobSpec::new("q", payload).key("k")), ..Default::default() };
    match wire::request(Some(Body::SubmitJob(submit)), "cluster").map(command) {
        Ok(Some(Command::Enqueue(job, _))) => job.fingerprint,
        other => panic!("{other:?}"),
    }
}

proptest! {
    #[test]
    fn any_frame_is_refused_or_applied(frames in vec(frame(), 0..40)) {
        let (mut state, mut finished) = (State::default(), HashSet::new());
        state.apply(&entry(&state, Bytes::new()), BootId(1), &mut Default::default());
        for request in frames.iter().flat_map(|frame| Requests::decode(&frame[..])).flat_map(|frame| frame.items) {
            match wire::request(request.body, "cluster").map(command) {
                Err(problem) => prop_assert!(matches!(problem.code(), Code::Invalid | Code::TooLarge), "{problem}"),
                Ok(None) => {}
                Ok(Some(command)) => {
                    let entry = entry(&state, batch(LogTime(state.time().0 + 700), &command));
                    let mut applied = gavel_core::state::Applied::default();
                    state.apply(&entry, BootId(1), &mut applied);
                    for id in applied.finished.ids() {
                        prop_assert!(finished.insert(id), "a key finished twice");
                    }
                }
            }
        }
    }

    #[test]
    fn a_payload_keeps_its_meaning_and_loses_its_formatting(value in json_value()) {
        let bytes = payload(&format!("{value:#}")).unwrap().unwrap();
        prop_assert_eq!(&payload(&value.to_string()).unwrap().unwrap(), &bytes);
        prop_assert_eq!(serde_json::from_slice::<Value>(&bytes).unwrap(), value);
    }

    #[test]
    fn a_payload_has_one_fingerprint_over_grpc_and_http(value in json_value()) {
        let text = format!("{value:#}");
        prop_assert_eq!(fingerprint(payload(&text).unwrap().unwrap()), fingerprint(text.into()));
    }

    #[test]
    fn odd_json_is_refused_or_made_canonical(
        text in r#"(\[|\{"k":){0,2} ?("(\\u[dD0][8cC0]00|\\n|é){0,3}"|-?[0-9]{1,30}(e-?999)?|\{"k":1,"\\u006b":2\})[\]}]{0,2}"#,
    ) {
        match payload(&text) {
            Some(Ok(bytes)) => prop_assert_eq!(payload(str::from_utf8(&bytes).unwrap()), Some(Ok(bytes.clone()))),
            Some(Err(problem)) => prop_assert_eq!(problem.code(), Code::Invalid),
            None => {}
        }
    }
}

#[test]
fn the_limits_on_a_transaction_are_exact() {
    let code = |spec| {
        let request = SubmitTransactionRequest { transaction: Some(spec), ..Default::default() };
        wire::request(Some(Body::SubmitTransaction(request)), "cluster").err().map(|problem| problem.code())
    };
    let spec = |key_bytes, parts, job_bytes| {
        let spec = TransactionSpec::default().key("k".repeat(key_bytes)).job(JobSpec::new("q", vec![0; job_bytes]));
        (0..parts).fold(spec, |spec, _| spec.part("a", "1"))
    };
    let room = limits::PAYLOAD_BYTES - limits::PARTS;
    assert_eq!(code(spec(limits::KEY_BYTES, limits::PARTS, room)), None);
    assert_eq!(code(spec(limits::KEY_BYTES + 1, 1, 0)), Some(Code::Invalid));
    assert_eq!(code(spec(1, limits::PARTS + 1, 0)), Some(Code::Invalid));
    assert_eq!(code(spec(1, 0, 0)), None);
    assert_eq!(code(TransactionSpec::default().key("k")), Some(Code::Invalid));
    assert_eq!(code(spec(1, limits::PARTS, room + 1)), Some(Code::TooLarge));
    assert_eq!(code(spec(1, 1, 0).job(JobSpec::new("q", "").key("k.job-0"))), Some(Code::Invalid));
}
