//! What callers can make a gateway hold.

use std::{ops::Range, task::Poll, time::Duration};

use gavel_proto::{
    EncodedRequest, Hello, Job, LinkReplies, LinkRequest, LinkStatus, PROTOCOL_VERSION, Reply, Request, RequestKind,
    SubmitJobRequest, limits, request,
};

use super::*;
use crate::Settings;

const LARGE: usize = 1 << 20;

/// A gateway whose home acknowledges each frame as the test takes it.
struct Fixture {
    gateway: Gateway,
    link: LinkId,
}

impl Fixture {
    fn new() -> Self {
        let mut gateway = Gateway::new(Settings::default(), 1, Duration::ZERO);
        let mut fixture = Self { link: gateway.open_link(), gateway };
        fixture.frame();
        fixture
    }

    fn send(&mut self, stream: StreamId, kind: RequestKind, bytes: usize) {
        self.gateway.take_request(stream, EncodedRequest { id: 1, kind, bytes: vec![0; bytes].into() });
    }

    fn report(&mut self, stream: StreamId, bytes: usize) {
        self.send(stream, RequestKind::ParticipantMessage, bytes);
    }

    /// Those of the next frame.
    fn items(&mut self) -> Vec<LinkRequest> {
        let items = self.gateway.poll_link(self.link).unwrap_or_default().items;
        let ping = items.last().map_or(0, |ping| ping.id);
        let status = Some(LinkStatus { ping, window_bytes: u32::MAX, ..LinkStatus::default() });
        self.gateway.take_frame(self.link, LinkReplies { status, ..LinkReplies::default() });
        items
    }

    /// The id and the size of each request in the next frame.
    fn frame(&mut self) -> Vec<(u64, usize)> {
        let request = |item: LinkRequest| match item.body? {
            link_request::Body::Request(request) => Some((item.id, request.len())),
            _ => None,
        };
        self.items().into_iter().filter_map(request).collect()
    }

    /// Likewise, but only the sizes, and each is answered.
    fn answer_frame(&mut self) -> Vec<usize> {
        let (ids, sizes): (Vec<_>, _) = self.frame().into_iter().unzip();
        let body = Some(reply::Body::Job(Job::default()));
        let answer = |id| LinkReply::from(Reply { id, body: body.clone() });
        let items = ids.into_iter().map(answer).collect();
        self.gateway.take_frame(self.link, LinkReplies { items, ..LinkReplies::default() });
        sizes
    }

    fn sizes_in(&mut self, frames: usize) -> Vec<usize> {
        (0..frames).flat_map(|_| self.frame()).map(|(_, bytes)| bytes).collect()
    }

    fn has_ended(&mut self, stream: StreamId) -> bool {
        matches!(self.gateway.poll_stream(stream), Poll::Ready(Err(why)) if why.code() == Code::OutcomeUnknown)
    }
}

#[test]
fn a_flood_of_reports_holds_up_no_heartbeat_and_no_call() {
    let mut fixture = Fixture::new();
    let [flooder, worker, client] = [(); 3].map(|()| fixture.gateway.open_stream(None));
    (0..50).for_each(|_| fixture.report(flooder, LARGE));
    fixture.report(worker, 2);
    fixture.send(client, RequestKind::Write, 100);
    assert_eq!(fixture.sizes_in(2), [2, LARGE, 100, LARGE]);
    assert_eq!(fixture.sizes_in(48), [LARGE; 48]);
}

#[test]
fn the_token_that_has_most_waiting_loses_its_streams_however_many_it_has() {
    let mut fixture = Fixture::new();
    let honest = fixture.gateway.open_stream(Some("honest".into()));
    let flooders = Vec::from_iter((0..100).map(|_| fixture.gateway.open_stream(Some("thief".into()))));
    flooders.iter().for_each(|&flooder| fixture.report(flooder, LARGE));
    fixture.report(honest, 3 * LARGE);
    assert!(!fixture.has_ended(honest));
    assert_eq!(flooders.into_iter().filter(|&flooder| fixture.has_ended(flooder)).count(), 40);
    assert!(fixture.sizes_in(4).contains(&(3 * LARGE)));
}

