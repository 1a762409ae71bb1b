//! Takes backups, loses the whole cluster, and restores it, as `gavel cluster backup` and `restore` do.

use std::{collections::BTreeMap, convert::Infallible, time::Duration};

use gavel_core::{
    KeyId, Record, Snapshot, UnixMillis,
    state::{Finished, RestorePlan},
};
use gavel_storage::{
    Span,
    backup::{self, Header, Label, Writer},
};

use crate::{
    clock::{ms, true_wall},
    env::Event,
    fault::{Fault, Loss},
    group,
    machine::Machine,
    world::World,
};

/// How long a seed waits for a replica that can give a backup, before it does without.
const BACKUP_WITHIN: Duration = ms(2000);
/// No restore is quicker than this.
const LEAST_OUTAGE: Duration = ms(10);

struct Backup {
    /// A whole one, and any that continue it.
    files: Vec<Vec<u8>>,
    /// The keys that the referee knows to have finished by the snapshot's entry.
    expected: BTreeMap<KeyId, Record>,
}

impl World {
    /// Goes through the profile's restores, while the usual faults strike. A second restore may use the same backup.
    pub(crate) fn lose_and_restore(&mut self) {
        self.env.schedule(self.env.now, Event::ReviewDoubts);
        let mut latest = None;
        for _ in 0..self.env.profile.restores {
            if latest.is_none() || self.env.random.bool() {
                self.run_up_to_a_moment();
                latest = self.await_backup(latest.as_ref()).or(latest);
                if self.env.random.bool() {
                    self.run_with_faults_for_up_to(ms(300));
                    latest = self.await_backup(latest.as_ref()).or(latest);
                }
            }
            let Some(backup) = &latest else { return };
            self.run_up_to_a_moment();
            self.lose_cluster();
            let outage = LEAST_OUTAGE + self.env.up_to(ms(500));
            self.run(outage);
            let slow_by = if self.env.random.bool() { self.env.up_to(ms(5000)) } else { Duration::ZERO };
            self.env.referee.restores.resends_everything = self.env.chance(0.4);
            self.restore(backup, slow_by);
        }
    }

    /// Loses the cluster, and what happens `meanwhile`. It is restored on a machine whose clock may be slow.
    pub fn back_up_and_restore(&mut self, meanwhile: impl FnOnce(&mut Self), slow_by: Duration) {
        let backup = self.back_up(0, None).expect("a calm replica gives a backup");
        meanwhile(self);
        self.lose_cluster();
        self.run(LEAST_OUTAGE);
        self.restore(&backup, slow_by);
    }

    /// Restores one backup twice, the second time on a machine whose clock is slow.
    pub fn restore_twice(&mut self, slow_by: Duration) {
        let backup = self.back_up(0, None).expect("a calm replica gives a backup");
        for slow_by in [Duration::ZERO, slow_by] {
            self.lose_cluster();
            self.run(LEAST_OUTAGE);
            self.restore(&backup, slow_by);
            self.run(ms(4000));
        }
    }

    /// Runs for a random time. If the seed has bursts, the time often ends in the middle of one.
    fn run_up_to_a_moment(&mut self) {
        let longest = [ms(100), ms(1000), ms(2000)][self.env.random.usize(..3)];
        self.run_with_faults_for_up_to(longest);
        if self.env.profile.burst_size > 0 && self.env.chance(0.8) {
            if self.env.random.bool() {
                self.start_transaction_burst()
            } else {
                self.start_any_burst()
            }
            self.run_with_faults_for_up_to(ms(1000));
        }
    }

    fn await_backup(&mut self, earlier: Option<&Backup>) -> Option<Backup> {
        let deadline = self.env.now + BACKUP_WITHIN;
        while self.env.now < deadline {
            let machine = self.env.random.usize(..self.machines.len());
            if let Some(backup) = self.back_up(machine, earlier) {
                return Some(backup);
            }
            self.run_with_faults(ms(10));
        }
        None
    }

    /// The replica may be behind the others, as a survivor without a majority is.
    fn back_up(&self, machine: usize, earlier: Option<&Backup>) -> Option<Backup> {
        let state = self.machines[machine].replica_with_keys_stored()?.state();
        if self.machines[machine].storage.key_store().through() < state.applied() {
            return None;
        }
        // A backup that holds nothing is refused.
        if state.roster().is_none() || state.wall().0 == 0 {
            return None;
        }
        tracing::info!(machine, index = state.applied().0, "taking a backup");
        let mut expected = self.env.referee.log.finished.clone();
        expected.retain(|_, record| record.finished_at <= state.applied());

        // It continues the earlier one if it can.
        let (store, image) = (self.machines[machine].storage.key_store(), state.image());
        let keys = store.mark(&image).ok()??;
        let mut files = earlier.map(|earlier| earlier.files.clone()).unwrap_or_default();
        let base = files.last().and_then(|file| Some(backup::read_header(&file[..]).ok()??.marks.as_base()));
        let base = base.filter(|&base| keys.spans_after(Some(base)).is_ok_and(|spans| spans.is_some()));
        files.retain(|_| base.is_some());

        let mut file = Vec::new();
        let mut writer = Writer::new(
            &mut file,
            Default::default(),
            &Header { marks: keys.marks.clone(), base: base.map(|base| base.extent) },
        )
        .ok()?;
        for piece in keys.spans_after(base).ok()??.iter().flat_map(Span::pieces) {
            writer.add(piece.clone(), store.pages(&piece).ok()?).ok()?;
        }
        let label =
            Label { cluster: String::new(), is_complete: false, horizon: image.horizon(), time_by_caller: None };
        writer.finish(&Snapshot { term: state.epoch(), image }, label).ok()?;
        files.push(file);
        Some(Backup { files, expected })
    }

