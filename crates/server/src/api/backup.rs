//! Backups, and the doubts that restoring one leaves.

use std::{
    io::{self, BufWriter, Write},
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use gavel_core::{
    Key, Refusal, Replica, Snapshot, UnixMillis,
    state::{Doubt, Evidence, Order, Origin, State},
};
use gavel_proto::{self as proto, BackupChunk, Code, Problem, list_doubts_response as listed};
use gavel_storage::{
    Error, KeyStore, Span,
    backup::{Header, Label, Writer},
};
use tokio::{sync::mpsc, time::timeout};
use tokio_stream::wrappers::ReceiverStream;

use super::{
    access::Caller,
    service::{Result, Service},
};
use crate::{machine, wire};

const CHUNK_BYTES: usize = 256 << 10;
/// A reader that is slower than this would keep expired keys on the disk for good.
const READ_WITHIN: Duration = Duration::from_secs(30);
const REVIEW_EVERY: Duration = Duration::from_millis(100);
const POISONED: &str = "nothing panics under this lock";
/// How long a backup waits for a damaged page to be fetched, or for every other replica to have been asked.
const REPAIR_WITHIN: Duration = Duration::from_secs(4);
const NOT_A_BASE: &str = "this replica's keys do not continue from the earlier backup: it is another cluster's, is \
                          from work that a restore has lost, or is ahead of this replica; take a whole backup";
/// A page of doubts is closed at this many parts, which keeps it well within a frame.
const PAGE_PARTS: usize = 2000;

pub(super) type Chunks = ReceiverStream<std::result::Result<BackupChunk, tonic::Status>>;

/// The end that a backup's thread writes to. It waits on no timer of the runtime's, which it may outlive.
struct Pipe(mpsc::Sender<BackupChunk>);

impl Write for Pipe {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let bytes = &bytes[..bytes.len().min(CHUNK_BYTES)];
        let sent = self.0.blocking_send(BackupChunk { bytes: bytes.to_vec().into() });
        sent.map(|()| bytes.len()).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Passes a backup on until it ends. Otherwise it returns why the backup must give way.
async fn pass_on(
    mut written: mpsc::Receiver<BackupChunk>,
    to: &mpsc::Sender<std::result::Result<BackupChunk, tonic::Status>>,
    objection: impl Fn() -> Option<&'static str>,
) -> Option<&'static str> {
    while let Some(chunk) = written.recv().await {
        let began = Instant::now();
        let room = loop {
            if let Some(why) = objection().or((began.elapsed() > READ_WITHIN).then_some("its reader is too slow")) {
                return Some(why);
            }
            if let Ok(room) = timeout(REVIEW_EVERY, to.reserve()).await {
                break room.ok()?;
            }
        };
        room.send(Ok(chunk));
    }
    None
}

impl Service {
    /// A stream that ends early is noticed by its reader, since the file then lacks its end.
    pub(super) async fn backup(
        self: Arc<Self>,
        reader: Caller,
        request: proto::BackupRequest,
        is_standby: bool,
    ) -> Result<Chunks> {
        let proto::BackupRequest { even_if_behind, now_ms, since, even_if_partial } = request;
        let base = Some(since).filter(|bytes| !bytes.is_empty()).map(|bytes| postcard::from_bytes(&bytes));
        let base = base.transpose().map_err(|_| Problem::new(Code::Invalid, NOT_A_BASE))?;
        let detail = "this replica is giving a backup already; wait, or ask another";
        let busy = |_| wire::problem(Refusal::new(gavel_core::Code::Overloaded, detail));
        let turns = if is_standby { &self.standbys_backups } else { &self.backups };
        let turn = turns.clone().try_acquire_owned().map_err(busy)?;
        let (by_clocks, by_log) =
            self.inspect(|replica: &Replica| (replica.cluster_time(), replica.time_by_log())).await?;
        let is_complete = match self.catch_up().await {
            Err(problem) if !even_if_behind => return Err(problem),
            caught_up => caught_up.is_ok(),
        };
        let (image, keys) = self.image_with_keys().await?;
        if image.roster().is_none() {
            return Err(Problem::new(Code::Recovering, "this replica holds nothing yet; ask another"));
        }
        let (spans, keys) = self.read_keys(move |_| Ok((keys.spans_after(base)?, keys))).await?;
        let spans = spans.ok_or_else(|| Problem::new(Code::Invalid, NOT_A_BASE))?;

        // Without a majority, this replica's clock may not be the one that the last entry went by.
        let asked_at = if is_complete { Some(by_clocks) } else { by_log };
        let time_by_caller = now_ms
            .zip(asked_at)
            .map(|(now, asked_at)| UnixMillis(now.saturating_add(image.wall().0).saturating_sub(asked_at.0)));
        let label =
            Label { cluster: self.sender.cluster.clone(), is_complete, horizon: image.horizon(), time_by_caller };
        // A restore dials these, and the roster has only the addresses that the replicas joined at.
        let image = image.with_addresses(|id| Some(self.group.member(id)?.address));
        let snapshot = Snapshot { term: image.position().epoch, image };
        let header = Header { marks: keys.marks.clone(), base: base.map(|base| base.extent) };
        let unsent = Arc::new(Mutex::new(keys.keep_only(&spans)));
        let ((pipe, written), (sender, chunks)) = (mpsc::channel(1), mpsc::channel(3));
        let objection = {
            let (keys, unsent) = (self.keys.clone(), unsent.clone());
            move || {
                if reader.has_lapsed() {
                    return Some("its reader's token is no longer good");
                }
                let is_in_the_way =
                    !keys.allowance().has_room_for_backups() && unsent.lock().expect(POISONED).takes_room();
                is_in_the_way.then_some("it is so slow that it keeps expired pages, and the disk needs their room")
            }
        };
        tokio::spawn(async move {
            if let Some(why) = pass_on(written, &sender, objection).await {
                tracing::warn!("breaking off a backup, since {why}");
                let status = tonic::Status::unavailable(format!("the backup was broken off, since {why}"));
                _ = timeout(READ_WITHIN, sender.send(Err(status))).await;
            }
        });
        let keeps_stream_open = pipe.clone();
        let write = move || {
            let out = BufWriter::with_capacity(CHUNK_BYTES, Pipe(pipe));
            let mut writer = Writer::new(out, snapshot.image.version(), &header)?;
            for piece in spans.iter().flat_map(Span::pieces) {
                let pages = self.read_pages(&piece, even_if_partial)?;
                unsent.lock().expect(POISONED).note_sent(&piece);
                writer.add(piece, pages)?;
            }
            writer.finish(&snapshot, label)
        };
        machine::spawn("backup", move || {
            // They are dropped in this order, so that a reader who has seen the end finds the turn free.
            let _held = (turn, keeps_stream_open);
            // Encoding the open work takes long, and no caller waits for it.
            machine::stop_hurrying();
            match write() {
                Ok(()) if is_standby => {}
                Ok(()) => tracing::info!(is_complete, "gave a backup"),
                Err(error) => tracing::warn!(%error, "a backup was broken off"),
            }
        });
        Ok(chunks.into())
    }

    fn read_pages(&self, piece: &Span, even_if_partial: bool) -> io::Result<Vec<u8>> {
        let read = if even_if_partial { KeyStore::pages_or_stand_ins } else { KeyStore::pages };
        let began = Instant::now();
        loop {
            match read(&self.keys.store, piece) {
                Err(Error::Unavailable(_)) if began.elapsed() < REPAIR_WITHIN => thread::sleep(REPAIR_WITHIN / 50),
                Err(error @ (Error::Unavailable(_) | Error::Unusable(_))) => return Err(io::Error::other(error)),
                pages => return self.core.check(pages).ok_or_else(|| io::Error::other("this replica has stopped")),
            }
        }
    }

    pub(super) async fn doubts(&self, page: proto::ListDoubtsRequest) -> Result<proto::ListDoubtsResponse> {
        let after = qualify(page.after.into(), &page.after_origin)?;
        self.catch_up().await?;
        self.inspect_state(move |state| list_doubts(state, after)).await
    }

    pub(super) async fn settle(&self, caller: &Caller, settle: proto::SettleRequest) -> Result<proto::SettleResponse> {
        let proto::SettleRequest { key, commit, despite_silent_shards, origin } = settle;
        let key = qualify(wire::key(&key)?, &origin)?;
        self.order(caller, Order::Settle { key, commit, despite_silent_shards }).await?;
        Ok(proto::SettleResponse {})
    }

    pub(super) async fn reopen(
        &self,
        caller: &Caller,
        reopen: proto::ReopenRequest,
    ) -> Result<proto::ListDoubtsResponse> {
        self.order(caller, Order::Reopen(reopen.now_ms.map(UnixMillis))).await?;
        self.inspect_state(|state| proto::ListDoubtsResponse { doubts: Vec::new(), ..list_doubts(state, Key::new()) })
            .await
    }
}

fn qualify(key: Key, origin: &str) -> Result<Key> {
    if origin.is_empty() {
        return Ok(key);
    }
    let invalid = |()| Problem::new(Code::Invalid, "an origin is 16 hex digits, as `gavel cluster doubts` gives it");
    Ok(origin.parse::<Origin>().map_err(invalid)?.qualify(&key))
}

fn list_doubts(state: &State, after: Key) -> proto::ListDoubtsResponse {
    let Some(restoration) = state.restoration() else { return proto::ListDoubtsResponse::default() };
    let mut parts = 0;
    let page = state.doubts_after(after).take_while(|doubt| {
        let has_room = parts < PAGE_PARTS;
        parts += doubt.parts.len();
        has_room
    });
    proto::ListDoubtsResponse {
        backup_time_ms: restoration.backup_time.0,
        restore_time_ms: restoration.time.0,
        lost_jobs: state.jobs_lost_by_restore(),
        held_jobs: state.jobs_held_by_restore() as u64,
        cut_off_ms: restoration.cut_off().map(|time| time.0),
        lost_deliveries: state.lost_deliveries(),
        silent_shards: state.shards_owing_inventories().map(ToString::to_string).collect(),
        total: state.doubts().len() as u64,
        doubts: page.map(describe).collect(),
    }
}

fn describe(Doubt { key, origin, is_in_backup, parts }: Doubt) -> listed::Doubt {
    let parts = parts.into_iter().map(|(shard, evidence)| {
        let evidence = match evidence {
            Evidence::NotReported => proto::Evidence::NotReported,
            Evidence::Held => proto::Evidence::Held,
            Evidence::Finished => proto::Evidence::Finished,
            Evidence::NotPrepared => proto::Evidence::NotPrepared,
            Evidence::Removed => proto::Evidence::Removed,
        };
        listed::Part { shard: shard.into(), evidence: evidence.into() }
    });
    let origin = origin.map(|origin| origin.to_string()).unwrap_or_default();
    listed::Doubt { key: key.into_string(), origin, in_backup: is_in_backup, parts: parts.collect() }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use super::*;

    fn write_until_broken(pipe: mpsc::Sender<BackupChunk>) -> thread::JoinHandle<io::ErrorKind> {
        thread::spawn(move || io::copy(&mut io::repeat(0), &mut Pipe(pipe)).unwrap_err().kind())
    }

    #[tokio::test]
    async fn a_backup_gives_way_while_its_reader_reads_nothing() {
        let ((pipe, written), (sender, _unread)) = (mpsc::channel(1), mpsc::channel(1));
        let (writer, reviews) = (write_until_broken(pipe), AtomicU32::new(0));
        let objection = || (reviews.fetch_add(1, Relaxed) == 3).then_some("the disk needs the room");
        assert_eq!(pass_on(written, &sender, objection).await, Some("the disk needs the room"));
        assert_eq!(writer.join().unwrap(), io::ErrorKind::BrokenPipe);
    }

    #[test]
    fn a_backups_thread_outlives_the_runtime_without_a_panic() {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let ((pipe, written), (sender, mut chunks)) = (mpsc::channel(1), mpsc::channel(1));
        let writer = write_until_broken(pipe);
        runtime.spawn(async move { pass_on(written, &sender, || None).await });
        chunks.blocking_recv().unwrap().unwrap();
        drop(runtime);
        assert_eq!(writer.join().unwrap(), io::ErrorKind::BrokenPipe);
    }
}
