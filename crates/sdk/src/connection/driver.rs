//! The task behind a connection: it opens and reads streams, as the [`Planner`] directs.

use std::{
    error::Error,
    future::pending,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use gavel_proto::{Code, Hello, PROTOCOL_VERSION, Problem, Replies, Request, Requests, limits, reply, request};
use prost::Message;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep_until, timeout},
};
use tokio_util::task::AbortOnDropHandle;
use tonic::{Status, Streaming};

use super::{
    Endpoint, Options, StreamEvent, Tap,
    multiplexer::{MAX_CALLS, Multiplexer},
    planner::{Action, Planner},
};

/// How long a stream that was left for its silence is still read.
const LINGER: Duration = Duration::from_secs(30);

/// A stream, with its first frame.
type Greeted = (mpsc::Sender<Request>, Streaming<Replies>, Replies);
type Attempt = Pin<Box<dyn Future<Output = Result<Greeted, Problem>> + Send>>;

pub(super) struct Driver {
    options: Options,
    multiplexer: Arc<Multiplexer>,
    planner: Planner,
    replies: Option<Streaming<Replies>>,
    attempt: Option<Attempt>,
    lingering: Option<AbortOnDropHandle<()>>,
}

impl Driver {
    pub(super) fn new(options: Options, multiplexer: Arc<Multiplexer>) -> Result<Self, Problem> {
        let parse = |address: &String| Ok(options.endpoint(address)?.address().to_owned());
        let given = options.endpoints.iter().map(parse).collect::<Result<Vec<_>, Problem>>()?;
        if given.is_empty() {
            return Err(Problem::new(Code::Invalid, "no endpoints were given; name at least one gateway or replica"));
        }
        let planner = Planner::new(given, !options.fixed_endpoints, options.keepalive_timeout, fastrand::u64(..));
        multiplexer.endpoints.send_replace(planner.addresses());
        Ok(Self { options, multiplexer, planner, replies: None, attempt: None, lingering: None })
    }

    pub(super) async fn run(mut self) {
        let started = Instant::now();
        let mut timer = pin!(sleep_until(started));
        loop {
            let event = tokio::select! {
                biased;
                frame = next_frame(&mut self.replies) => Event::Frame(frame),
                outcome = outcome(&mut self.attempt) => Event::Attempt(outcome),
                () = self.multiplexer.changed.notified() => Event::Changed,
                () = &mut timer => Event::Timer,
            };
            self.planner.advance(started.elapsed(), self.multiplexer.need());
            self.take(event);
            let need = self.multiplexer.need();
            self.planner.advance(started.elapsed(), need);
            while let Some(action) = self.planner.poll() {
                self.perform(action);
            }
            self.multiplexer.publish(self.planner.problem(), self.planner.is_relaxed(), need);

            // Each frame puts the next ping off. A timer that fires early costs less than setting it again each time.
            let wake_at = started + self.planner.wake_at().unwrap_or(started.elapsed() + LINGER);
            if wake_at < timer.deadline() || timer.is_elapsed() {
                timer.as_mut().reset(wake_at);
            }
        }
    }

    fn take(&mut self, event: Event) {
        match event {
            Event::Frame(Ok(frame)) => self.take_frame(frame),
            Event::Frame(Err(why)) => self.lose_stream(why),
            Event::Attempt(Ok(greeted)) => self.take_greeting(greeted),
            Event::Attempt(Err(why)) => self.planner.fail_attempt(why),
            Event::Changed => self.planner.note_call(),
            Event::Timer => {}
        }
        if self.replies.is_some() && self.multiplexer.is_given_up() {
            self.lose_stream(Problem::new(Code::NoQuorum, "the connection is moving to another gateway; try again"));
        }
    }

    fn take_frame(&mut self, frame: Replies) {
        observe(&self.options.tap, &frame);
        self.planner.hear(&frame);
        for body in frame.items.iter().filter(|reply| reply.id == 0).flat_map(|reply| &reply.body) {
            if let reply::Body::Welcome(welcome) = body {
                self.options.cluster.get_or_insert_with(|| welcome.cluster.clone());
            }
            self.multiplexer.endpoints.send_replace(self.planner.addresses());
        }
        self.multiplexer.route(frame.items);
    }

    fn take_greeting(&mut self, (requests, replies, frame): Greeted) {
        let was_silent = self.planner.is_silent();
        if !self.planner.take_greeting(&frame) {
            return;
        }
        self.report(StreamEvent::Adopted);
        if let Some(old) = self.replies.replace(replies).filter(|_| was_silent) {
            self.keep_reading(old);
        }
        self.multiplexer.replace_stream(Some(requests), self.planner.problem());
        self.take_frame(frame);
    }

    fn report(&self, event: StreamEvent) {
        if let Some(tap) = &self.options.stream_tap {
            tap(event);
        }
    }

