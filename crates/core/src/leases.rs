//! The leader's watch on the workers' leases. Silence counts against a worker only while it could have been heard, but
//! every excuse has a bound, so that a dead worker's jobs still move.

use std::time::Duration;

use crate::{
    HashMap, LogTime, SessionId,
    state::{Directive, State},
};

/// While a gateway is congested, a lease lasts this many times as long, so that a full network costs only time.
const LENIENCY: u32 = 4;
/// While replicas keep failing to pass heartbeats on, it lasts at most this many times as long.
const LEASES_WHILE_DEAF: u32 = 3;
/// A worker that leaders have missed for this many leases of service gets no more fresh ones.
const LEASES_ACROSS_LEADERS: u32 = 2;
const HEARTBEATS_PER_LEASE: u32 = 5;
/// A heartbeat waits up to half of this at its replica.
const HEARTBEAT_JOURNEY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct Leases {
    /// `None` once the expiry has been proposed.
    sessions: HashMap<SessionId, Option<Lease>>,
    congested_at: Option<LogTime>,
    /// When some replica last may have been taking heartbeats that it could not pass on.
    deaf_at: Option<LogTime>,
}

#[derive(Clone, Copy)]
struct Lease {
    since: LogTime,
    /// It was started by a heartbeat, and not by an election or a stall.
    is_heard: bool,
    /// The entry that tells later leaders so, or the opposite, has been proposed.
    is_reported: bool,
}

impl Leases {
    pub(crate) fn hear(&mut self, session: SessionId, time: LogTime) {
        if let Some(Some(lease)) = self.sessions.get_mut(&session) {
            let is_reported = lease.is_heard && lease.is_reported;
            *lease = Lease { since: time, is_heard: true, is_reported };
        }
    }

    pub(crate) fn note_hearing(&mut self, is_congested: bool, is_deaf: bool, time: LogTime) {
        if is_deaf {
            self.deaf_at = Some(time);
        }
        if is_congested {
            self.congested_at = Some(time);
        }
    }

    pub(crate) fn restart(&mut self) {
        self.sessions.retain(|_, lease| lease.is_none());
    }

    /// A session's lease starts when this leader first sees it, so an election gives each a full period.
    ///
    /// Silence counts up to the last entry applied, and not up to now. Heartbeats share their links with the
    /// acknowledgements of entries, so a queue that delays the one delays the other.
    pub(crate) fn check(&mut self, state: &State, time: LogTime, directives: &mut Vec<Directive>) {
        let fresh = Lease { since: time, is_heard: false, is_reported: false };
        let mut renewed = HashMap::with_capacity_and_hasher(self.sessions.len(), Default::default());
        for session in state.worker_sessions() {
            let mut lease = self.sessions.get(&session).copied().unwrap_or(Some(fresh));
            if directives.len() < state.settings().steps_per_entry
                && let Some(running) = &mut lease
                && let Some(directive) = self.judge(session, running, state, time)
            {
                running.is_reported = true;
                if matches!(directive, Directive::ExpireWorker(_)) {
                    let worker = state.worker_name(session).map(|name| name.as_str());
                    tracing::warn!(worker, "a worker has fallen silent, so its jobs move on");
                    lease = None;
                }
                directives.push(directive);
            }
            renewed.insert(session, lease);
        }
        self.sessions = renewed;
    }

    fn judge(&self, session: SessionId, lease: &Lease, state: &State, time: LogTime) -> Option<Directive> {
        let granted = state.worker_lease(session).expect("the session is open");
        let is_congested = self.congested_at.is_some_and(|at| time.since(at) < granted / 2);
        let length = if is_congested { granted * LENIENCY } else { granted };
        // A worker with a working stream is heard within this.
        let beat = length / HEARTBEATS_PER_LEASE + HEARTBEAT_JOURNEY;
        let was_deaf = self.deaf_at.is_some_and(|at| state.time().since(at) <= beat);
        let silence = state.time().since(lease.since);
        if silence > length && (!was_deaf || silence > granted * LEASES_WHILE_DEAF) {
            return Some(Directive::ExpireWorker(session));
        }
        let is_missed = !lease.is_heard && silence > beat;
        // The mark only cuts a fresh lease short. One that has run its length is waiting for a replica.
        let is_forfeit = |span| is_missed && silence <= length && span > length * LEASES_ACROSS_LEADERS;
        match state.worker_missed_for(session) {
            Some(span) if is_forfeit(span) => Some(Directive::ExpireWorker(session)),
            Some(_) if lease.is_heard && !lease.is_reported => Some(Directive::HearWorker(session)),
            None if is_missed && !lease.is_reported => Some(Directive::MissWorker(session)),
            _ => None,
        }
    }
}
