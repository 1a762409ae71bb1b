//! One run of a replica: the core, and a queue in place of each of the server's threads.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use gavel_core::{
    Envelope, Index, Input, KeyId, LookUp, Message, Need, Now, Output, Record, Relay, Replica, ReplicaId, SessionId,
    Snapshot, StreamId, WriteNumber,
    consensus::{Entry, Write},
    front,
    state::State,
};
use gavel_proto::{Reply, Request, reply};
use gavel_server::wire;
use gavel_storage::{
    Result,
    log::{self, Log},
};

use super::storage::Storage;
use crate::{
    clock::ms,
    disk::{SimDisk, SimWitness},
    env::{Env, Event},
    group,
};

const CLUSTER: &str = "sim";
const TICK: Duration = ms(10);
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
    Store(Vec<(KeyId, Record)>),
    LookUp(Vec<LookUp>),
    Save(Save),
}

pub(super) struct Save {
    snapshot: Box<Snapshot>,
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
    /// Each stream's party, and when its last message arrives.
    pub(super) streams: BTreeMap<StreamId, (usize, Duration)>,
    crowd: Vec<StreamId>,
    /// The session that was last opened on each stream.
    sessions: BTreeMap<StreamId, SessionId>,
    tick_at: Duration,
    /// When the core's thread has paid for the rows of its last step. The other threads carry on meanwhile.
    busy_until: Duration,
    /// That step's outputs, each with the time at which the step reaches it.
    outputs: VecDeque<(Duration, Output)>,
    inbox: Queue<Input>,
    pub(super) writes: Queue<(WriteNumber, Write)>,
    chores: Queue<Output>,
    pub(super) keys: Queue<KeyTask>,
    pub(super) saves: Queue<Save>,
}

impl Process {
    pub(super) fn new(machine: usize, replica: Replica, log: Log<SimDisk, SimWitness>, entries: Vec<Entry>) -> Self {
        Self {
            machine,
            log,
            entries: entries.into_iter().map(|entry| (entry.position.index, entry)).collect(),
            checked: replica.state().applied(),
            saved: replica.state().applied(),
            replica,
            streams: BTreeMap::new(),
            crowd: Vec::new(),
            sessions: BTreeMap::new(),
            tick_at: Duration::ZERO,
            busy_until: Duration::ZERO,
            outputs: VecDeque::new(),
            inbox: Queue::default(),
            writes: Queue::default(),
            chores: Queue::default(),
            keys: Queue::default(),
            saves: Queue::default(),
        }
    }

    pub(super) fn wake_at(&self) -> Duration {
        let next_output = self.outputs.front().map_or(Duration::MAX, |&(at, _)| at);
        let queues = [next_output, self.writes.due(), self.chores.due(), self.keys.due(), self.saves.due()];
        queues.into_iter().fold(self.step_at(), Duration::min)
    }

    fn step_at(&self) -> Duration {
        self.inbox.due().min(self.tick_at).max(self.busy_until)
    }

    pub(super) fn has_stopped(&self) -> bool {
        self.replica.has_stopped() && self.outputs.is_empty()
    }

    pub(super) fn has_unstored_keys(&self) -> bool {
        self.outputs.iter().any(|(_, output)| matches!(output, Output::StoreKeys(_)))
            || self.keys.tasks.iter().any(|task| matches!(task, KeyTask::Store(_)))
    }

    pub(crate) fn post(&mut self, input: Input, env: &mut Env) {
        self.inbox.push(input, Duration::from_micros(100), env);
    }

    pub(crate) fn take_requests(
        &mut self,
        party: usize,
        stream: StreamId,
        requests: Option<Vec<Request>>,
        env: &mut Env,
    ) {
        let Some(requests) = requests else {
            self.streams.remove(&stream);
            return self.post(Input::StreamClosed(stream), env);
        };
        self.streams.entry(stream).or_insert((party, Duration::ZERO));
        let mut checked = Vec::new();
        for Request { id, body } in requests {
            let mut request = wire::request(body, CLUSTER).expect("it is valid");
            if let front::Request::Call(call @ front::Call { action: front::Action::Cancel, .. }) = &mut request {
                call.wait = env.profile.cancellation_wait.unwrap_or(call.wait);
            }
            checked.push((id, request));
        }
        self.post(Input::Requests(stream, checked), env);
    }

    pub(crate) fn take_fetched(&mut self, from: ReplicaId, snapshot: Snapshot, env: &mut Env) {
        self.keys.push(
            KeyTask::Save(Save { snapshot: Box::new(snapshot), fetched_from: Some(from) }),
            env.profile.disk,
            env,
        );
    }

    pub(super) fn wake(&mut self, storage: &mut Storage, now: Now, env: &mut Env) -> Result<()> {
        self.write_log(env)?;
        self.do_chores(storage, env)?;
        self.keep_keys(storage, env)?;
        self.perform_due_outputs(env);
        if self.step_at() <= env.now {
            self.step(now, env);
            self.perform_due_outputs(env);
        }
        Ok(())
    }

    fn write_log(&mut self, env: &mut Env) -> Result<()> {
        let writes = self.writes.take_due(env.now);
        let Some(&(last, _)) = writes.back() else { return Ok(()) };
        writes.iter().for_each(|(_, write)| self.log.append(write));
        self.log.sync()?;
        for entry in writes.iter().flat_map(|(_, write)| &write.entries) {
            env.referee.log.note_synced(self.machine, entry.position);
        }
        self.post(Input::Written(last), env);
        Ok(())
    }

