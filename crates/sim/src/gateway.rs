//! One run of the real gateway, in a replica's process or in its own. Its lanes take turns, as threads would.

mod lane;

use std::{collections::BTreeMap, time::Duration};

use gavel_gateway::{Board, Stats};

use crate::{
    clock::ms,
    env::{Env, Event},
    fault::{Fault, Loss},
    network::{ConnectionId, Payload},
};
use lane::Lane;

pub(crate) struct GatewayProcess {
    lanes: Vec<Lane>,
    board: Board,
    /// The lane of each connection that is not a link. They are dealt out in turn, and as in the server, to lanes that serve.
    seats: BTreeMap<ConnectionId, usize>,
}

impl GatewayProcess {
    pub(crate) fn new(node: usize, env: &mut Env) -> Self {
        env.powered_off.remove(&node);
        let lanes = (0..env.profile.lanes).map(|lane| Lane::new(node, lane, env)).collect();
        Self { lanes, board: Board::default(), seats: Default::default() }
    }

    pub(crate) fn wake_at(&self) -> Duration {
        self.lanes.iter().map(Lane::wake_at).min().expect("there is a lane")
    }

    pub(crate) fn receive(&mut self, connection: ConnectionId, payload: Payload) {
        let turns = (self.seats.len()..).take(self.lanes.len()).map(|turn| turn % self.lanes.len());
        let next = || turns.min_by_key(|&lane| self.lanes[lane].home().is_none()).expect("there is a lane");
        let linked = self.lanes.iter().position(|lane| lane.has_link(connection));
        // Any lane ignores what comes on a link that has been closed.
        let lane = linked.unwrap_or_else(|| *self.seats.entry(connection).or_insert_with(next));
        self.lanes[lane].receive(connection, payload);
    }

    /// The connections of its lanes' links to a replica.
    pub(crate) fn links_to(&self, machine: usize) -> Vec<ConnectionId> {
        self.lanes.iter().filter_map(|lane| lane.link_to(machine)).collect()
    }

    /// The machine of its home replica.
    pub(crate) fn home(&self) -> Option<usize> {
        self.lanes[0].home()
    }

    pub(crate) fn stats(&self) -> Stats {
        self.lanes.iter().map(|lane| lane.gateway.stats()).reduce(Stats::with_lane).expect("there is a lane")
    }

    pub(crate) fn wake(&mut self, env: &mut Env) {
        let (count, first) = (self.lanes.len(), env.random.usize(..self.lanes.len()));
        for number in first..first + count {
            let lane = &mut self.lanes[number % count];
            if lane.wake_at() <= env.now {
                lane.wake(&mut self.board, env);
            }
        }
    }

    pub(crate) fn close_sockets(self, loss: Loss, env: &mut Env) {
        self.lanes.into_iter().for_each(|lane| lane.close_sockets(loss, env));
    }
}

/// A machine that runs a standalone gateway.
pub(crate) struct GatewayMachine {
    node: usize,
    pub(crate) process: Option<GatewayProcess>,
    pub(crate) paused_until: Duration,
}

impl GatewayMachine {
    pub(crate) fn new(node: usize) -> Self {
        Self { node, process: None, paused_until: Duration::ZERO }
    }

    pub(crate) fn wake_at(&self) -> Duration {
        self.process.as_ref().map_or(Duration::MAX, |process| process.wake_at().max(self.paused_until))
    }

    pub(crate) fn wake(&mut self, env: &mut Env) {
        let Some(process) = &mut self.process else { return };
        process.wake(env);
        if process.lanes.iter().all(|lane| lane.gateway.has_stopped()) {
            env.referee.count("gateways stopped gracefully");
            self.crash(Loss::Nothing, env);
            let at = env.now + env.up_to(ms(300));
            env.schedule(at, Event::Fault(Fault::Start(self.node)));
        }
    }

    pub(crate) fn start(&mut self, env: &mut Env) {
        if self.process.is_none() {
            env.runs[self.node] += 1;
            self.process = Some(GatewayProcess::new(self.node, env));
            self.paused_until = Duration::ZERO;
        }
    }

    pub(crate) fn stop(&mut self) {
        if let Some(process) = &mut self.process {
            process.lanes.iter_mut().for_each(|lane| lane.gateway.stop());
        }
    }

    pub(crate) fn crash(&mut self, loss: Loss, env: &mut Env) {
        if let Some(process) = self.process.take() {
            process.close_sockets(loss, env);
        }
    }
}
