//! Clients' requests, from arrival to answer.
//!
//! A submission is looked up among the finished keys and, if new, sent through the log. A read sends a barrier through
//! the log, which makes it linearizable, and so does a retry that is known to be of open work. Either way the applier
//! then watches the call's key, or the call finds it on disk, until it has got as far as the client asked.
//!
//! A job on the shelf is found on the disk too. It can come back meanwhile, so the applier judges what was read there.

mod imported;
mod look_ups;
mod queue_check;
mod screen;
mod table;

use std::{collections::VecDeque, time::Duration};

pub(crate) use imported::held_by_a_transaction;

use super::{Action, Call, Handler, Measure, Operation, Reply, Stage};
use crate::{
    CallerId, Code, Fingerprint, Found, Index, Key, KeyId, LookUp, Record, Refusal, Status, Ticket,
    mail::{HandlerToApplier, ImportedJob, Outcome, Question, Unfinished, WaitEnd, Waiter, Watch},
    state::{KeyCheck, Outgoing, ShelvedJob},
    tuning::LARGEST_GROWN_WINDOW,
};

/// Calls are refused while this much beyond the window is unsaved, as when a gateway ignores it, or callers hang up.
/// A window that has just shrunk is never overdrawn by that alone.
const OVERDRAFT_BYTES: usize = LARGEST_GROWN_WINDOW;
/// Endings may have this much more, and heartbeats as much again. It is more than any one call can overshoot by.
const RESERVE_BYTES: usize = 8 << 20;
/// How many reads may be with the key store. Each may fetch a megabyte, and submissions' look-ups queue behind them.
const READS_FETCHING: usize = 512;
/// Every link may have this many, so that busy ones cannot shut a quiet one out.
const LEAST_READS_FETCHING: usize = 8;
/// A call is refused once the state has overtaken so many of its look-ups, and it has taken so long.
const MOST_REPEATS: u8 = 4;
const REPEAT_FOR: Duration = Duration::from_secs(2);
/// What a call is taken to cost besides its payloads.
const OVERHEAD_BYTES: usize = 256;
/// One call in this many has its stages timed. It is a prime, so that no regular mix of calls hides one kind.
const SAMPLE_EVERY: u64 = 17;

/// As a replica fills, it refuses calls in this order.
#[derive(Clone, Copy)]
pub(super) enum Precedence {
    /// Reads and takes, which may wait for long.
    Waiting,
    NewWork,
    Ending,
    Heartbeat,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    /// The applier is being asked a [`Question`].
    Asking,
    /// The disk is being asked whether the key was stored in another letter case.
    Resolving {
        in_state: Option<usize>,
    },
    /// The key has this id, if the applier confirms that the disk has missed no other.
    Resolved(KeyId),
    /// The disk is being asked whether the key has finished.
    Checking,
    /// It had not by this entry. The applier is confirming that the disk has missed none of its jobs' other ids.
    Checked(Index),
    /// A retry has been checked as of this entry, with this finding, and waits for an earlier one to be proposed.
    InLine(Index, Option<usize>),
    InLog,
    /// The key was not open at this entry, so the disk has the answer, if the key had finished by then.
    Fetching(Index),
    Watching,
}

struct Pending {
    /// The one that its gateway gave it.
    id: u64,
    caller: CallerId,
    call: Call,
    /// That of the body, if it is a submission. The body itself is dropped once it is saved.
    fingerprint: Option<Fingerprint>,
    bytes: u32,
    phase: Phase,
    /// Its command has been applied.
    is_saved: bool,
    /// This call put the key on record.
    took_effect: bool,
    /// The call's id is not its key's own, but one from format 4, which new work must never get.
    is_imported: bool,
    /// It has sent a barrier through the log, to be screened after that.
    has_caught_up: bool,
    /// How often it has had to look its keys up again.
    repeats: u8,
    /// What screening has found against it, which counts only if its key is not on the disk.
    objections: Option<Box<Objections>>,
    operation: Option<Operation>,
    arrived_at: Duration,
    /// If it is in the sample, when the stage that is being timed began.
    timed_from: Option<Duration>,
}

