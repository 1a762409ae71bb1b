//! Lists of queues, shards, workers, open transactions and epochs.

use std::{collections::BTreeMap, sync::Arc};

use foldhash::HashMap;
use gavel_core::{
    Decision, Name, UnixMillis,
    state::{OpenTransaction, QueueSummary, Reign, ShardReview, State, WorkerReview},
};
use gavel_proto::{self as proto, TransactionState, list_queues_response::Queue, list_shards_response::Shard};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep_until},
};

use super::{Monitor, bulletin::Heard, survey::Survey, words::owed_for_ms};
use crate::api::{
    access::Caller,
    service::{Result, page_size},
};

/// Workers that share a list of queues take no room for it in the state, so a listing shares this out among them.
const LISTED_QUEUE_BYTES: usize = 32 << 20;
/// What a name in a list is taken to cost besides its own bytes.
const NAME_BYTES: usize = 32;
/// After a list has been built, none is for this many times as long. Encoding it takes about as long again.
const REST_FACTOR: u32 = 3;

/// A listing gives so many causes for each transaction, so that a long one fits in a message.
const LISTED_CAUSES: usize = 3;

type Hindered = (OpenTransaction, Vec<gavel_core::state::Hindrance>);

#[derive(Default)]
pub(super) struct Surveys {
    queues: Survey<Queues>,
    shards: Survey<Shards>,
    workers: Survey<Vec<WorkerReview>>,
    transactions: Survey<(Vec<Hindered>, UnixMillis), proto::ListTransactionsRequest>,
    epochs: Survey<Vec<Reign>>,
    /// When the next list may be built.
    rested_at: Mutex<Option<Instant>>,
}

impl Surveys {
    /// A list can be long, and is built on a thread that also serves streams. So they are built one by one, with rests.
    async fn in_turn<T>(&self, build: impl FnOnce() -> T) -> T {
        let mut rested_at = self.rested_at.lock().await;
        if let Some(at) = rested_at.filter(|&at| at > Instant::now()) {
            sleep_until(at).await;
        }
        let (began, list) = (Instant::now(), build());
        *rested_at = Some(Instant::now() + REST_FACTOR * began.elapsed());
        list
    }
}

struct Queues {
    summaries: BTreeMap<Name, QueueSummary>,
    /// Since when each one's oldest ready job has been due.
    oldest: BTreeMap<Name, UnixMillis>,
    as_of: UnixMillis,
}

impl Queues {
    fn describe(&self, name: &str, queue: &QueueSummary) -> Queue {
        Queue {
            name: name.into(),
            ready: queue.ready as u64,
            delayed: queue.delayed as u64,
            running: queue.running as u64,
            workers: queue.workers as u64,
            blocked: queue.blocked as u64,
            paused: queue.limits.paused,
            max_running: queue.limits.max_running,
            max_per_s: queue.limits.max_per_s,
            oldest_wait_ms: self.oldest.get(name).map_or(0, |since| self.as_of.0.saturating_sub(since.0)),
            failed_attempts: queue.failures.attempts,
            failed_jobs: queue.failures.jobs,
        }
    }
}

#[derive(Default)]
pub(super) struct Shards {
    pub(super) reviews: Vec<ShardReview>,
    pub(super) oldest_open_ms: Option<u64>,
    pub(super) as_of: UnixMillis,
}

impl Shards {
    fn of(state: &State) -> Self {
        let as_of = state.wall();
        let oldest = state.open_transactions_by_age(None, UnixMillis(u64::MAX)).next();
        let oldest_open_ms = oldest.map(|oldest| as_of.0.saturating_sub(oldest.saved.at.0));
        Self { reviews: state.review_shards(), oldest_open_ms, as_of }
    }
}

/// Those that have given up their slots, and so serve no queue. One that polls has none between its takes either.
fn stopping_workers(state: &State) -> Vec<WorkerReview> {
    let without_slots = state.review_workers().into_iter().filter(|worker| worker.slots == 0);
    let mut by_session = BTreeMap::from_iter(without_slots.map(|worker| (worker.session, worker)));
    state.lease_ids().filter_map(|session| by_session.remove(&session)).collect()
}

/// Puts shard-9 before shard-10.
fn natural(name: &str) -> (usize, &str) {
    (name.len(), name)
}

