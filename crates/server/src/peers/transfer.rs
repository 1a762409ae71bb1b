//! Copies a snapshot, and the finished keys that go with it, to a replica that is too far behind for the log.

use std::{
    io,
    time::{Duration, Instant},
};

use bytes::Bytes;
use gavel_core::{Index, KeyId, Record, Snapshot};
use gavel_storage::snapshot;
use serde::{Deserialize, Serialize};

use super::link::Link;
use crate::host::{Handle, KeyKeeper};

const CHUNK_BYTES: usize = 1 << 20;
/// Even if each is a failed job with the largest payload, they fit in a frame.
const RECORDS_PER_CHUNK: usize = 16;
const RECORDS_PER_WRITE: usize = 1024;
/// Skipping keys that the receiver has must not look like silence.
const SEND_EVERY: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
enum Chunk {
    Keys(Vec<(KeyId, Record)>),
    Snapshot(Bytes),
    End,
}

fn disk_failed() -> io::Error {
    io::Error::other("this replica's disk has failed")
}

pub(super) fn send(mut link: Link, since: Index, keys: &KeyKeeper, core: &Handle) -> io::Result<()> {
    // The snapshot is read first, so the scan that follows has every key that it needs.
    let snapshot = core.check(snapshot::load(&keys.folder)).ok_or_else(disk_failed)?;
    let snapshot = snapshot.ok_or_else(|| io::Error::other("there is no snapshot yet"))?;
    let wanted = since.next()..=snapshot.image.position().index;

    let mut records = Vec::new();
    let mut last_sent = Instant::now();
    for entry in keys.store.records() {
        let (id, record) = core.check(entry).ok_or_else(disk_failed)?;
        if wanted.contains(&record.finished_at) {
            records.push((id, record));
        }
        let is_due = last_sent.elapsed() > SEND_EVERY;
        if records.len() == RECORDS_PER_CHUNK || is_due {
            link.queue(&Chunk::Keys(std::mem::take(&mut records)));
        }
        if link.queued_bytes() >= CHUNK_BYTES || is_due {
            link.flush()?;
            last_sent = Instant::now();
        }
    }
    link.send(&Chunk::Keys(records))?;
    for chunk in snapshot::encode(&snapshot).chunks(CHUNK_BYTES) {
        link.send(&Chunk::Snapshot(Bytes::copy_from_slice(chunk)))?;
    }
    link.send(&Chunk::End)
}

/// Stores the keys as they come. They are committed and final, so it does no harm if the rest never does.
pub(super) fn receive(mut link: Link, keys: &KeyKeeper, core: &Handle) -> io::Result<Box<Snapshot>> {
    let mut records = Vec::new();
    let mut encoded = Vec::new();
    loop {
        let chunk = link.receive()?;
        if records.len() >= RECORDS_PER_WRITE || !matches!(chunk, Chunk::Keys(_)) {
            core.check(keys.store.store(&std::mem::take(&mut records))).ok_or_else(disk_failed)?;
        }
        match chunk {
            Chunk::Keys(more) => records.extend(more),
            Chunk::Snapshot(bytes) => encoded.extend_from_slice(&bytes),
            Chunk::End => return snapshot::decode(&encoded).map(Box::new).map_err(io::Error::other),
        }
    }
}
