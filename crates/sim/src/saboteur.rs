//! How a seed turns a kind of fault into particular faults, aimed at the world as it then is.

use std::time::Duration;

use crate::{
    clock::ms,
    env::Event,
    fault::{Fault, File, Kind, Loss, Move, Part, Slowness, Substitute},
    group::Change,
    world::World,
};

/// Faults, each with how long from now it happens.
type Script = Vec<(Duration, Fault)>;

const NOW: Duration = Duration::ZERO;

impl World {
    /// Runs for `span`, while the profile's faults strike at their usual rate.
    pub(crate) fn run_with_faults(&mut self, span: Duration) {
        let end = self.env.now + span;
        while self.env.now < end {
            if self.env.now >= self.next_fault_at {
                self.schedule_any_fault();
                self.next_fault_at = self.env.now + self.env.up_to(self.env.profile.fault_every * 2);
            }
            self.run(self.next_fault_at.min(end) - self.env.now);
        }
    }

    pub(crate) fn run_with_faults_for_up_to(&mut self, longest: Duration) {
        let span = self.env.up_to(longest);
        self.run_with_faults(span);
    }

    fn schedule_any_fault(&mut self) {
        let Some(&kind) = self.env.random.choice(&self.env.profile.faults) else { return };
        for (after, fault) in self.draw_faults(kind) {
            self.env.schedule(self.env.now + after, Event::Fault(fault));
        }
        self.env.referee.count("faults");
    }

