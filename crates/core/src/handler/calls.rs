//! Clients' requests, from arrival to answer.
//!
//! A submission is looked up on disk and, if new, sent through the log. A read sends a barrier through the log, which
//! makes it linearizable, and so does a retry of work that is still open. Either way the call then watches its key
//! in the state, or finds it on disk, until it has got as far as the client asked.

mod imported;

use std::{collections::BTreeSet, time::Duration};

use imported::ImportedJob;

use super::{Action, Address, Call, Handler, Reply, Waiter};
use crate::{
    CallerId, ClientKeyedMap, Code, Fingerprint, Found, HashMap, HashSet, Index, KeyId, Kind, LookUp, Milestone,
    Record, Refusal, Status, Ticket,
    state::{KeyCheck, Outgoing, State, Verdict},
};

/// Calls are refused while this much beyond the window is unsaved, as when a gateway ignores it, or callers hang up.
const OVERDRAFT_BYTES: usize = 32 << 20;
/// How large the calls that only wait may be together. Their gateways keep them, to send again, in twice this room.
const WATCHING_BYTES: usize = 128 << 20;
/// How many reads may be with the key store. Each may fetch a megabyte, and submissions' look-ups queue behind them.
const READS_FETCHING: usize = 512;
/// What a call is taken to cost besides its payloads.
const OVERHEAD_BYTES: usize = 256;

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// The disk is being asked whether the key was stored in another letter case.
    Resolving {
        otherwise: KeyId,
    },
    /// The disk is being asked whether the key had finished by this entry.
    Checking(Index),
    InLog,
    /// The key was not open at this entry, so the disk has the answer, if the key had finished by then.
    Fetching(Index),
    Watching,
}

/// Why a call is being answered with the state of its key.
#[derive(Clone, Copy, PartialEq)]
enum Wait {
    /// The key has got as far as was asked, or the time has run out.
    Over,
    Interrupted,
}

struct Pending {
    from: Address,
    caller: CallerId,
    call: Call,
    /// That of the body, if it is a submission. The body itself is dropped once it is saved.
    fingerprint: Option<Fingerprint>,
    bytes: usize,
    stage: Stage,
    /// This call put the key on record.
    took_effect: bool,
    answer_by: Duration,
    /// The call's id is not its key's own, but one from format 4, which new work must never get.
    is_imported: bool,
    imported_job: Option<ImportedJob>,
}

#[derive(Default)]
pub(super) struct Calls {
    pending: HashMap<Ticket, Pending>,
    /// The calls that are watching: by their keys, by when their waits run out, and by age.
    watchers: ClientKeyedMap<KeyId, BTreeSet<Ticket>>,
    deadlines: BTreeSet<(Duration, Ticket)>,
    oldest_watchers: BTreeSet<Ticket>,
    watching_bytes: usize,
    last_ticket: Ticket,
    /// The last entry whose finished keys have been handed over.
    pub(super) applied: Index,
    unsent_look_ups: Vec<LookUp>,
    unanswered_look_ups: usize,
    /// The reads whose look-ups have been issued, whether or not their callers still wait, and those that await a turn.
    fetching_reads: HashSet<Ticket>,
    queued_reads: BTreeSet<Ticket>,
    /// When the key store last answered a look-up, or last had none to answer.
    key_store_heard_at: Duration,
}

impl Calls {
    pub(super) fn len(&self) -> usize {
        self.pending.len()
    }

    pub(super) fn take_look_ups(&mut self, now: Duration) -> Option<Vec<LookUp>> {
        if self.unanswered_look_ups == 0 {
            self.key_store_heard_at = now;
        }
        self.unanswered_look_ups += self.unsent_look_ups.len();
        Some(std::mem::take(&mut self.unsent_look_ups)).filter(|look_ups| !look_ups.is_empty())
    }

    pub(super) fn look_up_delay(&self, now: Duration) -> Duration {
        if self.unanswered_look_ups == 0 { Duration::ZERO } else { now - self.key_store_heard_at }
    }

