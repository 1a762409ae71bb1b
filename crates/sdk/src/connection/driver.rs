//! The task behind a connection: it opens and reads streams, as the [`Planner`] directs.

use std::{
    convert::Infallible,
    future::poll_fn,
    pin::Pin,
    sync::{Arc, LazyLock, atomic::Ordering::Relaxed},
    task::Poll,
    time::Duration,
};

use gavel_proto::{Code, Hello, Moved, PROTOCOL_VERSION, Problem, Replies, reply, request};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::{sync::WaitForCancellationFutureOwned, task::AbortOnDropHandle};

use super::{
    Options, StreamEvent,
    multiplexer::{Multiplexer, moving},
    outbox::Outbox,
    planner::{Action, AttemptId, Dials, Need, Planner},
    stream::{Greeted, Incoming, connect},
};
use crate::session_thread;

/// How long a stream that was left for its silence is still read.
const LINGER: Duration = Duration::from_secs(30);
/// How long the calls on any other stream that was left may take to finish there.
const FINISH_CALLS_WITHIN: Duration = Duration::from_secs(1);

static DIALS: LazyLock<Dials> = LazyLock::new(Dials::default);

type Attempt = Pin<Box<dyn Future<Output = Result<Greeted, Problem>> + Send>>;

pub(super) struct Driver {
    options: Options,
    pub(super) multiplexer: Arc<Multiplexer>,
    planner: Planner,
    started: Instant,
    replies: Option<Incoming>,
    retirement: Option<Pin<Box<WaitForCancellationFutureOwned>>>,
    /// Each with the address that it dials.
    attempts: Vec<(AttemptId, String, Attempt)>,
    lingering: Option<AbortOnDropHandle<()>>,
}

impl Driver {
    pub(super) fn new(options: Options) -> Result<Self, Problem> {
        let parse = |address: &String| Ok(options.endpoint(address)?.address().to_owned());
        let given = options.endpoints.iter().map(parse).collect::<Result<Vec<_>, Problem>>()?;
        if given.is_empty() {
            return Err(Problem::new(Code::Invalid, "no endpoints were given; name at least one gateway or replica"));
        }
        let planner = Planner::new(given, !options.fixed_endpoints, options.keepalive_timeout, fastrand::u64(..))
            .sharing(DIALS.clone());
        let multiplexer = Arc::new(Multiplexer::new(&planner));
        multiplexer.skips_stream_limit.store(options.skip_stream_limit, Relaxed);
        Ok(Self {
            options,
            multiplexer,
            planner,
            started: Instant::now(),
            replies: None,
            retirement: None,
            attempts: Vec::new(),
            lingering: None,
        })
    }

    /// Runs on the program's runtime, which costs calls no change of thread, until a worker needs the connection.
    pub(super) async fn run(mut self) {
        let multiplexer = self.multiplexer.clone();
        tokio::select! {
            biased;
            () = multiplexer.wants_session_thread.notified() => {}
            never = self.drive() => match never {},
        }

        // A socket stays with the runtime that opened it, so each must be replaced.
        self.planner.retire_stream();
        for (id, address, _) in std::mem::take(&mut self.attempts) {
            self.dial(id, address);
        }
        let _ = AbortOnDropHandle::new(session_thread::handle().spawn(async move { self.drive().await })).await;
    }

    /// Nothing is lost if the future is dropped.
    async fn drive(&mut self) -> Infallible {
        let mut timer = std::pin::pin!(sleep_until(self.started));
        loop {
            tokio::select! {
                biased;
                Some(()) = async { self.retirement.as_mut()?.await; Some(()) } => {
                    self.retirement = None;
                    self.planner.retire_stream();
                }
                Some(frame) = async { Some(self.replies.as_mut()?.next().await) } => {
                    self.advance();
                    match frame.map_err(Problem::from).and_then(|frame| self.check_lineage(&frame).map(|()| frame)) {
                        Ok(frame) => self.take_frame(frame),
                        Err(why) => self.lose_stream(why),
                    }
                }
                (id, outcome) = first_to_end(&mut self.attempts) => self.end_attempt(id, outcome),
                () = self.multiplexer.changed.notified() => self.planner.note_call(),
                () = &mut timer => {}
            }
            if self.replies.is_some() && self.multiplexer.is_given_up() {
                self.lose_stream(moving());
            }
            let need = self.advance();
            while let Some(action) = self.planner.poll() {
                self.perform(action);
            }
            self.multiplexer.publish(self.planner.problem(), self.planner.is_relaxed(), need);

            // Each frame puts the next ping off. The timer follows once it is half spent, so that it seldom fires in vain.
            let now = Instant::now();
            let wake_at = self.planner.wake_at().map_or(now + LINGER, |at| self.started + at);
            if !(now + (wake_at - now) / 2..=wake_at).contains(&timer.deadline()) || timer.is_elapsed() {
                // After a mere reset, the thread would still wake at the old time.
                timer.set(sleep_until(wake_at));
            }
        }
    }

    fn advance(&mut self) -> Need {
        let need = self.multiplexer.need();
        self.planner.advance(self.started.elapsed(), need, self.multiplexer.has_calls_in_flight());
        need
    }

    /// A gateway of 0.4.0 does not check it, and a `Hello` may have left before the restored cluster's `Welcome` came.
    fn check_lineage(&self, frame: &Replies) -> Result<(), Problem> {
        let is_outdated =
            |body: &_| matches!(body, reply::Body::Welcome(it) if it.lineage < self.multiplexer.lineage());
        if frame.items.iter().flat_map(|reply| &reply.body).any(is_outdated) {
            let detail = "a gateway serves replicas from before the restore that this program has seen; stop them";
            return Err(Problem::new(Code::NoQuorum, detail));
        }
        Ok(())
    }

