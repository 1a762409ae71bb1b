//! Which attempts count against a job's limit, judged from the log's commands and effects and not from the state's rows.

use std::collections::{BTreeMap, BTreeSet};

use gavel_core::{
    Index, JobState, KeyId, Kind, Name, Retries, Sequence, SessionId, Status, Token,
    state::{Command, Directive, Effect, Ending, State},
};

use super::{Referee, Sent, cost::commands, log::AppliedBatch};
use crate::work::Origin;

#[derive(Default)]
pub(super) struct AttemptReferee {
    /// Each job's attempts, by number.
    jobs: BTreeMap<KeyId, BTreeMap<u32, Attempt>>,
    /// Each session's attempts that have not ended.
    standing: BTreeMap<SessionId, BTreeMap<Sequence, (KeyId, u32)>>,
    /// Those that a transaction has tried to complete, which can hold an earlier ending back.
    pinned: BTreeSet<Token>,
    /// The sessions that have reported a result.
    proven: BTreeSet<SessionId>,
    /// The sessions of workers that poll over HTTP, and their dispatches by token.
    polling: BTreeMap<SessionId, Name>,
    taken: BTreeMap<Token, (SessionId, Sequence)>,
    /// The taken attempts that stood when some lease ran out. One that stays open for its worker ends much later.
    outlived_a_lease: BTreeSet<Token>,
    /// The attempts that have timeouts.
    timed: BTreeSet<Token>,
    /// The sessions that have lapsed and not been resumed, with how the attempts of each end.
    lapsed: BTreeMap<SessionId, End>,
    by_token: BTreeMap<Token, (KeyId, u32)>,
    /// The attempts that have stood again after their jobs were released, each with its latest place among all that have.
    reinstated: BTreeMap<(KeyId, u32), u64>,
    reinstatements: u64,
    /// The dispatches that are over, and whose handlers have yet to stop.
    stopping: BTreeSet<(SessionId, Sequence)>,
}

#[derive(Clone, Copy, Debug)]
struct Attempt {
    token: Token,
    worker: SessionId,
    began: Index,
    /// It began after a backup that has been restored.
    is_taken_back: bool,
    end: End,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum End {
    Other,
    /// It was not started, or it snoozed.
    Declined,
    HandedBack,
    Unknown,
    /// Its session ended while it was running, among so many.
    Lost(usize),
    /// It was lost alone, but for the handlers of attempts that were over and had yet to stop.
    LostBesideStrays,
    /// It was taken over HTTP, and its lease may have lapsed.
    Lapsed,
}

impl AttemptReferee {
    fn note_end(&mut self, (job, number): (KeyId, u32), end: End) {
        self.jobs.get_mut(&job).and_then(|attempts| attempts.get_mut(&number)).expect("it was dispatched").end = end;
    }

    fn loss(&self, session: SessionId) -> End {
        match self.standing.get(&session).map_or(0, BTreeMap::len) {
            1 if self.stopping.iter().any(|&(its, _)| its == session) => End::LostBesideStrays,
            among => End::Lost(among),
        }
    }

    /// For an attempt of a worker that polls, which has ended in a batch that has no report of it.
    fn end_of_take(&self, (job, number): (KeyId, u32), effect: &Effect) -> End {
        let Attempt { token, worker, .. } = self.jobs[&job][&number];
        let (is_pinned, has_expiry) = (self.pinned.contains(&token), self.outlived_a_lease.contains(&token));
        // Silence after a timeout counts as a loss, unless the attempt ran alone.
        let name = &self.polling[&worker];
        let mut own = self.polling.iter().filter(|(_, other)| *other == name);
        let has_company = own.any(|(session, _)| self.standing.get(session).is_some_and(|all| !all.is_empty()));
        let may_be_given_up = has_company && self.timed.contains(&token);
        match effect {
            // An offer has gone back. If a worker had started it all the same, the next start shows that.
            Effect::Settle(..) if !is_pinned => End::Declined,
            Effect::Revoke(..) if is_pinned || has_expiry || may_be_given_up => End::Lapsed,
            _ => End::Other,
        }
    }

    fn note_expiry(&mut self) {
        let taken = self.polling.keys().filter_map(|session| self.standing.get(session)).flat_map(BTreeMap::values);
        let tokens = taken.filter_map(|(job, number)| self.jobs[job].get(number)).map(|attempt| attempt.token);
        self.outlived_a_lease.extend(tokens);
    }

    /// A restored cluster cannot know how an attempt that was running in the backup ended, so it counts.
    pub(super) fn note_restore(&mut self, backup: &State) {
        for attempt in self.jobs.values_mut().flat_map(BTreeMap::values_mut) {
            attempt.is_taken_back |= attempt.began > backup.applied();
        }
        for job in Vec::from_iter(self.jobs.keys().copied()) {
            if let Some(Status::Job(status)) = backup.status(job)
                && status.state == JobState::Running
            {
                self.note_end((job, status.attempts), End::Other);
            }
        }
    }

