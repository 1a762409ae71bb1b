mod crowds;
mod large_frames;
mod worst_cases;

use gavel_proto::{GoAway, Reply, Unavailable, Welcome};

use super::*;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn frame(body: Body) -> Replies {
    Replies { items: vec![Reply { id: 0, body: Some(body) }], ..Replies::default() }
}

fn welcome(gateway: &str, listed: &[&str]) -> Replies {
    let addresses = listed.iter().map(|&address| address.into()).collect();
    frame(Body::Welcome(Welcome {
        cluster: "c".into(),
        gateway: gateway.into(),
        addresses,
        lineage: 1,
        ..Default::default()
    }))
}

fn unavailable(retry_after_ms: u32) -> Replies {
    let problem = Problem { retry_after_ms, ..Problem::new(Code::NoQuorum, "no quorum") };
    frame(Body::Unavailable(Unavailable { problem: Some(problem), ..Unavailable::default() }))
}

fn shared_search(search_spacing_ms: u32) -> Replies {
    let problem = Some(Problem { retry_after_ms: u32::MAX, ..broken() });
    frame(Body::Unavailable(Unavailable { problem, search_spacing_ms, ..Unavailable::default() }))
}

fn provisional() -> Replies {
    frame(Body::Unavailable(Unavailable { problem: Some(broken()), is_provisional: true, ..Unavailable::default() }))
}

fn congested(frame_spacing_ms: u32) -> Replies {
    Replies { frame_spacing_ms, ..Replies::default() }
}

fn broken() -> Problem {
    Problem::new(Code::NoQuorum, "broken")
}

/// A planner on a clock that jumps to each of its timers.
struct Rig {
    planner: Planner,
    now: Duration,
    need: Need,
    has_calls_in_flight: bool,
    latest: AttemptId,
}

impl Rig {
    fn new(given: &[&str], need: Need, seed: u64) -> Self {
        let given = given.iter().map(|&address| address.into()).collect();
        let planner = Planner::new(given, true, ms(250), seed);
        Self { planner, now: Duration::ZERO, need, has_calls_in_flight: false, latest: AttemptId::default() }
    }

    /// It has been welcomed long ago, and has heard a frame just now.
    fn connected(given: &[&str], need: Need, seed: u64) -> (Self, String) {
        let mut rig = Self::new(given, need, seed);
        let (_, address) = rig.next_attempt();
        assert!(rig.greet(&welcome(&address, &[])));
        rig.pass(ms(10_000));
        (rig, address)
    }

    fn pass(&mut self, time: Duration) {
        self.now += time;
        self.planner.advance(self.now, self.need, self.has_calls_in_flight);
    }

    fn poll(&mut self) -> Option<Action> {
        self.pass(Duration::ZERO);
        let action = self.planner.poll();
        if let Some(Action::Connect(id, _)) = action {
            self.latest = id;
        }
        action
    }

    /// The next action, and how long it took to come.
    fn next(&mut self) -> (Duration, Action) {
        let began = self.now;
        loop {
            if let Some(action) = self.poll() {
                return (self.now - began, action);
            }
            let wake_at = self.planner.wake_at().expect("it has something to do");
            assert!(wake_at > self.now, "it would spin");
            assert!(wake_at < began + ms(60_000), "it does nothing");
            self.now = wake_at;
        }
    }

    /// The next attempt, while the current stream answers every ping.
    fn next_attempt(&mut self) -> (Duration, String) {
        let began = self.now;
        loop {
            match self.next().1 {
                Action::Connect(_, address) => return (self.now - began, address),
                Action::Ping => self.planner.hear(&Replies::default()),
                Action::CancelAttempt(_) => {}
                other => panic!("{other:?}"),
            }
            assert!(self.now < began + ms(60_000), "it makes no attempt");
        }
    }

    fn greet(&mut self, greeting: &Replies) -> bool {
        let moves = self.planner.take_greeting(self.latest, greeting);
        if moves {
            self.planner.hear(greeting);
        }
        moves
    }

