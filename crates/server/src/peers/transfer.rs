//! Copies a snapshot, and the finished keys that go with it, to a replica that is too far behind for the log.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use crossbeam_channel::{Receiver, TryRecvError};
use gavel_core::{Index, KeyId, Need, Record, Snapshot, UnixMillis};
use gavel_storage::{Batch, Watch, snapshot};
use serde::{Deserialize, Serialize};

use super::link::Link;
use crate::{disk::KeyKeeper, handle::Handle};

const CHUNK_BYTES: usize = 1 << 20;
/// Even if each is a failed job with the largest payload, they fit in a frame.
const RECORDS_PER_CHUNK: usize = 16;
const RECORDS_PER_WRITE: usize = 1024;
const BYTES_PER_WRITE: usize = 4 << 20;
/// Reading must not look like silence. Only progress is reported, so that a fetch from a hung disk does time out.
const SEND_EVERY: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
enum Chunk {
    Keys(Vec<(KeyId, Record)>),
    Snapshot(Bytes),
    End,
    NoShortcut,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Wanted {
    /// The receiver has every key that finished by this entry.
    pub(crate) since: Index,
    pub(crate) need: Need,
}

fn disk_failed() -> io::Error {
    io::Error::other("this replica's disk has failed")
}

/// A scan of the tables can take far longer than the log is kept. So keys that finish meanwhile are sent along as they
/// are written, and the snapshot is chosen last, when it is fresh. After a short absence, there is no scan at all.
pub(super) fn send(link: Link, Wanted { since, need }: Wanted, keys: &KeyKeeper, core: &Handle) -> io::Result<()> {
    let Watch { is_complete, written } = keys.store.watch(since);
    let horizon = keys.store.horizon();
    let mut sender = Sender { link, since, horizon, core, written, records: Vec::new(), sent_at: Instant::now() };
    if !is_complete {
        if need == Need::Shortcut {
            return sender.link.send(&Chunk::NoShortcut);
        }
        for entry in keys.store.records_since(since) {
            sender.offer(entry)?;
            sender.offer_newly_written()?;
        }
    }
    sender.offer_newly_written()?;
    let mut kept_alive = Ok(());
    let snapshot = snapshot::read_encoded(&keys.folder, || {
        if kept_alive.is_ok() {
            kept_alive = sender.send_what_is_due();
        }
    });
    let snapshot = core.check(snapshot).ok_or_else(disk_failed)?;
    kept_alive?;
    let snapshot = snapshot.ok_or_else(|| io::Error::other("there is no snapshot yet"))?;
    sender.offer_newly_written()?;

    let Sender { mut link, records, .. } = sender;
    link.send(&Chunk::Keys(records))?;
    for chunk in snapshot.chunks(CHUNK_BYTES) {
        link.send(&Chunk::Snapshot(Bytes::copy_from_slice(chunk)))?;
    }
    link.send(&Chunk::End)
}

struct Sender<'a> {
    link: Link,
    since: Index,
    /// The snapshot that follows refuses the keys that had expired by now.
    horizon: UnixMillis,
    core: &'a Handle,
    written: Receiver<Arc<Batch>>,
    records: Vec<(KeyId, Record)>,
    sent_at: Instant,
}

impl Sender<'_> {
    fn offer(&mut self, entry: gavel_storage::Result<(KeyId, Record)>) -> io::Result<()> {
        let (id, record) = self.core.check(entry).ok_or_else(disk_failed)?;
        if record.finished_at > self.since && !record.has_expired(self.horizon) {
            self.records.push((id, record));
        }
        self.send_what_is_due()
    }

    fn send_what_is_due(&mut self) -> io::Result<()> {
        let is_due = self.sent_at.elapsed() > SEND_EVERY;
        if self.records.len() == RECORDS_PER_CHUNK || is_due {
            self.link.queue(&Chunk::Keys(std::mem::take(&mut self.records)));
        }
        if self.link.queued_bytes() >= CHUNK_BYTES || is_due {
            self.link.flush()?;
            self.sent_at = Instant::now();
        }
        Ok(())
    }

    fn offer_newly_written(&mut self) -> io::Result<()> {
        loop {
            match self.written.try_recv() {
                Ok(batch) => batch.records().try_for_each(|entry| self.offer(entry))?,
                Err(TryRecvError::Empty) => return Ok(()),
                Err(TryRecvError::Disconnected) => {
                    return Err(io::Error::other("keys finish faster than they can be sent"));
                }
            }
        }
    }
}

