use super::*;

fn is_quarantined(verdict: Verdict) -> bool {
    matches!(verdict, Verdict::Dismissed(Dismissal::Quarantined(_)))
}

/// A shard that has voted on one delivery.
fn voted() -> (Log, Grant) {
    let mut log = Log::new();
    let shard = log.shard("a");
    log.begin("order", across(&["a"]));
    log.vote(shard, 1, true);
    (log, shard)
}

/// Another process takes the shard's name, from whoever holds it.
fn restart(log: &mut Log, incarnation: u64, position: u64, accept_data_loss: bool) -> Verdict {
    let verdict = log.run(open_shard(claim("a", incarnation, 1, Intent::StartIfFree), position));
    let Verdict::Dismissed(Dismissal::Held(holder)) = verdict else { return verdict };
    let claim = claim("a", incarnation, 2, Intent::Replace(holder));
    log.run(Command::OpenShard(OpenShard { claim, position: Sequence(position), accept_data_loss, receipts: None }))
}

#[test]
fn a_replaced_shard_is_not_heard_and_cannot_come_back() {
    let mut log = Log::new();
    let old = log.shard("a");
    log.begin("order", across(&["a"]));
    let new = granted(restart(&mut log, 2, 0, false));
    assert_eq!(log.state.check_grant(old), Err(Some(Dismissal::Replaced)));

    log.vote(old, 1, true);
    assert_eq!(log.owed(new), [(1, 1, prepare())]);
    let resumed = log.run(open_shard(claim("a", 1, 2, Intent::Resume(old.session)), 1));
    assert_eq!(resumed, Verdict::Dismissed(Dismissal::Replaced));
}

#[test]
fn a_claim_left_by_a_dead_process_harms_nobody() {
    let mut log = Log::new();
    let first = log.shard("a");
    let live = granted(restart(&mut log, 3, 0, false));
    let late = log.run(open_shard(claim("a", 2, 2, Intent::Replace(first.session)), 0));
    assert!(matches!(late, Verdict::Dismissed(Dismissal::Held(holder)) if holder == live.session));
    assert_eq!(log.state.check_grant(live), Ok(()));
}

#[test]
fn a_shard_that_forgot_a_vote_is_quarantined_until_its_disk_returns() {
    let (mut log, _) = voted();
    assert!(is_quarantined(restart(&mut log, 2, 0, false)));
    assert!(log.state.shard("a").unwrap().quarantined);
    let shard = granted(restart(&mut log, 3, 1, false));
    assert!(!log.state.shard("a").unwrap().quarantined);
    assert_eq!(log.owed(shard), [(2, 1, Step::Commit)]);
}

#[test]
fn an_operator_can_accept_a_loss_but_not_a_disk_from_the_future() {
    let (mut log, _) = voted();
    assert!(is_quarantined(restart(&mut log, 2, 99, true)));
    granted(restart(&mut log, 3, 0, true));
}

#[test]
fn what_a_shard_owes_when_it_accepts_a_loss_is_numbered_above_what_it_writes_off() {
    let mut log = Log::new();
    let old = log.shard("a");
    log.begin("decided", across(&["a"]));
    log.vote(old, 1, true);
    log.begin("waiting", across(&["a"]));
    log.begin("latest", across(&["a"]));
    log.vote(old, 4, false);
    let before = [(2, 1, Step::Commit), (3, 3, prepare()), (5, 4, Step::Abort)];
    let current = granted(restart(&mut log, 2, 4, true));
    assert_eq!(log.owed(current), before, "nothing was lost");

    let after = [(5, 4, Step::Abort), (6, 1, Step::Commit), (7, 3, Step::Abort)];
    granted(restart(&mut log, 3, 1, true));
    // The first to accept it died before it saved anything.
    assert!(is_quarantined(restart(&mut log, 4, 1, false)));
    let shard = granted(restart(&mut log, 5, 1, true));
    assert_eq!(log.owed(shard), after);

    log.vote(shard, 3, true);
    assert_eq!(log.owed(shard), after, "a vote on a prepare that was written off counts for nothing");
    let applied = [1, 4, 3].map(Sequence).into_iter().collect();
    let report = ShardReport { position: Sequence(7), votes: Few::new(), applied, ..Default::default() };
    log.run(Command::ShardReport(shard_id(shard), shard.session, report));
    assert!(["decided", "waiting", "latest"].iter().all(|key| log.transaction(key).applied));
    assert!(is_quarantined(restart(&mut log, 6, 4, false)));
}

#[test]
fn a_worker_that_moves_keeps_its_jobs_and_its_old_stream_no_longer_counts() {
    let mut log = Log::new();
    let worker = log.worker("w", &["q"], 2);
    log.enqueue("first", job_in("q"));
    log.run(Command::DetachWorker(worker, 1));
    log.enqueue("second", job_in("q"));
    assert_eq!(["first", "second"].map(|key| log.job(key).unwrap()), [JobState::Running, JobState::Waiting]);

    let resume = |serial, slots| open_worker(claim("w", 1, serial, Intent::Resume(worker)), &["q"], slots);
    let verdicts = log.entry(Vec::new(), &[resume(3, 2), resume(2, 0), Command::DetachWorker(worker, 1)]);
    assert_eq!((granted(verdicts[0].clone()).session, &verdicts[1]), (worker, &Verdict::Done));
    assert_eq!(log.started(), ["second"]);
}

