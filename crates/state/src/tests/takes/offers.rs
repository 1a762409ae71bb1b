//! A job that no worker was told of loses nothing, and none is charged for a worker's other jobs.

use proptest::prelude::*;

use super::*;

impl Log {
    fn offer_to(&self, worker: &str, request: &str) -> Option<OfferId> {
        if let TakeProgress::Unclaimed(offer) = self.state.take_progress(id_of(worker, request), None) {
            offer
        } else {
            None
        }
    }

    fn limit_q(&mut self, change: QueueChange) {
        assert_eq!(self.run(Command::Order(Order::LimitQueue("q".into(), change))), Verdict::Done);
    }

    fn takes_from(&mut self, queue: &str, worker: &str, request: &str) -> Option<Dispatch> {
        let progress = self.ask(Take { queue: queue.into(), ..take(worker, request, Duration::ZERO) }).unwrap();
        if let TakeProgress::Given(dispatch, _) = progress { Some(*dispatch) } else { None }
    }
}

#[test]
fn offers_that_nobody_claims_cost_neither_the_jobs_nor_the_worker_anything() {
    let mut log = newest_log();
    (0..3).for_each(|request| log.long_poll("w", &request.to_string()));
    log.enqueue_many("job", 3, |_| JobSpec { timeout: Some(seconds(1)), ..at_most_once() });
    log.wait(seconds(3));
    assert_eq!(log.job("job-0"), Some(JobState::Waiting));
    assert_eq!(log.state.open(KeyId::new(Kind::Job, "job-0")).unwrap().milestone, Milestone::Saved);

    log.let_leases_lapse();
    let worker = &log.state.review_workers()[0];
    assert_eq!((worker.started, worker.failed), (0, 0));
    let attempt = log.take("w", "new").unwrap();
    assert_eq!((attempt.attempt, log.job_status("job-0").unwrap().error), (1, None));
    assert!(log.report(&attempt, None).is_ok());
    log.wait(seconds(1));
    assert_eq!(log.report(&attempt, None), Err(Code::AttemptSuperseded), "the claim must start the timeout");
}

#[test]
fn an_offer_of_version_5_does_not_time_out_after_the_raise() {
    let mut log = Log::new();
    log.long_poll("gone", "r");
    log.enqueue("job", JobSpec { timeout: Some(seconds(1)), ..at_most_once() });
    log.raise_to(ClusterVersion::SIXTH);
    log.wait(seconds(2));
    assert!(log.take("there", "r").is_some());
}

#[test]
fn late_copies_of_a_take_and_of_its_claim_start_nothing() {
    let mut log = newest_log();
    log.enqueue("job", at_most_once());
    let copy = || Box::new(take("gone", "r", seconds(1)));
    log.run(Command::Take(copy()));
    log.run(Command::Take(copy()));
    let lapsed = log.offer_to("gone", "r");
    log.let_leases_lapse();
    log.run(Command::Take(copy()));
    log.run(Command::Claim(copy(), lapsed));
    log.let_leases_lapse();
    assert_eq!(log.take("there", "r").unwrap().attempt, 1);
}

#[test]
fn a_job_waits_for_only_one_of_many_callers_who_have_gone() {
    let mut log = newest_log();
    (0..20).for_each(|number| log.long_poll(&format!("gone-{number}"), "r"));
    log.enqueue("job", at_most_once());
    log.let_leases_lapse();
    assert_eq!(log.take("there", "r").unwrap().attempt, 1);
}

#[test]
fn an_attempt_that_every_copy_hands_back_is_ready_at_once_and_is_nobodys_failure() {
    let mut log = newest_log();
    log.enqueue("job", at_most_once());
    for token in [(); 2].map(|()| log.take("w", "r").unwrap().token) {
        log.run(Command::Withdraw(id_of("w", "r"), Some(token)));
    }
    assert!(log.take("w", "next").is_some());
    assert_eq!(log.state.review_workers()[0].failed, 0);
}

