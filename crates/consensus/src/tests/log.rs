//! The log's cache, as the Raft library sees it.

use raft::{GetEntriesContext, Storage, StorageError};

use super::*;

/// Entries from index 1, with the given epochs and two bytes of data each.
fn entries(epochs: &[u64]) -> Vec<Entry> {
    let numbered = epochs.iter().zip(1..);
    numbered.map(|(&epoch, index)| Entry { position: position(epoch, index), data: "ab".into() }).collect()
}

fn log(epochs: &[u64]) -> Log {
    let mut log = Log::new(RaftState::default(), Index(0), Index(0), &[]);
    for entry in entries(epochs) {
        log.append(entry, &mut Vec::new());
    }
    log
}

fn read(log: &Log, low: u64, high: u64) -> raft::Result<Vec<u64>> {
    let found = log.entries(low, high, None, GetEntriesContext::empty(true))?;
    Ok(found.iter().map(|entry| entry.index).collect())
}

#[test]
fn only_entries_that_were_handed_over_are_evicted_and_only_down_to_the_budget() {
    let mut log = log(&[1; 6]);
    let size = entries(&[1])[0].bytes();
    assert_eq!(size, 130);
    log.append(Entry { position: position(2, 6), data: "cd".into() }, &mut Vec::new());
    log.evict(Index(1), 0);
    assert_eq!(log.first_in_memory(), Index(2));
    log.evict(Index(6), 3 * size);
    assert_eq!(log.first_in_memory(), Index(4));
    log.trim(Index(4));
    log.evict(Index(6), 3 * size);
    assert_eq!(log.first_in_memory(), Index(5), "what is trimmed is of no use in memory");
}

#[test]
fn a_trimmed_log_knows_the_epoch_of_its_base_and_nothing_before() {
    let mut log = log(&[1, 1, 2, 2, 3]);
    log.trim(Index(4));
    log.trim(Index(2));
    assert_eq!(log.term(3), Err(StorageError::Compacted.into()));
    assert_eq!([log.term(4), log.term(5)], [Ok(2), Ok(3)]);
    assert_eq!(log.term(6), Err(StorageError::Unavailable.into()));
    assert_eq!(read(&log, 4, 6), Err(StorageError::Compacted.into()));
    assert_eq!([log.first_index(), log.last_index()], [Ok(5), Ok(5)]);
}

#[test]
fn trimming_keeps_the_epoch_of_every_later_entry() {
    let mut log = log(&[1, 2, 3, 4, 5, 6]);
    log.trim(Index(2));
    assert!((2..=6).all(|index| log.term(index) == Ok(index)));
}

#[test]
fn the_log_starts_no_earlier_than_the_oldest_epoch_that_the_snapshot_remembers() {
    let base = |epochs: &[Position]| Log::new(RaftState::default(), Index(0), Index(9), epochs).base();
    assert_eq!(base(&[position(1, 1), position(2, 5)]), Index(0));
    assert_eq!(base(&[position(2, 5)]), Index(5));
}

#[test]
fn an_evicted_entry_is_read_back_with_the_rest_of_its_epoch_and_kept_while_it_is_needed() {
    let epochs = [1, 1, 1, 2, 2, 2];
    let mut log = log(&epochs);
    log.evict(Index(6), 0);
    for (low, wanted) in [(2, (position(1, 2), Index(3))), (4, (position(2, 4), Index(5)))] {
        assert_eq!(read(&log, low, 7), Err(StorageError::LogTemporarilyUnavailable.into()));
        assert_eq!(log.take_wanted(Index(5)), Some(wanted));
    }

    log.keep_read_back(entries(&epochs)[1..3].to_vec());
    log.keep_read_back(entries(&epochs)[3..5].to_vec());
    assert_eq!([read(&log, 2, 3), read(&log, 3, 7)], [Ok(vec![2]), Ok(vec![3])]);
    log.retain_read_back(&[Index(3), Index(4)]);
    assert!(read(&log, 2, 7).is_ok() && read(&log, 4, 7).is_ok());
    log.retain_read_back(&[Index(1), Index(4)]);
    assert!(read(&log, 4, 7).is_ok() && read(&log, 2, 7).is_err());

    log.trim(Index(2));
    assert_eq!(log.take_wanted(Index(6)), None, "it has been trimmed meanwhile");
}

#[test]
fn no_more_runs_are_kept_than_followers_need() {
    let mut log = log(&[1; 4]);
    log.evict(Index(4), 0);
    log.keep_read_back(entries(&[1; 2]));
    log.keep_read_back(entries(&[1; 4]));
    log.retain_read_back(&[Index(1)]);
    assert_eq!(read(&log, 1, 5), Ok(vec![1, 2, 3, 4]));
}

#[test]
fn a_snapshot_cuts_only_the_entries_that_its_history_contradicts() {
    let mut log = log(&[1, 1, 1]);
    let mut cut = Vec::new();
    log.restart(Index(5), &[position(1, 1), position(2, 3)], &mut cut);
    assert_eq!(cut, entries(&[1, 1, 1])[2..]);
}

#[test]
fn the_next_run_is_read_while_one_is_being_sent_and_only_once() {
    let (mut log, all) = (log(&[1; 6]), entries(&[1; 6]));
    log.evict(Index(4), 0);
    log.keep_read_back(all[..2].to_vec());
    assert_eq!(read(&log, 1, 2), Ok(vec![1]));
    assert_eq!(log.take_wanted(Index(6)), Some((position(1, 3), Index(6))));

    assert_eq!(read(&log, 2, 3), Ok(vec![2]));
    log.keep_read_back(all[2..4].to_vec());
    assert_eq!(log.take_wanted(Index(6)), None);
    assert_eq!(read(&log, 3, 5), Ok(vec![3, 4]));
    assert_eq!(log.take_wanted(Index(6)), None, "the rest is in memory");
}
