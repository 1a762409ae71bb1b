//! Lists open jobs, in memory and on the shelf, in the order in which they were saved.
//!
//! A [`JobCatalog`] shares the state's rows as a snapshot does, so all the searching is done on another thread. A job's
//! place in that order never changes, so one that stays open is listed once, whichever replicas serve the pages.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    sync::Arc,
};

use bytes::Bytes;
use gavel_types::{JobSpec, Keyed, LogTime, Name, PageNumber, QueueScope, Token, UnixMillis};

use super::{
    Job, Phase,
    shelf::{LivePages, Page},
};
use crate::{Progress, Restoration, State, collections::Table, queues::LaneKind};

/// A scan returns fewer jobs than its limit rather than hold more than this.
const MOST_FOUND_BYTES: usize = 8 << 20;

/// The open jobs as of one entry. Drop it soon: the state copies each row that changes meanwhile.
pub struct JobCatalog {
    rows: Table<Job>,
    pages: LivePages,
    restoration: Option<Arc<Restoration>>,
    time: LogTime,
    wall: UnixMillis,
}

#[derive(Clone, Debug, Default)]
pub struct JobFilter {
    /// Or else waiting. With `None`, either.
    pub is_running: Option<bool>,
    pub queue: Option<Name>,
    /// Of the job's key.
    pub prefix: String,
    /// The queues that the caller is limited to.
    pub scope: Option<Arc<QueueScope>>,
}

/// A search for the first jobs after a cursor. Its caller reads the pages that it asks for.
pub struct JobScan {
    filter: JobFilter,
    after: u64,
    limit: usize,
    found: BTreeMap<u64, ListedJob>,
    found_bytes: usize,
    /// The first job that matches, and that there was no room for.
    left_out: Option<u64>,
    /// By their lowest serials.
    unread: BinaryHeap<Reverse<(u64, PageNumber)>>,
    pages: LivePages,
    restoration: Option<Arc<Restoration>>,
}

pub struct ListedJob {
    row: Job,
    page: Option<PageNumber>,
}

impl State {
    pub fn job_catalog(&self) -> JobCatalog {
        JobCatalog {
            rows: self.jobs.rows.table().clone(),
            pages: self.live_pages(),
            restoration: self.head.restoration.clone(),
            time: self.time(),
            wall: self.wall(),
        }
    }

    /// Every attempt that starts from now on has a higher one.
    pub fn last_token(&self) -> Token {
        self.head.counters.token
    }

    /// The job as its scan found it.
    pub fn describe_job(&self, job: &ListedJob) -> Progress {
        self.progress_of(&job.row, job.page)
    }
}

impl JobCatalog {
    /// `after` is 0, or the cursor at which an earlier scan ended.
    pub fn scan(self, filter: JobFilter, after: u64, limit: usize) -> JobScan {
        let Self { rows, pages, restoration, .. } = self;
        let mut scan = JobScan {
            filter,
            after,
            limit,
            found: BTreeMap::new(),
            found_bytes: 0,
            left_out: None,
            unread: BinaryHeap::new(),
            pages,
            restoration,
        };
        for (_, job) in rows.iter() {
            if scan.wants(job) {
                scan.add(ListedJob { row: job.clone(), page: None });
            }
        }
        drop(rows);

        if scan.filter.is_running != Some(true) {
            let pages = scan.pages.rows.iter();
            let chosen = pages.filter(|(_, page)| page.serials[1] > after && scan.filter.has_queue(&page.queue));
            scan.unread = chosen.map(|(&number, page)| Reverse((page.serials[0], number))).collect();
        }
        scan
    }

    /// For each queue with ready jobs, since when the one that has waited longest has been due.
    pub fn oldest_ready(self) -> BTreeMap<Name, UnixMillis> {
        let mut oldest = BTreeMap::<Name, UnixMillis>::new();
        let mut note = |queue: &str, since: UnixMillis| match oldest.get_mut(queue) {
            Some(known) => *known = since.min(*known),
            None => _ = oldest.insert(queue.into(), since),
        };
        for (_, job) in self.rows.iter().filter(|(_, job)| matches!(job.phase, Phase::Ready)) {
            note(job.view().queue.as_str(), job.due_since(self.time, self.wall));
        }
        drop(self.rows);

        for page in self.pages.rows.values().filter(|page| matches!(page.lane, LaneKind::Ready(_))) {
            note(&page.queue, page.due_since);
        }
        oldest
    }
}

