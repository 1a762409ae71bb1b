//! What a connection learns of its caller from the requests on it, and the room that it takes.

use std::sync::{
    Arc, Mutex,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use gavel_proto::{Code, Problem};
use gavel_trust::token::Role;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, watch};

use super::{
    Caller,
    holdings::{Account, Charge, Holdings, Owner},
};
use crate::meters::METERS;

/// Between all strangers. Loading the console takes about 25.
const STRANGERS_CALLS: usize = 4096;
const TURNED_AWAY_RETRY_AFTER_MS: u32 = 1000;

/// What all of a port's connections share.
pub(crate) struct Room {
    most_callers: usize,
    /// For connections that have shown a good token. An administrator's needs none.
    callers: Arc<Semaphore>,
    was_full: AtomicBool,
    strangers_calls: Arc<Semaphore>,
    holdings: Arc<Holdings>,
}

impl Room {
    pub(crate) fn new(most_callers: usize) -> Self {
        let [callers, strangers_calls] = [most_callers, STRANGERS_CALLS].map(|count| Arc::new(Semaphore::new(count)));
        Self { most_callers, callers, was_full: AtomicBool::new(false), strangers_calls, holdings: Arc::default() }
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

/// Goes with each request, so that its connection learns who is calling.
#[derive(Clone)]
pub(crate) struct Visit(pub(crate) Arc<Visitor>);

pub(crate) struct Visitor {
    room: Arc<Room>,
    pub(crate) latest: watch::Sender<Option<Caller>>,
    standing: Mutex<Standing>,
    pub(super) account: Arc<Account>,
    /// It has called too much as a stranger, or holds too much.
    pub(crate) must_close: Arc<Notify>,
}

enum Standing {
    /// Its first call is free, so that probes always get through.
    Silent,
    Stranger {
        calls: Vec<OwnedSemaphorePermit>,
    },
    Known {
        _place: Option<OwnedSemaphorePermit>,
    },
}

impl Visitor {
    pub(crate) fn new(room: Arc<Room>) -> Self {
        let must_close = Arc::new(Notify::new());
        let account = room.holdings.open(must_close.clone());
        Self { room, latest: watch::Sender::default(), standing: Mutex::new(Standing::Silent), account, must_close }
    }
}

impl Visit {
    pub(crate) fn open_buffer(&self) -> Charge {
        self.0.account.open_buffer()
    }

    /// A stranger's calls can be left open side by side, and each takes a serving thread's time to judge.
    pub(super) fn count_call(&self) {
        let Visitor { room, standing, must_close, .. } = &*self.0;
        match &mut *standing.lock().expect("nothing panics under this lock") {
            Standing::Known { .. } => {}
            silent @ Standing::Silent => *silent = Standing::Stranger { calls: Vec::new() },
            Standing::Stranger { calls } => match room.strangers_calls.clone().try_acquire_owned() {
                Ok(call) => calls.push(call),
                Err(_) => must_close.notify_one(),
            },
        }
    }

    /// Fails if there is no place for the connection, which then stays a stranger.
    pub(super) fn introduce(&self, caller: &Caller) -> Result<(), Problem> {
        let Visitor { room, standing, latest, account, .. } = &*self.0;
        let mut standing = standing.lock().expect("nothing panics under this lock");
        if !matches!(*standing, Standing::Known { .. }) {
            let place = room.callers.clone().try_acquire_owned().ok();
            if place.is_some() {
                room.was_full.store(false, Relaxed);
            } else if !caller.has_role(Role::Admin) {
                room.note_turned_away();
                let problem =
                    Problem::new(Code::Overloaded, "there are too many connections here; try another gateway");
                return Err(Problem { retry_after_ms: TURNED_AWAY_RETRY_AFTER_MS, ..problem });
            }
            *standing = Standing::Known { _place: place };
            let _ = account.owner.set(Owner { token: caller.token(), is_gateway: caller.has_role(Role::Gateway) });
        }
        // Only the first is worth waking the connection for.
        latest.send_if_modified(|latest| latest.replace(caller.clone()).is_none());
        Ok(())
    }
}
