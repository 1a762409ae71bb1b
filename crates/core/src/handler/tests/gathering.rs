//! When shards' deliveries are held back, and that each is sent in the end.

use super::*;
use crate::{
    state::Step,
    tuning::{DECISION_DELAY, PREPARE_PERIODS},
};

const SHARDS: u64 = 100;
const PERIOD: Duration = PREPARE_PERIODS[0].1;
const SWEEP_EVERY: Duration = DECISION_DELAY.checked_div(2).unwrap();
/// So many prepares between two sweeps are a heavy load, and so many only keep the shards busy.
const HEAVY: u64 = 3200;
const MODERATE: u64 = 200;

/// The applier has a clock of its own here, since the fixture's runs on with each step of a handler.
struct Busy {
    fixture: Fixture,
    applier_time: Duration,
    /// The parcels of the entries that are still to be applied.
    entries: std::vec::IntoIter<Vec<Parcel>>,
}

enum Submission {
    /// On the first shard.
    Transaction,
    /// That shard's vote on this part.
    Vote(u64),
}

fn begin_on(fixture: &mut Fixture, shard: u64) {
    let parts = [PartSpec { shard: shard.to_string().into(), payload: Default::default() }].into_iter().collect();
    let vote_timeout = Duration::from_secs(10);
    let spec = TransactionSpec { parts, jobs: vec![], completes: None, vote_timeout, branch: None };
    let key = format!("t{}", fixture.last_id);
    let begin = Action::Begin(Box::new(Keyed::new(Kind::Transaction, key[..].into(), spec)));
    fixture.call(Kind::Transaction, &key, begin, Milestone::Saved);
}

impl Busy {
    /// A sweep has just found so many prepares, and a period has begun. Each submission has an entry waiting.
    fn after(prepares: u64, submissions: &[Submission]) -> Self {
        let mut fixture = Fixture::new(Settings::default());
        (0..SHARDS).for_each(|shard| fixture.send(shard + 1, shard_claim(&shard.to_string(), 1)));
        fixture.settle();
        let take_parcels = |fixture: &mut Fixture| {
            fixture.flush();
            mem::take(&mut fixture.parcels)
        };
        (0..prepares).for_each(|nth| begin_on(&mut fixture, nth % SHARDS));
        let mut entries = vec![take_parcels(&mut fixture)];
        for submission in submissions {
            match *submission {
                Submission::Transaction => begin_on(&mut fixture, 0),
                Submission::Vote(part) => {
                    let votes = [(Sequence(part), Vote::new(true, Default::default()))].into_iter().collect();
                    fixture.send(1, Request::ShardReport(ShardReport { votes, ..Default::default() }));
                }
            }
            entries.push(take_parcels(&mut fixture));
        }

        let mut busy = Self { applier_time: fixture.monotonic, fixture, entries: entries.into_iter() };
        busy.wait(10 * SWEEP_EVERY);
        busy.apply_next(Duration::ZERO);
        busy.wait(SWEEP_EVERY);
        busy
    }

    /// Takes a step of the applier, and returns the steps in each message that shards then get.
    fn step(&mut self, step: impl FnOnce(&mut Fixture)) -> Vec<Vec<Step>> {
        let fixture = &mut self.fixture;
        let handler_time = mem::replace(&mut fixture.monotonic, self.applier_time);
        step(fixture);
        fixture.monotonic = handler_time + SWEEP_EVERY;
        fixture.step_handlers();
        let steps = |(_, reply)| match reply {
            Reply::Deliveries { items, .. } => Some(Vec::from_iter(items.into_iter().map(|item| item.step))),
            _ => None,
        };
        fixture.replies.drain(..).filter_map(steps).collect()
    }

    fn wait(&mut self, span: Duration) -> Vec<Vec<Step>> {
        self.applier_time += span;
        self.step(|fixture| _ = fixture.step_applier())
    }

    fn wait_until_due(&mut self) -> Vec<Vec<Step>> {
        self.wait(self.fixture.applier.due_at().expect("something is held") - self.applier_time)
    }

    fn apply_next(&mut self, log_time: Duration) -> Vec<Vec<Step>> {
        let (time, parcels) = (LogTime(0) + log_time, self.entries.next().unwrap());
        self.step(|fixture| fixture.apply(Batch { time, wall: UnixMillis(0), directives: vec![], parcels }.encode()))
    }
}

fn prepare() -> Step {
    Step::Prepare(Default::default())
}

#[test]
fn prepares_wait_for_the_end_of_a_period_of_the_log_only_under_a_heavy_load() {
    let mut busy = Busy::after(HEAVY, &[Submission::Transaction, Submission::Transaction]);
    assert!(busy.apply_next(PERIOD / 2).is_empty());
    assert_eq!(busy.apply_next(PERIOD), [[prepare(), prepare()]]);

    let mut busy = Busy::after(MODERATE, &[Submission::Transaction]);
    assert_eq!(busy.apply_next(PERIOD / 2), [[prepare()]]);
}

#[test]
fn a_held_prepare_is_sent_although_the_log_stops() {
    let mut busy = Busy::after(HEAVY, &[Submission::Transaction]);
    assert!(busy.apply_next(Duration::ZERO).is_empty());
    let held_at = busy.applier_time;
    assert_eq!(busy.wait_until_due(), [[prepare()]]);
    assert!(busy.applier_time < held_at + 2 * PERIOD);
}

#[test]
fn a_decision_waits_for_a_prepare_to_travel_with_but_not_for_long() {
    let mut busy = Busy::after(MODERATE, &[Submission::Vote(1), Submission::Transaction, Submission::Vote(2)]);
    assert!(busy.apply_next(Duration::ZERO).is_empty());
    assert_eq!(busy.apply_next(Duration::ZERO), [[Step::Commit, prepare()]]);

    assert!(busy.apply_next(Duration::ZERO).is_empty());
    let held_at = busy.applier_time;
    assert!(busy.wait_until_due().is_empty());
    assert_eq!(busy.wait_until_due(), [[Step::Commit]]);
    assert!(busy.applier_time <= held_at + DECISION_DELAY);
}
