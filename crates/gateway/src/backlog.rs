//! Participants' messages that come faster than the home link takes them.
//!
//! Tokens take turns, and so do the streams of each, so that no flood holds up another's heartbeats. Calls get every
//! other frame. If too much waits, the stream with most is ended, and its participants claim again.

use std::{mem, sync::Arc};

use bytes::Bytes;
use gavel_fair_queue::FairQueue;
use gavel_proto::{Code, Problem, limits};

use crate::{Gateway, LinkId, StreamId, link::Frame};

/// So much goes straight to the link. It leaves room in the next frame.
const DIRECT_BYTES: usize = limits::FRAME_TARGET_BYTES / 2;
const BACKLOG_BYTES: usize = 64 << 20;
/// What a message is taken to cost besides its own bytes.
const OVERHEAD_BYTES: usize = 256;

#[derive(Default)]
pub(crate) struct Backlog {
    /// Each with its participant's own id.
    pub(crate) messages: FairQueue<Option<Arc<str>>, StreamId, (u64, Bytes)>,
    had_last_frame: bool,
}

impl Gateway {
    /// Without a home the message is dropped, and the `Welcome` that comes with the next makes good for it.
    pub(crate) fn take_participant_message(&mut self, from: StreamId, own_id: u64, message: Bytes) {
        self.streams.note_participant(from);
        let Some(link) = self.home_link() else { return };
        // A copy, or a small message that waits would keep the whole of its frame in memory.
        let message = Bytes::copy_from_slice(&message);
        if self.backlog.messages.is_empty() && link.urgent_bytes + message.len() < DIRECT_BYTES {
            return self.relay_participant_message(from, own_id, message);
        }

        let has_idle_link = link.urgent_bytes < DIRECT_BYTES;
        let Some(stream) = self.streams.live(from) else { return };
        self.backlog.messages.push(stream.token.clone(), from, OVERHEAD_BYTES + message.len(), (own_id, message));
        while self.backlog.messages.bytes() > BACKLOG_BYTES {
            let (fullest, (own_id, oldest)) = self.backlog.messages.remove_fullest().expect("there is too much");
            // Or a burst that always outruns the link would be repeated for ever, and leave the link idle.
            if self.backlog.messages.is_empty() && has_idle_link {
                self.relay_participant_message(fullest, own_id, oldest);
            }
            let detail = "this gateway has too much to pass on, and this stream has most; try again with the same keys";
            self.streams.end(fullest, Problem::new(Code::OutcomeUnknown, detail));
        }
    }

    /// Adds what is waiting to a frame for the home.
    pub(crate) fn fill_frame(&mut self, home: LinkId, frame: &mut Frame) {
        if mem::take(&mut self.backlog.had_last_frame) {
            self.admit_calls(home, frame);
        }
        while frame.has_room()
            && let Some((from, (own_id, message))) = self.backlog.messages.pop()
        {
            self.backlog.had_last_frame = true;
            self.relay_participant_message(from, own_id, message);
            self.links.get_mut(&home).expect("the home has a link").add_urgent(frame);
        }
        self.admit_calls(home, frame);
    }
}
