//! Spreads streams over the fronts, a few at a time, as after a replica's outage.
//!
//! In a crowded cluster the leader keeps none, if enough others can carry them. Its network is the busiest already,
//! and then its failure costs an election, but no reconnecting. While a follower is missing it keeps half a share, which
//! leaves it room to feed that follower when it returns.

use std::time::Duration;

use crate::Name;

/// With fewer streams than this on each front, they cost too little to be worth the leader's shorter path.
const CROWD: usize = 256;
/// An election leaves a backlog, which moving streams would add to.
const REST_AFTER_ELECTION: Duration = Duration::from_secs(2);
/// A front sheds all of its excess in about a second, unless that would be more than this.
const MOST_MOVES_PER_S: f64 = 1500.0;

/// Another front that is serving.
pub(crate) struct Neighbour<'a> {
    pub(crate) address: &'a Name,
    pub(crate) streams: usize,
    pub(crate) leads: bool,
}

#[derive(Default)]
pub(super) struct Balance {
    is_crowded: bool,
    share: Option<usize>,
    /// The address of the front with the most room.
    pub(super) roomiest: Name,
    /// The moves that are due, which may be less than one.
    due: f64,
    rest: Duration,
}

impl Balance {
    pub(super) fn survey(&mut self, own: usize, leads: bool, neighbours: &[Neighbour]) {
        let all = own + neighbours.iter().map(|front| front.streams).sum::<usize>();
        // Once crowded it stays so for longer, or a number that hovers would empty and fill the leader by turns.
        self.is_crowded = all > CROWD * (neighbours.len() + 1) / if self.is_crowded { 2 } else { 1 };
        let is_crowded = self.is_crowded;
        let hosts = || neighbours.iter().filter(|front| !(is_crowded && front.leads));
        let Some(roomiest) = hosts().min_by_key(|front| front.streams) else {
            self.rest = if is_crowded { REST_AFTER_ELECTION } else { Duration::ZERO };
            return self.share = None;
        };
        self.roomiest.clone_from(roomiest.address);
        let mean = (own + hosts().map(|front| front.streams).sum::<usize>()) / (hosts().count() + 1);
        self.share = Some(match neighbours.len() {
            4.. if leads && is_crowded => 0,
            3 if leads && is_crowded => all / 7,
            _ => mean + mean / 10 + 2,
        });
    }

    /// How many of its streams to ask to move, `elapsed` after the last time.
    pub(super) fn moves(&mut self, own: usize, elapsed: Duration) -> usize {
        self.rest = self.rest.saturating_sub(elapsed);
        let excess = self.share.filter(|_| self.rest.is_zero()).map_or(0, |share| own.saturating_sub(share));
        self.due = self.due.fract() + (excess as f64).min(MOST_MOVES_PER_S) * elapsed.as_secs_f64();
        self.due as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Where the streams are after 20 s. The first front leads.
    fn settle<const N: usize>(mut streams: [usize; N]) -> [usize; N] {
        let addresses: [Name; N] = std::array::from_fn(|front| front.to_string().into());
        let mut balances: [Balance; N] = std::array::from_fn(|_| Balance::default());
        for own in (0..N).cycle().take(1000 * N) {
            let neighbour = |at: usize| Neighbour { address: &addresses[at], streams: streams[at], leads: at == 0 };
            let neighbours: Vec<_> = (0..N).filter(|&at| at != own).map(neighbour).collect();
            balances[own].survey(streams[own], own == 0, &neighbours);
            let moves = balances[own].moves(streams[own], Duration::from_millis(20));
            streams[own] -= moves;
            streams[balances[own].roomiest.parse::<usize>().unwrap()] += moves;
        }
        streams
    }

    #[test]
    fn a_crowded_leader_gives_its_streams_to_a_replica_that_returns() {
        assert_eq!(settle([5000, 5000, 5000, 5000, 0]), [0, 5000, 5000, 5000, 5000]);
    }

    #[test]
    fn it_keeps_half_while_one_follower_is_missing() {
        assert_eq!(settle([5250; 4]), [3000, 6000, 6000, 6000]);
    }

    #[test]
    fn it_keeps_them_while_two_are_missing_or_they_are_few() {
        assert_eq!(settle([5000; 3]), [5000; 3]);
        assert_eq!(settle([20; 5]), [20; 5]);
        assert!(settle([50, 50, 50, 50, 0])[4] > 10);
    }
}
