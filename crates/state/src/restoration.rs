//! Continues from a backup, after a majority of replicas has been lost for good.
//!
//! The lost cluster went on after the backup, and shards, workers and clients remember what it said. So nothing that it
//! may have decided is decided again: its open transactions are in doubt, its open jobs are lost, and every number that
//! it may have issued is skipped. Each shard says what it still holds before it is sent anything.
//!
//! The restoring machine cannot tell whether its clock is right. So which epochs, keys and tokens the lost cluster may have used
//! is decided later, by the time on which the new replicas agree. A group of one has the operator's word instead.

mod identity;
mod lost_keys;
mod points;
mod reopening;
mod verdicts;

use std::{sync::Arc, time::Duration};

use gavel_types::{
    ClusterVersion, Epoch, KeyId, Lineage, LogTime, Member, PageNumber, ReplicaId, Roster, SessionId, Token, UnixMillis,
};
use rpds::{RedBlackTreeMapSync, RedBlackTreeSetSync};
use serde::{Deserialize, Serialize};

pub(crate) use lost_keys::LostKeys;
pub use lost_keys::{KeyDigest, key_digest};
pub(crate) use points::RestorePoint;
pub(crate) use reopening::NEVER;
pub(crate) use verdicts::verdict_id;

use super::{Head, Image, State, Wish};
use crate::{Finished, Page, Snapshot};

/// How far to skip past an epoch that an operator names. Its cluster's tokens began at a thousand times its first
/// epoch, and would take nine years to get this far at 15,000 a second.
const EPOCH_GAP: u64 = 1 << 32;

/// What an operator asks of a restore.
#[derive(Clone, Debug)]
pub struct RestorePlan {
    pub now: UnixMillis,
    /// The time of the backup's last entry, by the clock of the machine that took the backup.
    pub backup_time_by_caller: Option<UnixMillis>,
    /// The operator vouches for the time, so the new replicas' clocks do not overrule it.
    pub is_time_checked: bool,
    /// It is the only voter at first.
    pub first: Member,
    /// They join by themselves, and no new work is taken until they have.
    pub others: Vec<Member>,
    /// Keys may have been swept up to here while the backup was being taken.
    pub horizon: UnixMillis,
    /// Leave open the jobs that allow retries, although they may have finished since.
    pub rerun_jobs: bool,
    /// The last epoch of a cluster that was restored under a fast clock, and that shards may have seen.
    pub epoch_above: Option<Epoch>,
}

/// What the state remembers of its latest restore.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Restoration {
    /// The time of the backup's last entry. Whatever came later is lost.
    pub backup_time: UnixMillis,
    /// As in the plan.
    #[serde(default)]
    backup_time_by_caller: Option<UnixMillis>,
    /// By the restoring machine's clock.
    pub time: UnixMillis,
    pub lost_jobs: u64,
    newcomers: Vec<ReplicaId>,
    /// The log's time at the restore.
    resumed: LogTime,
    /// As in the plan.
    #[serde(default)]
    is_time_checked: bool,
    /// The lost cluster had ended by then. It is `time`, unless the new replicas' clocks throw doubt on that.
    #[serde(default)]
    lost_by: UnixMillis,
    /// Set by reopening. Format 4 had it under its other name, and set it at the first timed key.
    #[serde(alias = "resumed_wall")]
    cut_off: Option<UnixMillis>,
    /// When the restored cluster started, by a time that the restore or the reopening has checked.
    #[serde(default)]
    started: Option<UnixMillis>,
    /// The delayed jobs that wait for the reopening, by their places in the order of arrival.
    #[serde(default)]
    held: RedBlackTreeMapSync<u64, reopening::HeldJob>,
    /// This restore, last, and the earlier ones that some page of the shelf is older than.
    #[serde(default)]
    points: Vec<RestorePoint>,
    /// Set by its first epoch. Format 4 had only the roster's.
    #[serde(default)]
    lineage: Option<Lineage>,
    /// Its tokens began at a thousand times this, and so did its epochs, roughly.
    pub(super) numbered_from: u64,
    /// How far the lost cluster's numbers were ahead of its time. It is taken once the new replicas have all joined.
    lost_lead: Option<u64>,
    /// Whether each doubt that has been settled commits, and what else `verdicts.rs` remembers of doubts.
    /// The map is persistent, or the first change after each snapshot would copy all of it.
    verdicts: RedBlackTreeMapSync<KeyId, Option<bool>>,
    /// The doubts of which some shard holds parts from two transactions, so that a commit would take effect twice.
    /// Also the summaries of keys that several origins share.
    #[serde(default)]
    held_twice: RedBlackTreeSetSync<KeyId>,
}

