//! The hosts whose dials the doorman does not ignore: those whose connections have mostly been other than streams.
//!
//! A dial's first packet says nothing of its purpose, so its host's past is all that there is to go by.

use std::{collections::VecDeque, net::IpAddr};

use gavel_core::CallerId;

const MOST_HOSTS: usize = 64;
/// Of those, hosts that have shown no good token, as probes do not. Anybody can be one, so they displace no other.
const MOST_STRANGERS: usize = 8;
const MOST_CREDIT: u32 = 100;
/// So many dials at once, and then one in each of the doorman's turns. Beyond that, HTTP is a crowd too.
const BURST: u32 = 50;

/// The latest first.
#[derive(Default)]
pub(super) struct Spared(VecDeque<Host>);

struct Host {
    address: IpAddr,
    /// Whose token it showed last, if a good one.
    caller: Option<CallerId>,
    /// Its other connections, less its streams.
    credit: u32,
    recent_dials: u32,
}

impl Spared {
    pub(super) fn hosts(&self) -> impl Iterator<Item = IpAddr> {
        self.0.iter().filter(|host| host.recent_dials < BURST).map(|host| host.address)
    }

    /// Returns whether the host was being spared.
    pub(super) fn note_dial(&mut self, address: IpAddr) -> bool {
        let Some(host) = self.0.iter_mut().find(|host| host.address == address) else { return false };
        host.recent_dials = (host.recent_dials + 1).min(2 * BURST);
        host.recent_dials <= BURST
    }

    pub(super) fn note_connection(&mut self, address: IpAddr, is_stream: bool, caller: Option<CallerId>) {
        let place = self.0.iter().position(|host| host.address == address);
        if place.is_some_and(|place| self.0[place].caller.is_some() && caller.is_none()) {
            return;
        }
        let earlier = place.and_then(|place| self.0.remove(place));
        let mut host = Host { caller, ..earlier.unwrap_or(Host { address, caller, credit: 0, recent_dials: 0 }) };
        host.credit = host.credit.saturating_add_signed(if is_stream { -1 } else { 1 }).min(MOST_CREDIT);
        if host.credit > 0 {
            self.0.push_front(host);
        }
        if self.0.len() > MOST_HOSTS || self.places_of(None) > MOST_STRANGERS {
            // A stranger makes way, or else the oldest host of the token that has most.
            let claim = |host: &Host| (host.caller.is_none(), self.places_of(host.caller));
            let last = (0..self.0.len()).max_by_key(|&place| claim(&self.0[place]));
            self.0.remove(last.expect("there are too many"));
        }
    }

    fn places_of(&self, caller: Option<CallerId>) -> usize {
        self.0.iter().filter(|host| host.caller == caller).count()
    }

    pub(super) fn end_turn(&mut self) {
        self.0.iter_mut().for_each(|host| host.recent_dials = host.recent_dials.saturating_sub(1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KNOWN: Option<CallerId> = Some(CallerId(1));

    #[test]
    fn one_token_at_many_addresses_displaces_only_its_own_hosts() {
        let (mut spared, operator) = (Spared::default(), IpAddr::from([10, 0, 1, 1]));
        spared.note_connection(operator, false, Some(CallerId(2)));
        (0..=u8::MAX).for_each(|host| spared.note_connection([10, 0, 0, host].into(), false, KNOWN));
        assert!(spared.hosts().any(|host| host == operator), "the operator must still be spared");
    }

    #[test]
    fn a_host_is_spared_unless_it_mostly_opens_streams_or_dials_like_a_crowd() {
        let (mut spared, host) = (Spared::default(), IpAddr::from([10, 0, 0, 1]));
        [false, false, true].into_iter().for_each(|is_stream| spared.note_connection(host, is_stream, KNOWN));
        assert_eq!(Vec::from_iter(spared.hosts()), [host]);

        assert_eq!((0..1000).filter(|_| spared.note_dial(host)).count(), BURST as usize);
        assert_eq!(spared.hosts().count(), 0);
        (0..2 * BURST).for_each(|_| spared.end_turn());
        assert_eq!(spared.hosts().count(), 1);

        spared.note_connection(host, true, KNOWN);
        assert_eq!(spared.hosts().count(), 0);
    }

    #[test]
    fn only_the_latest_hosts_are_remembered() {
        let mut spared = Spared::default();
        (0..=u8::MAX).for_each(|host| spared.note_connection([10, 0, 0, host].into(), false, KNOWN));
        assert_eq!(spared.hosts().count(), MOST_HOSTS);
        assert_eq!(spared.hosts().next(), Some([10, 0, 0, u8::MAX].into()));
    }

    #[test]
    fn strangers_have_few_places_and_take_none_from_a_host_that_has_shown_a_token() {
        let (mut spared, operator) = (Spared::default(), IpAddr::from([10, 0, 1, 1]));
        spared.note_connection(operator, false, KNOWN);
        (0..=u8::MAX).for_each(|host| spared.note_connection([10, 0, 0, host].into(), false, None));
        spared.note_connection(operator, true, None);
        assert!(spared.hosts().any(|host| host == operator), "the operator must still be spared");
        assert_eq!(spared.hosts().count(), 1 + MOST_STRANGERS);
    }
}
