//! Runs a [`gavel_gateway::Gateway`] among the tasks that read and write its streams and links.
//!
//! There is no thread of its own to hop through: each task takes the lock for a moment, and wakes those that its change
//! has given something to send. A writer takes its frame only when its socket can, so frames grow with the load.

pub(crate) mod dialer;
pub(crate) mod parts;
mod presence;
pub(crate) mod recent_keys;

use std::{
    future::poll_fn,
    pin::Pin,
    sync::{Arc, Mutex, MutexGuard},
    task::{Context, Poll, Waker},
    time::Instant,
};

use foldhash::HashMap;
use gavel_gateway::{Gateway, LinkId, Settings, StreamId, TICK};
use gavel_proto::{Code, EncodedReplies, LinkReplies, LinkRequests, Problem, Request, reply, request};
use smallvec::SmallVec;
use tokio::{
    runtime,
    time::{MissedTickBehavior, interval, sleep},
};

use crate::{machine::random, meters::METERS};
pub(crate) use presence::{PRESENCE, Presence, Questions};
use recent_keys::{Keys, RecentKeys};

#[derive(Clone)]
pub(crate) struct GatewayHandle(Arc<Shared>);

struct Shared {
    started: Instant,
    locked: Mutex<Locked>,
    /// An embedded gateway has none, since it outlives no restore.
    recent_keys: Option<Mutex<RecentKeys>>,
}

struct Locked {
    gateway: Gateway,
    /// The writers that are waiting for something to send.
    streams: HashMap<StreamId, Waker>,
    links: HashMap<LinkId, Waker>,
}

impl GatewayHandle {
    /// `runtime` is the one that will serve its links.
    pub(crate) fn start(runtime: &runtime::Handle, settings: Settings) -> Self {
        let recent_keys = (!settings.is_embedded).then(Mutex::default);
        let gateway = Gateway::new(settings, random(), Default::default());
        let locked = Mutex::new(Locked { gateway, streams: HashMap::default(), links: HashMap::default() });
        let handle = Self(Arc::new(Shared { started: Instant::now(), locked, recent_keys }));
        runtime.spawn(handle.clone().keep_ticking());
        handle
    }

    async fn keep_ticking(self) {
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let due = ticks.tick().await;
            let pause = self.with(|gateway| {
                gateway.tick();
                gateway.plan_next_tick()
            });
            if pause > TICK {
                ticks.reset_at(due + pause);
            }
        }
    }

    /// Runs `change` under the lock. It must be quick.
    pub(crate) fn with<T>(&self, change: impl FnOnce(&mut Gateway) -> T) -> T {
        self.with_wakers(|locked| change(&mut locked.gateway))
    }

    fn with_wakers<T>(&self, change: impl FnOnce(&mut Locked) -> T) -> T {
        let mut locked = self.0.locked.lock().expect("a panic ends the process");
        locked.gateway.set_time(self.0.started.elapsed());
        let result = change(&mut locked);

        let Locked { gateway, streams, links } = &mut *locked;
        let mut ready: SmallVec<[Waker; 4]> = gateway.ready_links().filter_map(|link| links.remove(&link)).collect();
        ready.extend(gateway.take_ready_streams().filter_map(|stream| streams.remove(&stream)));
        for refusal in gateway.take_refusals() {
            METERS.note_refusal(&refusal);
        }
        drop(locked);

        ready.into_iter().for_each(Waker::wake);
        result
    }

    pub(crate) fn open_stream(&self, token: Option<Arc<str>>) -> Stream {
        Stream { gateway: self.clone(), id: self.with(|gateway| gateway.open_stream(token)) }
    }

    pub(crate) fn open_link(&self) -> Arc<Link> {
        Arc::new(Link { gateway: self.clone(), id: self.with(Gateway::open_link) })
    }

    /// Relays one unary or HTTP call.
    pub(crate) async fn call(&self, token: Option<Arc<str>>, body: request::Body) -> Result<reply::Body, Problem> {
        let keys = self.0.recent_keys.as_ref().and_then(|_| Keys::of(&body));
        let lineage = keys.as_ref().and_then(|keys| self.recent_keys()?.lineage_of(keys)).unwrap_or(0);
        let stream = self.open_stream(token);
        let presence = PRESENCE.try_with(Clone::clone).ok().flatten();
        let questions = presence.as_ref().and_then(|presence| presence.questions.clone());
        let sent_to = self.with(|gateway| {
            if let Some(presence) = presence {
                gateway.watch_caller(stream.id, presence.has_gone);
            }
            if questions.is_some() {
                gateway.hold_replies(stream.id);
            }
            gateway.take_request(stream.id, Request { id: 0, lineage, is_key_new: false, body: Some(body) });
            gateway.latest_lineage()
        });
        let mut write = Write { gateway: self, keys, sent_to };
        let mut frame = poll_fn(|cx| stream.poll_frame(cx)).await?;
        while let Some(questions) = questions.as_ref().filter(|_| frame.is_empty()) {
            if let Some(reply) = self.with(|gateway| gateway.take_held_reply(stream.id)) {
                if !questions.ask().await {
                    return Err(Problem::new(Code::OutcomeUnknown, "the caller has gone"));
                }
                self.with(|gateway| gateway.confirm_caller(reply));
            }
            frame = poll_fn(|cx| stream.poll_frame(cx)).await?;
        }
        let detail = "the replica's answer could not be read; try again with the same key";
        let answer = frame.decoded().ok().and_then(|mut frame| frame.items.pop()?.body);
        match answer.ok_or_else(|| Problem::new(Code::OutcomeUnknown, detail))? {
            reply::Body::Problem(problem) => {
                // After `key_reused`, an earlier request stands.
                write.keys =
                    write.keys.take().filter(|_| matches!(problem.code(), Code::OutcomeUnknown | Code::KeyReused));
                Err(problem)
            }
            answer => Ok(answer),
        }
    }

    fn recent_keys(&self) -> Option<MutexGuard<'_, RecentKeys>> {
        Some(self.0.recent_keys.as_ref()?.lock().expect("a panic ends the process"))
    }

    /// Returns once its streams have moved and its calls have been answered, or their time has run out.
    pub(crate) async fn stop(&self) {
        self.with(Gateway::stop);
        while !self.with(|gateway| gateway.has_stopped()) {
            sleep(TICK).await;
        }
    }
}

