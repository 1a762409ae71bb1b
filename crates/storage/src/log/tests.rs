use std::{fs, ops::RangeInclusive, path::PathBuf};

use gavel_core::{Epoch, Retention, consensus::Standing};
use tempfile::TempDir;

use super::*;
use crate::{DiskFile, Error, Folder, frame, witness::NoWitness};

const ONE_SEGMENT: Limits = Limits { segment_bytes: u64::MAX, budget_bytes: u64::MAX };
/// Starts a segment after every sync, and keeps none that it need not.
const TINY: Limits = Limits { segment_bytes: 1, budget_bytes: 0 };
const HARD: HardState = HardState { term: Epoch(9), ..HardState::blank(Standing::Confirmed) };
const NO_SNAPSHOT: Position = at(0, 0);

const fn at(epoch: u64, index: u64) -> Position {
    Position { epoch: Epoch(epoch), index: Index(index) }
}

fn entries(epoch: u64, indexes: RangeInclusive<u64>) -> Vec<Entry> {
    indexes.map(|index| Entry { position: at(epoch, index), data: format!("{epoch}.{index}").into() }).collect()
}

struct Fixture {
    log: Log<Folder, NoWitness>,
    disk: Folder,
    _directory: TempDir,
}

impl Fixture {
    /// A log with one synced write for each epoch and range of indexes.
    fn new(limits: Limits, writes: &[(u64, RangeInclusive<u64>)]) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let disk = Folder::new(directory.path().into());
        let log = Log::create(disk.clone(), NoWitness, limits, HARD).unwrap();
        let mut fixture = Self { log, disk, _directory: directory };
        writes.iter().for_each(|(epoch, indexes)| fixture.write(None, entries(*epoch, indexes.clone())));
        fixture
    }

    fn write(&mut self, restart_after: Option<Position>, entries: Vec<Entry>) {
        self.log.append(&Write { hard: HARD, restart_after, entries });
        self.log.sync().unwrap();
    }

    fn replay(&self, snapshot: Position) -> Result<Option<Vec<Entry>>> {
        Ok(Replay::run(&self.disk, snapshot, None)?.expect("there is a log").entries)
    }

    fn restart(&mut self, snapshot: Position) {
        let replay = Replay::run(&self.disk, snapshot, None).unwrap().unwrap();
        self.log = replay.resume(self.disk.clone(), NoWitness, self.log.limits).unwrap();
    }

    fn read(&self, from: Position, through: u64) -> Result<Vec<Entry>> {
        read(&self.disk, &self.log.locate(from.index), from, Index(through))
    }

    fn path(&self, segment: u64) -> PathBuf {
        self.disk.path.join(segment::name(segment))
    }

    fn bytes(&self, segment: u64) -> Vec<u8> {
        frame::without_padding(&fs::read(self.path(segment)).unwrap()).to_vec()
    }

    /// Edits the frames. Unless that changes their length, the zeros after them stay.
    fn edit(&self, segment: u64, edit: impl FnOnce(&mut Vec<u8>)) {
        let mut bytes = self.bytes(segment);
        let length = bytes.len();
        edit(&mut bytes);
        if bytes.len() == length {
            bytes.resize(fs::metadata(self.path(segment)).unwrap().len() as usize, 0);
        }
        fs::write(self.path(segment), bytes).unwrap();
    }

    /// Puts back the persist record that a segment has until the sync after byte `synced` has ended.
    fn unsync(&self, segment: u64, synced: usize) {
        let record = Persisted::new(synced as u64, 0, Beyond::Unacknowledged);
        self.disk.open(&segment::name(segment)).unwrap().write(0, &record.encode(segment)).unwrap();
    }
}

fn rot_last_byte(bytes: &mut [u8]) {
    *bytes.last_mut().unwrap() ^= 1;
}

#[test]
fn replay_gives_the_entries_after_the_snapshot() {
    for limits in [ONE_SEGMENT, TINY] {
        let fixture = Fixture::new(limits, &[(1, 1..=3), (1, 4..=6), (1, 7..=9)]);
        for snapshot in 1..=9 {
            assert_eq!(fixture.replay(at(1, snapshot)).unwrap(), Some(entries(1, snapshot + 1..=9)));
        }
    }
}

