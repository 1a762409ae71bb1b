use super::*;

fn shipping() -> TransactionSpec {
    TransactionSpec { jobs: vec![keyed("ship", job_in("q"))], ..across(&["a"]) }
}

#[test]
fn two_copies_in_one_entry_have_one_effect() {
    let mut log = Log::new();
    log.worker("w", &["q"], 2);
    let copy = Command::Enqueue(keyed("job", job_in("q")), log.check(&[]));
    assert_eq!(log.entry(Vec::new(), &[copy.clone(), copy]), [Verdict::Accepted, Verdict::Duplicate]);
    assert_eq!(log.started(), ["job"]);
}

#[test]
fn a_copy_that_was_checked_before_the_original_finished_never_runs() {
    let mut log = Log::new();
    log.configure(|settings| settings.recent_keys = 1);
    let delayed = Command::Enqueue(keyed("job", job_in("q")), log.check(&[]));
    for finishing in ["job", "another"] {
        log.enqueue(finishing, job_in("q"));
        log.cancel(finishing);
        assert_eq!(log.run(delayed.clone()), Verdict::CheckAgain);
    }
    assert_eq!(log.enqueue("fresh", job_in("q")), Verdict::Accepted);
}

#[test]
fn a_transaction_holds_its_jobs_keys_until_it_aborts() {
    let mut log = Log::new();
    let shard = log.shard("a");
    log.begin("order", shipping());
    assert_eq!(refused(log.enqueue("ship", job_in("q"))), Code::Conflict);
    assert_eq!(refused(log.begin("rival", shipping())), Code::Conflict);
    log.vote(shard, 1, false);
    assert_eq!(log.enqueue("ship", job_in("q")), Verdict::Accepted);
}

#[test]
fn a_retry_is_not_mistaken_for_a_reuse_of_its_own_jobs_key() {
    let mut log = Log::new();
    log.configure(|settings| settings.recent_keys = 0);
    let shard = log.shard("a");
    log.begin("order", shipping());
    log.vote(shard, 1, true);
    assert_eq!(refused(log.begin("rival", shipping())), Code::KeyReused);
    log.cancel("ship");
    assert_eq!(log.begin("order", shipping()), Verdict::Duplicate);
    assert_eq!(refused(log.begin("rival", shipping())), Code::KeyReused);
}

#[test]
fn an_unknown_key_is_refused_once_the_horizon_has_passed_it() {
    let mut log = Log::new();
    log.wait(RETENTION);
    assert_eq!(refused(log.enqueue(&key_made_at(UnixMillis(START.0 - 1)), job_in("q"))), Code::KeyExpired);
    assert_eq!(log.enqueue(&key_made_at(START), job_in("q")), Verdict::Accepted);
}

#[test]
fn open_work_outlives_the_horizon_and_is_remembered_from_its_finish() {
    let mut log = Log::new();
    let key = key_made_at(START);
    log.enqueue(&key, job_in("q"));
    log.wait(10 * RETENTION);
    assert_eq!(log.enqueue(&key, job_in("q")), Verdict::Duplicate);
    log.cancel(&key);
    let record = log.disk[&KeyId::new(Kind::Job, &key)].clone();
    log.wait(RETENTION);
    assert!(!record.has_expired(log.state.horizon()));
    log.wait(seconds(1));
    assert!(record.has_expired(log.state.horizon()));
}

#[test]
fn a_key_that_finishes_under_a_wrong_clock_is_remembered_for_the_whole_period() {
    let day = 86_400_000;
    // A slow clock leaves the horizon behind, so that it hurries afterwards. A fast one makes it hurry at once.
    for (error_before, error_after) in [(-day, -day), (-day, 0), (0, day), (day, 0), (-day, day)] {
        let mut log = Log::new();
        let key = key_made_at(START);
        log.enqueue(&key, job_in("q"));
        log.wait(RETENTION);
        log.wall.0 = log.wall.0.strict_add_signed(error_before);
        log.wait(RETENTION);
        log.cancel(&key);
        let record = log.disk[&KeyId::new(Kind::Job, &key)].clone();

        log.wall.0 = log.wall.0.strict_add_signed(error_after - error_before);
        log.enqueue(&format!("{}.job-0", key_made_at(log.wall)), job_in("q"));
        for _ in 0..100 {
            log.wait(RETENTION / 100);
            assert!(!record.has_expired(log.state.horizon()), "clock errors: {error_before}, then {error_after}");
        }
        log.wait(200 * RETENTION);
        assert!(record.has_expired(log.state.horizon()), "and it is forgotten in the end");
    }
}