    fn do_chores(&mut self, storage: &Storage, env: &mut Env) -> Result<()> {
        for chore in self.chores.take_due(env.now) {
            if let Output::ReadLog { from, through } = chore {
                let entries = log::read(&storage.log, &self.log.locate(from.index), from, through)?;
                env.referee.count("reads of old log");
                self.post(Input::LogRead(entries), env);
            } else if let Output::Trim { snapshot, wanted_after } = chore {
                self.log
                    .trim(snapshot, wanted_after)
                    .into_iter()
                    .try_for_each(|segment| segment.remove(&storage.log))?;
                self.post(Input::Trimmed(self.log.base()), env);
            }
        }
        Ok(())
    }

    fn keep_keys(&mut self, storage: &mut Storage, env: &mut Env) -> Result<()> {
        for task in self.keys.take_due(env.now) {
            match task {
                KeyTask::Store(records) => {
                    self.post(Input::KeysStored(records.len()), env);
                    storage.store(records);
                }
                KeyTask::LookUp(keys) => {
                    self.post(Input::Found(keys.iter().map(|key| storage.look_up(key)).collect()), env)
                }
                KeyTask::Save(save) => self.saves.push(save, env.profile.disk * 4, env),
            }
        }
        for Save { snapshot, fetched_from } in self.saves.take_due(env.now) {
            let index = snapshot.image.position().index;
            if index > self.saved {
                storage.save(&snapshot)?;
                self.saved = index;
            }
            env.referee.count(if fetched_from.is_some() { "snapshots fetched" } else { "snapshots taken" });
            self.post(
                fetched_from.map_or(Input::SnapshotSaved(index), |from| Input::SnapshotFetched(from, Some(snapshot))),
                env,
            );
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
        self.keep_crowd(env);
        // What the inputs alone have skipped came from a snapshot.
        self.checked = self.replica.state().applied();
        self.replica.drain(&mut |output| self.outputs.push_back((time_reached(), output)));
        self.busy_until = time_reached();
        self.tick_at = if self.replica.has_more() { env.now } else { env.now + TICK };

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
            self.sessions.clear();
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
                let has_report = requests.iter().any(|(_, request)| matches!(request, front::Request::WorkerReport(_)));
                if has_report && let Some(&session) = self.sessions.get(stream) {
                    env.referee.leases.note_heartbeat(epoch, session, env.now);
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

    /// The crowd leaves when the front stops serving, and is back as soon as it starts.
    fn keep_crowd(&mut self, env: &mut Env) {
        if !self.crowd.is_empty() && self.replica.refusal().is_some() {
            self.crowd.drain(..).for_each(|stream| self.replica.handle(Input::StreamClosed(stream)));
        }
        while self.crowd.len() < env.profile.crowd && self.replica.refusal().is_none() {
            let hello = front::Request::Hello { leader_only: false, movable: false, district: Default::default() };
            let stream = env.new_stream();
            self.replica.handle(Input::Requests(stream, vec![(0, hello)]));
            self.crowd.push(stream);
        }
    }

    fn perform(&mut self, output: Output, env: &mut Env) {
        let disk = env.profile.disk;
        match output {
            Output::Send(to, envelopes) => {
                envelopes.into_iter().for_each(|envelope| env.send_to_peer(self.machine, group::machine(to), envelope))
            }
            Output::Adopt(_) | Output::Introduce(_) => {}
            Output::Reply(stream, terms, replies) => {
                // Without a crowd the parties keep to their own patience, and so move more often.
                let patience = if self.crowd.is_empty() { Duration::ZERO } else { terms.patience.duration() };
                if !terms.pace.is_zero() && !self.crowd.is_empty() {
                    env.referee.count("frames paced");
                }
                for (_, reply) in &replies {
                    if let front::Reply::Opened { session, .. } = reply {
                        self.sessions.insert(stream, *session);
                    }
                }
                let sender = wire::Sender { cluster: CLUSTER.into(), replica: String::new() };
                let replies: Vec<(u64, reply::Body)> =
                    replies.into_iter().map(|(id, reply)| (id, sender.reply(reply))).collect();
                replies.iter().for_each(|(_, reply)| env.referee.log.check_committed(reply));
                if let Some((party, clear_at)) = self.streams.get_mut(&stream) {
                    let replies = Some(replies.into_iter().map(|(id, body)| Reply { id, body: Some(body) }).collect());
                    env.send_on_stream(
                        self.machine,
                        clear_at,
                        Event::Down { party: *party, stream, replies, patience },
                    );
                }
            }
            Output::Write(number, write) => self.writes.push((number, write), disk, env),
            Output::ReadLog { .. } | Output::Trim { .. } => self.chores.push(output, disk + env.profile.chore, env),
            Output::StoreKeys(records) => self.keys.push(KeyTask::Store(records), disk, env),
            Output::LookUp(keys) => self.keys.push(KeyTask::LookUp(keys), disk, env),
            Output::SaveSnapshot(snapshot) => {
                self.keys.push(KeyTask::Save(Save { snapshot, fetched_from: None }), disk, env)
            }
            Output::FetchSnapshot { from, since, need } => {
                env.referee.count(if need == Need::Shortcut { "shortcuts begun" } else { "fetches begun" });
                let (to, run, delay) = (self.machine, env.runs[self.machine], env.latency(disk * 8));
                let (at, from) = (env.now + delay, group::machine(from));
                let event = Event::Fetch { to, run, from, since, give_up_at: at + TRANSFER_STALL };
                env.schedule(at, event);
            }
        }
    }
}
