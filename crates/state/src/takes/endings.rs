//! How takes' attempts have ended, so that a worker can repeat any call and get the same answer.
//!
//! A finished job's record has no token, and most endings finish no job. So they are kept here, for a bounded time.

use std::{collections::BTreeMap, time::Duration};

use gavel_types::{Code, Refusal, Token};
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

use super::{AttemptState, TakeId, Taken};
use crate::{Ending, limits};

/// More than one, so that what a burst has left drains away.
const FORGOTTEN_PER_ENDING: usize = 8;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Outcome {
    /// Its own worker ended it, and left the job in this state.
    Reported(AttemptState),
    Cancelled,
    TimedOut,
    LeaseLapsed,
}

impl Outcome {
    pub(super) fn of(ending: &Ending, is_job_open: bool) -> Self {
        match ending {
            Ending::Cancelled => Self::Cancelled,
            Ending::TimedOut | Ending::Overran => Self::TimedOut,
            Ending::WorkerLost | Ending::WorkerLostAmong(_) => Self::LeaseLapsed,
            Ending::Succeeded(_) => Self::Reported(AttemptState::Succeeded),
            _ => Self::Reported(if is_job_open { AttemptState::Waiting } else { AttemptState::Failed }),
        }
    }

    /// What a call gets that needs the attempt to be running.
    pub(super) fn refusal(self) -> Refusal {
        superseded(match self {
            Self::Reported(_) => "its worker has ended this attempt already",
            Self::Cancelled => "the job has been cancelled",
            Self::TimedOut => "this attempt has timed out",
            Self::LeaseLapsed => "this attempt's lease has run out",
        })
    }
}

pub(super) fn superseded(why: &str) -> Refusal {
    Refusal::new(Code::AttemptSuperseded, format!("{why}; stop working on it, and take a job with a new request"))
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Ended {
    pub(super) taken: Taken,
    pub(super) outcome: Outcome,
    /// How long the cluster had served.
    at: Duration,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct EndingRows {
    /// Numbered in the order of their ending. The map is persistent, so that taking a snapshot does not copy it.
    in_order: RedBlackTreeMapSync<u64, Ended>,
    highest_forgotten: Option<Token>,
}

#[derive(Debug, Default)]
pub(super) struct Endings {
    rows: EndingRows,
    by_token: BTreeMap<Token, u64>,
    by_take: BTreeMap<TakeId, u64>,
}

impl Endings {
    pub(super) fn rows(&self) -> EndingRows {
        self.rows.clone()
    }

    pub(super) fn restore(rows: EndingRows) -> Self {
        let by_token = rows.in_order.iter().map(|(&number, ended)| (ended.taken.token, number)).collect();
        let by_take = rows.in_order.iter().map(|(&number, ended)| (ended.taken.take, number)).collect();
        Self { rows, by_token, by_take }
    }

    /// `now` is how long the cluster has served.
    pub(super) fn add(&mut self, taken: Taken, outcome: Outcome, now: Duration) {
        let number = self.rows.in_order.last().map_or(0, |(last, _)| last + 1);
        self.by_token.insert(taken.token, number);
        self.by_take.insert(taken.take, number);
        self.rows.in_order.insert_mut(number, Ended { taken, outcome, at: now });
        (0..FORGOTTEN_PER_ENDING).for_each(|_| self.forget_oldest_if_due(now));
    }

    fn forget_oldest_if_due(&mut self, now: Duration) {
        let Some((&number, oldest)) = self.rows.in_order.first() else { return };
        let is_old = now >= oldest.at + limits::ENDINGS_KEPT_FOR;
        if self.rows.in_order.size() > if is_old { limits::OLD_ENDINGS } else { limits::RECENT_ENDINGS } {
            self.by_token.remove(&oldest.taken.token);
            self.by_take.remove(&oldest.taken.take);
            self.rows.highest_forgotten = self.rows.highest_forgotten.max(Some(oldest.taken.token));
            self.rows.in_order.remove_mut(&number);
        }
    }

    /// For an attempt that stands again.
    pub(super) fn forget(&mut self, token: Token) {
        let number = self.by_token.remove(&token).expect("its ending is remembered");
        self.by_take.remove(&self.rows.in_order[&number].taken.take);
        self.rows.in_order.remove_mut(&number);
    }

    /// Fails if the take has had its attempt.
    pub(super) fn check_unused(&self, take: TakeId) -> Result<(), Refusal> {
        self.by_take.get(&take).map_or(Ok(()), |number| Err(self.rows.in_order[number].outcome.refusal()))
    }

    /// For a token that no take holds.
    pub(super) fn find(&self, token: Token) -> Result<&Ended, Refusal> {
        match self.by_token.get(&token) {
            Some(number) => Ok(&self.rows.in_order[number]),
            None if Some(token) <= self.rows.highest_forgotten => {
                let detail =
                    "this attempt is over, and too old to say how it ended; stop working on it, and read the job";
                Err(Refusal::new(Code::KeyExpired, detail))
            }
            None => Err(superseded("no attempt that was taken over HTTP has this token")),
        }
    }
}
