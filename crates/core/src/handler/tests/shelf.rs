//! Calls about jobs that are on the shelf, or that move while the disk is being read.

use super::*;
use crate::{ClusterSettings, JobState, Status};

/// "cold" waits on the shelf, behind "warm".
fn with_shelved_job() -> Fixture {
    let mut fixture = Fixture::new(Settings::default());
    turn_on(&mut fixture);
    for key in ["warm", "cold"] {
        fixture.enqueue(key, 0, Milestone::Saved);
    }
    fixture.settle();
    sweep(&mut fixture);
    fixture
}

pub(super) fn turn_on(fixture: &mut Fixture) {
    let settings = ClusterSettings { shelf_bytes: 1 << 30, hot_job_bytes: 1, ..ClusterSettings::default() };
    direct(fixture, vec![Directive::Configure(settings)]);
}

fn direct(fixture: &mut Fixture, directives: Vec<Directive>) {
    let time = LogTime(fixture.now.as_micros() as u64);
    fixture.apply(Batch { time, wall: UnixMillis(0), directives, parcels: Vec::new() }.encode());
}

fn sweep(fixture: &mut Fixture) {
    fixture.now += Duration::from_secs(1);
    direct(fixture, Vec::new());
    assert_eq!(fixture.state().shelved_jobs(), 1);
}

/// It stays in memory if `for_good`, and otherwise goes straight to another page.
pub(super) fn unshelve(fixture: &mut Fixture, for_good: bool) {
    let settings = ClusterSettings { hot_job_bytes: if for_good { 1 << 20 } else { 1 }, ..fixture.state().settings() };
    direct(fixture, vec![Directive::Configure(settings), Directive::Unshelve(fixture.pages[0].clone())]);
    assert_eq!(fixture.state().shelved_jobs(), usize::from(!for_good));
}

fn commit_and_hold_look_up(fixture: &mut Fixture) -> LookUp {
    fixture.flush();
    let (time, parcels) = (fixture.state().time(), mem::take(&mut fixture.parcels));
    fixture.apply(Batch { time, wall: UnixMillis(0), directives: Vec::new(), parcels }.encode());
    fixture.take_look_ups().remove(0)
}

#[track_caller]
fn state_in(fixture: &Fixture, call: u64) -> JobState {
    match fixture.answer_to(call) {
        Some(Reply::Status { status: Status::Job(job), .. }) => job.state.clone(),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_job_that_moves_while_the_disk_is_read_is_still_read_or_cancelled() {
    let moves: [fn(&mut Fixture); 3] = [
        |fixture| unshelve(fixture, true),
        |fixture| unshelve(fixture, false),
        |fixture| {
            fixture.call(Kind::Job, "cold", Action::Cancel, Milestone::Finished);
            fixture.settle();
        },
    ];
    for (nth, move_it) in moves.into_iter().enumerate() {
        for (cancels, sees_old_row) in [(false, false), (false, true), (true, false), (true, true)] {
            let mut fixture = with_shelved_job();
            let (action, until) =
                if cancels { (Action::Cancel, Milestone::Finished) } else { (Action::Read, Milestone::Saved) };
            let call = fixture.call(Kind::Job, "cold", action, until);
            let LookUp { ticket, key, .. } = commit_and_hold_look_up(&mut fixture);
            let shelved = fixture.pages[0].find(key).map(Box::new).filter(|_| sees_old_row);
            let through = fixture.state().applied();
            move_it(&mut fixture);
            let record = fixture.records.first().map(|(_, record)| Box::new(record.clone())).filter(|_| !sees_old_row);
            fixture.handler().take_found(Found { ticket, record, retried_as: None, shelved, taken_job: None, through });
            fixture.settle();
            let expected = if cancels || nth == 2 { JobState::Cancelled } else { JobState::Waiting };
            assert_eq!(state_in(&fixture, call), expected);
        }
    }
}

#[test]
fn a_read_that_the_disk_answers_only_after_the_job_has_finished_still_finds_it() {
    let mut fixture = with_shelved_job();
    let read = fixture.call(Kind::Job, "cold", Action::Read, Milestone::Saved);
    let ticket = commit_and_hold_look_up(&mut fixture).ticket;
    fixture.call(Kind::Job, "cold", Action::Cancel, Milestone::Finished);
    fixture.settle();

    let (record, through) = (Some(Box::new(fixture.records[0].1.clone())), fixture.state().applied());
    fixture.handler().take_found(Found { ticket, record, retried_as: None, shelved: None, taken_job: None, through });
    fixture.settle();
    assert_eq!(state_in(&fixture, read), JobState::Cancelled);
}

#[test]
fn a_repeat_of_a_shelved_job_is_answered_only_once_the_replica_has_caught_up() {
    let mut fixture = with_shelved_job();
    fixture.claim_worker();
    fixture.settle();
    let repeat = fixture.enqueue("cold", 0, Milestone::Saved);
    fixture.flush();

    // The other replicas applied this entry before the call began.
    unshelve(&mut fixture, true);
    fixture.settle();
    assert_eq!(state_in(&fixture, repeat), JobState::Running, "a replica that is behind must not give old news");
}

#[test]
fn a_wait_on_a_shelved_job_ends_when_it_starts_or_with_the_state_so_far() {
    for starts in [true, false] {
        let mut fixture = with_shelved_job();
        let repeat = fixture.enqueue("cold", 0, Milestone::Underway);
        let first = fixture.enqueue("colder", 0, Milestone::Underway);
        fixture.settle();
        direct(&mut fixture, Vec::new());
        assert_eq!((fixture.state().shelved_jobs(), fixture.calls()), (2, 2));

        if starts {
            fixture.claim_worker();
            fixture.settle();
            while let Some(page) = fixture.pages.first().cloned() {
                direct(&mut fixture, vec![Directive::Unshelve(page)]);
            }
        } else {
            fixture.close();
        }
        fixture.settle();
        for call in [repeat, first] {
            assert_eq!(state_in(&fixture, call), if starts { JobState::Running } else { JobState::Waiting });
        }
    }
}

#[test]
fn a_shelf_that_has_been_turned_off_does_not_shut_the_queues_that_still_have_pages() {
    let mut fixture = with_shelved_job();
    direct(&mut fixture, vec![Directive::Configure(ClusterSettings { shelf_bytes: 0, ..Default::default() })]);
    let call = fixture.enqueue("new", 0, Milestone::Saved);
    fixture.settle();
    assert_eq!(state_in(&fixture, call), JobState::Waiting);
}

#[test]
fn a_wait_that_begins_as_its_link_closes_ends_with_the_link() {
    let mut fixture = with_shelved_job();
    fixture.link = StreamId(2);
    fixture.call(Kind::Job, "cold", Action::Read, Milestone::Underway);
    fixture.look_ups = vec![commit_and_hold_look_up(&mut fixture)];
    fixture.answer_look_ups();
    fixture.handler().handle(Input::LinkClosed);
    fixture.flush();
    assert_eq!(fixture.handlers.len(), 1);
    assert_eq!(fixture.applier.waiting_calls(), 0, "a wait must not outlive its link");
}
