//! Brings the book to rest for a restored cluster, which sends nothing again that the lost one numbered.

use std::time::Instant;

use gavel_sdk::{Vote, proto::inventory::Held};

use super::{Book, Decision, Stage};

impl Book {
    /// Starts no more prepares. `ended` are the parts whose decisions are in the database, checkpointed or not.
    pub fn wind_down(&mut self, ended: &[u64]) {
        let waiting = self.parts.iter().filter(|(_, part)| matches!(part.stage, Stage::Waiting | Stage::BackingOff(_)));
        // They may be waiting for parts that only a person can now settle.
        for number in Vec::from_iter(waiting.map(|(&number, _)| number)) {
            self.voted(number, Vote::not_now("the cluster was lost before this ran"), None);
        }
        self.to_prepare.clear();
        for part in self.parts.values_mut() {
            part.give_up_at = Some(Instant::now());
        }
        for &number in ended {
            if let Some(part) = self.parts.get_mut(&number).filter(|part| part.decision.is_none()) {
                // Nothing is run for it, so it does not matter which way it went.
                part.decision = Some(Decision { delivery: None, commit: false });
                self.finish(number);
            }
        }
    }

    /// Once nothing is running, lists what is held, and closes the gaps in what is done. The position, which is a count,
    /// is then also the highest number seen. Both are true of the database after the next checkpoint.
    pub fn take_inventory(&mut self) -> Option<Vec<Held>> {
        self.drop_answered_questions();
        let held = self.parts.iter().map(|(&number, part)| match (&part.stage, part.decision) {
            (Stage::Voted(vote), None) => Some(Held {
                part: number,
                transaction_key: part.transaction.clone(),
                voted_yes: vote.yes,
                context: part.context.clone().into(),
            }),
            _ => None,
        });
        let held: Vec<_> = held.collect::<Option<_>>()?;
        // A reservation saves its own vote, so it may be in no checkpoint.
        let highest = self.done.last().map(|run| run.end - 1).max(held.last().map(|held| held.part));
        self.done.extend(highest.map(|highest| 1..highest + 1));
        Some(held)
    }
}
