//! What is stuck takes only its share of memory, and what is full can still drain.

use bytes::Bytes;

use super::*;

const BACKLOG: usize = 1 << 20;
const PAYLOAD: usize = 8 << 10;

fn with_small_backlog() -> Log {
    let mut log = Log::new();
    log.keeps_restoring = false;
    log.configure(|settings| settings.backlog_bytes = BACKLOG);
    log
}

fn big_job_in(queue: &str) -> JobSpec {
    JobSpec { payload: vec![0; PAYLOAD].into(), ..job_in(queue) }
}

/// Submits under new keys until that is refused. Returns how many were accepted.
fn fill(log: &mut Log, submit: impl Fn(&mut Log, &str) -> Verdict) -> usize {
    let accepted = (0..1000).position(|_| submit(log, &log.state.operations().to_string()) != Verdict::Accepted);
    accepted.expect("there must be a limit")
}

fn fill_queue(log: &mut Log, queue: &str) -> usize {
    fill(log, |log, key| log.enqueue(key, big_job_in(queue)))
}

#[test]
fn unserved_queues_leave_room_for_one_that_has_a_worker() {
    let mut log = with_small_backlog();
    log.worker("w", &["healthy"], 1);
    for number in 0..20 {
        fill_queue(&mut log, &format!("unserved-{number}"));
    }
    assert!(fill_queue(&mut log, "healthy") > 10);
    assert!(log.state.job_bytes() < BACKLOG);
}

#[test]
fn the_jobs_of_undecided_transactions_count_against_their_queue() {
    let mut log = with_small_backlog();
    fill_queue(&mut log, "full");
    log.shard("a");
    let with_job = |key: &str, queue| TransactionSpec {
        jobs: vec![keyed(&format!("{key}-job"), big_job_in(queue))],
        ..across(&["a"])
    };
    assert_eq!(refused(log.begin("t", with_job("t", "full"))), Code::Overloaded);

    let before = log.state.queue_bytes("q");
    log.begin("u", with_job("u", "q"));
    assert_eq!(log.state.queue_bytes("q"), before + ROW_BYTES + PAYLOAD);
    log.wait(VOTE_TIMEOUT);
    assert_eq!((log.state.queue_bytes("q"), log.state.queues.len()), (0, 1));
}

#[test]
fn dead_shards_leave_room_for_a_healthy_one() {
    for times_out in [false, true] {
        let mut log = with_small_backlog();
        let names = Vec::from_iter((0..24).map(|number| format!("s-{number}")));
        names.iter().for_each(|name| _ = log.shard(name));
        for name in &names[1..] {
            fill(&mut log, |log, key| log.begin(key, across(&[name])));
        }
        if times_out {
            let open = log.state.open_transactions();
            log.wait(VOTE_TIMEOUT);
            assert!(log.state.transaction_bytes() <= open * ROW_BYTES, "an abort frees what it lets go of");
        }
        assert_eq!(log.begin("healthy", across(&[&names[0]])), Verdict::Accepted);
    }
}

#[test]
fn the_longest_details_stay_within_the_backlog() {
    let mut log = with_small_backlog();
    let alive = log.shard("alive");
    log.shard("dead");
    let count = fill(&mut log, |log, key| log.begin(key, across(&[&["alive"; 15][..], &["dead"]].concat())));
    let vote = Vote::new(true, [0; Vote::DETAIL_BYTES].as_slice().into());
    let votes = (1..=15 * count as u64).map(|part| (Sequence(part), vote.clone())).collect();
    let report = ShardReport { position: Sequence(0), votes, applied: Few::new(), ..Default::default() };
    let admitted = log.state.transaction_bytes();
    log.run(Command::ShardReport(shard_id(alive), alive.session, report));
    assert!(postcard::to_stdvec(&log.state.image()).unwrap().len() <= admitted && admitted <= BACKLOG);
}

