//! A page's bytes: a list of rows, each a job's submission as the log had it, and then what has become of the job.

use bytes::Bytes;
use gavel_types::{Chain, JobState, KeyId, PageNumber, Status, Trace, UnixMillis};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::{
    Open, Saved,
    encoding::{Decode, Encode, JobView, List, READABLE, Section, write_section},
    jobs::{Job, Phase, Setbacks},
    queues::QueueId,
};

/// Neighbours in one lane, on their way to the disk or back. Its bytes are the same on every replica.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Page {
    pub number: PageNumber,
    pub bytes: Bytes,
}

/// One row of a page. Only [`State::locate`](crate::State::locate) can tell whether the job is still there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShelvedJob {
    pub page: PageNumber,
    pub row: u8,
    pub bytes: Bytes,
}

/// The fields of a job's row that its submission does not give.
#[derive(Serialize, Deserialize)]
struct History {
    serial: u64,
    saved: Saved,
    attempts: u32,
    started: UnixMillis,
    error: Option<SmolStr>,
    phase: Phase,
    chain: Option<Box<Chain>>,
    inherited_trace: Option<Box<Trace>>,
    setbacks: Option<Box<Setbacks>>,
}

/// A row's submission, and the bytes of its [`History`].
fn split(mut row: &[u8]) -> (Section<'_, JobView<'_>>, &[u8]) {
    (Section::read(&mut row).expect(READABLE), row)
}

impl Page {
    pub(super) fn of(number: PageNumber, jobs: Vec<Job>) -> Self {
        const USUAL_HISTORY_BYTES: usize = 48;
        let mut out = Vec::with_capacity(jobs.iter().map(|job| job.body.len() + USUAL_HISTORY_BYTES).sum());
        for Job { body, serial, saved, attempts, started, error, phase, chain, inherited_trace, setbacks, .. } in jobs {
            let history = History { serial, saved, attempts, started, error, phase, chain, inherited_trace, setbacks };
            write_section(&mut out, |out| {
                (&body[..]).write(out);
                postcard::to_io(&history, out).expect("rows always encode");
            });
        }
        Self { number, bytes: out.into() }
    }

    fn rows(&self) -> impl Iterator<Item = &[u8]> {
        List::<&[u8]>::of(&self.bytes).iter()
    }

    /// In the order of the rows.
    pub fn ids(&self) -> impl Iterator<Item = KeyId> {
        self.rows().map(|row| split(row).0.id())
    }

    /// They share the page's bytes.
    pub fn jobs(&self) -> impl Iterator<Item = ShelvedJob> {
        (0..).zip(self.rows()).map(|(row, bytes)| ShelvedJob {
            page: self.number,
            row,
            bytes: self.bytes.slice_ref(bytes),
        })
    }

    /// A copy, which does not keep the page in memory.
    pub fn job(&self, row: usize) -> Option<ShelvedJob> {
        let bytes = Bytes::copy_from_slice(self.rows().nth(row)?);
        Some(ShelvedJob { page: self.number, row: row as u8, bytes })
    }

    pub fn find(&self, id: KeyId) -> Option<ShelvedJob> {
        self.job(self.ids().position(|other| other == id)?)
    }
}

impl ShelvedJob {
    pub fn id(&self) -> KeyId {
        split(&self.bytes).0.id()
    }

    pub fn open(&self) -> Open {
        self.to_row(QueueId::default()).open()
    }

    pub fn status(&self) -> Status {
        let job = self.to_row(QueueId::default());
        Status::Job(job.status(JobState::Waiting, &self.view().queue.as_str().into(), job.error.clone()))
    }

    pub(in crate::jobs) fn view(&self) -> JobView<'_> {
        split(&self.bytes).0.open()
    }

    pub(in crate::jobs) fn to_row(&self, queue: QueueId) -> Job {
        let (submission, history) = split(&self.bytes);
        let History { serial, saved, attempts, started, error, phase, chain, inherited_trace, setbacks } =
            postcard::from_bytes(history).expect(READABLE);
        let new = Job::new(&submission.open(), self.bytes.slice_ref(submission.bytes), queue, serial, saved, phase);
        Job { attempts, started, error, chain, inherited_trace, setbacks, ..new }
    }
}
