//! How one gateway or replica is reached: its address, and TLS if the cluster is secured.

use std::{error::Error, net::IpAddr, time::Duration};

use gavel_proto::{Code, Problem, gavel_client::GavelClient};
use hyper_util::{client::legacy::connect::HttpConnector, rt::TokioIo};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
};
use tokio_util::sync::CancellationToken;
use tonic::{
    service::interceptor::InterceptedService,
    transport::{self, Channel, Uri},
};
use tower::{ServiceExt, service_fn, util::BoxService};

use super::tls::Tls;
use crate::{Credentials, Options};

const WINDOW_BYTES: u32 = 4 << 20;
/// An idle stream is owed nothing, so only this shows that its machine has gone, and that it is learning nothing.
const KEEP_ALIVE_AFTER: Duration = Duration::from_secs(60);
const PROBE_EVERY: Duration = Duration::from_secs(5);
const PROBES: u32 = 4;

/// The generated gRPC client, with the credentials in place.
pub type Grpc = GavelClient<InterceptedService<Channel, Credentials>>;

/// A connection, with TLS or without.
trait Io: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Io for T {}

type Connector = BoxService<Uri, TokioIo<Box<dyn Io>>, Box<dyn Error + Send + Sync>>;

#[derive(Clone)]
pub(crate) struct Endpoint {
    transport: transport::Endpoint,
    local_address: Option<IpAddr>,
    configure_socket: fn(&TcpStream),
    credentials: Credentials,
}

impl Endpoint {
    pub(crate) fn new(address: &str, options: &Options) -> Result<Self, Problem> {
        let &Options { local_address, configure_socket, ref credentials, .. } = options;
        let invalid = |why: &str| Problem::new(Code::Invalid, format!("{address:?} {why}"));
        let authority = match address.split_once("://") {
            Some(("https", _)) if !credentials.has_tls() => {
                return Err(invalid("needs TLS; give the cluster's CA file"));
            }
            Some(("http" | "https", authority)) => authority,
            _ => address,
        };
        let transport = transport::Endpoint::from_shared(format!("http://{authority}")).ok();
        let transport = (transport.filter(|transport| transport.uri().port().is_some()))
            .ok_or_else(|| invalid("is not an address; write it as host:port"))?
            .initial_stream_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES);
        Ok(Self { transport, local_address, configure_socket, credentials: credentials.clone() })
    }

    /// As `host:port`.
    pub(super) fn address(&self) -> &str {
        self.transport.uri().authority().map_or("", |authority| authority.as_str())
    }

    /// `retired` is cancelled if a CA leaves its file, and the connection is then about to end.
    pub(super) async fn connect(&self, retired: CancellationToken) -> Result<Grpc, transport::Error> {
        let channel = self.transport.connect_with_connector(self.connector(Some(retired))).await?;
        Ok(GavelClient::with_interceptor(channel, self.credentials.clone()))
    }

    /// Connects when first used. Each call takes at most `timeout`.
    pub(crate) fn connect_lazily(&self, timeout: Duration) -> Grpc {
        GavelClient::with_interceptor(self.channel(timeout), self.credentials.clone())
    }

    pub(crate) fn channel(&self, timeout: Duration) -> Channel {
        self.transport
            .clone()
            .connect_timeout(timeout)
            .timeout(timeout)
            .connect_with_connector_lazy(self.connector(None))
    }

    /// Tonic's own would build the TLS settings anew for each endpoint, and never read the CA file again.
    fn connector(&self, retired: Option<CancellationToken>) -> Connector {
        let Self { local_address, configure_socket, credentials, .. } = self.clone();
        let mut tcp = HttpConnector::new();
        tcp.set_nodelay(true);
        tcp.set_local_address(local_address);
        tcp.set_keepalive(Some(KEEP_ALIVE_AFTER));
        tcp.set_keepalive_interval(Some(PROBE_EVERY));
        tcp.set_keepalive_retries(Some(PROBES));
        BoxService::new(service_fn(move |uri| {
            let connecting = tcp.clone().oneshot(uri);
            let (trust, retired) = (credentials.trust(), retired.clone());
            async move {
                let socket = connecting.await?.into_inner();
                configure_socket(&socket);
                let io: Box<dyn Io> = match trust {
                    Some(trust) => Box::new(Tls::connect(socket, trust, retired).await?),
                    None => Box::new(socket),
                };
                Ok(TokioIo::new(io))
            }
        }))
    }
}
