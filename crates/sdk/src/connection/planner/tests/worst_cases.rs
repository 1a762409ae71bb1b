//! The table of worst cases in docs/reference/protocol/gateway-search.md: ten addresses, of which one serves.

use gavel_proto::Watched;

use super::*;

const ADDRESSES: [&str; 10] = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j"];

struct Scene {
    rig: Rig,
    own: String,
    /// The one that serves, once it does.
    good: &'static str,
    /// These say that they are unavailable. The rest are dark.
    cut_off: Vec<&'static str>,
}

impl Scene {
    fn new(need: Need, seed: u64) -> Self {
        let mut random = fastrand::Rng::with_seed(seed);
        let (mut rig, own) = Rig::connected(&ADDRESSES[..random.usize(1..=10)], need, seed);
        rig.planner.hear(&welcome(&own, &ADDRESSES));
        let mut others = Vec::from_iter(ADDRESSES.into_iter().filter(|&address| address != own));
        random.shuffle(&mut others);
        let cut_off = others[1..=[0, 0, 4, 8][random.usize(..4)]].to_vec();
        Self { rig, own, good: others[0], cut_off }
    }

    /// How long the search goes on after the good gateway has begun to serve.
    fn search(&mut self, serves_in: Duration, own_answers: bool) -> Duration {
        let serves_at = self.rig.now + serves_in;
        let mut answers = own_answers;
        loop {
            match self.rig.next().1 {
                Action::Connect(_, address) if address == self.good && self.rig.now >= serves_at => {
                    assert!(self.rig.greet(&welcome(self.good, &[])));
                    return self.rig.now - serves_at;
                }
                Action::Connect(_, address) if self.cut_off.contains(&&*address) => {
                    let problem = Some(Problem { retry_after_ms: u32::MAX, ..broken() });
                    answers |= self.rig.greet(&frame(Body::Unavailable(Unavailable {
                        problem,
                        is_provisional: true,
                        ..Unavailable::default()
                    })));
                }
                Action::Ping if answers => self.rig.planner.hear(&Replies::default()),
                _ => {}
            }
            assert!(self.rig.now < serves_at + ms(60_000), "{} found nothing", self.own);
        }
    }
}

fn worst(need: Need, story: impl Fn(Scene, u64) -> Duration) -> u128 {
    (0..2000).map(|seed| story(Scene::new(need, seed), seed)).max().unwrap().as_millis()
}

#[test]
fn after_a_silence() {
    let story = |mut scene: Scene, _| {
        scene.rig.planner.hear(&Replies { ping_after_ms: u32::MAX, ..congested(0) });
        scene.search(Duration::ZERO, false)
    };
    assert_eq!(worst(Need::Deliveries, story), 1125 + 800);
    assert_eq!(worst(Need::Answers, story), 1125 + 2000);
}

#[test]
fn after_a_silence_just_after_an_outage() {
    let story = |mut scene: Scene, _| {
        scene.rig.planner.hear(&unavailable(100));
        scene.rig.pass(ms(20_000));
        scene.rig.planner.hear(&Replies { ping_after_ms: u32::MAX, ..welcome(&scene.own, &ADDRESSES) });
        scene.search(Duration::ZERO, false)
    };
    assert_eq!(worst(Need::Deliveries, story), 1900 + 900);
    assert!(worst(Need::Answers, story) <= 1900 + 2250);
}

/// The replicas cannot tell this worker from a dead one, so they refuse a lease of under 4 s.
#[test]
fn the_shortest_lease_outlasts_the_search_from_a_silent_gateway() {
    let story = |mut scene: Scene, _| {
        scene.rig.planner.hear(&unavailable(100));
        scene.rig.pass(ms(20_000));
        scene.rig.planner.hear(&welcome(&scene.own, &ADDRESSES));
        scene.search(Duration::ZERO, false)
    };
    let took = worst(Need::Deliveries, story);
    assert!(
        took + 800 <= 4000,
        "a heartbeat's interval and the search must fit in a lease of 4 s, not after {took} ms"
    );
}

#[test]
fn after_a_closed_connection() {
    let story = |mut scene: Scene, _| {
        scene.rig.planner.lose_stream(broken());
        scene.search(Duration::ZERO, false)
    };
    assert_eq!(worst(Need::Deliveries, story), 900);
    assert_eq!(worst(Need::Answers, story), 2250);
}

