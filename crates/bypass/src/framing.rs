//! Finds where HTTP/2's frames begin in one direction of a connection (RFC 9113, 4.1). It judges none of them.

pub(super) const HEADER_BYTES: usize = 9;
/// What either end must accept, whatever its settings.
pub(super) const PAYLOAD_BYTES: usize = 16 << 10;
const PREFACE_BYTES: usize = 24;

pub(super) const DATA: u8 = 0;
pub(super) const HEADERS: u8 = 1;
pub(super) const RESET: u8 = 3;
pub(super) const SETTINGS: u8 = 4;
pub(super) const WINDOW_UPDATE: u8 = 8;
const CONTINUATION: u8 = 9;
const END_HEADERS: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Header {
    pub(super) length: usize,
    pub(super) kind: u8,
    pub(super) flags: u8,
    pub(super) stream: u32,
}

impl Header {
    pub(super) fn data(stream: u32, length: usize) -> Self {
        Self { length, kind: DATA, flags: 0, stream }
    }

    pub(super) fn read([high, middle, low, kind, flags, stream @ ..]: [u8; HEADER_BYTES]) -> Self {
        let length = u32::from_be_bytes([0, high, middle, low]) as usize;
        Self { length, kind, flags, stream: u32::from_be_bytes(stream) & (u32::MAX >> 1) }
    }

    pub(super) fn write(self, out: &mut Vec<u8>) {
        out.extend_from_slice(&(self.length as u32).to_be_bytes()[1..]);
        out.extend([self.kind, self.flags]);
        out.extend(self.stream.to_be_bytes());
    }
}

/// Widens the windows of a stream and of its connection.
pub(super) fn write_window_updates(stream: u32, bytes: usize, out: &mut Vec<u8>) {
    for stream in [0, stream] {
        Header { length: size_of::<u32>(), kind: WINDOW_UPDATE, flags: 0, stream }.write(out);
        out.extend((bytes as u32).to_be_bytes());
    }
}

#[derive(Default)]
pub(super) struct Framing {
    header: [u8; HEADER_BYTES],
    header_bytes: u8,
    /// Of the payload.
    left: u32,
    awaits_continuation: bool,
}

pub(super) enum Step {
    StartOfHeader,
    EndOfHeader(Header),
    Payload,
}

impl Framing {
    pub(super) fn of_client() -> Self {
        Self { left: PREFACE_BYTES as u32, ..Self::default() }
    }

    /// Whether a frame may be put in here, or taken out.
    pub(super) fn is_between_frames(&self) -> bool {
        self.header_bytes == 0 && self.left == 0 && !self.awaits_continuation
    }

    /// Takes as many of the bytes as belong to one header or one payload.
    pub(super) fn step<'a>(&mut self, bytes: &mut &'a [u8]) -> (&'a [u8], Step) {
        let had = usize::from(self.header_bytes);
        let wanted = if self.left > 0 { self.left as usize } else { HEADER_BYTES - had };
        let taken;
        (taken, *bytes) = bytes.split_at(wanted.min(bytes.len()));
        if self.left > 0 {
            self.left -= taken.len() as u32;
            return (taken, Step::Payload);
        }
        self.header[had..had + taken.len()].copy_from_slice(taken);
        self.header_bytes = ((had + taken.len()) % HEADER_BYTES) as u8;
        if taken.len() < wanted {
            return (taken, Step::StartOfHeader);
        }
        let header = Header::read(self.header);
        self.left = header.length as u32;
        self.awaits_continuation = matches!(header.kind, HEADERS | CONTINUATION) && header.flags & END_HEADERS == 0;
        (taken, Step::EndOfHeader(header))
    }
}
