//! The task behind a connection: it opens and reads streams, as the [`Planner`] directs.

use std::{future::pending, pin::Pin, sync::Arc, time::Duration};

use gavel_proto::{Code, Hello, PROTOCOL_VERSION, Problem, Replies, reply};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;
use tonic::Streaming;

use super::{
    Options, StreamEvent, Tap,
    multiplexer::{Multiplexer, moving},
    planner::{Action, Need, Planner},
    stream::{Greeted, connect},
};

/// How long a stream that was left for its silence is still read.
const LINGER: Duration = Duration::from_secs(30);

type Attempt = Pin<Box<dyn Future<Output = Result<Greeted, Problem>> + Send>>;

pub(super) struct Driver {
    options: Options,
    pub(super) multiplexer: Arc<Multiplexer>,
    planner: Planner,
    replies: Option<Streaming<Replies>>,
    attempt: Option<Attempt>,
    lingering: Option<AbortOnDropHandle<()>>,
}

impl Driver {
    pub(super) fn new(options: Options) -> Result<Self, Problem> {
        let parse = |address: &String| Ok(options.endpoint(address)?.address().to_owned());
        let given = options.endpoints.iter().map(parse).collect::<Result<Vec<_>, Problem>>()?;
        if given.is_empty() {
            return Err(Problem::new(Code::Invalid, "no endpoints were given; name at least one gateway or replica"));
        }
        let planner = Planner::new(given, !options.fixed_endpoints, options.keepalive_timeout, fastrand::u64(..));
        let multiplexer = Arc::new(Multiplexer::new(&planner));
        Ok(Self { options, multiplexer, planner, replies: None, attempt: None, lingering: None })
    }

    pub(super) async fn run(mut self) {
        let started = Instant::now();
        let mut timer = std::pin::pin!(sleep_until(started));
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
            self.lose_stream(moving());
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
        self.options.stream_tap.iter().for_each(|tap| tap(event));
    }

    fn lose_stream(&mut self, why: Problem) {
        tracing::debug!(%why, "lost the stream");
        self.planner.lose_stream(why);
        self.replies = None;
        self.multiplexer.replace_stream(None, self.planner.problem());
    }

    fn perform(&mut self, action: Action) {
        match action {
            Action::Ping => self.multiplexer.send(0, None),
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
        if self.multiplexer.need() != Need::Deliveries {
            return;
        }
        let multiplexer = self.multiplexer.clone();
        let tap = self.options.tap.clone();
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
    tap.iter().for_each(|tap| frame.items.iter().for_each(&**tap));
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