    fn fail(&mut self) {
        self.planner.fail_attempt(self.latest, broken());
    }

    fn ping_intervals(&mut self, count: usize) -> Vec<u128> {
        let interval = |_| {
            let (after, action) = self.next();
            assert_eq!(action, Action::Ping);
            self.planner.hear(&Replies::default());
            after.as_millis()
        };
        (0..count).map(interval).collect()
    }

    fn is_idle(&mut self) -> bool {
        self.poll().is_none() && self.planner.wake_at().is_none()
    }
}

#[test]
fn pings_follow_the_need() {
    // With nowhere else to look, it makes no attempts in the outage.
    let mut rig = Rig { planner: Planner::new(vec!["a".into()], false, ms(250), 0), ..Rig::new(&[], Need::Nothing, 0) };
    rig.next_attempt();
    assert!(rig.greet(&welcome("a", &["a", "b"])));
    assert!(rig.is_idle());

    rig.need = Need::Answers;
    assert_eq!(rig.ping_intervals(5), [125, 250, 500, 1000, 1000]);
    assert!(rig.planner.is_relaxed());
    rig.planner.note_call();
    assert!(!rig.planner.is_relaxed());

    rig.need = Need::Deliveries;
    assert_eq!(rig.ping_intervals(3), [125, 125, 125]);
    rig.planner.hear(&unavailable(u32::MAX));
    assert_eq!(rig.ping_intervals(2), [1000, 1000]);
}

#[test]
fn a_silent_gateway_is_left_after_the_keepalive_timeout() {
    let (mut rig, first) = Rig::connected(&["a", "b"], Need::Deliveries, 0);
    assert_eq!(rig.next(), (ms(125), Action::Ping));
    let (after, second) = rig.next_attempt();
    assert_eq!(after, ms(125));
    assert_ne!(second, first);
    assert!(rig.greet(&unavailable(100)), "one that answers is better than one that does not");
}

#[test]
fn a_silent_gateway_is_not_left_for_one_that_is_recovering_until_it_is_given_up() {
    let problem = Some(Problem::new(Code::Recovering, ""));
    let recovering = frame(Body::Unavailable(Unavailable { problem, ..Unavailable::default() }));
    let (mut rig, _) = Rig::connected(&["a", "b"], Need::Deliveries, 0);
    rig.next();
    rig.next_attempt();
    assert!(!rig.greet(&recovering));

    rig.planner.lose_stream(broken());
    rig.next_attempt();
    assert!(rig.greet(&recovering));
}

#[test]
fn a_caller_that_stops_waiting_early_does_not_hide_a_silence() {
    let (mut rig, _) = Rig::connected(&["a", "b"], Need::Nothing, 0);
    rig.need = Need::Answers;
    assert_eq!(rig.poll(), None);
    rig.need = Need::Nothing;
    assert_eq!(rig.next(), (ms(125), Action::Ping));
    assert_eq!(rig.next_attempt().0, ms(125));
}

#[test]
fn a_late_answer_ends_the_search_and_lengthens_the_timeout() {
    let (mut rig, _) = Rig::connected(&["a", "b"], Need::Deliveries, 0);
    rig.next();
    rig.next_attempt();
    rig.pass(ms(75));
    rig.planner.hear(&Replies::default());
    assert_eq!(rig.poll(), Some(Action::CancelAttempt(rig.latest)));
    assert_eq!(rig.next(), (ms(125), Action::Ping));
    assert_eq!(rig.next_attempt().0, ms(125 + 2 * 200 / 4));
}

#[test]
fn its_own_pause_is_not_the_gateways_silence() {
    let (mut rig, _) = Rig::connected(&["a", "b"], Need::Deliveries, 0);
    rig.next();
    rig.pass(ms(5000));
    assert_eq!(rig.poll(), None);
    assert_eq!(rig.next_attempt().0, ms(250) / 8);
}

