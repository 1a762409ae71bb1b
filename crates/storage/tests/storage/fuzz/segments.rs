//! Recovery from a log with one garbled segment.

use gavel_core::consensus::{HardState, RecoveredLog, Standing};
use gavel_storage::{Error, FORMAT, Result, Start, frame, log::Limits, recover};
use proptest::{collection::vec, prelude::*, sample::Index};

use super::{
    memory::{MemoryDisk, MemoryWitness},
    mutate, mutations, seal, within_memory,
};
use crate::samples;

const LAST: u64 = 12;

struct History {
    disk: MemoryDisk,
    witness: MemoryWitness,
    limits: Limits,
}

impl History {
    /// A confirmed replica that has acknowledged every entry up to [`LAST`].
    fn new(segment_bytes: u64) -> Self {
        let (disk, witness) = (MemoryDisk::default(), MemoryWitness::default());
        let limits = Limits { segment_bytes, budget_bytes: u64::MAX };
        let mut log = recover(disk.clone(), witness.clone(), limits, None, &Start::default()).unwrap().log;
        for index in (1..LAST).step_by(2) {
            log.append(&samples::write(index..=index + 1));
            log.sync().unwrap();
        }
        Self { disk, witness, limits }
    }

    fn edit(&self, segment: Index, edit: impl FnOnce(&mut Vec<u8>)) {
        let mut files = self.disk.0.borrow_mut();
        let chosen = segment.index(files.len());
        let bytes = files.values_mut().nth(chosen).unwrap();
        *bytes = frame::without_padding(bytes).to_vec();
        edit(bytes);
    }

    /// Puts zeros after whatever a segment now holds, as a torn write leaves them.
    fn pad(&self, segment: Index) {
        let mut files = self.disk.0.borrow_mut();
        let chosen = segment.index(files.len());
        files.values_mut().nth(chosen).unwrap().extend([0; 512]);
    }

    /// Recovers from a snapshot at this index, or from none at 0.
    fn recover(&self, snapshot: u64) -> Result<RecoveredLog> {
        let snapshot = (snapshot > 0).then(|| samples::snapshot(snapshot));
        let (disk, witness) = (self.disk.clone(), self.witness.clone());
        Ok(within_memory(|| recover(disk, witness, self.limits, snapshot.as_ref(), &Start::default()))?.contents)
    }

    /// Whatever is lost, nothing is invented, and a disk that has lost anything is not confirmed.
    fn assert_honest(&self, snapshot: u64) {
        let acknowledged = samples::entries(snapshot + 1..=LAST);
        match self.recover(snapshot) {
            Ok(log) => {
                assert!(acknowledged.starts_with(&log.entries));
                assert!(log.hard.standing != Standing::Confirmed || log.entries == acknowledged);
                let again = self.recover(snapshot).unwrap();
                let hard = HardState { least_claim: log.hard.least_claim + 1, ..log.hard };
                assert_eq!((again.hard, again.entries), (hard, log.entries));
            }
            Err(error) => assert!(matches!(error, Error::Damaged(_)), "{error}"),
        }
    }
}

fn frame_bodies(mut segment: &[u8]) -> Vec<Vec<u8>> {
    let next = || {
        let whole = segment.split_off(..frame::length(segment.first_chunk()?)?)?;
        Some(whole[frame::HEADER_BYTES..].to_vec())
    };
    std::iter::from_fn(next).collect()
}

/// A log's first segment: the persist record, the preamble, and then writes whose checksums are chained from zero.
fn first_segment(bodies: &[Vec<u8>]) -> Vec<u8> {
    let mut segment = Vec::new();
    seal(&mut segment, 1, &bodies[0]);
    seal(&mut segment, FORMAT, &bodies[1]);
    bodies[2..].iter().fold(0, |seed, body| seal(&mut segment, seed, body));
    segment
}

proptest! {
    #[test]
    fn a_mutated_segment(segment: Index, mutations in mutations(), size in 1..1000u64, snapshot in 0..=LAST) {
        for is_padded in [false, true] {
            let history = History::new(size);
            history.edit(segment, |bytes| mutate(bytes, &mutations));
            if is_padded {
                history.pad(segment);
            }
            history.assert_honest(snapshot);
        }
    }

    #[test]
    fn a_segment_of_noise(segment: Index, noise in vec(any::<u8>(), 0..512), size in 1..1000u64, snapshot in 0..=LAST) {
        let history = History::new(size);
        history.edit(segment, |bytes| *bytes = noise);
        history.assert_honest(snapshot);
    }

    #[test]
    fn a_mutated_segment_with_good_checksums(place: Index, mutations in mutations(), snapshot in 0..=LAST) {
        let history = History::new(u64::MAX);
        history.edit(place, |bytes| {
            let mut bodies = frame_bodies(bytes);
            assert_eq!(first_segment(&bodies), *bytes);
            mutate(place.get_mut(&mut bodies), &mutations);
            *bytes = first_segment(&bodies);
        });
        match history.recover(snapshot) {
            Err(Error::Unusable(why)) => prop_assert!(why.contains("cannot decode"), "{why}"),
            outcome => prop_assert!(matches!(outcome, Ok(_) | Err(Error::Damaged(_)))),
        }
    }
}
