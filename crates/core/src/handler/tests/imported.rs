//! Keys from format 4, which told the letter cases of one UUID apart.

use gavel_format4 as old;

use super::*;
use crate::{JobState, Snapshot, Status, derived_job_key};

const UPPER: &str = "919108F7-52D1-4320-9BAC-F847DB4148A8";
const LOWER: &str = "919108f7-52d1-4320-9bac-f847db4148a8";
const MIXED: &str = "919108f7-52D1-4320-9bac-F847DB4148A8";

fn old_job(key: &str, payload_bytes: usize) -> old::Keyed<old::JobSpec> {
    old::Keyed::new(old::Kind::Job, key.into(), old::convert(&job(key, payload_bytes).spec))
}

fn check() -> old::state::KeyCheck {
    old::state::KeyCheck { through: old::Index(1), taken_job: None }
}

fn enqueue(key: &str, payload_bytes: usize) -> old::state::Command {
    old::state::Command::Enqueue(old_job(key, payload_bytes), check())
}

fn cancel(key: &str) -> old::state::Command {
    old::state::Command::Cancel(old::KeyId::new(old::Kind::Job, key))
}

fn transaction(job_key: &str) -> TransactionSpec {
    let parts = [PartSpec { shard: "s".into(), payload: Default::default() }].into_iter().collect();
    TransactionSpec {
        parts,
        jobs: vec![job(job_key, 1)],
        completes: None,
        vote_timeout: Duration::from_secs(30),
        branch: None,
    }
}

fn begin(key: &str, job_key: &str) -> old::state::Command {
    let spec = old::TransactionSpec { jobs: vec![old_job(job_key, 1)], ..old::convert(&transaction(job_key)) };
    old::state::Command::Begin(old::Keyed::new(old::Kind::Transaction, key.into(), spec), check())
}

/// A handler over what format 4 has made of these commands, with a shard that never votes.
fn upgraded(commands: Vec<old::state::Command>) -> Fixture {
    use old::state::{Batch, Claim, Command, Intent, OpenShard, Parcel};
    let claim = Claim { name: "s".into(), incarnation: 1, serial: 1, intent: Intent::StartIfFree };
    let shard = Command::OpenShard(OpenShard { claim, position: old::Sequence(0), accept_data_loss: false });
    let commands = [shard].iter().chain(&commands).flat_map(|it| postcard::to_stdvec(it).unwrap()).collect();
    let parcels = vec![Parcel { origin: old::BootId(9), number: 0, operations: 0, steps: 0, commands }];
    let batch = Batch { time: old::LogTime(1), wall: old::UnixMillis(0), directives: Vec::new(), parcels };

    let (mut state, mut applied) = (old::state::State::default(), old::state::Applied::default());
    for (index, data) in [(1, Default::default()), (2, batch.encode())] {
        let position = old::Position { epoch: old::Epoch(1), index: old::Index(index) };
        state.apply(&old::consensus::Entry { position, data }, old::BootId(0), &mut applied);
    }
    let snapshot = Snapshot::from(old::Snapshot { term: old::Epoch(1), image: state.image() });
    let records = applied.finished.iter().map(|(id, record)| (KeyId(id.0), crate::state::convert_record(record)));
    Fixture {
        records: records.collect(),
        ..Fixture::over(State::restore(snapshot.image.upgraded()), Settings::default())
    }
}

impl Fixture {
    /// Whether it is a duplicate, with its job's state if it is a job.
    fn outcome(&mut self, kind: Kind, key: &str, action: Action) -> Result<(bool, Option<JobState>), Code> {
        let call = self.call(kind, key, action, Milestone::Saved);
        self.settle();
        match self.answer_to(call).expect("it is answered") {
            Reply::Status { status: Status::Job(job), duplicate, .. } => Ok((*duplicate, Some(job.state.clone()))),
            Reply::Status { duplicate, .. } => Ok((*duplicate, None)),
            Reply::Refused(refusal) => Err(refusal.code),
            other => unreachable!("{other:?}"),
        }
    }

    fn submit_job(&mut self, key: &str, payload_bytes: usize) -> Result<(bool, Option<JobState>), Code> {
        self.outcome(Kind::Job, key, Action::Enqueue(Box::new(job(key, payload_bytes))))
    }

