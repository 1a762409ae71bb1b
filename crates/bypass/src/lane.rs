//! The bypass's rules, apart from any socket: which frames go round the library, and how the windows stay true.

use std::{mem, ops::Range};

use super::framing::{
    DATA, Framing, HEADER_BYTES, HEADERS, Header, PAYLOAD_BYTES, RESET, SETTINGS, Step, write_window_updates,
};

/// A gRPC message begins with a flag for compression, and its length.
const PREFIX_BYTES: usize = 5;
/// How much of the peer's window is obtained at a time.
pub(super) const FILLER_BYTES: usize = 32 << 10;
/// Each piece of filler costs the library a turn. Behind a window that cuts it finer, the lane costs more than it saves.
const MOST_FILLER_PIECES: u32 = 64;
/// The peer's own window is widened again once the lane has taken this much. It is a small part of that window.
pub(super) const UPDATE_AFTER_BYTES: usize = 128 << 10;

#[derive(Default)]
pub(super) struct Lane {
    /// The connection's first stream, or 0.
    stream: u32,
    has_had_headers: bool,
    /// Everything goes through the library from now on.
    is_closed: bool,

    incoming: Framing,
    /// How much of the stream's data the library has been given, and how much of that has been acted on.
    passed_on: u64,
    acted_on: u64,
    /// What the lane has taken, and has yet to widen the peer's windows by.
    owed: usize,
    pub(super) for_library: Vec<u8>,

    outgoing: Framing,
    /// How much of the stream's data the library has been asked to send, and how much of that it has written.
    entrusted: u64,
    written: u64,
    /// Where the latest filler lies in that data.
    filler: Range<u64>,
    filler_pieces: u32,
    is_in_filler: bool,
    wants_filler: bool,
    /// What the library believes that it has sent, and the lane may. Credit that is `returning` is for the library again.
    credit: usize,
    returning: usize,
    pub(super) for_socket: Vec<u8>,
}

impl Lane {
    pub(super) fn for_server() -> Self {
        Self { incoming: Framing::of_client(), ..Self::default() }
    }

    pub(super) fn for_client() -> Self {
        Self { outgoing: Framing::of_client(), stream: 1, ..Self::default() }
    }

    pub(super) fn can_open(&self) -> bool {
        self.stream != 0 && !self.is_closed
    }

    pub(super) fn close(&mut self) {
        self.is_closed = true;
        self.return_credit();
    }

