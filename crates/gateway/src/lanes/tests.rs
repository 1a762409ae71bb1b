//! Several lanes must behave as one gateway.

use std::task::Poll;

use gavel_proto::{
    Code, Directory, EncodedRequest, Hello, LinkPing, LinkReplies, LinkStatus, PROTOCOL_VERSION, Problem, Replies,
    RequestKind, Unavailable, link_request, reply::Body,
};

use super::*;
use crate::{LinkId, Settings};

const LANES: usize = 4;
const REPLICAS: usize = 4;

/// Its replicas answer every frame at once, and no call.
struct Fixture {
    lanes: [Gateway; LANES],
    board: Board,
    /// By lane, and then by replica.
    links: [[LinkId; REPLICAS]; LANES],
    is_cut: [[bool; REPLICAS]; LANES],
    /// The pings that cut links have yet to answer.
    unanswered: [[Option<u64>; REPLICAS]; LANES],
    status: LinkStatus,
    first_lanes_ping: LinkPing,
    clock: Duration,
}

impl Fixture {
    fn new(seed: u64) -> Self {
        let lane = |lane| Gateway::new(Settings { lane, ..Settings::default() }, seed + lane as u64, Duration::ZERO);
        let mut lanes = std::array::from_fn(lane);
        let mut fixture = Self {
            links: lanes.each_mut().map(|lane| std::array::from_fn(|_| lane.open_link())),
            lanes,
            board: Board::default(),
            is_cut: Default::default(),
            unanswered: Default::default(),
            status: LinkStatus { lineage: 1, ..LinkStatus::default() },
            first_lanes_ping: LinkPing::default(),
            clock: Duration::ZERO,
        };
        fixture.run(1000);
        fixture
    }

    fn run(&mut self, millis: u128) {
        for _ in 0..millis / TICK.as_millis() {
            self.clock += TICK;
            // The first lane is last, and so the last to notice anything.
            (0..LANES).rev().for_each(|lane| self.step(lane));
        }
    }

    fn step(&mut self, number: usize) {
        let lane = &mut self.lanes[number];
        lane.set_time(self.clock);
        for (replica, link) in self.links[number].into_iter().enumerate() {
            if let Some(last) = lane.poll_link(link).and_then(|mut frame| frame.items.pop()) {
                self.unanswered[number][replica] = Some(last.id);
                if let (0, Some(link_request::Body::Ping(ping))) = (number, last.body) {
                    self.first_lanes_ping = ping;
                }
            }
            if let Some(ping) = self.unanswered[number][replica].take_if(|_| !self.is_cut[number][replica]) {
                let status = Some(LinkStatus { ping, ..self.status.clone() });
                let directory = Some(Directory { replica: replica.to_string(), ..Directory::default() });
                lane.take_frame(link, LinkReplies { status, directory, items: Vec::new() });
            }
        }
        lane.tick();
        lane.confer(&mut self.board);
    }

    fn homes(&self) -> [usize; LANES] {
        self.lanes.each_ref().map(|lane| lane.home_link().unwrap().directory.replica.parse().unwrap())
    }

    fn connect(&mut self, lane: usize, token: &str) -> (usize, StreamId) {
        let stream = self.lanes[lane].open_stream(Some(token.into()));
        let hello = Hello { protocol_version: PROTOCOL_VERSION, shares_search: true, ..Hello::default() };
        self.lanes[lane].greet(stream, 0, hello);
        (lane, stream)
    }

    /// Dealt out to the lanes in turn.
    fn crowd(&mut self, streams: usize) -> Vec<(usize, StreamId)> {
        let crowd = Vec::from_iter((0..streams).map(|number| self.connect(number % LANES, "crowd")));
        self.run(50);
        crowd.iter().for_each(|&stream| drop(self.read(stream)));
        crowd
    }

    fn send(&mut self, (lane, stream): (usize, StreamId), id: u64, kind: RequestKind, bytes: usize) {
        self.lanes[lane].take_request(stream, EncodedRequest { id, kind, bytes: vec![0; bytes].into() });
    }

    fn read(&mut self, (lane, stream): (usize, StreamId)) -> Replies {
        let Poll::Ready(frame) = self.lanes[lane].poll_stream(stream) else { return Replies::default() };
        frame.expect("the stream must go on").decoded().unwrap()
    }

    fn last_notice(&mut self, stream: (usize, StreamId)) -> Option<Body> {
        self.read(stream).items.pop()?.body
    }

    fn search_terms(&mut self, stream: (usize, StreamId)) -> Unavailable {
        let Some(Body::Unavailable(terms)) = self.last_notice(stream) else { panic!("it must be told how to search") };
        terms
    }

    fn count_sent_away(&mut self, crowd: &[(usize, StreamId)]) -> usize {
        crowd.iter().filter(|&&stream| matches!(self.last_notice(stream), Some(Body::GoAway(_)))).count()
    }
}

#[test]
fn lanes_have_one_home_and_each_moves_once_when_it_fails() {
    for seed in 0..20 {
        let mut fixture = Fixture::new(seed);
        let [old, ..] = fixture.homes();
        assert_eq!(fixture.homes(), [old; LANES]);
        (0..LANES).for_each(|lane| fixture.lanes[lane].close_link(fixture.links[lane][old]));
        let [new, ..] = fixture.homes();
        assert_eq!(fixture.homes(), [new; LANES], "they must agree before they have conferred");
    }
}

