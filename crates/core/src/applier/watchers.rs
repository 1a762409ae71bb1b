//! The calls that are saved, and wait for their keys to get further. Their handlers keep everything else about them.

use std::{
    collections::{BTreeMap, hash_map::Entry},
    ops::RangeInclusive,
};

use super::Applier;
use crate::{
    ClientKeyedMap, Few, HashMap, KeyId, Kind, Milestone, Record, Status, StreamId, Ticket,
    handler::LARGE_ANSWER_BYTES,
    mail::{ApplierToHandler, Outcome, WaitEnd, Watch},
    state::{Page, ShelvedJob, Verdict},
};

/// How large the calls that only wait may be together. Their gateways keep them, to send again, in twice this room.
const WATCHING_BYTES: usize = 128 << 20;

#[derive(Clone, Copy)]
pub(super) struct Watcher {
    stream: StreamId,
    ticket: Ticket,
    /// Its place in the order of arrival.
    serial: u64,
    bytes: u32,
    until: Milestone,
    /// This call put the key on record.
    took_effect: bool,
}

#[derive(Default)]
pub(super) struct Watchers {
    /// One watcher of each key. Only retries and reads make `others`.
    first: ClientKeyedMap<KeyId, Watcher>,
    others: BTreeMap<(KeyId, StreamId, Ticket), Watcher>,
    /// The status with which each watched job was last shelved. Some that are no longer watched may be left.
    shelved: ClientKeyedMap<KeyId, Status>,
    filter: Filter,
    bytes: usize,
    /// How many each link has, so that one which ends with none, as nearly all do, needs no search.
    counts: HashMap<StreamId, usize>,
    last_serial: u64,
    /// Those next in line to be evicted, the oldest last. Some may have gone. It is filled only when it is needed.
    eviction_queue: Vec<(KeyId, Watcher)>,
}

/// Counts the watchers by some bits of their keys. Every key is looked for twice, and few are watched on any one replica,
/// so this spares most of them a search. Keys that are chosen to collide only lose that.
struct Filter(Box<[u32; Self::COUNTS]>, Box<[u64; Self::COUNTS / 64]>);

impl Default for Filter {
    fn default() -> Self {
        Self(Box::new([0; _]), Box::new([0; _]))
    }
}

impl Filter {
    const COUNTS: usize = 1 << 15;

    /// These bytes are hash in every kind of id.
    fn place(KeyId([.., high, low, _]): KeyId) -> usize {
        usize::from(u16::from_le_bytes([high, low])) % Self::COUNTS
    }

    /// It reads a bit for each count that is not 0, since those stay cached.
    fn may_have(&self, id: KeyId) -> bool {
        self.1[Self::place(id) / 64] >> (Self::place(id) % 64) & 1 == 1
    }

    fn count(&mut self, id: KeyId, change: i32) {
        let (Self(counts, bits), place) = (self, Self::place(id));
        let was_empty = counts[place] == 0;
        counts[place] = counts[place].checked_add_signed(change).expect("a watcher is removed once");
        bits[place / 64] ^= u64::from(was_empty != (counts[place] == 0)) << (place % 64);
    }
}

fn all_of(id: KeyId) -> RangeInclusive<(KeyId, StreamId, Ticket)> {
    (id, StreamId(0), Ticket(0))..=(id, StreamId(u64::MAX), Ticket(u64::MAX))
}

impl Watchers {
    #[inline(always)]
    fn has(&self, id: KeyId) -> bool {
        self.filter.may_have(id) && self.search(id)
    }

    fn search(&self, id: KeyId) -> bool {
        self.first.contains_key(&id) || (!self.others.is_empty() && self.others.range(all_of(id)).next().is_some())
    }

    fn len(&self) -> usize {
        self.first.len() + self.others.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.len() == 0
    }

    fn add(&mut self, stream: StreamId, &Watch { ticket, id, until, bytes, .. }: &Watch, took_effect: bool) {
        self.last_serial += 1;
        self.filter.count(id, 1);
        self.bytes += bytes as usize;
        *self.counts.entry(stream).or_default() += 1;
        let watcher = Watcher { stream, ticket, serial: self.last_serial, bytes, until, took_effect };
        match self.first.entry(id) {
            Entry::Vacant(vacant) => _ = vacant.insert(watcher),
            Entry::Occupied(_) => _ = self.others.insert((id, stream, ticket), watcher),
        }
    }

