//! Finds UUIDs and ULIDs that were stored in format 4, which told their letter cases apart.
//!
//! Such a key has the id of its exact text, and only that hash was kept. So it is looked for as it was sent, then in
//! lower case, and then in upper case, and the first that exists is the one that is meant. Two that format 4 kept apart
//! thus stay apart. New work always gets the folded id, so the other ids can only finish or expire, and never appear.
//! The exception is a job of an imported transaction that is still undecided, whose id is reserved.

use super::{Action, Call, Handler, Stage};
use crate::{Code, Fingerprint, JobSpec, KeyId, Keyed, Refusal, Ticket, state::State};

/// A job of a transaction, whose key is in use under an imported id.
#[derive(Clone, Copy)]
pub(super) enum ImportedJob {
    OnRecord(usize),
    Reserved,
}

/// The ids other than their own under which these jobs' keys may be stored, each with its job's position.
pub(super) fn other_job_ids(jobs: &[Keyed<JobSpec>], state: &State) -> Vec<(usize, KeyId)> {
    let ids = jobs.iter().enumerate().flat_map(|(position, job)| {
        let others = state.imported_ids(job.id, &job.key).into_iter().filter(|&id| id != job.id);
        others.map(move |id| (position, id))
    });
    ids.collect()
}

/// The position of the job whose id was at this place in a look-up, which lists the jobs' own ids and then the others.
pub(super) fn job_at(place: usize, jobs: &[Keyed<JobSpec>], state: &State) -> usize {
    place.checked_sub(jobs.len()).map_or(place, |other| other_job_ids(jobs, state)[other].0)
}

/// The first of the other ids that the state has. What it lacks now can only be on the disk.
pub(super) fn find_in_state(other_ids: &[(usize, KeyId)], state: &State) -> Option<ImportedJob> {
    other_ids.iter().find_map(|&(position, id)| {
        let open = state.open(id).map(|_| ImportedJob::OnRecord(position));
        open.or(state.is_reserved(id).then_some(ImportedJob::Reserved))
    })
}

pub(super) fn held_by_a_transaction() -> Refusal {
    let detail = "a job's key is held, in another letter case, by a transaction that was undecided; try again shortly";
    Refusal::new(Code::Conflict, detail)
}

fn is_in_state(id: KeyId, state: &State) -> bool {
    state.open(id).is_some() || state.is_reserved(id)
}

/// Has a transaction's `completes` name an imported job by that job's own id. Only an open job can be completed.
fn resolve_completion(Call { action, completed_job, .. }: &mut Call, state: &State) {
    if let Action::Begin(transaction) = action
        && let Some((completion, key)) = transaction.spec.completes.as_mut().zip(completed_job.as_ref())
        && let Some(id) = state.imported_ids(completion.job, key).into_iter().find(|&id| is_in_state(id, state))
    {
        completion.job = id;
    }
}

impl Handler {
    /// Starts a call, once it is known which id its key stands for.
    pub(super) fn resolve(&mut self, ticket: Ticket, state: &State) {
        let call = &mut self.calls.pending.get_mut(&ticket).expect("the call is pending").call;
        resolve_completion(call, state);
        // Its id is not that of its key.
        if let Action::Resolve(_) = call.action {
            return self.start(ticket, state);
        }
        let mut ids = state.imported_ids(call.id, &call.key);
        let in_state = ids.iter().position(|&id| is_in_state(id, state));
        let otherwise = in_state.map_or(call.id, |place| ids[place]);
        ids.truncate(in_state.unwrap_or(ids.len()));
        if ids.is_empty() {
            return self.start_with(ticket, otherwise, state);
        }
        self.calls.look_up(ticket, ids);
        self.calls.set_stage(ticket, Stage::Resolving { otherwise });
    }

    /// `on_disk` is the place of the first of the ids that has a record.
    pub(super) fn take_resolution(&mut self, ticket: Ticket, on_disk: Option<usize>, otherwise: KeyId, state: &State) {
        let call = &self.calls.pending[&ticket].call;
        let id = on_disk.map_or(otherwise, |place| state.imported_ids(call.id, &call.key)[place]);
        self.start_with(ticket, id, state);
    }

    fn start_with(&mut self, ticket: Ticket, id: KeyId, state: &State) {
        let pending = self.calls.pending.get_mut(&ticket).expect("the call is pending");
        pending.is_imported = id != pending.call.id;
        pending.call.id = id;
        self.start(ticket, state);
    }

    /// Has a transaction count as the one on record if format 4 would have given it that fingerprint.
    pub(super) fn match_imported(&mut self, ticket: Ticket, on_record: Fingerprint, state: &State) {
        let pending = self.calls.pending.get_mut(&ticket).expect("the call is pending");
        if let Action::Begin(transaction) = &pending.call.action
            && !transaction.fingerprint.matches(on_record)
            && state.has_imported_keys()
            && transaction.had_fingerprint_in_format4(on_record, pending.call.completed_job.as_deref())
        {
            pending.fingerprint = Some(on_record);
        }
    }
}
