//! Which dispatches a worker starts, stops and answers. Nothing here does I/O.

use std::collections::{BTreeMap, BTreeSet};

use gavel_proto::{
    Assignments, Dispatch, SessionOpened, request,
    worker_report::{Ending, ending::Outcome},
};

use crate::participant::{Fence, Rejection, Stopped};

/// What the worker must do about an event.
#[derive(Debug, Default)]
pub struct Orders {
    /// The numbers of dispatches to abandon. They are never among those to start.
    pub stop: Vec<u64>,
    /// Those to stop, and to report once they have stopped. Only a desk that is `ending_attempts` has any.
    pub interrupt: Vec<u64>,
    pub start: Vec<Dispatch>,
    /// Those whose end is in the log. A handler that has completed its job by a transaction may still be running.
    pub settled: Vec<u64>,
    /// That of the message that brought the dispatches.
    pub epoch: u64,
    pub send: Vec<request::Body>,
}

/// What becomes of a dispatch that the cluster has asked the worker to stop.
#[derive(Debug, PartialEq)]
pub(super) enum Stop {
    /// Its handler must be interrupted.
    Running,
    /// It will never start, and this is to be reported.
    NotStarted(Ending),
    /// It has not been sent. Opening the session again announces it.
    Unseen,
    Over,
}

/// A worker's record of its session. It starts each dispatch at most once, and keeps each ending until it is in the log.
#[derive(Debug, Default)]
pub(super) struct Docket {
    fence: Fence,
    session: Option<u64>,
    /// The number of the last dispatch accounted for.
    position: u64,
    /// At or below `position`, and announced when the session was opened, but not yet received.
    announced: BTreeSet<u64>,
    /// Started and not settled, with the outcome once there is one.
    held: BTreeMap<u64, Option<Outcome>>,
}

impl Docket {
    pub(super) fn fence(&self) -> &Fence {
        &self.fence
    }

    /// Whether the cluster expects nothing more of this worker.
    pub(super) fn is_clear(&self) -> bool {
        self.held.is_empty() && self.announced.is_empty()
    }

    /// The number through which it needs no dispatch again.
    pub(super) fn received(&self) -> u64 {
        self.announced.first().map_or(self.position, |first| first - 1)
    }

    /// Catches up with what happened while there was no stream. Returns the dispatches to abandon.
    pub(super) fn open_session(&mut self, opened: &SessionOpened) -> Result<Vec<u64>, Stopped> {
        self.fence.open(opened)?;
        let mut stop = if self.session == Some(opened.session) { Vec::new() } else { self.close_session() };
        self.session = Some(opened.session);

        let running: BTreeSet<u64> = opened.running.iter().copied().collect();
        let ended = self.held.extract_if(..=opened.position, |number, _| !running.contains(number));
        stop.extend(ended.map(|(number, _)| number));
        self.announced.retain(|number| running.contains(number));
        self.announced.extend(running.range(self.position + 1..));
        self.position = self.position.max(opened.position);
        Ok(stop)
    }

    /// Forgets the session, but not the fence. Returns the dispatches to abandon.
    pub(super) fn close_session(&mut self) -> Vec<u64> {
        let closed = std::mem::take(self);
        self.fence = closed.fence;
        closed.held.into_keys().collect()
    }

    pub(super) fn receive(&mut self, assignments: Assignments) -> Result<Orders, Rejection> {
        self.fence.admit(&assignments.cluster, assignments.epoch)?;
        if self.session != Some(assignments.session) {
            return Err(Rejection::Misaddressed);
        }
        let new = assignments.dispatches.iter().map(|dispatch| dispatch.number).filter(|&n| n > self.position);
        if !new.zip(self.position + 1..).all(|(number, expected)| number == expected) {
            return Err(Rejection::Gap);
        }

        let mut orders = Orders { epoch: assignments.epoch, ..Orders::default() };
        for dispatch in assignments.dispatches {
            if self.announced.remove(&dispatch.number) || dispatch.number > self.position {
                self.position = self.position.max(dispatch.number);
                if assignments.stop.contains(&dispatch.number) {
                    // So that `stop` finds it not yet begun.
                    self.announced.insert(dispatch.number);
                } else if !assignments.revoked.contains(&dispatch.number) {
                    self.held.insert(dispatch.number, None);
                    orders.start.push(dispatch);
                }
            }
        }
        for number in &assignments.settled {
            self.announced.remove(number);
            self.held.remove(number);
        }
        orders.settled = assignments.settled;
        for number in assignments.revoked {
            self.announced.remove(&number);
            orders.stop.extend(self.held.remove(&number).map(|_| number));
        }
        Ok(orders)
    }

    pub(super) fn announced(&self) -> Vec<u64> {
        self.announced.iter().copied().collect()
    }

    /// An ending for each dispatch that may be on its way. The cluster ignores those that it has not made.
    pub(super) fn unseen(&self, slots: u32) -> impl Iterator<Item = Ending> {
        let not_started =
            |dispatch| Ending { dispatch, outcome: Some(Outcome::NotStarted("it had not arrived".into())) };
        (self.position + 1..=self.position + u64::from(slots)).map(not_started)
    }

