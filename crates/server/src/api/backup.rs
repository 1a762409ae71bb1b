//! Backups, and the doubts that restoring one leaves.

use std::{
    io::{self, BufWriter, Write},
    sync::Arc,
    time::{Duration, Instant},
};

use gavel_core::{
    Key, KeyId, Record, Refusal, Replica, Snapshot, UnixMillis,
    state::{Doubt, Evidence, Order},
};
use gavel_proto::{self as proto, BackupChunk, Code, Problem, list_doubts_response as listed};
use gavel_storage::backup::{Label, Writer};
use tokio::{runtime, sync::mpsc};
use tokio_stream::wrappers::ReceiverStream;

use super::{
    access::Caller,
    service::{Result, Service, stopped},
};
use crate::wire;

const CHUNK_BYTES: usize = 256 << 10;
/// A reader that is slower than this would keep old tables on the disk for good.
const READ_WITHIN: Duration = Duration::from_secs(30);
/// Skipping keys must not look like silence.
const SEND_EVERY: Duration = Duration::from_secs(1);
/// A page of doubts is closed at this many parts, which keeps it well within a frame.
const PAGE_PARTS: usize = 2000;

pub(super) type Chunks = ReceiverStream<std::result::Result<BackupChunk, tonic::Status>>;

struct Pipe {
    chunks: mpsc::Sender<std::result::Result<BackupChunk, tonic::Status>>,
    reader: Caller,
}

impl Write for Pipe {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.reader.has_lapsed() {
            return Err(io::Error::other("its reader's token is no longer good"));
        }
        let bytes = &bytes[..bytes.len().min(CHUNK_BYTES)];
        let sent = self.chunks.send_timeout(Ok(BackupChunk { bytes: bytes.to_vec().into() }), READ_WITHIN);
        runtime::Handle::current().block_on(sent).map(|()| bytes.len()).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Service {
    /// A stream that ends early is noticed by its reader, since the file then lacks its end.
    pub(super) async fn backup(self: Arc<Self>, reader: Caller, request: proto::BackupRequest) -> Result<Chunks> {
        let proto::BackupRequest { even_if_behind, now_ms } = request;
        let detail = "this replica is giving a backup already; wait, or ask another";
        let busy = |_| wire::problem(Refusal::new(gavel_core::Code::Overloaded, detail));
        let turn = self.backups.clone().try_acquire_owned().map_err(busy)?;
        let asked_at = self.inspect(Replica::cluster_time).await?;
        let is_complete = match self.catch_up().await {
            Err(problem) if !even_if_behind => return Err(problem),
            caught_up => caught_up.is_ok(),
        };
        let (term, wall, image) =
            self.inspect(|replica| (replica.state().epoch(), replica.state().wall(), replica.state().image())).await?;
        if image.roster().is_none() {
            return Err(Problem::new(Code::Recovering, "this replica holds nothing yet; ask another"));
        }
        let time_by_caller = now_ms.map(|now| UnixMillis(now.saturating_add(wall.0).saturating_sub(asked_at.0)));
        self.core.wait_for_keys().await.ok_or_else(stopped)?;
        let (sender, chunks) = mpsc::channel(4);
        tokio::task::spawn_blocking(move || {
            let _turn = turn;
            let out = BufWriter::with_capacity(CHUNK_BYTES, Pipe { chunks: sender, reader });
            match self.write_backup(out, &Snapshot { term, image }, is_complete, time_by_caller) {
                Ok(()) => tracing::info!(is_complete, "gave a backup"),
                Err(error) => tracing::warn!(%error, "a backup was broken off"),
            }
        });
        Ok(chunks.into())
    }

    fn write_backup(
        &self,
        out: impl Write,
        snapshot: &Snapshot,
        is_complete: bool,
        time_by_caller: Option<UnixMillis>,
    ) -> io::Result<()> {
        let stopped = || io::Error::other("this replica has stopped");
        let mut writer = Writer::new(out)?;
        self.core.check(self.keys.flush()).ok_or_else(stopped)?;
        let (through, swept) = (snapshot.image.position().index, self.keys.horizon());
        let records = self.keys.records().map(|entry| self.core.check(entry).ok_or_else(stopped));
        add_keys(&mut writer, records, |record| record.finished_at <= through && !record.has_expired(swept))?;
        let horizon = runtime::Handle::current().block_on(self.core.inspect(|replica| replica.state().horizon()));
        // The store is ahead of the state while a fetched snapshot is being installed.
        let horizon = horizon.ok_or_else(stopped)?.max(self.keys.horizon());
        writer.finish(snapshot, Label { cluster: self.sender.cluster.clone(), is_complete, horizon, time_by_caller })
    }

    pub(super) async fn doubts(&self, after: String) -> Result<proto::ListDoubtsResponse> {
        self.catch_up().await?;
        self.inspect(move |replica| list_doubts(replica, after.into())).await
    }

    pub(super) async fn settle(&self, settle: proto::SettleRequest) -> Result<proto::SettleResponse> {
        let proto::SettleRequest { key, commit, despite_silent_shards } = settle;
        self.order(Order::Settle { key: wire::key(&key)?, commit, despite_silent_shards }).await?;
        Ok(proto::SettleResponse {})
    }

    pub(super) async fn reopen(&self, reopen: proto::ReopenRequest) -> Result<proto::ListDoubtsResponse> {
        self.order(Order::Reopen(reopen.now_ms.map(UnixMillis))).await?;
        self.inspect(|replica| proto::ListDoubtsResponse { doubts: Vec::new(), ..list_doubts(replica, Key::new()) })
            .await
    }
}

fn add_keys(
    writer: &mut Writer<impl Write>,
    records: impl Iterator<Item = io::Result<(KeyId, Record)>>,
    is_wanted: impl Fn(&Record) -> bool,
) -> io::Result<()> {
    let mut flushed_at = Instant::now();
    for entry in records {
        let (id, record) = entry?;
        if is_wanted(&record) {
            writer.add(id, record)?;
        }
        if flushed_at.elapsed() > SEND_EVERY {
            writer.flush()?;
            flushed_at = Instant::now();
        }
    }
    Ok(())
}

fn list_doubts(replica: &Replica, after: Key) -> proto::ListDoubtsResponse {
    let state = replica.state();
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
        lost_jobs: restoration.lost_jobs,
        held_jobs: restoration.held_jobs() as u64,
        cut_off_ms: restoration.cut_off().map(|time| time.0),
        lost_deliveries: state.lost_deliveries(),
        silent_shards: state.shards_owing_inventories().map(ToString::to_string).collect(),
        total: state.doubts().len() as u64,
        doubts: page.map(describe).collect(),
    }
}