#[test]
fn a_call_in_flight_has_its_error_within_two_seconds_of_the_last_frame_whatever_that_said() {
    let slowed = |ping_after_ms| Replies { ping_after_ms, ..congested(750) };
    for last in [Replies::default(), slowed(600), slowed(60_000), unavailable(u32::MAX), provisional()] {
        for empty_frames in 0..5 {
            let (mut rig, _) = Rig::connected(&["a"], Need::Answers, 0);
            rig.has_calls_in_flight = true;
            rig.ping_intervals(empty_frames);
            rig.planner.hear(&last);
            let heard_at = rig.now;
            while rig.next().1 != Action::GiveUp {}
            assert_eq!(rig.now, heard_at + ms(1900), "{last:?}");
            assert_eq!(rig.planner.problem().unwrap().code(), Code::NoQuorum);
        }
    }
}

#[test]
fn a_participant_keeps_a_silent_stream_while_it_looks_unless_a_call_is_owed_its_error() {
    for (has_calls_in_flight, kept_for) in [(false, 1000 + 30_000), (true, 1900)] {
        // It has nowhere to look until its own gateway is silent.
        let planner = Planner::new(vec!["a".into()], false, ms(250), 0);
        let mut rig = Rig { planner, has_calls_in_flight, ..Rig::new(&[], Need::Deliveries, 0) };
        rig.next_attempt();
        assert!(rig.greet(&welcome("a", &["a", "b"])));
        rig.planner.hear(&unavailable(100));
        let mut has_looked = false;
        while let (_, action) = rig.next()
            && action != Action::GiveUp
        {
            has_looked |= matches!(action, Action::Connect(..)) && rig.now <= ms(2900);
        }
        assert_eq!((rig.now, has_looked), (ms(kept_for), !has_calls_in_flight));
    }
}

#[test]
fn one_round_is_free_and_then_it_backs_off_with_jitter() {
    for (need, limits) in [
        (Need::Answers, [0, 200, 400, 800, 1600, 2000, 2000]),
        (Need::Deliveries, [0, 200, 400, 800, 1500, 1500, 1500]),
    ] {
        let mut waits = vec![Vec::new(); limits.len()];
        for seed in 0..200 {
            let (mut rig, lost) = Rig::connected(&["a", "b", "c", "d"], need, seed);
            rig.planner.lose_stream(broken());
            for attempt in 0..4 * limits.len() {
                let (wait, address) = rig.next_attempt();
                assert_eq!(address == lost, attempt % 4 == 3);
                assert!(attempt % 4 == 0 || wait.is_zero());
                waits[attempt / 4].extend((attempt % 4 == 0).then_some(wait));
                rig.fail();
            }
        }
        for (waits, limit) in waits.iter().zip(limits.map(ms)) {
            assert!((limit * 3 / 4..=limit * 8 / 10).contains(waits.iter().min().unwrap()));
            assert!((limit * 9 / 10..=limit).contains(waits.iter().max().unwrap()));
        }
    }
}

#[test]
fn attempts_overlap_and_the_first_welcome_ends_the_others() {
    for (need, head_start) in [(Need::Answers, 250), (Need::Deliveries, 100)] {
        let mut rig = Rig::new(&["a", "b", "c"], need, 0);
        let ids = [0, head_start, head_start].map(|after| {
            assert_eq!(rig.next_attempt().0, ms(after));
            rig.latest
        });
        assert!(rig.planner.take_greeting(ids[0], &welcome("slow", &[])));
        assert!(!rig.planner.take_greeting(ids[1], &welcome("slower", &[])));
        assert_eq!(rig.poll(), Some(Action::CancelAttempt(ids[2])));
        assert_eq!(rig.poll(), None);
    }
}

