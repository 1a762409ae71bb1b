//! Checks every promise as the run goes, and panics with the first that is broken.

mod attempts;
mod bulk;
mod cancellations;
mod closing;
mod controls;
mod cost;
mod interventions;
mod keys;
mod leases;
mod log;
mod overlaps;
mod quarantines;
mod relay;
mod reopening;
mod restores;
mod retention;
mod schedules;
mod shelf;
mod takes;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gavel_core::{
    Epoch, KeyId, Kind, Milestone, SessionId, Settings,
    consensus::Entry,
    state::{Batch, COUNTED_OF_AN_OUTAGE, Directive, State},
};
use gavel_proto::{AbortCause, Code, Dispatch, JobState, Problem, SessionOpened, Transaction, reply::Body};
use gavel_sdk::Bytes;

pub(crate) use cost::SINGLE_STEP_ENTRIES;
pub(crate) use keys::Sent;
pub(crate) use relay::RelayReferee;

use crate::{
    profile::Profile,
    work::{Order, Origin},
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Deed {
    Prepare,
    Commit,
    Abort,
}

impl From<u8> for Deed {
    fn from(byte: u8) -> Self {
        [Self::Prepare, Self::Commit, Self::Abort][usize::from(byte)]
    }
}

/// Something that a shard has done.
pub(crate) struct Act {
    pub(crate) deed: Deed,
    pub(crate) payload: Bytes,
    /// That of the message that it acted on.
    pub(crate) epoch: u64,
}

pub(crate) struct Referee {
    pub(crate) log: log::LogReferee,
    pub(crate) keys: keys::KeyReferee,
    pub(crate) leases: leases::LeaseReferee,
    pub(crate) overlaps: overlaps::OverlapReferee,
    pub(crate) restores: restores::RestoreReferee,
    pub(crate) retention: retention::RetentionReferee,
    pub(crate) takes: takes::TakeReferee,
    attempts: attempts::AttemptReferee,
    /// The payloads of the parts that shards have committed.
    committed_parts: BTreeSet<Bytes>,
    bulk: bulk::BulkReferee,
    cancellations: cancellations::CancellationReferee,
    controls: controls::ControlReferee,
    cost: cost::CostReferee,
    reopening: reopening::ReopeningReferee,
    quarantines: quarantines::QuarantineReferee,
    schedules: schedules::ScheduleReferee,
    interventions: interventions::InterventionReferee,
    /// How often each notable thing happened, which shows that the run tested something.
    pub(crate) counts: BTreeMap<&'static str, u64>,
    /// When the latest request that put a new key on record was sent.
    pub(crate) last_new_work: Duration,
}

impl Referee {
    pub(crate) fn new(profile: &Profile) -> Self {
        Self {
            log: log::LogReferee::new(profile.founders),
            keys: keys::KeyReferee::default(),
            leases: Default::default(),
            overlaps: Default::default(),
            restores: Default::default(),
            retention: Default::default(),
            takes: Default::default(),
            attempts: Default::default(),
            committed_parts: BTreeSet::new(),
            bulk: Default::default(),
            cancellations: Default::default(),
            controls: Default::default(),
            cost: Default::default(),
            reopening: Default::default(),
            quarantines: Default::default(),
            schedules: Default::default(),
            interventions: Default::default(),
            counts: BTreeMap::new(),
            last_new_work: Duration::ZERO,
        }
    }

    pub(crate) fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }

    pub(crate) fn open_transactions(&self) -> Vec<KeyId> {
        let ids = self.keys.stories.keys().map(|key| KeyId::new(Kind::Transaction, key));
        ids.filter(|&id| self.log.model.open(id).is_some()).collect()
    }

    /// A replica is starting with these.
    pub(crate) fn note_settings(&mut self, machine: usize, settings: &Settings) {
        self.cost.note_settings(machine, settings);
        self.retention.note_settings(settings);
    }

    /// A replica has taken a step as the leader.
    pub(crate) fn note_leader(&mut self, machine: usize, epoch: Epoch, state: &State, now: Duration) {
        self.cost.note_leader(machine, epoch);
        self.leases.note_open_sessions(epoch, state, now);
    }

    pub(crate) fn note_applied(&mut self, logged: &Entry, now: Duration) {
        let entry = &gavel_core::compression::expand(logged.clone());
        if entry.data.len() != logged.data.len() && entry.position.index > self.log.model.applied() {
            assert!(
                self.log.model.rules().entries_may_be_compressed(),
                "an older release must be able to read the log"
            );
            self.count("entries compressed");
        }
        self.note_restart_of_votes(entry, now);
        let Some(applied) = self.log.note_applied(entry) else { return };
        applied.applied.finished.pages().iter().for_each(|_| self.count("pages shelved"));
        self.check_cost(&applied);
        self.check_attempts(&applied);
        self.check_takes(&applied, now);
        self.check_controls(&applied);
        self.check_leases(&applied);
        self.note_healthy_attempts(&applied);
        self.check_retention(&applied, now);
        self.check_reopening(&applied, now);
        self.check_schedules(&applied);
        self.check_interventions(&applied);
        self.check_bulk_changes(&applied);
        self.cancellations.note_batch(&applied, &self.log.model);
        self.restores.note_batch(&applied, &self.log.model);
        self.quarantines.check(&applied, &self.log.model);
        self.log.model.audit_starts(&applied.applied.effects);
        // A wrong index, or a job that has been forgotten, stays so for many entries.
        if entry.position.index.0.is_multiple_of(16) {
            self.log.model.audit(|number| self.log.shelf.page(number));
        }
    }

    /// A new epoch is taken for a restart here, whether or not its leader goes on to order one.
    fn note_restart_of_votes(&mut self, entry: &Entry, now: Duration) {
        if entry.position.index <= self.log.model.applied() {
            return;
        }
        let (at, outage) = if entry.position.epoch > self.log.model.epoch() {
            (now, Duration::ZERO)
        } else if let Ok(batch) = Batch::decode(&entry.data)
            && batch.directives.contains(&Directive::RestartDeadlines)
        {
            let gap = batch.time.since(self.log.model.time());
            (self.retention.appended_at(entry.position), gap.saturating_sub(COUNTED_OF_AN_OUTAGE))
        } else {
            return;
        };
        for id in self.open_transactions() {
            if self.log.model.open(id).is_some_and(|open| open.milestone == Milestone::Saved) {
                self.log.timeouts_from.entry(id).and_modify(|from| *from = at.min(*from + outage)).or_insert(at);
            }
        }
    }

    /// A gateway has answered a call by itself.
    pub(crate) fn note_gateway_refusal(&mut self, problem: &Problem) {
        self.count(match problem.code() {
            Code::OutcomeUnknown => "calls left in doubt by gateways",
            Code::Overloaded => "calls shed by gateways",
            _ => "calls refused by gateways",
        });
    }

    pub(crate) fn note_worker_session(&mut self, opened: &SessionOpened) {
        self.leases.note_lease(SessionId(opened.session), Duration::from_millis(opened.lease_ms));
    }

    pub(crate) fn note_sent(&mut self, order: Order, now: Duration) -> Sent {
        let was_saved = self.log.has(order.key_id());
        let completes_attempt = self.completes_current_attempt(&order);
        let reinstatements_past = self.reinstatements_past(order.key_id());
        Sent { completes_attempt, reinstatements_past, ..self.keys.note_sent(order, was_saved, now) }
    }

    pub(crate) fn note_answer(&mut self, sent: &Sent, answer: &Body, now: Duration) {
        let key = sent.order.key();
        if matches!(sent.order, Order::Cancel(_)) {
            self.check_cancellation(key, answer);
        }
        self.count_answer_after_slow_clock(sent, now);
        let (progress, duplicate) = match answer {
            Body::Problem(problem) => return self.note_problem(sent, problem, now),
            Body::Transaction(transaction) => (self.keys.note_transaction(transaction), transaction.duplicate),
            Body::Job(job) => (self.keys.note_job(job), job.duplicate),
            other => panic!("a request was answered with {other:?}"),
        };
        // A job whose attempt is reinstated goes from waiting back to running that same attempt.
        let may_step_back = matches!(answer, Body::Job(job) if job.state() == JobState::Running
            && self.may_have_run_again(sent, job.attempts));
        let reached = progress + u64::from(may_step_back);
        assert!(reached >= sent.progress, "an answer must reflect all that came before its request: {answer:?}");
        let story = self.keys.story(key);
        story.progress = story.progress.max(progress);
        if let Some(origin) = sent.order.origin() {
            self.keys.note_effect(key, &origin);
            assert!(duplicate || sent.progress == 0, "{key} must be taken as new only once");
            self.count(if duplicate { "duplicates recognised" } else { "new keys acknowledged" });
            if !duplicate {
                self.count_new_key(sent, now);
                self.last_new_work = self.last_new_work.max(sent.at);
            }
        }
        if let Body::Transaction(transaction) = answer
            && transaction.abort_cause() == AbortCause::TimedOut
        {
            self.check_timeout(transaction, now);
        }
    }

    /// Shards get their full time to vote, and get it afresh after the first election or stall. Later ones do not count.
    fn check_timeout(&mut self, Transaction { key, .. }: &Transaction, now: Duration) {
        self.count("votes timed out");
        let Some(origin) = &self.keys.stories[key].winner else { return };
        let submission = &self.keys.by_origin[origin];
        let timeout = submission.transaction().and_then(|spec| spec.vote_timeout_ms).map(Duration::from_millis);
        let restarted = self.log.timeouts_from.get(&KeyId::new(Kind::Transaction, key));
        let since = submission.first_sent.max(restarted.copied().unwrap_or_default());
        assert!(timeout.is_some_and(|timeout| now >= since + timeout), "{key} must not time out early");
    }

    fn note_problem(&mut self, sent: &Sent, problem: &Problem, now: Duration) {
        let key = sent.order.key();
        match problem.code() {
            Code::OutcomeUnknown => return self.count("outcomes unknown"),
            Code::NotFound => {
                assert_eq!(sent.progress, 0, "a read must find {key}, which was saved before it began");
                self.check_not_found(key);
            }
            Code::Conflict => {
                let may_conflict = sent.order.may_conflict() || self.may_be_dated_ahead(sent);
                assert!(may_conflict, "nothing holds {key}, and it is not dated ahead, so it must be taken");
                self.count("refusals");
            }
            Code::KeyExpired => self.check_key_expired(sent, now),
            Code::KeyReused => self.count("keys reused"),
            _ => self.count("refusals"),
        }
        if let Some(origin) = sent.order.origin() {
            self.keys.note_refused(&origin, problem.code(), self.log.has(sent.order.key_id()));
        }
    }

    pub(crate) fn note_act(&mut self, act: &Act) {
        let origin = Origin::of(&act.payload);
        if act.deed == Deed::Commit {
            self.committed_parts.insert(act.payload.clone());
        }
        if self.restores.is_lost_epoch(act.epoch) {
            return self.note_act_for_lost_cluster(&origin);
        }
        let is_lost = self.keys.by_origin[&origin].is_lost;
        if is_lost || self.restores.was_in_doubt(&origin.key) {
            self.restores.check_act_on_doubt(&origin, act.deed);
        }
        if is_lost {
            return self.count("parts from after a backup settled");
        }
        self.keys.note_effect(&origin.key, &origin);
        if act.deed != Deed::Prepare {
            self.keys.note_decision(&origin.key, act.deed == Deed::Commit);
        }
    }

    /// An attempt that its worker declines, by not starting it or by snoozing, has no effect.
    pub(crate) fn note_start(&mut self, dispatch: &Dispatch, is_declined: bool, epoch: u64, now: Duration) {
        let Dispatch { job_key: key, attempt, token, .. } = dispatch;
        let origin = Origin::of(&dispatch.payload);
        assert!(self.keys.tokens.insert(*token), "an attempt must be started once, and {key}'s {attempt} was not");
        let mut parts = self.keys.by_origin[&origin].transaction().into_iter().flat_map(|spec| &spec.parts);
        let has_its_rows = parts.all(|part| self.committed_parts.contains(&part.payload));
        assert!(has_its_rows, "{key} must not start before every shard has applied its transaction");
        let is_excused = self.reopening.is_excused(key);
        if self.keys.by_origin[&origin].job().at_most_once && !is_excused && !is_declined {
            self.restores.check_first_start(&origin);
        }
        if self.restores.is_lost_epoch(epoch) {
            return;
        }
        self.check_start_of_held_job(key);
        self.keys.note_effect(key, &origin);
        if origin.key != *key {
            self.keys.note_decision(&origin.key, true);
        }
        let submission = &self.keys.by_origin[&origin];
        let job = submission.job();
        assert!(
            is_excused || now >= submission.first_sent + Duration::from_millis(job.delay_ms),
            "{key} must wait out its delay"
        );

        let story = self.keys.story(key);
        story.progress = story.progress.max(2 * u64::from(*attempt));
        assert!(story.attempts.insert(*attempt, *token).is_none(), "{key} must have one attempt {attempt}");
        assert!(story.attempts.values().is_sorted(), "{key}'s fencing tokens must grow");
        self.count(if *attempt == 1 { "jobs started" } else { "jobs retried" });
    }
}