    fn fetch_queued_reads(&mut self) {
        while self.fetching_reads.len() < READS_FETCHING
            && let Some(ticket) = self.queued_reads.pop_first()
        {
            self.fetching_reads.insert(ticket);
            self.look_up(ticket, Vec::new());
        }
    }

    fn look_up(&mut self, ticket: Ticket, job_keys: Vec<KeyId>) {
        let Pending { caller, call, .. } = &self.pending[&ticket];
        let is_for_read = matches!(call.action, Action::Read);
        self.unsent_look_ups.push(LookUp {
            ticket,
            caller: *caller,
            is_for_read,
            key: call.id,
            job_keys,
            after: self.applied,
        });
    }

    fn end_look_up(&mut self, ticket: Ticket, now: Duration) {
        self.unanswered_look_ups -= 1;
        self.key_store_heard_at = now;
        self.fetching_reads.remove(&ticket);
        self.fetch_queued_reads();
    }

    fn set_stage(&mut self, ticket: Ticket, stage: Stage) -> &Call {
        let pending = self.pending.get_mut(&ticket).expect("the call is pending");
        pending.stage = stage;
        &pending.call
    }

    fn watch(&mut self, ticket: Ticket) {
        let pending = self.pending.get_mut(&ticket).expect("the call is pending");
        pending.stage = Stage::Watching;
        if pending.fingerprint.is_some() {
            pending.call.action = Action::Read;
        }
        self.watchers.entry(pending.call.id).or_default().insert(ticket);
        self.deadlines.insert((pending.answer_by, ticket));
        self.oldest_watchers.insert(ticket);
        self.watching_bytes += pending.bytes;
    }

    fn remove(&mut self, ticket: Ticket) -> Pending {
        let pending = self.pending.remove(&ticket).expect("the call is pending");
        self.queued_reads.remove(&ticket);
        if pending.stage == Stage::Watching {
            self.deadlines.remove(&(pending.answer_by, ticket));
            self.oldest_watchers.remove(&ticket);
            self.watching_bytes -= pending.bytes;
            let watchers = self.watchers.get_mut(&pending.call.id).expect("a watching call is listed");
            watchers.remove(&ticket);
            if watchers.is_empty() {
                self.watchers.remove(&pending.call.id);
            }
        }
        pending
    }

    fn watching(&self, id: KeyId) -> impl Iterator<Item = Ticket> {
        self.watchers.get(&id).into_iter().flatten().copied()
    }
}

fn payload_bytes(action: &Action) -> usize {
    match action {
        Action::Read | Action::Cancel | Action::Resolve(_) => 0,
        Action::Enqueue(job) | Action::Retry(job, _) => job.spec.payload.len(),
        Action::Begin(transaction) => {
            let jobs = transaction.spec.jobs.iter().map(|job| job.spec.payload.len());
            transaction.spec.parts.iter().map(|part| part.payload.len()).chain(jobs).sum()
        }
    }
}

impl Handler {
    pub(super) fn take_call(&mut self, from: Address, caller: CallerId, call: Call, state: &State) {
        // A caller that hangs up leaves its command or its look-up behind.
        let unsaved_bytes = self.links.unsaved_bytes().max(self.outbox.weight().others);
        let calls = self.calls.len().max(self.calls.unanswered_look_ups + self.calls.unsent_look_ups.len());
        let is_overdrawn = unsaved_bytes > self.settings.window_bytes + OVERDRAFT_BYTES;
        let kept_from_reads = if matches!(call.action, Action::Read) { self.settings.max_calls / 8 } else { 0 };
        if calls + kept_from_reads >= self.settings.max_calls || is_overdrawn {
            return self
                .links
                .send(from, Reply::Refused(Refusal::overloaded("this replica has too many requests in hand")));
        }
        // A gateway never uses an id twice. If a faulty one does, the earlier call could never be released.
        self.drop_call(from);

        let ticket = self.calls.last_ticket.next();
        self.calls.last_ticket = ticket;
        let fingerprint = call.action.fingerprint();
        let bytes = OVERHEAD_BYTES + payload_bytes(&call.action).max(call.relayed_bytes);
        self.links.add_call(from, ticket, bytes);
        let answer_by = self.now.saturating_add(call.wait);
        let pending = Pending {
            from,
            caller,
            call,
            fingerprint,
            bytes,
            stage: Stage::InLog,
            took_effect: false,
            answer_by,
            is_imported: false,
            imported_job: None,
        };
        self.calls.pending.insert(ticket, pending);
        self.resolve(ticket, state);
    }

