//! One stream to one gateway at a time, shared by everything in the process that wants it.
//!
//! The connection never repeats a message. When it moves, it fails the calls that the old stream will not answer
//! and tells each participant, and they decide what to send again.

mod dial;
mod driver;
mod endpoint;
mod endpoints;
mod mailbox;
mod multiplexer;
mod options;
mod outbox;
pub mod planner;
mod stream;
mod tls;
mod transport;
mod unanswered;

use std::{
    fmt,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use gavel_proto::{Problem, request};
use tokio_util::task::AbortOnDropHandle;

use endpoint::Endpoint;
pub use endpoint::Grpc;
pub(crate) use mailbox::Mailbox;
pub(crate) use multiplexer::{Caller, Response};
use multiplexer::{Multiplexer, moving};
pub use options::{Options, StreamEvent, StreamTap, Tap};
pub use stream::small_buffers;

use crate::{client::CallRequest, participant::Event};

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

    /// The cluster's ID, once a gateway has welcomed it. Give that to such a process too.
    pub fn cluster(&self) -> Option<&str> {
        self.multiplexer.cluster.get().map(String::as_str)
    }

    /// What tells its cluster from any other of that name. A restore keeps it, unless that is a drill. It is 0 until a
    /// gateway has stated one, and from then on no cluster with another serves this connection.
    pub fn identity(&self) -> u64 {
        self.multiplexer.identity.get().map_or(0, |&(identity, _)| identity)
    }

    /// Whether its cluster is a copy, made with `gavel cluster restore --drill`.
    pub fn is_drill(&self) -> bool {
        self.multiplexer.identity.get().is_some_and(|&(_, is_drill)| is_drill)
    }

    /// The lineage of the cluster that last welcomed it, or 0 if none has. Each restore from a backup raises it,
    /// and the connection never goes back to a lower one.
    pub fn lineage(&self) -> u64 {
        self.multiplexer.lineage()
    }

    /// Drops the current stream, and connects to another gateway.
    pub fn reconnect(&self) {
        self.multiplexer.give_up_stream();
    }

    /// Waits until a gateway has welcomed it. Fails only if every endpoint refuses it for good, or most refuse its token.
    pub async fn ready(&self) -> Result<(), Problem> {
        self.wait_while(|why| why.code().is_retryable()).await
    }

    /// Like [`Connection::ready`], but it also fails while every gateway is full, which a caller is told promptly.
    pub(crate) async fn ready_for_calls(&self) -> Result<(), Problem> {
        self.wait_while(|why| why.code().is_retryable() && !why.holds_everywhere).await
    }

    async fn wait_while(&self, may_pass: impl Fn(&Problem) -> bool) -> Result<(), Problem> {
        let mut service = self.multiplexer.service.subscribe();
        self.multiplexer.changed.notify_one();
        let settled = service.wait_for(|service| !service.as_ref().is_err_and(&may_pass));
        settled.await.expect("the multiplexer outlives its handles").clone().map(drop)
    }

    pub(crate) fn is_up(&self) -> bool {
        self.multiplexer.service.borrow().is_ok()
    }

    /// Why it is not connected.
    pub fn trouble(&self) -> Problem {
        self.multiplexer.service.borrow().clone().err().unwrap_or_else(moving)
    }

    /// Sends one try of a call, and sets its id and, unless it `keeps_lineage`, its lineage.
    /// An error means that it was not sent.
    pub(crate) fn call(&self, request: &mut CallRequest, keeps_lineage: bool, caller: Caller) -> Result<(), Problem> {
        self.multiplexer.place_call(request, keeps_lineage, caller)
    }

    /// Stops waiting for the latest try of a call, which may yet take effect.
    pub(crate) fn abandon(&self, request: &CallRequest) {
        self.multiplexer.abandon_call(request);
    }

    /// Registers a shard. One that `has_joined` before is no newcomer, and transactions may be waiting for it.
    pub(crate) fn shard_line(&self, has_joined: bool) -> Line {
        self.multiplexer.skips_stream_limit.fetch_or(has_joined, Relaxed);
        self.line()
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

/// A participant's share of the connection.
pub(crate) struct Line {
    connection: Connection,
    id: u64,
    pub(crate) events: Arc<Mailbox<Event>>,
}

impl Line {
    /// Sends on the current stream, if there is one. If not, [`Event::Connected`] will follow.
    pub(crate) fn send(&self, body: request::Body) {
        self.connection.multiplexer.send(self.id, body);
    }

    /// Moves the whole connection to the session thread, unless it is there. A stream that it has is replaced.
    pub(crate) fn move_to_session_thread(&self) {
        self.connection.multiplexer.wants_session_thread.notify_one();
    }

    pub(crate) fn is_up(&self) -> bool {
        self.connection.is_up()
    }

    pub(crate) fn id(&self) -> u64 {
        self.id
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        self.connection.multiplexer.remove_participant(self.id);
    }
}