impl JobFilter {
    fn has_queue(&self, name: &str) -> bool {
        self.queue.as_ref().is_none_or(|queue| queue == name)
            && self.scope.as_ref().is_none_or(|scope| scope.includes(name))
    }
}

impl JobScan {
    fn has_room_for(&self, serial: u64) -> bool {
        self.left_out.is_none_or(|left_out| serial < left_out)
    }

    fn wants(&self, job: &Job) -> bool {
        if job.serial <= self.after
            || !self.has_room_for(job.serial)
            || self.filter.is_running.is_some_and(|is_running| job.attempt().is_some() != is_running)
        {
            return false;
        }
        let view = job.view();
        self.filter.has_queue(view.queue.as_str()) && view.header.key.0.starts_with(self.filter.prefix.as_bytes())
    }

    fn add(&mut self, job: ListedJob) {
        self.found_bytes += job.row.bytes();
        self.found.insert(job.serial(), job);
        while self.found.len() > 1 && (self.found.len() > self.limit || self.found_bytes > MOST_FOUND_BYTES) {
            let (serial, last) = self.found.pop_last().expect("there are several");
            self.found_bytes -= last.row.bytes();
            self.left_out = Some(serial);
        }
    }

    /// The page that must be [added](Self::add_page) next, unless the scan is complete.
    pub fn next_page(&self) -> Option<PageNumber> {
        let &Reverse((lowest, number)) = self.unread.peek()?;
        self.has_room_for(lowest).then_some(number)
    }

    /// Whether it would give a later cursor than it began with, if it were [finished](Self::finish) now.
    pub fn has_advanced(&self) -> bool {
        self.unread.peek().is_none_or(|&Reverse((lowest, _))| lowest > self.after + 1)
    }

    pub fn add_page(&mut self, page: &Page) {
        assert_eq!(self.next_page(), Some(page.number), "pages are added as they are asked for");
        self.unread.pop();
        let pages = self.pages.clone();
        let known = &pages.rows[&page.number];
        for job in page.jobs().filter(|job| known.has(job.row)) {
            let mut row = known.update(job.to_row(Default::default()));
            if self.wants(&row) && !self.restoration.as_ref().is_some_and(|it| it.has_lost(page.number, &row)) {
                row.body = Bytes::copy_from_slice(&row.body);
                self.add(ListedJob { row, page: Some(page.number) });
            }
        }
    }

    /// The jobs, and the cursor from which to go on if there may be more. If pages are still unread, it returns only the
    /// jobs that come before all of theirs. Pages overlap, so the cursor may then not have moved.
    pub fn finish(self) -> (Vec<ListedJob>, Option<u64>) {
        let unread = self.unread.peek().map(|&Reverse((lowest, _))| lowest);
        let end = self.left_out.into_iter().chain(unread).min();
        let jobs = self.found.into_values().take_while(|job| end.is_none_or(|end| job.serial() < end)).collect();
        (jobs, end.map(|end| self.after.max(end - 1)))
    }
}

impl ListedJob {
    /// The cursor that is just after it.
    pub fn serial(&self) -> u64 {
        self.row.serial
    }

    /// That of its attempt, if it is running.
    pub fn token(&self) -> Option<Token> {
        self.row.attempt().map(|attempt| attempt.token)
    }

    /// For a job that waits: whether its latest attempt is known to have been open then. A snooze leaves no time.
    pub fn was_running_at(&self, wall: UnixMillis) -> bool {
        let ending = self.row.setbacks().and_then(|setbacks| setbacks.errors.last());
        ending.is_some_and(|it| it.attempt == self.row.attempts && (self.row.started..it.at).contains(&wall))
    }

    pub fn submission(&self) -> Keyed<JobSpec> {
        *self.row.for_the_record()
    }
}
