//! The failure detector, and what a replica concludes from the others' pulses.

use super::{node::Disk, *};
use crate::tuning::HEARTBEAT_EVERY;

/// What A makes of B, when the test chooses the moments at which B is heard.
struct Detector {
    cluster: Cluster,
    now: Duration,
}

impl Detector {
    fn new() -> Self {
        let mut detector = Self { cluster: Cluster::formatted(3, Settings::default()), now: Duration::ZERO };
        detector.hear_after(2000);
        detector
    }

    fn hear_after(&mut self, silence_ms: u64) {
        self.now += ms(silence_ms);
        let header = Header { written_at: self.now, ..self.cluster[B].header(A) };
        self.cluster[A].set_time(self.now);
        self.cluster[A].hear(header);
    }

    /// The shortest silence, in milliseconds from the last message, after which `holds` is false.
    fn lasts(&mut self, holds: impl Fn(&Consensus) -> bool) -> Option<u64> {
        let found = (0..5000).find(|&silence| {
            self.cluster[A].set_time(self.now + ms(silence));
            !holds(&self.cluster[A])
        });
        self.cluster[A].set_time(self.now);
        found
    }

    fn timeout(&mut self) -> Option<u64> {
        self.lasts(|a| a.hears(B))
    }
}

#[test]
fn a_peer_that_was_slow_is_allowed_twice_that_silence_within_limits() {
    for (silence, timeout) in [(25, 200), (150, 300), (1099, 1100), (1100, 200)] {
        let mut detector = Detector::new();
        detector.hear_after(silence);
        assert_eq!(detector.timeout(), Some(timeout), "after {silence} ms");
    }
}

#[test]
fn the_longer_timeout_shrinks_while_the_peer_is_prompt() {
    let mut detector = Detector::new();
    detector.hear_after(400);
    for _ in 0..100 {
        detector.hear_after(25);
    }
    assert_eq!(detector.timeout(), Some(700));
}

#[test]
fn a_peer_whose_connection_has_closed_gets_no_longer_timeout_until_it_is_heard_again() {
    let mut detector = Detector::new();
    detector.hear_after(400);
    detector.cluster[A].lose(B);
    assert_eq!(detector.timeout(), Some(200));

    detector.hear_after(0);
    assert_eq!(detector.timeout(), Some(200), "a repeat shows nothing");
    detector.hear_after(25);
    assert_eq!(detector.timeout(), Some(799));
}

#[test]
fn replicas_are_in_touch_only_while_messages_pass_both_ways() {
    let mut cluster = Cluster::new(3);
    assert!(cluster[B].is_in_touch(B) && cluster[B].is_in_touch(C));
    cluster.drop_if(|packet| packet.goes(B, C));
    cluster.run(300);
    assert!(!cluster[B].is_in_touch(C) && !cluster[C].is_in_touch(B));
    assert!(cluster[B].hears(C) && !cluster[C].hears(B));
}

#[test]
fn a_pulse_that_was_overtaken_is_ignored() {
    let mut cluster = Cluster::new(3);
    let mut old = cluster.sent.iter().filter(|packet| packet.goes(A, B) && packet.raft().is_none());
    let from_before_the_election = old.find(|packet| packet.header.counts).unwrap().clone();
    cluster.drop_if(|packet| packet.raft().is_some());
    cluster.repeat(&from_before_the_election);
    cluster.run(1);
    assert!(cluster[B].leader() == Some(A) && cluster[B].is_confirmed(A));
}

#[test]
fn a_follower_forgets_a_leader_that_has_restarted_without_waiting_for_a_timeout() {
    let mut cluster = Cluster::new(3);
    cluster.restart(A, Standing::Confirmed);
    cluster.run(2);
    assert_eq!(cluster[B].leader(), None);
}

#[test]
fn a_replica_is_spare_while_the_others_are_a_majority_that_follows_its_leader() {
    let mut cluster = Cluster::new(3);
    assert!(cluster[C].is_spare());
    cluster.admits = false;
    cluster.start(B, Disk::empty(), Standing::Stale);
    cluster.run(100);
    assert!(!cluster[C].is_spare(), "B does not count");

    cluster[B].confirm();
    cluster.candidates = Some(Vec::new());
    cluster.drop_if(|packet| packet.goes(A, B));
    cluster.run(400);
    assert!(!cluster[C].is_spare(), "B follows nobody");
    cluster.restart(A, Standing::Confirmed);
    cluster.drop_if(|_| false);
    cluster.run(100);
    assert!(!cluster[C].is_spare(), "there is no leader");
}

#[test]
fn a_replica_knows_when_the_others_follow_a_leader_that_it_cannot_reach() {
    let mut cluster = Cluster::new(3);
    cluster.drop_if(|packet| packet.goes(A, B));
    cluster.run(300);
    assert!(cluster[B].is_cut_off_from_leader() && !cluster[C].is_cut_off_from_leader());
}

#[test]
fn a_route_that_has_become_longer_passes_for_a_queue_only_for_a_time() {
    let mut cluster = Cluster::new(3);
    let (mut now, pulse) = (ms(60_000), cluster[B].pulse(A));
    let mut delay_after = |time: Duration, round_trip| {
        for _ in 0..time.div_duration_f64(HEARTBEAT_EVERY) as u32 {
            now += HEARTBEAT_EVERY;
            let header = Header { written_at: now, ..cluster[B].header(A) };
            cluster[A].set_time(now);
            cluster[A].hear(header);
            cluster[A].take_pulse(header, Pulse { echo: Some(now - round_trip), ..pulse.clone() });
        }
        cluster[A].network_delay().unwrap()
    };
    assert!(delay_after(ms(1000), ms(30)) > ms(25));
    assert_eq!(delay_after(ms(30_000), ms(30)), Duration::ZERO);
}
