//! A leader's ticker and a state, with no consensus between them, and a clock that the test sets.

use std::{cell::Cell, time::Duration};

use jiff::Timestamp;

use super::*;
use crate::{
    BootId, ClusterSettings, ClusterVersion, Entry, Epoch, JobSpec, JobState, KeyId, Kind, LogTime, Member, Position,
    Record, ReplicaId, Retries, Status,
    applier::ticker::Ticker,
    state::{
        Applied, Batch, Directive, Effect, Image, Order, Outgoing, ParcelWriter, RestorePlan, ScheduleChange, Verdict,
    },
    tuning::TICKS_IN_FLIGHT,
};

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3600);
const DAY: Duration = Duration::from_secs(86_400);
const HOURLY: &str = "0 * * * *";

thread_local! {
    static VERSION: Cell<ClusterVersion> = const { Cell::new(ClusterVersion::NEWEST) };
}

fn time(text: &str) -> UnixMillis {
    UnixMillis(text.parse::<Timestamp>().unwrap().as_millisecond() as u64)
}

fn spec(cron: &str, missed: MissedTicks) -> ScheduleSpec {
    let job = JobSpec {
        queue: "q".into(),
        payload: "tick".into(),
        priority: 0,
        delay: Duration::ZERO,
        timeout: None,
        retries: Retries::AtMostOnce,
        retry_of: None,
        run_at: None,
        concurrency: None,
        options: Default::default(),
    };
    ScheduleSpec { cron: cron.into(), timezone: "UTC".into(), job, missed, missed_after: MINUTE }
}

struct Cluster {
    state: State,
    ticker: Ticker,
    time: LogTime,
    wall: UnixMillis,
    /// The keys of the jobs that have been made since they were last taken, each with whether it is lost.
    made: Vec<(String, bool)>,
    finished: Vec<(KeyId, Record)>,
}

impl Cluster {
    /// It is 12:30 on the first of June, and the schedule is called "s".
    fn with(spec: ScheduleSpec) -> Self {
        let mut cluster = Self {
            state: State::default(),
            ticker: Ticker::new(Epoch(0), Default::default()),
            time: LogTime(0),
            wall: time("2030-06-01T12:30:00Z"),
            made: Vec::new(),
            finished: Vec::new(),
        };
        cluster.elect();
        cluster.apply(cluster.state.epoch(), crate::state::Upgrade(VERSION.get()).encode());
        cluster.change("s", Some(spec), None);
        cluster
    }

    fn apply(&mut self, epoch: Epoch, data: bytes::Bytes) -> Option<Verdict> {
        let mut applied = Applied::default();
        let position = Position { epoch, index: self.state.applied().next() };
        self.state.apply(&Entry { position, data }, BootId(1), &mut applied);
        for effect in &applied.effects {
            if let Effect::ScheduleChanged(name) = effect {
                self.ticker.note_change(name, &self.state);
            }
        }
        self.finished.extend(applied.finished.records());
        applied.verdicts.pop()?.1.pop()
    }

    fn entry(&mut self, directives: Vec<Directive>, command: Option<Outgoing>) -> Option<Verdict> {
        let mut parcel = ParcelWriter::default();
        command.iter().for_each(|command| parcel.push(command));
        let batch = Batch { time: self.time, wall: self.wall, directives, parcels: vec![parcel.seal(BootId(1), 0)] };
        let before = self.state.operations();
        let verdict = self.apply(self.state.epoch(), batch.encode());
        if let Ok(schedule) = self.state.schedule("s")
            && self.state.operations() > before
            && let Some(tick) = schedule.last_tick
        {
            let key = schedule.job_key(tick);
            self.made.push((key.to_string(), self.state.open(KeyId::new(Kind::Job, &key)).is_none()));
        }
        verdict
    }

    fn elect(&mut self) {
        self.open_epoch(self.state.epoch().next());
    }

