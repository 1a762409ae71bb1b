//! The addresses that a connection was given or has learned, and the order in which to dial them.
//!
//! What the replicas list may be out of reach from here, or another spelling of what was given. So the given addresses
//! are the first choice until a listed one has worked, and the listed ones from then on. The others are spares.

use std::collections::VecDeque;

use super::Endpoint;

const MOST_LISTED: usize = 64;

pub(super) struct Addresses {
    /// The last is the one in use, and the first is the next in turn.
    known: VecDeque<Known>,
    listed: Vec<String>,
    trusts_list: bool,
}

struct Known {
    endpoint: Endpoint,
    is_given: bool,
    /// The listed address of the replica that last answered here, if it is not this one.
    alias_of: Option<String>,
}

pub(super) struct Choice {
    pub(super) endpoint: Endpoint,
    /// It may well be dead or out of reach, so nothing waits for it.
    pub(super) is_spare: bool,
}

impl Known {
    fn address(&self) -> &str {
        self.endpoint.address()
    }

    fn replica(&self) -> &str {
        self.alias_of.as_deref().unwrap_or(self.address())
    }

    fn leads_to(&self, address: &str) -> bool {
        self.address() == address || self.replica() == address
    }
}

impl Addresses {
    pub(super) fn new(mut given: Vec<Endpoint>) -> Self {
        // Each process has its own order, so a failed replica's streams spread over all the others.
        fastrand::shuffle(&mut given);
        let known = given.into_iter().map(|endpoint| Known { endpoint, is_given: true, alias_of: None }).collect();
        Self { known, listed: Vec::new(), trusts_list: false }
    }

    fn last(&self) -> &Known {
        self.known.back().expect("there is an endpoint")
    }

    pub(super) fn in_use(&self) -> &Endpoint {
        &self.last().endpoint
    }

    pub(super) fn is_at(&self, address: &str) -> bool {
        self.last().leads_to(address)
    }

    pub(super) fn was_given(&self, address: &str) -> bool {
        self.known.iter().any(|known| known.is_given && known.leads_to(address))
    }

    pub(super) fn adopt(&mut self, endpoint: &Endpoint) {
        let place = self.known.iter().position(|known| known.address() == endpoint.address());
        self.known.rotate_left(place.expect("nothing is learned during a search") + 1);
    }

    /// Takes the list of the replica in use, which has its own address first.
    pub(super) fn learn(&mut self, listed: &[String], parse: impl Fn(&str) -> Option<Endpoint>) {
        let Some(own) = listed.first() else { return };
        self.listed = listed.iter().take(MOST_LISTED).cloned().collect();
        let is_listed = |known: &Known| self.listed.iter().any(|address| address == known.address());
        let mut in_use = self.known.pop_back().expect("there is an endpoint");
        self.trusts_list |= is_listed(&in_use);
        in_use.alias_of = Some(own.clone());
        self.known.retain(|known| known.is_given || is_listed(known));
        self.known.push_back(in_use);
        for listed in &self.listed {
            if let Some(known) = self.known.iter_mut().find(|known| known.address() == listed) {
                known.alias_of = None;
            } else if let Some(endpoint) = parse(listed).filter(|endpoint| endpoint.address() == listed) {
                let place = fastrand::usize(..self.known.len());
                self.known.insert(place, Known { endpoint, is_given: false, alias_of: None });
            }
        }
    }

    fn is_listed(&self, address: &str) -> bool {
        self.listed.iter().any(|listed| listed == address)
    }

    fn is_first_choice(&self, known: &Known) -> bool {
        if self.trusts_list { self.is_listed(known.address()) } else { known.is_given }
    }

    /// The first choices, and the one in use.
    pub(super) fn best(&self) -> Vec<String> {
        let is_best = |known: &&Known| self.is_first_choice(known) || known.address() == self.last().address();
        self.known.iter().filter(is_best).map(|known| known.address().into()).collect()
    }

