//! Decides how much new work the disks have room for, so that the rest of the room goes to finishing the old.
//!
//! Every replica stores the same log, so what this one has logged since a reading is charged against all of them.

use std::{cmp::Reverse, collections::VecDeque, path::Path};

use gavel_core::Room;
use gavel_proto::ReplicaView;
use gavel_storage::snapshot::draft_bytes_in;

use super::words::{self, Quorum};
use crate::{
    disk::Allowance,
    meters::system::{self, Space},
};

/// The reserve is at least one part in this many of a disk. An alert fires at twice that.
const RESERVE_DIVISOR: u64 = 20;
const LARGEST_PART: u64 = 4 << 30;
/// It also has room for two snapshots, and for this much log that is on its way or that no snapshot covers yet.
const LOG_RESERVE: u64 = 128 << 20;
/// New work is stored in the log, and then on the shelf or in two snapshots.
const COPIES: u64 = 3;
/// A vote is in the log and in two snapshots, and then with its key before any of those is deleted.
const VOTE_COPIES: u64 = 4;
/// A result is stored in the log, and then with its key.
const RESULT_COPIES: u64 = 2;
/// Results leave room for one snapshot and this much log, so that cancellations and expiry can still free room.
const LAST_LOG_BYTES: u64 = 16 << 20;
/// If all jobs' payloads would leave results under one part in this many, more attempts run when each is charged for one.
const LEAST_RESULT_SHARE: u64 = 32;
/// Disks of one size differ by up to this much when nearly full, since replicas trim their logs in turn.
const ALIKE_WITHIN: u64 = 48 << 20;
/// A peer's reading can be this many glances old.
const READING_AGE: usize = 4;

#[derive(Default)]
pub(super) struct Accounts {
    /// What had been logged at each of the last glances, oldest first.
    logged: VecDeque<u64>,
    /// What had been set aside for votes, likewise.
    promised: VecDeque<u64>,
    were_full: bool,
    held_jobs_back: bool,
}

/// The disk's space, and what a snapshot that is being saved had taken of it at that moment.
pub(super) fn measure(data: &Path) -> (Option<Space>, u64) {
    loop {
        let draft_bytes = draft_bytes_in(data);
        let space = system::space(data);
        // Otherwise it has replaced the last one meanwhile.
        if draft_bytes_in(data) >= draft_bytes {
            return (space, draft_bytes);
        }
    }
}

/// What the open work takes.
#[derive(Clone, Copy, Default)]
pub(super) struct OpenWork {
    pub(super) snapshot_bytes: u64,
    /// With room for the longest votes.
    pub(super) transaction_bytes: u64,
    pub(super) job_bytes: u64,
}

impl OpenWork {
    /// Two snapshots, and the other copies of votes, which may come long after their parts were admitted.
    fn reserved_bytes(self) -> u64 {
        2 * self.snapshot_bytes + (VOTE_COPIES - 2) * self.transaction_bytes
    }

    /// The log that results may take, and the room for dead letters, unless there is enough for every job to be one.
    fn room_for_endings(self, free: u64) -> (u64, Option<u64>) {
        // If no snapshot fits as it is, only finishing jobs can make one smaller.
        let room = free.checked_sub(self.snapshot_bytes).unwrap_or(free).saturating_sub(LAST_LOG_BYTES);
        match room.checked_sub(self.job_bytes) {
            Some(rest) if rest >= room / LEAST_RESULT_SHARE => (rest / RESULT_COPIES, None),
            _ => (room / RESULT_COPIES, Some(room)),
        }
    }
}

/// How much must be written before less than the reserve is free.
fn spare_bytes(Space { free_bytes, size_bytes }: Space, open: OpenWork) -> u64 {
    (free_bytes + 1)
        .saturating_sub((size_bytes / RESERVE_DIVISOR).min(LARGEST_PART).max(LOG_RESERVE + open.reserved_bytes()))
}

/// Each voter's disk by this measure, best first.
fn ranked(replicas: &[ReplicaView], measure: impl Fn(Space) -> u64) -> Vec<u64> {
    let counts = |it: &&ReplicaView| it.votes && words::counts(it);
    let measure = |replica: &ReplicaView| match replica.disk_free_bytes.zip(replica.disk_size_bytes) {
        Some((free_bytes, size_bytes)) => measure(Space { free_bytes, size_bytes }),
        None => u64::MAX,
    };
    let mut measures = Vec::from_iter(replicas.iter().filter(counts).map(measure));
    measures.sort_unstable_by_key(|&bytes| Reverse(bytes));
    measures
}

/// What the best majority has. A minority may fill up and stop, as any may fail.
fn in_majority(replicas: &[ReplicaView], measure: impl Fn(Space) -> u64) -> u64 {
    ranked(replicas, measure).into_iter().take(Quorum::among(replicas).needed).min().unwrap_or(u64::MAX)
}

/// The least that is free on the best majority's disks, and on any like them.
fn least_free_bytes(replicas: &[ReplicaView]) -> u64 {
    let free = |space: Space| space.free_bytes;
    let alike = in_majority(replicas, free).saturating_sub(ALIKE_WITHIN);
    ranked(replicas, free).into_iter().rfind(|&bytes| bytes >= alike).unwrap_or(u64::MAX)
}

