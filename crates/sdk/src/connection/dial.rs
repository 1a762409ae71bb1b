//! Opens a TCP connection to `host:port`, where the host may be a name with an address for each gateway.
//!
//! The kernel of a paused or hung process still accepts connections, so taking the first address that connects gives
//! no failover. The addresses are raced as in RFC 8305 instead, and the first whose process *answers* is the one.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream, lookup_host},
    task::JoinSet,
    time::timeout,
};

/// How long an address has to answer before the next is tried beside it.
const HEAD_START: Duration = Duration::from_millis(100);
/// An idle stream is owed nothing, so only this shows that its machine has gone, and that it is learning nothing.
const KEEP_ALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(60)).with_interval(Duration::from_secs(5)).with_retries(4);
/// How a client begins HTTP/2: the preface, and empty settings.
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";

/// The host's addresses, in a random order, so that one that answers and cannot serve is not met every time.
pub(super) async fn resolve(authority: &str) -> io::Result<Vec<SocketAddr>> {
    let mut addresses = Vec::from_iter(lookup_host(authority).await?);
    fastrand::shuffle(&mut addresses);
    Ok(addresses)
}

/// Returns the first success of `open`, or else its last error. A failure starts the next address at once.
pub(super) async fn race<T, F>(addresses: Vec<SocketAddr>, open: impl Fn(SocketAddr) -> F) -> io::Result<T>
where
    T: Send + 'static,
    F: Future<Output = io::Result<T>> + Send + 'static,
{
    let (mut untried, mut attempts) = (addresses.into_iter(), JoinSet::new());
    let mut last_error = io::ErrorKind::AddrNotAvailable.into();
    loop {
        if let Some(address) = untried.next() {
            attempts.spawn(open(address));
        }
        let patience = if untried.len() > 0 { HEAD_START } else { Duration::MAX };
        match timeout(patience, attempts.join_next()).await {
            Ok(Some(ended)) => match ended? {
                Ok(opened) => return Ok(opened),
                Err(error) => last_error = error,
            },
            Ok(None) => return Err(last_error),
            Err(_elapsed) => {}
        }
    }
}

pub(super) async fn connect(address: SocketAddr, from: Option<IpAddr>) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if let Some(from) = from.filter(|from| from.is_ipv4() == address.is_ipv4()) {
        socket.bind((from, 0).into())?;
    }
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_keepalive(&KEEP_ALIVE)?;
    socket.connect(address).await
}

/// Waits for a server without TLS to show that it runs. That uses the connection up.
pub(super) async fn probe(mut socket: TcpStream) -> io::Result<()> {
    socket.write_all(PREFACE).await?;
    socket.read_u8().await.map(drop)
}