    /// The new leader starts from a snapshot.
    fn open_epoch(&mut self, epoch: Epoch) {
        self.state = State::restore(postcard::from_bytes(&postcard::to_stdvec(&self.state.image()).unwrap()).unwrap());
        self.ticker = Ticker::new(epoch, Default::default());
        self.apply(epoch, Default::default());
        assert_eq!(self.due(), [], "the time is still that of the last epoch");
        self.entry(vec![Directive::Introduce("leader".into())], None);
    }

    fn change(&mut self, name: &str, spec: Option<ScheduleSpec>, request_id: Option<u64>) -> Verdict {
        let change = ScheduleChange { name: name.into(), spec, by: Some("ann".into()), request_id };
        self.entry(Vec::new(), Some(Outgoing::Order(Order::Schedule(Box::new(change))))).unwrap()
    }

    fn due(&mut self) -> Vec<Directive> {
        self.ticker.take_due(&self.state, self.time.since(LogTime(0)))
    }

    /// Logs ticks until none is due. The wall clock stands still meanwhile.
    fn settle(&mut self) {
        loop {
            self.time = self.time + Duration::from_millis(10);
            self.entry(Vec::new(), None);
            let ticks = self.due();
            if ticks.is_empty() {
                return;
            }
            self.entry(ticks, None);
        }
    }

    fn run(&mut self, span: Duration) {
        let step = span.min(30 * SECOND);
        for _ in 0..span.as_secs() / step.as_secs() {
            self.time = self.time + step;
            self.wall = self.wall + step;
            self.settle();
        }
    }

    fn outage(&mut self, span: Duration) {
        self.wall = self.wall + span;
        self.elect();
        self.settle();
    }

    fn set_clock(&mut self, to: &str) {
        self.wall = time(to);
        self.settle();
    }

    fn restore(&mut self, backup: Image, now: UnixMillis, is_time_checked: bool) {
        let first = Member { id: ReplicaId(1), name: "a".into(), address: "a:1".into(), votes: true };
        let plan = RestorePlan {
            now,
            backup_time_by_caller: None,
            is_time_checked,
            first,
            others: Vec::new(),
            horizon: UnixMillis(0),
            rerun_jobs: false,
            epoch_above: None,
        };
        let snapshot = backup.restore_from_backup(plan, |_| Ok::<_, ()>(None), |_| Ok(())).unwrap();
        self.state = State::restore(snapshot.image);
        self.time = self.state.time();
        self.made.clear();
        self.open_epoch(snapshot.term.next());
    }

    fn reopen(&mut self) {
        assert_eq!(self.entry(Vec::new(), Some(Outgoing::Order(Order::Reopen(None)))), Some(Verdict::Done));
    }

    fn cancel_all(&mut self) {
        for (key, _) in self.made.clone() {
            self.entry(Vec::new(), Some(Outgoing::Cancel(KeyId::new(Kind::Job, &key))));
        }
    }

    /// The day and the hour of each tick that has had a job since this was last asked.
    fn take_hours(&mut self) -> Vec<String> {
        let hour = |(key, is_lost): (String, bool)| {
            format!("{}{}", &key.split_once('@').unwrap().1[8..13], if is_lost { " lost" } else { "" })
        };
        self.made.drain(..).map(hour).collect()
    }
}

/// In UTC, those of the first day after `from`. Counting back must find the same ones.
fn ticks_of_a_day(cron: &str, timezone: &str, from: &str) -> Vec<String> {
    let timetable =
        Timetable::new(&ScheduleSpec { timezone: timezone.into(), ..spec(cron, MissedTicks::All) }).unwrap();
    let (start, end) = (time(from), time(from) + DAY);
    let all = iter::successors(timetable.first_after(start), |&tick| timetable.first_after(tick));
    let ticks = Vec::from_iter(all.take_while(|&tick| tick <= end));
    assert!(timetable.back_from(end).take_while(|&tick| tick > start).eq(ticks.iter().rev().copied()));
    ticks.iter().map(|tick| Timestamp::from_millisecond(tick.0 as i64).unwrap().to_string()[11..16].into()).collect()
}

