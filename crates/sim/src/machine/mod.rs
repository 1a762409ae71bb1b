//! One replica's machine: its disk, its clock, and its process if that is running.

mod keys;
mod links;
mod process;
mod storage;
mod threads;

use std::time::Duration;

use gavel_core::{
    BootId, ClusterVersion, Input, Now, Position, Replica, ReplicaId, Secret, Settings, Snapshot, UnixMillis,
    consensus::{Assurance, Generation, Identity, Place, Roster, Standing},
    state::Finished,
};
use gavel_storage::{Error, Result, Start, generations, recover, snapshot};

pub(crate) use process::Process;
pub(crate) use storage::Storage;
pub use threads::Running;

use crate::{
    clock::{ms, true_wall},
    disk::{Fuse, SimWitness},
    env::{Env, Event},
    fault::{Fault, File, Loss, Move, Part, Substitute},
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
    /// The number of its newest directory.
    directories: u32,
    backup: Storage,
    backup_has_rot: bool,
    backup_witness: SimWitness,
    first_disk: Storage,
    left_behind: Option<LeftBehind>,
    /// It has gone back to that, and has not yet been told so.
    is_deluded: bool,
    /// Its disk has gone back without its witness, and it has not started since.
    pub(crate) has_gone_back: bool,
    /// Likewise its witness, without its disk.
    pub(crate) has_old_witness: bool,
    /// Since the last move, an operator has said, or is about to, that the directory that it left is gone.
    pub(crate) was_vouched_for: bool,
    /// How it was moved, until its first start there.
    moved: Option<Move>,
    /// Of its latest run, and whether the next has it too.
    boot: BootId,
    keeps_boot: bool,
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
    /// The newest cluster version that the binary of its next start supports.
    pub(crate) newest_version: ClusterVersion,
}

impl Machine {
    pub(crate) fn new(index: usize, is_founder: bool) -> Self {
        let (fuse, directories) = (Fuse::default(), (index as u32 + 1) << 16);
        let storage = Storage::empty(directories, &fuse);
        if is_founder {
            gavel_storage::format(storage.log.clone()).expect("no fuse is set");
        }
        Self {
            index,
            directories,
            backup: storage.copy(),
            backup_has_rot: false,
            first_disk: storage.copy(),
            left_behind: None,
            is_deluded: false,
            has_gone_back: false,
            has_old_witness: false,
            backup_witness: SimWitness::new(&fuse),
            was_vouched_for: false,
            moved: None,
            boot: BootId(0),
            keeps_boot: false,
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
            newest_version: ClusterVersion::NEWEST,
        }
    }

    /// The first replica of a restored cluster, as `gavel cluster restore` leaves its disk.
    pub(crate) fn restored(
        index: usize,
        backups: &[Vec<u8>],
        snapshot: &Snapshot,
        losses: &[Finished],
        env: &mut Env,
    ) -> Self {
        let mut machine = Self::new(index, true);
        machine.storage.restore(backups, snapshot, losses, &mut env.random).expect("a backup must be restorable");
        machine.keep_first_disk();
        machine
    }

    /// A replica of a group that grew from `founders` under format 4, which had no rules for growth.
    pub(crate) fn grown_under_format_4(index: usize, founders: usize, size: usize) -> Self {
        let mut machine = Self::new(index, true);
        if index < founders {
            machine.first_disk.write_format_4(group::log_of_growth(founders, founders));
        } else {
            machine.first_disk = Storage::empty(machine.number_directory(), &machine.fuse);
        }
        machine.storage.write_format_4(group::log_of_growth(founders, size));
        machine.back_up();
        machine
    }