    fn submit_transaction(&mut self, key: &str, job_key: &str) -> Result<bool, Code> {
        let begin = Action::Begin(Box::new(Keyed::new(Kind::Transaction, key.into(), transaction(job_key))));
        self.outcome(Kind::Transaction, key, begin).map(|(duplicate, _)| duplicate)
    }
}

#[test]
fn an_open_or_finished_job_is_found_in_any_case() {
    for stored in [UPPER, LOWER] {
        let mut fixture = upgraded(vec![enqueue(stored, 1)]);
        for key in [UPPER, LOWER, MIXED] {
            assert_eq!(fixture.submit_job(key, 1), Ok((true, Some(JobState::Waiting))));
            assert_eq!(fixture.submit_job(key, 2), Err(Code::KeyReused));
        }
        assert_eq!(fixture.outcome(Kind::Job, MIXED, Action::Cancel), Ok((false, Some(JobState::Cancelled))));

        for fixture in [&mut fixture, &mut upgraded(vec![enqueue(stored, 1), cancel(stored)])] {
            for key in [UPPER, LOWER, MIXED] {
                assert_eq!(fixture.submit_job(key, 1), Ok((true, Some(JobState::Cancelled))));
                assert_eq!(fixture.outcome(Kind::Job, key, Action::Read), Ok((false, Some(JobState::Cancelled))));
            }
        }
    }
}

#[test]
fn two_that_format_4_kept_apart_are_never_merged() {
    for finished in [UPPER, LOWER, MIXED] {
        let jobs = [(UPPER, 1), (LOWER, 2), (MIXED, 3)];
        let mut fixture =
            upgraded(jobs.map(|(key, bytes)| enqueue(key, bytes)).into_iter().chain([cancel(finished)]).collect());
        for (key, bytes) in jobs {
            let state = if key == finished { JobState::Cancelled } else { JobState::Waiting };
            assert_eq!(fixture.submit_job(key, bytes), Ok((true, Some(state))), "{key}");
        }
    }
}

#[test]
fn a_new_key_has_one_id_beside_imported_ones() {
    let mut fixture = upgraded(vec![enqueue("other", 1)]);
    for (key, is_duplicate) in [(MIXED, false), (UPPER, true), (&MIXED.replace('f', "F"), true)] {
        assert_eq!(fixture.submit_job(key, 1), Ok((is_duplicate, Some(JobState::Waiting))));
    }
}

#[test]
fn a_transaction_is_the_same_request_in_another_case() {
    let derived = |key| derived_job_key(key, 0);
    let mut fixture = upgraded(vec![begin(UPPER, &derived(UPPER)), begin("order", UPPER)]);
    for key in [UPPER, LOWER, MIXED] {
        assert_eq!(fixture.submit_transaction(key, &derived(key)), Ok(true));
        assert_eq!(fixture.submit_transaction("order", key), Ok(true));
        assert_eq!(fixture.submit_transaction(key, "another job"), Err(Code::KeyReused));
    }
}

#[test]
fn a_transaction_cannot_enqueue_an_imported_job_again_in_another_case() {
    for commands in [vec![enqueue(UPPER, 1)], vec![enqueue(UPPER, 1), cancel(UPPER)]] {
        assert_eq!(upgraded(commands).submit_transaction("order", LOWER), Err(Code::KeyReused));
    }
}

#[test]
fn an_undecided_transaction_holds_its_jobs_key_in_every_case_until_it_aborts() {
    let mut fixture = upgraded(vec![begin("order", UPPER)]);
    for key in [UPPER, LOWER] {
        assert_eq!(fixture.submit_job(key, 1), Err(Code::Conflict));
        assert_eq!(fixture.submit_transaction("another", key), Err(Code::Conflict));
        assert_eq!(fixture.outcome(Kind::Job, key, Action::Read), Err(Code::NotFound));
    }
    fixture.now = Duration::from_secs(31);
    fixture.submit_job("makes an entry", 1).unwrap();
    assert_eq!(fixture.submit_job(UPPER, 1), Ok((false, Some(JobState::Waiting))));
    assert_eq!(fixture.submit_job(LOWER, 1), Ok((true, Some(JobState::Waiting))));
}

