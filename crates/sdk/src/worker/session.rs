//! A running worker's session: its heartbeats, its reports and its orderly end. It runs none of the program's code.

use std::{mem, pin::Pin, sync::Arc, time::Duration};

use foldhash::HashMap;
use gavel_proto::{
    Dispatch, WorkerReport, reply, request,
    worker_report::{self, Overran, ending::Outcome},
};
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, Sleep, sleep_until, timeout},
};

use super::{
    Attempt, AttemptId, Desk, Failure, Orders, Worker,
    ending::outcome,
    handling::{Endings, Handling},
};
use crate::{
    connection::{Line, Mailbox},
    participant::{Claimant, Event, Stopped},
};

/// How long an idle worker that is shutting down waits for a cluster that does not answer.
const FAREWELL_WAIT: Duration = Duration::from_secs(2);
/// How much longer it then gives its last words to get out.
const LAST_WORDS_WAIT: Duration = Duration::from_millis(250);
/// If a job has waited this long for a thread, the worker asks for no more until it has one.
const STARVED_AFTER: Duration = Duration::from_secs(1);
const FOR_EVER: Duration = Duration::from_secs(10 * 365 * 86_400);
const STOPPING: &str = "the worker was stopping";
const STOPPED: Outcome = Outcome::Stopped(worker_report::Stopped {});

/// The handlers to call. There is at most one for each slot, besides those that the cluster has taken back.
pub(super) type Starts = Mailbox<(Arc<Handling>, Attempt)>;

pub(super) struct Session {
    line: Line,
    desk: Desk,
    slots: u32,
    grace: Duration,
    grace_ends: Arc<Notify>,
    /// Told when a program's timeout is due. None if the handlers are not programs.
    due: Option<Arc<Notify>>,
    /// When it made a claim to learn whether the cluster works, if that has yet to be granted.
    probed_at: Option<Instant>,
    /// It has a new stream or a new leader, and no grant from there yet.
    is_returning: bool,
    phase: Phase,
    starts: Arc<Starts>,
    endings: Arc<Endings>,
    /// By serial, every dispatch whose handler has yet to end, even if the cluster has stopped caring.
    unfinished: HashMap<u64, Accepted>,
    serial_of: HashMap<u64, u64>,
    last_serial: u64,
    last_report: Instant,
    last_review: Instant,
    /// Putting a timer off is much cheaper than setting a new one.
    heartbeat: Pin<Box<Sleep>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Serving,
    /// Handlers have all of the program's threads, so it asks for no jobs.
    Starved,
    Draining,
    /// The grace is over, and no handler may run.
    HandingBack,
}

struct Accepted {
    handling: Arc<Handling>,
    /// Its number, while the cluster may want to hear of it.
    dispatch: Option<u64>,
    arrived: Instant,
    /// The cluster has asked for it to stop, or has been told that it overran.
    is_known_late: bool,
}

impl Session {
    pub(super) fn new(worker: Worker, starts: Arc<Starts>) -> Self {
        let Worker { line, name, queues, slots, grace, grace_ends, runs_programs, .. } = worker;
        let now = Instant::now();
        Self {
            line,
            desk: Desk::of(Claimant::starting_now(&name), queues, slots).ending_attempts(),
            slots,
            grace,
            grace_ends,
            due: runs_programs.then(Arc::default),
            probed_at: None,
            is_returning: false,
            phase: Phase::Serving,
            starts,
            endings: Arc::default(),
            unfinished: HashMap::default(),
            serial_of: HashMap::default(),
            last_serial: 0,
            last_report: now,
            last_review: now,
            heartbeat: Box::pin(sleep_until(now)),
        }
    }

    pub(super) async fn run(mut self, mut shutdown: oneshot::Receiver<()>) -> Result<(), Stopped> {
        loop {
            tokio::select! {
                // Without a word, the program has dropped the worker, and this task is about to be dropped too.
                asked = &mut shutdown => if asked.is_ok() { break } else { return Ok(()) },
                stepped = self.step() => stepped?,
            }
        }
        self.phase = Phase::Draining;
        self.line.send(self.desk.wind_down());
        if let Ok(drained) = timeout(self.grace, self.drain()).await {
            return drained;
        }

        self.begin_nothing_more();
        for accepted in self.unfinished.values() {
            accepted.handling.stop(outcome(Failure::handed_back(STOPPING)), STOPPING);
        }
        // One that is slow to stop keeps the lease, or its job would be charged, and would run again beside it.
        while !self.unfinished.is_empty() {
            self.step().await?;
        }
        if let Ok(drained) = timeout(FAREWELL_WAIT, self.drain()).await {
            return drained;
        }
        if !self.desk.is_open() {
            self.say_goodbye().await;
        }
        Ok(())
    }