    fn draw_faults(&mut self, kind: Kind) -> Script {
        let leader = self.leader();
        let env = &mut self.env;
        let (replicas, shards) = (env.profile.machines(), env.profile.shards);
        let any = env.random.usize(..replicas);
        let target = leader.filter(|_| env.random.bool()).unwrap_or(any);
        let longest = [ms(50), ms(500), ms(2500)][env.random.usize(..3)];
        let a_while = env.up_to(longest);
        let party = env.random.usize(..shards + env.profile.workers);
        let outage = |loss| vec![(NOW, Fault::Crash(target, loss)), (a_while, Fault::Start(target))];
        match kind {
            Kind::Kill => outage(Loss::Nothing),
            Kind::PowerLoss => outage(Loss::Power),
            Kind::Blackout => {
                let restart =
                    |machine| [(NOW, Fault::Crash(machine, Loss::Power)), (env.up_to(a_while), Fault::Start(machine))];
                (0..replicas).flat_map(restart).collect()
            }
            Kind::Amnesia => self.draw_amnesia(target, NOW, a_while),
            Kind::AmnesiaAcrossPartition => self.draw_amnesia_across_partition(leader.unwrap_or(any)),
            Kind::MoveAndReturn => self.draw_move_and_return(leader.unwrap_or(any)),
            Kind::Revert => self.draw_revert(leader.unwrap_or(any)),
            Kind::SwapFile => {
                let file = [File::Generations, File::Snapshot, File::Segment, File::Witness][env.random.usize(..4)];
                let by = [Substitute::Nothing, Substitute::Older, Substitute::Another(any)][env.random.usize(..3)];
                let reboot = env.random.bool().then_some((NOW, Fault::Crash(target, Loss::Power)));
                reboot.into_iter().chain(outage(Loss::File(file, by))).collect()
            }
            Kind::FirstDisk => {
                // The first machine founds a group that starts as one.
                let first = self.restored_first.unwrap_or(0);
                let machine = if env.random.bool() { first } else { target };
                let reboot = env.chance(0.8).then_some(Fault::Crash(machine, Loss::Power));
                let back =
                    [Fault::Crash(machine, Loss::SinceBirth), Fault::Partition(vec![machine]), Fault::Start(machine)];
                reboot.into_iter().chain(back).map(|fault| (NOW, fault)).chain([(a_while, Fault::Heal)]).collect()
            }
            Kind::SickDisks => {
                let sick = if env.random.bool() { target..target + 1 } else { 0..replicas };
                let (is_hung, span, delay) = (env.random.bool(), ms(500) + env.up_to(ms(5000)), env.up_to(ms(1000)));
                let strike = |machine| match is_hung {
                    true => [(NOW, Fault::StallLog(machine, span)), (NOW, Fault::StallKeys(machine, span))],
                    false => [(NOW, Fault::SlowDown(machine, Slowness::Disk(delay))), (span, Fault::SpeedUp(machine))],
                };
                sick.flat_map(strike).collect()
            }
            Kind::Stop => vec![(NOW, Fault::Stop(target))],
            Kind::Pause => vec![(NOW, Fault::Pause(target, a_while))],
            Kind::DiskOperation => {
                let fault = if env.random.bool() { Fault::CrashAtDiskOperation } else { Fault::FailDiskOperation };
                // The second may strike while it recovers from the first.
                vec![(NOW, fault(target, env.random.u32(..40))), (a_while, fault(target, env.random.u32(..12)))]
            }
            Kind::StallLog => vec![(NOW, Fault::StallLog(target, a_while))],
            Kind::StallKeys => vec![(NOW, Fault::StallKeys(target, a_while))],
            Kind::StallThread => {
                let part = [Part::Replica, Part::Applier, Part::Handlers][env.random.usize(..3)];
                vec![(NOW, Fault::StallThread(target, part, a_while))]
            }
            Kind::JumpClock => {
                let error = env.random.i64(-1000..1000) * [10, 100_000_000][env.random.usize(..2)];
                vec![(NOW, Fault::SetClockError(target, error)), (a_while, Fault::SetClockError(target, 0))]
            }
            Kind::SlowClock => {
                let behind = [2_000, 10_000, 2 * 86_400_000][env.random.usize(..3)];
                let slow_for = ms(500) + env.up_to(ms(2500));
                // One clock alone would be outvoted.
                let slow = |machine| {
                    [(NOW, Fault::SetClockError(machine, -behind)), (slow_for, Fault::SetClockError(machine, 0))]
                };
                (0..replicas).flat_map(slow).collect()
            }
            Kind::Partition => {
                let side = (0..replicas).filter(|&machine| machine == target || env.chance(0.3)).collect();
                vec![(NOW, Fault::Partition(side)), (a_while, Fault::Heal)]
            }
            Kind::OneWay => {
                let (is_deaf, share) = (env.random.bool(), env.random.f64() + 0.3);
                let cut = |other| if is_deaf { Fault::Cut(other, target) } else { Fault::Cut(target, other) };
                let cuts = (0..replicas).filter(|_| env.chance(share)).map(|other| (NOW, cut(other)));
                cuts.chain([(a_while, Fault::Heal)]).collect()
            }
            Kind::Strand => vec![(NOW, Fault::Strand(target, a_while))],
            Kind::Participant => {
                let client = shards + env.profile.workers + env.random.usize(..env.profile.clients);
                let choices = [
                    Fault::CrashParty(party, a_while),
                    Fault::PauseParty(party, a_while),
                    Fault::BreakStream(party),
                    Fault::BreakStream(client),
                    Fault::CrashShardWhileSaving(party % shards),
                ];
                Vec::from_iter(env.random.choice(choices).map(|fault| (NOW, fault)))
            }
            // For longer than the shortest lease.
            Kind::SilentWorker => {
                let worker = shards + env.random.usize(..env.profile.workers);
                vec![(NOW, Fault::PauseParty(worker, ms(1000) + env.up_to(ms(1000))))]
            }
            Kind::Repeat => {
                let restart = env.random.bool().then_some((NOW, Fault::CrashParty(party, NOW)));
                restart
                    .into_iter()
                    .chain([NOW, NOW, NOW, a_while].map(|at| (at, Fault::RepeatToParty(party))))
                    .collect()
            }
            Kind::ShardDisk => vec![(NOW, Fault::GiveShardOldDisk(party % shards))],
            Kind::SlowNode => self.draw_slowness(target, a_while),
            Kind::Gateway => self.draw_gateway_fault(a_while),
            Kind::Link => self.draw_link_fault(a_while),
            Kind::LargeFrames => {
                let node = if env.random.bool() { target } else { env.random.usize(..env.profile.nodes()) };
                vec![(NOW, Fault::LoseLargeFrames(node)), (env.up_to(ms(5000)), Fault::Heal)]
            }
            Kind::SlowSyncs => {
                let slow = if env.random.bool() { target..target + 1 } else { 0..replicas };
                let (syncs, span) = (Slowness::Syncs(ms(900) + env.up_to(ms(99))), env.up_to(ms(5000)));
                slow.flat_map(|it| [(NOW, Fault::SlowDown(it, syncs)), (span, Fault::SpeedUp(it))]).collect()
            }
            Kind::FullDisk if env.random.bool() => {
                vec![(NOW, Fault::RunShortOfRoom(true)), (2 * a_while, Fault::RunShortOfRoom(false))]
            }
            Kind::FullDisk => {
                let full = if env.random.bool() { target..target + 1 } else { 0..replicas };
                full.flat_map(|it| [(NOW, Fault::FillDisk(it, true)), (a_while, Fault::FillDisk(it, false))]).collect()
            }
            Kind::Regroup => self.draw_change(target).into_iter().map(|fault| (NOW, fault)).collect(),
        }
    }

