//! One stream to one gateway at a time, shared by everything in the process that wants it.
//!
//! The connection never repeats a message. When it moves, it fails the calls that the old stream will not answer
//! and tells each participant, and they decide what to send again.

mod dial;
mod driver;
mod endpoint;
mod endpoints;
mod multiplexer;
mod options;
pub mod planner;
mod stream;
mod tls;
mod unanswered;

use std::{
    fmt,
    sync::{Arc, OnceLock},
};

use gavel_proto::{Code, Problem, reply, request};
use tokio::sync::{mpsc, oneshot};
use tokio_util::task::AbortOnDropHandle;

use endpoint::Endpoint;
pub use endpoint::Grpc;
use multiplexer::{Multiplexer, moving};
pub use options::{Options, StreamEvent, StreamTap, Tap};

use crate::participant::Event;

/// A handle to a self-healing stream. Clones share it, and it closes when the last is dropped.
#[derive(Clone)]
pub struct Connection {
    multiplexer: Arc<Multiplexer>,
    _driver: Arc<AbortOnDropHandle<()>>,
}

impl Connection {
    /// Starts connecting in the background. Must be called within a Tokio runtime.
    pub fn open(endpoints: impl IntoIterator<Item = impl Into<String>>) -> Result<Self, Problem> {
        Self::with_options(Options::new(endpoints))
    }

    /// Like [`Connection::open`]. Fails only if an endpoint is not an address.
    pub fn with_options(options: Options) -> Result<Self, Problem> {
        let driver = driver::Driver::new(options)?;
        let multiplexer = driver.multiplexer.clone();
        Ok(Self { multiplexer, _driver: Arc::new(AbortOnDropHandle::new(tokio::spawn(driver.run()))) })
    }

    /// The name of the gateway that is serving it, if any. One that is embedded in a replica has that replica's.
    pub fn gateway(&self) -> Option<String> {
        self.multiplexer.service.borrow().clone().ok()
    }

    /// Where it now expects to find the cluster: what to give to a process that this one starts.
    pub fn endpoints(&self) -> Vec<String> {
        self.multiplexer.endpoints.borrow().clone()
    }

    /// Drops the current stream, and connects to another gateway.
    pub fn reconnect(&self) {
        self.multiplexer.give_up_stream();
    }

    /// Waits until a gateway has welcomed it. Fails only if every endpoint refuses it for good, or most refuse its token.
    pub async fn ready(&self) -> Result<(), Problem> {
        let mut service = self.multiplexer.service.subscribe();
        self.multiplexer.changed.notify_one();
        let settled = service.wait_for(|service| !service.as_ref().is_err_and(|why| why.code().is_retryable()));
        settled.await.expect("the multiplexer outlives its handles").clone().map(drop)
    }

    pub(crate) fn is_up(&self) -> bool {
        self.multiplexer.service.borrow().is_ok()
    }

    /// Why it is not connected.
    pub(crate) fn trouble(&self) -> Problem {
        self.multiplexer.service.borrow().clone().err().unwrap_or_else(moving)
    }

    /// Sends one request about a key. An error here means that it was not sent.
    pub(crate) fn call<'a>(&'a self, key: &'a KeyInUse<'a>, body: request::Body) -> Result<Call<'a>, Problem> {
        let is_read = matches!(body, request::Body::GetTransaction(_) | request::Body::GetJob(_));
        let lineage = key.doubted_in.get().copied().unwrap_or_else(|| self.multiplexer.lineage_for(key.text));
        let (id, answer) = self.multiplexer.place_call(lineage, key.is_new, body)?;
        Ok(Call { multiplexer: &self.multiplexer, id, answer, in_doubt: (!is_read).then_some((key, lineage)) })
    }

    /// Registers a shard or a worker.
    pub(crate) fn line(&self) -> Line {
        let (id, events) = self.multiplexer.add_participant();
        Line { connection: self.clone(), id, events }
    }
}

impl fmt::Debug for Connection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Connection").field("gateway", &self.gateway()).finish()
    }
}

/// A key, for the length of one call with all its tries.
pub(crate) struct KeyInUse<'a> {
    pub(crate) text: &'a str,
    /// The client made it for this call.
    is_new: bool,
    /// The lineage of the first try that may have taken effect. The connection's own notes can be crowded out.
    doubted_in: OnceLock<u64>,
}

impl<'a> KeyInUse<'a> {
    pub(crate) fn new(text: &'a str, is_new: bool) -> Self {
        Self { text, is_new, doubted_in: OnceLock::new() }
    }

    pub(crate) fn given(text: &'a str) -> Self {
        Self::new(text, false)
    }
}

/// A request that has been sent.
pub(crate) struct Call<'a> {
    multiplexer: &'a Multiplexer,
    id: u64,
    answer: oneshot::Receiver<reply::Body>,
    /// A write's key and lineage, until its outcome is known.
    in_doubt: Option<(&'a KeyInUse<'a>, u64)>,
}

impl Call<'_> {
    /// The reply, or `None` if the stream was lost first.
    pub(crate) async fn answer(mut self) -> Option<reply::Body> {
        let answer = (&mut self.answer).await.ok()?;
        if !matches!(&answer, reply::Body::Problem(problem) if problem.code() == Code::OutcomeUnknown) {
            self.in_doubt = None;
        }
        Some(answer)
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        if !self.answer.is_terminated() {
            self.multiplexer.forget(self.id);
        }
        if let Some((key, lineage)) = self.in_doubt {
            key.doubted_in.get_or_init(|| lineage);
            self.multiplexer.note_unanswered(key.text, lineage);
        }
    }
}

/// A participant's share of the connection.
pub(crate) struct Line {
    connection: Connection,
    id: u64,
    pub(crate) events: mpsc::Receiver<Event>,
}

impl Line {
    /// Sends on the current stream, if there is one. If not, [`Event::Connected`] will follow.
    pub(crate) fn send(&self, body: request::Body) {
        self.connection.multiplexer.send(self.id, Some(body));
    }

    pub(crate) fn id(&self) -> u64 {
        self.id
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        self.connection.multiplexer.forget(self.id);
    }
}
