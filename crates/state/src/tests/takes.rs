//! Workers that have no stream.

mod confirming;
mod late;
mod offers;
mod silent;
mod stories;
mod table;
mod walks;

use super::*;

fn newest_log() -> Log {
    Log::raised()
}

fn id_of(worker: &str, request: &str) -> TakeId {
    TakeId::new("q", worker, request)
}

fn take(worker: &str, request: &str, wait: Duration) -> Take {
    Take {
        id: id_of(worker, request),
        worker: worker.into(),
        queue: "q".into(),
        epoch: Epoch(0),
        lease: None,
        wait,
        confirms: false,
    }
}

fn report_of(attempt: &Dispatch, ending: Option<Ending>) -> AttemptReport {
    let job = KeyId::new(Kind::Job, &attempt.job);
    AttemptReport { job, token: attempt.token, ending, workers: None, queues: None }
}

fn at_most_once() -> JobSpec {
    JobSpec { retries: Retries::AtMostOnce, ..job_in("q") }
}

fn with_attempts(attempts: u32) -> JobSpec {
    JobSpec { retries: Retries::UpTo { attempts, backoff: Duration::ZERO }, ..job_in("q") }
}

impl Log {
    /// Claims whatever it is offered.
    fn ask(&mut self, take: Take) -> Result<TakeProgress, Code> {
        match self.log_copy(take.id, Command::Take(Box::new(take.clone())))? {
            TakeProgress::Unclaimed(offer) if take.confirms => {
                self.log_copy(take.id, Command::ClaimToConfirm(Box::new(take), offer))
            }
            TakeProgress::Unclaimed(offer) => self.log_copy(take.id, Command::Claim(Box::new(take), offer)),
            progress => Ok(progress),
        }
    }

    fn log_copy(&mut self, id: TakeId, copy: Command) -> Result<TakeProgress, Code> {
        match self.run(copy) {
            Verdict::Taking(copy) => Ok(self.state.take_progress(id, Some(copy))),
            refusal => Err(refused(refusal)),
        }
    }

    fn take(&mut self, worker: &str, request: &str) -> Option<Dispatch> {
        match self.ask(take(worker, request, Duration::ZERO)).unwrap() {
            TakeProgress::Given(dispatch, _) => Some(*dispatch),
            TakeProgress::Empty => None,
            other => panic!("{other:?}"),
        }
    }

    fn long_poll(&mut self, worker: &str, request: &str) {
        assert_eq!(self.ask(take(worker, request, seconds(30))), Ok(TakeProgress::Waiting));
    }

    fn report(&mut self, attempt: &Dispatch, ending: Option<Ending>) -> Result<(AttemptState, bool), Code> {
        match self.run(Command::ReportAttempt(Box::new(report_of(attempt, ending)))) {
            Verdict::Reported(status) => Ok((status.state, status.duplicate)),
            refusal => Err(refused(refusal)),
        }
    }

    fn let_leases_lapse(&mut self) {
        self.entry(self.state.lease_ids().map(Directive::ExpireWorker).collect(), &[]);
    }
}

#[test]
fn what_release_0_2_0_kept_holds_before_the_raise() {
    run_at_version_5(&[
        a_request_has_one_attempt_and_an_attempt_has_one_ending,
        a_worker_that_has_seen_a_newer_epoch_is_given_nothing,
        an_expiry_that_a_heartbeat_has_overtaken_changes_nothing,
        an_attempt_goes_back_only_if_no_other_copy_may_have_been_told_of_it,
        a_retry_waits_for_a_sound_worker_that_is_between_two_takes,
        a_worker_that_dies_at_every_job_and_keeps_its_name_does_not_use_up_a_job,
        jobs_whose_leases_lapse_one_after_another_were_lost_together_whatever_their_queues,
        a_transaction_holds_an_attempt_back_and_its_commit_is_the_workers_own_ending,
        a_worker_that_stops_polling_serves_its_queue_for_a_minute_and_never_takes_a_streams_name,
    ]);
}

