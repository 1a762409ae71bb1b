//! Hands the core's replies to their streams. A task wakes those, so the core wakes one thread for a whole step's replies.

use std::{collections::VecDeque, sync::Arc, task::Waker};

use foldhash::HashMap;
use gavel_core::{Input, StreamId, handler::Frame};
use tokio::sync::mpsc;

use crate::{
    handle::Handle,
    unread::{Replies, Unread},
};

/// What would take too long on the core's thread.
#[derive(Default)]
struct Errands {
    to_wake: Vec<Waker>,
    to_drop: Vec<VecDeque<Replies>>,
}

pub(super) struct Dispatcher {
    core: Handle,
    open: HashMap<StreamId, Arc<Unread>>,
    unsent: Vec<(StreamId, Frame)>,
    errands: Errands,
    runner: mpsc::UnboundedSender<Errands>,
}

impl Dispatcher {
    /// Must be called within the runtime that serves the streams.
    pub(super) fn start(core: Handle) -> Self {
        let (runner, mut queued) = mpsc::unbounded_channel::<Errands>();
        tokio::spawn(async move {
            while let Some(errands) = queued.recv().await {
                errands.to_wake.into_iter().for_each(Waker::wake);
            }
        });
        Self { core, open: HashMap::default(), unsent: Vec::new(), errands: Errands::default(), runner }
    }

    pub(super) fn open(&mut self, stream: StreamId, unread: Arc<Unread>) {
        self.open.insert(stream, unread);
    }

    pub(super) fn is_open(&self, stream: StreamId) -> bool {
        self.open.contains_key(&stream)
    }

    pub(super) fn close(&mut self, stream: StreamId) {
        if let Some(unread) = self.open.remove(&stream) {
            self.errands.to_drop.push(unread.clear());
            self.errands.to_wake.extend(unread.end());
        }
    }

    /// Nothing can be read before the next [`Dispatcher::flush`].
    pub(super) fn send(&mut self, stream: StreamId, frame: Frame) {
        self.unsent.push((stream, frame));
    }

    pub(super) fn flush(&mut self) {
        for (stream, frame) in std::mem::take(&mut self.unsent) {
            let Some(unread) = self.open.get(&stream) else { continue };
            self.errands.to_wake.extend(unread.push(frame));
            if unread.is_over_limit() {
                self.cut_off(stream);
            }
            while self.core.unread.is_over_limit()
                && let Some((&fullest, _)) = self.open.iter().max_by_key(|(_, unread)| unread.bytes())
            {
                self.cut_off(fullest);
            }
        }
        if !self.errands.to_wake.is_empty() || !self.errands.to_drop.is_empty() {
            // Once the runtime has gone, the process is about to end.
            let _ = self.runner.send(std::mem::take(&mut self.errands));
        }
    }

    /// Nothing may be skipped on a stream, so one that is not being read is closed.
    fn cut_off(&mut self, stream: StreamId) {
        self.close(stream);
        self.core.send(Input::StreamClosed(stream));
    }
}

impl Drop for Dispatcher {
    /// The last answers of a replica that has stopped can still be read.
    fn drop(&mut self) {
        self.open.values().filter_map(|unread| unread.end()).for_each(Waker::wake);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn when_all_links_together_leave_too_much_unread_the_fullest_is_closed() {
        let (core, _events) = Handle::new();
        let mut dispatcher = Dispatcher::start(core.clone());
        // A frame counts as 16 KiB.
        for (stream, mib) in (0..).map(StreamId).zip([100, 120, 100, 100, 100]) {
            dispatcher.open(stream, Arc::new(Unread::new(core.unread.clone())));
            (0..mib * 64).for_each(|_| dispatcher.send(stream, Frame::default()));
            dispatcher.flush();
        }
        assert_eq!([0, 1, 2, 3, 4].map(|stream| dispatcher.is_open(StreamId(stream))), [true, false, true, true, true]);
    }
}
