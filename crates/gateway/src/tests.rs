//! What a gateway takes for congestion or for a failure, and what it does then.

use gavel_proto::{Directory, Hello, Job, LinkReply, PROTOCOL_VERSION, Reply, Request, request};

use super::*;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Answers each frame after a round trip.
struct Replica {
    link: LinkId,
    round_trip: Duration,
    status: LinkStatus,
    /// When each frame was sent, and its ping.
    unanswered: VecDeque<(Duration, u64)>,
    last_request: u64,
}

/// A gateway with so many streams that it may space their frames out as far as they go.
struct Fixture {
    gateway: Gateway,
    replicas: Vec<Replica>,
    streams: Vec<StreamId>,
}

impl Fixture {
    fn new(replicas: usize, is_embedded: bool) -> Self {
        let mut gateway = Gateway::new(Settings { is_embedded, ..Settings::default() }, 1, Duration::ZERO);
        let status = LinkStatus { window_bytes: u32::MAX, ..LinkStatus::default() };
        let replica = |link| Replica {
            link,
            round_trip: Duration::ZERO,
            status: status.clone(),
            unanswered: VecDeque::new(),
            last_request: 0,
        };
        let replicas = (0..replicas).map(|_| replica(gateway.open_link())).collect();
        let streams = Vec::from_iter((0..300).map(|_| gateway.open_stream(None)));
        let mut fixture = Self { gateway, replicas, streams };
        fixture.run(ms(2000));
        for &stream in &fixture.streams {
            fixture.gateway.greet(stream, 0, Hello { protocol_version: PROTOCOL_VERSION, ..Hello::default() });
        }
        fixture
    }

    fn run(&mut self, time: Duration) {
        for _ in 0..time.div_duration_f64(TICK) as u32 {
            let now = self.gateway.clock + TICK;
            self.gateway.set_time(now);
            for replica in &mut self.replicas {
                for item in self.gateway.poll_link(replica.link).unwrap_or_default().items {
                    match item.body {
                        Some(link_request::Body::Ping(_)) => replica.unanswered.push_back((now, item.id)),
                        Some(link_request::Body::Request(_)) => replica.last_request = item.id,
                        _ => {}
                    }
                }
                while let Some((_, ping)) = replica.unanswered.pop_front_if(|(at, _)| *at + replica.round_trip <= now) {
                    let status = Some(LinkStatus { ping, ..replica.status.clone() });
                    self.gateway.take_frame(replica.link, LinkReplies { status, ..LinkReplies::default() });
                }
            }
            self.gateway.tick();
        }
    }

    fn is_congested_after(&mut self, time: Duration) -> bool {
        self.run(time);
        self.gateway.congestion.is_congested()
    }

    fn slow_down(&mut self, replicas: usize) {
        self.replicas[..replicas].iter_mut().for_each(|replica| replica.round_trip = ms(40));
    }

    fn read(&mut self, stream: StreamId) -> Vec<reply::Body> {
        let Poll::Ready(Ok(frame)) = self.gateway.poll_stream(stream) else { return Vec::new() };
        frame.decoded().unwrap().items.into_iter().filter_map(|reply| reply.body).collect()
    }
}

#[test]
fn a_route_that_has_become_longer_passes_for_congestion_only_for_a_time() {
    let mut fixture = Fixture::new(3, false);
    fixture.slow_down(3);
    assert!(fixture.is_congested_after(ms(2000)));
    assert!(!fixture.is_congested_after(ms(60_000)));
}

#[test]
fn only_an_idle_embedded_gateway_skips_ticks_and_it_does_not_take_that_for_delay() {
    assert_eq!(Fixture::new(3, false).gateway.plan_next_tick(), TICK);
    let Fixture { mut gateway, streams, .. } = Fixture::new(1, true);
    assert_eq!(gateway.plan_next_tick(), PING_EVERY);
    gateway.set_time(gateway.clock + PING_EVERY);
    gateway.tick();
    assert_eq!(gateway.scheduling_delay.get(), Duration::ZERO);

    let read = request::Body::GetJob(Default::default());
    gateway.take_request(streams[0], Request { id: 1, body: Some(read), ..Request::default() });
    assert_eq!(gateway.plan_next_tick(), TICK);
}

#[test]
fn a_long_link_is_kept_busy_until_its_acknowledgements_are_late() {
    let mut fixture = Fixture::new(1, false);
    fixture.gateway.close_link(fixture.replicas[0].link);
    fixture.replicas[0].link = fixture.gateway.open_link();
    let mut frames_in_a_second = |round_trip| {
        fixture.replicas[0].round_trip = round_trip;
        let before = fixture.gateway.counters.frames;
        for _ in 0..100 {
            let read = Request { body: Some(request::Body::GetJob(Default::default())), ..Request::default() };
            fixture.gateway.take_request(fixture.streams[0], read);
            fixture.run(ms(10));
        }
        fixture.gateway.counters.frames - before
    };
    frames_in_a_second(ms(80));
    assert_eq!(frames_in_a_second(ms(80)), 100, "no call waits for another's acknowledgement");
    assert!(frames_in_a_second(ms(5000)) < 5);
}

