//! The machines and the parties, and the loop that runs whichever is due next.

use std::{
    collections::BTreeSet,
    hash::{DefaultHasher, Hash, Hasher},
    time::Duration,
};

use gavel_core::{
    Input, Room,
    consensus::{Assurance, Standing},
    handler::Request,
    state,
};

use crate::{
    clock::ms,
    disk::Blow,
    env::{Env, Event},
    fault::{Fault, File, Loss, Move, Slowness, Substitute},
    gateway::{GatewayMachine, GatewayProcess},
    group::{self, id},
    machine::{Machine, Running},
    network::{Caller, ConnectionId, Direction, Packet, Payload},
    operator::Operator,
    party::{Client, HttpWorker, Parties, Party, Role, ShardHost, WorkerHost},
    profile::Profile,
};

/// A node with a slow processor runs for the first part of each period.
const SLOW_PERIOD: Duration = ms(100);
const SLOW_RUNS_FOR: Duration = ms(20);
/// How long a client waits for an answer over HTTP.
const HTTP_TIMEOUT: Duration = ms(4000);

pub struct World {
    pub(crate) env: Env,
    pub(crate) machines: Vec<Machine>,
    pub(crate) gateways: Vec<GatewayMachine>,
    /// The nodes whose processors are slow.
    slow_processors: BTreeSet<usize>,
    pub(crate) parties: Parties,
    /// The machines that an operator has asked to add, and to remove, whether or not the order got through.
    pub(crate) invited: BTreeSet<usize>,
    pub(crate) doomed: BTreeSet<usize>,
    pub(crate) operator: Operator,
    pub(crate) interventions: crate::interventions::Interventions,
    /// The machine that the latest backup was restored onto.
    pub(crate) restored_first: Option<usize>,
    pub(crate) next_fault_at: Duration,
    pub(crate) transfers_hang_until: Duration,
    /// A hash of who did something when.
    pub(crate) trace: DefaultHasher,
}

/// The nodes that a party is pointed at.
fn draw_endpoints(env: &mut Env) -> Vec<usize> {
    let replicas = env.profile.machines();
    if env.profile.gateways == 0 || env.chance(env.profile.embedded_share) {
        (0..replicas).collect()
    } else {
        (replicas..env.profile.nodes()).collect()
    }
}

impl World {
    pub(crate) fn new(random: fastrand::Rng, profile: Profile) -> Self {
        let mut env = Env::new(random, profile.clone());
        let mut roles = Vec::new();
        roles
            .extend((0..profile.shards).map(|n| Role::Shard(Box::new(ShardHost::new(format!("shard-{n}"), &mut env)))));
        roles.extend(
            (0..profile.workers).map(|n| Role::Worker(Box::new(WorkerHost::new(format!("worker-{n}"), &mut env)))),
        );
        roles.extend((profile.http_clients..profile.clients).map(|_| Role::Client(Box::new(Client::busy()))));
        let new_machine = |at| match profile.format_4_founders {
            Some(founders) => Machine::grown_under_format_4(at, founders, profile.replicas),
            None => Machine::new(at, at < profile.founders),
        };
        let mut machines: Vec<_> = (0..profile.machines()).map(new_machine).collect();
        machines.iter_mut().for_each(|machine| machine.newest_version = profile.settings.newest_version);
        machines[..profile.founders].iter_mut().for_each(|machine| machine.start(&mut env));
        let mut gateways: Vec<_> = (profile.machines()..profile.nodes()).map(GatewayMachine::new).collect();
        gateways.iter_mut().for_each(|gateway| gateway.start(&mut env));
        let mut parties = Parties::default();
        for role in roles {
            parties.push(Party::with_sdk(parties.len(), role, draw_endpoints(&mut env), &mut env));
        }
        for _ in 0..profile.http_clients {
            parties.push(Party::with_http(parties.len(), Client::busy(), draw_endpoints(&mut env), HTTP_TIMEOUT));
        }
        for _ in 0..profile.idle_clients {
            let role = Role::Client(Box::new(Client::scripted()));
            parties.push(Party::with_sdk(parties.len(), role, draw_endpoints(&mut env), &mut env));
        }
        let (invited, doomed, transfers_hang_until, trace) = Default::default();
        Self {
            env,
            machines,
            gateways,
            slow_processors: BTreeSet::new(),
            parties,
            invited,
            doomed,
            operator: Operator::default(),
            interventions: Default::default(),
            restored_first: None,
            next_fault_at: Duration::ZERO,
            transfers_hang_until,
            trace,
        }
    }