fn describe(Doubt { key, is_in_backup, parts }: Doubt) -> listed::Doubt {
    let parts = parts.into_iter().map(|(shard, evidence)| {
        let evidence = match evidence {
            Evidence::NotReported => proto::Evidence::NotReported,
            Evidence::Held => proto::Evidence::Held,
            Evidence::Finished => proto::Evidence::Finished,
            Evidence::NotPrepared => proto::Evidence::NotPrepared,
        };
        listed::Part { shard: shard.into(), evidence: evidence.into() }
    });
    listed::Doubt { key: key.into_string(), in_backup: is_in_backup, parts: parts.collect() }
}

#[cfg(test)]
mod tests {
    use gavel_core::{
        BootId, Epoch, Index, Now, UnixMillis,
        consensus::{HardState, Identity, RecoveredLog, Standing},
    };

    use super::*;
    use crate::{api::tests::service, group, handle::Event, samples::finished_job};

    fn new_replica() -> Replica {
        let own = group::member("a", "a:1");
        let (id, founders) = (own.id, group::founders(vec![own]));
        let identity = Identity { id, boot: BootId(1), founders, generations: Default::default() };
        let hard = HardState::blank(Standing::Confirmed);
        let log = RecoveredLog { hard, base: Index(0), entries: Vec::new() };
        Replica::new(&identity, Default::default(), log, None, Now { monotonic: Duration::ZERO, wall: UnixMillis(0) })
    }

    /// Has the key store sweep further at each write.
    struct Sweeping<'a>(&'a Service, Vec<u8>);

    impl Write for Sweeping<'_> {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.0.keys.raise_horizon(UnixMillis((self.0.keys.horizon().0 + 100).min(1500)));
            while self.0.keys.tidy().unwrap() {}
            self.1.write(bytes)
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    /// While a fetched snapshot is being installed, the store has later records than the state, and a later horizon.
    #[tokio::test]
    async fn a_backup_from_a_store_that_is_ahead_and_sweeping_has_no_later_key_and_refuses_all_that_it_lacks() {
        let (service, events, _directory) = service();
        let records = Vec::from_iter((0..2000).map(|nth| {
            let (id, record) = finished_job(nth, 4096);
            (id, Record { expires: Some(UnixMillis(nth)), finished_at: Index(nth % 2), ..record })
        }));
        service.keys.store(&records).unwrap();
        let snapshot = Snapshot { term: Epoch(0), image: new_replica().state().image() };
        std::thread::spawn(move || {
            if let Ok(Event::Inspect(look)) = events.recv() {
                look(&new_replica());
            }
        });
        let file = tokio::task::spawn_blocking(move || {
            let mut out = Sweeping(&service, Vec::new());
            service.write_backup(&mut out, &snapshot, true, None).map(|()| out.1)
        });

        let mut saved = Vec::new();
        let take = |records: &[(KeyId, Record)]| {
            saved.extend(records.iter().map(|&(id, _)| id));
            Ok(())
        };
        let horizon = gavel_storage::backup::read(&file.await.unwrap().unwrap()[..], take).unwrap().label.horizon;
        for (id, record) in records {
            if record.finished_at == Index(0) {
                assert!(saved.contains(&id) || record.has_expired(horizon), "a key has been forgotten");
            } else {
                assert!(!saved.contains(&id), "a key is from beyond the snapshot");
            }
        }
        assert!((1..1000).contains(&saved.len()) && horizon < UnixMillis(2000), "some must be swept, and not all");
    }

    #[test]
    fn a_backup_that_is_only_skipping_keys_is_not_silent() {
        let file = tempfile::tempfile().unwrap();
        let mut writer = Writer::new(BufWriter::new(&file)).unwrap();
        let mut sizes = Vec::new();
        let slowly = (0..3).map(|nth| {
            sizes.push(file.metadata()?.len());
            std::thread::sleep(SEND_EVERY + Duration::from_millis(1));
            Ok(finished_job(nth, 0))
        });
        add_keys(&mut writer, slowly, |_| false).unwrap();
        assert!(sizes.is_sorted_by(|earlier, later| earlier < later), "{sizes:?}");
    }
}
