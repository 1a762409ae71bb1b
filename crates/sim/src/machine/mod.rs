//! One replica's machine: its disk, its clock, and its process if that is running.

mod links;
mod process;
mod storage;

use std::time::Duration;

use gavel_core::{
    BootId, KeyId, Now, Record, Replica, ReplicaId, Settings, Snapshot, UnixMillis,
    consensus::{Generation, Identity, Roster, Standing},
};
use gavel_storage::{Error, Result, generations, recover, snapshot};

pub(crate) use process::Process;
pub(crate) use storage::Storage;

use crate::{
    clock::{ms, true_wall},
    disk::{Fuse, SimWitness},
    env::{Env, Event},
    fault::{Fault, Loss, Move},
    group,
    network::address,
};

/// A directory that a replica has been moved from.
struct LeftBehind {
    storage: Storage,
    witness: SimWitness,
    has_rot: bool,
}

pub(crate) struct Machine {
    index: usize,
    pub(crate) storage: Storage,
    backup: Storage,
    backup_has_rot: bool,
    first_disk: Storage,
    left_behind: Option<LeftBehind>,
    /// It has gone back to that, and has not yet been told so.
    is_deluded: bool,
    /// Since the last move, its disk has been taken on trust, or is about to be.
    pub(crate) was_trusted: bool,
    is_to_be_trusted: bool,
    pub(crate) lists_only_itself: bool,
    pub(crate) fuse: Fuse,
    witness: SimWitness,
    pub(crate) process: Option<Process>,
    pub(crate) paused_until: Duration,
    pub(crate) wall_error_ms: i64,
    /// Its disk may lack something that it acknowledged. Cleared once it has been admitted again.
    has_amnesia: bool,
    /// Its disk has been tampered with at some time, so it may find damage.
    may_be_damaged: bool,
    /// A bit has been flipped, and may not have been noticed yet. This too counts as a lost disk.
    has_rot: bool,
    pub(crate) is_stopping: bool,
}

impl Machine {
    pub(crate) fn new(index: usize, is_founder: bool) -> Self {
        let fuse = Fuse::default();
        let storage = Storage::empty(&fuse);
        if is_founder {
            gavel_storage::format(storage.log.clone()).expect("no fuse is set");
        }
        Self {
            index,
            backup: storage.copy(),
            backup_has_rot: false,
            first_disk: storage.copy(),
            left_behind: None,
            is_deluded: false,
            was_trusted: false,
            is_to_be_trusted: false,
            lists_only_itself: false,
            storage,
            witness: SimWitness::new(&fuse),
            fuse,
            process: None,
            paused_until: Duration::ZERO,
            wall_error_ms: 0,
            has_amnesia: false,
            may_be_damaged: !is_founder,
            has_rot: false,
            is_stopping: false,
        }
    }

    /// The first replica of a restored cluster, as `gavel cluster restore` leaves its disk.
    pub(crate) fn restored(index: usize, snapshot: &Snapshot, records: Vec<(KeyId, Record)>) -> Self {
        let mut machine = Self::new(index, true);
        machine.storage.store(records);
        machine.storage.save(snapshot).expect("no fuse is set");
        machine.keep_first_disk();
        machine
    }

    /// Its replica, if that is running and has stored the record of every key that it has finished.
    pub(crate) fn replica_with_keys_stored(&self) -> Option<&Replica> {
        self.process.as_ref().filter(|process| !process.has_unstored_keys()).map(|process| &process.replica)
    }

    pub(crate) fn replica(&self) -> Option<&Replica> {
        self.process.as_ref().map(|process| &process.replica)
    }

    pub(crate) fn has_lost_data(&self) -> bool {
        self.has_amnesia || self.has_rot
    }

    pub(crate) fn is_dependable(&self) -> bool {
        !self.has_rot && !self.is_stopping && !self.is_deluded
    }

    pub(crate) fn back_up(&mut self) {
        (self.backup, self.backup_has_rot) = (self.storage.copy(), self.has_rot);
    }

    /// No copy of its disk is older than this.
    pub(crate) fn keep_first_disk(&mut self) {
        self.back_up();
        self.first_disk = self.storage.copy();
    }

    pub(crate) fn relocate(&mut self, how: Move, env: &mut Env) {
        self.crash(Loss::Nothing, env);
        let storage = self.storage.copy();
        let witness = std::mem::replace(&mut self.witness, SimWitness::new(&self.fuse));
        self.left_behind = Some(LeftBehind { storage, witness, has_rot: self.has_rot });
        if how == Move::ToEmptyDisk {
            self.crash(Loss::Disk, env);
        }
        self.is_to_be_trusted = how == Move::ByTrustedCopy && !self.has_lost_data();
        self.was_trusted |= self.is_to_be_trusted;
        env.referee.count("replicas moved");
    }

    /// Its generation in the directory that it has left, if there is one.
    pub(crate) fn generation_left_behind(&self) -> Option<Option<Generation>> {
        self.left_behind.as_ref().map(|left| left.storage.saved_generation(group::id(self.index)))
    }

    /// The newest generation of a replica that is on this machine's disk.
    pub(crate) fn saved_generation(&self, id: ReplicaId) -> Option<Generation> {
        self.storage.saved_generation(id)
    }

    fn now(&self, env: &Env) -> Now {
        let wall = true_wall(env.now).0.saturating_add_signed(self.wall_error_ms);
        Now { monotonic: env.now, wall: UnixMillis(wall) }
    }

    pub(crate) fn wake_at(&self) -> Duration {
        self.process.as_ref().map_or(Duration::MAX, |process| process.wake_at().max(self.paused_until))
    }

