//! What a test needs to give this copy and the real state the same entries, and to compare them.

use gavel_types::Entry;

use crate::{Batch, Parcel};

/// The entry in this copy's format. `commands` gives a parcel's commands in postcard, by its position.
pub fn transcode(entry: &Entry, commands: impl Fn(usize) -> Vec<u8>) -> Entry {
    let Ok(mut batch) = Batch::decode(&entry.data) else { return entry.clone() };
    for (position, parcel) in batch.parcels.iter_mut().enumerate() {
        *parcel = Parcel { commands: commands(position).into(), ..parcel.clone() };
    }
    Entry { position: entry.position, data: batch.encode() }
}

/// All that a caller can learn from a state of either crate, and from what its last entry gave.
#[macro_export]
macro_rules! describe {
    ($state:expr, $applied:expr, $ids:expr) => {{
        let (state, applied, first) = ($state, $applied, Default::default());
        let mut lines = vec![
            format!("{:?}", applied.verdicts),
            format!("{:?}", applied.effects),
            format!("{:?}", Vec::from_iter(applied.finished.records())),
            format!("{:?}", (applied.steps, applied.successor, state.next_timer(), state.has_due_work())),
            format!("{:?}", (state.transaction_bytes(), state.job_bytes(), state.undelivered_decisions())),
            format!("{:?}", (state.open_transactions(), state.open_jobs(), state.operations(), state.tally())),
            format!("{:?}", (state.horizon(), state.timed_from(), state.restoration(), state.count_queues().by_name())),
            format!("{:?}", (Vec::from_iter(state.doubts()), state.review_shards())),
            format!("{:?}", Vec::from_iter(state.open_transactions_by_age(None, state.wall()))),
        ];
        for shard in 0..state.shards().len() {
            let shard = postcard::from_bytes(&postcard::to_stdvec(&shard).unwrap()).unwrap();
            let deliveries = Vec::from_iter(state.deliveries_from(shard, first));
            lines.push(format!("{:?}", (deliveries, state.floor(shard), state.next_delivery(shard))));
        }
        let mut workers = state.review_workers();
        workers.sort_by_key(|worker| worker.session);
        for worker in workers {
            let standing = state.standing_dispatches(worker.session, first).1;
            let dispatches = Vec::from_iter(standing.map(|number| state.dispatch(worker.session, number)));
            lines.push(format!("{worker:?} {dispatches:?}"));
        }
        lines.extend(state.count_queues().by_name().keys().map(|queue| state.queue_bytes(queue).to_string()));
        for &id in $ids {
            let flags = (state.is_reserved(id), state.is_held(id), state.transaction_status_bytes(id));
            lines.push(format!("{:?}", (state.open(id), state.progress(id), flags)));
        }
        lines
    }};
}

/// Has the oracle apply an entry that the real state has just applied, and compares the two. `$ids` is a set of the
/// keys that are in the state. The real crate's `Batch` and `Command` must be in scope.
#[macro_export]
macro_rules! follow {
    ($oracle:expr, $ids:expr, $state:expr, $entry:expr, $listener:expr, $applied:expr) => {{
        let parcels = Batch::decode(&$entry.data).map_or(Vec::new(), |batch| batch.parcels);
        let commands = |position: usize| parcels[position].commands().map(Result::unwrap);
        for command in (0..parcels.len()).flat_map(commands) {
            match command {
                Command::Begin(it, _) | Command::BeginFor(it, ..) => {
                    $ids.extend(it.spec.jobs.iter().map(|job| job.id).chain([it.id]))
                }
                Command::Enqueue(job, _) | Command::Retry(job, ..) => $ids.extend([job.id]),
                _ => {}
            }
        }
        let encode = |position| commands(position).flat_map(|it| postcard::to_stdvec(&it).unwrap()).collect();
        let mut expected = $crate::Applied::default();
        $oracle.apply(&$crate::transcode($entry, encode), $listener, &mut expected);

        let ours = $crate::describe!($state, $applied, &$ids);
        let oracles = $crate::describe!(&$oracle, &expected, &$ids);
        ours.iter().zip(&oracles).for_each(|(ours, oracles)| assert_eq!(ours, oracles, "the oracle differs"));
        assert_eq!(ours.len(), oracles.len(), "the oracle differs");
        $ids.retain(|&id| $state.open(id).is_some() || $state.is_reserved(id));
    }};
}

/// This copy's form of the real crate's `RestorePlan`.
#[macro_export]
macro_rules! plan {
    ($plan:expr) => {
        $crate::RestorePlan {
            now: $plan.now,
            backup_time_by_caller: $plan.backup_time_by_caller,
            is_time_checked: $plan.is_time_checked,
            first: $plan.first.clone(),
            others: $plan.others.clone(),
            horizon: $plan.horizon,
            rerun_jobs: $plan.rerun_jobs,
            epoch_above: $plan.epoch_above,
        }
    };
}
