//! One seed's run: faults for a while, then progress from a bare majority, then everything healed and finished.

use std::{
    collections::BTreeMap,
    hash::Hasher,
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::Duration,
};

use crate::{
    burst::BURSTS_THAT_TIME_OUT,
    clock::ms,
    divergence,
    fault::{Fault, Kind, Loss},
    group::{self, Change},
    machine::Machine,
    party::Role,
    profile::Profile,
    referee::SINGLE_STEP_ENTRIES,
    world::World,
};

/// From this seed on, an operator also changes the group.
pub const REGROUPING_SEEDS: u64 = 1_000_000_000;
/// From this seed on, there are always standalone gateways instead, and they are congested.
pub const GATEWAY_SEEDS: u64 = 2_000_000_000;
/// From this seed on, the whole cluster is instead lost, and restored from a backup.
pub const RESTORING_SEEDS: u64 = 3_000_000_000;
/// From this seed on, links instead lose large frames, syncs take nearly 1 s and disks fill, beside workers that poll.
pub const GREY_FAULT_SEEDS: u64 = 4_000_000_000;
/// From this seed on, an operator instead cancels schedules' jobs in bulk, and both removes a shard and restores a backup.
pub const BULK_SEEDS: u64 = 5_000_000_000;
/// From this seed on, some workers take their jobs over HTTP. The even ones are otherwise like [`JOB_CONTROL_SEEDS`].
pub const HTTP_WORKER_SEEDS: u64 = 6_000_000_000;
/// From this seed on, an operator keeps schedules, aborts transactions, and either removes a shard or restores a backup.
pub const INTERVENING_SEEDS: u64 = 7_000_000_000;
/// From this seed on, jobs have concurrency keys and times to run at, and queues have limits. Some clusters are restored.
pub const JOB_CONTROL_SEEDS: u64 = 8_000_000_000;
/// From this seed on, the cluster goes back under running shards, or shards move between copies of their disks.
pub const DIVERGING_SEEDS: u64 = 9_000_000_000;

const FAULTS_FOR: Duration = ms(8000);
const BURSTS: u32 = 2;
/// The due work that each transaction or job of a burst is allowed.
const STEPS_PER_BURST_ITEM: u32 = 5;
const RESUME_WITHIN: Duration = ms(5000);
const INSIST_ON_FULL_QUEUES_FOR: Duration = ms(3000);
const FINISH_WITHIN: Duration = ms(60_000);
/// The workers that poll take about two jobs a second between them.
const TIME_PER_TAKE: Duration = ms(1000);

/// What happened in the runs that kept every promise.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Tally {
    pub seeds: u64,
    /// The same for the same seeds, and different if anything happened in another order.
    pub trace: u64,
    pub counts: BTreeMap<&'static str, u64>,
    /// The longest that a healed majority took to acknowledge new work.
    pub slowest_resumption: Duration,
}

#[derive(Clone, Debug)]
pub struct Failure {
    pub seed: u64,
    /// The promise or invariant that was broken.
    pub message: String,
}

impl Tally {
    fn add(&mut self, other: Self) {
        self.seeds += other.seeds;
        self.trace ^= other.trace;
        self.slowest_resumption = self.slowest_resumption.max(other.slowest_resumption);
        for (what, count) in other.counts {
            *self.counts.entry(what).or_default() += count;
        }
    }
}

