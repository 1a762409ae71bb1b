//! What the handlers share, and what happens while mail between the parts is on its way.

use super::*;

const OTHER_LINK: StreamId = StreamId(2);

fn code(fixture: &Fixture, call: u64) -> Option<Code> {
    if let Reply::Refused(why) = fixture.answer_to(call)? { Some(why.code) } else { None }
}

#[test]
fn a_proposal_that_a_closing_overtakes_is_refused_and_never_logged() {
    let mut fixture = Fixture::new(Settings::default());
    let call = fixture.enqueue("j", 0, Milestone::Saved);
    fixture.step_handlers();
    fixture.answer_look_ups();
    fixture.intake.close(Refusal::new(Code::NoQuorum, "an outage"));
    fixture.intake.serve(Service::Open);
    fixture.step_handlers();

    fixture.settle();
    assert_eq!(code(&fixture, call), Some(Code::NoQuorum));
    assert_eq!(fixture.state().open_jobs(), 0, "a call that was refused must not take effect");
}

#[test]
fn a_storm_of_retries_or_of_refused_work_stays_out_of_the_log() {
    let roomy = Settings::default();
    let full = Settings { backlog_bytes: 64 << 10, ..Settings::default() };
    for (settings, has_new_keys) in [(roomy, false), (full, true)] {
        let mut fixture = Fixture::new(settings.clone());
        let directives = vec![Directive::Configure((&settings).into())];
        fixture.apply(Batch { time: LogTime(0), wall: UnixMillis(0), directives, parcels: vec![] }.encode());
        let mut logged_bytes = Vec::new();
        for round in 0..10 {
            fixture.replies.clear();
            let first_key = if has_new_keys { 100 * round } else { 0 };
            (first_key..first_key + 100).for_each(|key| _ = fixture.enqueue(&key.to_string(), 1000, Milestone::Saved));
            fixture.flush();
            logged_bytes.push(fixture.parcels.iter().map(|parcel| parcel.commands.len()).sum::<usize>());
            fixture.settle();
            assert_eq!(fixture.replies.len(), 100);
        }
        assert!(logged_bytes[2..].iter().all(|&bytes| bytes < 2000), "{logged_bytes:?}");
    }
}

#[test]
fn a_retry_of_finished_work_gets_its_answer_while_there_is_no_room() {
    let settings = Settings { backlog_bytes: 64 << 10, ..Settings::default() };
    let mut fixture = Fixture::new(settings.clone());
    let directives = vec![Directive::Configure((&settings).into())];
    fixture.apply(Batch { time: LogTime(0), wall: UnixMillis(0), directives, parcels: vec![] }.encode());
    fixture.enqueue("done", 0, Milestone::Saved);
    fixture.settle();
    fixture.call(Kind::Job, "done", Action::Cancel, Milestone::Finished);
    let calls = Vec::from_iter((0..100).map(|key| fixture.enqueue(&key.to_string(), 1000, Milestone::Saved)));
    fixture.settle();
    assert_eq!(code(&fixture, calls[99]), Some(Code::Overloaded));

    let retry = fixture.enqueue("done", 0, Milestone::Saved);
    fixture.flush();
    assert!(matches!(fixture.answer_to(retry), Some(Reply::Status { duplicate: true, .. })));
}

#[test]
fn calls_that_are_released_while_in_the_log_leave_nothing_watching() {
    let mut fixture = Fixture::new(Settings { max_calls: 16, ..Settings::default() });
    let kept = fixture.enqueue("kept", 0, Milestone::Finished);
    for key in 0..20 {
        let call = fixture.enqueue(&key.to_string(), 0, Milestone::Finished);
        fixture.flush();
        fixture.send(call, Request::Release);
        fixture.settle();
    }
    assert!(fixture.answer_to(kept).is_none(), "the oldest wait has had to make way");
}

#[test]
fn what_a_closed_link_has_left_in_the_log_counts_against_the_next_until_it_is_applied() {
    let mut fixture = Fixture::new(Settings::default());
    for key in 0..40 {
        fixture.enqueue(&key.to_string(), 1 << 20, Milestone::Saved);
        fixture.flush();
    }
    fixture.handler().handle(Input::LinkClosed);
    fixture.flush();
    fixture.link = OTHER_LINK;
    for expected in [Some(Code::Overloaded), None] {
        let probe = fixture.enqueue("probe", 0, Milestone::Saved);
        fixture.settle();
        assert_eq!(code(&fixture, probe), expected);
    }
    assert_eq!(fixture.handlers.len(), 1);
}

#[test]
fn one_long_wait_does_not_keep_a_gateways_window_or_later_releases_from_working() {
    let mut fixture = Fixture::new(Settings::default());
    let long = fixture.enqueue("long", 0, Milestone::Finished);
    for key in 0..3000 {
        fixture.enqueue(&key.to_string(), 0, Milestone::Saved);
        fixture.settle();
    }
    let unsaved = fixture.enqueue("unsaved", 0, Milestone::Saved);
    assert_eq!(fixture.handler().calls.first_unsaved(), Some(unsaved));
    [long, unsaved].into_iter().for_each(|call| fixture.send(call, Request::Release));
    assert_eq!((fixture.calls(), fixture.handler().calls.first_unsaved()), (0, None));
}

#[test]
fn a_job_does_not_overtake_the_word_that_its_worker_has_gone() {
    let departure = Departure { session: SessionId(1), serial: 101, on_behalf_of: Some(crate::Names("*".into())) };
    for word in [Request::Release, Request::Departure(departure)] {
        let mut fixture = Fixture::new(Settings::default());
        fixture.claim_worker();
        fixture.settle();
        // Nothing is screened by then.
        fixture.monotonic += Duration::from_secs(2);
        fixture.send(WORKER, word);
        fixture.enqueue("j", 0, Milestone::Saved);
        fixture.look_ups = fixture.handler().take_look_ups().unwrap_or_default();
        fixture.answer_look_ups();
        fixture.flush();
        for parcel in mem::take(&mut fixture.parcels) {
            fixture.parcels = vec![parcel];
            fixture.commit();
        }
        assert_eq!(fixture.state().open(KeyId::new(Kind::Job, "j")).unwrap().milestone, Milestone::Saved);
    }
}

#[test]
fn a_replica_that_is_behind_catches_up_before_it_forbids_a_completion() {
    for (own_queue, expected) in [("q", None), ("other", Some(Code::Forbidden))] {
        let mut fixture = Fixture::new(Settings::default());
        fixture.claim_worker();
        fixture.settle();
        // Other replicas have applied this, and so started the job.
        fixture.enqueue("j", 0, Milestone::Saved);
        fixture.flush();

        let attempt =
            Completion { job: KeyId::new(Kind::Job, "j"), token: crate::Token(1), result: Default::default() };
        let spec = TransactionSpec {
            parts: Default::default(),
            jobs: vec![],
            completes: Some(attempt.into()),
            vote_timeout: Duration::from_secs(1),
            branch: None,
        };
        let begin = Action::Begin(Box::new(Keyed::new(Kind::Transaction, "t".into(), spec)));
        let scope = Arc::new(crate::QueueScope(vec![crate::Names(own_queue.into())]));
        fixture.queue_check = Some(QueueCheck { scope, then_cancels: false });
        let call = fixture.call(Kind::Transaction, "t", begin, Milestone::Saved);
        fixture.settle();
        assert!(fixture.answer_to(call).is_some());
        assert_eq!(code(&fixture, call), expected);
    }
}
