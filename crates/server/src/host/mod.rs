//! Runs the core on one thread, which never waits for a disk or a socket, and performs its outputs on others.
//!
//! The channels between these threads have no limit of their own. The core bounds what it has outstanding on each,
//! and requests from outside must hold a share of [`Handle`]'s allowance.

mod replies;

use std::{
    collections::BTreeSet,
    net::TcpListener,
    sync::Arc,
    time::{Duration, Instant},
};

use crossbeam_channel::Receiver;
use gavel_core::{BootId, Input, Name, Now, Output, Replica, Settings, consensus::Identity};
use gavel_storage::{DataDirectory, Error, Opened, Result};
use tokio::sync::{oneshot, watch};

use crate::{
    disk::{Answers, KeyKeeper, Later, log},
    group::Group,
    handle::{Event, Handle},
    machine::{hurry, random, spawn, wall_clock},
    peers::Peers,
};

/// How often the core's timers are looked at when nothing arrives.
const TICK: Duration = Duration::from_millis(4);
/// The same while a frame for a gateway is waiting for its time.
const FINE_TICK: Duration = Duration::from_micros(200);
/// The most events taken between two drains.
const EVENTS_PER_STEP: usize = 1024;

struct Host {
    replica: Replica,
    started: Instant,
    events: Receiver<Event>,
    outputs: Outputs,
    revoked: watch::Sender<BTreeSet<Name>>,
}

struct Outputs {
    replies: replies::Dispatcher,
    group: Arc<Group>,
    peers: Peers,
    log: log::LogKeeper,
    keys: KeyKeeper,
    take_answers: Later,
}

/// Starts the replica. The receiver tells how it ended.
pub(crate) fn start(
    directory: &DataDirectory,
    Opened { recovered, snapshot, keys: store, generations }: Opened,
    settings: Settings,
    group: Arc<Group>,
    peer_listener: TcpListener,
    trust_disk: bool,
) -> anyhow::Result<(Handle, KeyKeeper, oneshot::Receiver<Result<()>>)> {
    let (handle, events) = Handle::new();
    let identity = Identity { id: group.own.id, boot: BootId(random()), founders: group.listed.clone(), generations };
    let keys = KeyKeeper::start(store, directory.root(), &handle);
    let asker = handle.clone();
    let is_believed_alone = {
        let group = group.clone();
        move || trust_disk || group.has_one_voter()
    };
    let outputs = Outputs {
        replies: replies::Dispatcher::start(handle.clone()),
        peers: Peers::start(peer_listener, group.clone(), handle.clone(), keys.clone())?,
        group,
        log: log::LogKeeper::start(recovered.log, directory, is_believed_alone, &handle),
        keys: keys.clone(),
        take_answers: Arc::new(move |answers| asker.send_answers(answers)),
    };
    let started = Instant::now();
    let replica = Replica::new(&identity, settings, recovered.contents, snapshot, now(started));
    let (report, ended) = oneshot::channel();
    let host = Host { replica, started, events, outputs, revoked: handle.revoked.clone() };
    host.publish_revocations();
    spawn("core", move || _ = report.send(host.run()));
    Ok((handle, keys, ended))
}

fn now(started: Instant) -> Now {
    Now { monotonic: started.elapsed(), wall: wall_clock() }
}

impl Host {
    fn run(mut self) -> Result<()> {
        hurry();
        while !self.replica.has_stopped() {
            let first = self.events.recv_timeout(self.longest_wait()).ok();
            // Counted before the clock is read, so that nothing is stamped with a time from before it arrived.
            let waiting = self.events.len().min(EVENTS_PER_STEP);
            self.replica.advance(now(self.started));
            for event in first.into_iter().chain(self.events.try_iter().take(waiting)) {
                match event {
                    Event::Input(Input::Requests(stream, _), _) if !self.outputs.replies.is_open(stream) => {}
                    Event::Input(input, _allowance) => {
                        if let Input::StreamClosed(stream) = input {
                            self.outputs.replies.close(stream);
                        }
                        self.replica.handle(input);
                    }
                    Event::StreamOpened(stream, replies) => self.outputs.replies.open(stream, replies),
                    Event::Inspect(inspect) => inspect(&self.replica),
                    Event::Failed(error) => return Err(error),
                }
            }
            if self.replica.has_forked() {
                let what = "it is from before the group grew, and may have served as a group of one since";
                return Err(Error::Damaged(what.into()));
            }
            self.replica.drain(&mut |output| self.outputs.perform(output));
            if self.replica.was_set_back() {
                return Err(Error::SetBack);
            }
            // First, so that nobody is told of a revocation, or welcomed after one, while the token still works.
            self.publish_revocations();
            self.outputs.replies.flush();
        }
        if self.replica.is_removed() {
            tracing::warn!("this replica has been removed from the cluster; its data directory can be deleted");
        }
        Ok(())
    }

    fn longest_wait(&self) -> Duration {
        match (self.replica.has_more(), self.replica.holds_frames()) {
            (true, _) => Duration::ZERO,
            (false, true) => FINE_TICK,
            (false, false) => TICK,
        }
    }

    fn publish_revocations(&self) {
        let revoked = self.replica.state().revoked();
        if revoked.len() != self.revoked.borrow().len() {
            self.revoked.send_replace(revoked.clone());
        }
    }
}

impl Outputs {
    fn perform(&mut self, output: Output) {
        match output {
            Output::Send(to, envelopes) => self.peers.send(to, envelopes),
            Output::Adopt(roster) => {
                let own = self.group.own.id;
                let others_suffice = !roster.has_voter(own) || roster.has_majority(|voter| voter != own);
                self.log.send(log::Task::NoteIndispensable(!others_suffice));
                self.group.adopt(roster);
            }
            Output::SaveGenerations(generations) => self.log.send(log::Task::SaveGenerations(generations)),
            Output::Introduce(member) => self.group.note_stranger(member),
            Output::Reply(stream, frame) => self.replies.send(stream, frame),
            Output::Write(number, write) => self.log.send(log::Task::Write(number, write)),
            Output::ReadLog { from, through } => self.log.send(log::Task::Read { from, through }),
            Output::Trim { snapshot, wanted_after } => self.log.send(log::Task::Trim { snapshot, wanted_after }),
            Output::StoreKeys(records) => self.keys.store(records),
            Output::LookUp(look_ups) => {
                let found = self.keys.look_up(look_ups, &self.take_answers);
                (self.take_answers)(Answers { found, ..Answers::default() });
            }
            Output::SaveSnapshot(snapshot) => self.keys.save(snapshot),
            Output::FetchSnapshot { from, .. } => self.peers.fetch_snapshot(from),
        }
    }
}