    pub(super) fn is_polling(&self, session: SessionId) -> bool {
        self.polling.contains_key(&session)
    }

    pub(super) fn token(&self, job: KeyId, attempt: u32) -> Option<Token> {
        Some(self.jobs.get(&job)?.get(&attempt)?.token)
    }

    /// Whether the job's worker has said that it interrupted the latest attempt, or cannot tell what that did.
    pub(super) fn was_given_up(&self, job: KeyId) -> bool {
        let latest = self.jobs.get(&job).and_then(|attempts| attempts.values().next_back());
        latest.is_some_and(|attempt| matches!(attempt.end, End::HandedBack | End::Unknown | End::Lapsed))
    }

    /// How many of a job's attempts cannot have been free.
    fn least_charged(&self, job: KeyId, at_most_once: bool) -> usize {
        let attempts = self.jobs[&job].values();
        let first_worker = attempts.clone().next().map(|attempt| attempt.worker);
        let is_newcomer = |worker| Some(worker) > first_worker && !self.proven.contains(&worker);
        let may_be_free = |attempt: &Attempt| match attempt.end {
            End::Declined => true,
            End::HandedBack | End::Lapsed | End::LostBesideStrays | End::Lost(2..) => !at_most_once,
            End::Lost(_) => !at_most_once && is_newcomer(attempt.worker),
            End::Other | End::Unknown => false,
        };
        attempts.filter(|attempt| !may_be_free(attempt)).count()
    }

    /// How many may have been the job's own fault. A timeout can come between a session's end and its attempts'.
    fn most_charged(&self, job: KeyId, has_timeout: bool) -> usize {
        let mut losses = 0;
        let is_free = |attempt: &&Attempt| match attempt.end {
            End::Declined | End::HandedBack => true,
            End::Lapsed | End::LostBesideStrays => {
                losses += 1;
                false
            }
            End::Lost(among) => {
                losses += 1;
                among > 1 && losses <= 2 && !has_timeout && !self.pinned.contains(&attempt.token)
            }
            End::Other | End::Unknown => false,
        };
        self.jobs[&job].len() - self.jobs[&job].values().filter(is_free).count()
    }
}

impl Referee {
    pub(super) fn check_attempts(&mut self, AppliedBatch { batch, applied, .. }: &AppliedBatch) {
        let (mut reported, mut by_token) = (BTreeMap::new(), BTreeMap::new());
        for command in commands(batch) {
            match command {
                Command::WorkerReport(session, report) => {
                    reported.extend(report.endings.into_iter().map(|(number, ending)| ((session, number), ending)));
                }
                Command::ReportAttempt(report) => {
                    if let Some(ending) = report.ending {
                        by_token.entry(report.token).or_insert(ending);
                    }
                }
                Command::Begin(transaction, _) | Command::BeginFor(transaction, ..) => {
                    self.attempts.pinned.extend(transaction.spec.completes.map(|completion| completion.token));
                }
                _ => {}
            }
        }

        if batch.directives.iter().any(|directive| matches!(directive, Directive::ExpireWorker(_))) {
            self.attempts.note_expiry();
        }

        for effect in &applied.effects {
            match *effect {
                Effect::Lapse(session) => _ = self.attempts.lapsed.insert(session, self.attempts.loss(session)),
                Effect::SessionMoved(session) => _ = self.attempts.lapsed.remove(&session),
                // What is reported of an attempt that is over shows nothing about its job or its worker.
                Effect::Stop(session, number) if !self.stands(session, number) => {
                    self.attempts.standing.entry(session).or_default().remove(&number);
                    self.attempts.stopping.insert((session, number));
                }
                Effect::Settle(session, number) | Effect::Revoke(session, number)
                    if self.attempts.stopping.remove(&(session, number)) => {}
                Effect::Reinstate(session, number, token) => self.check_reinstatement(session, number, token),
                Effect::Dispatch(session, number) => self.check_dispatch(session, number),
                Effect::Settle(session, number) | Effect::Revoke(session, number) => {
                    let attempt = self.attempts.standing.get_mut(&session).and_then(|all| all.remove(&number));
                    let of_take = || {
                        self.attempts
                            .taken
                            .iter()
                            .find(|(_, it)| **it == (session, number))
                            .and_then(|(token, _)| by_token.get(token))
                    };
                    let end = match reported
                        .get(&(session, number))
                        .or_else(of_take)
                        .filter(|_| matches!(effect, Effect::Settle(..)))
                    {
                        Some(Ending::NotStarted(_) | Ending::Snoozed(_)) => End::Declined,
                        Some(Ending::HandedBack(_)) => End::HandedBack,
                        Some(Ending::Unknown(_)) => End::Unknown,
                        Some(Ending::Succeeded(_)) => {
                            self.attempts.proven.insert(session);
                            continue;
                        }
                        None if attempt.is_some()
                            && matches!(effect, Effect::Revoke(..))
                            && self.attempts.lapsed.contains_key(&session) =>
                        {
                            self.attempts.lapsed[&session]
                        }
                        None if self.attempts.polling.contains_key(&session) => {
                            self.attempts.end_of_take(attempt.expect("a poller outlasts its attempts"), effect)
                        }
                        _ => continue,
                    };
                    self.attempts.note_end(attempt.expect("only a standing attempt is settled"), end);
                    self.count("attempts with unusual endings");
                }
                Effect::Dismiss(session, _) => {
                    let end = self.attempts.lapsed.remove(&session).unwrap_or(self.attempts.loss(session));
                    let lost = self.attempts.standing.remove(&session).unwrap_or_default();
                    lost.values().for_each(|&attempt| self.attempts.note_end(attempt, end));
                }
                _ => {}
            }
        }

        for (id, record) in &Vec::from_iter(applied.finished.records()) {
            if let Status::Job(status) = &record.status
                && let JobState::Failed(job) = &status.state
            {
                assert_eq!(record.expires, None, "{} has failed, and must be kept", job.key);
                let limit = if let Retries::UpTo { attempts, .. } = job.spec.retries { attempts as usize } else { 1 };
                let charged = self.attempts.most_charged(*id, job.spec.timeout.is_some());
                assert!(charged >= limit, "{} must not fail for what was not its fault", job.key);
            }
        }
    }