    /// First choices and spares by turns, after the replica that it `aim`s for. Second spellings come last of all.
    pub(super) fn order(&self, aim: Option<&str>) -> Vec<Choice> {
        let is_aim = |known: &Known| aim.is_some_and(|aim| known.leads_to(aim));
        let is_doubtful = |known: &Known| {
            known.replica() == self.last().replica() || known.alias_of.as_ref().is_some_and(|it| !self.is_listed(it))
        };
        let mut ranked = Vec::from_iter(&self.known);
        ranked.sort_by_key(|known| (!is_aim(known), !self.is_first_choice(known), is_doubtful(known)));

        let (mut firsts, mut spares, mut twins) = (Vec::new(), Vec::new(), Vec::new());
        for (place, known) in ranked.iter().enumerate() {
            let is_twin = ranked[..place].iter().any(|earlier| earlier.replica() == known.replica());
            let is_spare = is_twin || !(place == 0 || self.is_first_choice(known));
            let group = match (is_twin, is_spare) {
                (true, _) => &mut twins,
                (_, true) => &mut spares,
                _ => &mut firsts,
            };
            group.push(Choice { endpoint: known.endpoint.clone(), is_spare });
        }
        let mut spares = spares.into_iter();
        let by_turns = firsts.into_iter().flat_map(|first| [Some(first), spares.next()]).flatten();
        let mut order = Vec::from_iter(by_turns);
        order.extend(spares.chain(twins));
        order
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Hosts are single letters here.
    fn spelt(hosts: &str) -> Vec<String> {
        hosts.chars().map(|host| format!("{host}:1")).collect()
    }

    fn parse(address: &str) -> Option<Endpoint> {
        Endpoint::new(address, None, &Default::default()).ok()
    }

    fn given(hosts: &str) -> Addresses {
        Addresses::new(spelt(hosts).iter().flat_map(|address| parse(address)).collect())
    }

    fn welcome(addresses: &mut Addresses, at: &str, listed: &str) {
        addresses.adopt(&parse(&spelt(at)[0]).unwrap());
        addresses.learn(&spelt(listed), parse);
    }

    /// Spares are in upper case.
    fn order(addresses: &Addresses, aim: Option<&str>) -> String {
        let letter = |choice: &Choice| {
            let host = &choice.endpoint.address()[..1];
            if choice.is_spare { host.to_uppercase() } else { host.to_owned() }
        };
        addresses.order(aim).iter().map(letter).collect()
    }

    #[test]
    fn replaced_replicas_become_spares_if_they_were_given_and_are_dropped_if_not() {
        let mut addresses = given("a");
        welcome(&mut addresses, "a", "ab");
        welcome(&mut addresses, "b", "bc");
        assert_eq!(order(&addresses, None), "cAb");
        welcome(&mut addresses, "c", "cd");
        assert_eq!(order(&addresses, None), "dAc");
    }

    #[test]
    fn a_second_spelling_comes_last_and_the_one_that_works_is_preferred() {
        let mut addresses = given("xy");
        welcome(&mut addresses, "y", "bac");
        welcome(&mut addresses, "x", "abc");
        assert_eq!(order(&addresses, None)[..3], *"yCx");
        assert_eq!(order(&addresses, Some("a:1"))[..3], *"xCy");
        assert_eq!(order(&addresses, Some("c:1"))[..3], *"cyx");

        welcome(&mut addresses, "c", "cab");
        assert!(["abc", "bac"].contains(&&order(&addresses, None)[..3]));
    }

    #[test]
    fn a_list_that_makes_no_sense_does_no_harm() {
        let mut addresses = given("a");
        addresses.learn(&["a:1", "no-port", "https://b:1", "a:1"].map(String::from), parse);
        addresses.learn(&[], parse);
        assert_eq!(order(&addresses, None), "a");
        addresses.learn(&["no-port".into()], parse);
        assert_eq!(order(&addresses, None), "a");
    }
}
