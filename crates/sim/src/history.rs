//! Founds a real replica whose archive already holds a long history, for benchmarks that could not wait for one.

use std::{path::Path, time::Duration};

use gavel_core::{
    ArchiveFormat, BootId, Decision, Entry, Epoch, Fingerprint, Index, JobState, JobStatus, KeyId, Kind, LogTime,
    Position, Record, Secret, Snapshot, Status, Times, TransactionStatus, UnixMillis, Vote,
    state::{Batch, Directive, State},
};
use gavel_storage::{DataDirectory, Owner, Result};

const EPOCH: Epoch = Epoch(1);
const SAMPLE: u64 = 10_000;

/// Takes the place of `gavel cluster init`. Every founder must be given the same `keys` and `now_ms`.
///
/// The keys are `history-0` and on. Every third is a job, and the rest are transactions over two shards.
pub fn found_with_history(data: &Path, cluster: &str, replica: &str, keys: u64, now_ms: u64) -> Result<()> {
    let directives = vec![Directive::FormatArchive(Secret(now_ms), ArchiveFormat::VERSION)];
    let batch = Batch { time: LogTime(0), wall: UnixMillis(now_ms), directives, parcels: Vec::new() };
    let mut state = State::default();
    for (index, data) in (1..).map(Index).zip([Default::default(), batch.encode()]) {
        state.apply(&Entry { position: Position { epoch: EPOCH, index }, data }, BootId(0), &mut Default::default());
    }

    let directory = DataDirectory::lock(data, Owner { cluster: cluster.into(), replica: replica.into() })?;
    let store = directory.create_keys()?;
    store.append((0..keys).map(|nth| finished(nth, UnixMillis(now_ms))), state.archive_format())?;
    directory.format_from(&Snapshot { term: EPOCH, image: state.image() }, &store)?;

    for nth in (0..keys).step_by(keys.div_ceil(SAMPLE).max(1) as usize) {
        let (id, record) = finished(nth, UnixMillis(now_ms));
        assert_eq!(store.get(id)?.map(|found| found.status), Some(record.status), "history-{nth} must be on record");
    }
    Ok(())
}

fn finished(nth: u64, now: UnixMillis) -> (KeyId, Record) {
    let mut random = fastrand::Rng::with_seed(nth);
    let (kind, status) = if nth.is_multiple_of(3) {
        let state = JobState::Succeeded(format!("label-{}", random.u16(..)).into());
        let queue = format!("queue-{}", random.u8(..20)).into();
        (
            Kind::Job,
            Status::Job(JobStatus {
                state,
                queue,
                attempts: 1,
                error: None,
                retry_of: None,
                errors: Box::default(),
                wait: None,
            }),
        )
    } else {
        let parts = [(); 2].map(|()| {
            let vote = Vote::new(true, (&format!(r#"{{"count":{}}}"#, random.u16(..1000))).into());
            (format!("shard-{}", random.u16(..600)).into(), Some(vote))
        });
        let (decision, parts) = (Some(Decision::Commit), parts.into());
        let status =
            TransactionStatus { written_off: 0, decision, epoch: EPOCH, applied: true, parts, jobs: Vec::new() };
        (Kind::Transaction, Status::Transaction(status))
    };

    let [saved, underway] = [20..40, 0..20].map(|age| now.saturating_sub(Duration::from_millis(random.u64(age))));
    let times = Times { saved_in: EPOCH, saved, underway, finished: now }.pack(None);
    let fingerprint = Fingerprint::of_tag(random.u64(..), Secret::default());
    let record = Record { expires: None, finished_at: Index(2), fingerprint, status, times };
    (KeyId::new(kind, &format!("history-{nth}")), record)
}