#[test]
fn an_offer_keeps_room_under_a_limit_and_uses_none_up() {
    let rate = QueueChange { max_per_s: Some(Some(0.01)), ..QueueChange::default() };
    let running = QueueChange { max_running: Some(Some(1)), ..QueueChange::default() };
    for (change, concurrency) in [(rate, None), (running, None), (QueueChange::default(), sharing("key", 2))] {
        let mut log = newest_log();
        log.limit_q(change);
        ["1", "2"].into_iter().for_each(|request| log.long_poll("gone", request));
        log.enqueue_many("job", 2, |_| JobSpec { concurrency: concurrency.clone(), ..job_in("q") });
        assert_eq!(["1", "2"].map(|request| log.offer_to("gone", request).is_some()), [true, false]);
        log.let_leases_lapse();
        assert_eq!(log.take("there", "r").unwrap().job, "job-0");
    }
}

#[test]
fn a_pause_or_a_cancellation_holds_for_a_job_that_has_been_offered() {
    let mut log = newest_log();
    ["1", "2"].into_iter().for_each(|request| log.long_poll("w", request));
    log.enqueue_many("job", 2, |_| job_in("q"));
    log.cancel("job-0");
    assert_eq!(log.take("w", "1"), None);
    log.limit_q(QueueChange { paused: Some(true), ..QueueChange::default() });
    assert_eq!(log.take("w", "2"), None);
    assert_eq!([log.job("job-0"), log.job("job-1")], [Some(JobState::Cancelled), Some(JobState::Waiting)]);
}

#[test]
fn a_last_attempt_waits_for_a_busy_worker_only_while_that_makes_calls() {
    for mut log in [Log::new(), newest_log()] {
        log.enqueue("long", job_in("q"));
        let long = log.take("busy", "r").unwrap();
        let is_from_version_5 = log.state.versions().current < ClusterVersion::SIXTH;
        log.raise_to(ClusterVersion::NEWEST);
        log.enqueue("job", with_attempts(2));
        let first = log.take("broken", "1").unwrap();
        log.report(&first, Some(failure())).unwrap();
        for _ in 0..if is_from_version_5 { 0 } else { 5 } {
            log.wait(seconds(10));
            assert_eq!(log.take("broken", "2"), None);
            log.report(&long, None).unwrap();
        }
        log.wait(seconds(15));
        assert_eq!(log.take("broken", "2").unwrap().attempt, 2);
        log.wait(seconds(600));
        assert_eq!(log.report(&long, Some(success())), Ok((AttemptState::Succeeded, false)));
    }
}

#[test]
fn a_suspect_is_kept_apart_from_its_workers_other_queues_even_under_a_backlog() {
    let mut log = newest_log();
    log.enqueue("poison", with_attempts(1));
    for round in ["first", "second"] {
        log.enqueue(round, job_in("other"));
        assert!(log.takes_from("q", round, "1").and(log.takes_from("other", round, "2")).is_some());
        log.let_leases_lapse();
        log.cancel(round);
    }
    log.enqueue_many("sound", 3, |_| job_in("other"));
    let sound = log.takes_from("other", "w", "1").unwrap();
    assert_eq!(log.takes_from("q", "w", "2"), None, "the suspect must wait to run alone");
    assert_eq!(log.takes_from("other", "w", "3"), None, "the worker must be drained for it");
    log.report(&sound, Some(success())).unwrap();
    assert!(log.takes_from("q", "w", "4").is_some());
    assert_eq!(log.takes_from("other", "w", "5"), None);
    log.let_leases_lapse();
    assert!(matches!(log.job("poison"), Some(JobState::Failed(_))));
    assert!(log.takes_from("other", "w", "6").is_some());
}

