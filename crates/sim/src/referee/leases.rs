//! A worker that sends heartbeats as it was told, and can be heard, keeps its session and its jobs.

use std::{collections::BTreeMap, time::Duration};

use gavel_core::{
    Epoch, JobState, KeyId, Kind, SessionId, Status,
    state::{Dismissal, Effect, State},
};

use super::{Referee, log::AppliedBatch};

/// The SDK sends five heartbeats in a lease. A worker counts as healthy unless the leader has gone this share of the
/// lease without one, which leaves room for the time that a replica takes to pass them on.
const HEALTHY_SILENCE: f64 = 0.4;
/// One heartbeat's share is enough for a worker that no leader has heard for two leases.
const MISSED_SILENCE: f64 = 0.2;

#[derive(Default)]
pub(crate) struct LeaseReferee {
    /// The lease that each session's worker was last told.
    leases: BTreeMap<SessionId, Duration>,
    /// What each epoch's leader has heard of each session.
    heartbeats: BTreeMap<(Epoch, SessionId), Heartbeats>,
    /// When any leader last heard each session, or first knew of it. The log's own marks are not believed.
    last_heard: BTreeMap<SessionId, Duration>,
    /// The session that got each job's latest attempt.
    holders: BTreeMap<KeyId, SessionId>,
}

struct Heartbeats {
    latest: Duration,
    longest_gap: Duration,
}

impl Heartbeats {
    fn since(now: Duration) -> Self {
        Self { latest: now, longest_gap: Duration::ZERO }
    }

    fn longest_silence(&self, now: Duration) -> Duration {
        self.longest_gap.max(now - self.latest)
    }
}

impl LeaseReferee {
    pub(super) fn note_lease(&mut self, session: SessionId, lease: Duration) {
        self.leases.insert(session, lease);
    }

    /// A session's silence counts from when the leader first knows of it.
    pub(super) fn note_open_sessions(&mut self, epoch: Epoch, state: &State, now: Duration) {
        for session in state.worker_sessions() {
            self.heartbeats.entry((epoch, session)).or_insert(Heartbeats::since(now));
            self.last_heard.entry(session).or_insert(now);
        }
    }

    pub(crate) fn note_heartbeat(&mut self, epoch: Epoch, session: SessionId, now: Duration) {
        let heartbeats = self.heartbeats.entry((epoch, session)).or_insert(Heartbeats::since(now));
        heartbeats.longest_gap = heartbeats.longest_silence(now);
        heartbeats.latest = now;
        self.last_heard.insert(session, now);
    }
}

impl Referee {
    pub(super) fn check_leases(&mut self, AppliedBatch { position, applied, .. }: &AppliedBatch, now: Duration) {
        for effect in &applied.effects {
            match *effect {
                Effect::Dismiss(session, Dismissal::Expired(_)) => self.check_expiry(position.epoch, session, now),
                Effect::Dispatch(session, number) => {
                    let job = self.log.model.dispatch(session, number).job;
                    self.leases.holders.insert(KeyId::new(Kind::Job, &job), session);
                }
                _ => {}
            }
        }
        for (id, record) in &applied.finished {
            let holder = self.leases.holders.remove(id);
            if let Status::Job(status) = &record.status
                && let JobState::Lost(job) = &status.state
                && job.spec.timeout.is_none()
            {
                let worker = holder.and_then(|session| self.log.model.worker_name(session));
                assert_eq!(worker, None, "{} must not be lost while its worker has its session", job.key);
            }
        }
    }

    fn check_expiry(&mut self, epoch: Epoch, session: SessionId, now: Duration) {
        let Some(&lease) = self.leases.leases.get(&session) else { return };
        let silence = self.leases.heartbeats[&(epoch, session)].longest_silence(now);
        let is_long_missed = now - self.leases.last_heard[&session] > 2 * lease;
        assert!(
            silence > lease.mul_f64(if is_long_missed { MISSED_SILENCE } else { HEALTHY_SILENCE }),
            "a healthy worker must keep its session, and {session:?} was told {lease:?} and was silent for {silence:?}"
        );
        self.count("leases expired");
    }
}
