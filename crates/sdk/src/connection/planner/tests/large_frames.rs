//! A frame that takes 6 s to cross a thin link, and fills its queue so that greetings are late.

use std::collections::VecDeque;

use super::*;

/// How often the frame is begun before it arrives. `sign_at` says whether one of progress comes so long after that.
fn beginnings(greeting_takes: Duration, sign_at: impl Fn(u128) -> bool) -> usize {
    let (mut rig, _) = Rig::connected(&["a"], Need::Deliveries, 0);
    let (mut began, mut beginnings, mut greetings) = (rig.now, 1, VecDeque::new());
    while rig.now < began + ms(6000) {
        assert!(rig.now < ms(60_000), "a frame that is arriving must not be begun again for ever");
        while let Some(action) = rig.poll() {
            greetings.extend(matches!(action, Action::Connect(..)).then_some((rig.now + greeting_takes, rig.latest)));
        }
        if let Some((_, id)) = greetings.pop_front_if(|(at, _)| *at <= rig.now)
            && rig.planner.take_greeting(id, &welcome("a", &[]))
        {
            (began, beginnings) = (rig.now, beginnings + 1);
        }
        rig.pass(ms(5));
        // A download has none until the SDK has asked for pieces.
        if beginnings > 1 && sign_at((rig.now - began).as_millis()) {
            assert!(rig.planner.has_met_silence());
            rig.planner.hear(&Replies { is_mid_frame: true, ..Replies::default() });
        }
    }
    beginnings
}

#[test]
fn prompt_greetings_are_enough() {
    beginnings(ms(500), |_| false);
}

#[test]
fn so_are_signs_of_progress_however_late_the_greetings() {
    assert_eq!(beginnings(ms(1800), |at| at % 50 == 0), 2);
}

#[test]
fn a_frame_that_stalls_is_borne_with_at_once_if_that_is_brief_and_otherwise_soon() {
    for (stall, expected) in [(700, 2), (1400, 4)] {
        assert_eq!(beginnings(ms(10), |at| at % 50 == 0 && !(3000..3000 + stall).contains(&at)), expected);
    }
}

/// Gateway "a" greets every stream, and then answers nothing, as when a path loses its large packets. Only from `opens_at`
/// can "b" be reached. Returns how long the caller then takes to get there.
fn held_by_a_gateway_that_only_greets(opens_at: Duration) -> Duration {
    let mut rig = Rig { has_calls_in_flight: true, ..Rig::new(&["a", "b"], Need::Answers, 0) };
    loop {
        let Action::Connect(_, address) = rig.next().1 else { continue };
        if address == "b" && rig.now < opens_at {
            rig.fail();
        } else if rig.greet(&welcome(&address, &[])) && address == "b" {
            return rig.now - opens_at;
        }
    }
}

#[test]
fn a_gateway_that_only_greets_is_left_for_one_that_begins_to_serve() {
    assert!(held_by_a_gateway_that_only_greets(ms(100)) <= ms(2000), "another from the start is the control");
    for opens_at in (1000..50_000).step_by(250) {
        let took = held_by_a_gateway_that_only_greets(ms(opens_at));
        assert!(took <= ms(2000), "it must be served within 5 s, with time to spare, not {took:?}");
    }
}

#[test]
fn a_gateway_that_only_greets_puts_off_no_error_once_it_cannot_serve() {
    let mut rig = Rig { has_calls_in_flight: true, ..Rig::new(&["a"], Need::Answers, 0) };
    let outage = ms(15_000);
    loop {
        match rig.next().1 {
            Action::Connect(..) if rig.now < outage => _ = rig.greet(&welcome("a", &[])),
            Action::Connect(..) if rig.greet(&unavailable(100)) => break,
            Action::GiveUp if rig.now >= outage => break,
            _ => {}
        }
    }
    assert!(rig.now < outage + ms(2000), "its calls must fail within 2 s, not {:?}", rig.now - outage);
}

/// Every gateway greets at once, and is behind the same thin link.
#[test]
fn a_frame_that_stalls_for_long_does_not_go_round_the_gateways_for_ever() {
    let mut rig = Rig { has_calls_in_flight: true, ..Rig::new(&["a", "b", "c"], Need::Answers, 0) };
    let mut began = rig.now;
    while rig.now < began + ms(6000) {
        assert!(rig.now < ms(20_000), "it must get through");
        while let Some(action) = rig.poll() {
            if matches!(action, Action::Connect(_, address) if rig.greet(&welcome(&address, &[]))) {
                began = rig.now;
            }
        }
        rig.pass(ms(25));
        if !(ms(1000)..ms(5000)).contains(&(rig.now - began)) {
            rig.planner.hear(&Replies { is_mid_frame: true, ..Replies::default() });
        }
    }
}
