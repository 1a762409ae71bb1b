//! Spreads streams over the fronts, a few at a time, as after a replica's outage.
//!
//! In a crowded cluster the leader keeps none, if enough others can carry them. Its network is the busiest already,
//! and then its failure costs an election, but no reconnecting. While a follower is missing it keeps half a share, which
//! leaves it room to feed that follower when it returns.
//!
//! A crowd moves a [district](super::district) at a time, and one that has been scattered gathers where most of it is.

use std::{cmp::Reverse, time::Duration};

use super::{Census, District};
use crate::Name;

/// With fewer streams than this on each front, they cost too little to be worth the leader's shorter path.
const CROWD: usize = 256;
/// An election leaves a backlog, which moving streams would add to.
const REST_AFTER_ELECTION: Duration = Duration::from_secs(2);
/// A front sheds all of its excess in about a second, unless that would be more than this.
const MOST_MOVES_PER_S: f64 = 1500.0;
/// A crowded follower takes longer. A move costs as many packets as four requests, and all shed to the same front.
const SHED_WITHIN_S: f64 = 5.0;
/// As a part of a front's streams.
const GATHERED_PER_S: f64 = 0.1;
/// A front that gains no stream in this long, although it is being sent some, is probably out of their reach.
const ARRIVE_WITHIN: Duration = Duration::from_secs(2);
const SCOUTS_PER_S: f64 = 10.0;

/// A front that is serving.
pub(crate) struct Neighbour<'a> {
    pub(crate) address: &'a Name,
    pub(crate) streams: usize,
    pub(crate) census: &'a Census,
    pub(crate) leads: bool,
}

#[derive(Clone, Default)]
pub(super) struct Errand {
    /// Whose streams are to go, if not anybody's.
    pub(super) district: Option<District>,
    pub(super) to: Name,
}

#[derive(Default)]
pub(super) struct Balance {
    is_crowded: bool,
    moves_per_s: f64,
    /// The address of the front with the most room.
    pub(super) roomiest: Name,
    /// How many streams it has, and how long it has been sent more without gaining any.
    roomiest_streams: usize,
    in_vain: Duration,
    pub(super) errand: Errand,
    /// The moves that are due, which may be less than one.
    due: f64,
    rest: Duration,
}

/// The most streams that a front of a crowded cluster keeps.
fn fullest(mean: usize) -> usize {
    mean + mean / 25 + 2
}

impl Balance {
    pub(super) fn survey(&mut self, own: &Neighbour, neighbours: &[Neighbour]) {
        let all = own.streams + neighbours.iter().map(|front| front.streams).sum::<usize>();
        // Once crowded it stays so for longer, or a number that hovers would empty and fill the leader by turns.
        self.is_crowded = all > CROWD * (neighbours.len() + 1) / if self.is_crowded { 2 } else { 1 };
        let hosts = Vec::from_iter(neighbours.iter().filter(|front| !(self.is_crowded && front.leads)));
        let Some(roomiest) = hosts.iter().min_by_key(|front| front.streams) else {
            self.rest = if self.is_crowded { REST_AFTER_ELECTION } else { Duration::ZERO };
            return self.moves_per_s = 0.0;
        };
        // A follower reckons with what the leader is about to give up, or it would shed only to be filled again.
        let spares_leader = self.is_crowded && (own.leads || hosts.len() < neighbours.len());
        let even = (own.streams + hosts.iter().map(|front| front.streams).sum::<usize>()) / (hosts.len() + 1);
        let (leaders_share, mean) = match neighbours.len() {
            followers @ 4.. if spares_leader => (Some(0), all / followers),
            // None is sent to a leader that has less than its share, so the followers must make do among themselves.
            3 if spares_leader => (Some(all / 7), even.max(all * 2 / 7)),
            _ => (None, even),
        };
        let usual = if self.is_crowded { fullest(mean) } else { mean + mean / 10 + 2 };
        let share = leaders_share.filter(|_| own.leads).unwrap_or(usual);
        let excess = own.streams.saturating_sub(share);
        if self.roomiest != *roomiest.address || roomiest.streams > self.roomiest_streams {
            self.in_vain = Duration::ZERO;
        }
        self.roomiest.clone_from(roomiest.address);
        self.roomiest_streams = roomiest.streams;
        let by_district = self.is_crowded.then(|| self.choose(own, &hosts, mean, excess > 0)).flatten();
        let (excess, mean) = (excess as f64, mean as f64);
        self.moves_per_s = match (by_district.is_some(), own.leads, excess > 0.0) {
            (false, ..) | (_, true, false) => excess,
            (true, true, true) => excess.max(mean * GATHERED_PER_S),
            (true, false, true) => (excess / SHED_WITHIN_S).max(mean * GATHERED_PER_S / 2.0),
            (true, false, false) => mean * GATHERED_PER_S,
        };
        self.errand = match by_district {
            Some((district, to)) => Errand { district: Some(district), to: to.unwrap_or(roomiest).address.clone() },
            None => Errand { district: None, to: roomiest.address.clone() },
        };
    }

