//! A running worker: its handlers, its heartbeat and its orderly end.

use std::{pin::pin, time::Duration};

use bytes::Bytes;
use foldhash::HashMap;
use gavel_proto::{
    Assignments, OpenWorker, WorkerReport, limits, reply, request,
    worker_report::{Ending, ending::Outcome},
};
use tokio::{
    task::{self, AbortHandle, JoinError, JoinSet},
    time::{Instant, sleep_until, timeout},
};

use super::{Attempt, Desk, Failure, Worker};
use crate::{
    connection::Event,
    participant::{Claimant, Rejection, Stopped, new_incarnation},
};

const HEARTBEATS_PER_LEASE: u32 = 5;
/// How long an idle worker that is shutting down waits for a cluster that does not answer.
const FAREWELL_WAIT: Duration = Duration::from_secs(2);

type Finished = Result<(task::Id, Result<Bytes, Failure>), JoinError>;

pub(super) struct Shift {
    worker: Worker,
    claimant: Claimant,
    desk: Desk,
    handlers: JoinSet<Result<Bytes, Failure>>,
    dispatch_of: HashMap<task::Id, u64>,
    handler_of: HashMap<u64, AbortHandle>,
    /// Whether the latest claim has been granted.
    open: bool,
    heartbeat_every: Duration,
    last_report: Instant,
}

impl Shift {
    pub(super) fn new(worker: Worker) -> Self {
        Self {
            claimant: Claimant::new(&worker.name, new_incarnation()),
            worker,
            desk: Desk::default(),
            handlers: JoinSet::new(),
            dispatch_of: HashMap::default(),
            handler_of: HashMap::default(),
            open: false,
            heartbeat_every: Duration::from_secs(1),
            last_report: Instant::now(),
        }
    }

    pub(super) async fn run<F>(
        mut self,
        shutdown: impl Future<Output = ()>,
        handler: impl Fn(Attempt) -> F,
    ) -> Result<(), Stopped>
    where
        F: Future<Output = Result<Bytes, Failure>> + Send + 'static,
    {
        let mut shutdown = pin!(shutdown);
        loop {
            tokio::select! {
                () = &mut shutdown => break,
                stepped = self.step(&handler) => stepped?,
            }
        }
        self.worker.slots = 0;
        self.claim();
        let mut last_busy = Instant::now();
        while !(self.open && self.desk.is_clear() && self.handlers.is_empty()) {
            if self.handlers.is_empty() && self.desk.is_clear() && last_busy.elapsed() > FAREWELL_WAIT {
                return Ok(());
            }
            if !self.desk.is_clear() {
                last_busy = Instant::now();
            }
            self.step(&handler).await?;
        }
        self.worker.line.send(request::Body::WorkerReport(WorkerReport { endings: Vec::new(), goodbye: true }));
        let confirmed = async {
            while !matches!(self.worker.line.events.recv().await, Some(Event::Message(reply::Body::SessionRefused(_))))
            {
            }
        };
        // If the goodbye is lost, the lease ends the session instead.
        let _ = timeout(FAREWELL_WAIT, confirmed).await;
        Ok(())
    }

    /// Waits for one thing to happen, and deals with it. Nothing is lost if the future is dropped.
    async fn step<F>(&mut self, handler: &impl Fn(Attempt) -> F) -> Result<(), Stopped>
    where
        F: Future<Output = Result<Bytes, Failure>> + Send + 'static,
    {
        tokio::select! {
            Some(event) = self.worker.line.events.recv() => self.on_event(event, handler)?,
            Some(first) = self.handlers.join_next_with_id() => {
                let mut endings = Vec::from_iter(self.on_finished(first));
                while let Some(next) = self.handlers.try_join_next_with_id() {
                    endings.extend(self.on_finished(next));
                }
                self.report(endings);
            }
            () = sleep_until(self.last_report + self.heartbeat_every) => self.report(Vec::new()),
        }
        Ok(())
    }

