use gavel_sdk::Bytes;

use super::*;

fn book(mode: Mode) -> Book {
    Book::new(mode, false, RangeSet::new(), Vec::new())
}

fn prepare(number: u64, keys: &[&str]) -> Delivery {
    let payload = Bytes::from(serde_json::json!({"function": "f", "keys": keys}).to_string());
    Delivery {
        number,
        part: number,
        transaction_key: format!("t{number}"),
        step: Some(Step::Prepare(payload)),
        ..Default::default()
    }
}

fn decision(number: u64, part: u64, commit: bool) -> Delivery {
    Delivery {
        number,
        part,
        transaction_key: format!("t{part}"),
        step: Some(Step::Commit(commit)),
        ..Default::default()
    }
}

/// Returns the parts that may then be prepared.
fn deliver(book: &mut Book, items: impl Into<Vec<Delivery>>) -> Vec<u64> {
    book.receive(Deliveries { items: items.into(), ..Deliveries::default() }).unwrap();
    let tasks = std::iter::from_fn(|| book.next_to_prepare(usize::MAX));
    tasks.map(|(Task::Prepare { part, .. } | Task::Settle { part, .. })| part).collect()
}

#[test]
fn conflicting_parts_run_in_log_order_and_the_rest_at_once() {
    let mut book = book(Mode::Prepared);
    let parts = [prepare(1, &["a"]), prepare(2, &["a", "b"]), prepare(3, &["b"]), prepare(4, &["c"])];
    assert_eq!(deliver(&mut book, parts), [1, 4]);
    book.voted(1, Vote::yes(""), None);
    assert!(deliver(&mut book, [decision(5, 1, true)]).is_empty());
    assert!(matches!(book.next_to_settle(), Some(Task::Settle { part: 1, commit: true, .. })));
    book.settled(1, true).unwrap();
    assert_eq!(deliver(&mut book, []), [2]);
    book.voted(2, Vote::no(""), None);
    assert_eq!(deliver(&mut book, []), [3]);
}

#[test]
fn a_reservation_keeps_its_keys_only_while_it_runs() {
    let mut book = book(Mode::Reserve);
    assert_eq!(deliver(&mut book, [prepare(1, &["a"]), prepare(2, &["a"])]), [1]);
    book.voted(1, Vote::yes(""), None);
    assert_eq!(deliver(&mut book, []), [2]);
}

#[test]
fn the_position_grows_with_every_answer_although_an_earlier_part_is_stuck() {
    let mut book = book(Mode::Prepared);
    deliver(&mut book, [prepare(1, &[]), prepare(2, &[])]);
    book.voted(2, Vote::yes(""), None);
    assert_eq!(book.checkpoint().position, 1);
    deliver(&mut book, [prepare(2, &[]), decision(3, 2, true)]);
    assert_eq!(book.checkpoint().position, 1);
    book.next_to_settle().unwrap();
    book.settled(2, true).unwrap();
    assert_eq!(book.checkpoint().position, 2);
}

#[test]
fn a_prepare_that_its_abort_overtook_never_runs() {
    let mut book = book(Mode::Prepared);
    assert!(deliver(&mut book, [decision(2, 1, false), prepare(1, &[])]).is_empty());
    let Checkpoint { done, acknowledgements_owed, .. } = book.checkpoint();
    assert_eq!(acknowledgements_owed, [1]);
    assert!(deliver(&mut Book::new(Mode::Prepared, false, done, Vec::new()), [prepare(1, &[])]).is_empty());
}

#[test]
fn an_abort_waits_for_a_prepare_that_is_running_and_then_undoes_it() {
    let mut book = book(Mode::Prepared);
    deliver(&mut book, [prepare(1, &[])]);
    deliver(&mut book, [decision(2, 1, false)]);
    assert!(book.next_to_settle().is_none() && !book.has_unsaved());
    book.voted(1, Vote::yes(""), None);
    assert!(matches!(book.next_to_settle(), Some(Task::Settle { part: 1, commit: false, .. })));
}

#[test]
fn a_commit_of_an_unknown_part_is_never_acknowledged() {
    let mut book = book(Mode::Reserve);
    let commit = Deliveries { items: vec![decision(2, 1, true)], ..Deliveries::default() };
    assert!(matches!(book.receive(commit), Err(Error::Lost(_))));
    assert!(!book.has_unsaved());
}

#[test]
fn after_an_accepted_loss_every_answer_raises_the_position_and_it_never_passes_the_deliveries_made() {
    // Four deliveries are written off. Part 1 was stuck, and is now part 6. Decision 5 is about a forgotten vote.
    let mut book = Book::new(Mode::Prepared, true, RangeSet::new(), Vec::new());
    book.open(4).unwrap();
    assert_eq!(book.position(), 4);
    assert_eq!(deliver(&mut book, [decision(5, 4, false), prepare(6, &[]), prepare(7, &[])]), [6, 7]);
    assert_eq!(book.position(), 5);
    for (part, position) in [(7, 6), (6, 7)] {
        book.voted(part, Vote::no(""), None);
        assert_eq!(book.position(), position);
    }
    deliver(&mut book, [decision(8, 6, false)]);
    book.receive(Deliveries { floor: 7, ..Deliveries::default() }).unwrap();
    assert_eq!(book.position(), 8);
}

