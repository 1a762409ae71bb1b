//! How to reach a cluster.

use std::{net::IpAddr, sync::Arc, time::Duration};

use gavel_proto::{Problem, Replies, Reply};
use tokio::net::TcpStream;

use super::{Endpoint, Grpc};
use crate::Credentials;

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
    /// The zone that this process is in. Gateways then send it to one in that zone, unless `fixed_endpoints` is set.
    pub zone: Option<String>,
    pub credentials: Credentials,
    /// Refuse any other cluster. If absent, the first cluster reached is the one.
    pub cluster: Option<String>,
    /// Be let in even when the replicas hold all that `--max-embedded-streams` allows. This is for short commands.
    pub skip_stream_limit: bool,
    /// Use only a gateway whose home is the leader. This makes failovers slower.
    pub leader_only: bool,
    /// How long a gateway that owes an answer may be silent before another is sought. It grows on a slow network.
    pub keepalive_timeout: Duration,
    /// The address to connect from.
    pub local_address: Option<IpAddr>,
    /// Called with each socket once it is connected, to set options on it.
    pub configure_socket: fn(&TcpStream),
    pub tap: Option<Tap>,
    pub stream_tap: Option<StreamTap>,
}

impl Options {
    pub fn new(endpoints: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self {
            endpoints: endpoints.into_iter().map(Into::into).collect(),
            fixed_endpoints: false,
            zone: None,
            credentials: Credentials::default(),
            cluster: None,
            skip_stream_limit: false,
            leader_only: false,
            keepalive_timeout: Duration::from_millis(250),
            local_address: None,
            configure_socket: |_| {},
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

    pub(super) fn observe(&self, frame: &Replies) {
        self.tap.iter().for_each(|tap| frame.items.iter().for_each(&**tap));
    }

    pub(super) fn report(&self, event: StreamEvent) {
        self.stream_tap.iter().for_each(|tap| tap(event));
    }

    pub(super) fn endpoint(&self, address: &str) -> Result<Endpoint, Problem> {
        Endpoint::new(address, self)
    }
}
