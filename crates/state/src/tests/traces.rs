use super::*;

fn trace(number: u8) -> Option<Box<Trace>> {
    Some(Box::new(Trace { id: [number; 16], parent: [number; 8], flags: 1 }))
}

#[test]
fn the_first_trace_reaches_every_step_and_every_job_without_its_own() {
    let mut log = Log::new();
    let shard = log.shard("a");
    log.worker("w", &["q"], 2);
    let jobs = vec![keyed("heir", job_in("q")), Keyed { trace: trace(3), ..keyed("own", job_in("q")) }];
    let order = Keyed::new(Kind::Transaction, "order".into(), TransactionSpec { jobs, ..across(&["a"]) });
    for (trace, verdict) in [(trace(1), Verdict::Accepted), (trace(2), Verdict::Duplicate), (None, Verdict::Duplicate)]
    {
        assert_eq!(log.run(Command::Begin(Keyed { trace, ..order.clone() }, log.check(&[]))), verdict);
    }
    let owed =
        |log: &Log| Vec::from_iter(unanswered(&log.state, shard_id(shard)).into_iter().map(|it| (it.step, it.trace)));
    assert_eq!(owed(&log), [(prepare(), trace(1))]);

    log.vote(shard, 1, true);
    assert_eq!(owed(&log), [(Step::Commit, trace(1))]);
    log.acknowledge(shard, 1);
    assert_eq!(Vec::from_iter(log.dispatched().into_iter().map(|dispatch| dispatch.trace)), [trace(1), trace(3)]);
}

#[test]
fn every_attempt_has_the_trace_and_the_record_has_not() {
    let mut log = Log::new();
    let worker = log.worker("w", &["q"], 1);
    let job = keyed("job", job_in("q"));
    log.run(Command::Enqueue(Keyed { trace: trace(1), ..job.clone() }, log.check(&[])));
    for attempt in 1..=3 {
        assert_eq!(log.dispatched()[0].trace, trace(1));
        log.end(worker, attempt, failure());
        log.wait(seconds(60));
    }
    assert_eq!(log.job("job"), Some(JobState::Failed(Box::new(job))));
}