#[test]
fn attempts_that_are_never_answered_do_not_pile_up() {
    let mut rig = Rig::new(&["a"], Need::Deliveries, 0);
    let mut open = std::collections::BTreeMap::new();
    for _ in 0..200 {
        match rig.next().1 {
            Action::Connect(id, _) => _ = open.insert(id, rig.now),
            Action::CancelAttempt(id) => {
                assert!([ms(2000), ms(16_000)].contains(&(rig.now - open.remove(&id).unwrap())))
            }
            other => panic!("{other:?}"),
        }
        assert!(open.values().filter(|&&since| rig.now > since + ms(2000)).count() <= 1, "one may straggle");
        assert!(open.len() <= 10);
    }
}

#[test]
fn an_idle_client_lets_others_go_first_until_it_has_a_call() {
    let (mut rig, _) = Rig::connected(&["a", "b"], Need::Nothing, 0);
    rig.planner.lose_stream(broken());
    assert_eq!(rig.poll(), None);
    assert!(rig.planner.wake_at().unwrap() <= rig.now + ms(2000));
    rig.need = Need::Answers;
    assert_eq!(rig.next_attempt().0, Duration::ZERO);
}

#[test]
fn an_idle_client_whose_attempts_time_out_makes_few_until_it_has_a_call() {
    let (mut rig, _) = Rig::connected(&["a", "b"], Need::Nothing, 0);
    rig.planner.lose_stream(broken());
    let mut total = Duration::ZERO;
    for _ in 0..100 {
        total += rig.next_attempt().0;
        assert_eq!(rig.next().1, Action::CancelAttempt(rig.latest));
    }
    assert!(total > 100 * ms(12_000), "{total:?}");
    rig.need = Need::Answers;
    assert!(rig.next_attempt().0 <= ms(1000));
}

#[test]
fn an_outage_moves_nothing_and_is_probed_as_slowly_as_the_gateway_asks_and_the_promises_allow() {
    for (need, asked, round) in [
        (Need::Deliveries, 300, 900),
        (Need::Deliveries, u32::MAX, 1500),
        (Need::Answers, 500, 1500),
        (Need::Answers, u32::MAX, 3000),
    ] {
        let (mut rig, first) = Rig::connected(&["a", "b", "c"], need, 0);
        rig.planner.hear(&unavailable(asked));
        let mut total = Duration::ZERO;
        for _ in 0..300 {
            let (wait, _) = rig.next_attempt();
            assert!(wait <= ms(round));
            assert!(!rig.greet(&unavailable(asked)));
            total += wait;
        }
        assert!(total > 100 * ms(round) * 8 / 10);

        rig.planner.hear(&welcome(&first, &[]));
        assert_eq!(rig.planner.problem(), None);
        rig.ping_intervals(100);
    }
}

#[test]
fn callers_spread_their_first_round_of_an_outage_as_asked() {
    let first_wait = |seed| {
        let (mut rig, _) = Rig::connected(&["a", "b"], Need::Answers, seed);
        rig.planner.hear(&unavailable(2000));
        rig.next_attempt().0
    };
    assert!((0..200).map(first_wait).min().unwrap() < ms(200));
    assert!((ms(1800)..=ms(2000)).contains(&(0..200).map(first_wait).max().unwrap()));
}

#[test]
fn a_late_answer_in_an_outage_moves_nothing() {
    let (mut rig, _) = Rig::connected(&["a", "b"], Need::Answers, 0);
    rig.planner.hear(&unavailable(u32::MAX));
    let heard_at = rig.now;
    loop {
        match rig.next().1 {
            Action::Connect(..) => assert!(!rig.greet(&unavailable(u32::MAX))),
            Action::GiveUp => break,
            _ => {}
        }
    }
    assert_eq!(rig.now, heard_at + ms(2900));
}

