//! Finds UUIDs and ULIDs that were stored in format 4, which told their letter cases apart.
//!
//! Such a key has the id of its exact text, and only that hash was kept. So it is looked for as it was sent, then in
//! lower case, and then in upper case, and the first that exists is the one that is meant. Two that format 4 kept apart
//! thus stay apart. New work always gets the folded id, so the other ids can only finish or expire, and never appear.
//! The exception is a job of an imported transaction that is still undecided, whose id is reserved.
//!
//! The state is asked first, and then the disk. A job that leaves the shelf in between is in neither answer, and the log
//! checks only the id that it is given. So the state must *confirm* each other id of a job that the disk lacks.

use super::{Action, Call, Handler, Phase};
use crate::{Code, Fingerprint, Index, JobSpec, KeyId, Keyed, Kind, Refusal, Ticket, mail::Question, state::View};

/// The ids other than their own under which these jobs' keys may be stored, each with its job's position.
pub(super) fn other_job_ids(jobs: &[Keyed<JobSpec>], view: &View) -> Vec<(usize, KeyId)> {
    let ids = jobs.iter().enumerate().flat_map(|(position, job)| {
        let others = view.imported_ids(job.id, &job.key).into_iter().filter(|&id| id != job.id);
        others.map(move |id| (position, id))
    });
    ids.collect()
}

/// The position of the job whose id was at this place in a look-up, which lists the jobs' own ids and then the others.
/// The name of the transaction's branches comes last, and has the position after the last job's.
pub(super) fn job_at(place: usize, jobs: &[Keyed<JobSpec>], view: &View) -> usize {
    place
        .checked_sub(jobs.len())
        .map_or(place, |other| other_job_ids(jobs, view).get(other).map_or(jobs.len(), |it| it.0))
}

pub(crate) fn held_by_a_transaction() -> Refusal {
    let detail = "a job's key is held, in another letter case, by a transaction that was undecided; try again shortly";
    Refusal::new(Code::Conflict, detail)
}

fn ids_of_key(call: &Call, view: &View) -> Vec<KeyId> {
    // A resolution's id is not that of its key.
    if let Action::Resolve(_) = call.action { Vec::new() } else { view.imported_ids(call.id, &call.key) }
}

fn ids_of_completed_job(call: &Call, view: &View) -> Vec<KeyId> {
    let Action::Begin(transaction) = &call.action else { return Vec::new() };
    let completed = transaction.spec.completes.as_ref().zip(call.completed_job.as_ref());
    completed.map_or_else(Vec::new, |(completion, key)| view.imported_ids(completion.job, key))
}

impl Handler {
    /// Starts a call, once it is known which ids its keys stand for.
    pub(super) fn resolve(&mut self, ticket: Ticket) {
        let call = &self.calls.table[ticket].call;
        let key = ids_of_key(call, &self.view);
        let completed_job = ids_of_completed_job(call, &self.view);
        if key.is_empty() && completed_job.is_empty() {
            self.start(ticket);
        } else {
            self.ask(ticket, Question::Locate { key, completed_job });
        }
    }

    /// `in_state` is the place of the first of the key's ids that the state has. An earlier one may be on the disk.
    pub(super) fn take_location(&mut self, ticket: Ticket, in_state: Option<usize>, job: Option<KeyId>, as_of: Index) {
        let call = &mut self.calls.table[ticket].call;
        // Only an open job can be completed, so the disk is not asked about that.
        if let Action::Begin(transaction) = &mut call.action
            && let Some((completion, job)) = transaction.spec.completes.as_mut().zip(job)
        {
            completion.job = job;
        }
        let mut ids = ids_of_key(call, &self.view);
        let otherwise = in_state.map_or(call.id, |place| ids[place]);
        ids.truncate(in_state.unwrap_or(ids.len()));
        if ids.is_empty() {
            self.start_with(ticket, otherwise);
        } else {
            self.look_up(ticket, ids, as_of, Phase::Resolving { in_state });
        }
    }

    /// `found` is the place of the first of the ids that the state has, or the disk as of the entry `through`.
    pub(super) fn take_resolution(&mut self, ticket: Ticket, found: Option<usize>, through: Index) {
        let call = &self.calls.table[ticket].call;
        let mut ids = ids_of_key(call, &self.view);
        let id = found.map_or(call.id, |place| ids[place]);
        ids.truncate(found.unwrap_or(ids.len()));
        ids.retain(|&missed| missed != id && missed.kind() == Kind::Job);
        if ids.is_empty() {
            self.start_with(ticket, id)
        } else {
            self.confirm(ticket, ids, through, Phase::Resolved(id))
        }
    }

    /// Follows a check that has found neither the submission nor any of its jobs.
    pub(super) fn confirm_other_job_ids(&mut self, ticket: Ticket, through: Index) {
        let pending = &self.calls.table[ticket];
        let ids = Vec::from_iter(other_job_ids(pending.call.action.jobs(), &self.view).into_iter().map(|(_, id)| id));
        if ids.is_empty() || pending.objections.is_some() {
            self.submit(ticket, through, None);
        } else {
            self.confirm(ticket, ids, through, Phase::Checked(through));
        }
    }

    fn confirm(&mut self, ticket: Ticket, ids: Vec<KeyId>, through: Index, phase: Phase) {
        self.ask(ticket, Question::Confirm { ids, through });
        self.calls.table[ticket].phase = phase;
    }

    pub(super) fn take_confirmation(&mut self, ticket: Ticket, may_have_moved: bool) {
        match self.calls.table[ticket].phase {
            Phase::Resolved(_) if may_have_moved => self.resolve(ticket),
            Phase::Resolved(id) => self.start_with(ticket, id),
            Phase::Checked(_) if may_have_moved => self.screen(ticket),
            Phase::Checked(through) => self.submit(ticket, through, None),
            _ => unreachable!("no other call asks for one"),
        }
    }

    fn start_with(&mut self, ticket: Ticket, id: KeyId) {
        let pending = &mut self.calls.table[ticket];
        pending.is_imported = id != pending.call.id;
        pending.call.id = id;
        self.start(ticket);
    }

    /// Has a transaction count as the one on record if format 4, or another letter case, would have given it that fingerprint.
    pub(super) fn match_imported(&mut self, ticket: Ticket, on_record: Fingerprint) {
        let pending = &mut self.calls.table[ticket];
        if let Action::Begin(transaction) = &pending.call.action
            && !transaction.fingerprint.matches(on_record)
            && (transaction.has_fingerprint_in_another_case(on_record)
                || (self.view.has_imported_keys()
                    && transaction.had_fingerprint_in_format4(on_record, pending.call.completed_job.as_deref())))
        {
            pending.fingerprint = Some(on_record);
        }
    }
}