    /// What the replicas have sent to clients, shards and workers is still on its way.
    fn lose_cluster(&mut self) {
        tracing::info!("losing the whole cluster");
        let loss = if self.env.random.bool() { Loss::Power } else { Loss::Nothing };
        self.machines.iter_mut().for_each(|machine| machine.crash(loss, &mut self.env));
        self.env.cancel_faults();
        self.env.drop_peer_messages();
        self.env.cut.clear();
        // A restored cluster cannot notice a shard that has gone back too.
        for party in self.parties.iter_mut().take(self.env.profile.shards) {
            if party.shard().is_on_old_disk() {
                party.shard().swap_in_current_disk();
                party.crash(Duration::ZERO, &mut self.env);
            }
        }
    }

    fn restore(&mut self, backup: &Backup, slow_by: Duration) {
        let right_clock = true_wall(self.env.now).0;
        let machines_clock = right_clock - slow_by.as_millis() as u64;
        // The command demands the operator's time for a group of one, and goes by the later.
        let is_time_checked = self.env.profile.replicas == 1 || self.env.chance(0.3);
        let now = UnixMillis(if is_time_checked { right_clock } else { machines_clock });
        let last = backup::read(&backup.files[backup.files.len() - 1][..], None);
        let Snapshot { image, .. } = last.expect("a backup is readable").snapshot;
        if backup.files.len() > 1 {
            self.env.referee.count("chains of backups restored");
        }
        let replicas = self.env.profile.replicas;
        let first = self.env.random.usize(..replicas);
        let others: Vec<_> = (0..replicas).filter(|&machine| machine != first).collect();
        // The runbook's step for going back past a restore that was made under a fast clock.
        let log = &self.env.referee.log;
        let is_from_before = image.position().epoch.0 < log.model.lineage().0;
        let epoch_above = Some(log.latest_epoch()).filter(|epoch| is_from_before && epoch.0 > right_clock);
        if epoch_above.is_some() {
            self.env.referee.count("restores above an epoch");
        }
        let plan = RestorePlan {
            backup_time_by_caller: None,
            now,
            is_time_checked,
            first: group::member(first),
            others: others.iter().copied().map(group::member).collect(),
            horizon: image.horizon(),
            rerun_jobs: self.env.random.bool(),
            epoch_above,
        };
        tracing::info!(?plan, "restoring");
        // Release 0.2.0's restore read none, and the states that it left must carry on.
        let reads_pages = self.env.random.bool();
        let read = |number| Ok(reads_pages.then(|| self.env.referee.log.shelf.page(number)));
        let mut losses = Vec::new();
        let store = |batch| {
            losses.push(batch);
            Ok::<_, Infallible>(())
        };
        let Ok(snapshot) = image.clone().restore_from_backup(plan.clone(), read, store);

        let mut finished = backup.expected.clone();
        finished.extend(losses.iter().flat_map(Finished::records));
        self.env.referee.note_restore(image, &plan, &snapshot, finished, self.env.now);
        self.tell_operator_of_restore();
        // A replica lists and removes within one call, which no restore can come between.
        self.interventions.removal = None;
        self.drop_lost_requests();

        self.machines[first] = Machine::restored(first, &backup.files, &snapshot, &losses, &mut self.env);
        self.machines[first].lists_only_itself = self.env.random.bool();
        self.machines[first].wall_error_ms = -(right_clock - machines_clock).cast_signed();
        self.restored_first = Some(first);
        self.machines[first].start(&mut self.env);
        for machine in others {
            self.machines[machine] = Machine::new(machine, false);
            let at = self.env.now + self.env.up_to(ms(300));
            self.env.schedule(at, Event::Fault(Fault::Start(machine)));
        }
    }

    /// Clients hear no more from the lost cluster, and most do not resend the keys that would run again once it is reopened.
    fn drop_lost_requests(&mut self) {
        // A gateway may still hold such a request, and would pass it on.
        for gateway in &mut self.gateways {
            gateway.crash(Loss::Nothing, &mut self.env);
            gateway.start(&mut self.env);
        }
        for party in self.parties.iter_mut() {
            if party.client().is_some() {
                party.give_up(&mut self.env);
            }
            if let Some(client) = party.client() {
                client.retain_orders(|order| self.env.referee.restores.is_safe_to_send(order.key()));
            }
        }
    }

    /// Whether a fault, at this moment after a restore, is among the limits in docs/reference/restores.md.
    pub(crate) fn is_beyond_a_restores_promises(&self, fault: &Fault) -> bool {
        match *fault {
            // A shard that has gone back to a time after the backup is not noticed.
            Fault::GiveShardOldDisk(_) => self.awaits_inventories(),
            // Until a restored cluster has been reopened, its replicas must be able to outvote a wrong clock.
            Fault::SetClockError(_, error) if error != 0 && self.env.referee.log.model.is_closed() => {
                let is_another_wrong = self.machines.iter().any(|machine| machine.wall_error_ms != 0);
                is_another_wrong || self.env.profile.replicas < 3
            }
            _ => false,
        }
    }
}