/// In New York, 02:00 becomes 03:00 at 07:00 UTC.
#[test]
fn a_set_time_in_the_hour_that_is_skipped_runs_once_at_its_end() {
    let ticks = |cron| ticks_of_a_day(cron, "America/New_York", "2027-03-14T00:00:00Z");
    assert_eq!(ticks("30 2 * * *"), ["07:00"]);
    assert_eq!(ticks("15,45 2 * * *"), ["07:00"]);
    assert_eq!(ticks("30 1-3 * * *"), ["06:30", "07:00", "07:30"]);
    assert_eq!(ticks("*/30 * * * *").len(), 48);
    assert_eq!(ticks("*/30 2 * * *"), [""; 0]);
}

/// There, 02:00 becomes 01:00 at 06:00 UTC.
#[test]
fn a_set_time_in_the_hour_that_is_repeated_runs_the_first_time_only() {
    let ticks = |cron| ticks_of_a_day(cron, "America/New_York", "2027-11-07T00:00:00Z");
    assert_eq!(ticks("30 1 * * *"), ["05:30"]);
    assert_eq!(ticks("30 1,13 * * *"), ["05:30", "18:30"]);
    assert_eq!(ticks("*/30 1 * * *"), ["05:00", "05:30", "06:00", "06:30"]);
    assert_eq!(ticks(HOURLY).len(), 24);
    assert_eq!(ticks("*/20 * * * * *").len(), 3 * 1440);
}

#[test]
fn so_it_is_where_clocks_change_at_midnight_or_by_half_an_hour() {
    assert_eq!(ticks_of_a_day("@daily", "America/Santiago", "2024-09-07T12:00:00Z"), ["04:00"]);
    assert_eq!(ticks_of_a_day("15 2 * * *", "Australia/Lord_Howe", "2024-10-05T00:00:00Z"), ["15:30"]);
    assert_eq!(ticks_of_a_day("45 1 * * *", "Australia/Lord_Howe", "2024-04-06T00:00:00Z"), ["14:45"]);
}

#[test]
fn a_range_with_a_step_is_a_list_of_set_times() {
    for day in ["2027-03-14T00:00:00Z", "2027-11-07T00:00:00Z"] {
        let ticks = |cron| ticks_of_a_day(cron, "America/New_York", day);
        for (stepped, listed) in [
            ("30 0-4/2 * * *", "30 0,2,4 * * *"),
            ("0 1-5/2 * * *", "0 1,3,5 * * *"),
            ("0-59/30 1-2 * * *", "0,30 1,2 * * *"),
            ("0-59/30 15 1,2 * * *", "0,30 15 1,2 * * *"),
        ] {
            assert_eq!(ticks(stepped), ticks(listed), "{stepped} on {day}");
        }
    }
}

/// In Nuuk, Saturday's 23:00 becomes Sunday's 00:00 at 01:00 UTC.
#[test]
fn a_skipped_time_belongs_to_its_own_day() {
    let ticks = |cron| ticks_of_a_day(cron, "America/Nuuk", "2027-03-27T12:00:00Z");
    assert_eq!([ticks("30 23 * * SAT"), ticks("0 23 27 * *"), ticks("30 23 * * *")], [["01:00"]; 3]);
    assert_eq!(ticks("30 23 * * SUN"), [""; 0]);
}

#[test]
fn a_search_from_within_a_change_of_the_clocks_finds_the_same_ticks() {
    for cron in ["10,50 1,2 * * *", "*/20 1,2 * * *", "@hourly", "@daily"] {
        let spec = ScheduleSpec { timezone: "America/New_York".into(), ..spec(cron, MissedTicks::All) };
        let timetable = Timetable::new(&spec).unwrap();
        for start in ["2027-03-14T04:00:00Z", "2027-11-07T04:00:00Z"].map(time) {
            let all = iter::successors(Some(start.saturating_sub(2 * DAY)), |&tick| timetable.first_after(tick));
            let all = Vec::from_iter(all.take(100));
            for now in (0..48).map(|step| start + 5 * MINUTE * step) {
                let next = all.partition_point(|&tick| tick <= now);
                assert_eq!(timetable.first_after(now), Some(all[next]), "{cron}");
                assert_eq!(timetable.back_from(now).next(), Some(all[next - 1]), "{cron}");
            }
        }
    }
}