#[test]
fn no_record_expires_while_its_key_could_still_be_accepted() {
    let mut log = Log::new();
    log.configure(|settings| settings.key_lead = seconds(1_000_000));
    let future = UnixMillis(START.0 + 1_000_000_000);
    for (key, expires) in [(key_made_at(future), Some(future)), ("order-1".into(), None)] {
        log.enqueue(&key, job_in("q"));
        log.cancel(&key);
        assert_eq!(log.disk[&KeyId::new(Kind::Job, &key)].expires, expires);
    }
}

#[test]
fn a_wild_clock_moves_the_horizon_slowly_and_never_back() {
    let mut log = Log::new();
    log.enqueue(&key_made_at(START), job_in("q"));
    let before = log.state.horizon();
    log.wall.0 *= 2;
    log.enqueue(&key_made_at(log.wall), job_in("q"));
    log.wait(seconds(8));
    assert_eq!(log.state.horizon().0, before.0 + 9000);
    log.wall = UnixMillis(0);
    log.wait(seconds(8));
    assert_eq!(log.state.horizon().0, before.0 + 9000);
}

#[test]
fn two_jobs_whose_keys_share_a_digest_are_refused() {
    let mut log = Log::new();
    log.shard("a");
    let job = keyed("ship", job_in("q"));
    let jobs = vec![Keyed { key: "another".into(), ..job.clone() }, job];
    assert_eq!(refused(log.begin("order", TransactionSpec { jobs, ..across(&["a"]) })), Code::KeyReused);
}

/// Their times are the same, and so are 71 bits of their hashes.
#[test]
fn two_keys_that_were_searched_out_to_collide_are_told_apart() {
    let [first, second] = ["016f5e66-e800-73ed-802b-74354a0f69ba", "016f5e66-e800-72aa-8c72-029ebff2deee"];
    let mut log = Log::at(KeyId::new(Kind::Job, first).time().unwrap());
    log.enqueue(first, job_in("q"));
    assert_eq!(log.job(second), None);
    assert_eq!(log.enqueue(second, job_in("q")), Verdict::Accepted);
    log.cancel(first);
    assert_eq!((log.job(first), log.job(second)), (Some(JobState::Cancelled), Some(JobState::Waiting)));
}

#[test]
fn a_fresh_check_is_enough_even_if_no_recent_key_is_kept_from_its_entry() {
    let mut log = Log::new();
    log.configure(|settings| settings.recent_keys = 1);
    for key in ["a", "b"] {
        log.enqueue(key, job_in("q"));
    }
    log.entry(Vec::new(), &["a", "b"].map(|key| Command::Cancel(KeyId::new(Kind::Job, key))));
    assert_eq!(log.enqueue("fresh", job_in("q")), Verdict::Accepted);
}

fn finish_a_timed_key(log: &mut Log) -> Record {
    let key = key_made_at(log.wall);
    log.enqueue(&key, job_in("q"));
    log.cancel(&key);
    log.disk[&KeyId::new(Kind::Job, &key)].clone()
}

#[test]
fn a_later_finish_does_not_expose_an_earlier_one_to_a_fast_clock() {
    let mut log = Log::new();
    let earlier = finish_a_timed_key(&mut log);
    log.wait(RETENTION / 2);
    finish_a_timed_key(&mut log);
    log.wall.0 *= 2;
    log.enqueue(&key_made_at(log.wall), job_in("q"));
    log.wait(RETENTION / 2);
    assert!(!earlier.has_expired(log.state.horizon()));
}

#[test]
fn the_horizon_keeps_up_while_keys_keep_finishing() {
    let mut log = Log::new();
    for _ in 0..30 {
        finish_a_timed_key(&mut log);
        log.wait(RETENTION / 10);
    }
    assert_eq!(log.state.horizon().0, log.wall.0 - RETENTION.as_millis() as u64);
}

