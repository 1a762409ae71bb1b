//! The work and the memory that one entry can cause are bounded, and what is left over is done in later entries.

use std::ops::Range;

use super::{
    restores::{list, plan, report, settle},
    *,
};

const STEPS: usize = 8;
const MANY: usize = 200;

fn with_small_budget() -> Log {
    let mut log = Log::new();
    log.configure(|settings| settings.steps_per_entry = STEPS);
    log
}

fn enqueue_many(log: &mut Log, spec: impl Fn(usize) -> JobSpec) {
    let enqueue = |n| Command::Enqueue(keyed(&format!("job-{n}"), spec(n)), log.check(&[]));
    log.entry(Vec::new(), &Vec::from_iter((0..MANY).map(enqueue)));
}

fn begin_many(log: &mut Log, spec: impl Fn(usize) -> TransactionSpec) {
    let begin = |n| Command::Begin(Keyed::new(Kind::Transaction, format!("t-{n}").into(), spec(n)), log.check(&[]));
    log.entry(Vec::new(), &Vec::from_iter((0..MANY).map(begin)));
}

fn votes(shard: Grant, parts: impl Iterator<Item = u64>, detail: &[u8]) -> Command {
    let votes = parts.map(|part| (Sequence(part), Vote::new(true, detail.into()))).collect();
    let report = ShardReport { position: Sequence(MANY as u64), votes, applied: Few::new(), ..Default::default() };
    Command::ShardReport(shard_id(shard), shard.session, report)
}

/// Has `trigger` append an entry, and then finishes the due work. Requires that `count`, which is the test's own measure
/// of that work, rises by `MANY` in all, and never by much in one entry.
#[track_caller]
fn expect_gradual(log: &mut Log, count: impl Fn(&Log) -> usize, trigger: impl FnOnce(&mut Log)) {
    let mut counts = vec![count(log)];
    trigger(log);
    counts.push(count(log));
    while log.state.has_due_work() {
        log.entry(Vec::new(), &[]);
        counts.push(count(log));
    }
    let rises: Vec<_> = counts.windows(2).map(|pair| pair[1] - pair[0]).collect();
    assert!(rises.iter().all(|&rise| rise <= 2 * STEPS), "one entry did too much: {rises:?}");
    assert_eq!(rises.iter().sum::<usize>(), MANY, "the rest must be done later");
}

fn queue(log: &Log) -> QueueSummary {
    log.state.count_queues().by_name().remove("q").unwrap_or_default()
}

#[test]
fn jobs_that_fall_due_together() {
    let mut log = with_small_budget();
    enqueue_many(&mut log, |_| JobSpec { delay: seconds(1), ..job_in("q") });
    expect_gradual(&mut log, |log| queue(log).ready, |log| log.wait(seconds(1)));
}

#[test]
fn a_worker_with_many_slots_that_joins_a_backlog_and_then_dies() {
    let mut log = with_small_budget();
    enqueue_many(&mut log, |_| JobSpec { retries: Retries::AtMostOnce, ..job_in("q") });
    expect_gradual(&mut log, |log| queue(log).running, |log| _ = log.worker("w", &["q"], 10_000));

    let session = log.state.worker_session("w").unwrap();
    let lost = |log: &Log| log.state.tally().lost as usize;
    expect_gradual(&mut log, lost, |log| log.direct(Directive::ExpireWorker(session)));
}

#[test]
fn an_attempt_is_stale_as_soon_as_its_session_has_ended() {
    let mut log = with_small_budget();
    log.shard("a");
    enqueue_many(&mut log, |_| job_in("q"));
    let session = log.worker("w", &["q"], 10_000);
    log.finish_due_work();
    let last = log.state.dispatches(session).1.pop().unwrap();

    log.direct(Directive::ExpireWorker(session));
    log.end(session, last.number.0, success());
    log.begin("late", TransactionSpec { completes: completing(&last.job, last.token), ..across(&["a"]) });
    assert_eq!(log.job(&last.job), Some(JobState::Running), "its turn has not come");
    assert_eq!(log.transaction("late").decision, Some(Decision::Abort(AbortCause::StaleAttempt)));
    log.finish_due_work();
    assert_eq!(log.job(&last.job), Some(JobState::Waiting));
}