    fn begin_nothing_more(&mut self) {
        self.phase = Phase::HandingBack;
        self.desk.refuse_announced().into_iter().for_each(|message| self.line.send(message));
    }

    /// Waits until every job has been reported, and closes the session.
    async fn drain(&mut self) -> Result<(), Stopped> {
        let mut last_busy = Instant::now();
        loop {
            if !(self.desk.is_clear() && self.unfinished.is_empty()) {
                last_busy = Instant::now();
            } else if self.desk.is_open() || last_busy.elapsed() > FAREWELL_WAIT {
                self.say_goodbye().await;
                return Ok(());
            }
            self.step().await?;
        }
    }

    /// If the goodbye is lost, the lease ends the session instead.
    async fn say_goodbye(&mut self) {
        let wait = if self.desk.is_open() { FAREWELL_WAIT } else { LAST_WORDS_WAIT };
        if !self.desk.is_open() {
            self.desk.last_words(self.slots).into_iter().for_each(|message| self.line.send(message));
        }
        self.line.send(request::Body::WorkerReport(WorkerReport { endings: Vec::new(), goodbye: true }));
        let is_farewell = |event| matches!(event, Event::Message(reply::Body::SessionRefused(_)));
        let _ = timeout(wait, async { while !is_farewell(self.line.events.next().await) {} }).await;
    }

    /// Waits for one thing to happen, and deals with it. Nothing is lost if the future is dropped.
    async fn step(&mut self) -> Result<(), Stopped> {
        self.heartbeat.as_mut().reset(self.last_report + self.desk.heartbeat_every());
        tokio::select! {
            event = self.line.events.next() => {
                self.is_returning |= matches!(event, Event::Connected { .. });
                let orders = self.desk.take_event(event)?;
                self.obey(orders);
                if self.phase == Phase::HandingBack {
                    self.begin_nothing_more();
                }
                if self.due.is_some() && self.desk.is_open() {
                    self.time_programs_out();
                }
            }
            Some(()) = async { self.due.as_ref()?.notified().await; Some(()) } => self.probe(),
            () = self.grace_ends.notified(), if self.phase == Phase::Draining => self.begin_nothing_more(),
            ended = self.endings.next_many(usize::MAX) => self.report(ended),
            () = &mut self.heartbeat => self.report(Vec::new()),
        }
        Ok(())
    }

    /// A program may be waiting to complete its job, in an outage that the worker has yet to notice. A claim goes through
    /// the log, so its grant shows that there was none.
    fn probe(&mut self) {
        if self.desk.is_open() && self.line.is_up() {
            self.probed_at = Some(Instant::now());
            self.line.send(self.desk.claim());
        }
    }

    /// Follows the grant of the latest claim.
    fn time_programs_out(&mut self) {
        let handlings = self.unfinished.values().map(|accepted| &accepted.handling);
        let probed_at = self.probed_at.take();
        if mem::take(&mut self.is_returning) {
            let until = Instant::now() + self.desk.lease();
            handlings.for_each(|handling| handling.spare_until(until));
        } else if let Some(probed_at) = probed_at {
            let due = handlings.filter(|handling| handling.deadline().is_some_and(|deadline| deadline <= probed_at));
            due.for_each(|handling| handling.stop(STOPPED, "it had timed out"));
        }
    }

    fn obey(&mut self, Orders { stop, interrupt, start, settled, epoch, send }: Orders) {
        for dispatch in stop {
            self.disown(dispatch).inspect(|handling| handling.stop(STOPPED, "it was taken back"));
        }
        for serial in interrupt.iter().filter_map(|dispatch| self.serial_of.get(dispatch)) {
            let accepted = self.unfinished.get_mut(serial).expect("both maps lose it together");
            accepted.is_known_late = true;
            accepted.handling.stop(STOPPED, "it was stopped before it began");
        }
        for dispatch in start {
            self.accept(dispatch, epoch);
        }
        for dispatch in settled {
            self.disown(dispatch).inspect(|handling| handling.spare_until(Instant::now() + FOR_EVER));
        }
        send.into_iter().for_each(|message| self.line.send(message));
    }

