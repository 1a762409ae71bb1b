//! A handler runs on after its transaction has completed its job, so a new claim must not have it stopped.

use super::*;
use crate::{ClusterVersion, state::Upgrade};

#[test]
fn a_claim_that_overtakes_the_word_of_a_completion_is_still_given_it() {
    let mut fixture = Fixture::new(Settings::default());
    fixture.apply(Upgrade(ClusterVersion::NEWEST).encode());
    fixture.claim_worker();
    fixture.enqueue("job", 0, Milestone::Saved);
    fixture.settle();
    assert_eq!(fixture.dispatched(), [1]);

    let session = fixture.state().worker_session("1").unwrap();
    let (job, token) = (KeyId::new(Kind::Job, "job"), fixture.state().dispatch(session, Sequence(1)).token);
    let completes = Some(Box::new(Completion { job, token, result: Default::default() }));
    let vote_timeout = Duration::from_secs(1);
    let spec = TransactionSpec { parts: Default::default(), jobs: Vec::new(), completes, vote_timeout, branch: None };
    let begin = Action::Begin(Box::new(Keyed::new(Kind::Transaction, "t".into(), spec)));
    fixture.call(Kind::Transaction, "t", begin, Milestone::Saved);
    fixture.settle();
    assert!(fixture.state().open(job).is_none());

    fixture.replies.clear();
    fixture.claim(WORKER, Intent::Resume(session), 100, 1);
    fixture.settle();
    fixture.monotonic += Duration::from_millis(400);
    fixture.step_applier();
    fixture.flush();
    let replies = Vec::from_iter(fixture.replies.iter().filter(|(id, _)| *id == WORKER).map(|(_, reply)| reply));
    let [Reply::Opened { running, .. }, Reply::Assignments(next)] = replies[..] else { panic!("{replies:?}") };
    assert_eq!([running, &next.settled], [&[Sequence(1)]; 2]);
}
