use super::*;
use crate::shard::Memory;

/// Appends each call to one stored string, and refuses the payload "no".
struct Diary;

impl Diary {
    fn note(store: &mut Store, what: &str, part: &Part) -> io::Result<()> {
        let before = store.get("diary")?.unwrap_or_default();
        store.put("diary", [&before, format!("{what}{} ", part.number).as_bytes()].concat());
        Ok(())
    }
}

impl Shard for Diary {
    fn prepare(&mut self, store: &mut Store, part: &Part) -> io::Result<Vote> {
        Self::note(store, "prepare", part)?;
        Ok(if part.payload == "no" { Vote::no("asked to") } else { Vote::yes("") })
    }

    fn commit(&mut self, store: &mut Store, part: &Part) -> io::Result<()> {
        Self::note(store, "commit", part)
    }

    fn abort(&mut self, store: &mut Store, part: &Part) -> io::Result<()> {
        Self::note(store, "abort", part)
    }
}

type TestLedger = Ledger<Diary, Memory>;

fn started() -> TestLedger {
    let mut ledger = Ledger::open("s", Diary, Memory::default()).unwrap();
    ledger.open_session(&SessionOpened { cluster: "c".into(), epoch: 1, ..Default::default() }).unwrap();
    ledger
}

fn restarted(ledger: TestLedger) -> TestLedger {
    Ledger::open("s", Diary, ledger.backend).unwrap()
}

fn prepare(number: u64, payload: &'static str) -> Delivery {
    Delivery {
        number,
        part: number,
        transaction_key: "k".into(),
        step: Some(Step::Prepare(payload.into())),
        ..Default::default()
    }
}

fn decision(number: u64, part: u64, commit: bool) -> Delivery {
    Delivery { number, part, transaction_key: "k".into(), step: Some(Step::Commit(commit)), ..Default::default() }
}

fn deliver(ledger: &mut TestLedger, epoch: u64, items: Vec<Delivery>) -> Result<Vec<ShardReport>, Rejection> {
    let verdict = ledger.receive(Deliveries { cluster: "c".into(), epoch, floor: 0, items }).unwrap();
    let reports = ledger.save().unwrap();
    verdict.map(|()| reports)
}

fn diary(ledger: &TestLedger) -> Bytes {
    ledger.inspect("diary").unwrap().pop().unwrap_or_default().1
}

#[test]
fn repeats_are_answered_and_not_acted_on_even_after_a_restart() {
    let mut ledger = started();
    let vote = deliver(&mut ledger, 1, vec![prepare(1, "")]).unwrap();
    let mut ledger = restarted(ledger);
    assert_eq!(deliver(&mut ledger, 1, vec![prepare(1, "")]).unwrap(), vote);

    let acknowledgement = deliver(&mut ledger, 1, vec![decision(2, 1, true)]).unwrap();
    let mut ledger = restarted(ledger);
    assert_eq!(deliver(&mut ledger, 2, vec![decision(2, 1, true)]).unwrap(), acknowledgement);
    assert_eq!(diary(&ledger), "prepare1 commit1 ");
}

#[test]
fn the_fence_rejects_older_epochs_and_survives_a_restart() {
    let mut ledger = started();
    deliver(&mut ledger, 3, vec![]).unwrap();
    let mut ledger = restarted(ledger);
    assert_eq!(deliver(&mut ledger, 2, vec![prepare(1, "")]), Err(Rejection::Fenced));
    assert_eq!((diary(&ledger), ledger.status().fenced), (Bytes::new(), 1));
}

#[test]
fn an_abort_cannot_overtake_its_prepare_and_a_late_prepare_holds_nothing() {
    let mut ledger = started();
    assert_eq!(deliver(&mut ledger, 1, vec![decision(2, 1, false)]), Err(Rejection::Gap));
    deliver(&mut ledger, 1, vec![prepare(1, ""), decision(2, 1, false)]).unwrap();
    assert_eq!(deliver(&mut ledger, 1, vec![prepare(1, "")]), Ok(vec![]));
    assert_eq!((diary(&ledger), ledger.status().prepared), ("prepare1 abort1 ".into(), 0));
}

