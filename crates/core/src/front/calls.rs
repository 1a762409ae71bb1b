//! Clients' requests, from arrival to answer.
//!
//! A submission is looked up on disk and, if new, sent through the log. A read sends a barrier through the log, which
//! makes it linearizable, and so does a retry of work that is still open. Either way the call then watches its key
//! in the state, or finds it on disk, until it has got as far as the client asked.

use std::{collections::BTreeSet, time::Duration};

use super::{
    Action, Address, Call, Front, Reply, Waiter,
    admission::{self, overloaded},
    lobby::Lobby,
};
use crate::{
    ClientKeyedMap, Code, Fingerprint, Found, HashMap, HashSet, Index, KeyId, LookUp, Milestone, Record, Refusal,
    Status, Ticket,
    state::{KeyCheck, Outgoing, State, Verdict},
};

/// New work is refused while this much is on its way to the log, which leaves room for finishing old work.
const NEW_WORK_BYTES: usize = 32 << 20;
const COMMAND_BYTES: usize = 100;

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    InLobby,
    /// The disk is being asked whether the key had finished by this entry.
    Checking(Index),
    InLog,
    /// The key was not open at this entry, so the disk has the answer, if the key had finished by then.
    Fetching(Index),
    Watching,
}

struct Pending {
    from: Address,
    call: Call,
    /// Roughly what it will take in the log.
    bytes: usize,
    stage: Stage,
    /// This call put the key on record.
    took_effect: bool,
    stage_since: Duration,
    answer_by: Duration,
}

#[derive(Default)]
pub(super) struct Calls {
    pending: HashMap<Ticket, Pending>,
    watchers: ClientKeyedMap<KeyId, BTreeSet<Ticket>>,
    last_ticket: Ticket,
    pub(super) look_ups: Vec<LookUp>,
    /// The submissions that are waiting for the disk.
    checking_bytes: usize,
    pub(super) lobby: Lobby,
    lobby_bytes: usize,
}

impl Calls {
    pub(super) fn len(&self) -> usize {
        self.pending.len()
    }

    /// When the look-up that has waited longest began.
    pub(super) fn oldest_look_up(&self) -> Option<Duration> {
        let waiting =
            self.pending.values().filter(|call| matches!(call.stage, Stage::Checking(_) | Stage::Fetching(_)));
        waiting.map(|call| call.stage_since).min()
    }

    fn set_stage(&mut self, ticket: Ticket, stage: Stage, now: Duration) -> &mut Pending {
        let pending = self.pending.get_mut(&ticket).expect("the call is pending");
        match pending.stage {
            Stage::InLobby => self.lobby_bytes -= pending.bytes,
            Stage::Checking(_) => self.checking_bytes -= pending.bytes,
            _ => {}
        }
        match stage {
            Stage::InLobby => self.lobby_bytes += pending.bytes,
            Stage::Checking(_) => self.checking_bytes += pending.bytes,
            _ => {}
        }
        (pending.stage, pending.stage_since) = (stage, now);
        pending
    }

    fn remove(&mut self, ticket: Ticket) -> Pending {
        self.set_stage(ticket, Stage::InLog, Duration::ZERO);
        self.pending.remove(&ticket).expect("the call is pending")
    }

    fn stop_watching(&mut self, ticket: Ticket) {
        let id = self.pending[&ticket].call.id;
        let watchers = self.watchers.get_mut(&id).expect("a watching call is listed");
        watchers.remove(&ticket);
        if watchers.is_empty() {
            self.watchers.remove(&id);
        }
    }
}

fn payload_bytes(action: &Action) -> usize {
    match action {
        Action::Read | Action::Cancel => 0,
        Action::Enqueue(job) => job.spec.payload.len(),
        Action::Begin(transaction) => {
            let jobs = transaction.spec.jobs.iter().map(|job| job.spec.payload.len());
            transaction.spec.parts.iter().map(|part| part.payload.len()).chain(jobs).sum()
        }
    }
}

impl Front {
    pub(super) fn take_call(&mut self, from: Address, call: Call, state: &State) {
        if self.calls.len() >= self.settings.max_calls {
            return self.streams.send(from, Reply::Refused(overloaded("this replica has too many requests in hand")));
        }
        let ticket = self.calls.last_ticket.next();
        self.calls.last_ticket = ticket;
        self.streams.add_call(from.stream);
        let answer_by = self.now.saturating_add(call.wait);
        let bytes = COMMAND_BYTES + payload_bytes(&call.action);
        let pending =
            Pending { from, call, bytes, stage: Stage::InLog, took_effect: false, stage_since: self.now, answer_by };
        self.calls.pending.insert(ticket, pending);
        self.start(ticket, state);
    }

