//! Of two processes with one worker's name, the later keeps it, whatever any wall clock says.

use super::*;
use crate::workers::SERIAL_AT_AGE_ZERO;

const EARLIER: u64 = 1;
const LATER: u64 = 2;
const CONTESTED: Verdict = Verdict::Dismissed(Dismissal::Contested);

fn claim_at(log: &mut Log, process: u64, age_s: u64, intent: Intent) -> Verdict {
    log.run(open_worker(claim("w", process, SERIAL_AT_AGE_ZERO + 1000 * age_s, intent), &["q"], 1))
}

fn held_by(process: u64) -> (Log, Grant) {
    let mut log = Log::at_version(ClusterVersion::SIXTH);
    let grant = granted(claim_at(&mut log, process, 0, Intent::StartIfFree));
    (log, grant)
}

#[test]
fn a_new_process_replaces_the_holder_at_once() {
    let (mut log, holder) = held_by(EARLIER);
    log.wait(seconds(2));
    assert_eq!(claim_at(&mut log, LATER, 0, Intent::StartIfFree), Verdict::Dismissed(Dismissal::Held(holder.session)));
    granted(claim_at(&mut log, LATER, 1, Intent::Replace(holder.session)));
}

#[test]
fn an_earlier_process_is_stopped_once_the_holder_has_answered() {
    let (mut log, holder) = held_by(LATER);
    log.wall = log.wall + seconds(3600);
    assert_eq!(claim_at(&mut log, EARLIER, 5, Intent::StartIfFree), CONTESTED);
    assert_eq!(claim_at(&mut log, EARLIER, 6, Intent::Replace(holder.session)), CONTESTED);
    assert_eq!(log.state.check_grant(holder), Err(Some(Dismissal::Challenged)));
    log.enqueue("job", job_in("q"));
    assert_eq!(log.started(), [""; 0]);

    let answer = granted(claim_at(&mut log, LATER, 1, Intent::Resume(holder.session)));
    assert_eq!(log.started(), ["job"]);
    assert_eq!(claim_at(&mut log, EARLIER, 7, Intent::StartIfFree), Verdict::Dismissed(Dismissal::Replaced));
    assert_eq!(log.state.check_grant(answer), Ok(()));
}

/// The log's time has stood still for a minute, so the holder seems younger than its successor.
fn contested_after_an_outage() -> (Log, SessionId) {
    let (mut log, Grant { session, .. }) = held_by(EARLIER);
    assert_eq!(claim_at(&mut log, 3, 100, Intent::StartIfFree), CONTESTED);
    granted(claim_at(&mut log, EARLIER, 1, Intent::Resume(session)));
    log.elect();
    assert_eq!(claim_at(&mut log, LATER, 30, Intent::StartIfFree), CONTESTED);
    (log, session)
}

#[test]
fn an_outage_does_not_leave_the_name_to_the_earlier_process() {
    let (mut log, holder) = contested_after_an_outage();
    granted(claim_at(&mut log, EARLIER, 61, Intent::Resume(holder)));
    granted(claim_at(&mut log, LATER, 31, Intent::Replace(holder)));
}

#[test]
fn nor_to_a_dead_one() {
    let (mut log, holder) = contested_after_an_outage();
    log.direct(Directive::ExpireWorker(holder));
    granted(claim_at(&mut log, LATER, 34, Intent::StartIfFree));
}
