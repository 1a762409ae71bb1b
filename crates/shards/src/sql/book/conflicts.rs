//! Runs a prepare again after a conflict with other transactions, for as long as its vote can still count.
//!
//! An abort is final for its key, so a client cannot do what PostgreSQL asks of it after such an error.

use std::time::{Duration, Instant};

use gavel_sdk::Vote;

use super::{Book, Stage, Task};

const FIRST_BACKOFF: Duration = Duration::from_millis(4);
const LONGEST_BACKOFF: Duration = Duration::from_millis(200);
/// A part gives up this long before its vote timeout, or half way if that is sooner, so that the client hears why.
const VOTE_MARGIN: Duration = Duration::from_millis(750);
/// A part that has held its locks for this long without a decision is waiting for some other shard.
const DEADLOCK_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Conflict {
    /// The wait for a lock timed out.
    Lock,
    /// A serialization failure, or a deadlock that the server has broken.
    Rollback,
}

/// When to stop trying a prepare that has just arrived. With no time from the cluster, only its abort ends the tries.
pub(super) fn give_up_time(vote_within_ms: u64, now: Instant) -> Option<Instant> {
    let left = Some(Duration::from_millis(vote_within_ms)).filter(|left| !left.is_zero())?;
    now.checked_add(left - VOTE_MARGIN.min(left / 2))
}

impl Book {
    /// Returns how long to wait before [`Book::try_again`], or `None` if the part has had to vote no.
    pub fn conflicted(&mut self, number: u64, conflict: Conflict, reason: String, now: Instant) -> Option<Duration> {
        let may_be_deadlocked = conflict == Conflict::Lock && self.may_be_deadlocked(number, now);
        let part = self.parts.get_mut(&number).expect("a part stays while it runs");
        let most = FIRST_BACKOFF.saturating_mul(2_u32.saturating_pow(part.conflicts)).min(LONGEST_BACKOFF);
        let backoff = most.mul_f64(0.5 + fastrand::f64() / 2.0);
        let is_too_late = part.give_up_at.is_some_and(|give_up_at| now + backoff >= give_up_at);
        if is_too_late || may_be_deadlocked || part.decision.is_some() {
            self.voted(number, Vote::not_now(reason), None);
            return None;
        }
        part.conflicts += 1;
        part.stage = Stage::BackingOff(conflict);
        self.prepared.remove(&number);
        Some(backoff)
    }

    /// Parts that do not declare their keys can wait for each other across shards, where no server sees the cycle. In
    /// any cycle, some part waits for one that is later in the log. So a part that may be doing that gives up.
    fn may_be_deadlocked(&self, number: u64, now: Instant) -> bool {
        let transaction = &self.parts[&number].transaction;
        self.prepared.range(number + 1..).map(|later| &self.parts[later]).any(|later| {
            later.voted_at.is_some_and(|at| now >= at + DEADLOCK_TIMEOUT) && later.transaction != *transaction
        })
    }

    /// A backoff is over. The part may have been aborted meanwhile.
    pub fn try_again(&mut self, number: u64) {
        let Some(part) = self.parts.get_mut(&number) else { return };
        match part.stage {
            Stage::BackingOff(Conflict::Rollback) => {
                part.stage = Stage::Waiting;
                self.to_prepare.insert(number);
            }
            // It may wait again, so it must not take the connections that other parts need.
            Stage::BackingOff(Conflict::Lock) => self.to_retry.push_back(number),
            Stage::Waiting | Stage::Preparing | Stage::Voted(_) => {}
        }
    }

    /// The next decision that has failed, or prepare that has waited for a lock.
    pub fn next_to_retry(&mut self, most_prepared: usize) -> Option<Task> {
        for _ in 0..self.to_retry.len() {
            let number = self.to_retry.pop_front()?;
            let Some(part) = self.parts.get(&number) else { continue };
            match part.stage {
                Stage::BackingOff(_) if self.has_slot(number, most_prepared) => return Some(self.start(number, true)),
                Stage::BackingOff(_) => self.to_retry.push_back(number),
                Stage::Voted(_) if part.hold.is_some() => return Some(self.settlement(number, false)),
                Stage::Waiting | Stage::Preparing | Stage::Voted(_) => {}
            }
        }
        None
    }
}
