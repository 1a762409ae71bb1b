//! The records that were written last, for replicas that have been away only briefly.

use std::{collections::VecDeque, sync::Arc};

use crossbeam_channel::{Receiver, Sender};
use gavel_core::{Index, KeyId, Record};

use crate::Result;

const KEPT_BYTES: usize = 256 << 20;
const KEPT_BATCHES: usize = 64;
const UNREAD_BATCHES: usize = 32;
/// What one watcher may hold in memory, including the batches that it starts with.
const UNREAD_BYTES: usize = 2 * KEPT_BYTES;

/// The records of one write.
pub struct Batch {
    encoded: Vec<u8>,
    latest_finish: Index,
}

impl Batch {
    pub(super) fn new(records: &[(KeyId, &[u8])], latest_finish: Index) -> Self {
        let pieces: Vec<_> = records.iter().flat_map(|(id, record)| [&id.0[..], record]).collect();
        Self { encoded: pieces.concat(), latest_finish }
    }

    pub fn records(&self) -> impl Iterator<Item = Result<(KeyId, Record)>> {
        let mut rest = &self.encoded[..];
        std::iter::from_fn(move || {
            let (id, mut after) = std::mem::take(&mut rest).split_first_chunk()?;
            let record = super::record::take(&mut after).inspect(|_| rest = after);
            Some(record.map(|record| (KeyId(*id), record)))
        })
    }
}

pub struct Watch {
    /// Whether the batches will bring every record that is wanted. If not, the rest are in the tables.
    pub is_complete: bool,
    /// Each batch that is written from now on too. It is disconnected if it falls behind.
    pub written: Receiver<Arc<Batch>>,
}

struct Watcher {
    sender: Sender<Arc<Batch>>,
    /// The sizes of the last batches sent. Those that it has yet to take are among them.
    sent: VecDeque<usize>,
}

impl Watcher {
    /// Returns false if it has gone, or is too far behind.
    fn offer(&mut self, batch: &Arc<Batch>) -> bool {
        self.sent.drain(..self.sent.len() - self.sender.len());
        self.sent.push_back(batch.encoded.len());
        self.sent.iter().sum::<usize>() <= UNREAD_BYTES && self.sender.try_send(batch.clone()).is_ok()
    }
}

pub(super) struct Recent {
    kept: VecDeque<Arc<Batch>>,
    /// Every record that finished after this entry, and by the latest checkpoint, is in a batch that is kept.
    complete_after: Index,
    watchers: Vec<Watcher>,
}

impl Recent {
    /// The tables may be ahead of `snapshot`, but whatever finished after it will be stored again.
    pub(super) fn new(snapshot: Index) -> Self {
        Self { kept: VecDeque::new(), complete_after: snapshot, watchers: Vec::new() }
    }

    pub(super) fn add(&mut self, written: Arc<Batch>) {
        self.watchers.retain_mut(|watcher| watcher.offer(&written));
        self.kept.push_back(written);
        while self.kept.len() > KEPT_BATCHES || self.kept.iter().map(|it| it.encoded.len()).sum::<usize>() > KEPT_BYTES
        {
            let oldest = self.kept.pop_front().expect("there are too many");
            self.complete_after = self.complete_after.max(oldest.latest_finish);
        }
    }

    pub(super) fn watch(&mut self, since: Index) -> Watch {
        let (sender, written) = crossbeam_channel::bounded(KEPT_BATCHES + UNREAD_BATCHES);
        let mut watcher = Watcher { sender, sent: VecDeque::new() };
        let is_complete = since >= self.complete_after;
        for batch in self.kept.iter().filter(|batch| is_complete && batch.latest_finish > since) {
            assert!(watcher.offer(batch), "there is room for all that are kept");
        }
        self.watchers.push(watcher);
        Watch { is_complete, written }
    }
}
