//! Every check can fail: each test doctors a sound history, and names exactly the promises that then break.

mod story;

use gavel_sdk::{Code, JobState::*};

use self::story::*;
use super::Promise::{self, *};
use crate::{
    history::{Act, Answer, Audit, Exit, Purpose::*, Record, Sample, Step, TransactionStatus},
    script::{Op, Origin},
    workload::{Action, Kind, Node},
};

const COMMIT: Act = Act::Apply { commit: true };
const CONFLICT: Answer = Answer::Problem(Code::Conflict as u8);
const NOT_FOUND: Answer = Answer::Problem(Code::NotFound as u8);
const NO_QUORUM: Answer = Answer::Problem(Code::NoQuorum as u8);
const UNKNOWN: Answer = Answer::Problem(Code::OutcomeUnknown as u8);

#[track_caller]
fn breaks(promises: &[Promise], doctor: impl FnOnce(&mut Story)) {
    let mut story = Story::new();
    doctor(&mut story);
    assert_eq!(story.broken(), promises);
}

/// Moves the start of the committed transaction's job.
fn start_job_at(story: &mut Story, ms: i64) {
    story.lines.iter_mut().filter(|line| line.node == worker(0) && line.ms == 20).for_each(|line| line.ms = ms);
}

fn replicas(indexes: &[u32]) -> Vec<Node> {
    indexes.iter().copied().map(Node::replica).collect()
}

#[test]
fn the_sound_history_passes_and_is_measured() {
    let tally = Story::new().check().tally;
    assert!(tally.violations.is_empty(), "{:?}", tally.violations);
    assert_eq!((tally.counts.keys_checked, tally.counts.keys_on_record, tally.counts.aborts), (6, 5, 1));
    let waits = |series: &[super::Timing]| Vec::from_iter(series.iter().map(|it| (it.due_ms, it.took_us)));
    assert_eq!(waits(&tally.decided), [(10, 5000), (100, 5000)]);
    assert_eq!(waits(&tally.applied), [(10, 7000)]);
    assert_eq!(waits(&tally.started), [(10, 10_000), (300, 2000), (2000, 4000)]);
}

#[test]
fn acknowledged_work_must_survive_and_finish() {
    breaks(&[AcknowledgedWorkSurvives, ReadsAreLinearizable], |s| s.write(None, 3000, 3002, job(Waiting, 0, 0), false));
    breaks(&[WorkFinishes], |s| s.reanswer(s.careful, FinalRead, job(Running, 1, 0)));
    breaks(&[WorkFinishes], |s| s.add(shard(0), END_MS + 1, Record::Ledger { shard: 0, prepared: 1, fenced: 0 }));
}

#[test]
fn work_that_appears_during_the_final_reads_is_late_and_not_lost() {
    let late = Op::new(Origin::Probe, 0, 0, true);
    let found_at = |s: &mut Story, returned_ms| {
        s.call(late, SubmitOnce, 40, 45, UNKNOWN);
        s.call(late, FinalRead, END_MS - 9, returned_ms, job(Waiting, 0, 0));
        s.call(late, FinalRead, END_MS - 5, END_MS - 4, NOT_FOUND);
    };
    breaks(&[WorkFinishes], |s| found_at(s, END_MS));
    breaks(&[AcknowledgedWorkSurvives, WorkFinishes, ReadsAreLinearizable], |s| found_at(s, END_MS - 6));
}

#[test]
fn there_is_one_outcome() {
    breaks(&[OneOutcome], |s| s.call(s.order, Repeat, 50, 52, transaction(Some(false), false, true)));
    breaks(&[OneOutcome], |s| s.deliver(shard(0), 50, s.order, Step::Decide { commit: false }, None));
    breaks(&[OneOutcome], |s| s.call(s.careful, Read, 3000, 3001, job(Failed, 1, 0)));
    // The result of an attempt that had been superseded.
    breaks(&[OneOutcome], |s| s.reanswer(s.flaky, FinalRead, job(Succeeded, 2, 20)));
}

