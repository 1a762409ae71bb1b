//! A client: sends orders, repeats most of them until it has a definite answer, and tells the referee everything.

use std::{collections::BTreeMap, time::Duration};

use gavel_proto::{Code, Job, Request, Transaction, limits, reply};

use super::{Transport, ideas};
use crate::{clock::ms, env::Env, referee::Sent, work::Order};

/// Keeps an outage from building a backlog that only slows the run.
const MOST_UNSENT: usize = 8;

/// An answer that a scripted client has had.
#[derive(Clone, Debug)]
pub struct Answer {
    pub key: String,
    pub body: reply::Body,
    /// How long after its request it came.
    pub took: Duration,
}

#[derive(Default)]
pub(crate) struct Client {
    /// When it next thinks of something to ask, if it does.
    pub(crate) next_idea_at: Option<Duration>,
    /// It sends only what it is given, at once, and keeps the answers.
    is_scripted: bool,
    /// The end of a run does not wait for it, because its request may never be answered.
    is_one_shot: bool,
    /// Each with whether to try again.
    unsent: Vec<(Order, bool)>,
    in_flight: BTreeMap<u64, (Sent, bool)>,
    last_id: u64,
    /// It sends nothing before this, having been told of an overload.
    retry_at: Duration,
    /// Orders that a full queue refuses would otherwise take all its room for new ones.
    pub(crate) gives_up_on_full_queues: bool,
    pub(crate) answers: Vec<Answer>,
}

impl Client {
    pub(crate) fn busy() -> Self {
        Self { next_idea_at: Some(Duration::ZERO), ..Self::default() }
    }

    pub(crate) fn scripted() -> Self {
        Self { is_scripted: true, ..Self::default() }
    }

    pub(crate) fn asking_once(order: Order) -> Self {
        Self { unsent: vec![(order, false)], is_one_shot: true, ..Self::scripted() }
    }

    /// The orders go out together, and are not repeated.
    pub(crate) fn send_once(&mut self, orders: Vec<Order>) {
        self.unsent.extend(orders.into_iter().map(|order| (order, false)));
    }

    /// Drops the unsent orders that `keep` rejects.
    pub(crate) fn retain_orders(&mut self, keep: impl Fn(&Order) -> bool) {
        self.unsent.retain(|(order, _)| keep(order));
    }

    pub(super) fn is_idle(&self) -> bool {
        self.in_flight.is_empty() && self.unsent.is_empty()
    }

    pub(super) fn has_calls_in_flight(&self) -> bool {
        !self.in_flight.is_empty()
    }

    pub(super) fn is_done(&self) -> bool {
        self.is_idle() || self.is_one_shot
    }

    /// The calls with these ids will get no answer.
    pub(super) fn lose_calls(&mut self, is_lost: impl Fn(u64) -> bool) {
        for (_, (sent, persists)) in self.in_flight.extract_if(.., |&id, _| is_lost(id)) {
            self.unsent.extend(persists.then_some((sent.order, true)));
        }
    }

    pub(super) fn take_answer(&mut self, id: u64, mut answer: reply::Body, env: &mut Env) {
        let (sent, persists) = self.in_flight.remove(&id).expect("each request must be answered once");
        if let reply::Body::Job(Job { key, .. }) | reply::Body::Transaction(Transaction { key, .. }) = &mut answer
            && key != sent.order.key()
        {
            assert_eq!(key, sent.order.clone().in_upper_case().key(), "an answer must be about its request's key");
            *key = sent.order.key().into();
            env.referee.count("keys found in another case");
        }
        tracing::debug!(key = sent.order.key(), ?answer);
        env.referee.note_answer(&sent, &answer, env.now);
        if self.is_scripted {
            self.answers.push(Answer { key: sent.order.key().into(), body: answer, took: env.now - sent.at });
        } else if let reply::Body::Problem(problem) = &answer
            && persists
            && problem.code().is_retryable()
            && !(self.gives_up_on_full_queues && problem.detail.contains("which has used its share"))
            && !self.would_hold_up_the_reopening(problem, &sent.order, env)
        {
            if problem.code() == Code::Overloaded && self.retry_at <= env.now {
                self.retry_at = env.now + ms(problem.retry_after_ms.into());
            }
            self.unsent.push((sent.order, true));
        }
    }

    /// A queue that is full of what a restore has kept has no room until the reopening, for which the operator may be
    /// waiting until every client has stopped.
    fn would_hold_up_the_reopening(&self, problem: &gavel_proto::Problem, order: &Order, env: &Env) -> bool {
        let model = &env.referee.log.model;
        let is_awaited = self.next_idea_at.is_none() && model.is_closed() && env.referee.restores.resends_everything;
        let jobs = match order {
            Order::Transaction(transaction, _) => &transaction.jobs[..],
            Order::Job(job, _) => std::slice::from_ref(job),
            _ => &[],
        };
        let has_only_delayed_jobs = |queue: &str| {
            let summary = model.count_queues().by_name().remove(queue).unwrap_or_default();
            summary.delayed > 0 && summary.ready + summary.running == 0
        };
        let is_full = |queue: &str| problem.detail.contains(&format!("queue {queue:?}, which has used its share"));
        is_awaited
            && model.jobs_held_by_restore() > 0
            && jobs.iter().any(|job| is_full(&job.queue) && has_only_delayed_jobs(&job.queue))
    }

    pub(super) fn wake(&mut self, transport: &mut Transport, env: &mut Env) {
        let has_idea = self.next_idea_at.is_some_and(|at| at <= env.now);
        if has_idea {
            self.next_idea_at = Some(env.now + env.up_to(env.profile.think * 2));
            if self.unsent.len() < MOST_UNSENT {
                let persists = env.chance(0.8);
                self.unsent.extend(ideas::any(env).into_iter().map(|order| (order, persists)));
            }
        }
        // The chance stands in for a backoff.
        let may_send = !self.unsent.is_empty() && transport.is_ready() && env.now >= self.retry_at;
        if may_send && (has_idea || self.is_scripted || env.chance(0.2)) {
            let orders = std::mem::take(&mut self.unsent);
            for orders in orders.chunks(limits::FRAME_ITEMS) {
                let frame = orders.iter().map(|(order, persists)| self.place(order.clone(), *persists, env)).collect();
                transport.send_frame(frame, env);
            }
        }
    }

    fn place(&mut self, order: Order, persists: bool, env: &mut Env) -> Request {
        self.last_id += 1;
        let wait = if self.is_scripted || env.chance(0.8) { ms(3000) } else { env.up_to(ms(100)) };
        let is_varied = env.profile.restores > 0 && !self.is_scripted;
        if is_varied && env.chance(0.6) {
            env.referee.offer_new_key(&order);
        }
        let lineage = env.referee.lineage_of_new_key(&order);
        // The referee knows each key by its first spelling, which is what shards and workers are given.
        let body = if is_varied && env.referee.log.has(order.key_id()) && env.chance(0.3) {
            order.clone().in_upper_case().request(wait)
        } else {
            order.request(wait)
        };
        let request = Request {
            id: self.last_id,
            lineage: lineage.unwrap_or_default().0,
            is_key_new: lineage.is_some(),
            body: Some(body),
        };
        self.in_flight.insert(self.last_id, (env.referee.note_sent(order, env.now), persists));
        request
    }
}