#[test]
fn a_long_link_does_not_pass_for_a_short_one_after_a_pause() {
    let mut fixture = Fixture::new(1, false);
    fixture.gateway.close_link(fixture.replicas[0].link);
    let link = fixture.gateway.open_link();
    (fixture.replicas[0].link, fixture.replicas[0].round_trip) = (link, ms(80));
    fixture.run(ms(1000));
    fixture.gateway.set_time(fixture.gateway.clock + ms(200));
    fixture.run(ms(1000));
    assert_eq!(fixture.gateway.links[&link].distance(), ms(80));
    assert_eq!(fixture.gateway.links[&link].last_queueing_delay(), Duration::ZERO);
}

#[test]
fn one_quick_link_hides_no_congestion_and_one_slow_link_shows_none() {
    for (links, slow, is_congested) in [(3, 2, true), (3, 1, false), (2, 1, false)] {
        let mut fixture = Fixture::new(links, false);
        fixture.slow_down(slow);
        assert_eq!(fixture.is_congested_after(ms(2000)), is_congested, "{slow} of {links} are slow");
    }
}

#[test]
fn an_embedded_gateway_takes_its_replicas_word_for_the_network() {
    let mut fixture = Fixture::new(1, true);
    fixture.replicas[0].status.network_delay_us = Some(0);
    fixture.slow_down(1);
    assert!(!fixture.is_congested_after(ms(2000)));
    fixture.replicas[0].round_trip = Duration::ZERO;
    fixture.replicas[0].status.network_delay_us = Some(40_000);
    assert!(fixture.is_congested_after(ms(2000)));
}

#[test]
fn an_index_that_was_reported_falsely_makes_no_link_late_for_good() {
    let mut fixture = Fixture::new(3, false);
    fixture.replicas[0].status.applied_index = u64::MAX;
    fixture.run(ms(100));
    fixture.replicas[0].status.applied_index = 0;
    assert!(!fixture.is_congested_after(ms(10_000)));
    assert!(fixture.gateway.links.values().all(|link| link.delay(fixture.gateway.now) < CONGESTION_TARGET));
}

#[test]
fn a_congested_gateway_holds_no_answer_back_once_it_has_stopped() {
    let mut fixture = Fixture::new(1, true);
    fixture.replicas[0].status.network_delay_us = Some(150_000);
    assert!(fixture.is_congested_after(ms(2000)));
    let stream = fixture.streams[150];
    fixture.gateway.stop();
    let read = Request { id: 1, lineage: 0, is_key_new: false, body: Some(request::Body::GetJob(Default::default())) };
    fixture.gateway.take_request(stream, read);
    fixture.run(DRAIN_WITHIN + 4 * TICK);
    // As if its turn to be told to go, which also ends the spacing, had not come.
    fixture.gateway.streams.note_staying();
    fixture.gateway.take_ping(stream);
    fixture.read(stream);

    let answer = reply::Body::Job(Job::default());
    let Replica { link, last_request, .. } = fixture.replicas[0];
    let item = LinkReply::from(Reply { id: last_request, body: Some(answer.clone()) });
    fixture.gateway.take_frame(link, LinkReplies { items: vec![item], ..LinkReplies::default() });
    assert_eq!(fixture.read(stream), [], "it is held");
    fixture.run(TICK);
    assert!(fixture.gateway.has_stopped());
    assert_eq!(fixture.read(stream), [answer]);
}

#[test]
fn streams_that_are_sent_away_are_dealt_out_to_the_other_gateways_that_have_room() {
    let mut fixture = Fixture::new(1, false);
    fixture.gateway.settings.address = "own".into();
    let directory = Some(Directory { underused: ["a", "own", "b"].map(String::from).into(), ..Directory::default() });
    fixture.gateway.take_frame(fixture.replicas[0].link, LinkReplies { directory, ..LinkReplies::default() });
    fixture.gateway.stop();
    fixture.run(DRAIN_WITHIN / 2);
    let mut sent_to = BTreeMap::<_, usize>::new();
    for body in fixture.streams.clone().into_iter().flat_map(|stream| fixture.read(stream)) {
        if let reply::Body::GoAway(notice) = body {
            *sent_to.entry(notice.try_first).or_default() += 1;
        }
    }
    assert_eq!(Vec::from_iter(sent_to.keys()), ["a", "b"]);
    assert!(sent_to["a"].abs_diff(sent_to["b"]) <= 1);
}