#[test]
fn a_log_that_falls_short_of_the_snapshot_or_contradicts_it_gives_no_entries() {
    let fixture = Fixture::new(TINY, &[(1, 1..=3), (1, 4..=6)]);
    for snapshot in [at(1, 7), at(2, 3), at(2, 4)] {
        assert_eq!(fixture.replay(snapshot).unwrap(), None, "{snapshot:?}");
    }
}

#[test]
fn a_log_that_continues_from_an_earlier_snapshot_gives_no_entries() {
    let mut fixture = Fixture::new(ONE_SEGMENT, &[(1, 1..=3)]);
    fixture.write(Some(at(2, 5)), Vec::new());
    assert_eq!(fixture.replay(at(2, 7)).unwrap(), None);
}

#[test]
fn a_log_with_no_sound_preamble_does_not_pass_for_none() {
    let fixture = Fixture::new(ONE_SEGMENT, &[(1, 1..=99)]);
    fixture.edit(1, |bytes| bytes[persisted::RECORD_BYTES + frame::HEADER_BYTES] ^= 1);
    assert!(Replay::run(&fixture.disk, NO_SNAPSHOT, None).is_err());

    let fixture = Fixture::new(TINY, &[(1, 1..=3)]);
    [1, 2].into_iter().for_each(|segment| fixture.edit(segment, |bytes| bytes.truncate(5)));
    assert!(Replay::run(&fixture.disk, NO_SNAPSHOT, None).is_err());
}

#[test]
fn a_write_or_a_preamble_that_is_intact_and_does_not_decode_is_neither_torn_nor_damaged() {
    let fixture = Fixture::new(ONE_SEGMENT, &[(1, 1..=3)]);
    let is_refused = || matches!(fixture.replay(NO_SNAPSHOT), Err(crate::Error::Unusable(_)));
    let seal = fixture.disk.seal();
    let (_, checksum, _) = segment::frames(&seal, &fixture.bytes(1)).last().unwrap();
    fixture.edit(1, |bytes| _ = frame::append(bytes, checksum, &"another build's"));
    assert!(is_refused());
    fixture.edit(1, |bytes| {
        bytes.truncate(persisted::RECORD_BYTES);
        frame::append(bytes, seal.seed, &"another build's");
    });
    assert!(is_refused());
}

#[test]
fn a_cut_torn_at_any_byte_leaves_the_old_suffix_whole() {
    let mut fixture = Fixture::new(ONE_SEGMENT, &[(1, 1..=9)]);
    let synced = fixture.bytes(1).len();
    fixture.write(None, entries(2, 4..=5));
    assert_eq!(fixture.replay(NO_SNAPSHOT).unwrap(), Some([entries(1, 1..=3), entries(2, 4..=5)].concat()));

    fixture.unsync(1, synced);
    let (file, written) = (fs::read(fixture.path(1)).unwrap(), fixture.bytes(1).len());
    assert!(file.len() > written, "zeros follow the frames");
    for length in synced..written {
        // The file may end there, or still hold zeros after that byte, or before it.
        let zeroed =
            |range: std::ops::Range<usize>| [&file[..range.start], &vec![0; range.len()], &file[range.end..]].concat();
        for torn in [file[..length].to_vec(), zeroed(length..written), zeroed(synced..length + 1)] {
            fs::write(fixture.path(1), torn).unwrap();
            assert_eq!(fixture.replay(NO_SNAPSHOT).unwrap(), Some(entries(1, 1..=9)), "torn at {length}");
        }
    }
}

#[test]
fn a_cut_suffix_in_earlier_segments_is_not_revived() {
    let mut fixture = Fixture::new(TINY, &[(1, 1..=3), (1, 4..=6), (1, 7..=9), (2, 3..=4)]);
    fixture.restart(NO_SNAPSHOT);
    assert_eq!(fixture.replay(NO_SNAPSHOT).unwrap(), Some([entries(1, 1..=2), entries(2, 3..=4)].concat()));
    assert_eq!(fixture.replay(at(2, 4)).unwrap(), Some(Vec::new()));
}

#[test]
fn a_write_that_outlived_a_torn_one_before_it_never_comes_back() {
    let mut fixture = Fixture::new(ONE_SEGMENT, &[(1, 1..=2)]);
    let synced = fixture.bytes(1).len();
    for indexes in [3..=4, 5..=6] {
        fixture.log.append(&Write { hard: HARD, restart_after: None, entries: entries(1, indexes) });
    }
    fixture.log.sync().unwrap();
    fixture.unsync(1, synced);
    fixture.edit(1, |bytes| bytes[synced..][..frame::HEADER_BYTES].fill(0));

    fixture.restart(NO_SNAPSHOT);
    fixture.write(None, entries(1, 3..=4));
    assert_eq!(fixture.replay(NO_SNAPSHOT).unwrap(), Some(entries(1, 1..=4)));
}

