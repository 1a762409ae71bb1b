//! Commands whose senders judged them by a state that has since moved on.

use super::*;

fn at_version_6() -> Log {
    let mut log = Log::new();
    log.state.raise_version(ClusterVersion::SIXTH);
    log
}

fn with_token(id: &str, order: Order) -> Command {
    Command::Order(Order::WithToken(id.into(), Box::new(order)))
}

#[test]
fn an_order_that_follows_its_tokens_revocation_does_nothing_and_is_foreseen_to() {
    let mut log = at_version_6();
    let commands = [with_token("ann", Order::Revoke("bob".into())), with_token("bob", Order::Revoke("ann".into()))];
    let verdicts = log.entry(Vec::new(), &commands);
    assert_eq!(refused(verdicts[1].clone()), Code::Forbidden);
    assert_eq!(Vec::from_iter(log.state.revoked()), ["bob"]);

    let commands = commands.iter().flat_map(Command::encode).collect();
    let parcels = vec![Parcel { origin: BootId(1), number: 0, operations: 0, steps: 0, commands }];
    let data = Batch { time: LogTime(0), wall: START, directives: Vec::new(), parcels }.encode();
    let entry = Entry { position: Position { epoch: Epoch(1), index: Index(7) }, data };
    assert_eq!(revocations_in(&[entry], &Default::default()), [("bob".into(), Index(7))].into());
}

#[test]
fn a_bulk_change_that_has_ended_cancels_nothing_more() {
    let mut log = at_version_6();
    log.enqueue("job", job_in("q"));
    let cancel = |bulk| Command::InBulk(BulkId(bulk), Box::new(Command::Cancel(KeyId::new(Kind::Job, "job"))));
    let ends = (0..=limits::BULK_CHANGES as u64).map(|bulk| Command::Order(Order::EndBulk(BulkId(bulk))));
    log.entry(Vec::new(), &Vec::from_iter(ends));
    assert_eq!(refused(log.run(cancel(1))), Code::Conflict);
    assert_eq!(log.job("job"), Some(JobState::Waiting));
    assert!(!log.state.has_bulk_ended(BulkId(0)), "only so many are remembered");
}
