//! One stream to one replica at a time, shared by everything in the process that wants it.
//!
//! The connection never repeats a message. When it moves, it fails the calls in flight and tells each
//! participant, and they decide what to send again.

mod addresses;
mod dial;
mod driver;
mod endpoint;
mod patience;
mod round;
mod search;
mod switchboard;
mod turns;

use std::{fmt, net::IpAddr, sync::Arc, time::Duration};

use gavel_proto::{Code, Problem, Reply, reply, request};
use tokio::sync::{mpsc, oneshot};
use tokio_util::task::AbortOnDropHandle;

pub(crate) use endpoint::Endpoint;
pub use endpoint::Grpc;
use switchboard::{Link, Switchboard};

use crate::{Credentials, participant::Event};

/// Sees every reply as it arrives, before anything judges it. For tracing and for tests.
pub type Tap = Arc<dyn Fn(&Reply) + Send + Sync>;

/// How to reach a cluster.
#[derive(Clone)]
pub struct Options {
    /// The replicas' API addresses, as `host:port` or `http://host:port`. One that works is enough.
    pub endpoints: Vec<String>,
    /// Use only `endpoints`. Otherwise it also dials what the replicas list, and so follows them as they are replaced.
    pub fixed_endpoints: bool,
    pub credentials: Credentials,
    /// Refuse any other cluster. If absent, the first cluster reached is the one.
    pub cluster: Option<String>,
    /// Stay with the leader instead of with any replica. This makes failovers slower.
    pub leader_only: bool,
    /// How long a replica that owes an answer may be silent before another is sought. A busy replica may ask for more.
    pub patience: Duration,
    /// The address to connect from.
    pub local_address: Option<IpAddr>,
    pub tap: Option<Tap>,
}

impl Options {
    pub fn new(endpoints: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self {
            endpoints: endpoints.into_iter().map(Into::into).collect(),
            fixed_endpoints: false,
            credentials: Credentials::default(),
            cluster: None,
            leader_only: false,
            patience: Duration::from_millis(250),
            local_address: None,
            tap: None,
        }
    }

    /// A bare gRPC client of one replica, which neither retries nor moves. Each call takes at most `timeout`.
    pub fn grpc(&self, address: &str, timeout: Duration) -> Result<Grpc, Problem> {
        Ok(Endpoint::new(address, self.local_address, &self.credentials)?.connect_lazily(timeout))
    }
}

/// A handle to a self-healing stream. Clones share it, and it closes when the last is dropped.
#[derive(Clone)]
pub struct Connection {
    board: Arc<Switchboard>,
    _driver: Arc<AbortOnDropHandle<()>>,
}

impl Connection {
    /// Starts connecting in the background. Must be called within a Tokio runtime.
    pub fn open(endpoints: impl IntoIterator<Item = impl Into<String>>) -> Result<Self, Problem> {
        Self::with_options(Options::new(endpoints))
    }

    /// Like [`Connection::open`]. Fails only if an endpoint is not an address.
    pub fn with_options(options: Options) -> Result<Self, Problem> {
        let board = Arc::new(Switchboard::default());
        let driver = driver::Driver::new(options, board.clone())?;
        Ok(Self { board, _driver: Arc::new(AbortOnDropHandle::new(tokio::spawn(driver.run()))) })
    }

    /// The name of the replica that it is connected to, if any.
    pub fn replica(&self) -> Option<String> {
        match &*self.board.link.borrow() {
            Link::Up { replica } => Some(replica.clone()),
            Link::Down(_) => None,
        }
    }

    /// Where it now expects to find the cluster: what to give to a process that this one starts.
    pub fn endpoints(&self) -> Vec<String> {
        self.board.endpoints.borrow().clone()
    }

    /// Drops the current stream, and connects to another replica.
    pub fn reconnect(&self) {
        self.board.give_up_stream();
    }

    /// Waits until a replica has welcomed it. Fails only if every endpoint refuses it for good, or most refuse its token.
    pub async fn ready(&self) -> Result<(), Problem> {
        if self.is_up() {
            return Ok(());
        }
        let mut link = self.board.link.subscribe();
        let settled = link.wait_for(|link| match link {
            Link::Up { .. } => true,
            Link::Down(problem) => {
                // Said again at each change, since a stream may have come and gone unseen.
                self.board.wanted.notify_one();
                !problem.code().is_retryable()
            }
        });
        match &*settled.await.expect("the board outlives its handles") {
            Link::Up { .. } => Ok(()),
            Link::Down(problem) => Err(problem.clone()),
        }
    }

    pub(crate) fn is_up(&self) -> bool {
        matches!(*self.board.link.borrow(), Link::Up { .. })
    }

    /// Why it is not connected.
    pub(crate) fn trouble(&self) -> Problem {
        match &*self.board.link.borrow() {
            Link::Down(problem) => problem.clone(),
            Link::Up { .. } => Problem::new(Code::NoQuorum, "no replica was reached in time; try again"),
        }
    }

    /// Sends one request. An error here means that it was not sent.
    pub(crate) fn call(&self, body: request::Body) -> Result<Call<'_>, Problem> {
        let (id, answer) = self.board.place_call(body)?;
        Ok(Call { board: &self.board, id, answer, answered: false })
    }

    /// Registers a shard or a worker.
    pub(crate) fn line(&self) -> Line {
        let (id, events) = self.board.add_participant();
        Line { connection: self.clone(), id, events }
    }
}

impl fmt::Debug for Connection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Connection").field("replica", &self.replica()).finish()
    }
}

/// A request that has been sent.
pub(crate) struct Call<'a> {
    board: &'a Switchboard,
    id: u64,
    answer: oneshot::Receiver<reply::Body>,
    answered: bool,
}

impl Call<'_> {
    /// The reply, or `None` if the stream was lost first.
    pub(crate) async fn answer(mut self) -> Option<reply::Body> {
        let answer = (&mut self.answer).await.ok();
        self.answered = true;
        answer
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        if !self.answered {
            self.board.forget(self.id);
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
        self.connection.board.send(self.id, body);
    }

    pub(crate) fn id(&self) -> u64 {
        self.id
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        self.connection.board.forget(self.id);
    }
}