    /// The district to move next and, unless it is to start afresh wherever there is most room, its host.
    fn choose<'a>(
        &self,
        own: &Neighbour,
        hosts: &[&'a Neighbour],
        mean: usize,
        must_shed: bool,
    ) -> Option<(District, Option<&'a Neighbour<'a>>)> {
        let ours = |district| own.census.of(district);
        let has_room = |host: &Neighbour, district| host.streams + ours(district) <= fullest(mean);
        let attracts = |host: &Neighbour, district| match host.census.of(district) {
            // Those that were sent lately have yet to show in its census.
            _ if self.errand.district == Some(district) && self.errand.to == *host.address && must_shed => true,
            theirs if must_shed => theirs > 0,
            theirs => (theirs, host.address) > (ours(district), own.address),
        };
        let host_for = |district| {
            let willing = hosts.iter().copied().filter(|host| has_room(host, district) && attracts(host, district));
            willing.max_by_key(|host| (host.census.of(district), host.address))
        };
        let choices = own.census.districts().map(|district| (district, host_for(district)));
        choices.filter(|(_, host)| must_shed || host.is_some()).max_by_key(|&(district, host)| {
            (self.errand.district == Some(district), host.is_some(), Reverse(ours(district)))
        })
    }

    /// How many of its streams to ask to move, `elapsed` after the last time.
    pub(super) fn moves(&mut self, elapsed: Duration, share: f64) -> usize {
        self.rest = self.rest.saturating_sub(elapsed);
        let mut per_s = if self.rest.is_zero() { self.moves_per_s.min(MOST_MOVES_PER_S) } else { 0.0 };
        if per_s > 0.0 && self.errand.to == self.roomiest {
            self.in_vain += elapsed;
            per_s = if self.in_vain > ARRIVE_WITHIN { per_s.min(SCOUTS_PER_S) } else { per_s };
        }
        self.due = self.due.fract() + share * per_s * elapsed.as_secs_f64();
        self.due as usize
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Each front's streams after 20 s, and how many moved in all. The first front leads, and a move takes 200 ms.
    fn settle<const N: usize>(mut fronts: [Vec<District>; N]) -> ([Vec<District>; N], usize) {
        let addresses: [Name; N] = std::array::from_fn(|front| front.to_string().into());
        let mut balances: [Balance; N] = std::array::from_fn(|_| Balance::default());
        let (mut under_way, mut moved) = (VecDeque::from(vec![(0, Vec::new()); 10 * N]), 0);
        let mut censuses: [Census; N] = std::array::from_fn(|at| fronts[at].iter().copied().collect());
        for own in (0..N).cycle().take(1000 * N) {
            censuses[own] = fronts[own].iter().copied().collect();
            let front = |at: usize| Neighbour {
                address: &addresses[at],
                streams: fronts[at].len(),
                census: &censuses[at],
                leads: at == 0,
            };
            balances[own].survey(&front(own), &Vec::from_iter((0..N).filter(|&at| at != own).map(front)));
            let moves = balances[own].moves(Duration::from_millis(20), 1.0);
            let Errand { district, to } = &balances[own].errand;
            let going = fronts[own].extract_if(.., |it| district.is_none_or(|district| *it == district)).take(moves);
            under_way.push_back((to.parse().unwrap(), going.collect()));
            let (to, arrived) = under_way.pop_front().unwrap();
            moved += arrived.len();
            fronts[to].extend(arrived);
        }
        assert!(under_way.iter().all(|(_, streams)| streams.is_empty()), "it must come to rest");
        (fronts, moved)
    }

    fn from_one_machine<const N: usize>(streams: [usize; N]) -> [usize; N] {
        settle(streams.map(|streams| vec![District(0); streams])).0.map(|streams| streams.len())
    }

    /// The leader is within 1% of its share, and no follower is more than 4% over. That bounds how far one can be under.
    #[track_caller]
    fn assert_near<const N: usize>(streams: [usize; N], even: [usize; N]) {
        assert!(streams[0].abs_diff(even[0]) <= even[0] / 100, "{streams:?}");
        assert!(streams.iter().zip(even).all(|(&it, even)| it <= even + even / 25), "{streams:?}");
    }

    #[test]
    fn a_crowded_leader_gives_its_streams_to_a_replica_that_returns() {
        assert_near(from_one_machine([5000, 5000, 5000, 5000, 0]), [0, 5000, 5000, 5000, 5000]);
    }

    #[test]
    fn it_keeps_half_while_one_follower_is_missing() {
        assert_near(from_one_machine([5250; 4]), [3000, 6000, 6000, 6000]);
    }

    #[test]
    fn followers_keep_what_a_leader_with_less_than_half_does_not_have() {
        assert_eq!(from_one_machine([1200, 6200, 6300, 6300]), [1200, 6200, 6300, 6300]);
    }

    #[test]
    fn it_keeps_them_while_two_are_missing_or_they_are_few() {
        assert_eq!(from_one_machine([5000; 3]), [5000; 3]);
        assert_eq!(from_one_machine([20; 5]), [20; 5]);
        assert!(from_one_machine([50, 50, 50, 50, 0])[4] > 10);
    }

    #[test]
    fn a_front_that_nobody_reaches_is_sent_only_a_few_until_somebody_does() {
        let (addresses, census) = (["a", "b", "c"].map(Name::from), Census::default());
        let front = |at: usize, streams| Neighbour { address: &addresses[at], streams, census: &census, leads: false };
        let mut balance = Balance::default();
        let mut moves_in = |seconds: usize, arrived: usize| -> usize {
            let sweep = |_| {
                balance.survey(&front(0, 6000), &[front(1, 6000), front(2, arrived)]);
                balance.moves(Duration::from_millis(20), 1.0)
            };
            (0..50 * seconds).map(sweep).sum()
        };
        moves_in(5, 0);
        let (in_vain, once_reached) = (moves_in(10, 0), moves_in(1, 1));
        assert!((1..=200).contains(&in_vain) && once_reached > 1000, "{in_vain}, then {once_reached}");
    }

    #[test]
    fn a_machines_streams_gather_and_then_move_together() {
        let (mut fronts, mut random) = (<[Vec<District>; 5]>::default(), fastrand::Rng::with_seed(1));
        (0..20_000).for_each(|stream| fronts[random.usize(..5)].push(District((stream % 100) as u8)));
        let pairs = |fronts: &[Vec<District>]| -> usize {
            fronts.iter().map(|streams| Census::from_iter(streams.iter().copied()).districts().count()).sum()
        };
        let (mut fronts, moved) = settle(fronts);
        assert_near(fronts.each_ref().map(Vec::len), [0, 5000, 5000, 5000, 5000]);
        assert!(pairs(&fronts) <= 120 && moved < 20_000, "{} pairs, after {moved} moves", pairs(&fronts));

        fronts.swap(0, 1);
        let (fronts, moved) = settle(fronts);
        assert!(pairs(&fronts) <= 115 && moved < 6500, "{} pairs, after {moved} moves", pairs(&fronts));
    }
}
