//! Lists jobs by their state, their queue and the start of their keys.
//!
//! Each list has an order that follows from the log, and a page ends at a place in that order. So a job that stays in
//! its state is listed exactly once, whichever replicas serve the pages.

mod dead;
mod failures;
mod open;

use std::{fmt, sync::Arc, time::Duration};

use gavel_core::{
    Index, JobSpec, KeyId, Keyed, Name, QueueScope, Record, Status,
    state::{ListedJob, Progress},
};
use gavel_proto::{self as proto, Code, JobState, Problem, limits};
use gavel_storage::{Attention, Page};
use prost::Message;
use tokio::time::Instant;

use super::{
    access::Caller,
    service::{Result, Service, page_size},
};
use crate::wire;

/// A search for rare jobs among millions gives a short page after this long, rather than outlast its caller's patience.
const SEARCH_FOR: Duration = Duration::from_secs(2);
const PAST_DAMAGE: &str = "-partial";

#[derive(Clone)]
pub(super) struct Filter {
    list: List,
    queue: Option<Name>,
    prefix: String,
    /// The pattern of a dead letter's error.
    error: Option<String>,
    /// The queues that the caller is limited to.
    scope: Option<Arc<QueueScope>>,
}

#[derive(Clone, Copy)]
enum List {
    /// With `None`, both the running and the waiting.
    Open {
        is_running: Option<bool>,
    },
    Dead(Attention),
}

/// The place in a list that is just after some job.
#[derive(Clone, Copy)]
pub(super) enum Cursor {
    /// A job's serial.
    Open(u64),
    Finished(Page),
    /// The same, in a listing that has passed over damage, and so must not end as if it were whole.
    PastDamage(Page),
}

#[derive(Clone)]
pub(super) struct Search {
    pub(super) filter: Filter,
    /// The last serial, or the last entry in which a job may have finished.
    pub(super) through: u64,
    pub(super) limit: usize,
    /// Of dead jobs' records. A scan of open ones has a bound of its own.
    pub(super) most_bytes: usize,
    pub(super) until: Instant,
}

pub(super) struct Found {
    pub(super) jobs: Vec<FoundJob>,
    /// Absent if there are no more.
    pub(super) next: Option<Cursor>,
}

pub(super) struct FoundJob {
    pub(super) job: Keyed<JobSpec>,
    pub(super) place: Place,
}

pub(super) enum Place {
    Open(Box<ListedJob>),
    Finished(Cursor, Box<Record>),
}

pub(super) fn bad_page() -> Problem {
    Problem::new(Code::Invalid, "page must be the next_page of an earlier answer, for the same state")
}

fn non_empty(text: &str) -> Option<&str> {
    Some(text).filter(|text| !text.is_empty())
}

impl Filter {
    pub(super) fn new(caller: &Caller, state: JobState, queue: Option<&str>, prefix: Option<&str>) -> Result<Self> {
        let list = match state {
            JobState::Waiting => List::Open { is_running: Some(false) },
            JobState::Running => List::Open { is_running: Some(true) },
            JobState::Failed => List::Dead(Attention::Failed),
            JobState::Lost => List::Dead(Attention::Lost),
            _ => return Err(Problem::new(Code::Invalid, "state must be waiting, running, failed or lost")),
        };
        let queue = queue.map(wire::queue_name).transpose()?;
        queue.iter().try_for_each(|queue| caller.check_queue(queue))?;
        let prefix = prefix.map(wire::key_prefix).transpose()?.unwrap_or_default();
        Ok(Self { list, queue, prefix, error: None, scope: caller.queues().cloned() })
    }

    pub(super) fn with_error(self, error: Option<&str>) -> Result<Self> {
        if error.is_some() && self.is_of_open_jobs() {
            return Err(Problem::new(Code::Invalid, "error can only be given if state is failed or lost"));
        }
        Ok(Self { error: error.map(failures::pattern), ..self })
    }

    pub(super) fn is_of_open_jobs(&self) -> bool {
        matches!(self.list, List::Open { .. })
    }

    fn matches(&self, found: &FoundJob) -> bool {
        let job = &found.job;
        self.queue.as_ref().is_none_or(|queue| *queue == job.spec.queue)
            && self.scope.as_ref().is_none_or(|scope| scope.includes(&job.spec.queue))
            && job.key.starts_with(&self.prefix)
            && (self.error.is_none() || self.error == found.error_pattern())
    }
}

impl Search {
    fn for_page(filter: Filter, limit: usize) -> Self {
        Self { filter, through: u64::MAX, limit, most_bytes: limits::PAYLOAD_BYTES, until: Instant::now() + SEARCH_FOR }
    }

    pub(super) fn is_out_of_time(&self) -> bool {
        Instant::now() >= self.until
    }
}

impl Cursor {
    fn of_dead_job(at: Page, is_past_damage: bool) -> Self {
        if is_past_damage { Self::PastDamage(at) } else { Self::Finished(at) }
    }

    /// The empty text is the start of a list.
    pub(super) fn parse(text: &str) -> Result<Option<Self>> {
        let read = || {
            let Some((index, id)) = text.split_once('-') else { return text.parse().ok().map(Self::Open) };
            let (id, is_past_damage) = id.strip_suffix(PAST_DAMAGE).map_or((id, false), |id| (id, true));
            let bytes = (0..id.len()).step_by(2).map(|at| u8::from_str_radix(id.get(at..at + 2)?, 16).ok());
            let id = KeyId(bytes.collect::<Option<Vec<_>>>()?.try_into().ok()?);
            Some(Self::of_dead_job((Index(index.parse().ok()?), id), is_past_damage))
        };
        if text.is_empty() { Ok(None) } else { read().map(Some).ok_or_else(bad_page) }
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Open(serial) => write!(f, "{serial}"),
            Self::PastDamage(at) => write!(f, "{}{PAST_DAMAGE}", Self::Finished(*at)),
            Self::Finished((index, id)) => {
                write!(f, "{index}-")?;
                id.0.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
            }
        }
    }
}

