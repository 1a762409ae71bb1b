//! Under a steady load, the store levels off at about the size of the keys that are kept.

use std::fs;

use gavel_core::JobState;

use super::{
    tests::{finished, job, listed, sweep, with_state},
    *,
};

/// Time passes by one millisecond for each key.
struct Load {
    table_bytes: u64,
    result_bytes: usize,
    keys_per_snapshot: u64,
    snapshots_per_period: u64,
    periods: u64,
    /// One key in this many finishes three periods after it was made. As many carry no time, and as many never expire.
    odd_one_in: u64,
}

impl Load {
    fn period(&self) -> u64 {
        self.keys_per_snapshot * self.snapshots_per_period
    }

    fn key(&self, now: u64) -> (KeyId, Record) {
        let timed = |made: u64| format!("{:08x}-{:04x}-7000-8000-{now:012x}", made >> 16, made & 0xffff);
        let (id, mut record) = match now % self.odd_one_in {
            1 => finished(&timed(now.saturating_sub(3 * self.period())), now),
            2 => finished(&format!("order-{now}"), now),
            _ => finished(&timed(now), now),
        };
        let state = if now % self.odd_one_in == 3 {
            record.expires = None;
            if now % (2 * self.odd_one_in) == 3 { JobState::Lost(job()) } else { JobState::Failed(job()) }
        } else if now.is_multiple_of(10) {
            JobState::Cancelled
        } else {
            JobState::Succeeded(vec![1; self.result_bytes].into())
        };
        with_state((id, record), state, now)
    }

    /// Returns the most that the store took in each period.
    fn run(&self) -> Vec<u64> {
        let directory = tempfile::tempdir().unwrap();
        let open =
            |index| KeyStore::open_with_tables_of(self.table_bytes, &directory.path().join("keys"), Index(index));
        let (mut now, mut sizes) = (0, Vec::new());
        for _ in 0..self.periods {
            let (store, mut most) = (open(now).unwrap(), 0);
            for _ in 0..self.snapshots_per_period {
                store.store(&Vec::from_iter((now..now + self.keys_per_snapshot).map(|now| self.key(now)))).unwrap();
                now += self.keys_per_snapshot;
                store.checkpoint(Index(now)).unwrap();
                sweep(&store, now.saturating_sub(self.period()));
                most = most.max(bytes_in_tables(directory.path()));
            }
            println!("{} KiB", most >> 10);
            sizes.push(most);
        }
        self.check_that_no_live_key_is_lost(&open(now).unwrap(), now);
        sizes
    }

    fn check_that_no_live_key_is_lost(&self, store: &KeyStore, end: u64) {
        let horizon = UnixMillis(end - self.period());
        store.raise_horizon(horizon);
        let (mut failed, mut lost) = (0, 0);
        for now in (0..end).filter(|now| *now >= horizon.0 || now % self.odd_one_in < 5) {
            let (id, record) = self.key(now);
            let live = Some(record).filter(|record| !record.has_expired(horizon));
            let kind = live.as_ref().and_then(|record| attention::entry_for(id, record)).map(|(key, _)| key[0]);
            failed += usize::from(kind == Some(Attention::Failed as u8));
            lost += usize::from(kind == Some(Attention::Lost as u8));
            assert!(store.get(id).unwrap() == live, "the key that finished at {now}");
        }
        assert_eq!([Attention::Failed, Attention::Lost].map(|kind| listed(store, kind, None).len()), [failed, lost]);
    }

    fn levels_off(&self) {
        let sizes = self.run();
        assert!(sizes.iter().all(|&size| size < sizes[0] * 2), "{sizes:?}");
    }
}

fn bytes_in_tables(directory: &Path) -> u64 {
    let files = [1, 2].map(|tree| fs::read_dir(directory.join(format!("keys/keyspaces/{tree}/tables"))).unwrap());
    files.into_iter().flatten().map(|file| file.unwrap().metadata().unwrap().len()).sum()
}

/// Everything is a thousandth of its real size, so a period's keys fill several levels.
const SMALL: Load = Load {
    table_bytes: 64 << 10,
    result_bytes: 20,
    keys_per_snapshot: 1000,
    snapshots_per_period: 12,
    periods: 10,
    odd_one_in: 200,
};

#[test]
fn small_records_level_off() {
    SMALL.levels_off();
}

#[test]
fn large_records_level_off() {
    Load { result_bytes: 1500, keys_per_snapshot: 60, ..SMALL }.levels_off();
}

#[test]
#[ignore = "a measurement that writes tens of gigabytes, and keeps three"]
fn over_a_gibibyte_of_small_records_levels_off() {
    Load {
        table_bytes: TABLE_BYTES,
        keys_per_snapshot: 250_000,
        snapshots_per_period: 44,
        periods: 12,
        odd_one_in: 1000,
        ..SMALL
    }
    .levels_off();
}