#[test]
fn a_segment_torn_as_it_was_started_is_passed_over() {
    let mut fixture = Fixture::new(TINY, &[(1, 1..=3)]);
    fixture.unsync(1, fixture.bytes(1).len());
    fixture.edit(2, |bytes| bytes.truncate(5));
    fixture.restart(NO_SNAPSHOT);
    fixture.write(None, entries(1, 4..=5));
    assert_eq!(fixture.replay(NO_SNAPSHOT).unwrap(), Some(entries(1, 1..=5)));
}

#[test]
fn harm_to_an_older_segment_is_damage_unless_the_snapshot_covers_it() {
    let harms: [fn(&Fixture); 4] = [
        |fixture| fixture.edit(2, |bytes| rot_last_byte(bytes)),
        |fixture| fixture.edit(2, |bytes| bytes[persisted::RECORD_BYTES + frame::HEADER_BYTES] ^= 1),
        |fixture| fixture.edit(2, |bytes| bytes.truncate(segment::preamble_length(bytes))),
        |fixture| fs::remove_file(fixture.path(2)).unwrap(),
    ];
    for harm in harms {
        let fixture = Fixture::new(TINY, &[(1, 1..=3), (1, 4..=6), (1, 7..=9)]);
        harm(&fixture);
        assert!(matches!(fixture.replay(at(1, 5)), Err(Error::Damaged(_))));
        assert_eq!(fixture.replay(at(1, 6)).unwrap(), Some(entries(1, 7..=9)));
    }
}

#[test]
fn a_log_that_continues_from_a_snapshot_needs_it() {
    let mut fixture = Fixture::new(ONE_SEGMENT, &[(1, 1..=3)]);
    fixture.write(Some(at(2, 50)), entries(2, 51..=52));
    assert_eq!(fixture.log.base(), Index(50));
    assert_eq!(fixture.read(at(1, 2), 3).unwrap(), []);
    assert_eq!(fixture.replay(at(2, 50)).unwrap(), Some(entries(2, 51..=52)));
    assert!(matches!(fixture.replay(at(1, 2)), Err(Error::Damaged(_))));
}

#[test]
fn trimming_gives_up_only_what_the_snapshot_covers() {
    let mut fixture = Fixture::new(TINY, &[(1, 1..=3), (1, 4..=6), (1, 7..=9)]);
    for segment in fixture.log.trim(Retention::within_budget(Index(5))) {
        segment.remove(&fixture.disk).unwrap();
    }
    assert!(!fixture.path(1).exists());
    assert_eq!(fixture.log.base(), Index(3));
    assert_eq!(fixture.read(at(1, 3), 9).unwrap(), []);
    assert_eq!(fixture.read(at(1, 4), 9).unwrap(), entries(1, 4..=9));
    assert_eq!(fixture.replay(at(1, 5)).unwrap(), Some(entries(1, 6..=9)));
}

#[test]
fn a_lagging_follower_stretches_the_budget_but_only_so_far() {
    let mut fixture = Fixture::new(TINY, &(1..=20).map(|index| (1, index..=index)).collect::<Vec<_>>());
    let on_disk = |fixture: &Fixture| fixture.disk.list().unwrap().iter().map(|(_, bytes)| bytes).sum::<u64>();
    let (budget, segment) = (on_disk(&fixture) / 10, fs::metadata(fixture.path(20)).unwrap().len());
    fixture.log.limits.budget_bytes = budget;

    for (wanted_after, allowed) in [(0, GRACE * budget), (20, budget)] {
        for trimmed in
            fixture.log.trim(Retention { wanted_after: Index(wanted_after), ..Retention::within_budget(Index(20)) })
        {
            trimmed.remove(&fixture.disk).unwrap();
        }
        assert!((allowed - segment..=allowed).contains(&on_disk(&fixture)), "wanted after {wanted_after}");
    }
}

