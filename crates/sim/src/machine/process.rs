//! One run of a replica: the core, its embedded gateway, and a queue in place of each thread that works on the disk.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use gavel_core::{
    Envelope, Index, Input, LookUp, Message, Need, Now, Output, PageNumber, Relay, ReplicaId, Snapshot, StreamId,
    WriteNumber, applier,
    consensus::{Entry, SavedGenerations, Write},
    handler::{self, Request},
    state::{Finished, Intent, OpenWorker, State},
};
use gavel_storage::{
    Error, Pinned, Result, generations,
    log::{self, Log},
};

use super::{
    links::Links,
    storage::Storage,
    threads::{Running, Thread, Threads},
};
use crate::{
    clock::ms,
    disk::{SimDisk, SimWitness},
    env::{Env, Event},
    fault::Loss,
    gateway::GatewayProcess,
    group,
    network::{ConnectionId, Payload},
};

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
    LookUp(StreamId, Vec<LookUp>),
    Save(Box<Save>),
    ReadPages(Vec<PageNumber>),
}

pub(super) struct Save {
    snapshot: Box<Snapshot>,
    /// Absent until its marks are taken, or if it has been overtaken.
    keys: Option<Pinned>,
    fetched_from: Option<ReplicaId>,
}

pub(crate) struct Process {
    machine: usize,
    pub(super) threads: Threads,
    log: Log<SimDisk, SimWitness>,
    /// The entries that it has asked to have written, for the referee to compare with what it applies.
    entries: BTreeMap<Index, Entry>,
    saved: Index,
    /// Until then the key store answers nothing, even from memory.
    pub(super) keys_stalled_until: Duration,
    pub(crate) gateway: GatewayProcess,
    links: Links,
    /// When the process ends, once its core has stopped.
    exit_at: Option<Duration>,
    /// How much longer than usual each disk operation takes.
    pub(super) disk_delay: Duration,
    /// If set, how long each sync of the log takes.
    pub(super) sync_time: Option<Duration>,
    /// If set, what each row costs its applier, in place of the profile's price.
    pub(super) row_price: Option<Duration>,
    /// The writes that came too late for such a sync.
    late_writes: VecDeque<(WriteNumber, Write)>,
    /// When the applier has paid for the rows of its last step. The other threads carry on meanwhile.
    busy_until: Duration,
    /// That step's outputs, each with the time at which the step reaches it.
    outputs: VecDeque<(Duration, applier::Output)>,
    pub(super) writes: Queue<(WriteNumber, Write)>,
    unsaved_generations: Option<SavedGenerations>,
    pub(super) chores: Queue<Output>,
    pub(super) keys: Queue<KeyTask>,
    pub(super) saves: Queue<Save>,
}

impl Process {
    pub(super) fn new(
        machine: usize,
        threads: Threads,
        log: Log<SimDisk, SimWitness>,
        entries: Vec<Entry>,
        env: &mut Env,
    ) -> Self {
        Self {
            machine,
            log,
            entries: entries.into_iter().map(|entry| (entry.position.index, entry)).collect(),
            saved: threads.inspect().state().applied(),

            keys_stalled_until: Duration::ZERO,
            threads,
            gateway: GatewayProcess::new(machine, env),
            links: Links::new(machine),
            exit_at: None,
            disk_delay: Duration::ZERO,
            sync_time: None,
            row_price: None,
            late_writes: VecDeque::new(),
            busy_until: Duration::ZERO,
            outputs: VecDeque::new(),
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
        let handlers = self.threads.handlers.values().map(Thread::step_at);
        self.exit_at
            .unwrap_or_else(|| handlers.fold(self.threads.replica.step_at().min(self.apply_at()), Duration::min))
    }

    fn apply_at(&self) -> Duration {
        self.threads.applier.step_at().max(self.busy_until)
    }

    pub(crate) fn replica(&self) -> Running<'_> {
        self.threads.inspect()
    }

    pub(super) fn has_stopped(&self, now: Duration) -> bool {
        self.exit_at.is_some_and(|at| now >= at)
    }

