//! How one gateway or replica is reached: its address, and TLS if the cluster is secured.

use std::{
    error::Error,
    io,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use gavel_bypass::Socket;
use gavel_proto::{Code, Problem, gavel_client::GavelClient};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use tokio_util::sync::CancellationToken;
use tonic::{
    service::interceptor::InterceptedService,
    transport::{self, Channel, Uri},
};
use tower::{service_fn, util::BoxService};

use super::{dial, tls::Tls};
use crate::{Credentials, Options};

pub(super) const WINDOW_BYTES: u32 = 4 << 20;

/// The generated gRPC client, with the credentials in place.
pub type Grpc = GavelClient<Authorized>;
type Authorized = InterceptedService<Channel, Credentials>;

type Connector = BoxService<Uri, TokioIo<Box<dyn Socket>>, Box<dyn Error + Send + Sync>>;

#[derive(Clone)]
pub(crate) struct Endpoint {
    transport: transport::Endpoint,
    local_address: Option<IpAddr>,
    configure_socket: fn(&TcpStream),
    pub(super) credentials: Credentials,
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

    pub(super) fn origin(&self) -> Uri {
        self.transport.uri().clone()
    }

    /// As `host:port`.
    pub(super) fn address(&self) -> &str {
        self.transport.uri().authority().map_or("", |authority| authority.as_str())
    }

    /// `retired` is cancelled if a CA leaves its file, and the connection is then about to end.
    pub(super) async fn connect(&self, retired: CancellationToken) -> io::Result<Box<dyn Socket>> {
        let addresses = dial::resolve(self.address()).await?;
        let has_rivals = addresses.len() > 1;
        dial::race(addresses, |address| self.clone().open(address, has_rivals, retired.clone())).await
    }

    /// Connects when first used. Each call takes at most `timeout`.
    pub(crate) fn connect_lazily(&self, timeout: Duration) -> Grpc {
        GavelClient::with_interceptor(self.channel(timeout), self.credentials.clone())
    }

    pub(crate) fn channel(&self, timeout: Duration) -> Channel {
        self.transport.clone().connect_timeout(timeout).timeout(timeout).connect_with_connector_lazy(self.connector())
    }

    /// Tonic's own would build the TLS settings anew for each endpoint, and never read the CA file again.
    fn connector(&self) -> Connector {
        let endpoint = self.clone();
        BoxService::new(service_fn(move |_| {
            let endpoint = endpoint.clone();
            // Nobody hears this warning, but its notice lets a gateway replace its links before they end.
            async move { Ok(TokioIo::new(endpoint.connect(CancellationToken::new()).await?)) }
        }))
    }

    /// If the address `has_rivals`, this returns only once its process has answered.
    async fn open(
        self,
        address: SocketAddr,
        has_rivals: bool,
        retired: CancellationToken,
    ) -> io::Result<Box<dyn Socket>> {
        let trust = self.credentials.trust();
        if has_rivals && trust.is_none() {
            dial::probe(dial::connect(address, self.local_address).await?).await?;
        }
        let socket = dial::connect(address, self.local_address).await?;
        (self.configure_socket)(&socket);
        Ok(match trust {
            Some(trust) => Box::new(Tls::connect(socket, trust, retired).await?),
            None => Box::new(socket),
        })
    }
}