#[test]
fn a_job_on_a_full_queue_can_finish_with_follow_ups_but_cannot_flood_an_unserved_one() {
    let mut log = with_small_backlog();
    log.shard("a");
    fill_queue(&mut log, "work");
    fill_queue(&mut log, "unserved");
    let worker = log.worker("w", &["work"], 100);
    let mut running = log.state.dispatches(worker).1.into_iter();
    let mut finish_with = |log: &mut Log, follow_ups: &[JobSpec]| {
        let Dispatch { job, token, .. } = running.next().unwrap();
        let jobs = (0..).zip(follow_ups).map(|(nth, spec)| keyed(&format!("{job}-{nth}"), spec.clone())).collect();
        log.begin(&job, TransactionSpec { jobs, completes: completing(&job, token), ..across(&["a"]) })
    };

    assert_eq!(refused(finish_with(&mut log, &[job_in("unserved")])), Code::Overloaded);
    let two_more = [big_job_in("work"), big_job_in("work")];
    let fanned_out = (0..30).position(|_| finish_with(&mut log, &two_more) != Verdict::Accepted);
    assert!(fanned_out.is_some_and(|count| count > 0), "{fanned_out:?}");
    assert_eq!(finish_with(&mut log, &[big_job_in("work")]), Verdict::Accepted, "this leaves the queue no larger");
}

#[test]
fn results_that_wait_for_transactions_stay_within_the_backlog() {
    let mut log = with_small_backlog();
    log.shard("dead");
    let worker = log.worker("w", &["q"], 40);
    (0..40).for_each(|number| _ = log.enqueue(&number.to_string(), job_in("q")));
    for Dispatch { number, job, token, .. } in log.state.dispatches(worker).1 {
        let settlement = TransactionSpec { completes: completing(&job, token), ..across(&["dead"]) };
        assert_eq!(log.begin(&job, settlement), Verdict::Accepted);
        log.end(worker, number.0, Ending::Succeeded(vec![0; 64 << 10].into()));
        assert!(log.state.job_bytes() <= BACKLOG);
    }
    for key in ["0", "39"] {
        assert_eq!((log.transaction(key).decision, log.job(key)), (None, Some(JobState::Running)));
    }
}

#[test]
fn a_result_that_has_no_room_to_wait_is_asked_for_again_if_its_transaction_aborts() {
    let mut log = with_small_backlog();
    let (shard, worker) = (log.shard("slow"), log.worker("w", &["q"], 40));
    let job = JobSpec { timeout: Some(seconds(5)), ..job_in("q") };
    (1..=40).for_each(|number| _ = log.enqueue(&number.to_string(), job.clone()));
    let result = || Bytes::from(vec![0; 64 << 10]);
    for Dispatch { number, job, token, .. } in log.state.dispatches(worker).1 {
        log.begin(&job, TransactionSpec { completes: completing(&job, token), ..across(&["slow"]) });
        log.end(worker, number.0, Ending::Succeeded(result()));
        let decision = log.transaction(&job).decision;
        assert_eq!(decision, None, "a report must not abort a transaction that was saved before it");
    }
    log.wait(seconds(6));
    log.vote(shard, 40, true);
    assert_eq!(log.job("40"), Some(JobState::Succeeded("by transaction".into())));

    log.vote(shard, 39, false);
    assert!(log.effects.contains(&Effect::RepeatEndings(worker)));
    log.vote(shard, 38, false);
    log.wait(seconds(3));
    log.end(worker, 39, Ending::Succeeded(result()));
    assert_eq!(log.job("39"), Some(JobState::Succeeded(result())));
    assert_eq!(log.job("38"), Some(JobState::Running));
    log.wait(seconds(2));
    assert_eq!(log.job("38"), Some(JobState::Waiting), "one that is not repeated times out after all");
}

