//! What the key store offers a replica that has been away, and what its look-ups see meanwhile.

use std::{collections::BTreeSet, ops::RangeInclusive};

use crossbeam_channel::TryRecvError;
use gavel_core::{Index, KeyId, Record};
use gavel_storage::{KeyStore, Watch};
use tempfile::{TempDir, tempdir};

use crate::samples;

fn open(directory: &TempDir, snapshot: u64) -> KeyStore {
    KeyStore::open(&directory.path().join("keys"), Index(snapshot)).unwrap()
}

/// The key that this entry finishes.
fn key(entry: u64) -> (KeyId, Record) {
    let (id, record) = samples::record(&format!("key-{entry}"));
    (id, Record { finished_at: Index(entry), ..record })
}

fn finish(store: &KeyStore, entries: RangeInclusive<u64>) {
    store.store(&entries.clone().map(key).collect::<Vec<_>>()).unwrap();
    store.checkpoint(Index(*entries.end())).unwrap();
}

/// The entries whose keys have been offered so far.
fn offered(watch: &Watch) -> BTreeSet<u64> {
    let entries = |buffer: &gavel_storage::Batch| -> Vec<_> {
        buffer.records().map(|entry| entry.unwrap().1.finished_at.0).collect()
    };
    watch.written.try_iter().flat_map(|buffer| entries(&buffer)).collect()
}

/// Checks that no watch which calls itself complete lacks a key. Returns the earliest entry from which one is.
fn complete_since(store: &KeyStore, last: u64) -> u64 {
    let complete = (0..=last).filter(|&since| {
        let watch = store.watch(Index(since));
        let wanted = (since + 1..=last).collect();
        assert!(!watch.is_complete || offered(&watch).is_superset(&wanted), "keys after {since} are missing");
        watch.is_complete
    });
    complete.min().expect("a replica that lacks nothing needs no scan")
}

#[test]
fn a_watch_is_complete_until_a_buffer_that_it_needs_is_dropped() {
    let directory = tempdir().unwrap();
    let store = open(&directory, 0);
    for buffer in 1..=70 {
        finish(&store, 2 * buffer - 1..=2 * buffer);
        assert_eq!(complete_since(&store, 2 * buffer), 2 * buffer.saturating_sub(64));
    }
}

#[test]
fn after_a_restart_it_is_complete_only_from_the_snapshot_on() {
    let directory = tempdir().unwrap();
    finish(&open(&directory, 0), 1..=10);
    // The keys were written, and the process died before their snapshot was.
    finish(&open(&directory, 10), 11..=20);
    let store = open(&directory, 10);
    finish(&store, 11..=25);
    assert_eq!(complete_since(&store, 25), 10);
}

#[test]
fn fetched_keys_that_come_in_any_order_and_twice_do_not_make_it_seem_complete() {
    let directory = tempdir().unwrap();
    let store = open(&directory, 0);
    for entry in (1..=70).map(|nth| nth * 37 % 70 + 1).chain(1..=3) {
        store.store(&[key(entry)]).unwrap();
        store.flush().unwrap();
    }
    store.checkpoint(Index(70)).unwrap();
    assert!(complete_since(&store, 70) > 0);
}

#[test]
fn each_watcher_gets_every_later_buffer_or_is_cut_off() {
    let directory = tempdir().unwrap();
    let store = open(&directory, 0);
    let [quick, slow] = [(); 2].map(|()| store.watch(Index(0)));
    for entry in 1..=100 {
        finish(&store, entry..=entry);
        assert_eq!(offered(&quick), [entry].into());
    }
    // The store has dropped the oldest of these, and must not have filled them again.
    assert_eq!(offered(&slow), (1..=96).collect());
    assert_eq!(slow.written.try_recv().err(), Some(TryRecvError::Disconnected));
}

#[test]
fn no_look_up_misses_a_key_while_tables_are_added_and_merged() {
    let directory = tempdir().unwrap();
    let store = open(&directory, 0);
    let (stored, through) = std::sync::mpsc::channel();
    std::thread::scope(|threads| {
        threads.spawn(|| {
            let stored = stored;
            for entries in (0..60).map(|table| table * 50 + 1..=table * 50 + 50) {
                store.store(&entries.clone().map(key).collect::<Vec<_>>()).unwrap();
                stored.send(*entries.end()).unwrap();
                store.flush().unwrap();
                store.tidy().unwrap();
            }
        });
        for (id, record) in through.iter().flat_map(|last| (1..=last).rev()).map(key) {
            assert_eq!(store.get(id).unwrap(), Some(record));
        }
    });
    assert_eq!(store.get(key(0).0).unwrap(), None);
}
