//! A restore keeps each concurrency key's order, among the jobs that it loses and those that it holds.

use super::{
    shelf::{backlog, names, settle},
    *,
};

const HOUR: Duration = Duration::from_secs(3600);

fn ids(keys: Vec<Key>) -> Vec<KeyId> {
    keys.iter().map(|key| KeyId::new(Kind::Job, key)).collect()
}

fn with_key(key: usize) -> JobSpec {
    JobSpec { concurrency: sharing(&key.to_string(), 1), ..job_in("q") }
}

fn submit_new(log: &mut Log, key: &str, spec: JobSpec) {
    let check = KeyCheck { origin: KeyOrigin::New, ..log.check(&[]) };
    assert_eq!(log.run(Command::Enqueue(keyed(key, spec), check)), Verdict::Accepted);
}

#[test]
fn lost_jobs_are_recorded_in_the_order_in_which_they_were_saved_wherever_they_were() {
    for keys in [0, 1, 7] {
        let spec = |number: usize| number.checked_rem(keys).map_or(job_in("q"), with_key);
        let mut log = backlog(200, spec);
        for (number, key) in (200..).zip(names(200..300)) {
            log.enqueue(&key, spec(number));
        }
        log.restore(restores::plan(&log));
        settle(&mut log);
        assert!(log.finished == ids(names(0..300)));
        let state = &log.state;
        assert_eq!((state.jobs_lost_by_restore(), state.shelf_bytes(), state.concurrency_keys()), (300, 0, 0));
    }
}

#[test]
fn a_keys_lost_jobs_are_recorded_in_the_order_in_which_they_fell_due() {
    let mut log = backlog(100, |number| match (seconds(200 - number as u64), number % 2) {
        (delay, 0) => JobSpec { delay, ..with_key(0) },
        (delay, _) => JobSpec { run_at: Some(START + delay), ..with_key(0) },
    });
    log.wait(seconds(130));
    settle(&mut log);
    log.restore(restores::plan(&log));
    settle(&mut log);
    assert!(log.finished == ids(names((0..100).rev())));
}

#[test]
fn jobs_that_cannot_be_rerun_have_their_records_although_no_worker_reaches_their_pages() {
    let mut log = backlog(300, |number| JobSpec {
        retries: if number % 2 == 0 { job_in("q").retries } else { Retries::AtMostOnce },
        ..[job_in("q"), with_key(0), JobSpec { delay: seconds(1), ..job_in("q") }][number % 3].clone()
    });
    log.restore(RestorePlan { rerun_jobs: true, ..restores::plan(&log) });
    log.reopen();
    settle(&mut log);
    assert_eq!((log.state.jobs_lost_by_restore(), log.state.open_jobs()), (150, 150));
    assert!(log.finished == ids(names((1..300).step_by(2))));
    assert_eq!(log.list(&JobFilter::default(), 50), names((0..300).step_by(2)));
}

/// The first job is in memory and the last on the shelf, and each has a key of its own.
fn closed_with_held_jobs(version: ClusterVersion) -> (Log, SessionId) {
    let mut log = backlog(100, |number| JobSpec { delay: HOUR + seconds(number as u64), ..with_key(number) });
    log.restore(restores::plan(&log));
    log.raise_to(version);
    let worker = log.worker("w", &["q"], 500);
    (log, worker)
}

#[test]
fn a_new_job_waits_for_a_held_one_of_its_key_only_if_that_fell_due_first() {
    for number in [0, 99] {
        let (mut log, worker) = closed_with_held_jobs(ClusterVersion::SIXTH);
        submit_new(&mut log, "before", with_key(number));
        assert_eq!(settle(&mut log), ["before"]);
        submit_new(&mut log, "also before", with_key(number));
        submit_new(&mut log, "delayed", JobSpec { delay: 2 * HOUR, ..with_key(number) });
        log.wait(3 * HOUR);
        submit_new(&mut log, "after", with_key(number));
        log.end(worker, 1, success());
        assert_eq!(settle(&mut log), ["also before"]);
        log.end(worker, 2, success());
        assert_eq!(settle(&mut log), [""; 0]);

        log.reopen();
        let started = settle(&mut log);
        assert_eq!(started.len(), 100);
        let nth = started.iter().position(|key| **key == format!("job-{number}")).unwrap();
        log.end(worker, 3 + nth as u64, success());
        assert_eq!(settle(&mut log), ["delayed"]);
    }
}

#[test]
fn cancelling_an_overdue_held_job_lets_its_keys_next_start() {
    for number in [0, 99] {
        let (mut log, _) = closed_with_held_jobs(ClusterVersion::SIXTH);
        log.wait(3 * HOUR);
        submit_new(&mut log, "after", with_key(number));
        assert_eq!(settle(&mut log), [""; 0]);
        log.cancel(&format!("job-{number}"));
        assert_eq!(settle(&mut log), ["after"]);
    }
}

#[test]
fn at_version_5_a_new_job_still_overtakes_a_held_one() {
    let (mut log, _) = closed_with_held_jobs(ClusterVersion::FIRST);
    log.wait(3 * HOUR);
    submit_new(&mut log, "after", with_key(0));
    assert_eq!(log.started(), ["after"]);
}

#[test]
#[should_panic(expected = "one key's lost jobs are out of order")]
fn known_issue_jobs_that_fall_due_before_an_unchecked_restore_starts_are_lost_out_of_order() {
    let spec = |number| JobSpec { delay: HOUR + seconds(number as u64), ..with_key(0) };
    let mut log = backlog(100, spec);
    log.enqueue("job-100", spec(100));
    log.raise_to(ClusterVersion::NEWEST);
    log.restore(restores::plan(&log));
    log.wall = log.wall + 2 * HOUR;
    log.reopen();
    settle(&mut log);
    assert_eq!(log.state.jobs_lost_by_restore(), 101);
    assert!(log.finished == ids(names(0..=100)), "one key's lost jobs are out of order");
}