    fn stands(&self, session: SessionId, number: Sequence) -> bool {
        let model = &self.log.model;
        model.worker_name(session).is_some() && model.standing_dispatches(session, number).1.next() == Some(number)
    }

    /// For [`Sent::reinstatements_past`].
    pub(super) fn reinstatements_past(&self, job: KeyId) -> u64 {
        let is_waiting = matches!(self.log.model.status(job), Some(Status::Job(it)) if it.state == JobState::Waiting);
        if is_waiting { self.attempts.reinstatements } else { 0 }
    }

    /// Whether a job that was seen waiting may have been running that same attempt at some time since the request.
    pub(super) fn may_have_run_again(&self, sent: &Sent, attempt: u32) -> bool {
        self.attempts.reinstated.get(&(sent.order.key_id(), attempt)).is_some_and(|&nth| nth > sent.reinstatements_past)
    }

    fn check_reinstatement(&mut self, session: SessionId, number: Sequence, token: Token) {
        let (job, attempt) = self.attempts.by_token[&token];
        let latest = self.attempts.jobs[&job].keys().next_back();
        assert_eq!(latest, Some(&attempt), "an attempt must not stand again once a later one has begun");
        self.attempts.note_end((job, attempt), End::Other);
        self.attempts.standing.entry(session).or_default().insert(number, (job, attempt));
        if let Some(taken) = self.attempts.taken.get_mut(&token) {
            let name = self.attempts.polling[&taken.0].clone();
            *taken = (session, number);
            self.attempts.polling.insert(session, name);
        }
        self.attempts.reinstatements += 1;
        self.attempts.reinstated.insert((job, attempt), self.attempts.reinstatements);
        self.count("attempts reinstated");
    }

    fn check_dispatch(&mut self, session: SessionId, number: Sequence) {
        let dispatch = self.log.model.dispatch(session, number);
        let (key, job) = (&dispatch.job, KeyId::new(Kind::Job, &dispatch.job));
        self.attempts.standing.entry(session).or_default().insert(number, (job, dispatch.attempt));
        if let Some(name) = self.log.model.worker_name(session).filter(|name| name.starts_with("http-")) {
            self.attempts.polling.insert(session, name.clone());
            self.attempts.taken.insert(dispatch.token, (session, number));
        }
        self.attempts.timed.extend(dispatch.timeout.map(|_| dispatch.token));
        self.attempts.by_token.insert(dispatch.token, (job, dispatch.attempt));
        let attempts = self.attempts.jobs.entry(job).or_default();
        attempts.retain(|&earlier, attempt| earlier < dispatch.attempt && !attempt.is_taken_back);
        let began = self.log.model.applied();
        attempts.insert(
            dispatch.attempt,
            Attempt { token: dispatch.token, worker: session, began, is_taken_back: false, end: End::Other },
        );

        let spec = self.keys.by_origin[&Origin::of(&dispatch.payload)].job();
        let limit = if spec.at_most_once { 1 } else { spec.max_attempts.unwrap_or(10) as usize };
        assert!(
            self.attempts.least_charged(job, spec.at_most_once) <= limit,
            "{key} must run no more: {:?}",
            self.attempts.jobs[&job]
        );
    }
}