struct Objections {
    refusal: Option<Refusal>,
    imported_job: Option<ImportedJob>,
}

#[derive(Default)]
pub(super) struct Calls {
    table: table::Table,
    pub(super) look_ups: look_ups::LookUps,
    pub(super) screen: screen::Screen,
    /// Those that have yet to be proposed. They keep their order, although some take longer to check than others.
    retries: VecDeque<Ticket>,
    taken: u64,
}

impl Calls {
    pub(super) fn len(&self) -> usize {
        self.table.len()
    }

    /// Of the calls that are neither saved nor answered.
    pub(super) fn unsaved_bytes(&self) -> usize {
        self.table.unsaved_bytes()
    }

    pub(super) fn first_unsaved(&mut self) -> Option<u64> {
        self.table.first_unsaved()
    }

    pub(super) fn due_at(&self) -> Option<Duration> {
        self.table.next_scan_at().into_iter().chain(self.look_ups.due_at()).min()
    }
}

impl Pending {
    fn is_read(&self) -> bool {
        matches!(self.call.action, Action::Read) && self.fingerprint.is_none()
    }

    fn may_have_had_effect(&self) -> bool {
        self.is_saved && !self.is_read()
    }

    fn watch(&self, ticket: Ticket) -> Watch {
        let Call { id, until, .. } = self.call;
        Watch { ticket, id, until, fingerprint: self.fingerprint, bytes: self.bytes }
    }

