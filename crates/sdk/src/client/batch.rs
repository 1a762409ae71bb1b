//! Any number of independent calls, with one mailbox and one timer among them. A lone call is a batch of one.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap, VecDeque},
    future::poll_fn,
    mem,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use gavel_proto::{Code, Problem, Transaction, TransactionState, reply};
use slab::Slab;
use tokio::time::{Instant, Sleep, sleep_until};
use tokio_stream::Stream;

use super::{
    Answer, Call, CallRequest, Client, Error,
    job_wait::Wait,
    retries::{Next, Retries, after},
};
use crate::{
    connection::{Caller, Mailbox, Response},
    worker::CompletingCall,
};

/// Enough to keep a cluster busy, and too few for a gateway to take one batch for an overload.
const DEFAULT_WINDOW: usize = 4096;
/// A large call takes a place in the window for each so many of its bytes.
const BYTES_PER_PLACE: usize = 1024;
/// Bounds the calls that hold no place too, so that a default batch stays within what a connection carries.
const OPEN_CALLS_PER_PLACE: usize = 16;
/// How many reads wait for workers at once, which is within what a replica lets wait. The rest take their turns.
const READS_PER_PLACE: usize = 12;
/// Among more calls than this, those that find the retry budget empty wait in line. If each kept asking for itself, a
/// large backlog would take all of the process's time.
const PARKING_FROM_CALLS: usize = 256;
/// How often the first in line asks, if nothing else happens.
const PARKED_ASK_EVERY: Duration = Duration::from_millis(100);

type Readiness = Pin<Box<dyn Future<Output = Result<(), Problem>> + Send + Sync>>;

/// Many calls at once, for much less than a task for each would cost. They are independent: each has its own key,
/// retries and result, as if it had been made alone. For all or nothing, use one transaction.
///
/// Results come as they are ready, each with the tag that its call was pushed with. More calls may be pushed at any time.
///
/// ```no_run
/// # use gavel_sdk::{Client, JobSpec};
/// # async fn send(client: Client) {
/// let mut batch = client.batch();
/// for order in 1..=10_000 {
///     batch.push(order, JobSpec::new("invoices", order.to_string()).key(format!("invoice-{order}")));
/// }
/// while let Some((order, result)) = batch.next().await {
///     if let Err(error) = result {
///         eprintln!("order {order}: {error}");
///     }
/// }
/// # }
/// ```
///
/// Calls are retried, and leave the queue, only while the batch is polled. If it is dropped, those that have been sent
/// may still take effect.
#[must_use = "calls are retried, and leave the queue, only while the batch is polled"]
pub struct Batch<T> {
    client: Client,
    until: Option<Instant>,
    ends_with_attempts: bool,
    window: usize,
    places_taken: usize,
    /// Those of them whose calls will go on to wait for workers.
    places_of_waits: usize,
    queued: VecDeque<Queued<T>>,
    /// How many of the `calls` are reads that wait for a worker, and those that have yet to be.
    open_reads: usize,
    queued_reads: BTreeMap<(Instant, u64), Queued<T>>,
    calls: Slab<Started<T>>,
    last_serial: u64,
    finished: VecDeque<(T, Result<reply::Body, Error>)>,

    mailbox: Arc<Mailbox<Response>>,
    /// Changes places with the mailbox's queue, so that neither is allocated again.
    spare: VecDeque<Response>,
    /// The slots of the calls that wait for a gateway, by serial, and that wait.
    unsent: BTreeMap<u64, usize>,
    readiness: Option<Readiness>,
    /// Each call's `due` and slot, among others that are out of date. The timer is set for no later than the first.
    alarms: BinaryHeap<Reverse<(Instant, usize)>>,
    timer: Option<Pin<Box<Sleep>>>,
    /// The slots and serials of the calls that wait for the budget, among some that have ended, and when it is next asked.
    parked: VecDeque<(usize, u64)>,
    ask_at: Option<Instant>,
}