#[test]
fn an_edit_leaves_the_ticks_that_were_due_to_the_policy() {
    let cases: [(_, &[_]); 3] = [
        (MissedTicks::Skip, &["01T18", "01T21"]),
        (MissedTicks::Latest, &["01T16", "01T18", "01T21"]),
        (MissedTicks::All, &["01T13", "01T14", "01T16", "01T18", "01T21"]),
    ];
    for (policy, expected) in cases {
        let mut cluster = Cluster::with(spec(HOURLY, policy));
        for (now, cron) in [("2030-06-01T14:30:00Z", "0 */2 * * *"), ("2030-06-01T18:00:00Z", "0 */3 * * *")] {
            cluster.wall = time(now);
            cluster.elect();
            assert_eq!(cluster.change("s", Some(spec(cron, policy)), None), Verdict::Done);
        }
        cluster.outage(SECOND);
        cluster.run(4 * HOUR);
        assert_eq!(cluster.take_hours(), expected, "{policy:?}");
    }
}

#[test]
fn edits_are_refused_only_while_many_earlier_expressions_may_have_ticks_due() {
    for is_ticking in [true, false] {
        let mut cluster = Cluster::with(spec("@yearly", MissedTicks::All));
        let accepted = (0..40).take_while(|minute| {
            cluster.wall = cluster.wall + SECOND;
            if is_ticking {
                cluster.settle();
            }
            cluster.change("s", Some(spec(&format!("{minute} 0 1 1 *"), MissedTicks::All)), None) == Verdict::Done
        });
        assert_eq!(accepted.count(), if is_ticking { 40 } else { 16 });
        cluster.settle();
        assert_eq!((cluster.state.schedule("s").unwrap().last_skipped, cluster.made.len()), (None, 0));
    }
}

#[test]
fn what_release_0_2_0_kept_holds_before_the_raise() {
    VERSION.set(ClusterVersion::FIRST);
    a_failover_misses_no_tick_and_a_copy_of_one_makes_no_second_job();
    the_policy_says_which_ticks_of_an_outage_get_jobs();
    only_the_last_thousand_are_made_up();
    a_clock_that_steps_back_repeats_no_tick_even_of_a_schedule_that_is_made_again();
    a_clock_that_leaps_ahead_and_returns_neither_floods_nor_silences_a_schedule();
    a_tick_that_was_skipped_in_a_leap_still_runs_at_its_real_time();
    a_schedule_that_was_made_under_a_fast_clock_makes_up_for_a_later_outage();
    a_clock_that_visits_the_time_before_a_restore_makes_no_flood_of_lost_jobs();
    ticks_from_before_a_schedule_was_made_are_never_made_up();
    ticks_between_a_backup_and_its_restore_are_lost_whatever_the_restoring_machines_clock();
    a_tick_waits_while_its_queue_is_full();
    a_tick_that_is_due_survives_a_change_of_the_job_but_not_a_deletion();
    a_late_copy_of_a_put_does_not_undo_a_deletion();
    every_copy_of_a_deletion_that_found_nothing_says_so();
    keys_expire_without_any_clients_and_a_leap_does_not_hurry_that();
    the_most_schedules_that_there_may_be_all_tick_at_once_in_bounded_entries();
    VERSION.set(ClusterVersion::NEWEST);
}

#[test]
fn an_error_names_the_field() {
    let error = |spec| Timetable::new(&spec).err().unwrap();
    for cron in ["", "* * * *", "* * * * * * 2030", "60 * * * *", "*/0 * * * *", "* * * * FUN", "@reboot", "é * * * *"]
    {
        assert!(error(spec(cron, MissedTicks::All)).starts_with("cron "), "{cron}");
    }
    for timezone in ["", "Mars/Olympus", "../etc/passwd", "Etc/Unknown", "+02:00"] {
        let spec = ScheduleSpec { timezone: timezone.into(), ..spec(HOURLY, MissedTicks::All) };
        assert!(error(spec).starts_with("timezone "), "{timezone}");
    }
}