    /// Forgets the call at an address, if there is one. A command that it has already sent may still take effect.
    pub(super) fn drop_call(&mut self, address: Address) {
        if let Some(ticket) = self.links.call_at(address) {
            self.remove_call(ticket);
        }
    }

    fn remove_call(&mut self, ticket: Ticket) -> Pending {
        let pending = self.calls.remove(ticket);
        self.links.remove_call(pending.from);
        pending
    }

    fn start(&mut self, ticket: Ticket, state: &State) {
        let Call { id, action, .. } = &self.calls.pending[&ticket].call;
        let jobs = match action {
            Action::Cancel => return self.forward(ticket, &Outgoing::Cancel(*id)),
            Action::Read => return self.forward(ticket, &Outgoing::Barrier),
            Action::Begin(_) | Action::Enqueue(_) | Action::Retry(..) | Action::Resolve(_) => action.jobs(),
        };
        if state.open(*id).is_some() {
            return self.forward(ticket, &Outgoing::Barrier);
        }
        let other_ids = imported::other_job_ids(jobs, state);
        let job_ids = match action {
            Action::Retry(_, resolution) => vec![resolution.id()],
            _ => jobs.iter().map(|job| job.id).chain(other_ids.iter().map(|&(_, id)| id)).collect(),
        };
        self.calls.look_up(ticket, job_ids);
        let pending = self.calls.pending.get_mut(&ticket).expect("the call is pending");
        pending.imported_job = imported::find_in_state(&other_ids, state);
        self.calls.set_stage(ticket, Stage::Checking(state.applied()));
    }

    fn forward(&mut self, ticket: Ticket, command: &Outgoing) {
        self.calls.set_stage(ticket, Stage::InLog);
        self.outbox.push(command, Waiter::Call(ticket));
    }

    pub(crate) fn take_declined(&mut self, ticket: Ticket, why: &str) {
        self.calls.end_look_up(ticket, self.now);
        let Some(Pending { call, stage, .. }) = self.calls.pending.get(&ticket) else { return };
        let may_have_effect = matches!(stage, Stage::Fetching(_)) && !matches!(call.action, Action::Read);
        let code = if may_have_effect { Code::OutcomeUnknown } else { Code::Overloaded };
        let detail = format!("{why}; try again with the same key");
        self.answer(ticket, Reply::Refused(Refusal::new(code, detail)));
    }