pub fn run_seed(seed: u64) -> Result<Tally, Failure> {
    let mut random = fastrand::Rng::with_seed(seed);
    if seed >= DIVERGING_SEEDS {
        return catch_failure(seed, || divergence::run(random));
    }
    let mut profile = Profile::draw(&mut random);
    profile.has_interventions = (INTERVENING_SEEDS..JOB_CONTROL_SEEDS).contains(&seed);
    let has_grey_faults = (GREY_FAULT_SEEDS..BULK_SEEDS).contains(&seed);
    let has_http_workers = has_grey_faults || (HTTP_WORKER_SEEDS..INTERVENING_SEEDS).contains(&seed);
    if has_grey_faults {
        profile.add_grey_faults(&mut random);
    } else if (BULK_SEEDS..HTTP_WORKER_SEEDS).contains(&seed) {
        profile.add_restores(&mut random);
        let shards = profile.shards.max(2);
        profile = Profile { shards, has_interventions: true, removes_shard: true, cancels_in_bulk: true, ..profile };
    } else if profile.has_interventions && seed.is_multiple_of(2) {
        profile.shards = profile.shards.max(2);
        profile.removes_shard = true;
    } else if seed >= JOB_CONTROL_SEEDS || (has_http_workers && seed.is_multiple_of(2)) {
        profile.add_job_controls(&mut random);
    } else if has_http_workers {
        profile.workers = 1;
    } else if seed >= RESTORING_SEEDS {
        profile.add_restores(&mut random);
    } else if seed >= GATEWAY_SEEDS {
        profile.add_congestion(&mut random);
    } else if seed >= REGROUPING_SEEDS {
        profile.add_regrouping(&mut random);
    } else if random.f64() < 0.35 {
        profile.add_growth(&mut random);
    }
    profile.lists_stranger = profile.format_4_founders.is_none() && random.f64() < 0.2;
    if profile.gateways == 0 && random.bool() {
        profile.add_gateways(random.usize(1..=3), &mut random);
    }
    tracing::info!(?profile);
    catch_failure(seed, || {
        let mut world = World::new(random, profile);
        if has_http_workers {
            world.add_http_workers();
        }
        world.campaign()
    })
}

fn catch_failure(seed: u64, run: impl FnOnce() -> Tally) -> Result<Tally, Failure> {
    catch_unwind(AssertUnwindSafe(run)).map_err(|panic| {
        let message =
            panic.downcast_ref::<String>().map(String::as_str).or_else(|| panic.downcast_ref::<&str>().copied());
        Failure { seed, message: message.unwrap_or("a panic").into() }
    })
}

/// Runs seeds on every core, and calls `on_seed` after each. Stops early at a failure, and returns the lowest.
pub fn run_seeds(seeds: Range<u64>, on_seed: impl Fn() + Sync) -> Result<Tally, Failure> {
    let (tally, failures) = run_seeds_while(seeds, |failure| {
        on_seed();
        failure.is_none()
    });
    failures.into_iter().next().map_or(Ok(tally), Err)
}

/// Runs seeds on every core for as long as `go_on`, which is told whether each failed. Failures come lowest first.
pub fn run_seeds_while(seeds: Range<u64>, go_on: impl Fn(Option<&Failure>) -> bool + Sync) -> (Tally, Vec<Failure>) {
    let next = AtomicU64::new(seeds.start);
    let outcome = Mutex::new((Tally::default(), Vec::new()));
    let work = || {
        while let seed = next.fetch_add(1, Ordering::Relaxed)
            && seed < seeds.end
        {
            let result = run_seed(seed);
            if !go_on(result.as_ref().err()) {
                next.fetch_max(seeds.end, Ordering::Relaxed);
            }
            let (total, failures) = &mut *outcome.lock().expect("panics are caught");
            match result {
                Ok(tally) => total.add(tally),
                Err(failure) => failures.push(failure),
            }
        }
    };
    thread::scope(|scope| {
        (0..thread::available_parallelism().map_or(1, Into::into)).for_each(|_| drop(scope.spawn(work)))
    });
    let (total, mut failures) = outcome.into_inner().expect("panics are caught");
    failures.sort_by_key(|failure| failure.seed);
    (total, failures)
}