proptest! {
    /// The harness checks at each entry that a snapshot has all that matters.
    #[test]
    fn whatever_befalls_takes_a_job_that_was_never_claimed_has_lost_nothing(
        moves in prop::collection::vec((0..9u8, 0..6u32), 1..60)
    ) {
        let mut log = newest_log();
        let mut unclaimed = std::collections::BTreeSet::new();
        for (step, (kind, n)) in moves.into_iter().enumerate() {
            let (worker, request) = (format!("w{}", n % 2), n.to_string());
            let copy = Box::new(take(&worker, &request, seconds(u64::from(n))));
            match kind {
                0 | 1 => _ = log.run(Command::Take(copy)),
                2 => _ = log.run(Command::Claim(copy, log.offer_to(&worker, &request))),
                3 => _ = log.run(Command::Withdraw(copy.id, None)),
                4 | 5 => {
                    let concurrency = sharing("key", 2).filter(|_| n < 3);
                    log.enqueue(&step.to_string(), JobSpec { timeout: Some(seconds(2)), concurrency, ..at_most_once() });
                    unclaimed.insert(step.to_string());
                }
                6 => _ = log.entry(log.state.lease_ids().skip(n as usize / 2).take(1).map(Directive::ExpireWorker).collect(), &[]),
                7 => log.wait(seconds(u64::from(n * n))),
                _ => log.limit_q(QueueChange { paused: Some(n == 0), max_running: Some(Some(n + 1)), max_per_s: Some(Some(f64::from(n * 5 + 1))) }),
            }
            log.started().iter().for_each(|key| assert!(unclaimed.remove(key.as_str()) && kind == 2));
        }
        log.wait(seconds(10));
        log.let_leases_lapse();
        log.wait_for_silent_workers();
        log.limit_q(QueueChange { paused: Some(false), max_running: Some(None), max_per_s: Some(None) });
        for request in 0..unclaimed.len() {
            let attempt = log.take("last", &request.to_string()).unwrap();
            prop_assert_eq!(attempt.attempt, 1);
            log.report(&attempt, Some(success())).unwrap();
        }
    }
}

#[test]
fn a_job_that_is_heard_of_after_a_lapse_counts_among_its_workers_again() {
    for is_heard in [true, false] {
        let mut log = newest_log();
        for key in ["long", "lapses"] {
            log.enqueue(key, JobSpec { retries: Retries::AtMostOnce, ..job_in("q") });
        }
        let long = log.take("w", "1").unwrap();
        let lapse_of_a_new_take = |log: &mut Log, request| {
            log.take("w", request).unwrap();
            log.lose(log.state.lease_ids().max().unwrap());
        };
        lapse_of_a_new_take(&mut log, "2");
        if is_heard {
            log.report(&long, None).unwrap();
        }
        log.enqueue("bystander", with_attempts(1));
        lapse_of_a_new_take(&mut log, "3");
        assert_eq!(log.job("bystander") == Some(JobState::Waiting), is_heard);
        log.let_leases_lapse();
        log.wait_for_silent_workers();
        assert_eq!(log.state.worker_count(), 0);
    }
}

#[test]
fn a_rate_is_reached_and_not_passed_however_long_claims_take() {
    for rate in [2, 5, 100] {
        let mut log = newest_log();
        log.limit_q(QueueChange { max_per_s: Some(Some(rate as f64)), ..QueueChange::default() });
        log.enqueue_many("job", 6 * rate, |_| job_in("q"));
        let takes = Vec::from_iter((0..6 * rate).map(|request| take("w", &request.to_string(), seconds(30))));
        log.entry(Vec::new(), &Vec::from_iter(takes.iter().map(|take| Command::Take(Box::new(take.clone())))));

        let (mut claim_at, mut starts) = (BTreeMap::new(), Vec::new());
        for step in 0..500 {
            log.keeps_restoring = step % 50 == 0;
            log.stall(Duration::from_millis(10));
            let claims = Vec::from_iter(takes.iter().enumerate().filter_map(|(nth, take)| {
                let TakeProgress::Unclaimed(offer) = log.state.take_progress(take.id, None) else { return None };
                let is_due = *claim_at.entry(offer?).or_insert(step + 40 - nth % 3) <= step;
                is_due.then(|| Command::Claim(Box::new(take.clone()), offer))
            }));
            log.entry(Vec::new(), &claims);
            starts.push(log.started().len());
        }
        assert!(starts.windows(101).all(|second| second.iter().sum::<usize>() <= rate + rate / 10 + 1));
        assert!(starts[100..].iter().sum::<usize>() >= 4 * rate - 1, "at {rate} a second: {starts:?}");
    }
}

