//! A worker's side of the conversation, apart from any connection. Nothing here does I/O.

use std::time::Duration;

use gavel_proto::{
    Assignments, OpenWorker, WorkerReport, limits, reply, request,
    session_refused::Reason,
    worker_report::{Ending, ending::Outcome},
};

use super::docket::{Docket, Orders, Stop};
use crate::participant::{Claimant, Event, Rejection, Stopped};

const HEARTBEATS_PER_LEASE: u32 = 5;
const ENDINGS_PER_REPORT: usize = limits::FRAME_BYTES / limits::RESULT_BYTES / 2;

/// Claims a session, keeps it, and decides which dispatches to start and stop.
#[derive(Debug)]
pub struct Desk {
    claimant: Claimant,
    docket: Docket,
    queues: Vec<String>,
    slots: u32,
    /// Whether the latest claim has been granted.
    is_open: bool,
    heartbeat_every: Duration,
    /// Whether its owner times attempts and obeys [`Orders::interrupt`].
    ends_attempts: bool,
    /// Whether the cluster would take its word for that. An older one refuses the field, so each stream is told anew.
    is_invited: bool,
}

impl Desk {
    /// `incarnation` must be drawn at random by each process.
    pub fn new(name: &str, incarnation: u64, queues: Vec<String>, slots: u32) -> Self {
        Self::of(Claimant::new(name, incarnation), queues, slots)
    }

    pub(super) fn of(claimant: Claimant, queues: Vec<String>, slots: u32) -> Self {
        Self {
            claimant,
            docket: Docket::default(),
            queues,
            slots,
            is_open: false,
            heartbeat_every: Duration::from_secs(1),
            ends_attempts: false,
            is_invited: false,
        }
    }

    /// For an owner that times each dispatch with a `timeout_ms`, and obeys [`Orders::interrupt`].
    pub fn ending_attempts(self) -> Self {
        Self { ends_attempts: true, ..self }
    }

    pub(super) fn lease(&self) -> Duration {
        self.heartbeat_every * HEARTBEATS_PER_LEASE
    }

    /// How often to send a report, even if nothing has ended.
    pub fn heartbeat_every(&self) -> Duration {
        self.heartbeat_every
    }

    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// Whether the cluster expects nothing more of this worker.
    pub fn is_clear(&self) -> bool {
        self.docket.is_clear()
    }

    pub fn take_event(&mut self, event: Event) -> Result<Orders, Stopped> {
        let mut orders = Orders::default();
        match event {
            Event::Connected { invites } => {
                self.is_invited = invites && self.ends_attempts;
                orders.send.push(self.claim());
            }
            Event::Refused(problem) | Event::Message(reply::Body::Problem(problem)) => return Err(problem.into()),
            Event::Message(reply::Body::SessionOpened(opened)) => {
                self.claimant.check_epoch(&opened, self.docket.fence())?;
                orders.stop = self.docket.open_session(&opened)?;
                orders.send = reports(self.docket.unsettled().collect());
                self.claimant.opened(&opened);
                self.is_open |= self.claimant.is_latest(&opened);
                self.heartbeat_every = Duration::from_millis(opened.lease_ms) / HEARTBEATS_PER_LEASE;

                // A replica that has yet to apply the raise drops a declaration, and its grant invites again.
                let is_invited = opened.invites_to_end_attempts && self.ends_attempts;
                self.is_invited |= is_invited;
                let must_declare = is_invited && self.claimant.is_latest(&opened);
                let must_claim = self.take_stops(&opened.stop, &mut orders) || must_declare;
                if must_claim {
                    orders.send.push(self.claim());
                }
            }
            Event::Message(reply::Body::SessionRefused(refused)) => {
                let keeps_session = refused.reason() == Reason::Challenged;
                if self.claimant.refused(refused)? {
                    if !keeps_session {
                        orders.stop = self.docket.close_session();
                    }
                    orders.send.push(self.claim());
                }
            }
            Event::Message(reply::Body::Assignments(assignments)) => {
                let (stops, invites) = (assignments.stop.clone(), assignments.invites_to_end_attempts);
                let must_claim = match self.docket.receive(assignments) {
                    Ok(accepted) => {
                        orders = accepted;
                        let is_invited = invites && self.accept_invitation();
                        self.take_stops(&stops, &mut orders) || is_invited
                    }
                    Err(Rejection::Gap) => true,
                    Err(rejection) => {
                        log!(DEBUG, "a message was rejected", why = format!("{rejection:?}"));
                        false
                    }
                };
                if must_claim {
                    orders.send.push(self.claim());
                }
            }
            Event::Epoch { cluster, epoch } => {
                _ = self.docket.receive(Assignments { cluster, epoch, ..Assignments::default() })
            }
            Event::Message(_) => {}
        }
        Ok(orders)
    }

