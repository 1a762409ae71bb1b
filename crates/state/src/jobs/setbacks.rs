//! Whose fault an attempt's ending was, and so what becomes of the job.
//!
//! Only what may be the job's own doing counts against `max_attempts`: an error, a timeout, an unknown outcome, and the
//! loss of a worker that ran nothing else. A worker that is lost with several jobs was killed by one of them at most,
//! so none is charged. From its second loss on, a job is a *suspect*: each loss cuts the number of jobs that it may run
//! among, as in a bisection, until it runs alone and a further loss is its own. The loss of a newcomer that the job had
//! reason to avoid shows nothing about the job, since a worker that dies at every job is always such a newcomer.

use std::time::Duration;

use gavel_types::{AttemptError, ClusterVersion, LogTime, Retries, SessionId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Job;
use crate::Ending;

const LONGEST_BACKOFF: Duration = Duration::from_secs(3600);
/// The first and the longest wait after a worker could not start a job. They keep such a job from filling the log.
const NOT_STARTED_BACKOFF: Duration = Duration::from_millis(100);
const LONGEST_NOT_STARTED_BACKOFF: Duration = Duration::from_secs(2);
/// Each loss divides a suspect's company by this. To run alone at once, the jobs of a worker with 1,000 slots that was
/// killed twice would take 1,000 times as long.
const COMPANY_DIVISOR: u32 = 8;
/// The company limit of a suspect that was to run alone, and was lost among others because its isolation had ended.
pub(crate) const ALONE_FOR_LONGER: u32 = 0;
const WORKERS_REMEMBERED: usize = 4;
/// As many as a job has attempts by default.
const ERRORS_REMEMBERED: usize = 10;

/// What a job remembers of its attempts so far.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Setbacks {
    /// How many did not count against its limit.
    pub(super) uncharged: u32,
    /// How many ended with the loss of their worker.
    pub(crate) losses: u32,
    /// For a suspect, the most jobs that its worker may run, itself included.
    company_limit: Option<u32>,
    /// The latest workers on which it has failed.
    failed_on: SmallVec<[SessionId; WORKERS_REMEMBERED]>,
    /// The newest session when it first failed or lost a worker. Any later one may be that worker, started again.
    pub(crate) newest_session: Option<SessionId>,
    /// When its latest wait ended, or will.
    pub(crate) ready_at: LogTime,
    /// Oldest first.
    pub(crate) errors: Vec<AttemptError>,
}

/// What is known of the worker on which an attempt has ended.
#[derive(Clone, Copy)]
pub(crate) struct Circumstances {
    pub(crate) version: ClusterVersion,
    pub(crate) worker: SessionId,
    /// The newest session when that worker was last known to be alive.
    pub(crate) newest_session: SessionId,
    /// It is lost, had completed nothing, and was given the job only because a sounder one was busy.
    pub(crate) is_lost_newcomer: bool,
}

pub(super) enum Fate {
    Failed,
    Lost,
    /// It starts again after this long.
    Again(Duration, Box<Setbacks>),
}

impl Setbacks {
    pub(super) fn note_error(&mut self, error: AttemptError) {
        if self.errors.len() == ERRORS_REMEMBERED {
            self.errors.remove(0);
        }
        self.errors.reserve_exact(1);
        self.errors.push(error);
    }

    /// The memory of all its errors but the latest, which is counted as the job's own.
    pub(super) fn earlier_error_bytes(&self) -> usize {
        self.errors.iter().rev().skip(1).map(AttemptError::bytes).sum()
    }

    pub(super) fn forget_earlier_errors(&mut self) {
        self.errors = Vec::from_iter(self.errors.pop());
    }

    fn note_failure(&mut self, worker: SessionId) {
        self.failed_on.retain(|earlier| *earlier != worker);
        if self.failed_on.len() == WORKERS_REMEMBERED {
            self.failed_on.remove(0);
        }
        self.failed_on.push(worker);
    }

    /// Returns whether the job is to blame for the loss of a worker that had so many jobs.
    fn weigh_loss(&mut self, jobs: u32, version: ClusterVersion) -> bool {
        // Cluster version 5 goes by the company that the job was meant to have.
        let has_outlasted_isolation = self.company_limit == Some(1) && jobs > 1 && version >= ClusterVersion::SIXTH;
        if has_outlasted_isolation || self.company_limit == Some(ALONE_FOR_LONGER) {
            self.company_limit = Some(ALONE_FOR_LONGER);
            return jobs == 1;
        }
        let company = self.company_limit.map_or(jobs, |limit| limit.min(jobs));
        if self.losses > 1 {
            self.company_limit = Some((company / COMPANY_DIVISOR).max(1));
        }
        company <= 1
    }
}

