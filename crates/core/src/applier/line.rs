//! What one attached shard or worker has been sent, and its next page of work.
//!
//! Work is read from the state only when it can be sent, so nothing piles up for a participant that is slow.

use std::{collections::VecDeque, mem, time::Duration};

use super::links::Address;
use crate::{
    Epoch, Sequence,
    handler::Reply,
    rate::Rate,
    state::{Delivery, Grant, Participant, ShardId, State, Step},
    work_batch::{Contents, Message, WorkBatch},
};

/// A page is this much, and one item more at most. A gateway says when its participant has read each.
pub(super) const PAGE_BYTES: usize = 256 << 10;
/// A participant may have one page unread, and two more for each that it has lately read, up to this many. Word of a
/// page takes longer to come the busier the replica is, so a fixed number would slow the busiest shard just then.
const MOST_UNREAD_PAGES: usize = 16;
/// Together they fit in the 2 MiB that a gateway keeps for each stream. It may end one that has more waiting.
const MOST_HELD_BYTES: usize = 7 * PAGE_BYTES;
/// What a gateway counts for each message besides its bytes.
const MESSAGE_HELD_BYTES: usize = 512;
/// What an item is taken to cost besides its payload: to build and to hold, and on the wire.
const ITEM_OVERHEAD_BYTES: usize = 300;
const ITEM_WIRE_BYTES: usize = 64;
/// A worker's lists keep room for this many between two messages.
const KEPT_NUMBERS: usize = 16;

pub(super) struct Line {
    pub(super) address: Address,
    pub(super) grant: Grant,
    /// The first delivery or dispatch that has not been sent.
    next: Sequence,
    /// What has been sent since the last page ended.
    page_bytes: usize,
    /// The same, as a gateway counts it.
    page_held_bytes: usize,
    /// What each may hold at the gateway, oldest first.
    unread_pages: VecDeque<usize>,
    /// Its next item does not fit beside those.
    is_full: bool,
    pages_read: Rate,
    pub(super) is_due: bool,
    /// That of its last message.
    epoch: Epoch,

    /// Until a shard has been sent a floor that is past all it could have held when it attached.
    floors: Option<Floors>,

    /// A worker has been told which of its dispatches up to this one stood.
    announced: Sequence,
    /// Never worth a packet of their own, until many have waited.
    settled: Vec<Sequence>,
    revoked: Vec<Sequence>,
    stop: Vec<Sequence>,
    /// It is a worker that has not declared that it ends its own attempts. Only a new claim can change that.
    is_undeclared: bool,
    /// Its last message has invited it to.
    is_invited: bool,
}

/// A shard that has lost a decision holds its part until the floor passes, and there may be no delivery to bring that.
#[derive(Clone, Copy)]
struct Floors {
    sent: Sequence,
    awaited: Sequence,
}

/// What was read from the state for a message.
#[derive(Default)]
struct Load {
    items: usize,
    payload_bytes: usize,
    held_bytes: usize,
    most_held_bytes: usize,
}

impl Load {
    /// Returns false, and adds nothing, if the item does not fit.
    fn add(&mut self, payload_bytes: usize, name_bytes: usize) -> bool {
        let held_bytes = self.held_bytes + ITEM_WIRE_BYTES + name_bytes + payload_bytes;
        if held_bytes > self.most_held_bytes {
            return false;
        }
        self.items += 1;
        self.payload_bytes += payload_bytes;
        self.held_bytes = held_bytes;
        true
    }

    fn bytes(&self) -> usize {
        self.items * ITEM_OVERHEAD_BYTES + self.payload_bytes
    }

    fn wire_bytes(&self) -> usize {
        self.items * ITEM_WIRE_BYTES + self.payload_bytes
    }
}