#[test]
fn a_stream_that_is_ended_for_one_burst_gets_some_of_it_through() {
    let mut fixture = Fixture::new();
    for _ in 0..2 {
        let worker = fixture.gateway.open_stream(None);
        (0..70).for_each(|_| fixture.report(worker, LARGE));
        assert!(fixture.has_ended(worker));
    }
    assert_eq!(fixture.sizes_in(3), [LARGE]);
}

#[test]
fn nothing_that_waits_outlives_its_stream_or_its_home() {
    let mut fixture = Fixture::new();
    let [closed, open] = [(); 2].map(|()| fixture.gateway.open_stream(None));
    [closed, open].into_iter().for_each(|stream| fixture.report(stream, LARGE));
    fixture.gateway.close_stream(closed);
    assert_eq!(fixture.gateway.backlog.messages.bytes() / LARGE, 1);
    fixture.gateway.close_link(fixture.link);
    assert!(fixture.gateway.backlog.messages.is_empty());
}

/// Any problem that reached the participant would stop it for good.
#[test]
fn a_participant_whose_reports_the_replica_has_dropped_loses_its_stream() {
    let mut fixture = Fixture::new();
    let worker = fixture.gateway.open_stream(None);
    fixture.report(worker, 2);
    let body = Some(reply::Body::Problem(Problem::new(Code::OutcomeUnknown, "dropped")));
    let item = LinkReply::from(Reply { id: fixture.frame()[0].0, body });
    fixture.gateway.take_frame(fixture.link, LinkReplies { items: vec![item], ..LinkReplies::default() });
    assert!(fixture.has_ended(worker));
}

#[test]
fn calls_hold_only_so_much_and_reads_a_quarter_of_that() {
    let mut fixture = Fixture::new();
    let client = fixture.gateway.open_stream(None);
    let reads = (64 << 20) / (limits::READ_BYTES + 256);
    for (kind, bytes, room) in [(RequestKind::Read, limits::READ_BYTES, reads), (RequestKind::Write, LARGE, 191)] {
        (0..room + 5).for_each(|_| fixture.send(client, kind.clone(), bytes));
        let refusals = Vec::from_iter(fixture.gateway.take_refusals().map(|why| why.code()));
        assert_eq!(refusals, [Code::Overloaded; 5], "{kind:?}");
    }
}

#[test]
fn a_flood_of_one_kind_of_call_sheds_no_other_kind_and_no_other_tokens() {
    use RequestKind::{Read, Transaction, Write};
    for (flood, other, token) in [
        (Write, Transaction, None),
        (Transaction, Write, None),
        (Transaction, Read, None),
        (Read, Write, None),
        (Write, Read, None),
        (Read, Read, Some("other".into())),
    ] {
        let mut fixture = Fixture::new();
        let [flooder, client] = [None, token].map(|token| fixture.gateway.open_stream(token));
        let (count, bytes) = if flood == Read { (1024, limits::READ_BYTES) } else { (12, 64 << 10) };
        let mut passed = 0;
        // Three frames' worth arrives for each frame that leaves.
        for step in 1..=100 {
            fixture.gateway.set_time(Duration::from_millis(20 * step));
            fixture.send(client, other.clone(), 7);
            (0..count).for_each(|_| fixture.send(flooder, flood.clone(), bytes));
            fixture.gateway.tick();
            passed += fixture.answer_frame().into_iter().filter(|&bytes| bytes == 7).count();
        }
        assert!(fixture.gateway.take_refusals().any(|why| why.code() == Code::Overloaded), "the flood is shed");
        assert_eq!(passed, 100, "{other:?} beside {flood:?}");
    }
}

/// The flood fills the gateway's memory before it has stood for long enough to be shed.
#[test]
fn a_token_that_offers_far_too_much_neither_sheds_nor_delays_anothers_writes() {
    let mut fixture = Fixture::new();
    let flooders = [(); 40].map(|()| fixture.gateway.open_stream(Some("greedy".into())));
    let client = fixture.gateway.open_stream(Some("modest".into()));
    let mut reasons = Vec::new();
    for step in 1..=50 {
        fixture.gateway.set_time(Duration::from_millis(20 * step));
        flooders.repeat(8).into_iter().for_each(|flooder| fixture.send(flooder, RequestKind::Write, 64 << 10));
        fixture.send(client, RequestKind::Write, 70_000);
        fixture.gateway.tick();
        assert!(fixture.answer_frame().contains(&70_000), "it must leave with the next frame, at step {step}");
        reasons.extend(fixture.gateway.take_refusals().map(|why| why.detail));
    }
    for reason in ["too many requests in hand", "arriving faster"] {
        assert!(reasons.iter().any(|why| why.contains(reason)), "the flood is never refused for {reason:?}");
    }
}