/// As many as fit, and then how many do not.
fn name_queues(queues: &[Name], mut room: usize) -> Vec<String> {
    let fits = |name: &&Name| room.checked_sub(NAME_BYTES + name.len()).map(|left| room = left).is_some();
    let mut names = Vec::from_iter(queues.iter().take_while(fits).map(Name::to_string));
    if names.len() < queues.len() {
        names.push(format!("({} more)", queues.len() - names.len()));
    }
    names
}

/// The name of the replica that each session is attached to.
pub(super) fn attachments(heard: &[Heard]) -> HashMap<u64, Name> {
    let mut attachments = HashMap::default();
    for Heard { bulletin, .. } in heard.iter().filter(|heard| heard.is_in_touch) {
        let replica = Name::from(&bulletin.replica.name);
        attachments.extend(bulletin.sessions.iter().map(|&session| (session, replica.clone())));
    }
    attachments
}

impl Monitor {
    /// Has a list show all that was acknowledged before the call, unless its caller takes a `stale` one.
    pub(in crate::api) async fn catch_up_unless(&self, stale: bool) -> Result<()> {
        if stale {
            return Ok(());
        }
        self.service.catch_up().await.map_err(|problem| {
            let detail = format!("{}; for a list that may be out of date, give stale=true", problem.detail);
            proto::Problem { detail, ..problem }
        })
    }

    async fn look_at_queues(&self) -> Result<Queues> {
        let _turn = self.service.catalogs.acquire().await.expect("it is never closed");
        let look = |state: &State| (state.count_queues(), stopping_workers(state), state.job_catalog(), state.wall());
        let (counts, stopping, catalog, as_of) = self.service.inspect_state(look).await?;
        let summarise = move || {
            let mut summaries = counts.by_name();
            for queue in stopping.iter().flat_map(|worker| worker.queues.iter()) {
                summaries.entry(queue.clone()).and_modify(|it| it.workers = it.workers.saturating_sub(1));
            }
            Queues { oldest: catalog.oldest_ready(), summaries, as_of }
        };
        self.service.read_disk(summarise).await
    }

    pub(in crate::api) async fn queues(&self, caller: &Caller) -> Result<Vec<Queue>> {
        let (queues, _turn) = self.listings.queues.keep((), self.look_at_queues()).await?;
        let build = || {
            let visible = queues.summaries.iter().filter(|(name, _)| caller.may_use_queue(name));
            visible.map(|(name, queue)| queues.describe(name, queue)).collect()
        };
        Ok(self.listings.in_turn(build).await)
    }

    /// It shows every change that was acknowledged before the call.
    pub(in crate::api) async fn queue(&self, caller: &Caller, name: String) -> Result<Queue> {
        let name = crate::wire::queue_name(&name)?;
        caller.check_queue(&name)?;
        self.service.catch_up().await?;
        let queues = self.listings.queues.take((), self.look_at_queues()).await?;
        Ok(queues.describe(&name, queues.summaries.get(&name).unwrap_or(&QueueSummary::default())))
    }

    pub(super) async fn survey_shards(&self) -> Result<Arc<Shards>> {
        self.listings.shards.take_from_state(&self.service, (), Shards::of).await
    }

    pub(in crate::api) async fn shards(&self) -> Result<Vec<Shard>> {
        let asked = Instant::now();
        let (surveyed, _turn) = self.listings.shards.keep((), self.service.inspect_state(Shards::of)).await?;
        let glance = self.glance.take_since(asked, (), self.look_at_core()).await?;
        let shard = |shard: &ShardReview, attachments: &HashMap<u64, Name>| Shard {
            name: shard.summary.name.to_string(),
            backlog: shard.summary.parts as u64,
            quarantined: shard.summary.quarantined,
            ahead_of_cluster: shard.summary.is_ahead,
            replica: attachments.get(&shard.session.0).map(Name::to_string),
            fence: shard.reported.map(|_| shard.fence.0),
            owed_for_ms: owed_for_ms(shard, surveyed.as_of),
            reported_ago_ms: shard.reported.map(|at| surveyed.as_of.0.saturating_sub(at.0)),
        };
        let build = || {
            let attachments = attachments(&self.bulletins(&glance));
            let mut shards: Vec<_> = surveyed.reviews.iter().map(|it| shard(it, &attachments)).collect();
            shards.sort_by(|a, b| natural(&a.name).cmp(&natural(&b.name)));
            shards
        };
        Ok(self.listings.in_turn(build).await)
    }

    pub(super) async fn survey_workers(&self) -> Result<Arc<Vec<WorkerReview>>> {
        self.listings.workers.take_from_state(&self.service, (), State::review_workers).await
    }