#[test]
fn a_refused_part_leaves_no_trace() {
    let mut ledger = started();
    deliver(&mut ledger, 1, vec![prepare(1, "no"), decision(2, 1, false)]).unwrap();
    assert_eq!(diary(&ledger), "");
}

#[test]
fn data_is_tied_to_one_name_and_one_cluster() {
    let mut ledger = started();
    ledger.save().unwrap();
    assert!(Ledger::open("other", Diary, ledger.backend.clone()).is_err());
    let stranger = SessionOpened { cluster: "other".into(), epoch: 9, ..Default::default() };
    assert!(matches!(restarted(ledger).open_session(&stranger), Err(Stopped::WrongCluster { .. })));
}

#[test]
fn nothing_is_read_from_a_disk_that_the_cluster_has_not_accepted() {
    let mut ledger = started();
    deliver(&mut ledger, 1, vec![prepare(1, "")]).unwrap();
    let mut ledger = restarted(ledger);
    assert_eq!(ledger.get("diary").unwrap_err().kind(), io::ErrorKind::NotConnected);
    assert_eq!(ledger.scan("").unwrap_err().kind(), io::ErrorKind::NotConnected);

    ledger.open_session(&SessionOpened { cluster: "c".into(), epoch: 1, ..Default::default() }).unwrap();
    assert_eq!(ledger.get("diary").unwrap().unwrap(), "prepare1 ");
}

fn opened(epoch: u64, position: u64) -> SessionOpened {
    SessionOpened { cluster: "c".into(), epoch, position, ..Default::default() }
}

#[test]
fn a_session_raises_the_fence_and_never_lowers_it_and_another_cluster_does_not_pass() {
    let mut ledger = started();
    for epoch in [5, 3] {
        ledger.open_session(&opened(epoch, 0)).unwrap();
        assert_eq!(deliver(&mut ledger, 4, vec![prepare(1, "")]), Err(Rejection::Fenced));
    }
    let foreign = Deliveries { cluster: "other".into(), epoch: 9, floor: 0, items: vec![prepare(1, "")] };
    assert_eq!(ledger.receive(foreign).unwrap(), Err(Rejection::Misaddressed));
}

#[test]
fn the_position_never_goes_back_is_claimed_only_once_saved_and_skips_only_an_accepted_loss() {
    let mut ledger = started();
    deliver(&mut ledger, 1, vec![prepare(1, ""), prepare(2, ""), prepare(1, "")]).unwrap();
    assert_eq!(ledger.position(), 2);
    let unsaved = Deliveries { cluster: "c".into(), epoch: 1, floor: 0, items: vec![prepare(3, "")] };
    ledger.receive(unsaved).unwrap().unwrap();
    assert_eq!(ledger.open_request(Claim::default()).position, 2);

    ledger.open_session(&opened(1, 9)).unwrap();
    assert_eq!(ledger.position(), 3);
    let reason = "it has lost data; use --accept-data-loss";
    let named = ledger.judge_loss(reason).unwrap_err().to_string();
    let mut ledger = ledger.accept_data_loss(named.rsplit(' ').next().unwrap());
    ledger.judge_loss("it has lost other data; use --accept-data-loss").unwrap_err();
    ledger.judge_loss(reason).unwrap();
    ledger.open_session(&opened(1, 9)).unwrap();
    assert_eq!(ledger.position(), 9);
}

#[test]
fn only_a_part_below_the_floor_is_released() {
    let mut ledger = started();
    let items = vec![prepare(1, ""), prepare(2, "")];
    ledger.receive(Deliveries { cluster: "c".into(), epoch: 1, floor: 2, items }).unwrap().unwrap();
    ledger.save().unwrap();
    assert_eq!(diary(&ledger), "prepare1 prepare2 abort1 ");
}

#[test]
fn nothing_is_saved_or_answered_after_a_step_has_failed() {
    let mut ledger = started();
    let items = vec![prepare(1, ""), Delivery { step: None, ..prepare(2, "") }];
    assert!(ledger.receive(Deliveries { cluster: "c".into(), epoch: 1, floor: 0, items }).is_err());
    assert!(ledger.save().is_err());
}