#[test]
fn segments_that_nobody_will_ask_for_are_written_over_long_before_the_budget_is_reached() {
    const SEGMENT: u64 = 8 << 10;
    let mut fixture = Fixture::new(Limits { segment_bytes: SEGMENT, budget_bytes: 64 * SEGMENT }, &[]);
    let mut index = 0;
    // Snapshots come every four segments. Returns the most files that there were.
    let mut run = |snapshots, has_laggard| {
        let files = (0..snapshots).map(|_| {
            let (before, end) = (Index(index), fixture.log.segments.back().unwrap().number + 4);
            while fixture.log.segments.back().unwrap().number < end {
                fixture.write(None, entries(1, index + 1..=index + 20));
                index += 20;
            }
            let useful_after = if has_laggard { Index(0) } else { before };
            let trimmed = fixture.log.trim(Retention { useful_after, ..Retention::within_budget(Index(index)) });
            assert!(fixture.log.base() <= useful_after.max(before), "another replica's snapshot may be that old");
            assert!(fixture.log.reuse(trimmed).is_empty(), "a file that is deleted must be made again");
            fixture.disk.list().unwrap().len()
        });
        files.max().unwrap()
    };
    assert!(run(10, false) <= 13);
    let longest = run(5, true).max(run(2, false));
    assert!(longest >= 24, "a laggard is kept the log");
    assert!(run(5, true) <= longest, "the next laggard needs no new file");
}

#[test]
fn a_trimmed_segment_whose_removal_was_lost_goes_at_the_next_start() {
    let mut fixture = Fixture::new(TINY, &[(1, 1..=3), (1, 4..=6), (1, 7..=9)]);
    fixture.log.trim(Retention::within_budget(Index(6))).pop().unwrap().remove(&fixture.disk).unwrap();
    assert!(fixture.path(1).exists());
    fixture.restart(at(1, 6));
    assert!(!fixture.path(1).exists());
    assert_eq!(fixture.log.base(), Index(6));
}

#[test]
fn reading_back_passes_over_entries_that_were_replaced() {
    for limits in [ONE_SEGMENT, TINY] {
        let fixture = Fixture::new(limits, &[(1, 1..=6), (2, 3..=8)]);
        assert_eq!(fixture.read(at(1, 1), 2).unwrap(), entries(1, 1..=2));
        assert_eq!(fixture.read(at(2, 4), 7).unwrap(), entries(2, 4..=7));
    }
}

#[test]
fn reading_back_a_rotten_entry_is_damage() {
    let fixture = Fixture::new(TINY, &[(1, 1..=3), (1, 4..=6)]);
    fixture.edit(1, |bytes| rot_last_byte(bytes));
    assert!(matches!(fixture.read(at(1, 2), 6), Err(Error::Damaged(_))));
}

#[test]
fn a_rotten_segment_can_be_given_up_only_once_the_snapshot_covers_it() {
    let limits = Limits { budget_bytes: u64::MAX, ..TINY };
    let mut fixture = Fixture::new(limits, &[(1, 1..=3), (1, 4..=6), (1, 7..=9)]);
    fixture.edit(2, |bytes| rot_last_byte(bytes));
    assert!(fixture.log.trim(Retention { wanted_after: Index(0), ..Retention::within_budget(Index(5)) }).is_empty());
    assert!(fixture.log.trim_through(Index(4)).is_none());

    fixture.restart(at(1, 6));
    for segment in fixture.log.trim_through(Index(4)).unwrap() {
        segment.remove(&fixture.disk).unwrap();
    }
    assert_eq!(fixture.log.base(), Index(6));
    assert_eq!(fixture.read(at(1, 4), 9).unwrap(), []);
    assert_eq!(fixture.replay(at(1, 6)).unwrap(), Some(entries(1, 7..=9)));
}

