//! Decides how much new work the disks have room for, so that the rest of the room goes to finishing the old.
//!
//! Every replica stores the same log, so what this one has logged since a reading is charged against all of them.

use std::{cmp::Reverse, collections::VecDeque, path::Path};

use gavel_core::Room;
use gavel_proto::ReplicaView;
use gavel_storage::snapshot;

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
const RESULT_BYTES: u64 = gavel_proto::limits::RESULT_BYTES as u64;
/// Results leave room for one snapshot and this much log, so that cancellations and expiry can still free room.
const LAST_LOG_BYTES: u64 = 16 << 20;
/// If all jobs' payloads would leave results under one part in this many, more attempts run when each is charged for one.
const LEAST_RESULT_SHARE: u64 = 32;
/// Disks of one size differ by up to this much when nearly full, since replicas trim their logs in turn.
const ALIKE_WITHIN: u64 = 48 << 20;
/// Where no snapshot fits, jobs may take this much between readings, however soon one will. A snapshot leaves as much.
const LEAST_DRAINING_BYTES: u64 = snapshot::LOG_ROOM_BYTES as u64;
/// A file system's own needs, and other files, are allowed one part in this many of a disk that limits the group.
const OVERHEAD_DIVISOR: u64 = 10;
/// A disk with less is about to stop its replica whatever is refused, so it holds nothing up.
const PAST_SAVING_BYTES: u64 = 8 << 20;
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

/// The disk's space, without the room of a snapshot that is being saved.
pub(super) fn measure(data: &Path) -> Option<Space> {
    // One may begin or end between any two of these readings.
    let (before, space) = (snapshot::promised_bytes_in(data), system::space(data)?);
    let promised = before.max(snapshot::promised_bytes_in(data));
    Some(Space { free_bytes: space.free_bytes.saturating_sub(promised), ..space })
}

/// What the open work takes, and what is stored beside it.
#[derive(Clone, Copy, Default)]
pub(super) struct OpenWork {
    /// Of the last, or of the open work if that is more.
    pub(super) snapshot_bytes: u64,
    /// Of one that has been tried since, and did not fit.
    pub(super) skipped_bytes: u64,
    /// With room for the longest votes.
    pub(super) transaction_bytes: u64,
    pub(super) job_bytes: u64,
    /// Finished keys and the shelf, which are the same on every replica.
    pub(super) stored_bytes: u64,
    /// Attempts, whose results cannot be refused.
    pub(super) running: u64,
    /// Those of silent workers. The limit on attempts does not count them, but their results are taken too.
    pub(super) lapsed: u64,
}

impl OpenWork {
    /// Two snapshots, and the other copies of votes, which may come long after their parts were admitted.
    fn reserved_bytes(self) -> u64 {
        2 * self.snapshot_bytes + (VOTE_COPIES - 2) * self.transaction_bytes
    }

    /// The least reserve. Attempts may have begun when there was plenty of room, and must keep theirs.
    fn least_reserve(self) -> u64 {
        let results = (self.running + self.lapsed) * RESULT_COPIES * RESULT_BYTES;
        self.reserved_bytes() + LOG_RESERVE.max(LOG_RESERVE / 2 + results)
    }

    /// The log that results may take, and the room for dead letters, unless there is enough for every job to be one.
    fn room_for_endings(self, free: u64) -> (u64, Option<u64>) {
        let next_bytes = self.skipped_bytes.max(self.transaction_bytes + self.job_bytes);
        let shortfall = (next_bytes + snapshot::LOG_ROOM_BYTES as u64).saturating_sub(free);
        let beside = |snapshot_bytes| free.saturating_sub(snapshot_bytes + LAST_LOG_BYTES);
        let room = match shortfall {
            _ if self.snapshot_bytes <= free => beside(self.snapshot_bytes),
            0 => beside(next_bytes),
            // Only finishing jobs can make one fit. They must have little room left by the time that it does.
            _ => beside(0).min(shortfall.max(LEAST_DRAINING_BYTES)),
        };
        match room.checked_sub(self.job_bytes) {
            Some(rest) if rest >= room / LEAST_RESULT_SHARE => (rest / RESULT_COPIES, None),
            _ => (room / RESULT_COPIES, Some(room)),
        }
    }
}

/// How much must be written before less than the reserve is free.
fn spare_bytes(Space { free_bytes, size_bytes }: Space, open: OpenWork) -> u64 {
    (free_bytes + 1).saturating_sub((size_bytes / RESERVE_DIVISOR).min(LARGEST_PART).max(open.least_reserve()))
}

