//! A TLS connection that lasts only as long as the CAs that it was made under. A thief would never hang up.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use gavel_proto::TLS_NAME;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::{Interval, MissedTickBehavior, interval},
};
use tokio_rustls::{TlsConnector, client::TlsStream};
use tokio_util::sync::CancellationToken;

use crate::credentials::Trust;

const CHECK_EVERY: Duration = Duration::from_secs(1);
/// How long a connection that has been warned is left, to be replaced without putting its calls in doubt.
const NOTICE: Duration = Duration::from_millis(500);

pub(super) struct Tls {
    stream: TlsStream<TcpStream>,
    trust: Trust,
    checks: Interval,
    warning: Option<CancellationToken>,
    is_withdrawn: bool,
}

impl Tls {
    /// `warning` is cancelled a moment before the connection ends for a CA.
    pub(super) async fn connect(socket: TcpStream, trust: Trust, warning: CancellationToken) -> io::Result<Self> {
        let name = TLS_NAME.try_into().expect("it is a DNS name");
        let stream = TlsConnector::from(trust.config()).connect(name, socket).await?;
        // The other end chooses how long the handshake takes.
        let is_withdrawn = trust.is_withdrawn();
        let mut checks = interval(CHECK_EVERY);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Ok(Self { stream, trust, checks, warning: Some(warning), is_withdrawn })
    }

    /// HTTP/2 always has a read pending, so this also wakes an idle connection.
    fn trusted(&mut self, cx: &mut Context<'_>) -> io::Result<Pin<&mut TlsStream<TcpStream>>> {
        while self.checks.poll_tick(cx).is_ready() {
            if !self.trust.is_withdrawn() {
                continue;
            }
            match self.warning.take() {
                Some(warning) => warning.cancel(),
                None => self.is_withdrawn = true,
            }
            self.checks.reset_after(NOTICE);
        }
        if self.is_withdrawn {
            return Err(io::Error::other("a CA has left the CA file since this connection was made"));
        }
        Ok(Pin::new(&mut self.stream))
    }
}

impl AsyncRead for Tls {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        self.trusted(cx)?.poll_read(cx, buffer)
    }
}

impl AsyncWrite for Tls {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.trusted(cx)?.poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.trusted(cx)?.poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.trusted(cx)?.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.trusted(cx)?.poll_shutdown(cx)
    }
}