    /// Adds workers that poll over HTTP. The first two share a name, as two threads of one process would.
    pub fn add_http_workers(&mut self) {
        for name in ["http-a", "http-a", "http-b"] {
            let worker = HttpWorker::new(name.into(), &mut self.env);
            self.parties.push(Party::polling(self.parties.len(), worker, draw_endpoints(&mut self.env), ms(500)));
        }
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.env.now + span;
        loop {
            let first_party = self.env.profile.nodes();
            let party = self.parties.next_due().map(|(party, at)| (first_party + party, at));
            let event = (first_party + self.parties.len(), self.env.next_event_at());
            let nodes =
                self.machines.iter().map(Machine::wake_at).chain(self.gateways.iter().map(GatewayMachine::wake_at));
            let nodes = nodes.enumerate().map(|(node, at)| (node, self.next_turn(node, at)));
            let (actor, at) = nodes.chain(party).chain([event]).min_by_key(|&(_, at)| at).expect("there are actors");
            self.env.now = self.env.now.max(at.min(end));
            if at > end {
                return;
            }
            (actor, self.env.now).hash(&mut self.trace);
            let _span = tracing::info_span!("sim", at = ?self.env.now, actor).entered();
            if let Some(machine) = self.machines.get_mut(actor) {
                machine.wake(&mut self.env);
            } else if let Some(gateway) = self.gateways.get_mut(actor - self.machines.len()) {
                gateway.wake(&mut self.env);
            } else if actor - first_party < self.parties.len() {
                self.parties[actor - first_party].wake(&mut self.env);
            } else if let Some(event) = self.env.take_event() {
                self.deliver(event);
            }
        }
    }

