//! A worker on the SDK's desk. Its jobs take a while, sometimes fail, and are sometimes completed by a transaction.

use std::time::Duration;

use gavel_core::{Lineage, Token};
use gavel_proto::{Completion, Dispatch, limits, reply, worker_report::ending::Outcome};
use gavel_sdk::{
    participant::{Event as Heard, Stopped},
    worker::Desk,
};

use super::{Transport, ideas};
use crate::{
    clock::ms,
    env::Env,
    referee::Sent,
    work::{LONG_ERROR, QUEUES, SLOW},
};

/// Its own id on its stream is 1, and the answers to most of its transactions are of no interest.
const IGNORED: u64 = 2;
const HEARTBEATS_PER_LEASE: u32 = 5;

pub(crate) struct WorkerHost {
    name: String,
    desk: Desk,
    /// False if it leaves its timeouts to the cluster, as release 0.3.0's SDKs do.
    ends_attempts: bool,
    running: Vec<Handler>,
    heartbeat_at: Duration,
    newest_epoch: u64,
    /// The transactions that it has sent to a closed cluster, each with that cluster's lineage, until they are answered.
    while_closed: Vec<Option<(Sent, Lineage)>>,
    received: Vec<reply::Body>,
    repeats: Vec<Heard>,
    /// If set, every job takes this long and succeeds.
    pub(crate) steady: Option<Duration>,
}

struct Handler {
    /// `None` once it has been abandoned, after which it reports nothing.
    dispatch: Option<u64>,
    token: Token,
    ends_at: Duration,
    outcome: Outcome,
    times_out_at: Option<Duration>,
    overruns_at: Option<Duration>,
}

impl Handler {
    /// Most stop soon, and a few outlast a lease.
    fn ask_to_stop(&mut self, env: &mut Env) {
        self.times_out_at = None;
        if !matches!(self.outcome, Outcome::Stopped(_) | Outcome::NotStarted(_) | Outcome::SnoozeMs(_)) {
            let longest = if env.chance(0.02) { ms(6000) } else { ms(200) };
            self.ends_at = env.now + env.up_to(longest);
            self.outcome = Outcome::Stopped(Default::default());
        }
    }
}

fn new_desk(name: &str, env: &mut Env) -> (Desk, bool) {
    // The first serves every queue, so that all jobs can run.
    let served = if name.ends_with('0') { QUEUES.len() } else { env.random.usize(1..=QUEUES.len()) };
    // It also has room for a whole burst.
    let extra_slots = if name.ends_with('0') { env.profile.burst_size as u32 } else { 0 };
    let incarnation = env.random.u64(..);
    let desk = Desk::new(
        name,
        incarnation,
        QUEUES[..served].iter().map(|&queue| queue.into()).collect(),
        env.random.u32(4..16) + extra_slots,
    );
    if incarnation.is_multiple_of(3) { (desk, false) } else { (desk.ending_attempts(), true) }
}

fn unusual_ending(env: &mut Env) -> Option<Outcome> {
    Some(match env.random.u8(..40) {
        0 => Outcome::NotStarted("its program is missing".into()),
        1 => Outcome::HandedBack("its worker is stopping".into()),
        2 => Outcome::Unknown("its program was killed".into()),
        3 => Outcome::SnoozeMs(env.random.u64(..500)),
        _ => return None,
    })
}

impl WorkerHost {
    pub(crate) fn new(name: String, env: &mut Env) -> Self {
        let (desk, ends_attempts) = new_desk(&name, env);
        Self {
            desk,
            ends_attempts,
            name,
            running: Vec::new(),
            heartbeat_at: Duration::ZERO,
            newest_epoch: 0,
            while_closed: Vec::new(),
            received: Vec::new(),
            repeats: Vec::new(),
            steady: env.profile.faults.is_empty().then(|| ms(10)),
        }
    }

    pub(super) fn restart(&mut self, env: &mut Env) {
        (self.desk, self.ends_attempts) = new_desk(&self.name, env);
        self.running.drain(..).for_each(|handler| env.referee.overlaps.note_stop(handler.token));
        self.newest_epoch = 0;
    }

    pub(crate) fn repeat_old_message(&mut self, env: &mut Env) {
        self.repeats.extend(env.random.choice(&self.received).cloned().map(Heard::Message));
    }

    pub(super) fn wake(&mut self, heard: Vec<Heard>, transport: &mut Transport, env: &mut Env) -> Result<(), Stopped> {
        for event in std::mem::take(&mut self.repeats).into_iter().chain(heard) {
            let epoch = match &event {
                Heard::Message(reply::Body::Transaction(_) | reply::Body::Problem(_)) => continue,
                Heard::Message(message @ reply::Body::Assignments(assignments)) => {
                    self.received.push(message.clone());
                    assignments.epoch
                }
                Heard::Message(reply::Body::SessionOpened(opened)) => {
                    env.referee.note_worker_session(opened);
                    opened.epoch
                }
                Heard::Epoch { epoch, .. } if self.newest_epoch > 0 => *epoch,
                _ => 0,
            };
            let orders = self.desk.take_event(event).inspect_err(|stopped| {
                assert!(matches!(stopped, Stopped::Replaced(_)), "a worker stopped: {stopped}");
                env.referee.count("participants replaced");
            })?;
            transport.send(1, orders.send, env);
            for handler in &mut self.running {
                let is_abandoned = handler.dispatch.take_if(|dispatch| orders.stop.contains(dispatch)).is_some();
                if is_abandoned || handler.dispatch.is_some_and(|dispatch| orders.interrupt.contains(&dispatch)) {
                    handler.ask_to_stop(env);
                }
            }
            assert!(orders.start.is_empty() || epoch >= self.newest_epoch, "a worker must reject older epochs");
            self.newest_epoch = self.newest_epoch.max(epoch);
            orders.start.into_iter().for_each(|dispatch| self.start(&dispatch, epoch, transport, env));
        }
        let ended = self.run_handlers(env);
        if !ended.is_empty() || env.now >= self.heartbeat_at {
            self.heartbeat_at = env.now + self.desk.heartbeat_every();
            transport.send(1, self.desk.report(ended), env);
        }
        Ok(())
    }