impl World {
    fn campaign(mut self) -> Tally {
        // A cluster is born with every replica present and every clock right.
        self.run_until(RESUME_WITHIN, |world| world.env.referee.log.model.applied().0 > 2);
        self.grow();
        self.start_interventions();
        if self.env.profile.limits_queues {
            self.review_limits();
        }
        if self.env.profile.restores > 0 {
            self.lose_and_restore();
        } else if self.env.profile.burst_size > 0 {
            for _ in 0..BURSTS {
                self.run_with_faults_for_up_to(FAULTS_FOR / BURSTS);
                self.start_any_burst();
            }
        }
        self.run_with_faults(FAULTS_FOR.saturating_sub(self.env.now));
        let slowest_resumption = self.demand_progress();
        self.finish();

        let (voters, founders) = (self.voters(), self.env.profile.replicas);
        let removed = self.env.referee.log.roster().removed.len();
        let mut counts = self.env.referee.counts;
        counts.insert("replicas added", voters.iter().filter(|&&voter| voter >= founders).count() as u64);
        counts.insert("replicas removed", removed as u64);
        counts.insert("epochs", self.env.referee.log.epochs() as u64);
        counts.insert("entries", self.env.referee.log.model.applied().0);
        self.trace.write(&self.env.referee.log.model.image().digest());
        Tally { seeds: 1, trace: self.trace.finish(), counts, slowest_resumption }
    }

    /// Adds the replicas that are not founders, while one founder is away for as long as that can succeed. Then as many
    /// of the others as may lose their disks go back to the smaller group, beside that one.
    fn grow(&mut self) {
        let Profile { founders, replicas, format_4_founders, .. } = self.env.profile;
        if format_4_founders.is_some() {
            self.env.referee.count("groups grown under format 4");
        }
        if founders == replicas {
            return;
        }
        self.machines[..founders].iter_mut().for_each(Machine::keep_first_disk);
        let away = self.env.random.usize(1..founders);
        self.inject(Fault::Partition(vec![away]));
        let (back_at, deadline) = (self.env.now + ms(1000), self.env.now + FINISH_WITHIN);
        while self.voters().len() < replicas {
            assert!(self.env.now < deadline, "the group must grow: {}", self.describe());
            if self.env.now >= back_at {
                self.inject(Fault::Heal);
            }
            for newcomer in founders..replicas {
                self.inject(Fault::Start(newcomer));
                self.inject(Fault::Order(0, Change::Add(newcomer)));
            }
            self.run(ms(200));
        }
        self.env.referee.count("groups grown");

        self.inject(Fault::Partition((0..founders).collect()));
        for machine in (0..founders).filter(|&machine| machine != away) {
            for fault in
                [Fault::Crash(machine, Loss::Power), Fault::Crash(machine, Loss::SinceBirth), Fault::Start(machine)]
            {
                self.inject(fault);
            }
        }
        let a_while = self.env.up_to(ms(1000));
        self.run(a_while);
        self.inject(Fault::Heal);
    }

    fn heal(&mut self) {
        self.env.cancel_faults();
        self.interventions.is_calm = true;
        self.env.end_slow_transfers();
        self.env.profile.calm_down();
        self.env.cut.clear();
        self.env.loses_large_frames = None;
        if self.env.profile.faults.contains(&Kind::FullDisk) {
            self.report_room(false);
        }
        self.env.held_until.fill(Duration::ZERO);
        self.parties.iter_mut().for_each(|party| party.paused_until = Duration::ZERO);
        (0..self.env.profile.nodes()).for_each(|node| self.speed_up(node));
        for gateway in &mut self.gateways {
            gateway.paused_until = Duration::ZERO;
            gateway.start(&mut self.env);
        }
        for machine in &mut self.machines {
            machine.fuse.set(None);
            machine.fuse.set_full(false);
            machine.wall_error_ms = 0;
            machine.paused_until = Duration::ZERO;
            machine.end_disk_stalls();
            machine.start(&mut self.env);
        }
    }

