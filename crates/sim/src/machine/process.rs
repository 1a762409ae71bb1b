//! One run of a replica: the core, its embedded gateway, and a queue in place of each of the server's threads.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use gavel_core::{
    Envelope, Index, Input, LookUp, Message, Need, Now, Output, Relay, Replica, ReplicaId, Snapshot, WriteNumber,
    consensus::{Entry, SavedGenerations, Write},
    handler::Request,
    state::{Finished, Intent, OpenWorker, State},
};
use gavel_storage::{
    Pinned, Result, generations,
    log::{self, Log},
};

use super::{links::Links, storage::Storage};
use crate::{
    clock::ms,
    disk::{SimDisk, SimWitness},
    env::{Env, Event},
    fault::Loss,
    gateway::GatewayProcess,
    group,
    network::{ConnectionId, Payload},
};

const TICK: Duration = ms(10);
/// The same while a frame for a gateway is waiting for its time.
const FINE_TICK: Duration = Duration::from_micros(200);
/// How long the process outlives its core, so that the gateway can pass on the last answers.
const LAST_ANSWERS: Duration = ms(2);
/// How long the server waits for a transfer that has fallen silent.
const TRANSFER_STALL: Duration = ms(10_000);

/// Work that another thread would do, in order, some time later.
pub(super) struct Queue<T> {
    tasks: VecDeque<T>,
    pub(super) due: Duration,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self { tasks: VecDeque::new(), due: Duration::ZERO }
    }
}

impl<T> Queue<T> {
    fn push(&mut self, task: T, usual: Duration, env: &mut Env) {
        if self.tasks.is_empty() {
            self.due = self.due.max(env.now + env.latency(usual));
        }
        self.tasks.push_back(task);
    }

    fn due(&self) -> Duration {
        if self.tasks.is_empty() { Duration::MAX } else { self.due }
    }

    fn take_due(&mut self, now: Duration) -> VecDeque<T> {
        if self.due <= now { std::mem::take(&mut self.tasks) } else { VecDeque::new() }
    }
}

pub(super) enum KeyTask {
    Store(Finished),
    LookUp(Vec<LookUp>),
    Save(Box<Save>),
}

pub(super) struct Save {
    snapshot: Box<Snapshot>,
    /// Absent until its marks are taken, or if it has been overtaken.
    keys: Option<Pinned>,
    fetched_from: Option<ReplicaId>,
}

pub(crate) struct Process {
    machine: usize,
    pub(crate) replica: Replica,
    log: Log<SimDisk, SimWitness>,
    /// The entries that it has asked to have written, for the referee to compare with what it applies.
    entries: BTreeMap<Index, Entry>,
    checked: Index,
    saved: Index,
    pub(crate) gateway: GatewayProcess,
    links: Links,
    /// When the process ends, once its core has stopped.
    exit_at: Option<Duration>,
    /// How much longer than usual each disk operation takes.
    pub(super) disk_delay: Duration,
    /// If set, how long each sync of the log takes.
    pub(super) sync_time: Option<Duration>,
    /// The writes that came too late for such a sync.
    late_writes: VecDeque<(WriteNumber, Write)>,
    tick_at: Duration,
    /// When the core's thread has paid for the rows of its last step. The other threads carry on meanwhile.
    busy_until: Duration,
    /// That step's outputs, each with the time at which the step reaches it.
    outputs: VecDeque<(Duration, Output)>,
    inbox: Queue<Input>,
    pub(super) writes: Queue<(WriteNumber, Write)>,
    unsaved_generations: Option<SavedGenerations>,
    pub(super) chores: Queue<Output>,
    pub(super) keys: Queue<KeyTask>,
    pub(super) saves: Queue<Save>,
}

impl Process {
    pub(super) fn new(
        machine: usize,
        replica: Replica,
        log: Log<SimDisk, SimWitness>,
        entries: Vec<Entry>,
        env: &mut Env,
    ) -> Self {
        Self {
            machine,
            log,
            entries: entries.into_iter().map(|entry| (entry.position.index, entry)).collect(),
            checked: replica.state().applied(),
            saved: replica.state().applied(),
            replica,
            gateway: GatewayProcess::new(machine, env),
            links: Links::new(machine),
            exit_at: None,
            disk_delay: Duration::ZERO,
            sync_time: None,
            late_writes: VecDeque::new(),
            tick_at: Duration::ZERO,
            busy_until: Duration::ZERO,
            outputs: VecDeque::new(),
            inbox: Queue::default(),
            writes: Queue::default(),
            unsaved_generations: None,
            chores: Queue::default(),
            keys: Queue::default(),
            saves: Queue::default(),
        }
    }