    /// Returns what there is to report.
    fn run_handlers(&mut self, env: &mut Env) -> Vec<(u64, Outcome)> {
        let mut ended = Vec::new();
        for handler in &mut self.running {
            if handler.times_out_at.is_some_and(|at| at <= env.now && at < handler.ends_at) {
                handler.ask_to_stop(env);
                handler.overruns_at = Some(env.now + HEARTBEATS_PER_LEASE * self.desk.heartbeat_every());
                env.referee.count("attempts timed out by their workers");
            }
            if handler.overruns_at.take_if(|at| *at <= env.now).is_some() {
                ended.extend(handler.dispatch.map(|dispatch| (dispatch, Outcome::Overran(Default::default()))));
            }
        }
        for handler in self.running.extract_if(.., |handler| handler.ends_at <= env.now) {
            env.referee.overlaps.note_stop(handler.token);
            ended.extend(handler.dispatch.map(|dispatch| (dispatch, handler.outcome)));
        }
        ended
    }

    fn run(&mut self, dispatch: &Dispatch, takes: Duration, outcome: Outcome, now: Duration) {
        // A handler that a transaction has settled can outlive its session, whose numbers are then used again.
        self.running.retain(|handler| handler.dispatch != Some(dispatch.number));
        let is_timed = self.ends_attempts && dispatch.timeout_ms > 0;
        self.running.push(Handler {
            dispatch: Some(dispatch.number),
            token: Token(dispatch.token),
            ends_at: now + takes,
            outcome,
            times_out_at: is_timed.then(|| now + ms(dispatch.timeout_ms)),
            overruns_at: None,
        });
    }

    /// A closed cluster takes few keys but these, so its answer is judged.
    fn complete(&mut self, completion: Completion, transport: &mut Transport, env: &mut Env) {
        let order = ideas::completing(completion, env);
        let request = order.request(Duration::ZERO);
        let (sent, mut id) = (env.referee.note_sent(order, env.now), IGNORED);
        if env.referee.log.model.is_closed() {
            self.while_closed.push(Some((sent, env.referee.log.model.lineage())));
            id += self.while_closed.len() as u64;
        }
        transport.send(id, [request], env);
    }

    pub(super) fn judge_any_answer(&mut self, id: u64, answer: &reply::Body, env: &mut Env) {
        let call = id.checked_sub(IGNORED + 1).and_then(|nth| self.while_closed[nth as usize].take());
        if let Some((sent, _)) = call.filter(|&(_, lineage)| lineage == env.referee.log.model.lineage()) {
            env.referee.note_answer(&sent, answer, env.now);
        }
    }

    fn start(&mut self, dispatch: &Dispatch, epoch: u64, transport: &mut Transport, env: &mut Env) {
        let is_free_to_choose =
            self.steady.is_none() && ![SLOW, LONG_ERROR].iter().any(|it| dispatch.payload.ends_with(it.as_bytes()));
        let unusual = if is_free_to_choose { unusual_ending(env) } else { None };
        let is_declined = matches!(unusual, Some(Outcome::NotStarted(_) | Outcome::SnoozeMs(_)));
        env.referee.note_start(dispatch, is_declined, epoch, env.now);
        if let Some(outcome) = unusual {
            return self.run(dispatch, env.up_to(ms(50)), outcome, env.now);
        }
        if dispatch.attempt == 1 && dispatch.payload.ends_with(LONG_ERROR.as_bytes()) {
            env.referee.count("long errors");
            return self.run(dispatch, Duration::ZERO, Outcome::Error("e".repeat(limits::DETAIL_BYTES)), env.now);
        }
        env.referee.note_handler(dispatch);
        let result = dispatch.token.to_string();
        let steady = if dispatch.payload.ends_with(SLOW.as_bytes()) { Some(ms(1000)) } else { self.steady };
        let (takes, outcome) = match (steady, env.random.u8(..10)) {
            (Some(takes), _) => (takes, Outcome::Result(result.into())),
            (None, 0) => (env.up_to(ms(50)), Outcome::Error("it went wrong".into())),
            (None, 1) => (env.up_to(ms(1500)), Outcome::Result(result.into())),
            (None, 2 | 3) if transport.is_ready() => {
                let completion =
                    Completion { job_key: dispatch.job_key.clone(), token: dispatch.token, result: result.into() };
                self.complete(completion, transport, env);
                env.referee.overlaps.note_stop(Token(dispatch.token));
                (env.up_to(ms(200)), Outcome::Error("its transaction did not commit in time".into()))
            }
            (None, _) => (env.up_to(ms(50)), Outcome::Result(result.into())),
        };
        self.run(dispatch, takes, outcome, env.now);
    }
}
