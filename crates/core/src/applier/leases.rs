//! Runs the leader's watch on the workers' leases. It reads every worker's row, and so runs beside the state.
//!
//! Silence counts only up to the last entry applied, and the replica mails each heartbeat before any later entry. So
//! however far behind the applier is, it never misses a worker that the leader had heard.

use std::time::Duration;

use super::{Applier, read_ahead::ReadAhead, ticker::Ticker};
use crate::{
    Epoch, LogTime,
    mail::{ApplierToReplica, LeaseNews},
    state::leases::Leases,
};

const CHECK_EVERY: Duration = Duration::from_millis(25);

pub(super) struct LeaseWatch {
    epoch: Epoch,
    /// The log's time at one moment of the monotonic clock.
    origin: (LogTime, Duration),
    leases: Leases,
    next_check_at: Duration,
    /// A check might find something that the last did not.
    has_changed: bool,
}

impl LeaseWatch {
    pub(super) fn note_change(&mut self) {
        self.has_changed = true;
    }

    pub(super) fn due_at(&self) -> Option<Duration> {
        self.has_changed.then_some(self.next_check_at)
    }
}

impl Applier {
    pub(super) fn take_lease_news(&mut self, news: LeaseNews) {
        match (news, &mut self.leases) {
            (LeaseNews::Begin(epoch, origin), watch) => {
                self.ticker = Some(Ticker::new(epoch, origin));
                let leases = Leases::new(self.settings.failover_lease);
                *watch = Some(LeaseWatch { epoch, origin, leases, next_check_at: Duration::ZERO, has_changed: true });
                self.read_ahead = Some(ReadAhead::new(epoch));
            }
            (LeaseNews::End, watch) => {
                *watch = None;
                self.read_ahead = None;
                self.ticker = None;
            }
            (LeaseNews::Heard(sessions, time), Some(watch)) => {
                sessions.into_iter().for_each(|session| watch.leases.hear(session, time));
                watch.note_change();
            }
            (LeaseNews::Congested(sessions, time), Some(watch)) => {
                sessions.into_iter().for_each(|session| watch.leases.note_congested(session, time));
            }
            (LeaseNews::Hearing(hearing, time), Some(watch)) => watch.leases.note_hearing(hearing, time),
            (LeaseNews::Stall(time), Some(watch)) => watch.leases.restart(time),
            (_, None) => unreachable!("only a leader tells of leases"),
        }
    }

    pub(super) fn check_leases(&mut self, now: Duration) {
        let Some(watch) = self.leases.as_mut().filter(|watch| watch.due_at().is_some_and(|at| at <= now)) else {
            return;
        };
        watch.next_check_at = now + CHECK_EVERY;
        watch.has_changed = false;

        let mut directives = Vec::new();
        watch.leases.check(&self.state, watch.origin.0 + now.saturating_sub(watch.origin.1), &mut directives);
        if !directives.is_empty() {
            self.to_replica.push(ApplierToReplica::Directives(watch.epoch, directives));
        }
    }
}
