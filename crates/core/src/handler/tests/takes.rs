//! Workers that have no stream: takes whose callers have gone, under each cluster version, and reports in an overload.

use super::*;
use crate::{
    ClusterVersion, JobState, Status,
    state::{AttemptReport, Take, TakeId, Upgrade},
};

const TAKE: u64 = 1000;

fn send_take(fixture: &mut Fixture) {
    let (id, wait) = (TakeId::new("q", "w", "r"), Duration::from_secs(30));
    let take = Take { id, worker: "w".into(), queue: "q".into(), epoch: Epoch(0), lease: None, wait, confirms: false };
    fixture.send(TAKE, Request::WorkerCall(Box::new(WorkerCall::Take(take))));
    fixture.settle();
}

/// The gateway has been asked to vouch for a take, for which there is an at-most-once job.
fn with_offer() -> impl Iterator<Item = Fixture> {
    let cases =
        [ClusterVersion::OLDEST_SERVED, ClusterVersion::NEWEST].into_iter().flat_map(|it| [(it, false), (it, true)]);
    cases.map(|(version, job_is_first)| {
        let mut fixture = Fixture::new(Settings::default());
        fixture.apply(Upgrade(version).encode());
        fixture.enqueue("j", 0, Milestone::Saved);
        if job_is_first {
            fixture.settle();
        }
        let look_ups = fixture.take_look_ups();
        send_take(&mut fixture);
        fixture.look_ups = look_ups;
        fixture.settle();
        fixture.replies.retain(|&(id, _)| id == TAKE);
        assert!(
            matches!(fixture.replies[..], [(_, Reply::Vouch)]),
            "only the gateway must vouch: {:?}",
            fixture.replies
        );
        fixture.replies.clear();
        fixture
    })
}

fn state_after(fixture: &mut Fixture, input: Input) -> JobState {
    fixture.handler().handle(input);
    fixture.settle();
    let Some(Status::Job(job)) = fixture.state().status(KeyId::new(Kind::Job, "j")) else { panic!("it has ended") };
    job.state
}

#[test]
fn a_job_goes_back_if_the_gateway_does_not_vouch_for_its_take() {
    for mut fixture in with_offer() {
        assert_eq!(state_after(&mut fixture, Input::Requests(vec![(TAKE, Request::Release)])), JobState::Waiting);
    }
    for mut fixture in with_offer() {
        assert_eq!(state_after(&mut fixture, Input::LinkClosed), JobState::Waiting);
    }
}

#[test]
fn a_job_that_has_been_sent_goes_back_only_on_the_gateways_word() {
    for is_released in [true, false] {
        for mut fixture in with_offer() {
            assert_eq!(state_after(&mut fixture, Input::Requests(vec![(TAKE, Request::More)])), JobState::Running);
            assert!(matches!(fixture.answer_to(TAKE), Some(Reply::Taken(_, Some(_)))));
            if is_released {
                assert_eq!(
                    state_after(&mut fixture, Input::Requests(vec![(TAKE, Request::Release)])),
                    JobState::Waiting
                );
            } else {
                assert_eq!(state_after(&mut fixture, Input::LinkClosed), JobState::Running);
            }
        }
    }
}

#[test]
fn a_replica_that_is_full_of_submissions_still_takes_heartbeats_and_completions() {
    for (max_calls, payload_bytes) in [(32, 0), (1000, 1 << 20)] {
        let mut fixture = Fixture::new(Settings { max_calls, ..Settings::default() });
        fixture.enqueue("j", 0, Milestone::Saved);
        send_take(&mut fixture);
        fixture.replies.clear();
        state_after(&mut fixture, Input::Requests(vec![(TAKE, Request::More)]));
        let Some(Reply::Taken(_, Some((dispatch, _)))) = fixture.answer_to(TAKE) else { panic!("it has no job") };
        let (job, token) = (KeyId::new(Kind::Job, "j"), dispatch.token);

        let flood = Vec::from_iter((0..40).map(|n| fixture.enqueue(&n.to_string(), payload_bytes, Milestone::Saved)));
        let heartbeat = AttemptReport { job, token, ending: None, workers: None, queues: None };
        fixture.send(TAKE + 1, Request::WorkerCall(Box::new(WorkerCall::Report("j".into(), heartbeat))));
        let completes = Some(Completion { job, token, result: Default::default() }.into());
        let spec = TransactionSpec {
            parts: Default::default(),
            jobs: vec![],
            completes,
            vote_timeout: Duration::from_secs(1),
            branch: None,
        };
        let begin = Action::Begin(Box::new(Keyed::new(Kind::Transaction, "t".into(), spec)));
        let completion = fixture.call(Kind::Transaction, "t", begin, Milestone::Saved);
        fixture.settle();
        assert!(matches!(fixture.answer_to(flood[39]), Some(Reply::Refused(why)) if why.code == Code::Overloaded));
        assert!(matches!(fixture.answer_to(TAKE + 1), Some(Reply::Reported { .. })));
        assert!(matches!(fixture.answer_to(completion), Some(Reply::Status { .. })));
    }
}