impl Line {
    /// A worker needs no dispatch up to `received` again.
    pub(super) fn new(address: Address, grant: Grant, received: Sequence, state: &State) -> Self {
        let (next, floors) = match grant.participant {
            Participant::Shard(shard) => {
                (Sequence(0), Some(Floors { sent: Sequence(1), awaited: state.next_delivery(shard) }))
            }
            Participant::Worker => (received.min(state.standing_dispatches(grant.session, received).0).next(), None),
        };
        Self {
            address,
            grant,
            next,
            page_bytes: 0,
            page_held_bytes: 0,
            unread_pages: VecDeque::new(),
            is_full: false,
            pages_read: Rate::default(),
            is_due: false,
            epoch: state.epoch(),
            floors,
            announced: Sequence(0),
            settled: Vec::new(),
            revoked: Vec::new(),
            stop: Vec::new(),
            is_undeclared: grant.participant == Participant::Worker && !state.ends_attempts(grant.session),
            is_invited: false,
        }
    }

    /// Tells the participant where its session stands.
    pub(super) fn announce(&mut self, state: &State) -> Reply {
        let Grant { session, serial, participant } = self.grant;
        let (position, running, wants_inventory) = match participant {
            Participant::Shard(shard) => (state.shard_position(shard), Vec::new(), state.wants_inventory(shard)),
            Participant::Worker => {
                self.announced = state.standing_dispatches(session, Sequence(0)).0;
                // It stops any handler that is not listed, and these are only to be forgotten.
                self.settled.extend(state.completed_dispatches(session));
                let mut listed = [&self.settled[..], &state.awaited_dispatches(session)].concat();
                listed.sort();
                (self.announced, listed, false)
            }
        };
        let lease = state.worker_lease(session).unwrap_or_default();
        let written_off = if let Participant::Shard(shard) = participant { state.written_off(shard) } else { None };
        self.is_invited = self.invites(state);
        Reply::Opened {
            epoch: state.epoch(),
            session,
            serial,
            position,
            running,
            stop: state.dispatches_to_stop(session),
            invites_to_end_attempts: self.is_invited,
            lease,
            wants_inventory,
            written_off,
        }
    }

    fn invites(&self, state: &State) -> bool {
        self.is_undeclared && state.rules().workers_end_attempts()
    }

    pub(super) fn has_work(&self, state: &State) -> bool {
        match self.grant.participant {
            Participant::Shard(shard) => state.deliveries_from(shard, self.next).next().is_some(),
            Participant::Worker => state.standing_dispatches(self.grant.session, self.next).1.next().is_some(),
        }
    }

    /// Whether it is owed something that only lets it forget, raise its fence, or declare itself after an upgrade.
    pub(super) fn is_untidy(&self, state: &State) -> bool {
        if self.epoch < state.epoch() || self.is_invited != self.invites(state) {
            return true;
        }
        match (self.grant.participant, self.floors) {
            (Participant::Shard(shard), Some(floors)) => state.floor(shard) > floors.sent,
            _ => !self.settled.is_empty(),
        }
    }

    /// Whether it is sent nothing until it has read a page.
    pub(super) fn awaits_more(&mut self, now: Duration) -> bool {
        if self.unread_pages.is_empty() {
            return false;
        }
        self.pages_read.advance(now);
        self.is_full || self.unread_pages.len() >= (1 + 2 * self.pages_read.recent()).min(MOST_UNREAD_PAGES)
    }

    /// Returns whether it was waiting for that.
    pub(super) fn note_page_read(&mut self, now: Duration) -> bool {
        let was_waiting = self.awaits_more(now);
        if self.unread_pages.pop_front().is_some() {
            self.is_full = false;
            self.pages_read.add(1);
        }
        was_waiting
    }

    /// Whether its last message ended with a page, and not with its work.
    pub(super) fn was_cut_short(&self, state: &State) -> bool {
        !self.unread_pages.is_empty() && self.page_bytes == 0 && self.has_work(state)
    }

    pub(super) fn settle(&mut self, dispatch: Sequence) {
        if self.knows_of(dispatch) {
            self.settled.push(dispatch);
        }
    }

    pub(super) fn revoke(&mut self, dispatch: Sequence) {
        if self.knows_of(dispatch) {
            self.revoked.push(dispatch);
        }
    }