#[test]
fn a_request_has_one_attempt_and_an_attempt_has_one_ending() {
    let mut log = newest_log();
    log.enqueue_many("job", 2, |_| job_in("q"));
    let first = log.take("w", "r").unwrap();
    log.elect();
    assert_eq!(log.take("w", "r").as_ref(), Some(&first));

    assert_eq!(log.report(&first, Some(failure())), Ok((AttemptState::Waiting, false)));
    assert_eq!(log.report(&first, Some(success())), Ok((AttemptState::Waiting, true)));
    assert_eq!(log.report(&first, None), Err(Code::AttemptSuperseded));
    assert_eq!(log.ask(take("w", "r", seconds(1))), Err(Code::AttemptSuperseded));
    assert_eq!([log.job("job-0"), log.job("job-1")], [Some(JobState::Waiting), Some(JobState::Waiting)]);
}

#[test]
fn a_worker_that_has_seen_a_newer_epoch_is_given_nothing() {
    let mut log = newest_log();
    log.enqueue("job", job_in("q"));
    assert_eq!(log.ask(Take { epoch: Epoch(2), ..take("w", "r", seconds(1)) }), Err(Code::Recovering));
    assert_eq!(log.job("job"), Some(JobState::Waiting));
}

#[test]
fn an_expiry_that_a_heartbeat_has_overtaken_changes_nothing() {
    let mut log = newest_log();
    log.enqueue("job", at_most_once());
    let attempt = log.take("w", "r").unwrap();
    let expiry = Directive::ExpireWorker(log.state.lease_ids().next().unwrap());
    assert_eq!(log.report(&attempt, None), Ok((AttemptState::Running, false)));
    log.direct(expiry);
    assert_eq!(log.job("job"), Some(JobState::Running));

    log.let_leases_lapse();
    log.wait_for_silent_workers();
    assert!(matches!(log.job("job"), Some(JobState::Lost(_))));
    assert_eq!(log.report(&attempt, Some(success())), Err(Code::AttemptSuperseded));
}

#[test]
fn in_version_5_a_job_that_is_offered_to_callers_who_have_gone_is_not_lost_and_waits_for_only_one_of_them() {
    let mut log = Log::new();
    (0..20).for_each(|number| log.long_poll(&format!("gone-{number}"), "r"));
    log.enqueue("job", at_most_once());
    log.let_leases_lapse();
    log.wait(seconds(1));
    assert_eq!(log.take("there", "r").unwrap().attempt, 2);
}

#[test]
fn an_attempt_goes_back_only_if_no_other_copy_may_have_been_told_of_it() {
    for (copies, state) in [(1, JobState::Waiting), (2, JobState::Running)] {
        let mut log = newest_log();
        log.enqueue("job", at_most_once());
        let tokens = Vec::from_iter((0..copies).map(|_| log.take("w", "r").unwrap().token));
        log.run(Command::Withdraw(id_of("w", "r"), Some(tokens[0])));
        assert_eq!(log.job("job"), Some(state));
    }
}

/// None of the released logs shows this rule.
#[test]
fn in_version_5_an_attempt_that_two_copies_claimed_never_goes_back() {
    let mut log = Log::new();
    log.enqueue("job", at_most_once());
    for token in [(); 2].map(|()| log.take("w", "r").unwrap().token) {
        log.run(Command::Withdraw(id_of("w", "r"), Some(token)));
    }
    assert_eq!(log.job("job"), Some(JobState::Running));
}

#[test]
fn in_version_5_of_two_copies_in_one_entry_only_the_one_that_is_counted_is_told() {
    let mut log = Log::new();
    log.enqueue("job", at_most_once());
    let (id, copy) = (id_of("w", "r"), Command::Take(Box::new(take("w", "r", seconds(1)))));
    let verdicts = log.entry(Vec::new(), &[copy.clone(), Command::Withdraw(id, None), copy]);
    let [Verdict::Taking(first), _, Verdict::Taking(second)] = verdicts[..] else { panic!("{verdicts:?}") };
    assert_eq!(log.state.take_progress(id, Some(first)), TakeProgress::Unclaimed(None));
    assert!(matches!(log.state.take_progress(id, Some(second)), TakeProgress::Given(..)));
}

