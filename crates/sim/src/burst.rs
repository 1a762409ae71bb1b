//! Load that comes all at once, so that a great deal of work falls due in one entry.

use gavel_proto::{JobSpec, JobWait, TransactionSpec, TransactionWait, limits};

use crate::{
    clock::ms,
    env::{Env, Event},
    fault::Fault,
    party::{new_origin, with_controls},
    work::{LONG_ERROR, LONG_VOTE, Order, QUEUES, SLOW},
    world::World,
};

/// The most long errors or votes in a burst. More would only slow the run.
const MOST_LONG_DETAILS: usize = 20;
/// The name under which the bursts are counted whose jobs time out on every worker with a stream.
pub(crate) const BURSTS_THAT_TIME_OUT: &str = "bursts of jobs that time out";

#[derive(Clone, Copy, Debug)]
enum Burst {
    DelayedJobs,
    JobsThatTimeOut,
    JobsOfADyingWorker,
    JobsWithLongErrors,
    /// In this and the rest, one shard is paused, so the others hold their parts.
    HeldTransactions,
    TransactionsThatTimeOut,
    TransactionsWithLongVotes,
    TransactionsWithMostParts,
}

const JOB_BURSTS: [Burst; 4] =
    [Burst::DelayedJobs, Burst::JobsThatTimeOut, Burst::JobsOfADyingWorker, Burst::JobsWithLongErrors];
const TRANSACTION_BURSTS: [Burst; 4] = [
    Burst::HeldTransactions,
    Burst::TransactionsThatTimeOut,
    Burst::TransactionsWithLongVotes,
    Burst::TransactionsWithMostParts,
];

impl Burst {
    fn orders(self, env: &mut Env) -> Vec<Order> {
        let size = env.profile.burst_size;
        let count = match self {
            Self::JobsWithLongErrors | Self::TransactionsWithLongVotes => size.min(MOST_LONG_DETAILS),
            Self::TransactionsWithMostParts => size.div_ceil(limits::PARTS),
            _ => size,
        };
        (0..count).map(|_| self.order(env)).collect()
    }

    fn order(self, env: &mut Env) -> Order {
        let job = match self {
            Self::DelayedJobs => with_controls(job("", env).delay(ms(500)), env),
            Self::JobsThatTimeOut => job(SLOW, env).timeout(ms(400)).retries(2, ms(50)),
            Self::JobsOfADyingWorker => job(SLOW, env),
            Self::JobsWithLongErrors => job(LONG_ERROR, env).retries(2, ms(300)),
            Self::HeldTransactions => return saved(transaction(2, "", env)),
            Self::TransactionsThatTimeOut => return saved(transaction(2, "", env).vote_timeout(ms(400))),
            Self::TransactionsWithLongVotes => return saved(transaction(2, LONG_VOTE, env)),
            Self::TransactionsWithMostParts => return saved(transaction(limits::PARTS, "", env)),
        };
        Order::Job(job, JobWait::Saved)
    }
}

fn saved(transaction: TransactionSpec) -> Order {
    Order::Transaction(transaction, TransactionWait::Saved)
}

fn job(marker: &str, env: &mut Env) -> JobSpec {
    let origin = new_origin(env);
    JobSpec::new(QUEUES[0], format!("{origin}{marker}")).key(&origin.key).retries(4, ms(50))
}

/// The first part is for shard 0, and the rest are for the last shard.
fn transaction(parts: usize, marker: &str, env: &mut Env) -> TransactionSpec {
    let origin = new_origin(env);
    let mut spec = TransactionSpec::default().key(&origin.key);
    for part in 0..parts {
        let shard = if part == 0 { 0 } else { env.profile.shards - 1 };
        spec = spec.part(format!("shard-{shard}"), format!("{origin} {part}{marker}"));
    }
    spec
}

impl World {
    pub(crate) fn start_any_burst(&mut self) {
        if self.env.random.bool() { self.start_job_burst() } else { self.start_transaction_burst() }
    }

    fn start_job_burst(&mut self) {
        let burst = JOB_BURSTS[self.env.random.usize(..JOB_BURSTS.len())];
        self.submit_burst(burst);
        if matches!(burst, Burst::JobsThatTimeOut) {
            self.env.referee.count(BURSTS_THAT_TIME_OUT);
        } else if matches!(burst, Burst::JobsOfADyingWorker) {
            let first_worker = self.env.profile.shards;
            // It comes back at once and replaces its session, or so late that a short lease has run out.
            let down_for = if self.env.random.bool() { ms(10) } else { ms(1500) };
            self.env.schedule(self.env.now + ms(700), Event::Fault(Fault::CrashParty(first_worker, down_for)));
        }
    }

    pub(crate) fn start_transaction_burst(&mut self) {
        let burst = TRANSACTION_BURSTS[self.env.random.usize(..TRANSACTION_BURSTS.len())];
        self.submit_burst(burst);
        self.inject(Fault::PauseParty(0, ms(1200)));
    }

    fn submit_burst(&mut self, burst: Burst) {
        tracing::info!(?burst);
        let orders = burst.orders(&mut self.env);
        let client = self.parties.iter_mut().find_map(|party| party.client()).expect("a seed has clients");
        client.send_once(orders);
        self.env.referee.count("bursts");
    }
}