#[test]
fn a_late_answer_moves_nothing_while_an_outages_backlog_clears() {
    for (outage, since, silent_after) in
        [(5000, 0, 1900), (5000, 4000, 1000), (5000, 5000, 250), (60_000, 8000, 1900), (60_000, 10_000, 250)]
    {
        let (mut rig, own) = Rig::connected(&["a", "b"], Need::Deliveries, 0);
        rig.planner.hear(&provisional());
        rig.pass(ms(outage / 2));
        rig.planner.hear(&unavailable(100));
        rig.pass(ms(outage / 2));
        rig.planner.hear(&welcome(&own, &[]));
        rig.pass(ms(since));
        // As when the gateway changes its home.
        rig.planner.hear(&welcome(&own, &[]));
        assert_eq!(rig.next(), (ms(125), Action::Ping));
        assert_eq!(rig.next_attempt().0, ms(silent_after - 125), "{since} ms after an outage of {outage}");
    }
}

#[test]
fn its_own_pause_in_an_outage_does_not_close_its_stream() {
    let planner = Planner::new(vec!["a".into()], false, ms(250), 0);
    let mut rig = Rig { planner, ..Rig::new(&[], Need::Answers, 0) };
    rig.next_attempt();
    assert!(rig.greet(&welcome("a", &["a", "b"])));
    rig.planner.hear(&unavailable(100));
    assert_eq!(rig.next().1, Action::Ping);
    rig.pass(ms(125));
    rig.pass(ms(5000));
    assert_eq!(rig.next(), (ms(250) / 8, Action::GiveUp));
}

#[test]
fn even_an_idle_client_leaves_an_unavailable_gateway_for_one_that_serves() {
    let (mut rig, _) = Rig::connected(&["a", "b"], Need::Nothing, 0);
    rig.planner.hear(&unavailable(1000));
    let (_, other) = rig.next_attempt();
    assert!(rig.greet(&welcome(&other, &[])));
}

#[test]
fn after_go_away_it_moves_only_to_another_gateway_that_serves_even_at_the_same_address() {
    let (mut rig, balancer) = Rig::connected(&["balancer"], Need::Nothing, 0);
    rig.planner.hear(&frame(Body::GoAway(GoAway::default())));
    for (greeting, moves) in [(unavailable(100), false), (welcome(&balancer, &[]), false), (welcome("b", &[]), true)] {
        rig.next_attempt();
        assert_eq!(rig.greet(&greeting), moves);
        assert_eq!(rig.planner.problem(), None);
    }
    assert!(rig.is_idle());
}

#[test]
fn after_go_away_it_begins_with_the_address_that_was_suggested() {
    for seed in 0..20 {
        let (mut rig, first) = Rig::connected(&["a", "b", "c", "d", "e"], Need::Answers, seed);
        let suggested = if first == "e" { "d" } else { "e" };
        rig.planner.hear(&frame(Body::GoAway(GoAway { try_first: suggested.into(), ..GoAway::default() })));
        assert_eq!(rig.next_attempt().1, suggested);
    }
}

#[test]
fn gateways_that_keep_no_stream_are_not_called_in_a_tight_loop() {
    let (mut rig, _) = Rig::connected(&["a", "b"], Need::Deliveries, 0);
    let began = rig.now;
    for attempt in 0..100 {
        match attempt % 2 {
            0 => rig.planner.lose_stream(broken()),
            _ => rig.planner.hear(&frame(Body::GoAway(GoAway::default()))),
        }
        rig.next_attempt();
        assert!(rig.greet(&welcome(&attempt.to_string(), &[])));
    }
    assert!(rig.now > began + ms(40_000));
}

#[test]
fn learned_addresses_come_and_go_and_only_one_goes_before_the_given_one() {
    for seed in 0..50 {
        let (mut rig, _) = Rig::connected(&["given"], Need::Answers, seed);
        rig.planner.hear(&welcome("given", &["old"]));
        rig.planner.hear(&welcome("given", &["x", "y", "z"]));
        rig.planner.lose_stream(broken());
        let mut tried = [(); 4].map(|()| rig.next_attempt().1);
        assert_eq!(tried[1], "given");
        tried.sort();
        assert_eq!(tried, ["given", "x", "y", "z"]);
    }
}

