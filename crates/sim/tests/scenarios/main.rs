//! The subtle races, each told as a short story. The referee watches these too, and has the last word on each.

mod cancellation;
mod crowds;
mod disks;
mod leadership;
mod membership;
mod participants;
mod truncation;
mod with_random_faults;

use gavel_core::Kind;
use gavel_proto::{Code, Job, JobState, reply::Body};
use gavel_sim::{Fault, Order, World, ms};

const SHARD: usize = 0;
const WORKER: usize = 2;

/// Tells a story several times over, with different timing. It gets five replicas, of which the first leads.
fn story(tell: impl Fn(&mut World, [usize; 5])) {
    for seed in 0..10 {
        let mut world = World::calm(5, seed);
        let leader = world.leader().expect("a calm cluster has a leader");
        tell(&mut world, [0, 1, 2, 3, 4].map(|place| (leader + place) % 5));
        world.finish();
    }
}

trait Script {
    fn all(&mut self, faults: impl IntoIterator<Item = Fault>);
    fn await_service(&mut self, replica: usize);
    fn save(&mut self, replica: usize, key: &str);
    fn job(&mut self, replica: usize, key: &str) -> Result<Job, Code>;
    /// Nothing is accepted at any time in the next three seconds.
    fn expect_no_service(&mut self, replicas: &[usize]);
}

impl Script for World {
    fn all(&mut self, faults: impl IntoIterator<Item = Fault>) {
        faults.into_iter().for_each(|fault| self.inject(fault));
    }

    fn await_service(&mut self, replica: usize) {
        let is_back = |world: &World| world.is_serving(replica) && world.leader().is_some();
        assert!(self.run_until(ms(5000), is_back), "service must resume within 5 s");
    }

    fn save(&mut self, replica: usize, key: &str) {
        let answer = self.ask(replica, Order::job(key));
        assert!(matches!(answer, Body::Job(_)), "{answer:?}");
    }

    fn job(&mut self, replica: usize, key: &str) -> Result<Job, Code> {
        match self.ask(replica, Order::Read(Kind::Job, key.into())) {
            Body::Job(job) => Ok(job),
            other => Err(code(&other)),
        }
    }

    fn expect_no_service(&mut self, replicas: &[usize]) {
        for nth in 0..30 {
            self.run(ms(100));
            let answer = self.ask(replicas[nth % replicas.len()], Order::job(&format!("refused-{nth}")));
            assert!(matches!(code(&answer), Code::NoQuorum | Code::Recovering | Code::OutcomeUnknown), "{answer:?}");
        }
    }
}

fn code(answer: &Body) -> Code {
    let Body::Problem(problem) = answer else { panic!("it must be refused, and got {answer:?}") };
    problem.code()
}

fn progress(job: Result<Job, Code>) -> (JobState, u32) {
    job.map(|job| (job.state(), job.attempts)).expect("the job is on record")
}