    /// Takes a `stop`, after the rest of its message.
    pub(super) fn stop(&mut self, dispatch: u64) -> Stop {
        if self.announced.remove(&dispatch) {
            let outcome = Some(Outcome::NotStarted("it was stopped before it began".into()));
            self.held.insert(dispatch, outcome.clone());
            return Stop::NotStarted(Ending { dispatch, outcome });
        }
        match self.held.get(&dispatch) {
            Some(None) => Stop::Running,
            None if dispatch > self.position => Stop::Unseen,
            _ => Stop::Over,
        }
    }

    /// Records how a dispatch ended. Returns what to report, unless the cluster has stopped caring.
    pub(super) fn finish(&mut self, dispatch: u64, outcome: Outcome) -> Option<Ending> {
        *self.held.get_mut(&dispatch)? = Some(outcome.clone());
        Some(Ending { dispatch, outcome: Some(outcome) })
    }

    /// The endings to report again on a new stream.
    pub(super) fn unsettled(&self) -> impl Iterator<Item = Ending> {
        let finished = self.held.iter().filter(|(_, outcome)| outcome.is_some());
        finished.map(|(&dispatch, outcome)| Ending { dispatch, outcome: outcome.clone() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open(docket: &mut Docket, position: u64, running: &[u64]) -> Vec<u64> {
        let opened = SessionOpened {
            cluster: "c".into(),
            epoch: 2,
            session: 7,
            position,
            running: running.into(),
            ..Default::default()
        };
        docket.open_session(&opened).unwrap()
    }

    fn started(docket: &mut Docket, epoch: u64, numbers: &[u64]) -> Result<Vec<u64>, Rejection> {
        let dispatches = numbers.iter().map(|&number| Dispatch { number, ..Default::default() }).collect();
        let orders =
            docket.receive(Assignments { cluster: "c".into(), epoch, session: 7, dispatches, ..Default::default() })?;
        Ok(orders.start.iter().map(|dispatch| dispatch.number).collect())
    }

    #[test]
    fn starts_no_repeat_skips_no_gap_and_obeys_the_fence() {
        let mut docket = Docket::default();
        open(&mut docket, 0, &[]);
        assert_eq!(started(&mut docket, 2, &[1, 2]), Ok(vec![1, 2]));
        assert_eq!(started(&mut docket, 2, &[2, 3]), Ok(vec![3]));
        assert_eq!(started(&mut docket, 2, &[5]), Err(Rejection::Gap));
        assert_eq!(started(&mut docket, 1, &[4]), Err(Rejection::Fenced));
    }

    #[test]
    fn starts_nothing_that_is_another_sessions_or_has_been_revoked_or_has_ended() {
        let mut docket = Docket::default();
        open(&mut docket, 1, &[1]);
        open(&mut docket, 1, &[]);
        assert_eq!(started(&mut docket, 2, &[1]), Ok(vec![]));

        let dispatches = vec![Dispatch { number: 2, ..Default::default() }];
        let work = Assignments { cluster: "c".into(), epoch: 2, session: 7, dispatches, ..Default::default() };
        assert_eq!(docket.receive(Assignments { session: 6, ..work.clone() }).err(), Some(Rejection::Misaddressed));
        assert!(docket.receive(Assignments { revoked: vec![2], ..work }).unwrap().start.is_empty());
    }

    #[test]
    fn a_dispatch_that_is_stopped_before_it_arrives_never_starts() {
        let mut docket = Docket::default();
        open(&mut docket, 1, &[1]);
        assert!(matches!(docket.stop(1), Stop::NotStarted(_)));
        assert_eq!(started(&mut docket, 2, &[1, 2]), Ok(vec![2]));

        let dispatches = vec![Dispatch { number: 3, ..Default::default() }];
        let work = Assignments { cluster: "c".into(), epoch: 2, session: 7, dispatches, ..Default::default() };
        assert!(docket.receive(Assignments { stop: vec![3], ..work }).unwrap().start.is_empty());
        assert!(matches!(docket.stop(3), Stop::NotStarted(_)));
        assert_eq!(
            [1, 2, 3, 4].map(|number| docket.stop(number)),
            [Stop::Over, Stop::Running, Stop::Over, Stop::Unseen]
        );
        assert_eq!(docket.unsettled().count(), 2);
    }

    #[test]
    fn a_new_stream_brings_what_was_missed_and_reruns_nothing() {
        let mut docket = Docket::default();
        open(&mut docket, 0, &[]);
        started(&mut docket, 2, &[1, 2]).unwrap();
        let ending = docket.finish(2, Outcome::Result("done".into())).unwrap();

        // Meanwhile 1 was cancelled, 3 came and went, and 4 is new. The first new stream breaks at once.
        assert_eq!(open(&mut docket, 4, &[2, 4]), [1]);
        assert!(open(&mut docket, 4, &[2, 4]).is_empty());
        assert_eq!(started(&mut docket, 2, &[2, 3, 4]), Ok(vec![4]));
        assert_eq!(docket.unsettled().collect::<Vec<_>>(), [ending]);
    }
}