#[test]
fn a_retry_waits_for_a_sound_worker_that_is_between_two_takes() {
    let mut log = newest_log();
    assert_eq!(log.take("sound", "1"), None);
    log.enqueue("job", with_attempts(2));
    let first = log.take("broken", "1").unwrap();
    log.report(&first, Some(failure())).unwrap();
    assert_eq!(log.take("broken", "2"), None);
    assert_eq!(log.take("sound", "2").unwrap().attempt, 2);
}

#[test]
fn a_worker_that_dies_at_every_job_and_keeps_its_name_does_not_use_up_a_job() {
    let mut log = newest_log();
    let sound = log.worker("sound", &["q"], 1);
    log.enqueue("long", job_in("q"));
    log.enqueue("job", with_attempts(2));
    for request in 0..6 {
        assert!(log.take("dying", &request.to_string()).is_some());
        let lease = log.state.lease_ids().find(|&lease| lease != sound).unwrap();
        log.direct(Directive::ExpireWorker(lease));
        log.wait(seconds(600));
    }
    log.end(sound, 1, success());
    assert_eq!(log.started(), ["job"]);
}

#[test]
fn jobs_whose_leases_lapse_one_after_another_were_lost_together_whatever_their_queues() {
    let mut log = newest_log();
    log.enqueue("a", with_attempts(1));
    log.enqueue("b", JobSpec { queue: "other".into(), ..with_attempts(1) });
    log.take("w", "1").unwrap();
    log.ask(Take { queue: "other".into(), ..take("w", "2", Duration::ZERO) }).unwrap();
    log.long_poll("w", "3");
    for lease in Vec::from_iter(log.state.lease_ids()) {
        log.direct(Directive::ExpireWorker(lease));
    }
    assert_eq!(log.job("b"), Some(JobState::Waiting));
    assert_eq!(log.take("w", "3").unwrap().attempt, 2);
}

#[test]
fn a_transaction_holds_an_attempt_back_and_its_commit_is_the_workers_own_ending() {
    let mut log = newest_log();
    let shard = log.shard("a");
    log.enqueue("job", job_in("q"));
    let attempt = log.take("w", "r").unwrap();
    let completes = completing("job", attempt.token);
    assert_eq!(log.begin_for("w", "t", TransactionSpec { completes, ..across(&["a"]) }), Verdict::Accepted);
    assert_eq!(log.report(&attempt, Some(failure())), Err(Code::Conflict));
    assert!(log.report(&attempt, None).is_ok());
    log.let_leases_lapse();
    assert_eq!(log.report(&attempt, None).is_ok(), log.state.rules().workers_end_attempts());

    log.vote(shard, 1, true);
    assert_eq!(log.report(&attempt, Some(failure())), Ok((AttemptState::Succeeded, true)));
}

#[test]
fn a_worker_that_stops_polling_serves_its_queue_for_a_minute_and_never_takes_a_streams_name() {
    let mut log = newest_log();
    let stream = log.worker("w", &["other"], 1);
    log.long_poll("w", "r");
    for (span, workers) in [(31, 2), (50, 2), (20, 1)] {
        log.wait(seconds(span));
        log.finish_due_work();
        assert_eq!((log.state.worker_count(), log.state.count_queues().by_name().len()), (workers, workers));
    }
    assert_eq!(log.state.worker_session("w"), Some(stream));
}

