//! Runs the [`Replica`].
//!
//! A step takes less than waking a thread does. So whoever brings a message, a finished write or a parcel takes the step,
//! and the replica's own thread is left with the timers, and with whatever comes faster than those guests can take it.

use std::{sync::Arc, time::Duration};

use crossbeam_channel::Receiver;
use gavel_core::{Input, Output, Replica, applier};
use gavel_storage::{Error, Result, VersionMark};

use super::{Shared, now, turns::Turns};
use crate::{
    disk::log,
    group::Group,
    handle::{ApplierEvent, Event, Inbox},
    machine::{hurry, spawn},
    peers::Peers,
};

/// The most events taken between two drains.
const EVENTS_PER_STEP: usize = 1024;
/// The kernel lets a timer be this late in any case.
const TIMER_SLACK: Duration = Duration::from_micros(50);

pub(super) struct Host {
    pub(super) replica: Replica,
    pub(super) outputs: Outputs,
}

pub(super) struct Outputs {
    pub(super) shared: Arc<Shared>,
    pub(super) group: Arc<Group>,
    pub(super) peers: Peers,
    pub(super) log: log::LogKeeper,
    pub(super) version_mark: VersionMark,
}

struct Running {
    /// Absent once the replica has ended.
    host: Option<Host>,
    outcome: Result<()>,
    /// When the next step is due, and when the thread will next wake by itself.
    due_at: Duration,
    alarm_at: Duration,
}

impl Running {
    fn step(&mut self, events: &Receiver<Event>) {
        if !self.has_ended()
            && let Some(host) = &mut self.host
        {
            self.outcome = host.step(events).map(|due_at| self.due_at = due_at);
        }
    }

    fn has_ended(&self) -> bool {
        self.outcome.is_err() || self.host.as_ref().is_none_or(|host| host.replica.has_stopped())
    }
}

impl Host {
    pub(super) fn run(self, inbox: &Inbox<Event>) -> Result<()> {
        hurry();
        let shared = self.outputs.shared.clone();
        let (due_at, alarm_at) = Default::default();
        let turns = Arc::new(Turns::new(Running { host: Some(self), outcome: Ok(()), due_at, alarm_at }));
        let (guests_turns, events) = (turns.clone(), inbox.events.clone());
        inbox.admit_guests(move || {
            let mut needs_thread = false;
            let is_wanted = guests_turns.step_as_guest(|running| {
                running.step(&events);
                let is_early = running.due_at + TIMER_SLACK < running.alarm_at;
                needs_thread = is_early || running.has_ended();
            });
            is_wanted || needs_thread
        });

        let mut sleep = Duration::ZERO;
        loop {
            inbox.wait(Some(sleep));
            let alarm_at = turns.step_as_owner(|running| {
                // Guests' steps do not count, since without this thread no timer would fire.
                shared.board().replica_stepped_at = Some(shared.started.elapsed());
                running.step(&inbox.events);
                running.alarm_at = running.due_at;
                (!running.has_ended()).then_some(running.alarm_at)
            });
            let Some(alarm_at) = alarm_at else { break };
            sleep = if turns.is_wanted() { Duration::ZERO } else { alarm_at.saturating_sub(shared.started.elapsed()) };
        }
        turns.step_as_owner(|running| {
            if running.host.take().is_some_and(|host| host.replica.is_removed()) {
                tracing::warn!("this replica has been removed from the cluster; its data directory can be deleted");
            }
            std::mem::replace(&mut running.outcome, Ok(()))
        })
    }

    /// Returns when the next step is due, by the core's monotonic clock.
    fn step(&mut self, events: &Receiver<Event>) -> Result<Duration> {
        // Counted before the clock is read, so that nothing is stamped with a time from before it arrived.
        let waiting = events.len();
        let now = now(self.outputs.shared.started);
        self.replica.advance(now, &self.outputs.shared.board());
        for event in events.try_iter().take(waiting.min(EVENTS_PER_STEP)) {
            match event {
                Event::Input(input) => self.replica.handle(input),
                Event::Inspect(inspect) => inspect(&self.replica),
                Event::Failed(error) => return Err(error),
            }
        }
        if self.replica.has_forked() {
            return Err(Error::Damaged(gavel_storage::aside::FORKED.into()));
        }
        self.replica.drain(&mut |output| self.outputs.perform(output));
        if self.replica.was_set_back() {
            return Err(Error::SetBack);
        }
        if let Some(version) = self.replica.unsupported_version() {
            return Err(Error::TooOld(version));
        }
        self.outputs.group.note_version(self.replica.view().versions().current);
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
            Output::MarkVersion(version) => {
                let (mark, core) = (self.version_mark.clone(), self.shared.core.clone());
                spawn("version-mark", move || {
                    if core.check(mark.set(version)).is_some() {
                        core.send(Input::VersionMarked(version));
                    }
                });
            }
            Output::StayOut => {
                let (root, core) = (self.shared.keys.folder.clone(), self.shared.core.clone());
                spawn("stay-out", move || _ = core.check(gavel_storage::note_another_history(&root)));
            }
            Output::Introduce(member) => self.group.note_stranger(member),
            Output::Post(advice) => self.shared.board().advice = advice,
            Output::ToApplier(mail) => {
                let wakes = mail.is_urgent;
                if wakes {
                    self.shared.board().applier_woken_at.get_or_insert_with(|| self.shared.started.elapsed());
                }
                self.shared.core.applier.post_with(ApplierEvent::Input(applier::Input::FromReplica(mail), None), wakes);
            }
            Output::Write(number, write) => {
                self.shared
                    .keys
                    .allowance()
                    .spend(write.entries.iter().map(gavel_core::compression::expanded_bytes).sum());
                self.log.send(log::Task::Write(number, write));
            }
            Output::ReadLog { from, through } => self.log.send(log::Task::Read { from, through }),
            Output::Trim(retention) => self.log.send(log::Task::Trim(retention)),
            Output::FetchSnapshot { from, need } => self.peers.fetch_snapshot(from, need),
        }
    }
}
