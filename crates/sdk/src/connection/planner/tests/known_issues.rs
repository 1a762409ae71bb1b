//! What the README's known issues say of the search.

use std::collections::VecDeque;

use super::*;

/// Callers that dial at once, and share one processor. A dial takes four turns on it. Returns how many get a stream.
fn served_in_fifteen_seconds(callers: usize, keepalive_timeout: Duration) -> usize {
    const TURN: Duration = Duration::from_micros(400);
    let given = || ["a", "b", "c", "d", "e"].map(String::from).to_vec();
    let mut planners =
        Vec::from_iter((0..callers as u64).map(|seed| Planner::new(given(), true, keepalive_timeout, seed)));
    let (mut now, mut turns) = (Duration::ZERO, VecDeque::new());
    let mut cancelled = std::collections::BTreeSet::new();
    while now < ms(15_000) {
        for (caller, planner) in planners.iter_mut().enumerate() {
            planner.advance(now, if planner.stream.is_some() { Need::Nothing } else { Need::Answers }, false);
            while let Some(action) = planner.poll() {
                match action {
                    Action::Connect(id, _) => turns.push_back((caller, id, 4)),
                    Action::CancelAttempt(id) => _ = cancelled.insert((caller, id)),
                    other => panic!("{other:?}"),
                }
            }
        }
        for _ in 0..25 {
            now += TURN;
            match std::iter::from_fn(|| turns.pop_front()).find(|&(caller, id, _)| !cancelled.contains(&(caller, id))) {
                Some((caller, id, 1)) => _ = planners[caller].take_greeting(id, &welcome("any", &[])),
                Some((caller, id, left)) => turns.push_back((caller, id, left - 1)),
                None => {}
            }
        }
    }
    planners.iter().filter(|planner| planner.stream.is_some()).count()
}

/// P3. Slow attempts pass for dark ones, and more are made.
#[test]
#[should_panic(expected = "overlapping attempts must not starve each other")]
fn known_issue_a_crowd_that_is_short_of_processor_time_finds_no_gateway() {
    assert_eq!(served_in_fifteen_seconds(100, ms(250)), 100, "a small crowd is the control");
    assert_eq!(served_in_fifteen_seconds(1000, ms(2000)), 1000, "so is one whose attempts do not overlap");
    assert_eq!(served_in_fifteen_seconds(1000, ms(250)), 1000, "overlapping attempts must not starve each other");
}

/// Whether a frame that takes 6 s on each new stream arrives within a minute, if greetings take so long beside it.
fn large_frame_arrives(greeting_takes: Duration) -> bool {
    let (mut rig, _) = Rig::connected(&["a"], Need::Deliveries, 0);
    let (mut began, mut greetings) = (rig.now, VecDeque::new());
    while rig.now < began + ms(6000) && rig.now < ms(60_000) {
        while let Some(action) = rig.poll() {
            greetings.extend(matches!(action, Action::Connect(..)).then_some((rig.now + greeting_takes, rig.latest)));
        }
        if let Some((_, id)) = greetings.pop_front_if(|(at, _)| *at <= rig.now)
            && rig.planner.take_greeting(id, &welcome("a", &[]))
        {
            began = rig.now;
        }
        rig.pass(ms(5));
    }
    rig.now < ms(60_000)
}

/// H13. The frame fills the link's queue, which then drops the packets of the probes.
#[test]
#[should_panic(expected = "a frame that is arriving must not be begun again")]
fn known_issue_a_large_frame_is_begun_again_whenever_greetings_are_late() {
    assert!(large_frame_arrives(ms(500)), "prompt greetings are the control");
    assert!(large_frame_arrives(ms(1800)), "a frame that is arriving must not be begun again");
}
