//! Answers what handlers ask of the state about calls that are off the usual path.

use crate::{
    Code, Index, KeyId, QueueScope, Refusal,
    handler::{Action, held_by_a_transaction},
    mail::{ImportedJob, Outcome, Question},
    state::State,
};

pub(super) fn answer(question: Question, state: &State, as_of: Index) -> Outcome {
    let is_in_state = |id: &KeyId| state.open(*id).is_some() || state.is_reserved(*id);
    match question {
        Question::Locate { key, completed_job } => Outcome::Located {
            key: key.iter().position(is_in_state),
            completed_job: completed_job.into_iter().find(is_in_state),
            as_of,
        },
        Question::Screen { id, .. } if state.open(id).is_some() => Outcome::Open,
        Question::Screen { action, other_job_ids, scope, .. } => {
            let imported_job = find_imported_job(&other_job_ids, state);
            let is_allowed = scope.map_or(Ok(()), |scope| check_completed_queue(&action, &scope, state));
            Outcome::Screened { refusal: is_allowed.and_then(|()| action.admit(state)).err(), imported_job, as_of }
        }
        Question::Explain { id, key, origin, is_imported, is_submission } => {
            Outcome::Refused(match state.check_unused(id, &key, origin) {
                Err(refusal) => refusal,
                Ok(()) if is_imported && (is_submission || !state.is_reserved(id)) => held_by_a_transaction(),
                Ok(()) => Refusal::new(Code::NotFound, format!("nothing has been saved under key {key:?} so far")),
            })
        }
    }
}

fn check_completed_queue(action: &Action, scope: &QueueScope, state: &State) -> Result<(), Refusal> {
    let Action::Begin(transaction) = action else { return Ok(()) };
    let queue = transaction.spec.completes.as_ref().and_then(|completion| state.queue_completed_by(completion));
    queue.map_or(Ok(()), |queue| scope.check(queue))
}

/// The first of these jobs' ids that the state has. What it lacks now can only be on the disk.
fn find_imported_job(other_ids: &[(usize, KeyId)], state: &State) -> Option<ImportedJob> {
    other_ids.iter().find_map(|&(position, id)| {
        let open = state.open(id).map(|_| ImportedJob::OnRecord(position));
        open.or(state.is_reserved(id).then_some(ImportedJob::Reserved))
    })
}
