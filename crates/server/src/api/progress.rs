//! Shows a stream's SDK that a large frame is getting through.
//!
//! gRPC hands over only whole messages, so on a thin link a large one looks like silence. The SDK would leave, and the
//! frame would be sent again from its first byte.

use std::{
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use gavel_proto::{EncodedReplies, Replies};
use prost::Message;
use tokio::time::Instant;

use super::access::Charge;

/// Well within the time that a ping has for its answer.
pub(super) const ACKNOWLEDGE_EVERY: Duration = Duration::from_millis(50);
const PIECE_BYTES: usize = 8 << 10;

/// What a stream's reader tells its writer.
#[derive(Default)]
pub(super) struct Progress {
    wants_pieces: AtomicBool,
    is_reading_a_frame: AtomicBool,
}

impl Progress {
    pub(super) fn want_pieces(&self, wants: bool) {
        self.wants_pieces.store(wants, Relaxed);
    }

    /// Waits for a frame, and acknowledges its parts if it is slow to arrive. Each part wakes the task to no avail.
    pub(super) async fn read<T>(&self, frame: impl Future<Output = T>, acknowledge: impl Fn()) -> T {
        let (mut frame, mut has_waited, mut since) = (pin!(frame), false, None);
        let frame = poll_fn(|cx| {
            let polled = frame.as_mut().poll(cx);
            if polled.is_pending()
                && std::mem::replace(&mut has_waited, true)
                && since.get_or_insert_with(Instant::now).elapsed() >= ACKNOWLEDGE_EVERY
            {
                since = Some(Instant::now());
                self.is_reading_a_frame.store(true, Relaxed);
                acknowledge();
            }
            polled
        });
        let frame = frame.await;
        self.is_reading_a_frame.store(false, Relaxed);
        frame
    }
}

/// Cuts a stream's large frames into pieces, if it has asked for that.
pub(super) struct Cutter {
    progress: Arc<Progress>,
    /// What is left of the frame that is being sent, and what each of its pieces repeats.
    rest: Bytes,
    heading: Replies,
    buffer: Charge,
    /// The first frame is never cut, however many addresses it lists, since an SDK judges the stream by it.
    has_greeted: bool,
}

impl Cutter {
    pub(super) fn new(progress: Arc<Progress>, buffer: Charge) -> Self {
        Self { progress, rest: Bytes::new(), heading: Replies::default(), buffer, has_greeted: false }
    }

    /// Returns the frame, or its first piece.
    pub(super) fn begin(&mut self, mut frame: EncodedReplies) -> EncodedReplies {
        let has_greeted = std::mem::replace(&mut self.has_greeted, true);
        if has_greeted && self.progress.wants_pieces.load(Relaxed) && frame.encoded_len() > 2 * PIECE_BYTES {
            self.rest = frame.encode_to_vec().into();
            self.buffer.set_to(self.rest.len());
            self.heading = Replies { items: Vec::new(), ..frame.heading };
            return self.next_piece().expect("the frame is not empty");
        }
        frame.heading.is_mid_frame = self.progress.is_reading_a_frame.load(Relaxed);
        frame
    }

    pub(super) fn next_piece(&mut self) -> Option<EncodedReplies> {
        let piece = match self.rest.len() {
            0 => return None,
            1..=PIECE_BYTES => {
                self.buffer.set_to(0);
                std::mem::take(&mut self.rest)
            }
            _ => self.rest.split_to(PIECE_BYTES),
        };
        Some(Replies { piece, is_mid_frame: !self.rest.is_empty(), ..self.heading.clone() }.into())
    }
}

#[cfg(test)]
mod tests {
    use gavel_proto::{EncodedBody, Welcome, reply::Body};

    use super::*;

    #[test]
    fn every_large_frame_but_the_greeting_comes_in_pieces() {
        let progress = Arc::new(Progress::default());
        progress.want_pieces(true);
        let mut cutter = Cutter::new(progress, Charge::of_nobody());
        let welcome = Welcome { addresses: vec!["a".repeat(100); 256], ..Welcome::default() };
        let mut frame = EncodedReplies::default();
        frame.push(0, EncodedBody::new(&Body::Welcome(welcome), &mut Vec::new()));
        assert!(cutter.begin(frame.clone()) == frame, "the greeting must be whole");

        let mut pieces = vec![cutter.begin(frame.clone())];
        pieces.extend(std::iter::from_fn(|| cutter.next_piece()));
        assert_eq!(Vec::from_iter(pieces.iter().map(|piece| piece.heading.is_mid_frame)), [true, true, true, false]);
        assert_eq!(Vec::from_iter(pieces.into_iter().flat_map(|piece| piece.heading.piece)), frame.encode_to_vec());
    }
}
