//! The thread that runs the [`Replica`].

use std::{sync::Arc, time::Duration};

use crossbeam_channel::Receiver;
use gavel_core::{Output, Replica, applier};
use gavel_storage::{Error, Result};

use super::{Shared, now};
use crate::{
    disk::log,
    group::Group,
    handle::{ApplierEvent, Event, Inbox},
    machine::hurry,
    peers::Peers,
};

/// The most events taken between two drains.
const EVENTS_PER_STEP: usize = 1024;

pub(super) struct Host {
    pub(super) replica: Replica,
    pub(super) outputs: Outputs,
}

pub(super) struct Outputs {
    pub(super) shared: Arc<Shared>,
    pub(super) group: Arc<Group>,
    pub(super) peers: Peers,
    pub(super) log: log::LogKeeper,
}

impl Host {
    pub(super) fn run(mut self, inbox: &Inbox<Event>) -> Result<()> {
        hurry();
        let mut due_at = Duration::ZERO;
        while !self.replica.has_stopped() {
            inbox.wait(Some(due_at.saturating_sub(self.outputs.shared.started.elapsed())));
            due_at = self.step(&inbox.events)?;
        }
        if self.replica.is_removed() {
            tracing::warn!("this replica has been removed from the cluster; its data directory can be deleted");
        }
        Ok(())
    }

    /// Returns when the next step is due, by the core's monotonic clock.
    fn step(&mut self, events: &Receiver<Event>) -> Result<Duration> {
        // Counted before the clock is read, so that nothing is stamped with a time from before it arrived.
        let waiting = events.len();
        let now = now(self.outputs.shared.started);
        let mut board = self.outputs.shared.board();
        board.replica_stepped_at = Some(now.monotonic);
        self.replica.advance(now, &board);
        drop(board);
        for event in events.try_iter().take(waiting.min(EVENTS_PER_STEP)) {
            match event {
                Event::Input(input) => self.replica.handle(input),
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
        Ok(if waiting > EVENTS_PER_STEP { now.monotonic } else { now.monotonic + self.replica.due_in() })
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
            Output::Post(advice) => self.shared.board().advice = advice,
            Output::ToApplier(mail) => {
                let wakes = mail.is_urgent;
                if wakes {
                    self.shared.board().applier_woken_at.get_or_insert_with(|| self.shared.started.elapsed());
                }
                self.shared.core.applier.post_with(ApplierEvent::Input(applier::Input::FromReplica(mail), None), wakes);
            }
            Output::Write(number, write) => self.log.send(log::Task::Write(number, write)),
            Output::ReadLog { from, through } => self.log.send(log::Task::Read { from, through }),
            Output::Trim { snapshot, wanted_after } => self.log.send(log::Task::Trim { snapshot, wanted_after }),
            Output::FetchSnapshot { from, .. } => self.peers.fetch_snapshot(from),
        }
    }
}
