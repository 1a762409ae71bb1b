//! The dispatches that transactions have lately completed. From cluster version 8 on.
//!
//! Their handlers run on. A worker stops whatever a new claim's answer does not list, so it must be told of these again
//! if its stream ended first. It never says what it has heard. But all that it has missed were running when it last
//! heard anything, so they are no more than the most slots that it has had in use, silent attempts' included.

use std::collections::{BTreeMap, VecDeque};

use gavel_types::{HashMap, Sequence, SessionId};
use serde::{Deserialize, Serialize};

use super::Workers;
use crate::State;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Completed {
    most_attempts: usize,
    /// Oldest first.
    dispatches: VecDeque<Sequence>,
}

pub(crate) type Completions = HashMap<SessionId, Completed>;
/// What a snapshot holds.
pub(crate) type CompletionRows = BTreeMap<SessionId, Completed>;

impl Workers {
    /// For an attempt that is about to end.
    pub(crate) fn note_completion(&mut self, session: SessionId, dispatch: Sequence) {
        let Some(attempts) = self.open(session).filter(|it| !it.polls()).map(|it| it.used_slots()) else { return };
        let Completed { most_attempts, dispatches } = self.completions.entry(session).or_default();
        *most_attempts = attempts.max(*most_attempts);
        if dispatches.len() == *most_attempts {
            dispatches.pop_front();
        }
        dispatches.push_back(dispatch);
    }
}

impl State {
    /// Those that the worker may not know to be settled, and must not stop.
    pub fn completed_dispatches(&self, session: SessionId) -> impl Iterator<Item = Sequence> {
        self.workers.completions.get(&session).into_iter().flat_map(|it| &it.dispatches).copied()
    }
}