    pub(crate) fn take_found(&mut self, Found { ticket, record, taken_job, .. }: Found, state: &State) {
        self.calls.end_look_up(ticket, self.now);
        let Some(Pending { call, stage, is_imported, imported_job, .. }) = self.calls.pending.get(&ticket) else {
            return;
        };
        if let Stage::Resolving { otherwise } = *stage {
            return self.take_resolution(ticket, taken_job, otherwise, state);
        }
        // A job that was submitted after a cancellation may have finished by now, and its end is no answer to that.
        let is_too_late = |record: &Record| matches!(*stage, Stage::Fetching(at) if record.finished_at > at);
        if let Some(record) = record.filter(|record| !state.has_forgotten(record) && !is_too_late(record)) {
            self.match_imported(ticket, record.fingerprint, state);
            // This needs no copy, and the host reads only a few megabytes of records for each step.
            return self.answer_with(ticket, Wait::Over, record.fingerprint, 0, || record.status);
        }
        let origin = call.key_origin(state);
        let (&Stage::Checking(through), false) = (stage, *is_imported) else {
            let is_read = call.action.fingerprint().is_none();
            let refusal = match state.check_unused(call.id, &call.key, origin) {
                Err(refusal) => refusal,
                Ok(()) if *is_imported && !(is_read && state.is_reserved(call.id)) => imported::held_by_a_transaction(),
                Ok(()) => {
                    Refusal::new(Code::NotFound, format!("nothing has been saved under key {:?} so far", call.key))
                }
            };
            return self.answer(ticket, Reply::Refused(refusal));
        };
        let taken_job = match *imported_job {
            Some(ImportedJob::Reserved) => {
                return self.answer(ticket, Reply::Refused(imported::held_by_a_transaction()));
            }
            Some(ImportedJob::OnRecord(position)) => Some(position),
            None if matches!(call.action, Action::Retry(..)) => taken_job,
            None => taken_job.map(|place| imported::job_at(place, call.action.jobs(), state)),
        };
        let check = KeyCheck { through, taken_job, origin };
        let command = match (&call.action, call.action.admit(state)) {
            (_, Err(refusal)) => return self.answer(ticket, Reply::Refused(refusal)),
            (Action::Begin(transaction), _) => match &call.on_behalf_of {
                None => Outgoing::Begin(transaction, check),
                Some(workers) => Outgoing::BeginFor(transaction, check, workers.clone()),
            },
            (Action::Enqueue(job), _) => Outgoing::Enqueue(job, check),
            (Action::Retry(job, resolution), _) => Outgoing::Retry(job, resolution.clone(), check),
            (Action::Resolve(resolution), _) => Outgoing::Resolve(resolution.clone(), check),
            (Action::Read | Action::Cancel, _) => unreachable!("only submissions are checked"),
        };
        self.outbox.push(&command, Waiter::Call(ticket));
        self.calls.set_stage(ticket, Stage::InLog);
    }

    pub(super) fn take_call_verdict(&mut self, ticket: Ticket, verdict: Verdict, state: &State) {
        let Some(pending) = self.calls.pending.get_mut(&ticket) else { return };
        match verdict {
            Verdict::Refused(refusal) => return self.answer(ticket, Reply::Refused(refusal)),
            Verdict::CheckAgain => return self.start(ticket, state),
            Verdict::NotOpen => return self.fetch_record(ticket, state),
            verdict => pending.took_effect = verdict == Verdict::Accepted,
        }
        self.links.note_saved(pending.from);
        let Some(open) = state.open(pending.call.id) else { return self.fetch_record(ticket, state) };
        self.match_imported(ticket, open.fingerprint, state);
        let Pending { call, fingerprint, .. } = &self.calls.pending[&ticket];
        if open.milestone >= call.until || fingerprint.is_some_and(|own| own != open.fingerprint) {
            self.answer_from_state(ticket, Wait::Over, state);
        } else {
            self.calls.watch(ticket);
            self.limit_waits(state);
        }
    }

    /// Keeps room for other work by ending the oldest waits, so that short ones are seen through whatever else waits.
    fn limit_waits(&mut self, state: &State) {
        let most = self.settings.max_calls - self.settings.max_calls / 4;
        while self.calls.oldest_watchers.len() > most || self.calls.watching_bytes > WATCHING_BYTES {
            let ticket = *self.calls.oldest_watchers.first().expect("there are too many");
            if let Pending { call: Call { action: Action::Read, .. }, fingerprint: None, .. } =
                self.calls.pending[&ticket]
            {
                // Given the state so far, its caller would ask again at once.
                self.answer(
                    ticket,
                    Reply::Refused(Refusal::overloaded("this replica has too many calls that are waiting")),
                );
            } else {
                self.answer_from_state(ticket, Wait::Over, state);
            }
        }
    }

    fn fetch_record(&mut self, ticket: Ticket, state: &State) {
        if matches!(self.calls.set_stage(ticket, Stage::Fetching(state.applied())).action, Action::Read) {
            self.calls.queued_reads.insert(ticket);
            self.calls.fetch_queued_reads();
        } else {
            self.calls.look_up(ticket, Vec::new());
        }
    }

