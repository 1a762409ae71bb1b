//! The machines and the parties, and the loop that runs whichever is due next.

use std::{
    collections::BTreeSet,
    hash::{DefaultHasher, Hash, Hasher},
    time::Duration,
};

use gavel_core::{Index, Input, Replica, Settings, consensus::Standing, front::Request, state};
use gavel_proto::reply;
use gavel_storage::{log::Limits, snapshot};

use crate::{
    clock::ms,
    disk::Blow,
    env::{Env, Event},
    fault::{Fault, Loss},
    group::{self, id},
    machine::Machine,
    operator::Operator,
    party::{Client, Party, Role, ShardHost, WorkerHost},
    profile::Profile,
    work::Order,
};

pub struct World {
    pub(crate) env: Env,
    pub(crate) machines: Vec<Machine>,
    pub(crate) parties: Vec<Party>,
    /// The machines that an operator has asked to add, and to remove, whether or not the order got through.
    pub(crate) invited: BTreeSet<usize>,
    pub(crate) doomed: BTreeSet<usize>,
    pub(crate) operator: Operator,
    pub(crate) next_fault_at: Duration,
    transfers_hang_until: Duration,
    /// A hash of who did something when.
    pub(crate) trace: DefaultHasher,
}

impl World {
    /// A cluster that is serving, with shards 0 and 1 and worker 2, where nothing happens unless it is asked for.
    pub fn calm(replicas: usize, seed: u64) -> Self {
        Self::calm_with_spares(replicas, 0, seed)
    }

    /// The spare machines come after the founders, and are not started.
    pub fn calm_with_spares(replicas: usize, spares: usize, seed: u64) -> Self {
        Self::settled(seed, Profile { spares, ..Profile::calm(replicas) })
    }

    /// A replica that returns after any snapshot copies it, although the log is still there.
    pub fn calm_with_shortcuts(replicas: usize, seed: u64) -> Self {
        let calm = Profile::calm(replicas);
        let settings = Settings { shortcut_operations: 0, ..calm.settings.clone() };
        Self::settled(seed, Profile { settings, log: Limits { budget_bytes: 1 << 30, ..calm.log }, ..calm })
    }

    /// Each front also has `crowd` idle streams, and a message takes about `network` to arrive.
    pub fn calm_with_crowd(replicas: usize, crowd: usize, network: Duration, seed: u64) -> Self {
        Self::settled(seed, Profile { crowd, network, ..Profile::calm(replicas) })
    }

    fn settled(seed: u64, profile: Profile) -> Self {
        let mut world = Self::new(fastrand::Rng::with_seed(seed), profile);
        world.run(ms(1000));
        world
    }

    pub(crate) fn new(random: fastrand::Rng, profile: Profile) -> Self {
        let mut env = Env::new(random, profile.clone());
        let mut roles = Vec::new();
        roles
            .extend((0..profile.shards).map(|n| Role::Shard(Box::new(ShardHost::new(format!("shard-{n}"), &mut env)))));
        roles.extend(
            (0..profile.workers).map(|n| Role::Worker(Box::new(WorkerHost::new(format!("worker-{n}"), &mut env)))),
        );
        roles.extend((0..profile.clients).map(|_| Role::Client(Box::new(Client::busy()))));
        let mut machines: Vec<_> = (0..profile.machines()).map(|at| Machine::new(at, at < profile.replicas)).collect();
        machines[..profile.replicas].iter_mut().for_each(|machine| machine.start(&mut env));
        let parties = roles.into_iter().enumerate().map(|(index, role)| Party::new(index, role, None)).collect();
        let (invited, doomed, transfers_hang_until, trace) = Default::default();
        Self {
            env,
            machines,
            parties,
            invited,
            doomed,
            operator: Operator::default(),
            next_fault_at: Duration::ZERO,
            transfers_hang_until,
            trace,
        }
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.env.now + span;
        loop {
            let machines = self.machines.iter().map(Machine::wake_at);
            let due = machines.chain(self.parties.iter().map(Party::wake_at)).chain([self.env.next_event_at()]);
            let (actor, at) = due.enumerate().min_by_key(|&(_, at)| at).expect("there are actors");
            self.env.now = self.env.now.max(at.min(end));
            if at > end {
                return;
            }
            (actor, self.env.now).hash(&mut self.trace);
            let _span = tracing::info_span!("sim", at = ?self.env.now, actor).entered();
            if let Some(machine) = self.machines.get_mut(actor) {
                machine.wake(&mut self.env);
            } else if let Some(party) = self.parties.get_mut(actor - self.machines.len()) {
                party.wake(&mut self.env);
            } else if let Some(event) = self.env.take_event() {
                self.deliver(event);
            }
        }
    }

    /// Runs until `is_done`, for at most `limit`. Returns whether it came true.
    pub fn run_until(&mut self, limit: Duration, is_done: impl Fn(&Self) -> bool) -> bool {
        let end = self.env.now + limit;
        while !is_done(self) && self.env.now < end {
            self.run(if self.env.profile.faults.is_empty() { Duration::from_micros(50) } else { ms(20) });
        }
        is_done(self)
    }

