//! Answers what handlers ask of the state about calls that are off the usual path.

use super::Applier;
use crate::{
    Code, Index, KeyId, QueueScope, Refusal, StreamId,
    handler::{Action, held_by_a_transaction},
    mail::{ImportedJob, Outcome, Question, Unfinished},
    state::{KeyOrigin, State, Whereabouts},
};

pub(super) fn answer(question: Question, state: &State, as_of: Index) -> Outcome {
    let is_in_state = |id: &KeyId| state.open(*id).is_some() || state.is_reserved(*id);
    match question {
        Question::Locate { key, completed_job } => Outcome::Located {
            key: key.iter().position(is_in_state),
            completed_job: completed_job.into_iter().find(is_in_state),
            as_of,
        },
        Question::Confirm { ids, through } => Outcome::Confirmed {
            may_have_moved: ids.into_iter().any(|id| state.locate(id, None, through) != Whereabouts::Absent),
        },
        Question::Screen { id, .. } if state.open(id).is_some() => Outcome::Open,
        Question::Screen { action, other_job_ids, scope, origin, has_caught_up, .. } => {
            let imported_job = find_imported_job(&other_job_ids, state);
            let is_allowed = scope.map_or(Ok(()), |scope| check_completed_queue(&action, &scope, state));
            if is_allowed.is_err() && !has_caught_up {
                return Outcome::MayBeBehind;
            }
            let admission = action.admit(state);
            // As in the log, a key that may have run comes first, since `invalid` says that nothing was done.
            // Other refusals only put the call off, and a replica that lags must not make them final.
            let is_refused = admission.as_ref().is_err_and(|refusal| refusal.code == crate::Code::Invalid);
            let keys = if is_refused { screen_keys(&action, origin, state) } else { Ok(()) };
            // The cluster may have been reopened.
            if is_refused && keys.is_err() && !has_caught_up {
                return Outcome::MayBeBehind;
            }
            Outcome::Screened { refusal: is_allowed.and(keys).and(admission).err(), imported_job, as_of }
        }
    }
}

impl Applier {
    /// Returns nothing if the call now watches its job.
    pub(super) fn place(&mut self, stream: StreamId, mut call: Unfinished) -> Option<Outcome> {
        // A key that was neither in memory, finished nor on the shelf at one entry had not been submitted by then.
        let may_have_moved = self.shelf_used_at >= call.missed_at.unwrap_or(call.through);
        let shelved = call.shelved.take();
        match (self.state.locate(call.watch.id, shelved.as_deref(), call.through), shelved) {
            (Whereabouts::Shelved, Some(job)) if !call.is_cancellation => self.watch_shelved(stream, &call.watch, &job),
            (Whereabouts::Shelved | Whereabouts::Doomed, Some(job)) => Some(Outcome::Recall(job)),
            (Whereabouts::InMemory | Whereabouts::Moved, _) if may_have_moved => Some(Outcome::Moved),
            (Whereabouts::Absent, _) if may_have_moved && call.has_later_record => Some(Outcome::Moved),
            _ => Some(Outcome::Refused(explain_absence(&call, &self.state))),
        }
    }
}

fn explain_absence(Unfinished { watch, key, origin, is_imported, .. }: &Unfinished, state: &State) -> Refusal {
    let is_submission = watch.fingerprint.is_some();
    match state.check_unused(watch.id, key, *origin) {
        Err(refusal) => refusal,
        Ok(()) if *is_imported && (is_submission || !state.is_reserved(watch.id)) => held_by_a_transaction(),
        Ok(()) => Refusal::new(Code::NotFound, format!("nothing has been saved under key {key:?} so far")),
    }
}

fn screen_keys(action: &Action, origin: KeyOrigin, state: &State) -> Result<(), Refusal> {
    match action {
        Action::Begin(it) => {
            let token = it.spec.completes.as_ref().map(|completion| completion.token);
            state.screen_keys((it.id, &it.key), origin, token, &it.spec.jobs)
        }
        Action::Enqueue(job) | Action::Retry(job, _) => state.screen_keys((job.id, &job.key), origin, None, &[]),
        Action::Read | Action::Cancel | Action::Resolve(_) => Ok(()),
    }
}

fn check_completed_queue(action: &Action, scope: &QueueScope, state: &State) -> Result<(), Refusal> {
    let Action::Begin(transaction) = action else { return Ok(()) };
    let is_within = transaction.spec.completes.iter().all(|completion| state.completes_within(completion, scope));
    if is_within { Ok(()) } else { Err(scope.refusal()) }
}

/// The first of these jobs' ids that the state has.
fn find_imported_job(other_ids: &[(usize, KeyId)], state: &State) -> Option<ImportedJob> {
    other_ids.iter().find_map(|&(position, id)| {
        let open = state.open(id).map(|_| ImportedJob::OnRecord(position));
        open.or(state.is_reserved(id).then_some(ImportedJob::Reserved))
    })
}