#[test]
fn a_gateway_that_cannot_serve_is_learned_from_only_until_there_is_a_list() {
    let listing = |address: &str| {
        let addresses = vec!["a".into(), address.into()];
        frame(Body::Unavailable(Unavailable { problem: Some(broken()), addresses, ..Unavailable::default() }))
    };
    let mut rig = Rig::new(&["a"], Need::Deliveries, 0);
    rig.next_attempt();
    assert!(rig.greet(&listing("b")));
    rig.planner.hear(&listing("old"));
    assert_eq!(rig.next_attempt().1, "b");
    assert_eq!(rig.planner.addresses().len(), 2);
}

#[test]
fn an_address_that_failed_is_tried_after_the_others() {
    for seed in 0..50 {
        let mut rig = Rig::new(&["a", "b", "c"], Need::Answers, seed);
        let (_, dead) = rig.next_attempt();
        rig.fail();
        for _ in 0..4 {
            let (_, address) = rig.next_attempt();
            assert_ne!(address, dead);
            assert!(rig.greet(&welcome(&address, &[])));
            rig.planner.lose_stream(broken());
        }
    }
}

#[test]
fn a_given_address_that_is_no_longer_listed_is_tried_after_those_that_are() {
    for seed in 0..50 {
        let (mut rig, first) = Rig::connected(&["a", "b", "c"], Need::Answers, seed);
        rig.planner.hear(&welcome(&first, &[&first, "new"]));
        rig.planner.lose_stream(broken());
        assert_eq!(rig.next_attempt().1, "new");
    }
}

#[test]
fn its_own_address_is_probed_only_if_it_may_be_a_balancers() {
    for (listed, probes_own) in [(&["a", "b"][..], false), (&[], true)] {
        let (mut rig, own) = Rig::connected(&["a", "b"], Need::Nothing, 0);
        rig.planner.hear(&welcome(&own, listed));
        rig.planner.hear(&unavailable(100));
        rig.next_attempt();
        assert!(!rig.greet(&unavailable(100)));
        assert_eq!(rig.next_attempt().1 == own, probes_own);
    }
}

#[test]
fn its_only_address_is_probed_in_an_outage_unless_that_is_listed_once_among_others() {
    for (listed, probes) in [(&["a", "b"][..], false), (&["a", "a", "b"], true), (&["a"], true), (&["b", "c"], true)] {
        let planner = Planner::new(vec!["a".into()], false, ms(250), 0);
        let mut rig = Rig { planner, ..Rig::new(&["a"], Need::Nothing, 0) };
        rig.next_attempt();
        assert!(rig.greet(&welcome("a", listed)));
        rig.planner.hear(&unavailable(100));
        assert_eq!(!rig.is_idle(), probes, "{listed:?}");
    }
}

fn refuse(rig: &mut Rig, code: Code) -> Code {
    rig.next_attempt();
    assert!(!rig.greet(&frame(Body::Problem(Problem::new(code, "refused")))));
    rig.planner.problem().unwrap().code()
}

#[test]
fn a_refusal_is_final_from_all_or_for_a_token_from_most() {
    for (code, needed) in [(Code::Invalid, 3), (Code::Unauthenticated, 2)] {
        let mut rig = Rig::new(&["a", "b", "c"], Need::Answers, 0);
        for _ in 1..needed {
            assert_eq!(refuse(&mut rig, code), Code::NoQuorum);
        }
        assert_eq!(refuse(&mut rig, code), code);
    }
}

#[test]
fn refusals_of_an_old_token_are_forgotten_once_a_new_one_works() {
    let mut rig = Rig::new(&["a", "b", "c"], Need::Answers, 0);
    for _ in 0..3 {
        refuse(&mut rig, Code::Unauthenticated);
    }
    rig.next_attempt();
    assert!(rig.greet(&welcome("a", &[])));
    rig.planner.lose_stream(broken());
    assert_eq!(rig.planner.problem().unwrap().code(), Code::NoQuorum);
}

