//! A history is forked at some entry, by copying every disk, and both sides run on. The two must never be taken for one.

mod group;

use gavel_core::{
    BootId, ClusterVersion, Continuity, Entry, History, Input, UnixMillis, compression,
    consensus::{Assurance, Standing},
    state::{Batch, Directive, Image, State},
};

use group::{Disk, Group, SIZE};

const SEEDS: u64 = 40;

struct Fork {
    before: [Disk; SIZE],
    sides: [[Disk; SIZE]; 2],
    version: ClusterVersion,
    seed: u64,
    /// Both sides have stopped by then.
    wall: UnixMillis,
}

/// Stops the leader, so many times.
fn change_leaders(group: &mut Group, times: usize) {
    for _ in 0..times {
        let leader = (0..SIZE).find(|&machine| group.replica(machine).leads().is_some()).expect("somebody leads");
        group.kill(leader);
        group.run(700);
        group.start(leader, true);
        group.run(700);
    }
}

impl Fork {
    fn new(seed: u64) -> Self {
        let mut random = fastrand::Rng::with_seed(seed);
        let version = if seed.is_multiple_of(2) { ClusterVersion::NEWEST } else { ClusterVersion::SEVENTH };
        let blank = [(); SIZE].map(|()| Disk::new(Standing::Unvouched));
        let mut trunk = Group::new(blank, version, UnixMillis(1 << 40), seed);
        trunk.start_all();
        trunk.run(1500);
        change_leaders(&mut trunk, random.usize(..3));
        // The copies may be taken amid an election, or between an opening and its first batch.
        trunk.kill(random.usize(..SIZE));
        trunk.run(random.u64(..400));

        let sides = [0, 1].map(|side| {
            // Random numbers tell even sides apart whose clocks read the same.
            let late_by = if version == ClusterVersion::NEWEST { 0 } else { side * 60_000 };
            let mut group =
                Group::new(trunk.disks.clone(), version, UnixMillis(trunk.now.wall.0 + late_by), random.u64(..));
            group.start_all();
            group.run(random.u64(1500..3000));
            change_leaders(&mut group, random.usize(..3));
            group.disks
        });
        Self { before: trunk.disks, sides, version, seed, wall: UnixMillis(trunk.now.wall.0 + 120_000) }
    }

    /// Two replicas on one side's disks, and the `odd` one on the other's.
    fn mixed(&self, side: usize, odd: usize) -> Group {
        let mut disks = self.sides[side].clone();
        disks[odd] = self.sides[1 - side][odd].clone();
        Group::new(disks, self.version, self.wall, self.seed)
    }
}

/// The history after each entry, and before the first.
fn histories(log: &[Entry]) -> Vec<History> {
    let mut state = State::restore(Image::of_empty_log());
    let mut histories = vec![state.image().history()];
    for entry in log {
        state.apply(&compression::expand(entry.clone()), BootId(0), &mut Default::default());
        histories.push(state.image().history());
    }
    histories
}

#[test]
fn one_history_continues_another_exactly_if_that_is_its_prefix() {
    let mut rivals = 0;
    for seed in 0..SEEDS {
        let fork = Fork::new(seed);
        let logs = fork.sides.each_ref().map(|disks| disks[0].committed());
        let all = logs.map(histories);
        let points = || (0..2).flat_map(|side| (0..=logs[side].len()).map(move |length| (side, length)));
        for ((side, length), (other, other_length)) in points().flat_map(|one| points().map(move |it| (one, it))) {
            let (later, earlier) = (&logs[side][..length], &logs[other][..other_length]);
            let expected = match (later.starts_with(earlier), earlier.starts_with(later)) {
                (true, _) => Continuity::Continues,
                (_, true) => Continuity::FallsShort,
                _ => Continuity::Diverges,
            };
            let found = all[side][length].continues(&all[other][other_length]);
            assert_eq!(found, expected, "seed {seed}: only a prefix must be continued");
        }
        rivals += usize::from(logs[0].iter().zip(logs[1]).any(|(a, b)| a.position == b.position && a.data != b.data));
    }
    assert!(rivals > 10, "only {rivals} forks have two entries at one position");
}

