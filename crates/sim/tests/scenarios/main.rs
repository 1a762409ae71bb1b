//! The subtle races, each told as a short story. The referee watches these too, and has the last word on each.

mod budgets;
mod cancellation;
mod changes;
mod congestion;
mod disks;
mod forks;
mod grey_faults;
mod hung_threads;
mod large_frames;
mod leadership;
mod leases;
mod membership;
mod overload;
mod participants;
mod relaying;
mod restores;
mod searching;
mod short_leases;
mod sick_disks;
mod slowness;
mod spreading;
mod surges;
mod truncation;
mod versions;
mod with_random_faults;
mod zones;

use gavel_core::Kind;
use gavel_gateway::HomePolicy;
use gavel_proto::{Code, Job, JobState, TransactionState, reply::Body};
use gavel_sim::{Fault, Order, World, ms};

const SHARD: usize = 0;
const WORKER: usize = 2;
const REPLICAS: [usize; 5] = [0, 1, 2, 3, 4];
const GATEWAY: usize = 5;
const OTHER_GATEWAY: usize = 6;

/// Tells a story several times over, with different timing. It gets five replicas, of which the first leads.
fn story(tell: impl Fn(&mut World, [usize; 5])) {
    for seed in 0..10 {
        let mut world = World::calm(5, seed);
        let leader = world.leader().expect("a calm cluster has a leader");
        tell(&mut world, [0, 1, 2, 3, 4].map(|place| (leader + place) % 5));
        world.finish();
    }
}

/// The same with three standalone gateways, under each policy. It gets the home of [`GATEWAY`].
fn gateway_story(tell: impl Fn(&mut World, usize)) {
    for seed in 0..4 {
        let policy = if seed % 2 == 0 { HomePolicy::Follower } else { HomePolicy::Leader };
        let mut world = World::calm_with_gateways(5, 3, policy, seed);
        let home = world.home_of(GATEWAY).expect("a calm gateway serves");
        assert_eq!(world.leader() == Some(home), policy == HomePolicy::Leader, "a gateway must follow its policy");
        [SHARD, SHARD + 1, WORKER].into_iter().for_each(|party| world.attach(party, OTHER_GATEWAY));
        tell(&mut world, home);
        world.finish();
    }
}

trait Script {
    fn all(&mut self, faults: impl IntoIterator<Item = Fault>);
    fn await_service(&mut self, replica: usize);
    fn save(&mut self, replica: usize, key: &str);
    /// Sends a transaction, which must be answered within 2 s.
    fn commit(&mut self, node: usize, key: &str) -> TransactionState;
    fn job(&mut self, replica: usize, key: &str) -> Result<Job, Code>;
    /// Nothing is accepted at any time in the next three seconds.
    fn expect_no_service(&mut self, replicas: &[usize]);
}

impl Script for World {
    fn all(&mut self, faults: impl IntoIterator<Item = Fault>) {
        faults.into_iter().for_each(|fault| self.inject(fault));
    }

    fn await_service(&mut self, replica: usize) {
        let is_back =
            |world: &World| world.is_serving(replica) && world.home_of(replica).is_some() && world.leader().is_some();
        assert!(self.run_until(ms(5000), is_back), "service must resume within 5 s");
    }

    fn save(&mut self, replica: usize, key: &str) {
        let answer = self.ask(replica, Order::job(key));
        assert!(matches!(answer, Body::Job(_)), "{answer:?}");
    }

    fn commit(&mut self, node: usize, key: &str) -> TransactionState {
        match self.ask(node, Order::transaction(key)) {
            Body::Transaction(transaction) => transaction.state(),
            other => panic!("a transaction must be taken, and got {other:?}"),
        }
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