#[test]
fn a_ping_waits_as_long_as_the_gateway_asks_within_a_limit() {
    for (asked, waited) in [(50, 125), (600, 600), (60_000, 1000)] {
        let (mut rig, _) = Rig::connected(&["a:1"], Need::Deliveries, 1);
        rig.planner.hear(&Replies { ping_after_ms: asked, ..Replies::default() });
        assert_eq!(rig.next(), (ms(waited), Action::Ping));
    }
}

#[test]
fn a_congested_gateway_may_be_silent_for_longer_until_its_next_frame() {
    for (spacings, slack) in [(&[100][..], 200), (&[60_000], 1000), (&[100, 0], 0)] {
        let (mut rig, _) = Rig::connected(&["a", "b"], Need::Deliveries, 0);
        spacings.iter().for_each(|&spacing| rig.planner.hear(&congested(spacing)));
        assert_eq!(rig.next(), (ms(125), Action::Ping));
        rig.pass(ms(125 + slack - 1));
        assert!(!rig.planner.is_silent());
        rig.pass(ms(1));
        assert!(rig.planner.is_silent());
    }
}

#[test]
fn the_slack_outlasts_its_stream_to_spread_attempts_out_and_give_them_longer() {
    let mut waits = Vec::new();
    for seed in 0..200 {
        let (mut rig, _) = Rig::connected(&["a", "b"], Need::Answers, seed);
        rig.planner.hear(&congested(200));
        rig.planner.lose_stream(broken());
        waits.push(rig.next_attempt().0);
        assert_eq!(rig.next_attempt().0, ms(250 + 400));
    }
    assert!(*waits.iter().min().unwrap() < ms(40));
    assert!((ms(360)..=ms(400)).contains(waits.iter().max().unwrap()));
}

#[test]
fn a_provisional_outage_holds_calls_and_puts_off_the_search_but_only_once() {
    let go_away = frame(Body::GoAway(GoAway::default()));
    for (notice, wait) in [(unavailable(100), 0), (go_away, 0), (provisional(), 250)] {
        let (mut rig, _) = Rig::connected(&["a", "b"], Need::Deliveries, 0);
        rig.planner.hear(&provisional());
        assert_eq!(rig.planner.problem(), Some(broken()));
        rig.pass(ms(500));
        assert_eq!(rig.poll(), None);
        rig.planner.hear(&notice);
        assert_eq!(rig.next_attempt().0, ms(wait));
    }
}

#[test]
fn an_idle_clients_backoff_in_an_outage_grows_to_twice_what_was_asked() {
    for (asked, limits) in [(500, [500, 1000, 1000, 1000, 1000]), (3000, [3000, 6000, 6000, 6000, 6000])] {
        let mut longest = [Duration::ZERO; 5];
        for seed in 0..200 {
            let (mut rig, _) = Rig::connected(&["a", "b"], Need::Nothing, seed);
            rig.planner.hear(&unavailable(asked));
            for longest in &mut longest {
                *longest = rig.next_attempt().0.max(*longest);
                assert!(!rig.greet(&unavailable(asked)));
            }
        }
        for (longest, limit) in longest.iter().zip(limits.map(ms)) {
            assert!((limit * 9 / 10..=limit).contains(longest), "{longest:?} of {limit:?}");
        }
    }
}

#[test]
fn given_and_learned_addresses_take_turns() {
    for seed in 0..50 {
        let (mut rig, first) = Rig::connected(&["a", "b", "c"], Need::Answers, seed);
        rig.planner.hear(&welcome(&first, &["x", "y", "z"]));
        rig.planner.lose_stream(broken());
        let mut tried = [(); 6].map(|()| rig.next_attempt().1);
        assert!(tried.chunks(2).all(|pair| ["x", "y", "z"].contains(&&*pair[0])), "{tried:?}");
        assert_eq!(tried[5], first);
        tried.sort();
        assert_eq!(tried, ["a", "b", "c", "x", "y", "z"]);
    }
}

