//! Continues from a backup, after a majority of replicas has been lost for good.
//!
//! The lost cluster went on after the backup, and shards, workers and clients remember what it said. So nothing that it
//! may have decided is decided again: its open transactions are in doubt, its open jobs are lost, and every number that
//! it may have issued is skipped. Each shard says what it still holds before it is sent anything.

use std::{sync::Arc, time::Duration};

use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

use super::{Image, State, Wish};
use crate::{
    Epoch, KeyId, Lineage, Record, ReplicaId, SessionId, Snapshot, Token, UnixMillis,
    consensus::{Member, Roster},
};

/// A delay that ends sooner than this after the restore may have ended already, by the lost cluster's clock.
const CLOCK_ERROR: Duration = Duration::from_secs(60);

/// What an operator asks of a restore.
#[derive(Clone, Debug)]
pub struct RestorePlan {
    pub now: UnixMillis,
    /// It is the only voter at first.
    pub first: Member,
    /// They join by themselves, and no new work is taken until they have.
    pub others: Vec<Member>,
    /// Keys may have been swept up to here while the backup was being taken.
    pub horizon: UnixMillis,
    /// Leave open the jobs that allow retries, although they may have finished since.
    pub rerun_jobs: bool,
}

/// What the state remembers of its latest restore.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Restoration {
    /// The time of the backup's last entry. Whatever came later is lost.
    pub backup_time: UnixMillis,
    pub time: UnixMillis,
    pub lost_jobs: u64,
    newcomers: Vec<ReplicaId>,
    /// Whether each doubt that has been settled commits. One that only shards knew of is here from the start.
    /// The map is persistent, or the first change after each snapshot would copy all of it.
    pub(super) verdicts: RedBlackTreeMapSync<KeyId, Option<bool>>,
}

impl Restoration {
    pub fn doubts_remembered(&self) -> usize {
        self.verdicts.size()
    }
}

impl Image {
    /// Returns the new cluster's first snapshot, and the records to be stored with it.
    pub fn restore_from_backup(self, plan: RestorePlan) -> (Snapshot, Vec<(KeyId, Record)>) {
        let mut state = State::restore(self);
        let backup_time = state.head.wall;
        let now = plan.now.max(backup_time);
        state.head.wall = now;
        state.head.retention.raise_horizon(plan.horizon);

        // No cluster opens an epoch each millisecond, or issues a token each microsecond, so these are past its last.
        let term = Epoch(now.0.max(state.epoch().0 + 1));
        let counters = &mut state.head.counters;
        counters.token = counters.token.max(Token(now.0 * 1000));
        counters.session = counters.session.max(SessionId(now.0 * 1000));

        state.doubt_open_transactions();
        // The backup's time is from a leader's wall clock, and if that was slow the backup seems older than it is. So
        // its age only decides which jobs may have run. Adding it to the log's time could cut delays and retention short.
        let backup_age = Duration::from_millis(now.0 - backup_time.0);
        state.lose_open_jobs(plan.rerun_jobs, state.time() + backup_age + CLOCK_ERROR);
        state.workers = Default::default();
        state.shards.await_inventories();
        state.head.recovering_shards.clear();

        let newcomers = plan.others.iter().map(|member| member.id).collect();
        // They are members from the start, so that a copy of this first disk calls on them before it counts.
        let alone = Roster { lineage: Lineage(term.0), members: vec![plan.first], removed: Vec::new() };
        let enrol = |roster: Roster, other: &Member| roster.with(Member { votes: false, ..other.clone() });
        state.head.roster = Some(plan.others.iter().fold(alone, enrol));
        let join = |member: Member| (member.id, Wish::join(member, None));
        state.head.orders.wishes = plan.others.into_iter().map(join).collect();
        state.head.admitted = Default::default();

        let records = std::mem::take(&mut state.out.finished);
        let verdicts = state.restoration().map(|earlier| earlier.verdicts.clone()).unwrap_or_default();
        let restoration = Restoration { backup_time, time: now, lost_jobs: records.len() as u64, newcomers, verdicts };
        state.head.restoration = Some(Arc::new(restoration));
        (Snapshot { term, image: state.image() }, records)
    }
}

impl State {
    pub fn restoration(&self) -> Option<&Restoration> {
        self.head.restoration.as_deref()
    }

    pub(super) fn verdicts_mut(&mut self) -> &mut RedBlackTreeMapSync<KeyId, Option<bool>> {
        &mut Arc::make_mut(self.head.restoration.as_mut().expect("only a restored cluster has doubts")).verdicts
    }

    /// Whether a restored cluster is still short of the replicas that it was planned with.
    pub fn is_regrowing(&self) -> bool {
        let is_awaited = |id| matches!(self.wishes().get(id), Some(Wish::Join { .. }));
        self.restoration().is_some_and(|restoration| restoration.newcomers.iter().any(is_awaited))
    }

    /// Whether a key that is not on record may have been used all the same.
    pub fn is_beyond_recall(&self, id: KeyId) -> bool {
        let made_before = |time| id.time().is_some_and(|made| made < time);
        made_before(self.horizon())
            || self.restoration().is_some_and(|lost| made_before(lost.time) || lost.verdicts.contains_key(&id))
    }
}
