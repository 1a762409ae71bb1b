//! Bounds what connections hold in open calls, their buffers, and answers that have been encoded and not yet sent.
//!
//! When they hold too much between them, the token that holds most loses its fullest. Refusing newcomers instead would
//! let one caller that reads nothing keep everybody else from an answer.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    sync::{
        Arc, Mutex, MutexGuard, OnceLock, Weak,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use axum::{body::Body, http::HeaderMap, response::Response};
use bytes::Bytes;
use foldhash::HashMap;
use gavel_proto::{Code, Problem};
use http_body::Body as _;
use http_body_util::{BodyExt, Full};
use tokio::sync::Notify;

pub(super) const ALL_BYTES: usize = 1 << 30;
/// A connection that holds this much is refused single answers that are large.
const CONNECTION_BYTES: usize = 64 << 20;
const LARGE_BYTES: usize = 4 << 10;
/// A gateway's link holds up to this for all its callers, and must not be closed before those that hold more for one.
const LINK_BYTES: usize = 16 << 20;
/// What an open call is taken to cost. A connection's first is counted mostly in the limit on connections.
const FIRST_CALL_BYTES: usize = 4 << 10;
const CALL_BYTES: usize = 16 << 10;
const STREAM_BYTES: usize = 32 << 10;
/// What a request's header and a piece of an answer cost besides their own bytes.
const HEADER_BYTES: usize = 128;
const PIECE_BYTES: usize = 1 << 10;

pub(super) struct Holdings {
    most_bytes: usize,
    bytes: AtomicUsize,
    last_number: AtomicU64,
    /// Those that have not been told to close.
    accounts: Mutex<BTreeMap<u64, Weak<Account>>>,
}

/// What one connection holds.
pub(super) struct Account {
    holdings: Arc<Holdings>,
    number: u64,
    bytes: AtomicUsize,
    pub(super) owner: OnceLock<Owner>,
    must_close: Arc<Notify>,
}

/// The first good token that a connection showed.
#[derive(PartialEq, Eq, Hash)]
pub(super) struct Owner {
    pub(super) token: Option<Arc<str>>,
    pub(super) is_gateway: bool,
}

/// Counts against its account until it is dropped.
pub(crate) struct Charge {
    account: Arc<Account>,
    bytes: usize,
}

struct Piece {
    data: Bytes,
    _charge: Charge,
}

impl Holdings {
    pub(super) fn new(most_bytes: usize) -> Arc<Self> {
        Arc::new(Self { most_bytes, bytes: 0.into(), last_number: 0.into(), accounts: Mutex::default() })
    }

    fn accounts(&self) -> MutexGuard<'_, BTreeMap<u64, Weak<Account>>> {
        self.accounts.lock().expect("nothing panics under this lock")
    }

    pub(super) fn open(self: &Arc<Self>, must_close: Arc<Notify>) -> Arc<Account> {
        let number = self.last_number.fetch_add(1, Relaxed);
        let account = Arc::new(Account {
            holdings: self.clone(),
            number,
            bytes: AtomicUsize::new(0),
            owner: OnceLock::new(),
            must_close,
        });
        self.accounts().insert(number, Arc::downgrade(&account));
        account
    }

    /// Frees an eighth of the room, so that this is seldom needed.
    fn close_fullest(&self) {
        let mut accounts = self.accounts();
        let with_bytes = |account: Arc<Account>| (account.bytes.load(Relaxed), account);
        let mut open = Vec::from_iter(accounts.values().filter_map(Weak::upgrade).map(with_bytes));
        let mut held: usize = open.iter().map(|(bytes, _)| bytes).sum();
        if held > self.most_bytes {
            tracing::warn!(bytes = held, "closing the connections that hold most in requests and unread answers");
            // Each is ranked by what its token would still hold once that token's fuller connections had been closed.
            open.sort_by_key(|&(bytes, _)| bytes);
            let mut by_owner = HashMap::<Option<&Owner>, usize>::default();
            let mut ranked = Vec::from_iter(open.iter().map(|(bytes, account)| {
                let owner = account.owner.get();
                let total = by_owner.entry(owner).or_default();
                *total += bytes;
                let excused = if owner.is_some_and(|owner| owner.is_gateway) { LINK_BYTES } else { 0 };
                (total.saturating_sub(excused), *bytes, account)
            }));
            ranked.sort_by_key(|&(rank, bytes, _)| Reverse((rank, bytes)));
            for (_, bytes, account) in ranked {
                accounts.remove(&account.number);
                account.must_close.notify_one();
                held -= bytes;
                if held <= self.most_bytes - self.most_bytes / 8 {
                    break;
                }
            }
        }
        // An account that is dropped takes the lock.
        drop(accounts);
    }
}

impl Account {
    fn charge(self: &Arc<Self>, bytes: usize) -> Charge {
        let mut charge = Charge { account: self.clone(), bytes: 0 };
        charge.raise_to(bytes);
        charge
    }

    /// For the buffer that a request is read into.
    pub(super) fn open_buffer(self: &Arc<Self>) -> Charge {
        self.charge(0)
    }

    pub(super) fn open_call(self: &Arc<Self>, headers: &HeaderMap, is_stream: bool) -> Charge {
        let call = match self.bytes.load(Relaxed) {
            0 => FIRST_CALL_BYTES,
            _ if is_stream => STREAM_BYTES,
            _ => CALL_BYTES,
        };
        let headers = headers.iter().map(|(name, value)| HEADER_BYTES + name.as_str().len() + value.len());
        self.charge(call + headers.sum::<usize>())
    }
}

