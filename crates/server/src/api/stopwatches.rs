//! Times the requests on one link, from when they are read to when their answers are ready to send.

use std::{sync::Mutex, time::Instant};

use foldhash::HashMap;
use gavel_core::handler::{Reply, Request};

use crate::meters::{METERS, Operation};

/// A link that has gone idle keeps room for no more than this.
const IDLE_CAPACITY: usize = 64;

/// Every call is answered or released, so this holds no more than the handler does.
#[derive(Default)]
pub(super) struct Stopwatches(Mutex<HashMap<u64, (Operation, Instant)>>);

impl Stopwatches {
    pub(super) fn start(&self, requests: &[(u64, Request)], read_at: Instant) {
        let mut calls = requests.iter().filter_map(|(id, request)| Some((*id, Operation::of(request)?))).peekable();
        if calls.peek().is_some() {
            let mut running = self.0.lock().expect("nothing panics under this lock");
            running.extend(calls.map(|(id, operation)| (id, (operation, read_at))));
        }
    }

    pub(super) fn cancel(&self, id: u64) {
        self.0.lock().expect("nothing panics under this lock").remove(&id);
    }

    pub(super) fn stop<'a>(&self, replies: impl IntoIterator<Item = &'a (u64, Reply)>) {
        let mut running = self.0.lock().expect("nothing panics under this lock");
        if running.is_empty() {
            return;
        }
        let now = Instant::now();
        for (id, reply) in replies {
            match reply {
                Reply::Status { .. } => {
                    if let Some((operation, started)) = running.remove(id) {
                        METERS.requests(operation).observe(now - started);
                    }
                }
                Reply::Refused(why) => {
                    running.remove(id);
                    METERS.note_refusal(&crate::wire::problem(why.clone()));
                }
                _ => {}
            }
        }
        if running.is_empty() {
            running.shrink_to(IDLE_CAPACITY);
        }
    }
}
