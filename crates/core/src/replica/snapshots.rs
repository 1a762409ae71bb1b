//! When to take a snapshot, and how to continue from somebody else's.

use std::time::Duration;

use super::{Replica, reports::in_touch};
use crate::{
    Code, Index, LogTime, Need, Output, Refusal, ReplicaId, Retention, Room, Settings, Snapshot,
    consensus::{Roster, Standing},
    mail::ReplicaToApplier,
    state::View,
};

const FETCH_AGAIN_AFTER: Duration = Duration::from_millis(250);
const SHORTCUT_AGAIN_AFTER: Duration = Duration::from_secs(2);
/// Even an idle cluster commits several times in this span.
const STANDSTILL: Duration = Duration::from_secs(1);

/// Log that comes faster than this is in large entries, which are quick to apply again after a restart. Snapshots then
/// come no more often than at this rate, until the log between two is so many times the setting.
const FULL_RATE_BYTES_PER_S: f64 = (32 << 20) as f64;
const LONGEST_STRETCH: usize = 3;

/// Only a snapshot lets log be deleted. So the log between two takes at most one part in this many of the free room,
/// and as much again while the second is being saved.
const ROOM_DIVISOR: usize = 6;
/// With less log than this, a snapshot would free next to none.
const LEAST_LOG_BYTES: usize = 4 << 20;
/// Expired keys and emptied pages of the shelf wait for a snapshot too, and a log that is refused work makes none due.
/// So a disk in its reserve gets one this often, and less often if they would write more than the rate.
const IN_RESERVE_EVERY: Duration = Duration::from_secs(3);
const IN_RESERVE_BYTES_PER_S: usize = 8 << 20;

/// A dead letter's payload can be 16 times the largest result. Each attempt has room for four such, since a slot is
/// filled again several times before a lower limit is applied.
const RESULTS_PER_DEAD_LETTER: u64 = 16 * 4;
/// A reading of the room may miss what was stored since this many readings ago.
const READINGS_MISSED: usize = 5;
/// Jobs come back from the shelf by the ordinary rules while results have this much room. It is more
/// than can be on its way. Like a result, such a job is stored twice: in the log, and perhaps on the shelf again.
const PAGE_ROOM_BYTES: u64 = 10 << 20;
/// Jobs in memory may then grow by one part in this many of that room, before they are shelved.
const GROWTH_DIVISOR: u64 = 8;

#[derive(Default)]
pub(super) struct Snapshots {
    pub(super) room: Room,
    /// Jobs are shelved, and the disks have less room than those could take when they come back.
    is_shelf_cramped: bool,
    /// The memory that jobs may take meanwhile. It is fixed, so that snapshots stay near the size that has room.
    hot_job_bytes: Option<usize>,
    do_pages_wait: bool,
    /// The memory of the jobs that ended after each of the last readings, newest first. All may be dead letters.
    ended_job_bytes: [u64; READINGS_MISSED],
    /// The last entry of the newest snapshot on disk that this replica's log continues from.
    pub(super) saved: Index,
    /// That of the one before. Replicas take turns, so the newest of every other is no older.
    saved_before: Index,
    /// What the others are told of it. See [`PeerReport`](crate::PeerReport).
    pub(super) shortcut_below: u64,
    applied_bytes: usize,
    taken_at: Duration,
    skipped_turns: usize,
    /// While a snapshot is being saved, what they will be told of that.
    pub(super) saving: Option<u64>,
    pub(super) is_wanted: bool,
    trim_due: bool,
    /// The peers that a snapshot is being fetched from.
    sources: Vec<ReplicaId>,
    /// The newest state that any peer has told of, and when that was first heard.
    newest: (LogTime, Duration),
    /// Commits have stood still during this fetch. It stays set, or they would stop again as soon as they had resumed.
    is_missed: bool,
    fetch_at: Duration,
    shortcut_at: Duration,
}

impl Snapshots {
    pub(super) fn new(saved: Index, own: ReplicaId, roster: &Roster, settings: &Settings) -> Self {
        // Replicas take theirs in turn, so a majority is never slowed at once, and somebody's is always fresh.
        let turn = roster.ids().filter(|&member| member < own).count();
        Self { saved, applied_bytes: settings.snapshot_every_bytes / roster.members.len() * turn, ..Self::default() }
    }