    pub(super) fn wake_at(&self) -> Duration {
        let next_output = self.outputs.front().map_or(Duration::MAX, |&(at, _)| at);
        let queues = [next_output, self.writes.due(), self.chores.due(), self.keys.due(), self.saves.due()];
        queues.into_iter().fold(self.step_at().min(self.gateway.wake_at()), Duration::min)
    }

    fn step_at(&self) -> Duration {
        self.exit_at.unwrap_or(self.inbox.due().min(self.tick_at).max(self.busy_until))
    }

    pub(super) fn has_stopped(&self, now: Duration) -> bool {
        self.exit_at.is_some_and(|at| now >= at)
    }

    pub(super) fn has_unstored_keys(&self) -> bool {
        self.outputs.iter().any(|(_, output)| matches!(output, Output::StoreKeys(_)))
            || self.keys.tasks.iter().any(|task| matches!(task, KeyTask::Store(_)))
    }

    pub(crate) fn post(&mut self, input: Input, env: &mut Env) {
        self.inbox.push(input, Duration::from_micros(100), env);
    }

    /// Takes what has arrived on a gateway's link.
    pub(crate) fn receive(&mut self, connection: ConnectionId, payload: Payload, env: &mut Env) {
        if let Some(input) = self.links.receive(connection, payload, env) {
            self.post(input, env);
        }
    }

    /// The kernel closes a dead process's sockets, unless it has gone too.
    pub(super) fn close_sockets(self, loss: Loss, env: &mut Env) {
        self.gateway.close_sockets(loss, env);
        if loss == Loss::Power {
            return;
        }
        self.links.close(env);
        for to in (0..env.profile.machines()).filter(|&to| to != self.machine) {
            if !env.cut.contains(&(self.machine, to)) {
                let at = env.now + env.latency(env.profile.network);
                env.schedule(at, Event::PeerLost { to, lost: self.machine });
            }
        }
    }

    pub(crate) fn take_fetched(&mut self, from: ReplicaId, snapshot: Snapshot, keys: Pinned, env: &mut Env) {
        self.keys.push(
            KeyTask::Save(Box::new(Save { snapshot: Box::new(snapshot), keys: Some(keys), fetched_from: Some(from) })),
            env.profile.disk,
            env,
        );
    }

    pub(super) fn wake(&mut self, storage: &mut Storage, now: Now, env: &mut Env) -> Result<()> {
        self.write_log(storage, env)?;
        self.do_chores(storage, env)?;
        self.keep_keys(storage, env)?;
        self.perform_due_outputs(env);
        if self.exit_at.is_none() && self.step_at() <= env.now {
            self.step(now, env);
            self.perform_due_outputs(env);
            if self.replica.has_stopped() {
                self.exit_at = Some(self.busy_until + LAST_ANSWERS);
            }
        }
        if self.gateway.wake_at() <= env.now {
            self.gateway.wake(env);
        }
        Ok(())
    }

    fn write_log(&mut self, storage: &Storage, env: &mut Env) -> Result<()> {
        let writes = self.writes.take_due(env.now);
        let Some(&(last, _)) = writes.back() else { return Ok(()) };
        if let Some(newest) = self.unsaved_generations.take() {
            generations::save(&storage.root, &newest)?;
        }
        writes.iter().for_each(|(_, write)| self.log.append(write));
        self.log.set_intents(true);
        self.log.sync()?;
        for entry in writes.iter().flat_map(|(_, write)| &write.entries) {
            env.referee.log.note_synced(self.machine, entry.position);
        }
        self.post(Input::Written(last), env);
        self.begin_sync(env.now);
        if self.log.asks_for_zeros() {
            self.log.take_zeros(Some(log::Segment::of_zeros(&storage.log, self.log.limits(), || ())?));
        }
        Ok(())
    }

