//! A token is checked against the queues that a claim lists, so the claim must lead to no others.

use super::*;
use crate::{
    ClusterVersion,
    state::{Dismissal, Upgrade},
};

#[test]
fn a_claim_with_other_queues_neither_gets_nor_keeps_alive_its_session() {
    for version in [ClusterVersion::OLDEST_SERVED, ClusterVersion::NEWEST] {
        let mut fixture = Fixture::new(Settings::default());
        fixture.apply(Upgrade(version).encode());
        fixture.claim_worker();
        fixture.enqueue("secret", 0, Milestone::Saved);
        fixture.settle();
        assert_eq!(fixture.dispatched(), [1]);
        let session = fixture.state().worker_session("1").unwrap();

        let mut claim_with = |serial, intent| {
            (fixture.replies, fixture.alive) = Default::default();
            let claim = Claim { name: "1".into(), incarnation: 1, serial, intent };
            let open = OpenWorker { claim, queues: vec!["other".into()], slots: 1 };
            fixture.send(2, Request::OpenWorker(open, Sequence(0)));
            fixture.settle();
            fixture.send(2, Request::WorkerReport(WorkerReport { endings: Default::default(), goodbye: false }));
            fixture.settle();
            assert!(!fixture.alive.contains(&session));
            mem::take(&mut fixture.replies).into_iter().filter(|&(id, _)| id == 2).collect::<Vec<_>>()
        };
        let replies = claim_with(1000, Intent::Resume(session));
        assert!(matches!(replies[..], [(_, Reply::Dismissed(Dismissal::Expired(_)))]), "{replies:?}");
        let replies = claim_with(1001, Intent::StartIfFree);
        assert!(matches!(&replies[..], [(_, Reply::Opened { running, .. })] if running.is_empty()), "{replies:?}");
    }
}
