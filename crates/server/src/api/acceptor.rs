//! Takes connections, and bounds what they can hold.
//!
//! They must leave the file descriptors that the log and the key store need. A connection is a *stranger* until it has
//! sent a good token, which it has little time to do, and it gives up its place if a newcomer needs one.

use std::{
    collections::BTreeMap,
    os::fd::{AsRawFd, BorrowedFd, RawFd},
    pin::pin,
    sync::{Arc, Mutex, MutexGuard, atomic::Ordering::Relaxed},
    time::Duration,
};

use axum::Router;
use hyper::{Request, body::Incoming};
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::conn::auto::Builder,
};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    sync::{Notify, OwnedSemaphorePermit, Semaphore, watch},
    task::AbortHandle,
    time::{Instant, sleep, timeout, timeout_at},
};
use tokio_rustls::TlsAcceptor;
use tower::ServiceExt;

use super::{
    LINK_PATH,
    access::{Visit, Visitor},
};
use crate::{meters::METERS, tcp, trust::Trust};

const RESERVED_FILES: u64 = 512;
/// More than arrive at one replica when another fails.
const MOST_STRANGERS: usize = 8192;
/// Between all of them. Loading the console takes about 25.
const STRANGERS_CALLS: usize = 4096;
/// For the TLS handshake and the headers of a request with a good token.
const INTRODUCE_WITHIN: Duration = Duration::from_secs(10);
/// For the last answers on a connection that is being closed.
const FAREWELL: Duration = Duration::from_secs(1);
/// Frees the connections of machines that vanish.
const KEEPALIVE: Duration = Duration::from_secs(60);
const AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(25);
const WINDOW_BYTES: u32 = 2 << 20;
const CALLS_PER_CONNECTION: u32 = 1024;
const HEADER_BYTES: usize = 16 << 10;

#[derive(Clone, Copy)]
struct Arrival {
    number: u64,
    at: Instant,
}

/// Room for one connection, which the metrics count until it is dropped.
struct CountedPermit {
    _permit: OwnedSemaphorePermit,
}

impl CountedPermit {
    fn new(permit: OwnedSemaphorePermit) -> Self {
        METERS.connections.fetch_add(1, Relaxed);
        Self { _permit: permit }
    }
}

impl Drop for CountedPermit {
    fn drop(&mut self) {
        METERS.connections.fetch_sub(1, Relaxed);
    }
}

struct Acceptor {
    routes: Router,
    trust: Option<Trust>,
    http: Builder<TokioExecutor>,
    /// In order of arrival.
    strangers: Mutex<BTreeMap<u64, AbortHandle>>,
    strangers_calls: Arc<Semaphore>,
}

/// Never returns. With every place taken by known callers, it closes newcomers at once, so they try elsewhere.
pub(super) async fn serve(listener: &TcpListener, most: usize, routes: Router, trust: Option<Trust>) {
    let most = most.min(most_connections());
    METERS.connection_limit.store(most as u64, Relaxed);
    let places = Arc::new(Semaphore::new(most));
    let strangers_calls = Arc::new(Semaphore::new(STRANGERS_CALLS));
    let acceptor = Arc::new(Acceptor { routes, trust, http: http(), strangers: Mutex::default(), strangers_calls });
    let mut was_full = false;
    for number in 0.. {
        let Ok((socket, _)) = listener.accept().await else {
            sleep(AFTER_FAILED_ACCEPT).await;
            continue;
        };
        let is_full = places.available_permits() == 0 || acceptor.strangers().len() >= MOST_STRANGERS;
        let place = if is_full && acceptor.oust_a_stranger() {
            places.clone().acquire_owned().await.ok()
        } else {
            places.clone().try_acquire_owned().ok()
        };
        if !std::mem::replace(&mut was_full, place.is_none()) && was_full {
            tracing::warn!(
                most,
                "turning connections away; add gateways, or raise --max-connections and the limit on open files"
            );
        }
        let Some(place) = place.map(CountedPermit::new) else {
            METERS.connections_refused.fetch_add(1, Relaxed);
            continue;
        };
        let (mut strangers, acceptor) = (acceptor.strangers(), acceptor.clone());
        let visit = async move {
            acceptor.receive(socket, Arrival { number, at: Instant::now() }).await;
            acceptor.strangers().remove(&number);
            drop(place);
        };
        strangers.insert(number, tokio::spawn(visit).abort_handle());
    }
}