    fn begin_sync(&mut self, now: Duration) {
        if self.writes.tasks.is_empty() && !self.late_writes.is_empty() {
            self.writes.tasks = std::mem::take(&mut self.late_writes);
            self.writes.due = self.writes.due.max(now + self.sync_time.unwrap_or_default());
        }
    }

    fn do_chores(&mut self, storage: &Storage, env: &mut Env) -> Result<()> {
        for chore in self.chores.take_due(env.now) {
            if let Output::ReadLog { from, through } = chore {
                let entries =
                    log::read(&storage.log, &self.log.locate(from.index), from, through).or_else(|error| {
                        let segments = self.log.trim_through(from.index).ok_or(error)?;
                        self.remove(segments, storage, env).map(|()| Vec::new())
                    })?;
                env.referee.count("reads of old log");
                self.post(Input::LogRead(entries), env);
            } else if let Output::Trim { snapshot, wanted_after } = chore {
                let segments = self.log.trim(snapshot, wanted_after);
                let segments = self.log.reuse(segments);
                self.remove(segments, storage, env)?;
            }
        }
        Ok(())
    }

    fn remove(&mut self, segments: Vec<log::Segment>, storage: &Storage, env: &mut Env) -> Result<()> {
        segments.into_iter().try_for_each(|segment| segment.remove(&storage.log))?;
        self.post(Input::Trimmed(self.log.base()), env);
        Ok(())
    }

    fn keep_keys(&mut self, storage: &mut Storage, env: &mut Env) -> Result<()> {
        let (store, tasks) = (storage.key_store(), self.keys.take_due(env.now));
        if !tasks.is_empty() && storage.tend_keys(&mut env.random)? {
            let at = env.now + env.latency(env.profile.network);
            env.schedule(at, Event::Repair(self.machine));
        }
        for task in tasks {
            match task {
                KeyTask::Store(finished) => {
                    store.store(&finished)?;
                    if !finished.is_empty() {
                        self.post(Input::KeysStored(finished.len()), env);
                    }
                }
                KeyTask::LookUp(keys) => storage.look_up(keys)?.into_iter().for_each(|input| self.post(input, env)),
                KeyTask::Save(mut save) => {
                    save.keys = match save.keys {
                        Some(received) => store.adopt(received, &save.snapshot.image)?,
                        None => store.mark(&save.snapshot.image)?,
                    };
                    self.saves.push(*save, env.profile.disk * 4, env);
                }
            }
        }
        for Save { snapshot, keys, fetched_from } in self.saves.take_due(env.now) {
            let index = snapshot.image.position().index;
            if let Some(keys) = keys.filter(|_| index > self.saved) {
                store.save(&storage.root, &snapshot, keys)?;
                self.saved = index;
            }
            env.referee.count(if fetched_from.is_some() { "snapshots fetched" } else { "snapshots taken" });
            let Some(from) = fetched_from else {
                self.post(Input::SnapshotSaved(index), env);
                continue;
            };
            store.warm_up()?;
            self.post(Input::SnapshotFetched(from, Some(snapshot).filter(|_| index <= self.saved)), env);
        }
        Ok(())
    }

    fn step(&mut self, now: Now, env: &mut Env) {
        let row_price = env.profile.row_price;
        let accesses_before = State::row_accesses();
        let time_reached = || now.monotonic + row_price * (State::row_accesses() - accesses_before) as u32;

        self.replica.advance(now);
        for input in self.inbox.take_due(Duration::MAX) {
            self.note_heartbeats(&input, env);
            self.replica.handle(input);
        }
        assert!(!self.replica.has_forked(), "a disk from a smaller group must not count alone");
        // What the inputs alone have skipped came from a snapshot.
        self.checked = self.replica.state().applied();
        self.replica.drain(&mut |output| self.outputs.push_back((time_reached(), output)));
        self.busy_until = time_reached();
        self.tick_at = match (self.replica.has_more(), self.replica.holds_frames()) {
            (true, _) => env.now,
            (false, true) => env.now + FINE_TICK,
            (false, false) => env.now + TICK,
        };

        for (_, output) in &self.outputs {
            if let Output::Write(_, write) = output {
                for entry in &write.entries {
                    env.referee.retention.note_appended(entry.position, now);
                    self.entries.insert(entry.position.index, entry.clone());
                }
            }
        }
        let applied = self.replica.state().applied();
        while let Some(entry) = self.entries.first_entry().filter(|entry| *entry.key() <= applied) {
            let entry = entry.remove();
            if entry.position.index > self.checked {
                env.referee.note_applied(&entry, env.now);
            }
        }
        let compare_state = applied > self.checked && env.chance(0.1);
        env.referee.log.inspect(self.machine, &self.replica, compare_state);
        if let Some(epoch) = self.replica.leads() {
            env.referee.note_leader(self.machine, epoch, self.replica.state(), env.now);
        }
        if self.replica.refusal().is_some() {
            self.links.sessions.clear();
        }
    }