#[test]
fn an_ending_that_has_been_forgotten_is_not_passed_off_as_superseded() {
    let mut log = Log::new();
    log.enqueue("first", job_in("q"));
    let first = log.take("w", "first").unwrap();
    log.report(&first, Some(success())).unwrap();
    log.wait(limits::ENDINGS_KEPT_FOR);
    log.keeps_restoring = false;
    for round in 0..limits::OLD_ENDINGS / 2048 {
        assert_eq!(log.report(&first, Some(success())), Ok((AttemptState::Succeeded, true)));
        log.enqueue_many(&format!("job-{round}"), 2048, |_| job_in("q"));
        let ask = |number| Command::Take(Box::new(take("w", &format!("{round}-{number}"), Duration::ZERO)));
        log.entry(Vec::new(), &Vec::from_iter((0..2048).map(ask)));
        let complete = |attempt| Command::ReportAttempt(Box::new(report_of(attempt, Some(success()))));
        log.entry(Vec::new(), &Vec::from_iter(log.dispatched().iter().map(complete)));
    }
    assert_eq!(log.report(&first, Some(success())), Err(Code::KeyExpired));
}

#[test]
fn in_version_6_a_live_workers_next_call_finds_its_attempt_timed_out_and_charged() {
    for call in 0..4 {
        let mut log = Log::at_version(ClusterVersion::SIXTH);
        log.enqueue("slow", JobSpec { timeout: Some(seconds(1)), ..with_attempts(1) });
        log.enqueue("other", with_attempts(1));
        let (slow, _) = log.take("w", "1").zip(log.take("w", "2")).unwrap();
        log.wait(seconds(2));
        match call {
            0 => assert_eq!(log.report(&slow, None), Err(Code::AttemptSuperseded)),
            1 => assert_eq!(log.report(&slow, Some(success())), Err(Code::AttemptSuperseded)),
            2 => assert_eq!(log.ask(take("w", "1", Duration::ZERO)), Err(Code::AttemptSuperseded)),
            _ => _ = log.begin("t", TransactionSpec { completes: completing("slow", slow.token), ..across(&[]) }),
        }
        let JobStatus { state, error, .. } = log.job_status("slow").unwrap();
        assert!(matches!(state, JobState::Failed(_)) && error.unwrap() == "the attempt timed out");
    }
}

/// The state of an overdue attempt's job, after a call about a neighbour that was taken before it, or after it.
fn after_a_call_about_a_neighbour(is_older: bool) -> Option<JobState> {
    let mut log = Log::at_version(ClusterVersion::SIXTH);
    log.enqueue("older", with_attempts(1));
    log.enqueue("slow", JobSpec { timeout: Some(seconds(1)), ..with_attempts(1) });
    log.enqueue("newer", with_attempts(1));
    let [older, _, newer] = ["1", "2", "3"].map(|request| log.take("w", request).unwrap());
    log.wait(seconds(2));
    log.report(if is_older { &older } else { &newer }, None).unwrap();
    log.job("slow")
}

#[test]
fn in_version_6_so_does_a_call_about_an_older_neighbour_but_not_a_newer_one() {
    assert!(matches!(after_a_call_about_a_neighbour(true), Some(JobState::Failed(_))));
    assert_eq!(after_a_call_about_a_neighbour(false), Some(JobState::Running));
}

#[test]
fn in_version_6_an_overdue_attempt_waits_only_a_minute_for_a_silent_worker_and_its_neighbour_is_not_lost_alone() {
    let mut log = Log::at_version(ClusterVersion::SIXTH);
    log.enqueue("timed", JobSpec { timeout: Some(seconds(1)), ..with_attempts(1) });
    log.enqueue("untimed", with_attempts(1));
    assert!(log.take("w", "1").and(log.take("w", "2")).is_some());
    log.wait(seconds(1));
    log.wait(seconds(60));
    assert_eq!([log.job("timed"), log.job("untimed")], [Some(JobState::Waiting), Some(JobState::Running)]);
    log.let_leases_lapse();
    assert_eq!(log.job("untimed"), Some(JobState::Waiting));
}