    pub(super) fn note_applied(&mut self, bytes: usize) {
        self.applied_bytes += bytes;
        self.room.result_bytes = self.room.result_bytes.map(|room| room.saturating_sub(bytes as u64));
    }

    pub(super) fn note_jobs_ended(&mut self, bytes: usize) {
        self.ended_job_bytes[0] += bytes as u64;
    }

    pub(super) fn replace_room(&mut self, room: Room) -> Room {
        self.ended_job_bytes.rotate_right(1);
        self.ended_job_bytes[0] = 0;
        std::mem::replace(&mut self.room, room)
    }

    /// It is less where the attempts that would take it could instead leave dead letters that do not fit.
    pub(super) fn room_for_results(&self) -> Option<u64> {
        let ended = self.ended_job_bytes.iter().sum();
        let allowed = |room: u64| room.saturating_sub(ended) / RESULTS_PER_DEAD_LETTER;
        Some(self.room.result_bytes?.min(self.room.dead_letter_bytes.map_or(u64::MAX, allowed)))
    }

    /// It is lifted if the disk has no room to shelve the jobs that are in memory.
    pub(super) fn hot_job_limit(&self) -> Option<usize> {
        let fits = |&bytes: &usize| self.room.free_bytes.is_none_or(|free| free > bytes as u64 + PAGE_ROOM_BYTES);
        self.hot_job_bytes.filter(fits)
    }

    /// Returns whether pages must wait, if that has changed.
    fn review_room_for_pages(&mut self, view: &View, settings: &Settings) -> Option<bool> {
        let room = self.room.result_bytes?;
        // The room for every job to be a dead letter would also do to shelve them all.
        let do_wait = room < PAGE_ROOM_BYTES || self.room.dead_letter_bytes.is_some();
        self.is_shelf_cramped = view.shelved_jobs > 0 && (do_wait || room < settings.hot_job_bytes as u64);
        let first_limit = (!do_wait).then_some(view.job_bytes + (room / GROWTH_DIVISOR) as usize);
        self.hot_job_bytes = self.hot_job_bytes.or(first_limit).filter(|_| self.is_shelf_cramped);
        (std::mem::replace(&mut self.do_pages_wait, do_wait) != do_wait).then_some(do_wait)
    }

    fn note_taken(&mut self, now: Duration) {
        (self.applied_bytes, self.skipped_turns, self.taken_at, self.is_wanted) = (0, 0, now, false);
    }

    /// `backlog` is about the size of a snapshot.
    fn has_log_used_its_room(&self, backlog: usize) -> bool {
        let share = |free| (free as usize).saturating_sub(backlog) / ROOM_DIVISOR;
        self.room.free_bytes.is_some_and(|free| self.applied_bytes > share(free).max(LEAST_LOG_BYTES))
    }

    fn is_due_early(&self, backlog: usize, now: Duration) -> bool {
        let pause = IN_RESERVE_EVERY.max(Duration::from_secs((backlog / IN_RESERVE_BYTES_PER_S) as u64));
        let has_paused = now >= self.taken_at + pause;
        let fits = self.room.free_bytes > Some(backlog as u64);
        let frees_room = self.has_log_used_its_room(backlog) || (self.room.is_in_reserve && has_paused);
        (fits && frees_room) || (self.is_wanted && has_paused)
    }

    /// Only whole turns are skipped. If time alone could end the wait, a lull would put every replica in step for good.
    fn is_due(&mut self, every_bytes: usize, now: Duration) -> bool {
        let turn = self.skipped_turns + 1;
        if self.applied_bytes < every_bytes * turn {
            return false;
        }
        let is_recent = now.saturating_sub(self.taken_at).as_secs_f64() * FULL_RATE_BYTES_PER_S < every_bytes as f64;
        let skips = is_recent && turn < LONGEST_STRETCH;
        self.skipped_turns += usize::from(skips);
        !skips
    }
}

impl Replica {
    /// Whether the others follow a leader, and are a majority without this replica.
    pub fn is_spare(&self) -> bool {
        self.consensus.is_spare()
    }

    /// The same of another replica.
    pub fn can_spare(&self, other: ReplicaId) -> bool {
        self.consensus.can_spare(other)
    }

    /// Whether its disk holds all that the group relies on it for.
    pub fn is_rebuilt(&self) -> bool {
        self.consensus.durable_standing() == Standing::Confirmed && self.intake.is_open()
    }