    fn start(&mut self, ticket: Ticket, state: &State) {
        let Call { id, action, .. } = &self.calls.pending[&ticket].call;
        let bytes = self.outbox.bytes() + self.calls.checking_bytes + self.calls.lobby_bytes;
        let is_behind = self.outbox.is_congested() || self.calls.lobby.is_full();
        match action {
            Action::Cancel => self.forward(ticket, &Outgoing::Cancel(*id)),
            Action::Read => self.forward(ticket, &Outgoing::Barrier),
            _ if state.open(*id).is_some() => self.forward(ticket, &Outgoing::Barrier),
            _ if bytes > NEW_WORK_BYTES || (is_behind && self.strain.is_zero()) => self.turn_away(ticket),
            Action::Begin(_) | Action::Enqueue(_) => {
                self.calls.set_stage(ticket, Stage::InLobby, self.now);
                self.calls.lobby.enter(ticket, self.now);
            }
        }
    }

    fn turn_away(&mut self, ticket: Ticket) {
        self.answer(ticket, Reply::Refused(overloaded("work is arriving faster than it can be saved")));
    }

    /// Starts looking up the submissions that there is room for.
    pub(super) fn admit_calls(&mut self, state: &State) {
        while let Some(ticket) = self.calls.lobby.evict(self.now) {
            self.turn_away(ticket);
        }
        while let Some(ticket) = self.calls.lobby.admit(self.outbox.bytes() + self.calls.checking_bytes, self.now) {
            let Call { id, action, .. } =
                &self.calls.set_stage(ticket, Stage::Checking(state.applied()), self.now).call;
            let jobs = if let Action::Begin(transaction) = action { &transaction.spec.jobs[..] } else { &[] };
            let look_up = LookUp { ticket, key: *id, job_keys: jobs.iter().map(|job| job.id).collect() };
            self.calls.look_ups.push(look_up);
        }
    }

    fn forward(&mut self, ticket: Ticket, command: &Outgoing) {
        self.calls.set_stage(ticket, Stage::InLog, self.now);
        self.outbox.push(command, Waiter::Call(ticket));
    }

    pub(crate) fn take_found(&mut self, Found { ticket, record, taken_job }: Found, state: &State) {
        let Some(Pending { call, stage, .. }) = self.calls.pending.get(&ticket) else { return };
        // A job that was submitted after a cancellation may have finished by now, and its end is no answer to that.
        let is_too_late = |record: &Record| matches!(*stage, Stage::Fetching(at) if record.finished_at > at);
        if let Some(record) = record.filter(|record| !record.has_expired(state.horizon()) && !is_too_late(record)) {
            return self.answer_with(ticket, record.fingerprint, record.status);
        }
        let Stage::Checking(through) = *stage else {
            let refusal = if state.is_beyond_recall(call.id) {
                Refusal::key_expired(&call.key)
            } else {
                Refusal::new(Code::NotFound, format!("nothing has been saved under key {:?} so far", call.key))
            };
            return self.answer(ticket, Reply::Refused(refusal));
        };
        let check = KeyCheck { through, taken_job };
        let command = match (&call.action, admission::check(&call.action, state, &self.settings)) {
            (_, Err(refusal)) => return self.answer(ticket, Reply::Refused(refusal)),
            (Action::Begin(transaction), _) => match &call.on_behalf_of {
                None => Outgoing::Begin(transaction, check),
                Some(workers) => Outgoing::BeginFor(transaction, check, workers.clone()),
            },
            (Action::Enqueue(job), _) => Outgoing::Enqueue(job, check),
            (Action::Read | Action::Cancel, _) => unreachable!("only submissions are checked"),
        };
        self.outbox.push(&command, Waiter::Call(ticket));
        self.calls.set_stage(ticket, Stage::InLog, self.now);
    }

    pub(super) fn take_call_verdict(&mut self, ticket: Ticket, verdict: Verdict, state: &State) {
        let Some(pending) = self.calls.pending.get_mut(&ticket) else { return };
        match verdict {
            Verdict::Refused(refusal) => return self.answer(ticket, Reply::Refused(refusal)),
            Verdict::CheckAgain => return self.start(ticket, state),
            Verdict::NotOpen => return self.fetch_record(ticket, state),
            verdict => pending.took_effect = verdict == Verdict::Accepted,
        }
        let Call { id, action, until, .. } = &pending.call;
        let id = *id;
        match state.open(id) {
            Some(open)
                if open.milestone >= *until || action.fingerprint().is_some_and(|own| own != open.fingerprint) =>
            {
                self.answer_from_state(ticket, state);
            }
            Some(_) => {
                self.calls.set_stage(ticket, Stage::Watching, self.now);
                self.calls.watchers.entry(id).or_default().insert(ticket);
            }
            None => self.fetch_record(ticket, state),
        }
    }