#[test]
fn attempts_whose_deadlines_are_restarted_and_then_pass() {
    let mut log = with_small_budget();
    enqueue_many(&mut log, |_| JobSpec { timeout: Some(seconds(1)), ..job_in("q") });
    log.worker("w", &["q"], 10_000);
    log.finish_due_work();

    log.stall(seconds(5));
    log.elect();
    assert!(log.finish_due_work() >= MANY / STEPS - 1, "moving the deadlines takes many entries");
    assert_eq!(queue(&log).running, MANY);
    expect_gradual(&mut log, |log| queue(log).delayed, |log| log.wait(seconds(1)));
}

#[test]
fn transactions_that_time_out_together() {
    let mut log = with_small_budget();
    log.shard("a");
    begin_many(&mut log, |_| across(&["a"]));
    expect_gradual(&mut log, |log| log.state.undelivered_decisions(), |log| log.wait(VOTE_TIMEOUT));
}

#[test]
fn transactions_whose_last_votes_arrive_together_commit_however_late_their_turn_comes() {
    let mut log = with_small_budget();
    let shard = log.shard("a");
    begin_many(&mut log, |_| across(&["a"]));
    let vote_and_stall = |log: &mut Log| {
        log.run(votes(shard, 1..=MANY as u64, b""));
        log.stall(2 * VOTE_TIMEOUT);
    };
    expect_gradual(&mut log, |log| log.state.tally().committed as usize, vote_and_stall);
}

#[test]
fn transactions_that_waited_for_a_quarantine_commit_when_it_ends() {
    let mut log = with_small_budget();
    let [a, b] = ["a", "b"].map(|name| log.shard(name));
    begin_many(&mut log, |_| across(&["a", "b"]));
    log.run(votes(a, 1..=MANY as u64, b""));
    // Most of the commits are still waiting for budget when the quarantine begins.
    let return_empty = open_shard(claim("a", 2, 1, Intent::Replace(a.session)), 0);
    log.entry(Vec::new(), &[votes(b, 1..=MANY as u64, b""), return_empty]);
    let early = log.state.undelivered_decisions();
    log.finish_due_work();
    log.wait(VOTE_TIMEOUT - seconds(1));
    assert!(early <= STEPS && log.state.undelivered_decisions() == early);

    let return_whole = open_shard(claim("a", 3, 1, Intent::Replace(a.session)), MANY as u64);
    let committed = |log: &Log| log.state.tally().committed as usize;
    let count = |log: &Log| if log.state.shard("a").unwrap().quarantined { 0 } else { committed(log) };
    expect_gradual(&mut log, count, |log| _ = log.run(return_whole));
}

#[test]
fn a_shard_that_writes_off_a_backlog_is_sent_nothing_until_all_of_it_is_aborted() {
    let mut log = with_small_budget();
    let old = log.shard("a");
    begin_many(&mut log, |_| across(&["a"]));
    log.run(votes(old, 0..0, b""));

    let claim = claim("a", 2, 1, Intent::Replace(old.session));
    let open = Command::OpenShard(OpenShard { claim, position: Sequence(0), accept_data_loss: true, receipts: None });
    let issued = |log: &Log| log.state.next_delivery(shard_id(old)).0 as usize;
    expect_gradual(&mut log, issued, |log| {
        let new = granted(log.run(open));
        assert_eq!((log.owed(new), log.state.floor(shard_id(new))), (vec![], Sequence(0)));
    });
    let aborts = (1..=MANY as u64).map(|part| (MANY as u64 + part, part, Step::Abort));
    assert_eq!(log.owed(old), Vec::from_iter(aborts));
    assert_eq!(
        log.effects,
        [Effect::Deliver(shard_id(old), DeliveryKind::Prepare)],
        "its handler is told when to begin"
    );
}