#[test]
fn a_limited_queues_last_attempt_is_kept_for_a_sound_worker_whose_takes_do_not_wait() {
    let mut log = newest_log();
    log.limit_q(QueueChange { max_running: Some(Some(1)), ..QueueChange::default() });
    assert_eq!(log.take("sound", "1"), None);
    let broken = log.worker("broken", &["q"], 9);
    log.enqueue_many("job", 9, |_| with_attempts(2));
    log.end(broken, 1, failure());
    assert_eq!(log.take("sound", "2").map(|attempt| attempt.job), Some("job-0".into()));
}

#[test]
fn a_last_attempt_that_waits_for_a_take_keeps_only_one_place_under_max_running() {
    let mut log = newest_log();
    log.limit_q(QueueChange { max_running: Some(Some(5)), ..QueueChange::default() });
    assert_eq!(log.take("sound", "1"), None);
    let other = log.worker("other", &["q"], 9);
    log.enqueue("last", with_attempts(2));
    log.end(other, 1, failure());
    log.enqueue_many("job", 9, |_| with_attempts(2));
    assert_eq!((0..9).filter(|n| log.job(&format!("job-{n}")) == Some(JobState::Running)).count(), 4);
    assert_eq!(log.take("sound", "2").map(|attempt| attempt.job), Some("last".into()));
}

#[test]
fn a_take_that_could_have_a_last_attempt_waits_for_the_rate_and_other_jobs_do_not_wait_for_the_take() {
    let mut log = newest_log();
    log.limit_q(QueueChange { max_per_s: Some(Some(5.0)), ..QueueChange::default() });
    assert_eq!(log.take("sound", "1"), None);
    let other = log.worker("other", &["q"], 9);
    log.enqueue_many("job", 9, |_| with_attempts(2));
    log.end(other, 1, failure());
    log.wait(Duration::from_millis(200));
    assert_eq!(log.job("job-1"), Some(JobState::Running));
    assert_eq!(log.ask(take("sound", "2", Duration::ZERO)), Ok(TakeProgress::Waiting));
    log.wait(Duration::from_millis(200));
    assert_eq!(log.take("sound", "2").map(|attempt| attempt.job), Some("job-0".into()));
}

#[test]
fn offers_lose_the_lead_that_they_gained_while_no_claim_came() {
    for rate in [5, 20, 100] {
        let mut log = newest_log();
        log.limit_q(QueueChange { max_per_s: Some(Some(rate as f64)), ..QueueChange::default() });
        log.enqueue_many("job", 5 * rate, |_| job_in("q"));
        let takes = Vec::from_iter((0..5 * rate).map(|request| take("w", &request.to_string(), seconds(30))));
        log.entry(Vec::new(), &Vec::from_iter(takes.iter().map(|take| Command::Take(Box::new(take.clone())))));

        let (mut claimed, mut started) = (0, 0);
        for step in 0..350 {
            log.keeps_restoring = step % 50 == 0;
            log.stall(Duration::from_millis(10));
            let claims = Vec::from_iter(takes.iter().filter(|_| !(20..100).contains(&step)).filter_map(|take| {
                let TakeProgress::Unclaimed(offer) = log.state.take_progress(take.id, None) else { return None };
                Some(Command::Claim(Box::new(take.clone()), Some(offer?)))
            }));
            log.entry(Vec::new(), &claims);
            if step >= 250 {
                claimed += claims.len();
                started += log.started().len();
            }
        }
        assert!(
            started >= rate - 1 && claimed <= started + 1,
            "at {rate} a second: {claimed} claims, {started} starts"
        );
    }
}

#[test]
fn a_worker_with_a_stream_does_not_hide_a_take_when_the_rate_allows_only_an_offer() {
    let mut log = newest_log();
    log.limit_q(QueueChange { max_per_s: Some(Some(2.0)), ..QueueChange::default() });
    log.long_poll("w", "1");
    log.long_poll("w", "2");
    log.enqueue_many("job", 2, |_| job_in("q"));
    log.worker("idle", &["q"], 9);
    log.wait(Duration::from_millis(400));
    assert!(log.take("w", "1").is_some());
    log.wait(Duration::from_millis(100));
    assert!(matches!(log.state.take_progress(id_of("w", "2"), None), TakeProgress::Unclaimed(Some(_))));
}