#[test]
fn after_a_provisional_notice_whether_or_not_the_gateway_then_freezes() {
    let story = |mut scene: Scene, seed| {
        let problem = Some(Problem { retry_after_ms: u32::MAX, ..broken() });
        scene.rig.planner.hear(&frame(Body::Unavailable(Unavailable {
            problem,
            is_provisional: true,
            ..Unavailable::default()
        })));
        scene.search(Duration::ZERO, seed % 2 == 0)
    };
    assert_eq!(worst(Need::Deliveries, story), 750 + 800);
    assert!((3500..=750 + 3000).contains(&worst(Need::Answers, story)));
}

#[test]
fn after_a_long_outage() {
    let story = |mut scene: Scene, seed| {
        scene.rig.planner.hear(&unavailable(u32::MAX));
        scene.search(ms(20_000 + 7 * seed), seed % 2 == 0)
    };
    let (participant, caller) = (worst(Need::Deliveries, story), worst(Need::Answers, story));
    assert!(participant <= 1500 && caller <= 3000, "{participant} and {caller} ms");
}

#[test]
fn in_a_shared_search_after_the_news_or_with_none() {
    let shared = |mut scene: Scene| {
        scene.rig.planner.hear(&shared_search(u32::MAX));
        scene
    };
    assert!(worst(Need::Deliveries, |scene, _| shared(scene).search(Duration::ZERO, true)) <= 900);
    assert!(worst(Need::Answers, |scene, _| shared(scene).search(Duration::ZERO, false)) <= 1900 + 2000);

    let told = |scene, seed| {
        let mut scene = shared(scene);
        for _ in 0..seed % 20 {
            scene.rig.next_attempt();
        }
        scene.rig.planner.hear(&shared_search(0));
        scene.search(Duration::ZERO, true)
    };
    let (participant, caller) = (worst(Need::Deliveries, told), worst(Need::Answers, told));
    assert!(participant <= 900 && caller <= 2250, "{participant} and {caller} ms");
}

#[test]
fn after_its_own_gateway_has_lost_power_and_is_the_one_that_serves() {
    let story = |mut scene: Scene, seed| {
        scene.cut_off.clear();
        scene.good = ADDRESSES.into_iter().find(|&address| address == scene.own).unwrap();
        scene.search(ms(10 * seed), false)
    };
    let (participant, caller) = (worst(Need::Deliveries, story), worst(Need::Answers, story));
    assert!(participant <= 2100 && caller <= 3000, "{participant} and {caller} ms");
}

#[test]
fn in_a_shared_search_whose_crowd_cannot_reach_the_one_that_serves() {
    let story = |mut scene: Scene, seed| {
        let mut notice = shared_search(u32::MAX);
        let Some(Body::Unavailable(terms)) = &mut notice.items[0].body else { unreachable!() };
        terms.watched = Some(Watched { addresses: scene.cut_off.iter().map(|&address| address.into()).collect() });
        scene.rig.planner.hear(&notice);
        scene.search(ms(if seed % 2 == 0 { 0 } else { 5 * seed }), true)
    };
    let (participant, caller) = (worst(Need::Deliveries, story), worst(Need::Answers, story));
    assert!(participant <= 1500 && caller <= 1500, "{participant} and {caller} ms");
}

#[test]
fn among_many_more_addresses_it_takes_no_longer() {
    for (addresses, seed) in [11, 24, 256].into_iter().flat_map(|count| (0..10).map(move |seed| (count, seed))) {
        let names = Vec::from_iter((0..addresses).map(|number| number.to_string()));
        let names = Vec::from_iter(names.iter().map(String::as_str));
        for (need, limit) in [(Need::Deliveries, 900), (Need::Answers, 3000)] {
            let (mut rig, own) = Rig::connected(&names, need, seed);
            rig.planner.hear(&welcome(&own, &names));
            rig.planner.hear(&unavailable(u32::MAX));
            let took: Duration = (1..addresses).map(|_| rig.next_attempt().0).sum();
            assert!(took <= ms(limit), "{took:?} for {addresses} addresses");
        }
    }
}

/// The balancer leads one attempt in three to the gateway that is cut off, so one worker in 60,000 needs over ten.
#[test]
#[should_panic(expected = "a worker behind a balancer")]
fn known_issue_a_worker_behind_a_balancer_draws_too_few_gateways_to_keep_its_lease() {
    let (mut rig, own) = Rig::connected(&["balancer"], Need::Deliveries, 1);
    // As a gateway with many streams spreads its participants' attempts.
    let cut_off = unavailable(750);
    rig.planner.hear(&cut_off);
    let began = rig.now;
    for _ in 0..10 {
        assert_eq!(rig.next_attempt().1, own);
        rig.greet(&cut_off);
    }
    assert!(rig.now - began <= ms(2000), "a worker behind a balancer took {:?} for ten attempts", rig.now - began);
}
