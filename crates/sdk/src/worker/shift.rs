//! A running worker: its handlers, its heartbeat and its orderly end.

use std::{
    pin::{Pin, pin},
    time::Duration,
};

use bytes::Bytes;
use foldhash::HashMap;
use gavel_proto::{WorkerReport, reply, request, worker_report::ending::Outcome};
use tokio::{
    task::{self, AbortHandle, JoinError, JoinSet},
    time::{Instant, Sleep, sleep_until, timeout},
};

use super::{
    Attempt, Desk, Failure, Orders, Worker,
    ending::{Running, outcome},
};
use crate::{
    connection::Line,
    participant::{Claimant, Event, Stopped},
};

/// How long an idle worker that is shutting down waits for a cluster that does not answer.
const FAREWELL_WAIT: Duration = Duration::from_secs(2);
const STOPPING: &str = "the worker was stopping";

type Finished = Result<(task::Id, Outcome), JoinError>;

pub(super) struct Shift<H> {
    line: Line,
    desk: Desk,
    handler: H,
    grace: Duration,
    /// The grace is over, and no handler may run.
    is_handing_back: bool,
    tasks: JoinSet<Outcome>,
    dispatch_of: HashMap<task::Id, u64>,
    task_of: HashMap<u64, AbortHandle>,
    last_report: Instant,
    /// Putting a timer off is much cheaper than setting a new one.
    heartbeat: Pin<Box<Sleep>>,
}

impl<H, F> Shift<H>
where
    H: Fn(Attempt) -> F,
    F: Future<Output = Result<Bytes, Failure>> + Send + 'static,
{
    pub(super) fn new(Worker { line, name, queues, slots, grace }: Worker, handler: H) -> Self {
        Self {
            line,
            desk: Desk::of(Claimant::starting_now(&name), queues, slots),
            handler,
            grace,
            is_handing_back: false,
            tasks: JoinSet::new(),
            dispatch_of: HashMap::default(),
            task_of: HashMap::default(),
            last_report: Instant::now(),
            heartbeat: Box::pin(sleep_until(Instant::now())),
        }
    }

    pub(super) async fn run(mut self, shutdown: impl Future<Output = ()>) -> Result<(), Stopped> {
        let mut shutdown = pin!(shutdown);
        loop {
            tokio::select! {
                () = &mut shutdown => break,
                stepped = self.step() => stepped?,
            }
        }
        self.line.send(self.desk.wind_down());
        if let Ok(drained) = timeout(self.grace, self.drain()).await {
            return drained;
        }
        self.is_handing_back = true;
        self.tasks.abort_all();
        timeout(FAREWELL_WAIT, self.drain()).await.unwrap_or(Ok(()))
    }

    /// Waits until every job has been reported, and closes the session.
    async fn drain(&mut self) -> Result<(), Stopped> {
        let mut last_busy = Instant::now();
        loop {
            if !(self.desk.is_clear() && self.tasks.is_empty()) {
                last_busy = Instant::now();
            } else if self.desk.is_open() {
                self.say_goodbye().await;
                return Ok(());
            } else if last_busy.elapsed() > FAREWELL_WAIT {
                return Ok(());
            }
            self.step().await?;
        }
    }

    /// If the goodbye is lost, the lease ends the session instead.
    async fn say_goodbye(&mut self) {
        self.line.send(request::Body::WorkerReport(WorkerReport { endings: Vec::new(), goodbye: true }));
        let is_farewell = |event| matches!(event, Event::Message(reply::Body::SessionRefused(_)));
        let _ = timeout(FAREWELL_WAIT, async { while !is_farewell(self.line.events.next().await) {} }).await;
    }

    /// Waits for one thing to happen, and deals with it. Nothing is lost if the future is dropped.
    async fn step(&mut self) -> Result<(), Stopped> {
        self.heartbeat.as_mut().reset(self.last_report + self.desk.heartbeat_every());
        tokio::select! {
            event = self.line.events.next() => {
                let orders = self.desk.take_event(event)?;
                self.obey(orders);
            }
            Some(first) = self.tasks.join_next_with_id() => self.report(Some(first)),
            () = &mut self.heartbeat => self.report(None),
        }
        Ok(())
    }

    fn obey(&mut self, Orders { stop, start, epoch, send }: Orders) {
        for task in stop.iter().filter_map(|dispatch| self.task_of.remove(dispatch)) {
            self.dispatch_of.remove(&task.id());
            task.abort();
        }
        for dispatch in start {
            if self.is_handing_back {
                let ended = (dispatch.number, outcome(Failure::not_started(STOPPING)));
                self.desk.report([ended]).into_iter().for_each(|message| self.line.send(message));
                continue;
            }
            let attempt = Attempt {
                key: dispatch.job_key,
                queue: dispatch.queue,
                payload: dispatch.payload,
                number: dispatch.attempt,
                token: dispatch.token,
                epoch,
                traceparent: dispatch.traceparent,
            };
            let time_left = (dispatch.end_within_ms > 0).then(|| Duration::from_millis(dispatch.end_within_ms));
            let deadline = time_left.and_then(|left| Instant::now().checked_add(left));
            let handling = Running::new(&attempt).conclude((self.handler)(attempt));
            let task = self.tasks.spawn(super::DEADLINE.scope(deadline, handling));
            self.dispatch_of.insert(task.id(), dispatch.number);
            // A handler that settled its job by a transaction can outlive its session, whose numbers are then reused.
            if let Some(survivor) = self.task_of.insert(dispatch.number, task) {
                self.dispatch_of.remove(&survivor.id());
            }
        }
        send.into_iter().for_each(|message| self.line.send(message));
    }

    /// Reports every handler that has finished, or else sends a heartbeat.
    fn report(&mut self, first: Option<Finished>) {
        let finished = first.into_iter().chain(std::iter::from_fn(|| self.tasks.try_join_next_with_id()));
        let ended = finished.filter_map(|finished| {
            let (task, outcome) = finished.unwrap_or_else(|error| {
                (error.id(), outcome(if error.is_cancelled() { Failure::handed_back(STOPPING) } else { error.into() }))
            });
            let dispatch = self.dispatch_of.remove(&task)?;
            self.task_of.remove(&dispatch);
            Some((dispatch, outcome))
        });
        self.desk.report(ended).into_iter().for_each(|message| self.line.send(message));
        self.last_report = Instant::now();
    }
}