#[test]
fn a_call_that_is_taken_back_from_a_replica_goes_ahead_of_newer_ones() {
    let mut fixture = Fixture::new();
    let client = fixture.gateway.open_stream(None);
    fixture.send(client, RequestKind::Write, 1);
    assert_eq!(fixture.sizes_in(1), [1]);
    fixture.gateway.set_time(Duration::from_millis(10));
    fixture.send(client, RequestKind::Write, 2);

    let lost = mem::replace(&mut fixture.link, fixture.gateway.open_link());
    fixture.frame();
    fixture.gateway.close_link(lost);
    assert_eq!(fixture.sizes_in(1), [1, 2]);
}

/// A stream's backlog, which its home takes at a steady rate while it has a window.
struct Backlog {
    fixture: Fixture,
    stream: StreamId,
    now: Duration,
    /// The caller's ids of the calls that the home has had, in order.
    forwarded: Vec<u64>,
    refused: Vec<u64>,
}

impl Backlog {
    const STEP: Duration = Duration::from_millis(20);
    /// About 20 calls for each step.
    const WINDOW_BYTES: u32 = 6000;

    fn new() -> Self {
        let mut fixture = Fixture::new();
        let stream = fixture.gateway.open_stream(None);
        fixture.gateway.greet(stream, 0, Hello { protocol_version: PROTOCOL_VERSION, ..Hello::default() });
        let mut backlog = Self { fixture, stream, now: Duration::ZERO, forwarded: Vec::new(), refused: Vec::new() };
        backlog.run(2);
        backlog
    }

    fn send(&mut self, id: u64, body: request::Body) {
        self.fixture.gateway.take_request(self.stream, Request { id, body: Some(body), ..Request::default() });
    }

    fn submit(&mut self, ids: Range<u64>, wait_ms: u64) {
        let body = request::Body::SubmitJob(SubmitJobRequest { wait_ms: Some(wait_ms), ..Default::default() });
        ids.for_each(|id| self.send(id, body.clone()));
    }

    fn run(&mut self, steps: u32) {
        (0..steps).for_each(|_| self.step(Self::WINDOW_BYTES, None));
    }

    fn step(&mut self, window_bytes: u32, unavailable: Option<Problem>) {
        let Fixture { gateway, link } = &mut self.fixture;
        self.now += Self::STEP;
        gateway.set_time(self.now);
        gateway.tick();

        let items = gateway.poll_link(*link).unwrap_or_default().items;
        let (ping, applied_index) = (items.last().map_or(0, |ping| ping.id), self.now.as_millis() as u64);
        let status =
            LinkStatus { ping, saved_through: ping, applied_index, window_bytes, unavailable, ..LinkStatus::default() };
        let mut replies = LinkReplies { status: Some(status), ..LinkReplies::default() };
        for item in items {
            if let Some(link_request::Body::Request(request)) = item.body {
                self.forwarded.push(EncodedRequest::read(request).unwrap().id);
                replies.items.push(Reply { id: item.id, body: Some(reply::Body::Job(Job::default())) }.into());
            }
        }
        gateway.take_frame(*link, replies);

        while let Poll::Ready(Ok(frame)) = gateway.poll_stream(self.stream) {
            let answers = frame.decoded().unwrap().items.into_iter();
            self.refused.extend(answers.filter(|it| matches!(it.body, Some(reply::Body::Problem(_)))).map(|it| it.id));
        }
    }
}

#[test]
fn a_call_whose_time_runs_out_among_more_patient_ones_is_refused_then() {
    let mut backlog = Backlog::new();
    backlog.submit(1..2000, 30_000);
    backlog.submit(2000..2001, 1000);
    backlog.submit(2001..2100, 30_000);
    backlog.run(45);
    assert_eq!(backlog.refused, [2000], "it must hear before its deadline");
    backlog.run(100);
    assert!(backlog.forwarded.into_iter().eq((1..2100).filter(|&id| id != 2000)));
}

