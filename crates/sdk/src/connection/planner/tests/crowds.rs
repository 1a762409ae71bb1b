//! What a search costs when many are made at once.

use std::collections::{BTreeSet, VecDeque};

use super::*;

const ADDRESSES: [&str; 5] = ["a", "b", "c", "d", "e"];

/// Callers that dial at once, and share one processor. A dial takes four turns on it, unless its address is dark.
/// Returns when the last had a stream, and how many dials they made.
fn start_crowd(callers: usize, dials: impl Fn() -> Dials, is_dark: impl Fn(&str, Duration) -> bool) -> (u128, usize) {
    const TURN: Duration = Duration::from_micros(400);
    let planner = |seed| Planner::new(ADDRESSES.map(String::from).to_vec(), true, ms(250), seed).sharing(dials());
    let mut planners = Vec::from_iter((0..callers as u64).map(planner));
    let (mut now, mut turns, mut cancelled, mut dialled) = (Duration::ZERO, VecDeque::new(), BTreeSet::new(), 0);
    while planners.iter().any(|planner| planner.stream.is_none()) {
        assert!(now < ms(15_000), "overlapping attempts must not starve each other");
        for (caller, planner) in planners.iter_mut().enumerate() {
            planner.advance(now, if planner.stream.is_some() { Need::Nothing } else { Need::Answers }, false);
            while let Some(action) = planner.poll() {
                match action {
                    Action::Connect(id, address) => {
                        dialled += 1;
                        turns.extend((!is_dark(&address, now)).then_some((caller, id, 4)));
                    }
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
    (now.as_millis(), dialled)
}

fn one_process() -> impl Fn() -> Dials {
    let dials = Dials::default();
    move || dials.clone()
}

/// One dial each takes 1.6 s in all.
#[test]
fn a_process_that_is_short_of_processor_time_makes_no_needless_dials() {
    let (took, dials) = start_crowd(1000, one_process(), |_, _| false);
    assert!(took <= 1800 && dials <= 1100, "{dials} dials in {took} ms");
}

#[test]
fn separate_processes_that_are_short_of_processor_time_all_find_a_gateway() {
    start_crowd(1000, Dials::default, |_, _| false);
}

#[test]
fn a_crowd_in_one_process_is_not_held_up_by_dark_addresses() {
    for ends_at in (0..6000).step_by(250) {
        let (took, _) = start_crowd(300, one_process(), |address, now| address != "c" || now < ms(ends_at));
        assert!(took <= u128::from(ends_at) + 3750, "{took} ms, after a blackout of {ends_at}");
    }
}

#[test]
fn a_shared_search_is_as_slow_as_the_gateway_asks_within_a_limit() {
    for need in [Need::Nothing, Need::Answers, Need::Deliveries] {
        for (asked, mean) in [(1000, 1000), (u32::MAX, 8000)] {
            let (mut rig, _) = Rig::connected(&ADDRESSES, need, 0);
            rig.planner.hear(&shared_search(asked));
            let began = rig.now;
            for _ in 0..1000 {
                rig.next_attempt();
                assert!(!rig.greet(&shared_search(asked)));
            }
            assert!((950 * ms(mean)..1050 * ms(mean)).contains(&(rig.now - began)), "{need:?}");
            assert!(rig.planner.shares_search());
        }
    }
}
