//! A sound history passes, and each forgery of it breaks exactly the promises that it should.

use super::{Promise::*, *};
use crate::{
    clock::{MILLISECOND as MS, SECOND},
    history::controls::{Deed, Plan, ScheduleHistory, TickAttempt},
    workload::Fault,
};

/// Its token is its start, unless a test says otherwise.
fn attempt(number: u32, ms: Range<Micros>) -> AttemptHistory {
    let (token, started, ended) = (ms.start as u64, ms.start * MS, Some(ms.end * MS));
    AttemptHistory { number, token, started, ended, ..AttemptHistory::default() }
}

fn tick(second: Micros) -> TickAttempt {
    TickAttempt { key: format!("s@{second}"), tick: second * SECOND, number: 1, started: second * SECOND + MS }
}

impl ControlHistory {
    fn add(&mut self, key: &str, control: Control, sent_ms: Micros, run_ms: Range<Micros>) -> &mut JobHistory {
        let concurrency = (control == Control::Ordered).then_some((0, 1));
        let plan = Plan { control, priority: 0, concurrency, timeout: None, run_ms: 0, deeds: [Deed::Succeed; 2] };
        let saved = Some((sent_ms + 1) * MS);
        self.jobs.insert(key.into(), JobHistory { saved, was_read_back: true, ..JobHistory::new(plan, sent_ms * MS) });
        self.run(key, run_ms)
    }

    /// Gives the job one attempt, which succeeds.
    fn run(&mut self, key: &str, ms: Range<Micros>) -> &mut JobHistory {
        let job = self.job(key);
        job.outcomes = vec![Outcome::Succeeded(ms.start as u64); 2];
        job.attempts = vec![attempt(1, ms)];
        job
    }

    fn job(&mut self, key: &str) -> &mut JobHistory {
        self.jobs.get_mut(key).unwrap()
    }

    fn ticks(&mut self) -> &mut Vec<TickAttempt> {
        &mut self.schedules.get_mut("s").unwrap().attempts
    }
}

fn sound_history() -> ControlHistory {
    let mut history = ControlHistory::default();
    // It fails, and its second attempt then completes it by a transaction that is applied at 60 ms.
    let first = history.add("first", Control::Ordered, 0, 40..50);
    first.plan.deeds = [Deed::Fail, Deed::CompleteTwice];
    first.attempts = vec![
        AttemptHistory { committed: Some(false), ..attempt(1, 10..20) },
        AttemptHistory { committed: Some(true), applied: Some(60 * MS), ..attempt(2, 40..50) },
    ];
    history.add("second", Control::Ordered, 2, 70..80);

    for (key, run_ms) in [("capped-0", 110..130), ("capped-1", 111..140), ("capped-2", 130..150)] {
        history.add(key, Control::Capped, 100, run_ms);
    }
    for (key, start) in [("throttled-0", 1001), ("throttled-1", 1002), ("throttled-2", 1101)] {
        history.add(key, Control::Throttled, 400, start..start + 1);
    }
    // This is what shows that those three started no earlier in the log than at 990 ms.
    history.add("witness", Control::Completed, 990, 995..996);

    history.pauses.push(200 * MS..300 * MS);
    history.add("low", Control::Prioritized, 210, 320..321);
    history.add("later low", Control::Prioritized, 220, 330..331);
    history.add("high", Control::Prioritized, 230, 310..311).plan.priority = 1;
    history.add("unpaused", Control::Completed, 250, 255..256);

    let cancelled = history.add("cancelled", Control::Cancelled, 500, 510..530);
    cancelled.cancellation_answered = Some(520 * MS);
    cancelled.outcomes = vec![Outcome::Cancelled; 2];
    let timed = history.add("timed", Control::Timed, 600, 610..910);
    timed.plan = Plan { timeout: Some(300 * MS), deeds: [Deed::Hang; 2], ..timed.plan };
    timed.outcomes = vec![Outcome::TimedOut; 2];

    let attempts = vec![tick(1), tick(2), TickAttempt { number: 2, ..tick(2) }, tick(3)];
    let schedule = ScheduleHistory { may_tick: 100 * MS..4500 * MS, must_tick: 200 * MS..3500 * MS, attempts };
    history.schedules.insert("s".into(), schedule);
    history
}

fn judge(history: &ControlHistory, faults: &[Injected]) -> (Vec<Promise>, ControlCounts) {
    let (controls, mut tally) = (Controls { max_running: 2, max_per_s: 10.0, ..Controls::default() }, Tally::default());
    let counts = check(&controls, history, faults, &mut tally);
    (tally.violation_counts.into_keys().collect(), counts)
}

#[track_caller]
fn breaks(promises: &[Promise], forge: impl FnOnce(&mut ControlHistory)) {
    let mut history = sound_history();
    forge(&mut history);
    assert_eq!(judge(&history, &[]).0, promises);
}