#[test]
fn the_default_backlog_takes_the_peak_while_no_shard_votes() {
    let mut log = Log::new();
    log.keeps_restoring = false;
    log.direct(Directive::Configure(ClusterSettings::default()));
    let names = Vec::from_iter((0..600).map(|number| format!("s-{number}")));
    log.entry(Vec::new(), &Vec::from_iter(names.iter().map(|it| open_shard(claim(it, 1, 1, Intent::StartIfFree), 0))));

    let begin = |number: usize| {
        let mut spec = across(&[&names[number % 600], &names[(number + 1) % 600]]);
        spec.parts.iter_mut().for_each(|part| part.payload = vec![0; 1024].into());
        spec.jobs.push(keyed(&format!("job-{number}"), JobSpec { payload: vec![0; 1024].into(), ..job_in("q") }));
        Command::Begin(Keyed::new(Kind::Transaction, number.to_string().into(), spec), log.check(&[]))
    };
    let commands = Vec::from_iter((0..20_000).map(begin));
    assert!(log.entry(Vec::new(), &commands).iter().all(|verdict| *verdict == Verdict::Accepted));
}

/// Three shards are sent transactions with jobs until those are refused. They apply none, and may not even vote.
fn stick_shards(log: &mut Log, do_vote: bool) {
    for name in ["a", "b", "c"] {
        let shard = log.shard(name);
        fill(log, |log, key| {
            let queue = ["q", "other"][log.state.open_transactions() % 2];
            let jobs = vec![keyed(&format!("{key}-job"), big_job_in(queue))];
            let verdict = log.begin(key, TransactionSpec { jobs, ..across(&[name]) });
            if do_vote && verdict == Verdict::Accepted {
                log.vote(shard, log.owed(shard).pop().unwrap().1, true);
            }
            verdict
        });
    }
}

fn with_small_backlog_and_shelf() -> Log {
    let mut log = Log::at_version(ClusterVersion::NEWEST);
    log.keeps_restoring = false;
    log.configure(|settings| *settings = ClusterSettings { backlog_bytes: BACKLOG, ..with_shelf(1 << 20, 4) });
    log
}

#[test]
fn stuck_shards_get_no_other_job_refused() {
    for do_vote in [false, true] {
        let mut log = with_small_backlog_and_shelf();
        log.shard("healthy");
        stick_shards(&mut log, do_vote);
        assert!(log.state.transaction_bytes().max(log.state.job_bytes()) <= BACKLOG);
        for number in 0..300 {
            assert_eq!(log.enqueue(&format!("plain-{number}"), big_job_in("q")), Verdict::Accepted);
        }
        let jobs = vec![keyed("sound-job", big_job_in("q"))];
        assert_eq!(log.begin("sound", TransactionSpec { jobs, ..across(&["healthy"]) }), Verdict::Accepted);
        log.audit();
    }
}

#[test]
fn stuck_shards_keep_no_page_on_the_shelf() {
    for do_vote in [false, true] {
        let mut log = with_small_backlog_and_shelf();
        (0..200).for_each(|number| _ = log.enqueue(&format!("plain-{number}"), big_job_in("q")));
        stick_shards(&mut log, do_vote);
        let worker = log.worker("w", &["q"], 5);
        for dispatch in 2..=200 {
            log.finish_due_work();
            log.audit();
            log.end(worker, dispatch, success());
        }
        assert!(matches!(log.job("plain-199"), Some(JobState::Succeeded(_))));
    }
}

#[test]
fn with_no_shelf_the_commits_of_shards_that_come_back_leave_room_for_other_queues() {
    let mut log = with_small_backlog();
    log.raise_to(ClusterVersion::NEWEST);
    log.worker("w", &["healthy"], 1);
    (0..50).for_each(|number| _ = log.enqueue(&format!("plain-{number}"), big_job_in("q")));
    stick_shards(&mut log, false);
    assert!(log.state.queue_bytes("q") + log.state.queue_bytes("other") < BACKLOG);
}
