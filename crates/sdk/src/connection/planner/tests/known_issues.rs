//! What the README's known issues say of the search.

use std::collections::VecDeque;

use super::*;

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
