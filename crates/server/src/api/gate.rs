//! Keeps clients from taking the file descriptors that the log and the key store need.

use std::{
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::{TcpListener, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore},
};
use tokio_stream::{Stream, StreamExt};
use tonic::transport::server::{Connected, TcpIncoming};

const RESERVED_FILES: u64 = 512;
/// Frees the connections of machines that vanish.
const KEEPALIVE: Duration = Duration::from_secs(60);

pub(super) struct Admitted {
    socket: TcpStream,
    _place: OwnedSemaphorePermit,
}

/// Connections beyond the limit are closed at once, so that their clients try another replica.
pub(super) fn admit(listener: TcpListener) -> impl Stream<Item = io::Result<Admitted>> {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let is_raised = current != maximum && setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).is_ok();
    let files = if is_raised { maximum } else { current }.unwrap_or(u64::MAX);
    let places = Arc::new(Semaphore::new((files - RESERVED_FILES.min(files / 2)).min(1 << 24) as usize));
    let incoming = TcpIncoming::from(listener).with_nodelay(Some(true)).with_keepalive(Some(KEEPALIVE));
    let mut was_full = false;
    incoming.filter_map(move |socket| {
        let place = places.clone().try_acquire_owned().ok();
        if !std::mem::replace(&mut was_full, place.is_none()) && was_full {
            tracing::warn!(files, "turning connections away; raise the limit on open files, or add replicas");
        }
        place.map(|_place| socket.map(|socket| Admitted { socket, _place }))
    })
}

impl Connected for Admitted {
    type ConnectInfo = ();

    fn connect_info(&self) {}
}

impl AsyncRead for Admitted {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, into: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(cx, into)
    }
}

impl AsyncWrite for Admitted {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