fn most_connections() -> usize {
    let files = raise_file_limit();
    (files - RESERVED_FILES.min(files / 2)).min(1 << 24) as usize
}

fn raise_file_limit() -> u64 {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let is_raised = current != maximum && setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).is_ok();
    if is_raised { maximum } else { current }.unwrap_or(u64::MAX)
}

fn http() -> Builder<TokioExecutor> {
    let mut http = Builder::new(TokioExecutor::new());
    // With a timer, each request's headers must arrive within 30 s of the last answer.
    http.http1().timer(TokioTimer::new()).max_buf_size(4 * HEADER_BYTES);
    http.http2()
        .timer(TokioTimer::new())
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(2 * WINDOW_BYTES)
        .max_concurrent_streams(CALLS_PER_CONNECTION)
        .max_header_list_size(HEADER_BYTES as u32);
    http
}

impl Acceptor {
    fn strangers(&self) -> MutexGuard<'_, BTreeMap<u64, AbortHandle>> {
        self.strangers.lock().expect("nothing panics under this lock")
    }

    fn oust_a_stranger(&self) -> bool {
        let oldest = self.strangers().pop_first();
        oldest.map(|(_, task)| task.abort()).is_some()
    }

    /// The futures are boxed, or every connection would take the memory of all three.
    async fn receive(&self, socket: TcpStream, arrival: Arrival) {
        let introduce_by = arrival.at + INTRODUCE_WITHIN;
        // These fail only if the connection already has.
        let _ = socket.set_nodelay(true);
        let _ = SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE));
        let descriptor = socket.as_raw_fd();
        let Some(trust) = &self.trust else {
            return Box::pin(self.converse(socket, descriptor, arrival)).await;
        };
        match Box::pin(timeout_at(introduce_by, TlsAcceptor::from(trust.current().api.clone()).accept(socket))).await {
            Ok(Ok(stream)) => Box::pin(self.converse(Box::new(stream), descriptor, arrival)).await,
            Ok(Err(error)) => tracing::debug!(%error, "a TLS handshake failed"),
            Err(_) => tracing::debug!("a TLS handshake took too long"),
        }
    }

    /// `socket` is the descriptor that `io` owns.
    #[allow(unsafe_code)]
    async fn converse(
        &self,
        io: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        socket: RawFd,
        arrival: Arrival,
    ) {
        let visitor = Arc::new(Visitor {
            latest: watch::Sender::default(),
            strangers_calls: self.strangers_calls.clone(),
            share: Mutex::default(),
            has_called_too_much: Notify::new(),
        });
        let mut latest = visitor.latest.subscribe();
        let answer = hyper::service::service_fn(|mut request: Request<Incoming>| {
            if request.uri().path() == LINK_PATH {
                // SAFETY: the connection owns the socket, and it is the connection that makes this call.
                tcp::resend_early((&unsafe { BorrowedFd::borrow_raw(socket) }).into());
            }
            request.extensions_mut().insert(Visit(visitor.clone()));
            self.routes.clone().oneshot(request)
        });
        let outstay = async {
            if timeout_at(arrival.at + INTRODUCE_WITHIN, latest.changed()).await.is_ok() {
                self.strangers().remove(&arrival.number);
                visitor.share.lock().expect("nothing panics under this lock").take();
                let standing = || latest.borrow().clone().filter(|caller| !caller.has_lapsed());
                while let Some(caller) = standing() {
                    caller.lapse().await;
                }
            }
        };
        let mut connection = pin!(self.http.serve_connection(TokioIo::new(io), answer));
        let serve = async {
            tokio::select! {
                biased;
                _ = &mut connection => return,
                () = outstay => connection.as_mut().graceful_shutdown(),
            }
            let _ = timeout(FAREWELL, connection).await;
        };
        tokio::select! {
            biased;
            () = visitor.has_called_too_much.notified() => {}
            () = serve => {}
        }
    }
}
