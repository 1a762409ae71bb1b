//! A worker that sends heartbeats as it was told, and can be heard, keeps its session and its jobs.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gavel_core::{
    Epoch, JobState, KeyId, Kind, SessionId, Status,
    state::{COUNTED_OF_AN_OUTAGE, Directive, Dismissal, Effect, RETURN_WITHIN, State},
};

use super::{Referee, log::AppliedBatch};

/// The SDK sends so many heartbeats in a lease.
const HEARTBEATS_PER_LEASE: u32 = 5;
/// The most that a leader takes to act on a heartbeat that has reached it.
const REACTION: Duration = Duration::from_millis(150);
/// Attempts lapse, and are given up, as due work, of which some runs take one step in an entry.
const LAPSE_SLACK: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct LeaseReferee {
    /// The lease that each session's worker was last told.
    leases: BTreeMap<SessionId, Duration>,
    /// The serial of each session's latest claim that has been granted.
    claims: BTreeMap<SessionId, u64>,
    /// When each epoch's leader first knew of each session, and each time that it heard from it.
    heartbeats: BTreeMap<(SessionId, Epoch), Heartbeats>,
    /// Each committed batch, in order.
    service: Vec<Served>,
    /// The session that got each job's latest attempt.
    holders: BTreeMap<KeyId, SessionId>,
    /// The sessions that have lapsed and not been resumed.
    lapsed: BTreeSet<SessionId>,
    /// How long the cluster had served when a lease last ran out.
    last_expiry: Duration,
}

struct Heartbeats {
    known_at: Duration,
    heard_at: Vec<Duration>,
}

#[derive(Clone, Copy)]
struct Served {
    epoch: Epoch,
    appended_at: Duration,
    /// How long the cluster had served by then, leaving out elections and stalls.
    total: Duration,
}

impl Heartbeats {
    /// The longest that the worker had been silent at any moment of that span.
    fn longest_silence(&self, from: Duration, to: Duration) -> Duration {
        let times = Vec::from_iter([self.known_at].iter().chain(&self.heard_at).map(|&at| at.min(to)).chain([to]));
        times.windows(2).filter(|gap| gap[1] + REACTION >= from).map(|gap| gap[1] - gap[0]).max().unwrap_or_default()
    }
}

impl LeaseReferee {
    pub(super) fn note_lease(&mut self, session: SessionId, lease: Duration) {
        self.leases.insert(session, lease);
    }

    pub(crate) fn note_claim(&mut self, session: SessionId, serial: u64) {
        let latest = self.claims.entry(session).or_default();
        *latest = serial.max(*latest);
    }

    /// A heartbeat under an earlier claim was sent before the latest, however late it arrives, so it shows nothing new.
    pub(crate) fn is_latest_claim(&self, session: SessionId, serial: u64) -> bool {
        self.claims[&session] == serial
    }

    pub(super) fn note_open_sessions(&mut self, epoch: Epoch, state: &State, now: Duration) {
        state.worker_sessions().for_each(|session| _ = self.heartbeats_of(session, epoch, now));
    }

    pub(crate) fn note_heartbeat(&mut self, epoch: Epoch, session: SessionId, now: Duration) {
        self.heartbeats_of(session, epoch, now).heard_at.push(now);
    }

    fn heartbeats_of(&mut self, session: SessionId, epoch: Epoch, now: Duration) -> &mut Heartbeats {
        self.heartbeats.entry((session, epoch)).or_insert(Heartbeats { known_at: now, heard_at: Vec::new() })
    }

    /// Returns when the batch before it was appended.
    fn note_service(&mut self, epoch: Epoch, appended_at: Duration, ends_stall: bool) -> Duration {
        let last = self.service.last().copied().unwrap_or(Served { epoch, appended_at, total: Duration::ZERO });
        let gap = appended_at.saturating_sub(last.appended_at);
        let gap = if ends_stall || epoch != last.epoch { gap.min(COUNTED_OF_AN_OUTAGE) } else { gap };
        self.service.push(Served { epoch, appended_at, total: last.total + gap });
        last.appended_at
    }

