//! What an HTTP client does: each request has a connection of its own, with no greeting, to any gateway that it knows.

use std::{collections::BTreeMap, time::Duration};

use gavel_proto::{Replies, Request};

use super::News;
use crate::{
    env::Env,
    network::{Caller, ConnectionId, Direction, Payload},
};

pub(crate) struct Http {
    party: usize,
    endpoints: Vec<usize>,
    timeout: Duration,
    /// The id of each connection's request, and when it is given up.
    open: BTreeMap<ConnectionId, (u64, Duration)>,
}

impl Http {
    pub(super) fn new(party: usize, endpoints: Vec<usize>, timeout: Duration) -> Self {
        Self { party, endpoints, timeout, open: BTreeMap::new() }
    }

    pub(super) fn send(&mut self, request: Request, env: &mut Env) {
        let node = self.endpoints[env.random.usize(..self.endpoints.len())];
        let connection = env.connect(Caller::Party(self.party), node);
        self.open.insert(connection, (request.id, env.now.saturating_add(self.timeout)));
        env.send(connection, Direction::FromCaller, Payload::Requests(vec![request]));
    }

    pub(super) fn take(&mut self, from: ConnectionId, frame: Option<Replies>, news: &mut Vec<News>, env: &mut Env) {
        let Some((id, _)) = self.open.remove(&from) else { return };
        env.send(from, Direction::FromCaller, Payload::Close);
        let Some(frame) = frame else { return news.push(News::Lost(id)) };
        let [reply] = frame.items.try_into().expect("a call over HTTP must get one reply");
        env.referee.count("answers over HTTP");
        news.push(News::Reply(id, reply.body.expect("replies have bodies")));
    }

    /// Gives up the requests whose time runs out by `by`, and returns their ids.
    pub(super) fn give_up(&mut self, by: Duration, env: &mut Env) -> Vec<u64> {
        let mut ids = Vec::new();
        for (connection, (id, _)) in self.open.extract_if(.., |_, (_, deadline)| *deadline <= by) {
            env.send(connection, Direction::FromCaller, Payload::Close);
            ids.push(id);
        }
        ids
    }
}
