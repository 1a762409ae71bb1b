//! Whether this replica should be serving, and if not, why.
//!
//! Only liveness is at stake. A replica that served when it should not would still say nothing untrue: it would only
//! keep its clients waiting.

use std::{collections::BTreeMap, time::Duration};

use super::Replica;
use crate::{
    Code, Epoch, Index, Refusal, ReplicaId, StreamId,
    consensus::{Member, Standing},
    handler::stopping,
    mail::Service,
    tuning::{CATCHING_UP_LAG, ELECTION_TIMEOUT, HOLD, LEAVE_WITHIN, LOOK_UP_STALL, WAIT_FOR_LAGGARDS},
};

pub(super) const OF_ANOTHER_HISTORY: &str = "this replica's disk holds another history than most of the group's, or is too \
    old to compare, so it stays out, and keeps what may be the only copy of lost work. To rebuild it from the others, stop \
    it, move its data directory aside, and start it on an empty one. If the others are the ones on wrong disks, mend that, \
    delete the file `another-history` in this directory, and restart";

#[derive(Default)]
pub(super) struct Health {
    /// When this replica last applied an entry that left it level with the current leader.
    fresh_at: Option<Duration>,
    /// The cluster's time as of the last such entry, and the monotonic clock's. Unlike that, it outlasts an outage.
    fresh_time: Option<(crate::UnixMillis, Duration)>,
    /// How far the leader had got when this process first came near it.
    first_goal: Option<crate::LogTime>,
    cut_off_since: Option<Duration>,
    trouble: Option<Trouble>,
    /// When it was asked to stop, while it puts that off for the sake of a laggard.
    waits_to_stop_since: Option<Duration>,
    pub(super) stopping_since: Option<Duration>,
    /// It is stopping, and has given up its last calls.
    has_ended_calls: bool,
    /// The handlers whose look-ups go unanswered, each with when it said so.
    pub(super) stalled_look_ups: BTreeMap<StreamId, Duration>,
}

#[derive(Debug, PartialEq)]
enum Trouble {
    AnotherHistory,
    StaleDisk,
    UnvouchedDisk { absent: Vec<Member> },
    NoMajority,
    CutOffFromLeader,
    NoLeader,
    Behind,
    OldVersion,
    SlowDisk,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Leader,
    Follower,
    Candidate,
    Recovering,
}

#[derive(Clone, Debug)]
pub struct ReplicaStatus {
    pub role: Role,
    pub standing: Standing,
    pub leader: Option<ReplicaId>,
    pub base: Index,
    pub last: Index,
    pub commit: Index,
    pub snapshot: Index,
    pub uncommitted_operations: u64,
    pub truncated_operations: u64,
    pub streams: usize,
}

impl Trouble {
    fn refusal(&self) -> Refusal {
        const TRUST: &str = "If you are sure that its disk is current, run `gavel cluster trust-disk` against it";
        let (code, detail) = match self {
            Self::AnotherHistory => (Code::Recovering, OF_ANOTHER_HISTORY.into()),
            Self::StaleDisk => (
                Code::Recovering,
                "this replica's disk is empty, damaged or older than it was, so it waits for a majority of the others \
                 to bring it up to date; try another replica. A new cluster needs `gavel cluster init` first"
                    .into(),
            ),
            Self::UnvouchedDisk { absent } if absent.is_empty() => {
                (Code::Recovering, "this replica is waiting to be admitted; try again shortly".into())
            }
            Self::UnvouchedDisk { absent } => (
                Code::Recovering,
                format!(
                    "this replica cannot tell whether its disk is current, as after a reboot, so it waits for a leader \
                     or for every other replica, and has not heard from {}; start them, on an empty directory if they \
                     have no data. Just after an upgrade from format 4, take any that never joined out of --peers. {TRUST}",
                    Vec::from_iter(absent.iter().map(|it| format!("{} at {}", it.name, it.address))).join(", ")
                ),
            ),
            Self::NoMajority => (
                Code::NoQuorum,
                "this replica cannot reach a majority of replicas with confirmed disks; try another, or start the rest"
                    .into(),
            ),
            Self::CutOffFromLeader => (Code::NoQuorum, "this replica cannot reach the leader; try another".into()),
            Self::NoLeader => (Code::NoQuorum, "no leader is committing entries; try again shortly".into()),
            Self::Behind => (Code::Recovering, "this replica is catching up; try another".into()),
            Self::OldVersion => (
                Code::Recovering,
                "the cluster is at version 5, which this release raises before it serves. If this lasts, an older \
                 release leads: upgrade the other replicas"
                    .into(),
            ),
            Self::SlowDisk => (Code::Recovering, "this replica's disk is not answering; try another".into()),
        };
        Refusal { code, detail }
    }
}

