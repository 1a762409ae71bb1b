//! Takes whose callers have gone, under the rules of each cluster version.

use super::*;
use crate::{
    ClusterVersion, JobState, Status,
    state::{Take, TakeId, Upgrade},
};

const TAKE: u64 = 1000;

/// The gateway has been asked to vouch for a take, for which there is an at-most-once job.
fn with_offer() -> impl Iterator<Item = Fixture> {
    let cases = [ClusterVersion::FIRST, ClusterVersion::NEWEST].into_iter().flat_map(|it| [(it, false), (it, true)]);
    cases.map(|(version, job_is_first)| {
        let mut fixture = Fixture::new(Settings::default());
        fixture.apply(Upgrade(version).encode());
        fixture.enqueue("j", 0, Milestone::Saved);
        if job_is_first {
            fixture.settle();
        }
        let look_ups = fixture.take_look_ups();
        let (id, wait) = (TakeId::new("q", "w", "r"), Duration::from_secs(30));
        let take = Take { id, worker: "w".into(), queue: "q".into(), epoch: Epoch(0), lease: None, wait };
        fixture.send(TAKE, Request::WorkerCall(Box::new(WorkerCall::Take(take))));
        fixture.settle();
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