#[test]
fn keys_that_finish_close_together_share_one_note_of_their_expiry() {
    let mut log = Log::new();
    let size_after = |log: &mut Log, finishes| {
        for _ in 0..finishes {
            log.stall(Duration::from_millis(1));
            finish_a_timed_key(log);
        }
        postcard::to_stdvec(&log.state.head.retention).unwrap().len()
    };
    assert_eq!(size_after(&mut log, 20), size_after(&mut log, 50));
}

#[test]
fn a_lost_job_is_never_forgotten() {
    let mut log = Log::new();
    let key = key_made_at(START);
    let worker = log.worker("w", &["q"], 1);
    log.enqueue(&key, JobSpec { retries: Retries::AtMostOnce, ..job_in("q") });
    log.direct(Directive::ExpireWorker(worker));
    log.wait(100 * RETENTION);
    assert!(matches!(log.job(&key), Some(JobState::Lost(_))));
    assert!(!log.disk[&KeyId::new(Kind::Job, &key)].has_expired(log.state.horizon()));
}

#[test]
fn a_key_that_is_dated_before_the_cluster_began_or_ahead_is_taken_and_kept_for_good() {
    for has_had_timed_key in [false, true] {
        let mut log = Log::new();
        if has_had_timed_key {
            log.enqueue(&key_made_at(START), job_in("q"));
        }
        let times = [UnixMillis(1), START.saturating_sub(2 * RETENTION), START + RETENTION, UnixMillis((1 << 48) - 1)];
        for key in times.map(key_made_at) {
            assert_eq!(log.enqueue(&key, job_in("q")), Verdict::Accepted, "{key}");
            log.wait(seconds(1));
        }
        // The third one's time has come by its finish.
        log.wait(RETENTION);
        log.enqueue(&key_made_at(log.wall), job_in("q"));
        for key in times.map(key_made_at) {
            log.cancel(&key);
            assert_eq!(log.disk[&KeyId::new(Kind::Job, &key)].expires, None, "{key}");
        }
    }
}

#[test]
fn the_point_from_which_keys_expire_never_moves() {
    let mut log = Log::new();
    let oldest = key_made_at(START.saturating_sub(RETENTION));
    log.enqueue(&oldest, job_in("q"));
    log.cancel(&oldest);
    assert!(log.disk[&KeyId::new(Kind::Job, &oldest)].expires.is_some());
    log.wait(1000 * RETENTION);
    log.restore(super::restores::plan(&log));
    log.reopen();
    assert_eq!(log.state.timed_from(), START.saturating_sub(RETENTION));
}

/// Its record would be forgotten, and the key then taken again as one from before the cluster began.
#[test]
fn a_key_does_not_expire_while_that_point_is_not_fixed() {
    let mut log = Log::at(START + 10 * RETENTION);
    let key = key_made_at(START);
    log.enqueue(&key, job_in("q"));
    log.wall = START;
    log.cancel(&key);
    assert_eq!(log.disk[&KeyId::new(Kind::Job, &key)].expires, None);
}

#[test]
fn new_keys_that_name_a_group_are_refused() {
    let mut log = Log::new();
    log.shard("a");
    let with_job = TransactionSpec { jobs: vec![keyed("~2~ship", job_in("q"))], ..across(&["a"]) };
    assert_eq!(refused(log.enqueue("~1~job", job_in("q"))), Code::Invalid);
    assert_eq!(refused(log.begin("~1~order", across(&["a"]))), Code::Invalid);
    assert_eq!(refused(log.begin("order", with_job)), Code::Invalid);
}

#[test]
fn a_ticks_key_may_be_added_to_from_the_seventh_version() {
    let tick = "~0~s.1@2027-01-31T02:00:00Z";
    let submit = |mut log: Log| {
        log.shard("a");
        let jobs = vec![keyed(&format!("{tick}-ship"), job_in("q"))];
        [
            log.enqueue(&format!("{tick}-bill"), job_in("q")),
            log.begin(tick, across(&["a"])),
            log.begin("order", TransactionSpec { jobs, ..across(&["a"]) }),
            log.enqueue(&format!("{tick}.retry"), job_in("q")),
        ]
        .map(|verdict| matches!(verdict, Verdict::Accepted))
    };
    assert_eq!(submit(Log::at_version(ClusterVersion::SEVENTH)), [true, true, true, false]);
    assert_eq!(submit(Log::at_version(ClusterVersion::SIXTH)), [false; 4]);
}
