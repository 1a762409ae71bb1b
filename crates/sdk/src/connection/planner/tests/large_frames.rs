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