/// Every frame has the same length, so each old one starts just where the next new one would.
#[test]
fn a_reused_file_never_gives_back_its_old_frames() {
    let mut fixture = Fixture::new(Limits { segment_bytes: 8 << 10, budget_bytes: 32 << 10 }, &[]);
    fixture.write(Some(at(1, 999)), Vec::new());
    let mut reused = 0;
    for index in 1000..2500 {
        let spares = fixture.log.spares.ready.len();
        fixture.write(None, entries(1, index..=index));
        if fixture.log.spares.ready.len() < spares {
            reused += 1;
            assert_eq!(fixture.replay(at(1, index - 5)).unwrap(), Some(entries(1, index - 4..=index)));
        }
        let trimmed = fixture.log.trim(Retention::within_budget(Index(index - 10)));
        fixture.log.reuse(trimmed).into_iter().for_each(|segment| segment.remove(&fixture.disk).unwrap());
    }
    assert!(reused > 3);

    // The zeros after the frames are lost, as when a write is torn, and an old frame shows in their place.
    let newest = fixture.log.segments.back().unwrap().clone();
    let (new, old) =
        (fs::read(fixture.path(newest.number)).unwrap(), fs::read(fixture.path(newest.number - 1)).unwrap());
    for (_, _, end) in segment::frames(&fixture.disk.seal(), &old) {
        fs::write(fixture.path(newest.number), [&new[..newest.bytes as usize], &old[end..]].concat()).unwrap();
        assert_eq!(fixture.replay(at(1, 2490)).unwrap(), Some(entries(1, 2491..=2499)));
    }

    fs::write(fixture.path(newest.number), new).unwrap();
    fixture.restart(at(1, 2490));
    assert_eq!(fixture.log.summary.hard.standing, Standing::Confirmed);
    assert!(!fixture.disk.list().unwrap().iter().any(|(name, _)| is_cut(name)), "old frames are no torn write");
}

#[test]
fn zeros_are_asked_for_once_small_writes_are_well_into_a_segment_and_not_for_large_ones() {
    let limits = Limits { segment_bytes: 1 << 20, budget_bytes: u64::MAX };
    for (entry_bytes, expected) in [(20_000, vec![7, 60]), (100_000, vec![])] {
        let mut fixture = Fixture::new(limits, &[]);
        let entry = |index| Entry { position: at(1, index), data: vec![7; entry_bytes].into() };
        let mut asked_at = Vec::new();
        for index in 1..=70 {
            fixture.write(None, vec![entry(index)]);
            if fixture.log.asks_for_zeros() {
                asked_at.push(index);
                fixture.log.take_zeros(Some(Segment::of_zeros(&fixture.disk, limits, || ()).unwrap()));
            }
        }
        assert_eq!(asked_at, expected);
        fixture.restart(NO_SNAPSHOT);
        assert_eq!(fixture.replay(NO_SNAPSHOT).unwrap(), Some((1..=70).map(entry).collect()));
        assert!(!fixture.path(0).exists());
    }
}

#[test]
fn a_persist_record_that_is_torn_within_its_sector_does_not_make_the_disk_stale() {
    let standing = |is_torn: bool, is_reused: bool| {
        let fixture = Fixture::new(ONE_SEGMENT, &[(1, 1..=3)]);
        fixture.edit(1, |bytes| {
            let next = Persisted::new(bytes.len() as u64, 100, Beyond::Unacknowledged).encode(1);
            let written = if is_torn { frame::HEADER_BYTES } else { 0 };
            bytes[..written].copy_from_slice(&next[..written]);
            bytes.extend_from_within(if is_reused { segment::preamble_length(bytes) } else { bytes.len() }..);
        });
        Replay::run(&fixture.disk, NO_SNAPSHOT, None).unwrap().unwrap().hard().standing
    };
    assert_eq!([standing(true, false), standing(false, true)], [Standing::Confirmed; 2], "the controls");
    assert_eq!(standing(true, true), Standing::Confirmed, "a torn persist record must not cost a whole log");
}

#[test]
fn a_witness_whose_mark_has_been_trimmed_says_nothing_against_the_disk() {
    struct Left(Mark);
    impl crate::Witness for Left {
        fn recall(&self) -> Option<Mark> {
            Some(self.0)
        }
        fn record(&mut self, _: Mark) -> std::io::Result<()> {
            Ok(())
        }
    }
    let standing_by = |mark| {
        let fixture = Fixture::new(TINY, &[]);
        let mut log = fixture.log;
        for _ in 0..5 {
            log.append(&Write { hard: HARD, restart_after: None, entries: Vec::new() });
            log.sync().unwrap();
        }
        let mut replay = Replay::run(&fixture.disk, NO_SNAPSHOT, None).unwrap().unwrap();
        replay.trim(&fixture.disk, TINY).unwrap();
        crate::recover(fixture.disk, Left(mark), TINY, None, &Default::default()).unwrap().contents.hard.standing
    };
    let marks = [1, 100].map(|frames| Mark { frames, checksum: 0 });
    assert_eq!(marks.map(standing_by), [Standing::Unvouched, Standing::Stale]);
}