#[test]
fn a_failover_misses_no_tick_and_a_copy_of_one_makes_no_second_job() {
    let mut cluster = Cluster::with(spec("*/2 * * * * *", MissedTicks::Skip));
    cluster.wall = cluster.wall + 2 * SECOND;
    cluster.entry(Vec::new(), None);
    let first = cluster.due();
    cluster.entry([first.clone(), first.clone()].concat(), None);
    cluster.outage(5 * SECOND);
    cluster.entry(first, None);
    let keys = ["02", "04", "06"].map(|second| (format!("~0~s.1@2030-06-01T12:30:{second}Z"), false));
    assert_eq!((cluster.made, cluster.state.open_jobs()), (keys.into(), 3));
}

#[test]
fn the_policy_says_which_ticks_of_an_outage_get_jobs() {
    let cases: [(_, &[_]); 3] = [
        (MissedTicks::Skip, &["01T16"]),
        (MissedTicks::Latest, &["01T15", "01T16"]),
        (MissedTicks::All, &["01T13", "01T14", "01T15", "01T16"]),
    ];
    for (missed, expected) in cases {
        let mut cluster = Cluster::with(spec(HOURLY, missed));
        cluster.outage(3 * HOUR);
        cluster.run(HOUR);
        assert_eq!(cluster.take_hours(), expected);
        assert_eq!(cluster.state.schedule("s").unwrap().last_skipped.is_some(), missed != MissedTicks::All);
    }
}

#[test]
fn only_the_last_thousand_are_made_up() {
    let mut cluster = Cluster::with(spec(HOURLY, MissedTicks::All));
    cluster.outage(365 * DAY);
    assert_eq!((cluster.made.len(), &*cluster.made[999].0), (1000, "~0~s.1@2031-06-01T12:00:00Z"));
}

#[test]
fn a_clock_that_steps_back_repeats_no_tick_even_of_a_schedule_that_is_made_again() {
    let mut cluster = Cluster::with(spec(HOURLY, MissedTicks::All));
    cluster.run(3 * HOUR);
    assert_eq!(cluster.take_hours(), ["01T13", "01T14", "01T15"]);
    cluster.set_clock("2030-06-01T12:45:00Z");
    cluster.run(HOUR);
    cluster.change("s", None, None);
    cluster.change("s", Some(spec(HOURLY, MissedTicks::All)), None);
    cluster.run(3 * HOUR);
    assert_eq!(cluster.take_hours(), ["01T16"]);
}

#[test]
fn a_clock_that_leaps_ahead_and_returns_neither_floods_nor_silences_a_schedule() {
    for missed in [MissedTicks::Latest, MissedTicks::All] {
        let mut cluster = Cluster::with(spec(HOURLY, missed));
        cluster.run(HOUR);
        cluster.set_clock("2030-06-01T20:30:00Z");
        cluster.run(HOUR);
        assert_eq!(cluster.take_hours(), ["01T13", "01T20", "01T21"]);

        cluster.set_clock("2030-06-01T14:30:00Z");
        cluster.run(8 * HOUR);
        assert_eq!(cluster.take_hours(), ["01T15", "01T16", "01T17", "01T18", "01T19", "01T22"]);
    }
}

#[test]
fn a_tick_that_was_skipped_in_a_leap_still_runs_at_its_real_time() {
    let mut cluster = Cluster::with(spec("0 2 * * *", MissedTicks::Skip));
    cluster.set_clock("2040-01-01T12:00:00Z");
    cluster.set_clock("2030-06-01T12:31:00Z");
    cluster.run(DAY);
    assert_eq!(cluster.take_hours(), ["02T02"]);
}