    fn fetch_record(&mut self, ticket: Ticket, state: &State) {
        let key = self.calls.set_stage(ticket, Stage::Fetching(state.applied()), self.now).call.id;
        self.calls.look_ups.push(LookUp { ticket, key, job_keys: Vec::new() });
    }

    pub(super) fn note_underway(&mut self, id: KeyId, state: &State) {
        // If the same entry has finished it too, its record will answer.
        let Some(watchers) = self.calls.watchers.get(&id).filter(|_| state.open(id).is_some()) else { return };
        let satisfied = |ticket: &Ticket| self.calls.pending[ticket].call.until <= Milestone::Underway;
        for ticket in watchers.iter().copied().filter(satisfied).collect::<Vec<_>>() {
            self.calls.stop_watching(ticket);
            self.answer_from_state(ticket, state);
        }
    }

    pub(super) fn note_finished(&mut self, id: KeyId, record: &Record) {
        for ticket in self.calls.watchers.remove(&id).unwrap_or_default() {
            self.answer_with(ticket, record.fingerprint, record.status.clone());
        }
    }

    /// Ends the waits that have run out, or that nobody is left to hear the end of.
    pub(super) fn end_overdue_waits(&mut self, state: &State) {
        let is_over = |call: &Pending| self.now >= call.answer_by || !self.streams.is_open(call.from.stream);
        let over = self.calls.pending.iter().filter(|(_, call)| call.stage == Stage::Watching && is_over(call));
        for ticket in over.map(|(&ticket, _)| ticket).collect::<Vec<_>>() {
            self.calls.stop_watching(ticket);
            self.answer_from_state(ticket, state);
        }
    }

    /// Answers every call, because this front can no longer see them through.
    pub(super) fn abandon_calls(&mut self, why: &Refusal, in_doubt: &HashSet<Ticket>, state: &State) {
        self.calls.watchers.clear();
        self.calls.look_ups.clear();
        self.calls.lobby = Lobby::default();
        for ticket in self.calls.pending.keys().copied().collect::<Vec<_>>() {
            let Pending { from, call, stage, .. } = &self.calls.pending[&ticket];
            // A lasting stream's client will wait on elsewhere. Any other is better served by the state so far.
            if *stage == Stage::Watching && !self.streams.is_lasting(from.stream) {
                self.answer_from_state(ticket, state);
            } else if !matches!(call.action, Action::Read)
                && (in_doubt.contains(&ticket) || matches!(stage, Stage::Watching | Stage::Fetching(_)))
            {
                let detail = format!("the request may yet take effect; try again with the same key ({})", why.detail);
                self.answer(ticket, Reply::Refused(Refusal::new(Code::OutcomeUnknown, detail)));
            } else {
                self.answer(ticket, Reply::Refused(why.clone()));
            }
        }
    }

    fn answer_from_state(&mut self, ticket: Ticket, state: &State) {
        let Call { id, ref action, .. } = self.calls.pending[&ticket].call;
        // Callers take any success for the end of the job, so a cancellation has no "state so far".
        if matches!(action, Action::Cancel) {
            let detail = "the cancellation is saved, but a transaction that would complete the job is not decided \
                          yet, and the job succeeds if that commits; cancel again to learn which";
            return self.answer(ticket, Reply::Refused(Refusal::new(Code::OutcomeUnknown, detail)));
        }
        let (open, status) = state.open(id).zip(state.status(id)).expect("a watched key is open");
        self.answer_with(ticket, open.fingerprint, status);
    }

    fn answer_with(&mut self, ticket: Ticket, on_record: Fingerprint, status: Status) {
        let Pending { from, call, took_effect, .. } = self.calls.remove(ticket);
        let reply = match call.action.fingerprint() {
            Some(own) if own != on_record => Reply::Refused(Refusal::key_reused("key", &call.key)),
            own => Reply::Status { key: call.key, status, duplicate: own.is_some() && !took_effect },
        };
        self.streams.end_call(from, reply);
    }

    fn answer(&mut self, ticket: Ticket, reply: Reply) {
        let from = self.calls.remove(ticket).from;
        self.streams.end_call(from, reply);
    }
}