    /// Tells the referee of the workers' heartbeats that reach a leader, directly or through another replica.
    fn note_heartbeats(&self, input: &Input, env: &mut Env) {
        let Some(epoch) = self.replica.leads() else { return };
        match input {
            Input::Peer(Envelope { message: Message::ToLeader(to, Relay::Alive(sessions)), .. }) if *to == epoch => {
                sessions.iter().for_each(|&session| env.referee.leases.note_heartbeat(epoch, session, env.now));
            }
            Input::Requests(stream, requests) => {
                for (id, _) in requests.iter().filter(|(_, request)| matches!(request, Request::WorkerReport(_))) {
                    if let Some(&(session, serial)) = self.links.sessions.get(&(*stream, *id))
                        && env.referee.leases.is_latest_claim(session, serial)
                    {
                        env.referee.leases.note_heartbeat(epoch, session, env.now);
                    }
                }
                // A claim takes the place of the heartbeats that it has overtaken.
                for (_, request) in requests.iter().filter(|_| self.replica.refusal().is_none()) {
                    if let Request::OpenWorker(OpenWorker { claim, .. }, _) = request
                        && let Intent::Resume(session) = claim.intent
                        && self.replica.state().worker_session(&claim.name) == Some(session)
                    {
                        env.referee.leases.note_heartbeat(epoch, session, env.now);
                    }
                }
            }
            _ => {}
        }
    }

    fn perform_due_outputs(&mut self, env: &mut Env) {
        while let Some((_, output)) = self.outputs.pop_front_if(|(at, _)| *at <= env.now) {
            self.perform(output, env);
        }
    }

    fn perform(&mut self, output: Output, env: &mut Env) {
        let disk = env.profile.disk + self.disk_delay;
        match output {
            Output::Send(to, _) if to == group::id(group::STRANGER) => {}
            Output::Send(to, envelopes) => env.send_to_peer(self.machine, group::machine(to), envelopes),
            Output::Adopt(_) | Output::Introduce(_) => {}
            Output::Reply(stream, frame) => self.links.send(stream, frame, env),
            Output::Write(number, write) if self.sync_time.is_some() || !self.late_writes.is_empty() => {
                self.late_writes.push_back((number, write));
                self.begin_sync(env.now);
            }
            Output::Write(number, write) => self.writes.push((number, write), disk, env),
            Output::SaveGenerations(newest) => self.unsaved_generations = Some(newest),
            Output::ReadLog { .. } | Output::Trim { .. } => self.chores.push(output, disk + env.profile.chore, env),
            Output::StoreKeys(records) => self.keys.push(KeyTask::Store(records), disk, env),
            Output::LookUp(keys) => self.keys.push(KeyTask::LookUp(keys), disk, env),
            Output::SaveSnapshot(snapshot) => {
                self.keys.push(KeyTask::Save(Box::new(Save { snapshot, keys: None, fetched_from: None })), disk, env)
            }
            Output::FetchSnapshot { from, need } => {
                env.referee.count(if need == Need::Shortcut { "shortcuts begun" } else { "fetches begun" });
                let (to, run, delay) = (self.machine, env.runs[self.machine], env.latency(disk * 8));
                let (at, from) = (env.now + delay, group::machine(from));
                let event = Event::Fetch { to, run, from, give_up_at: at + TRANSFER_STALL };
                env.schedule(at, event);
            }
        }
    }
}
