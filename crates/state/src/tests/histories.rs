//! What the state remembers of its reigns. The simulator's forks hold the rest to the logs themselves.

use gavel_types::{Continuity, EPOCH_HISTORY};

use super::*;

fn reign(log: &mut Log, draw: u64) {
    log.elect();
    log.entry(vec![Directive::Introduce("leader".into()), Directive::Draw(draw)], &[]);
}

#[test]
fn a_history_that_has_forgotten_every_reign_of_another_does_not_continue_it() {
    let mut log = Log::new();
    reign(&mut log, 0);
    let earlier = log.state.image().history();
    (1..EPOCH_HISTORY as u64).for_each(|draw| reign(&mut log, draw));
    assert_eq!(log.state.image().history().continues(&earlier), Continuity::Continues);
    reign(&mut log, 0);
    assert_eq!(log.state.image().history().continues(&earlier), Continuity::Unproved);
}

#[test]
fn an_excerpt_shows_up_a_replica_that_an_earlier_release_let_in_many_reigns_ago() {
    let [own, same, mixed] = [1, 1, 2].map(|first| {
        let mut log = Log::new();
        [first].into_iter().chain(10..100).for_each(|draw| reign(&mut log, draw));
        log.state.image().history()
    });
    assert_eq!([same, mixed].map(|it| own.has_rival_in(&it.excerpt(it.last()))), [false, true]);
}

#[test]
fn a_reigns_id_takes_in_its_draw_and_outlasts_a_snapshot() {
    let [one, other] = [1, 2].map(|draw| {
        let mut log = Log::new();
        reign(&mut log, draw);
        assert_eq!(State::restore(log.state.image()).reign_id(), log.state.reign_id());
        log.state.reign_id()
    });
    assert_ne!(one, other);
}

#[test]
fn after_a_skip_tokens_pass_those_that_another_history_has_issued() {
    let last_token = |wait, jobs| {
        let mut log = Log::new();
        log.wait(wait);
        log.direct(Directive::SkipTokens);
        log.worker("worker", &["q"], jobs as u32);
        log.enqueue_many("job", jobs, |_| job_in("q"));
        log.state.head.counters.token
    };
    let mistaken = last_token(Duration::ZERO, 100);
    assert!(last_token(Duration::ZERO, 1) < mistaken && mistaken < last_token(Duration::from_secs(1), 1));
}
