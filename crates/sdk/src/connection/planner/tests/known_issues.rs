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