    /// A worker that does not know of the dispatch claims again, and can then say that it never began.
    pub(super) fn stop(&mut self, dispatch: Sequence) {
        self.stop.push(dispatch);
    }

    /// Any other dispatch that ends is never sent. The worker then sees a gap in the numbers, and claims again.
    fn knows_of(&self, dispatch: Sequence) -> bool {
        dispatch < self.next || dispatch <= self.announced
    }

    pub(super) fn shard(&self) -> Option<ShardId> {
        if let Participant::Shard(shard) = self.grant.participant { Some(shard) } else { None }
    }

    /// Adds its next message to the batch, and returns what that has cost to build, as bytes.
    pub(super) fn read_work(&mut self, state: &State, batch: &mut WorkBatch) -> usize {
        self.epoch = state.epoch();
        let most_held_bytes = match self.unread_pages.iter().sum::<usize>() {
            0 => usize::MAX,
            unread_bytes => MOST_HELD_BYTES.saturating_sub(unread_bytes + self.page_held_bytes),
        };
        let mut load = Load { held_bytes: MESSAGE_HELD_BYTES, most_held_bytes, ..Load::default() };
        let contents = match self.grant.participant {
            Participant::Shard(shard) => self.read_deliveries(shard, state, batch, &mut load),
            Participant::Worker => self.read_dispatches(state, batch, &mut load),
        };
        self.page_bytes += load.bytes();
        self.page_held_bytes += load.held_bytes;
        let has_more = self.page_bytes >= PAGE_BYTES;
        if has_more {
            self.page_bytes = 0;
            self.unread_pages.push_back(mem::take(&mut self.page_held_bytes));
        }
        batch.messages.push(Message { to: self.address.id, has_more, contents });
        batch.bytes += load.wire_bytes();
        load.bytes()
    }

    fn read_deliveries(&mut self, shard: ShardId, state: &State, batch: &mut WorkBatch, load: &mut Load) -> Contents {
        state.prefetch_deliveries(shard, self.next);
        let earlier = batch.deliveries.len();
        for (number, delivery) in state.deliveries_from(shard, self.next) {
            let payload_bytes = if let Some(Delivery { step: Step::Prepare(payload), context, .. }) = &delivery {
                payload.len() + context.as_ref().map_or(0, |context| context.as_bytes().len())
            } else {
                0
            };
            if !load.add(payload_bytes, delivery.as_ref().map_or(0, |it| it.transaction.len())) {
                self.is_full = true;
                break;
            }
            self.next = number.next();
            batch.deliveries.extend(delivery);
            if self.page_bytes + load.bytes() >= PAGE_BYTES {
                break;
            }
        }

        let floor = state.floor(shard);
        self.floors = self.floors.filter(|it| floor < it.awaited).map(|it| Floors { sent: floor, ..it });
        Contents::Shard { floor, deliveries: batch.deliveries.len() - earlier }
    }

    fn read_dispatches(&mut self, state: &State, batch: &mut WorkBatch, load: &mut Load) -> Contents {
        let session = self.grant.session;
        for number in state.standing_dispatches(session, self.next).1 {
            let dispatch = state.dispatch(session, number);
            let first_job_bytes = dispatch.first_job.as_ref().map_or(0, |key| key.len());
            if !load.add(dispatch.payload.len(), dispatch.job.len() + dispatch.queue.len() + first_job_bytes) {
                self.is_full = true;
                break;
            }
            self.next = number.next();
            batch.dispatches.push(dispatch);
            if self.page_bytes + load.bytes() >= PAGE_BYTES {
                break;
            }
        }

        let [settled, revoked, stop] = [&mut self.settled, &mut self.revoked, &mut self.stop].map(|numbers| {
            let count = numbers.len();
            batch.numbers.append(numbers);
            numbers.shrink_to(KEPT_NUMBERS);
            count
        });
        self.is_invited = self.invites(state);
        Contents::Worker { session, dispatches: load.items, settled, revoked, stop, invites: self.is_invited }
    }
}
