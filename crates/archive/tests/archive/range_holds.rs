use fastrand::Rng;

use crate::replica::{Log, Replica, SMALL, TINY};

#[test]
fn a_range_hold_keeps_only_what_is_yet_to_be_read() {
    let mut dice = Rng::with_seed(1);
    let plain = Log::random(&mut dice, TINY, 3000, true);
    // The second leaves holes.
    for log in [plain.clone(), plain.with_late_records(&mut dice)] {
        let (mut peer, tidy) = (Replica::new(&log, SMALL), Replica::finished(&log, SMALL));
        peer.apply(300).unwrap();
        let (whole, pages) = (peer.archive.hold(), peer.mark().pages());
        let before = peer.archive.pages(pages.clone()).unwrap();
        let mut hold = peer.archive.hold_range(pages.clone());
        drop(whole);
        assert!(!hold.takes_room());
        peer.finish();

        let segments = |replica: &Replica| replica.disk.files(".pages").len() as u64;
        for (page, bytes) in pages.clone().zip(before.chunks(TINY.page_bytes)) {
            assert!(hold.takes_room() && peer.archive.pages(page..page + 1).unwrap() == bytes);
            hold.release_before(page + 1);
            peer.settle().unwrap();
            assert!(segments(&peer) <= segments(&tidy) + (pages.end - page).div_ceil(TINY.segment_pages) + 1);
        }
        assert!(!hold.takes_room());
        peer.check_equals(&tidy);
    }
}