    pub(super) fn tend_snapshots(&mut self, out: &mut impl FnMut(Output)) {
        let snapshots = &mut self.snapshots;
        if let Some(do_wait) = snapshots.review_room_for_pages(&self.view, &self.settings) {
            self.intake.to_applier.push(ReplicaToApplier::PagesWait(do_wait));
        }
        // With a large backlog, snapshots come less often, so that they never write much more than the log does.
        let backlog = self.view.transaction_bytes + self.view.job_bytes;
        let is_due = |it: &mut Snapshots| {
            it.is_due(self.settings.snapshot_every_bytes, self.uptime) && it.applied_bytes >= backlog / 2
        };
        // Until a snapshot follows the import, the keys are on the disk twice, and a start would import them again.
        let has_just_imported = self.view.has_imported_keys()
            && self.view.archive_format.is_some_and(|format| format.since > snapshots.saved);
        if snapshots.saving.is_none()
            && (is_due(snapshots) || snapshots.is_due_early(backlog, self.uptime) || has_just_imported)
        {
            // Open work must be copied whole, so it spares nothing.
            let open = (self.view.open_transactions + self.view.open_jobs) as u64;
            let shortcut_below = self.view.operations.saturating_sub(open + self.settings.shortcut_operations);
            snapshots.saving = Some(shortcut_below);
            snapshots.note_taken(self.uptime);
            self.intake.to_applier.push(ReplicaToApplier::TakeSnapshot(self.consensus.term()));
        }
        self.consensus.set_awaits_room(snapshots.saving.is_some() && snapshots.has_log_used_its_room(backlog));
        if std::mem::take(&mut snapshots.trim_due) {
            let snapshot = snapshots.saved;
            let wanted_after = self.consensus.slowest_follower().unwrap_or(snapshot);
            // One that returns from further back does better to copy a snapshot, and needs the log from there on. That
            // can take long, and any replica may be leading by then.
            let has_laggard = in_touch(&self.reports, &self.consensus).any(|(_, report)| !report.is_serving);
            let useful_after = if has_laggard { Index(0) } else { snapshots.saved_before };
            let is_room_needed = snapshots.is_shelf_cramped;
            out(Output::Trim(Retention { snapshot, wanted_after, useful_after, is_room_needed }));
        }
    }

    pub(super) fn snapshot_saved(&mut self, index: Index) {
        self.snapshots.shortcut_below = self.snapshots.saving.take().unwrap_or_default();
        if index > self.snapshots.saved {
            self.snapshots.saved_before = std::mem::replace(&mut self.snapshots.saved, index);
        }
        self.snapshots.trim_due = true;
    }

    pub(super) fn take_any_shortcut(&mut self, out: &mut impl FnMut(Output)) {
        let ahead =
            in_touch(&self.reports, &self.consensus).filter(|(_, report)| self.view.operations < report.shortcut_below);
        // The leader's network is the busiest.
        let best = ahead.max_by_key(|&(peer, report)| (self.consensus.leader() != Some(peer), report.shortcut_below));
        if let Some((peer, _)) = best
            && !self.intake.is_open()
        {
            self.fetch_snapshot(peer, Need::Shortcut, out);
        }
    }

    /// The others can look like a majority and yet commit nothing: one may have a stalled disk, or be fetching too.
    pub(super) fn watch_for_standstill(&mut self) {
        let Snapshots { newest, is_missed, sources, .. } = &mut self.snapshots;
        if let Some(time) = self.reports.values().map(|report| report.time).max().filter(|&time| time > newest.0) {
            *newest = (time, self.uptime);
        }
        *is_missed = !sources.is_empty() && (*is_missed || self.uptime > newest.1 + STANDSTILL);
    }

    /// A snapshot that is on its way will replace whatever the leader sends meanwhile. Appends that go unanswered stop.
    pub(super) fn can_do_without_log(&self) -> bool {
        let is_fetching = self.snapshots.sources.iter().any(|&source| self.consensus.is_in_touch(source));
        is_fetching && !self.intake.is_open() && !self.snapshots.is_missed && self.consensus.is_spare()
    }