    /// Heals a bare majority of confirmed replicas and loses the rest. If too few are confirmed, it needs them all.
    fn demand_progress(&mut self) -> Duration {
        self.heal();
        // One that is stopping, or that has yet to find its damage, is no more dependable than one that is down.
        let is_sound = |&machine: &usize| self.is_confirmed(machine) && self.machines[machine].is_dependable();
        let voters = self.voters();
        let mut chosen: Vec<_> = voters.iter().copied().filter(is_sound).collect();
        self.env.random.shuffle(&mut chosen);
        chosen.truncate(voters.len() / 2 + 1);
        // While the group is changing, this may not stay a majority.
        if chosen.len() > voters.len() / 2 && self.is_settled() {
            self.env.referee.count("bare majorities healed");
            self.lose_all_but(chosen);
        }
        let healed_at = self.env.now;
        let undone_before = self.count(SINGLE_STEP_ENTRIES);
        let unfinished = self.env.referee.open_transactions();
        let has_resumed = self.await_new_work();
        assert!(has_resumed, "with a majority, service must resume within 5 s: {}", self.describe());
        let resumption = self.env.now - healed_at;
        let is_open = |world: &Self, &id| world.env.referee.log.model.open(id).is_some();
        let have_finished = |world: &Self| !unfinished.iter().any(|id| is_open(world, id));
        // With a budget of one step, a burst needs a thousand entries in a row, which can take over 5 s by itself.
        let is_late = |world: &Self| {
            let most_entries = BURSTS * STEPS_PER_BURST_ITEM * world.env.profile.burst_size as u32;
            let extra_entries = most_entries.min((world.count(SINGLE_STEP_ENTRIES) - undone_before) as u32);
            world.env.now >= healed_at + RESUME_WITHIN + world.env.profile.commit_time() * extra_entries
        };
        self.run_until(FINISH_WITHIN, |world| have_finished(world) || is_late(world));
        assert!(have_finished(self), "with a majority, open transactions must finish within 5 s: {}", self.describe());
        resumption
    }

    /// A full queue rightly refuses its own jobs, so clients that have nothing else to send must think of other work.
    fn await_new_work(&mut self) -> bool {
        let healed_at = self.env.now;
        let has_resumed = |world: &Self| world.env.referee.last_new_work > healed_at;
        if self.run_until(INSIST_ON_FULL_QUEUES_FOR, has_resumed) {
            return true;
        }
        self.let_clients_give_up_on_full_queues(true);
        let is_in_time = self.run_until((healed_at + RESUME_WITHIN).saturating_sub(self.env.now), has_resumed);
        self.let_clients_give_up_on_full_queues(false);
        is_in_time
    }

    fn let_clients_give_up_on_full_queues(&mut self, may: bool) {
        for client in self.parties.iter_mut().filter_map(|party| party.client()) {
            client.gives_up_on_full_queues = may;
        }
    }

    /// The rest are cut off; or else one keeps its links with a hung disk, and the leader reaches too few without it.
    fn lose_all_but(&mut self, chosen: Vec<usize>) {
        let rest = Vec::from_iter(self.voters().into_iter().filter(|machine| !chosen.contains(machine)));
        let leader = self.leader().filter(|leader| rest.contains(leader));
        let hung = rest.iter().copied().find(|&machine| Some(machine) != leader);
        let Some(hung) = hung.filter(|_| self.env.profile.faults.contains(&Kind::SickDisks)) else {
            return self.inject(Fault::Partition(chosen));
        };
        self.env.referee.count("bare majorities beside hung disks");
        self.inject(Fault::Partition(chosen.iter().copied().chain(leader).chain([hung]).collect()));
        self.inject(Fault::StallLog(hung, FINISH_WITHIN));
        if let Some(leader) = leader {
            for &machine in &chosen[1..] {
                self.inject(Fault::Cut(leader, machine));
                self.inject(Fault::Cut(machine, leader));
            }
        }
    }

