//! What leaders make of a silent worker, one after another.

use super::*;
use crate::leases::{Hearing, Leases};

const STEP: Duration = Duration::from_millis(50);
pub(super) const CLEAR: Hearing = Hearing {
    is_congested: false,
    is_crowded: false,
    is_deaf: false,
    is_deaf_to_a_follower: false,
    has_lost_streams: false,
};
const WEDGED_HOME: Hearing = Hearing { is_deaf: true, is_deaf_to_a_follower: true, ..CLEAR };
const LOST_LEADER: Hearing = Hearing { is_deaf: true, ..CLEAR };

struct Watch {
    log: Log,
    leases: Leases,
    worker: SessionId,
}

impl Watch {
    fn new() -> Self {
        let mut log = Log::new();
        let worker = log.worker("worker", &["q"], 1);
        Self { log, leases: Leases::default(), worker }
    }

    fn elect(&mut self) {
        self.log.elect();
        self.leases = Leases::default();
    }

    fn has_session(&self) -> bool {
        self.log.state.worker_lease(self.worker).is_some()
    }

    fn serve(&mut self, span: Duration, hearing: Hearing) {
        for _ in 0..span.as_millis() / STEP.as_millis() {
            let (time, mut directives) = (self.log.state.time(), Vec::new());
            self.leases.note_hearing(hearing, time);
            self.leases.check(&self.log.state, time, &mut directives);
            self.log.stall(STEP);
            self.log.entry(directives, &[]);
        }
    }

    /// How long the session lasts with no heartbeat, if each leader serves for a `term`.
    fn lasts(term: Duration, hearing: Hearing) -> Duration {
        let (mut watch, mut served) = (Self::new(), Duration::ZERO);
        while watch.has_session() {
            assert!(served < seconds(20), "a dead worker's lease must end");
            watch.serve(STEP, hearing);
            served += STEP;
            if served.as_millis() % term.as_millis() == 0 {
                watch.elect();
            }
        }
        served
    }
}

#[test]
fn elections_never_end_a_session_sooner_than_one_leader_would() {
    for hearing in [CLEAR, WEDGED_HOME] {
        let alone = Watch::lasts(seconds(60), hearing);
        for term in (1200..12_000).step_by(400).map(Duration::from_millis) {
            let lasted = Watch::lasts(term, hearing);
            assert!(lasted >= alone, "it lasted {lasted:?} with terms of {term:?}, and {alone:?} with no election");
        }
    }
}

/// Every election leaves one, so to wait for it would always keep a dead worker's jobs for three leases.
#[test]
fn the_silence_of_the_last_leader_does_not_prolong_a_missed_workers_session() {
    assert_eq!(Watch::lasts(seconds(2), LOST_LEADER), Watch::lasts(seconds(2), CLEAR));
}

#[test]
fn a_heartbeat_during_a_stall_takes_back_the_mark() {
    let mut watch = Watch::new();
    watch.serve(seconds(10), WEDGED_HOME);
    let time = watch.log.state.time() + seconds(1);
    watch.leases.hear(watch.worker, time);
    watch.leases.restart(time);
    watch.log.stall(seconds(1));
    watch.log.direct(Directive::RestartDeadlines);
    watch.serve(seconds(3), CLEAR);
    assert!(watch.has_session(), "a worker that has been heard gets a full lease");
}

#[test]
fn a_change_of_leader_does_not_start_the_wait_for_a_replica_again() {
    for first_term in (1000..11_000).step_by(500).map(Duration::from_millis) {
        let mut watch = Watch::new();
        watch.serve(STEP, CLEAR);
        watch.leases.hear(watch.worker, watch.log.state.time());
        watch.serve(first_term, WEDGED_HOME);
        watch.elect();
        watch.serve(seconds(12) - first_term - STEP, WEDGED_HOME);
        assert!(watch.has_session(), "it gets three leases, with a first term of {first_term:?}");
        watch.serve(seconds(2) + 5 * STEP, WEDGED_HOME);
        assert!(!watch.has_session(), "a dead worker's lease must end, with a first term of {first_term:?}");
    }
}
