//! A job whose silent worker may yet return, to a restore and to a limited token, in memory and on the shelf.

use super::*;

const VERSIONS: [ClusterVersion; 2] = [ClusterVersion::SEVENTH, ClusterVersion::NEWEST];
const JOBS: usize = 60;

/// Each job has lost two workers, and backs off for an hour. Returns the last job's latest attempt.
fn backing_off(version: ClusterVersion, polls: bool, is_shelved: bool) -> (Log, Dispatch) {
    let mut log = Log::at_version(version);
    log.keeps_restoring = false;
    let retries = Retries::UpTo { attempts: 5, backoff: seconds(3600) };
    log.enqueue_many("job", JOBS, |_| JobSpec { retries, ..job_in("q") });
    let mut last = None;
    for name in ["first", "second"] {
        last = if polls {
            (0..JOBS).map(|request| log.take(name, &request.to_string()).unwrap()).last()
        } else {
            log.worker(name, &["q"], JOBS as u32);
            log.dispatched().pop()
        };
        log.let_leases_lapse();
    }
    if is_shelved {
        log.configure(|settings| *settings = with_shelf(0, 4));
        while log.state.is_sweeping() || log.state.shelved_jobs() == 0 {
            log.wait(seconds(1));
        }
    }
    let last = last.unwrap();
    assert_eq!(log.state.open(KeyId::new(Kind::Job, &last.job)).is_none(), is_shelved);
    log.keeps_restoring = true;
    (log, last)
}

fn each_case(test: impl Fn(Log, Dispatch)) {
    for version in VERSIONS {
        for case in 0..4 {
            let (log, attempt) = backing_off(version, case % 2 == 0, case < 2);
            test(log, attempt);
        }
    }
}

#[test]
fn a_restore_loses_a_job_in_a_backoff_if_its_worker_could_have_returned() {
    each_case(|mut log, attempt| {
        log.restore(restores::plan(&log));
        assert!(matches!(log.job(&attempt.job), Some(JobState::Lost(_))), "{:?}", log.job(&attempt.job));
        assert_eq!((log.state.open_jobs(), log.state.jobs_lost_by_restore()), (0, JOBS as u64));
    });
}

#[test]
fn a_restore_keeps_such_a_job_if_it_may_run_again_or_its_worker_had_been_given_up() {
    for rerun_jobs in [true, false] {
        each_case(|mut log, _| {
            log.wait(if rerun_jobs { Duration::ZERO } else { RETURN_WITHIN });
            log.restore(RestorePlan { rerun_jobs, ..restores::plan(&log) });
            assert_eq!(log.state.open_jobs(), JOBS);
        });
    }
}

#[test]
fn only_a_token_for_its_queue_may_complete_such_a_job() {
    each_case(|log, attempt| {
        let completion = completing(&attempt.job, attempt.token).unwrap();
        let may_complete =
            |queue: &str| log.state.completes_within(&completion, &QueueScope(vec![Names(queue.into())]));
        assert_eq!((may_complete("q"), may_complete("other")), (true, false));
    });
}
