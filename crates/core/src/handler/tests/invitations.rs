//! A worker that has no other news is still invited to end its own attempts.

use super::*;
use crate::{ClusterVersion, state::Upgrade};

#[test]
fn a_busy_worker_is_invited_once_when_the_version_is_raised() {
    let mut fixture = Fixture::over(State::default(), Settings::default());
    fixture.apply(Default::default());
    fixture.apply(Upgrade(ClusterVersion::SIXTH).encode());
    fixture.claim_worker();
    fixture.enqueue("long", 0, Milestone::Saved);
    fixture.settle();
    assert_eq!(fixture.dispatched(), [1]);

    fixture.apply(Upgrade(ClusterVersion::NEWEST).encode());
    for _ in 0..3 {
        fixture.monotonic += Duration::from_millis(400);
        fixture.step_applier();
        fixture.flush();
    }
    let invites = |(_, reply): &&(_, Reply)| matches!(reply, Reply::Assignments(it) if it.invites_to_end_attempts);
    assert_eq!(fixture.replies.iter().filter(invites).count(), 1);
}