impl Replica {
    pub(super) fn note_freshness(&mut self) {
        if self.settled_leader().is_some() && !self.is_behind() && self.is_version_served() {
            // The log's time stands still while it is idle, so a small lag may hide a revocation from long ago.
            let leaders = self.consensus.leader().and_then(|leader| self.reports.get(&leader));
            let goal = *self.health.first_goal.get_or_insert(leaders.map_or(self.view.time, |report| report.time));
            if self.view.time >= goal {
                self.health.fresh_at = Some(self.uptime);
                self.health.fresh_time = Some((self.view.wall, self.log_time.1));
            }
        }
    }

    /// The time of the last entry, carried forward by the monotonic clock. It is unknown for entries that may have been
    /// committed long before they were applied, as after a restart without a majority.
    pub fn time_by_log(&self) -> Option<crate::UnixMillis> {
        self.health.fresh_time.map(|(wall, at)| wall + self.now.monotonic.saturating_sub(at))
    }

    /// A log of format 4 is at the first version until its upgrade, so it is not served either.
    fn is_version_served(&self) -> bool {
        self.view.versions().current >= crate::ClusterVersion::OLDEST_SERVED
    }

    pub(super) fn is_behind(&self) -> bool {
        let Some(leader) = self.consensus.leader().filter(|&leader| leader != self.id) else { return false };
        self.reports.get(&leader).is_none_or(|report| report.time.since(self.view.time) > CATCHING_UP_LAG)
    }

    /// Whether any other replica's state is newer than this one's by more than `span`.
    fn trails_by(&self, span: Duration) -> bool {
        self.reports.values().any(|report| report.time.since(self.view.time) > span)
    }

    /// Whether the others have gone on committing under a leader that this replica cannot reach.
    fn is_left_behind(&mut self) -> bool {
        let since = self.health.cut_off_since.unwrap_or(self.uptime);
        self.health.cut_off_since = self.consensus.is_cut_off_from_leader().then_some(since);
        // In an ordinary failover the others give up on the leader a moment after we do, and apply nothing meanwhile.
        let moment = ELECTION_TIMEOUT;
        // One that the leader cannot hear still gets its entries for a while, and so does not trail.
        let is_unheard = self.uptime >= since + HOLD;
        self.health.cut_off_since.is_some() && self.uptime >= since + moment && (self.trails_by(moment) || is_unheard)
    }

    fn trouble(&mut self) -> Option<Trouble> {
        let is_left_behind = self.is_left_behind();
        match self.consensus.durable_standing() {
            _ if self.stays_out() => return Some(Trouble::AnotherHistory),
            Standing::Stale => return Some(Trouble::StaleDisk),
            Standing::Unvouched => return Some(Trouble::UnvouchedDisk { absent: self.consensus.absent() }),
            Standing::Confirmed => {}
        }
        if !self.consensus.has_majority() {
            return Some(Trouble::NoMajority);
        }
        if is_left_behind {
            return Some(Trouble::CutOffFromLeader);
        }
        // An election waits for the write in hand, the vote and the opening entry. Requests that were refused before
        // then would miss the epoch's next sync, and wait for the one after.
        let syncs = if self.settled_leader().is_some() { 2 } else { 3 };
        let hold = if self.consensus.is_majority_overdue() {
            HOLD
        } else {
            HOLD + syncs * self.consensus.majority_sync_time()
        };
        // After a pause it still seems fresh, because its own timers stood still.
        if self.trails_by(CATCHING_UP_LAG + hold) {
            return Some(Trouble::Behind);
        }
        if self.health.fresh_at.is_none_or(|at| self.uptime >= at + hold) {
            // A log that has no time yet is a new cluster's.
            let is_old = !self.is_version_served() && self.view.time > crate::LogTime(0);
            return Some(if self.is_behind() {
                Trouble::Behind
            } else if is_old && self.settled_leader().is_some() {
                Trouble::OldVersion
            } else {
                Trouble::NoLeader
            });
        }
        let is_hung = |&since: &Duration| self.uptime + LOOK_UP_STALL > since + hold;
        self.health.stalled_look_ups.values().any(is_hung).then_some(Trouble::SlowDisk)
    }