    pub(super) fn note_underway(&mut self, id: KeyId, state: &State) {
        let is_satisfied = |ticket: &Ticket| self.calls.pending[ticket].call.until <= Milestone::Underway;
        let satisfied: Vec<_> = self.calls.watching(id).filter(is_satisfied).collect();
        // If the same entry has finished it too, its record will answer.
        for ticket in satisfied.into_iter().filter(|_| state.open(id).is_some()) {
            self.answer_from_state(ticket, Wait::Over, state);
        }
    }

    pub(super) fn note_finished(&mut self, id: KeyId, record: impl FnOnce() -> Record) {
        let watching = Vec::from_iter(self.calls.watching(id));
        if watching.is_empty() {
            return;
        }
        let record = record();
        // The copies of a job's status share what is large in it.
        let copied = if id.kind() == Kind::Transaction { record.status.bytes() } else { 0 };
        for ticket in watching {
            self.answer_with(ticket, Wait::Over, record.fingerprint, copied, || record.status.clone());
        }
    }

    pub(super) fn end_overdue_waits(&mut self, state: &State) {
        while let Some(&(_, ticket)) = self.calls.deadlines.first().filter(|&&(deadline, _)| deadline <= self.now) {
            self.answer_from_state(ticket, Wait::Over, state);
        }
    }

    /// Answers every call, because this replica can no longer see them through.
    pub(super) fn abandon_calls(&mut self, why: &Refusal, in_doubt: &HashSet<Ticket>, state: &State) {
        for LookUp { ticket, .. } in self.calls.unsent_look_ups.drain(..) {
            self.calls.fetching_reads.remove(&ticket);
        }
        let mut tickets: Vec<_> = self.calls.pending.keys().copied().collect();
        tickets.sort_unstable();
        for ticket in tickets {
            let Pending { call, stage, .. } = &self.calls.pending[&ticket];
            let may_have_effect = in_doubt.contains(&ticket) || matches!(stage, Stage::Fetching(_));
            if *stage == Stage::Watching {
                self.answer_from_state(ticket, Wait::Interrupted, state);
            } else if may_have_effect && !matches!(call.action, Action::Read) {
                let detail = format!("the request may yet take effect; try again with the same key ({})", why.detail);
                self.answer(ticket, Reply::Refused(Refusal::new(Code::OutcomeUnknown, detail)));
            } else {
                self.answer(ticket, Reply::Refused(why.clone()));
            }
        }
    }

    fn answer_from_state(&mut self, ticket: Ticket, wait: Wait, state: &State) {
        let Call { id, ref action, .. } = self.calls.pending[&ticket].call;
        // Callers take any success for the end of the job, so a cancellation has no "state so far".
        if matches!(action, Action::Cancel) {
            let detail = "the cancellation is saved, but a transaction that would complete the job is not decided \
                          yet, and the job succeeds if that commits; cancel again to learn which";
            return self.answer(ticket, Reply::Refused(Refusal::new(Code::OutcomeUnknown, detail)));
        }
        let on_record = state.open(id).expect("a watched key is open").fingerprint;
        let copied = state.transaction_status_bytes(id).unwrap_or(0);
        self.answer_with(ticket, wait, on_record, copied, || state.status(id).expect("a watched key is open"));
    }

    /// Builds the status only if there is room for the `copied` bytes that it takes.
    fn answer_with(
        &mut self,
        ticket: Ticket,
        wait: Wait,
        on_record: Fingerprint,
        copied: usize,
        status: impl FnOnce() -> Status,
    ) {
        let Pending { from, call, fingerprint, took_effect, .. } = self.remove_call(ticket);
        let reply = match fingerprint {
            Some(own) if !own.matches(on_record) => Reply::Refused(Refusal::key_reused(&call.key)),
            _ if !self.links.make_room(from.stream, copied) => Reply::withheld(),
            own => Reply::Status {
                key: call.key,
                id: call.id,
                status: status(),
                duplicate: own.is_some() && !took_effect,
                is_interrupted: wait == Wait::Interrupted,
            },
        };
        self.links.send(from, reply);
    }

    fn answer(&mut self, ticket: Ticket, reply: Reply) {
        let from = self.remove_call(ticket).from;
        self.links.send(from, reply);
    }
}
