//! Refuses new work that there is no room for, before it reaches the log.
//!
//! A queue or a shard may hold only so much of the memory that is still *free*. One that is stuck therefore stops
//! growing while there is room left for the others. What is already on its way may overshoot each limit a little.

use super::Action;
use crate::{Code, JobSpec, Keyed, Refusal, Settings, state::State};

pub(super) fn overloaded(what: &str) -> Refusal {
    Refusal::new(Code::Overloaded, format!("{what}; try again shortly, and send less"))
}

pub(super) fn check(action: &Action, state: &State, settings: &Settings) -> Result<(), Refusal> {
    let transaction = match action {
        Action::Read | Action::Cancel => return Ok(()),
        _ if state.is_regrowing() => {
            let detail =
                "the cluster has been restored, and waits for its other replicas; start them on empty directories";
            return Err(Refusal::new(Code::Recovering, detail));
        }
        _ if state.is_waiting_out_lost_keys() => {
            let detail = "the cluster has just been restored, and waits until no new key can be mistaken for one that \
                          the lost cluster took; try again in a few seconds";
            return Err(Refusal::new(Code::Recovering, detail));
        }
        Action::Enqueue(job) => return check_job(job, state, settings),
        Action::Begin(transaction) => &transaction.spec,
    };
    let free = settings.backlog_bytes.saturating_sub(state.transaction_bytes());
    if free == 0 {
        return Err(overloaded("too many transactions are waiting for their shards"));
    }
    for shard in transaction.parts.iter().filter_map(|part| state.shard(&part.shard)) {
        let trouble = if shard.quarantined {
            "is quarantined, because its disk has lost what it acknowledged; see that shard's log"
        } else if shard.parts >= settings.shard_backlog || shard.bytes > free / 4 {
            "has too many unfinished transactions; check that it is running and keeping up"
        } else {
            continue;
        };
        return Err(Refusal::new(Code::ShardUnavailable, format!("shard {:?} {trouble}", shard.name)));
    }
    transaction.jobs.iter().try_for_each(|job| check_job(job, state, settings))
}

fn check_job(job: &Keyed<JobSpec>, state: &State, settings: &Settings) -> Result<(), Refusal> {
    let queue = &job.spec.queue;
    if state.queue_bytes(queue) >= settings.backlog_bytes.saturating_sub(state.job_bytes()) {
        return Err(overloaded(&format!("too many jobs are waiting for workers on queue {queue:?}")));
    }
    Ok(())
}