impl Restoration {
    /// How far an operator's time may be from a machine's, or from the cluster's.
    pub const CLOCK_TOLERANCE: Duration = Duration::from_secs(60);

    pub(super) fn planned_size(&self) -> usize {
        1 + self.newcomers.len()
    }
}

impl Head {
    /// Format 4 had no reopening, so a cluster that it restored is open as soon as it has had all its replicas.
    pub(super) fn import_restoration(&mut self) {
        let Some(restoration) = self.restoration.as_mut().map(Arc::make_mut) else { return };
        self.retention.allow_for_earlier_restores(restoration.backup_time, self.settings.key_retention);
        if restoration.lost_lead.is_none() {
            restoration.cut_off.get_or_insert(self.wall.saturating_sub(self.time.since(restoration.resumed)));
        }
    }

    fn lineage(&self) -> Lineage {
        let restored = self.restoration.as_deref().zip(self.roster.as_ref());
        restored.map_or(Lineage(1), |(restoration, roster)| restoration.lineage.unwrap_or(roster.lineage))
    }

    fn awaits_first_epoch(&self) -> bool {
        self.restoration.is_some() && self.roster.as_ref().is_some_and(|it| self.applied.epoch.0 < it.lineage.0)
    }
}

impl Image {
    /// See [`State::lineage`].
    pub fn lineage(&self) -> Lineage {
        self.head.lineage()
    }

    /// Whether it is as a restore left it.
    pub fn awaits_first_epoch(&self) -> bool {
        self.head.awaits_first_epoch()
    }

    /// How late it was at least, by the clocks of the clients that sent timed keys, if any did.
    pub fn time_by_clients(&self) -> Option<UnixMillis> {
        self.head.retention.agreed()
    }

    /// Raises an older backup to the version that it would first serve at, so that it is restored by that one's rules.
    #[must_use]
    pub fn at_served_version(self) -> Self {
        if self.version() >= ClusterVersion::OLDEST_SERVED {
            return self;
        }
        let mut state = State::restore(self);
        state.raise_version(ClusterVersion::OLDEST_SERVED);
        state.image()
    }