impl Charge {
    #[cfg(test)]
    pub(crate) fn of_nobody() -> Self {
        Holdings::new(ALL_BYTES).open(Arc::default()).open_buffer()
    }

    /// For a stream's buffers, which never shrink.
    pub(super) fn raise_to(&mut self, bytes: usize) {
        if let more @ 1.. = bytes.saturating_sub(self.bytes) {
            self.bytes = bytes;
            self.account.bytes.fetch_add(more, Relaxed);
            if self.account.holdings.bytes.fetch_add(more, Relaxed) + more > self.account.holdings.most_bytes {
                self.account.holdings.close_fullest();
            }
        }
    }

    pub(crate) fn set_to(&mut self, bytes: usize) {
        if let less @ 1.. = self.bytes.saturating_sub(bytes) {
            self.bytes = bytes;
            self.account.bytes.fetch_sub(less, Relaxed);
            self.account.holdings.bytes.fetch_sub(less, Relaxed);
        }
        self.raise_to(bytes);
    }

    /// The HTTP layer keeps what this returns until it has been written to the socket.
    fn hold(&self, data: Bytes) -> Bytes {
        Bytes::from_owner(Piece { _charge: self.account.charge(data.len() + PIECE_BYTES), data })
    }

    /// Counts a call and the buffer that it encodes in for as long as it is open, and each of its answers until sent.
    pub(super) fn answer_often(mut self, response: Response) -> Response {
        let call_bytes = self.bytes;
        let mut hold = move |data: Bytes| {
            self.raise_to(call_bytes + data.len());
            self.hold(data)
        };
        response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&mut hold))))
    }

    /// Counts a call's one answer at once, since the HTTP layer may not ask for it until there is room to send it.
    pub(super) async fn answer_once(self, response: Response) -> Result<Response, Problem> {
        if response.body().is_end_stream() {
            return Ok(response);
        }
        let unknown = |why| Problem::new(Code::OutcomeUnknown, format!("{why}; try again with the same key"));
        let (head, body) = response.into_parts();
        let collected = body.collect().await.map_err(|_| unknown("the answer could not be encoded"))?;
        let trailers = collected.trailers().cloned();
        let data = collected.to_bytes();
        if data.len() > LARGE_BYTES && self.account.bytes.load(Relaxed) > CONNECTION_BYTES {
            return Err(unknown("this connection has left too many answers unread"));
        }
        // A copy, since the buffer that it was encoded in may be far larger.
        let data = Full::new(self.hold(Bytes::copy_from_slice(&data)));
        let body = match trailers {
            Some(trailers) => Body::new(data.with_trailers(std::future::ready(Some(Ok(trailers))))),
            None => Body::new(data),
        };
        Ok(Response::from_parts(head, body))
    }
}

impl AsRef<[u8]> for Piece {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set_to(0);
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.holdings.accounts().remove(&self.number);
    }
}

#[cfg(test)]
mod tests {
    use std::{
        pin::pin,
        task::{Context, Waker},
    };

    use super::*;

    fn must_close(account: &Account) -> bool {
        pin!(account.must_close.notified()).poll(&mut Context::from_waker(Waker::noop())).is_ready()
    }

    fn open(holdings: &Arc<Holdings>, token: &str, is_gateway: bool) -> Arc<Account> {
        let account = holdings.open(Arc::default());
        let _ = account.owner.set(Owner { token: Some(token.into()), is_gateway });
        account
    }

    #[test]
    fn a_token_that_spreads_what_it_holds_over_many_connections_has_nobody_elses_closed() {
        for (is_gateway, each) in [(true, 8 << 20), (false, 1 << 20)] {
            let holdings = Holdings::new(ALL_BYTES);
            let honest = open(&holdings, "honest", false).charge(2 << 20);
            let hoard = Vec::from_iter((0..ALL_BYTES / each).map(|_| open(&holdings, "eve", is_gateway).charge(each)));
            assert!(!must_close(&honest.account) && hoard.iter().any(|charge| must_close(&charge.account)));
        }
    }

    #[test]
    fn the_connection_that_holds_most_is_closed_and_no_other() {
        let holdings = Holdings::new(ALL_BYTES);
        let [hoarder, modest] = [(); 2].map(|()| holdings.open(Arc::default()));
        let mut charges = vec![hoarder.charge(ALL_BYTES - CALL_BYTES), modest.charge(CALL_BYTES)];
        assert!(!must_close(&hoarder));

        // What the first holds is not free until its connection has gone.
        charges.extend((0..10).map(|_| modest.charge(CALL_BYTES)));
        assert!(must_close(&hoarder) && !must_close(&modest));
        drop((charges, hoarder, modest));
        assert_eq!((holdings.bytes.load(Relaxed), holdings.accounts().len()), (0, 0));
    }

    #[test]
    fn many_that_each_hold_less_than_a_gateways_link_are_closed_before_it() {
        let holdings = Holdings::new(ALL_BYTES);
        let link = open(&holdings, "gateway", true);
        let _held = link.charge(8 << 20);
        let crowd = Vec::from_iter((0..1024).map(|n| open(&holdings, &n.to_string(), false).charge(1 << 20)));
        assert!(!must_close(&link) && crowd.iter().any(|charge| must_close(&charge.account)));
    }
}