#[test]
fn an_inventory_of_many_parts_under_one_key_and_its_verdict() {
    let mut log = with_small_budget();
    log.shard("a");
    log.restore(plan(&log));
    let held = Vec::from_iter((1..=MANY as u64).map(|part| (part, "one", true)));
    let open = |log: &Log| log.state.open_transactions();
    expect_gradual(&mut log, open, |log| {
        report(log, "a", MANY as u64, &held);
        assert!(log.state.transaction_bytes() >= MANY * ROW_BYTES, "what is only listed so far counts too");
    });
    let committed = |log: &Log| log.state.tally().committed as usize;
    expect_gradual(&mut log, committed, |log| assert_eq!(settle(log, "one", true), Verdict::Done));
}

#[test]
fn an_inventory_that_lacks_all_that_the_backup_had_open() {
    let mut log = with_small_budget();
    log.shard("a");
    begin_many(&mut log, |_| across(&["a"]));
    log.restore(plan(&log));
    expect_gradual(&mut log, |log| log.disk.len(), |log| _ = report(log, "a", 0, &[]));
}

#[test]
fn a_second_restore_in_the_middle_of_an_inventory_or_a_verdict_loses_neither() {
    let mut log = with_small_budget();
    log.shard("a");
    log.restore(plan(&log));
    let held = Vec::from_iter((1..=MANY as u64).map(|part| (part, "one", true)));
    report(&mut log, "a", MANY as u64, &held);
    assert_eq!(settle(&mut log, "one", true), Verdict::Done);
    assert!(log.state.has_due_work());

    log.restore(plan(&log));
    let shard = report(&mut log, "a", MANY as u64, &held);
    log.finish_due_work();
    let mut owed = Vec::from_iter(log.owed(shard).into_iter().map(|(_, part, step)| (part, step)));
    owed.sort_by_key(|&(part, _)| part);
    assert_eq!(owed, Vec::from_iter((1..=MANY as u64).map(|part| (part, Step::Commit))));
}

#[test]
fn idle_pools_cost_nothing_while_a_job_waits_on_another_queue() {
    let mut log = with_small_budget();
    log.enqueue("unserved", job_in("elsewhere"));
    for n in 0..50 {
        log.worker(&format!("w-{n}"), &[&format!("private-{n}"), "q"], 1);
    }
    log.finish_due_work();
    log.wait(seconds(1));
    assert_eq!(log.steps, 0);
    log.enqueue("served", job_in("private-7"));
    assert_eq!(log.started(), ["served"]);
}

#[test]
fn a_queue_that_many_pools_serve_reaches_them_all() {
    let mut log = with_small_budget();
    for n in 0..MANY {
        log.worker(&format!("w-{n}"), &[&format!("private-{n}"), "q"], 1);
    }
    expect_gradual(&mut log, |log| queue(log).running, |log| enqueue_many(log, |_| job_in("q")));
}

#[test]
fn errors_count_as_backlog_and_are_shortened_once_they_have_had_their_share() {
    const ERROR_BYTES: usize = 4096;
    let mut log = Log::new();
    log.configure(|settings| settings.job_error_bytes = 10 * ERROR_BYTES);
    let attempts = |n| if n == MANY - 1 { 1 } else { 2 };
    enqueue_many(&mut log, |n| JobSpec {
        retries: Retries::UpTo { attempts: attempts(n), backoff: seconds(1) },
        ..job_in("q")
    });
    let session = log.worker("w", &["q"], 10_000);
    let before = log.state.job_bytes();

    let failure = Ending::Failed { error: "é".repeat(ERROR_BYTES / 2).into(), permanent: false };
    let endings = (1..=MANY as u64).map(|dispatch| (Sequence(dispatch), failure.clone())).collect();
    log.run(Command::WorkerReport(session, WorkerReport { endings, goodbye: false }));
    let error_bytes = |n| log.job_status(&format!("job-{n}")).unwrap().error.unwrap().len();
    assert_eq!([9, 10, MANY - 1].map(error_bytes), [ERROR_BYTES, 127, ERROR_BYTES], "a final error is kept whole");
    let waiting_errors: usize = (0..MANY - 1).map(error_bytes).sum();
    assert_eq!(log.state.job_bytes(), before - before / MANY + waiting_errors);
    assert_eq!(log.state.queue_bytes("q"), log.state.job_bytes());
}