#[test]
fn a_worker_that_restarts_gives_up_its_jobs_at_once() {
    let mut log = Log::new();
    let old = log.worker("w", &["q"], 1);
    log.enqueue("job", job_in("q"));
    log.run(open_worker(claim("w", 2, 1, Intent::Replace(old)), &["q"], 1));
    let dispatch = log.dispatched().remove(0);
    assert_eq!((dispatch.number, dispatch.attempt), (Sequence(1), 2));
}

#[test]
fn an_expired_session_cannot_be_resumed() {
    let mut log = Log::new();
    let worker = log.worker("w", &["q"], 1);
    log.direct(Directive::ExpireWorker(worker));
    let resumed = log.run(open_worker(claim("w", 1, 2, Intent::Resume(worker)), &["q"], 1));
    assert_eq!(resumed, Verdict::Dismissed(Dismissal::Expired(worker)));
}

#[test]
fn a_session_keeps_the_lease_that_it_started_with() {
    let mut log = Log::new();
    log.configure(|settings| settings.worker_lease = seconds(30));
    let old = log.worker("old", &["q"], 1);
    log.configure(|settings| settings.worker_lease = seconds(4));
    log.run(open_worker(claim("old", 1, 2, Intent::Resume(old)), &["q"], 1));
    let new = log.worker("new", &["q"], 1);
    assert_eq!([old, new].map(|session| log.state.worker_lease(session)), [Some(seconds(30)), Some(seconds(4))]);
}

#[test]
fn a_process_cannot_resume_its_earlier_session_once_it_has_a_new_one() {
    let mut log = Log::new();
    let earlier = log.worker("w", &["q"], 1);
    log.direct(Directive::ExpireWorker(earlier));
    granted(log.run(open_worker(claim("w", 1, 2, Intent::StartIfFree), &["q"], 1)));
    let resumed = log.run(open_worker(claim("w", 1, 3, Intent::Resume(earlier)), &["q"], 1));
    assert_eq!(resumed, Verdict::Dismissed(Dismissal::Expired(earlier)));
}

#[test]
fn a_new_claim_takes_the_session_from_its_earlier_stream() {
    let claims: [fn(Claim) -> Command; 2] = [|claim| open_shard(claim, 0), |claim| open_worker(claim, &["q"], 1)];
    for open in claims {
        let mut log = Log::new();
        let earlier = granted(log.run(open(claim("a", 1, 1, Intent::StartIfFree))));
        let later = granted(log.run(open(claim("a", 1, 2, Intent::Resume(earlier.session)))));
        assert_eq!(log.effects, [Effect::SessionMoved(earlier.session)]);
        assert_eq!([earlier, later].map(|grant| log.state.check_grant(grant)), [Err(None), Ok(())]);
    }
}

#[test]
fn a_doubtful_newcomer_makes_the_holder_claim_again() {
    let (mut log, holder) = voted();
    assert!(is_quarantined(restart(&mut log, 2, 0, false)));
    assert_eq!(log.effects, [Effect::Dismiss(holder.session, Dismissal::Challenged)]);
    assert_eq!(log.state.check_grant(holder), Err(Some(Dismissal::Challenged)));
    let holder = granted(log.run(open_shard(claim("a", 1, 2, Intent::Resume(holder.session)), 1)));
    assert_eq!(log.state.check_grant(holder), Ok(()));
}

#[test]
fn a_goodbye_ends_the_session_and_frees_its_name() {
    let mut log = Log::new();
    let worker = log.worker("w", &["q"], 1);
    log.run(Command::WorkerReport(worker, WorkerReport { endings: Few::new(), goodbye: true }));
    assert_eq!(log.effects, [Effect::Dismiss(worker, Dismissal::Expired(worker))]);
    assert_eq!(log.state.worker_count(), 0);
}

/// A token is checked only against the queues that the claim lists.
#[test]
fn a_worker_that_claims_its_session_with_other_queues_must_start_a_new_one() {
    for names_its_session in [true, false] {
        let mut log = Log::new();
        log.raise_to(gavel_types::ClusterVersion::NEWEST);
        let session = log.worker("w", &["invoices", "payroll"], 0);
        log.enqueue("salary", job_in("payroll"));
        let intent = if names_its_session { Intent::Resume(session) } else { Intent::StartIfFree };
        let verdict = log.run(open_worker(claim("w", 1, 2, intent), &["invoices"], 1));
        assert_eq!(verdict, Verdict::Dismissed(Dismissal::Expired(session)));
        let verdict = log.run(open_worker(claim("w", 1, 3, Intent::StartIfFree), &["invoices"], 1));
        assert!(matches!(verdict, Verdict::Opened(grant) if grant.session != session));
        assert_eq!(log.job("salary"), Some(JobState::Waiting), "it must get no job from a queue that it did not list");
    }
}