    pub(super) fn has_unstored_keys(&self) -> bool {
        self.outputs
            .iter()
            .any(|(_, output)| matches!(output, applier::Output::StoreKeys(records) if !records.is_empty()))
            || self.keys.tasks.iter().any(|task| matches!(task, KeyTask::Store(records) if !records.is_empty()))
    }

    pub(crate) fn post(&mut self, input: Input, env: &mut Env) {
        self.threads.replica.post(input, true, env);
    }

    pub(crate) fn ask_and_hang_up(&mut self, request: Request, env: &mut Env) {
        let stream = self.ask(request, env);
        self.hang_up(stream, env);
    }

    /// On a link of its own, whose replies nobody reads.
    pub(crate) fn ask(&mut self, request: Request, env: &mut Env) -> StreamId {
        let stream = env.new_stream();
        self.threads.post_from_link(stream, handler::Input::Requests(vec![(0, request)]), env);
        stream
    }

    pub(crate) fn hang_up(&mut self, stream: StreamId, env: &mut Env) {
        self.threads.post_from_link(stream, handler::Input::LinkClosed, env);
    }

    /// Takes what has arrived on a gateway's link.
    pub(crate) fn receive(&mut self, connection: ConnectionId, payload: Payload, env: &mut Env) {
        if let Some((stream, input)) = self.links.receive(connection, payload, env) {
            self.threads.post_from_link(stream, input, env);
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
        if self.exit_at.is_none() {
            self.run_threads(storage, now, env);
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

    fn do_chores(&mut self, storage: &mut Storage, env: &mut Env) -> Result<()> {
        for chore in self.chores.take_due(env.now) {
            if let Output::ReadLog { from, through } = chore {
                let entries =
                    log::read(&storage.log, &self.log.locate(from.index), from, through).or_else(|error| {
                        let segments = self.log.trim_through(from.index).ok_or(error)?;
                        self.remove(segments, storage, env).map(|()| Vec::new())
                    })?;
                env.referee.count("reads of old log");
                self.post(Input::LogRead(entries), env);
            } else if let Output::MarkVersion(version) = chore {
                storage.version_mark = version;
                self.post(Input::VersionMarked(version), env);
            } else if let Output::Trim(retention) = chore {
                let segments = self.log.trim(retention);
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
                        self.threads.applier.post(applier::Input::KeysStored(finished.len()), false, env);
                    }
                }
                KeyTask::LookUp(stream, keys) => storage
                    .look_up(keys)?
                    .into_iter()
                    .for_each(|input| self.threads.post_to_handler(stream, input, env)),
                KeyTask::ReadPages(mut numbers) => {
                    // The server reads them on several threads.
                    env.random.shuffle(&mut numbers);
                    for number in numbers {
                        let page = match store.page(number) {
                            Err(Error::Unavailable(_)) => None,
                            page => page?,
                        };
                        self.threads.applier.post(applier::Input::PageRead(number, page), true, env);
                    }
                }
                KeyTask::Save(mut save) => {
                    save.keys = match save.keys {
                        Some(received) => store.adopt(received, &save.snapshot.image)?,
                        None => store.mark(&save.snapshot.image)?,
                    };
                    if save.keys.is_some() {
                        storage.check_shelf(&save.snapshot.image, &env.referee)?;
                    }
                    self.saves.push(*save, env.profile.disk * 4, env);
                }
            }
        }
        for Save { snapshot, keys, fetched_from } in self.saves.take_due(env.now) {
            let index = snapshot.image.position().index;
            if let Some(keys) = keys.filter(|_| index > self.saved) {
                if fetched_from.is_some() && snapshot.image.live_pages().iter().next().is_some() {
                    env.referee.count("shelves fetched");
                }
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

    fn run_threads(&mut self, storage: &Storage, now: Now, env: &mut Env) {
        let due = self.threads.handlers.iter().filter(|(_, handler)| handler.step_at() <= env.now);
        for stream in Vec::from_iter(due.map(|(&stream, _)| stream)) {
            self.step_handler(stream, storage, env);
        }
        if self.apply_at() <= env.now {
            self.step_applier(env);
        }
        if self.threads.replica.step_at() <= env.now {
            self.step_replica(now, env);
        }
    }

    fn step_replica(&mut self, now: Now, env: &mut Env) {
        let Threads { replica, board, .. } = &mut self.threads;
        board.replica_stepped_at = Some(env.now);
        replica.part.advance(now, board);
        for input in replica.take_inbox() {
            if let Input::Peer(Envelope { message: Message::ToLeader(epoch, Relay::Alive(sessions)), .. }) = &input
                && replica.part.leads() == Some(*epoch)
            {
                sessions.iter().for_each(|&session| env.referee.leases.note_heartbeat(*epoch, session, env.now));
            }
            replica.part.handle(input);
        }
        assert!(!replica.part.has_forked(), "a disk from a smaller group must not count alone");
        let mut outputs = Vec::new();
        replica.part.drain(&mut |output| outputs.push(output));
        replica.sleep_until(Some(env.now + replica.part.due_in()), env.now);

        for output in outputs {
            if let Output::Write(_, write) = &output {
                for entry in &write.entries {
                    env.referee.retention.note_appended(entry.position, now);
                    self.entries.insert(entry.position.index, entry.clone());
                }
            }
            self.perform(output, env);
        }
        self.show_referee(false, env);
        if self.replica().refusal().is_some() {
            self.links.sessions.clear();
        }
        if self.replica().has_stopped() {
            self.exit_at = Some(env.now + LAST_ANSWERS);
        }
    }

    fn step_applier(&mut self, env: &mut Env) {
        let (now, row_price) = (env.now, self.row_price.unwrap_or(env.profile.row_price));
        let accesses_before = State::row_accesses();
        let time_reached = || now + row_price * (State::row_accesses() - accesses_before) as u32;

        let applier = &mut self.threads.applier;
        applier.take_inbox().into_iter().for_each(|input| applier.part.handle(input));
        // What the inputs alone have skipped came from a snapshot.
        let checked = applier.part.state().applied();
        applier.part.drain(now, &mut |output| self.outputs.push_back((time_reached(), output)));
        self.busy_until = time_reached();
        self.threads.board.applier_woken_at = None;
        *self.threads.board.applier_ran_for.get_or_insert_default() += self.busy_until - now;
        applier.sleep_until(applier.part.due_at(), now);

        let applied = applier.part.state().applied();
        while let Some(entry) = self.entries.first_entry().filter(|entry| *entry.key() <= applied) {
            let entry = entry.remove();
            if entry.position.index > checked {
                env.referee.note_applied(&entry, now);
            }
        }
        self.show_referee(applied > checked && env.chance(0.1), env);
        self.perform_due_outputs(env);
    }

    fn step_handler(&mut self, stream: StreamId, storage: &Storage, env: &mut Env) {
        let mut handler = self.threads.handlers.remove(&stream).expect("it is due");
        handler.part.advance(env.now, &self.threads.board);
        for input in handler.take_inbox() {
            if let handler::Input::Requests(requests) = &input {
                self.note_heartbeats(stream, requests, env);
            }
            handler.part.handle(input);
        }
        while let Some(mut slow) = handler.part.take_look_ups() {
            // As in the server, memory settles most new keys at once. The rest stand for those that a filter cannot rule out.
            let store = storage.key_store();
            let is_ready =
                |key: &mut LookUp| env.now >= self.keys_stalled_until && store.is_ready_for(key) && env.chance(0.7);
            let mut ready = Vec::from_iter(slow.extract_if(.., is_ready));
            let found = store.rule_out(&mut ready);
            slow.append(&mut ready);
            if !slow.is_empty() {
                self.keys.push(KeyTask::LookUp(stream, slow), env.profile.disk + self.disk_delay, env);
            }
            handler.part.handle(handler::Input::Found(found));
        }
        handler.part.drain(&mut |output| match output {
            handler::Output::ToApplier(mail) => {
                let is_urgent = mail.is_urgent;
                self.threads.applier.post(applier::Input::FromHandler(stream, mail), is_urgent, env);
            }
            handler::Output::ToReplica(mail) => {
                let is_urgent = mail.is_urgent;
                self.threads.replica.post(Input::FromHandler(stream, mail), is_urgent, env);
            }
            handler::Output::Reply(frame) => self.links.send(stream, frame, env),
        });
        handler.part.post_usage(&mut self.threads.board);
        drop(handler.part.take_timings());
        handler.sleep_until(handler.part.due_at(), env.now);
        if !handler.part.has_ended() {
            self.threads.handlers.insert(stream, handler);
        }
    }

    fn show_referee(&self, compare_state: bool, env: &mut Env) {
        env.referee.log.inspect(self.machine, self.replica(), compare_state);
        if let Some(epoch) = self.replica().leads() {
            env.referee.note_leader(self.machine, epoch, self.replica().state(), env.now);
        }
    }

    /// Tells the referee of the workers' heartbeats that reach a leader directly.
    fn note_heartbeats(&self, stream: StreamId, requests: &[(u64, Request)], env: &mut Env) {
        let Some(epoch) = self.replica().leads() else { return };
        for (id, _) in requests.iter().filter(|(_, request)| matches!(request, Request::WorkerReport(_))) {
            if let Some(&(session, serial)) = self.links.sessions.get(&(stream, *id))
                && env.referee.leases.is_latest_claim(session, serial)
            {
                env.referee.leases.note_heartbeat(epoch, session, env.now);
            }
        }
        // A claim takes the place of the heartbeats that it has overtaken.
        for (_, request) in requests.iter().filter(|_| self.replica().refusal().is_none()) {
            if let Request::OpenWorker(OpenWorker { claim, .. }, _)
            | Request::DeclareWorker(OpenWorker { claim, .. }, _) = request
                && let Intent::Resume(session) = claim.intent
                && self.replica().state().worker_session(&claim.name) == Some(session)
            {
                env.referee.leases.note_heartbeat(epoch, session, env.now);
            }
        }
    }

    fn perform_due_outputs(&mut self, env: &mut Env) {
        let disk = env.profile.disk + self.disk_delay;
        while let Some((_, output)) = self.outputs.pop_front_if(|(at, _)| *at <= env.now) {
            match output {
                applier::Output::StoreKeys(records) => self.keys.push(KeyTask::Store(records), disk, env),
                applier::Output::SaveSnapshot(snapshot) => self.keys.push(
                    KeyTask::Save(Box::new(Save { snapshot, keys: None, fetched_from: None })),
                    disk,
                    env,
                ),
                applier::Output::ReadPages(pages) => self.keys.push(KeyTask::ReadPages(pages), disk, env),
                applier::Output::Post(notice) => self.threads.board.notice = notice,
                applier::Output::ToReplica(mail) => {
                    let is_urgent = mail.is_urgent;
                    self.threads.replica.post(Input::FromApplier(mail), is_urgent, env);
                }
                applier::Output::ToHandler(stream, mail) => {
                    self.threads.post_to_handler(stream, handler::Input::FromApplier(mail), env)
                }
            }
        }
    }

    fn perform(&mut self, output: Output, env: &mut Env) {
        let disk = env.profile.disk + self.disk_delay;
        match output {
            Output::Send(to, _) if to == group::id(group::STRANGER) => {}
            Output::Send(to, envelopes) => env.send_to_peer(self.machine, group::machine(to), envelopes),
            Output::Adopt(_) | Output::Introduce(_) => {}
            Output::StayOut => panic!("a replica of the one history must not be taken for another's"),
            Output::Post(advice) => self.threads.board.advice = advice,
            Output::ToApplier(mail) => {
                let is_urgent = mail.is_urgent;
                if is_urgent {
                    self.threads.board.applier_woken_at.get_or_insert(env.now);
                }
                self.threads.applier.post(applier::Input::FromReplica(mail), is_urgent, env);
            }
            Output::Write(number, write) if self.sync_time.is_some() || !self.late_writes.is_empty() => {
                self.late_writes.push_back((number, write));
                self.begin_sync(env.now);
            }
            Output::Write(number, write) => self.writes.push((number, write), disk, env),
            Output::SaveGenerations(newest) => self.unsaved_generations = Some(newest),
            Output::ReadLog { .. } | Output::Trim(_) | Output::MarkVersion(_) => {
                self.chores.push(output, disk + env.profile.chore, env)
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
