//! Times the requests on one link, from when they are read to when their answers are ready to send.

use std::{sync::Mutex, time::Instant};

use foldhash::HashMap;
use gavel_core::handler::Request;
use gavel_proto::{Reply, reply::Body};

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

    pub(super) fn stop<'a>(&self, replies: impl Iterator<Item = &'a Reply>) {
        let mut running = self.0.lock().expect("nothing panics under this lock");
        if running.is_empty() {
            return;
        }
        let now = Instant::now();
        for Reply { id, body } in replies {
            match body {
                Some(Body::Transaction(_) | Body::Job(_)) => {
                    if let Some((operation, started)) = running.remove(id) {
                        METERS.requests(operation).observe(now - started);
                    }
                }
                Some(Body::Problem(problem)) => {
                    running.remove(id);
                    METERS.note_refusal(problem);
                }
                _ => {}
            }
        }
        if running.is_empty() {
            running.shrink_to(IDLE_CAPACITY);
        }
    }
}
