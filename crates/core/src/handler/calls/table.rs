//! One link's calls, in flat arrays: finding, adding and removing one allocates nothing and walks no tree.

use std::{collections::VecDeque, ops, time::Duration};

use super::Pending;
use crate::Ticket;

const FREE: Ticket = Ticket(0);
const NEVER: u64 = u64::MAX;
/// A table that has emptied keeps room for no more than this.
const KEPT_SLOTS: usize = 4096;
/// Deadlines are found by a scan, and each slot puts the next scan off by this much. So scans take a small share of the
/// time however many calls wait, and 100,000 calls make a wait end 2 ms late at worst.
const REST_PER_SLOT: Duration = Duration::from_nanos(20);

/// A ticket is its call's serial number, and then its slot, in 32 bits each.
#[derive(Default)]
pub(super) struct Table {
    slots: Vec<Option<Pending>>,
    /// By slot, and apart from the calls, so that a scan reads little.
    tickets: Vec<Ticket>,
    deadlines_us: Vec<u64>,
    free: Vec<u32>,
    serial: u32,
    /// Every call with its id on the link, in the order of both. Those that have gone are dropped lazily.
    arrivals: VecDeque<(u64, Ticket)>,
    /// So many of the first arrivals are saved or have gone.
    saved_arrivals: usize,
    unsaved_bytes: usize,
    /// No deadline is earlier.
    earliest_deadline: Option<Duration>,
    rest_until: Duration,
}

fn slot_of(ticket: Ticket) -> usize {
    ticket.0 as u32 as usize
}

fn micros(time: Duration) -> u64 {
    time.as_micros().try_into().unwrap_or(NEVER)
}

impl Table {
    pub(super) fn len(&self) -> usize {
        self.slots.len() - self.free.len()
    }

    pub(super) fn unsaved_bytes(&self) -> usize {
        self.unsaved_bytes
    }

    pub(super) fn contains(&self, ticket: Ticket) -> bool {
        self.tickets.get(slot_of(ticket)) == Some(&ticket)
    }

    pub(super) fn insert(&mut self, pending: Pending) -> Ticket {
        assert!(self.arrivals.back().is_none_or(|&(last, _)| last < pending.id), "the host lets only rising ids in");
        self.drop_departed_arrivals();
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.tickets.push(FREE);
            self.deadlines_us.push(NEVER);
            self.slots.len() as u32 - 1
        });
        self.serial = self.serial.checked_add(1).unwrap_or(1);
        let ticket = Ticket(u64::from(self.serial) << 32 | u64::from(slot));

        self.arrivals.push_back((pending.id, ticket));
        self.unsaved_bytes += pending.bytes as usize;
        self.tickets[slot as usize] = ticket;
        self.slots[slot as usize] = Some(pending);
        ticket
    }

    fn drop_departed_arrivals(&mut self) {
        while self.arrivals.front().is_some_and(|&(_, ticket)| !self.contains(ticket)) {
            self.arrivals.pop_front();
            self.saved_arrivals = self.saved_arrivals.saturating_sub(1);
        }
        // One long wait keeps all that came after it from reaching the front.
        if self.arrivals.len() > 4 * self.len() + 1024 {
            let tickets = &self.tickets;
            self.arrivals.retain(|(_, ticket)| tickets.get(slot_of(*ticket)) == Some(ticket));
            self.saved_arrivals = 0;
        }
    }

    pub(super) fn remove(&mut self, ticket: Ticket) -> Pending {
        self.note_saved(ticket);
        let slot = slot_of(ticket);
        let pending = self.slots[slot].take().expect("the call is pending");
        self.tickets[slot] = FREE;
        self.deadlines_us[slot] = NEVER;
        self.free.push(slot as u32);
        if self.len() == 0 && self.slots.len() > KEPT_SLOTS {
            *self = Self { serial: self.serial, ..Self::default() };
        }
        pending
    }

    /// The call no longer counts against its gateway's window.
    pub(super) fn note_saved(&mut self, ticket: Ticket) {
        let pending = &mut self[ticket];
        if !std::mem::replace(&mut pending.is_saved, true) {
            self.unsaved_bytes -= pending.bytes as usize;
        }
    }

    /// The id of the oldest call that is neither saved nor answered.
    pub(super) fn first_unsaved(&mut self) -> Option<u64> {
        while let Some(&(id, ticket)) = self.arrivals.get(self.saved_arrivals) {
            if self.contains(ticket) && !self[ticket].is_saved {
                return Some(id);
            }
            self.saved_arrivals += 1;
        }
        None
    }

    pub(super) fn find(&self, id: u64) -> Option<Ticket> {
        let place = self.arrivals.binary_search_by_key(&id, |&(id, _)| id).ok()?;
        Some(self.arrivals[place].1).filter(|&ticket| self.contains(ticket))
    }

    /// Oldest first.
    pub(super) fn all(&self) -> Vec<Ticket> {
        self.arrivals.iter().map(|&(_, ticket)| ticket).filter(|&ticket| self.contains(ticket)).collect()
    }

    pub(super) fn set_deadline(&mut self, ticket: Ticket, deadline: Duration) {
        self.deadlines_us[slot_of(ticket)] = micros(deadline);
        self.earliest_deadline = Some(self.earliest_deadline.map_or(deadline, |earliest| earliest.min(deadline)));
    }

    pub(super) fn next_scan_at(&self) -> Option<Duration> {
        self.earliest_deadline.map(|earliest| earliest.max(self.rest_until))
    }

    /// The calls whose deadlines have come, each only once.
    pub(super) fn take_overdue(&mut self, now: Duration) -> Vec<Ticket> {
        let mut overdue = Vec::new();
        if self.next_scan_at().is_none_or(|at| now < at) {
            return overdue;
        }
        let now_us = micros(now);
        let mut earliest_us = NEVER;
        for (deadline_us, &ticket) in self.deadlines_us.iter_mut().zip(&self.tickets) {
            if *deadline_us <= now_us {
                *deadline_us = NEVER;
                overdue.push(ticket);
            }
            earliest_us = earliest_us.min(*deadline_us);
        }
        self.earliest_deadline = (earliest_us != NEVER).then_some(Duration::from_micros(earliest_us));
        self.rest_until = now + REST_PER_SLOT * self.slots.len() as u32;
        overdue
    }
}

impl ops::Index<Ticket> for Table {
    type Output = Pending;

    fn index(&self, ticket: Ticket) -> &Pending {
        self.slots[slot_of(ticket)].as_ref().filter(|_| self.contains(ticket)).expect("the call is pending")
    }
}

impl ops::IndexMut<Ticket> for Table {
    fn index_mut(&mut self, ticket: Ticket) -> &mut Pending {
        let is_current = self.contains(ticket);
        self.slots[slot_of(ticket)].as_mut().filter(|_| is_current).expect("the call is pending")
    }
}