    pub(super) fn remove(&mut self, id: KeyId, stream: StreamId, ticket: Ticket) -> Option<Watcher> {
        let is_first = self.first.get(&id).is_some_and(|first| (first.stream, first.ticket) == (stream, ticket));
        let watcher = if is_first { self.first.remove(&id) } else { self.others.remove(&(id, stream, ticket)) }?;
        self.count_out(id, &watcher);
        Some(watcher)
    }

    fn count_out(&mut self, id: KeyId, watcher: &Watcher) {
        self.bytes -= watcher.bytes as usize;
        self.filter.count(id, -1);
        self.counts.entry(watcher.stream).and_modify(|count| *count -= 1);
    }

    /// A handler can end before it hears that one of its calls has begun to watch.
    pub(super) fn remove_link(&mut self, stream: StreamId) {
        if self.counts.remove(&stream).is_some_and(|count| count > 0) {
            for (id, watcher) in Vec::from_iter(self.all().filter(|(_, watcher)| watcher.stream == stream)) {
                self.remove(id, stream, watcher.ticket);
            }
        }
    }

    /// Removes those of a key's watchers that wait for no more than it has `reached`.
    fn take_satisfied(&mut self, id: KeyId, reached: Milestone) -> Few<Watcher> {
        let mut satisfied = Few::new();
        if let Entry::Occupied(first) = self.first.entry(id)
            && first.get().until <= reached
        {
            satisfied.push(first.remove());
        }
        if !self.others.is_empty() {
            let others = self.others.extract_if(all_of(id), |_, other| other.until <= reached);
            satisfied.extend(others.map(|(_, other)| other));
        }
        satisfied.iter().for_each(|watcher| self.count_out(id, watcher));
        satisfied
    }

    fn note_shelved(&mut self, id: KeyId, status: Status) {
        if self.shelved.len() > 2 * self.len() {
            let all = std::mem::take(&mut self.shelved);
            self.shelved = all.into_iter().filter(|(id, _)| self.has(*id)).collect();
        }
        self.shelved.insert(id, status);
    }

    fn all(&self) -> impl Iterator<Item = (KeyId, Watcher)> {
        let others = self.others.iter().map(|((id, ..), watcher)| (id, watcher));
        self.first.iter().chain(others).map(|(&id, &watcher)| (id, watcher))
    }

    fn newest_first(&self) -> Vec<(KeyId, Watcher)> {
        let mut all = Vec::from_iter(self.all());
        all.sort_unstable_by_key(|(_, watcher)| std::cmp::Reverse(watcher.serial));
        all
    }

    fn take_oldest(&mut self) -> Option<(KeyId, Watcher)> {
        loop {
            if self.eviction_queue.is_empty() {
                self.eviction_queue = self.newest_first();
            }
            let (id, Watcher { stream, ticket, .. }) = self.eviction_queue.pop()?;
            if let Some(watcher) = self.remove(id, stream, ticket) {
                return Some((id, watcher));
            }
        }
    }
}

impl Applier {
    #[cfg(test)]
    pub(crate) fn waiting_calls(&self) -> usize {
        self.watchers.len()
    }

    /// Returns nothing if the call now watches its key.
    pub(super) fn take_call_verdict(&mut self, stream: StreamId, watch: &Watch, verdict: Verdict) -> Option<Outcome> {
        let took_effect = match verdict {
            Verdict::Refused(refusal) => return Some(Outcome::Refused(refusal)),
            Verdict::CheckAgain => return Some(Outcome::CheckAgain),
            Verdict::NotOpen => return Some(Outcome::NotOpen { took_effect: false, as_of: self.state.applied() }),
            Verdict::Accepted => true,
            _ => false,
        };
        // Whatever else this entry has done to new work is among its effects and records, which come next.
        if !took_effect || watch.until == Milestone::Saved {
            let Some(open) = self.state.open(watch.id) else {
                return Some(Outcome::NotOpen { took_effect, as_of: self.state.applied() });
            };
            if watch.fingerprint.is_some_and(|own| own != open.fingerprint) {
                return Some(Outcome::Mismatch(open.fingerprint));
            } else if open.milestone >= watch.until {
                let status = self.copy_open_status(stream, watch.id);
                return Some(Outcome::Status { status, took_effect, end: WaitEnd::SoFar });
            }
        }
        self.watchers.add(stream, watch, took_effect);
        None
    }

