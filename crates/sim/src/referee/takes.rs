//! A take starts an attempt only if a gateway still had its caller when the job was offered, or later.

use std::{collections::BTreeMap, time::Duration};

use gavel_core::state::{Command, Effect, OfferId, TakeId, TakeProgress};

use super::{Referee, cost::commands, log::AppliedBatch};

#[derive(Default)]
pub(crate) struct TakeReferee {
    /// How many attempts takes have started.
    pub(crate) attempts: usize,
    callers: BTreeMap<TakeId, Callers>,
    offered_at: BTreeMap<OfferId, Duration>,
}

/// The connections on which gateways have read copies of one take.
#[derive(Default)]
struct Callers {
    open: usize,
    last_closed: Duration,
}

impl TakeReferee {
    pub(crate) fn note_opened(&mut self, take: TakeId) {
        self.callers.entry(take).or_default().open += 1;
    }

    /// Its gateway has answered it, has seen its caller hang up, or has died.
    pub(crate) fn note_closed(&mut self, take: TakeId, now: Duration) {
        let callers = self.callers.get_mut(&take).expect("it was opened");
        callers.open -= 1;
        callers.last_closed = now;
    }
}

impl Referee {
    pub(super) fn check_takes(&mut self, AppliedBatch { batch, applied, .. }: &AppliedBatch, now: Duration) {
        if self.takes.callers.is_empty() {
            return;
        }
        let mut claims = 0;
        for command in commands(batch) {
            match command {
                Command::Claim(take, offer) => {
                    let Callers { open, last_closed } = self.takes.callers[&take.id];
                    let offered_at = offer.map(|offer| self.takes.offered_at[&offer]);
                    assert!(open > 0 || Some(last_closed) >= offered_at, "a take that has closed must claim no job");
                    claims += 1;
                    self.note_any_offer(take.id, now);
                }
                Command::Take(take) => self.note_any_offer(take.id, now),
                _ => {}
            }
        }
        for effect in &applied.effects {
            match *effect {
                Effect::WaitEnded(take) => self.note_any_offer(take, now),
                Effect::Dispatch(session, _) if self.attempts.is_polling(session) => {
                    assert!(claims > 0, "only a claim must start a take's attempt");
                    claims -= 1;
                    self.takes.attempts += 1;
                }
                _ => {}
            }
        }
    }

    fn note_any_offer(&mut self, take: TakeId, now: Duration) {
        if let TakeProgress::Unclaimed(Some(offer)) = self.log.model.take_progress(take, None)
            && !self.takes.offered_at.contains_key(&offer)
        {
            self.takes.offered_at.insert(offer, now);
            if self.takes.callers[&take].open == 0 {
                self.count("jobs offered to takes that had closed");
            }
        }
    }
}