#[test]
fn idle_lanes_leave_a_silent_home_as_soon_as_the_first() {
    let mut fixture = Fixture::new(1);
    let [old, ..] = fixture.homes();
    fixture.is_cut.iter_mut().for_each(|links| links[old] = true);
    fixture.run(140);
    let [new, ..] = fixture.homes();
    assert!(new != old && fixture.homes() == [new; LANES]);
}

#[test]
fn a_lane_whose_own_link_hangs_goes_elsewhere_alone_and_comes_back() {
    let mut fixture = Fixture::new(1);
    let [home, ..] = fixture.homes();
    let worker = fixture.connect(2, "worker");
    fixture.is_cut[2][home] = true;
    fixture.send(worker, 1, RequestKind::ParticipantMessage, 2);
    fixture.run(120);
    assert_eq!(fixture.homes().map(|own| own == home), [true, true, false, true]);
    fixture.is_cut[2][home] = false;
    fixture.run(2000);
    assert_eq!(fixture.homes(), [home; LANES]);
}

#[test]
fn idle_lanes_add_few_pings_and_few_ticks() {
    let mut fixture = Fixture::new(1);
    fixture.crowd(8);
    let frames = |fixture: &Fixture| fixture.lanes.each_ref().map(|lane| lane.counters.frames / REPLICAS as u64);
    let before = frames(&fixture);
    fixture.run(2000);
    let after = frames(&fixture);
    assert_eq!([0, 1, 2, 3].map(|lane| after[lane] - before[lane]), [100, 10, 10, 10]);
    let waits = (0..4).map(|_| (fixture.run(5), fixture.lanes[0].time_to_next_tick()).1);
    assert_eq!(waits.max(), Some(PING_EVERY));
}

#[test]
fn replicas_and_streams_are_told_of_the_whole_gateway() {
    let mut fixture = Fixture::new(1);
    let crowd = fixture.crowd(4000);
    assert_eq!(fixture.first_lanes_ping.streams, 4000);
    fixture.lanes[1].take_ping(crowd[1].1);
    assert_eq!(fixture.read(crowd[1]).ping_after_ms, 300);
}

#[test]
fn an_outlier_drains_every_lane_at_the_pace_of_one() {
    let mut fixture = Fixture::new(1);
    let crowd = fixture.crowd(400);
    fixture.status.is_outlier = true;
    fixture.run(1800);
    // The only gateway sends one away every 10 ms, from 750 ms on.
    assert!((95..=110).contains(&fixture.count_sent_away(&crowd)));
    assert!(fixture.lanes.iter().all(|lane| lane.drain.is_some()));
}

#[test]
fn rebalancing_asks_no_more_streams_than_one_lane_would() {
    let mut fixture = Fixture::new(1);
    let crowd = fixture.crowd(400);
    fixture.status.rebalance_to = Some("emptier".into());
    fixture.run(3000);
    assert_eq!(fixture.count_sent_away(&crowd), 48);
}

#[test]
fn a_crowd_searches_together_across_lanes() {
    let mut fixture = Fixture::new(1);
    let crowd = fixture.crowd(40);
    fixture.status.unavailable = Some(Problem::new(Code::NoQuorum, ""));
    fixture.run(2000);
    assert_eq!(fixture.search_terms(crowd[3]).search_spacing_ms, 1000);

    fixture.send(crowd[1], 0, RequestKind::Reached("other".into()), 0);
    fixture.run(300);
    assert_eq!(fixture.search_terms(crowd[3]).watched.unwrap().addresses, ["other"]);
    assert!(fixture.search_terms(crowd[1]).watched.unwrap().addresses.is_empty(), "the scout must go on trying");

    fixture.send(crowd[1], 0, RequestKind::Moved, 0);
    fixture.run(20);
    assert_eq!(fixture.search_terms(crowd[3]).search_spacing_ms, 0);
}

#[test]
fn the_room_for_calls_is_the_gateways() {
    let mut fixture = Fixture::new(1);
    let refused = [0, 1, 2, 3].map(|lane| {
        let client = fixture.connect(lane, "client");
        (0..100).for_each(|id| fixture.send(client, id, RequestKind::Write, 1 << 20));
        fixture.run(10);
        fixture.lanes[lane].take_refusals().count()
    });
    assert_eq!(refused, [0, 0, 45, 100]);
}

#[test]
fn the_lane_with_most_participants_makes_way_and_not_the_newcomers() {
    let mut fixture = Fixture::new(1);
    let [hoarder, honest] = [(1, "thief", 32_760), (2, "honest", 100)].map(|(lane, token, participants)| {
        let stream = fixture.connect(lane, token);
        fixture.run(10);
        (0..participants).for_each(|id| fixture.send(stream, id, RequestKind::ParticipantMessage, 2));
        fixture.run(200);
        stream
    });
    let is_live = [hoarder, honest].map(|(lane, stream)| fixture.lanes[lane].streams.live(stream).is_some());
    assert_eq!(is_live, [false, true]);
}

#[test]
fn no_lane_stays_with_replicas_that_another_knows_to_be_replaced() {
    let mut fixture = Fixture::new(1);
    let restored = fixture.lanes[2].open_link();
    let status = Some(LinkStatus { lineage: 7, ..LinkStatus::default() });
    fixture.lanes[2].take_frame(restored, LinkReplies { status, ..LinkReplies::default() });
    fixture.lanes[2].close_link(restored);
    fixture.run(20);
    assert!(fixture.lanes.iter().all(|lane| lane.unavailable().is_some()));
}