#[test]
fn a_schedule_that_was_made_under_a_fast_clock_makes_up_for_a_later_outage() {
    for is_new in [false, true] {
        let mut cluster = Cluster::with(spec("@yearly", MissedTicks::Skip));
        cluster.set_clock("2030-09-01T00:30:00Z");
        if is_new {
            cluster.change("s", None, None);
        }
        cluster.change("s", Some(spec(HOURLY, MissedTicks::All)), None);
        cluster.set_clock("2030-06-01T12:31:00Z");
        cluster.run(HOUR);
        cluster.outage(2 * HOUR);
        assert_eq!(cluster.take_hours(), ["01T13", "01T14", "01T15"], "the outage must be made up for");
    }
}

#[test]
fn a_clock_that_visits_the_time_before_a_restore_makes_no_flood_of_lost_jobs() {
    let mut cluster = Cluster::with(spec("@yearly", MissedTicks::Skip));
    cluster.restore(cluster.state.image(), cluster.state.wall(), false);
    cluster.run(MINUTE);
    cluster.reopen();
    cluster.set_clock("2030-05-01T00:30:00Z");
    cluster.change("s", Some(spec(HOURLY, MissedTicks::All)), None);
    cluster.set_clock("2030-06-01T12:31:00Z");
    cluster.run(HOUR);
    assert_eq!(cluster.take_hours(), ["01T12 lost", "01T13"]);
}

#[test]
fn ticks_from_before_a_schedule_was_made_are_never_made_up() {
    let mut cluster = Cluster::with(spec(HOURLY, MissedTicks::All));
    cluster.set_clock("2020-01-01T00:30:00Z");
    cluster.set_clock("2030-06-01T12:31:00Z");
    cluster.run(HOUR);
    assert_eq!(cluster.take_hours(), ["01T13"]);
}

#[test]
fn ticks_between_a_backup_and_its_restore_are_lost_whatever_the_restoring_machines_clock() {
    for machines_clock in ["2030-06-01T15:30:00Z", "2030-06-01T14:10:00Z", "2031-01-01T00:00:00Z"] {
        let mut cluster = Cluster::with(spec(HOURLY, MissedTicks::Latest));
        cluster.run(HOUR);
        let backup = cluster.state.image();
        cluster.run(2 * HOUR);
        cluster.restore(backup, time(machines_clock), false);
        cluster.run(2 * HOUR);
        assert_eq!(cluster.state.open_jobs(), 0, "it may have been deleted since the backup");

        cluster.reopen();
        cluster.run(HOUR);
        assert_eq!(cluster.take_hours(), ["01T14 lost", "01T15 lost", "01T17", "01T18"]);
        let is_lost =
            |record: &Record| matches!(&record.status, Status::Job(job) if matches!(job.state, JobState::Lost(_)));
        assert_eq!(cluster.finished.iter().filter(|(_, record)| is_lost(record)).count(), 2);
    }
}

#[test]
fn an_outage_before_the_reopening_loses_no_tick_and_the_lost_ones_are_counted() {
    let mut cluster = Cluster::with(spec(HOURLY, MissedTicks::All));
    let backup = cluster.state.image();
    cluster.run(2 * HOUR);
    cluster.restore(backup, cluster.wall, true);
    cluster.run(HOUR);
    cluster.wall = cluster.wall + 2 * HOUR;
    cluster.elect();

    cluster.reopen();
    cluster.run(MINUTE);
    assert_eq!(cluster.take_hours(), ["01T13 lost", "01T14 lost", "01T15", "01T16", "01T17"]);
    assert_eq!(cluster.state.jobs_lost_by_restore(), 2);
}

/// Its log is just that of a restore at 12:30 which an outage follows.
#[test]
fn slow_clocks_that_are_set_during_a_restart_before_the_reopening_repeat_no_tick() {
    let mut cluster = Cluster::with(spec(HOURLY, MissedTicks::All));
    let (backup, slow) = (cluster.state.image(), cluster.wall);
    cluster.run(2 * HOUR);
    cluster.wall = slow;
    cluster.restore(backup, slow, false);
    cluster.run(HOUR);
    cluster.wall = cluster.wall + 2 * HOUR;
    cluster.elect();

    cluster.reopen();
    cluster.run(MINUTE);
    assert_eq!(cluster.take_hours(), ["01T13 lost", "01T14 lost", "01T15"]);
}