    /// How long the cluster has served since a leader heard the worker, and lived to log it. The log's marks are not
    /// believed. A heartbeat that came after `until` is too late to count.
    fn unheard_for(&self, session: SessionId, until: Duration) -> Duration {
        let mut leaders = self.heartbeats.range((session, Epoch(0))..=(session, Epoch(u64::MAX))).peekable();
        let opened_at = leaders.peek().expect("a leader has known it").1.known_at;
        let logged = leaders.flat_map(|(&(_, epoch), heartbeats)| {
            let last = self.service.iter().rfind(|served| served.epoch == epoch && served.appended_at <= until);
            heartbeats.heard_at.iter().filter(move |&&at| last.is_some_and(|last| at + REACTION <= last.appended_at))
        });
        let heard_at = logged.copied().fold(opened_at, Duration::max);
        let total_at = |at| self.service.iter().rfind(|it| it.appended_at <= at).map_or(Duration::ZERO, |it| it.total);
        total_at(Duration::MAX) - total_at(heard_at)
    }
}

impl Referee {
    pub(super) fn check_leases(&mut self, AppliedBatch { position, batch, applied, .. }: &AppliedBatch) {
        let (epoch, appended_at) = (position.epoch, self.retention.appended_at(*position));
        let ends_stall = batch.directives.contains(&Directive::RestartDeadlines);
        let previous_at = self.leases.note_service(epoch, appended_at, ends_stall);
        let served = self.leases.service.last().expect("it has just been noted").total;
        if batch.directives.iter().any(|directive| matches!(directive, Directive::ExpireWorker(_))) {
            self.leases.last_expiry = served;
        }
        let is_in_time = served <= self.leases.last_expiry + RETURN_WITHIN + LAPSE_SLACK;
        assert!(is_in_time || !self.log.model.awaits_a_silent_worker(), "a silent worker must be given up in the end");

        for effect in &applied.effects {
            match *effect {
                Effect::Lapse(session) => {
                    self.leases.lapsed.insert(session);
                    self.check_expiry(epoch, session, previous_at, appended_at)
                }
                Effect::Dismiss(session, Dismissal::Expired(_)) if !self.leases.lapsed.contains(&session) => {
                    self.check_expiry(epoch, session, previous_at, appended_at)
                }
                Effect::SessionMoved(session) => {
                    self.leases.lapsed.remove(&session);
                    self.log.model.claim_serial(session).into_iter().for_each(|it| self.leases.note_claim(session, it))
                }
                Effect::Dispatch(session, number) => {
                    let job = self.log.model.dispatch(session, number).job;
                    self.leases.holders.insert(KeyId::new(Kind::Job, &job), session);
                }
                _ => {}
            }
        }
        for (id, record) in &Vec::from_iter(applied.finished.records()) {
            let holder = self.leases.holders.remove(id);
            if let Status::Job(status) = &record.status
                && let JobState::Lost(job) = &status.state
                && job.spec.timeout.is_none()
                && !self.attempts.was_given_up(*id)
            {
                let worker = holder.and_then(|session| self.log.model.leaseholder(session));
                assert_eq!(worker, None, "{} must not be lost while its worker has its session", job.key);
            }
        }
    }

    /// The leader gave the worker up at some moment between two batches.
    fn check_expiry(&mut self, epoch: Epoch, session: SessionId, from: Duration, to: Duration) {
        let Some(&lease) = self.leases.leases.get(&session) else { return };
        let silence = self.leases.heartbeats[&(session, epoch)].longest_silence(from, to);
        if silence + REACTION <= lease {
            let unheard = self.leases.unheard_for(session, from);
            assert!(
                silence > lease / HEARTBEATS_PER_LEASE && unheard > 2 * lease,
                "a healthy worker must keep its session, and {session:?} was told {lease:?}, was silent for {silence:?} \
                 and unheard for {unheard:?} of service"
            );
            self.count("leases forfeited");
        }
        self.count("leases expired");
    }
}