impl Job {
    pub(crate) fn setbacks(&self) -> Option<&Setbacks> {
        self.setbacks.as_deref()
    }

    /// The attempts that count against its limit, including one that is running.
    pub(crate) fn charged_attempts(&self) -> u32 {
        self.attempts - self.setbacks().map_or(0, |setbacks| setbacks.uncharged)
    }

    /// Whether a failure of its next attempt would be final.
    pub(crate) fn has_one_attempt_left(&self) -> bool {
        match self.view().retries {
            Retries::AtMostOnce => true,
            Retries::UpTo { attempts, .. } => self.charged_attempts() >= attempts - 1,
        }
    }

    /// Whether it would have an attempt left after its current one or, if it waits, after one that a backup lacks.
    pub(crate) fn can_spare_an_attempt(&self) -> bool {
        let made = self.charged_attempts().saturating_add(u32::from(self.attempt().is_none()));
        matches!(self.view().retries, Retries::UpTo { attempts, .. } if made < attempts)
    }

    pub(crate) fn company_limit(&self) -> Option<u32> {
        self.setbacks()?.company_limit
    }

    pub(crate) fn has_failed_on(&self, worker: SessionId) -> bool {
        self.setbacks().is_some_and(|setbacks| setbacks.failed_on.contains(&worker))
    }

    /// What follows an attempt that has neither succeeded nor been cancelled.
    pub(super) fn fate(&self, ending: &Ending, circumstances: Circumstances) -> Fate {
        let Circumstances { version, worker, newest_session, is_lost_newcomer } = circumstances;
        let mut setbacks = self.setbacks.clone().unwrap_or_default();
        let (is_charged, wait) = match (ending, self.view().retries) {
            (Ending::Succeeded(_) | Ending::Cancelled, _) => unreachable!("such an ending is no setback"),
            (Ending::Snoozed(wait), _) => {
                setbacks.company_limit = None;
                (false, *wait)
            }
            (Ending::NotStarted(_), _) => {
                (false, self.backoff(NOT_STARTED_BACKOFF, setbacks.uncharged, LONGEST_NOT_STARTED_BACKOFF))
            }
            (Ending::Failed { permanent: true, .. }, _) | (Ending::Failed { .. }, Retries::AtMostOnce) => {
                return Fate::Failed;
            }
            (_, Retries::AtMostOnce) => return Fate::Lost,
            (Ending::HandedBack(_), _) => (false, Duration::ZERO),
            (
                Ending::Failed { .. } | Ending::TimedOut | Ending::Overran | Ending::Unknown(_),
                Retries::UpTo { backoff, .. },
            ) => {
                setbacks.note_failure(worker);
                setbacks.newest_session.get_or_insert(newest_session);
                (true, self.backoff(backoff, self.charged_attempts().saturating_sub(1), LONGEST_BACKOFF))
            }
            (Ending::WorkerLost | Ending::WorkerLostAmong(_), Retries::UpTo { backoff, .. }) => {
                let jobs = if let Ending::WorkerLostAmong(jobs) = ending { *jobs } else { 1 };
                setbacks.losses = setbacks.losses.saturating_add(1);
                let is_to_blame = !is_lost_newcomer && setbacks.weigh_loss(jobs, version);
                setbacks.newest_session.get_or_insert(newest_session);
                // Nearly every first loss is a machine's, and its jobs have waited out a lease already.
                let doublings = setbacks.losses.checked_sub(2);
                (is_to_blame, doublings.map_or(Duration::ZERO, |times| self.backoff(backoff, times, LONGEST_BACKOFF)))
            }
        };

        if !is_charged {
            setbacks.uncharged = setbacks.uncharged.saturating_add(1);
        } else if matches!(self.view().retries, Retries::UpTo { attempts, .. } if self.charged_attempts() >= attempts) {
            return Fate::Failed;
        }
        Fate::Again(wait, setbacks)
    }

    fn backoff(&self, first: Duration, doublings: u32, longest: Duration) -> Duration {
        let wait = first.saturating_mul(2u32.saturating_pow(doublings)).min(longest.max(first));
        // Up to a quarter more, from the key's hash, so that jobs that failed together do not return together.
        wait.saturating_add(wait / 1024 * u32::from(self.id.0[15]))
    }
}