impl Accounts {
    /// Renews the allowance. `own` is this replica's disk.
    pub(super) fn review(
        &mut self,
        allowance: &Allowance,
        own: Option<Space>,
        replicas: &[ReplicaView],
        open: OpenWork,
        backlog_limit: u64,
    ) -> Room {
        if self.logged.len() == READING_AGE {
            self.logged.pop_front();
            self.promised.pop_front();
        }
        self.promised.push_back(allowance.votes.spent());
        self.logged.push_back(allowance.log.spent());
        let (spare, free) = (in_majority(replicas, |space| spare_bytes(space, open)), least_free_bytes(replicas));
        // They are refused while jobs still start, so that those which wait can finish and free their room.
        let for_follow_ups = spare.max(free.saturating_sub(LOG_RESERVE / 2 + open.reserved_bytes()));
        let until = |bytes: u64| self.logged[0] + bytes.div_ceil(COPIES);
        allowance.log.grant_until(until(spare), until(for_follow_ups));
        // Each replica admits its own share, unless the backlog's limit would stop them all first.
        let until = |bytes: u64| match bytes.div_ceil(VOTE_COPIES) {
            room if room > backlog_limit => u64::MAX,
            room => self.promised[0] + room.div_ceil(replicas.len().max(1) as u64),
        };
        allowance.votes.grant_until(until(spare), until(for_follow_ups));
        let (for_results, dead_letter_bytes) = open.room_for_endings(free);
        let result_bytes = Some(for_results.saturating_sub(allowance.log.spent() - self.logged[0]));
        let holds_jobs_back = for_results < gavel_proto::limits::RESULT_BYTES as u64;
        if !std::mem::replace(&mut self.held_jobs_back, holds_jobs_back) && holds_jobs_back {
            tracing::error!("the replicas' disks have no room for another job's result; make room");
        }
        let are_disks_full = allowance.is_spent();
        if std::mem::replace(&mut self.were_full, are_disks_full) != are_disks_full {
            tracing::warn!(are_disks_full, "the room on the replicas' disks has changed whether new work is taken");
        }
        // Near enough, since the allowance runs out a little before the reserve is reached.
        let is_in_reserve = own.is_some_and(|space| spare_bytes(space, open) < LOG_RESERVE / 8);
        let free_bytes = own.map(|space| space.free_bytes);
        Room { free_bytes, is_in_reserve, are_disks_full, result_bytes, dead_letter_bytes }
    }
}

#[cfg(test)]
mod tests {
    use gavel_proto::Condition;

    use super::*;

    /// In GiB, of 1,000. With none, the replica has stopped.
    fn replica(free: u64) -> ReplicaView {
        ReplicaView {
            votes: true,
            condition: if free == 0 { Condition::Silent.into() } else { 0 },
            disk_free_bytes: Some(free << 30),
            disk_size_bytes: Some(1000 << 30),
            ..ReplicaView::default()
        }
    }

    fn are_full(replicas: &[ReplicaView], snapshot_bytes: u64) -> bool {
        let open = OpenWork { snapshot_bytes, ..OpenWork::default() };
        Accounts::default().review(&Allowance::default(), None, replicas, open, 0).are_disks_full
    }

    #[test]
    fn new_work_is_refused_only_once_no_majority_has_room() {
        let verdicts = [[4, 4, 4], [3, 9, 9], [3, 3, 9], [0, 3, 9], [0, 0, 9]].map(|it| are_full(&it.map(replica), 0));
        assert_eq!(verdicts, [false, false, true, true, false]);
        let recovering = ReplicaView { condition: Condition::Recovering.into(), ..replica(900) };
        assert!(are_full(&[recovering, replica(3), replica(9)], 0));
        assert!(are_full(&[9; 3].map(replica), 5 << 30), "two snapshots must fit");
    }

    #[test]
    fn open_transactions_keep_room_for_every_copy_of_their_votes() {
        let open = OpenWork { snapshot_bytes: 2 << 30, transaction_bytes: 2 << 30, job_bytes: 0 };
        let are_full =
            |free| Accounts::default().review(&Allowance::default(), None, &[replica(free)], open, 0).are_disks_full;
        assert_eq!([8, 9].map(are_full), [true, false]);
    }

    #[test]
    fn results_leave_room_for_dead_letters_beside_a_snapshot() {
        let open = OpenWork { snapshot_bytes: 100 << 20, transaction_bytes: 0, job_bytes: 100 << 20 };
        let rooms = [316, 156, 56].map(|free_mib| open.room_for_endings(free_mib << 20));
        assert_eq!(rooms, [(50 << 20, None), (20 << 20, Some(40 << 20)), (20 << 20, Some(40 << 20))]);
    }

    #[test]
    #[should_panic(expected = "jobs are given the room of a snapshot")]
    fn known_issue_dead_letters_take_the_room_of_a_snapshot_that_is_smaller_than_the_last() {
        let open = OpenWork { snapshot_bytes: 100 << 20, transaction_bytes: 0, job_bytes: 60 << 20 };
        let free = 92 << 20;
        let room = open.room_for_endings(free).1.unwrap_or(open.job_bytes);
        assert!(room + open.job_bytes <= free, "jobs are given the room of a snapshot");
    }

    #[test]
    fn a_burst_is_refused_before_any_reading_shows_it() {
        let (mut accounts, allowance, replicas) = (Accounts::default(), Allowance::default(), [5; 3].map(replica));
        accounts.review(&allowance, None, &replicas, OpenWork::default(), 0);
        allowance.spend(300 << 20);
        assert!(!allowance.is_spent());
        allowance.spend(100 << 20);
        assert!(allowance.is_spent());
        assert!(
            accounts.review(&allowance, None, &replicas, OpenWork::default(), 0).are_disks_full,
            "an old reading grants nothing more"
        );
    }
}