    pub(super) fn fetch_snapshot(&mut self, from: ReplicaId, need: Need, out: &mut impl FnMut(Output)) {
        // A fetch from a peer that has been cut off takes a long time to fail, and is not waited for.
        let is_fetching =
            self.snapshots.sources.iter().any(|&source| source == from || self.consensus.is_in_touch(source));
        // Shortcuts that keep being refused must leave a fetch that is needed its turn.
        let due_at = if need == Need::Shortcut { self.snapshots.shortcut_at } else { self.snapshots.fetch_at };
        if !is_fetching && !self.is_installing() && self.uptime >= due_at {
            tracing::info!(?need, "far behind; fetching a snapshot");
            self.snapshots.sources.push(from);
            out(Output::FetchSnapshot { from, need });
        }
    }

    pub(super) fn snapshot_fetched(&mut self, from: ReplicaId, snapshot: Option<Box<Snapshot>>) {
        self.snapshots.sources.retain(|&source| source != from);
        self.snapshots.fetch_at = self.uptime + FETCH_AGAIN_AFTER;
        self.snapshots.shortcut_at = self.uptime + SHORTCUT_AGAIN_AFTER;
        // The fetch may have ended for want of the room that old log takes.
        self.snapshots.trim_due |= self.snapshots.room.is_in_reserve;
        let Some(Snapshot { term, image }) = snapshot.map(|snapshot| *snapshot) else { return };
        if !self.consensus.install(image.outline(), term) {
            return;
        }
        self.histories.restart_from(&image);
        tracing::info!(index = image.position().index.0, "continuing from a fetched snapshot");
        // The entries that are skipped hold verdicts and deliveries that the handlers will never see.
        self.close(Refusal::new(Code::Recovering, "this replica is catching up; try another"));
        self.snapshots.saved = image.position().index;
        self.hand_over_snapshot(image);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_quick_log_stretches_the_distance_between_snapshots_and_not_without_bound() {
        let settings = Settings::default();
        let distance_mib = |mib_per_s| {
            let mut snapshots = Snapshots::default();
            (1..).find(|&mib| {
                snapshots.note_applied(1 << 20);
                snapshots.is_due(settings.snapshot_every_bytes, Duration::from_secs(mib) / mib_per_s)
            })
        };
        assert_eq!([1, 32, 64, 1000].map(distance_mib), [128, 128, 256, 384].map(Some));
    }

    #[test]
    fn with_little_room_pages_are_read_until_they_have_used_it_and_memory_keeps_its_first_limit() {
        const MIB: usize = 1 << 20;
        let room = |mib: u64| Room { result_bytes: Some(mib << 20), ..Room::default() };
        let review = |it: &mut Snapshots, job_mib| {
            let mut view = View::default();
            (view.job_bytes, view.shelved_jobs) = (job_mib * MIB, 1);
            (it.review_room_for_pages(&view, &Settings::default()), it.hot_job_limit())
        };
        let mut snapshots = Snapshots { room: room(40), ..Snapshots::default() };
        assert_eq!(review(&mut snapshots, 2), (None, Some(7 * MIB)));
        snapshots.note_applied(31 * MIB);
        assert_eq!(review(&mut snapshots, 6), (Some(true), Some(7 * MIB)));
        snapshots.replace_room(Room { free_bytes: Some(12 << 20), ..room(0) });
        assert_eq!(review(&mut snapshots, 6), (None, None), "a sweep would fill the disk");
        snapshots.replace_room(room(40));
        assert_eq!(review(&mut snapshots, 6), (Some(false), Some(7 * MIB)));
        snapshots.replace_room(room(1000));
        assert_eq!(review(&mut snapshots, 6), (None, None));
    }

    #[test]
    fn replicas_still_take_turns_after_a_burst_and_a_lull() {
        const EVERY_MIB: usize = 125;
        for head_start in [0, 25, 50, 75, 100] {
            let mut snapshots = Snapshots { applied_bytes: head_start << 20, ..Snapshots::default() };
            let (mut now, mut log_mib, mut taken) = (Duration::from_secs(60), 0, Vec::new());
            for (ticks, mib_per_tick) in [(350, 1), (1000, 0), (350, 1)] {
                for _ in 0..ticks {
                    now += Duration::from_millis(10);
                    log_mib += mib_per_tick;
                    snapshots.note_applied(mib_per_tick << 20);
                    if snapshots.is_due(EVERY_MIB << 20, now) {
                        snapshots.note_taken(now);
                        taken.push(log_mib);
                    }
                }
            }
            let is_its_turn = |mib: &usize| (mib + head_start).is_multiple_of(EVERY_MIB);
            assert!(taken.len() > 1 && taken.iter().all(is_its_turn), "{taken:?} after a start of {head_start}");
        }
    }
}