#[test]
fn a_gateway_never_returns_to_replicas_that_a_restore_has_replaced() {
    let mut fixture = Fixture::new(3, false);
    let restored = fixture.replicas[2].link;
    fixture.replicas.iter_mut().for_each(|replica| replica.status.lineage = 1);
    // The restored replica is the worse home in every other way.
    fixture.replicas[2].status = LinkStatus { lineage: 7, leads: true, ..fixture.replicas[2].status.clone() };
    fixture.run(ms(2000));
    assert_eq!(fixture.gateway.home.link, Some(restored));

    fixture.gateway.close_link(restored);
    fixture.replicas.pop();
    fixture.run(ms(5000));
    assert!(fixture.gateway.unavailable().is_some_and(|why| why.detail.contains("restored from a backup")));
    assert_eq!(fixture.gateway.best_link(), None, "histories and retries must not go there either");
}

#[test]
fn a_newcomer_waits_until_the_replica_knows_whether_there_is_room() {
    let mut fixture = Fixture::new(1, true);
    let allow = |fixture: &mut Fixture, most| {
        fixture.replicas[0].status.most_embedded_streams = Some(most);
        fixture.run(2 * PING_EVERY);
    };
    allow(&mut fixture, 300);
    let hellos = [("", None), ("", None), ("own", Some(true)), ("own", None), ("", Some(false))];
    fixture.gateway.settings.cluster = "own".into();
    let [gone, first, second, older_sdk, moving] = hellos.map(|(cluster, is_newcomer)| {
        let stream = fixture.gateway.open_stream(None);
        let hello = Hello { protocol_version: PROTOCOL_VERSION, is_newcomer, ..Hello::default() };
        fixture.gateway.take_hello(stream, 0, Hello { cluster: cluster.into(), ..hello });
        stream
    });
    assert_eq!([first, second, older_sdk, moving].map(|stream| fixture.read(stream).len()), [0, 0, 1, 1]);

    fixture.gateway.close_stream(gone);
    allow(&mut fixture, 303);
    assert!(matches!(fixture.read(first)[..], [reply::Body::Welcome(_)]));
    assert_eq!(fixture.read(second), []);
    allow(&mut fixture, 0);
    let is_full = |why: &Problem| why.code() == Code::Overloaded && why.holds_everywhere;
    assert!(matches!(&fixture.read(second)[..], [reply::Body::Problem(why)] if is_full(why)));
}

/// Five replicas with names, of which the last leads.
fn five_replicas() -> Fixture {
    let mut fixture = Fixture::new(5, false);
    for (number, replica) in fixture.replicas.iter_mut().enumerate() {
        replica.status.leads = number == 4;
        let directory = Some(Directory { replica: number.to_string(), ..Directory::default() });
        fixture.gateway.take_frame(replica.link, LinkReplies { directory, ..LinkReplies::default() });
    }
    fixture.run(ms(2000));
    fixture
}

#[test]
fn a_gateway_whose_own_load_makes_any_home_late_seldom_moves_until_that_is_over() {
    let mut fixture = five_replicas();
    let mut moves_in = |time: Duration, at_home| {
        let moves = (0..time.div_duration_f64(TICK) as u32).filter(|_| {
            let home = fixture.gateway.home.link;
            for replica in &mut fixture.replicas {
                replica.round_trip = if Some(replica.link) == home { at_home } else { Duration::ZERO };
            }
            fixture.run(TICK);
            fixture.gateway.home.link != home
        });
        moves.count()
    };
    let moves = moves_in(ms(30_000), ms(300));
    assert!(moves <= 5, "{moves} moves");
    moves_in(tuning::PATIENT_FOR + ms(2000), Duration::ZERO);
    assert_eq!(moves_in(ms(150), ms(300)), 1);
}

#[test]
fn a_gateway_does_not_take_the_place_of_those_that_have_fled_a_follower() {
    let mut fixture = five_replicas();
    fixture.replicas.iter_mut().for_each(|replica| replica.status.other_gateways = 2);
    fixture.run(ms(100));
    let home = fixture.gateway.home.link;
    let deserted = fixture.replicas.iter_mut().find(|replica| Some(replica.link) != home).unwrap();
    deserted.status.other_gateways = 0;
    let deserted = deserted.link;
    fixture.run(tuning::AVOID_FOR);
    assert_eq!(fixture.gateway.home.link, home);
    fixture.run(ms(2000));
    assert_eq!(fixture.gateway.home.link, Some(deserted));
}

impl Fixture {
    fn named(replicas: usize) -> Self {
        let mut fixture = Self::new(replicas, false);
        fixture.gateway.links.iter_mut().for_each(|(id, link)| link.directory.replica = format!("{id:?}"));
        fixture
    }