#[test]
fn a_loss_writes_off_only_what_was_reported_and_the_floor_fills_the_rest() {
    // The backup had done 1 and 7. The lost database had done 1, 2, 3, 6 and 7, so 6 is beyond its position.
    let restored = |accepts| Book::new(Mode::Prepared, accepts, RangeSet::from_iter([1..2, 7..8]), Vec::new());
    assert!(restored(false).open(5).is_err() && restored(false).open(2).is_ok());
    let mut book = restored(true);
    book.open(2).unwrap();
    assert!(!book.done.contains(&2), "nothing is written off unless something was lost");
    book.open(5).unwrap();
    assert_eq!(book.position(), 6);
    assert!(deliver(&mut book, [prepare(5, &[]), prepare(7, &[])]).is_empty(), "an old number never runs");
    book.receive(Deliveries { floor: 8, ..Deliveries::default() }).unwrap();
    assert_eq!(book.position(), 7);
}

#[test]
fn later_transactions_cannot_take_every_place_that_an_earlier_one_needs() {
    let mut book = book(Mode::Prepared);
    let start = |book: &mut Book| std::iter::from_fn(|| book.next_to_prepare(16)).count();
    // Parts 2 and 3 are one transaction, for which all the later ones may be waiting on another shard.
    let mut items = vec![prepare(1, &["a", "b"]), prepare(2, &["a"]), prepare(3, &["b"])];
    items[2].transaction_key = items[1].transaction_key.clone();
    items.extend((4..40).map(|part| prepare(part, &[])));
    book.receive(Deliveries { items, ..Deliveries::default() }).unwrap();
    start(&mut book);
    book.voted(1, Vote::no(""), None);
    book.receive(Deliveries { items: vec![decision(40, 1, false)], ..Deliveries::default() }).unwrap();
    start(&mut book);
    assert!(book.prepared.contains(&2) && book.prepared.contains(&3));
}

#[test]
fn an_inventory_waits_for_what_is_running_and_leaves_no_gap() {
    let mut book = book(Mode::Prepared);
    // Delivery 4 was lost with an earlier tenure, and part 6 waits for part 1.
    let parts = [prepare(1, &["a"]), prepare(2, &[]), prepare(3, &[]), prepare(5, &[]), prepare(6, &["a"])];
    assert_eq!(deliver(&mut book, parts), [1, 2, 3, 5]);
    [1, 2, 3].into_iter().for_each(|part| book.voted(part, Vote::yes(""), None));
    deliver(&mut book, [decision(7, 2, true)]);

    book.wind_down(&[2, 3]);
    assert_eq!(book.take_inventory(), None, "part 5 is being prepared");
    book.voted(5, Vote::yes(""), None);
    assert_eq!(book.take_inventory(), None, "part 2 is being committed");
    assert!(matches!(book.next_to_settle(), Some(Task::Settle { part: 2, commit: true, .. })));
    book.settled(2, true).unwrap();

    let held = book.take_inventory().unwrap();
    let held = Vec::from_iter(held.iter().map(|held| (held.part, &held.transaction_key[..], held.voted_yes)));
    assert_eq!(held, [(1, "t1", true), (5, "t5", true), (6, "t6", false)]);
    assert_eq!(book.checkpoint().position, 7);
    assert!(deliver(&mut book, [decision(8, 1, false)]).is_empty());
    book.settled(1, true).unwrap();
    assert!(deliver(&mut book, []).is_empty(), "part 6 never runs");
}

#[test]
fn a_held_part_is_never_taken_for_other_work_with_its_number() {
    let renamed = |delivery| Delivery { transaction_key: "other".into(), ..delivery };
    for other in [renamed(prepare(1, &[])), prepare(1, &["b"]), renamed(decision(2, 1, true))] {
        let mut book = book(Mode::Prepared);
        deliver(&mut book, [prepare(1, &[])]);
        book.voted(1, Vote::yes(""), None);
        let error = book.receive(Deliveries { items: vec![other], ..Deliveries::default() }).unwrap_err();
        assert!(error.to_string().contains("the cluster has lost saved work") && book.next_to_settle().is_none());
    }
}

#[test]
fn a_hole_below_the_floor_stops_the_shard_unless_it_was_written_off() {
    let raise = |written_off| {
        let mut book = Book::new(Mode::Prepared, false, RangeSet::from_iter([1..3, 4..6]), Vec::new());
        book.set_written_off(Some(written_off));
        book.receive(Deliveries { floor: 6, ..Deliveries::default() })
    };
    assert!(matches!(raise(2), Err(Error::Hole(3))));
    raise(3).unwrap();
}

#[test]
fn a_conflict_keeps_its_turn_and_is_tried_again_until_its_time_is_up_or_it_is_aborted() {
    let mut book = book(Mode::Prepared);
    let first = Delivery { vote_within_ms: 60_000, ..prepare(1, &["a"]) };
    assert_eq!(deliver(&mut book, [first, prepare(2, &["a"])]), [1]);
    book.conflicted(1, Conflict::Rollback, String::new(), Instant::now()).unwrap();
    assert!(deliver(&mut book, []).is_empty());
    book.try_again(1);
    assert_eq!(deliver(&mut book, []), [1]);

    let late = Instant::now() + std::time::Duration::from_secs(60);
    assert_eq!(book.conflicted(1, Conflict::Lock, "locked".into(), late), None);
    assert_eq!(book.checkpoint().votes_owed[0].vote, Some(Vote::not_now("locked")));

    assert_eq!(deliver(&mut book, []), [2]);
    book.conflicted(2, Conflict::Lock, String::new(), late).unwrap();
    book.try_again(2);
    deliver(&mut book, [decision(3, 2, false)]);
    assert!(book.next_to_retry(usize::MAX).is_none());
    assert_eq!(book.checkpoint().acknowledgements_owed, [2]);
}