/// A call that waits for room in the window.
struct Queued<T> {
    tag: T,
    request: CallRequest,
    completes: Option<CompletingCall>,
    wait: Wait,
    places: usize,
    deadline: Instant,
}

struct Started<T> {
    tag: T,
    request: CallRequest,
    completes: Option<CompletingCall>,
    wait: Wait,
    /// Those that it holds in the window.
    places: usize,
    serial: u64,
    retries: Retries,
    stage: Stage,
    /// When the stage ends, unless something happens first.
    due: Instant,
}

enum Stage {
    /// It waits for a gateway that serves.
    Unsent,
    Sent,
    BackingOff(Box<Problem>),
    Parked(Box<Problem>),
}

impl<T> Started<T> {
    /// Why a transaction that completes a job must be sent again after this answer. It may get a new key for that.
    fn reason_to_resend(&mut self, answer: &Transaction, now: Instant) -> Option<Problem> {
        let completing = self.completes.as_ref().filter(|call| self.retries.may_ask_again(now) && !call.is_orphan())?;
        match answer.state() {
            TransactionState::Pending if completing.waits_for_decision => Some(unknown("it has not been decided yet")),
            TransactionState::Aborted if answer.retryable && self.request.renew_key() => {
                self.retries.forget_doubt();
                let why = answer.reason().unwrap_or_default();
                Some(Problem::new(Code::Conflict, format!("it was aborted under the key {}: {why}", answer.key)))
            }
            _ => None,
        }
    }
}

impl<T> Batch<T> {
    pub(super) fn new(client: Client) -> Self {
        Self {
            client,
            until: None,
            ends_with_attempts: false,
            window: DEFAULT_WINDOW,
            places_taken: 0,
            places_of_waits: 0,
            queued: VecDeque::new(),
            open_reads: 0,
            queued_reads: BTreeMap::new(),
            calls: Slab::with_capacity(1),
            last_serial: 0,
            finished: VecDeque::new(),
            mailbox: Arc::default(),
            spare: VecDeque::new(),
            unsent: BTreeMap::new(),
            readiness: None,
            alarms: BinaryHeap::new(),
            timer: None,
            parked: VecDeque::new(),
            ask_at: None,
        }
    }

    /// How many calls may be unanswered before the rest queue. The default is 4,096.
    ///
    /// A large call counts once for each KiB. One that has had to back off does not count, but no more than 16 times as
    /// many are open. A job that is saved and waits for a worker does not count either, and 12 times as many are watched.
    pub fn window(mut self, calls: usize) -> Self {
        self.window = calls.max(1);
        self
    }

    /// Ends every call by then, if that is before its own deadline.
    pub fn until(mut self, deadline: Instant) -> Self {
        self.until = Some(deadline);
        self
    }

    /// For a program that a worker ends with its attempt. A transaction that completes a job then has no deadline, as in
    /// the worker's own process.
    #[doc(hidden)]
    pub fn ending_with_attempts(mut self) -> Self {
        self.ends_with_attempts = true;
        self
    }

    /// The end of its attempt bounds a call that completes one.
    fn has_no_deadline(&self, completes: &CompletingCall) -> bool {
        completes.is_local || self.ends_with_attempts
    }

    /// Adds a call. The client's deadline for it counts from now, even if it has to queue.
    pub fn push(&mut self, tag: T, call: impl Into<Call>) {
        self.push_at(tag, call.into(), Instant::now());
    }

    /// To bound memory, push from a long input only while this holds. Another call would then be sent at once, unless
    /// calls that wait for workers fill the window. Those are left out here, since they make room without a result.
    pub fn has_room(&self) -> bool {
        let open_calls = self.calls.len() + self.queued_reads.len() + self.queued.len();
        self.has_room_beside(self.places_taken - self.places_of_waits, open_calls)
    }

    /// Whether any call waits for room in the window.
    pub fn has_queued_calls(&self) -> bool {
        !self.queued.is_empty()
    }

    fn has_room_beside(&self, places: usize, open_calls: usize) -> bool {
        places < self.window && open_calls < self.window.saturating_mul(OPEN_CALLS_PER_PLACE)
    }

