//! What a connection learns of its caller from the requests on it.

use std::sync::{Arc, Mutex};

use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, watch};

use super::Caller;

/// Goes with each request, so that its connection learns who is calling.
#[derive(Clone)]
pub(crate) struct Visit(pub(crate) Arc<Visitor>);

pub(crate) struct Visitor {
    pub(crate) latest: watch::Sender<Option<Caller>>,
    pub(crate) strangers_calls: Arc<Semaphore>,
    /// Its share of those, once it has made its first call, which is free so that probes always get through.
    pub(crate) share: Mutex<Option<Vec<OwnedSemaphorePermit>>>,
    pub(crate) has_called_too_much: Notify,
}

impl Visit {
    /// For a call without a good token in HTTP/2, where calls can be left open side by side.
    pub(super) fn count_call(&self) {
        let Visitor { latest, strangers_calls, share, has_called_too_much, .. } = &*self.0;
        match &mut *share.lock().expect("nothing panics under this lock") {
            _ if latest.borrow().is_some() => {}
            first @ None => *first = Some(Vec::new()),
            Some(share) => match strangers_calls.clone().try_acquire_owned() {
                Ok(call) => share.push(call),
                Err(_) => has_called_too_much.notify_one(),
            },
        }
    }

    pub(super) fn introduce(&self, caller: Caller) {
        // Only the first is worth waking the connection for.
        self.0.latest.send_if_modified(|latest| latest.replace(caller).is_none());
    }
}
