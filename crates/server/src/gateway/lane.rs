//! One lane of a gateway: a thread, with its connections, its links and its [`Gateway`].
//!
//! All their tasks run on that thread, so its lock is contended only by whoever looks at it from outside. Each task takes
//! the lock for a moment, and wakes those that its change has given something to send. Those run after all that were
//! ready before, and take a frame only when their socket can, so frames grow with the load, and nothing waits for a timer.

use std::{
    future::{pending, poll_fn},
    pin::Pin,
    sync::{Arc, Mutex},
    task::{Context, Poll, Waker},
    time::Instant,
};

use foldhash::HashMap;
use gavel_gateway::{Gateway, LinkId, Settings, StreamId};
use gavel_proto::{EncodedReplies, EncodedRequest, LinkReplies, LinkRequests, Problem};
use tokio::runtime;

use crate::{
    machine::{self, random},
    meters::METERS,
};

/// Or it starts another whenever work arrives just before the last one is idle.
const MOST_BLOCKING_THREADS: usize = 16;

#[derive(Clone)]
pub(crate) struct Lane(Arc<Shared>);

struct Shared {
    started: Instant,
    runtime: runtime::Handle,
    locked: Mutex<Locked>,
}

struct Locked {
    gateway: Gateway,
    /// The writers that are waiting for something to send.
    streams: HashMap<StreamId, Waker>,
    links: HashMap<LinkId, Waker>,
}

impl Lane {
    /// Its thread calls `on_start` first, and lasts as long as the process.
    pub(super) fn start(settings: Settings, on_start: impl FnOnce() + Send + 'static) -> Self {
        let name = format!("lane-{}", settings.lane);
        let mut runtime = runtime::Builder::new_current_thread();
        runtime.enable_all().max_blocking_threads(MOST_BLOCKING_THREADS).thread_name("api-disk");
        let runtime = runtime.build().expect("files are kept free for this");
        let gateway = Gateway::new(settings, random(), Default::default());
        let locked = Mutex::new(Locked { gateway, streams: HashMap::default(), links: HashMap::default() });
        let lane = Self(Arc::new(Shared { started: Instant::now(), runtime: runtime.handle().clone(), locked }));
        machine::spawn(&name, move || {
            on_start();
            runtime.block_on(pending())
        });
        lane
    }

    pub(crate) fn runtime(&self) -> &runtime::Handle {
        &self.0.runtime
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
        gateway.ready_links().filter_map(|link| links.remove(&link)).for_each(Waker::wake);
        gateway.take_ready_streams().filter_map(|stream| streams.remove(&stream)).for_each(Waker::wake);
        gateway.take_refusals().for_each(|refusal| METERS.note_refusal(&refusal));
        result
    }

    pub(crate) fn open_stream(&self, token: Option<Arc<str>>) -> Stream {
        Stream { lane: self.clone(), id: self.with(|gateway| gateway.open_stream(token)) }
    }

    /// Begins one call, on a stream of its own. Returns [`Gateway::latest_lineage`], and the wait for its answer.
    pub(super) fn call(
        &self,
        token: Option<Arc<str>>,
        request: EncodedRequest,
    ) -> (u64, impl Future<Output = Result<EncodedReplies, Problem>>) {
        let (id, lineage) = self.with(|gateway| {
            let id = gateway.open_stream(token);
            gateway.take_request(id, request);
            (id, gateway.latest_lineage())
        });
        let stream = Stream { lane: self.clone(), id };
        (lineage, poll_fn(move |cx| stream.poll_frame(cx)))
    }

    pub(crate) fn open_link(&self) -> Arc<Link> {
        Arc::new(Link { lane: self.clone(), id: self.with(Gateway::open_link) })
    }
}

/// Dropping it closes the stream.
pub(crate) struct Stream {
    lane: Lane,
    pub(crate) id: StreamId,
}

impl Stream {
    /// The next frame, or why the stream has ended.
    pub(crate) fn poll_frame(&self, cx: &mut Context<'_>) -> Poll<Result<EncodedReplies, Problem>> {
        self.lane.with_wakers(|locked| {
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
        self.lane.with_wakers(|locked| {
            locked.streams.remove(&self.id);
            locked.gateway.close_stream(self.id);
        });
    }
}

/// A lane's end of one connection to a replica.
pub(crate) struct Link {
    lane: Lane,
    pub(crate) id: LinkId,
}

impl Link {
    pub(crate) fn take_frame(&self, frame: LinkReplies) {
        self.lane.with(|gateway| gateway.take_frame(self.id, frame));
    }

    pub(crate) fn frames(self: &Arc<Self>) -> LinkFrames {
        LinkFrames(self.clone())
    }

    /// Ends [`Link::frames`], and sends the link's work elsewhere.
    pub(crate) fn close(&self) {
        let writer = self.lane.with_wakers(|locked| {
            locked.gateway.close_link(self.id);
            locked.links.remove(&self.id)
        });
        writer.into_iter().for_each(Waker::wake);
    }
}

/// The frames that a lane sends on a link.
pub(crate) struct LinkFrames(Arc<Link>);

impl tokio_stream::Stream for LinkFrames {
    type Item = LinkRequests;

    fn poll_next(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<LinkRequests>> {
        let Link { lane, id } = &*self.0;
        lane.with_wakers(|locked| match locked.gateway.poll_link(*id) {
            None if locked.gateway.has_link(*id) => {
                locked.links.insert(*id, cx.waker().clone());
                Poll::Pending
            }
            frame => Poll::Ready(frame),
        })
    }
}
