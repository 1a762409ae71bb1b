//! The gateways that a connection knows of, and the order in which to try them.

use gavel_proto::{Code, Problem};

#[derive(Default)]
struct Known {
    address: String,
    is_given: bool,
    is_listed: bool,
    /// It is listed once among others, so it leads to one gateway alone.
    is_exclusive: bool,
    /// How many attempts in a row have got no greeting.
    failures: u32,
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

    /// Whether any address could lead to another gateway than the one at `current`.
    pub(super) fn may_lead_elsewhere(&self, current: &str) -> bool {
        self.known.iter().any(|known| known.address != current || !known.is_exclusive)
    }

    /// Puts those that are not listed after the rest, then those that failed, and the one that is being left last.
    pub(super) fn start_round(&mut self, leaving: &str, try_first: &str) {
        self.known.sort_by_key(|known| (known.address == leaving, known.failures > 0, !known.is_listed));
        self.known.sort_by_key(|known| known.address != try_first);
    }

    /// Moves the next address to the end of the round. Returns it, and how often it has failed.
    /// The current stream's address is passed over if it is listed, since it is then no balancer's.
    pub(super) fn take_next(&mut self, current: Option<&String>) -> (String, u32) {
        let is_own = |known: &Known| known.is_listed && Some(&known.address) == current;
        let place = self.known.iter().position(|known| !is_own(known)).unwrap_or(0);
        self.known[place..].rotate_left(1);
        let next = self.known.last().expect("a given address is never dropped");
        (next.address.clone(), next.failures)
    }

    /// Records how an attempt ended: with a greeting, or else with this problem.
    pub(super) fn note(&mut self, address: &str, failure: Option<&Problem>) {
        let Some(known) = self.known.iter_mut().find(|known| known.address == address) else { return };
        known.failures = if failure.is_some() { known.failures + 1 } else { 0 };
        known.refusal = failure.filter(|problem| !problem.code().is_retryable()).cloned();
        if failure.is_some() && !known.is_given {
            // The learned addresses may all be out of reach from here, and must not hold up the given ones.
            self.known.sort_by_key(|known| !known.is_given);
        }
    }

    /// The given addresses may all have been retired, so once one has cost a timeout, the learned ones go first.
    pub(super) fn note_timeout(&mut self, address: &str) {
        if self.known.iter().any(|known| known.address == address && known.is_given) {
            self.known.sort_by_key(|known| known.is_given);
        }
    }

    /// Once a gateway has taken the stream, the others may have changed their minds too, as with a new token.
    pub(super) fn forget_refusals(&mut self) {
        self.known.iter_mut().for_each(|known| known.refusal = None);
    }

    /// Why to stop trying: every gateway has refused for good, or most have refused the token.
    /// A learned address that gives no answer may only be out of reach from here, and is not counted.
    pub(super) fn final_refusal(&self) -> Option<Problem> {
        let is_counted = |known: &&Known| known.is_given || known.failures == 0 || known.refusal.is_some();
        let counted = self.known.iter().filter(is_counted).count();
        let refusals: Vec<_> = self.known.iter().flat_map(|known| &known.refusal).collect();
        let of_token: Vec<_> = refusals.iter().filter(|problem| problem.code() == Code::Unauthenticated).collect();
        if 2 * of_token.len() > counted {
            return Some(Problem::clone(of_token[0]));
        }
        (refusals.len() == counted).then(|| refusals[0].clone())
    }
}