/// Lets the current stream fall silent, though every new one is greeted. Returns how long its ping had for an answer.
fn move_for_silence(rig: &mut Rig) -> u128 {
    assert_eq!(rig.next().1, Action::Ping);
    let pinged_at = rig.now;
    while !(matches!(rig.next().1, Action::Connect(..)) && rig.greet(&welcome("a", &[]))) {}
    (rig.now - pinged_at).as_millis()
}

#[test]
fn no_patience_is_spent_on_a_gateway_that_greets_nobody() {
    let (mut rig, _) = Rig::connected(&["a", "b", "c", "d", "e", "f", "g"], Need::Deliveries, 0);
    (0..6).for_each(|_| _ = move_for_silence(&mut rig));
    assert_eq!(rig.next().1, Action::Ping);
    let pinged_at = rig.now;
    let (_, own) = rig.next_attempt();
    while rig.next_attempt().1 == own {}
    assert_eq!(rig.now, pinged_at + ms(1750));
}

#[test]
fn a_retired_stream_is_left_even_for_the_same_gateway() {
    let (mut rig, _) = Rig::connected(&["a"], Need::Nothing, 0);
    rig.planner.retire_stream();
    assert_eq!(rig.next_attempt().0, Duration::ZERO);
    assert!(rig.greet(&welcome("a", &[])));
}

#[test]
fn new_streams_that_fall_silent_are_given_longer_and_longer() {
    let (mut rig, _) = Rig::connected(&["a", "b", "c", "d", "e", "f", "g"], Need::Deliveries, 0);
    assert_eq!([(); 6].map(|()| move_for_silence(&mut rig)), [125, 125, 375, 1500, 6000, 24_000]);
}

#[test]
fn a_stream_that_began_well_earns_the_next_no_patience_unless_its_frames_were_large() {
    let large = Replies { items: vec![Reply { id: 7, body: None }; 20_000], ..Replies::default() };
    for (frame, patience) in [(Replies::default(), 125), (large, 375)] {
        let (mut rig, _) = Rig::connected(&["a", "b"], Need::Deliveries, 0);
        move_for_silence(&mut rig);
        for _ in 0..30 {
            assert_eq!(rig.poll(), None);
            rig.pass(ms(100));
            rig.planner.hear(&frame);
        }
        move_for_silence(&mut rig);
        assert_eq!(move_for_silence(&mut rig), patience);
    }
}

#[test]
fn patience_lasts_only_while_answers_need_it() {
    for (took, patience) in [(0, 125), (200, 1500)] {
        let (mut rig, _) = Rig::connected(&["a", "b", "c", "d"], Need::Deliveries, 0);
        (0..3).for_each(|_| _ = move_for_silence(&mut rig));
        for _ in 0..100 {
            assert_eq!(rig.next().1, Action::Ping);
            rig.pass(ms(took));
            rig.planner.hear(&Replies::default());
        }
        assert_eq!(move_for_silence(&mut rig), patience);
    }
}

#[test]
fn an_endpoint_that_cannot_be_reached_does_not_hide_anothers_refusal() {
    let mut rig = Rig::new(&["full", "gone"], Need::Deliveries, 1);
    for _ in 0..2 {
        let (_, address) = rig.next_attempt();
        let why = if address == "full" { Problem::new(Code::TooLarge, "full") } else { broken() };
        rig.planner.fail_attempt(rig.latest, why);
    }
    while rig.next_attempt().1 != "gone" {}
    rig.planner.fail_attempt(rig.latest, broken());
    assert_eq!(rig.planner.problem(), Some(Problem::new(Code::NoQuorum, "full")));
}