    fn waiter(&self, ticket: Ticket) -> Waiter {
        Waiter::Call(self.watch(ticket))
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

fn in_doubt(why: &Refusal) -> Refusal {
    let detail = format!("the request may yet take effect; try again with the same key ({})", why.detail);
    Refusal::new(Code::OutcomeUnknown, detail)
}

pub(super) fn too_many_requests() -> Refusal {
    Refusal::overloaded("this replica has too many requests in hand")
}

impl Handler {
    fn has_room_for(&self, call: &Call) -> bool {
        self.has_room(match &call.action {
            Action::Read => Precedence::Waiting,
            Action::Begin(transaction) if transaction.spec.completes.is_some() => Precedence::Ending,
            _ => Precedence::NewWork,
        })
    }

    pub(super) fn has_room(&self, precedence: Precedence) -> bool {
        let (most_calls, overdraft_bytes) = match precedence {
            Precedence::Waiting => (self.max_calls - self.max_calls / 8, OVERDRAFT_BYTES),
            Precedence::NewWork => (self.max_calls, OVERDRAFT_BYTES),
            Precedence::Ending => (self.max_calls + self.max_calls / 16, OVERDRAFT_BYTES + RESERVE_BYTES),
            Precedence::Heartbeat => (self.max_calls + self.max_calls / 8, OVERDRAFT_BYTES + 2 * RESERVE_BYTES),
        };
        let (own, others) = (&self.calls, &self.others);
        // A caller that hangs up leaves its command or its look-up behind.
        let calls = (own.len() + self.worker_calls.len() + others.calls).max(own.look_ups.len() + others.look_ups);
        let unsaved_bytes =
            (own.unsaved_bytes() + others.unsaved_bytes).max(self.proposals.weight().calls + others.proposed_bytes);
        calls < most_calls && unsaved_bytes <= self.least_window_bytes + overdraft_bytes
    }

    pub(super) fn take_call(&mut self, id: u64, caller: CallerId, call: Call) {
        if let Err(why) = self.view.versions().require(call.action.version()) {
            return self.frames.send(id, Reply::Refused(why));
        }
        if !self.has_room_for(&call) {
            return self.frames.send(id, Reply::Refused(too_many_requests()));
        }
        self.calls.taken += 1;
        let ticket = self.calls.table.insert(Pending {
            id,
            caller,
            fingerprint: call.action.fingerprint(),
            bytes: (OVERHEAD_BYTES + payload_bytes(&call.action).max(call.relayed_bytes)) as u32,
            phase: Phase::Asking,
            is_saved: false,
            took_effect: false,
            is_imported: false,
            has_caught_up: false,
            repeats: 0,
            objections: None,
            operation: Operation::of(&call),
            arrived_at: self.now,
            timed_from: (self.calls.taken % SAMPLE_EVERY == 1).then_some(self.now),
            call,
        });
        if matches!(self.calls.table[ticket].call.action, Action::Retry(..)) {
            self.calls.retries.push_back(ticket);
        }
        if self.view.has_imported_keys() { self.resolve(ticket) } else { self.start(ticket) }
    }

    /// Forgets the call with this id, if there is one. A command that it has already sent may still take effect.
    pub(super) fn release_call(&mut self, id: u64) {
        if let Some(ticket) = self.calls.table.find(id) {
            self.forget(ticket);
        }
    }

    pub(super) fn release_all_calls(&mut self) {
        self.calls.table.all().into_iter().for_each(|ticket| self.forget(ticket));
    }

    fn forget(&mut self, ticket: Ticket) {
        let Pending { call, phase, .. } = self.remove(ticket);
        if phase == Phase::Watching {
            self.to_applier.push_quietly(HandlerToApplier::Unwatch(ticket, call.id));
        }
    }

    fn remove(&mut self, ticket: Ticket) -> Pending {
        self.calls.look_ups.queued_reads.remove(&ticket);
        self.calls.table.remove(ticket)
    }

    fn start(&mut self, ticket: Ticket) {
        let Pending { call, bytes, is_imported, .. } = &self.calls.table[ticket];
        match call.action {
            Action::Cancel => return self.forward(ticket, &call.cancellation(None)),
            Action::Read => return self.forward(ticket, &Outgoing::Barrier),
            Action::Begin(_) | Action::Enqueue(_) | Action::Retry(..) | Action::Resolve(_) => {}
        }
        // Applying a submission checks only the ids that are in it.
        let has_other_ids = *is_imported || !imported::other_job_ids(call.action.jobs(), &self.view).is_empty();
        if self.calls.screen.takes(*bytes, self.now)
            || has_other_ids
            || self.view.is_regrowing
            || call.queue_check.is_some()
        {
            self.screen(ticket);
        } else {
            self.check(ticket, Index(0));
        }
    }

    fn ask(&mut self, ticket: Ticket, question: Question) {
        self.calls.table[ticket].phase = Phase::Asking;
        self.to_applier.push(HandlerToApplier::Ask(ticket, Box::new(question)));
    }

    fn screen(&mut self, ticket: Ticket) {
        let Call { id, action, queue_check, .. } = &self.calls.table[ticket].call;
        let scope = queue_check.as_ref().map(|check| check.scope.clone());
        let other_job_ids = imported::other_job_ids(action.jobs(), &self.view);
        let has_caught_up = self.calls.table[ticket].has_caught_up;
        let origin = self.calls.table[ticket].call.key_origin(&self.view);
        self.ask(
            ticket,
            Question::Screen { id: *id, action: action.clone(), other_job_ids, scope, origin, has_caught_up },
        );
    }

    fn check(&mut self, ticket: Ticket, as_of: Index) {
        let job_ids = match &self.calls.table[ticket].call.action {
            // A bulk change takes only jobs that are listed.
            Action::Retry(_, it) if self.calls.table[ticket].call.bulk().is_some() => {
                vec![it.id(), crate::Resolution::dismissal_id(it.job)]
            }
            Action::Retry(_, resolution) => vec![resolution.id()],
            Action::Resolve(it) if it.retry.is_none() => vec![crate::Resolution::retry_id(it.job)],
            action if action.jobs().is_empty() => Vec::from_iter(action.branch_id()),
            action => {
                let other_ids = imported::other_job_ids(action.jobs(), &self.view).into_iter().map(|(_, id)| id);
                action.jobs().iter().map(|job| job.id).chain(other_ids).chain(action.branch_id()).collect()
            }
        };
        self.look_up(ticket, job_ids, as_of, Phase::Checking);
    }

    fn look_up(&mut self, ticket: Ticket, job_keys: Vec<KeyId>, as_of: Index, phase: Phase) {
        let pending = &mut self.calls.table[ticket];
        pending.phase = phase;
        let (caller, is_for_read, key) = (pending.caller, pending.is_read(), pending.call.id);
        let adds_work = match &pending.call.action {
            Action::Begin(transaction) => transaction.spec.completes.is_none(),
            Action::Enqueue(_) | Action::Retry(..) => true,
            Action::Read | Action::Cancel | Action::Resolve(_) => false,
        };
        let is_for_new_work = adds_work && matches!(pending.phase, Phase::Checking);
        let is_for_follow_ups =
            !adds_work && pending.phase == Phase::Checking && pending.call.action.outgrows_a_result();
        let parts = match &pending.call.action {
            Action::Begin(transaction) if is_for_new_work || is_for_follow_ups => transaction.spec.parts.len(),
            _ => 0,
        };
        self.calls.look_ups.push(LookUp {
            ticket,
            caller,
            is_for_read,
            is_for_new_work,
            is_for_follow_ups,
            parts,
            key,
            job_keys,
            after: as_of,
        });
    }

    fn forward(&mut self, ticket: Ticket, command: &Outgoing) {
        let pending = &mut self.calls.table[ticket];
        pending.phase = Phase::InLog;
        self.proposals.push(command, pending.waiter(ticket));
    }

    pub(super) fn take_declined(&mut self, ticket: Ticket, why: &str) {
        self.calls.look_ups.note_answer(ticket, self.now);
        if self.calls.table.contains(ticket) {
            self.decline(ticket, why);
        }
    }

    fn decline(&mut self, ticket: Ticket, why: &str) {
        let code = if self.calls.table[ticket].may_have_had_effect() { Code::OutcomeUnknown } else { Code::Overloaded };
        self.refuse(ticket, Refusal::new(code, format!("{why}; try again with the same key")));
    }

    pub(super) fn take_found(&mut self, Found { ticket, record, retried_as, shelved, taken_job, through }: Found) {
        self.calls.look_ups.note_answer(ticket, self.now);
        if !self.calls.table.contains(ticket) {
            return;
        }
        let Pending { phase, is_imported, .. } = self.calls.table[ticket];
        // A job that was submitted after a cancellation may have finished by now, and its end is no answer to that.
        let is_too_late = |record: &Record| matches!(phase, Phase::Fetching(at) if record.finished_at > at);
        let has_later_record = record.as_deref().is_some_and(is_too_late);
        match (phase, record.filter(|record| !self.view.has_forgotten(record) && !is_too_late(record))) {
            (Phase::Resolving { in_state }, _) => self.take_resolution(ticket, taken_job.or(in_state), through),
            (_, Some(record)) => self.answer_from_record(ticket, *record, retried_as),
            // It repeats open work, of which this replica may have old news.
            (Phase::Checking, None) if shelved.is_some() => self.forward(ticket, &Outgoing::Barrier),
            (Phase::Checking, None) if !is_imported && taken_job.is_none() && self.view.has_imported_keys() => {
                self.confirm_other_job_ids(ticket, through)
            }
            (Phase::Checking, None) if !is_imported => self.submit(ticket, through, taken_job),
            (_, None) => self.place(ticket, shelved, has_later_record, through),
        }
    }

    pub(super) fn submit_retries(&mut self) {
        while let Some(&first) = self.calls.retries.front() {
            match self.calls.table.contains(first).then(|| self.calls.table[first].phase) {
                Some(Phase::InLine(through, taken_on_disk)) => self.submit(first, through, taken_on_disk),
                None | Some(Phase::InLog | Phase::Fetching(_) | Phase::Watching) => _ = self.calls.retries.pop_front(),
                Some(_) => break,
            }
        }
    }

    /// Proposes a submission whose key had not finished by the entry `through`.
    fn submit(&mut self, ticket: Ticket, through: Index, taken_on_disk: Option<usize>) {
        let pending = &mut self.calls.table[ticket];
        if self.calls.retries.iter().skip(1).any(|&later| later == ticket) {
            pending.phase = Phase::InLine(through, taken_on_disk);
            return;
        }
        let (refusal, imported_job) =
            pending.objections.take().map_or((None, None), |it| (it.refusal, it.imported_job));
        let call = &pending.call;
        let taken_job = match imported_job {
            Some(ImportedJob::Reserved) => return self.refuse(ticket, held_by_a_transaction()),
            Some(ImportedJob::OnRecord(position)) => Some(position),
            None if matches!(call.action, Action::Retry(..)) => taken_on_disk,
            None if taken_on_disk.is_some() && matches!(call.action, Action::Resolve(_)) => {
                return self.refuse(ticket, Refusal::new(Code::Conflict, "that job has just been retried"));
            }
            None => taken_on_disk.map(|place| imported::job_at(place, call.action.jobs(), &self.view)),
        };
        if let Some(refusal) = refusal {
            return self.refuse(ticket, refusal);
        }

        let check = KeyCheck { through, taken_job, origin: call.key_origin(&self.view) };
        let command = match &call.action {
            Action::Begin(transaction) => match &call.on_behalf_of {
                None => Outgoing::Begin(transaction, check),
                Some(workers) => Outgoing::BeginFor(transaction, check, workers.clone()),
            },
            Action::Enqueue(job) => Outgoing::Enqueue(job, check),
            Action::Retry(job, resolution) => call.counted(Outgoing::Retry(job, resolution.clone(), check)),
            Action::Resolve(resolution) => call.counted(Outgoing::Resolve(resolution.clone(), check)),
            Action::Read | Action::Cancel => unreachable!("only submissions are checked"),
        };
        self.proposals.push(&command, pending.waiter(ticket));
        pending.phase = Phase::InLog;
        self.timings.extend(pending.timed_from.map(|from| (Measure::Stage(Stage::Check), self.now - from)));
    }

    /// Asks the applier where a key is that has no record to answer with.
    fn place(&mut self, ticket: Ticket, shelved: Option<Box<ShelvedJob>>, has_later_record: bool, through: Index) {
        let pending = &mut self.calls.table[ticket];
        let unfinished = Unfinished {
            watch: pending.watch(ticket),
            key: pending.call.key.clone(),
            origin: pending.call.key_origin(&self.view),
            is_imported: pending.is_imported,
            is_cancellation: matches!(pending.call.action, Action::Cancel),
            missed_at: if let Phase::Fetching(at) = pending.phase { Some(at) } else { None },
            shelved,
            has_later_record,
            through,
        };
        pending.phase = Phase::Asking;
        self.to_applier.push(HandlerToApplier::Place(Box::new(unfinished)));
    }

    /// Sends a call about a job that is on record through the log again, with the job's row if that must be recalled.
    fn forward_again(&mut self, ticket: Ticket, shelved: Option<ShelvedJob>) {
        let call = &self.calls.table[ticket].call;
        let command = match call.action {
            Action::Cancel => call.cancellation(shelved),
            _ => shelved.map_or(Outgoing::Barrier, Outgoing::Recall),
        };
        self.forward(ticket, &command);
    }

    pub(super) fn take_outcome(&mut self, ticket: Ticket, outcome: Outcome) {
        if !self.calls.table.contains(ticket) {
            return;
        }
        let pending = &mut self.calls.table[ticket];
        if pending.fingerprint.is_some() && outcome.shows_waste() {
            self.calls.screen.note_waste();
        }
        if matches!(outcome, Outcome::CheckAgain | Outcome::Moved | Outcome::Confirmed { may_have_moved: true }) {
            pending.repeats = pending.repeats.saturating_add(1);
            if pending.repeats > MOST_REPEATS && self.now >= pending.arrived_at + REPEAT_FOR {
                return self.decline(ticket, "this replica looks keys up too slowly for the pace of the log");
            }
        }
        match outcome {
            Outcome::Status { status, took_effect, end } => {
                pending.took_effect = took_effect;
                self.end_wait(ticket, status, None, end);
            }
            Outcome::Mismatch(on_record) => match self.check_body(ticket, on_record) {
                Ok(()) => self.forward(ticket, &Outgoing::Barrier),
                Err(refusal) => self.refuse(ticket, refusal),
            },
            Outcome::NotOpen { took_effect, as_of } => {
                pending.took_effect = took_effect;
                self.fetch_record(ticket, as_of);
            }
            Outcome::CheckAgain if matches!(pending.call.action, Action::Cancel) => self.forward_again(ticket, None),
            Outcome::CheckAgain => self.screen(ticket),
            Outcome::MayBeBehind => {
                pending.has_caught_up = true;
                self.proposals.push(&Outgoing::Barrier, Waiter::CatchUp(ticket));
            }
            Outcome::Moved => self.forward_again(ticket, None),
            Outcome::Recall(job) => self.forward_again(ticket, Some(*job)),
            Outcome::Refused(refusal) => self.refuse(ticket, refusal),
            Outcome::InDoubt(why) if pending.is_read() => self.refuse(ticket, why),
            Outcome::InDoubt(why) => self.refuse(ticket, in_doubt(&why)),
            Outcome::Located { key, completed_job, as_of } => self.take_location(ticket, key, completed_job, as_of),
            Outcome::Confirmed { may_have_moved } => self.take_confirmation(ticket, may_have_moved),
            Outcome::Open => self.forward(ticket, &Outgoing::Barrier),
            Outcome::Screened { refusal, imported_job, as_of } => {
                if refusal.is_some() || imported_job.is_some() {
                    pending.objections = Some(Box::new(Objections { refusal, imported_job }));
                }
                self.check(ticket, as_of);
            }
        }
    }

    fn note_saved(&mut self, ticket: Ticket) {
        self.calls.table.note_saved(ticket);
        self.saved_bytes.add(self.calls.table[ticket].bytes as usize);
    }

    /// The call's command has been applied, and the applier now watches its key.
    pub(super) fn watch(&mut self, ticket: Ticket, id: KeyId, took_effect: bool) {
        if !self.calls.table.contains(ticket) {
            return self.to_applier.push_quietly(HandlerToApplier::Unwatch(ticket, id));
        }
        self.note_saved(ticket);
        let pending = &mut self.calls.table[ticket];
        pending.phase = Phase::Watching;
        pending.timed_from = pending.timed_from.and(Some(self.now));
        if pending.fingerprint.is_some() {
            pending.call.action = Action::Read;
            if !took_effect {
                self.calls.screen.note_waste();
            }
        }
        let deadline = pending.arrived_at.saturating_add(pending.call.wait);
        self.calls.table.set_deadline(ticket, deadline);
    }

    fn fetch_record(&mut self, ticket: Ticket, as_of: Index) {
        self.note_saved(ticket);
        let pending = &mut self.calls.table[ticket];
        if pending.is_read() {
            pending.phase = Phase::Fetching(as_of);
            self.calls.look_ups.queued_reads.insert(ticket);
        } else {
            self.look_up(ticket, Vec::new(), as_of, Phase::Fetching(as_of));
        }
    }

    pub(super) fn fetch_queued_reads(&mut self) {
        let most = READS_FETCHING.saturating_sub(self.others.fetching_reads).max(LEAST_READS_FETCHING);
        while self.calls.look_ups.fetching_reads() < most
            && let Some(ticket) = self.calls.look_ups.queued_reads.pop_first()
        {
            let phase @ Phase::Fetching(as_of) = self.calls.table[ticket].phase else {
                unreachable!("a read that is queued has passed its barrier");
            };
            self.calls.look_ups.fetching_reads.insert(ticket);
            self.look_up(ticket, Vec::new(), as_of, phase);
        }
    }

    pub(super) fn end_overdue_waits(&mut self) {
        for ticket in self.calls.table.take_overdue(self.now) {
            self.to_applier.push(HandlerToApplier::EndWait(ticket, self.calls.table[ticket].call.id));
        }
    }

    /// Answers every call, because this replica can no longer see them through. The applier has answered those that are
    /// watching or in doubt, so any that is still in the log will never be applied.
    pub(super) fn abandon_calls(&mut self, why: &Refusal) {
        self.calls.look_ups.drop_unsent();
        for ticket in self.calls.table.all() {
            let refusal = if self.calls.table[ticket].may_have_had_effect() { in_doubt(why) } else { why.clone() };
            self.refuse(ticket, refusal);
        }
    }

    /// Fails if the call submits a different body from the one on record.
    fn check_body(&mut self, ticket: Ticket, on_record: Fingerprint) -> Result<(), Refusal> {
        self.match_imported(ticket, on_record);
        let Pending { call, fingerprint, .. } = &self.calls.table[ticket];
        if fingerprint.is_none_or(|own| own.matches(on_record)) { Ok(()) } else { Err(Refusal::key_reused(&call.key)) }
    }

    fn answer_from_record(&mut self, ticket: Ticket, record: Record, retried_as: Option<Box<Key>>) {
        if let Err(refusal) = self.check_body(ticket, record.fingerprint) {
            return self.refuse(ticket, refusal);
        }
        // A repeated submission has passed no barrier yet, so this disk may lack a retry that has been answered.
        let Pending { call, phase, .. } = &self.calls.table[ticket];
        if matches!((&call.action, phase, &retried_as), (Action::Enqueue(_), Phase::Checking, None))
            && crate::Resolution::retry_id_of(call.id, &record.status).is_some()
        {
            return self.forward(ticket, &Outgoing::Barrier);
        }
        self.end_wait(ticket, Some(record.status), retried_as, WaitEnd::Finished);
    }

    fn end_wait(&mut self, ticket: Ticket, status: Option<Status>, retried_as: Option<Box<Key>>, end: WaitEnd) {
        if self.calls.table[ticket].call.queue_check.is_some() && self.check_queue(ticket, status.as_ref()).is_break() {
            return;
        }
        let pending = &self.calls.table[ticket];
        // Callers take any success for the end of the job, so a cancellation has no "state so far".
        if matches!(pending.call.action, Action::Cancel) && end != WaitEnd::Finished {
            let detail = "the cancellation is saved, but a transaction that would complete the job is not decided \
                          yet, and the job succeeds if that commits; cancel again to learn which";
            return self.refuse(ticket, Refusal::new(Code::OutcomeUnknown, detail));
        }
        // Given the state so far, its caller would ask again at once.
        if pending.is_read() && end == WaitEnd::Evicted {
            return self.refuse(ticket, Refusal::overloaded("this replica has too many calls that are waiting"));
        }

        let Pending { id, call, fingerprint, bytes, phase, took_effect, operation, arrived_at, timed_from, .. } =
            self.remove(ticket);
        let Some(status) = status else { return self.frames.send(id, Reply::withheld()) };
        let duplicate = fingerprint.is_some() && !took_effect;
        let is_interrupted = end == WaitEnd::Interrupted;
        self.frames
            .send(id, Reply::Status { key: call.key, id: call.id, status, retried_as, duplicate, is_interrupted });

        self.timings.extend(operation.map(|operation| (Measure::Call(operation), self.now - arrived_at)));
        match (phase, timed_from) {
            (Phase::InLog, _) => self.saved_bytes.add(bytes as usize),
            (Phase::Watching, Some(from)) => self.timings.push((Measure::Stage(Stage::Outcome), self.now - from)),
            _ => {}
        }
    }

    fn refuse(&mut self, ticket: Ticket, refusal: Refusal) {
        let id = self.remove(ticket).id;
        self.frames.send(id, Reply::Refused(refusal));
    }
}
