//! The gateways that a connection knows of, and the order in which to try them.

use std::collections::VecDeque;

use gavel_proto::{Code, Problem};

#[derive(Default)]
struct Known {
    address: String,
    is_given: bool,
    is_listed: bool,
    /// It is listed once among others, so it leads to one gateway alone.
    is_exclusive: bool,
    /// Its last attempt got no greeting.
    has_failed: bool,
    /// Its last failure was a drill's refusal.
    is_drill: bool,
    /// Its last word, if that was that it will never serve this connection.
    refusal: Option<Problem>,
}

pub(super) struct Endpoints {
    /// The next to be tried is first.
    known: Vec<Known>,
    learns: bool,
}

impl Endpoints {
    pub(super) fn new(mut given: Vec<String>, learns: bool, random: &mut fastrand::Rng) -> Self {
        random.shuffle(&mut given);
        let known = given.into_iter().map(|address| Known { address, is_given: true, ..Known::default() });
        Self { known: known.collect(), learns }
    }

    pub(super) fn addresses(&self) -> impl ExactSizeIterator<Item = &String> {
        self.known.iter().map(|known| &known.address)
    }

    pub(super) fn learn(&mut self, listed: &[String], random: &mut fastrand::Rng) {
        self.known.retain(|known| known.is_given || listed.contains(&known.address));
        for address in listed.iter().filter(|_| self.learns) {
            if self.known.iter().all(|known| known.address != *address) {
                let learned = Known { address: address.clone(), ..Known::default() };
                self.known.insert(random.usize(..=self.known.len()), learned);
            }
        }
        for known in &mut self.known {
            let listings = listed.iter().filter(|&address| *address == known.address).count();
            known.is_listed = listings > 0;
            known.is_exclusive = listings == 1 && listed.len() > 1;
        }
    }

    /// Takes the list of a gateway that cannot serve, which may be older than any other.
    pub(super) fn learn_if_ignorant(&mut self, listed: &[String], random: &mut fastrand::Rng) {
        if !self.known.iter().any(|known| known.is_listed) {
            self.learn(listed, random);
        }
    }

    pub(super) fn are_all_drills(&self) -> bool {
        self.known.iter().all(|known| known.is_drill || !known.is_given)
    }

    pub(super) fn may_have_several(&self) -> bool {
        self.learns || self.known.len() > 1
    }

    /// Whether any address could lead to another gateway than the one at `current`.
    pub(super) fn may_lead_elsewhere(&self, current: &str) -> bool {
        self.known.iter().any(|known| known.address != current || !known.is_exclusive)
    }

    /// Puts those that are not listed after the rest, then those that failed, and the one that is being left last.
    pub(super) fn start_search(&mut self, leaving: &str, try_first: &str) {
        self.known.sort_by_key(|known| (known.address == leaving, known.has_failed, !known.is_listed));
        self.known.sort_by_key(|known| known.address != try_first);
    }

    /// Each address, and whether it was given. The current stream's is passed over if it is listed, since it is then no
    /// balancer's, unless there is no other.
    pub(super) fn worth_trying(&self, current: Option<&str>) -> impl Iterator<Item = (&String, bool)> {
        let is_own = move |known: &Known| known.is_listed && Some(&*known.address) == current;
        let has_others = !self.known.iter().all(is_own);
        let others = self.known.iter().filter(move |known| !(has_others && is_own(known)));
        others.map(|known| (&known.address, known.is_given))
    }

    /// Given and learned addresses take turns, since all the given ones may be retired, or all the learned out of reach.
    pub(super) fn round(&self, current: Option<&str>) -> VecDeque<String> {
        let mut turns = [0, 0];
        let mut round = Vec::from_iter(self.worth_trying(current).map(|(address, is_given)| {
            turns[usize::from(is_given)] += 1;
            (turns[usize::from(is_given)], address.clone())
        }));
        round.sort_by_key(|&(turn, _)| turn);
        round.into_iter().map(|(_, address)| address).collect()
    }

    pub(super) fn put_last(&mut self, address: &str) {
        self.known.sort_by_key(|known| known.address == address);
    }

    /// Records how an attempt ended: with a greeting, or else with this problem.
    pub(super) fn note(&mut self, address: &str, failure: Option<&Problem>) {
        let Some(known) = self.known.iter_mut().find(|known| known.address == address) else { return };
        known.has_failed = failure.is_some();
        known.is_drill = failure.map_or(known.is_drill, |problem| problem.code() == Code::Conflict);
        known.refusal = failure.filter(|why| why.code() == Code::Overloaded || !why.code().is_retryable()).cloned();
    }

    /// Once a gateway has taken the stream, the others may have changed their minds too, as with a new token.
    pub(super) fn forget_refusals(&mut self) {
        self.known.iter_mut().for_each(|known| known.refusal = None);
    }

    /// These say more of why there is no stream than an endpoint that does not answer.
    pub(super) fn refusals(&self) -> impl Iterator<Item = &Problem> {
        self.known.iter().flat_map(|known| &known.refusal)
    }

    /// Why calls fail at once: every gateway has refused or would, or most have refused the token.
    /// A learned address that gives no answer may only be out of reach from here, and is not counted.
    pub(super) fn general_refusal(&self) -> Option<Problem> {
        let is_counted = |known: &&Known| known.is_given || !known.has_failed || known.refusal.is_some();
        let counted = self.known.iter().filter(is_counted).count();
        let refusals: Vec<_> = self.refusals().collect();
        let of_token: Vec<_> = refusals.iter().filter(|problem| problem.code() == Code::Unauthenticated).collect();
        if 2 * of_token.len() > counted {
            return Some(Problem::clone(of_token[0]));
        }
        let is_unanimous = refusals.len() == counted;
        let general = refusals.into_iter().filter(|problem| is_unanimous || problem.holds_everywhere);
        // One that is only full may have room later.
        let mildest = general.min_by_key(|problem| !problem.code().is_retryable())?;
        Some(Problem { holds_everywhere: true, ..mildest.clone() })
    }
}
