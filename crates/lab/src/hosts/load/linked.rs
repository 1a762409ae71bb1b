//! A client's submissions, sent on a link of its own instead of through the SDK and a gateway.

use std::{collections::VecDeque, convert::Infallible, process};

use anyhow::{Context, Result, bail};
use foldhash::HashMap;
use gavel_sdk::{Answer, Code, Error, Problem, proto::reply::Body};
use tokio::sync::mpsc::UnboundedReceiver;

use super::{
    Caller, Load, count_refusal,
    submissions::{SUBMISSIONS_PER_TURN, Submission},
};
use crate::{
    clock::{self, MILLISECOND, Micros},
    history::Purpose,
    hosts::link::Link,
    workload::Kind,
};

const RETRY_AFTER: Micros = 100 * MILLISECOND;

impl Load {
    /// Runs for as long as the process does, and ends the process if the link fails.
    pub(super) async fn send_on_link(&self, place: usize, queue: UnboundedReceiver<Submission>, deadline: Micros) {
        let Err(error) = async {
            let link = Link::open(&self.host, Kind::Client, self.host.hosted[place]).await?;
            self.relay(link, &self.callers[place], queue, deadline).await
        }
        .await;
        eprintln!("error: a client's link has failed: {error:#}");
        process::exit(2);
    }

    async fn relay(
        &self,
        mut link: Link,
        caller: &Caller,
        mut queue: UnboundedReceiver<Submission>,
        deadline: Micros,
    ) -> Result<Infallible> {
        let (mut fresh, mut replies) = (Vec::new(), Vec::new());
        let mut unsent = VecDeque::new();
        let mut sent = HashMap::<u64, Submission>::default();
        let mut refused = VecDeque::<(Micros, Submission)>::new();
        let failure = |problem| Err(Error { key: String::new(), problem });
        loop {
            tokio::select! {
                _ = queue.recv_many(&mut fresh, SUBMISSIONS_PER_TURN) => {}
                exchanged = link.exchange(&mut replies) => exchanged?,
            }

            let now = clock::now();
            unsent.extend(fresh.drain(..).map(|submission| Submission { sent_at: now, ..submission }));
            while let Some((_, submission)) = refused.pop_front_if(|(retry_at, _)| *retry_at <= now) {
                unsent.push_back(submission);
            }
            for reply in replies.drain(..) {
                count_refusal(&reply);
                let Some(submission) = sent.remove(&reply.id) else {
                    if now >= deadline {
                        continue;
                    }
                    bail!("{reply:?} answers no call");
                };
                let outcome = match reply.body.context("an answer is empty")? {
                    Body::Transaction(transaction) => Ok(Answer::Transaction(transaction)),
                    Body::Job(job) => Ok(Answer::Job(job)),
                    Body::Problem(problem)
                        if problem.code().is_retryable() && submission.purpose != Purpose::SubmitOnce =>
                    {
                        refused.push_back((now + RETRY_AFTER, submission));
                        continue;
                    }
                    Body::Problem(problem) => failure(problem),
                    other => bail!("a call was answered with {other:?}"),
                };
                let undecided = self.conclude(caller, (submission, outcome), deadline);
                unsent.extend(undecided.map(|submission| Submission { sent_at: clock::now(), ..submission }));
            }

            if now >= deadline {
                for submission in unsent.drain(..).chain(sent.drain().map(|(_, submission)| submission)) {
                    let unknown = failure(Problem::new(Code::OutcomeUnknown, "the drain has ended"));
                    self.conclude(caller, (submission, unknown), deadline);
                }
            }
            while link.has_window()
                && let Some(submission) = unsent.pop_front()
            {
                sent.insert(link.call(self.submission(submission.sent, submission.purpose).into()), submission);
            }
        }
    }
}