    fn lose_stream(&mut self, why: Problem) {
        tracing::debug!(%why, "lost the stream");
        self.planner.lose_stream(why);
        self.replies = None;
        self.multiplexer.replace_stream(None, self.planner.problem());
    }

    fn perform(&mut self, action: Action) {
        match action {
            Action::Ping => self.multiplexer.ping(),
            Action::CancelAttempt => self.attempt = None,
            Action::Connect(address) => {
                self.report(StreamEvent::Attempted);
                let hello = Hello {
                    protocol_version: PROTOCOL_VERSION,
                    cluster: self.options.cluster.clone().unwrap_or_default(),
                    leader_only: self.options.leader_only,
                };
                self.attempt = Some(Box::pin(connect(self.options.endpoint(&address), hello)));
            }
            Action::GiveUp => {
                self.replies.take().into_iter().for_each(|old| self.keep_reading(old));
                self.multiplexer.replace_stream(None, self.planner.problem());
            }
        }
    }

    /// A silent gateway may only have been paused, and what it sends is committed work. If its replica has been
    /// deposed meanwhile, the participant's fence rejects that, and counts it.
    fn keep_reading(&mut self, mut replies: Streaming<Replies>) {
        if !self.multiplexer.has_participants() {
            return;
        }
        let (multiplexer, tap) = (self.multiplexer.clone(), self.options.tap.clone());
        let read = async move {
            while let Ok(Some(frame)) = replies.message().await {
                observe(&tap, &frame);
                multiplexer.route_late(frame.items);
            }
        };
        self.lingering = Some(AbortOnDropHandle::new(tokio::spawn(async { _ = timeout(LINGER, read).await })));
    }
}

enum Event {
    Frame(Result<Replies, Problem>),
    Attempt(Result<Greeted, Problem>),
    Changed,
    Timer,
}

fn observe(tap: &Option<Tap>, frame: &Replies) {
    if let Some(tap) = tap {
        frame.items.iter().for_each(|reply| tap(reply));
    }
}

async fn next_frame(replies: &mut Option<Streaming<Replies>>) -> Result<Replies, Problem> {
    let Some(replies) = replies else { return pending().await };
    replies.message().await?.ok_or_else(|| Problem::new(Code::NoQuorum, "the gateway closed the stream"))
}

async fn outcome(attempt: &mut Option<Attempt>) -> Result<Greeted, Problem> {
    let Some(running) = attempt else { return pending().await };
    let outcome = running.await;
    *attempt = None;
    outcome
}

async fn connect(endpoint: Result<Endpoint, Problem>, hello: Hello) -> Result<Greeted, Problem> {
    let endpoint = endpoint?;
    let unreachable = |error: &dyn Error| {
        let root_cause = std::iter::successors(Some(error), |&error| error.source()).last().unwrap_or(error);
        let detail = format!("cannot reach {}: {root_cause}; check that it is running", endpoint.address());
        Problem::new(Code::NoQuorum, detail)
    };
    let refused = |status: Status| match status.code() {
        tonic::Code::Unauthenticated => Problem::new(Code::Unauthenticated, status.message()),
        _ => unreachable(&status),
    };

    let client = endpoint.connect().await.map_err(|error| unreachable(&error))?;
    let (requests, queued) = mpsc::channel(2 * MAX_CALLS);
    requests.try_send(Request { id: 0, body: Some(request::Body::Hello(hello)) }).expect("the channel is new");
    let mut client = client.max_decoding_message_size(2 * limits::FRAME_BYTES);
    let mut replies = client.exchange(Frames { queued, owes_ping: false }).await.map_err(refused)?.into_inner();
    let first = replies.message().await.map_err(refused)?;
    Ok((requests, replies, first.ok_or_else(|| refused(Status::unavailable("it closed the stream")))?))
}

/// Sends whatever has queued up as one frame, so batches grow with the load and cost nothing without it.
/// A request with no body stands for a ping, which is a frame of its own.
struct Frames {
    queued: mpsc::Receiver<Request>,
    owes_ping: bool,
}

impl tokio_stream::Stream for Frames {
    type Item = Requests;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Requests>> {
        if std::mem::take(&mut self.owes_ping) {
            return Poll::Ready(Some(Requests::default()));
        }
        let mut next = ready!(self.queued.poll_recv(cx));
        if next.is_none() {
            return Poll::Ready(None);
        }

        let mut items = Vec::new();
        let mut bytes = 0;
        while let Some(request) = next.take() {
            if request.body.is_none() {
                self.owes_ping = !items.is_empty();
                break;
            }
            bytes += request.encoded_len();
            items.push(request);
            if bytes < limits::FRAME_TARGET_BYTES && items.len() < limits::FRAME_ITEMS {
                next = self.queued.try_recv().ok();
            }
        }
        Poll::Ready(Some(Requests { items }))
    }
}