    /// Sees to it that the ending of this dispatch's handler is not reported.
    fn disown(&mut self, dispatch: u64) -> Option<&Handling> {
        let accepted = self.unfinished.get_mut(&self.serial_of.remove(&dispatch)?)?;
        accepted.dispatch = None;
        Some(&accepted.handling)
    }

    fn accept(&mut self, dispatch: Dispatch, epoch: u64) {
        let Dispatch { number, job_key: key, queue, payload, token, traceparent, .. } = dispatch;
        let arrived = Instant::now();
        let timeout = (dispatch.timeout_ms > 0).then(|| Duration::from_millis(dispatch.timeout_ms));
        let start_by = timeout.and_then(|_| arrived.checked_add(Duration::from_millis(dispatch.start_within_ms)));
        self.last_serial += 1;
        let id = AttemptId::new(&key, token);
        let (endings, due) = (self.endings.clone(), self.due.clone());
        let handling = Arc::new(Handling::new(self.last_serial, id, timeout, start_by, endings, due));

        // A handler that settled its job by a transaction can outlive its session, whose numbers are then reused.
        self.disown(number);
        self.serial_of.insert(number, self.last_serial);
        let accepted = Accepted { handling: handling.clone(), dispatch: Some(number), arrived, is_known_late: false };
        self.unfinished.insert(self.last_serial, accepted);

        if self.phase == Phase::HandingBack {
            handling.stop(STOPPED, STOPPING);
        } else {
            let attempt = Attempt { key, queue, payload, number: dispatch.attempt, token, epoch, traceparent };
            self.starts.push((handling, attempt));
        }
    }

    /// Reports the handlers that have ended, or else sends a heartbeat.
    fn report(&mut self, ended: Vec<(u64, Outcome)>) {
        let now = Instant::now();
        let mut endings = Vec::with_capacity(ended.len());
        for (serial, outcome) in ended {
            if let Some(dispatch) = self.unfinished.remove(&serial).and_then(|accepted| accepted.dispatch) {
                self.serial_of.remove(&dispatch);
                endings.push((dispatch, outcome));
            }
        }

        let is_review_due = now >= self.last_review + self.desk.heartbeat_every();
        if is_review_due {
            self.last_review = now;
            self.review(now, &mut endings);
        }
        self.desk.report(endings).into_iter().for_each(|message| self.line.send(message));
        self.last_report = now;
        if is_review_due || self.phase == Phase::Starved {
            self.match_slots_to_threads(now);
        }
    }

    /// Does what falls due while a handler has no thread, or does not yield the one that it has.
    fn review(&mut self, now: Instant, endings: &mut Vec<(u64, Outcome)>) {
        let lease = self.desk.lease();
        for Accepted { handling, dispatch, is_known_late, .. } in self.unfinished.values_mut() {
            let Some(dispatch) = *dispatch else { continue };
            handling.withdraw_if_late(now);
            let may_overrun = !*is_known_late && (self.due.is_none() || handling.is_stopping());
            if may_overrun && handling.deadline().is_some_and(|deadline| now >= deadline + lease) {
                *is_known_late = true;
                endings.push((dispatch, Outcome::Overran(Overran {})));
                handling.stop(STOPPED, "it had timed out");
            }
        }
    }

    /// Jobs that this worker cannot begin are better left to others.
    fn match_slots_to_threads(&mut self, now: Instant) {
        let is_starving =
            |accepted: &Accepted| now >= accepted.arrived + STARVED_AFTER && !accepted.handling.has_begun();
        // Those that were withdrawn stay in `starts` until the program has a thread again.
        let is_starved =
            self.unfinished.values().any(is_starving) || (self.phase == Phase::Starved && !self.starts.is_empty());
        let (phase, slots) = match (self.phase, is_starved) {
            (Phase::Serving, true) => (Phase::Starved, 0),
            (Phase::Starved, false) => (Phase::Serving, self.slots),
            _ => return,
        };
        self.phase = phase;
        self.line.send(self.desk.ask_for(slots));
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.unfinished.values().for_each(|accepted| accepted.handling.stop(STOPPED, STOPPING));
    }
}
