//! The log's threads: one that writes and syncs, in order, and one for slow chores that must not delay it.

use std::{
    thread,
    time::{Duration, Instant},
};

use crossbeam_channel::{Receiver, Sender};
use gavel_core::{
    Index, Input, Position, Retention, WriteNumber,
    consensus::{SavedGenerations, Write},
};
use gavel_storage::{
    DataDirectory, Disk, Error, Folder, Result, WitnessFile, generations,
    log::{self, Limits, Log, Segment},
    note_indispensable,
};

use crate::{
    handle::Handle,
    machine::{hurry, spawn},
    meters::METERS,
};

/// After each piece of a spare segment. Zeros then come at some 70 MB a second, and the log's syncs hardly meet them.
const FILLING_PAUSE: Duration = Duration::from_millis(3);
/// After a sync that took this long, the next waits a moment for more writes. An acknowledgement brings a burst of them,
/// and all but the first would otherwise miss a whole sync.
const SLOW_SYNC: Duration = Duration::from_millis(300);
const GROUP_COMMIT_DELAY: Duration = Duration::from_millis(20);

#[expect(clippy::large_enum_variant, reason = "writes are common, and a box would cost each an allocation")]
pub(crate) enum Task {
    Write(WriteNumber, Write),
    SaveGenerations(SavedGenerations),
    NoteIndispensable(bool),
    Read {
        from: Position,
        through: Index,
    },
    Trim(Retention),
    /// A read of this entry has failed, and the core has yet to be answered.
    Unreadable(Index, Error),
    /// These have been trimmed, and every read of them has ended.
    Reuse(Vec<Segment>),
    Zeros(Option<Segment>),
}

/// In one queue, so that a segment is never removed or reused before an earlier read of it.
enum Chore {
    Read(Vec<Segment>, Position, Index),
    Release(Vec<Segment>),
    Remove(Vec<Segment>),
    WriteZeros(Limits),
}

pub(crate) struct LogKeeper(Sender<Task>);

impl LogKeeper {
    /// `is_believed_alone` tells whether, after a power cut, this disk would count without the others' word.
    /// Then each write waits for a second sync, so that no power cut leaves the log in doubt.
    pub(crate) fn start(
        log: Log<Folder, WitnessFile>,
        directory: &DataDirectory,
        is_believed_alone: impl Fn() -> bool + Send + 'static,
        core: &Handle,
    ) -> Self {
        let (root, folder) = (directory.root(), directory.log());
        let (tasks, queued_tasks) = crossbeam_channel::unbounded();
        let (chores, queued_chores) = crossbeam_channel::unbounded();
        let (writer, reader, to_writer) = (core.clone(), core.clone(), tasks.clone());
        spawn("log", move || _ = writer.check(write(log, &root, is_believed_alone, &queued_tasks, &chores, &writer)));
        spawn("log-chores", move || _ = reader.check(do_chores(&folder, queued_chores, &to_writer, &reader)));
        Self(tasks)
    }

    pub(crate) fn send(&self, task: Task) {
        // If the thread has failed, the core is about to hear of it.
        let _ = self.0.send(task);
    }
}

fn write(
    mut log: Log<impl Disk, WitnessFile>,
    root: &Folder,
    is_believed_alone: impl Fn() -> bool,
    tasks: &Receiver<Task>,
    chores: &Sender<Chore>,
    core: &Handle,
) -> Result<()> {
    hurry();
    // The last write that has been synced, while it waits for its persist record to be.
    let mut unrecorded = None;
    let mut last_sync = Duration::ZERO;
    while let Ok(first) = if unrecorded.is_some() { Ok(None) } else { tasks.recv().map(Some) } {
        if last_sync >= SLOW_SYNC {
            thread::sleep(GROUP_COMMIT_DELAY);
        }
        // Whatever queued up during the last sync shares the next.
        let (mut unsynced, mut unsaved) = (None, None);
        for task in first.into_iter().chain(tasks.try_iter().take(tasks.len())) {
            match task {
                Task::Write(number, write) => {
                    log.append(&write);
                    unsynced = Some(number);
                }
                Task::SaveGenerations(newest) => unsaved = Some(newest),
                Task::NoteIndispensable(is_so) => note_indispensable(root, is_so)?,
                Task::Read { from, through } => _ = chores.send(Chore::Read(log.locate(from.index), from, through)),
                Task::Trim(retention) => {
                    let _ = chores.send(Chore::Release(log.trim(retention)));
                    core.send(Input::Trimmed(log.base()));
                }
                Task::Reuse(segments) => _ = chores.send(Chore::Remove(log.reuse(segments))),
                Task::Zeros(zeros) => log.take_zeros(zeros),
                Task::Unreadable(index, error) => {
                    let Some(segments) = log.trim_through(index) else { return Err(error) };
                    tracing::error!(%error, "dropping old log that cannot be read; the snapshot covers it, but check the disk");
                    let _ = chores.send(Chore::Remove(segments));
                    core.send(Input::Trimmed(log.base()));
                    core.send(Input::LogRead(Vec::new()));
                }
            }
        }
        if let Some(newest) = unsaved {
            generations::save(root, &newest)?;
        }
        log.set_intents(!is_believed_alone());
        let began = Instant::now();
        match (unsynced, unrecorded) {
            (Some(_), _) => METERS.log_syncs.time(|| log.sync())?,
            (None, Some(_)) => log.sync_persist_record()?,
            (None, None) => continue,
        }
        last_sync = began.elapsed();

        let recorded = std::mem::replace(&mut unrecorded, unsynced);
        if let Some(number) = unrecorded.take_if(|_| !log.owes_record()).or(recorded) {
            core.deliver(Input::Written(number));
        }
        if log.asks_for_zeros() {
            let _ = chores.send(Chore::WriteZeros(log.limits()));
        }
    }
    Ok(())
}

fn do_chores(folder: &Folder, chores: Receiver<Chore>, writer: &Sender<Task>, core: &Handle) -> Result<()> {
    for chore in chores {
        match chore {
            Chore::Read(segments, from, through) => match log::read(folder, &segments, from, through) {
                Ok(entries) => core.send(Input::LogRead(entries)),
                Err(error) => _ = writer.send(Task::Unreadable(from.index, error)),
            },
            Chore::Remove(segments) => segments.into_iter().try_for_each(|segment| segment.remove(folder))?,
            Chore::Release(segments) => _ = writer.send(Task::Reuse(segments)),
            Chore::WriteZeros(limits) => {
                let (folder, writer) = (folder.clone(), writer.clone());
                spawn("log-zeros", move || {
                    let zeros = Segment::of_zeros(&folder, limits, || thread::sleep(FILLING_PAUSE))
                        .inspect_err(|error| tracing::warn!(%error, "could not prepare the log's next file"));
                    let _ = writer.send(Task::Zeros(zeros.ok()));
                });
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests;
