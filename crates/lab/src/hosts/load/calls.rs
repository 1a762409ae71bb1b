//! The calls that a client makes, and how each is written to the history when it returns.

use std::{future, time::Duration};

use gavel_sdk::{self as sdk, Batch, Client, JobWait, TransactionWait};
use tokio::time::{Instant, sleep};

use super::{Caller, Load, Sent};
use crate::{
    clock::{self, Micros, SECOND},
    history::{Answer, Call, Purpose, Record},
    script::Op,
    workload::{Kind, Node},
};

const READ_WITHIN: Micros = 3 * SECOND;

pub(super) type Outcome = Result<sdk::Answer, sdk::Error>;

/// A batch that sends each call at once, however many are unanswered, and ends them all by `deadline`.
pub(super) fn batch_until<T>(client: &Client, deadline: Micros) -> Batch<T> {
    client.clone().deadline(Duration::MAX).batch().window(usize::MAX).until(Instant::now() + clock::until(deadline))
}

/// The next result of either batch. It waits for ever if both are empty, and nothing is lost if it is dropped.
pub(super) async fn next_of<T>(first: &mut Batch<T>, second: &mut Batch<T>) -> (T, Outcome) {
    tokio::select! {
        Some(result) = first.next() => result,
        Some(result) = second.next() => result,
        else => future::pending().await,
    }
}

impl Load {
    pub(super) fn key(&self, sent: Sent) -> String {
        self.host.script.keys.key(sent.op, sent.due)
    }

    /// It waits for a transaction's decision, or for a job to be saved.
    pub(super) fn submission(&self, sent: Sent, purpose: Purpose) -> sdk::Call {
        let (script, key, changed) = (&self.host.script, self.key(sent), purpose == Purpose::Misuse);
        if sent.op.is_job() {
            let job = script.job_spec(sent.op, changed).key(key);
            let Some((until_s, began)) = script.delayed_until_s(sent.op).zip(self.began.get()) else {
                return job.into();
            };
            let delay_us = (began + clock::from_seconds(until_s) - sent.due).max(0) as u64;
            job.delay(Duration::from_millis(delay_us.div_ceil(1000))).into()
        } else {
            script.transaction_spec(sent.op, changed).key(key).into()
        }
    }

    /// With `finished`, the replica holds its answer until the work has finished or the deadline is near.
    pub(super) fn reading(&self, sent: Sent, finished: bool) -> sdk::Call {
        if sent.op.is_job() {
            sdk::Call::GetJob(self.key(sent), if finished { JobWait::Finished } else { JobWait::Saved })
        } else {
            let wait = if finished { TransactionWait::Applied } else { TransactionWait::Saved };
            sdk::Call::GetTransaction(self.key(sent), wait)
        }
    }

    pub(super) fn answer(&self, sent: Sent, outcome: Outcome) -> Answer {
        match outcome {
            Ok(sdk::Answer::Transaction(transaction)) => Answer::of_transaction(&self.key(sent), &transaction),
            Ok(sdk::Answer::Job(job)) => Answer::of_job(&self.key(sent), &job),
            Err(error) => Answer::problem(error.code()),
        }
    }

    /// Writes down a call that has just returned.
    pub(super) fn note(&self, op: Op, purpose: Purpose, asked: Option<Node>, times: [Micros; 2], answer: Answer) {
        let ([due, sent], now) = (times, clock::now());
        let span = |span: Micros| span.clamp(0, u32::MAX.into()) as u32;
        let number_if = |kind| asked.filter(|node| node.kind == kind).map(|node| node.index as u8);
        let call = Call {
            purpose,
            replica: number_if(Kind::Replica),
            gateway: number_if(Kind::Gateway),
            late_us: span(sent - due),
            took_us: span(now - sent),
            answer,
        };
        self.host.history.record_at(now, [Record::Call(op, call)]);
    }

    async fn read(&self, client: &Client, sent: Sent, deadline: Micros) -> Answer {
        let mut batch = batch_until(client, deadline);
        batch.push((), self.reading(sent, false));
        self.answer(sent, batch.next().await.expect("it has a call").1)
    }

    pub(super) async fn read_later(&self, sent: Sent, replica: usize, due: Micros) {
        sleep(clock::until(due)).await;
        let sent_at = clock::now();
        // Boxed, since most of these tasks are asleep, and should be small meanwhile.
        let answer = Box::pin(self.read(&self.pinned[replica], sent, sent_at + READ_WITHIN)).await;
        self.note(sent.op, Purpose::Read, Some(Node::replica(replica as u32)), [due, sent_at], answer);
    }

    pub(super) async fn repeat_later(&self, caller: &Caller, sent: Sent, changed: bool, due: Micros, deadline: Micros) {
        if due > clock::now() {
            sleep(clock::until(due)).await;
        }
        if !changed {
            return self.submit(caller, sent, Purpose::Repeat, due);
        }
        // A changed body that overtook the true one would rightly be accepted, so it waits until that is on record.
        while clock::now() < deadline {
            if Box::pin(self.read(&caller.client, sent, deadline)).await.is_saved() {
                return self.submit(caller, sent, Purpose::Misuse, due);
            }
            sleep(Duration::from_millis(20)).await;
        }
    }
}