#[test]
fn a_timeout_before_a_dead_http_workers_lease_ends_charges_no_job() {
    let state_after_a_crash = |timeout| {
        let mut log = newest_log();
        log.enqueue("sound", JobSpec { timeout: Some(timeout), ..with_attempts(1) });
        log.enqueue("poison", with_attempts(1));
        assert!(log.take("w", "1").and(log.take("w", "2")).is_some());
        log.wait(seconds(2));
        log.let_leases_lapse();
        log.job("sound").unwrap()
    };
    assert_eq!(state_after_a_crash(seconds(60)), JobState::Waiting);
    assert_eq!(state_after_a_crash(seconds(1)), JobState::Waiting, "a job was charged for a crash that it shared");
}

#[test]
fn one_name_polls_only_so_many_queues_and_all_names_make_only_so_many_pollers() {
    let mut log = newest_log();
    log.keeps_restoring = false;
    let poll = |worker: usize, queue: usize| Take {
        queue: queue.to_string().into(),
        ..take(&worker.to_string(), &queue.to_string(), seconds(300))
    };
    let polls_of = |worker| (0..limits::POLLED_QUEUES).map(move |queue| Command::Take(Box::new(poll(worker, queue))));
    log.entry(Vec::new(), &Vec::from_iter(polls_of(0)));
    assert_eq!(log.ask(poll(0, limits::POLLED_QUEUES)), Err(Code::Overloaded));
    assert_eq!(log.ask(poll(1, 0)), Ok(TakeProgress::Waiting));

    let workers = limits::POLLERS / limits::POLLED_QUEUES;
    log.entry(Vec::new(), &Vec::from_iter((1..workers).flat_map(polls_of)));
    assert_eq!(log.ask(poll(workers, 0)), Err(Code::Overloaded));
    log.run(Command::Withdraw(poll(0, 0).id, None));
    assert_eq!(log.ask(poll(workers, 0)), Ok(TakeProgress::Waiting));
}

#[test]
fn a_worker_that_holds_every_place_for_takes_is_refused_and_each_other_still_has_some() {
    let mut log = newest_log();
    log.keeps_restoring = false;
    log.enqueue("job", job_in("q"));
    let idle = |n: usize| Take { queue: "idle".into(), ..take("greedy", &n.to_string(), seconds(300)) };
    log.entry(Vec::new(), &Vec::from_iter((0..limits::OPEN_TAKES).map(|n| Command::Take(Box::new(idle(n))))));
    assert_eq!(log.ask(idle(limits::OPEN_TAKES)), Err(Code::Overloaded));
    let mut is_taken = |n: &usize| log.ask(take("sound", &n.to_string(), seconds(30))).is_ok();
    assert_eq!((0..100).take_while(&mut is_taken).count(), limits::ASSURED_TAKES);
    assert_eq!(log.job("job"), Some(JobState::Running));
}

/// Its next heartbeat may come through any gateway.
#[test]
fn congestion_at_any_gateway_stretches_an_attempts_lease() {
    use crate::leases::{Hearing, Leases};

    let seconds_lasted = |is_congested| {
        let (mut log, mut leases) = (newest_log(), Leases::default());
        log.enqueue("job", job_in("q"));
        let asked = log.ask(Take { lease: Some(seconds(2)), ..take("w", "r", Duration::ZERO) });
        let Ok(TakeProgress::Given(attempt, _)) = asked else { panic!("{asked:?}") };
        log.report(&attempt, None).unwrap();
        let start = log.state.time();
        while log.job("job") == Some(JobState::Running) && log.state.time().since(start) < seconds(20) {
            let (time, mut directives) = (log.state.time(), Vec::new());
            leases.note_hearing(Hearing { is_congested, ..super::leases::CLEAR }, time);
            leases.check(&log.state, time, &mut directives);
            log.stall(Duration::from_millis(50));
            log.entry(directives, &[]);
        }
        log.state.time().since(start).as_secs()
    };
    assert_eq!([false, true].map(seconds_lasted), [2, 8]);
}
