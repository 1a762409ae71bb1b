//! Works out how much of the cluster's limit on embedded streams this replica's gateway may use.
//!
//! The other replicas' counts arrive late. While those are rising, they are taken to have risen as much again, and only
//! this replica's own share is safe from that.

/// One part in this many of a rise is forgotten at each heartbeat, so it stands for about a third of a second.
const RISE_DECAY_DIVISOR: u32 = 16;

#[derive(Default)]
pub(super) struct StreamLimit {
    /// The others' streams, without those that have only just come.
    settled: u32,
}

impl StreamLimit {
    /// It is 0 once the cluster is known to be full. Call it with each heartbeat.
    pub(super) fn most_here(&mut self, limit: u32, replicas: u32, own: u32, others: u32) -> u32 {
        let rise = others.saturating_sub(self.settled);
        self.settled = others.min(self.settled + rise.div_ceil(RISE_DECAY_DIVISOR));
        let left = limit.saturating_sub(others);
        if own >= left { 0 } else { left.saturating_sub(rise).max(limit.div_ceil(replicas)).min(left) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replicas_whose_reports_are_late_do_not_each_take_the_same_room() {
        for heartbeats_late in 1..10 {
            let (mut limit, mut counts) = (StreamLimit::default(), vec![0; heartbeats_late]);
            for _ in 0..200 {
                let (own, reported) = (counts[counts.len() - 1], counts[counts.len() - heartbeats_late]);
                counts.push(limit.most_here(1000, 5, own, 4 * reported).clamp(own, own + 8));
            }
            assert_eq!(counts.last(), Some(&200), "{heartbeats_late} heartbeats late");
            assert_eq!(limit.most_here(1000, 5, 200, 800), 0);
        }
    }

    #[test]
    fn one_replica_soon_has_all_the_room_that_the_others_leave() {
        let mut limit = StreamLimit::default();
        assert_eq!([(); 75].map(|()| limit.most_here(1000, 5, 300, 400))[74], 600);
    }
}