#[test]
fn a_result_that_waits_for_a_transaction_counts_as_backlog() {
    let mut log = Log::new();
    log.shard("a");
    let session = log.worker("w", &["q"], 1);
    log.enqueue("job", job_in("q"));
    let token = log.dispatched()[0].token;
    log.begin("t", TransactionSpec { completes: completing("job", token), ..across(&["a"]) });
    let before = log.state.job_bytes();
    log.end(session, 1, Ending::Succeeded(vec![0; 60_000].into()));
    assert_eq!(log.state.job_bytes(), before + 60_000);
}

#[test]
fn vote_details_count_against_the_shard_that_keeps_them_waiting() {
    let mut log = Log::new();
    let alive = log.shard("alive");
    log.shard("dead");
    begin_many(&mut log, |_| across(&["alive", "dead"]));
    let before = log.state.transaction_bytes();
    log.run(votes(alive, 1..=MANY as u64, &[0; 4096]));
    assert!(log.state.transaction_bytes() == before && before > MANY * 4096, "room was kept for them");
    let charged = ["alive", "dead"].map(|name| log.state.shard(name).unwrap().bytes);
    assert_eq!(charged, [0, log.state.transaction_bytes()]);

    log.wait(VOTE_TIMEOUT);
    assert_eq!(log.state.transaction_bytes(), MANY * (2 * ROW_BYTES + 4096));
}

#[test]
fn long_keys_count_as_backlog() {
    let bytes_with = |key: &str| {
        let mut log = Log::new();
        log.shard("a");
        log.enqueue(key, job_in("q"));
        log.begin(key, TransactionSpec { jobs: vec![keyed(&format!("{key}.job-0"), job_in("q"))], ..across(&["a"]) });
        (log.state.job_bytes(), log.state.transaction_bytes())
    };
    let (short, long) = (bytes_with("k"), bytes_with(&"k".repeat(200)));
    assert_eq!((long.0 - short.0, long.1 - short.1), (200, 200 + 2 * 206));
}

#[test]
fn a_no_vote_whose_decision_was_still_due_aborts_its_transaction_after_a_restore() {
    let mut log = with_small_budget();
    let a = log.shard("a");
    log.shard("b");
    log.shard("c");
    begin_many(&mut log, |_| across(&["a", "b", "c"]));
    let no = |part| (Sequence(part), Vote::new(false, Default::default()));
    let last = MANY as u64;
    let refusals = ShardReport {
        position: Sequence(last),
        votes: (1..=last).map(no).collect(),
        applied: Few::new(),
        ..Default::default()
    };
    log.run(Command::ShardReport(shard_id(a), a.session, refusals));
    let key = format!("t-{}", last - 1);
    assert_eq!(log.transaction(&key).decision, None, "its turn has not come");

    // The lost cluster went on to abort it, which two of its shards have applied.
    log.restore(plan(&log));
    report(&mut log, "a", 2 * last, &[]);
    report(&mut log, "b", 2 * last, &[]);
    let c = report(&mut log, "c", last, &[(last, &key, true)]);
    log.finish_due_work();
    assert_eq!(refused(settle(&mut log, &key, true)), Code::Invalid);
    assert_eq!(log.owed(c), [(last, last, Step::Skip), (last + 1, last, Step::Abort)]);
}