    /// Returns the new cluster's first snapshot.
    ///
    /// `read` gives a page of the backup's shelf. If it has none, that page's jobs are judged when it comes back.
    /// `store` takes the lost jobs' records in order, a batch at a time, and the pages that those have left empty.
    pub fn restore_from_backup<E>(
        self,
        plan: RestorePlan,
        read: impl FnMut(PageNumber) -> Result<Option<Page>, E>,
        store: impl FnMut(Finished) -> Result<(), E>,
    ) -> Result<Snapshot, E> {
        assert!(self.format4.is_none(), "a backup is converted as it is read");
        let mut state = State::restore(self);
        let attempted = state.jobs_with_silent_attempts();
        state.forget_stops();
        state.forget_lapses();
        state.forget_table();
        state.keep_identity();
        let backup_time = state.head.wall;
        let birth = state.head.birth();
        let lost_lead = state.lead_of_numbers();
        let term = state.epoch_after_restore(&plan);
        state.head.wall = plan.now;
        state.head.retention.raise_horizon(plan.horizon);
        state.head.retention.allow_for_lost_keys(birth.min(state.head.birth()), state.head.settings.key_retention);
        let earlier = state.restoration().cloned().unwrap_or_default();
        state.head.restoration = Some(Arc::new(Restoration {
            backup_time,
            backup_time_by_caller: plan.backup_time_by_caller,
            time: plan.now,
            lost_jobs: 0,
            newcomers: plan.others.iter().map(|member| member.id).collect(),
            resumed: state.time(),
            is_time_checked: plan.is_time_checked,
            lost_by: plan.now,
            cut_off: None,
            lineage: None,
            started: None,
            numbered_from: term.0,
            lost_lead: Some(lost_lead),
            ..earlier
        }));

        state.doubt_open_transactions();
        if state.versions().current >= ClusterVersion::SIXTH {
            state.hold_jobs_for_doubts();
        }
        state.out.finished.format = state.archive_format();
        state.lose_open_jobs(plan.rerun_jobs, &attempted, read, store)?;
        state.workers = Default::default();
        state.takes.keep_only_endings();
        state.shards.await_inventories();
        state.count_shards_in_backup();
        state.begin_census();
        state.head.recovering_shards.clear();

        // They are members from the start, so that a copy of this first disk calls on them before it counts.
        let alone = Roster { lineage: Lineage(term.0), members: vec![plan.first], removed: Vec::new() };
        let enrol = |roster: Roster, other: &Member| roster.with(Member { votes: false, ..other.clone() });
        state.head.roster = Some(plan.others.iter().fold(alone, enrol));
        let join = |member: Member| (member.id, Wish::join(member, None));
        state.head.orders.wishes = plan.others.into_iter().map(join).collect();
        state.head.orders.most_voters = None;
        state.forget_replacements();
        state.head.versions.proposed = None;
        state.head.admitted = Default::default();

        // Rebuilding it forgets the queues that only the lost workers kept, as each replica will.
        Ok(Snapshot { term, image: State::restore(state.image()).image() })
    }
}

impl State {
    pub fn restoration(&self) -> Option<&Restoration> {
        self.head.restoration.as_deref()
    }

    /// What callers know this history by. The founders' own lineage is not in the state, so 1 stands for it.
    pub fn lineage(&self) -> Lineage {
        self.head.lineage()
    }

    pub(super) fn restoration_mut(&mut self) -> &mut Restoration {
        Arc::make_mut(self.head.restoration.as_mut().expect("the cluster has been restored"))
    }

    /// Whether a restored cluster is still short of the replicas that it was planned with.
    pub fn is_regrowing(&self) -> bool {
        let is_awaited = |id| matches!(self.wishes().get(id), Some(Wish::Join { .. }));
        self.restoration().is_some_and(|restoration| restoration.newcomers.iter().any(is_awaited))
    }

    /// When the first replica started. The log's time never runs faster than real time, so this is no earlier than the truth.
    fn resumed_wall(&self, restoration: &Restoration) -> UnixMillis {
        self.wall().saturating_sub(self.time().since(restoration.resumed))
    }

    /// Dates the start at once, since the log's time stands still in an outage. Without the operator's time that must
    /// wait for the reopening, because an outage looks just like slow clocks that were set during a restart.
    pub(super) fn note_restored_start(&mut self) {
        if let Some(restoration @ Restoration { is_time_checked: true, started: None, .. }) = self.restoration()
            && self.versions().current >= ClusterVersion::SIXTH
        {
            self.restoration_mut().started = Some(self.resumed_wall(restoration).max(restoration.time));
        }
    }