    fn draw_slowness(&mut self, replica: usize, a_while: Duration) -> Script {
        let env = &mut self.env;
        let node = if env.random.bool() { replica } else { env.random.usize(..env.profile.nodes()) };
        let slowness = match env.random.u8(..4) {
            0 => Slowness::Processor,
            1 => Slowness::Disk(env.up_to(ms(100))),
            2 => Slowness::Link(env.up_to(ms(60))),
            _ => Slowness::Packets(env.random.u32(100..1000)),
        };
        vec![(NOW, Fault::SlowDown(node, slowness)), (2 * a_while, Fault::SpeedUp(node))]
    }

    fn draw_gateway(&mut self) -> usize {
        self.env.random.usize(self.env.profile.machines()..self.env.profile.nodes())
    }

    fn draw_gateway_fault(&mut self, a_while: Duration) -> Script {
        let gateway = self.draw_gateway();
        match self.env.random.u8(..5) {
            0 => vec![(NOW, Fault::Crash(gateway, Loss::Nothing)), (a_while, Fault::Start(gateway))],
            1 => vec![(NOW, Fault::Crash(gateway, Loss::Power)), (a_while, Fault::Start(gateway))],
            2 => vec![(NOW, Fault::Stop(gateway))],
            3 => vec![(NOW, Fault::Pause(gateway, a_while))],
            _ => vec![(NOW, Fault::Strand(gateway, a_while))],
        }
    }

    /// Strikes a gateway's link to its home, and sometimes several or all of the others.
    fn draw_link_fault(&mut self, a_while: Duration) -> Script {
        let gateway = self.draw_gateway();
        let home = self.home_of(gateway);
        let env = &mut self.env;
        let share = [0.0, 0.5, 1.0][env.random.usize(..3)];
        let kind = env.random.u8(..5);
        let strike = |machine| match kind {
            0 => vec![Fault::BreakLink(gateway, machine)],
            1 => vec![Fault::HangLink(gateway, machine, a_while)],
            2 => vec![Fault::Cut(gateway, machine)],
            3 => vec![Fault::Cut(machine, gateway)],
            _ => vec![Fault::Cut(gateway, machine), Fault::Cut(machine, gateway)],
        };
        let struck = (0..env.profile.machines()).filter(|&machine| Some(machine) == home || env.chance(share));
        let heal = (kind >= 2).then_some((a_while, Fault::Heal));
        struck.flat_map(strike).map(|fault| (NOW, fault)).chain(heal).collect()
    }

    fn draw_amnesia(&mut self, target: usize, at: Duration, down_for: Duration) -> Script {
        let random = &mut self.env.random;
        let loss = [Loss::Disk, Loss::SinceBackup, Loss::SinceBackup, Loss::Bit][random.usize(..4)];
        let reboot = random.bool().then_some((at, Fault::Crash(target, Loss::Power)));
        let backup = (at + down_for + ms(500), Fault::BackUp(random.usize(..self.machines.len())));
        reboot
            .into_iter()
            .chain([(at, Fault::Crash(target, loss)), (at + down_for, Fault::Start(target)), backup])
            .collect()
    }

    /// The followers that make a bare majority with the leader, and the other machines.
    fn draw_bare_majority(&mut self, leader: usize) -> (Vec<usize>, Vec<usize>) {
        let mut others: Vec<_> = (0..self.machines.len()).filter(|&machine| machine != leader).collect();
        self.env.random.shuffle(&mut others);
        let voters = self.voters();
        others.sort_by_key(|machine| !voters.contains(machine));
        let unaware = others.split_off((voters.len() / 2).max(1));
        (others, unaware)
    }