#[test]
fn a_transaction_times_out_while_votes_keep_arriving_faster_than_they_are_decided() {
    let mut log = with_small_budget();
    let busy = log.shard("busy");
    log.shard("dead");
    log.begin("waiting", across(&["dead"]));
    log.stall(VOTE_TIMEOUT);
    for round in 0..10 {
        let begin = |n| Keyed::new(Kind::Transaction, format!("t-{round}-{n}").into(), across(&["busy"]));
        let mut commands = Vec::from_iter((0..3 * STEPS).map(|n| Command::Begin(begin(n), log.check(&[]))));
        let first = log.state.next_delivery(shard_id(busy)).0;
        commands.push(votes(busy, first..first + 3 * STEPS as u64, b""));
        log.entry(Vec::new(), &commands);
        log.stall(seconds(1));
    }
    assert_eq!(log.transaction("waiting").decision, Some(Decision::Abort(AbortCause::TimedOut)));
}

#[test]
fn the_unfinished_list_of_a_process_that_is_replaced() {
    let mut log = with_small_budget();
    log.restore(plan(&log));
    let first = log.shard("a");
    let held = Vec::from_iter((1..=MANY as u64).map(|part| (part, "only on the first one's disk", true)));
    list(&mut log, first, MANY as u64, &held, MANY + 1);

    let discarded = |log: &Log| MANY - log.state.transaction_bytes() / ROW_BYTES;
    let mut second = first;
    expect_gradual(&mut log, discarded, |log| {
        second = granted(log.run(open_shard(claim("a", 2, 1, Intent::Replace(first.session)), 9)));
        assert!(!log.state.wants_inventory(shard_id(second)), "there is nowhere to put a list yet");
    });
    assert_eq!(log.effects, [Effect::Dismiss(second.session, Dismissal::Challenged)], "it is asked at its next claim");
    list(&mut log, second, 9, &[(9, "held", true)], 1);
    assert_eq!(Vec::from_iter(log.state.doubts().map(|doubt| doubt.key)), ["held"]);
}

#[test]
fn a_snapshot_copies_neither_an_inventory_nor_the_verdicts() {
    const PARTS: u64 = 20_000;
    let mut log = Log::new();
    log.restore(plan(&log));
    let shard = log.shard("a");
    let keys = Vec::from_iter((1..=PARTS).map(|part| format!("t-{part}")));
    let held = Vec::from_iter((1..).zip(&keys).map(|(part, key)| (part, key.as_str(), true)));
    log.configure(|settings| settings.steps_per_entry = PARTS as usize / 2);
    list(&mut log, shard, PARTS, &held, held.len());

    let mut image = None;
    let taking = allocation_counter::measure(|| image = Some(log.state.image())).bytes_total;
    let settling = allocation_counter::measure(|| log.state.settle("t-1", true, true).unwrap()).bytes_total;
    assert!(taking < 2 * PARTS && settling < 2 * PARTS, "{taking} bytes for the image, {settling} for one verdict");
}

#[test]
fn a_shard_may_be_ahead_of_the_backup_while_an_earlier_list_is_discarded() {
    let mut log = with_small_budget();
    log.restore(plan(&log));
    let first = log.shard("a");
    let held = Vec::from_iter((1..=MANY as u64).map(|part| (part, "one", true)));
    list(&mut log, first, MANY as u64, &held, MANY + 1);
    let second = granted(log.run(open_shard(claim("a", 2, 1, Intent::Replace(first.session)), 9)));
    granted(log.run(open_shard(claim("a", 3, 1, Intent::Replace(second.session)), 9)));
    log.finish_due_work();
    assert!(log.state.wants_inventory(shard_id(first)));
}

#[test]
fn an_error_that_is_replaced_or_finished_gives_back_its_share() {
    const ERROR_BYTES: usize = 4096;
    let mut log = Log::new();
    log.configure(|settings| settings.job_error_bytes = ERROR_BYTES);
    let session = log.worker("w", &["q"], 1);
    for (key, dispatches) in [("first", [1, 2]), ("second", [4, 5])] {
        log.enqueue(key, job_in("q"));
        for dispatch in dispatches {
            log.end(session, dispatch, Ending::Failed { error: "e".repeat(ERROR_BYTES).into(), permanent: false });
            assert_eq!(log.job_status(key).unwrap().error.unwrap().len(), ERROR_BYTES);
            log.wait(seconds(60));
        }
        log.cancel(key);
    }
}