#[test]
fn a_job_waits_for_its_transaction_to_be_applied() {
    breaks(&[AtomicCommit], |s| start_job_at(s, 14));
}

#[test]
fn a_commit_is_all_or_nothing() {
    let without = |s: &mut Story, act| {
        let order = s.order;
        s.lines.retain(|line| line.record != Record::Acted { by: 1, op: order, epoch: EPOCH, act });
    };
    breaks(&[AtomicCommit], |s| without(s, COMMIT));
    breaks(&[AtomicCommit], |s| without(s, Act::Vote { yes: true }));
    breaks(&[AtomicCommit], |s| s.reanswer(s.order, Submit, transaction(Some(true), true, false)));
    breaks(&[AtomicCommit], |s| s.reanswer(s.refused.enqueued(), FinalRead, job(Succeeded, 1, 5)));
    breaks(&[AtomicCommit], |s| {
        s.lines.retain(|line| !(line.node == worker(0) && line.ms == 20));
        s.reanswer(s.order.enqueued(), FinalRead, NOT_FOUND);
    });
}

#[test]
fn nothing_takes_effect_twice() {
    breaks(&[NoSecondEffect], |s| s.deliver(shard(0), 50, s.order, Step::Decide { commit: true }, Some(COMMIT)));
    breaks(&[NoSecondEffect], |s| s.start(0, 1500, s.flaky, 2, 30));
    breaks(&[NoSecondEffect], |s| s.call(s.order, Repeat, 50, 52, transaction(Some(true), true, false)));
    breaks(&[], |s| s.call(s.order, Repeat, 50, 52, transaction(Some(true), true, true)));
    breaks(&[ChangedBodyIsRefused], |s| s.call(s.order, Misuse, 50, 52, transaction(Some(true), true, true)));
    breaks(&[], |s| s.call(s.order, Misuse, 50, 52, Answer::problem(Code::KeyReused)));
}

#[test]
fn a_batch_may_be_repeated_only_if_the_crash_lost_it() {
    let repeat_after_crash = |s: &mut Story, position| {
        s.lines.retain(|line| line.record != Record::Saved { shard: 0, position: 2 });
        s.deliver(shard(0), 50, s.order, Step::Decide { commit: true }, Some(COMMIT));
        s.restart_shard(0, 40, position);
        start_job_at(s, 60);
    };
    breaks(&[], |s| repeat_after_crash(s, 1));
    breaks(&[NoSecondEffect], |s| repeat_after_crash(s, 2));
    // It came back on an old disk, and was trusted.
    breaks(&[AtomicCommit], |s| s.restart_shard(0, 40, 1));
}

#[test]
fn an_old_epoch_may_arrive_but_not_be_obeyed() {
    let newer = |to| Record::Message { to, epoch: EPOCH + 1 };
    breaks(&[OldEpochsAreRejected], |s| s.add(shard(0), 14, newer(0)));
    breaks(&[OldEpochsAreRejected], |s| s.add(worker(0), 1000, newer(0)));
    breaks(&[OldEpochsAreRejected], |s| {
        s.add(shard(0), 30, newer(0));
        s.restart_shard(0, 40, 2);
    });
    let mut story = Story::new();
    story.add(shard(0), 500, newer(0));
    story.deliver(shard(0), 600, story.order, Step::Decide { commit: true }, None);
    let findings = story.check();
    assert_eq!((findings.tally.violations.len(), findings.survey.stale_items), (0, 1));
}

#[test]
fn only_committed_work_is_delivered_and_intact() {
    breaks(&[OnlyCommittedWorkIsDelivered], |s| s.start(0, 50, Op::FOREIGN, 1, 5));
    breaks(&[OnlyCommittedWorkIsDelivered], |s| s.start(0, 1500, s.flaky, 3, 35));
    breaks(&[OnlyCommittedWorkIsDelivered, ReadsAreLinearizable], |s| {
        let orphan = Op::new(Origin::Probe, 0, 0, true);
        s.call(orphan, SubmitOnce, 40, 45, UNKNOWN);
        s.start(0, 50, orphan, 1, 5);
        s.call(orphan, FinalRead, END_MS - 1, END_MS, NOT_FOUND);
    });
    breaks(&[OnlyCommittedWorkIsDelivered, ReadsAreLinearizable], |s| s.start(0, 150, s.refused.enqueued(), 1, 5));
    breaks(&[PayloadsArriveIntact], |s| s.deliver(shard(0), 13, s.order, Step::Prepare { digest: 0 }, None));
}