#[test]
fn a_cancellation_keeps_its_place_in_its_streams_backlog() {
    for steps_later in [0, 40] {
        let mut backlog = Backlog::new();
        backlog.submit(1..2000, 30_000);
        backlog.run(steps_later);
        backlog.send(2000, request::Body::CancelJob(Default::default()));
        backlog.run(140);
        assert!(backlog.refused.is_empty(), "{:?} must not be refused", backlog.refused);
        assert!(backlog.forwarded.into_iter().eq(1..=2000));
    }
}

#[test]
fn the_backlog_of_an_outage_is_judged_by_the_rate_from_before_it() {
    for lost_to_the_outage in [0, 100_000] {
        let mut backlog = Backlog::new();
        for step in 0..200 {
            backlog.submit(1 + 15 * step..16 + 15 * step, 30_000);
            backlog.run(1);
        }
        backlog.submit(10_000..10_000 + lost_to_the_outage, 30_000);
        let why = Problem::new(Code::NoQuorum, "");
        backlog.fixture.gateway.close_link(backlog.fixture.link);
        backlog.fixture.link = backlog.fixture.gateway.open_link();
        (0..if lost_to_the_outage > 0 { 5 } else { 250 }).for_each(|_| backlog.step(0, Some(why.clone())));
        backlog.run(2);

        // The first 6,000 are 6 s of work, and 30,000 are far more than can be done in time.
        backlog.refused.clear();
        backlog.submit(200_000..230_000, 30_000);
        backlog.run(35);
        let first_refused = backlog.refused.iter().min().map(|id| id - 200_000);
        assert!(first_refused.is_some_and(|nth| (6000..12_000).contains(&nth)), "{first_refused:?}");
    }
}

#[test]
fn a_flood_is_read_no_faster_than_it_may_be_refused_and_is_kept_alive_meanwhile() {
    let mut fixture = Fixture::new();
    let [first, second, worker] = [(); 3].map(|()| fixture.gateway.open_stream(Some("flood".into())));
    let other = fixture.gateway.open_stream(Some("other".into()));
    for stream in [first, second, worker, other] {
        fixture.gateway.greet(stream, 0, Hello { protocol_version: PROTOCOL_VERSION, ..Hello::default() });
    }
    fixture.report(worker, 2);

    let (mut refused, mut heard_at) = (0, [0; 2]);
    for now in (10..=4000).step_by(10) {
        fixture.gateway.set_time(Duration::from_millis(now));
        fixture.gateway.tick();
        for (stream, heard_at) in [first, second].into_iter().zip(&mut heard_at) {
            if !fixture.gateway.is_backlogged(stream) {
                (0..8).for_each(|_| fixture.send(stream, RequestKind::Write, LARGE / 4));
            }
            if fixture.gateway.poll_stream(stream).is_ready() {
                *heard_at = now;
            }
            assert!(now < 1000 || now - *heard_at < 100, "it has heard nothing since {heard_at} ms, at {now}");
        }
        fixture.send(worker, RequestKind::Write, 1);
        fixture.send(other, RequestKind::Write, 1);
        assert!(!fixture.gateway.is_backlogged(worker) && !fixture.gateway.is_backlogged(other));
        fixture.answer_frame();
        refused += fixture.gateway.take_refusals().count() * usize::from(now > 2000);
    }
    let mib_a_second = refused / 4 / 2;
    assert!((50..80).contains(&mib_a_second), "{mib_a_second} MiB a second, of 400");

    (0..100).for_each(|_| fixture.send(first, RequestKind::Write, LARGE));
    assert!(fixture.gateway.is_backlogged(first));
    fixture.gateway.close_link(fixture.link);
    assert!(!fixture.gateway.is_backlogged(first), "an outage's errors must not wait");
}

#[test]
fn padded_reads_take_neither_the_turns_nor_the_room_of_another_tokens() {
    for padded_bytes in [limits::READ_BYTES, 64 << 10, LARGE] {
        let mut fixture = Fixture::new();
        let [flooder, client] = [None, Some("other".into())].map(|token| fixture.gateway.open_stream(token));
        let mut passed = 0;
        for step in 1..=100 {
            fixture.gateway.set_time(Duration::from_millis(20 * step));
            // Until the queue is sorted, calls leave in order.
            (0..if step > 40 { 20 } else { 0 }).for_each(|_| fixture.send(client, RequestKind::Read, 7));
            (0..LARGE / padded_bytes).for_each(|_| fixture.send(flooder, RequestKind::Read, padded_bytes));
            fixture.gateway.tick();
            passed += fixture.answer_frame().into_iter().filter(|&bytes| bytes == 7).count();
        }
        assert_eq!(passed, 60 * 20, "beside reads of {padded_bytes} bytes");
    }
}