    /// Returns whether the invitation is news, which a claim must answer. Every later claim answers it too.
    fn accept_invitation(&mut self) -> bool {
        self.ends_attempts && !std::mem::replace(&mut self.is_invited, true)
    }

    /// Returns whether any of them has yet to be sent, so that the session must be claimed again.
    fn take_stops(&mut self, stops: &[u64], orders: &mut Orders) -> bool {
        let mut not_started = Vec::new();
        let mut has_unseen = false;
        for &dispatch in stops {
            match self.docket.stop(dispatch) {
                Stop::Running => orders.interrupt.push(dispatch),
                Stop::NotStarted(ending) => not_started.push(ending),
                Stop::Unseen => has_unseen = true,
                Stop::Over => {}
            }
        }
        orders.send.extend(reports(not_started));
        has_unseen
    }

    /// Records how dispatches ended, and returns what to send. With none, that is a heartbeat.
    pub fn report(&mut self, ended: impl IntoIterator<Item = (u64, Outcome)>) -> Vec<request::Body> {
        let endings = ended.into_iter().filter_map(|(dispatch, outcome)| self.docket.finish(dispatch, outcome));
        let reports = reports(endings.collect());
        if !reports.is_empty() {
            reports
        } else if self.claimant.is_contested() {
            vec![self.claim()]
        } else {
            vec![request::Body::WorkerReport(WorkerReport::default())]
        }
    }

    /// Asks for no more jobs. Returns what to send.
    pub fn wind_down(&mut self) -> request::Body {
        self.ask_for(0)
    }

    /// Gives back the jobs that are on their way, which may not arrive before the worker has left. Returns what to send.
    pub(super) fn refuse_announced(&mut self) -> Vec<request::Body> {
        let mut orders = Orders::default();
        self.take_stops(&self.docket.announced(), &mut orders);
        orders.send
    }

    /// What to send before leaving with no grant, which may be behind more jobs on a slow link.
    pub(super) fn last_words(&self, slots: u32) -> Vec<request::Body> {
        reports(self.docket.unsettled().chain(self.docket.unseen(slots)).collect())
    }

    /// Changes how many jobs it runs at once. Returns what to send.
    pub(super) fn ask_for(&mut self, slots: u32) -> request::Body {
        self.slots = slots;
        self.claim()
    }

    pub(super) fn claim(&mut self) -> request::Body {
        self.is_open = false;
        request::Body::OpenWorker(OpenWorker {
            claim: Some(self.claimant.claim(self.docket.fence())),
            queues: self.queues.clone(),
            slots: self.slots,
            received: self.docket.received(),
            ends_attempts: self.is_invited,
        })
    }
}

fn reports(endings: Vec<Ending>) -> Vec<request::Body> {
    let report =
        |endings: &[Ending]| request::Body::WorkerReport(WorkerReport { endings: endings.into(), goodbye: false });
    endings.chunks(ENDINGS_PER_REPORT).map(report).collect()
}