    fn take_frame(&mut self, frame: Replies) {
        self.options.observe(&frame);
        self.planner.hear(&frame);
        for body in frame.items.iter().filter(|reply| reply.id == 0).flat_map(|reply| &reply.body) {
            if let reply::Body::Welcome(welcome) = body {
                self.multiplexer.cluster.get_or_init(|| welcome.cluster.clone());
                self.multiplexer.skips_stream_limit.store(true, Relaxed);
                if welcome.identity != 0 {
                    self.multiplexer.identity.get_or_init(|| (welcome.identity, welcome.is_drill));
                }
            }
            self.multiplexer.endpoints.send_replace(self.planner.addresses());
        }
        self.multiplexer.route(frame.items);
    }

    fn end_attempt(&mut self, id: AttemptId, outcome: Result<Greeted, Problem>) {
        self.attempts.retain(|&(other, ..)| other != id);
        self.advance();
        let outcome = outcome.and_then(|greeted| self.check_lineage(&greeted.2).map(|()| greeted));
        let Ok((requests, replies, frame)) = outcome.map_err(|why| self.planner.fail_attempt(id, why)) else { return };
        let (was_silent, shared_search) = (self.planner.is_silent(), self.planner.shares_search());
        if let Some(reached) = self.planner.report_of(id, &frame) {
            self.multiplexer.send(0, request::Body::Reached(reached));
        }
        if !self.planner.take_greeting(id, &frame) {
            return;
        }
        self.options.report(StreamEvent::Adopted);
        if shared_search {
            self.multiplexer.send(0, request::Body::Moved(Moved {}));
        }
        self.leave(Some(requests), was_silent, shared_search);
        self.retirement = Some(Box::pin(replies.retired.clone().cancelled_owned()));
        self.replies = Some(replies);
        self.take_frame(frame);
    }

    fn lose_stream(&mut self, why: Problem) {
        log!(DEBUG, "lost the stream", why = why.to_string());
        self.planner.lose_stream(why);
        self.replies = None;
        self.leave(None, true, false);
    }

    fn perform(&mut self, action: Action) {
        match action {
            Action::Ping => self.multiplexer.ping(),
            Action::CancelAttempt(id) => self.attempts.retain(|&(other, ..)| other != id),
            Action::Connect(id, address) => {
                self.options.report(StreamEvent::Attempted);
                self.dial(id, address);
            }
            Action::GiveUp => self.leave(None, true, false),
        }
    }

    fn dial(&mut self, id: AttemptId, address: String) {
        let hello = Hello {
            protocol_version: PROTOCOL_VERSION,
            cluster: self.options.cluster.as_ref().or(self.multiplexer.cluster.get()).cloned().unwrap_or_default(),
            is_newcomer: Some(!self.multiplexer.skips_stream_limit.load(Relaxed)),
            identity: self.multiplexer.identity.get().map_or(0, |&(identity, _)| identity),
            allows_drill: self.multiplexer.cluster.get().is_none() && self.planner.was_given_only_drills(),
            lineage: self.multiplexer.lineage(),
            leader_only: self.options.leader_only,
            wants_pieces: self.planner.has_met_silence(),
            shares_search: self.planner.can_share_search(),
            zone: self.options.zone.clone().filter(|_| !self.options.fixed_endpoints).unwrap_or_default(),
        };
        let attempt = Box::pin(connect(self.options.endpoint(&address), hello));
        self.attempts.push((id, address, attempt));
    }

    /// Sends on `next` from now on, and reads the old stream for a while. A gateway that is well answers its calls,
    /// which then need not be in doubt. A silent one may only have been paused, and what it sends is committed work.
    /// If its replica has been deposed meanwhile, the participant's fence rejects that, and counts it.
    fn leave(&mut self, next: Option<Outbox>, is_silent: bool, has_last_word: bool) {
        let multiplexer = self.multiplexer.clone();
        if let Some(old) = self.replies.as_ref().filter(|_| is_silent) {
            old.stop_sending();
        }
        let calls = multiplexer.replace_stream(next, self.planner.problem());
        if is_silent {
            multiplexer.fail_calls(&calls);
        }
        let is_wanted = if is_silent { multiplexer.need() == Need::Deliveries } else { multiplexer.has_calls(&calls) };
        let Some(mut old) = self.replies.take().filter(|_| is_wanted || has_last_word) else { return };
        let options = self.options.clone();
        let linger = tokio::spawn(async move {
            let read = async {
                while let Ok(frame) = old.next().await {
                    options.observe(&frame);
                    multiplexer.route_late(frame.items, &calls);
                }
            };
            _ = timeout(if is_silent { LINGER } else { FINISH_CALLS_WITHIN }, read).await;
            drop(old);
            multiplexer.fail_calls(&calls);
        });
        // Only the last silent stream is kept. The others end soon, and another move must not cut their calls short.
        if is_silent {
            self.lingering = Some(AbortOnDropHandle::new(linger));
        }
    }
}

fn first_to_end(
    attempts: &mut [(AttemptId, String, Attempt)],
) -> impl Future<Output = (AttemptId, Result<Greeted, Problem>)> {
    poll_fn(|cx| {
        let mut polls =
            attempts.iter_mut().map(|(id, _, attempt)| attempt.as_mut().poll(cx).map(|outcome| (*id, outcome)));
        polls.find(Poll::is_ready).unwrap_or(Poll::Pending)
    })
}