/// A unary call that may take effect. Dropping it notes its keys, so that is done even if its caller hangs up.
struct Write<'a> {
    gateway: &'a GatewayHandle,
    keys: Option<Keys>,
    /// The lineage when it arrived, or 0 if the gateway had yet to have a home.
    sent_to: u64,
}

impl Drop for Write<'_> {
    fn drop(&mut self) {
        let Some(keys) = &self.keys else { return };
        let lineage = if self.sent_to == 0 { self.gateway.with(|it| it.latest_lineage()) } else { self.sent_to };
        if let Some(mut notes) = self.gateway.recent_keys().filter(|_| lineage != 0) {
            notes.note(keys, lineage);
        }
    }
}

/// Dropping it closes the stream.
pub(crate) struct Stream {
    pub(crate) gateway: GatewayHandle,
    pub(crate) id: StreamId,
}

impl Stream {
    /// The next frame, or why the stream has ended.
    pub(crate) fn poll_frame(&self, cx: &mut Context<'_>) -> Poll<Result<EncodedReplies, Problem>> {
        self.gateway.with_wakers(|locked| {
            let frame = locked.gateway.poll_stream(self.id);
            if frame.is_pending() {
                locked.streams.insert(self.id, cx.waker().clone());
            }
            frame
        })
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.gateway.with_wakers(|locked| {
            locked.streams.remove(&self.id);
            locked.gateway.close_stream(self.id);
        });
    }
}

/// The gateway's end of one connection to a replica.
pub(crate) struct Link {
    gateway: GatewayHandle,
    pub(crate) id: LinkId,
}

impl Link {
    pub(crate) fn take_frame(&self, frame: LinkReplies) {
        self.gateway.with(|gateway| gateway.take_frame(self.id, frame));
    }

    pub(crate) fn frames(self: &Arc<Self>) -> LinkFrames {
        LinkFrames(self.clone())
    }

    /// Ends [`Link::frames`], and sends the link's work elsewhere.
    pub(crate) fn close(&self) {
        let writer = self.gateway.with_wakers(|locked| {
            locked.gateway.close_link(self.id);
            locked.links.remove(&self.id)
        });
        writer.into_iter().for_each(Waker::wake);
    }
}

/// The frames that the gateway sends on a link.
pub(crate) struct LinkFrames(Arc<Link>);

impl tokio_stream::Stream for LinkFrames {
    type Item = LinkRequests;

    fn poll_next(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<LinkRequests>> {
        let Link { gateway, id } = &*self.0;
        gateway.with_wakers(|locked| match locked.gateway.poll_link(*id) {
            None if locked.gateway.has_link(*id) => {
                locked.links.insert(*id, cx.waker().clone());
                Poll::Pending
            }
            frame => Poll::Ready(frame),
        })
    }
}