    /// Heals everything, waits until all work has finished, and has the referee check the result.
    pub fn finish(&mut self) {
        self.heal();
        self.end_interventions(FINISH_WITHIN);
        for party in self.parties.iter_mut() {
            if let Role::Client(client) = &mut party.role {
                client.next_idea_at = None;
            }
        }
        // A burst that times out on every stream rightly waits for the few workers that poll, on which it succeeds.
        let (healed_at, takes_before) = (self.env.now, self.env.referee.takes.attempts);
        let most_takes =
            if self.count(BURSTS_THAT_TIME_OUT) > 0 { BURSTS * self.env.profile.burst_size as u32 } else { 0 };
        let deadline = |world: &Self| {
            let takes = (world.env.referee.takes.attempts - takes_before) as u32;
            healed_at + FINISH_WITHIN + TIME_PER_TAKE * takes.min(most_takes)
        };
        self.await_quiet(deadline);
        while !self.mend_archives().expect("every archive must be readable") {
            self.await_quiet(deadline);
        }
        let shards = self.parties.iter_mut().take(self.env.profile.shards);
        let diaries = shards.flat_map(|party| party.shard().diary().collect::<Vec<_>>()).collect();
        self.compare_archives().expect("every archive must be readable");
        for index in Vec::from_iter(self.env.referee.log.roster().ids().map(group::machine)) {
            let machine = &self.machines[index];
            let replica = machine.replica().expect("every replica is running");
            self.env.referee.check_replica(index, replica, |id| {
                machine.storage.key_store().get(id).expect("every key must be readable")
            });
        }
        self.env.referee.close(diaries);
    }

    fn await_quiet(&mut self, deadline: impl Fn(&Self) -> Duration) {
        // Long enough for whatever is still in the network to land.
        let mut quiet_for = Duration::ZERO;
        // The referee of leases bounds each such wait.
        let mut awaiting_workers = Duration::ZERO;
        while quiet_for < ms(500) {
            if self.env.referee.log.model.awaits_a_silent_worker() {
                awaiting_workers += ms(50);
            }
            assert!(self.env.now < deadline(self) + awaiting_workers, "all work must finish: {}", self.describe());
            let operations = self.env.referee.log.model.operations();
            self.run(ms(50));
            let is_quiet = self.is_idle() && operations == self.env.referee.log.model.operations();
            quiet_for = if is_quiet { quiet_for + ms(50) } else { Duration::ZERO };
        }
    }

    fn is_idle(&self) -> bool {
        let model = &self.env.referee.log.model;
        model.open_transactions() + model.open_jobs() + model.schedule_count() == 0
            && !self.awaits_inventories()
            && self.is_settled()
            && self.voters().into_iter().all(|machine| self.is_serving(machine))
            && self.has_stored_every_key()
            && self.parties.iter().all(|party| party.is_done())
            && !self.env.is_a_link_held_up()
    }

    /// Whether every replica has applied and stored all that has finished. One that serves may still be behind.
    fn has_stored_every_key(&self) -> bool {
        let log = &self.env.referee.log;
        let last_finish = log.finished.values().map(|record| record.finished_at).max().unwrap_or_default();
        let mut replicas = log.roster().ids().map(|id| self.machines[group::machine(id)].replica_with_keys_stored());
        replicas.all(|replica| replica.is_some_and(|replica| replica.state().applied() >= last_finish))
    }

    fn describe(&self) -> String {
        let model = &self.env.referee.log.model;
        let replicas =
            self.machines.iter().map(|machine| machine.replica().map(|replica| (replica.status(), replica.refusal())));
        let (transactions, jobs) = (model.open_transactions(), model.open_jobs());
        let waiting = Vec::from_iter((0..self.parties.len()).filter(|&party| !self.parties[party].is_done()));
        let active = self.parties.iter().take(self.parties.len() - self.env.profile.idle_clients);
        let streams = Vec::from_iter(active.map(|party| party.gateway()));
        let homes = Vec::from_iter((0..self.env.profile.nodes()).map(|node| self.home_of(node)));
        format!(
            "{transactions} transactions and {jobs} jobs are open; parties {waiting:?} are waiting; the parties' \
             gateways: {streams:?}; the gateways' homes: {homes:?}; replicas: {:?}",
            replicas.collect::<Vec<_>>()
        )
    }
}
