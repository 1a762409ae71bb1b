//! The gateways that a connection knows of, and how its last attempt at each ended.

use gavel_proto::{Code, Problem};

#[derive(Clone, PartialEq)]
pub(super) enum Outcome {
    /// It has not been tried, or it answered.
    Reachable,
    NoAnswer,
    /// It will never serve this connection.
    Refused(Problem),
}

struct Known {
    address: String,
    is_given: bool,
    outcome: Outcome,
}

pub(super) struct Endpoints(Vec<Known>);

impl Endpoints {
    pub(super) fn new(mut given: Vec<String>, random: &mut fastrand::Rng) -> Self {
        random.shuffle(&mut given);
        Self(given.into_iter().map(|address| Known { address, is_given: true, outcome: Outcome::Reachable }).collect())
    }

    pub(super) fn learn(&mut self, listed: &[String], random: &mut fastrand::Rng) {
        self.0.retain(|known| known.is_given || listed.contains(&known.address));
        for address in listed {
            if self.0.iter().all(|known| known.address != *address) {
                let learned = Known { address: address.clone(), is_given: false, outcome: Outcome::Reachable };
                self.0.insert(random.usize(..=self.0.len()), learned);
            }
        }
    }

    pub(super) fn note(&mut self, address: &str, outcome: Outcome) {
        if let Some(known) = self.0.iter_mut().find(|known| known.address == address) {
            known.outcome = outcome;
        }
    }

    /// Every address, from the one after `last` round to that one, but with those that did not answer at the end.
    pub(super) fn round(&self, last: &str) -> Vec<String> {
        let start = self.0.iter().position(|known| known.address == last).map_or(0, |place| place + 1);
        let mut round: Vec<_> = self.0[start..].iter().chain(&self.0[..start]).collect();
        round.sort_by_key(|known| known.outcome != Outcome::Reachable || known.address == last);
        round.into_iter().map(|known| known.address.clone()).collect()
    }

    /// Why to stop trying: every gateway has refused for good, or most have refused the token.
    /// A learned address that gives no answer may only be out of reach from here, and is not counted.
    pub(super) fn final_refusal(&self) -> Option<Problem> {
        let counted = self.0.iter().filter(|known| known.is_given || known.outcome != Outcome::NoAnswer);
        let outcomes: Vec<_> = counted.map(|known| &known.outcome).collect();
        let refusals = outcomes.iter().filter_map(|outcome| match outcome {
            Outcome::Refused(problem) => Some(problem),
            Outcome::Reachable | Outcome::NoAnswer => None,
        });
        let mut of_token = refusals.clone().filter(|problem| problem.code() == Code::Unauthenticated);
        if 2 * of_token.clone().count() > outcomes.len() {
            return of_token.next().cloned();
        }
        refusals.clone().next().filter(|_| refusals.count() == outcomes.len()).cloned()
    }
}