    fn home(&self) -> Option<usize> {
        self.replicas.iter().position(|replica| Some(replica.link) == self.gateway.home.link)
    }
}

#[test]
fn a_home_is_kept_for_as_long_as_large_frames_get_through() {
    fn answer(bytes: usize) -> LinkReplies {
        let body = Some(reply::Body::Job(Job { result: vec![0; bytes].into(), ..Job::default() }));
        LinkReplies { items: vec![Reply { id: 0, body }.into()], ..LinkReplies::default() }
    }
    let is_kept = |sign: fn(&mut Gateway, LinkId)| {
        let mut fixture = Fixture::named(3);
        let home = fixture.home().unwrap();
        fixture.replicas[home].round_trip = ms(60_000);
        for _ in 0..60 {
            sign(&mut fixture.gateway, fixture.replicas[home].link);
            fixture.run(ms(50));
        }
        let is_kept = fixture.home() == Some(home);
        assert!(!is_kept || fixture.replicas[home].unanswered.len() > 10, "heartbeats must go on leaving");
        fixture.run(ms(1800));
        assert_ne!(fixture.home(), Some(home), "it must be left once they stop");
        is_kept
    };
    assert!(is_kept(|gateway, link| gateway.take_part_of_frame(link)));
    assert!(is_kept(|gateway, link| gateway.take_frame(link, LinkReplies::default())));
    assert!(is_kept(|gateway, link| gateway.take_frame(link, answer(60_000))));
    assert!(!is_kept(|gateway, link| gateway.take_frame(link, answer(1000))));
}

#[test]
fn a_frame_whose_first_part_comes_late_causes_only_one_flight() {
    let mut fixture = Fixture::named(3);
    let first = fixture.home().unwrap();
    fixture.replicas[first].round_trip = ms(60_000);
    fixture.run(ms(150));
    let second = fixture.home().unwrap();
    assert_ne!(first, second);
    fixture.replicas[second].round_trip = ms(60_000);
    fixture.gateway.take_part_of_frame(fixture.replicas[first].link);
    fixture.run(ms(500));
    assert_eq!(fixture.home(), Some(second));
}

#[test]
fn a_home_that_closes_whenever_it_has_work_is_avoided_even_if_it_is_the_only_follower() {
    let mut fixture = Fixture::named(2);
    let bad = fixture.home().unwrap();
    fixture.replicas[1 - bad].status.leads = true;
    let mut closures = 0;
    for _ in 0..1200 {
        let has_work = fixture.home() == Some(bad);
        closures += u32::from(has_work);
        fixture.replicas[bad].status.unavailable = has_work.then(unreachable);
        fixture.run(ms(100));
    }
    assert!(closures <= 4, "it closed {closures} times in two minutes");
    fixture.run(ms(120_000));
    assert_eq!(fixture.home(), Some(bad), "it must be forgiven in the end");
}

#[test]
fn only_a_participant_that_stops_pinging_loses_its_stream() {
    let mut fixture = Fixture::new(1, false);
    let [silent, pinging, client] = [0, 1, 2].map(|number| fixture.streams[number]);
    for stream in [silent, pinging] {
        fixture.gateway.streams.note_participant(stream);
        fixture.gateway.take_ping(stream);
    }
    for (seconds, expected) in [(29, [true; 3]), (3, [false, true, true])] {
        fixture.run(ms(1000 * seconds));
        fixture.gateway.take_ping(pinging);
        assert_eq!([silent, pinging, client].map(|id| fixture.gateway.streams.greeted.contains(&id)), expected);
    }
}

#[test]
fn participants_are_told_to_claim_again_whenever_their_home_has_closed() {
    // The home is silent for about the link's timeout. Between two ticks it then closes, and serves again.
    for silence in (0..40).map(|ticks| LINK_TIMEOUT - ms(100) + ticks * TICK) {
        let mut fixture = Fixture::new(1, true);
        let (shard, link) = (fixture.streams[0], fixture.replicas[0].link);
        fixture.gateway.streams.note_participant(shard);
        fixture.read(shard);
        fixture.replicas[0].round_trip = ms(60_000);
        fixture.run(silence);

        fixture.gateway.set_time(fixture.gateway.clock + TICK);
        let (_, ping) = fixture.replicas[0].unanswered.pop_back().unwrap();
        for unavailable in [Some(unreachable()), None] {
            let status = Some(LinkStatus { ping, unavailable, ..fixture.replicas[0].status.clone() });
            fixture.gateway.take_frame(link, LinkReplies { status, ..LinkReplies::default() });
        }
        fixture.replicas[0].round_trip = Duration::ZERO;
        fixture.run(ms(100));
        let told = fixture.read(shard);
        assert!(matches!(told.last(), Some(reply::Body::Welcome(_))), "after {silence:?} it was told {told:?}");
    }
}
