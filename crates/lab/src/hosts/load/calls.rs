//! The calls that a client makes, each written to the history when it returns.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use anyhow::{Result, ensure};
use gavel_sdk::{Client, Error, JobWait, TransactionWait};
use tokio::time::sleep;

use super::{Caller, Load, Sent};
use crate::{
    clock::{self, Micros, SECOND},
    history::{Answer, Call, Purpose, Record},
    script::Op,
    workload::{Kind, Node},
};

const READ_WITHIN: Micros = 3 * SECOND;
const PRELOAD_WITHIN: Micros = 60 * SECOND;

fn refusal(error: Error) -> Answer {
    Answer::problem(error.code())
}

fn until(client: &Client, deadline: Micros) -> Client {
    client.clone().deadline(clock::until(deadline))
}

impl Load {
    pub(super) fn key(&self, sent: Sent) -> String {
        self.host.script.keys.key(sent.op, sent.due)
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

    /// Waits for a transaction's decision, or for a job to be saved. The SDK does the retrying.
    pub(super) async fn submit(
        &self,
        caller: &Caller,
        sent: Sent,
        purpose: Purpose,
        due: Micros,
        deadline: Micros,
    ) -> Answer {
        let (script, key, changed) = (&self.host.script, self.key(sent), purpose == Purpose::Misuse);
        let once = purpose == Purpose::SubmitOnce;
        caller.waiting.fetch_add(1, Relaxed);
        loop {
            let client = until(&caller.client, deadline).retry_for(if once { Duration::ZERO } else { Duration::MAX });
            let sent_at = clock::now();
            let answer = if sent.op.is_job() {
                let job = client.enqueue(script.job_spec(sent.op, &key, changed)).await;
                job.map_or_else(refusal, |job| Answer::of_job(&key, &job))
            } else {
                let transaction = client.transact(script.transaction_spec(sent.op, &key, changed)).await;
                transaction.map_or_else(refusal, |transaction| Answer::of_transaction(&key, &transaction))
            };
            self.note(sent.op, purpose, None, [due, sent_at], answer);
            if once || !answer.is_pending_transaction() || clock::now() + SECOND >= deadline {
                caller.waiting.fetch_sub(1, Relaxed);
                return answer;
            }
        }
    }

    /// With `finished`, the replica holds its answer until the work has finished or the deadline is near.
    pub(super) async fn read(&self, client: &Client, sent: Sent, finished: bool, deadline: Micros) -> Answer {
        let (client, key) = (until(client, deadline), self.key(sent));
        if sent.op.is_job() {
            let job = client.wait_for_job(&key, if finished { JobWait::Finished } else { JobWait::Saved }).await;
            job.map_or_else(refusal, |job| Answer::of_job(&key, &job))
        } else {
            let wait = if finished { TransactionWait::Applied } else { TransactionWait::Saved };
            let transaction = client.wait_for_transaction(&key, wait).await;
            transaction.map_or_else(refusal, |transaction| Answer::of_transaction(&key, &transaction))
        }
    }

    pub(super) async fn submit_and_finish(&self, caller: &Caller, sent: Sent) -> Result<()> {
        let deadline = clock::now() + PRELOAD_WITHIN;
        self.submit(caller, sent, Purpose::Submit, sent.due, deadline).await;
        let answer = self.read(&caller.client, sent, true, deadline).await;
        ensure!(answer.is_finished(), "the preloaded key {} did not finish: {answer:?}", self.key(sent));
        self.register().preloaded.push(sent);
        Ok(())
    }

    pub(super) async fn read_later(&self, sent: Sent, replica: usize, due: Micros) {
        sleep(clock::until(due)).await;
        let sent_at = clock::now();
        let answer = self.read(&self.pinned[replica], sent, false, sent_at + READ_WITHIN).await;
        self.note(sent.op, Purpose::Read, Some(Node::replica(replica as u32)), [due, sent_at], answer);
    }

    pub(super) async fn repeat_later(&self, caller: &Caller, sent: Sent, changed: bool, due: Micros, deadline: Micros) {
        if due > clock::now() {
            sleep(clock::until(due)).await;
        }
        if !changed {
            self.submit(caller, sent, Purpose::Repeat, due, deadline).await;
            return;
        }
        // A changed body that overtook the true one would rightly be accepted, so it waits until that is on record.
        while clock::now() < deadline {
            if self.read(&caller.client, sent, false, deadline).await.is_saved() {
                self.submit(caller, sent, Purpose::Misuse, due, deadline).await;
                return;
            }
            sleep(Duration::from_millis(20)).await;
        }
    }
}
