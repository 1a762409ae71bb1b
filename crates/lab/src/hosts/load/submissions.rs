//! A client's submissions. One task sends them all through the SDK's batches, which do the retrying.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use gavel_sdk::{Batch, Call, Client};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::{
    Caller, Load, Sent,
    calls::{Outcome, batch_until, next_of},
};
use crate::{
    clock::{self, Micros, SECOND},
    history::Purpose,
};

/// A client that has more than this to send reads its answers in between.
pub(super) const SUBMISSIONS_PER_TURN: usize = 1024;

pub(super) struct Submission {
    pub(super) sent: Sent,
    pub(super) purpose: Purpose,
    pub(super) due: Micros,
    pub(super) sent_at: Micros,
    /// Counts it as in flight.
    pub(super) _token: TaskTrackerToken,
}

/// Those that are retried to the end, and those that are sent once.
struct Batches {
    retried: Batch<Submission>,
    once: Batch<Submission>,
}

impl Batches {
    fn new(client: &Client, deadline: Micros) -> Self {
        let once = batch_until(&client.clone().retry_for(Duration::ZERO), deadline);
        Self { retried: batch_until(client, deadline), once }
    }

    fn push(&mut self, submission: Submission, call: Call) {
        let batch = if submission.purpose == Purpose::SubmitOnce { &mut self.once } else { &mut self.retried };
        batch.push(submission, call);
    }

    async fn next(&mut self) -> (Submission, Outcome) {
        next_of(&mut self.retried, &mut self.once).await
    }

    fn try_next(&mut self) -> Option<(Submission, Outcome)> {
        self.retried.try_next().or_else(|| self.once.try_next())
    }
}

impl Load {
    pub(super) fn submit(&self, caller: &Caller, sent: Sent, purpose: Purpose, due: Micros) {
        caller.waiting.fetch_add(1, Relaxed);
        let submission = Submission { sent, purpose, due, sent_at: due, _token: self.tasks.token() };
        assert!(caller.submissions.send(submission).is_ok(), "a client's task has failed");
    }

    /// Runs for as long as the process does.
    pub(super) async fn send_submissions(
        &self,
        caller: &Caller,
        mut queue: UnboundedReceiver<Submission>,
        deadline: Micros,
    ) {
        let mut calls = Batches::new(&caller.client, deadline);
        let mut unsent = Vec::new();
        loop {
            tokio::select! {
                _ = queue.recv_many(&mut unsent, SUBMISSIONS_PER_TURN) => {}
                first = calls.next() => {
                    let results = [first].into_iter().chain(std::iter::from_fn(|| calls.try_next()));
                    unsent.extend(results.filter_map(|result| self.conclude(caller, result, deadline)));
                }
            }
            for submission in unsent.drain(..) {
                let call = self.submission(submission.sent, submission.purpose);
                calls.push(Submission { sent_at: clock::now(), ..submission }, call);
            }
        }
    }

    /// Returns the submission if it must be sent again, because its transaction is still undecided.
    pub(super) fn conclude(
        &self,
        caller: &Caller,
        (submission, outcome): (Submission, Outcome),
        deadline: Micros,
    ) -> Option<Submission> {
        let Submission { sent, purpose, due, sent_at, .. } = submission;
        let answer = self.answer(sent, outcome);
        self.note(sent.op, purpose, None, [due, sent_at], answer);
        if purpose != Purpose::SubmitOnce && answer.is_pending_transaction() && clock::now() + SECOND < deadline {
            return Some(submission);
        }

        caller.waiting.fetch_sub(1, Relaxed);
        if purpose.is_original() {
            let mut register = self.register();
            if answer.is_saved() { register.saved.push(sent) } else { register.doubtful.push(sent) }
        }
        None
    }
}