/// Whether backups may keep pages that have expired. They give way well before any work is refused.
pub(super) fn has_room_for_backups(own: Space, open: OpenWork) -> bool {
    spare_bytes(own, open) > LOG_RESERVE / 2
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

/// What the best majority has. Other files may fill a minority and stop it, as any may fail.
fn in_majority(replicas: &[ReplicaView], measure: impl Fn(Space) -> u64) -> u64 {
    ranked(replicas, measure).into_iter().take(Quorum::among(replicas).needed).min().unwrap_or(u64::MAX)
}

/// What is free on the best majority's disks, and on any like them.
fn free_in_majority(replicas: &[ReplicaView]) -> Vec<u64> {
    let free = |space: Space| space.free_bytes;
    let alike = in_majority(replicas, free).saturating_sub(ALIKE_WITHIN);
    Vec::from_iter(ranked(replicas, free).into_iter().filter(|&bytes| bytes >= alike))
}

/// The voter's disk that would have least room if no disk had other files. Every replica stores everything, so the
/// group holds no more than that one. Going by what is really free would let one machine's fault stop all work.
fn smallest_disk(replicas: &[ReplicaView], open: OpenWork) -> Option<Space> {
    let voters = replicas.iter().filter(|it| it.votes && words::counts(it));
    let spaces = voters.filter_map(|it| it.disk_free_bytes.zip(it.disk_size_bytes));
    let own_bytes = open.stored_bytes + open.snapshot_bytes;
    let without_others = |(free_bytes, size_bytes): (u64, u64)| Space {
        free_bytes: free_bytes.max((size_bytes - size_bytes / OVERHEAD_DIVISOR).saturating_sub(own_bytes)),
        size_bytes,
    };
    spaces.filter(|&(free, _)| free >= PAST_SAVING_BYTES).map(without_others).min_by_key(|space| space.free_bytes)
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
        let smallest = smallest_disk(replicas, open);
        let spare = in_majority(replicas, |space| spare_bytes(space, open));
        let spare = smallest.map_or(spare, |space| spare.min(spare_bytes(space, open)));
        let mut frees = free_in_majority(replicas);
        frees.extend(smallest.map(|space| space.free_bytes));
        let free = frees.iter().copied().min().unwrap_or(u64::MAX);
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
        // Where there is more room, a snapshot may fit, and leave less.
        let rooms = Vec::from_iter(frees.iter().map(|&free| open.room_for_endings(free)));
        let for_results = rooms.iter().map(|room| room.0).min().unwrap_or(u64::MAX / RESULT_COPIES);
        let dead_letter_bytes = rooms.iter().filter_map(|room| room.1).min();
        let taken = allowance.log.spent() - self.logged[0] + open.lapsed * RESULT_BYTES;
        let result_bytes = Some(for_results.saturating_sub(taken));
        let holds_jobs_back = for_results < RESULT_BYTES;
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
        let open = OpenWork { snapshot_bytes: 2 << 30, transaction_bytes: 2 << 30, ..OpenWork::default() };
        let are_full =
            |free| Accounts::default().review(&Allowance::default(), None, &[replica(free)], open, 0).are_disks_full;
        assert_eq!([8, 9].map(are_full), [true, false]);
    }

    #[test]
    fn neither_new_work_nor_new_attempts_take_the_room_of_results_that_are_awaited() {
        // Each has room for 8 GiB of results, in two copies.
        let review = |running, lapsed| {
            let open = OpenWork { running, lapsed, ..OpenWork::default() };
            let room = Accounts::default().review(&Allowance::default(), None, &[replica(16)], open, 0);
            (room.are_disks_full, room.result_bytes.unwrap() >> 30)
        };
        let many = (8 << 30) / RESULT_BYTES;
        assert_eq!([review(0, 0), review(many / 2, 0)], [(false, 7); 2]);
        assert_eq!([review(many, 0), review(0, many), review(many / 2, many / 2)], [(true, 7), (true, 0), (true, 3)]);
    }

    #[test]
    fn results_leave_room_for_dead_letters_beside_a_snapshot() {
        let open = OpenWork { snapshot_bytes: 100 << 20, job_bytes: 100 << 20, ..OpenWork::default() };
        let rooms = [316, 156, 56].map(|free_mib| open.room_for_endings(free_mib << 20));
        assert_eq!(rooms, [(50 << 20, None), (20 << 20, Some(40 << 20)), (20 << 20, Some(40 << 20))]);
    }

    #[test]
    fn dead_letters_leave_the_room_of_a_snapshot_that_is_smaller_than_the_last() {
        let open = OpenWork { snapshot_bytes: 100 << 20, job_bytes: 60 << 20, ..OpenWork::default() };
        let free = 92 << 20;
        let room = open.room_for_endings(free).1.unwrap_or(open.job_bytes);
        assert!(room + open.job_bytes <= free, "jobs are given the room of a snapshot");
    }

    #[test]
    fn jobs_go_on_until_a_snapshot_really_fits_and_then_have_no_more_room_than_it_leaves() {
        let open = OpenWork { snapshot_bytes: 100 << 20, job_bytes: 60 << 20, ..OpenWork::default() };
        let room_mib = |open: OpenWork, free_mib: u64| open.room_for_endings(free_mib << 20).1.unwrap() >> 20;
        assert_eq!([40, 50, 67, 68, 92].map(|free_mib| room_mib(open, free_mib)), [24, 18, 8, 0, 16]);
        assert_eq!(room_mib(OpenWork { skipped_bytes: 61 << 20, ..open }, 68), 8);
    }

    #[test]
    fn the_smallest_disk_limits_the_group_but_another_file_on_one_disk_does_not() {
        let are_full = |free: u64, size: u64, stored: u64| {
            let odd =
                ReplicaView { disk_free_bytes: Some(free << 30), disk_size_bytes: Some(size << 30), ..replica(1) };
            let open = OpenWork { stored_bytes: stored << 30, ..OpenWork::default() };
            let replicas = [replica(800), replica(800), odd];
            Accounts::default().review(&Allowance::default(), None, &replicas, open, 0).are_disks_full
        };
        assert!(!are_full(5, 100, 90) && are_full(3, 100, 90));
        assert!(!are_full(3, 1000, 90), "something else has filled it");
        assert!(!are_full(0, 100, 90), "nothing can save it");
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
