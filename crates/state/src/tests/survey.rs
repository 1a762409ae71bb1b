use super::*;

fn after(millis: u64) -> UnixMillis {
    UnixMillis(START.0 + millis)
}

fn open(log: &Log, shard: Option<&str>, saved_by: UnixMillis) -> Vec<String> {
    let listed = log.state.open_transactions_by_age(shard, saved_by);
    listed.map(|open| format!("{} {}", open.key, open.waits_for.join("+"))).collect()
}

#[test]
fn open_transactions_are_listed_once_each_oldest_first_with_the_shards_that_they_wait_for() {
    let mut log = Log::new();
    let (a, b, _) = (log.shard("a"), log.shard("b"), log.shard("c"));
    for (key, shards) in [("first", ["c", "b"]), ("second", ["a", "b"]), ("third", ["a", "a"])] {
        log.begin(key, across(&shards));
        log.wait(seconds(1));
    }
    assert_eq!(open(&log, None, log.wall), ["first b+c", "second a+b", "third a"]);
    assert_eq!(open(&log, None, after(1000)), ["first b+c", "second a+b"]);
    assert_eq!(open(&log, Some("a"), log.wall), ["second a+b", "third a"]);

    log.vote(b, 1, true);
    log.vote(a, 1, false);
    log.acknowledge(a, 1);
    assert_eq!(open(&log, None, log.wall), ["first c", "second b", "third a"]);
    let owing: Vec<_> = log.state.review_shards().into_iter().map(|shard| shard.owes_since).collect();
    assert_eq!(owing, [2000, 3000, 0].map(|millis| Some(after(millis))), "b is not to blame for the first");
}

#[test]
fn a_record_keeps_when_it_was_saved_decided_and_applied() {
    let mut log = Log::new();
    let (a, key) = (log.shard("a"), key_made_at(START));
    log.begin(&key, across(&["a"]));
    log.stall(seconds(2));
    log.elect();
    log.vote(a, 1, true);
    log.wait(seconds(3));
    log.elect();
    log.acknowledge(a, 1);
    let record = &log.disk[&KeyId::new(Kind::Transaction, &key)];
    assert_eq!(
        record.times(),
        Times { saved_in: Epoch(1), saved: START, underway: after(2000), finished: after(5000) }
    );
    assert_eq!((log.transaction(&key).epoch, log.state.epoch_at(record.finished_at)), (Epoch(2), Some(Epoch(3))));
    assert_eq!(log.state.tally(), Tally { committed: 1, ..Tally::default() });
}

#[test]
fn a_job_shows_what_it_waits_for_and_when_its_latest_attempt_started() {
    let (mut log, id) = (Log::new(), KeyId::new(Kind::Job, "j"));
    let awaited = |log: &Log| log.state.progress(id).unwrap().waits_for;
    log.enqueue("j", job_in("q"));
    assert_eq!(awaited(&log), Awaited::FreeSlot);
    let worker = log.worker("w", &["q"], 1);
    assert_eq!(awaited(&log), Awaited::Attempt(Some("w".into()), Token(1)));
    log.end(worker, 1, failure());
    assert!(matches!(awaited(&log), Awaited::Time(due) if (after(10_000)..after(12_500)).contains(&due)));
    log.wait(seconds(13));
    log.wait(seconds(1));
    log.end(worker, 2, success());
    let times = Times { saved_in: Epoch(1), saved: START, underway: after(13_000), finished: after(14_000) };
    assert_eq!(log.disk[&id].times(), times);
    assert_eq!(log.state.tally(), Tally { succeeded: 1, retries: 1, ..Tally::default() });
}

#[test]
fn a_fence_is_shown_only_once_the_shard_has_answered_a_delivery_of_that_epoch() {
    let mut log = Log::new();
    let a = log.shard("a");
    let fence = |log: &Log| log.state.review_shards()[0].fence.0;
    log.begin("early", across(&["a", "a"]));
    log.vote(a, 1, true);
    assert_eq!(fence(&log), 1);
    log.elect();
    log.begin("late", across(&["a"]));
    log.vote(a, 2, true);
    assert_eq!(fence(&log), 1, "that prepare may have been sent in the first epoch");
    log.vote(a, 3, true);
    assert_eq!(fence(&log), 2);
}

#[test]
fn each_reign_runs_from_its_first_batch_to_its_last() {
    let mut log = Log::new();
    for leader in ["a", "b"] {
        log.direct(Directive::Introduce(leader.into()));
        log.wait(seconds(5));
        log.stall(seconds(1));
        log.elect();
    }
    let reign = |epoch, leader: &str, from| Reign {
        epoch: Epoch(epoch),
        leader: leader.into(),
        from: after(from),
        until: after(from + 5000),
    };
    assert_eq!(log.state.reigns(), [reign(1, "a", 0), reign(2, "b", 6000)]);
}

#[test]
fn a_second_dead_shard_is_not_hidden_by_what_waits_for_the_first() {
    let mut log = Log::new();
    let (second, _first) = (log.shard("second"), log.shard("first"));
    for part in 1..=40 {
        log.stall(Duration::from_millis(10));
        log.begin(&part.to_string(), across(&["second", "first"]));
        if part < 30 {
            log.vote(second, part, true);
        }
    }
    let owing: Vec<_> = log.state.review_shards().into_iter().map(|shard| shard.owes_since).collect();
    assert_eq!(owing, [Some(after(300)), Some(after(10))]);
}

#[test]
fn the_tally_counts_each_way_of_ending() {
    let mut log = Log::new();
    log.direct(Directive::Introduce("leader".into()));
    log.shard("a");
    let worker = log.worker("w", &["q"], 2);
    for key in ["fails", "is cancelled"] {
        log.enqueue(key, job_in("q"));
    }
    log.end(worker, 1, Ending::Failed { error: "hopeless".into(), permanent: true });
    log.cancel("is cancelled");
    log.begin("stale", TransactionSpec { completes: completing("fails", Token(1)), ..across(&["a"]) });
    for _ in 0..2 {
        log.direct(Directive::ExpireWorker(worker));
    }
    let expected = Tally { failed: 1, cancelled: 1, stale_attempt: 1, workers_lost: 1, reigns: 1, ..Tally::default() };
    assert_eq!(log.state.tally(), expected);
}

#[test]
fn a_transaction_shows_the_shards_that_it_waits_for() {
    let mut log = Log::new();
    log.shard("a");
    log.begin("t", across(&["a"]));
    let progress = log.state.progress(KeyId::new(Kind::Transaction, "t")).unwrap();
    assert_eq!(progress.waits_for, Awaited::Shards(smallvec!["a".into()]));
}
