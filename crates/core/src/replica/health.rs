//! Whether this replica should be serving, and if not, why.
//!
//! Only liveness is at stake. A front that served when it should not would still say nothing untrue: it would only
//! keep its clients waiting.

use std::{mem, time::Duration};

use super::Replica;
use crate::{
    Code, Epoch, Index, Refusal, ReplicaId,
    consensus::{Member, Standing},
    front::stopping,
    state::Batch,
};

/// How long requests are held while nothing commits, as during an election.
const HOLD: Duration = Duration::from_millis(1200);
/// On a full network, it takes a second to miss a leader, and as long again to elect another.
const SWAMPED_HOLD: Duration = Duration::from_millis(3200);
/// A crowded front holds them for longer. Its streams would land on the others all at once, and make them late in turn.
const HOLD_PER_STREAM: Duration = Duration::from_micros(600);
const LONGEST_HOLD: Duration = Duration::from_secs(4);
/// While the log still reaches it, a front with nowhere to send its streams may lag by this much more for each.
const LAG_PER_STREAM: Duration = Duration::from_micros(1500);
const LONGEST_GRACE: Duration = Duration::from_millis(750);
/// Without a majority, refusals must arrive within 2 s, however long the peers' silence took to count, and a full
/// network takes the rest.
const NO_GRACE_AFTER: Duration = Duration::from_millis(1100);
/// A replica whose state is older than the leader's by this much is catching up.
const LAG: Duration = Duration::from_millis(500);
const SLOW_LOOK_UP: Duration = Duration::from_millis(1500);
/// How long a stopping replica waits for its streams to move, and in all for its calls to finish and for a successor.
const LEAVE_WITHIN: Duration = Duration::from_millis(1500);
const STOP_WITHIN: Duration = Duration::from_millis(2500);

#[derive(Default)]
pub(super) struct Health {
    /// When this replica last applied an entry that left it level with the current leader.
    fresh_at: Option<Duration>,
    pub(super) applied_at: Duration,
    pub(super) closed_on_crowd_at: Option<Duration>,
    /// The latest that it has known a leader for.
    led_term: Epoch,
    lags: bool,
    cut_off_since: Option<Duration>,
    pub(super) outnumbered_since: Option<Duration>,
    trouble: Option<Trouble>,
    pub(super) stopping_since: Option<Duration>,
}

#[derive(Debug, PartialEq)]
enum Trouble {
    StaleDisk,
    UnvouchedDisk { absent: Vec<Member> },
    NoMajority,
    CutOffFromLeader,
    NoLeader,
    Behind,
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
                     have no data. {TRUST}",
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
            Self::SlowDisk => (Code::Recovering, "this replica's disk is not answering; try another".into()),
        };
        Refusal { code, detail }
    }
}

impl Replica {
    pub(super) fn note_freshness(&mut self) {
        self.health.applied_at = self.uptime;
        if self.settled_leader().is_some() && !self.is_behind() {
            self.health.fresh_at = Some(self.uptime);
        }
    }

    fn is_behind(&self) -> bool {
        let Some(leader) = self.consensus.leader().filter(|&leader| leader != self.id) else { return false };
        self.gossip.get(&leader).is_none_or(|gossip| gossip.time.since(self.state.time()) > LAG)
    }

    /// Whether any other replica's state is newer than this one's by more than `span`.
    fn trails_by(&self, span: Duration) -> bool {
        self.gossip.values().any(|gossip| gossip.time.since(self.state.time()) > span)
    }