    /// Gives a replica an operator's order, once, and does not wait for the answer.
    pub(crate) fn give_order(&mut self, machine: usize, order: state::Order) {
        let stream = self.env.new_stream();
        self.post(machine, Input::Requests(stream, vec![(0, Request::Order(order))]));
        self.post(machine, Input::StreamClosed(stream));
    }

    fn post(&mut self, machine: usize, input: Input) {
        if let Some(process) = &mut self.machines[machine].process {
            process.post(input, &mut self.env);
        }
    }

    fn deliver(&mut self, event: Event) {
        let env = &mut self.env;
        match event {
            Event::Peer { to, envelope } => self.post(to, Input::Peer(envelope)),
            Event::PeerLost { to, lost } => self.post(to, Input::PeerLost(id(lost))),
            Event::Up { machine, run, party, stream, requests } => match &mut self.machines[machine].process {
                Some(process) if env.runs[machine] == run => process.take_requests(party, stream, requests, env),
                _ if env.random.bool() => self.parties[party].receive(stream, None, env),
                _ => {}
            },
            Event::Down { party, stream, replies, patience } => {
                self.parties[party].grant(stream, patience);
                self.parties[party].receive(stream, replies, env)
            }
            Event::Fetch { to, run, from, since, give_up_at } if env.runs[to] == run => {
                if env.now < give_up_at && (env.now < self.transfers_hang_until || self.is_silent(from, to)) {
                    self.env.schedule(self.env.now + ms(100), event);
                } else {
                    self.fetch(to, from, since);
                }
            }
            Event::FetchLost { to, run, from } if env.runs[to] == run => {
                self.post(to, Input::SnapshotFetched(id(from), None));
            }
            Event::Fetch { .. } | Event::FetchLost { .. } => {}
            Event::Fault(fault) => self.inject(fault),
            Event::ReviewDoubts => self.review_doubts(),
        }
    }

    /// Whether a connection between them would hang, rather than fail.
    fn is_silent(&self, from: usize, to: usize) -> bool {
        let (source, env) = (&self.machines[from], &self.env);
        let is_paused = source.process.is_some() && source.paused_until > env.now;
        is_paused || env.cut.contains(&(from, to)) || env.cut.contains(&(to, from))
    }

    fn fetch(&mut self, to: usize, from: usize, since: Index) {
        let is_reachable = self.machines[from].process.is_some() && !self.is_silent(from, to);
        let (source, env) = (&mut self.machines[from], &mut self.env);
        let loaded =
            is_reachable.then(|| snapshot::load(&source.storage.root).inspect_err(|error| source.fail(error, env)));
        let Some(Ok(Some(snapshot))) = loaded else { return self.post(to, Input::SnapshotFetched(id(from), None)) };
        // A transfer may bring keys that finished after its snapshot, and may break when only some have come.
        let through = if env.random.bool() { snapshot.image.position().index } else { Index(u64::MAX) };
        let mut records = source.storage.finished_between(since, through);
        let breaks = env.profile.loss > 0.0 && env.chance(0.3);
        records.retain(|_| !breaks || env.random.bool());
        let Machine { process: Some(process), storage, .. } = &mut self.machines[to] else { return };
        storage.store(records);
        if breaks {
            env.referee.count("transfers broken");
            process.post(Input::SnapshotFetched(id(from), None), env);
        } else {
            process.take_fetched(id(from), snapshot, env);
        }
    }

    /// Losing more than a minority of disks at once is outside the promises, so such a crash loses nothing. A restored
    /// cluster has no disk to spare until its replicas have joined.
    fn limit_loss(&self, machine: usize, loss: Loss) -> Loss {
        let others =
            self.machines.iter().enumerate().filter(|&(index, other)| index != machine && other.has_lost_data());
        let spare_disks = if self.env.referee.log.model.is_regrowing() { 0 } else { self.env.profile.minority() };
        if loss == Loss::Power || others.count() < spare_disks { loss } else { Loss::Nothing }
    }