#[test]
fn a_stored_key_that_names_a_group_can_be_read_and_repeated() {
    let mut fixture = upgraded(vec![enqueue("~1~open", 1), enqueue("~1~done", 1), cancel("~1~done")]);
    assert_eq!(fixture.submit_job("~1~open", 1), Ok((true, Some(JobState::Waiting))));
    assert_eq!(fixture.submit_job("~1~done", 1), Ok((true, Some(JobState::Cancelled))));
    assert_eq!(fixture.submit_job("~1~new", 1), Err(Code::Invalid));
}

#[test]
fn a_stored_key_of_a_ticks_shape_can_be_repeated_and_cancelled() {
    let [open, done, new] = ["open", "done", "new"].map(|name| format!("~0~{name}.1@2027-01-01T02:00:00Z"));
    let mut fixture = upgraded(vec![enqueue(&open, 1), enqueue(&done, 1), cancel(&done)]);
    assert_eq!(fixture.submit_job(&open, 1), Ok((true, Some(JobState::Waiting))));
    assert_eq!(fixture.submit_job(&done, 1), Ok((true, Some(JobState::Cancelled))));
    assert_eq!(fixture.submit_job(&new, 1), Err(Code::Invalid));
    fixture.outcome(Kind::Job, &open, Action::Cancel).unwrap();
    assert_eq!(fixture.submit_job(&open, 1), Ok((true, Some(JobState::Cancelled))));
}

#[test]
fn a_transaction_completes_an_imported_job_in_any_case() {
    for key in [UPPER, LOWER] {
        let mut fixture = upgraded(vec![enqueue(UPPER, 1)]);
        fixture.claim_worker();
        fixture.settle();
        let session = fixture.state().worker_sessions().next().expect("the worker has a session");
        let token = fixture.state().dispatch(session, Sequence(1)).token;

        let completion = Completion { job: KeyId::new(Kind::Job, key), token, result: Default::default() };
        let spec = TransactionSpec { completes: Some(Box::new(completion)), ..transaction("follow-up") };
        let finish = Keyed::new(Kind::Transaction, "finish".into(), spec);
        let id = finish.id;
        fixture.completed_job = Some(key.into());
        fixture.outcome(Kind::Transaction, "finish", Action::Begin(Box::new(finish))).unwrap();
        assert!(fixture.state().open(id).is_some(), "it must be put to the vote, and not be aborted as stale");
    }
}

#[test]
fn an_imported_job_that_leaves_its_page_while_the_disk_is_read_is_still_found() {
    let order = Keyed::new(Kind::Transaction, "order".into(), transaction(LOWER));
    let calls = [
        (Kind::Job, UPPER, Action::Read),
        (Kind::Job, UPPER, Action::Enqueue(Box::new(job(UPPER, 1)))),
        (Kind::Job, LOWER, Action::Enqueue(Box::new(job(LOWER, 1)))),
        (Kind::Transaction, "order", Action::Begin(Box::new(order))),
    ];
    let mut answers = Vec::new();
    for stays_in_memory in [true, false] {
        for (kind, key, action) in calls.clone() {
            let mut fixture = upgraded(vec![enqueue("warm", 1), enqueue(UPPER, 1)]);
            shelf::turn_on(&mut fixture);
            assert_eq!(fixture.state().shelved_jobs(), 1);

            let call = fixture.call(kind, key, action, Milestone::Saved);
            let (ticket, through) = (fixture.take_look_ups()[0].ticket, fixture.state().applied());
            fixture.now += Duration::from_secs(2);
            shelf::unshelve(&mut fixture, stays_in_memory);
            fixture.handler().take_found(Found {
                ticket,
                record: None,
                retried_as: None,
                shelved: None,
                taken_job: None,
                through,
            });
            fixture.settle();
            let refusal = match fixture.answer_to(call).expect("it is answered") {
                Reply::Refused(refusal) => Some(refusal.code),
                _ => None,
            };
            answers.push((refusal, fixture.state().open_jobs()));
        }
    }
    assert_eq!(answers, [(None, 2), (None, 2), (None, 2), (Some(Code::KeyReused), 2)].repeat(2));
}
