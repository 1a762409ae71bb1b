//! Rows share their entries' bytes only for a while, and records not at all.

use bytes::Bytes;

use super::*;
use crate::copy_out::{PERIOD, PERIOD_BYTES};

/// Returns the entry's bytes, which are unique once nothing else holds them.
fn apply(state: &mut State, after: Duration, commands: &[Command], applied: &mut Applied) -> Bytes {
    let commands = Vec::from_iter(commands.iter().map(Command::encode)).concat().into();
    let parcels = vec![Parcel { origin: BootId(1), number: 0, operations: 0, steps: 0, commands }];
    let data = Batch { time: state.time() + after, wall: START, directives: Vec::new(), parcels }.encode();
    let entry = Entry { position: Position { epoch: state.epoch(), index: state.applied().next() }, data };
    state.apply(&entry, BootId(1), applied);
    entry.data
}

#[test]
fn a_stuck_part_and_a_waiting_job_let_go_of_their_entry_as_time_or_the_log_passes() {
    for (pause, padding) in [(PERIOD, 0), (Duration::ZERO, PERIOD_BYTES)] {
        let mut log = Log::new();
        let (shard, check) = (log.shard("a"), log.check(&[]));
        let spec = TransactionSpec { jobs: vec![keyed("ship", job_in("q"))], ..across(&["a"]) };
        let begin = Command::Begin(Keyed::new(Kind::Transaction, "order".into(), spec), check);
        let job = keyed("job", job_in("q"));
        let mut repeat = job.clone();
        repeat.spec.payload = vec![0; padding].into();

        let mut run = |after, commands: &[_]| apply(&mut log.state, after, commands, &mut Applied::default());
        let entry = run(Duration::ZERO, &[begin, Command::Enqueue(job, check)]);
        assert!(!entry.is_unique(), "new rows are read in place");
        for _ in 0..2 {
            run(pause, &[Command::Enqueue(repeat.clone(), check)]);
        }
        assert!(entry.is_unique());

        run(Duration::ZERO, &[open_worker(claim("w", 1, 1, Intent::StartIfFree), &["q"], 1)]);
        assert_eq!(log.owed(shard), [(1, 1, prepare())]);
        assert_eq!(log.state.dispatch(log.state.worker_session("w").unwrap(), Sequence(1)).payload, "job");
    }
}

#[test]
fn records_that_wait_for_the_disk_keep_no_entry() {
    for ending in [success(), Ending::Failed { error: "hopeless".into(), permanent: true }] {
        let mut log = Log::new();
        let (session, check) = (log.worker("w", &["q"], 1), log.check(&[]));
        let report = WorkerReport { endings: smallvec![(Sequence(1), ending)], goodbye: false };
        let mut applied = Applied::default();
        let entries = [Command::Enqueue(keyed("job", job_in("q")), check), Command::WorkerReport(session, report)]
            .map(|command| apply(&mut log.state, Duration::ZERO, &[command], &mut applied));
        assert_eq!(applied.finished.len(), 1);
        assert!(entries.iter().all(Bytes::is_unique));
    }
}
