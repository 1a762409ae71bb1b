//! One replica's machine: its disk, its clock, and its process if that is running.

mod links;
mod process;
mod storage;

use std::time::Duration;

use gavel_core::{
    BootId, KeyId, Now, Record, Replica, Settings, Snapshot, UnixMillis,
    consensus::{Identity, Standing},
};
use gavel_storage::{Error, Result, recover, snapshot};

pub(crate) use process::Process;
pub(crate) use storage::Storage;

use crate::{
    clock::{ms, true_wall},
    disk::{Fuse, SimWitness},
    env::{Env, Event},
    fault::{Fault, Loss},
    group,
    network::address,
};

pub(crate) struct Machine {
    index: usize,
    pub(crate) storage: Storage,
    backup: Storage,
    backup_has_rot: bool,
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
        // The disk is formatted only once it holds the backup, so no older copy of it is formatted.
        machine.backup = Storage::empty(&machine.fuse);
        machine.storage.store(records);
        machine.storage.save(snapshot).expect("no fuse is set");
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
        !self.has_rot && !self.is_stopping
    }

    pub(crate) fn back_up(&mut self) {
        (self.backup, self.backup_has_rot) = (self.storage.copy(), self.has_rot);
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
        if self.has_amnesia && process.replica.status().standing == Standing::Confirmed {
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
        let recovered =
            recover(self.storage.log.clone(), self.witness.clone(), env.profile.log, snapshot.as_ref(), false)?;
        let standing = recovered.contents.hard.standing;
        tracing::info!(replica = self.index, ?standing, "starting");
        assert!(standing != Standing::Stale || self.may_be_damaged, "a sound disk was taken for stale");

        let founders = group::listed(self.index, env.profile.replicas);
        let identity = Identity { id: group::id(self.index), boot: BootId(env.random.u64(..)), founders };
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
        match loss {
            Loss::Nothing => return,
            Loss::Power => {
                self.storage.log.lose_power(&mut env.random);
                self.storage.root.lose_power(&mut env.random);
                return self.witness.forget();
            }
            Loss::Disk => self.storage = Storage::empty(&self.fuse),
            Loss::SinceBackup => self.storage = self.backup.copy(),
            Loss::Bit if env.chance(0.25) => self.storage.root.flip_bit(&mut env.random),
            Loss::Bit => self.storage.log.flip_bit(&mut env.random),
        }
        self.has_amnesia = true;
        // A backup may hold rot too.
        self.has_rot = loss == Loss::Bit || (loss == Loss::SinceBackup && self.backup_has_rot);
        self.may_be_damaged = true;
    }

    /// It lasts until the process ends.
    pub(crate) fn set_disk_delay(&mut self, delay: Duration) {
        if let Some(process) = &mut self.process {
            process.disk_delay = delay;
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