    pub(crate) fn wake(&mut self, env: &mut Env) {
        let now = self.now(env);
        let Some(process) = &mut self.process else { return };
        let outcome = process.wake(&mut self.storage, now, env);
        if self.is_deluded && process.replica.status().standing != Standing::Confirmed {
            self.is_deluded = false;
            env.referee.count("directories that were left found out");
        }
        if self.has_amnesia && !self.is_deluded && process.replica.status().standing == Standing::Confirmed {
            self.has_amnesia = false;
            env.referee.count("stale disks repaired");
        }
        match outcome {
            Err(error) => self.fail(&error, env),
            Ok(()) if process.has_stopped(env.now) => self.come_back_soon(Loss::Nothing, env),
            Ok(()) => {}
        }
    }

    pub(crate) fn start(&mut self, env: &mut Env) {
        if self.process.is_none()
            && let Err(error) = self.try_start(env)
        {
            self.fail(&error, env);
        }
    }

    fn try_start(&mut self, env: &mut Env) -> Result<()> {
        let snapshot = snapshot::load(&self.storage.root)?;
        let generations = generations::load(&self.storage.root)?;
        let trust_disk = std::mem::take(&mut self.is_to_be_trusted) && !self.has_lost_data();
        let recovered = recover(
            self.storage.log.clone(),
            self.witness.clone(),
            env.profile.log,
            snapshot.as_ref(),
            trust_disk,
            self.now(env).wall,
        )?;
        let standing = recovered.contents.hard.standing;
        tracing::info!(replica = self.index, ?standing, "starting");
        assert!(standing != Standing::Stale || self.may_be_damaged, "a sound disk was taken for stale");

        let mut founders = group::listed(self.index, env.profile.founders);
        if self.lists_only_itself {
            founders = Roster { members: vec![group::member(self.index)], ..founders };
        }
        let identity = Identity { id: group::id(self.index), boot: BootId(env.random.u64(..)), founders, generations };
        let entries = recovered.contents.entries.clone();
        // Recovery syncs whatever it finds.
        entries.iter().for_each(|entry| env.referee.log.note_synced(self.index, entry.position));
        let address = address(self.index).into();
        let settings = Settings { address, ..env.profile.draw_replica_settings(&mut env.random) };
        tracing::info!(replica = self.index, ?settings);
        env.referee.note_settings(self.index, &settings);
        let replica = Replica::new(&identity, settings, recovered.contents, snapshot, self.now(env));
        env.referee.log.inspect(self.index, &replica, true);
        self.process = Some(Process::new(self.index, replica, recovered.log, entries, env));
        (self.paused_until, self.is_stopping) = (Duration::ZERO, false);
        env.runs[self.index] += 1;
        Ok(())
    }

    /// The process ends, as the server's does. Damage makes it start again from nothing.
    pub(crate) fn fail(&mut self, error: &Error, env: &mut Env) {
        tracing::info!(replica = self.index, %error, "failed");
        if let Error::Damaged(what) = error {
            assert!(self.may_be_damaged, "a sound disk was taken for damaged: {what}");
            env.referee.count("damage found");
            self.come_back_soon(Loss::Disk, env);
        } else {
            let loss = if env.profile.faults.is_empty() || env.random.bool() { Loss::Nothing } else { Loss::Power };
            self.come_back_soon(loss, env);
        }
    }

    fn come_back_soon(&mut self, loss: Loss, env: &mut Env) {
        self.crash(loss, env);
        let at = env.now + env.up_to(ms(300));
        env.schedule(at, Event::Fault(Fault::Start(self.index)));
    }

    pub(crate) fn crash(&mut self, loss: Loss, env: &mut Env) {
        if let Some(process) = self.process.take() {
            process.close_sockets(loss, env);
        }
        self.storage.lose_buffered_keys(&mut env.random);
        let mut has_rot = false;
        match loss {
            Loss::Nothing => return,
            Loss::Power => {
                self.storage.log.lose_power(&mut env.random);
                self.storage.root.lose_power(&mut env.random);
                return self.witness.forget();
            }
            Loss::Disk => self.storage = Storage::empty(&self.fuse),
            Loss::SinceBackup => (self.storage, has_rot) = (self.backup.copy(), self.backup_has_rot),
            Loss::SinceBirth => self.storage = self.first_disk.copy(),
            Loss::SinceMove => {
                let left = self.left_behind.take().expect("it has been moved");
                (self.storage, self.witness, has_rot) = (left.storage, left.witness, left.has_rot);
                (self.is_deluded, self.was_trusted) = (true, false);
            }
            Loss::Bit if env.chance(0.25) => self.storage.root.flip_bit(&mut env.random),
            Loss::Bit => self.storage.log.flip_bit(&mut env.random),
        }
        self.has_amnesia = true;
        // A copy may hold rot too.
        self.has_rot = loss == Loss::Bit || has_rot;
        self.may_be_damaged = true;
    }

    /// It lasts until the process ends.
    pub(crate) fn set_disk_delay(&mut self, delay: Duration) {
        if let Some(process) = &mut self.process {
            process.disk_delay = delay;
        }
    }

    /// So does this.
    pub(crate) fn set_sync_time(&mut self, time: Option<Duration>) {
        if let Some(process) = &mut self.process {
            process.sync_time = time;
        }
    }

    pub(crate) fn stall_log(&mut self, until: Duration) {
        if let Some(process) = &mut self.process {
            process.writes.due = until;
        }
    }

    pub(crate) fn end_disk_stalls(&mut self) {
        if let Some(Process { writes, chores, keys, saves, .. }) = &mut self.process {
            for due in [&mut writes.due, &mut chores.due, &mut keys.due, &mut saves.due] {
                *due = Duration::ZERO;
            }
        }
    }

    pub(crate) fn stall_keys(&mut self, until: Duration) {
        if let Some(process) = &mut self.process {
            process.keys.due = until;
        }
    }
}
