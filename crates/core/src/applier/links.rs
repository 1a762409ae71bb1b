//! The applier's side of each handler: its mail, and how much work and how many large answers it has outstanding.
//!
//! A link can end at any moment, so whatever is done to one that has ended does nothing.

use std::mem;

use super::Output;
use crate::{
    HashMap, Mail, StreamId,
    handler::{LARGE_ANSWER_BYTES, Reply},
    mail::ApplierToHandler,
    tuning::WORK_BYTES_PER_PING,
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
    /// How many messages its last mail had, which is the best guess for the next.
    usual_items: usize,
    copied_bytes: usize,
    /// Of what its participants have been sent since its last ping.
    work_bytes: usize,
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
        if link.mail.items.is_empty() {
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

    pub(super) fn send_work(&mut self, to: Address, work: Reply, bytes: usize) {
        self.open.entry(to.stream).and_modify(|link| link.work_bytes += bytes);
        self.tell(to.stream, ApplierToHandler::Work(to.id, work, bytes));
        if !self.takes_work(to.stream) {
            self.tell(to.stream, ApplierToHandler::WorkHeldUp);
        }
    }

    /// Whether its participants may be sent more work now.
    pub(super) fn takes_work(&self, stream: StreamId) -> bool {
        self.open.get(&stream).is_none_or(|link| link.work_bytes < WORK_BYTES_PER_PING)
    }

    pub(super) fn note_work_read(&mut self, stream: StreamId, bytes: usize) {
        self.open.entry(stream).and_modify(|link| link.work_bytes -= bytes);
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
                link.usual_items = link.mail.items.len();
                out(Output::ToHandler(stream, mem::take(&mut link.mail)));
            }
        }
    }
}