    /// The same for a job that is on the shelf. It comes back before it starts or ends, so its watchers hear of that.
    pub(super) fn watch_shelved(&mut self, stream: StreamId, watch: &Watch, job: &ShelvedJob) -> Option<Outcome> {
        let (open, status) = (job.open(), self.state.shelved_progress(job).status);
        if watch.fingerprint.is_some_and(|own| own != open.fingerprint) {
            return Some(Outcome::Mismatch(open.fingerprint));
        } else if open.milestone >= watch.until {
            return Some(Outcome::Status { status: Some(status), took_effect: false, end: WaitEnd::SoFar });
        }
        self.watchers.add(stream, watch, false);
        self.watchers.note_shelved(watch.id, status);
        None
    }

    /// Keeps what a wait that ends early must say of each watched job in these new pages.
    pub(super) fn note_shelved(&mut self, pages: &[Page]) {
        for page in pages {
            for (row, id) in page.ids().enumerate() {
                if self.watchers.has(id) {
                    let job = page.job(row).expect("a page has a row for each of its ids");
                    self.watchers.note_shelved(id, self.state.shelved_progress(&job).status);
                }
            }
        }
    }

    #[inline]
    pub(super) fn note_underway(&mut self, id: KeyId) {
        // If the same entry has finished it too, its record will answer.
        if self.watchers.has(id) && self.state.open(id).is_some() {
            for watcher in self.watchers.take_satisfied(id, Milestone::Underway) {
                self.answer_from_state(id, watcher, WaitEnd::SoFar);
            }
        }
    }

    pub(super) fn note_finished(&mut self, id: KeyId, record: impl FnOnce() -> Record) {
        if !self.watchers.has(id) {
            return;
        }
        let record = record();
        // The copies of a job's status share what is large in it.
        let copied = if id.kind() == Kind::Transaction { record.status.bytes() } else { 0 };
        for watcher in self.watchers.take_satisfied(id, Milestone::Finished) {
            let has_room = copied < LARGE_ANSWER_BYTES || self.links.has_room_for_copy(watcher.stream);
            if has_room {
                self.links.note_copy(watcher.stream, copied);
            }
            self.answer(watcher, has_room.then(|| record.status.clone()), WaitEnd::Finished);
        }
    }

    pub(super) fn end_wait(&mut self, stream: StreamId, ticket: Ticket, id: KeyId) {
        if let Some(watcher) = self.watchers.remove(id, stream, ticket) {
            self.answer_from_state(id, watcher, WaitEnd::SoFar);
        }
    }

    /// Keeps room for other work by ending the oldest waits, so that short ones are seen through whatever else waits.
    pub(super) fn limit_waits(&mut self) {
        let most = self.settings.max_calls - self.settings.max_calls / 4;
        while self.watchers.len() > most || self.watchers.bytes > WATCHING_BYTES {
            let (id, watcher) = self.watchers.take_oldest().expect("there are too many");
            self.answer_from_state(id, watcher, WaitEnd::Evicted);
        }
    }

    pub(super) fn interrupt_waits(&mut self) {
        while let Some((id, watcher)) = self.watchers.take_oldest() {
            self.answer_from_state(id, watcher, WaitEnd::Interrupted);
        }
    }

    /// Returns nothing if the status is large, and there is no room for it.
    fn copy_open_status(&mut self, stream: StreamId, id: KeyId) -> Option<Status> {
        if !self.links.has_room_for_copy(stream) && self.state.transaction_status_bytes(id) >= Some(LARGE_ANSWER_BYTES)
        {
            return None;
        }
        let status = self.state.status(id).or_else(|| self.watchers.shelved.get(&id).cloned());
        let status = status.expect("a watched key is in memory or on the shelf");
        if id.kind() == Kind::Transaction {
            self.links.note_copy(stream, status.bytes());
        }
        Some(status)
    }

    fn answer_from_state(&mut self, id: KeyId, watcher: Watcher, end: WaitEnd) {
        let status = self.copy_open_status(watcher.stream, id);
        self.answer(watcher, status, end);
    }

    fn answer(&mut self, Watcher { stream, ticket, took_effect, .. }: Watcher, status: Option<Status>, end: WaitEnd) {
        self.links.tell(stream, ApplierToHandler::Call(ticket, Outcome::Status { status, took_effect, end }));
    }
}