    pub fn inject(&mut self, fault: Fault) {
        if self.is_beyond_a_restores_promises(&fault) {
            return;
        }
        tracing::info!(?fault, "injecting");
        self.trace.write(format!("{fault:?}").as_bytes());
        let (now, env) = (self.env.now, &mut self.env);
        match fault {
            Fault::Crash(machine, loss) => {
                let loss = self.limit_loss(machine, loss);
                self.machines[machine].crash(loss, &mut self.env);
            }
            Fault::Start(machine) => self.machines[machine].start(env),
            Fault::Stop(machine) => {
                self.machines[machine].is_stopping = true;
                self.post(machine, Input::Stop);
            }
            Fault::TrustDisk(machine) => self.post(machine, Input::TrustDisk),
            Fault::Order(machine, change) => self.give_order(machine, change.into()),
            Fault::Pause(machine, span) => self.machines[machine].paused_until = now + span,
            Fault::BackUp(machine) => self.machines[machine].back_up(),
            Fault::CrashAtDiskOperation(machine, after) => self.machines[machine].fuse.set(Some((after, Blow::Crash))),
            Fault::FailDiskOperation(machine, after) => self.machines[machine].fuse.set(Some((after, Blow::Error))),
            Fault::StallLog(machine, span) => self.machines[machine].stall_log(now + span),
            Fault::StallKeys(machine, span) => self.machines[machine].stall_keys(now + span),
            Fault::SetClockError(machine, millis) => self.machines[machine].wall_error_ms = millis,
            Fault::Partition(side) => {
                let pairs =
                    (0..self.machines.len()).flat_map(|from| (0..self.machines.len()).map(move |to| (from, to)));
                env.cut = pairs.filter(|(from, to)| side.contains(from) != side.contains(to)).collect();
                env.echoing = None;
            }
            Fault::Echo(machine) => env.echoing = Some(machine),
            Fault::Cut(from, to) => _ = env.cut.insert((from, to)),
            Fault::Heal => env.cut.clear(),
            Fault::Strand(machine, span) => env.held_until[machine] = now + span,
            Fault::CrashParty(party, span) => self.parties[party].crash(span, env),
            Fault::PauseParty(party, span) => self.parties[party].paused_until = now + span,
            Fault::BreakStream(party) => self.parties[party].give_up(env),
            Fault::RepeatToParty(party) => match &mut self.parties[party].role {
                Role::Shard(shard) => shard.repeat_old_message(env),
                Role::Worker(worker) => worker.repeat_old_message(env),
                Role::Client(_) => {}
            },
            Fault::CrashShardWhileSaving(party) => self.parties[party].shard().crash_at_next_save(env),
            Fault::GiveShardOldDisk(party) => {
                self.parties[party].shard().swap_in_old_disk();
                self.parties[party].crash(Duration::ZERO, env);
            }
        }
    }

    pub fn replica(&self, machine: usize) -> Option<&Replica> {
        self.machines[machine].replica()
    }

    /// The replica that claims the highest epoch.
    pub fn leader(&self) -> Option<usize> {
        let claims = (0..self.machines.len()).filter_map(|machine| Some((self.replica(machine)?.leads()?, machine)));
        claims.max().map(|(_, machine)| machine)
    }

    /// The machines that vote, as committed.
    pub fn voters(&self) -> Vec<usize> {
        self.env.referee.log.roster().voters().map(group::machine).collect()
    }

    /// Whether every change that has been committed has also been carried out.
    pub fn is_settled(&self) -> bool {
        self.env.referee.log.model.wishes().is_empty()
    }

    pub fn is_serving(&self, machine: usize) -> bool {
        self.replica(machine).is_some_and(|replica| replica.refusal().is_none())
    }

    pub fn is_confirmed(&self, machine: usize) -> bool {
        self.replica(machine).is_some_and(|replica| replica.status().standing == Standing::Confirmed)
    }

    /// Sends one request to one replica, once. Returns the party that asked.
    pub fn send(&mut self, machine: usize, order: Order) -> usize {
        self.parties.push(Party::new(
            self.parties.len(),
            Role::Client(Box::new(Client::asking_once(order))),
            Some(machine),
        ));
        self.parties.len() - 1
    }

    pub fn answer(&self, party: usize) -> Option<&reply::Body> {
        if let Role::Client(client) = &self.parties[party].role { client.last_answer.as_ref() } else { None }
    }

    /// Sends one request, and runs until it is answered, which must be within 2 s.
    pub fn ask(&mut self, machine: usize, order: Order) -> reply::Body {
        let party = self.send(machine, order);
        assert!(self.run_until(ms(2000), |world| world.answer(party).is_some()), "a request must be answered in 2 s");
        self.answer(party).expect("it has been").clone()
    }

    /// Has a shard or a worker try a replica, which may send it on.
    pub fn steer(&mut self, party: usize, machine: usize) {
        self.parties[party].move_to(machine, &mut self.env);
        self.run(ms(100));
    }

    /// Moves a shard or a worker to a replica, and waits until it has arrived.
    pub fn attach(&mut self, party: usize, machine: usize) {
        // Crowded fronts would gather it to wherever the other participants are.
        if self.env.profile.crowd > 0 {
            self.parties[party].mean_to_stay();
        }
        self.steer(party, machine);
        assert_eq!(self.parties[party].front(), Some(machine));
    }

    /// Keeps every fetch of a snapshot waiting, as a source with a stalled disk does.
    pub fn hang_transfers(&mut self, span: Duration) {
        self.transfers_hang_until = self.env.now + span;
    }

    /// Makes every job on a worker take this long, and succeed.
    pub fn set_job_length(&mut self, party: usize, length: Duration) {
        if let Role::Worker(worker) = &mut self.parties[party].role {
            worker.steady = Some(length);
        }
    }

    /// How often the referee has seen something, such as "stale messages fenced".
    pub fn count(&self, what: &str) -> u64 {
        self.env.referee.counts.get(what).copied().unwrap_or_default()
    }
}
