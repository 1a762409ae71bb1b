//! A client: sends orders, repeats most of them until it has a definite answer, and tells the referee everything.

use std::{collections::BTreeMap, time::Duration};

use gavel_proto::reply;

use super::{Link, ideas};
use crate::{clock::ms, env::Env, referee::Sent, work::Order};

/// Keeps an outage from building a backlog that only slows the run.
const MOST_UNSENT: usize = 8;

#[derive(Default)]
pub(crate) struct Client {
    /// When it next thinks of something to ask, if it does.
    pub(crate) next_idea_at: Option<Duration>,
    /// Each with whether to try again.
    unsent: Vec<(Order, bool)>,
    in_flight: BTreeMap<u64, (Sent, bool)>,
    /// A stream that was kept for a second welcome may still answer these.
    given_up: BTreeMap<u64, Sent>,
    last_id: u64,
    pub(crate) last_answer: Option<reply::Body>,
}

impl Client {
    pub(crate) fn busy() -> Self {
        Self { next_idea_at: Some(Duration::ZERO), ..Self::default() }
    }

    pub(crate) fn asking_once(order: Order) -> Self {
        Self { unsent: vec![(order, false)], ..Self::default() }
    }

    /// The orders go out together, and are not repeated.
    pub(crate) fn send_once(&mut self, orders: Vec<Order>) {
        self.unsent.extend(orders.into_iter().map(|order| (order, false)));
    }

    /// Drops the unsent orders that `keep` rejects.
    pub(crate) fn retain_orders(&mut self, keep: impl Fn(&Order) -> bool) {
        self.unsent.retain(|(order, _)| keep(order));
    }

    pub(super) fn is_waiting(&self) -> bool {
        !self.in_flight.is_empty()
    }

    pub(super) fn is_done(&self) -> bool {
        self.in_flight.is_empty() && self.unsent.is_empty()
    }

    pub(super) fn lose_stream(&mut self) {
        self.wait_on_stream();
        self.given_up.clear();
    }

    pub(super) fn wait_on_stream(&mut self) {
        for (id, (sent, persists)) in std::mem::take(&mut self.in_flight) {
            self.unsent.extend(persists.then(|| (sent.order.clone(), true)));
            self.given_up.insert(id, sent);
        }
    }

    pub(super) fn take_answer(&mut self, id: u64, answer: reply::Body, env: &mut Env) {
        let late = self.given_up.remove(&id).map(|sent| (sent, false));
        let (sent, persists) = self.in_flight.remove(&id).or(late).expect("each request is answered once");
        env.referee.note_answer(&sent, &answer, env.now);
        if persists && matches!(&answer, reply::Body::Problem(problem) if problem.code().is_retryable()) {
            self.unsent.push((sent.order, true));
        }
        self.last_answer = Some(answer);
    }

    pub(super) fn wake(&mut self, link: &mut Link, env: &mut Env) {
        let has_idea = self.next_idea_at.is_some_and(|at| at <= env.now);
        if has_idea {
            self.next_idea_at = Some(env.now + env.up_to(env.profile.think * 2));
            if self.unsent.len() < MOST_UNSENT {
                let persists = env.chance(0.8);
                self.unsent.extend(ideas::any(env).into_iter().map(|order| (order, persists)));
            }
        }
        // The chance stands in for a backoff.
        if link.is_ready() && (has_idea || self.last_id == 0 || env.chance(0.2)) {
            for (order, persists) in std::mem::take(&mut self.unsent) {
                self.send(order, persists, link, env);
            }
        }
    }

    fn send(&mut self, order: Order, persists: bool, link: &mut Link, env: &mut Env) {
        self.last_id += 1;
        let wait = if link.pinned.is_some() || env.chance(0.8) { ms(3000) } else { env.up_to(ms(100)) };
        link.send(self.last_id, [order.request(wait)], env);
        self.in_flight.insert(self.last_id, (env.referee.note_sent(order, env.now), persists));
    }
}
