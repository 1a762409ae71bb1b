//! The threads that store and look up finished keys, save snapshots, and merge and sweep the keys' tables.

use std::{iter, thread, time::Duration};

use crossbeam_channel::{Receiver, Sender};
use foldhash::HashMap;
use gavel_core::{CallerId, Index, Input, LookUp, ReplicaId, Snapshot, state::Finished};
use gavel_storage::{Folder, KeyStore, Result, snapshot};
use tokio::sync::oneshot;

use crate::{
    handle::Handle,
    machine::{hurry, spawn},
    meters::METERS,
};

const TIDY_EVERY: Duration = Duration::from_millis(100);

/// How much of what has been looked up may be waiting for the core.
const ANSWER_BYTES: usize = 4 << 20;
/// How much each caller may have read in one round of tasks. A small request can name a large record, and all others
/// wait while that is read.
const SHARE_BYTES: usize = 32 << 20;
const OVER_SHARE: &str = "this token has asked for too many large records at once";

/// How much each caller has had read in this round. Its reads count apart, so that they get none of its writes refused.
type Shares = HashMap<(CallerId, bool), usize>;

enum Task {
    Store(Finished),
    LookUp(Vec<LookUp>),
    /// It passes through this queue so that it is saved after every record sent before it has been stored.
    Save(Save),
    Mark(oneshot::Sender<()>),
}

struct Save {
    snapshot: Box<Snapshot>,
    fetched_from: Option<ReplicaId>,
}

#[derive(Clone)]
pub(crate) struct KeyKeeper {
    tasks: Sender<Task>,
    pub(crate) store: KeyStore,
    /// Where the snapshot is.
    pub(crate) folder: Folder,
}

impl KeyKeeper {
    pub(crate) fn start(store: KeyStore, folder: Folder, saved: Option<&Snapshot>, core: &Handle) -> Self {
        let (tasks, queued_tasks) = crossbeam_channel::unbounded();
        let (saves, queued_saves) = crossbeam_channel::unbounded();
        store.raise_horizon(saved.map(|snapshot| snapshot.image.horizon()).unwrap_or_default());
        let keeper = Self { tasks, store, folder };
        let saved = saved.map(|snapshot| snapshot.image.position().index).unwrap_or_default();
        keeper.spawn("keys", core, move |keeper, core| keeper.serve(queued_tasks, &saves, core));
        keeper.spawn("snapshots", core, move |keeper, core| keeper.save_snapshots(queued_saves, saved, core));
        keeper.spawn("key-tables", core, |keeper, _| keeper.tidy());
        keeper
    }

    fn spawn(&self, name: &str, core: &Handle, work: impl FnOnce(&Self, &Handle) -> Result<()> + Send + 'static) {
        let (keeper, core) = (self.clone(), core.clone());
        spawn(name, move || _ = core.check(work(&keeper, &core)));
    }

    fn send(&self, task: Task) {
        // If the thread has failed, the core is about to hear of it.
        let _ = self.tasks.send(task);
    }

    pub(crate) fn store(&self, records: Finished) {
        self.send(Task::Store(records));
    }

    pub(crate) fn look_up(&self, look_ups: Vec<LookUp>) {
        self.send(Task::LookUp(look_ups));
    }

    pub(crate) fn mark(&self, reached: oneshot::Sender<()>) {
        self.send(Task::Mark(reached));
    }

    /// Saves this replica's snapshot, or else a peer's whose keys have been stored, which is then offered to the core.
    pub(crate) fn save(&self, snapshot: Box<Snapshot>, fetched_from: Option<ReplicaId>) {
        self.send(Task::Save(Save { snapshot, fetched_from }));
    }

    fn serve(&self, tasks: Receiver<Task>, saves: &Sender<Save>, core: &Handle) -> Result<()> {
        hurry();
        for first in &tasks {
            // A round is all that was waiting when it began, so nothing waits for more than two.
            let mut shares = Shares::default();
            for task in iter::once(first).chain(tasks.try_iter().take(tasks.len())) {
                match task {
                    Task::Store(records) => {
                        self.store.store(&Vec::from_iter(records.records()))?;
                        core.send(Input::KeysStored(records.len()));
                    }
                    Task::LookUp(look_ups) => METERS.key_look_ups.time(|| self.answer(&look_ups, &mut shares, core))?,
                    Task::Mark(reached) => _ = reached.send(()),
                    Task::Save(save) => _ = saves.send(save),
                }
            }
        }
        Ok(())
    }

    fn answer(&self, look_ups: &[LookUp], shares: &mut Shares, core: &Handle) -> Result<()> {
        let (mut answers, mut declined, mut bytes) = (Vec::with_capacity(look_ups.len()), Vec::new(), 0);
        for look_up in look_ups {
            let bytes_read = shares.entry((look_up.caller, look_up.is_for_read)).or_default();
            if *bytes_read > SHARE_BYTES {
                declined.push((look_up.ticket, OVER_SHARE));
                continue;
            }
            let found = self.store.look_up(look_up, bytes_read)?;
            bytes += found.record.as_ref().map_or(0, |record| record.status.bytes());
            answers.push(found);
            if bytes > ANSWER_BYTES {
                core.send(Input::Found(std::mem::take(&mut answers)));
                core.wait_for_core();
                bytes = 0;
            }
        }
        core.send(Input::Found(answers));
        if !declined.is_empty() {
            core.send(Input::Declined(declined));
        }
        Ok(())
    }

    fn save_snapshots(&self, saves: Receiver<Save>, mut saved: Index, core: &Handle) -> Result<()> {
        for Save { snapshot, fetched_from } in saves {
            let index = snapshot.image.position().index;
            if index > saved {
                METERS.snapshot_saves.time(|| {
                    self.store.checkpoint(index)?;
                    snapshot::save(&self.folder, &snapshot)
                })?;
                saved = index;
                self.store.raise_horizon(snapshot.image.horizon());
            }
            core.send(
                fetched_from.map_or(Input::SnapshotSaved(index), |from| Input::SnapshotFetched(from, Some(snapshot))),
            );
        }
        Ok(())
    }

    fn tidy(&self) -> Result<()> {
        loop {
            if !self.store.tidy()? {
                thread::sleep(TIDY_EVERY);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use gavel_core::Ticket;

    use super::*;
    use crate::{handle::Event, samples::finished_job};

    #[test]
    fn reads_of_a_large_record_get_no_submission_of_the_same_caller_refused() {
        let (directory, (core, events)) = (tempfile::tempdir().unwrap(), Handle::new());
        let store = KeyStore::open(&directory.path().join("keys"), Index(0)).unwrap();
        let (large, record) = finished_job(1, 1 << 20);
        store.store(&[(large, record)]).unwrap();
        let keeper =
            KeyKeeper { tasks: crossbeam_channel::unbounded().0, store, folder: Folder::new(directory.path().into()) };
        let look_up = |n| {
            let key = if n < 40 { large } else { finished_job(2, 0).0 };
            LookUp {
                ticket: Ticket(n),
                caller: CallerId::default(),
                is_for_read: n < 40,
                key,
                job_keys: Vec::new(),
                after: Index(0),
            }
        };
        let look_ups = Vec::from_iter((0..=40).map(look_up));
        thread::spawn(move || keeper.answer(&look_ups, &mut Shares::default(), &core));
        let declined = |event| if let Event::Input(Input::Declined(tickets), _) = event { Some(tickets) } else { None };
        assert_eq!(events.iter().find_map(declined), Some(Vec::from_iter((32..40).map(|n| (Ticket(n), OVER_SHARE)))));
    }
}