#[test]
fn padded_takes_that_wait_leave_room_for_other_calls() {
    let mut fixture = Fixture::new();
    let [hoarder, other] = [None, Some("other".into())].map(|token| fixture.gateway.open_stream(token));
    for bytes in [LARGE, LARGE >> 8, 1] {
        for _ in 0..300 {
            fixture.send(hoarder, RequestKind::Take, bytes);
            fixture.frame();
        }
    }
    assert_eq!(fixture.gateway.take_refusals().next().map(|why| why.code()), Some(Code::Invalid));
    for kind in [RequestKind::AttemptReport, RequestKind::Write, RequestKind::Take] {
        fixture.send(other, kind, limits::TAKE_BYTES);
        assert_eq!(fixture.answer_frame(), [limits::TAKE_BYTES]);
    }
}

#[test]
fn one_stream_may_leave_only_so_many_replies_unread() {
    static ZEROS: [u8; LARGE] = [0; LARGE];
    let mut fixture = Fixture::new();
    let client = fixture.gateway.open_stream(None);
    let answer = reply::Body::Job(Job { result: ZEROS[..].into(), ..Job::default() });
    let is_ended = |_: &usize| {
        fixture.gateway.streams.send(client, 1, answer.clone());
        fixture.gateway.streams.live(client).is_none()
    };
    assert_eq!((1..300).find(is_ended), Some(258));
}

#[test]
fn the_token_that_has_most_participants_loses_a_stream_however_few_each_has() {
    let mut fixture = Fixture::new();
    let mut open = |token: &str, participants: u64| {
        let stream = fixture.gateway.open_stream(Some(token.into()));
        (0..participants).for_each(|id| fixture.gateway.relay_participant_message(stream, id, Bytes::new()));
        stream
    };
    let honest = open("honest", 100);
    let hoard = Vec::from_iter((0..MOST_PARTICIPANTS / 4).map(|_| open("thief", 4)));
    assert!(!fixture.has_ended(honest));
    assert_eq!(hoard.into_iter().filter(|&stream| fixture.has_ended(stream)).count(), 25);
}

#[test]
fn a_new_home_is_told_of_only_so_many_departures_and_only_of_recent_ones() {
    let mut fixture = Fixture::new();
    let sessions_told = |fixture: &mut Fixture| {
        fixture.gateway.tell_departures(0);
        let session = |item: LinkRequest| {
            if let Some(link_request::Body::Departure(it)) = item.body { Some(it.session) } else { None }
        };
        Vec::from_iter((0..20).flat_map(|_| fixture.items()).filter_map(session))
    };
    (0..40_000).for_each(|session| fixture.gateway.note_departure(Departure { session, serial: 1 }, None, true));
    assert!(sessions_told(&mut fixture).into_iter().eq(40_000 - 32_768..40_000));
    fixture.gateway.departures.age(Duration::from_millis(3001));
    assert!(sessions_told(&mut fixture).is_empty());
}

#[test]
fn a_call_in_doubt_is_not_sent_on_to_a_restored_cluster() {
    for (lineage, copies) in [(0, 1), (7, 0)] {
        let mut fixture = Fixture::new();
        let caller = fixture.gateway.open_stream(None);
        fixture.send(caller, RequestKind::Write, 100);
        assert_eq!(fixture.sizes_in(1), [100]);

        let lost = mem::replace(&mut fixture.link, fixture.gateway.open_link());
        let status = Some(LinkStatus { lineage, window_bytes: u32::MAX, ..LinkStatus::default() });
        fixture.gateway.take_frame(fixture.link, LinkReplies { status, ..LinkReplies::default() });
        fixture.gateway.close_link(lost);
        assert_eq!(fixture.sizes_in(1).len(), copies);
        assert_eq!(
            fixture.gateway.take_refusals().filter(|why| why.code() == Code::OutcomeUnknown).count(),
            1 - copies
        );
    }
}