    fn on_event<F>(&mut self, event: Event, handler: &impl Fn(Attempt) -> F) -> Result<(), Stopped>
    where
        F: Future<Output = Result<Bytes, Failure>> + Send + 'static,
    {
        match event {
            Event::Connected => self.claim(),
            Event::Refused(problem) | Event::Message(reply::Body::Problem(problem)) => return Err(problem.into()),
            Event::Message(reply::Body::SessionOpened(opened)) => {
                let ended = self.desk.open_session(&opened)?;
                self.stop(ended);
                self.claimant.opened(&opened);
                self.open = true;
                self.heartbeat_every = Duration::from_millis(opened.lease_ms) / HEARTBEATS_PER_LEASE;
                self.report(self.desk.unsettled().collect());
            }
            Event::Message(reply::Body::SessionRefused(refused)) => {
                if self.claimant.refused(refused)? {
                    let abandoned = self.desk.close_session();
                    if !abandoned.is_empty() {
                        tracing::warn!(worker = self.worker.name, jobs = abandoned.len(), "the lease ran out");
                    }
                    self.stop(abandoned);
                    self.claim();
                }
            }
            Event::Message(reply::Body::Assignments(assignments)) => self.on_assignments(assignments, handler),
            Event::Message(_) => {}
        }
        Ok(())
    }

    fn on_assignments<F>(&mut self, assignments: Assignments, handler: &impl Fn(Attempt) -> F)
    where
        F: Future<Output = Result<Bytes, Failure>> + Send + 'static,
    {
        let epoch = assignments.epoch;
        let orders = match self.desk.receive(assignments) {
            Ok(orders) => orders,
            Err(Rejection::Gap) => return self.claim(),
            Err(rejection) => return tracing::debug!(worker = self.worker.name, epoch, ?rejection, "message rejected"),
        };
        self.stop(orders.stop);
        for dispatch in orders.start {
            let task = self.handlers.spawn(handler(Attempt {
                key: dispatch.job_key,
                queue: dispatch.queue,
                payload: dispatch.payload,
                number: dispatch.attempt,
                token: dispatch.token,
                epoch,
            }));
            self.dispatch_of.insert(task.id(), dispatch.number);
            // A handler that settled its job by a transaction can outlive its session, whose numbers are then reused.
            if let Some(survivor) = self.handler_of.insert(dispatch.number, task) {
                self.dispatch_of.remove(&survivor.id());
            }
        }
    }

    fn stop(&mut self, dispatches: Vec<u64>) {
        for task in dispatches.iter().filter_map(|dispatch| self.handler_of.remove(dispatch)) {
            self.dispatch_of.remove(&task.id());
            task.abort();
        }
    }

    fn on_finished(&mut self, finished: Finished) -> Option<Ending> {
        let (task, result) = finished.unwrap_or_else(|error| (error.id(), Err(error.into())));
        let dispatch = self.dispatch_of.remove(&task)?;
        self.handler_of.remove(&dispatch);
        self.desk.finish(dispatch, outcome(result))
    }

    fn claim(&mut self) {
        self.open = false;
        let Worker { line, queues, slots, .. } = &self.worker;
        let claim = Some(self.claimant.claim());
        line.send(request::Body::OpenWorker(OpenWorker { claim, queues: queues.clone(), slots: *slots }));
    }

    fn report(&mut self, mut endings: Vec<Ending>) {
        const MOST_ENDINGS: usize = limits::FRAME_BYTES / limits::RESULT_BYTES / 2;
        self.last_report = Instant::now();
        loop {
            let some = endings.drain(..endings.len().min(MOST_ENDINGS)).collect();
            self.worker.line.send(request::Body::WorkerReport(WorkerReport { endings: some, goodbye: false }));
            if endings.is_empty() {
                break;
            }
        }
    }
}

fn outcome(result: Result<Bytes, Failure>) -> Outcome {
    match result {
        Ok(result) if result.len() <= limits::RESULT_BYTES => Outcome::Result(result),
        Ok(result) => Outcome::PermanentError(format!(
            "the job ran, but its result has {} bytes and the limit is {}; return less",
            result.len(),
            limits::RESULT_BYTES
        )),
        Err(Failure { mut message, permanent }) => {
            message.truncate(message.floor_char_boundary(limits::DETAIL_BYTES));
            if permanent { Outcome::PermanentError(message) } else { Outcome::Error(message) }
        }
    }
}