#[test]
fn a_key_may_have_expired_by_the_end_only_if_its_retention_has_passed() {
    for (retention_s, is_sound) in [(None, false), (Some(71), false), (Some(60), true)] {
        let mut story = Story::new();
        story.script.workload.cluster.key_retention_s = retention_s;
        story.reanswer(story.order, FinalRead, Answer::problem(Code::KeyExpired));
        assert_eq!(story.broken().is_empty(), is_sound, "{retention_s:?}");
    }
}

#[test]
fn a_refusal_is_final_and_doubt_is_not() {
    breaks(&[RefusedMeansAbsent], |s| s.write(None, 3000, 3002, NO_QUORUM, true));
    breaks(&[RefusedMeansAbsent], |s| s.write(None, 3000, 3002, CONFLICT, true));
    for (answer, on_record) in [(NO_QUORUM, false), (CONFLICT, false), (UNKNOWN, false), (UNKNOWN, true)] {
        breaks(&[], |s| s.write(None, 3000, 3002, answer, on_record));
    }
    breaks(&[EveryCallIsAnswered, ServiceResumes], |s| s.reanswer(s.careful, Submit, UNKNOWN));
    breaks(&[EveryCallIsAnswered], |s| s.call(s.order, Read, 50, 52, Answer::problem(Code::KeyExpired)));
}

#[test]
fn a_read_reflects_all_that_came_before_it_was_sent() {
    breaks(&[ReadsAreLinearizable], |s| s.call(s.order, Read, 16, 17, transaction(None, false, false)));
    breaks(&[], |s| s.call(s.order, Read, 14, 17, transaction(None, false, false)));
    // Only the shards had heard of it yet.
    breaks(&[ReadsAreLinearizable], |s| s.call(s.order, Read, 13, 14, NOT_FOUND));
    breaks(&[ReadsAreLinearizable], |s| s.call(s.flaky, Read, 1500, 1501, job(Waiting, 1, 0)));
}

#[test]
fn an_abort_needs_a_refusal_or_a_shard_that_was_down_until_the_deadline() {
    let abort = |s: &mut Story, after_ms: i64| {
        let op =
            (0..).map(|n| Op::new(Origin::Probe, 0, n, false)).find(|&op| !s.script.transaction(op).has_job).unwrap();
        let status = TransactionStatus { committed: Some(false), timed_out: true, applied: true, duplicate: false };
        s.call(op, Submit, 3000, 3000 + after_ms, Answer::Transaction(status));
        s.call(op, FinalRead, END_MS - 1, END_MS, Answer::Transaction(status));
    };
    for (after_ms, down_ms, broken) in
        [(30_001, 40_000, &[][..]), (30_001, 9000, &[NoUnforcedAbort]), (50, 40_000, &[NoUnforcedAbort])]
    {
        breaks(broken, |s| {
            abort(s, after_ms);
            s.fault(Action::Kill, &[shard(0)], 2500, down_ms);
        });
    }
}

