//! One key's jobs never overlap on healthy workers, judged by when their handlers run and not by the log's attempts.

use std::collections::BTreeMap;

use gavel_core::{SessionId, Token, state::Effect};
use gavel_proto::Dispatch;

use super::{Referee, log::AppliedBatch};
use crate::work::Origin;

#[derive(Default)]
pub(crate) struct OverlapReferee {
    /// The attempts of sessions that had declared that they end them, and have not run out of their leases since.
    healthy: BTreeMap<Token, SessionId>,
    /// The concurrency key and the job of each handler that is running.
    handlers: BTreeMap<Token, (String, String)>,
}

impl OverlapReferee {
    pub(crate) fn note_stop(&mut self, token: Token) {
        self.handlers.remove(&token);
    }
}

impl Referee {
    pub(super) fn note_healthy_attempts(&mut self, AppliedBatch { applied, .. }: &AppliedBatch) {
        for effect in &applied.effects {
            match *effect {
                Effect::Dispatch(session, number) if self.log.model.ends_attempts(session) => {
                    self.overlaps.healthy.insert(self.log.model.dispatch(session, number).token, session);
                }
                Effect::Lapse(session) | Effect::Dismiss(session, _) => {
                    self.overlaps.healthy.retain(|_, worker| *worker != session);
                }
                _ => {}
            }
        }
    }

    /// A worker on a stream has begun the job's own code.
    pub(crate) fn note_handler(&mut self, dispatch: &Dispatch) {
        let spec = self.keys.by_origin[&Origin::of(&dispatch.payload)].job();
        let Some(key) = spec.concurrency_key.clone() else { return };
        let (token, job, limit) = (Token(dispatch.token), &dispatch.job_key, spec.concurrency_limit.unwrap_or(1));
        // A restore ends sessions without a word.
        let is_healthy = |token: &Token| {
            self.overlaps.healthy.get(token).is_some_and(|&session| self.log.model.ends_attempts(session))
        };

        if is_healthy(&token) {
            let earlier = self.overlaps.handlers.range(..token).filter(|(token, it)| it.0 == key && is_healthy(token));
            let jobs = Vec::from_iter(earlier.map(|(_, (_, job))| job));
            // A job takes its key once, so a later attempt may rightly find jobs with higher limits beside it.
            let has_room = !jobs.contains(&job) && (dispatch.attempt > 1 || jobs.len() < limit as usize);
            assert!(has_room, "one key's jobs must not overlap on healthy workers, and {job} runs beside {jobs:?}");
            self.count("handlers of keys on healthy workers");
        }
        self.overlaps.handlers.insert(token, (key, job.clone()));
    }
}