    /// A replica is moved, and commits in a bare majority. It then goes back to what it left, among the rest.
    fn draw_move_and_return(&mut self, leader: usize) -> Script {
        let (followers, mut unaware) = self.draw_bare_majority(leader);
        let (moved, env) = (followers[0], &mut self.env);
        let how = [Move::ToEmptyDisk, Move::ByCopy, Move::ByTrustedCopy, Move::ByVouchedCopy][env.random.usize(..4)];
        let longest = [NOW, ms(30), ms(600), ms(600)][env.random.usize(..4)];
        let split_at = env.up_to(longest);
        let back_at = split_at + env.up_to(ms(700));
        let mut script = vec![(NOW, Fault::Move(moved, how)), (NOW, Fault::Start(moved))];
        // Sometimes only one of the rest hears of the move, hears of no entry that is stored after it, and loses a file.
        if let [first, _, ..] = unaware[..]
            && env.chance(0.3)
        {
            let by = if env.random.bool() { Substitute::Nothing } else { Substitute::Older };
            script.extend([
                (NOW, Fault::BackUp(first)),
                (NOW, Fault::Partition(unaware[1..].to_vec())),
                (NOW, Fault::StallLog(moved, split_at)),
                (back_at, Fault::Crash(first, Loss::File(File::Generations, by))),
                (back_at, Fault::Start(first)),
            ]);
        }
        script.push((split_at, Fault::Partition(unaware.clone())));
        // What they know must be on their disks.
        for &machine in unaware.iter().filter(|&&machine| self.machines[machine].process.is_some()) {
            if env.random.bool() {
                script.extend([(back_at, Fault::Crash(machine, Loss::Nothing)), (back_at, Fault::Start(machine))]);
            }
        }
        unaware.push(moved);
        let back = [Fault::Crash(moved, Loss::SinceMove), Fault::Partition(unaware), Fault::Start(moved)];
        script.extend(back.map(|fault| (back_at, fault)));
        script.push((back_at + env.up_to(ms(1500)), Fault::Heal));
        script
    }

    /// A bare majority commits. Then one of it goes back with its witness, among the rest, who have heard from it since.
    fn draw_revert(&mut self, leader: usize) -> Script {
        let (followers, mut unaware) = self.draw_bare_majority(leader);
        let (reverted, env) = (if self.env.chance(0.2) { leader } else { followers[0] }, &mut self.env);
        let split_at = ms(100) + env.up_to(ms(500));
        let back_at = split_at + env.up_to(ms(500));
        let mut script = vec![(NOW, Fault::BackUp(reverted)), (split_at, Fault::Partition(unaware.clone()))];
        for &machine in unaware.iter().filter(|&&machine| self.machines[machine].process.is_some()) {
            if env.random.bool() {
                script.extend([(back_at, Fault::Crash(machine, Loss::Nothing)), (back_at, Fault::Start(machine))]);
            }
        }
        unaware.push(reverted);
        let back = [Fault::Crash(reverted, Loss::WithWitness), Fault::Partition(unaware), Fault::Start(reverted)];
        script.extend(back.map(|fault| (back_at, fault)));
        script.push((back_at + env.up_to(ms(1500)), Fault::Heal));
        script
    }

    /// A bare majority commits, and then one of it forgets and is left with those who never knew.
    fn draw_amnesia_across_partition(&mut self, leader: usize) -> Script {
        let (others, mut unaware) = self.draw_bare_majority(leader);
        // Sometimes it is the old leader that is left behind, to wake up to the amnesiac later.
        if self.env.random.bool() {
            unaware[0] = leader;
        }
        let (forget_at, cross_for) = (ms(50) + self.env.up_to(ms(700)), self.env.up_to(ms(1500)));
        let mut script = vec![(NOW, Fault::BackUp(others[0])), (NOW, Fault::Partition(unaware.clone()))];
        if unaware[0] == leader {
            script.push((NOW, Fault::Pause(leader, forget_at)));
        }
        unaware.push(others[0]);
        script.extend([(forget_at, Fault::Partition(unaware)), (forget_at + cross_for, Fault::Heal)]);
        script.extend(self.draw_amnesia(others[0], forget_at, NOW));
        script
    }

    /// It never leaves fewer voters than the profile's, which sets how many disks may be lost.
    fn draw_change(&mut self, target: usize) -> Vec<Fault> {
        let safe_from_removal = self.voters().into_iter().filter(|it| *it != target && !self.doomed.contains(it));
        let may_shrink = safe_from_removal.count() >= self.env.profile.fewest_voters;
        let (random, profile) = (&mut self.env.random, &self.env.profile);
        let (new, asked) = (random.usize(profile.replicas..profile.machines()), random.usize(..profile.machines()));
        let change = match random.usize(..5) {
            0 => Change::Lead(random.usize(..profile.machines())),
            1 => Change::Add(new),
            2 | 3 if may_shrink => Change::Remove(target),
            // If the newcomer has come already, this is only a removal.
            _ if may_shrink || !self.invited.contains(&new) => Change::Replace { old: target, new },
            _ => Change::Add(new),
        };
        if let Change::Remove(old) | Change::Replace { old, .. } = change {
            self.doomed.insert(old);
        }
        if let Change::Add(new) | Change::Replace { new, .. } = change {
            self.invited.insert(new);
        }
        vec![Fault::Start(new), Fault::Order(asked, change)]
    }
}
