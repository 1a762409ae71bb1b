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
/// can "b" be reached. Returns how long the caller then takes to get there, and the longest that a call has no error.
fn held_by_a_gateway_that_only_greets(opens_at: Duration) -> (Duration, Duration) {
    let mut rig = Rig { has_calls_in_flight: true, ..Rig::new(&["a", "b"], Need::Answers, 0) };
    let (mut sent_at, mut longest_silence) = (rig.now, Duration::ZERO);
    loop {
        let Action::Connect(_, address) = rig.next().1 else { continue };
        if address == "b" && rig.now < opens_at {
            rig.fail();
        } else if rig.greet(&welcome(&address, &[])) {
            longest_silence = longest_silence.max(rig.now - sent_at);
            sent_at = rig.now;
            if address == "b" {
                return (rig.now - opens_at, longest_silence);
            }
        }
    }
}

/// H13. Nothing tells this from a large frame that has stalled on a thin link, and it tries no other address meanwhile.
#[test]
#[should_panic(expected = "it must be served within 5 s")]
fn known_issue_a_gateway_that_only_greets_holds_a_caller_that_once_had_no_other() {
    assert!(held_by_a_gateway_that_only_greets(ms(100)).0 <= ms(2000), "another from the start is the control");
    let (took, silence) = held_by_a_gateway_that_only_greets(ms(10_000));
    assert!(took <= ms(5000), "it must be served within 5 s, not {took:?}, and a call had no error for {silence:?}");
}