#[test]
fn a_change_that_is_put_again_after_a_restore_leaves_no_tick_of_the_old_times_due() {
    let mut cluster = Cluster::with(spec(HOURLY, MissedTicks::All));
    cluster.restore(cluster.state.image(), cluster.wall, true);
    cluster.run(3 * HOUR);
    cluster.change("s", Some(spec("@yearly", MissedTicks::All)), None);
    cluster.reopen();
    cluster.run(HOUR);
    assert_eq!(cluster.take_hours(), [""; 0]);
}

#[test]
fn a_tick_waits_while_its_queue_is_full() {
    let mut cluster = Cluster::with(spec(HOURLY, MissedTicks::All));
    let set_room = |cluster: &mut Cluster, backlog_bytes| {
        cluster.entry(vec![Directive::Configure(ClusterSettings { backlog_bytes, ..Default::default() })], None)
    };
    set_room(&mut cluster, 0);
    cluster.run(2 * HOUR);
    assert!(cluster.made.is_empty() && cluster.state.schedule("s").unwrap().refusal.is_some());

    set_room(&mut cluster, 1 << 20);
    cluster.run(SECOND);
    assert_eq!(cluster.take_hours(), ["01T13", "01T14"]);
    assert_eq!(cluster.state.schedule("s").unwrap().refusal, None);
}

#[test]
fn a_tick_that_is_due_survives_a_change_of_the_job_but_not_a_deletion() {
    let changed = ScheduleSpec { missed_after: HOUR, ..spec(HOURLY, MissedTicks::Skip) };
    for (spec_after, jobs) in [(Some(changed), 1), (None, 0)] {
        let mut cluster = Cluster::with(spec(HOURLY, MissedTicks::Skip));
        cluster.wall = time("2030-06-01T13:00:01Z");
        cluster.entry(Vec::new(), None);
        let overtaken = cluster.due();
        cluster.change("s", spec_after, None);
        cluster.entry(overtaken, None);
        cluster.settle();
        assert_eq!(cluster.state.open_jobs(), jobs);
    }
}