impl FoundJob {
    pub(super) fn cursor(&self) -> Cursor {
        match &self.place {
            Place::Open(job) => Cursor::Open(job.serial()),
            Place::Finished(at, _) => *at,
        }
    }

    /// `progress` is that of an open job.
    fn describe(self, progress: Option<Progress>) -> proto::Job {
        let (status, saved, underway, finished) = match (self.place, progress) {
            (Place::Finished(_, record), _) => {
                let times = record.times();
                (record.status, times.saved, times.underway, Some(times.finished))
            }
            (Place::Open(_), progress) => {
                let progress = progress.expect("the state has described each open job");
                (progress.status, progress.saved.at, progress.underway, None)
            }
        };
        let Status::Job(status) = status else { unreachable!("only jobs are listed") };
        let details = Some(wire::job_details(&status, saved, underway, finished));
        let described = wire::job(&self.job.key, status);
        proto::Job { spec: Some(Box::new(wire::job_spec(self.job))), details, ..described }
    }
}

fn build_page(
    jobs: impl Iterator<Item = (FoundJob, Option<Progress>)>,
    mut next: Option<Cursor>,
) -> proto::ListJobsResponse {
    let (mut listed, mut bytes, mut last) = (Vec::new(), 0, None);
    for (job, progress) in jobs {
        if bytes > limits::PAYLOAD_BYTES {
            next = last;
            break;
        }
        last = Some(job.cursor());
        bytes += listed.push_mut(job.describe(progress)).encoded_len();
    }
    proto::ListJobsResponse { jobs: listed, next_page: next.map(|next| next.to_string()).unwrap_or_default() }
}

impl Service {
    /// How many failed jobs this replica would list, and how many lost ones.
    pub(super) async fn count_listed_jobs(&self) -> Result<[usize; 2]> {
        /// The lists are counted again and again for the metrics, so no further than this.
        const MOST_COUNTED: usize = 10_000;
        self.read_keys(move |keys| {
            // Damage has a metric of its own, and must not hide later failures from these.
            let counts = |id: &gavel_storage::Result<KeyId>| !id.as_ref().is_err_and(|error| error.is_unrepaired());
            let listed = |kind| keys.needing_attention(kind, None).filter(counts).take(MOST_COUNTED);
            let count = |kind| listed(kind).try_fold(0, |count, id| id.map(|_| count + 1));
            Ok([count(Attention::Failed)?, count(Attention::Lost)?])
        })
        .await
    }

    pub(super) async fn list_jobs(
        &self,
        caller: &Caller,
        list: proto::ListJobsRequest,
    ) -> Result<proto::ListJobsResponse> {
        let filter = Filter::new(caller, list.state(), non_empty(&list.queue), non_empty(&list.prefix))?;
        let filter = filter.with_error(list.error.as_deref())?;
        let (limit, after) = (page_size(list.limit)?, Cursor::parse(&list.page)?);
        // It keeps what it has found between its turns.
        let _place = self.searches.acquire().await.expect("it is never closed");
        self.catch_up().await?;
        let Found { jobs, next } = self.find_jobs(Search::for_page(filter, limit), after).await?;
        let jobs = self.with_progress(jobs).await?;
        // It takes milliseconds, for which this thread's streams would wait.
        self.read_disk(move || build_page(jobs, next)).await
    }

    pub(super) async fn find_jobs(&self, search: Search, after: Option<Cursor>) -> Result<Found> {
        match (search.filter.list, after) {
            (List::Open { is_running }, None) => self.find_open_jobs(search, is_running, 0).await,
            (List::Open { is_running }, Some(Cursor::Open(after))) => {
                self.find_open_jobs(search, is_running, after).await
            }
            (List::Dead(kind), None) => self.find_dead_jobs(search, kind, None, false).await,
            (List::Dead(kind), Some(Cursor::Finished(after))) => {
                self.find_dead_jobs(search, kind, Some(after), false).await
            }
            (List::Dead(kind), Some(Cursor::PastDamage(after))) => {
                self.find_dead_jobs(search, kind, Some(after), true).await
            }
            _ => Err(bad_page()),
        }
    }

    /// A job that stays open throughout is visited exactly once.
    pub(super) async fn for_each_open_job(&self, mut visit: impl FnMut(&Keyed<JobSpec>)) -> Result<()> {
        const AT_ONCE: usize = 10_000;
        let list = List::Open { is_running: None };
        let filter = Filter { list, queue: None, prefix: String::new(), error: None, scope: None };
        let mut after = None;
        loop {
            let Found { jobs, next } = self.find_jobs(Search::for_page(filter.clone(), AT_ONCE), after).await?;
            jobs.iter().for_each(|found| visit(&found.job));
            if next.is_none() {
                return Ok(());
            }
            after = next;
        }
    }

    /// Asks the state what the open jobs wait for.
    async fn with_progress(
        &self,
        jobs: Vec<FoundJob>,
    ) -> Result<impl Iterator<Item = (FoundJob, Option<Progress>)> + use<>> {
        self.inspect_state(move |state| {
            let describe = |found: &FoundJob| match &found.place {
                Place::Open(job) => Some(state.describe_job(job)),
                Place::Finished(..) => None,
            };
            let progress = Vec::from_iter(jobs.iter().map(describe));
            jobs.into_iter().zip(progress)
        })
        .await
    }
}
