//! What a connection learns of its caller from the requests on it, and the room that it takes.

use std::sync::{
    Arc, Mutex, MutexGuard,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use axum::{
    extract::Request,
    http::{HeaderValue, header::CONTENT_TYPE},
};
use gavel_proto::{Code, Problem};
use gavel_trust::token::Role;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, watch};

use super::{
    Caller, Policy,
    holdings::{ALL_BYTES, Account, Charge, Holdings, Owner},
    rules,
};
use crate::{api::failure::is_grpc, loops, meters::METERS};

/// Between all strangers. Loading the console takes about 25.
const STRANGERS_CALLS: usize = 4096;
/// What strangers may have sent between them, on the connections that are still open.
const STRANGERS_BYTES: usize = 64 << 20;
/// So much of each is free, so that a probe, or a token that is on its way, always gets through.
const INTRODUCTION_BYTES: usize = 8 << 10;
/// They come out of the descriptors that are kept for strangers, so they are also at most an eighth of the usual places.
const SPARE_PLACES: usize = 256;
const TURNED_AWAY_RETRY_AFTER_MS: u32 = 1000;

/// What all of a port's connections share.
pub(crate) struct Room {
    policy: Policy,
    most_callers: usize,
    /// For connections that have shown a good token. An administrator's needs none.
    callers: Arc<Semaphore>,
    /// Beyond those, for each token's first few, so that no other token can keep it out.
    spare_places: Arc<Semaphore>,
    was_full: AtomicBool,
    strangers_calls: Arc<Semaphore>,
    /// Apart from the others, or strangers could have a token's connections closed.
    strangers_holdings: Arc<Holdings>,
    holdings: Arc<Holdings>,
}

impl Room {
    pub(in crate::api) fn new(policy: Policy, most_callers: usize) -> Self {
        let [callers, strangers_calls] = [most_callers, STRANGERS_CALLS].map(|count| Arc::new(Semaphore::new(count)));
        Self {
            policy,
            most_callers,
            callers,
            spare_places: Arc::new(Semaphore::new(SPARE_PLACES.min(most_callers.div_ceil(8)))),
            was_full: AtomicBool::new(false),
            strangers_calls,
            strangers_holdings: Holdings::new(STRANGERS_BYTES),
            holdings: Holdings::new(ALL_BYTES),
        }
    }

    pub(crate) fn note_turned_away(&self) {
        METERS.connections_refused.fetch_add(1, Relaxed);
        if !self.was_full.swap(true, Relaxed) {
            tracing::warn!(
                most = self.most_callers,
                "turning connections away; add gateways, or raise --max-connections and the limit on open files"
            );
        }
    }
}

/// Goes with each request, so that what it holds is charged to its connection.
#[derive(Clone)]
pub(crate) struct Visit(pub(crate) Arc<Visitor>);

/// What a connection found out about a request as it arrived.
#[derive(Clone)]
pub(super) struct Admission {
    pub(super) caller: Result<Caller, Problem>,
    /// A stranger's call has none.
    pub(super) charge: Option<Arc<Charge>>,
}

pub(crate) struct Visitor {
    room: Arc<Room>,
    pub(crate) latest: watch::Sender<Option<Caller>>,
    standing: Mutex<Standing>,
    pub(super) account: Arc<Account>,
    /// It holds too much.
    pub(crate) must_close: Arc<Notify>,
}

enum Standing {
    Stranger(Stranger),
    /// A stranger that has called too much. Its calls count until the last of them has ended.
    CutOff {
        _calls: Vec<OwnedSemaphorePermit>,
    },
    Known {
        _place: Option<OwnedSemaphorePermit>,
        _among_first: Option<OwnedSemaphorePermit>,
    },
}

#[derive(Default)]
struct Stranger {
    /// Its first call is free, so that probes always get through.
    has_called: bool,
    calls: Vec<OwnedSemaphorePermit>,
    sent_bytes: usize,
    charge: Option<Charge>,
}

impl Visitor {
    pub(crate) fn new(room: Arc<Room>) -> Self {
        let must_close = Arc::new(Notify::new());
        let account = room.holdings.open(must_close.clone());
        let standing = Mutex::new(Standing::Stranger(Stranger::default()));
        Self { room, latest: watch::Sender::default(), standing, account, must_close }
    }

