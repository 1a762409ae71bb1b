//! The leader's watch on the workers' leases. Silence counts against a worker only while it could have been heard, but
//! every excuse has a bound, so that a dead worker's jobs still move.

use std::time::Duration;

use gavel_types::{HashMap, HashSet, LogTime, SessionId};

use crate::{Directive, State};

/// While its gateway is congested, a lease lasts this many times as long, so that a full network costs only time.
const LENIENCY: u32 = 4;
/// While replicas keep failing to pass heartbeats on, it lasts at most this many times as long.
const LEASES_WHILE_DEAF: u32 = 3;
/// A worker that leaders have missed for this many leases of service gets no more fresh ones.
const LEASES_ACROSS_LEADERS: u32 = 2;
const HEARTBEATS_PER_LEASE: u32 = 5;
/// A heartbeat waits up to half of this at its replica.
const HEARTBEAT_JOURNEY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Leases {
    failover_lease: Duration,
    /// When workers were last given a reason to look for another gateway. The first is this leader's election.
    failure_at: Option<LogTime>,
    /// `None` once the expiry has been proposed.
    sessions: HashMap<SessionId, Option<Lease>>,
    /// The serial of each such session's claim at the time. A session that is resumed after it has lapsed has another.
    expired_claims: HashMap<SessionId, Option<u64>>,
    /// Those that were heard before their leases had started.
    heard_early: HashSet<SessionId>,
    congested_at: Option<LogTime>,
    crowded_at: Option<LogTime>,
    deaf_at: Option<LogTime>,
    deaf_to_a_follower_at: Option<LogTime>,
}

/// What may be keeping heartbeats from the leader.
#[derive(Clone, Copy, Debug)]
pub struct Hearing {
    pub is_congested: bool,
    /// A replica's own network is full, which every heartbeat may have to cross.
    pub is_crowded: bool,
    /// Some replica may be taking heartbeats that it cannot pass on.
    pub is_deaf: bool,
    /// The same, but for an earlier leader. Every election may leave one of those.
    pub is_deaf_to_a_follower: bool,
    /// Some gateway's streams have just lost their way to a replica.
    pub has_lost_streams: bool,
}

#[derive(Clone, Copy)]
struct Lease {
    since: LogTime,
    /// It was started by a heartbeat, and not by an election or a stall.
    is_heard: bool,
    /// When its worker was last known to be on a congested gateway.
    congested_at: Option<LogTime>,
    news: News,
}

/// What later leaders are to be told of a worker.
#[derive(Clone, Copy, PartialEq)]
enum News {
    None,
    /// It has been heard, so any mark that it has in the log is wrong.
    Heard,
    MarkProposed,
    /// Its latest heartbeat has been proposed for the log.
    UnmarkProposed,
}

impl Leases {
    pub fn new(failover_lease: Duration) -> Self {
        Self { failover_lease, ..Self::default() }
    }

    pub fn hear(&mut self, session: SessionId, time: LogTime) {
        match self.sessions.get_mut(&session) {
            Some(Some(lease)) => {
                *lease = Lease { since: time, is_heard: true, news: News::Heard, ..*lease };
            }
            Some(None) => {}
            None => _ = self.heard_early.insert(session),
        }
    }

    pub fn note_congested(&mut self, session: SessionId, time: LogTime) {
        if let Some(Some(lease)) = self.sessions.get_mut(&session) {
            lease.congested_at = Some(time);
        }
    }

    /// Whether a full network may be losing this worker's heartbeats. After a failure it may have moved to any gateway.
    fn is_behind_congestion(&self, lease: &Lease, granted: Duration, time: LogTime) -> bool {
        let was_about = |at: Option<LogTime>, then: LogTime| at.is_some_and(|at| then.since(at) < granted / 2);
        let may_have_moved = !lease.is_heard || was_about(self.failure_at, lease.since);
        was_about(self.congested_at, time)
            && (was_about(lease.congested_at, lease.since) || may_have_moved || was_about(self.crowded_at, time))
    }

    pub fn note_hearing(&mut self, hearing: Hearing, time: LogTime) {
        self.crowded_at = hearing.is_crowded.then_some(time).or(self.crowded_at);
        self.congested_at = hearing.is_congested.then_some(time).or(self.congested_at);
        self.failure_at = (hearing.has_lost_streams || hearing.is_deaf).then_some(time).or(self.failure_at);
        self.deaf_at = hearing.is_deaf.then_some(time).or(self.deaf_at);
        self.deaf_to_a_follower_at = hearing.is_deaf_to_a_follower.then_some(time).or(self.deaf_to_a_follower_at);
    }

