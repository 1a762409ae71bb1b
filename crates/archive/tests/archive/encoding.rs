//! Bytes on disk, and their versions.

use std::sync::Arc;

use fastrand::Rng;
use gavel_archive::{
    Entry, Error, Layout, Mark, Raw, Settings,
    pack::{Delta, Texts},
};
use xxhash_rust::xxh3::xxh3_64;

use crate::{disk::MemoryDisk, replica::*};

/// If this fails, replicas of two releases would write different pages, or misread a file. Add a version instead.
#[test]
fn the_bytes_of_format_1_never_change() {
    let entry = |n: u64| {
        let text = format!("shard-{:03}{}", n * 37 % 200, "!".repeat(n as usize % 90 / 88 * 300)).into_bytes();
        Command::Append(Entry { key: key(n, Some(n)), expires: Some(n), record: (n * n, text) })
    };
    let log = Arc::new(Log { layout: TINY, commands: (0..203).map(entry).collect() });
    let replica = Replica::finished(&log, SMALL);
    let digest = |suffix| xxh3_64(&replica.disk.files(suffix).into_values().collect::<Vec<_>>().concat());
    assert_eq!(
        [digest(".pages"), digest(".index"), xxh3_64(&replica.snapshot.0)],
        [2407826546541752666, 16624463677889599846, 568776544774109774]
    );
}

#[test]
fn an_unknown_version_of_the_records_is_an_error() {
    let mut replica = Replica::new(&Log::random(&mut Rng::with_seed(1), TINY, 0, false), SMALL);
    assert!(matches!(replica.writer.set_version(2), Err(Error::UnknownVersion { version: 2, .. })));
    replica.writer.set_version(1).unwrap();
    replica.writer.append(&[Entry { key: key(1, None), expires: None, record: (1, Vec::new()) }]).unwrap();
    let opened = gavel_archive::open::<Raw>(Arc::new(replica.disk.after_kill()), SMALL, &replica.mark());
    assert!(matches!(opened, Err(Error::UnknownVersion { version: 1, .. })));

    replica.writer.set_version(0).unwrap();
    let (archive, _, mut maintainer) =
        gavel_archive::open::<Raw>(Arc::new(replica.disk.after_kill()), SMALL, &replica.mark()).unwrap();
    maintainer.warm_up().unwrap();
    assert!(matches!(archive.get(key(1, None)), Err(Error::UnknownVersion { version: 1, .. })));
}

#[test]
fn impossible_sizes_are_refused() {
    for layout in
        [Layout { page_bytes: 200, ..TINY }, Layout { page_bytes: 64, ..TINY }, Layout { segment_pages: 0, ..TINY }]
    {
        assert!(matches!(Mark::empty(layout, 0), Err(Error::Invalid(_))));
    }
    for settings in [
        Settings { table_keys: 0, ..SMALL },
        Settings { step_pages: 0, ..SMALL },
        Settings { run_pages: 1 << 24, ..SMALL },
    ] {
        let opened =
            gavel_archive::open::<Raw>(Arc::new(MemoryDisk::default()), settings, &Mark::empty(TINY, 0).unwrap());
        assert!(matches!(opened, Err(Error::Invalid(_))));
    }
}

#[test]
fn any_text_and_any_number_come_back() {
    let pieces = ["", "0", "00", "7", "999999999999999999", "1000000000000000000", "shard-", "}", "-", "é"];
    for mut dice in seeds(300) {
        let mut row = || {
            let text: String = (0..dice.u8(..4)).map(|_| dice.choice(pieces).unwrap()).collect();
            (text.into_bytes(), [0, 1, u64::MAX, 1 << 63, dice.u64(..)][dice.usize(..5)])
        };
        let rows: Vec<_> = (0..100).map(|_| row()).collect();
        let (mut texts, mut delta, mut bytes) = (Texts::default(), Delta::default(), Vec::new());
        for (text, number) in &rows {
            texts.put(text, &mut bytes);
            delta.put(*number, &mut bytes);
        }

        let (mut texts, mut delta, mut rest) = (Texts::default(), Delta::default(), &bytes[..]);
        for row in &rows {
            let mut text = Vec::new();
            texts.take(&mut rest, |piece| text.extend(piece)).unwrap();
            assert_eq!(&(text, delta.take(&mut rest).unwrap()), row);
        }
        assert!(rest.is_empty());
    }
}
