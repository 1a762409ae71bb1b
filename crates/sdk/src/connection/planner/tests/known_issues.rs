//! What the README's known issues say of the search.

use super::*;

/// The longest that a caller takes to try every other address, after its gateway has said this.
fn longest_search(addresses: usize, notice: &Replies) -> Duration {
    let names = Vec::from_iter((0..addresses).map(|number| number.to_string()));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    let search = |seed| {
        let (mut rig, own) = Rig::connected(&names, Need::Answers, seed);
        rig.planner.hear(&welcome(&own, &names));
        rig.planner.hear(notice);
        (1..addresses).map(|_| rig.next_attempt().0).sum()
    };
    (0..100).map(search).max().unwrap()
}

/// P3. The rest of its crowd find nothing, so there is no news.
#[test]
#[should_panic(expected = "a caller must find the gateway in 5 s")]
fn known_issue_a_caller_that_alone_can_reach_a_gateway_waits_for_its_turns() {
    assert!(longest_search(5, &shared_search(0)) <= ms(3000), "a caller that looks alone is the control");
    assert!(longest_search(5, &shared_search(2500)) <= ms(5000), "a caller must find the gateway in 5 s");
}

/// P3. Each dark address takes a head start.
#[test]
#[should_panic(expected = "a caller must find the gateway in 5 s")]
fn known_issue_dozens_of_dark_addresses_take_over_five_seconds() {
    assert!(longest_search(10, &unavailable(100)) <= ms(3000), "ten are the control");
    assert!(longest_search(24, &unavailable(100)) <= ms(5000), "a caller must find the gateway in 5 s");
}

/// P3. Its first round is prompt, but the gateway may not yet serve.
#[test]
#[should_panic(expected = "a worker must find the gateway within its lease")]
fn known_issue_a_worker_that_alone_can_reach_a_gateway_waits_for_its_turns() {
    let second_round = |spacing| {
        let search = |seed| {
            let (mut rig, own) = Rig::connected(&["a", "b", "c"], Need::Deliveries, seed);
            rig.planner.hear(&welcome(&own, &["a", "b", "c"]));
            rig.planner.hear(&shared_search(spacing));
            (0..4).map(|_| rig.next_attempt().0).skip(2).sum::<Duration>()
        };
        (0..100).map(search).max().unwrap()
    };
    assert!(second_round(0) <= ms(1500), "a worker that looks alone is the control");
    assert!(second_round(2500) <= ms(4000), "a worker must find the gateway within its lease");
}
