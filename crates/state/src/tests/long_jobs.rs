//! A queue that runs one long job while the rest of it is on the shelf.

use super::*;

#[test]
#[should_panic(expected = "a worker must not idle beside its queue's pages")]
fn known_issue_one_long_job_keeps_its_queue_on_the_shelf() {
    let mut log = Log::raised();
    log.keeps_restoring = false;
    let of_size = |queue, bytes| JobSpec { payload: vec![0; bytes].into(), ..job_in(queue) };
    log.worker("busy", &["other"], 3);
    log.enqueue_many("large", 3, |_| of_size("other", 100_000));
    log.enqueue("long", of_size("q", 100_000));
    log.enqueue_many("small", 400, |_| job_in("q"));
    let worker = log.worker("w", &["q"], 2);
    log.configure(|settings| *settings = ClusterSettings { backlog_bytes: 700_000, ..with_shelf(64, 4) });
    while log.state.is_sweeping() || log.state.shelved_jobs() == 0 {
        log.wait(seconds(1));
    }

    while let Some(small) = log.state.dispatches(worker).1.into_iter().find(|dispatch| dispatch.job != "long") {
        log.end(worker, small.number.0, success());
        log.finish_due_work();
    }
    assert_eq!(log.state.shelved_jobs(), 0, "a worker must not idle beside its queue's pages");
}