    /// A stall gives every worker a fresh lease. A heartbeat that the log has yet to learn of still counts.
    pub fn restart(&mut self, time: LogTime) {
        self.failure_at = Some(time);
        for lease in self.sessions.values_mut().flatten() {
            let news = if lease.news == News::Heard { News::Heard } else { News::None };
            *lease = Lease { since: time, is_heard: false, news, ..*lease };
        }
    }

    /// A session's lease starts when this leader first sees it, so an election gives each a full period.
    ///
    /// Silence counts up to the last entry applied, and not up to now. Heartbeats share their links with the
    /// acknowledgements of entries, so a queue that delays the one delays the other.
    pub fn check(&mut self, state: &State, time: LogTime, directives: &mut Vec<Directive>) {
        self.failure_at.get_or_insert(time);
        let heard_early = std::mem::take(&mut self.heard_early);
        self.expired_claims.retain(|&session, serial| {
            let stands = state.leaseholder(session).is_some() && state.claim_serial(session) == *serial;
            if !stands {
                self.sessions.remove(&session);
            }
            stands
        });
        for session in state.lease_ids() {
            let lease = self.sessions.entry(session).or_insert_with(|| {
                let news = if heard_early.contains(&session) { News::Heard } else { News::None };
                Some(Lease { since: time, is_heard: false, congested_at: None, news })
            });
            if directives.len() < state.settings().steps_per_entry
                && let Some(running) = *lease
                && let Some(directive) = self.judge(session, &running, state, time)
            {
                let news = match directive {
                    Directive::MissWorker(..) => Some(News::MarkProposed),
                    Directive::HearWorker(_) => Some(News::UnmarkProposed),
                    _ => {
                        let worker = state.leaseholder(session).map(|name| name.as_str());
                        tracing::warn!(worker, "a worker has fallen silent, so its jobs move on");
                        self.expired_claims.insert(session, state.claim_serial(session));
                        None
                    }
                };
                self.sessions.insert(session, news.map(|news| Lease { news, ..running }));
                directives.push(directive);
            }
        }
        if self.sessions.len() > state.lease_count() {
            self.sessions.retain(|&session, _| state.leaseholder(session).is_some());
        }
    }

    fn judge(&self, session: SessionId, lease: &Lease, state: &State, time: LogTime) -> Option<Directive> {
        let mut granted = state.worker_lease(session).expect("the session is open");
        if self.failure_at.is_some_and(|at| state.time().since(at) <= self.failover_lease) {
            granted = granted.max(self.failover_lease);
        }
        let length = if self.is_behind_congestion(lease, granted, time) { granted * LENIENCY } else { granted };
        // A worker with a working stream is heard within this.
        let beat = length / HEARTBEATS_PER_LEASE + HEARTBEAT_JOURNEY;
        let is_excused = |deaf_at: Option<LogTime>, unheard_for: Duration| {
            deaf_at.is_some_and(|at| state.time().since(at) <= beat) && unheard_for <= granted * LEASES_WHILE_DEAF
        };
        let silence = state.time().since(lease.since);
        if silence > length && !is_excused(self.deaf_at, silence) {
            return Some(Directive::ExpireWorker(session));
        }
        // One late heartbeat is not worth two entries. But a leader that has had none may not last for a second.
        let is_missed = silence > if lease.is_heard { 2 * beat } else { beat };
        let is_forfeit =
            |span| span > length * LEASES_ACROSS_LEADERS && !is_excused(self.deaf_to_a_follower_at, beat + span);
        if lease.news == News::Heard
            && lease.is_heard
            && state.workers.overdue.since(session).is_some_and(|since| since < lease.since)
        {
            return Some(Directive::HearWorker(session));
        }
        match state.worker_missed_for(session) {
            Some(_) if lease.news == News::Heard => Some(Directive::HearWorker(session)),
            Some(span) if is_missed && is_forfeit(span) => Some(Directive::ExpireWorker(session)),
            None if is_missed && lease.news != News::MarkProposed => {
                Some(Directive::MissWorker(session, silence - beat))
            }
            _ => None,
        }
    }
}