#[test]
fn every_payload_and_key_counts_as_backlog() {
    let long_key = "k".repeat(200);
    let mut log = Log::new();
    log.shard("a");
    log.begin("t", across(&["a", "a"]));
    assert_eq!(log.state.transaction_bytes(), 2 * (ROW_BYTES + "part".len() + Vote::DETAIL_BYTES));
    log.enqueue("job", JobSpec { retry_of: Some(Box::new(long_key.as_str().into())), ..job_in("q") });
    assert_eq!(log.state.job_bytes(), ROW_BYTES + "job".len() + 200);

    let mut log = Log::new();
    log.restore(plan(&log));
    report(&mut log, "a", 1, &[(1, &long_key, true)]);
    assert_eq!(log.state.transaction_bytes(), ROW_BYTES + 200);
}

#[test]
fn a_decision_costs_a_step_for_each_part_and_job() {
    let mut log = with_small_budget();
    let shard = log.shard("a");
    let jobs = |n| Vec::from_iter((0..3).map(|job| keyed(&format!("job-{n}-{job}"), job_in("q"))));
    begin_many(&mut log, |n| TransactionSpec { jobs: jobs(n), ..across(&["a", "a"]) });
    log.run(votes(shard, 1..=2, b""));
    assert_eq!(log.steps, 5);
    log.wait(VOTE_TIMEOUT);
    assert_eq!(log.state.tally().timed_out, 2);
    assert_eq!(log.steps, 10);
}

#[test]
fn forgetting_a_pool_costs_a_step_for_each_queue() {
    let mut log = Log::new();
    let session = log.worker("w", &["p", "q", "r"], 1);
    log.direct(Directive::ExpireWorker(session));
    assert_eq!(log.steps, 1 + 3);
}

#[test]
fn a_queue_is_forgotten_with_its_last_job_and_worker() {
    let mut log = Log::new();
    log.enqueue("job", job_in("q"));
    let sessions = ["v", "w"].map(|name| log.worker(name, &["q"], 1));
    assert_eq!(queue(&log).workers, 2);
    assert_eq!(log.state.open_jobs(), 1);
    log.cancel("job");
    for session in sessions {
        log.direct(Directive::ExpireWorker(session));
    }
    assert!(log.state.count_queues().by_name().is_empty());
}

#[test]
fn assigning_costs_a_step_for_each_check_job_and_queue() {
    let mut log = Log::new();
    log.worker("w", &["p", "q", "r"], 1);
    log.enqueue("job", job_in("q"));
    assert_eq!(log.steps, 1 + 1 + 3);
    log.worker("no job is ready for it", &["q"], 1);
    assert_eq!(log.steps, 0);
}

#[test]
fn a_pool_is_checked_once_for_a_burst_and_not_at_all_for_a_job_that_has_gone() {
    let mut log = Log::new();
    log.enqueue("unserved", job_in("elsewhere"));
    log.worker("w", &["q"], 10);
    let check = log.check(&[]);
    let enqueue = |key| Command::Enqueue(keyed(key, job_in("q")), check);
    log.entry(Vec::new(), &["a", "b", "c"].map(enqueue));
    assert_eq!(log.steps, 1 + 3 + 1, "one check, three jobs and one queue");
    log.entry(Vec::new(), &[enqueue("gone"), Command::Cancel(KeyId::new(Kind::Job, "gone"))]);
    assert_eq!(log.steps, 1);
}

#[test]
fn the_workers_of_a_pool_share_one_list_of_queues() {
    let mut log = Log::new();
    for name in ["v", "w"] {
        log.worker(name, &["q"], 1);
    }
    let workers = log.state.review_workers();
    assert_eq!(log.state.worker_count(), 2);
    assert!(Arc::ptr_eq(&workers[0].queues, &workers[1].queues));
}

