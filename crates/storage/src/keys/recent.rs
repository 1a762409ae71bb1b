//! The buffers that were written last, for replicas that have been away only briefly.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        mpsc::{self, Receiver, SyncSender},
    },
};

use gavel_core::Index;

use super::Buffer;

const KEPT_BYTES: usize = 320 << 20;
const KEPT_BUFFERS: usize = 64;
const UNREAD_BUFFERS: usize = 32;

pub struct Watch {
    /// Whether the buffers will bring every record that is wanted. If not, the rest are in the tables.
    pub is_complete: bool,
    /// Each buffer that is written from now on too. It is disconnected if it falls behind.
    pub written: Receiver<Arc<Buffer>>,
}

pub(super) struct Recent {
    kept: VecDeque<Arc<Buffer>>,
    /// Every record that finished after this entry, and by the latest checkpoint, is in a buffer that is kept.
    complete_after: Index,
    watchers: Vec<SyncSender<Arc<Buffer>>>,
    /// The next to be filled. Growing it then would hold up look-ups.
    pub(super) spare: Buffer,
}

impl Recent {
    /// The tables may be ahead of `snapshot`, but whatever finished after it will be stored again.
    pub(super) fn new(snapshot: Index) -> Self {
        Self { kept: VecDeque::new(), complete_after: snapshot, watchers: Vec::new(), spare: Buffer::default() }
    }

    pub(super) fn add(&mut self, written: Arc<Buffer>) {
        self.watchers.retain(|watcher| watcher.try_send(written.clone()).is_ok());
        self.kept.push_back(written.clone());
        let mut reusable = None;
        while self.kept.len() > KEPT_BUFFERS || self.kept.iter().map(|it| it.bytes()).sum::<usize>() > KEPT_BYTES {
            let oldest = self.kept.pop_front().expect("there are too many");
            self.complete_after = self.complete_after.max(oldest.latest_finish);
            reusable = Arc::into_inner(oldest);
        }
        self.spare = reusable.unwrap_or_default().emptied_for(&written);
    }

    pub(super) fn watch(&mut self, since: Index) -> Watch {
        let (watcher, written) = mpsc::sync_channel(KEPT_BUFFERS + UNREAD_BUFFERS);
        let is_complete = since >= self.complete_after;
        for buffer in self.kept.iter().filter(|buffer| is_complete && buffer.latest_finish > since) {
            watcher.try_send(buffer.clone()).expect("there is room for all that are kept");
        }
        self.watchers.push(watcher);
        Watch { is_complete, written }
    }
}