#[test]
fn jobs_keep_their_contracts() {
    let rerun = |s: &mut Story, op, attempt, token| {
        s.start(1, 9000, op, attempt, token);
        s.reanswer(op, FinalRead, job(Succeeded, attempt, token));
    };
    let with_worker_killed = |promises, killed, doctor: &dyn Fn(&mut Story)| {
        breaks(promises, |s| {
            s.fault(Action::Kill, &[worker(killed)], 1500, 5000);
            doctor(s);
        });
    };
    breaks(&[NoNeedlessRerun], |s| rerun(s, s.flaky, 3, 50));
    with_worker_killed(&[], 0, &|s| rerun(s, s.flaky, 3, 50));
    with_worker_killed(&[TokensGrow], 0, &|s| rerun(s, s.flaky, 3, 25));
    with_worker_killed(&[AtMostOnce], 0, &|s| rerun(s, s.careful, 2, 50));
    with_worker_killed(&[], 0, &|s| s.reanswer(s.careful, FinalRead, job(Lost, 1, 0)));
    with_worker_killed(&[NoNeedlessRerun], 1, &|s| s.reanswer(s.careful, FinalRead, job(Lost, 1, 0)));
    breaks(&[DelaysAreHonoured], |s| s.lines.iter_mut().filter(|line| line.ms == 302).for_each(|line| line.ms = 290));
}

#[test]
fn stock_is_recomputed() {
    breaks(&[StockAddsUp], |s| {
        s.add(shard(0), END_MS + 1, Record::Level { shard: 0, item: 7, change: 1, reserved: 0 })
    });
    breaks(&[StockAddsUp], |s| {
        s.add(shard(0), END_MS + 1, Record::Level { shard: 0, item: 7, change: 0, reserved: 1 })
    });
    breaks(&[StockAddsUp], |s| s.lines.retain(|line| !matches!(line.record, Record::Level { shard: 1, .. })));
}

#[test]
fn without_a_majority_writes_get_an_explicit_error() {
    let probe = |promises, down: &[u32], replica, took_ms: i64, answer: Answer| {
        breaks(promises, |s| {
            s.fault(Action::Split, &replicas(down), 10_000, 20_000);
            s.write(replica, 11_000, 11_000 + took_ms, answer, answer.is_saved());
        });
    };
    let saved = job(Waiting, 0, 0);
    probe(&[NoWriteWithoutMajority], &[0, 1], None, 5, saved);
    probe(&[NoWriteWithoutMajority], &[0], Some(0), 5, saved);
    probe(&[], &[0], Some(1), 5, saved);
    probe(&[], &[0], Some(0), 1500, NO_QUORUM);
    probe(&[ExplicitErrorWithoutMajority], &[0], Some(0), 2500, NO_QUORUM);
    probe(&[ExplicitErrorWithoutMajority], &[0, 1], Some(2), 5, Answer::Silence);
}

#[test]
fn a_gateway_owes_an_error_unless_it_is_down_itself() {
    let probe = |promises, killed_gateway, took_ms: i64| {
        breaks(promises, |s| {
            s.fault(Action::Kill, &replicas(&[0, 1]), 10_000, 20_000);
            s.fault(Action::Kill, &[Node { kind: Kind::Gateway, index: killed_gateway }], 10_000, 20_000);
            s.probe_gateway(0, 11_000, 11_000 + took_ms, NO_QUORUM);
        });
    };
    probe(&[], 1, 1500);
    probe(&[ExplicitErrorWithoutMajority], 1, 2500);
    probe(&[], 0, 2500);
}

#[test]
fn gateways_must_serve_even_if_the_replicas_do() {
    breaks(&[ServiceResumes], |s| {
        for ms in (10_000..17_000).step_by(1000) {
            s.write(Some(0), ms, ms + 5, job(Waiting, 0, 0), true);
            s.probe_gateway(0, ms + 500, ms + 505, NO_QUORUM);
        }
    });
}

#[test]
fn being_slow_excuses_a_replica_from_nothing() {
    for action in [Action::SlowCpu, Action::SlowDisk, Action::SlowLink, Action::LossyPeers] {
        breaks(&[ServiceResumes], |s| {
            s.fault(action, &replicas(&[0, 1, 2]), 10_000, 20_000);
            s.write(None, 10_001, 15_100, job(Waiting, 0, 0), true);
        });
        breaks(&[ExplicitErrorWithoutMajority], |s| {
            s.fault(action, &replicas(&[0]), 10_000, 20_000);
            s.fault(Action::Split, &replicas(&[0]), 10_000, 20_000);
            s.write(Some(0), 11_000, 13_500, NO_QUORUM, false);
        });
    }
}