#[test]
fn a_restore_in_the_middle_of_a_write_off_does_not_leave_the_shard_recovering() {
    let mut log = with_small_budget();
    let old = log.shard("a");
    begin_many(&mut log, |_| across(&["a"]));
    log.run(votes(old, 0..0, b""));
    let claim = claim("a", 2, 1, Intent::Replace(old.session));
    log.run(Command::OpenShard(OpenShard { claim, position: Sequence(0), accept_data_loss: true, receipts: None }));
    assert!(log.state.has_due_work());

    log.restore(plan(&log));
    let last = MANY as u64;
    let shard = report(&mut log, "a", last, &[]);
    log.finish_due_work();
    assert_eq!(log.effects, [Effect::Dismiss(shard.session, Dismissal::Challenged)]);
}

/// How many parts with the longest keys take 1.5 GiB once they have been adopted.
const ROOM_FOR_LISTS: usize = (3_usize << 29).div_ceil(ROW_BYTES + 272 + 128);

#[test]
fn shards_can_list_only_so_many_parts_between_them() {
    let mut log = Log::new();
    log.restore(plan(&log));
    let [liar, empty] = ["liar", "empty"].map(|name| log.shard(name));
    // As if others had listed all but one.
    log.state.shards.pretend_listed(ROOM_FOR_LISTS - 1);
    let mut send = |shard: Grant, parts: &[u64], total| {
        let held = parts
            .iter()
            .map(|&part| Held { part: Sequence(part), key: "k".into(), voted_yes: true, context: None })
            .collect();
        log.state.execute_rare(Command::Inventory(
            shard_id(shard),
            shard.session,
            Inventory { highest: Sequence(9), held, total, token: None },
        ))
    };
    assert_eq!(send(liar, &[1], 9), Verdict::Done);
    assert_eq!(refused(send(liar, &[2], 9)), Code::Overloaded);
    assert_eq!(send(empty, &[], 0), Verdict::Done);
    assert_eq!(log.state.shards.listed_parts(), ROOM_FOR_LISTS);
    assert!(!log.state.wants_inventory(shard_id(empty)));
}

#[test]
fn what_a_shard_has_listed_and_left_takes_no_room_from_new_transactions() {
    let held = Vec::from_iter((1..=MANY as u64).map(|part| (part, "one", true)));
    for total in [MANY + 1, MANY] {
        let mut log = Log::new();
        log.configure(|settings| settings.backlog_bytes = MANY * ROW_BYTES);
        log.restore(plan(&log));
        log.reopen();
        let liar = log.shard("liar");
        list(&mut log, liar, MANY as u64, &held, total);
        report(&mut log, "honest", 0, &[]);
        log.finish_due_work();
        assert_eq!(log.begin("in doubt", across(&["honest"])), Verdict::Accepted, "of {total}");
        if total == MANY {
            assert_eq!(settle(&mut log, "one", false), Verdict::Done);
            log.finish_due_work();
            assert_eq!(log.begin("settled", across(&["honest"])), Verdict::Accepted);
            assert_eq!(refused(log.begin("own", across(&["liar"]))), Code::ShardUnavailable);
        }
    }
}

fn listing(shard: Grant, token: &str, parts: Range<u64>, total: usize) -> Command {
    let held =
        parts.map(|part| Held { part: Sequence(part), key: "k".into(), voted_yes: true, context: None }).collect();
    let inventory = Inventory { highest: Sequence(1 << 20), held, total, token: Some(token.into()) };
    Command::Inventory(shard_id(shard), shard.session, inventory)
}

/// Lists parts for each shard in turn until it is refused, and returns how many were taken. It bypasses the harness,
/// which would copy them all at every step.
fn list_until_refused(log: &mut Log, shards: &[Grant], token: &str) -> usize {
    let messages = shards.iter().flat_map(|&shard| (0..512).map(move |nth| (shard, nth * 2048..(nth + 1) * 2048)));
    let verdicts = messages.map(|(shard, parts)| log.state.execute_rare(listing(shard, token, parts, 1 << 20)));
    2048 * verdicts.take_while(|verdict| *verdict == Verdict::Done).count()
}

