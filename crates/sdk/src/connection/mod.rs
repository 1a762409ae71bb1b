//! One stream to one gateway at a time, shared by everything in the process that wants it.
//!
//! The connection never repeats a message. When it moves, it fails the calls in flight and tells each
//! participant, and they decide what to send again.

mod driver;
mod endpoint;
mod endpoints;
mod multiplexer;
pub mod planner;
mod stream;

use std::{fmt, net::IpAddr, sync::Arc, time::Duration};

use gavel_proto::{Problem, Reply, reply, request};
use tokio::sync::{mpsc, oneshot};
use tokio_util::task::AbortOnDropHandle;

pub(crate) use endpoint::Endpoint;
pub use endpoint::Grpc;
use multiplexer::{Multiplexer, moving};

use crate::{Credentials, participant::Event};

/// Sees every reply as it arrives, before anything judges it. For tracing and for tests.
pub type Tap = Arc<dyn Fn(&Reply) + Send + Sync>;

/// Sees each step in finding a gateway. For metrics and for tests.
pub type StreamTap = Arc<dyn Fn(StreamEvent) + Send + Sync>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamEvent {
    /// It has begun to open a stream, which it may discard if that gateway is no better than its present one.
    Attempted,
    /// A new stream has become the one that it uses.
    Adopted,
}

/// How to reach a cluster.
#[derive(Clone)]
pub struct Options {
    /// The addresses of gateways, or of replicas, each of which embeds one, as `host:port` or `http://host:port`. One that works is enough.
    pub endpoints: Vec<String>,
    /// Use only `endpoints`. Otherwise it also uses what the gateways list, and so follows them as they are replaced.
    pub fixed_endpoints: bool,
    pub credentials: Credentials,
    /// Refuse any other cluster. If absent, the first cluster reached is the one.
    pub cluster: Option<String>,
    /// Use only a gateway whose home is the leader. This makes failovers slower.
    pub leader_only: bool,
    /// How long a gateway that owes an answer may be silent before another is sought. It grows on a slow network.
    pub keepalive_timeout: Duration,
    /// The address to connect from.
    pub local_address: Option<IpAddr>,
    pub tap: Option<Tap>,
    pub stream_tap: Option<StreamTap>,
}

impl Options {
    pub fn new(endpoints: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self {
            endpoints: endpoints.into_iter().map(Into::into).collect(),
            fixed_endpoints: false,
            credentials: Credentials::default(),
            cluster: None,
            leader_only: false,
            keepalive_timeout: Duration::from_millis(250),
            local_address: None,
            tap: None,
            stream_tap: None,
        }
    }

    /// A bare gRPC client of one replica, which neither retries nor moves. Each call takes at most `timeout`.
    pub fn grpc(&self, address: &str, timeout: Duration) -> Result<Grpc, Problem> {
        Ok(self.endpoint(address)?.connect_lazily(timeout))
    }

    /// The HTTP/2 connection under such a client, with TLS and without the token, for a proxy that sends its callers'.
    pub fn channel(&self, address: &str, timeout: Duration) -> Result<tonic::transport::Channel, Problem> {
        Ok(self.endpoint(address)?.channel(timeout))
    }

    fn endpoint(&self, address: &str) -> Result<Endpoint, Problem> {
        Endpoint::new(address, self.local_address, &self.credentials)
    }
}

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

    /// Sends one request. An error here means that it was not sent.
    pub(crate) fn call(&self, body: request::Body) -> Result<Call<'_>, Problem> {
        let (id, answer) = self.multiplexer.place_call(body)?;
        Ok(Call { multiplexer: &self.multiplexer, id, answer })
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

/// A request that has been sent.
pub(crate) struct Call<'a> {
    multiplexer: &'a Multiplexer,
    id: u64,
    answer: oneshot::Receiver<reply::Body>,
}

impl Call<'_> {
    /// The reply, or `None` if the stream was lost first.
    pub(crate) async fn answer(mut self) -> Option<reply::Body> {
        (&mut self.answer).await.ok()
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        if !self.answer.is_terminated() {
            self.multiplexer.forget(self.id);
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
