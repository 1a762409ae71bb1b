//! What one attached shard or worker has been sent, and its next page of work.
//!
//! Work is read from the state only when it can be sent, so nothing piles up for a participant that is slow.

use std::mem;

use super::links::Address;
use crate::{
    Epoch, Sequence,
    handler::{Assignments, Reply},
    state::{Delivery, Grant, Participant, ShardId, State, Step},
};

/// A participant is sent this much, and one item more at most, before its gateway must ask for more.
pub(super) const PAGE_BYTES: usize = 256 << 10;
/// What an item is taken to cost besides its payload: to build and to hold, and on the wire.
const ITEM_OVERHEAD_BYTES: usize = 300;
const ITEM_WIRE_BYTES: usize = 64;
/// Room is made beforehand for up to this many.
const USUAL_ITEMS: u64 = 64;

pub(super) struct Line {
    pub(super) address: Address,
    pub(super) grant: Grant,
    /// The first delivery or dispatch that has not been sent.
    next: Sequence,
    /// What has been sent since the gateway last asked for more.
    page_bytes: usize,
    pub(super) is_due: bool,
    /// That of its last message.
    epoch: Epoch,

    /// A shard has decisions that wait for another message to travel with.
    pub(super) has_held_decisions: bool,
    /// Its deliveries have waited through one sweep.
    pub(super) was_passed_over: bool,
    /// Until a shard has been sent a floor that is past all it could have held when it attached.
    floors: Option<Floors>,

    /// A worker has been told which of its dispatches up to this one stood.
    announced: Sequence,
    /// Never worth a packet of their own, until many have waited.
    settled: Vec<Sequence>,
    revoked: Vec<Sequence>,
}

/// A shard that has lost a decision holds its part until the floor passes, and there may be no delivery to bring that.
#[derive(Clone, Copy)]
struct Floors {
    sent: Sequence,
    awaited: Sequence,
}

/// What was read from the state for a message.
#[derive(Default)]
pub(super) struct Load {
    items: usize,
    payload_bytes: usize,
}

impl Load {
    fn add(&mut self, payload_bytes: usize) {
        self.items += 1;
        self.payload_bytes += payload_bytes;
    }

    pub(super) fn bytes(&self) -> usize {
        self.items * ITEM_OVERHEAD_BYTES + self.payload_bytes
    }

    pub(super) fn wire_bytes(&self) -> usize {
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
            is_due: false,
            epoch: state.epoch(),
            has_held_decisions: false,
            was_passed_over: false,
            floors,
            announced: Sequence(0),
            settled: Vec::new(),
            revoked: Vec::new(),
        }
    }

    /// Tells the participant where its session stands.
    pub(super) fn announce(&mut self, state: &State) -> Reply {
        let Grant { session, serial, participant } = self.grant;
        let (position, running, wants_inventory) = match participant {
            Participant::Shard(shard) => (state.shard_position(shard), Vec::new(), state.wants_inventory(shard)),
            Participant::Worker => {
                let (issued, standing) = state.standing_dispatches(session, Sequence(0));
                self.announced = issued;
                (issued, standing.collect(), false)
            }
        };
        let lease = state.worker_lease(session).unwrap_or_default();
        let written_off = if let Participant::Shard(shard) = participant { state.written_off(shard) } else { None };
        Reply::Opened { epoch: state.epoch(), session, serial, position, running, lease, wants_inventory, written_off }
    }

    pub(super) fn has_work(&self, state: &State) -> bool {
        match self.grant.participant {
            Participant::Shard(shard) => state.deliveries_from(shard, self.next).next().is_some(),
            Participant::Worker => state.standing_dispatches(self.grant.session, self.next).1.next().is_some(),
        }
    }

    /// Whether it is owed something that only lets it forget, or raise its fence.
    pub(super) fn is_untidy(&self, state: &State) -> bool {
        if self.epoch < state.epoch() {
            return true;
        }
        match (self.grant.participant, self.floors) {
            (Participant::Shard(shard), Some(floors)) => state.floor(shard) > floors.sent,
            _ => !self.settled.is_empty(),
        }
    }

    pub(super) fn awaits_more(&self) -> bool {
        self.page_bytes >= PAGE_BYTES
    }

    pub(super) fn allow_more(&mut self) {
        self.page_bytes = 0;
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

    /// Any other dispatch that ends is never sent. The worker then sees a gap in the numbers, and claims again.
    fn knows_of(&self, dispatch: Sequence) -> bool {
        dispatch < self.next || dispatch <= self.announced
    }

    pub(super) fn read_work(&mut self, state: &State) -> (Reply, Load) {
        self.epoch = state.epoch();
        let mut load = Load::default();
        let message = match self.grant.participant {
            Participant::Shard(shard) => self.read_deliveries(shard, state, &mut load),
            Participant::Worker => Reply::Assignments(self.read_dispatches(state, &mut load)),
        };
        (message, load)
    }

    fn read_deliveries(&mut self, shard: ShardId, state: &State, load: &mut Load) -> Reply {
        self.has_held_decisions = false;
        state.prefetch_deliveries(shard, self.next);
        let most = state.next_delivery(shard).0.saturating_sub(self.next.0);
        let mut items = Vec::with_capacity(most.min(USUAL_ITEMS) as usize);
        for (number, delivery) in state.deliveries_from(shard, self.next) {
            self.next = number.next();
            load.add(if let Some(Delivery { step: Step::Prepare(payload), .. }) = &delivery {
                payload.len()
            } else {
                0
            });
            items.extend(delivery);
            if self.page_bytes + load.bytes() >= PAGE_BYTES {
                break;
            }
        }
        self.page_bytes += load.bytes();

        let floor = state.floor(shard);
        self.floors = self.floors.filter(|it| floor < it.awaited).map(|it| Floors { sent: floor, ..it });
        Reply::Deliveries { epoch: state.epoch(), floor, items, has_more: self.awaits_more() }
    }

    fn read_dispatches(&mut self, state: &State, load: &mut Load) -> Assignments {
        let (session, mut dispatches) = (self.grant.session, Vec::new());
        for number in state.standing_dispatches(session, self.next).1 {
            self.next = number.next();
            let dispatch = state.dispatch(session, number);
            load.add(dispatch.payload.len());
            dispatches.push(dispatch);
            if self.page_bytes + load.bytes() >= PAGE_BYTES {
                break;
            }
        }
        self.page_bytes += load.bytes();
        let (settled, revoked) = (mem::take(&mut self.settled), mem::take(&mut self.revoked));
        Assignments { epoch: state.epoch(), session, dispatches, settled, revoked, has_more: self.awaits_more() }
    }
}