/// Stores the keys as they come. They are committed and final, so it does no harm if the rest never does.
pub(super) fn receive(mut link: Link, keys: &KeyKeeper, core: &Handle) -> io::Result<Box<Snapshot>> {
    let (mut records, mut record_bytes) = (Vec::new(), 0);
    let mut encoded = Vec::new();
    loop {
        let chunk = link.receive()?;
        if records.len() >= RECORDS_PER_WRITE || record_bytes >= BYTES_PER_WRITE || !matches!(chunk, Chunk::Keys(_)) {
            record_bytes = 0;
            core.check(keys.store.store(&std::mem::take(&mut records))).ok_or_else(disk_failed)?;
        }
        match chunk {
            Chunk::Keys(more) => {
                record_bytes += more.iter().map(|(_, record)| record.status.bytes()).sum::<usize>();
                records.extend(more);
            }
            Chunk::Snapshot(bytes) => encoded.extend_from_slice(&bytes),
            Chunk::NoShortcut => return Err(io::Error::other("it would have to scan every key; the log is quicker")),
            Chunk::End => return snapshot::decode(&encoded).map(Box::new).map_err(io::Error::other),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{
        fs::File,
        io::Write,
        net::{TcpListener, TcpStream},
        process::Command,
        thread,
    };

    use gavel_storage::{Folder, KeyStore};
    use tempfile::TempDir;

    use super::{super::pipe::Pipe, *};
    use crate::samples::finished_job;

    fn set_up() -> (TempDir, KeyKeeper, Handle, [Link; 2]) {
        let (directory, (core, _)) = (tempfile::tempdir().unwrap(), Handle::new());
        let store = KeyStore::open(&directory.path().join("keys"), Index(0)).unwrap();
        let keys = KeyKeeper::start(store, Folder::new(directory.path().into()), None, &core);
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let links = [TcpStream::connect(listener.local_addr().unwrap()).unwrap(), listener.accept().unwrap().0];
        let link = |socket| {
            let mut pipe = Pipe::answer(socket, None).unwrap();
            pipe.end_greeting(Duration::from_secs(30)).unwrap();
            Link::new(pipe)
        };
        (directory, keys, core, links.map(link))
    }

    #[test]
    fn a_sender_is_heard_while_it_reads_its_snapshot() {
        let (directory, keys, core, [sending, mut receiving]) = set_up();
        let path = directory.path().join("snapshot");
        assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
        thread::spawn(move || send(sending, Wanted { since: Index(0), need: Need::Shortcut }, &keys, &core));
        let mut slow_disk = File::options().write(true).open(path).unwrap();
        thread::sleep(SEND_EVERY + Duration::from_millis(1));
        slow_disk.write_all(&vec![0; 1 << 20]).unwrap();
        assert!(matches!(receiving.receive(), Ok(Chunk::Keys(_))));
    }

    #[test]
    fn a_receiver_gathers_only_a_few_large_records_before_it_stores_them() {
        let (_directory, keys, core, [mut sending, receiving]) = set_up();
        let records = Vec::from_iter((0..20).map(|nth| finished_job(nth, BYTES_PER_WRITE / 4)));
        let ids = Vec::from_iter(records.iter().map(|&(id, _)| id));
        thread::spawn(move || records.into_iter().try_for_each(|record| sending.send(&Chunk::Keys(vec![record]))));
        assert!(receive(receiving, &keys, &core).is_err(), "the link ends early");
        let unstored = ids.into_iter().filter(|&id| keys.store.get(id).unwrap().is_none()).count();
        assert!(unstored <= 4, "{unstored} were only in the receiver's memory");
    }
}