    /// A caller that is limited to some queues sees those that serve no other, since a last error may be any job's.
    pub(in crate::api) async fn workers(&self, caller: &Caller) -> Result<proto::ListWorkersResponse> {
        let asked = Instant::now();
        let (reviews, _turn) =
            self.listings.workers.keep((), self.service.inspect_state(State::review_workers)).await?;
        let glance = self.glance.take_since(asked, (), self.look_at_core()).await?;
        let worker = |worker: &WorkerReview, attachments: &HashMap<u64, Name>| proto::WorkerView {
            name: worker.name.to_string(),
            queues: name_queues(&worker.queues, LISTED_QUEUE_BYTES / reviews.len()),
            slots: worker.slots,
            running: worker.running as u64,
            started: worker.started,
            succeeded: worker.succeeded,
            failed: worker.failed,
            last_error: worker.last_error.as_ref().map(Name::to_string),
            failing_queues: name_queues(&worker.failing_queues, LISTED_QUEUE_BYTES / reviews.len()),
            replica: attachments.get(&worker.session.0).map(Name::to_string),
        };
        let build = || {
            let attachments = attachments(&self.bulletins(&glance));
            let visible = reviews.iter().filter(|it| it.queues.iter().all(|queue| caller.may_use_queue(queue)));
            let mut workers: Vec<_> = visible.map(|it| worker(it, &attachments)).collect();
            workers.sort_by(|a, b| natural(&a.name).cmp(&natural(&b.name)));
            proto::ListWorkersResponse { workers }
        };
        Ok(self.listings.in_turn(build).await)
    }

    pub(in crate::api) async fn list_transactions(
        &self,
        request: proto::ListTransactionsRequest,
    ) -> Result<proto::ListTransactionsResponse> {
        let (limit, query) = (page_size(request.limit)?, request.clone());
        let look = move |state: &State| {
            let shard = Some(&*request.shard).filter(|name| !name.is_empty());
            let saved_by = UnixMillis(state.wall().0.saturating_sub(request.older_than_ms));
            let with_hindrances = |open: OpenTransaction| {
                let hindrances = state.hindrances_to(open.id).take(LISTED_CAUSES).collect();
                (open, hindrances)
            };
            let oldest = state.open_transactions_by_age(shard, saved_by).take(limit + 1);
            (oldest.map(with_hindrances).collect(), state.wall())
        };
        let (found, as_of) = &*self.listings.transactions.take_from_state(&self.service, query, look).await?;
        let attached = self.attached_sessions().await?;
        let transaction = |(open, hindrances): &Hindered| {
            let (state, since) = match open.decided {
                None => (TransactionState::Pending, open.saved.at),
                Some((Decision::Commit, at)) => (TransactionState::Committed, at),
                Some((Decision::Abort(_), at)) => (TransactionState::Aborted, at),
            };
            proto::OpenTransaction {
                key: open.key.to_string(),
                state: state.into(),
                in_doubt: open.is_in_doubt,
                causes: super::causes::explain(hindrances, &attached, *as_of).into_iter().take(LISTED_CAUSES).collect(),
                saved_at_ms: open.saved.at.0,
                waits_for: open.waits_for.iter().map(Name::to_string).collect(),
                waits_since_at_ms: since.0,
                waited_ms: as_of.0.saturating_sub(since.0),
            }
        };
        let transactions = found.iter().take(limit).map(transaction).collect();
        Ok(proto::ListTransactionsResponse { transactions, more: found.len() > limit })
    }

    pub(in crate::api) async fn epochs(&self) -> Result<proto::ListEpochsResponse> {
        let survey = self.listings.epochs.take_from_state(&self.service, (), |state| state.reigns().to_vec());
        let reign = |reign: &Reign| proto::Reign {
            epoch: reign.epoch.0,
            leader: reign.leader.to_string(),
            first_at_ms: reign.from.0,
            last_at_ms: reign.until.0,
        };
        Ok(proto::ListEpochsResponse { epochs: survey.await?.iter().rev().map(reign).collect() })
    }
}

#[cfg(test)]
mod tests {
    use std::{thread, time::Duration};

    use super::*;

    #[tokio::test]
    async fn a_long_list_is_followed_by_a_longer_rest() {
        let (surveys, took) = (Surveys::default(), Duration::from_millis(20));
        let build = || (Instant::now(), thread::sleep(took)).0;
        let (first, second) = tokio::join!(surveys.in_turn(build), surveys.in_turn(build));
        assert!(first.max(second) - first.min(second) >= 4 * took);
    }
}