#[test]
fn an_old_disk_makes_no_majority() {
    for (action, broken) in [(Action::OldDisk, &[NoWriteWithoutMajority][..]), (Action::Kill, &[])] {
        breaks(broken, |s| {
            s.fault(Action::Isolate, &replicas(&[0]), 10_000, 20_000);
            s.fault(action, &replicas(&[1]), 10_000, 11_000);
            s.write(None, 12_000, 12_005, job(Waiting, 0, 0), true);
        });
    }
}

#[test]
fn majorities_are_those_of_the_group_as_it_then_is() {
    // The fourth replica replaces the first.
    let write = |promises, replaced_by_ms, cut: &[u32], through, answered_ms| {
        breaks(promises, |s| {
            s.fault(Action::Replace, &replicas(&[0]), 8000, replaced_by_ms);
            s.fault(Action::Split, &replicas(cut), 10_000, 20_000);
            s.write(through, 11_000, answered_ms, job(Waiting, 0, 0), true);
        });
    };
    write(&[], 9000, &[0, 1], None, 11_005);
    write(&[ServiceResumes], 9000, &[0, 1], None, 19_000);
    write(&[NoWriteWithoutMajority], 9000, &[1, 3], None, 11_005);
    write(&[NoWriteWithoutMajority], 9000, &[1], Some(0), 11_005);
    // Until it has finished, either group may be the one that counts.
    write(&[], 30_000, &[1, 3], None, 11_005);
    write(&[], 30_000, &[0, 1], None, 19_000);
    write(&[NoWriteWithoutMajority], 30_000, &[1, 2], None, 11_005);
    write(&[ServiceResumes], 30_000, &[1], None, 19_000);
}

#[test]
fn service_resumes_within_five_seconds_of_there_being_a_majority() {
    let outage = |promises, action, down: &[u32], resumed_ms| {
        breaks(promises, |s| {
            s.fault(action, &replicas(down), 10_000, 20_000);
            s.write(None, 10_001, resumed_ms, job(Waiting, 0, 0), true);
        });
    };
    outage(&[], Action::Kill, &[0], 14_900);
    outage(&[ServiceResumes], Action::Kill, &[0], 15_100);
    outage(&[], Action::Kill, &[0, 1], 24_900);
    outage(&[ServiceResumes], Action::Kill, &[0, 1], 25_100);
    outage(&[ServiceResumes], Action::PowerLoss, &[0, 1, 2], 25_100);
    breaks(&[ServiceResumes], |s| (10..17).for_each(|at| s.write(Some(0), at * 1000, at * 1000 + 1, NO_QUORUM, false)));
}

#[test]
fn replicas_agree_and_stay_up() {
    let audit = |keys: &str, key_count| Audit::Digests { state: "s".into(), keys: keys.into(), key_count };
    breaks(&[], |s| s.observations.audits = Some(vec![audit("a", 5); 3]));
    breaks(&[ReplicasAgree], |s| s.observations.audits = Some(vec![audit("a", 6); 3]));
    breaks(&[ReplicasAgree], |s| s.observations.audits = Some(vec![audit("a", 5), audit("a", 5), audit("b", 5)]));
    let leader = |replica| Sample { replica, role: Some("leader".into()), epoch: 2, ..Sample::default() };
    breaks(&[ReplicasAgree], |s| s.observations.samples = vec![leader(0), leader(1)]);
    let exit = Exit { node: Node::replica(0), at: 0, provoked: false, last_words: String::new() };
    breaks(&[NothingCrashes], |s| s.observations.exits.push(exit));
}

#[test]
fn missing_evidence_is_not_a_pass() {
    breaks(&[HistoryIsComplete], |s| s.lines.retain(|line| line.node != worker(1)));
    breaks(&[HistoryIsComplete], |s| s.lines.retain(|line| (line.node, line.record) != (LOAD, Record::Closed)));
    breaks(&[HistoryIsComplete], |s| s.call(Op::new(Origin::Probe, 0, 0, true), SubmitOnce, 40, 45, UNKNOWN));
}