    /// For what the library reads by itself, before the lane opens.
    pub(super) fn overhear(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            self.pass_on(&mut bytes);
        }
    }

    fn pass_on<'a>(&mut self, bytes: &mut &'a [u8]) -> &'a [u8] {
        let (taken, step) = self.incoming.step(bytes);
        if let Step::EndOfHeader(Header { length, kind, flags, stream }) = step {
            match kind {
                HEADERS if !self.has_had_headers && [0, stream].contains(&self.stream) => {
                    (self.stream, self.has_had_headers) = (stream, true);
                }
                DATA if stream == self.stream && flags == 0 => self.passed_on += length as u64,
                // Another call, padding, or the end of the stream.
                DATA | HEADERS | RESET => self.close(),
                _ => {}
            }
        }
        taken
    }

    /// Offers `take` the messages that can go round the library. One that it declines goes through, as do later ones.
    pub(super) fn receive(&mut self, mut bytes: &[u8], mut take: impl FnMut(&[u8]) -> bool) {
        while !bytes.is_empty() {
            self.settle();
            let Some((payload, after)) = self.whole_frame(bytes) else {
                let taken = self.pass_on(&mut bytes);
                self.for_library.extend_from_slice(taken);
                continue;
            };
            let mut rest = payload;
            while let Some((message, later)) = first_message(rest)
                && take(message)
            {
                rest = later;
            }
            self.owed += payload.len() - rest.len();
            if !rest.is_empty() {
                Header::data(self.stream, rest.len()).write(&mut self.for_library);
                self.for_library.extend_from_slice(rest);
                self.passed_on += rest.len() as u64;
            }
            bytes = after;
        }
    }

    /// The payload that the bytes begin with, if it is the lane's and overtakes nothing, and what follows it.
    fn whole_frame<'a>(&self, bytes: &'a [u8]) -> Option<(&'a [u8], &'a [u8])> {
        let (&header, rest) = bytes.split_first_chunk::<HEADER_BYTES>()?;
        let header = Header::read(header);
        let is_plain =
            header == Header::data(self.stream, header.length) && (1..=PAYLOAD_BYTES).contains(&header.length);
        // A peer that reads no updates is left to the library, which holds it to its window.
        let is_clear =
            self.incoming.is_between_frames() && self.acted_on == self.passed_on && self.owed < 2 * UPDATE_AFTER_BYTES;
        rest.split_at_checked(header.length).filter(|_| is_plain && is_clear && !self.is_closed)
    }

    /// A message of this length has come through the library, and has been dealt with.
    pub(super) fn note_acted_on(&mut self, length: usize) {
        self.acted_on += (PREFIX_BYTES + length) as u64;
    }

    /// Returns whether the message has gone round the library. If not, the library must be given it.
    pub(super) fn send(&mut self, length: usize, write: impl FnOnce(&mut Vec<u8>)) -> bool {
        let bytes = PREFIX_BYTES + length;
        let is_clear =
            self.outgoing.is_between_frames() && self.written == self.entrusted && self.for_socket.is_empty();
        if is_clear && bytes <= self.credit.min(PAYLOAD_BYTES) {
            self.credit -= bytes;
            self.for_socket.reserve(HEADER_BYTES + bytes);
            Header::data(self.stream, bytes).write(&mut self.for_socket);
            self.for_socket.push(0);
            self.for_socket.extend((length as u32).to_be_bytes());
            write(&mut self.for_socket);
            return true;
        }
        self.entrust(length);
        false
    }

    pub(super) fn has_credit(&self) -> bool {
        self.credit > 0
    }

    /// The library is to send a message of this length.
    pub(super) fn entrust(&mut self, length: usize) {
        let bytes = PREFIX_BYTES + length;
        self.entrusted += bytes as u64;
        self.wants_filler = bytes <= PAYLOAD_BYTES;
        // Or the message could wait for a window that only the lane's spending would have the peer widen.
        self.return_credit();
    }

    /// Whether the library is to be given [`FILLER_BYTES`] now. It must have been given every message that was refused.
    pub(super) fn take_filler(&mut self) -> bool {
        let is_due = self.wants_filler && !self.is_closed && self.written >= self.filler.end;
        if is_due {
            self.filler = self.entrusted..self.entrusted + FILLER_BYTES as u64;
            (self.entrusted, self.wants_filler, self.filler_pieces) = (self.filler.end, false, 0);
        }
        is_due
    }

    /// Takes what the library writes, and keeps the filler back.
    pub(super) fn forward(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            match self.outgoing.step(&mut bytes) {
                (_, Step::EndOfHeader(header)) => {
                    self.note_outgoing(header);
                    if !self.is_in_filler {
                        header.write(&mut self.for_socket);
                    }
                }
                (payload, Step::Payload) if !self.is_in_filler => self.for_socket.extend_from_slice(payload),
                _ => {}
            }
        }
    }

    fn note_outgoing(&mut self, Header { length, kind, stream, .. }: Header) {
        let is_own_data = kind == DATA && stream == self.stream;
        self.is_in_filler = is_own_data && length > 0 && self.filler.contains(&self.written);
        self.written += if is_own_data { length as u64 } else { 0 };
        self.credit += if self.is_in_filler { length } else { 0 };
        self.filler_pieces += u32::from(self.is_in_filler);
        self.is_closed |= kind == RESET || self.filler_pieces > MOST_FILLER_PIECES;
        // Settings that are acknowledged may have narrowed the window.
        if self.is_closed || kind == SETTINGS || self.entrusted > self.filler.end {
            self.return_credit();
        }
    }

    fn return_credit(&mut self) {
        self.returning += mem::take(&mut self.credit);
    }

    /// Widens the windows that are due, where no frame is in the way.
    pub(super) fn settle(&mut self) {
        if self.returning > 0 && self.incoming.is_between_frames() {
            write_window_updates(self.stream, mem::take(&mut self.returning), &mut self.for_library);
        }
        if self.owed >= UPDATE_AFTER_BYTES && self.outgoing.is_between_frames() && self.for_socket.is_empty() {
            write_window_updates(self.stream, mem::take(&mut self.owed), &mut self.for_socket);
        }
    }
}

/// It is whole and not compressed. Also returns what follows it.
fn first_message(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (&[0, ref length @ ..], rest) = bytes.split_first_chunk::<PREFIX_BYTES>()? else { return None };
    rest.split_at_checked(u32::from_be_bytes(*length) as usize)
}