#[test]
fn a_token_for_many_names_can_list_a_whole_backlog_and_leaves_room_for_other_tokens() {
    let mut log = Log::new();
    log.restore(plan(&log));
    let [honest, liars @ ..] = ["honest", "a", "b", "c", "d"].map(|name| log.shard(name));
    assert!(list_until_refused(&mut log, &liars, "stolen") > 1 << 20);
    assert!(list_until_refused(&mut log, &[honest], "own") > 380_000, "the honest shard's list is refused");
}

#[test]
fn a_part_counts_once_against_the_latest_token_and_not_once_its_list_is_discarded() {
    let mut log = Log::new();
    log.restore(plan(&log));
    let counts = |log: &Log| format!("{:?}", log.state.shards.listed_by_token());
    let [a, b] = ["a", "b"].map(|name| log.shard(name));
    log.entry(Vec::new(), &[listing(a, "old", 1..4, 9), listing(a, "old", 1..6, 9), listing(b, "old", 1..3, 2)]);
    log.finish_due_work();
    assert_eq!(counts(&log), r#"{"old": 7}"#);
    log.run(listing(a, "new", 6..7, 9));
    assert_eq!(counts(&log), r#"{"new": 6, "old": 2}"#);
    log.run(open_shard(claim("a", 2, 1, Intent::Replace(a.session)), 0));
    log.finish_due_work();
    assert_eq!(counts(&log), r#"{"old": 2}"#);
    log.restore(plan(&log));
    assert_eq!(counts(&log), "{}");
}

#[test]
fn tokens_that_lie_leave_each_shard_its_own_room_and_revoking_one_frees_what_it_has_not_finished() {
    let mut log = Log::at_version(ClusterVersion::NEWEST);
    let old = log.shard("old");
    log.restore(plan(&log));
    let old = granted(log.run(open_shard(claim("old", 2, 1, Intent::Replace(old.session)), 0)));
    let [new, liars @ ..] = ["new", "a", "b", "c", "d", "e", "f", "g", "h", "i"].map(|name| log.shard(name));
    for (nth, liar) in liars.into_iter().enumerate() {
        list_until_refused(&mut log, &[liar], &format!("stolen-{nth}"));
    }
    assert_eq!(log.state.execute_rare(listing(new, "own", 1..10, 99)), Verdict::Done);
    assert_eq!(log.state.execute_rare(listing(old, "own", 1..2049, 2048)), Verdict::Done);

    assert_eq!(refused(log.state.execute_rare(listing(new, "own", 10..100, 99))), Code::Overloaded);
    log.state.execute_rare(Command::Order(Order::Revoke("stolen-3".into())));
    while log.state.has_due_work() {
        log.state.do_due_work();
    }
    assert_eq!(log.state.execute_rare(listing(new, "own", 10..100, 99)), Verdict::Done);
    assert!(log.state.wants_inventory(shard_id(liars[3])));
}

#[test]
fn a_job_keeps_its_last_ten_errors_or_only_one_once_errors_have_had_their_share() {
    for (share, kept) in [(1 << 20, 3..=12), (0, 11..=12)] {
        let mut log = Log::new();
        log.configure(|settings| settings.job_error_bytes = share);
        log.enqueue("j", JobSpec { retries: Retries::UpTo { attempts: 12, backoff: Duration::ZERO }, ..job_in("q") });
        let session = log.worker("w", &["q"], 1);
        for dispatch in 1..=12 {
            let failure = Ending::Failed { error: "x".repeat(500).into(), permanent: false };
            let endings = [(Sequence(dispatch), failure)].into_iter().collect();
            log.run(Command::WorkerReport(session, WorkerReport { endings, goodbye: false }));
        }
        let errors = log.job_status("j").unwrap().errors;
        assert!(errors.iter().map(|it| (it.attempt, it.error.len())).eq(kept.map(|attempt| (attempt, 128))));
        assert_eq!(log.state.job_bytes(), 0);
    }
}
