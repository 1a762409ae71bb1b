//! Where streams wait while no replica is known to serve.
//!
//! Sent away, they would go round the replicas until one did, and a dial costs more packets than seconds of service.
//! So they may stay, and are told which other replicas are stalled too. They go on dialling only the rest, which are
//! either down, and so lose nothing by it, or the majority that this one is cut off from.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use super::{
    Address, Front, Reply,
    pace::CROWD,
    streams::{Wishes, scatter},
};
use crate::{Code, Name, Refusal, StreamId};

/// Reminders are promised within 2 s, and the SDKs give up after 4.
const REMIND_AFTER: Duration = Duration::from_millis(1200);
const REMINDERS_SPREAD_OVER: Duration = Duration::from_millis(500);
/// They come out a few at a time, since each has claims and calls to send at once.
const SWEEPS_TO_EMPTY: usize = 150;
const FEWEST_PER_SWEEP: usize = 4;

#[derive(Default)]
pub(super) struct WaitingRoom {
    /// Each with the time of its next reminder.
    streams: BTreeMap<StreamId, (Wishes, Duration)>,
    /// The most that it has held since it was last empty.
    fullest: usize,
    outlook: Outlook,
    /// Those who have yet to be let out go on hearing it, or they would give up and dial.
    last_order: Option<(Refusal, Arc<[Name]>)>,
}

/// What a replica knows of those in touch with it.
#[derive(Default)]
pub(crate) struct Outlook {
    /// Its own address, and those of the others that cannot serve. With none, nobody may wait.
    pub(crate) stalled: Arc<[Name]>,
    pub(crate) others: usize,
    pub(crate) is_any_serving: bool,
    /// How many streams the others serve, and how many are waiting there.
    pub(crate) streams: usize,
    pub(crate) waiting: usize,
}

impl WaitingRoom {
    pub(super) fn has(&self, stream: StreamId) -> bool {
        self.streams.contains_key(&stream)
    }

    pub(super) fn remove(&mut self, stream: StreamId) {
        self.streams.remove(&stream);
    }
}

fn next_reminder(stream: StreamId, now: Duration) -> Duration {
    now + REMIND_AFTER + scatter(stream, REMINDERS_SPREAD_OVER)
}

fn unevenly_spread() -> Refusal {
    Refusal::new(
        Code::Recovering,
        "the cluster is serving again, and this replica has more than its share; try another",
    )
}

impl Front {
    pub(crate) fn note_outlook(&mut self, outlook: Outlook) {
        self.waiting.outlook = outlook;
    }

    pub(crate) fn waiting(&self) -> usize {
        self.waiting.streams.len()
    }

    pub(super) fn brace_for_the_waiting(&mut self) {
        if self.waiting() + self.waiting.outlook.waiting >= CROWD {
            self.streams.pace.brace();
        }
    }

    /// Why streams should wait here, and who is stalled.
    fn order_to_wait(&self) -> Option<(Refusal, Arc<[Name]>)> {
        let Outlook { stalled, is_any_serving, .. } = &self.waiting.outlook;
        let why = self.closed.as_ref().filter(|_| self.leaving.is_none() && !is_any_serving && !stalled.is_empty())?;
        Some((why.clone(), stalled.clone()))
    }

    pub(super) fn decline(&mut self, to: Address, wishes: Wishes, why: Refusal) {
        if self.waiting() < self.settings.most_waiting
            && let Some(order) = self.order_to_wait()
        {
            self.waiting.last_order = Some(order);
            self.waiting.streams.insert(to.stream, (wishes, next_reminder(to.stream, self.now)));
            self.streams.send(to, Reply::Wait(why, self.waiting.outlook.stalled.clone()));
        } else {
            self.streams.send(to, Reply::Leave(why));
        }
    }

    pub(super) fn attend_to_waiting(&mut self) {
        let room = &mut self.waiting;
        room.fullest = if room.streams.is_empty() { 0 } else { room.fullest.max(room.streams.len()) };
        match self.order_to_wait() {
            Some(order) => self.waiting.last_order = Some(order),
            None => self.let_some_out(),
        }
        self.remind_waiting();
    }

    fn remind_waiting(&mut self) {
        let WaitingRoom { streams, last_order: Some((why, stalled)), .. } = &mut self.waiting else { return };
        for (&stream, (_, remind_at)) in streams.iter_mut().filter(|(_, (_, remind_at))| self.now >= *remind_at) {
            *remind_at = next_reminder(stream, self.now);
            self.streams.send(Address { stream, id: 0 }, Reply::Wait(why.clone(), stalled.clone()));
        }
    }

    /// The last replicas standing have gathered everybody's streams, so each keeps only about its share of a crowd.
    fn share(&self) -> usize {
        let Outlook { others, streams, waiting, .. } = self.waiting.outlook;
        let even = (self.streams() + self.waiting() + streams + waiting) / (others + 1);
        CROWD.max(if self.follows { even * 8 / 7 } else { even * 5 / 7 })
    }

    fn let_some_out(&mut self) {
        let share = self.share();
        for _ in 0..self.waiting.fullest.div_ceil(SWEEPS_TO_EMPTY).max(FEWEST_PER_SWEEP) {
            let Some((stream, (wishes, _))) = self.waiting.streams.pop_first() else { return };
            let to = Address { stream, id: 0 };
            if !wishes.movable || self.streams() < share {
                self.streams.forget_participants(stream);
                self.greet(to, wishes);
            } else {
                self.streams.send(to, Reply::Leave(self.refusal().unwrap_or_else(unevenly_spread)));
            }
        }
    }
}

#[cfg(test)]
mod tests;
