//! The applier's side of each handler: its mail, and how much work and how many large answers it has outstanding.
//!
//! A link can end at any moment, so whatever is done to one that has ended does nothing.

use std::{mem, time::Duration};

use super::Output;
use crate::{
    Epoch, HashMap, Mail, StreamId,
    handler::{LARGE_ANSWER_BYTES, Reply},
    mail::ApplierToHandler,
    rate::Rate,
    tuning::{QUICKEST_BLIND_PINGS, WORK_BYTES_PER_PING},
    work_batch::{UsualLengths, WorkBatch},
};

/// How much may have been copied for large answers that await their frames.
const COPIED_BYTES: usize = 64 << 20;

/// One participant, on one link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Address {
    pub(super) stream: StreamId,
    pub(super) id: u64,
}

#[derive(Default)]
struct Link {
    mail: Mail<ApplierToHandler>,
    /// How many messages its mail has lately had, so that the next seldom has to grow.
    usual_items: usize,
    copied_bytes: usize,
    /// It comes last in the mail.
    work: Option<WorkBatch>,
    usual_work: UsualLengths,
    /// Of the earlier work that its participants have been sent since its last ping.
    work_bytes: usize,
    work_bytes_read: Rate,
    /// When the applier last heard of a ping, and how long that was after the one before.
    pinged_at: Duration,
    ping_gap: Duration,
}

impl Link {
    fn has_mail(&self) -> bool {
        !self.mail.items.is_empty() || self.work.is_some()
    }

    fn takes_work(&self) -> bool {
        // A distant gateway's pings do not show that it reads, so the window only makes up for pings that a step hid.
        let hidden_pings = self.ping_gap.as_micros() as usize / QUICKEST_BLIND_PINGS.as_micros() as usize;
        let grown_bytes = (self.work_bytes_read.recent() / 2).min(hidden_pings.saturating_mul(WORK_BYTES_PER_PING));
        let window_bytes = grown_bytes.max(WORK_BYTES_PER_PING);
        self.work_bytes + self.work.as_ref().map_or(0, |work| work.bytes) < window_bytes
    }

    fn take_mail(&mut self) -> Mail<ApplierToHandler> {
        if let Some(work) = self.work.take() {
            self.usual_work.note(&work);
            self.work_bytes += work.bytes;
            self.mail.push(ApplierToHandler::Work(work));
            if !self.takes_work() {
                self.mail.push(ApplierToHandler::WorkHeldUp);
            }
        }
        self.usual_items = self.mail.items.len().max(self.usual_items * 7 / 8);
        mem::take(&mut self.mail)
    }
}

#[derive(Default)]
pub(super) struct Links {
    open: HashMap<StreamId, Link>,
    /// Those that have mail.
    due: Vec<StreamId>,
    copied_bytes: usize,
}

impl Links {
    pub(super) fn open(&mut self, stream: StreamId) {
        self.open.insert(stream, Link::default());
    }

    pub(super) fn is_open(&self, stream: StreamId) -> bool {
        self.open.contains_key(&stream)
    }

    pub(super) fn remove(&mut self, stream: StreamId) {
        self.copied_bytes -= self.open.remove(&stream).map_or(0, |link| link.copied_bytes);
    }

    pub(super) fn tell(&mut self, stream: StreamId, message: ApplierToHandler) {
        let Some(link) = self.open.get_mut(&stream) else { return };
        if !link.has_mail() {
            link.mail.items.reserve(link.usual_items + link.usual_items / 4);
            self.due.push(stream);
        }
        link.mail.push(message);
    }

    pub(super) fn tell_all(&mut self, message: impl Fn() -> ApplierToHandler) {
        for stream in Vec::from_iter(self.open.keys().copied()) {
            self.tell(stream, message());
        }
    }

    pub(super) fn reply(&mut self, to: Address, reply: Reply) {
        self.tell(to.stream, ApplierToHandler::Reply(to.id, reply));
    }

    /// Has `read` add to the work that an open link's participants are sent at the next flush.
    pub(super) fn add_work<T>(
        &mut self,
        stream: StreamId,
        epoch: Epoch,
        readers_time: Duration,
        read: impl FnOnce(&mut WorkBatch) -> T,
    ) -> T {
        let link = self.open.get_mut(&stream).expect("a link's participants are detached when it ends");
        link.work_bytes_read.advance(readers_time);
        if !link.has_mail() {
            self.due.push(stream);
        }
        read(link.work.get_or_insert_with(|| link.usual_work.new_batch(epoch)))
    }

    /// Whether its participants may be sent more work now.
    pub(super) fn takes_work(&self, stream: StreamId) -> bool {
        self.open.get(&stream).is_none_or(Link::takes_work)
    }

    pub(super) fn note_work_read(&mut self, stream: StreamId, bytes: usize, readers_time: Duration, now: Duration) {
        let Some(link) = self.open.get_mut(&stream) else { return };
        link.work_bytes -= bytes;
        if now > link.pinged_at {
            link.ping_gap = now - mem::replace(&mut link.pinged_at, now);
        }
        link.work_bytes_read.advance(readers_time);
        link.work_bytes_read.add(bytes);
        // The window may have shrunk below what is out, and then the next word must wake the applier too.
        if !link.takes_work() {
            self.tell(stream, ApplierToHandler::WorkHeldUp);
        }
    }

    /// Whether a large answer may be built. A link may have as much as is still free, and always one.
    pub(super) fn has_room_for_copy(&self, stream: StreamId) -> bool {
        let free = COPIED_BYTES.saturating_sub(self.copied_bytes);
        self.copied_bytes == 0 || self.open.get(&stream).is_some_and(|link| link.copied_bytes <= free)
    }

    pub(super) fn note_copy(&mut self, stream: StreamId, bytes: usize) {
        if bytes >= LARGE_ANSWER_BYTES
            && let Some(link) = self.open.get_mut(&stream)
        {
            link.copied_bytes += bytes;
            self.copied_bytes += bytes;
            self.tell(stream, ApplierToHandler::Copied(bytes));
        }
    }

    pub(super) fn note_copies_sent(&mut self, stream: StreamId, bytes: usize) {
        if let Some(link) = self.open.get_mut(&stream) {
            link.copied_bytes -= bytes;
            self.copied_bytes -= bytes;
        }
    }

    pub(super) fn flush(&mut self, out: &mut impl FnMut(Output)) {
        for stream in self.due.drain(..) {
            if let Some(link) = self.open.get_mut(&stream) {
                out(Output::ToHandler(stream, link.take_mail()));
            }
        }
    }
}