    pub(super) fn check_health(&mut self) {
        let trouble = self.trouble();
        if let Some(since) = self.health.waits_to_stop_since {
            if !self.would_leave_a_laggard() {
                self.stop();
            } else if self.uptime >= since + WAIT_FOR_LAGGARDS {
                tracing::warn!("stopping although a replica is still catching up; writes will wait for it");
                self.stop();
            }
        }
        if let Some(since) = self.health.stopping_since {
            let must_end = trouble.is_some() || self.uptime >= since + 2 * LEAVE_WITHIN;
            let has_passed_on = self.gateways.streams() == 0 || !self.is_another_serving();
            if must_end && !self.health.has_ended_calls {
                self.health.has_ended_calls = true;
                self.close(stopping());
            } else if self.intake.is_open() && (has_passed_on || self.uptime >= since + LEAVE_WITHIN) {
                self.gateways.interrupt();
                self.intake.serve(Service::Closed(stopping()));
            }
            return;
        }
        match &trouble {
            None if !self.intake.is_open() => {
                tracing::info!(epoch = self.view.epoch.0, "serving");
                self.intake.serve(Service::Open);
            }
            Some(trouble) if Some(trouble) != self.health.trouble.as_ref() => {
                if self.intake.is_open() {
                    tracing::warn!(why = trouble.refusal().detail, "refusing requests");
                }
                self.close(trouble.refusal());
            }
            _ => {}
        }
        self.health.trouble = trouble;
    }

    /// It opens again only after it has applied a further entry of the current leader's.
    pub(super) fn close(&mut self, why: Refusal) {
        self.health.fresh_at = None;
        if self.intake.is_open() {
            self.gateways.interrupt();
        }
        self.intake.close(why);
    }

    pub(super) fn ask_to_stop(&mut self) {
        if self.health.stopping_since.is_some() || !self.would_leave_a_laggard() {
            return self.stop();
        }
        let at_most_s = WAIT_FOR_LAGGARDS.as_secs();
        tracing::info!(at_most_s, "serving on until the others have caught up, since writes would wait for that");
        self.health.waits_to_stop_since.get_or_insert(self.uptime);
    }

    /// Whether the others make a majority only with one that is behind, or has yet to be admitted.
    ///
    /// Nothing is gained by waiting for one that is down, or while there is no majority to bring it up to date.
    fn would_leave_a_laggard(&self) -> bool {
        let is_up = |id| id != self.id && self.consensus.is_up(id);
        let is_recent = |id| self.reports.get(&id).is_some_and(|it| self.view.time.since(it.time) <= CATCHING_UP_LAG);
        let is_level = |id| is_up(id) && self.consensus.is_present(id) && is_recent(id);
        self.consensus.has_majority()
            && self.consensus.is_present(self.id)
            && self.roster().has_majority(is_up)
            && !self.roster().has_majority(is_level)
    }

    pub(super) fn stop(&mut self) {
        self.health.waits_to_stop_since = None;
        self.health.stopping_since.get_or_insert(self.uptime);
        self.consensus.retire();
        self.intake.set_leaving(true);
    }

    /// Whether a replica that was told to stop has finished what it could.
    pub fn has_stopped(&self) -> bool {
        let has_retired =
            |since| self.is_removed || self.consensus.has_retired() || self.uptime >= since + 2 * LEAVE_WITHIN;
        self.health.stopping_since.is_some_and(has_retired) && self.have_handlers_finished
    }

    /// The epoch that it believes itself to lead.
    pub fn leads(&self) -> Option<Epoch> {
        self.consensus.is_leader().then(|| self.consensus.term())
    }

    /// Why requests are being refused, if they are.
    pub fn refusal(&self) -> Option<Refusal> {
        self.intake.refusal()
    }

    pub fn status(&self) -> ReplicaStatus {
        let role = match self.consensus.durable_standing() {
            _ if self.stays_out() => Role::Recovering,
            // It leads an epoch only once it has opened it.
            _ if self.settled_leader() == Some(self.id) => Role::Leader,
            Standing::Stale | Standing::Unvouched => Role::Recovering,
            Standing::Confirmed if self.consensus.is_candidate() || self.consensus.is_leader() => Role::Candidate,
            Standing::Confirmed => Role::Follower,
        };
        ReplicaStatus {
            role,
            standing: self.consensus.durable_standing(),
            leader: self.consensus.leader(),
            base: self.consensus.base(),
            last: self.consensus.last().index,
            commit: self.consensus.commit(),
            snapshot: self.snapshots.saved,
            uncommitted_operations: self.consensus.uncommitted().map(crate::compression::operations_in).sum(),
            truncated_operations: self.truncated_operations,
            streams: self.gateways.streams(),
        }
    }
}
