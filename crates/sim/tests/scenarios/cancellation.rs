//! A cancellation is answered with the job's end, or with an error. It is never a success that changed nothing.

use gavel_proto::{Code, Completion, JobState, TransactionSpec, TransactionWait, reply::Body};
use gavel_sim::{Fault, Order, ms};

use crate::{SHARD, Script, WORKER, code, progress, story};

fn delayed_job(key: &str) -> Order {
    let Order::Job(spec, wait) = Order::job(key) else { unreachable!("it is a job") };
    Order::Job(spec.delay(ms(500)), wait)
}

#[test]
fn a_cancellation_that_races_its_submission_is_either_too_early_or_obeyed() {
    story(|world, [_, b, ..]| {
        let mut outcomes = Vec::new();
        for head_start in 0..30 {
            let key = format!("job-{head_start}");
            world.send(b, delayed_job(&key));
            world.run(ms(1) * head_start / 10);
            let answer = world.ask(b, Order::Cancel(key.clone()));
            world.run(ms(700));

            let (state, attempts) = progress(world.job(b, &key));
            match answer {
                Body::Job(job) => assert_eq!(
                    (job.state(), attempts),
                    (JobState::Cancelled, 0),
                    "a cancellation must stop a job that is still delayed"
                ),
                refusal => assert_eq!((code(&refusal), state), (Code::NotFound, JobState::Succeeded)),
            }
            outcomes.push(state);
        }
        assert!(outcomes.contains(&JobState::Cancelled) && outcomes.contains(&JobState::Succeeded), "{outcomes:?}");
    });
}

#[test]
fn a_cancellation_that_waits_in_vain_for_a_completing_transaction_is_not_a_success() {
    story(|world, [_, b, ..]| {
        world.set_job_length(WORKER, ms(100_000));
        world.save(b, "job");
        world.inject(Fault::PauseParty(SHARD, ms(32_000)));
        let Order::Transaction(spec, _) = Order::transaction("completion") else { unreachable!("it is one") };
        let completes = Some(Completion { job_key: "job".into(), token: 1, result: "1".into() });
        let spec = TransactionSpec { completes, jobs: Vec::new(), ..spec.vote_timeout(ms(60_000)) };
        world.ask(b, Order::Transaction(spec, TransactionWait::Saved));

        let canceller = world.send(b, Order::Cancel("job".into()));
        world.run(ms(31_000));
        assert_eq!(code(world.answer(canceller).expect("its wait has run out")), Code::OutcomeUnknown);
        world.run(ms(2000));
        assert_eq!(progress(world.job(b, "job")), (JobState::Succeeded, 1));
    });
}