fn stop_at(ledger: &mut TestLedger, floor: u64, items: Vec<Delivery>) -> String {
    let error = ledger.receive(Deliveries { cluster: "c".into(), epoch: 1, floor, items }).unwrap_err();
    assert!(ledger.save().is_err());
    let Stopped::Quarantined(why) = error.into() else { panic!("it is no quarantine") };
    why
}

#[test]
fn a_held_part_is_never_taken_for_other_work_with_its_number() {
    let renamed = |delivery| Delivery { transaction_key: "other".into(), ..delivery };
    for other in
        [renamed(prepare(1, "a")), prepare(1, "b"), renamed(decision(2, 1, true)), renamed(decision(2, 1, false))]
    {
        let mut ledger = started();
        deliver(&mut ledger, 1, vec![prepare(1, "a")]).unwrap();
        assert!(stop_at(&mut ledger, 0, vec![other]).contains("the cluster has lost saved work"));
        assert_eq!(diary(&ledger), "prepare1 ");
    }
}

#[test]
fn what_is_missing_stops_the_shard_unless_it_was_written_off() {
    for (payload, floor, items) in [("no", 0, vec![decision(2, 1, true)]), ("a", 2, vec![])] {
        let holding = |written_off| {
            let mut ledger = started();
            deliver(&mut ledger, 1, vec![prepare(1, payload)]).unwrap();
            ledger.open_session(&SessionOpened { written_off: Some(written_off), ..opened(1, 1) }).unwrap();
            ledger
        };
        assert!(stop_at(&mut holding(0), floor, items.clone()).contains("not the copy"));
        holding(1).receive(Deliveries { cluster: "c".into(), epoch: 1, floor, items }).unwrap().unwrap();
    }
}

#[test]
fn receipts_and_a_cut_are_saved_with_the_vote() {
    struct Wordy;
    impl Shard for Wordy {
        fn prepare(&mut self, _: &mut Store, part: &Part) -> io::Result<Vote> {
            Ok(Vote::not_now("x".repeat(4095 + part.number as usize)))
        }
        fn commit(&mut self, _: &mut Store, _: &Part) -> io::Result<()> {
            unreachable!()
        }
        fn abort(&mut self, _: &mut Store, _: &Part) -> io::Result<()> {
            unreachable!()
        }
    }
    let mut ledger = Ledger::open("s", Wordy, Memory::default()).unwrap();
    ledger.open_session(&SessionOpened { session: 7, serial: 3, ..opened(1, 0) }).unwrap();
    for _ in 0..2 {
        let items = vec![prepare(1, ""), Delivery { issued_at_ms: 99, ..prepare(2, "") }];
        ledger.receive(Deliveries { cluster: "c".into(), epoch: 1, floor: 0, items }).unwrap().unwrap();
        let report = ledger.save().unwrap().remove(0);
        let votes = report.votes.iter().flat_map(|it| &it.vote).map(|it| (it.detail.len(), it.truncated, it.retryable));
        assert_eq!(Vec::from_iter(votes), [(4096, false, true), (4096, true, true)]);
        assert_eq!((report.session, report.serial), (7, 3));
        ledger = Ledger::open("s", Wordy, ledger.backend).unwrap();
        let expected = gavel_proto::Receipts { session: 7, serial: 3, delivery: 2, issued_at_ms: 99 };
        assert_eq!(ledger.open_request(Claim::default()).receipts, Some(expected));
    }
}

#[test]
fn records_in_format_1_are_read() {
    let mut backend = Memory::default();
    let head = Bytes::from_static(b"\x01\x01s\x01\x01c\x01\x01");
    let voted = Bytes::from_static(b"\x01\x01\x01k\x01\x02ok\x01a");
    backend.write(Writes::from([(b"h".to_vec(), Some(head)), (voted_key(1), Some(voted))])).unwrap();
    let mut ledger = Ledger::open("s", Diary, backend).unwrap();
    assert_eq!(deliver(&mut ledger, 1, vec![prepare(1, "a")]).unwrap()[0].votes[0].vote, Some(Vote::yes("ok")));
    deliver(&mut ledger, 1, vec![decision(2, 1, true)]).unwrap();
    assert_eq!(diary(&restarted(ledger)), "commit1 ");
}
