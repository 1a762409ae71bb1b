use fastrand::Rng;

use crate::replica::{Log, Replica, SMALL, TINY};

#[test]
fn indexing_offline_keeps_few_runs_open() {
    let log = Log::random(&mut Rng::with_seed(1), TINY, 3000, false);
    let (peer, mut copy) = (Replica::finished(&log, SMALL), Replica::new(&log, SMALL));
    let mark = peer.mark();
    copy.writer.receive(&mark, 0, &peer.archive.pages(mark.pages()).unwrap()).unwrap();
    copy.writer.adopt(&mark).unwrap();
    copy.applied = peer.applied;
    copy.save().unwrap();
    while copy.maintainer.step_offline().unwrap() {
        assert!(copy.archive.stats().runs < 20);
    }
    copy.check_equals(&peer);
}