    fn trouble(&mut self) -> Option<Trouble> {
        let streams = self.front.streams() as u32;
        let usual = if self.is_any_swamped() { SWAMPED_HOLD } else { HOLD };
        let hold = (usual + HOLD_PER_STREAM * streams).min(LONGEST_HOLD);
        let must_carry_on = self.uptime < self.health.applied_at + hold && !self.others_have_room();
        let hold = if must_carry_on { hold + LAG_PER_STREAM * streams } else { hold };
        let health = &mut self.health;
        // Sending its streams away costs the others dearly, so a front that may only be congested is slow to do it.
        let grace = self.front.strain().min(LONGEST_GRACE);
        let has_lasted = |since: &mut Option<Duration>, holds: bool, span| {
            *since = holds.then(|| since.unwrap_or(self.uptime));
            since.is_some_and(|since| self.uptime >= since + span)
        };
        // In a minority, a follower that was behind goes on applying for a while.
        let is_in_doubt = self.uptime < health.applied_at + NO_GRACE_AFTER
            && self.consensus.has_heard_majority_within(NO_GRACE_AFTER)
            && !self.consensus.has_majority_hung_up();
        let spared = if is_in_doubt { grace } else { Duration::ZERO };
        let is_outnumbered = has_lasted(&mut health.outnumbered_since, !self.consensus.has_majority(), spared);
        // In an ordinary failover the others give up on the leader a moment after we do, and apply nothing meanwhile.
        let moment = self.settings.failure_timeout / 2;
        let is_cut_off = has_lasted(&mut health.cut_off_since, self.consensus.is_cut_off_from_leader(), moment + grace);
        let is_fresh = health.fresh_at.is_some_and(|at| self.uptime < at + hold);
        Some(match self.consensus.durable_standing() {
            Standing::Stale => Trouble::StaleDisk,
            Standing::Unvouched => Trouble::UnvouchedDisk { absent: self.consensus.absent() },
            _ if is_outnumbered => Trouble::NoMajority,
            _ if is_cut_off && self.trails_by(moment) => Trouble::CutOffFromLeader,
            // After a pause it still seems fresh, because its own timers stood still.
            _ if self.trails_by(LAG + hold) => Trouble::Behind,
            _ if !is_fresh && self.is_behind() => Trouble::Behind,
            _ if !is_fresh => Trouble::NoLeader,
            _ if self.front.look_up_delay() > SLOW_LOOK_UP => Trouble::SlowDisk,
            _ => return None,
        })
    }

    pub(super) fn check_health(&mut self) {
        self.front.set_following(self.consensus.leader().is_some_and(|leader| leader != self.id));
        let term = self.consensus.term();
        let has_new_leader = self.consensus.leader().is_some() && mem::replace(&mut self.health.led_term, term) != term;
        if self.is_any_swamped() || (has_new_leader && self.front.is_strained()) {
            self.consensus.excuse_the_living();
        }
        // A crowded front is slow to close, but its shards are few, and every other front's clients wait for them.
        let lags = self.trails_by(HOLD);
        if !mem::replace(&mut self.health.lags, lags) && lags && self.front.is_crowded() {
            self.front.send_shards_away(Trouble::Behind.refusal());
        } else if !lags {
            self.front.take_shards_again();
        }
        let trouble = self.trouble();
        if let Some(since) = self.health.stopping_since {
            let must_end = trouble.is_some() || self.uptime >= since + STOP_WITHIN;
            if must_end && (self.front.is_open() || self.front.calls() > 0) {
                self.close_front(stopping());
            } else if self.front.is_open() && (self.front.streams() == 0 || self.uptime >= since + LEAVE_WITHIN) {
                self.front.wind_down(stopping());
            }
            return;
        }
        match &trouble {
            None if !self.front.is_open() => {
                tracing::info!(epoch = self.state.epoch().0, "serving");
                self.front.open();
            }
            Some(trouble) if Some(trouble) != self.health.trouble.as_ref() => {
                if self.front.is_open() {
                    tracing::warn!(why = trouble.refusal().detail, "refusing requests");
                }
                self.close_front(trouble.refusal());
            }
            _ => {}
        }
        self.health.trouble = trouble;
    }

    /// It opens again only after it has applied a further entry of the current leader's.
    pub(super) fn close_front(&mut self, why: Refusal) {
        self.health.fresh_at = None;
        if self.front.is_open() && self.front.is_crowded() {
            self.health.closed_on_crowd_at = Some(self.uptime);
        }
        self.look_for_service();
        self.front.close(why, &self.state);
    }

    pub(super) fn stop(&mut self) {
        self.health.stopping_since.get_or_insert(self.uptime);
        self.consensus.retire();
        self.front.start_leaving();
    }

    /// Whether a replica that was told to stop has finished what it could.
    pub fn has_stopped(&self) -> bool {
        let has_retired = |since| self.is_removed || self.consensus.has_retired() || self.uptime >= since + STOP_WITHIN;
        self.health.stopping_since.is_some_and(has_retired) && self.front.has_finished()
    }

    /// The epoch that it believes itself to lead.
    pub fn leads(&self) -> Option<Epoch> {
        self.consensus.is_leader().then(|| self.consensus.term())
    }

    /// Why requests are being refused, if they are.
    pub fn refusal(&self) -> Option<Refusal> {
        self.front.refusal()
    }

    pub fn status(&self) -> ReplicaStatus {
        let role = match self.consensus.durable_standing() {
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
            uncommitted_operations: self.consensus.uncommitted().map(|entry| Batch::operations_in(&entry.data)).sum(),
            truncated_operations: self.truncated_operations,
            streams: self.front.streams(),
        }
    }
}