    /// When a node that wants to run at `at` gets its processor.
    fn next_turn(&self, node: usize, at: Duration) -> Duration {
        if at == Duration::MAX || !self.slow_processors.contains(&node) {
            return at;
        }
        let at = at.max(self.env.now);
        let into_period = Duration::from_nanos((at.as_nanos() % SLOW_PERIOD.as_nanos()) as u64);
        if into_period < SLOW_RUNS_FOR { at } else { at - into_period + SLOW_PERIOD }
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
    pub fn give_order(&mut self, machine: usize, order: state::Order) {
        if let Some(process) = &mut self.machines[machine].process {
            process.ask_and_hang_up(Request::Order(order), &mut self.env);
        }
    }

    pub(crate) fn post(&mut self, machine: usize, input: Input) {
        if let Some(process) = &mut self.machines[machine].process {
            process.post(input, &mut self.env);
        }
    }

    fn deliver(&mut self, event: Event) {
        let env = &mut self.env;
        match event {
            Event::Peer { to, envelope } => self.post(to, Input::Peer(envelope)),
            Event::PeerLost { to, lost } => self.post(to, Input::PeerLost(id(lost))),
            Event::Arrive(packet) => self.take_arrival(packet),
            Event::Retransmit(packet) => env.transmit(packet),
            Event::Fetch { to, run, from, give_up_at } if env.runs[to] == run => {
                if env.now < give_up_at && (env.now < self.transfers_hang_until || self.is_silent(from, to)) {
                    self.env.schedule(self.env.now + ms(100), event);
                } else {
                    self.fetch(to, from);
                }
            }
            Event::FetchLost { to, run, from } if env.runs[to] == run => {
                self.post(to, Input::SnapshotFetched(id(from), None));
            }
            Event::Fetch { .. } | Event::FetchLost { .. } => {}
            Event::Repair(machine) => self.repair(machine),
            Event::Fault(fault) => self.inject(fault),
            Event::ReviewLimits => self.review_limits(),
            Event::ReviewDoubts => self.review_doubts(),
            Event::Intervene => self.intervene(),
        }
    }

    fn take_arrival(&mut self, packet: Packet) {
        let Some(packet) = self.env.resend_if_unacknowledged(packet) else { return };
        let Packet { connection, direction, .. } = packet;
        for payload in self.env.take_arrival(packet) {
            match (direction, self.env.connection(connection).caller) {
                (Direction::FromCaller, _) => self.deliver_to_node(connection, payload),
                (Direction::ToCaller, Caller::Party(party)) => self.parties[party].receive(connection, payload),
                (Direction::ToCaller, Caller::Gateway(node)) => {
                    if let Some(gateway) = self.gateway_mut(node) {
                        gateway.receive(connection, payload);
                    }
                }
            }
        }
    }

    fn deliver_to_node(&mut self, id: ConnectionId, payload: Payload) {
        let connection = self.env.connection(id);
        let (caller, node, run) = (connection.caller, connection.node, connection.run);
        if self.gateway(node).is_none() || self.env.runs[node] != run {
            if !self.env.powered_off.contains(&node) {
                self.env.send(id, Direction::ToCaller, Payload::Close);
            }
        } else if let Caller::Party(_) = caller {
            self.gateway_mut(node).expect("it is running").receive(id, payload);
        } else {
            self.machines[node].process.as_mut().expect("it is running").receive(id, payload, &mut self.env);
        }
    }

    /// A node's gateway, embedded or not, if that is running.
    pub(crate) fn gateway(&self, node: usize) -> Option<&GatewayProcess> {
        match node.checked_sub(self.machines.len()) {
            None => self.machines[node].process.as_ref().map(|process| &process.gateway),
            Some(standalone) => self.gateways[standalone].process.as_ref(),
        }
    }

    fn gateway_mut(&mut self, node: usize) -> Option<&mut GatewayProcess> {
        match node.checked_sub(self.machines.len()) {
            None => self.machines[node].process.as_mut().map(|process| &mut process.gateway),
            Some(standalone) => self.gateways[standalone].process.as_mut(),
        }
    }

    fn slow_down(&mut self, node: usize, slowness: Slowness) {
        self.env.referee.count("nodes slowed");
        match slowness {
            Slowness::Processor => _ = self.slow_processors.insert(node),
            Slowness::Disk(delay) => self.machines.get_mut(node).into_iter().for_each(|it| it.set_disk_delay(delay)),
            Slowness::Syncs(time) => self.machines[node].set_sync_time(Some(time)),
            Slowness::Rows(price) => self.machines[node].set_row_price(Some(price)),
            Slowness::Link(delay) => self.env.interfaces[node].extra_delay = delay,
            Slowness::Packets(limit) => self.env.interfaces[node].set_packet_limit(Some(limit)),
            Slowness::LinkLoss(share) => self.env.interfaces[node].link_loss = share,
        }
    }

    pub(crate) fn speed_up(&mut self, node: usize) {
        self.slow_processors.remove(&node);
        if let Some(machine) = self.machines.get_mut(node) {
            machine.set_disk_delay(Duration::ZERO);
            machine.set_sync_time(None);
            machine.set_row_price(None);
        }
        self.env.interfaces[node].extra_delay = Duration::ZERO;
        self.env.interfaces[node].link_loss = 0.0;
        self.env.interfaces[node].set_packet_limit(self.env.profile.packets_per_second);
    }

    pub(crate) fn report_room(&mut self, is_short: bool) {
        let result_bytes = Some(if is_short { 0 } else { 1 << 40 });
        let room = Room {
            free_bytes: Some(1 << 30),
            is_in_reserve: is_short,
            are_disks_full: is_short,
            result_bytes,
            dead_letter_bytes: None,
        };
        (0..self.machines.len()).for_each(|machine| self.post(machine, Input::Room(room)));
    }

    /// Whether a connection between them would hang, rather than fail.
    pub(crate) fn is_silent(&self, from: usize, to: usize) -> bool {
        let (source, env) = (&self.machines[from], &self.env);
        let is_paused = source.process.is_some() && source.paused_until > env.now;
        is_paused || env.cut.contains(&(from, to)) || env.cut.contains(&(to, from))
    }

    /// Losing more than a minority of disks at once is outside the promises, so such a crash loses nothing. A restored
    /// cluster has no disk to spare until its replicas have joined.
    fn limit_loss(&self, machine: usize, loss: Loss) -> Loss {
        let others =
            self.machines.iter().enumerate().filter(|&(index, other)| index != machine && other.has_lost_data());
        let spare_disks = if self.env.referee.log.model.is_regrowing() { 0 } else { self.env.profile.minority() };
        let is_possible = match loss {
            Loss::SinceMove => self.may_go_back(machine),
            Loss::WithWitness | Loss::WithMemory => self.is_remembered_since_backup(machine),
            // The same, in two steps.
            Loss::File(File::Witness, Substitute::Older) if self.machines[machine].has_gone_back => {
                self.is_remembered_since_backup(machine)
            }
            Loss::SinceBackup | Loss::SinceBirth if self.machines[machine].has_old_witness => {
                self.is_remembered_since_backup(machine)
            }
            _ => true,
        };
        if loss == Loss::Power || (is_possible && others.count() < spare_disks) { loss } else { Loss::Nothing }
    }

    /// Whether the disk of every other replica, past or present, says that this one has stored more than its backup holds.
    fn is_remembered_since_backup(&self, machine: usize) -> bool {
        let Some(last) = self.machines[machine].last_in_backup() else { return false };
        let roster = self.env.referee.log.roster();
        let others = roster.ids().chain(roster.removed.iter().copied()).filter(|&other| other != id(machine));
        let remembers = |other: &Machine| other.storage.peek().is_some_and(|(_, stored)| stored.of(id(machine)) > last);
        others.map(|other| &self.machines[group::machine(other)]).all(remembers)
    }

    /// A copy whose original is said to be gone counts before the others have heard of it. Until they have, nothing can tell.
    fn may_go_back(&self, machine: usize) -> bool {
        let Some(left) = self.machines[machine].generation_left_behind() else { return false };
        let mut members = self.env.referee.log.roster().ids().map(group::machine);
        !self.machines[machine].was_vouched_for
            || members.all(|other| self.machines[other].saved_generation(id(machine)) > left)
    }

    pub fn inject(&mut self, fault: Fault) {
        if self.is_beyond_a_restores_promises(&fault) {
            return;
        }
        tracing::info!(?fault, "injecting");
        self.trace.write(format!("{fault:?}").as_bytes());
        let (now, env) = (self.env.now, &mut self.env);
        let replicas = self.machines.len();
        match fault {
            Fault::Crash(node, loss) if node >= replicas => self.gateways[node - replicas].crash(loss, env),
            Fault::Start(node) if node >= replicas => self.gateways[node - replicas].start(env),
            Fault::Stop(node) if node >= replicas => self.gateways[node - replicas].stop(),
            Fault::Pause(node, span) if node >= replicas => self.gateways[node - replicas].paused_until = now + span,
            Fault::Crash(machine, loss) => {
                let loss = self.limit_loss(machine, loss);
                self.machines[machine].crash(loss, &mut self.env);
                if let Loss::File(file, by) = loss {
                    let another =
                        if let Substitute::Another(it) = by { Some(self.machines[it].storage.copy()) } else { None };
                    self.machines[machine].substitute(file, by, another.as_ref(), &mut self.env);
                }
            }
            Fault::Move(machine, how) => {
                let may_lose = self.limit_loss(machine, Loss::Disk) == Loss::Disk;
                let how = if how == Move::ToEmptyDisk && !may_lose { Move::ByCopy } else { how };
                self.machines[machine].relocate(how, &mut self.env);
            }
            Fault::Start(machine) => self.machines[machine].start(env),
            Fault::Stop(machine) => {
                self.machines[machine].is_stopping = true;
                self.post(machine, Input::Stop);
            }
            Fault::TrustDisk(machine, assurance) => {
                self.machines[machine].was_vouched_for |= assurance > Assurance::DiskIsCurrent;
                self.post(machine, Input::TrustDisk(assurance));
            }
            Fault::ListStranger => env.profile.lists_stranger = true,
            Fault::Order(machine, change) => self.give_order(machine, change.into()),
            Fault::Pause(machine, span) => self.machines[machine].paused_until = now + span,
            Fault::BackUp(machine) => self.machines[machine].back_up(),
            Fault::CrashAtDiskOperation(machine, after) => self.machines[machine].fuse.set(Some((after, Blow::Crash))),
            Fault::FailDiskOperation(machine, after) => self.machines[machine].fuse.set(Some((after, Blow::Error))),
            Fault::FillDisk(machine, is_full) => self.machines[machine].fuse.set_full(is_full),
            Fault::RunShortOfRoom(is_short) => self.report_room(is_short),
            Fault::StallLog(machine, span) => self.machines[machine].stall_log(now + span),
            Fault::StallKeys(machine, span) => self.machines[machine].stall_keys(now + span),
            Fault::StallThread(machine, part, span) => self.machines[machine].stall_thread(part, now + span),
            Fault::SetClockError(machine, millis) => self.machines[machine].wall_error_ms = millis,
            Fault::Partition(side) => {
                let pairs =
                    (0..self.machines.len()).flat_map(|from| (0..self.machines.len()).map(move |to| (from, to)));
                env.cut = pairs.filter(|(from, to)| side.contains(from) != side.contains(to)).collect();
                env.echoing = None;
            }
            Fault::Echo(machine) => env.echoing = Some(machine),
            Fault::Cut(from, to) => _ = env.cut.insert((from, to)),
            Fault::LoseLargeFrames(node) => env.loses_large_frames = Some(node),
            Fault::Heal => (env.cut, env.loses_large_frames) = Default::default(),
            Fault::Strand(machine, span) => env.held_until[machine] = now + span,
            Fault::SlowDown(node, slowness) => self.slow_down(node, slowness),
            Fault::SpeedUp(node) => self.speed_up(node),
            Fault::BreakLink(gateway, machine) => {
                if let Some(link) = self.gateway(gateway).and_then(|gateway| gateway.link_to(machine)) {
                    self.env.send(link, Direction::FromCaller, Payload::Close);
                    self.env.send(link, Direction::ToCaller, Payload::Close);
                }
            }
            Fault::HangLink(gateway, machine, span) => {
                if let Some(link) = self.gateway(gateway).and_then(|gateway| gateway.link_to(machine)) {
                    self.env.connection(link).hung_until = now + span;
                }
            }
            Fault::CrashParty(party, span) => self.parties[party].crash(span, env),
            Fault::PauseParty(party, span) => self.parties[party].paused_until = now + span,
            Fault::BreakStream(party) => self.parties[party].give_up(env),
            Fault::RepeatToParty(party) => match &mut self.parties[party].role {
                Role::Shard(shard) => shard.repeat_old_message(env),
                Role::Worker(worker) => worker.repeat_old_message(env),
                Role::Client(_) | Role::HttpWorker(_) => {}
            },
            Fault::CrashShardWhileSaving(party) => self.parties[party].shard().crash_at_next_save(env),
            Fault::GiveShardOldDisk(party) => {
                self.parties[party].shard().swap_in_old_disk();
                self.parties[party].crash(Duration::ZERO, env);
            }
        }
    }

    pub fn replica(&self, machine: usize) -> Option<Running<'_>> {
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

    /// How often the referee has seen something, such as "stale messages fenced".
    pub fn count(&self, what: &str) -> u64 {
        self.env.referee.counts.get(what).copied().unwrap_or_default()
    }
}