#[test]
fn a_sound_history_passes_and_every_rule_has_had_work() {
    let (broken, counts) = judge(&sound_history(), &[]);
    assert_eq!(broken, []);
    let counts = serde_json::to_value(counts).unwrap();
    let idle = counts.as_object().unwrap().iter().filter(|&(_, count)| count == 0);
    assert_eq!(
        Vec::from_iter(BTreeMap::from_iter(idle).into_keys()),
        ["cancelled_but_committed", "cancelled_too_late"]
    );
}

#[test]
fn a_key_is_overtaken_or_freed_early() {
    breaks(&[KeysKeepTheirOrder], |it| _ = it.run("second", 5..8));
    // While the first runs, while it backs off, and before its transaction is applied.
    for run_ms in [15..16, 25..30, 55..80] {
        breaks(&[KeysLimitConcurrency], |it| _ = it.run("second", run_ms));
    }
    // Calls that are in flight together may be saved in either order.
    breaks(&[], |it| it.run("second", 5..8).sent = 0);
}

#[test]
fn a_queue_passes_its_limits() {
    breaks(&[MaxRunningHolds], |it| _ = it.run("capped-2", 129..150));
    breaks(&[MaxPerSHolds], |it| _ = it.run("throttled-2", 1080..1081));
    // With nothing to show when they started in the log, they may only have reached their worker together.
    breaks(&[], |it| {
        it.run("throttled-2", 1080..1081);
        it.jobs.remove("witness");
    });
}

#[test]
fn a_paused_queue_starts_a_job() {
    breaks(&[PausesHold], |it| _ = it.run("high", 290..291));
    // This one may have started before the pause, and reached its worker late.
    breaks(&[], |it| _ = it.run("capped-2", 205..206));
}

#[test]
fn a_priority_or_an_age_is_ignored() {
    breaks(&[PrioritiesAreHonoured], |it| _ = it.run("high", 325..326));
    breaks(&[PrioritiesAreHonoured], |it| _ = it.run("later low", 315..316));
}

#[test]
fn a_cancellation_does_not_hold_or_was_never_asked_for() {
    breaks(&[CancellationsHold], |it| it.job("cancelled").attempts.push(attempt(2, 700..701)));
    breaks(&[CancellationsHold], |it| it.job("cancelled").attempts[0].ended = None);
    breaks(&[CancellationsHold], |it| it.job("cancelled").cancellation_answered = None);
    breaks(&[OneOutcome], |it| it.job("cancelled").outcomes[1] = Outcome::Succeeded(510));
}

#[test]
fn a_timeout_is_early_late_missing_or_made_up() {
    for ended in [Some(890 * MS), Some(7 * SECOND), None] {
        breaks(&[TimeoutsAreHonoured], |it| it.job("timed").attempts[0].ended = ended);
    }
    breaks(&[TimeoutsAreHonoured], |it| it.job("timed").plan.timeout = None);

    let mut delayed = sound_history();
    delayed.job("timed").attempts[0].ended = Some(7 * SECOND);
    assert_eq!(judge(&delayed, &[Injected::new(&Fault::default(), Vec::new(), 800 * MS)]).0, []);
}

#[test]
fn a_completion_and_its_job_disagree() {
    breaks(&[CompletionIsAtomic], |it| it.job("first").attempts[0].committed = Some(true));
    breaks(&[CompletionIsAtomic], |it| it.job("first").attempts[1].committed = Some(false));
    breaks(&[CompletionIsAtomic], |it| it.job("first").attempts[1].applied = None);
    breaks(&[CompletionIsAtomic], |it| it.job("cancelled").attempts[0].committed = Some(true));
}

#[test]
fn a_tick_is_dropped_repeated_early_or_after_the_deletion() {
    breaks(&[OneJobForEachTick], |it| _ = it.ticks().remove(0));
    breaks(&[OneJobForEachTick], |it| _ = it.ticks().pop());
    breaks(&[OneJobForEachTick], |it| it.ticks().push(tick(1)));
    breaks(&[OneJobForEachTick], |it| it.ticks()[2].key = "another".into());
    breaks(&[OneJobForEachTick], |it| it.ticks()[0].started = 900 * MS);
    breaks(&[OneJobForEachTick], |it| it.ticks().push(tick(5)));
    breaks(&[], |it| it.ticks().push(tick(4)));
}

#[test]
fn a_job_is_unfinished_unread_refused_or_has_anothers_result() {
    breaks(&[WorkFinishes], |it| it.job("low").outcomes = vec![Outcome::Other("waiting".into())]);
    breaks(&[HistoryIsComplete], |it| it.job("low").was_read_back = false);
    breaks(&[EveryCallIsAnswered], |it| it.errors.push("invalid".into()));
    breaks(&[OneOutcome], |it| it.job("low").outcomes = vec![Outcome::Succeeded(1)]);
}