    /// Its replica, if that is running and has stored the record of every key that it has finished.
    pub(crate) fn replica_with_keys_stored(&self) -> Option<Running<'_>> {
        self.process.as_ref().filter(|process| !process.has_unstored_keys()).map(Process::replica)
    }

    pub(crate) fn replica(&self) -> Option<Running<'_>> {
        self.process.as_ref().map(Process::replica)
    }

    pub(crate) fn has_lost_data(&self) -> bool {
        self.has_amnesia || self.has_rot
    }

    pub(crate) fn is_dependable(&self) -> bool {
        !self.has_rot && !self.is_stopping && !self.is_deluded
    }

    fn number_directory(&mut self) -> u32 {
        self.directories += 1;
        self.directories
    }

    pub(crate) fn back_up(&mut self) {
        (self.backup, self.backup_has_rot) = (self.storage.copy(), self.has_rot);
        self.backup_witness = self.witness.copy();
    }

    /// The last entry in its backup, unless that is unreadable.
    pub(crate) fn last_in_backup(&self) -> Option<Position> {
        self.backup.peek().map(|(last, _)| last)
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
        self.storage.place = Place(self.number_directory());
        self.moved = Some(how);
        self.was_vouched_for |= how == Move::ByVouchedCopy;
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
        if self.is_deluded && process.replica().status().standing != Standing::Confirmed {
            self.is_deluded = false;
            env.referee.count("directories that were left found out");
        }
        if process.replica().unsupported_version().is_some() {
            env.referee.count("old binaries stopped by the log");
            return self.crash(Loss::Nothing, env);
        }
        if process.replica().was_set_back() {
            env.referee.count("processes that were set back stopped");
            return self.come_back_soon(Loss::Nothing, env);
        }
        if self.has_amnesia && !self.is_deluded && process.replica().status().standing == Standing::Confirmed {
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
        if self.storage.version_mark > self.newest_version {
            env.referee.count("old binaries stopped by the mark");
            return Ok(());
        }
        let (snapshot, marks) = snapshot::load(&self.storage.root)?;
        let generations = generations::load(&self.storage.root)?;
        // An operator who says that a disk is current is right.
        let moved = self.moved.take().filter(|_| !self.has_lost_data());
        let trust_disk = moved == Some(Move::ByTrustedCopy);
        let start = Start { trust_disk, wall: self.now(env).wall, place: Some(self.storage.place), generations };
        let recovered =
            recover(self.storage.log.clone(), self.witness.clone(), env.profile.log, snapshot.as_ref(), &start)?;
        self.storage.open_keys(snapshot.as_ref().zip(marks.as_ref()), &mut env.random)?;
        snapshot.iter().try_for_each(|snapshot| self.storage.check_shelf(&snapshot.image, &env.referee))?;
        let standing = recovered.contents.hard.standing;
        tracing::info!(replica = self.index, ?standing, "starting");
        assert!(standing != Standing::Stale || self.may_be_damaged, "a sound disk was taken for stale");

        let mut founders = group::listed(self.index, env.profile.founders);
        if self.lists_only_itself {
            founders = Roster { members: vec![group::member(self.index)], ..founders };
        }
        let entries = recovered.contents.entries.clone();
        // The founders of a log that has no roster are fixed by a file, which the simulator does not have.
        if env.profile.lists_stranger && (snapshot.is_some() || entries.iter().any(|entry| entry.roster().is_some())) {
            founders.members.push(group::member(group::STRANGER));
        }
        if !std::mem::take(&mut self.keeps_boot) {
            self.boot = BootId(env.random.u64(..));
        }
        let generations = start.generations.newest;
        let identity = Identity { id: group::id(self.index), boot: self.boot, founders, generations };
        // Recovery syncs whatever it finds.
        entries.iter().for_each(|entry| env.referee.log.note_synced(self.index, entry.position));
        let address = address(self.index).into();
        let zone = env.profile.zones.known_to(Some(self.index)).into();
        let settings = Settings {
            address,
            zone,
            secret: Secret(self.boot.0),
            newest_version: self.newest_version,
            ..env.profile.draw_replica_settings(&mut env.random)
        };
        tracing::info!(replica = self.index, ?settings);
        env.referee.note_settings(self.index, &settings);
        let mut threads =
            threads::Threads::new(Replica::new(&identity, settings, recovered.contents, snapshot, self.now(env)));
        threads.replica.part.handle(Input::VersionMarked(self.storage.version_mark));
        env.referee.log.inspect(self.index, threads.inspect(), true);
        let process = self.process.insert(Process::new(self.index, threads, recovered.log, entries, env));
        if moved == Some(Move::ByVouchedCopy) {
            process.post(Input::TrustDisk(Assurance::OriginalIsGone), env);
        }
        (self.paused_until, self.is_stopping, self.has_gone_back) = (Duration::ZERO, false, false);
        self.has_old_witness = false;
        env.runs[self.index] += 1;
        Ok(())
    }

    /// The process ends, as the server's does. Damage makes it start again from nothing.
    pub(crate) fn fail(&mut self, error: &Error, env: &mut Env) {
        tracing::info!(replica = self.index, %error, "failed");
        assert!(!matches!(error, Error::Unusable(_)), "a replica must accept its own files and its peers': {error}");
        if let Error::Damaged(what) = error {
            assert!(self.may_be_damaged, "a sound disk was taken for damaged: {what}");
            env.referee.count("damage found");
            self.come_back_soon(Loss::Disk, env);
        } else {
            if matches!(error, Error::Io(error) if error.kind() == std::io::ErrorKind::StorageFull) {
                env.referee.count("replicas stopped by full disks");
            }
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
        self.storage.key_store = None;
        let mut has_rot = false;
        match loss {
            Loss::Nothing => return,
            Loss::Power => {
                self.storage.log.lose_power(&mut env.random);
                self.storage.root.lose_power(&mut env.random);
                self.storage.keys.lose_power(&mut env.random);
                if !env.profile.has_lasting_witnesses {
                    self.witness.forget();
                }
                return;
            }
            Loss::Disk => {
                let place = self.storage.place;
                self.storage = Storage::empty(self.number_directory(), &self.fuse);
                self.storage.place = place;
            }
            Loss::SinceBackup => (self.storage, has_rot) = (self.backup.copy(), self.backup_has_rot),
            Loss::SinceBirth => self.storage = self.first_disk.copy(),
            Loss::SinceMove => {
                let left = self.left_behind.take().expect("it has been moved");
                (self.storage, self.witness, has_rot) = (left.storage, left.witness, left.has_rot);
                (self.is_deluded, self.was_vouched_for) = (true, false);
            }
            Loss::WithWitness | Loss::WithMemory => {
                (self.storage, has_rot) = (self.backup.copy(), self.backup_has_rot);
                self.witness = self.backup_witness.copy();
                (self.is_deluded, self.keeps_boot) = (true, loss == Loss::WithMemory);
                env.referee.count("disks set back with their witnesses");
            }
            // The file is replaced by `substitute`. A segment or a snapshot may do harm only when it is next read.
            Loss::File(file, _) => has_rot = self.has_rot || matches!(file, File::Segment | File::Snapshot),
            Loss::Bit if env.chance(0.3) => (0..10).for_each(|_| self.storage.keys.flip_bit(&mut env.random)),
            Loss::Bit if env.chance(0.25) => self.storage.root.flip_bit(&mut env.random),
            Loss::Bit => self.storage.log.flip_bit(&mut env.random),
        }
        self.storage.may_have_damaged_keys |= matches!(loss, Loss::Bit | Loss::File(File::Snapshot, _));
        self.has_amnesia = true;
        self.has_gone_back |= matches!(loss, Loss::SinceBackup | Loss::SinceBirth);
        self.is_deluded |= self.has_gone_back && self.has_old_witness;
        // A copy may hold rot too.
        self.has_rot = loss == Loss::Bit || has_rot;
        self.may_be_damaged = true;
    }

    /// Replaces one file of a machine that has crashed. `another` is the other machine's disk, if it is one of those.
    pub(crate) fn substitute(&mut self, file: File, by: Substitute, another: Option<&Storage>, env: &mut Env) {
        env.referee.count("single files replaced");
        match (file, by) {
            (File::Witness, Substitute::Older) => {
                self.witness = self.backup_witness.copy();
                self.has_old_witness = true;
                self.is_deluded |= self.has_gone_back;
            }
            // Another replica's fails its checksum.
            (File::Witness, _) => self.witness.forget(),
            (_, Substitute::Older) => self.storage.substitute(file, Some(&self.backup), &mut env.random),
            _ => self.storage.substitute(file, another, &mut env.random),
        }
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

    /// And this.
    pub(crate) fn set_row_price(&mut self, price: Option<Duration>) {
        if let Some(process) = &mut self.process {
            process.row_price = price;
        }
    }

    pub(crate) fn stall_log(&mut self, until: Duration) {
        if let Some(process) = &mut self.process {
            process.writes.due = until;
        }
    }

    pub(crate) fn end_disk_stalls(&mut self) {
        if let Some(Process { writes, chores, keys, saves, threads, keys_stalled_until, .. }) = &mut self.process {
            [Part::Replica, Part::Applier, Part::Handlers]
                .into_iter()
                .for_each(|part| threads.stall(part, Duration::ZERO));
            for due in [&mut writes.due, &mut chores.due, &mut keys.due, &mut saves.due, keys_stalled_until] {
                *due = Duration::ZERO;
            }
        }
    }

    pub(crate) fn stall_thread(&mut self, part: Part, until: Duration) {
        if let Some(process) = &mut self.process {
            process.threads.stall(part, until);
        }
    }

    pub(crate) fn stall_keys(&mut self, until: Duration) {
        if let Some(process) = &mut self.process {
            process.keys.due = until;
            process.keys_stalled_until = until;
        }
    }
}