    fn standing(&self) -> MutexGuard<'_, Standing> {
        self.standing.lock().expect("nothing panics under this lock")
    }

    pub(super) fn is_known(&self) -> bool {
        matches!(*self.standing(), Standing::Known { .. })
    }

    pub(super) fn is_cut_off(&self) -> bool {
        matches!(*self.standing(), Standing::CutOff { .. })
    }

    /// All that a stranger sends counts until it shows a token or goes, since the HTTP layer's buffers never shrink.
    pub(super) fn count_strangers_bytes(&self, bytes: usize) {
        let Standing::Stranger(Stranger { sent_bytes, charge, .. }) = &mut *self.standing() else { return };
        *sent_bytes += bytes;
        if *sent_bytes > INTRODUCTION_BYTES {
            let open = || self.room.strangers_holdings.open(self.must_close.clone()).open_buffer();
            charge.get_or_insert_with(open).raise_to(*sent_bytes);
        }
    }
}

/// Starts the tasks of the connection's HTTP/2 calls. One that was not admitted gets none, even to fail in.
impl<F: Future<Output: Send> + Send + 'static> hyper::rt::Executor<F> for Visit {
    fn execute(&self, call: F) {
        if !self.0.is_cut_off() {
            loops::spawn(call);
        }
    }
}

impl Visit {
    pub(crate) fn open_buffer(&self) -> Charge {
        self.0.account.open_buffer()
    }

    /// Finds out whose request it is, and counts it, unless the connection is cut off.
    ///
    /// Must be called by the connection itself, before the request waits anywhere.
    pub(crate) fn admit(&self, mut request: Request) -> Option<Request> {
        if self.0.is_cut_off() {
            return None;
        }
        let caller = self.0.room.policy.identify(&request).and_then(|caller| self.introduce(&caller).map(|()| caller));
        if caller.is_err() {
            self.count_call()?;
            // Nothing reads the others, and a few compressed bytes can stand for hundreds.
            let grpc = (CONTENT_TYPE, HeaderValue::from_static("application/grpc"));
            *request.headers_mut() = is_grpc(request.headers()).then_some(grpc).into_iter().collect();
        }
        let has_many_answers = rules::has_many_answers(request.uri().path());
        let charge = self.0.is_known().then(|| Arc::new(self.0.account.open_call(request.headers(), has_many_answers)));
        request.extensions_mut().insert(Admission { caller, charge });
        request.extensions_mut().insert(self.clone());
        Some(request)
    }

    /// A stranger's calls can be left open side by side, and each takes a serving thread's time to judge.
    fn count_call(&self) -> Option<()> {
        let mut standing = self.0.standing();
        if let Standing::Stranger(Stranger { has_called, calls, .. }) = &mut *standing
            && std::mem::replace(has_called, true)
        {
            let Ok(call) = self.0.room.strangers_calls.clone().try_acquire_owned() else {
                *standing = Standing::CutOff { _calls: std::mem::take(calls) };
                return None;
            };
            calls.push(call);
        }
        Some(())
    }

    /// Fails if there is no place for the connection, which then stays a stranger.
    fn introduce(&self, caller: &Caller) -> Result<(), Problem> {
        let Visitor { room, latest, account, .. } = &*self.0;
        let mut standing = self.0.standing();
        if !matches!(*standing, Standing::Known { .. }) {
            let among_first =
                caller.0.as_ref().and_then(|pass| pass.first_connections.clone().try_acquire_owned().ok());
            let mut place = room.callers.clone().try_acquire_owned().ok();
            if place.is_some() {
                room.was_full.store(false, Relaxed);
            } else if among_first.is_some() {
                place = room.spare_places.clone().try_acquire_owned().ok();
            }
            if place.is_none() && !caller.has_role(Role::Admin) {
                room.note_turned_away();
                let problem =
                    Problem::new(Code::Overloaded, "there are too many connections here; try another gateway");
                return Err(Problem { retry_after_ms: TURNED_AWAY_RETRY_AFTER_MS, ..problem });
            }
            *standing = Standing::Known { _place: place, _among_first: among_first };
            let _ = account.owner.set(Owner { token: caller.token(), is_gateway: caller.has_role(Role::Gateway) });
        }
        // Only the first is worth waking the connection for.
        latest.send_if_modified(|latest| latest.replace(caller.clone()).is_none());
        Ok(())
    }
}