    /// Jobs that wait for workers keep no other from being saved.
    fn may_start(&self) -> bool {
        self.has_room_beside(self.places_taken, self.calls.len() - self.open_reads)
    }

    fn free_places(&mut self, slot: usize) {
        let call = &mut self.calls[slot];
        let places = mem::take(&mut call.places);
        self.places_taken -= places;
        self.places_of_waits -= if matches!(call.wait, Wait::None) { 0 } else { places };
    }

    /// How many results are still to come.
    pub fn len(&self) -> usize {
        self.queued.len() + self.queued_reads.len() + self.calls.len() + self.finished.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The next result, or `None` if the batch is empty. Nothing is lost if the future is dropped.
    pub async fn next(&mut self) -> Option<(T, Result<Answer, Error>)> {
        poll_fn(|cx| Pin::new(&mut *self).poll_next(cx)).await
    }

    /// Another of the results that arrived with the last, if there is one.
    pub fn try_next(&mut self) -> Option<(T, Result<Answer, Error>)> {
        self.finished.pop_front().map(|(tag, result)| (tag, result.map(Answer::of)))
    }

    /// The next result as it came, for a call that is about neither a transaction nor a job.
    pub(super) async fn next_reply(&mut self) -> Option<Result<reply::Body, Error>> {
        poll_fn(|cx| self.poll_finished(cx)).await;
        self.finished.pop_front().map(|(_, result)| result)
    }

    /// Ready once there is a result, or no call is left.
    fn poll_finished(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        while self.finished.is_empty() && !self.calls.is_empty() {
            ready!(self.poll_events(cx));
        }
        assert!(self.queued.is_empty() || !self.calls.is_empty(), "calls queue only behind others");
        Poll::Ready(())
    }

    fn push_at(&mut self, tag: T, mut call: Call, now: Instant) {
        let wait = Wait::split_from(&mut call);
        self.push_call(tag, call, wait, now);
    }

    /// For a call that has the batch to itself, and so can do its waiting in its one request.
    pub(super) fn push_alone(&mut self, tag: T, call: Call) {
        self.push_call(tag, call, Wait::None, Instant::now());
    }

    pub(super) fn push_request(&mut self, tag: T, request: CallRequest) {
        self.admit(tag, request, None, Wait::None, Instant::now());
    }

    fn push_call(&mut self, tag: T, call: Call, wait: Wait, now: Instant) {
        let completes = match call.begin_completing() {
            Ok(completes) => completes,
            Err(error) => return self.report(tag, None, Err(error)),
        };
        match CallRequest::new(call) {
            Ok(request) => self.admit(tag, request, completes, wait, now),
            Err(error) => self.report(tag, completes, Err(error)),
        }
    }

    fn admit(&mut self, tag: T, request: CallRequest, completes: Option<CompletingCall>, wait: Wait, now: Instant) {
        let places = 1 + request.bytes() / BYTES_PER_PLACE;
        let is_unbounded = completes.as_ref().is_some_and(|call| self.has_no_deadline(call));
        let deadline = after(now, if is_unbounded { Duration::MAX } else { self.client.deadline });
        let call = Queued {
            tag,
            request,
            completes,
            wait,
            places,
            deadline: self.until.map_or(deadline, |until| until.min(deadline)),
        };
        if self.queued.is_empty() && self.may_start() {
            self.start(call, now);
        } else {
            self.queued.push_back(call);
        }
    }

    fn start_queued(&mut self, now: Instant) {
        while let Some(first) = self.queued_reads.first_entry() {
            if first.get().deadline <= now {
                let Queued { tag, wait, .. } = first.remove();
                self.report(tag, None, Ok(wait.conclude(Err(too_late())).expect("a read has a first answer")));
            } else if self.open_reads < self.window.saturating_mul(READS_PER_PLACE) {
                let read = first.remove();
                self.open_reads += 1;
                self.start(read, now);
            } else {
                break;
            }
        }
        while self.may_start()
            && let Some(call) = self.queued.pop_front()
        {
            if now < call.deadline {
                self.start(call, now);
                continue;
            }
            let problem = if self.client.connection.is_up() { too_late() } else { self.client.connection.trouble() };
            self.report(call.tag, call.completes, Err(Error { key: call.request.key().into(), problem }));
        }
    }

    fn start(&mut self, Queued { tag, request, completes, wait, places, deadline }: Queued<T>, now: Instant) {
        self.places_taken += places;
        self.places_of_waits += if matches!(wait, Wait::None) { 0 } else { places };
        self.last_serial += 1;
        let mut retries = Retries::new(&self.client, now, deadline);
        if completes
            .as_ref()
            .is_some_and(|call| self.has_no_deadline(call) || self.client.retry_for >= self.client.deadline)
        {
            retries.persist();
        }
        let call = Started {
            tag,
            request,
            completes,
            wait,
            places,
            serial: self.last_serial,
            retries,
            stage: Stage::Unsent,
            due: now,
        };
        let slot = self.calls.insert(call);
        self.begin_try(slot, now);
    }

    fn begin_try(&mut self, slot: usize, now: Instant) {
        if self.client.connection.is_up() {
            // Those have waited longer, and jobs start in the order in which they are saved.
            self.end_wait_for_gateway(Ok(()), now);
            return self.send(slot, now);
        }
        self.unsent.insert(self.calls[slot].serial, slot);
        self.enter(slot, Stage::Unsent, self.calls[slot].retries.give_up_at);
    }

    fn end_wait_for_gateway(&mut self, outcome: Result<(), Problem>, now: Instant) {
        self.readiness = None;
        for slot in mem::take(&mut self.unsent).into_values() {
            match &outcome {
                // Nobody has polled the batch in time.
                Ok(()) if now >= self.calls[slot].retries.deadline => self.take_problem(slot, too_late(), now),
                Ok(()) => self.send(slot, now),
                Err(problem) => self.take_problem(slot, problem.clone(), now),
            }
        }
    }

    fn send(&mut self, slot: usize, now: Instant) {
        let Started { request, retries, .. } = &mut self.calls[slot];
        retries.note_sent(now);
        request.set_wait_ms(retries.wait_ms(now).min(self.client.deadline.as_millis().try_into().unwrap_or(u64::MAX)));
        let deadline = retries.deadline;
        let caller = Caller { mailbox: self.mailbox.clone(), slot };
        // The connection's own notes of unanswered keys can be crowded out.
        let keeps_lineage = self.client.lineage.is_some() || (retries.is_in_doubt() && !request.is_read());
        request.lineage = self.client.lineage.unwrap_or(request.lineage);
        match self.client.connection.call(request, keeps_lineage, caller) {
            Ok(()) => self.enter(slot, Stage::Sent, deadline),
            Err(problem) => self.take_problem(slot, problem, now),
        }
    }

    fn enter(&mut self, slot: usize, stage: Stage, due: Instant) {
        let call = &mut self.calls[slot];
        call.stage = stage;
        call.due = due;
        // Sweeping only when most are out of date costs each call a constant time.
        if self.alarms.len() > 2 * self.calls.capacity() {
            self.alarms.clear();
            self.alarms.extend(self.calls.iter().map(|(slot, call)| Reverse((call.due, slot))));
        } else {
            self.alarms.push(Reverse((due, slot)));
        }
    }

    fn take_response(&mut self, Response { id, slot, reply }: Response, now: Instant) {
        // Its call may have run out of time while this was in the mailbox.
        let is_awaited = |call: &&mut Started<T>| matches!(call.stage, Stage::Sent) && call.request.id == id;
        let Some(call) = self.calls.get_mut(slot).filter(is_awaited) else { return };
        if let Some(reply::Body::Transaction(transaction)) = &reply
            && let Some(problem) = call.reason_to_resend(transaction, now)
        {
            return self.take_problem(slot, problem, now);
        }
        match reply {
            None => self.take_problem(slot, unknown("the gateway was lost before it answered"), now),
            Some(reply::Body::Problem(problem)) => self.take_problem(slot, problem, now),
            Some(reply) => {
                let answer = Some(reply).filter(|reply| call.request.is_answered_by(reply));
                let answer = answer.inspect(|_| self.client.retry_budget.record_success(call.retries.was_overloaded));
                self.finish(slot, answer.ok_or_else(|| unknown("the replica's answer was of the wrong kind")));
            }
        }
    }

    fn take_problem(&mut self, slot: usize, problem: Problem, now: Instant) {
        let call = &mut self.calls[slot];
        let was_sent = matches!(mem::replace(&mut call.stage, Stage::Unsent), Stage::Sent);
        if was_sent && problem.code() == Code::OutcomeUnknown {
            self.client.connection.abandon(&call.request);
        }
        if was_sent && (problem.code() == Code::OutcomeUnknown || call.request.waits_for_a_worker) {
            call.retries.note_interruption(&self.client, now);
        }
        let next = call.retries.after_problem(&problem, &self.client, now);
        let is_orphan = call.completes.as_ref().is_some_and(CompletingCall::is_orphan);
        self.follow(slot, if is_orphan { Next::Fail } else { next }, problem, now);
    }

    fn follow(&mut self, slot: usize, next: Next, problem: Problem, now: Instant) {
        let call = &mut self.calls[slot];
        match next {
            Next::Send => self.begin_try(slot, now),
            Next::BackOffUntil(due) => {
                // Or calls for one full queue, or one dead shard, would hold up all the others.
                self.free_places(slot);
                self.enter(slot, Stage::BackingOff(Box::new(problem)), due);
            }
            Next::Park => {
                let due = call.retries.give_up_at;
                self.parked.push_back((slot, call.serial));
                self.enter(slot, Stage::Parked(Box::new(problem)), due);
            }
            Next::Fail => {
                let verdict = call.retries.verdict(problem, call.request.is_read());
                self.finish(slot, Err(verdict));
            }
        }
    }

    fn end_stages(&mut self, now: Instant) {
        while let Some(&Reverse((_, slot))) = self.alarms.peek().filter(|Reverse((due, _))| *due <= now) {
            self.alarms.pop();
            let may_park = self.calls.len() > PARKING_FROM_CALLS;
            let Some(call) = self.calls.get_mut(slot).filter(|call| call.due <= now) else { continue };
            match &mut call.stage {
                Stage::Unsent => {
                    self.unsent.remove(&call.serial);
                    self.take_problem(slot, self.client.connection.trouble(), now);
                }
                Stage::Sent => self.take_problem(slot, unknown("the deadline passed with no answer"), now),
                Stage::BackingOff(problem) => {
                    let problem = mem::take(&mut **problem);
                    let next = call.retries.after_backoff(&problem, &self.client, may_park, now);
                    self.follow(slot, next, problem, now);
                }
                Stage::Parked(problem) => {
                    let problem = mem::take(&mut **problem);
                    self.follow(slot, Next::Fail, problem, now);
                }
            }
        }
    }

    fn send_parked(&mut self, now: Instant) {
        while let Some(&(slot, serial)) = self.parked.front() {
            if self.calls.get(slot).is_some_and(|call| call.serial == serial) {
                if !self.client.retry_budget.try_take(true) {
                    break;
                }
                self.begin_try(slot, now);
            }
            self.parked.pop_front();
        }
        self.ask_at = (!self.parked.is_empty()).then(|| now + PARKED_ASK_EVERY);
    }

    fn finish(&mut self, slot: usize, result: Result<reply::Body, Problem>) {
        self.free_places(slot);
        let Started { tag, request, completes, mut wait, serial, retries, .. } = self.calls.remove(slot);
        self.open_reads -= usize::from(wait.is_reading());
        if let Some(read) = result.as_ref().ok().and_then(|answer| wait.read_after(answer)) {
            let (request, deadline) = (CallRequest::new(read).expect("its key has been sent before"), retries.deadline);
            self.queued_reads.insert((deadline, serial), Queued { tag, request, completes, wait, places: 0, deadline });
            return;
        }
        let result = wait.conclude(result).map_err(|problem| Error { key: request.key().into(), problem });
        self.report(tag, completes, result);
    }

    fn report(&mut self, tag: T, completes: Option<CompletingCall>, result: Result<reply::Body, Error>) {
        match (completes, &result) {
            (Some(call), Ok(reply::Body::Transaction(transaction))) => call.note(Ok(transaction)),
            (Some(call), Err(error)) => call.note(Err(&error.problem)),
            _ => {}
        }
        self.finished.push_back((tag, result));
    }

    fn poll_gateway(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Problem>> {
        if self.unsent.is_empty() {
            return Poll::Pending;
        }
        let readiness = self.readiness.get_or_insert_with(|| {
            let connection = self.client.connection.clone();
            Box::pin(async move { connection.ready_for_calls().await })
        });
        readiness.as_mut().poll(cx)
    }

    fn poll_timer(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let &Reverse((due, _)) = self.alarms.peek().expect("each call has an alarm");
        let others = self.ask_at.into_iter().chain(self.queued_reads.keys().next().map(|&(deadline, _)| deadline));
        let due = others.fold(due, Instant::min);
        let timer = self.timer.get_or_insert_with(|| Box::pin(sleep_until(due)));
        // A timer that fires early costs less than setting it again for each call.
        if due < timer.deadline() || (timer.is_elapsed() && due > timer.deadline()) {
            timer.as_mut().reset(due);
        }
        timer.as_mut().poll(cx)
    }

    /// Deals with whatever has happened, if anything has.
    fn poll_events(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let mail = self.mailbox.poll_take(cx, |responses| mem::swap(responses, &mut self.spare));
        let gateway = self.poll_gateway(cx);
        // A batch that is busy reads the clock anyway, and so needs no timer.
        if mail.is_pending() && gateway.is_pending() {
            ready!(self.poll_timer(cx));
        }

        let now = Instant::now();
        if let Poll::Ready(outcome) = gateway {
            self.end_wait_for_gateway(outcome, now);
        }
        let mut responses = mem::take(&mut self.spare);
        responses.drain(..).for_each(|response| self.take_response(response, now));
        self.spare = responses;
        self.end_stages(now);
        self.send_parked(now);
        self.start_queued(now);
        if self.unsent.is_empty() {
            // The connection looks for a gateway for as long as anybody waits for one.
            self.readiness = None;
        }
        Poll::Ready(())
    }
}

impl<T, C: Into<Call>> Extend<(T, C)> for Batch<T> {
    /// Pushes each, with one deadline for all.
    fn extend<I: IntoIterator<Item = (T, C)>>(&mut self, calls: I) {
        let now = Instant::now();
        calls.into_iter().for_each(|(tag, call)| self.push_at(tag, call.into(), now));
    }
}

impl<T> Unpin for Batch<T> {}

impl<T> Stream for Batch<T> {
    type Item = (T, Result<Answer, Error>);

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.poll_finished(cx).map(|()| self.try_next())
    }
}

impl<T> Drop for Batch<T> {
    fn drop(&mut self) {
        for (_, Started { request, completes, stage, retries, .. }) in &self.calls {
            let is_sent = matches!(stage, Stage::Sent);
            if is_sent {
                self.client.connection.abandon(request);
            }
            if let Some(call) = completes.as_ref().filter(|_| is_sent || retries.is_in_doubt()) {
                call.note(Err(&Problem::new(Code::OutcomeUnknown, "it was dropped")));
            }
        }
    }
}

fn too_late() -> Problem {
    Problem::new(Code::Overloaded, "the deadline passed before this call's turn came; allow more time")
}

fn unknown(why: &str) -> Problem {
    Problem::new(Code::OutcomeUnknown, format!("{why}; try again with the same key"))
}