#[test]
fn no_replica_of_one_side_joins_the_other() {
    for seed in 0..SEEDS {
        let fork = Fork::new(seed);
        let (side, odd) = (seed as usize / 2 % 2, seed as usize % SIZE);
        let (others, mut group) = ([1, 2].map(|step| (odd + step) % SIZE), fork.mixed(side, odd));
        let kept = group.disks[odd].log.clone();
        // Either all boot together, or the odd one comes to a group that serves.
        let is_late = seed % 8 < 4;
        others.into_iter().for_each(|machine| group.start(machine, is_late));
        group.run(if is_late { 1500 } else { 0 });
        group.start(odd, is_late);
        group.run(3000);
        assert!(group.disks[odd].log == kept && !group.serves(odd), "seed {seed}: it must not join another history");
        assert!(group.disks[odd].stays_out, "seed {seed}: it must remember that");
        for machine in others {
            assert!(group.serves(machine), "seed {seed}: the others must serve");
            assert_eq!(group.replica(machine).of_other_histories(), [format!("r{odd}")]);
        }

        // An old disk continues into either side, and with it the odd one would be a majority.
        others.into_iter().chain([odd]).for_each(|machine| group.kill(machine));
        let current = std::mem::replace(&mut group.disks[others[0]], fork.before[others[0]].clone());
        [odd, others[0]].into_iter().for_each(|machine| group.start(machine, true));
        group.run(2000);
        assert!(group.disks[odd].log == kept && !group.serves(odd), "seed {seed}: it must stay out until it is told");

        (group.disks[odd], group.disks[others[0]]) = (Disk::new(Standing::Stale), current);
        (0..SIZE).for_each(|machine| group.start(machine, machine != odd));
        group.run(3000);
        assert!((0..SIZE).all(|machine| group.serves(machine)), "seed {seed}: on an empty disk it must be rebuilt");
    }
}

#[test]
fn an_old_disk_joins_either_side_and_so_does_a_release_that_gives_no_account() {
    for seed in 0..SEEDS / 2 {
        let fork = Fork::new(seed);
        let mut group = fork.mixed(0, 0);
        group.disks[0] = fork.before[0].clone();
        group.silent.extend((seed % 4 > 0).then_some(seed as usize % SIZE));
        group.start_all();
        group.run(3000);
        assert!((0..SIZE).all(|machine| group.serves(machine)), "seed {seed}: one history must serve as one group");
    }
}

#[test]
fn one_trusted_disk_beside_a_laggard_skips_tokens_too() {
    let fork = Fork::new(0);
    let mut group = Group::new(fork.sides[0].clone(), fork.version, fork.wall, 0);
    let known = group.disks.iter().map(|disk| disk.log.len()).max().expect("it has disks");
    group.start(0, true);
    group.start(1, false);
    group.replica(1).handle(Input::TrustDisk(Assurance::DiskIsCurrent));
    group.run(2000);
    let mut batches = group.disks[0].log[known - 1..].iter().filter_map(|entry| Batch::decode(&entry.data).ok());
    assert!(batches.any(|batch| batch.directives.contains(&Directive::SkipTokens)));
}

#[test]
fn a_sound_disk_stays_out_once_old_ones_have_been_trusted_and_they_skip_its_tokens() {
    for seed in 0..SEEDS / 2 {
        let fork = Fork::new(2 * seed);
        let [a, b, _] = fork.before.clone();
        let mut group = Group::new([a, b, fork.sides[0][2].clone()], fork.version, fork.wall, seed);
        let kept = group.disks[2].log.clone();
        for machine in 0..2 {
            group.start(machine, false);
            group.replica(machine).handle(Input::TrustDisk(Assurance::AcceptDataLoss));
        }
        group.run(1500);
        group.start(2, true);
        group.run(2000);
        assert!(group.disks[2].log == kept && !group.serves(2), "seed {seed}: it must not join another history");
        assert!(group.serves(0) && group.serves(1), "seed {seed}: the others must serve");

        let since = group.disks[0].log[fork.before[0].committed().len()..].iter();
        let mut batches = since.filter_map(|entry| Batch::decode(&entry.data).ok());
        assert!(batches.any(|batch| batch.directives.contains(&Directive::SkipTokens)), "seed {seed}");
    }
}
