//! Copies of an archive in which keys have expired behind others that finished under a fast clock.

use super::*;

const MINUTE: u64 = 60_000;
const COUNT: u64 = 1500;

fn minute(nth: u64) -> UnixMillis {
    UnixMillis(NOW + nth * MINUTE)
}

/// They expire a minute apart, but a few far later. Some are longer than a segment.
fn with_late_ones(dice: &mut fastrand::Rng) -> Vec<(KeyId, Record)> {
    Vec::from_iter((0..COUNT).map(|nth| {
        let bytes = if dice.u8(..30) == 0 { dice.usize(..3000) } else { 3 };
        let (id, record) = finished(2 * nth, job(JobState::Succeeded(vec![0xff; bytes].into())));
        let expires = Some(minute(nth + if dice.u8(..150) == 0 { dice.u64(300..1500) } else { 0 }));
        (id, Record { expires, times: record.times().pack(expires), ..record })
    }))
}

fn expire(store: &KeyStore, horizon: UnixMillis) -> Pinned {
    store.current().of(Part::Expiring).writer().expire(horizon.0).unwrap();
    store.pin_current().unwrap()
}

/// Deletes what the marks do not need.
fn release(store: &KeyStore, keys: Pinned) {
    Part::ALL.into_iter().for_each(|part| keys.set.of(part).archive.saved(keys.marks.of(part)));
    drop(keys);
    while store.tidy().unwrap() {}
}

fn adopt(store: &KeyStore, marks: &Marks) {
    let keys = store.expect(marks.clone()).unwrap();
    Part::ALL.into_iter().for_each(|part| keys.set.of(part).writer().adopt(marks.of(part)).unwrap());
    *store.0.current.write().unwrap() = keys.set.clone();
    release(store, keys);
}

#[test]
fn no_key_is_missing_after_catching_up_or_restoring_a_chain() {
    let mut with_holes = 0;
    for mut dice in (0..6).map(fastrand::Rng::with_seed) {
        let ([(_one, store), (_other, follower)], records) = ([TINY; 2].map(store_with), with_late_ones(&mut dice));
        let (mut chain, mut base, mut end) = (Vec::new(), None, 0);
        while end < records.len() {
            let new = end..records.len().min(end + dice.usize(1..400));
            end = new.end;
            store.append(records[new].to_vec(), Some(FORMAT)).unwrap();
            let horizon = minute(end.saturating_sub(100) as u64);
            release(&store, expire(&store, horizon));
            let keys = store.pin_current().unwrap();
            with_holes += usize::from(keys.spans(Part::Expiring, 0).count() > 1);

            let incoming = follower.expect(keys.marks.clone()).unwrap();
            incoming.missing().iter().for_each(|span| incoming.receive(span, &store.pages(span).unwrap()).unwrap());
            drop(incoming);
            adopt(&follower, &keys.marks);

            let source = if dice.bool() { &store } else { &follower };
            chain.push(back_up(source, base.replace(keys.marks.as_base())));
            let (_directory, restored) = store_with(TINY);
            for file in &chain {
                let into = backup::Destination { store: &restored, newest: Some(&keys.marks) };
                backup::read(&file[..], Some(into)).unwrap();
            }
            adopt(&restored, &keys.marks);

            for copy in [&store, &follower, &restored] {
                assert!(records[..end].iter().all(|it| it.1.has_expired(horizon) || holds(copy, it)));
                assert_eq!(copy.pin_current().unwrap().count(|_| true).unwrap(), keys.marks.keys());
                while !copy.scrub(Part::Expiring).unwrap() {}
                assert!(copy.damage().unwrap().is_empty());
            }
        }
    }
    assert!(with_holes > 20, "{with_holes}");
}

/// As one that is behind would, or a cluster that was restored from an earlier backup.
#[test]
fn a_replica_that_still_has_keys_cannot_continue_a_backup_from_after_their_expiry() {
    let (_directory, store) = store_with(TINY);
    store.append(with_late_ones(&mut fastrand::Rng::with_seed(0)), Some(FORMAT)).unwrap();
    let all = [0, 300, 600, 900, 9000].map(|nth| expire(&store, minute(nth)));
    for (behind, ahead) in all.iter().zip(&all[1..]) {
        assert_eq!(ahead.spans_after(Some(behind.marks.as_base())).unwrap(), Some(Vec::new()));
        assert_eq!(behind.spans_after(Some(ahead.marks.as_base())).unwrap(), None);
    }
}