    /// The lost cluster may have made jobs for schedules' ticks up to this instant. Until the reopening has checked
    /// the time, it is only what two clocks agree on, so that a fast one loses no tick that is still to come.
    pub fn ticks_lost_through(&self) -> Option<UnixMillis> {
        let restoration = self.restoration()?;
        if self.is_closed() {
            return Some(restoration.time.min(self.resumed_wall(restoration)));
        }
        restoration.started.map(|started| started + 2 * self.settings().clock_tolerance())
    }

    /// Whether its first epoch would be taken from the restoring machine's clock, and nobody has checked that.
    pub fn needs_second_clock(&self) -> bool {
        self.awaits_first_epoch() && self.restoration().is_some_and(|restoration| !restoration.is_time_checked)
    }

    /// Whether it is as a restore left it.
    pub fn awaits_first_epoch(&self) -> bool {
        self.head.awaits_first_epoch()
    }

    /// The most that the lost cluster's epoch can have been, given the cluster's time when the restored one `started`.
    /// The restore has skipped epochs too, but by one machine's clock.
    pub fn last_lost_epoch(&self, started: UnixMillis) -> Epoch {
        Epoch(started.0 + self.restoration().and_then(|restoration| restoration.lost_lead).unwrap_or_default())
    }

    /// The lineage and the sessions are numbered from the epochs that were skipped before the `first`. The roster's
    /// lineage comes from one machine's clock, so an earlier restore may have had the same, or a higher one.
    pub(super) fn number_from_first_epoch(&mut self, first: Epoch) {
        let skipped = first.0 - 1;
        self.restoration_mut().lineage = Some(Lineage(skipped));
        self.head.counters.session = self.head.counters.session.max(SessionId(skipped * 1000));
    }

    /// No cluster issues a token each microsecond. So the time is past the lost cluster's last token, as soon as there
    /// are replicas to outvote a slow clock.
    pub(super) fn skip_lost_tokens(&mut self) {
        let Some(restoration @ &Restoration { lost_lead: Some(lead), .. }) = self.restoration() else { return };
        if self.is_regrowing() {
            return;
        }
        let started = self.resumed_wall(restoration);
        let numbered_from = restoration.numbered_from.max(started.0 + lead);
        self.head.counters.token = self.head.counters.token.max(Token(numbered_from * 1000));
        let is_fifth = self.versions().current < ClusterVersion::SIXTH;
        let believed_within = if is_fifth { Restoration::CLOCK_TOLERANCE } else { Duration::ZERO };
        let restoration = self.restoration_mut();
        (restoration.numbered_from, restoration.lost_lead) = (numbered_from, None);
        // A start long after the restore looks just like a restore under a slow clock.
        if !restoration.is_time_checked {
            restoration.lost_by = restoration.time.max(started.saturating_sub(believed_within));
            if let Some(point) = restoration.points.last_mut() {
                point.lost_by = restoration.lost_by;
            }
        }
    }

    /// How many milliseconds a restore has left this cluster's epochs and tokens ahead of its time.
    fn lead_of_numbers(&self) -> u64 {
        let Some(restoration) = self.restoration() else { return 0 };
        let own = restoration.numbered_from.saturating_sub(self.resumed_wall(restoration).0);
        let of_epoch = self.epoch().0.saturating_sub(self.wall().0);
        let of_tokens = (self.head.counters.token.0 / 1000).saturating_sub(self.wall().0);
        own.max(of_epoch).max(of_tokens).max(restoration.lost_lead.unwrap_or_default())
    }

    /// No cluster opens an epoch each millisecond, so the time is past the lost cluster's last.
    fn epoch_after_restore(&self, plan: &RestorePlan) -> Epoch {
        let by_clock = plan.now.0 + self.lead_of_numbers();
        // The backup's age keeps a repeat of the same command above the last.
        let age = plan.now.0.saturating_sub(self.wall().0);
        let by_operator = plan.epoch_above.map_or(0, |epoch| epoch.0 + EPOCH_GAP + age);
        Epoch(by_clock.max(by_operator).max(self.epoch().0 + 1))
    }
}