/// The ways in which a replica can fail to see a write through, after which it may still take effect.
#[test]
fn a_write_that_a_replica_may_have_saved_is_never_refused() {
    let unknown = Some(reply::Body::Problem(Problem::new(Code::OutcomeUnknown, "")));
    let interrupted = Some(reply::Body::Job(Job::default()));
    for (way, body) in [("its link closes", None), ("it is unknown", unknown), ("it is interrupted", interrupted)] {
        let mut fixture = Fixture::new();
        let client = fixture.gateway.open_stream(None);
        fixture.gateway.greet(client, 0, Hello { protocol_version: PROTOCOL_VERSION, ..Hello::default() });
        fixture.send(client, RequestKind::Write, 7);
        let id = fixture.frame()[0].0;

        let (other, why) = (fixture.gateway.open_link(), Problem::new(Code::NoQuorum, ""));
        let reply = |body, is_interrupted| LinkReply { is_interrupted, ..Reply { id, body }.into() };
        let items = vec![reply(Some(reply::Body::Problem(why.clone())), false)];
        // It was never sent there.
        fixture.gateway.take_frame(other, LinkReplies { items, ..LinkReplies::default() });
        if body.is_some() {
            let status = Some(LinkStatus { unavailable: Some(why.clone()), ..LinkStatus::default() });
            // Another replica serves meanwhile, and then stops too.
            let serving = Some(LinkStatus::default());
            fixture.gateway.take_frame(other, LinkReplies { status: serving, ..LinkReplies::default() });
            let items = vec![reply(body, way == "it is interrupted")];
            fixture.gateway.take_frame(fixture.link, LinkReplies { status, items, ..LinkReplies::default() });
            fixture.gateway.close_link(other);
        } else {
            fixture.gateway.close_link(fixture.link);
        }

        let Poll::Ready(Ok(frame)) = fixture.gateway.poll_stream(client) else { panic!("it has no answer") };
        let answer =
            frame.decoded().unwrap().items.into_iter().find(|reply| reply.id == 1).and_then(|reply| reply.body);
        assert!(matches!(&answer, Some(reply::Body::Problem(why)) if why.code() == Code::OutcomeUnknown), "{way}");
    }
}

#[test]
fn a_take_whose_replies_are_held_is_released_unless_its_caller_is_confirmed() {
    let (more, release) = (link_request::Body::More(More {}), link_request::Body::Release(Release {}));
    for (is_asked_to_vouch, is_confirmed, expected) in [
        (true, true, Some(more)),
        (false, true, None),
        (true, false, Some(release.clone())),
        (false, false, Some(release)),
    ] {
        let mut fixture = Fixture::new();
        let stream = fixture.gateway.open_stream(None);
        fixture.gateway.hold_replies(stream);
        fixture.send(stream, RequestKind::Take, 10);
        let id = fixture.frame()[0].0;
        let reply = LinkReply::from(Reply { id, body: Some(reply::Body::Job(Job::default())) });
        let items = vec![LinkReply { has_more: is_asked_to_vouch, ..reply }];
        fixture.gateway.take_frame(fixture.link, LinkReplies { items, ..LinkReplies::default() });
        let held = fixture.gateway.take_held_reply(stream).expect("it must be held");
        if is_confirmed {
            fixture.gateway.confirm_caller(held);
        }
        fixture.gateway.close_stream(stream);
        assert_eq!(fixture.items().into_iter().find(|item| item.id == id).and_then(|item| item.body), expected);
    }
}

#[test]
fn a_take_is_released_if_its_caller_has_gone_although_its_stream_is_still_open() {
    for is_asked_to_vouch in [true, false] {
        let mut fixture = Fixture::new();
        let stream = fixture.gateway.open_stream(None);
        fixture.gateway.watch_caller(stream, Arc::new(|| true));
        fixture.send(stream, RequestKind::Take, 10);
        let id = fixture.frame()[0].0;
        let reply = LinkReply::from(Reply { id, body: Some(reply::Body::Job(Job::default())) });
        let items = vec![LinkReply { has_more: is_asked_to_vouch, ..reply }];
        fixture.gateway.take_frame(fixture.link, LinkReplies { items, ..LinkReplies::default() });
        let told = Vec::from_iter(fixture.items().into_iter().filter(|item| item.id == id).map(|item| item.body));
        assert_eq!(told, [Some(link_request::Body::Release(Release {}))]);
    }
}