#[test]
fn a_late_copy_of_a_put_does_not_undo_a_deletion() {
    let mut cluster = Cluster::with(spec(HOURLY, MissedTicks::Skip));
    let put = Some(spec(HOURLY, MissedTicks::All));
    for (spec, request_id) in [(put.clone(), 1), (None, 2), (put, 1), (None, 2)] {
        assert_eq!(cluster.change("s", spec.clone(), Some(request_id)), Verdict::Done);
        cluster.elect();
    }
    let detail = cluster.state.schedule("s").unwrap_err().detail;
    assert_eq!(detail, r#"the schedule "s" was deleted at 2030-06-01T12:30:00Z by ann"#);
}

/// Puts and deletes a schedule, with thousands of puts of `busy` between, and of another schedule after.
/// Then a copy of the first put arrives.
fn is_revived_after_puts_of(busy: &str) -> bool {
    let mut cluster = Cluster::with(spec(HOURLY, MissedTicks::Skip));
    let change_once = |cluster: &mut Cluster, name: &str, is_put: bool, digest| {
        let spec = is_put.then(|| spec(HOURLY, MissedTicks::All));
        let change = ScheduleChange { name: name.into(), spec, by: None, request_id: Some(digest) };
        let order = Order::Once(digest, Box::new(Order::Schedule(Box::new(change))));
        assert_eq!(cluster.entry(Vec::new(), Some(Outgoing::Order(order))), Some(Verdict::Done));
    };
    change_once(&mut cluster, "s", true, 1);
    (2..5000).for_each(|digest| change_once(&mut cluster, busy, true, digest));
    change_once(&mut cluster, "s", false, 5000);
    (5001..10_000).for_each(|digest| change_once(&mut cluster, "other", true, digest));
    cluster.elect();
    change_once(&mut cluster, "s", true, 1);
    cluster.state.schedule("s").is_ok()
}

#[test]
fn nor_does_it_after_thousands_of_puts_of_another_schedule() {
    assert!(!is_revived_after_puts_of("other"));
}

/// Its sender looked before the first copy was applied, so only the state can tell.
#[test]
fn a_recorded_change_leaves_one_record_and_a_copy_that_missed_it_must_look_again() {
    let mut cluster = Cluster::with(spec(HOURLY, MissedTicks::Skip));
    let (request, through) = (crate::KeyId::new(crate::Kind::Job, "request"), cluster.state.applied());
    let put = |cluster: &mut Cluster| {
        let spec = Some(spec(HOURLY, MissedTicks::All));
        let change = ScheduleChange { name: "s".into(), spec, by: None, request_id: None };
        let order = Order::Recorded { request, through, order: Box::new(Order::Schedule(Box::new(change))) };
        cluster.entry(Vec::new(), Some(Outgoing::Order(order)))
    };
    assert_eq!(put(&mut cluster), Some(Verdict::Done));
    assert_eq!(cluster.change("s", None, None), Verdict::Done);
    assert!(matches!(put(&mut cluster), Some(Verdict::Refused(why)) if why.code == crate::Code::Conflict));
    assert!(cluster.state.schedule("s").is_err());
    let records = cluster.finished.iter().filter(|(id, _)| *id == State::id_of_change(request));
    assert_eq!(Vec::from_iter(records.map(|(_, record)| record.expires)), [None]);
}

#[test]
fn every_copy_of_a_deletion_that_found_nothing_says_so() {
    let mut cluster = Cluster::with(spec(HOURLY, MissedTicks::Skip));
    let first = cluster.change("other", None, Some(1));
    assert!(matches!(first, Verdict::Refused(_)));
    cluster.elect();
    assert_eq!(cluster.change("other", None, Some(1)), first);
    cluster.change("other", Some(spec(HOURLY, MissedTicks::All)), Some(2));
    assert_eq!(cluster.change("other", None, Some(1)), first);
    assert!(cluster.state.schedule("other").is_ok());
}

#[test]
fn keys_expire_without_any_clients_and_a_leap_does_not_hurry_that() {
    let mut cluster = Cluster::with(spec(HOURLY, MissedTicks::Latest));
    cluster.run(DAY);
    cluster.set_clock("2040-01-01T00:30:00Z");
    cluster.set_clock("2030-06-02T12:30:00Z");
    cluster.made.clear();
    cluster.run(HOUR);
    cluster.cancel_all();
    let (_, record) = cluster.finished.pop().unwrap();

    cluster.run(23 * HOUR);
    assert!(!cluster.state.has_forgotten(&record) && cluster.state.horizon() + 23 * HOUR < cluster.wall);
    cluster.run(2 * HOUR);
    assert!(cluster.state.has_forgotten(&record));
}

#[test]
fn the_most_schedules_that_there_may_be_all_tick_at_once_in_bounded_entries() {
    let hourly = spec(HOURLY, MissedTicks::Skip);
    let mut cluster = Cluster::with(hourly.clone());
    for number in 1..10_000 {
        assert_eq!(cluster.change(&format!("s{number}"), Some(hourly.clone()), None), Verdict::Done);
    }
    assert!(matches!(cluster.change("one more", Some(hourly), None), Verdict::Refused(_)));

    cluster.wall = time("2030-06-01T13:00:00Z");
    cluster.entry(Vec::new(), None);
    let mut unapplied = Vec::new();
    for _ in 0..100 {
        cluster.time = cluster.time + Duration::from_millis(1);
        unapplied.extend(cluster.due());
    }
    assert_eq!(unapplied.len(), TICKS_IN_FLIGHT);
    cluster.entry(unapplied, None);
    cluster.settle();
    assert_eq!(cluster.state.open_jobs(), 10_000);
}
